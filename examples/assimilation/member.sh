#!/bin/sh
# One member of the ensemble. After a failure it starts here, with RESTART as of its last checkpoint.
set -eu
home=$TUPLELOG_ORIGINAL_DIRECTORY rank=$TUPLELOG_RANK
mkdir -p RESTART
ln -s RESTART/increment.txt .
cycle=$(cat RESTART/cycle 2>/dev/null || echo 0)
while [ "$cycle" -lt "$CYCLE_COUNT" ]; do
    cycle=$((cycle + 1))
    "$home/configure.sh" "$rank" "$cycle" >input.nml
    mpiexec "$home/model"
    tuplelog tuple put --file forecast.txt forecast "$rank" "$cycle" >/dev/null
    tuplelog tuple take --file RESTART/increment.txt increment "$rank" "$cycle" >/dev/null
    echo "$cycle" >RESTART/cycle
    tuplelog checkpoint
done

#!/bin/sh
# Runs the true state, and corrects the forecasts of the members that remain with its observations.
set -eu
home=$TUPLELOG_ORIGINAL_DIRECTORY
mkdir -p RESTART
"$home/configure.sh" -1 0 >input.nml
cycle=$(cat RESTART/cycle 2>/dev/null || echo 0)
while [ "$cycle" -lt "$CYCLE_COUNT" ]; do
    cycle=$((cycle + 1)) ranks=''
    # This keeps the job from finishing before demo.sh has injected its faults.
    while [ -e "$home/delay-$cycle" ]; do sleep 0.1; done
    mpiexec -n 1 "$home/model"
    members=$(tuplelog members member)
    for rank in $members; do
        # Exit code 3 says that the member has been retired.
        if tuplelog tuple take --from "member-$rank" --file "$rank" forecast "$rank" "$cycle" >/dev/null; then
            ranks="$ranks $rank"
        else
            [ $? = 3 ]
        fi
    done
    errors=$(python3 "$home/filter.py" forecast.txt $ranks)
    echo "cycle $cycle: $errors" | tee -a RESTART/errors.txt
    for rank in $ranks; do
        tuplelog tuple put --file "$rank.increment" increment "$rank" "$cycle" >/dev/null
    done
    echo "$cycle" >RESTART/cycle
    tuplelog progress "$cycle" "$CYCLE_COUNT" cycles
    tuplelog checkpoint
done
tuplelog publish RESTART/errors.txt "$home/errors-$TUPLELOG_SPACE.txt"

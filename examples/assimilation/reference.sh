#!/bin/sh
# The same assimilation without tuplelog, one member after the other. Prints what analysis.sh publishes.
set -eu
home=$PWD
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT

# Runs one forecast of member $1 on $2 ranks.
run_model() (
    mkdir -p "member$1/RESTART" && cd "member$1"
    "$home/configure.sh" "$1" "$cycle" >input.nml
    mpiexec -n "$2" "$home/model" >&2 && cp forecast.txt "../$1"
)

members='0 1 2 3'
for cycle in $(seq "$CYCLE_COUNT"); do
    run_model -1 1
    members=$(for rank in $members; do ! run_model "$rank" 3 || echo "$rank"; done)
    errors=$(python3 "$home/filter.py" ./-1 $members)
    echo "cycle $cycle: $errors"
    for rank in $members; do mv "$rank.increment" "member$rank/increment.txt"; done
done

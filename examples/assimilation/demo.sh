#!/bin/sh
# Runs the assimilation twice on a local cluster, and compares each run with the reference.
set -eu
export CYCLE_COUNT="${CYCLE_COUNT:-12}"
directory=$(mktemp -d)
cp "$(dirname "$0")"/*.* "$directory"
cd "$directory"
export TUPLELOG_CLUSTER="$directory/cluster/client.toml"
trap 'tuplelog local stop --dir cluster; rm -r "$directory"' EXIT
trap 'exit 1' INT TERM

wait_for_cycle() {
    until grep -qs "cycle $1:" run.log; do kill -0 "$run_pid" && sleep 0.1 || exit 1; done
}

mkdir scratch
mpifort -O2 model.f90 -o model
tuplelog local start --dir cluster --servers 4 --agents 12 --slots 2 >/dev/null

echo "== The first run loses a rack, is suspended, and continues after a restart of the cluster"
touch "delay-$((CYCLE_COUNT - 3))"
tuplelog run job.toml >run.log &
run_pid=$!
wait_for_cycle 2
tuplelog local kill --dir cluster --rack rack-0
wait_for_cycle 5
tuplelog job suspend ocean >/dev/null &
suspend_pid=$!
until tuplelog job list | grep -q suspend; do kill -0 "$run_pid" && sleep 0.1 || exit 1; done
rm delay-*
wait "$suspend_pid"
wait "$run_pid" || [ $? = 75 ]
tuplelog local stop --dir cluster
tuplelog local start --dir cluster >/dev/null
tuplelog run --resume job.toml
./reference.sh | diff - errors-ocean.txt
echo "== It equals the reference"

echo "== In the second run, member 2 blows up and is retired"
export UNSTABLE_RANK=2
tuplelog run --space unstable job.toml
./reference.sh 2>/dev/null | diff - errors-unstable.txt
echo "== It equals the reference"

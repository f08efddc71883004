#!/usr/bin/env bash
# Wrote `servers.tar.gz` with release 0.7.0, in an empty directory. Its argument is the test program
# `commands` of that release, with `model.rs` added. Each job has two streams, unless stated. By space:
#
# - `reference` has finished, and retains its last checkpoints.
# - `test` is suspended, with checkpoints in parts and logs behind them.
# - `held` has been resumed, and its replay barrier waits for a worker that has not opened its process.
# - `running` runs, with a pinned program.
# - `single` runs with one stream and standbys, and `single-reference` is the same job after its finish.
# - `plain` runs a command without streams.
set -euo pipefail
export WORKER=$1 WORKER_ARGUMENTS="--exact upgrade::run_format_8_model --ignored"
export TUPLELOG_CLUSTER=$PWD/cluster/client.toml BLOCK=$PWD/block

start_job() {
  local space=$1 stream_count=$2
  shift 2
  env --ignore-environment --chdir=/ PATH=/usr/bin:/bin TUPLELOG_CLUSTER="$TUPLELOG_CLUSTER" \
    "$(command -v tuplelog)" run --detach --space "$space" -n 3 --stream-count "$stream_count" "$@" \
    -- sh -c 'exec "$WORKER" $WORKER_ARGUMENTS' </dev/null
  for ((key = 0; key < 3 * stream_count; key++)); do
    tuplelog tuple read --space "$space" waiting "$key"
  done
}

tuplelog local start --dir cluster --tuple-shards 3 --chunk-shards 2 -- --threads 1
trap 'tuplelog local stop --dir cluster' EXIT
tuplelog local start --dir cluster --agents 2 --json >nodes.json
for space in reference test held running; do start_job "$space" 2; done
for space in single single-reference; do start_job "$space" 1 --standby; done
for space in reference single-reference; do
  tuplelog tuple put --space "$space" continue
  tuplelog job attach "$space"
done
for space in test held; do tuplelog job suspend "$space" --timeout 4s; done
touch "$BLOCK"
tuplelog job resume held
start_job plain 0
sleep 3
tuplelog job list
tuplelog process list --space test
python3 -c 'import json, sys
print(*(node["pid"] for node in json.load(sys.stdin)["nodes"] if node["name"].startswith("server")))' \
  <nodes.json | xargs kill
sleep 3
tar -czSf servers.tar.gz -C cluster/data server-0 server-1 server-2

#!/usr/bin/env bash
# Wrote `servers.tar.gz` with release 0.8.0, in an empty directory. Its argument is the test program
# `commands` of that release, with `model.rs` added. Each job is an elastic group that has retired its
# third member, with checkpoints of directories and with files in its space. By space:
#
# - `reference` has finished.
# - `test` is suspended, has warm standbys and spares, and one streamed checkpoint.
# - `gang` runs, with two machines for each worker and reserved memory.
set -euo pipefail
export WORKER=$1 WORKER_ARGUMENTS="--exact upgrade::run_format_10_model --ignored"
export TUPLELOG_CLUSTER=$PWD/cluster/client.toml

start_job() {
  local space=$1
  shift
  env --ignore-environment --chdir=/ PATH=/usr/bin:/bin TUPLELOG_CLUSTER="$TUPLELOG_CLUSTER" \
    "$(command -v tuplelog)" run --detach --space "$space" -n 3 --min-count 2 --on-failure retire \
    "$@" -- sh -c 'exec "$WORKER" $WORKER_ARGUMENTS' </dev/null
  for rank in 0 1; do tuplelog tuple read --space "$space" waiting "$rank"; done
}

tuplelog local start --dir cluster --tuple-shards 3 --chunk-shards 2 --checkpoint-shards 1 -- --threads 1
trap 'tuplelog local stop --dir cluster' EXIT
tuplelog local start --dir cluster --agents 3 --json >nodes.json
start_job reference
start_job test --standby=warm --spares
start_job gang --machine-count 2 --memory 1MB
tuplelog tuple put --space reference continue
tuplelog job attach reference
tuplelog job suspend test --timeout 0s
sleep 3
tuplelog job list
tuplelog process list --space test
python3 -c 'import json, sys
print(*(node["pid"] for node in json.load(sys.stdin)["nodes"] if node["name"].startswith("server")))' \
  <nodes.json | xargs kill
sleep 3
tar -czSf servers.tar.gz -C cluster/data server-0 server-1 server-2

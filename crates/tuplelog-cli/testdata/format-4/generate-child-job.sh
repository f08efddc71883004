#!/bin/bash
# Wrote `child-job.tar.gz`, in an empty directory, with the command and the Python package of commit 7896238.
#
# The job in the space `test` has finished. Its child job in the space `other` is suspended.
set -euo pipefail

tuplelog local start --dir cluster --servers 1 --agents 1
trap 'tuplelog local stop --dir cluster' EXIT
export TUPLELOG_CLUSTER=$PWD/cluster/client.toml
env -i PATH=/usr/bin TUPLELOG_CLUSTER="$TUPLELOG_CLUSTER" "$(command -v tuplelog)" run --space test -- \
    "$(command -v python)" -c '
import tuplelog
with tuplelog.open(), tuplelog.open(space="other", name="launcher") as launcher:
    launcher.spawn("child", ["sleep", "600"])'
tuplelog job suspend other --timeout 0s
trap - EXIT
tuplelog local stop --dir cluster
tar -czSf child-job.tar.gz -C cluster/data/server-0 .

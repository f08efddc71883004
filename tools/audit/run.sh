#!/usr/bin/env bash
# Usage: tools/audit/run.sh [WHEEL] [OPTION...]
# Without a wheel, it audits the tuplelog package of the `python3` on PATH.
set -euo pipefail
unset AUDIT_WHEEL
PYTHONPATH=$(realpath "$(dirname "$0")/..")
export PYTHONPATH OPENBLAS_NUM_THREADS=1
if [[ ${1-} == *.whl ]]; then
  environment=$(mktemp -d)
  trap 'rm -rf "$environment"' EXIT
  python3 -m venv "$environment"
  "$environment/bin/pip" install --quiet "$1"
  PATH=$environment/bin:$PATH
  export AUDIT_WHEEL=$1
  shift
fi
# The namespaces confine the packet filters and the signals, and end every process at the exit.
# bash stays as process 1, which reaps the killed nodes.
user_namespace=()
((EUID == 0)) || user_namespace=(--map-root-user)
PATH=$PATH:/usr/sbin unshare "${user_namespace[@]}" --net --ipc --pid --mount-proc --kill-child \
  bash -c 'ip link set lo up && python3 -m audit "$@"; exit $?' audit "$@"

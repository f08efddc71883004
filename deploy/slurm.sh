#!/bin/bash
# Runs a tuplelog job under Slurm, and requeues itself until the job ends. See docs/operating/slurm.md.
#
#   sbatch --nodes=16 --time=12:00:00 slurm.sh DIRECTORY JOB_FILE [RUN_OPTION...]
#
# DIRECTORY is on a file system that all nodes share, and holds the cluster. JOB_FILE names a space.
#
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#
# shellcheck disable=SC2317 # Some functions are called by a trap, or on other nodes.
set -euo pipefail

readonly SUSPENDED_STATUS=75
# The interval between queries of the Slurm controller and of the cluster.
readonly QUERY_INTERVAL_SECONDS=30
# A suspension is planned to end this long before the time limit.
readonly SUSPENSION_MARGIN_SECONDS=60
# Slurm does not requeue a job at its time limit, so a suspension is abandoned this long before it.
readonly REQUEUE_MARGIN_SECONDS=15
# A server moves to an equally suitable node after this many exits on one node.
readonly EXITS_PER_MOVE=3

declare -A rack_by_node exit_count_by_node
nodes=() server_nodes=() server_pids=()
agent_step_pid='' run_pid=''
end_time='' suspension_seconds=0 next_query_time=0 is_suspension_requested=false

log_message() {
    echo "slurm.sh: $(date +%FT%T) $*" >&2
}

exit_with_usage_error() {
    log_message "$*"
    exit 2
}

is_running() {
    kill -0 "$1" 2>/dev/null
}

# One element of a job array has the SLURM_JOB_ID that also names the whole array.
get_slurm_job_id() {
    echo "${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}"
}

# Updates `end_time` and `nodes`, from which Slurm removes failed nodes. A failure changes neither.
query_allocation() {
    local record host_names
    record=$(SLURM_TIME_FORMAT=%s squeue --noheader --jobs="$(get_slurm_job_id)" --format='%e %N') &&
        [[ $record =~ ^([[:alnum:]]+)\ (.+)$ ]] &&
        host_names=$(scontrol show hostnames "${BASH_REMATCH[2]}") || return
    end_time=${BASH_REMATCH[1]}
    # Without a time limit, `squeue` prints a word.
    [[ $end_time == [0-9]* ]] || end_time=$((2 ** 62))
    mapfile -t nodes <<<"$host_names"
}

# The rack of a node is its leaf switch. A node without one is its own failure domain.
assign_racks() {
    local switch host_list node
    while read -r switch host_list; do
        for node in $(scontrol show hostnames "$host_list"); do
            rack_by_node[$node]=$switch
        done
    done < <(scontrol show topology | sed -nE 's/^SwitchName=(\S+) Level=0 .*Nodes=(\S+).*/\1 \2/p')
    for node in "${nodes[@]}"; do
        echo "$node ${rack_by_node[$node]:=$node}"
    done >"$directory/slurm/racks"
}

# Prints the node for server $1: the one with the fewest other servers, then the fewest in its rack,
# then the fewest exits. Its last node wins a tie, because its rollback markers are there.
choose_server_node() {
    local -A count_by_node=() count_by_rack=()
    local index node rack is_move
    for index in "${!server_nodes[@]}"; do
        ((index != $1)) || continue
        node=${server_nodes[index]}
        rack=${rack_by_node[$node]}
        count_by_node[$node]=$((${count_by_node[$node]:-0} + 1))
        count_by_rack[$rack]=$((${count_by_rack[$rack]:-0} + 1))
    done
    for node in "${nodes[@]}"; do
        [[ $node == "${server_nodes[$1]:-}" ]] && is_move=0 || is_move=1
        echo "${count_by_node[$node]:-0} ${count_by_rack[${rack_by_node[$node]}]:-0}" \
            "$((${exit_count_by_node[$node]:-0} / EXITS_PER_MOVE)) $is_move $node"
    done | sort -k1,1n -k2,2n -k3,3n -k4,4n | awk 'NR == 1 { print $5 }'
}

# Starts a step in the background, with one task and all the CPUs on each of $1 nodes, whatever
# `sbatch` was given. Each of these variables would limit the step to the CPUs of one task.
start_step() {
    env -u SLURM_CPUS_PER_TASK -u SRUN_CPUS_PER_TASK -u SLURM_TRES_PER_TASK \
        srun --overlap --cpu-bind=none --nodes="$1" --ntasks="$1" --ntasks-per-node=1 "${@:2}" &
}

# Runs the command ${@:2} on this node. If TUPLELOG_NETWORK names an interface or a subnet, it adds
# the option $1 with the first address of the node there.
run_in_network() {
    local network=${TUPLELOG_NETWORK:-} selector=dev address
    [[ $network ]] || exec "${@:2}"
    [[ $network != */* ]] || selector=to
    address=$(PATH=$PATH:/usr/sbin:/sbin ip -oneline address show up "$selector" "$network" |
        awk '!/scope link/ { sub("/.*", "", $4); print $4; exit }') || true
    [[ $address ]] ||
        exit_with_usage_error "$(hostname) has no address in TUPLELOG_NETWORK=$network"
    exec "${@:2}" "$1" "$address"
}

# Prints a script for `bash -c` that calls function $1 on another node.
print_node_script() {
    declare -f log_message exit_with_usage_error get_slurm_job_id run_in_network watch_batch_host \
        supervise_agent
    echo "$1 \"\$@\""
}

# Starts every server that is not running, on a shared node if necessary: after a move, a replica
# waits for all its peers.
start_missing_servers() {
    local index node
    for ((index = 0; index < server_count; index++)); do
        is_running "${server_pids[index]:-}" && continue
        node=${server_nodes[index]:-}
        if [[ $node ]]; then
            exit_count_by_node[$node]=$((${exit_count_by_node[$node]:-0} + 1))
            query_allocation || continue
        fi
        node=$(choose_server_node "$index")
        log_message "starting server-$index on $node in rack ${rack_by_node[$node]}"
        start_step 1 --job-name="server-$index" --nodelist="$node" \
            bash -c "$(print_node_script run_in_network)" slurm.sh --listen \
            tuplelog server --cluster "$directory/server.toml" --name "server-$index" \
            --data-dir "$directory/servers/$index" --rack "${rack_by_node[$node]}" \
            "${server_options[@]}"
        server_pids[index]=$!
        server_nodes[index]=$node
    done
}

# Runs on each node. Under --no-kill an allocation can outlive its batch host, so this requeues it
# when heartbeat file $1 has not changed for $2 seconds. It counts reads instead of comparing
# clocks, so a stall of the file system counts once.
watch_batch_host() {
    local record heartbeat last_heartbeat='' silent_seconds=0 interval_seconds=10
    while sleep "$interval_seconds"; do
        heartbeat=$(cat "$1") || continue
        silent_seconds=$((silent_seconds + interval_seconds))
        [[ $heartbeat == "$last_heartbeat" ]] || silent_seconds=0
        last_heartbeat=$heartbeat
        ((silent_seconds >= $2)) || continue
        # A requeued job keeps its id. A node that was cut off must not requeue a later allocation.
        record=$(scontrol show job "$(get_slurm_job_id)")
        if [[ $record == *JobState=RUNNING*" Restarts=${SLURM_RESTART_COUNT:-0} "* ]]; then
            scontrol requeue "$(get_slurm_job_id)"
        fi
    done
}

# Runs on each node. The agent restarts inside its task, because Slurm would kill the workers at the
# end of the task. It reuses a data directory of the last allocation, and so its assignments.
supervise_agent() {
    local directory=$1 data_directory=$1/agents/$SLURM_NODEID rack
    rack=$(awk -v node="$SLURMD_NODENAME" '$1 == node { print $2 }' "$directory/slurm/racks")
    watch_batch_host "$directory/slurm/heartbeat" "$2" &
    while true; do
        (run_in_network --source-ip tuplelog agent --cluster "$directory/agent.toml" \
            --rack "$rack" --data-dir "$data_directory" "${@:3}")
        log_message "the agent on $SLURMD_NODENAME exited with status $?; restarting it"
        sleep 2
    done
}

start_missing_agents() {
    is_running "$agent_step_pid" && return
    query_allocation || return 0
    start_step "${#nodes[@]}" --job-name=agents --no-kill --kill-on-bad-exit=0 --wait=0 \
        bash -c "$(print_node_script supervise_agent)" slurm.sh \
        "$directory" "$heartbeat_timeout_seconds" --slots "$slot_count" "${agent_options[@]}"
    agent_step_pid=$!
}

# Sets `lock_descriptor`. Every child inherits the lock, so the next allocation also waits for the
# clients and the steps. NFSv3 keeps the lock of a dead node, so a holder without heartbeats loses
# it. That is safe, because a server fences the earlier owner of its data directory.
lock_directory() {
    local lock_file=$directory/slurm/lock wait_seconds=0 heartbeat last_heartbeat=unread
    while exec {lock_descriptor}>"$lock_file" && ! flock --wait "$wait_seconds" "$lock_descriptor"; do
        exec {lock_descriptor}>&-
        ((wait_seconds > 0)) || log_message "waiting for another allocation to release $lock_file"
        wait_seconds=$heartbeat_timeout_seconds
        heartbeat=$(cat "$directory/slurm/heartbeat") || true
        if [[ $heartbeat == "$last_heartbeat" ]]; then
            log_message "the holder of $lock_file was silent for $wait_seconds s; taking over"
            rm -f "$lock_file"
        fi
        last_heartbeat=$heartbeat
    done
}

write_heartbeats() {
    while is_running $$; do
        date +%s >"$directory/slurm/heartbeat" || true
        sleep 2
    done
}

# Updates `suspension_seconds`, rounded up. A new control leader has no estimate; the last one stays.
query_suspension_seconds() {
    local pattern='"suspension_seconds": *([0-9]+)'
    if [[ $(timeout 5 "${client[@]}" status --json 2>/dev/null) =~ $pattern ]]; then
        suspension_seconds=$((BASH_REMATCH[1] + 1))
    fi
}

# One pass of supervision. Sets `remaining_seconds`.
supervise_cluster() {
    start_missing_servers
    start_missing_agents
    sleep 2
    if ((SECONDS >= next_query_time)); then
        query_allocation || true
        query_suspension_seconds
        next_query_time=$((SECONDS + QUERY_INTERVAL_SECONDS))
    fi
    remaining_seconds=$((end_time - $(date +%s)))
}

# The job gets at least half of an allocation, so that a short one makes progress too.
is_suspension_due() {
    local lead_seconds=$((suspend_timeout_seconds + suspension_seconds + SUSPENSION_MARGIN_SECONDS))
    $is_suspension_requested || ((remaining_seconds <= lead_seconds && remaining_seconds <= SECONDS))
}

# `run` gets SIGKILL: after the SIGTERM of `scancel` it would keep retrying a suspension, and reach
# the servers of the next allocation. Slurm ends the steps.
kill_client() {
    if is_running "$run_pid"; then kill -KILL "$run_pid" || true; fi
}

# Submits or resumes the job in the background. Sets `run_pid`.
start_client() {
    # shellcheck disable=SC2069 # With --json, the output of the workers is on standard error.
    "${client[@]}" run --json --resume --suspend-timeout "$suspend_timeout_seconds" "$@" \
        2>&1 >"$outcome_file" &
    run_pid=$!
}

has_every_process_finished() {
    [[ $(<"$outcome_file") =~ \"process_count\":\ *([0-9]+).*\"finished_count\":\ *([0-9]+) ]] &&
        ((BASH_REMATCH[1] == BASH_REMATCH[2]))
}

# Runs the job, and supervises the cluster. Returns only if the job needs another allocation.
run_job() {
    local is_suspending=false status=0
    start_client "$@"
    supervise_cluster
    while is_running "$run_pid"; do
        if $is_suspending && ((remaining_seconds <= REQUEUE_MARGIN_SECONDS)); then
            log_message "the suspension is incomplete; processes will replay from their checkpoints"
            return
        elif ! $is_suspending && is_suspension_due; then
            log_message "suspending with $remaining_seconds s left;" \
                "suspension_seconds is $suspension_seconds"
            kill -TERM "$run_pid" || true
            is_suspending=true
        fi
        supervise_cluster
    done
    wait "$run_pid" || status=$?
    # A job that an operator suspended stays suspended.
    $is_suspending || exit "$status"
    if ((status == 1)) && [[ ! -s $outcome_file ]]; then
        log_message "the suspension request failed; processes will replay from their checkpoints"
    elif ((status != SUSPENDED_STATUS)); then
        exit "$status"
    elif has_every_process_finished; then
        log_message "every process has finished; waiting for the workers to exit"
        start_client "$@"
        while is_running "$run_pid"; do supervise_cluster; done
        wait "$run_pid"
        exit
    fi
}

if (($# < 2)) || [[ ! ${SLURM_JOB_ID:-} ]]; then
    exit_with_usage_error "usage: sbatch [OPTION...] slurm.sh DIRECTORY JOB_FILE [RUN_OPTION...]"
fi
for name in TUPLELOG_{SERVER_COUNT,SLOT_COUNT,SUSPEND_TIMEOUT_SECONDS,HEARTBEAT_TIMEOUT_SECONDS}; do
    [[ ${!name:-1} =~ ^[1-9][0-9]*$ ]] ||
        exit_with_usage_error "$name is '${!name}'; expected a positive integer"
done
directory=$(realpath "$1")
outcome_file=$directory/slurm/outcome.json
client=(tuplelog --cluster "$directory/client.toml")
slot_count=${TUPLELOG_SLOT_COUNT:-$SLURM_CPUS_ON_NODE}
suspend_timeout_seconds=${TUPLELOG_SUSPEND_TIMEOUT_SECONDS:-120}
heartbeat_timeout_seconds=${TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS:-60}
read -ra init_options <<<"${TUPLELOG_INIT_OPTIONS:-}"
read -ra server_options <<<"${TUPLELOG_SERVER_OPTIONS:-}"
read -ra agent_options <<<"${TUPLELOG_AGENT_OPTIONS:-}"
# These would filter the output of `squeue`.
unset "${!SQUEUE_@}"

# A wrong TUPLELOG_NETWORK would otherwise restart the servers until the time limit.
(run_in_network --listen true)

trap 'is_suspension_requested=true' USR1
trap kill_client EXIT

(umask 077 && mkdir -p "$directory/slurm")
lock_directory
write_heartbeats {lock_descriptor}>&- &

# Every server of an earlier allocation starts again, even if TUPLELOG_SERVER_COUNT is now lower.
server_count=0
while [[ -d $directory/servers/$server_count ]]; do
    server_count=$((server_count + 1))
done
minimum_server_count=${TUPLELOG_SERVER_COUNT:-$((server_count > 0 ? server_count : 3))}
[[ -e $directory/client.toml ]] ||
    tuplelog init --dir "$directory" --servers "$minimum_server_count" "${init_options[@]}"
for (( ; server_count < minimum_server_count; server_count++)); do
    (umask 077 && mkdir -p "$directory/servers/$server_count")
done

SECONDS=0
until query_allocation; do sleep 5; done
assign_racks
run_job "${@:2}"
log_message "requeueing Slurm job $(get_slurm_job_id)"
scontrol requeue "$(get_slurm_job_id)" || log_message "cannot requeue; submit the script again"
exit "$SUSPENDED_STATUS"

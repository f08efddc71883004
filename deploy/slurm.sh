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

# An assignment changes an inherited variable of that name for all children. So each shell calls this
# before its first assignment, and starts programs with `exec_with_saved_environment`.
save_environment() {
    mapfile -d '' saved_environment < <(env -0 | LC_ALL=C sort -z)
}

# `sbatch --export` or the site sets these, and the `srun` of a worker would then drop its variables.
unset SLURM_EXPORT_ENV SRUN_EXPORT_ENV
save_environment
set -euo pipefail

readonly SUSPENDED_STATUS=75
# The interval between queries of the Slurm controller and of the cluster.
readonly QUERY_INTERVAL_SECONDS=30
# A suspension is planned to end this long before the time limit.
readonly SUSPENSION_MARGIN_SECONDS=60
# Slurm does not requeue a job at its time limit, so a suspension is abandoned this long before it.
readonly REQUEUE_MARGIN_SECONDS=15
# A server moves to another node after this many consecutive early exits on one node.
readonly EXITS_PER_MOVE=3
# The minimum interval between two starts of the steps of agents and watchers.
readonly STEP_INTERVAL_SECONDS=10
# The batch host writes a heartbeat at this interval, and every node reads it.
readonly HEARTBEAT_INTERVAL_SECONDS=2
# Within REQUEUE_MARGIN_SECONDS of the time limit, this replaces the heartbeat timeout.
readonly SHORT_HEARTBEAT_TIMEOUT_SECONDS=6
# The script continues without the watchers or agents that have not started within this time.
readonly REGISTRATION_TIMEOUT_SECONDS=30
# The timeout of a ping of the Slurm controller, and the interval between those of the batch host.
readonly PING_SECONDS=5
# A superseded server or agent gets SIGKILL this long after SIGTERM.
readonly STOP_TIMEOUT_SECONDS=20
# Each start of a server is a step, and Slurm refuses all steps of a job beyond MaxStepCount. So the
# interval between the starts of a server doubles up to this, until it runs for twice as long.
readonly MAX_RESTART_INTERVAL_SECONDS=120
# A file operation without which the script cannot continue is retried for at least this long.
readonly FILE_RETRY_TIMEOUT_SECONDS=60

declare -A rack_by_node gres_by_node exit_count_by_server_and_node agent_pid_by_node
nodes=() server_nodes=() server_pids=() server_start_times=() restart_intervals=()
is_removed_by_server=() last_status_time=0 suspension_pid=''
monitor_pid='' watcher_step_pid='' client_pid='' are_agents_enabled=false next_step_time=0
end_time='' suspension_seconds=0 next_query_time=0 is_suspension_requested=false
job_id='' job_state='' job_suspended_by='' finished_count=0 pending_count=0
slot_wait_start_time=0 slot_wait_finished_count=-1 idle_count=0 suspension_cause=''
slurm_job_id='' restart_count=0

log_message() {
    echo "slurm.sh: $(date +%FT%T) $*" >&2 || true
}

# Replaces this shell with the command $@. Only the variables that the shell has changed are passed
# as arguments, because other users can read a command line.
exec_with_saved_environment() {
    unset changed_variables
    mapfile -d '' changed_variables < <(env -0 | LC_ALL=C sort -z |
        LC_ALL=C comm -z -13 - <(printf '%s\0' "${saved_environment[@]}"))
    exec env -- "${changed_variables[@]}" "$@"
}

# The SIGTERM of a shutdown can reach `sleep` before the script, which must not exit without its trap.
sleep_seconds() {
    sleep "$1" || true
}

# Retries the command $@ through an outage of the shared file system. Only in the first allocation can
# the cause be a wrong argument, so a later one retries until its time limit.
retry_file_operation() {
    local deadline=$((SECONDS + FILE_RETRY_TIMEOUT_SECONDS))
    until "$@"; do
        ((SECONDS < deadline || restart_count > 0)) || return 1
        sleep_seconds 2
    done
}

# A record is the first line of a file. It is overwritten in place, which needs no free space.
write_record() {
    echo "$2" 1<>"$1"
}

read_record() {
    head -n 1 "$1" 2>/dev/null || true
}

# Sets variable $1 to the path of an unlinked file in memory, which no full disk or quota affects.
create_memory_file() {
    local path descriptor
    path=$(mktemp --tmpdir=/dev/shm)
    exec {descriptor}<"$path"
    rm "$path"
    printf -v "$1" /dev/fd/%d "$descriptor"
}

exit_with_usage_error() {
    log_message "$*"
    exit 2
}

is_running() {
    kill -0 "$1" 2>/dev/null
}

# Sets `slurm_job_id` and `restart_count`. A job that was submitted by another inherits its
# SLURM_ARRAY_JOB_ID and SLURM_RESTART_COUNT, so only SLURM_JOB_ID is known to be that of this job. For
# one element of a job array that also names the whole array, so `slurm_job_id` is ARRAY_INDEX there.
query_job_identity() {
    local record
    record=$(unset "${!SQUEUE_@}" &&
        squeue --noheader --jobs="$SLURM_JOB_ID" --Format=JobID:32,JobArrayID:64,RestartCnt:16 |
        awk -v id="$SLURM_JOB_ID" '$1 == id { print $2, $3 }') && [[ $record ]] || return
    slurm_job_id=${record% *} restart_count=${record#* }
}

# Updates `end_time` and `nodes`, from which Slurm removes failed nodes. A failure changes neither.
query_allocation() {
    local record host_names
    # The variables would filter the output of `squeue`.
    record=$(unset "${!SQUEUE_@}" &&
        SLURM_TIME_FORMAT=%s squeue --noheader --jobs="$slurm_job_id" --format='%e %N') &&
        [[ $record =~ ^([[:alnum:]]+)\ (.+)$ ]] &&
        host_names=$(scontrol show hostnames "${BASH_REMATCH[2]}") || return
    end_time=${BASH_REMATCH[1]}
    # Without a time limit, `squeue` prints a word.
    [[ $end_time == [0-9]* ]] || end_time=$((2 ** 62))
    mapfile -t nodes < <(echo "$host_names")
}

is_controller_reachable() {
    [[ $(timeout "$PING_SECONDS" scontrol ping 2>/dev/null) == *" UP"* ]]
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
        : "${rack_by_node[$node]:=$node}"
    done
}

# A step inherits the request of its job, and a total of GPUs, or a count for each task or socket, is
# wrong for the step of an agent. So this sets `gres_by_node` to the generic resources of each node.
query_node_resources() {
    local record host_list gres node
    [[ ${SLURM_GPUS:-}${SLURM_NTASKS_PER_GPU:-}${SLURM_GPUS_PER_TASK:-}${SLURM_GPUS_PER_SOCKET:-} ]] ||
        return 0
    record=$(scontrol --details show job "$slurm_job_id") || return
    while read -r host_list gres; do
        for node in $(scontrol show hostnames "$host_list"); do
            gres_by_node[$node]=${gres:-none}
        done
    done < <(echo "$record" |
        sed -nE 's/\(CNT:(\w+)\)/:\1/g; s/\([^)]*\)//g; s/^ *Nodes=(\S+) .* GRES=(\S*).*/\1 \2/p')
}

# Prints the options of `srun` for the generic resources of node $1, if `gres_by_node` has them. With
# unequal nodes, Slurm limits `--gres` to the smallest, and may count the `--gpus` on other nodes.
list_resource_options() {
    [[ ${gres_by_node[$1]:-} ]] || return 0
    local IFS=, gres node gpus=() other_resources=() other_nodes=()
    for gres in ${gres_by_node[$1]}; do
        if [[ $gres == gpu:* ]]; then gpus+=("${gres#gpu:}"); else other_resources+=("$gres"); fi
    done
    for node in "${nodes[@]}"; do
        [[ $node == "$1" ]] || other_nodes+=("$node")
    done
    ((${#gpus[@]} == 0)) || echo "--gpus=${gpus[*]}"
    ((${#other_resources[@]} == 0)) || echo "--gres=${other_resources[*]}"
    ((${#other_nodes[@]} == 0)) || echo "--exclude=${other_nodes[*]}"
}

# Succeeds if another server has run since before the last start of server $1. The exit of server $1
# was then not caused by an outage of all nodes.
has_older_running_peer() {
    local index
    for index in "${!server_pids[@]}"; do
        ((server_start_times[index] < ${server_start_times[$1]:-0})) &&
            is_running "${server_pids[index]}" && return
    done
    return 1
}

# Prints the node for server $1: the one with the fewest other servers, then the fewest in its rack,
# then the fewest exits of this server. If only this server fails, the exits count first, because its
# node may be broken. Its last node wins a tie, because its rollback markers are there.
choose_server_node() {
    local -A count_by_node=() count_by_rack=()
    local index node rack is_move exit_rank is_failure_local=0
    if has_older_running_peer "$1"; then is_failure_local=1; fi
    for index in "${!server_nodes[@]}"; do
        if ((index == $1)) || ${is_removed_by_server[index]:-false}; then continue; fi
        node=${server_nodes[index]}
        rack=${rack_by_node[$node]}
        count_by_node[$node]=$((${count_by_node[$node]:-0} + 1))
        count_by_rack[$rack]=$((${count_by_rack[$rack]:-0} + 1))
    done
    for node in "${nodes[@]}"; do
        [[ $node == "${server_nodes[$1]:-}" ]] && is_move=0 || is_move=1
        exit_rank=$((${exit_count_by_server_and_node[$1,$node]:-0} / EXITS_PER_MOVE))
        echo "$((is_failure_local * exit_rank)) ${count_by_node[$node]:-0}" \
            "${count_by_rack[${rack_by_node[$node]}]:-0} $exit_rank $is_move $node"
    done | sort -k1,1n -k2,2n -k3,3n -k4,4n -k5,5n | awk 'NR == 1 { print $6 }'
}

# Starts a step in the background, with one task and all the CPUs on each of $1 nodes, whatever
# `sbatch` was given. Each of these variables would limit the step to the CPUs or GPUs of one task,
# or request the GPUs of all nodes, or the memory of a job that has submitted this one.
# The tasks are no MPI ranks, so their workers must not inherit a connection to the step's PMI server.
start_step() {
    exec_with_saved_environment env --unset={SLURM,SRUN}_CPUS_PER_TASK --unset=SLURM_TRES_PER_TASK \
        --unset=SLURM_GPUS{,_PER_NODE,_PER_SOCKET,_PER_TASK} --unset=SLURM_NTASKS_PER_{GPU,TRES} \
        --unset=SLURM_CPUS_PER_GPU --unset=SLURM_{GPU,TRES}_BIND --unset=SLURM_MEM_PER_{CPU,GPU,NODE} \
        srun --overlap --cpu-bind=none --export=ALL --mpi=none \
        --nodes="$1" --ntasks="$1" --ntasks-per-node=1 "${@:2}" &
}

# Runs the command ${@:2} on this node. If TUPLELOG_NETWORK names an interface or a subnet, it adds
# the option $1 with the first address of the node there.
run_in_network() {
    local network=${TUPLELOG_NETWORK:-} selector=dev address
    [[ $network ]] || exec_with_saved_environment "${@:2}"
    [[ $network != */* ]] || selector=to
    address=$(PATH=$PATH:/usr/sbin:/sbin ip -oneline address show up "$selector" "$network" |
        awk '!/scope link/ { sub("/.*", "", $4); print $4; exit }') || true
    [[ $address ]] ||
        exit_with_usage_error "$(hostname) has no address in TUPLELOG_NETWORK=$network"
    exec_with_saved_environment "${@:2}" "$1" "$address"
}

# Succeeds if the record in file $1 is no longer $2. An unreadable record supersedes nothing.
is_record_superseded() {
    local record
    record=$(read_record "$1")
    [[ $record && $record != "$2" ]]
}

# Replaces this shell with `run_in_network ${@:3}`, and stops that when the record in file $1 is no
# longer $2. Slurm cannot end a step on a node without a network, but the file system may still work.
run_until_superseded() {
    local pid=$BASHPID deadline
    {
        until is_record_superseded "$1" "$2"; do
            sleep "$HEARTBEAT_INTERVAL_SECONDS"
            is_running "$pid" || exit
        done
        kill -TERM "$pid"
        deadline=$((SECONDS + STOP_TIMEOUT_SECONDS))
        while sleep 1 && is_running "$pid"; do
            ((SECONDS < deadline)) || kill -KILL "$pid"
        done
    } &>/dev/null &
    run_in_network "${@:3}"
}

# Prints a script for `bash -c` that calls function $1 on another node.
print_node_script() {
    declare -f save_environment
    echo save_environment
    declare -p REQUEUE_MARGIN_SECONDS HEARTBEAT_INTERVAL_SECONDS SHORT_HEARTBEAT_TIMEOUT_SECONDS \
        PING_SECONDS STOP_TIMEOUT_SECONDS slurm_job_id restart_count
    declare -f log_message exit_with_usage_error query_allocation run_in_network \
        is_running read_record is_record_superseded run_until_superseded is_controller_reachable \
        read_heartbeat requeue_allocation watch_batch_host supervise_agent exec_with_saved_environment
    echo "$1 \"\$@\""
}

# The record of a server is "removed", or identifies its latest step and begins with the node.
get_server_record_file() {
    echo "$directory/slurm/server-$1"
}

load_server_records() {
    local index record
    for ((index = 0; index < server_count; index++)); do
        record=$(read_record "$(get_server_record_file "$index")")
        if [[ $record == removed ]]; then
            is_removed_by_server[index]=true
        elif [[ $record && " ${nodes[*]} " == *" ${record%% *} "* ]]; then
            server_nodes[index]=${record%% *}
        fi
    done
}

# Starts every server that is not running, on a shared node if necessary: after a move, a replica
# waits for all its peers.
start_missing_servers() {
    local index node record_file interval uptime exit_count
    for ((index = 0; index < server_count; index++)); do
        is_running "${server_pids[index]:-}" && continue
        # A cluster that does not answer may be waiting for a server that was activated again.
        if ${is_removed_by_server[index]:-false} &&
            ((SECONDS - last_status_time < QUERY_INTERVAL_SECONDS + heartbeat_timeout_seconds)); then
            continue
        fi
        if [[ ${server_pids[index]:-} ]]; then
            interval=${restart_intervals[index]:-2} uptime=$((SECONDS - server_start_times[index]))
            ((uptime >= interval)) || continue
            query_allocation || continue
            node=${server_nodes[index]}
            exit_count=${exit_count_by_server_and_node[$index,$node]:-0}
            ((uptime < 2 * MAX_RESTART_INTERVAL_SECONDS)) || interval=1 exit_count=0
            exit_count_by_server_and_node[$index,$node]=$((exit_count + 1))
            restart_intervals[index]=$((2 * interval < MAX_RESTART_INTERVAL_SECONDS ?
                2 * interval : MAX_RESTART_INTERVAL_SECONDS))
        fi
        exit_if_superseded
        node=$(choose_server_node "$index")
        log_message "starting server-$index on $node in rack ${rack_by_node[$node]}"
        # This stops an earlier step of the server, whose lock excludes the new one until then.
        record_file=$(get_server_record_file "$index")
        write_record "$record_file" "$node $allocation_id $SECONDS" || true
        start_step 1 --job-name="server-$index" --nodelist="$node" --gres=none \
            bash -c "$(print_node_script run_until_superseded)" slurm.sh \
            "$record_file" "$(read_record "$record_file")" --listen \
            tuplelog server --cluster "$directory/server.toml" --name "server-$index" \
            --data-dir "$directory/servers/$index" --rack "${rack_by_node[$node]}" \
            "${server_options[@]}"
        server_pids[index]=$! server_nodes[index]=$node server_start_times[index]=$SECONDS
    done
}

# Stops the servers that the JSON $1 of `status` lists as removed, and enables all others. A new store
# may have the name of a removed one, so a server that is also a member, or that has no store, runs.
update_removed_servers() {
    local names rows index
    rows=$(echo "$1" | sed -n '/^  "servers":/,/^  "removed_servers":/p')
    # Without the control shard, the report lists no server.
    [[ $rows == *'"name":'* ]] || return 0
    names=$(echo "$1" | sed -n '/^  "removed_servers":/,/^  "agents":/p')
    last_status_time=$SECONDS
    exit_if_superseded
    for ((index = 0; index < server_count; index++)); do
        if [[ $names == *\"server-$index\"* && $rows != *\"server-$index\"* &&
            -e $directory/servers/$index/store.json ]]; then
            ${is_removed_by_server[index]:-false} || log_message "stopping the removed server-$index"
            write_record "$(get_server_record_file "$index")" removed || continue
            is_removed_by_server[index]=true
            is_running "${server_pids[index]:-}" || unset 'server_pids[index]' 'server_nodes[index]'
        else
            is_removed_by_server[index]=false
        fi
    done
}

# Requeues the Slurm job, through any outage of the controller. Fails if it has --no-requeue.
requeue_allocation() {
    local record
    while true; do
        if record=$(scontrol show job "$slurm_job_id"); then
            # A requeued job keeps its id. A node that was cut off must not requeue a later allocation.
            [[ $record == *JobState=RUNNING*" Restarts=$restart_count "* ]] || return 0
            [[ $record != *" Requeue=0 Restarts="* ]] || return 1
            scontrol requeue "$slurm_job_id" && return
        fi
        sleep 5
    done
}

# Prints "disconnected" if the writer of heartbeat file $1 cannot reach the Slurm controller, and
# otherwise a text that changes with each heartbeat.
read_heartbeat() {
    local record
    record=$(head -n 1 "$1") || return
    if [[ $record == disconnected ]]; then echo "$record"; else echo "$record $(date -r "$1" +%s)"; fi
}

# Runs on each node. Under --no-kill an allocation can outlive its batch host, so this requeues it
# when heartbeat file $1 has not changed for $2 seconds, or for less just before the time limit. It
# counts reads instead of comparing clocks, so a stall of the file system counts once. A batch host
# that cannot reach the controller is silent too, unless this node cannot reach it either.
watch_batch_host() {
    local heartbeat last_heartbeat='' silent_seconds=0 end_time=$((2 ** 62))
    echo "$SLURMD_NODENAME"
    while sleep "$HEARTBEAT_INTERVAL_SECONDS"; do
        heartbeat=$(read_heartbeat "$1") || continue
        silent_seconds=$((silent_seconds + HEARTBEAT_INTERVAL_SECONDS))
        [[ $heartbeat == "$last_heartbeat" ]] || silent_seconds=0
        last_heartbeat=$heartbeat
        ((silent_seconds >= SHORT_HEARTBEAT_TIMEOUT_SECONDS)) || continue
        if [[ $heartbeat == disconnected ]] &&
            ((silent_seconds % SHORT_HEARTBEAT_TIMEOUT_SECONDS == 0)) && ! is_controller_reachable; then
            silent_seconds=0
            continue
        fi
        ((silent_seconds % 30 != SHORT_HEARTBEAT_TIMEOUT_SECONDS)) || query_allocation
        if ((silent_seconds >= $2 || end_time - $(date +%s) <= REQUEUE_MARGIN_SECONDS)); then
            requeue_allocation
            sleep 30
        fi
    done
}

# Runs on each node. The agent restarts inside its task, because Slurm would kill the workers at the
# end of the task. It ends when the record in file $1 is no longer $2.
supervise_agent() {
    # By these, the `mpiexec` of a worker would start its ranks as a step, which the agent cannot kill.
    # SLURM_JOB_ID, SLURM_JOB_NODELIST and SLURM_JOB_NUM_NODES stay.
    local agent=(env --unset=SLURM_{JOBID,NODELIST,NNODES,TASKS_PER_NODE} tuplelog agent)
    until is_record_superseded "$1" "$2"; do
        (run_until_superseded "$1" "$2" --source-ip "${agent[@]}" "${@:3}")
        log_message "the agent on $SLURMD_NODENAME exited with status $?; restarting it"
        sleep 2
    done
}

# Prints the nodes whose agent step is not running.
list_nodes_without_agent() {
    local node
    $are_agents_enabled || return 0
    for node in "${nodes[@]}"; do
        is_running "${agent_pid_by_node[$node]:-}" || echo "$node"
    done
}

# Each agent has its own step: even with --no-kill, `srun` aborts a whole step when one of its nodes
# reboots. The data directory holds the id of the agent, and so a drain, so it is named by the node.
start_missing_steps() {
    local node script resource_options
    ((SECONDS >= next_step_time)) || return 0
    if is_running "$watcher_step_pid" && [[ ! $(list_nodes_without_agent) ]]; then return; fi
    next_step_time=$((SECONDS + STEP_INTERVAL_SECONDS))
    query_allocation || return 0
    is_running "$watcher_step_pid" || start_watchers
    script=$(print_node_script supervise_agent)
    for node in $(list_nodes_without_agent); do
        mapfile -t resource_options < <(list_resource_options "$node")
        start_step 1 --job-name="agent-$node" --nodelist="$node" \
            "${resource_options[@]}" bash -c "$script" slurm.sh \
            "$owner_file" "$owner_record" \
            --cluster "$directory/agent.toml" --data-dir "$directory/agents/$node" \
            --rack "${rack_by_node[$node]}" --slots "$slot_count" "${agent_options[@]}"
        agent_pid_by_node[$node]=$!
    done
}

start_watchers() {
    start_step "${#nodes[@]}" --job-name=watchers --no-kill --kill-on-bad-exit=0 --wait=0 \
        --gres=none bash -c "$(print_node_script watch_batch_host)" slurm.sh \
        "$heartbeat_file" "$heartbeat_timeout_seconds" >"$watcher_list_file"
    watcher_step_pid=$!
}

# Each watcher prints its node. Until one runs on another node, nothing notices the loss of this one.
wait_for_watchers() {
    local deadline=$((SECONDS + REGISTRATION_TIMEOUT_SECONDS))
    while ((SECONDS < deadline && $(wc -l <"$watcher_list_file") < ${#nodes[@]})); do
        sleep_seconds 0.2
        start_missing_steps
    done
}

# The lock files are lock, lock.1, lock.2 and so on, and only the last one counts.
get_lock_generation() {
    local path generation=0
    for path in "$directory"/slurm/lock.[0-9]*; do
        if [[ -e $path ]] && ((${path##*.} > generation)); then generation=${path##*.}; fi
    done
    echo "$generation"
}

open_lock_file() {
    exec {lock_descriptor}>"$1"
}

# Sets `lock_descriptor` and `lock_generation`. Every child inherits the lock, so the next allocation
# also waits for the clients and the steps. NFSv3 keeps the lock of a dead node, so a holder without
# heartbeats is superseded by the next lock file, for which all waiting allocations then compete.
# So is a holder that cannot reach the Slurm controller while this node can.
# That is safe, because a server fences the earlier owner of its data directory.
lock_directory() {
    local lock_file heartbeat last_heartbeat='' silent_seconds=0
    while true; do
        lock_generation=$(get_lock_generation)
        lock_file=$directory/slurm/lock.$lock_generation
        lock_file=${lock_file%.0}
        retry_file_operation open_lock_file "$lock_file"
        if flock --nonblock "$lock_descriptor" && has_lock; then return; fi
        exec {lock_descriptor}>&-
        [[ $last_heartbeat ]] || log_message "waiting for another allocation to release $lock_file"
        heartbeat="$lock_generation $(read_heartbeat "$directory/slurm/heartbeat")" || true
        [[ $heartbeat == "$last_heartbeat" ]] || silent_seconds=0
        [[ $heartbeat != *disconnected ]] || is_controller_reachable || silent_seconds=0
        last_heartbeat=$heartbeat
        if ((silent_seconds >= heartbeat_timeout_seconds)); then
            log_message "the holder of $lock_file was silent for $silent_seconds s; taking over"
            touch "$directory/slurm/lock.$((lock_generation + 1))" && continue
        fi
        start_missing_steps
        sleep_seconds "$HEARTBEAT_INTERVAL_SECONDS"
        silent_seconds=$((silent_seconds + HEARTBEAT_INTERVAL_SECONDS))
    done
}

has_lock() {
    (($(get_lock_generation) <= lock_generation))
}

# Slurm may suspend an allocation for longer than the heartbeat timeout, and then resume it.
exit_if_superseded() {
    has_lock && return 0
    log_message "another allocation has taken over $directory"
    exit "$SUSPENDED_STATUS"
}

# A ping can block, so it does not run in the loop of the heartbeats.
monitor_controller() {
    while is_running $$; do
        if is_controller_reachable; then
            write_record "$connection_file" connected || true
            sleep "$PING_SECONDS"
        else
            write_record "$connection_file" disconnected || true
            sleep 1
        fi
    done
}

# Writes heartbeats to file $1 while the command $2 succeeds. Without space, only its time changes.
write_heartbeats() {
    local record
    while is_running $$ && "$2"; do
        record=$(read_record "$connection_file")
        [[ $record == disconnected ]] || record=$(date +%s)
        write_record "$1" "$record" 2>/dev/null || touch "$1" || true
        sleep "$HEARTBEAT_INTERVAL_SECONDS"
    done
}

# The signal also ends a script that is retrying a request to the Slurm controller.
write_lock_heartbeats() {
    write_heartbeats "$directory/slurm/heartbeat" has_lock
    if is_running $$; then kill -USR2 $$; fi
}

# Stops the agents that earlier allocations have left. Sets `owner_record`.
record_ownership() {
    write_record "$owner_file" "$allocation_id" || true
    owner_record=$(read_record "$owner_file")
}

# Creates the cluster with $1 servers, unless it exists. The allocation may end at any point, so the
# files are created in a staging directory, whose renaming commits them.
initialize_cluster() {
    local staging_directory=$directory/slurm/init path index
    if [[ ! -e $directory/client.toml && ! -d $staging_directory ]]; then
        [[ ! $(find "$directory" -maxdepth 0 -perm -o=w ! -perm -1000) ]] ||
            exit_with_usage_error "any user can replace the files in $directory; run \`chmod o-w\` on it"
        rm -rf "$staging_directory.partial" || return
        tuplelog init --dir "$staging_directory.partial" --servers "$1" "${init_options[@]}" >/dev/null
        # Status 2 is a usage error.
        case $? in 0) ;; 2) exit 2 ;; *) return 1 ;; esac
        for ((index = 0; index < $1; index++)); do
            (umask 077 && mkdir -p "$staging_directory.partial/servers/$index") || return
        done
        for path in "$staging_directory.partial"/*; do
            [[ ! -e $directory/${path##*/} ]] ||
                exit_with_usage_error "$directory has ${path##*/} but no client.toml; choose another directory"
        done
        mv "$staging_directory.partial" "$staging_directory" || return
    fi
    if [[ -d $staging_directory ]]; then
        find "$staging_directory" -mindepth 1 -maxdepth 1 -exec mv --target-directory="$directory" {} + &&
            sync "$directory" && rmdir "$staging_directory" || return
    fi
    # During an outage, each test above is false.
    [[ -e $directory/client.toml && -d $state_directory && ! -d $staging_directory ]]
}

# Updates `suspension_seconds`, rounded up. A new control leader has no estimate; the last one stays.
# Also updates the set of removed servers.
query_cluster_status() {
    local pattern='"suspension_seconds": *([0-9]+)' report
    report=$(timeout 5 "${client[@]}" status --json 2>/dev/null) || true
    if [[ $report =~ $pattern ]]; then suspension_seconds=$((BASH_REMATCH[1] + 1)); fi
    update_removed_servers "$report"
}

# Converts the JSON of jobs on standard input to one line for each, with the fields of `read_job`.
parse_jobs() {
    awk -F '[":, ]+' '{ field[$2] = $3 } /^ *}/ {
        print field["id"], field["state"], field["suspended_by"], field["finished_count"],
            field["pending_count"] }'
}

list_jobs() {
    timeout 5 "${client[@]}" job list --json 2>/dev/null | parse_jobs
}

# Updates `job_id`, `job_state` and the counts from line $1 of `parse_jobs`, unless that is empty.
read_job() {
    [[ ! $1 ]] ||
        read -r job_id job_state job_suspended_by finished_count pending_count < <(echo "$1")
}

# The job of `run` is the first one to be active, because all jobs were suspended before it started.
query_job() {
    local jobs
    jobs=$(list_jobs) || return 0
    read_job "$(echo "$jobs" | awk -v id="$job_id" '(id ? $1 == id : $2 ~ /^(running|suspending)$/) && !n++')"
}

# One pass of supervision. Sets `remaining_seconds`.
supervise_cluster() {
    local current_time
    start_missing_servers
    start_missing_steps
    sleep_seconds 2
    if ((SECONDS >= next_query_time)); then
        query_allocation || true
        query_cluster_status
        next_query_time=$((SECONDS + QUERY_INTERVAL_SECONDS))
    fi
    exit_if_superseded
    printf -v current_time '%(%s)T' -1
    remaining_seconds=$((end_time - current_time))
}

# The job gets at least half of an allocation, so that a short one makes progress too.
is_time_limit_near() {
    local lead_seconds=$((suspend_timeout_seconds + suspension_seconds + SUSPENSION_MARGIN_SECONDS))
    ((remaining_seconds <= lead_seconds && remaining_seconds <= SECONDS - start_time))
}

# Slurm does not replace a lost node, so only another allocation has slots for its processes. A job
# whose processes finish frees slots itself.
needs_lost_nodes() {
    if ((${#nodes[@]} >= SLURM_JOB_NUM_NODES || pending_count == 0 ||
        finished_count != slot_wait_finished_count)); then
        slot_wait_start_time=$SECONDS slot_wait_finished_count=$finished_count
    fi
    ((SECONDS - slot_wait_start_time >= heartbeat_timeout_seconds))
}

# The client gets SIGKILL: after the SIGTERM of `scancel`, `run` would keep retrying a suspension, and
# reach the servers of the next allocation. Slurm ends the steps.
kill_client() {
    local pid
    for pid in "$client_pid" "$suspension_pid"; do
        if is_running "$pid"; then kill -KILL "$pid" || true; fi
    done
}

handle_exit() {
    trap '' TERM
    kill_client
}

# Succeeds if the SIGTERM of this script also reaches its children within 5 s, as in a shutdown.
is_node_shutting_down() {
    local deadline=$((SECONDS + 5))
    while is_running "$monitor_pid"; do
        ((SECONDS < deadline)) || return 1
        sleep_seconds 0.1
    done
    [[ $monitor_pid ]]
}

# After `scancel`, a time limit or a requeue, the Slurm job is no longer running, and is not requeued.
handle_sigterm() {
    handle_exit
    if is_node_shutting_down; then
        read_job "$(parse_jobs <"$outcome_file")"
        [[ $job_state == failed ]] || requeue_allocation || true
    fi
    exit 143
}

# Runs the command $@ while it supervises the cluster, and exits if that fails or lasts too long.
run_before_job() {
    "$@" &
    client_pid=$!
    supervise_cluster
    while is_running "$client_pid"; do
        if ((remaining_seconds <= REQUEUE_MARGIN_SECONDS)); then
            log_message "the job has not started before the time limit; still running: $*"
            exit 1
        fi
        supervise_cluster
    done
    wait "$client_pid" || exit
}

# An allocation that was cancelled or preempted leaves its job active, and agents would start its
# workers: also those of a job that was not submitted again, and without the checks of a resume.
suspend_active_jobs() {
    local jobs id
    while true; do
        if jobs=$(list_jobs); then
            id=$(echo "$jobs" | awk '$2 ~ /^(running|suspending)$/ && !n++ { print $1 }')
            [[ $id ]] || return 0
            log_message "suspending job $id, which an earlier allocation left active"
            "${client[@]}" job suspend --for-requeue --by id "$id" --timeout 0 >/dev/null && continue
        fi
        sleep 1
    done
}

retry_command() {
    until "$@"; do sleep_seconds 5; done
}

# Runs TUPLELOG_PREPARE_COMMAND once for each submission, while the servers run and no agent does.
run_prepare_command() {
    [[ ${TUPLELOG_PREPARE_COMMAND:-} && ! -e $state_directory/prepared ]] || return 0
    run_before_job exec_with_saved_environment \
        env TUPLELOG_CLUSTER="$directory/client.toml" bash -ec "$TUPLELOG_PREPARE_COMMAND"
    touch "$state_directory/prepared" || run_before_job retry_command touch "$state_directory/prepared"
}

count_registered_agents() {
    timeout 5 "${client[@]}" node list --json 2>/dev/null |
        awk '/"role":/ { is_agent = /"agent"/ } is_agent && /"up": true/ { n++ } END { print n + 0 }'
}

# Processes would otherwise crowd on the first agents, or go to those of the last allocation.
start_agents() {
    local deadline=$((SECONDS + REGISTRATION_TIMEOUT_SECONDS))
    are_agents_enabled=true next_step_time=0
    supervise_cluster
    while ((SECONDS < deadline && $(count_registered_agents) != ${#nodes[@]})) &&
        ! is_time_limit_near; do
        supervise_cluster
    done
}

# Submits or resumes the job in the background. Sets `client_pid`. Only the first client of a
# submission continues a job that has failed, or that an operator has suspended.
start_client() {
    local options=(--json --resume --for-requeue --suspend-timeout "$suspend_timeout_seconds")
    # `srun` gives the agents those of this allocation. Stored ones would be wrong in the next.
    options+=(--from-agent "variables,limits")
    if [[ -e $first_start_file ]]; then
        retry_file_operation rm "$first_start_file"
    else
        options+=(--requeued)
    fi
    # shellcheck disable=SC2069 # With --json, the output of the workers is on standard error.
    exec_with_saved_environment "${client[@]}" run "${options[@]}" "$@" 2>&1 >"$outcome_file" &
    client_pid=$!
}

# Succeeds while the client runs, and replaces one that a signal has killed, as the OOM killer does.
# Otherwise sets `client_status`.
supervise_client() {
    is_running "$client_pid" && return
    client_status=0
    wait "$client_pid" || client_status=$?
    # The client itself exits with 130 and 143, after SIGINT and SIGTERM.
    ((client_status > 128 && client_status != 130 && client_status != 143)) || return 1
    log_message "the client ended with status $client_status; restarting it"
    start_client "$@"
}

# A request may fail, or precede the resume by a restarted client, so each pass repeats it.
request_suspension() {
    is_running "$suspension_pid" && return
    "${client[@]}" job suspend --for-requeue --by id "$job_id" --timeout "$suspend_timeout_seconds" \
        >/dev/null &
    suspension_pid=$!
}

# Prints a text that changes with each call, finish or checkpoint of another state.
describe_progress() {
    timeout 5 "${client[@]}" process list --json |
        grep -E '"(name|checkpoint_sequence|checkpoint_digest)":' | cksum &&
        timeout 5 "${client[@]}" status --json | grep -E '^  "(determinant_count|tuple_count)":'
}

# Updates `idle_count`, the consecutive allocations that reached their time limit without progress.
# One whose progress is unknown does not count.
count_idle_allocations() {
    local progress file=$state_directory/progress
    progress=$(describe_progress 2>/dev/null) || return 0
    if [[ -s $file && $(tail -n +2 "$file") == "$progress" ]]; then
        idle_count=$(($(head -n 1 "$file") + 1))
    fi
    printf '%s\n' "$idle_count" "$progress" >"$file" || true
}

# Requests a suspension of the running job if one is due, and then sets `suspension_cause`.
start_due_suspension() {
    if needs_lost_nodes; then
        suspension_cause="$pending_count processes have no slot after the loss of nodes"
    fi
    if $is_suspension_requested; then suspension_cause=SIGUSR1; fi
    if is_time_limit_near; then suspension_cause="time limit"; fi
    [[ $suspension_cause ]] || return 0
    exit_if_superseded
    log_message "suspending with $remaining_seconds s left ($suspension_cause);" \
        "suspension_seconds is $suspension_seconds"
    request_suspension
    [[ $suspension_cause != "time limit" ]] || count_idle_allocations
}

# Runs the job, and supervises the cluster. Returns only if the job needs another allocation.
run_job() {
    start_client "$@"
    supervise_cluster
    while supervise_client "$@"; do
        if [[ ! $suspension_cause ]]; then
            query_job
            [[ $job_state != running ]] || start_due_suspension
        elif ((remaining_seconds <= REQUEUE_MARGIN_SECONDS)); then
            log_message "the suspension is incomplete; processes will replay from their checkpoints"
            return
        else
            request_suspension
        fi
        supervise_cluster
    done
    read_job "$(parse_jobs <"$outcome_file")"
    if ((client_status == SUSPENDED_STATUS)); then
        if [[ $suspension_cause && $job_suspended_by == allocation ]]; then return; fi
        log_message "the job was suspended; submit the script again to resume it"
    fi
    exit "$client_status"
}

if (($# < 2)) || [[ ! ${SLURM_JOB_ID:-} ]]; then
    exit_with_usage_error "usage: sbatch [OPTION...] slurm.sh DIRECTORY JOB_FILE [RUN_OPTION...]"
fi
for name in TUPLELOG_{SERVER,SLOT,MAX_IDLE_ALLOCATION}_COUNT TUPLELOG_{SUSPEND,HEARTBEAT}_TIMEOUT_SECONDS; do
    [[ ${!name:-1} =~ ^[1-9][0-9]*$ ]] ||
        exit_with_usage_error "$name is '${!name}'; expected a positive integer"
done
trap 'is_suspension_requested=true' USR1
retry_command query_job_identity
directory=$(retry_file_operation realpath "$1")
# What the allocations of one submission share.
state_directory=$directory/slurm/job-$slurm_job_id
allocation_id="$slurm_job_id $restart_count $(date +%s)"
owner_file=$directory/slurm/owner
# The batch host of an earlier allocation may still write its own.
heartbeat_file=$state_directory/heartbeat-$restart_count
first_start_file=$state_directory/first-start
client=(tuplelog --cluster "$directory/client.toml")
slot_count=${TUPLELOG_SLOT_COUNT:-$SLURM_CPUS_ON_NODE}
suspend_timeout_seconds=${TUPLELOG_SUSPEND_TIMEOUT_SECONDS:-120}
heartbeat_timeout_seconds=${TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS:-60}
max_idle_count=${TUPLELOG_MAX_IDLE_ALLOCATION_COUNT:-3}
read -ra init_options <<<"${TUPLELOG_INIT_OPTIONS:-}"
read -ra server_options <<<"${TUPLELOG_SERVER_OPTIONS:-}"
read -ra agent_options <<<"${TUPLELOG_AGENT_OPTIONS:-}"
# The other nodes have slots for the processes of any one node.
if [[ ${agent_options[*]} != *--spare-slots* ]] && ((SLURM_JOB_NUM_NODES > 1)); then
    agent_options+=(--spare-slots $(((slot_count - 1) / (SLURM_JOB_NUM_NODES - 1) + 1)))
fi

# A wrong TUPLELOG_NETWORK would otherwise restart the servers until the time limit.
(run_in_network --listen true)

trap handle_exit EXIT
trap handle_sigterm TERM

# Slurm uses job ids again.
((restart_count > 0)) || retry_file_operation rm -rf "$state_directory"
(umask 077 && retry_file_operation mkdir -p "$directory/slurm" "$state_directory")
((restart_count > 0)) || retry_file_operation touch "$first_start_file"
outcome_file='' watcher_list_file='' connection_file=''
for name in outcome_file watcher_list_file connection_file; do create_memory_file "$name"; done
rm -f "$state_directory"/heartbeat-* || true
touch "$heartbeat_file" || true
monitor_controller &
monitor_pid=$!
write_heartbeats "$heartbeat_file" true &
retry_command query_allocation
start_watchers
assign_racks
retry_command query_node_resources
wait_for_watchers

lock_directory
trap exit_if_superseded USR2
write_lock_heartbeats {lock_descriptor}>&- &
record_ownership
retry_file_operation initialize_cluster "${TUPLELOG_SERVER_COUNT:-3}"

# Every server of an earlier allocation starts again, even if TUPLELOG_SERVER_COUNT is now lower.
server_count=0
while [[ -d $directory/servers/$server_count ]]; do
    server_count=$((server_count + 1))
done
minimum_server_count=${TUPLELOG_SERVER_COUNT:-$((server_count > 0 ? server_count : 3))}
for (( ; server_count < minimum_server_count; server_count++)); do
    (umask 077 && mkdir -p "$directory/servers/$server_count")
done

start_time=$SECONDS last_status_time=$SECONDS
retry_command query_allocation
load_server_records
run_before_job suspend_active_jobs
run_prepare_command
start_agents
[[ -r $directory/client.toml ]] || run_before_job retry_file_operation test -r "$directory/client.toml"
run_job "${@:2}"
exit_if_superseded
# Each resume resets the failures of the processes, so a job that always fails, hangs or lacks agents
# would be requeued for ever.
if ((idle_count >= max_idle_count)); then
    log_message "the job made no progress in $idle_count allocations" \
        "(TUPLELOG_MAX_IDLE_ALLOCATION_COUNT); see its output, and \`tuplelog job events $job_id\`"
    exit 1
fi
log_message "requeueing Slurm job $slurm_job_id"
requeue_allocation || log_message "the Slurm job has --no-requeue; submit the script again"
exit "$SUSPENDED_STATUS"

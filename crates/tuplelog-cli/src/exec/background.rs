//! The OS processes that a script has left running when it exits with 0. The end of the worker kills them.
//!
//! Invariant: a worker does not finish while one of them is *busy*: it computes, waits for a disk or transfers data.
//! One that sleeps looks like a monitor, which may never end. One that may be waiting for a TCP peer looks like a
//! tunnel, so it gets `MAX_REPLY_DURATION`, and never fails the worker.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use procfs::net::{TcpNetEntry, TcpState};
use procfs::process::{FDTarget, Process};
use rustix::process::RawPid;
use tuplelog::AsyncProcess;
use tuplelog_agent::list_processes_with_variable;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::{POLLING, SUPERVISION};

use super::connection::Listener;
use super::socket_diagnostics::read_acknowledged_bytes;
use crate::report::print_notice;

/// A process that spins may never end either.
const MAX_BUSY_DURATION: Duration = Duration::from_secs(600);
/// The total time for which processes may wait for TCP peers while none is busy. A tunnel delays the exit by this.
const MAX_REPLY_DURATION: Duration = Duration::from_secs(60);
/// Parts of the names of the kernel functions in which a thread waits for no socket.
const NON_SOCKET_WAITS: [&str; 4] = ["nanosleep", "do_wait", "futex", "pipe_read"];
/// A monitor reads or writes less between two scans, except at its samples.
const MIN_TRANSFER_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    Idle,
    AwaitingReply,
    Busy,
}

/// The send queue of a TCP socket at the last scan.
struct SendQueue {
    length: u32,
    /// A blocked sender refills the queue between two scans, so `length` alone may never show a reader.
    acknowledged_bytes: Option<u64>,
    /// When it was last short, or its peer had last taken data.
    advanced_at: Instant,
}

/// By the inode of the socket.
type SendQueues = BTreeMap<u64, SendQueue>;

/// Waits until they have ended, or have been idle for `exit_timeout` in a row or for `cleanup_timeout` in total. Fails
/// if one starts a `tuplelog` command, whose call would otherwise be lost without an error.
pub(super) async fn wait_for_background_processes(
    listener: &Listener,
    process: &AsyncProcess,
) -> anyhow::Result<()> {
    tokio::select! {
        biased;
        _ = listener.accept_caller() => bail!(
            "the command exited before a `tuplelog` command that it had started in the background; wait for that"
        ),
        result = wait_until_idle(&listener.name, process) => result,
    }
}

async fn wait_until_idle(socket_name: &str, process: &AsyncProcess) -> anyhow::Result<()> {
    let start_time = Instant::now();
    let (mut busy_at, mut scanned_at, mut idle_duration) = (start_time, start_time, Duration::ZERO);
    let (mut byte_counts, mut send_queues) = (BTreeMap::new(), SendQueues::new());
    let mut reply_duration = Duration::ZERO;
    loop {
        let pids = list_processes_with_variable(environment::EXEC_SOCKET, socket_name);
        if pids.is_empty() {
            return Ok(());
        }
        let now = Instant::now();
        match pids.iter().map(|&pid| read_activity(pid, &mut byte_counts, &mut send_queues)).max() {
            Some(Activity::Busy) => busy_at = now,
            Some(Activity::AwaitingReply) if reply_duration < MAX_REPLY_DURATION => {
                (reply_duration, busy_at) = (reply_duration + (now - scanned_at), now);
                // A tunnel must not make the worker exceed its progress timeout.
                process.record_activity()?;
            }
            _ => idle_duration += now - scanned_at,
        }
        scanned_at = now;
        if now - busy_at >= SUPERVISION.exit_timeout || idle_duration >= SUPERVISION.cleanup_timeout
        {
            print_notice!(
                "tuplelog: killing the idle background processes {:?}",
                list_names(&pids)
            );
            return Ok(());
        }
        ensure!(
            now - start_time < MAX_BUSY_DURATION + idle_duration + reply_duration,
            "the background processes {:?} are still busy {MAX_BUSY_DURATION:?} after the exit of the \
             command; wait for them, or kill them",
            list_names(&pids)
        );
        // A scan reads every process of the machine.
        let interval = start_time.elapsed() / 10;
        tokio::time::sleep(interval.clamp(POLLING.local_interval, POLLING.retry_interval)).await;
    }
}

/// `byte_counts` has what each process had read and written at the last scan.
fn read_activity(
    pid: RawPid,
    byte_counts: &mut BTreeMap<RawPid, u64>,
    send_queues: &mut SendQueues,
) -> Activity {
    let Ok(process) = Process::new(pid) else { return Activity::Idle };
    let byte_count = process.io().map_or(0, |counters| counters.rchar + counters.wchar);
    let previous_count = byte_counts.insert(pid, byte_count).unwrap_or(byte_count);
    let mut threads = process.tasks().into_iter().flatten().flatten();
    let connections = list_connections(&process);
    if has_unsent_data(&connections, send_queues)
        || byte_count.saturating_sub(previous_count) >= MIN_TRANSFER_BYTES
        || threads.any(|thread| thread.stat().is_ok_and(|stat| matches!(stat.state, 'R' | 'D')))
    {
        Activity::Busy
    } else if may_await_reply(&process, &connections) {
        Activity::AwaitingReply
    } else {
        Activity::Idle
    }
}

/// The direction of the last data does not show a pending request, because TLS and ssh send messages of their own.
/// A thread whose wait channel is unknown may be waiting for a socket.
fn may_await_reply(process: &Process, connections: &[TcpNetEntry]) -> bool {
    let may_wait_for_socket = |thread_id| {
        let path = format!("/proc/{}/task/{thread_id}/wchan", process.pid);
        let wait_channel = std::fs::read_to_string(path).unwrap_or_default();
        !NON_SOCKET_WAITS.iter().any(|name| wait_channel.contains(name))
    };
    // In CLOSE_WAIT, the peer has sent all its data.
    connections.iter().any(|socket| socket.state != TcpState::CloseWait || socket.tx_queue > 0)
        && process
            .tasks()
            .into_iter()
            .flatten()
            .flatten()
            .any(|thread| may_wait_for_socket(thread.tid))
}

/// Lists the TCP sockets of `process` except its listeners. A connection still drains its send queue after a
/// `shutdown` of either end.
fn list_connections(process: &Process) -> Vec<TcpNetEntry> {
    let descriptors = process.fd().into_iter().flatten().flatten();
    let inodes = Vec::from_iter(descriptors.filter_map(|descriptor| match descriptor.target {
        FDTarget::Socket(inode) => Some(inode),
        _ => None,
    }));
    if inodes.is_empty() {
        return Vec::new();
    }
    let sockets = [process.tcp(), process.tcp6()].into_iter().flatten().flatten();
    sockets
        .filter(|socket| socket.state != TcpState::Listen && inodes.contains(&socket.inode))
        .collect()
}

/// The counters of a process omit `send`. A queue that has not advanced for `cleanup_timeout` has no reader.
fn has_unsent_data(connections: &[TcpNetEntry], send_queues: &mut SendQueues) -> bool {
    let mut has_unsent_data = false;
    for socket in connections {
        let length = socket.tx_queue;
        let is_short = u64::from(length) < MIN_TRANSFER_BYTES;
        let acknowledged_bytes =
            read_acknowledged_bytes(socket.local_address, socket.remote_address);
        let stalled_queue = send_queues.get(&socket.inode).filter(|earlier| {
            !is_short
                && length >= earlier.length
                && acknowledged_bytes == earlier.acknowledged_bytes
        });
        let advanced_at = stalled_queue.map_or_else(Instant::now, |queue| queue.advanced_at);
        send_queues.insert(socket.inode, SendQueue { length, acknowledged_bytes, advanced_at });
        has_unsent_data |= !is_short && advanced_at.elapsed() < SUPERVISION.cleanup_timeout;
    }
    has_unsent_data
}

fn list_names(pids: &[RawPid]) -> Vec<String> {
    pids.iter().filter_map(|&pid| Some(Process::new(pid).ok()?.stat().ok()?.comm)).collect()
}

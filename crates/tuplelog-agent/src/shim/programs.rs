//! The *programs* of a worker: the OS processes that open a stream. Exit code 0 of the worker does not show that
//! none was refused, signalled or killed, because a thread, a handler or a pipeline hides that.

use std::collections::{BTreeMap, BTreeSet};

use rustix::process::{RawPid, getpid};
use tuplelog_protocol::job::ExitCause;
use tuplelog_protocol::timing::SUPERVISION;

use super::launcher::Launcher;
use crate::gang::CALLER_PID_VARIABLE;
use crate::procfs::{has_other_variable, iterate_ancestors, read_variable};

/// MPICH sets the first for each rank, and Open MPI the second.
const RANK_VARIABLES: [&str; 2] = ["PMI_RANK", "PMIX_RANK"];

pub(super) struct ProgramMonitor {
    stream_count: u32,
    /// The process that the shim has started.
    pub worker_pid: RawPid,
    opener_pids: BTreeSet<RawPid>,
    /// A stream that each program has finished.
    finished_streams: BTreeMap<RawPid, u32>,
    exit_codes: BTreeMap<RawPid, i32>,
    /// The launchers of those programs, other than the command, each with a stream below it.
    launchers: BTreeMap<RawPid, (Launcher, u32)>,
    /// The programs whose connection has closed while they held a stream.
    disconnected_pids: BTreeSet<RawPid>,
    first_refusal: Option<ExitCause>,
}

impl ProgramMonitor {
    pub fn new(stream_count: u32) -> Self {
        Self {
            stream_count,
            worker_pid: 0,
            opener_pids: BTreeSet::new(),
            finished_streams: BTreeMap::new(),
            exit_codes: BTreeMap::new(),
            launchers: BTreeMap::new(),
            disconnected_pids: BTreeSet::new(),
            first_refusal: None,
        }
    }

    pub fn record_open(&mut self, pid: RawPid) {
        self.opener_pids.insert(pid);
    }

    pub fn record_finish(&mut self, pid: RawPid, stream_index: u32) {
        self.finished_streams.insert(pid, stream_index);
        let lineage = self.list_lineage(pid);
        let open_launcher = |&other: &RawPid| Some((other, (Launcher::open(other)?, stream_index)));
        let launcher = lineage
            .iter()
            .find_map(open_launcher)
            .or_else(|| self.list_caller_lineage(&lineage)?.iter().find_map(open_launcher));
        self.launchers.extend(launcher);
    }

    /// Lists `pid` and then its ancestors, below the command or the shim.
    fn list_lineage(&self, pid: RawPid) -> Vec<RawPid> {
        let root_pids = [self.worker_pid, getpid().as_raw_pid()];
        let lineage = std::iter::once(pid).chain(iterate_ancestors(&pid));
        lineage.take_while(|other| !root_pids.contains(other)).collect()
    }

    /// In a gang, lists the lineage of the launch command of this machine that has started `lineage`. The outermost
    /// value counts, because a launcher may pass its own variables to its ranks.
    fn list_caller_lineage(&self, lineage: &[RawPid]) -> Option<Vec<RawPid>> {
        let value =
            lineage.iter().rev().find_map(|&pid| read_variable(pid, CALLER_PID_VARIABLE))?;
        let (caller_pid, shim_pid) = (value.parse().ok()?, getpid().as_raw_pid());
        // A caller in another PID namespace has reported the id of an unrelated process.
        iterate_ancestors(&caller_pid)
            .any(|other| other == shim_pid)
            .then(|| self.list_lineage(caller_pid))
    }

    pub fn record_exit(&mut self, pid: RawPid, code: i32) {
        self.exit_codes.insert(pid, code);
    }

    pub fn record_disconnect(&mut self, pid: RawPid) {
        self.disconnected_pids.insert(pid);
    }

    /// Returns whether `exit_code` of the worker is the report of a launcher, such as `mpiexec`, that a program got
    /// SIGKILL. Then one has ended without `exit`, and none has exited with that code.
    pub fn is_reported_kill(&self, exit_code: i32) -> bool {
        exit_code == libc::SIGKILL
            && !self.exit_codes.values().any(|code| *code == exit_code)
            && (self.disconnected_pids.iter())
                .any(|pid| *pid != self.worker_pid && !self.exit_codes.contains_key(pid))
    }

    /// Returns whether a stop of the OS process `pid` can cut the work short: it is the command, a program, an
    /// ancestor of one, or an MPI rank. Any other is a helper, which the worker itself may stop. `client_pids` have
    /// loaded the client, and their descendants inherit the variables of a rank.
    pub fn is_participant(&self, pid: RawPid, client_pids: &BTreeSet<RawPid>) -> bool {
        pid == self.worker_pid
            || self.opener_pids.contains(&pid)
            || self.opener_pids.iter().flat_map(iterate_ancestors).any(|other| other == pid)
            || has_other_variable(pid, &RANK_VARIABLES)
                && iterate_ancestors(&pid).all(|other| {
                    !client_pids.contains(&other) || !has_other_variable(other, &RANK_VARIABLES)
                })
    }

    pub fn record_refused_open(&mut self, stream_index: u32, reason: &str) {
        let reason = format!("an open was refused: {reason}");
        self.first_refusal.get_or_insert(ExitCause::StreamFailed { stream_index, reason });
    }

    /// Returns the failure of a program that was refused an open, or has not exited with 0 after its `finish`,
    /// or that of its launcher.
    pub fn find_failure(&self) -> Option<ExitCause> {
        self.first_refusal
            .clone()
            .or_else(|| self.find_failed_exit())
            .or_else(|| self.find_failed_launcher())
    }

    /// Returns the failure to report if the end of the worker kills a launcher.
    pub fn find_running_launcher(&self) -> Option<ExitCause> {
        let &(_, stream_index) =
            self.launchers.values().find(|(launcher, _)| launcher.is_running_in_worker())?;
        let reason = format!(
            "its MPI launcher was still running {:?} after the command exited; the command must wait for it",
            SUPERVISION.cleanup_timeout
        );
        Some(ExitCause::StreamFailed { stream_index, reason })
    }

    fn find_failed_launcher(&self) -> Option<ExitCause> {
        self.launchers.values().find_map(|&(ref launcher, stream_index)| {
            let status = launcher.read_exit_status().filter(|status| !status.success())?;
            let reason = format!(
                "its MPI launcher failed with {status}, although the command exited with 0; every rank must exit with 0"
            );
            Some(ExitCause::StreamFailed { stream_index, reason })
        })
    }

    /// Only its parent gets the status of a program, so each reports its own exit.
    fn find_failed_exit(&self) -> Option<ExitCause> {
        let mut programs = self.finished_streams.iter().filter(|&(&pid, _)| pid != self.worker_pid);
        programs.find_map(|(pid, &stream_index)| match self.exit_codes.get(pid) {
            Some(0) => None,
            Some(&code) => Some(ExitCause::Code(code)),
            None => {
                let reason = format!(
                    "its OS process {pid} did not call `exit` after its `finish`: it was killed, \
                     called `_exit` or `exec`, or was still running when the command exited"
                );
                Some(ExitCause::StreamFailed { stream_index, reason })
            }
        })
    }

    /// A pool, such as that of Python's `multiprocessing`, sends SIGTERM to children whose work is complete.
    /// A client of release 0.9.0 does not report the sender.
    pub fn may_be_end_of_pool(&self, pid: RawPid, signal: i32) -> bool {
        signal == libc::SIGTERM && self.stream_count > 1 && pid != self.worker_pid
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exit_code_9_is_a_kill_only_if_a_launched_program_has_ended_without_exit() {
        let mut monitor = ProgramMonitor { worker_pid: 1, ..ProgramMonitor::new(2) };
        monitor.record_disconnect(1);
        monitor.record_disconnect(2);
        monitor.record_exit(2, 1);
        assert!(!monitor.is_reported_kill(9));
        monitor.record_disconnect(3);
        assert!(monitor.is_reported_kill(9));
        assert!(!monitor.is_reported_kill(11));
        // The launcher kills the other ranks after this exit.
        monitor.record_exit(4, 9);
        assert!(!monitor.is_reported_kill(9));
    }
}

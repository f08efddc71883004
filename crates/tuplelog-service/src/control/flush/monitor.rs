//! Follows the checkpoints of all processes: their largest length, their rounds, the cost of a
//! suspension, and slow recoveries.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::flush::FlushStatus;
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;
use tuplelog_protocol::recovery_time::SlowRecovery;
use tuplelog_protocol::timing::{CHECKPOINTS, SUPERVISION};
use tuplelog_state::control::{ControlState, Process};

use super::FlushAdmission;
use crate::control::clock::Uptime;
use crate::control::holders::Holders;

/// The last commit or open of a process.
struct LastCommit {
    time: Uptime,
    /// The time since the commit or open before it. `None` for an open.
    interval: Option<Duration>,
}

#[derive(Default)]
pub(in crate::control) struct FlushMonitor {
    commits: BTreeMap<ProcessId, LastCommit>,
    /// Each with the time of its arrival.
    slow_recoveries: BTreeMap<ProcessId, (SlowRecovery, Uptime)>,
    next_scan_at: Uptime,
    /// The longest checkpoint at the last scan.
    max_scanned_length: u64,
    /// The longest checkpoint in a request since then.
    max_requested_length: u64,
}

impl FlushMonitor {
    pub fn record_open(&mut self, process: ProcessId, now: Uptime) {
        self.commits.insert(process, LastCommit { time: now, interval: None });
    }

    pub fn record_commit(&mut self, process: ProcessId, now: Uptime) {
        let interval = self.commits.get(&process).map(|last| now - last.time);
        self.commits.insert(process, LastCommit { time: now, interval });
    }

    pub fn handle_report(&mut self, report: SlowRecovery, now: Uptime) {
        self.slow_recoveries.insert(report.process, (report, now));
    }

    pub fn record_request(&mut self, length: u64) {
        self.max_requested_length = self.max_requested_length.max(length);
    }

    /// Returns the longest checkpoint that an unfinished process has, or has just asked to flush.
    pub fn get_max_length(&self) -> u64 {
        self.max_scanned_length.max(self.max_requested_length)
    }

    pub fn scan_if_due(&mut self, state: &ControlState, holders: &Holders, now: Uptime) {
        if now < self.next_scan_at {
            return;
        }
        self.next_scan_at = now + CHECKPOINTS.flush_scan_interval;
        self.remove_outdated(state, now);
        // The parts of a checkpoint are flushed together.
        let mut lengths = BTreeMap::<_, u64>::new();
        for (id, process) in state.unfinished_processes() {
            *lengths.entry(process.get_stream().worker).or_default() +=
                get_newest_length(holders, id, process);
        }
        self.max_scanned_length =
            lengths.into_values().fold(std::mem::take(&mut self.max_requested_length), u64::max);
    }

    fn remove_outdated(&mut self, state: &ControlState, now: Uptime) {
        let get_open = |id| state.get_process(id).filter(|process| process.is_open());
        self.commits.retain(|&id, _| get_open(id).is_some());
        self.slow_recoveries.retain(|&id, (report, received_at)| {
            (report.is_always_shown || report.estimate.get_headroom().is_none())
                && now - *received_at < 2 * CHECKPOINTS.slow_recovery_interval
                && get_open(id).map(Process::incarnation) == Some(report.incarnation)
        });
    }

    pub fn build_status(
        &mut self,
        state: &ControlState,
        admission: &FlushAdmission,
        holders: &Holders,
        now: Uptime,
    ) -> FlushStatus {
        self.remove_outdated(state, now);
        let (mut round_bytes, mut bytes_per_second, mut suspension_bytes) = (0.0, 0.0, 0);
        for (id, process) in state.unfinished_processes().filter(|(_, process)| process.is_open()) {
            let length = process.get_checkpoint_length();
            if let Some(&LastCommit { time, interval: Some(interval) }) =
                self.commits.get(&process.get_stream().worker)
            {
                let interval = interval.max(now - time).max(Duration::from_millis(1));
                round_bytes += length as f64;
                bytes_per_second += length as f64 / interval.as_secs_f64();
            }
            let newest_length = get_newest_length(holders, id, process);
            if process.job().is_some() && newest_length > SMALL_CHECKPOINT_BYTES {
                suspension_bytes += newest_length;
            }
        }
        let mut slow_recoveries: Vec<_> = (self.slow_recoveries.iter())
            .map(|(&id, (report, _))| (*report, state.get_process(id).and_then(Process::agent)))
            .collect();
        slow_recoveries.sort_by_key(|(report, _)| Reverse(report.estimate.get_total_time()));
        FlushStatus {
            waiting_count: admission.waiting.len() as u64,
            bytes_per_second: bytes_per_second.ceil() as u64,
            round_time: Duration::try_from_secs_f64(round_bytes / bytes_per_second).ok(),
            busy_bytes_per_second: admission.throughput.get_bytes_per_second(),
            suspension_time: (admission.throughput.estimate_time(suspension_bytes))
                .map(|time| time + SUPERVISION.notification_delay),
            slow_recoveries,
        }
    }
}

fn get_newest_length(holders: &Holders, id: ProcessId, process: Process<'_>) -> u64 {
    holders.get_newest_length(id).unwrap_or(process.get_checkpoint_length())
}

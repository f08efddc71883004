//! Admits flushes in deadline order: as many as keep the servers busy, and as fit their disks.
//!
//! An admitted flush has a window of chunks in flight, which the leader of its shard paces. None of this is
//! logged. A new control leader learns of each flush from its next renewal.

mod budget;
mod monitor;
mod shares;
#[cfg(test)]
mod tests;
mod throughput;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tuplelog_protocol::flush::{FlushRequest, MIN_FLUSH_CHARGE_BYTES, get_flush_window};
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::timing::{CHECKPOINTS, SERVERS};

use self::budget::Budget;
pub(super) use self::budget::Capacity;
pub(super) use self::monitor::FlushMonitor;
pub(super) use self::shares::ChunkShares;
use self::throughput::BusyThroughput;
use super::clock::Uptime;
use crate::{ConnectionId, Origin};

/// The chunks that the admitted flushes may have in flight, for each server. A flush that is due
/// gets twice as much, so that it need not wait for slow ones that are not.
const WINDOW_BYTES: u64 = 8 * CHUNK_BYTES as u64;

struct WaitingFlush {
    origin: Origin,
    request: FlushRequest,
    due_at: Uptime,
}

struct Admission {
    connection: ConnectionId,
    length: u64,
    part_count: u64,
    stored_bytes: u64,
    /// When `stored_bytes` was reached.
    progressed_at: Uptime,
    renewed_at: Uptime,
}

impl Admission {
    fn get_in_flight_bytes(&self) -> u64 {
        let window_bytes = get_flush_window(self.length, self.part_count) * CHUNK_BYTES as u64;
        self.length.clamp(self.part_count * MIN_FLUSH_CHARGE_BYTES, window_bytes)
    }

    /// A flush frees nothing until it commits, so partial ones that had filled the disks would wait
    /// for each other forever. One of a single chunk is never partial.
    fn get_reserved_bytes(&self) -> u64 {
        if self.length > CHUNK_BYTES as u64 { self.length } else { 0 }
    }
}

#[derive(Default)]
pub(super) struct FlushAdmission {
    budget: Budget,
    waiting: BTreeMap<ProcessId, WaitingFlush>,
    by_deadline: BTreeSet<(Uptime, ProcessId)>,
    by_connection: BTreeSet<(ConnectionId, ProcessId)>,
    admitted: BTreeMap<ProcessId, Admission>,
    /// The sums over `admitted`.
    in_flight_bytes: u64,
    reserved_bytes: u64,
    /// When each flush of the last `SERVERS.report_period` was admitted, oldest first.
    recent_admissions: VecDeque<Uptime>,
    throughput: BusyThroughput,
    replies: VecDeque<(Origin, Result<(), Refusal>)>,
}

impl FlushAdmission {
    /// Queues a flush, or renews one that has started. A repeated request keeps its position.
    pub fn handle_request(&mut self, origin: Origin, request: FlushRequest, now: Uptime) {
        let FlushRequest { process, stored_bytes, deadline, .. } = request;
        let mut due_at = now + deadline.min(CHECKPOINTS.max_flush_deadline);
        if let Some(replaced) = self.remove_waiting(process) {
            due_at = due_at.min(replaced.due_at);
            if replaced.origin != origin {
                self.replies
                    .push_back((replaced.origin, Err(Refusal::Busy(BusyCause::Overloaded))));
            }
        }
        if stored_bytes.is_some() || self.admitted.contains_key(&process) {
            self.admit_flush(origin, &request, now);
        } else {
            self.waiting.insert(process, WaitingFlush { origin, request, due_at });
            self.by_deadline.insert((due_at, process));
            self.by_connection.insert((origin.connection, process));
        }
    }

    /// Learns that `process` has committed a checkpoint. A request that waits is for a later one.
    pub fn handle_commit(&mut self, process: ProcessId, now: Uptime) {
        if let Some(admission) = self.end_flush(process) {
            let length = admission.length.saturating_sub(admission.stored_bytes);
            self.throughput.record_bytes(length, admission.progressed_at, now);
        }
    }

    /// Learns that `process` has a new incarnation.
    pub fn handle_open(&mut self, process: ProcessId) {
        self.remove_waiting(process);
        self.end_flush(process);
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        let range = (connection, ProcessId(0))..=(connection, ProcessId(u64::MAX));
        while let Some(&(_, process)) = self.by_connection.range(range.clone()).next() {
            self.remove_waiting(process);
        }
        self.end_flushes(|admission| admission.connection == connection);
    }

    pub fn set_capacity(&mut self, capacity: Capacity) {
        self.budget.set_capacity(capacity);
    }

    pub fn handle_tick(&mut self, now: Uptime) {
        while self
            .recent_admissions
            .pop_front_if(|time| now - *time >= SERVERS.report_period)
            .is_some()
        {}
        self.end_flushes(|admission| now - admission.renewed_at >= CHECKPOINTS.flush_timeout);
        self.budget.handle_tick(now);
    }

    pub fn is_flushing(&self, process: ProcessId) -> bool {
        self.waiting.contains_key(&process) || self.admitted.contains_key(&process)
    }

    pub fn last_stored_at(&self) -> Uptime {
        self.throughput.last_stored_at()
    }

    pub fn get_capacity(&self) -> &Capacity {
        &self.budget.capacity
    }

    /// Returns the next admission or refusal.
    pub fn poll_reply(&mut self, now: Uptime) -> Option<(Origin, Result<(), Refusal>)> {
        if self.replies.is_empty()
            && let Some(&(due_at, process)) = self.by_deadline.first()
            && self.in_flight_bytes < self.get_window_bytes(due_at <= now)
            && let Some(WaitingFlush { origin, request, .. }) = self.remove_waiting(process)
        {
            let recent_bytes = self.recent_admissions.len() as u64 * MIN_FLUSH_CHARGE_BYTES;
            let result = self.budget.admit_flush(&request, self.reserved_bytes, recent_bytes, now);
            if result.is_err() {
                return Some((origin, result));
            }
            self.recent_admissions.push_back(now);
            self.admit_flush(origin, &request, now);
        }
        self.replies.pop_front()
    }

    fn get_window_bytes(&self, is_due: bool) -> u64 {
        WINDOW_BYTES * self.budget.get_server_count() * (1 + u64::from(is_due))
    }

    fn admit_flush(&mut self, origin: Origin, request: &FlushRequest, now: Uptime) {
        let FlushRequest { process, length, .. } = *request;
        let (part_count, stored_bytes) =
            (request.part_count.into(), request.stored_bytes.unwrap_or(0));
        let mut progressed_at = now;
        match self.end_flush(process) {
            Some(earlier) if earlier.stored_bytes < stored_bytes => {
                let length = stored_bytes - earlier.stored_bytes;
                self.throughput.record_bytes(length, earlier.progressed_at, now);
            }
            Some(earlier) => progressed_at = earlier.progressed_at,
            None => {}
        }
        let connection = origin.connection;
        let admission = Admission {
            connection,
            length,
            part_count,
            stored_bytes,
            progressed_at,
            renewed_at: now,
        };
        self.in_flight_bytes += admission.get_in_flight_bytes();
        self.reserved_bytes += admission.get_reserved_bytes();
        self.admitted.insert(process, admission);
        self.replies.push_back((origin, Ok(())));
    }

    fn remove_waiting(&mut self, process: ProcessId) -> Option<WaitingFlush> {
        let flush = self.waiting.remove(&process)?;
        assert!(self.by_deadline.remove(&(flush.due_at, process)), "process {process} is indexed");
        self.by_connection.remove(&(flush.origin.connection, process));
        Some(flush)
    }

    fn end_flush(&mut self, process: ProcessId) -> Option<Admission> {
        let admission = self.admitted.remove(&process)?;
        self.in_flight_bytes -= admission.get_in_flight_bytes();
        self.reserved_bytes -= admission.get_reserved_bytes();
        Some(admission)
    }

    fn end_flushes(&mut self, is_selected: impl Fn(&Admission) -> bool) {
        let selected = self.admitted.iter().filter(|(_, admission)| is_selected(admission));
        for process in selected.map(|(process, _)| *process).collect::<Vec<_>>() {
            self.end_flush(process);
        }
    }
}

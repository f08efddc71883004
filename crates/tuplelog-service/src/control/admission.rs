//! Lets a few checkpoint uploads run at a time, so that simultaneous ones do not stall traffic.
//!
//! It is advice and is not logged. A lost turn costs a timeout, and a new leader admits anew.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::limits::CHUNK_BYTES;

use super::clock::Uptime;
use crate::{ConnectionId, Origin};

/// The bytes that may be in flight, for each server. Calls hardly notice this much.
const MIN_BUDGET_BYTES_PER_SERVER: u64 = 1 << 20;
/// The budget doubles each time that uploads have been waiting for this long without a break: late
/// checkpoints lengthen recoveries, which is worse than slower calls.
const BUDGET_GROWTH_INTERVAL: Duration = Duration::from_secs(30);
/// The budget halves each time that no upload has had to wait for this long.
const BUDGET_DECAY_INTERVAL: Duration = Duration::from_secs(60);
const MAX_DOUBLING_COUNT: u32 = 4;
/// What an upload costs however small it is: a sync on a chunk shard and one on the control shard.
const MIN_CHARGE_BYTES: u64 = 256 << 10;
/// A large upload is streamed, so it is charged for what it has in flight and not for its length.
const MAX_CHARGE_BYTES: u64 = CHUNK_BYTES as u64;
/// An upload loses its turn after this time, plus its length at `MIN_UPLOAD_BYTES_PER_SECOND`.
const BASE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 10 << 20;
/// Once a request has waited this long, age goes before retention. Otherwise the second checkpoints
/// of a long storm would overtake the first ones.
const OVERDUE_AGE: Duration = Duration::from_secs(3);
/// One turn in this many follows the other order, so that neither age nor retention starves.
const OTHER_ORDER_PERIOD: u64 = 4;

/// An `AdmitCheckpoint` request.
#[derive(Clone, Copy)]
pub(super) struct Upload {
    pub process: ProcessId,
    pub origin: Origin,
    pub length: u64,
    pub retained_bytes: u64,
}

impl Upload {
    fn get_charge_bytes(&self) -> u64 {
        self.length.clamp(MIN_CHARGE_BYTES, MAX_CHARGE_BYTES)
    }
}

/// Adapts the bytes in flight to a lasting demand, but not to a burst.
#[derive(Default)]
struct Budget {
    doubling_count: u32,
    has_backlog: bool,
    /// When `has_backlog` or `doubling_count` last changed.
    changed_at: Uptime,
}

impl Budget {
    fn get_bytes(&self, server_count: usize) -> u64 {
        (MIN_BUDGET_BYTES_PER_SERVER << self.doubling_count) * server_count.max(1) as u64
    }

    fn adapt_to_backlog(&mut self, has_backlog: bool, now: Uptime) {
        let elapsed = now - self.changed_at;
        if has_backlog != self.has_backlog {
            self.has_backlog = has_backlog;
        } else if has_backlog && elapsed >= BUDGET_GROWTH_INTERVAL {
            self.doubling_count = MAX_DOUBLING_COUNT.min(self.doubling_count + 1);
        } else if !has_backlog && elapsed >= BUDGET_DECAY_INTERVAL {
            self.doubling_count = self.doubling_count.saturating_sub(1);
        } else {
            return;
        }
        self.changed_at = now;
    }
}

#[derive(Default)]
pub(super) struct Admission {
    budget: Budget,
    /// The waiting uploads by ticket, which is their order of arrival, each with its time of arrival.
    waiting: BTreeMap<u64, (Upload, Uptime)>,
    tickets: BTreeMap<ProcessId, u64>,
    by_retention: BTreeSet<(Reverse<u64>, u64)>,
    /// The admitted uploads, each with its deadline.
    admitted: BTreeMap<ProcessId, (Upload, Uptime)>,
    by_connection: BTreeSet<(ConnectionId, ProcessId)>,
    charged_bytes: u64,
    last_ticket: u64,
    admission_count: u64,
}

impl Admission {
    /// Returns whether `process` has a turn, so that its request is a repetition.
    pub fn is_admitted(&self, process: ProcessId) -> bool {
        self.admitted.contains_key(&process)
    }

    /// Queues `upload`, and returns the origin of another request of its process that it replaces.
    /// A repeated request keeps its position.
    pub fn enqueue_upload(&mut self, upload: Upload, now: Uptime) -> Option<Origin> {
        self.last_ticket += 1;
        let ticket = self.tickets.get(&upload.process).copied().unwrap_or(self.last_ticket);
        let replaced = self.waiting.get(&ticket).copied();
        self.release_process(upload.process);
        self.waiting.insert(ticket, (upload, replaced.map_or(now, |(_, arrived_at)| arrived_at)));
        self.tickets.insert(upload.process, ticket);
        self.by_retention.insert((Reverse(upload.retained_bytes), ticket));
        self.by_connection.insert((upload.origin.connection, upload.process));
        replaced.map(|(old, _)| old.origin).filter(|&origin| origin != upload.origin)
    }

    /// Admits one upload if the budget is not used up, and returns where to say so.
    pub fn admit_next(&mut self, server_count: usize, now: Uptime) -> Option<Origin> {
        if self.waiting.is_empty() || self.charged_bytes >= self.budget.get_bytes(server_count) {
            self.budget.adapt_to_backlog(!self.waiting.is_empty(), now);
            return None;
        }
        let (&oldest_ticket, &(_, arrived_at)) = self.waiting.first_key_value()?;
        let is_overdue = now - arrived_at >= OVERDUE_AGE;
        let is_other_order = (self.admission_count + 1).is_multiple_of(OTHER_ORDER_PERIOD);
        let ticket =
            if is_overdue != is_other_order { oldest_ticket } else { self.by_retention.first()?.1 };
        let upload = self.remove_waiting(ticket)?;
        let transfer_time = Duration::from_secs(upload.length / MIN_UPLOAD_BYTES_PER_SECOND);
        self.admitted.insert(upload.process, (upload, now + BASE_TIMEOUT + transfer_time));
        self.charged_bytes += upload.get_charge_bytes();
        self.admission_count += 1;
        Some(upload.origin)
    }

    /// Ends the turn of `process`, if it has one. A request that still waits is for a later upload.
    pub fn release_permit(&mut self, process: ProcessId) {
        if let Some((upload, _)) = self.admitted.remove(&process) {
            self.charged_bytes -= upload.get_charge_bytes();
            self.by_connection.remove(&(upload.origin.connection, process));
        }
    }

    /// Ends the turn of `process`, or drops its waiting request.
    fn release_process(&mut self, process: ProcessId) {
        self.release_permit(process);
        let ticket = self.tickets.get(&process).copied();
        if let Some(upload) = ticket.and_then(|ticket| self.remove_waiting(ticket)) {
            self.by_connection.remove(&(upload.origin.connection, process));
        }
    }

    pub fn release_connection(&mut self, connection: ConnectionId) {
        let range = (connection, ProcessId(0))..=(connection, ProcessId(u64::MAX));
        while let Some(&(_, process)) = self.by_connection.range(range.clone()).next() {
            self.release_process(process);
        }
    }

    pub fn release_expired(&mut self, now: Uptime) {
        let expired = self.admitted.iter().filter(|(_, (_, deadline))| *deadline <= now);
        for process in expired.map(|(process, _)| *process).collect::<Vec<_>>() {
            self.release_permit(process);
        }
    }

    fn remove_waiting(&mut self, ticket: u64) -> Option<Upload> {
        let (upload, _) = self.waiting.remove(&ticket)?;
        self.tickets.remove(&upload.process);
        self.by_retention.remove(&(Reverse(upload.retained_bytes), ticket));
        Some(upload)
    }
}

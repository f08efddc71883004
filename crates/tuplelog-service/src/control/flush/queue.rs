//! The flushes that wait for a permit, by priority and deadline.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::flush::{FlushPriority, FlushRequest};
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::limits::CHUNK_BYTES;

use crate::control::clock::Uptime;
use crate::{ConnectionId, Origin};

/// A flush, as of its last request.
#[derive(Clone, Copy)]
pub(super) struct Flush {
    pub request: FlushRequest,
    pub origin: Origin,
    pub due_at: Uptime,
}

impl Flush {
    pub fn get_remaining_bytes(&self) -> u64 {
        self.request.length - self.request.stored_bytes
    }

    pub fn get_chunk_bytes(&self) -> u64 {
        self.get_remaining_bytes().min(CHUNK_BYTES as u64)
    }
}

#[derive(Default)]
pub(super) struct FlushQueue {
    flushes: BTreeMap<ProcessId, Flush>,
    by_deadline: BTreeSet<(FlushPriority, Uptime, ProcessId)>,
    by_connection: BTreeSet<(ConnectionId, ProcessId)>,
}

impl FlushQueue {
    pub fn contains_process(&self, process: ProcessId) -> bool {
        self.flushes.contains_key(&process)
    }

    pub fn count_flushes(&self) -> usize {
        self.flushes.len()
    }

    pub fn insert_flush(&mut self, flush: Flush) {
        let FlushRequest { process, priority, .. } = flush.request;
        let replaced = self.flushes.insert(process, flush);
        assert!(replaced.is_none(), "process {process} has one flush at a time");
        self.by_deadline.insert((priority, flush.due_at, process));
        self.by_connection.insert((flush.origin.connection, process));
    }

    pub fn remove_flush(&mut self, process: ProcessId) -> Option<Flush> {
        let flush = self.flushes.remove(&process)?;
        self.by_deadline.remove(&(flush.request.priority, flush.due_at, process));
        self.by_connection.remove(&(flush.origin.connection, process));
        Some(flush)
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        let range = (connection, ProcessId(0))..=(connection, ProcessId(u64::MAX));
        while let Some(&(_, process)) = self.by_connection.range(range.clone()).next() {
            self.remove_flush(process);
        }
    }

    /// Iterates over the flushes of `priority`, earliest deadline first.
    pub fn list_flushes(&self, priority: FlushPriority) -> impl Iterator<Item = &Flush> {
        let first = (priority, Uptime::ZERO, ProcessId(0));
        let last = (priority, Uptime::MAX, ProcessId(u64::MAX));
        self.by_deadline.range(first..=last).map(|(_, _, process)| &self.flushes[process])
    }
}

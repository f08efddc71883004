//! Starts only as many checkpoints of several chunks as can complete. A flush frees nothing until
//! it commits, so partial ones that had filled the disks would wait for each other forever.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::limits::CHUNK_BYTES;

use crate::control::clock::Uptime;

#[derive(Default)]
pub(super) struct CheckpointSpace {
    /// The length of each checkpoint, and when its reservation ends.
    reservations: BTreeMap<ProcessId, (u64, Uptime)>,
    reserved_bytes: u64,
}

impl CheckpointSpace {
    /// Returns whether `process` may start to flush `length` bytes into `room_bytes`.
    pub fn has_room(&self, process: ProcessId, length: u64, room_bytes: u64) -> bool {
        // Several checkpoints can have their chunks on the same servers.
        let usable_bytes =
            if self.reservations.is_empty() { room_bytes } else { room_bytes / 3 * 2 };
        length <= CHUNK_BYTES as u64
            || self.reservations.contains_key(&process)
            || self.reserved_bytes + length <= usable_bytes
    }

    pub fn reserve_space(&mut self, process: ProcessId, length: u64, expires_at: Uptime) {
        self.release_space(process);
        if length > CHUNK_BYTES as u64 {
            self.reservations.insert(process, (length, expires_at));
            self.reserved_bytes += length;
        }
    }

    pub fn release_space(&mut self, process: ProcessId) {
        self.reserved_bytes -= self.reservations.remove(&process).map_or(0, |(length, _)| length);
    }

    /// A flush keeps its reservation for as long as it waits for a permit.
    pub fn release_expired(&mut self, now: Uptime, is_waiting: impl Fn(ProcessId) -> bool) {
        let expired = self.reservations.extract_if(.., |&process, &mut (_, expires_at)| {
            expires_at <= now && !is_waiting(process)
        });
        self.reserved_bytes -= expired.map(|(_, (length, _))| length).sum::<u64>();
    }
}

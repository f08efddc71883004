//! Starts only as many checkpoints of several chunks as can complete. An upload frees nothing until
//! it commits, so partial ones that had filled the disks would wait for each other forever.
//!
//! This is not logged. A new leader starts without reservations.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::limits::CHUNK_BYTES;

use super::clock::Uptime;

/// The reservation of a process that neither commits nor is opened again ends after this long.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct CheckpointSpace {
    /// The length of each upload, and when its reservation ends.
    reservations: BTreeMap<ProcessId, (u64, Uptime)>,
    reserved_bytes: u64,
}

impl CheckpointSpace {
    /// Returns whether `process` may upload `length` bytes. `free_bytes` is the free space of the
    /// cluster, divided by its replica count.
    pub fn reserve_space(
        &mut self,
        process: ProcessId,
        length: u64,
        free_bytes: u64,
        now: Uptime,
    ) -> bool {
        if length <= CHUNK_BYTES as u64 || self.reservations.contains_key(&process) {
            return true;
        }
        // A server that producers have filled is `Depleted` with about a third of this space left.
        if self.reserved_bytes.saturating_add(length) > free_bytes / 3 * 2 {
            return false;
        }
        self.reservations.insert(process, (length, now + RESERVATION_TIMEOUT));
        self.reserved_bytes += length;
        true
    }

    pub fn release_space(&mut self, process: ProcessId) {
        self.reserved_bytes -= self.reservations.remove(&process).map_or(0, |(length, _)| length);
    }

    pub fn release_expired(&mut self, now: Uptime) {
        let expired = self.reservations.extract_if(.., |_, (_, expires_at)| *expires_at <= now);
        self.reserved_bytes -= expired.map(|(_, (length, _))| length).sum::<u64>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upload_waits_until_it_fits_beside_those_in_progress() {
        let mut space = CheckpointSpace::default();
        let reserve = |space: &mut CheckpointSpace, process, length_mib: u64| {
            space.reserve_space(ProcessId(process), length_mib << 20, 150 << 20, Uptime::ZERO)
        };
        assert!(!reserve(&mut space, 1, 101));
        assert!(reserve(&mut space, 1, 60) && reserve(&mut space, 1, 60));
        assert!(!reserve(&mut space, 2, 60));
        space.release_space(ProcessId(1));
        assert!(reserve(&mut space, 2, 100) && reserve(&mut space, 3, 4));
        space.release_expired(RESERVATION_TIMEOUT);
        assert!(reserve(&mut space, 1, 100));
    }
}

//! The budget from which flushes get their capacity.
//!
//! Only the commit of a checkpoint frees capacity. So no flush that makes the store grow is admitted into
//! the *floor*: the capacity of the largest checkpoint, and of the garbage that the cleaner may keep.

use std::collections::VecDeque;

use tuplelog_protocol::admission::{Priority, Resource, Shortfall};
use tuplelog_protocol::flush::FlushRequest;
use tuplelog_protocol::limits::{CHUNK_BYTES, SMALL_CHECKPOINT_BYTES};
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::timing::SERVERS;

use crate::control::clock::Uptime;

/// The bytes, before replication, that flushes may write until the first server is depleted.
#[derive(Clone, Copy, Default)]
pub(in crate::control) struct ClusterDiskCapacity {
    pub checkpoint_bytes: u64,
    /// The part of `checkpoint_bytes` that no put can take.
    pub protected_bytes: u64,
    /// The part of `checkpoint_bytes` that garbage cannot take.
    pub durable_bytes: u64,
    /// Whether every server has its reserve for [`Capacity::max_checkpoint_bytes`].
    pub has_checkpoint_reserve: bool,
}

impl ClusterDiskCapacity {
    pub(super) fn intersect(self, other: Self) -> Self {
        Self {
            checkpoint_bytes: self.checkpoint_bytes.min(other.checkpoint_bytes),
            protected_bytes: self.protected_bytes.min(other.protected_bytes),
            durable_bytes: self.durable_bytes.min(other.durable_bytes),
            has_checkpoint_reserve: self.has_checkpoint_reserve && other.has_checkpoint_reserve,
        }
    }
}

/// What the servers that are up can take.
#[derive(Clone, Copy, Default)]
pub(in crate::control) struct Capacity {
    pub server_count: u64,
    pub disk: ClusterDiskCapacity,
    /// More than the quotas of the servers can ever hold, if all have one.
    pub quota_bytes: Option<u64>,
    pub max_checkpoint_bytes: u64,
}

impl Capacity {
    /// Logs with data reserve up to an eighth of their quota, which an empty server does not report.
    pub fn get_max_put_bytes(&self) -> u64 {
        self.quota_bytes.map_or(u64::MAX, |quota_bytes| quota_bytes - quota_bytes / 8)
    }
}

#[derive(Default)]
pub(super) struct Budget {
    pub capacity: Capacity,
    /// The longest checkpoint for which the servers hold back puts.
    reserved_checkpoint_bytes: u64,
    /// The growth of each recent flush of one chunk, oldest first, and the sum of those.
    growths: VecDeque<(Uptime, u64)>,
    growth_bytes: u64,
}

impl Budget {
    pub fn set_capacity(&mut self, capacity: Capacity) {
        self.capacity = capacity;
        if capacity.disk.has_checkpoint_reserve {
            self.reserved_checkpoint_bytes = capacity.max_checkpoint_bytes;
        }
    }

    pub fn get_server_count(&self) -> u64 {
        self.capacity.server_count.max(1)
    }

    pub fn handle_tick(&mut self, now: Uptime) {
        while let Some((_, bytes)) =
            self.growths.pop_front_if(|(time, _)| now - *time >= SERVERS.report_lifetime)
        {
            self.growth_bytes -= bytes;
        }
    }

    /// Takes the capacity of a flush, except what the caller adds to `reserved_bytes`: the total length of the
    /// admitted flushes of several chunks. `recent_bytes` is the cost of the flushes that started too
    /// recently for the reports of the servers.
    pub fn admit_flush(
        &mut self,
        request: &FlushRequest,
        reserved_bytes: u64,
        recent_bytes: u64,
        now: Uptime,
    ) -> Result<(), Refusal> {
        let FlushRequest { length, growth_bytes, blocked_bytes, .. } = *request;
        let Capacity { disk, server_count, quota_bytes, .. } = self.capacity;
        // Until the servers know of so long a checkpoint, puts can take a part of the capacity.
        let is_reserved = length <= self.reserved_checkpoint_bytes;
        let lost_bytes = if is_reserved { 0 } else { disk.checkpoint_bytes - disk.protected_bytes };
        let taken_bytes = reserved_bytes + self.growth_bytes;
        let upload_bytes = match length {
            // No chunk shard refuses these, so those that free less than they store wait here.
            ..=SMALL_CHECKPOINT_BYTES => recent_bytes + length,
            _ if length <= CHUNK_BYTES as u64 => 0,
            _ if reserved_bytes == 0 => lost_bytes.saturating_add(taken_bytes + length),
            // Several checkpoints can have their chunks on the same servers.
            _ => lost_bytes.saturating_add((taken_bytes + length) / 2 * 3),
        };
        let lasting_bytes =
            self.measure_floor(request, reserved_bytes > 0).map_or(0, |floor_bytes| {
                let garbage_bytes = disk.checkpoint_bytes - disk.durable_bytes;
                lost_bytes.saturating_add(
                    taken_bytes + growth_bytes.min(length) + floor_bytes + garbage_bytes,
                )
            });
        let needed_bytes = upload_bytes.max(lasting_bytes);
        let missing_bytes = needed_bytes.saturating_sub(disk.checkpoint_bytes);
        if missing_bytes == 0 {
            if growth_bytes > 0 && length <= CHUNK_BYTES as u64 {
                self.growths.push_back((now, growth_bytes.min(length)));
                self.growth_bytes += growth_bytes.min(length);
            }
            return Ok(());
        }
        if let Some((blocked_bytes, quota_bytes)) = blocked_bytes.zip(quota_bytes)
            && length.saturating_add(blocked_bytes) > quota_bytes
            && !request.is_optional
        {
            return Err(Refusal::Invalid(format!(
                "a checkpoint of {length} bytes, beside the {blocked_bytes} bytes of taken tuples and of \
                 the previous checkpoint that only its commit can free, can never fit: the disk quotas of \
                 the servers hold at most {quota_bytes} bytes; raise --disk-quota or add servers, and \
                 resume the process"
            )));
        }
        let (resource, priority) = (Resource::Disk, Priority::Checkpoint);
        let shortfall = Shortfall { resource, priority, needed_bytes, missing_bytes };
        // A new leader has no report of any server yet, and the commit of another flush frees capacity.
        let may_fit_later =
            server_count == 0 || (reserved_bytes > 0 && length <= disk.checkpoint_bytes);
        Err(Refusal::Busy(match request.is_optional && !may_fit_later {
            true => BusyCause::NoCheckpointCapacity(shortfall),
            false => BusyCause::Full(shortfall),
        }))
    }

    /// Returns what a flush that makes the store grow must leave. One that left less than its length would
    /// be the last of its process: nothing that the process takes afterwards could ever be freed. The same
    /// holds for the largest checkpoint.
    fn measure_floor(&self, request: &FlushRequest, is_flushing: bool) -> Option<u64> {
        let FlushRequest { length, growth_bytes, is_awaited, .. } = *request;
        let Capacity { disk, max_checkpoint_bytes, .. } = self.capacity;
        let is_largest_possible = is_flushing || max_checkpoint_bytes <= disk.checkpoint_bytes;
        if growth_bytes == 0 {
            None
        } else if max_checkpoint_bytes > length && is_largest_possible {
            Some(max_checkpoint_bytes)
        } else if !is_awaited {
            Some(length)
        } else {
            // Many small ones would otherwise deplete the servers.
            (length <= CHUNK_BYTES as u64).then_some(0)
        }
    }
}

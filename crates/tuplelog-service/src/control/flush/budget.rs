//! The one budget from which flushes, and the puts that need a permit, get their room.
//!
//! Only the commit of a checkpoint frees room. So nothing that makes the store grow is admitted into
//! the *floor*: the room of the largest checkpoint, and of the garbage that the cleaner may keep.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::claim::{PERMIT_DURATION, PermitRequest};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::flush::FlushRequest;
use tuplelog_protocol::ids::{ProcessId, Sequence};
use tuplelog_protocol::limits::{
    CHUNK_BYTES, MAX_CALL_PART_COUNT, MAX_TUPLE_BYTES, SMALL_CHECKPOINT_BYTES, TUPLE_OVERHEAD_BYTES,
};
use tuplelog_protocol::message::{BusyCause, Refusal};

use crate::control::clock::Uptime;

/// Overdue puts get this fraction of the room above the floor in each `PERMIT_DURATION`, so that some
/// is left when the processes that they unblock have not yet checkpointed.
const OVERDUE_ROOM_DIVISOR: u64 = 3;
/// If the floor has stopped all overdue puts for this long and no flush has used it, the processes
/// that could free room are blocked. Only a put can then make a checkpoint due.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// The fraction of the floor that overdue puts then get in each `PERMIT_DURATION`.
const DEADLOCK_ROOM_DIVISOR: u64 = 16;
/// Logs with data reserve up to an eighth of their quota, which an empty server does not report. A put
/// that needed that room would deplete the servers before it was complete.
const PUT_BYTES_PER_RESERVE_BYTE: u64 = 7;
const MAX_PUT_BYTES: u64 =
    MAX_CALL_PART_COUNT as u64 * (MAX_TUPLE_BYTES + TUPLE_OVERHEAD_BYTES) as u64;

/// The bytes, before replication, at which the first server reaches each level of pressure.
#[derive(Clone, Copy, Default)]
pub(in crate::control) struct ClusterRoom {
    /// Before `High`.
    pub normal_bytes: u64,
    /// Before `Full`.
    pub backlog_bytes: u64,
    /// Before `Critical`.
    pub demand_bytes: u64,
    /// Before `Exhausted`.
    pub put_bytes: u64,
    /// Before `Depleted`.
    pub checkpoint_bytes: u64,
    /// The part of `checkpoint_bytes` that no put without a permit can take.
    pub protected_bytes: u64,
    /// The part of `checkpoint_bytes` that garbage cannot take.
    pub durable_bytes: u64,
    /// Whether every server has its reserve for [`Capacity::max_checkpoint_bytes`].
    pub has_checkpoint_reserve: bool,
}

impl ClusterRoom {
    pub(super) fn intersect(self, other: Self) -> Self {
        Self {
            normal_bytes: self.normal_bytes.min(other.normal_bytes),
            backlog_bytes: self.backlog_bytes.min(other.backlog_bytes),
            demand_bytes: self.demand_bytes.min(other.demand_bytes),
            put_bytes: self.put_bytes.min(other.put_bytes),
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
    pub room: ClusterRoom,
    /// The same without the servers that have far less room than the rest of their shards.
    pub majority_room: ClusterRoom,
    /// More than the quotas of the servers can ever hold, if all have one.
    pub quota_bytes: Option<u64>,
    /// The same with the servers that have no chunk shard.
    pub total_quota_bytes: Option<u64>,
    pub max_checkpoint_bytes: u64,
}

/// Room that was given away, and that the reports of the servers may still include.
struct Grant {
    length: u64,
    renewed_at: Uptime,
}

#[derive(Default)]
pub(super) struct Budget {
    capacity: Capacity,
    /// The longest checkpoint for which the servers hold back puts.
    reserved_checkpoint_bytes: u64,
    /// The permits of puts, and without a call the growth of flushes of one chunk, or a reservation.
    grants: BTreeMap<(ProcessId, Option<Sequence>), Grant>,
    granted_bytes: u64,
    /// The first and the last time of a run in which overdue puts did not fit above the floor.
    floor_refusals: Option<(Uptime, Uptime)>,
}

impl Budget {
    pub fn set_capacity(&mut self, capacity: Capacity) {
        self.capacity = capacity;
        if capacity.room.has_checkpoint_reserve {
            self.reserved_checkpoint_bytes = capacity.max_checkpoint_bytes;
        }
    }

    pub fn get_server_count(&self) -> u64 {
        self.capacity.server_count.max(1)
    }

    /// `reserved_bytes` is the total length of the admitted flushes of several chunks, here and below.
    pub fn handle_tick(&mut self, reserved_bytes: u64, now: Uptime) {
        let expired =
            self.grants.extract_if(.., |_, grant| now - grant.renewed_at >= PERMIT_DURATION);
        self.granted_bytes -= expired.map(|(_, grant)| grant.length).sum::<u64>();
        self.floor_refusals
            .take_if(|(_, last)| reserved_bytes > 0 || now - *last >= DEADLOCK_TIMEOUT);
    }

    pub fn permit_put(
        &mut self,
        PermitRequest { process, sequence, length, pressure_limit }: PermitRequest,
        reserved_bytes: u64,
        now: Uptime,
    ) -> Result<(), Refusal> {
        if let Some(grant) = self.grants.get_mut(&(process, Some(sequence))) {
            grant.renewed_at = now;
            return Ok(());
        }
        if length > MAX_PUT_BYTES {
            let message = format!("length is {length}; a put has at most {MAX_PUT_BYTES} bytes");
            return Err(Refusal::Invalid(message));
        }
        let reserve_bytes = length / PUT_BYTES_PER_RESERVE_BYTE;
        Self::check_quota(self.capacity.quota_bytes, length + reserve_bytes, || {
            format!(
                "a put of {length} bytes, beside {reserve_bytes} bytes of reserve for the logs,"
            )
        })?;
        let room = self.capacity.room;
        let needed_bytes = length.saturating_add(self.granted_bytes + reserved_bytes);
        let has_room = match pressure_limit {
            _ if length == 0 || needed_bytes < self.capacity.majority_room.backlog_bytes => true,
            Pressure::Normal | Pressure::High | Pressure::Full => false,
            Pressure::Critical => needed_bytes < room.demand_bytes,
            _ if needed_bytes < room.put_bytes => true,
            Pressure::Exhausted => false,
            Pressure::Depleted => self.has_overdue_room(length, reserved_bytes, now),
        };
        if !has_room {
            let room_bytes = room.durable_bytes;
            // Checkpoints alone are unlikely to make room for such a put.
            let is_large = length > room_bytes.max(CHUNK_BYTES as u64);
            let cause = if is_large {
                BusyCause::NoPutRoom { length, room_bytes }
            } else {
                BusyCause::Full
            };
            return Err(Refusal::Busy(cause));
        }
        self.add_grant(process, Some(sequence), length, now);
        Ok(())
    }

    /// Refuses a put for which no room is left, if its own process pins what the quotas hold.
    pub fn check_put_quota(&self, length: u64, pinned_bytes: u64) -> Result<(), Refusal> {
        if length <= self.capacity.room.checkpoint_bytes {
            return Ok(());
        }
        let step_bytes = length.saturating_add(pinned_bytes);
        let reserve_bytes = step_bytes / PUT_BYTES_PER_RESERVE_BYTE;
        Self::check_quota(
            self.capacity.total_quota_bytes,
            step_bytes.saturating_add(reserve_bytes),
            || {
                format!(
                    "a put of {length} bytes, beside {reserve_bytes} bytes of reserve for the logs and \
                 the {pinned_bytes} bytes that its process pins until its next checkpoint,"
                )
            },
        )
    }

    fn has_overdue_room(&mut self, length: u64, reserved_bytes: u64, now: Uptime) -> bool {
        let Capacity { room, max_checkpoint_bytes, .. } = self.capacity;
        let slack_bytes = room.durable_bytes.saturating_sub(max_checkpoint_bytes + reserved_bytes);
        let fits = |granted_bytes, room_bytes, divisor| {
            granted_bytes <= room_bytes / divisor && length <= room_bytes - granted_bytes
        };
        if length <= slack_bytes {
            self.floor_refusals = None;
            return fits(self.granted_bytes, slack_bytes, OVERDUE_ROOM_DIVISOR);
        }
        let first_refused_at = self.floor_refusals.map_or(now, |(first, _)| first);
        self.floor_refusals = (reserved_bytes == 0).then_some((first_refused_at, now));
        reserved_bytes == 0
            && now - first_refused_at >= DEADLOCK_TIMEOUT
            && fits(self.granted_bytes, room.checkpoint_bytes, DEADLOCK_ROOM_DIVISOR)
    }

    /// Takes the room of a flush, except what the caller adds to `reserved_bytes`. `recent_bytes` is
    /// the cost of the flushes that started too recently for the reports of the servers.
    pub fn permit_flush(
        &mut self,
        request: &FlushRequest,
        reserved_bytes: u64,
        recent_bytes: u64,
        now: Uptime,
    ) -> Result<(), Refusal> {
        let FlushRequest { process, length, growth_bytes, blocked_bytes, .. } = *request;
        let room = self.capacity.room;
        // Until the servers know of so long a checkpoint, puts can take a part of the room.
        let is_reserved = length <= self.reserved_checkpoint_bytes;
        let lost_bytes = if is_reserved { 0 } else { room.checkpoint_bytes - room.protected_bytes };
        let room_bytes = room.checkpoint_bytes - lost_bytes;
        let fits = if length <= SMALL_CHECKPOINT_BYTES {
            // No chunk shard refuses these, so those that free less than they store wait here.
            recent_bytes + length <= room.checkpoint_bytes
        } else {
            // Several checkpoints can have their chunks on the same servers.
            let usable_bytes = if reserved_bytes == 0 { room_bytes } else { room_bytes / 3 * 2 };
            length <= CHUNK_BYTES as u64
                || reserved_bytes + self.granted_bytes + length <= usable_bytes
        };
        let taken_bytes = reserved_bytes + self.granted_bytes + lost_bytes;
        if fits && self.leaves_floor(request, taken_bytes, reserved_bytes > 0) {
            if growth_bytes > 0 && length <= CHUNK_BYTES as u64 {
                self.add_grant(process, None, growth_bytes.min(length), now);
            }
            return Ok(());
        }
        if request.is_optional {
            // A new leader has no report of any server yet, and the commit of another flush frees room.
            let may_fit_later = self.capacity.server_count == 0
                || (reserved_bytes > 0 && length <= room.checkpoint_bytes);
            let cause = match may_fit_later {
                true => BusyCause::Full,
                false => BusyCause::NoCheckpointRoom { length, room_bytes },
            };
            return Err(Refusal::Busy(cause));
        }
        let Some(blocked_bytes) = blocked_bytes else { return Err(Refusal::Busy(BusyCause::Full)) };
        Self::check_quota(self.capacity.quota_bytes, length.saturating_add(blocked_bytes), || {
            format!(
                "a checkpoint of {length} bytes, beside the {blocked_bytes} bytes of taken tuples \
                 and of the previous checkpoint that only its commit can free,"
            )
        })?;
        let room_bytes = room_bytes.saturating_sub(reserved_bytes);
        Err(Refusal::Busy(BusyCause::NoCheckpointRoom { length, room_bytes }))
    }

    /// A flush that left less room than its length would be the last of its process: nothing that the
    /// process takes afterwards could ever be freed. The same holds for the largest checkpoint.
    fn leaves_floor(&self, request: &FlushRequest, taken_bytes: u64, is_flushing: bool) -> bool {
        let FlushRequest { length, growth_bytes, is_awaited, .. } = *request;
        let Capacity { room, max_checkpoint_bytes, .. } = self.capacity;
        let is_largest_possible = is_flushing || max_checkpoint_bytes <= room.checkpoint_bytes;
        let floor_bytes = if max_checkpoint_bytes > length && is_largest_possible {
            max_checkpoint_bytes
        } else if !is_awaited {
            length
        } else if length > CHUNK_BYTES as u64 {
            return true;
        } else {
            // Many of these would otherwise deplete the servers.
            0
        };
        growth_bytes == 0
            || taken_bytes + growth_bytes.min(length) + floor_bytes <= room.durable_bytes
    }

    /// Refuses what no amount of waiting could admit.
    fn check_quota(
        quota_bytes: Option<u64>,
        length: u64,
        describe: impl FnOnce() -> String,
    ) -> Result<(), Refusal> {
        match quota_bytes {
            Some(quota_bytes) if length > quota_bytes => Err(Refusal::Invalid(format!(
                "{} can never fit: the disk quotas of the servers hold at most {quota_bytes} bytes; \
                 raise --disk-quota or add servers, and resume the process",
                describe()
            ))),
            _ => Ok(()),
        }
    }

    fn add_grant(&mut self, process: ProcessId, call: Option<Sequence>, length: u64, now: Uptime) {
        let grant =
            self.grants.entry((process, call)).or_insert(Grant { length: 0, renewed_at: now });
        (grant.length, grant.renewed_at) = (grant.length + length, now);
        self.granted_bytes += length;
    }
}

//! Admission of staged tuples. Nobody can take them until their batch is complete, so partial batches
//! that had filled a server would wait for each other forever.
//!
//! A batch therefore starts only if it fits beside the rest of all unfinished ones. Leaders can still
//! start too many at the same time. Memory then goes to the process with the lowest id. The disk is
//! shared with other engines, so a batch that needs much of it also needs a permit.

use tuplelog_protocol::call::{BatchSize, Call, Operation};
use tuplelog_protocol::claim::Claim;
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_state::tuple::TupleState;

use crate::tuple::TupleService;
use crate::validation::require;
use crate::{BatchRoom, Leader, Origin};

/// A batch needs a permit while its rest exceeds this fraction of the room on the disk.
const PERMIT_ROOM_DIVISOR: u64 = 32;

#[derive(Debug, Default)]
pub(crate) struct BatchAdmission {
    /// The first part of a batch that is proposed, and so not yet among the unfinished ones.
    unapplied_start: Option<Origin>,
}

impl BatchAdmission {
    /// Decides whether `call` may be proposed. If so, [`Self::handle_applied`] must follow.
    pub fn admit_call(
        &mut self,
        leader: &impl Leader<TupleService>,
        origin: Origin,
        Call { header, operation }: &Call,
        claim: Claim,
    ) -> Result<(), Refusal> {
        let Operation::Stage(tuples, later_size) = operation else { return Ok(()) };
        let (mut size, room) = (*later_size, leader.get_batch_room());
        size.add_new_tuples(tuples);
        check_limits(size, &room)?;
        let is_first_part = !leader.state().has_staged_tuples(header.process);
        let (mut memory_room_bytes, mut disk_room_bytes) =
            (room.memory_bytes, leader.get_put_room_bytes());
        let mut has_priority = !is_first_part;
        for &(process, other_size) in &room.unfinished_batches {
            if is_first_part || process < header.process {
                let other_bytes = TupleState::estimate_batch_memory_bytes(other_size);
                memory_room_bytes = memory_room_bytes.saturating_sub(other_bytes);
                has_priority = false;
            }
            if is_first_part {
                disk_room_bytes = disk_room_bytes.saturating_sub(other_size.inline_bytes);
            }
        }
        let memory_bytes = TupleState::estimate_batch_memory_bytes(size);
        let cause = if memory_bytes > memory_room_bytes && !has_priority {
            BusyCause::NoBatchMemory { length: memory_bytes, room_bytes: memory_room_bytes }
        } else if size.inline_bytes > disk_room_bytes && is_first_part {
            BusyCause::NoPutRoom { length: size.inline_bytes, room_bytes: disk_room_bytes }
        } else if size.inline_bytes > disk_room_bytes / PERMIT_ROOM_DIVISOR && !claim.has_permit {
            BusyCause::NeedsPermit
        } else if is_first_part && *self.unapplied_start.get_or_insert(origin) != origin {
            BusyCause::Overloaded
        } else {
            return Ok(());
        };
        Err(Refusal::Busy(cause))
    }

    /// Notes that the command from `origin` is applied, whatever its kind.
    pub fn handle_applied(&mut self, origin: Origin) {
        self.unapplied_start.take_if(|start| *start == origin);
    }
}

/// Refuses what no amount of waiting could admit.
fn check_limits(size: BatchSize, room: &BatchRoom) -> Result<(), Refusal> {
    let limits = [
        (TupleState::estimate_batch_memory_bytes(size), room.max_memory_bytes, "--memory-limit"),
        (size.inline_bytes, room.max_disk_bytes, "--disk-quota"),
    ];
    limits.into_iter().try_for_each(|(length, max_length, option)| {
        require(length <= max_length, || {
            format!(
                "a batch of {} tuples for one shard can never fit: it is stored whole before its \
                 tuples can be taken, and needs {length} bytes where {option} leaves the shard at \
                 most {max_length}; put smaller batches, or raise {option} and resume the process",
                size.tuple_count
            )
        })
    })
}

//! Admission of reads. Each match adds a determinant row to the memory of every replica, until the
//! reader checkpoints. Takes need none: their rows are bounded by the tuples that they remove.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tuplelog_protocol::call::{Access, Call, CallHeader};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{ProcessId, Sequence};
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::reader_queue::ReaderQueue;
use super::require_pressure_below;
use crate::tuple::TupleService;
use crate::{Leader, Origin};

/// Each process may hold this many rows on a shard at any pressure.
const ALLOWED_ROW_COUNT: u64 = 1024;
/// No pressure reflects the reads that are proposed and not applied, so each of their rows needs this
/// much free memory: four times its size, because other leaders also add rows to this server.
const ROOM_BYTES_PER_UNAPPLIED_ROW: u64 = 192;
/// At `Critical`, this many readers at the front of the queue are admitted.
const READER_WINDOW_LENGTH: usize = 4;
/// A permit ends after this long even if its process has not checkpointed, unless the memory is depleted.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the reads by which the memory can exceed `Depleted`. If those holders block each other, one more
/// permit is granted in each `PERMIT_TIMEOUT`, up to twice as many.
const MAX_PERMIT_COUNT: usize = 3;

/// Lets `process` read on an exhausted shard. It ends when a checkpoint covers call `sequence`.
#[derive(Clone, Copy, Debug)]
struct Permit {
    process: ProcessId,
    sequence: Sequence,
    expires_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct ReadAdmission {
    /// The proposed reads that have several matches, in order, each with its row count.
    unapplied_reads: VecDeque<(Origin, u64)>,
    unapplied_row_count: u64,
    refused_readers: ReaderQueue,
    /// In descending order of their processes.
    permits: Vec<Permit>,
}

impl ReadAdmission {
    /// Decides whether `call` may be proposed. If so, [`Self::handle_applied`] must follow.
    pub fn admit_call(
        &mut self,
        leader: &impl Leader<TupleService>,
        origin: Origin,
        Call { header, operation }: &Call,
    ) -> Result<(), Refusal> {
        let state = leader.state();
        let selectors = operation.get_selectors().iter();
        let reads = selectors.filter(|selector| selector.access == Access::Read);
        // A repeated read that has its determinant adds nothing.
        let reads = reads.filter(|selector| !state.has_determinant(header, selector.index));
        let Some(max_count) = reads.clone().map(|read| read.max_count).max() else { return Ok(()) };
        let count_rows = |limit: u64| -> u64 {
            let counts = reads.clone().map(|read| match read.max_count {
                1 => 1,
                max_count => {
                    state.count_matches(header.space, &read.template, max_count.min(limit))
                }
            });
            counts.sum()
        };
        let room_bytes = if max_count > 1 { leader.get_memory_room_bytes() } else { u64::MAX };
        let least_pressure = if room_bytes == 0 { Pressure::Critical } else { Pressure::Normal };
        let pressure = leader.pressure().max(least_pressure);
        if pressure >= Pressure::Critical
            && state.count_determinant_rows(header.process) + count_rows(ALLOWED_ROW_COUNT + 1)
                > ALLOWED_ROW_COUNT
        {
            let is_next = self.refused_readers.enqueue_reader(leader.now(), header)
                && self.refused_readers.is_among_first(header.process, READER_WINDOW_LENGTH);
            let is_depleted = leader.get_shard_memory_pressure() == Pressure::Depleted;
            self.permits.retain(|permit| {
                let row = state.sessions().get_row(permit.process);
                (is_depleted || leader.now() < permit.expires_at)
                    && row.is_ok_and(|row| row.checkpoint.sequence < permit.sequence)
            });
            match self.request_permit(leader.now(), header, is_next) {
                // The parts of incomplete calls may hold the memory, and only a complete one frees any.
                Some(permit) if is_depleted && permit.sequence == header.sequence => {}
                Some(_) => require_pressure_below(pressure, Pressure::Depleted)?,
                None if is_next => require_pressure_below(pressure, Pressure::Exhausted)?,
                None => return Err(Refusal::Busy(BusyCause::Full)),
            }
        }
        if max_count > 1 {
            let max_row_count = room_bytes / ROOM_BYTES_PER_UNAPPLIED_ROW;
            if self.unapplied_row_count > max_row_count {
                return Err(Refusal::Busy(BusyCause::Overloaded));
            }
            let row_count = count_rows(max_row_count + 1);
            self.unapplied_reads.push_back((origin, row_count));
            self.unapplied_row_count += row_count;
        }
        self.refused_readers.remove_reader(header.process);
        Ok(())
    }

    /// Notes that the command from `origin` is applied, whatever its kind.
    pub fn handle_applied(&mut self, origin: Origin) {
        if let Some((_, row_count)) = self.unapplied_reads.pop_front_if(|read| read.0 == origin) {
            self.unapplied_row_count -= row_count;
        }
    }

    /// A process gets a further permit if its id is below those of the holders. So if the shards have
    /// chosen different readers, the one with the lowest id completes.
    fn request_permit(
        &mut self,
        now: Instant,
        header: &CallHeader,
        is_next: bool,
    ) -> Option<Permit> {
        let CallHeader { process, sequence, .. } = *header;
        let lowest_holder = self.permits.last().map(|permit| permit.process);
        let is_stalled = self.permits.last().is_some_and(|permit| now >= permit.expires_at);
        let max_count = if is_stalled { 2 * MAX_PERMIT_COUNT } else { MAX_PERMIT_COUNT };
        // A holder that is slow may wait on another shard for a reader of the next round.
        let may_overtake = self.refused_readers.is_in_current_round(process)
            || self
                .permits
                .last()
                .is_some_and(|permit| now + PERMIT_TIMEOUT / 2 >= permit.expires_at);
        if lowest_holder.map_or(is_next, |holder| may_overtake && process < holder)
            && self.permits.len() < max_count
            && self.refused_readers.find_first_below(lowest_holder) == Some(process)
        {
            self.permits.push(Permit { process, sequence, expires_at: now + PERMIT_TIMEOUT });
        }
        self.permits.iter().copied().find(|permit| permit.process == process)
    }
}

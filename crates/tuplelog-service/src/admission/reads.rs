//! Admission of reads. Each match adds a determinant row to the memory of every replica, until the
//! reader checkpoints. Takes need none: their rows are bounded by the tuples that they remove.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tuplelog_protocol::call::{Access, Call, CallHeader};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{Incarnation, Sequence};
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::reader_queue::{ReaderQueue, ReaderRank};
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
/// Bounds the further calls to which all permits together are extended.
const MAX_EXTENSION_COUNT: usize = 3;

/// Lets a process read on an exhausted shard. It ends when a checkpoint covers call `sequence`.
#[derive(Clone, Copy, Debug)]
struct Permit {
    rank: ReaderRank,
    incarnation: Incarnation,
    sequence: Sequence,
    expires_at: Instant,
    extension_count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct ReadAdmission {
    /// The proposed reads that have several matches, in order, each with its row count.
    unapplied_reads: VecDeque<(Origin, u64)>,
    unapplied_row_count: u64,
    refused_readers: ReaderQueue,
    /// In the order in which they were granted.
    permits: Vec<Permit>,
}

impl ReadAdmission {
    /// Decides whether `call` may be proposed. If so, [`Self::handle_applied`] must follow.
    pub fn admit_call(
        &mut self,
        leader: &impl Leader<TupleService>,
        origin: Origin,
        Call { header, operation }: &Call,
        ticket: u64,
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
            self.admit_large_read(leader, header, ticket, pressure)?;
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

    fn admit_large_read(
        &mut self,
        leader: &impl Leader<TupleService>,
        header: &CallHeader,
        ticket: u64,
        pressure: Pressure,
    ) -> Result<(), Refusal> {
        let (rank, has_waited) = self.refused_readers.enqueue_reader(leader.now(), header, ticket);
        let position = self.refused_readers.count_earlier_readers(rank);
        let is_depleted = leader.get_shard_memory_pressure() == Pressure::Depleted;
        self.permits.retain_mut(|permit| {
            let Ok(row) = leader.state().sessions().get_row(permit.rank.process) else {
                return false;
            };
            // The successor of a holder has a new ticket, so other shards may prefer any reader to it.
            if row.incarnation > permit.incarnation {
                permit.rank.ticket = u64::MAX;
            }
            (is_depleted || leader.now() < permit.expires_at)
                && row.checkpoint.sequence < permit.sequence
        });
        if has_waited {
            self.extend_permit(leader.now(), header.sequence, rank);
            self.request_permit(leader.now(), header, rank);
        }
        // A higher ticket is from after a checkpoint, of which the shard has yet to learn.
        let permit = (self.permits.iter()).rfind(|permit| {
            permit.rank.process == rank.process
                && (rank <= permit.rank || permit.sequence == header.sequence)
        });
        let is_admitted = match permit {
            // The parts of incomplete calls may hold the memory, and only a complete one frees any.
            Some(permit) if is_depleted && permit.sequence == header.sequence => true,
            Some(_) => pressure < Pressure::Depleted,
            None => has_waited && position < READER_WINDOW_LENGTH && pressure < Pressure::Exhausted,
        };
        if is_admitted { Ok(()) } else { Err(self.refused_readers.create_refusal(rank)) }
    }

    /// Depleted memory keeps permits beyond their timeout. If that lasts, the holders may all need a further
    /// read before their checkpoints, so the one with the lowest rank gets it.
    fn extend_permit(&mut self, now: Instant, sequence: Sequence, rank: ReaderRank) {
        let total_count: usize = self.permits.iter().map(|permit| permit.extension_count).sum();
        if let Some(permit) = self.permits.iter_mut().min_by_key(|permit| permit.rank)
            && permit.rank.process == rank.process
            && rank <= permit.rank
            && permit.sequence < sequence
            && now >= permit.expires_at + PERMIT_TIMEOUT
            && total_count < MAX_EXTENSION_COUNT
        {
            permit.sequence = sequence;
            permit.extension_count += 1;
        }
    }

    /// The first reader gets a further permit if its rank is below those of the holders. So if the
    /// shards have chosen different readers, the one with the lowest rank completes.
    ///
    /// A slow holder may be blocked until a later reader has read. Such a reader gets a permit if its id
    /// is below those of the holders, which keeps a long queue of readers from using up the permits.
    fn request_permit(&mut self, now: Instant, header: &CallHeader, rank: ReaderRank) {
        let CallHeader { process, incarnation, sequence, .. } = *header;
        let is_stalled = self.permits.last().is_some_and(|permit| now >= permit.expires_at);
        let max_count = if is_stalled { 2 * MAX_PERMIT_COUNT } else { MAX_PERMIT_COUNT };
        let is_first = self.refused_readers.count_earlier_readers(rank) == 0
            && self
                .permits
                .iter()
                .all(|permit| rank < permit.rank && process != permit.rank.process);
        let is_slow =
            self.permits.last().is_some_and(|permit| now + PERMIT_TIMEOUT / 2 >= permit.expires_at);
        let lowest_holder = self.permits.iter().map(|permit| permit.rank.process).min();
        let may_overtake = is_slow
            && lowest_holder.and_then(|holder| self.refused_readers.find_first_below(holder))
                == Some(process);
        if self.permits.len() < max_count && (is_first || may_overtake) {
            let expires_at = now + PERMIT_TIMEOUT;
            self.permits.push(Permit {
                rank,
                incarnation,
                sequence,
                expires_at,
                extension_count: 0,
            });
        }
    }
}

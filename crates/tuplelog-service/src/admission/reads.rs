//! Admission of reads. Each match adds a determinant row to the memory of every replica, until the
//! reader checkpoints. Takes need none: their rows are bounded by the tuples that they remove.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tuplelog_protocol::call::{Access, Call, CallHeader};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{ProcessId, Sequence};
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_state::tuple::TupleState;

use super::require_pressure_below;
use crate::tuple::TupleService;
use crate::{Leader, Origin};

/// Each process may hold this many rows on a shard at any pressure.
const ALLOWED_ROW_COUNT: u64 = 1024;
/// No pressure reflects the reads that are proposed and not applied, so each of their rows needs this
/// much free memory: four times its size, because other leaders also add rows to this server.
const ROOM_BYTES_PER_UNAPPLIED_ROW: u64 = 192;
/// At `Critical`, the refused readers with this many lowest ids are admitted.
const READER_WINDOW_LENGTH: usize = 4;
/// How long the refused readers compete for a permit. Each repeats its request within this time.
const ELECTION_DURATION: Duration = Duration::from_millis(300);
/// A permit ends after this long even if its process has not checkpointed.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Lets a process, and those with lower ids, read on an exhausted shard.
///
/// A `read_all` has a part on each of several shards. If they admitted parts of different processes,
/// those would fill the reserve and no call would complete. So each shard prefers the lowest id.
#[derive(Clone, Copy, Debug, Default)]
enum Permit {
    #[default]
    Unassigned,
    Electing {
        lowest_process: ProcessId,
        ends_at: Instant,
    },
    /// It ends when a checkpoint of `process` covers call `sequence`.
    Granted {
        process: ProcessId,
        sequence: Sequence,
        expires_at: Instant,
    },
}

#[derive(Debug)]
struct RefusedReader {
    first_seen_at: Instant,
    last_seen_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct ReadAdmission {
    /// The proposed reads that have several matches, in order, each with its row count.
    unapplied_reads: VecDeque<(Origin, u64)>,
    unapplied_row_count: u64,
    refused_readers: BTreeMap<ProcessId, RefusedReader>,
    permit: Permit,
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
            let is_next = self.enqueue_reader(leader.now(), header.process);
            let limit = match pressure {
                Pressure::Critical if is_next => Pressure::Exhausted,
                _ if self.request_permit(leader.now(), state, header) => Pressure::Depleted,
                _ => Pressure::Critical,
            };
            require_pressure_below(pressure, limit)?;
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
        self.refused_readers.remove(&header.process);
        Ok(())
    }

    /// Returns whether `process` is among the first refused readers, after the others have had time
    /// to repeat their requests.
    fn enqueue_reader(&mut self, now: Instant, process: ProcessId) -> bool {
        let is_present = |reader: &RefusedReader| now < reader.last_seen_at + ELECTION_DURATION;
        let previous = self.refused_readers.get(&process).filter(|reader| is_present(reader));
        let first_seen_at = previous.map_or(now, |reader| reader.first_seen_at);
        self.refused_readers.insert(process, RefusedReader { first_seen_at, last_seen_at: now });
        while let Some(first) =
            self.refused_readers.first_entry().filter(|first| !is_present(first.get()))
        {
            first.remove();
        }
        now >= first_seen_at + ELECTION_DURATION
            && self.refused_readers.keys().take(READER_WINDOW_LENGTH).any(|&next| next == process)
    }

    /// Notes that the command from `origin` is applied, whatever its kind.
    pub fn handle_applied(&mut self, origin: Origin) {
        if let Some((_, row_count)) = self.unapplied_reads.pop_front_if(|read| read.0 == origin) {
            self.unapplied_row_count -= row_count;
        }
    }

    fn request_permit(&mut self, now: Instant, state: &TupleState, header: &CallHeader) -> bool {
        let is_untrimmed = |process, sequence| {
            state.sessions().get_row(process).is_ok_and(|row| row.checkpoint.sequence < sequence)
        };
        let CallHeader { process: requester, sequence, .. } = *header;
        self.permit = match self.permit {
            Permit::Granted { process, sequence, expires_at }
                if now < expires_at && is_untrimmed(process, sequence) =>
            {
                if requester >= process {
                    return requester == process;
                }
                Permit::Granted { process: requester, sequence: header.sequence, expires_at }
            }
            Permit::Electing { lowest_process, ends_at }
                if now >= ends_at && requester <= lowest_process =>
            {
                Permit::Granted { process: requester, sequence, expires_at: now + PERMIT_TIMEOUT }
            }
            // A winner that does not repeat its request in time has crashed or is paused.
            Permit::Electing { lowest_process, ends_at } if now < ends_at + ELECTION_DURATION => {
                Permit::Electing { lowest_process: lowest_process.min(requester), ends_at }
            }
            _ => Permit::Electing { lowest_process: requester, ends_at: now + ELECTION_DURATION },
        };
        matches!(self.permit, Permit::Granted { .. })
    }
}

//! The second step of recovery: fencing every shard, and collecting the log of the process.

use std::collections::BTreeMap;
use std::mem;

use tuplelog_protocol::call::{
    CheckpointMark, Determinant, DeterminantPosition, Fence, Gathered, LastCall, MatchBody,
};
use tuplelog_protocol::control::Opened;
use tuplelog_protocol::ids::{Incarnation, Sequence, ShardId, ShardKind};
use tuplelog_protocol::message::{ForwardableRequest, Refusal, Request, Response};
use tuplelog_protocol::peer::CallPartCounts;

use crate::context::{Context, Purpose, reject_response};
use crate::error::Error;
use crate::options::OpenMode;

/// The most payload bytes that are kept from the pages. The others are fetched again when the
/// replay reaches them, so that its memory does not grow with the retained bytes.
const MAX_KEPT_PAYLOAD_BYTES: usize = 16 << 20;
/// A gather from here returns the session row and no determinant.
pub(super) const END_OF_LOG: DeterminantPosition =
    DeterminantPosition { sequence: Sequence(u64::MAX), index: u32::MAX };

/// Everything that the shards have logged for a process after its checkpoint.
pub(crate) struct GatheredLog {
    /// The last call that the restored checkpoint includes.
    pub restore_point: LastCall,
    /// The last call on each shard, the control shard included (R15).
    pub rows: BTreeMap<ShardId, LastCall>,
    /// The number of determinants that each shard has of the call in its row.
    pub row_determinant_counts: BTreeMap<ShardId, usize>,
    pub determinants: Vec<(ShardId, Determinant)>,
    /// As in [`Opened`].
    pub last_format_2_call: Option<Sequence>,
    pub last_format_7_call: Option<Sequence>,
    pub accepts_divergence: bool,
}

impl GatheredLog {
    pub fn get_frontier(&self) -> Sequence {
        self.rows.values().map(|row| row.sequence).fold(self.restore_point.sequence, Sequence::max)
    }

    /// Returns the encoded length of the matches, counting only the first page of each determinant.
    pub fn measure_match_bytes(&self) -> u64 {
        let matches = self.determinants.iter().flat_map(|(_, determinant)| &determinant.matches);
        matches.map(|found| found.body.get_length()).sum()
    }
}

#[derive(Clone, Copy)]
enum Round {
    /// The fences stop the log from growing, so one round gives the rows and the determinants.
    Fence(Fence),
    /// Without fences the shards answer at different points of a growing log. So a read-only
    /// replay first reads the rows, which fix a frontier.
    ReadRows,
    /// Every call before that frontier had completed when this round began.
    ReadDeterminants { frontier: Sequence },
}

pub(crate) struct Gather {
    log: GatheredLog,
    /// The durable checkpoint. A fence trims, so it never carries a peer checkpoint (R18).
    trim_point: CheckpointMark,
    round: Round,
    /// The shards that the second round of a read-only replay reads.
    tuple_shards: Vec<ShardId>,
    /// They are fenced once the log is complete.
    checkpoint_shards: Vec<ShardId>,
    pending_count: usize,
    kept_payload_bytes: usize,
    /// What the log has of the call at the restore point.
    part_counts: CallPartCounts,
}

impl Gather {
    pub fn start(context: &mut Context, opened: &Opened, restore_point: LastCall) -> Self {
        let trim_point = opened.checkpoint.map(|manifest| manifest.mark).unwrap_or_default();
        let Context { space, process, incarnation, .. } = *context;
        let fence = Fence { space, process, incarnation, checkpoint: trim_point };
        let mut gather = Self {
            log: GatheredLog {
                restore_point,
                rows: BTreeMap::from([(ShardId::CONTROL, opened.last_call)]),
                row_determinant_counts: BTreeMap::new(),
                determinants: Vec::new(),
                last_format_2_call: opened.last_format_2_call,
                last_format_7_call: opened.last_format_7_call,
                accepts_divergence: opened.accepts_divergence,
            },
            trim_point,
            round: if context.is_read_only() { Round::ReadRows } else { Round::Fence(fence) },
            tuple_shards: Vec::new(),
            checkpoint_shards: Vec::new(),
            pending_count: 0,
            kept_payload_bytes: 0,
            part_counts: CallPartCounts::default(),
        };
        match gather.round {
            Round::Fence(_) if incarnation == Incarnation(1) => {}
            Round::Fence(_) => gather.send_fences(context, opened, fence),
            _ if context.options.mode == OpenMode::ReadOnly => {}
            _ => {
                let has_needed_row = |shard: &ShardId| match shard.kind {
                    ShardKind::Tuple => true,
                    // Such a row shows only a put that no tuple shard has. That promotes a standby, which then fences (R23).
                    ShardKind::Chunk => !context.is_standby(),
                    // The rows of a checkpoint shard have no call (R4).
                    ShardKind::Checkpoint | ShardKind::Control => false,
                };
                let shards = Vec::from_iter(opened.space.shards().filter(has_needed_row));
                let request = ForwardableRequest::Gather { process, start: END_OF_LOG };
                gather.request_pages(context, &shards, &request);
            }
        }
        gather
    }

    /// Every shard whose row can have a call is awaited. A replaced incarnation could otherwise record a put on a
    /// chunk shard after this one has read the row, and the next recovery would replay that put (R15).
    fn send_fences(&mut self, context: &mut Context, opened: &Opened, fence: Fence) {
        // The row of a checkpoint shard has no call (R4), and its fence frees only chunks of earlier incarnations (R5).
        let (checkpoint_shards, awaited_shards): (Vec<_>, Vec<_>) =
            opened.space.shards().partition(|shard| shard.kind == ShardKind::Checkpoint);
        // The log before a peer checkpoint can be ten times as long as the replay, and has payloads.
        let has_unneeded_log = self.log.restore_point.sequence > self.trim_point.sequence;
        let (shortened_shards, other_shards): (Vec<_>, Vec<_>) = (awaited_shards.into_iter())
            .partition(|shard| has_unneeded_log && shard.kind == ShardKind::Tuple);
        let request = ForwardableRequest::FenceFrom(Box::new((fence, self.get_first_position())));
        self.request_pages(context, &shortened_shards, &request);
        self.request_pages(context, &other_shards, &ForwardableRequest::Fence(fence));
        self.checkpoint_shards = checkpoint_shards;
    }

    pub fn is_complete(&self) -> bool {
        self.pending_count == 0
    }

    /// Returns whether the restore point is in the history that the shards have. It is not if they
    /// were restored from a backup that is older than a peer checkpoint (R19).
    pub fn contains_restore_point(&self, expected: CallPartCounts) -> bool {
        let GatheredLog { restore_point, rows, .. } = &self.log;
        let sequences = rows.values().map(|row| row.sequence);
        let frontier = sequences.fold(self.trim_point.sequence, Sequence::max);
        // The backup may have been made during the call, which would then have another outcome.
        let is_complete = restore_point.sequence < frontier
            || frontier == self.trim_point.sequence
            || (self.part_counts.determinant_count >= expected.determinant_count
                && self.part_counts.shard_count >= expected.shard_count);
        (self.trim_point.sequence..=frontier).contains(&restore_point.sequence)
            && rows
                .values()
                .all(|row| row.sequence != restore_point.sequence || row == restore_point)
            && is_complete
    }

    fn get_first_position(&self) -> DeterminantPosition {
        DeterminantPosition { sequence: self.log.restore_point.sequence, index: 0 }
    }

    pub fn into_log(self) -> GatheredLog {
        assert!(self.is_complete(), "{} shards may have later calls", self.pending_count);
        self.log
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        response: Response,
    ) -> Result<(), Error> {
        // A server has refused `FenceFrom`, because the upgrade of the cluster is not finished.
        if let (Round::Fence(fence), Response::Done) = (self.round, &response) {
            context.send(shard, Request::Fence(fence), Purpose::Gather);
            return Ok(());
        }
        let Response::Gathered(page) = response else {
            return Err(reject_response(shard, "a session row"));
        };
        self.pending_count -= 1;
        self.check_untrimmed(context, &page)?;
        match self.round {
            Round::Fence(fence) => {
                self.log.rows.insert(shard, page.last_call);
                self.add_page(context, shard, page, END_OF_LOG.sequence);
                if self.is_complete() {
                    context.send_background_fences(&self.checkpoint_shards, fence);
                }
            }
            Round::ReadRows => self.add_row(context, shard, page.last_call),
            Round::ReadDeterminants { frontier } => self.add_page(context, shard, page, frontier),
        }
        Ok(())
    }

    /// Only a fence is refused for an old incarnation. A later page is answered whatever has
    /// happened since, and its row tells whether determinants may be missing from it.
    fn check_untrimmed(&self, context: &Context, page: &Gathered) -> Result<(), Error> {
        match self.round {
            Round::Fence(_) if page.incarnation > context.incarnation => {
                Err(context.convert_refusal(Refusal::Fenced { current: page.incarnation }))
            }
            // The fence created a row, and only the end of the process removes it.
            Round::Fence(_) if page.incarnation < context.incarnation => {
                Err(context.convert_refusal(Refusal::Finished))
            }
            _ if page.checkpoint.sequence > self.log.restore_point.sequence => {
                Err(Error::LogTrimmed { process: context.get_name() })
            }
            _ => Ok(()),
        }
    }

    fn add_row(&mut self, context: &mut Context, shard: ShardId, row: LastCall) {
        self.log.rows.insert(shard, row);
        if shard.kind == ShardKind::Tuple {
            self.tuple_shards.push(shard);
        }
        if self.is_complete() {
            self.round = Round::ReadDeterminants { frontier: self.log.get_frontier() };
            let (shards, start) = (mem::take(&mut self.tuple_shards), self.get_first_position());
            let request = ForwardableRequest::Gather { process: context.process, start };
            self.request_pages(context, &shards, &request);
        }
    }

    fn add_page(&mut self, context: &mut Context, shard: ShardId, page: Gathered, last: Sequence) {
        let sequences = self.log.restore_point.sequence.next()..=last;
        let keeps_payloads = self.kept_payload_bytes < MAX_KEPT_PAYLOAD_BYTES;
        let restore_point = self.log.restore_point;
        self.part_counts.shard_count +=
            usize::from(shard.kind == ShardKind::Tuple && page.last_call == restore_point);
        for mut determinant in page.determinants {
            self.part_counts.determinant_count +=
                usize::from(determinant.sequence == restore_point.sequence);
            if determinant.sequence == self.log.rows[&shard].sequence {
                *self.log.row_determinant_counts.entry(shard).or_default() += 1;
            }
            if !sequences.contains(&determinant.sequence) {
                continue;
            }
            for found in &mut determinant.matches {
                let MatchBody::Inline(payload) = &found.body else { continue };
                if keeps_payloads {
                    self.kept_payload_bytes += payload.0.len();
                } else {
                    found.body = MatchBody::Stored { length: payload.0.len() as u32 };
                }
            }
            self.log.determinants.push((shard, determinant));
        }
        if let Some(start) = page.next_page.filter(|start| start.sequence <= last) {
            // The first page of a `Fence` starts at the trim point, which may be much earlier.
            self.request_page(context, shard, start.max(self.get_first_position()));
        }
    }

    fn request_pages(
        &mut self,
        context: &mut Context,
        shards: &[ShardId],
        request: &ForwardableRequest,
    ) {
        self.pending_count += shards.len();
        context.send_gathers(shards, request);
    }

    /// A long log does not pass through a relay.
    fn request_page(&mut self, context: &mut Context, shard: ShardId, start: DeterminantPosition) {
        self.pending_count += 1;
        context.send(shard, Request::Gather { process: context.process, start }, Purpose::Gather);
    }
}

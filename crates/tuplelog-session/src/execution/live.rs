//! Executes one step on the shards.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::admission::Claim;
use tuplelog_protocol::call::{
    Batch, Call, CallHeader, Determinant, LastCall, NewTuple, Operation, Revocation, Selector,
    TupleBody,
};
use tuplelog_protocol::chunk::{ChunkedValue, DiscardChunks, PutOwner};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{Digest, DigestBuilder, Incarnation, ShardId, ShardKind};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::space::Space;
use tuplelog_protocol::tuple::Tuple;

use crate::context::{Context, Purpose, StepRequest, expect_done, reject_response};
use crate::error::Error;
use crate::execution::scatter::{Scatter, ScatterResult};
use crate::execution::step::{PlannedTuple, Routed, Step, Storage};
use crate::execution::upload::Upload;
use crate::execution::watches::Watches;

/// What a step does before it sends its last requests.
enum StepPhase {
    /// The chunks of a put commit before any of its parts is sent, so that no tuple lacks them.
    Upload {
        upload: Upload,
        tuples: Routed<NewTuple>,
        selectors: Routed<Selector>,
    },
    Scatter(Scatter),
    /// A keyed take or read waits until `expires_at`, and is then cancelled.
    Wait {
        expires_at: Instant,
        shard: ShardId,
        selector: Selector,
    },
    /// These selectors wait, unless one of their senders ends first.
    AwaitSenders(Routed<Selector>),
    /// Their shards are revoking that sender. A miss after that is final.
    RevokeSender(Routed<Selector>),
}

pub(crate) struct LiveStep {
    header: CallHeader,
    home_shard: ShardId,
    /// For the frontier call, the shards whose rows are at that call.
    reached_shards: Option<Vec<ShardId>>,
    phase: Option<Box<StepPhase>>,
    pending_part_count: usize,
    determinants: Routed<Determinant>,
}

impl LiveStep {
    pub fn start(
        context: &mut Context,
        watches: &mut Watches,
        space: &Space,
        call: LastCall,
        step: Step,
        reached_shards: Option<Vec<ShardId>>,
    ) -> Self {
        assert!(!context.is_read_only(), "a standby or a read-only replay sends no call (R20)");
        assert!(!context.is_barrier_closed, "no call passes a closed replay barrier (R26)");
        let header = context.create_header(call);
        let mut live = Self {
            header,
            home_shard: space.get_home_shard(header.process),
            reached_shards,
            phase: None,
            pending_part_count: 0,
            determinants: Routed::new(),
        };
        match step {
            Step::Put(tuples) => {
                live.start_put(context, space.chunk_shard_count, tuples, Routed::new())
            }
            Step::PutAndWait { tuples, selectors } => {
                live.start_put(context, space.chunk_shard_count, tuples, selectors)
            }
            Step::Keyed { selectors, timeout } => live.start_keyed(context, selectors, timeout),
            Step::FromSenders(selectors) => {
                live.phase = Some(Box::new(StepPhase::AwaitSenders(selectors.clone())));
                live.send_keyed_parts(context, Routed::new(), selectors);
            }
            Step::Scatter { selector, candidates, timeout } => {
                let scatter = Scatter::new(context, watches, header, selector, candidates, timeout);
                live.phase = Some(Box::new(StepPhase::Scatter(scatter)));
            }
            Step::ReadAll { selector, candidates } => {
                for (index, shard) in (0..).zip(candidates.shards()) {
                    let selector = Selector { index, ..selector.clone() };
                    live.send_part(context, shard, Operation::Try(selector));
                }
            }
            Step::Record(value) => {
                context.router.set_claim(context.now, Claim::default());
                live.send_part(context, live.home_shard, Operation::Record(Some(Payload(value))));
            }
            Step::Spawn { name, command, stream_count, shape } => {
                live.pending_part_count = 1;
                let request = ControlRequest::Spawn { header, name, command, stream_count, shape };
                context.send_control(request, Purpose::Step(StepRequest::Part));
            }
        }
        live
    }

    /// Starts a put, whose parts also wait for `selectors`.
    ///
    /// The contents of a frontier put may differ from the logged ones. So it stores chunks only for the
    /// tuples that their shards lack, and frees the earlier chunks of those (R25).
    fn start_put(
        &mut self,
        context: &mut Context,
        shard_count: u32,
        tuples: Routed<PlannedTuple>,
        selectors: Routed<Selector>,
    ) {
        let CallHeader { process, sequence, .. } = self.header;
        let incarnation =
            if self.reached_shards.is_some() { self.header.incarnation } else { Incarnation(0) };
        let reached_shards = self.reached_shards.take().unwrap_or_default();
        self.discard_earlier_chunks(context, &tuples, &reached_shards);
        let mut upload = Upload::default();
        let encode = |(index, (shard, planned)): (u32, (ShardId, PlannedTuple))| {
            let (length, digest, segments) = match planned.storage {
                Storage::Inline => {
                    let body = TupleBody::Inline(Payload(planned.tuple.encode()));
                    return (shard, NewTuple { key: planned.key, body });
                }
                Storage::Chunked => encode_chunked_tuple(&planned.tuple),
                Storage::Streamed { length, digest } => (length, digest, Vec::new()),
            };
            let owner = PutOwner { sequence, incarnation, index, digest }.into();
            let value = ChunkedValue { process, owner, length, shard_count };
            if !reached_shards.contains(&shard) {
                upload.add_value(self.header, value, segments);
            }
            let body = TupleBody::Chunked(Box::new(value));
            (shard, NewTuple { key: planned.key, body })
        };
        let tuples: Routed<_> = (0..).zip(tuples).map(encode).collect();
        let length = tuples.iter().map(|(_, tuple)| tuple.body.get_length()).sum();
        let priorities = context.freed_capacity.claim_for_put(length, tuples.len() as u64);
        if upload.is_complete() && self.pending_part_count == 0 {
            context.router.set_claim(context.now, Claim { priorities, unreserved_bytes: 0 });
            self.send_keyed_parts(context, tuples, selectors);
        } else {
            tuples.iter().for_each(|(shard, _)| context.expect_request(*shard));
            upload.set_priorities(priorities);
            self.phase = Some(Box::new(StepPhase::Upload { upload, tuples, selectors }));
        }
    }

    /// This precedes every part. Once a tuple shard has one, no later incarnation would do it.
    fn discard_earlier_chunks(
        &mut self,
        context: &mut Context,
        tuples: &[(ShardId, PlannedTuple)],
        reached_shards: &[ShardId],
    ) {
        for &chunk_shard in reached_shards.iter().filter(|shard| shard.kind == ShardKind::Chunk) {
            let missing =
                (0..).zip(tuples).filter(|(_, (shard, _))| !reached_shards.contains(shard));
            let indexes: Vec<u32> = missing.map(|(index, _)| index).collect();
            if !indexes.is_empty() {
                self.pending_part_count += 1;
                let request =
                    Request::DiscardChunks(DiscardChunks { header: self.header, indexes });
                context.send(chunk_shard, request, Purpose::Step(StepRequest::Part));
            }
        }
    }

    fn start_keyed(
        &mut self,
        context: &mut Context,
        mut selectors: Routed<Selector>,
        timeout: Option<Duration>,
    ) {
        if timeout == Some(Duration::ZERO) {
            let (shard, selector) = selectors.remove(0);
            return self.send_part(context, shard, Operation::Try(selector));
        }
        if let Some(expires_at) = timeout.and_then(|timeout| context.now.checked_add(timeout)) {
            let (shard, selector) = selectors[0].clone();
            self.phase = Some(Box::new(StepPhase::Wait { expires_at, shard, selector }));
        }
        self.send_keyed_parts(context, Routed::new(), selectors);
    }

    /// Sends one part per shard, with the tuples and selectors of that shard in their original order.
    fn send_keyed_parts(
        &mut self,
        context: &mut Context,
        mut tuples: Routed<NewTuple>,
        mut selectors: Routed<Selector>,
    ) {
        tuples.sort_by_key(|(shard, _)| *shard);
        selectors.sort_by_key(|(shard, _)| *shard);
        let (mut tuples, mut selectors) = (tuples.into_iter(), selectors.into_iter());
        while let Some(shard) = peek_shard(&tuples).into_iter().chain(peek_shard(&selectors)).min()
        {
            let (tuples, selectors) =
                (take_batch(&mut tuples, shard), take_batch(&mut selectors, shard));
            let operation = match (tuples.is_empty(), selectors.is_empty()) {
                (_, true) => Operation::Put(tuples),
                (true, false) => Operation::Wait(selectors),
                (false, false) => Operation::PutAndWait(tuples.into_vec(), selectors.into_vec()),
            };
            self.send_part(context, shard, operation);
        }
    }

    pub fn is_awaiting_senders(&self) -> bool {
        self.pending_part_count > 0
            && matches!(self.phase.as_deref(), Some(StepPhase::AwaitSenders(_)))
    }

    /// Begins the timeout of a step that [awaits senders](Self::is_awaiting_senders). Its waits stay
    /// outstanding meanwhile, so that a failure of the session withdraws them.
    pub fn revoke_sender(&mut self, context: &mut Context, revocation: &Revocation) {
        let Some(StepPhase::AwaitSenders(selectors)) = self.phase.take().map(|phase| *phase) else {
            unreachable!("the step awaits senders")
        };
        let shards = BTreeSet::from_iter(selectors.iter().map(|(shard, _)| *shard));
        for shard in shards.into_iter().filter(|_| !revocation.incarnations.is_empty()) {
            let request = Request::Revoke(revocation.clone());
            context.send(shard, request, Purpose::Step(StepRequest::Revocation));
        }
        self.phase = Some(Box::new(StepPhase::RevokeSender(selectors)));
    }

    fn send_part(&mut self, context: &mut Context, shard: ShardId, operation: Operation) {
        self.pending_part_count += 1;
        let request = Request::Call(Call { header: self.header, operation });
        context.send(shard, request, Purpose::Step(StepRequest::Part));
    }

    pub fn handle_response(
        &mut self,
        watches: &mut Watches,
        shard: ShardId,
        request: StepRequest,
        response: Response,
    ) -> Result<(), Error> {
        match (request, self.phase.as_deref_mut(), response) {
            (StepRequest::Part, _, Response::Done) => self.pending_part_count -= 1,
            (StepRequest::Revocation, _, Response::Done) => {}
            (StepRequest::Part, _, Response::Determinants(determinants)) => {
                self.pending_part_count -= 1;
                self.phase.take_if(|phase| matches!(**phase, StepPhase::Wait { .. }));
                self.determinants.extend(determinants.into_iter().map(|entry| (shard, entry)));
            }
            (
                StepRequest::Demand,
                Some(StepPhase::Upload { upload, .. }),
                Response::Priority(priority),
            ) => {
                upload.claim.record_priority(priority);
            }
            (StepRequest::Reservation, Some(StepPhase::Upload { upload, .. }), Response::Done) => {
                upload.claim.record_reservation();
            }
            (StepRequest::Chunk { length }, Some(StepPhase::Upload { upload, .. }), response) => {
                expect_done(shard, &response)?;
                upload.acknowledge(length);
            }
            (
                StepRequest::Attempt,
                Some(StepPhase::Scatter(scatter)),
                Response::Attempted(result),
            ) => {
                scatter.handle_attempt_result(watches, shard, result);
            }
            (StepRequest::Probe, Some(StepPhase::Scatter(scatter)), Response::Probed(result)) => {
                scatter.handle_probe_result(watches, shard, result);
            }
            _ => return Err(reject_response(shard, "the result of the call")),
        }
        Ok(())
    }

    /// Sends whatever has become possible. Once the step is complete, returns its determinants in
    /// order of index.
    pub fn poll(
        &mut self,
        context: &mut Context,
        watches: &mut Watches,
    ) -> Result<Option<Routed<Determinant>>, Error> {
        self.get_upload().map_or(Ok(()), |upload| upload.fill_window(context))?;
        self.advance_phase(context, watches);
        if self.phase.is_some() || self.pending_part_count > 0 {
            return Ok(None);
        }
        self.determinants.sort_by_key(|(_, determinant)| determinant.index);
        Ok(Some(std::mem::take(&mut self.determinants)))
    }

    pub fn get_upload(&mut self) -> Option<&mut Upload> {
        match self.phase.as_deref_mut()? {
            StepPhase::Upload { upload, .. } => Some(upload),
            _ => None,
        }
    }

    fn advance_phase(&mut self, context: &mut Context, watches: &mut Watches) {
        match self.phase.as_deref_mut() {
            None => return,
            Some(StepPhase::Upload { upload, tuples, selectors }) => {
                if !upload.is_complete() || self.pending_part_count > 0 {
                    return upload.claim.advance(context, self.header, tuples);
                }
                upload.claim.finish(context, self.header);
                let (tuples, selectors) = (std::mem::take(tuples), std::mem::take(selectors));
                self.send_keyed_parts(context, tuples, selectors);
            }
            Some(StepPhase::Scatter(scatter)) => match scatter.poll(context, watches) {
                None => return,
                Some(ScatterResult::Match(shard, entry)) => self.determinants.push((shard, entry)),
                Some(ScatterResult::NoMatch) => {
                    self.send_part(context, self.home_shard, Operation::Record(None));
                }
            },
            Some(StepPhase::AwaitSenders(_)) if self.pending_part_count > 0 => return,
            Some(StepPhase::AwaitSenders(_)) => {}
            Some(StepPhase::RevokeSender(_))
                if context.has_pending(|purpose| {
                    matches!(purpose, Purpose::Step(StepRequest::Revocation))
                }) =>
            {
                return;
            }
            // A selector that has matched meanwhile returns its determinant (R11).
            Some(StepPhase::RevokeSender(selectors)) => {
                let selectors = std::mem::take(selectors);
                context.cancel(|purpose| matches!(purpose, Purpose::Step(_)));
                (self.pending_part_count, self.determinants) = (0, Routed::new());
                for (shard, selector) in selectors {
                    self.send_part(context, shard, Operation::Try(selector));
                }
            }
            Some(StepPhase::Wait { expires_at, .. })
                if !context.is_timeout_expired(*expires_at) =>
            {
                return;
            }
            // The shard decides between the match and the timeout, in whichever order it gets the
            // two requests, and the response to `Try` carries that decision (R11).
            Some(StepPhase::Wait { shard, selector, .. }) => {
                let (shard, operation) = (*shard, Operation::Try(selector.clone()));
                context.cancel(|purpose| matches!(purpose, Purpose::Step(_)));
                self.pending_part_count = 0;
                self.send_part(context, shard, operation);
            }
        }
        self.phase = None;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.phase.as_deref()? {
            StepPhase::Upload { .. } | StepPhase::AwaitSenders(_) | StepPhase::RevokeSender(_) => {
                None
            }
            StepPhase::Scatter(scatter) => scatter.poll_timeout(),
            StepPhase::Wait { expires_at, .. } => Some(*expires_at),
        }
    }
}

/// Returns the length, the digest and the segments of the encoding of `tuple`. One of several chunks is
/// copied only as those are sent.
fn encode_chunked_tuple(tuple: &Tuple) -> (u64, Digest, Vec<Bytes>) {
    let length = codec::measure_encoded_length(tuple);
    let segments =
        if length > CHUNK_BYTES { codec::encode_segments(tuple) } else { vec![tuple.encode()] };
    let mut digest = DigestBuilder::default();
    segments.iter().for_each(|segment| digest.update(segment));
    (length as u64, digest.finish(), segments)
}

/// Items that are sorted by shard.
type RoutedItems<T> = smallvec::IntoIter<[(ShardId, T); 1]>;

fn peek_shard<T>(items: &RoutedItems<T>) -> Option<ShardId> {
    items.as_slice().first().map(|(shard, _)| *shard)
}

/// Takes the first items if they go to `shard`.
fn take_batch<T>(items: &mut RoutedItems<T>, shard: ShardId) -> Batch<T> {
    let length = items.as_slice().partition_point(|(other, _)| *other == shard);
    items.take(length).map(|(_, item)| item).collect()
}

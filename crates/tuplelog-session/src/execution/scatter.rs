//! A take or read whose template does not name one shard.
//!
//! Attempts go one at a time to shards that a hint names. An attempt is resolved before the next
//! starts, and before "no match" is recorded, so the call has at most one determinant.
//!
//! While many takers are idle, an attempt parks: it waits on its shard, and a put hands over its
//! tuple in the same log entry. The next attempt on that shard resolves a parked one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::call::{
    Access, AttemptResult, Call, CallHeader, Determinant, Operation, Probe, ProbeResult, Selector,
};
use tuplelog_protocol::ids::{AttemptNumber, LogIndex, ShardId};
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::message::Request;
use tuplelog_protocol::space::Candidates;

use crate::context::{Context, Purpose, StepRequest};
use crate::execution::starvation::Starvation;
use crate::execution::watches::Watches;

pub(crate) enum ScatterResult {
    Match(ShardId, Determinant),
    /// It has yet to be recorded.
    NoMatch,
}

enum AttemptState {
    Idle,
    Pending,
    Parked(ShardId),
    Hit(ShardId, Determinant),
}

pub(crate) struct Scatter {
    header: CallHeader,
    selector: Selector,
    last_attempt: AttemptNumber,
    attempt: AttemptState,
    /// When the timeout expires, until it has.
    expires_at: Option<Instant>,
    has_expired: bool,
    proof: EmptinessProof,
    starvation: Starvation,
}

impl Scatter {
    pub fn new(
        context: &mut Context,
        watches: &mut Watches,
        header: CallHeader,
        selector: Selector,
        candidates: Candidates,
        timeout: Option<Duration>,
    ) -> Self {
        watches.activate(context, &selector, candidates);
        let guarantee = if timeout == Some(Duration::ZERO) {
            NoMatchGuarantee::AllAtOnce
        } else {
            NoMatchGuarantee::EachOnce
        };
        Self {
            header,
            selector,
            last_attempt: AttemptNumber(0),
            attempt: AttemptState::Idle,
            expires_at: timeout.and_then(|timeout| context.now.checked_add(timeout)),
            has_expired: false,
            proof: EmptinessProof::new(guarantee, candidates),
            starvation: Starvation::default(),
        }
    }

    pub fn handle_attempt_result(
        &mut self,
        watches: &mut Watches,
        shard: ShardId,
        AttemptResult { determinant, has_more }: AttemptResult,
    ) {
        assert!(!matches!(self.attempt, AttemptState::Hit(..)), "a scatter matched twice (R2)");
        self.attempt = match determinant {
            Some(determinant) => AttemptState::Hit(shard, determinant),
            None => {
                watches.handle_miss();
                AttemptState::Idle
            }
        };
        if has_more {
            watches.add_hint(shard);
        }
    }

    pub fn handle_probe_result(
        &mut self,
        watches: &mut Watches,
        shard: ShardId,
        result: ProbeResult,
    ) {
        if self.starvation.get_parking_shard().is_some() {
            if result == ProbeResult::Match {
                self.starvation.record_match(shard);
            }
            return;
        }
        self.proof.handle_result(shard, result);
        if result == ProbeResult::Match {
            watches.add_hint(shard);
        }
    }

    pub fn poll(&mut self, context: &mut Context, watches: &mut Watches) -> Option<ScatterResult> {
        self.has_expired |=
            self.expires_at.take_if(|time| context.is_timeout_expired(*time)).is_some();
        if matches!(self.attempt, AttemptState::Parked(_)) {
            watches.ignore_contended_shards(context);
        }
        if self.has_expired {
            self.starvation.stop_parking(context);
        }
        self.starvation.probe_hints(context, watches, &self.selector.template);
        let result = match std::mem::replace(&mut self.attempt, AttemptState::Pending) {
            AttemptState::Pending => return None,
            AttemptState::Parked(shard) if self.should_unpark(watches, shard) => {
                // The shard decides between a match and the cancellation, in whichever order it
                // gets the two attempts, and the response to the later one carries that (R11).
                context.cancel(|purpose| matches!(purpose, Purpose::Step(StepRequest::Attempt)));
                self.send_attempt(context, shard, Operation::Attempt);
                return None;
            }
            parked @ AttemptState::Parked(_) => {
                self.attempt = parked;
                return None;
            }
            AttemptState::Hit(shard, determinant) => ScatterResult::Match(shard, determinant),
            AttemptState::Idle if self.proof.is_complete() => ScatterResult::NoMatch,
            AttemptState::Idle => {
                self.attempt = self.search(context, watches);
                return None;
            }
        };
        if self.proof.pending_count > 0 {
            context.cancel(|purpose| matches!(purpose, Purpose::Step(_)));
        }
        self.starvation.stop_parking(context);
        watches.deactivate(context);
        Some(result)
    }

    fn should_unpark(&self, watches: &mut Watches, shard: ShardId) -> bool {
        match self.starvation.get_parking_shard() {
            Some(parking_shard) => parking_shard != shard,
            None => self.has_expired || watches.has_hint(),
        }
    }

    fn search(&mut self, context: &mut Context, watches: &mut Watches) -> AttemptState {
        watches.watch_unhinted_shards(context);
        self.starvation.expire_parking(context);
        let hint = self.starvation.get_parking_shard().is_none().then(|| watches.take_hint());
        let (hinted_shard, is_contended) = hint.flatten().unzip();
        if let Some(shard) =
            hinted_shard.filter(|_| is_contended == Some(false) && !self.has_expired)
        {
            self.starvation.follow_hint(context.now, shard);
        }
        if let Some(shard) = self.starvation.get_parking_shard() {
            self.send_attempt(context, shard, Operation::Park);
            watches.watch_unhinted_shards(context);
            self.starvation.probe_hints(context, watches, &self.selector.template);
            return AttemptState::Parked(shard);
        }
        // The first hint is likely to hit, which saves the probes. Later hints must not delay them,
        // or a taker that keeps losing races would never time out.
        let is_first_attempt = hinted_shard.is_some() && self.last_attempt == AttemptNumber(0);
        if self.has_expired && self.proof.pending_count == 0 && !is_first_attempt {
            self.proof.start_round(context, &self.selector.template);
        }
        if let Some(shard) =
            hinted_shard.filter(|_| is_contended == Some(true) && !self.has_expired)
        {
            self.send_attempt(context, shard, Operation::Park);
            watches.ignore_contended_shards(context);
            watches.watch_unhinted_shards(context);
            return AttemptState::Parked(shard);
        }
        // A put hands a parked attempt one tuple, which would defeat the batching of `take_many`.
        let is_single_take = self.selector.access == Access::Take && self.selector.max_count == 1;
        if is_single_take
            && !self.has_expired
            && !watches.has_hint()
            && let Some(shard) = watches.take_parking_shard()
        {
            self.send_attempt(context, shard, Operation::Park);
            return AttemptState::Parked(shard);
        }
        let Some(shard) = hinted_shard else { return AttemptState::Idle };
        self.send_attempt(context, shard, Operation::Attempt);
        AttemptState::Pending
    }

    fn send_attempt(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        create_operation: fn(Selector, AttemptNumber) -> Operation,
    ) {
        self.last_attempt = self.last_attempt.next();
        let operation = create_operation(self.selector.clone(), self.last_attempt);
        let request = Request::Call(Call { header: self.header, operation });
        context.send(shard, request, Purpose::Step(StepRequest::Attempt));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.expires_at.into_iter().chain(self.starvation.poll_timeout()).min()
    }
}

/// What "no match" promises.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NoMatchGuarantee {
    /// `try_take` and `try_read`: at one instant of the call, no shard had a match.
    AllAtOnce,
    /// A timeout: each shard had no match at some instant, so no tuple matched for the whole call.
    EachOnce,
}

/// Rounds of probes. A round starts only after every reply to the previous one. If every shard then
/// reports no match since an earlier round, all were empty between the two rounds (R12).
struct EmptinessProof {
    guarantee: NoMatchGuarantee,
    candidates: Candidates,
    empty_at: BTreeMap<ShardId, LogIndex>,
    pending_count: usize,
    is_round_conclusive: bool,
}

impl EmptinessProof {
    fn new(guarantee: NoMatchGuarantee, candidates: Candidates) -> Self {
        let empty_at = BTreeMap::new();
        Self { guarantee, candidates, empty_at, pending_count: 0, is_round_conclusive: false }
    }

    fn start_round(&mut self, context: &mut Context, template: &TemplateKey) {
        self.is_round_conclusive = true;
        for shard in self.candidates.shards() {
            let empty_at = self.empty_at.get(&shard).copied();
            if self.guarantee == NoMatchGuarantee::AllAtOnce || empty_at.is_none() {
                self.pending_count += 1;
                let probe = Probe { space: context.space, template: template.clone(), empty_at };
                context.send(shard, Request::Probe(probe), Purpose::Step(StepRequest::Probe));
            }
        }
    }

    fn handle_result(&mut self, shard: ShardId, result: ProbeResult) {
        self.pending_count -= 1;
        match result {
            ProbeResult::StillEmpty => {}
            ProbeResult::Empty(index) => {
                self.empty_at.insert(shard, index);
                self.is_round_conclusive &= self.guarantee == NoMatchGuarantee::EachOnce;
            }
            ProbeResult::Match => {
                self.empty_at.remove(&shard);
                self.is_round_conclusive = false;
            }
        }
    }

    fn is_complete(&self) -> bool {
        self.is_round_conclusive && self.pending_count == 0
    }
}

//! Checks what workers see against the promises. It knows nothing of servers.
//!
//! A logical call spans from its first start to its first completion, in any incarnation. Every
//! tuple of the job is distinct, so a tuple identifies its put.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::tuple::{Template, Tuple};
use tuplelog_session::{Call, CallOutput};

use crate::program::list_tuples;
use crate::{Violation, ensure};

/// A process, and the index of one of its calls.
pub(crate) type CallId = (usize, usize);

struct LogicalCall {
    call: Call,
    started_at: Instant,
    result: Option<(CallOutput, Instant)>,
}

struct TupleHistory {
    key: TupleKey,
    put: CallId,
    take: Option<CallId>,
}

#[derive(Default)]
pub(crate) struct Oracle {
    calls: BTreeMap<CallId, LogicalCall>,
    tuples: BTreeMap<Digest, TupleHistory>,
}

fn compute_digest(tuple: &Tuple) -> Digest {
    Digest::compute(&tuple.encode())
}

fn is_match(template: &Template, key: &TupleKey) -> bool {
    TemplateKey::from(template).matches(key.fields())
}

impl Oracle {
    pub fn record_start(&mut self, now: Instant, id: CallId, call: &Call) -> Result<(), Violation> {
        if let Some(first) = self.calls.get(&id) {
            ensure!(
                matches!(call, Call::Record(_)) || first.call == *call,
                "P2: call {id:?} was replayed with other arguments"
            );
            return Ok(());
        }
        if let Call::Put(tuples) | Call::PutAndTakeEach(tuples, _) = call {
            for tuple in tuples {
                let history = TupleHistory { key: tuple.into(), put: id, take: None };
                ensure!(
                    self.tuples.insert(compute_digest(tuple), history).is_none(),
                    "P2: two logical calls put {tuple}"
                );
            }
        }
        self.calls.insert(id, LogicalCall { call: call.clone(), started_at: now, result: None });
        Ok(())
    }

    pub fn record_completion(
        &mut self,
        now: Instant,
        id: CallId,
        output: &CallOutput,
    ) -> Result<(), Violation> {
        let logical_call = self.calls.get_mut(&id).expect("a call starts before it completes");
        if let Some((first_output, _)) = &logical_call.result {
            ensure!(
                first_output == output,
                "P2: call {id:?} returned another result to a later execution"
            );
            return Ok(());
        }
        logical_call.result = Some((output.clone(), now));
        list_tuples(output)
            .iter()
            .enumerate()
            .try_for_each(|(index, tuple)| self.check_returned_tuple(id, index, tuple))
    }

    fn check_returned_tuple(
        &mut self,
        id: CallId,
        index: usize,
        tuple: &Tuple,
    ) -> Result<(), Violation> {
        let LogicalCall { call, started_at, .. } = &self.calls[&id];
        let Some(history) = self.tuples.get_mut(&compute_digest(tuple)) else {
            return Err(Violation(format!("P4: call {id:?} returned {tuple}, which nobody put")));
        };
        let (template, is_take) = match call {
            Call::Take { template, .. } | Call::TakeMany { template, .. } => (template, true),
            Call::TakeEach(templates) | Call::PutAndTakeEach(_, templates) => {
                (&templates[index], true)
            }
            Call::Read { template, .. } | Call::ReadAll { template, .. } => (template, false),
            _ => return Err(Violation(format!("call {id:?} cannot return a tuple"))),
        };
        ensure!(is_match(template, &history.key), "call {id:?} returned {tuple} for {template}");
        if let Some(take) = history.take {
            ensure!(!is_take, "P2, P3: calls {take:?} and {id:?} both took {tuple}");
            let taken_at = self.calls[&take].result.as_ref().map(|(_, time)| time);
            ensure!(
                taken_at >= Some(started_at),
                "P3: call {id:?} read {tuple} after {take:?} took it"
            );
        }
        history.take = history.take.or(is_take.then_some(id));
        Ok(())
    }

    /// Checks what can be decided only when every take is known.
    pub fn check_finished_job(&self) -> Result<(), Violation> {
        for history in self.tuples.values() {
            ensure!(history.take.is_some(), "P1: nobody took {}", history.key);
        }
        self.calls.iter().try_for_each(|(id, call)| self.check_missed_matches(*id, call))
    }

    fn check_missed_matches(
        &self,
        id: CallId,
        logical_call: &LogicalCall,
    ) -> Result<(), Violation> {
        let Some((output, completed_at)) = &logical_call.result else {
            // An unanswered `finish` has committed, as `FinishHistory` has checked.
            ensure!(logical_call.call == Call::Finish, "call {id:?} never completed");
            return Ok(());
        };
        let (template, is_instant) = match (&logical_call.call, output) {
            (
                Call::Take { template, timeout } | Call::Read { template, timeout },
                CallOutput::Tuple(None),
            ) => (template, *timeout == Some(Duration::ZERO)),
            (Call::ReadAll { template, .. }, _) => (template, false),
            _ => return Ok(()),
        };
        let mut returned: Vec<_> = list_tuples(output).iter().map(compute_digest).collect();
        returned.sort_unstable();
        ensure!(
            returned.windows(2).all(|pair| pair[0] != pair[1]),
            "P3: call {id:?} returned a tuple twice"
        );
        let missed = self.tuples.iter().filter(|(digest, history)| {
            !returned.contains(digest) && is_match(template, &history.key)
        });
        let mut presences: Vec<_> =
            missed.filter_map(|(_, history)| self.get_certain_presence(history)).collect();
        presences.sort_unstable();
        // "No match" at once needs an instant without any match. A timeout and `read_all` promise
        // only that no single tuple was there throughout.
        let mut covered_until = logical_call.started_at;
        for (from, until) in presences {
            if from < if is_instant { covered_until } else { logical_call.started_at } {
                covered_until = covered_until.max(until);
            }
        }
        ensure!(covered_until <= *completed_at, "P1: call {id:?} missed a match of {template}");
        Ok(())
    }

    /// Returns the time from the completion of the put to the start of the take.
    fn get_certain_presence(&self, history: &TupleHistory) -> Option<(Instant, Instant)> {
        Some((self.calls[&history.put].result.as_ref()?.1, self.calls[&history.take?].started_at))
    }
}

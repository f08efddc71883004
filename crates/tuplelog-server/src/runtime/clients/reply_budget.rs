//! Bounds the memory of the replies that wait in the connections of a server.
//!
//! Only payloads are large, and a client can fetch those again, from any replica. So a server above its
//! budget sends matches without their payloads, and refuses fetches. Nothing waits on the server.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Context;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::time::{Sleep, sleep};
use tuplelog_protocol::call::{Determinant, Match, MatchBody};
use tuplelog_protocol::message::{
    BusyCause, ClientMessageBody, Refusal, Request, Response, ServerMessage,
};
use tuplelog_transport::Connection;

use crate::runtime::client_machines::ClientMachine;

/// The limit of [`ReplyAccount::has_capacity`] when a fetch arrives. It is the same for the cache and the disk,
/// or the faster one would take all capacity.
const FETCH_LIMIT_BYTES: usize = 96 << 20;
/// The limit when a reply is sent. The difference is for the fetches that were in progress.
const REPLY_LIMIT_BYTES: usize = 128 << 20;
/// What any connection may have queued, so that small calls never notice the budget.
const ALLOWANCE_BYTES: usize = 64 << 10;
/// The period in which the rate of a connection is measured.
const RATE_INTERVAL: Duration = Duration::from_secs(2);
/// A queue that would last for more periods than this does not count, so that dead and throttled clients
/// starve no others. The window of its client bounds it.
const MAX_DRAIN_INTERVAL_COUNT: u64 = 30;

/// The unsent bytes of all connections.
#[derive(Default)]
pub(in crate::runtime) struct ReplyBudget {
    total_bytes: AtomicUsize,
    /// The machines that have a part of those.
    machine_count: AtomicUsize,
}

impl ReplyAccount {
    pub fn new(machine: Arc<ClientMachine>) -> Self {
        Self { machine, charged_bytes: 0, meter: None }
    }

    /// Above `limit_bytes`, only a machine below its equal share of that has capacity. Above twice that, none has.
    fn has_capacity(&self, budget: &ReplyBudget, limit_bytes: usize) -> bool {
        let total_bytes = budget.total_bytes.load(Ordering::Relaxed);
        let get_share = || limit_bytes / budget.machine_count.load(Ordering::Relaxed).max(1);
        total_bytes <= limit_bytes
            || (total_bytes <= 2 * limit_bytes
                && self.machine.reply_bytes.load(Ordering::Relaxed) <= get_share())
    }

    /// Refuses `body` if it is a fetch whose reply would probably be dropped.
    pub fn check_fetch(
        &self,
        budget: &ReplyBudget,
        body: &ClientMessageBody,
    ) -> Result<(), Refusal> {
        let is_large_fetch = match body {
            // A single small tuple is what a live call waits for.
            ClientMessageBody::Shard(
                _,
                Request::FetchTuples(ids, _) | Request::FetchTuplesOfSpace(_, ids, _),
            ) => ids.len() > 1,
            ClientMessageBody::Shard(_, request) => request.is_fetch(),
            _ => false,
        };
        match is_large_fetch && !self.has_capacity(budget, FETCH_LIMIT_BYTES) {
            true => Err(Refusal::Busy(BusyCause::Overloaded)),
            false => Ok(()),
        }
    }

    /// Removes the payloads of `message` that a connection with `queued_bytes` may not get now.
    pub fn limit_reply(
        &self,
        budget: &ReplyBudget,
        message: &mut ServerMessage,
        queued_bytes: usize,
    ) {
        let (false, ServerMessage::Reply { result, .. }) =
            (self.has_capacity(budget, REPLY_LIMIT_BYTES), message)
        else {
            return;
        };
        let available_bytes = ALLOWANCE_BYTES.saturating_sub(queued_bytes);
        match result {
            Ok(Response::Payloads(payloads)) => {
                let length: usize = payloads.iter().flatten().map(|payload| payload.0.len()).sum();
                if length > available_bytes {
                    *result = Err(Refusal::Busy(BusyCause::Overloaded));
                }
            }
            Ok(Response::Matches(matches)) => remove_payloads(matches, available_bytes),
            Ok(Response::Determinants(all)) => remove_payloads(iter_matches(all), available_bytes),
            Ok(Response::Gathered(page)) => {
                remove_payloads(iter_matches(&mut page.determinants), available_bytes)
            }
            Ok(Response::Attempted(attempt)) => {
                remove_payloads(iter_matches(attempt.determinant.as_mut_slice()), available_bytes)
            }
            _ => {}
        }
    }
}

fn iter_matches(determinants: &mut [Determinant]) -> impl Iterator<Item = &mut Match> {
    determinants.iter_mut().flat_map(|determinant| &mut determinant.matches)
}

/// Keeps inline payloads of at most `available_bytes` in total. An empty one is stored nowhere, and stays.
fn remove_payloads<'a>(
    matches: impl IntoIterator<Item = &'a mut Match>,
    mut available_bytes: usize,
) {
    for Match { body, .. } in matches {
        let MatchBody::Inline(payload) = body else { continue };
        match available_bytes.checked_sub(payload.0.len()) {
            Some(remaining_bytes) => available_bytes = remaining_bytes,
            None => *body = MatchBody::Stored { length: payload.0.len() as u32 },
        }
    }
}

/// The part of the budget that one connection occupies.
pub(super) struct ReplyAccount {
    pub machine: Arc<ClientMachine>,
    charged_bytes: usize,
    /// Present while the queue exceeds `ALLOWANCE_BYTES`.
    meter: Option<RateMeter>,
}

struct RateMeter {
    timer: Pin<Box<Sleep>>,
    /// What the client had acknowledged at the start of the period.
    acknowledged_bytes: u64,
    is_slow: bool,
}

impl RateMeter {
    fn start(connection: &Connection, is_slow: bool) -> Self {
        let acknowledged_bytes = connection.count_acknowledged_bytes();
        Self { timer: Box::pin(sleep(RATE_INTERVAL)), acknowledged_bytes, is_slow }
    }
}

impl ReplyAccount {
    /// Charges `budget` with the current queue of `connection`.
    pub fn update_charge(
        &mut self,
        context: &mut Context<'_>,
        connection: &Connection,
        budget: &ReplyBudget,
    ) {
        let queued_bytes = connection.queued_bytes();
        if queued_bytes <= ALLOWANCE_BYTES {
            self.meter = None;
            return self.set_charge(budget, 0);
        }
        let meter = self.meter.get_or_insert_with(|| RateMeter::start(connection, false));
        while meter.timer.poll_unpin(context).is_ready() {
            let sent_bytes =
                connection.count_acknowledged_bytes().saturating_sub(meter.acknowledged_bytes);
            let is_slow = sent_bytes * MAX_DRAIN_INTERVAL_COUNT < queued_bytes as u64;
            *meter = RateMeter::start(connection, is_slow);
        }
        let charged_bytes = if meter.is_slow { 0 } else { queued_bytes };
        self.set_charge(budget, charged_bytes);
    }

    pub fn set_charge(&mut self, budget: &ReplyBudget, charged_bytes: usize) {
        let previous_bytes = std::mem::replace(&mut self.charged_bytes, charged_bytes);
        if charged_bytes != previous_bytes {
            // The addition wraps, so it also subtracts.
            let change = charged_bytes.wrapping_sub(previous_bytes);
            budget.total_bytes.fetch_add(change, Ordering::Relaxed);
            let machine_bytes = self.machine.reply_bytes.fetch_add(change, Ordering::Relaxed);
            if machine_bytes == 0 {
                budget.machine_count.fetch_add(1, Ordering::Relaxed);
            } else if machine_bytes.wrapping_add(change) == 0 {
                budget.machine_count.fetch_sub(1, Ordering::Relaxed);
            }
        }
    }
}

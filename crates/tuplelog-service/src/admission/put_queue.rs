//! The order in which a shard admits the puts that it has refused.
//!
//! Room is freed in small amounts. Without an order, a producer that has just completed a put takes it
//! with its next ones, before the others have repeated theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::claim::Claim;
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{ProcessId, Sequence};
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::repetition::RepetitionTimer;

/// A put waits while the older ones have this length in all.
const WINDOW_BYTES: u64 = 1 << 20;
/// The window also has this fraction of the queue, up to `MAX_WINDOW_SHARE` puts. The shards compete for one
/// disk, so with equal windows nothing would shorten a queue that has grown longer than the others.
const WINDOW_SHARE_DIVISOR: usize = 3;
const MAX_WINDOW_SHARE: usize = 32;
/// The least that a put counts toward `WINDOW_BYTES`.
const MIN_PUT_BYTES: u64 = 4 << 10;
/// No put overtakes one that has waited this much longer than twice its own time.
const OVERTAKING_DURATION: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);

/// The part of a put that one shard gets, or a probe for it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PutAttempt {
    pub header: CallHeader,
    pub claim: Claim,
    /// The length of the payloads of the part.
    pub length: u64,
    pub is_probe: bool,
}

#[derive(Debug)]
struct RefusedPut {
    sequence: Sequence,
    length: u64,
    first_refused_at: Instant,
    timer: RepetitionTimer,
}

#[derive(Debug, Default)]
pub(crate) struct PutQueue {
    puts: BTreeMap<ProcessId, RefusedPut>,
    /// The puts that are not silent. The claim of another restores its position.
    order: BTreeSet<(Instant, ProcessId)>,
    expired_at: Option<Instant>,
}

impl PutQueue {
    /// Returns the pressure by which to admit `attempt`. For a put that lengthens a backlog, `High`
    /// counts as `Full` until the older ones have passed. At `Normal` an order would only slow the puts.
    pub fn adjust_pressure(
        &mut self,
        now: Instant,
        pressure: Pressure,
        attempt: &PutAttempt,
    ) -> Pressure {
        if self.puts.is_empty() {
            return pressure;
        }
        self.remove_silent_puts(now);
        let must_wait = pressure == Pressure::High
            && attempt.claim.get_pressure_limit() == Pressure::Full
            && self.is_behind_others(now, attempt);
        if must_wait { Pressure::Full } else { pressure }
    }

    /// Learns the `result` of `attempt`, at the unadjusted `pressure`.
    ///
    /// Only a lack of room adds a put. So the queue ends after the pressure, however many puts arrive.
    pub fn record_result(
        &mut self,
        now: Instant,
        pressure: Pressure,
        attempt: &PutAttempt,
        result: &Result<(), Refusal>,
    ) {
        let CallHeader { process, sequence, .. } = attempt.header;
        let is_refused = matches!(result, Err(Refusal::Busy(BusyCause::Full)));
        if !is_refused && self.puts.is_empty() {
            return;
        }
        let is_waiting = is_refused || (attempt.is_probe && result.is_ok());
        let is_queued =
            is_waiting && (pressure >= Pressure::Full || self.find_put(&attempt.header).is_some());
        let first_refused_at = self.get_first_refusal_time(now, attempt);
        let previous = self.puts.remove(&process);
        if let Some(put) = &previous {
            self.order.remove(&(put.first_refused_at, process));
        }
        if is_queued {
            let length = attempt.length.clamp(MIN_PUT_BYTES, WINDOW_BYTES);
            let timer = RepetitionTimer::restart(previous.map(|put| put.timer), now);
            let put = RefusedPut { sequence, length, first_refused_at, timer };
            self.puts.insert(process, put);
            self.order.insert((first_refused_at, process));
        }
    }

    fn is_behind_others(&self, now: Instant, attempt: &PutAttempt) -> bool {
        let first_refused_at = self.get_first_refusal_time(now, attempt);
        let max_wait = 2 * (now - first_refused_at) + OVERTAKING_DURATION;
        let window_share = (self.order.len() / WINDOW_SHARE_DIVISOR).min(MAX_WINDOW_SHARE);
        let (mut older_bytes, mut older_count) = (0, 0);
        self.order.range(..(first_refused_at, attempt.header.process)).any(|(time, process)| {
            older_bytes += self.puts[process].length;
            older_count += 1;
            (older_bytes >= WINDOW_BYTES && older_count >= window_share) || now - *time > max_wait
        })
    }

    /// The claim has the wait on all shards, so those agree on the order, and so does a new leader.
    fn get_first_refusal_time(&self, now: Instant, attempt: &PutAttempt) -> Instant {
        let wait = Duration::from_millis(attempt.claim.waited_ms.into());
        (self.find_put(&attempt.header))
            .map_or_else(|| now.checked_sub(wait).unwrap_or(now), |put| put.first_refused_at)
    }

    fn find_put(&self, header: &CallHeader) -> Option<&RefusedPut> {
        self.puts.get(&header.process).filter(|put| put.sequence == header.sequence)
    }

    fn remove_silent_puts(&mut self, now: Instant) {
        if self.expired_at.is_some_and(|time| now < time + EXPIRY_INTERVAL) {
            return;
        }
        self.expired_at = Some(now);
        self.puts.retain(|&process, put| {
            if put.timer.is_silent(now) {
                self.order.remove(&(put.first_refused_at, process));
            }
            !put.timer.is_expired(now)
        });
    }
}

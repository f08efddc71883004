//! Shares the link of this machine between its transfers and the calls of its workers.
//!
//! TCP would fill the queue of the slowest link, and every call would wait in it. So each piece of a
//! transfer needs a grant, and the window of grants follows the queueing delay that TCP measures.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout_at;
use tuplelog_bulk::{
    BulkScheduler, ControllerConfig, Grant, LatencyController, SchedulerConfig, Share,
};
use tuplelog_protocol::timing::CHECKPOINTS;

/// A transfer that is due keeps 4 MiB in flight, which fills a link of 10 Gbit/s whose other end
/// answers within 3 ms. With less, a holder that is slow to answer leaves the link idle.
const SCHEDULER_CONFIG: SchedulerConfig =
    SchedulerConfig { min_due_share: Share(0.5), ..SchedulerConfig::new(8 << 20) };

/// What a piece is a part of.
#[derive(Clone, Copy)]
pub(super) enum Transfer {
    /// A download that a recovery waits for. It precedes every push.
    Fetch,
    /// The store starts pushes in deadline order. Those that run take turns, because one path
    /// through the network may carry less than the link.
    Push { deadline: Instant },
}

struct State {
    controller: LatencyController,
    scheduler: BulkScheduler<(u64, oneshot::Sender<Grant>)>,
    /// The earliest time of the next grant under `--checkpoint-rate`.
    next_grant_at: Instant,
    /// The moving average of the queueing delay over time, in which an idle link has none.
    mean_delay: Duration,
    sampled_at: Instant,
}

pub(super) struct Link {
    state: Mutex<State>,
    started_at: Instant,
    max_bytes_per_second: Option<u64>,
    /// Notified when a piece waits for a time, and not for a completion.
    timer: Notify,
}

/// A piece that is in flight. Dropping it frees its part of the window.
pub(super) struct Permit<'a> {
    link: &'a Link,
    /// Holds the grant until it has been received.
    receiver: oneshot::Receiver<Grant>,
    grant: Option<Grant>,
}

impl Link {
    /// Must be called within a tokio runtime.
    pub fn start(max_bytes_per_second: Option<u64>) -> Arc<Self> {
        let now = Instant::now();
        let state = Mutex::new(State {
            controller: LatencyController::new(
                ControllerConfig::new(CHECKPOINTS.target_queue_delay),
                now,
            ),
            scheduler: BulkScheduler::new(SCHEDULER_CONFIG),
            next_grant_at: now,
            mean_delay: Duration::ZERO,
            sampled_at: now,
        });
        let link =
            Arc::new(Self { state, started_at: now, max_bytes_per_second, timer: Notify::new() });
        tokio::spawn(link.clone().run_timer());
        link
    }

    /// Waits until a piece of `length` bytes of `transfer` may be sent.
    pub async fn acquire_permit(&self, transfer: Transfer, length: usize) -> Permit<'_> {
        let (sender, receiver) = oneshot::channel();
        let length = length as u64;
        let mut permit = Permit { link: self, receiver, grant: None };
        self.update_state(|state, now| {
            let deadline = match transfer {
                Transfer::Fetch => self.started_at,
                Transfer::Push { deadline } if deadline <= now => now,
                Transfer::Push { .. } => now + CHECKPOINTS.push_lead_time,
            };
            state.scheduler.push_piece(deadline, length, (length, sender))
        });
        permit.grant = Some((&mut permit.receiver).await.expect("every waiting piece is granted"));
        permit
    }

    /// Learns by how much the round-trip time of a transfer exceeds the lowest of its connection, at
    /// the end of a piece that was sent at `sent_at`.
    pub fn record_delay(&self, queue_delay: Duration, sent_at: Instant) {
        let mut state = self.state.lock();
        let now = Instant::now();
        state.controller.record_latency(now, queue_delay);
        let interval = now - std::mem::replace(&mut state.sampled_at, now);
        let get_weight = |time: Duration| time.div_duration_f64(CHECKPOINTS.queue_delay_window);
        state.mean_delay = state.mean_delay.mul_f64((-get_weight(interval)).exp())
            + queue_delay.mul_f64(get_weight(interval.min(now - sent_at)));
    }

    /// Returns the delay that transfers have recently added to a call, on average.
    pub fn get_mean_delay(&self) -> Duration {
        self.state.lock().mean_delay
    }

    fn update_state(&self, update: impl FnOnce(&mut State, Instant)) {
        let mut state = self.state.lock();
        update(&mut state, Instant::now());
        if self.grant_pieces(&mut state).is_some() {
            self.timer.notify_one();
        }
    }

    /// Returns when to call this again, if a piece waits for a time.
    fn grant_pieces(&self, state: &mut State) -> Option<Instant> {
        let now = Instant::now();
        let share = state.controller.get_share(now);
        while state.next_grant_at <= now
            && let Some(((length, sender), grant)) = state.scheduler.poll_grant(now, share)
        {
            if let Err(grant) = sender.send(grant) {
                state.scheduler.complete_grant(now, grant);
            } else if let Some(rate) = self.max_bytes_per_second {
                state.next_grant_at = state.next_grant_at.max(now - CHECKPOINTS.burst_time)
                    + Duration::from_secs_f64(length as f64 / rate as f64);
            }
        }
        state.scheduler.poll_timeout(now, share).map(|time| time.max(state.next_grant_at))
    }

    async fn run_timer(self: Arc<Self>) {
        loop {
            let timeout = self.grant_pieces(&mut self.state.lock());
            match timeout {
                Some(time) => drop(timeout_at(time.into(), self.timer.notified()).await),
                None => self.timer.notified().await,
            }
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.receiver.close();
        if let Some(grant) = self.grant.take().or_else(|| self.receiver.try_recv().ok()) {
            self.link.update_state(|state, now| state.scheduler.complete_grant(now, grant));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const WINDOW_BYTES: usize = SCHEDULER_CONFIG.max_window_bytes as usize;

    #[tokio::test]
    async fn freed_window_goes_to_fetches_then_due_pushes_and_other_pushes_take_turns() {
        let (link, now) = (Link::start(None), Instant::now());
        let acquire = |transfer| Box::pin(link.acquire_permit(transfer, WINDOW_BYTES));
        let push = |hours| acquire(Transfer::Push { deadline: now + Duration::from_hours(hours) });
        let first = push(9).await;
        let mut waiting =
            [push(3), push(2), push(0), acquire(Transfer::Fetch), acquire(Transfer::Fetch)];
        assert!(waiting.iter_mut().all(|future| future.now_or_never().is_none()));
        let [late, mut early, due, cancelled, fetch] = waiting;
        drop((first, cancelled));
        for future in [fetch, due, late] {
            assert!(early.as_mut().now_or_never().is_none());
            drop(future.await);
        }
        early.await;
    }

    #[tokio::test]
    async fn mean_delay_counts_only_the_time_for_which_pieces_were_in_flight() {
        let link = Link::start(None);
        let (now, second) = (Instant::now(), Duration::from_secs(1));
        // A piece from the future has no time in flight, however slowly this test runs.
        let [idle_delay, busy_delay] =
            [now + Duration::from_hours(1), now - second].map(|sent_at| {
                link.state.lock().sampled_at -= second;
                link.record_delay(Duration::from_millis(16), sent_at);
                link.get_mean_delay()
            });
        assert!(idle_delay.is_zero() && busy_delay >= Duration::from_millis(1), "{busy_delay:?}");
    }

    #[tokio::test]
    async fn checkpoint_rate_delays_the_next_piece() {
        let (link, started_at) = (Link::start(Some(1_000_000)), Instant::now());
        for _ in 0..3 {
            link.acquire_permit(Transfer::Fetch, 50_000).await;
        }
        assert!(started_at.elapsed() >= Duration::from_millis(100) - CHECKPOINTS.burst_time);
    }
}

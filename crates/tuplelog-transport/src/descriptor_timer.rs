//! A timer that wakes its thread once.
//!
//! The timer wheel of tokio wakes a thread once more for each of its levels that a deadline passes, so twice for
//! a sleep of over 64 ms. That doubles the processor time of a thread that does little else than periodic work.

use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::coop::cooperative;

/// A `timerfd`. Each change of its deadline costs a system call.
#[derive(Debug)]
pub struct DescriptorTimer {
    descriptor: AsyncFd<OwnedFd>,
    /// When `descriptor` expires, unless it has.
    deadline: Option<Instant>,
}

impl DescriptorTimer {
    /// Must be called within a tokio runtime.
    pub fn new() -> io::Result<Self> {
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces it.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, deadline: None })
    }

    /// Returns `Ready` if `deadline` has passed, and otherwise wakes the task of `context` then.
    pub fn poll_deadline(&mut self, context: &mut Context<'_>, deadline: Instant) -> Poll<()> {
        // Setting the timer resets its count of expiries, so it need not be read.
        while let Poll::Ready(Ok(mut readiness)) = self.descriptor.poll_read_ready(context) {
            readiness.clear_ready();
            self.deadline = None;
        }
        let duration = deadline.saturating_duration_since(Instant::now());
        // A zero duration would disarm the timer.
        if duration.is_zero() {
            return Poll::Ready(());
        }
        if self.deadline.replace(deadline) != Some(deadline) {
            let it_value = duration.try_into().expect("an `Instant` fits a `Timespec`");
            let expiry = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &expiry)
                .expect("the descriptor is a timer");
        }
        Poll::Pending
    }

    /// Waits until `deadline`. Cancel-safe.
    ///
    /// Like a sleep of tokio it spends the budget of its task, so a loop over a past `deadline` starves no other task.
    pub async fn sleep_until(&mut self, deadline: Instant) {
        cooperative(poll_fn(|context| self.poll_deadline(context, deadline))).await;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn long_sleep_parks_the_thread_once() {
        let (mut timer, metrics) =
            (DescriptorTimer::new().unwrap(), tokio::runtime::Handle::current().metrics());
        for _ in 0..3 {
            timer.sleep_until(Instant::now() + Duration::from_millis(150)).await;
        }
        assert!(metrics.worker_park_count(0) <= 3, "{}", metrics.worker_park_count(0));
    }

    #[tokio::test]
    async fn loop_over_a_past_deadline_lets_other_tasks_run() {
        let (mut timer, deadline) = (DescriptorTimer::new().unwrap(), Instant::now());
        let other_task = tokio::spawn(async {});
        for _ in 0..1_000 {
            timer.sleep_until(deadline).await;
        }
        assert!(other_task.is_finished());
    }

    #[tokio::test]
    async fn cancelled_sleep_neither_shortens_nor_lengthens_the_next() {
        let mut timer = DescriptorTimer::new().unwrap();
        for cancelled_duration in [Duration::from_millis(1), Duration::from_hours(1)] {
            timer.sleep_until(Instant::now() + cancelled_duration).now_or_never();
            let deadline = Instant::now() + Duration::from_millis(20);
            timer.sleep_until(deadline).await;
            assert!(Instant::now() >= deadline);
        }
    }
}

//! The timer with which a worker waits for its next call.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::plan::Group;

/// A timer for one worker.
pub enum Timer {
    /// The timer wheel of tokio, which makes no system call for a worker among many.
    Wheel,
    /// A timerfd. The wheel wakes its thread twice for most sleeps, and a wakeup of one among
    /// thousands of processes costs a third of a call.
    Descriptor(AsyncFd<OwnedFd>),
}

impl Timer {
    /// Creates the timer of a worker of `group`.
    pub fn new(group: &Group) -> io::Result<Self> {
        if !group.has_process_per_worker() {
            return Ok(Self::Wheel);
        }
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces it.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) };
        Ok(Self::Descriptor(descriptor?))
    }

    /// Waits until `deadline`. It must not be cancelled, or the next sleep may end early.
    pub async fn sleep_until(&self, deadline: Instant) {
        let Self::Descriptor(descriptor) = self else {
            return tokio::time::sleep_until(deadline.into()).await;
        };
        let duration = deadline.saturating_duration_since(Instant::now());
        // A zero duration would disarm the timer.
        if !duration.is_zero() {
            let it_value = duration.try_into().expect("a run is shorter than 2^63 seconds");
            let expiry = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(descriptor, TimerfdTimerFlags::empty(), &expiry)
                .expect("the descriptor is a timer");
            // Setting the timer resets its count of expiries, so it need not be read.
            descriptor.readable().await.expect("the runtime is running").clear_ready();
        }
    }
}

/// Occupies a core until it has given `duration` of processor time. That happens on another thread,
/// because the runtime of this one also sends the checkpoints.
pub async fn consume_processor_time(duration: Duration) {
    let read_thread_time = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        Duration::try_from(time).expect("processor time is not negative")
    };
    let task = tokio::task::spawn_blocking(move || {
        let end = read_thread_time() + duration;
        while read_thread_time() < end {}
    });
    task.await.expect("the loop does not panic");
}

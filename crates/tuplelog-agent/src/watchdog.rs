//! A kernel timer that expires when the agent is dead, stopped or hung.
//!
//! The agent restarts it in each tick, and its shims wait for the same descriptor. So none of them runs
//! while the agent works. Nobody reads the timer, so it stays readable until the next restart.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_gettime, timerfd_settime,
};
use tuplelog_protocol::heartbeat::HEARTBEAT_INTERVAL;

/// It leaves the shims over half of the heartbeat timeout to connect.
const TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);

#[derive(Debug)]
pub(crate) struct Watchdog(pub OwnedFd);

impl Watchdog {
    /// Creates a running timer.
    pub fn start() -> io::Result<Self> {
        let watchdog = Self(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?);
        watchdog.restart();
        Ok(watchdog)
    }

    pub fn restart(&self) {
        self.set_timeout(TIMEOUT);
    }

    /// Makes it expire now. A timeout of zero would stop it instead.
    pub fn expire(&self) {
        self.set_timeout(Duration::from_nanos(1));
    }

    pub fn is_expired(&self) -> bool {
        timerfd_gettime(&self.0).expect("the descriptor is a timer").it_value == Timespec::default()
    }

    fn set_timeout(&self, timeout: Duration) {
        let it_value = timeout.try_into().expect("the timeout is short");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)
            .expect("the descriptor is a timer");
    }
}

impl AsFd for Watchdog {
    /// It is readable while the timer is expired.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

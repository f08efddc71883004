//! A kernel timer that expires when the agent is dead, stopped or hung.
//!
//! The agent restarts it in each tick, and its shims wait for the same descriptor. So none of them runs
//! while the agent works. Nobody reads the timer, so it stays readable until the next restart.
//!
//! The timer repeats after years, so its remaining time tells a shim how long ago it expired.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_gettime, timerfd_settime,
};
use tuplelog_protocol::timing::SUPERVISION;

/// One shim speaks for all until the agent has been silent for this fraction of the lease.
const LATE_LEASE_DIVISOR: u32 = 4;
/// The remaining time of the timer when that period ends.
const OVERDUE_TIME: Duration = Duration::from_hours(10 * 365 * 24);

/// What the watchdog shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AgentState {
    Running,
    /// The machine needs the heartbeats of one shim, so that it is not suspected.
    Late,
    /// Each worker needs those of its own shim, which renew its lease.
    Overdue,
}

#[derive(Debug)]
pub(crate) struct Watchdog(pub OwnedFd);

impl Watchdog {
    /// Creates a running timer.
    pub fn start() -> io::Result<Self> {
        let watchdog = Self(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?);
        watchdog.restart(Duration::ZERO);
        Ok(watchdog)
    }

    pub fn restart(&self, lease: Duration) {
        self.set_timeout(SUPERVISION.watchdog_timeout, compute_late_duration(lease));
    }

    /// Makes a running agent late now, and so overdue in time unless it restarts the timer.
    pub fn make_late(&self, lease: Duration) {
        if self.read_state() == AgentState::Running {
            self.set_timeout(Duration::from_nanos(1), compute_late_duration(lease));
        }
    }

    /// Makes the agent overdue now. A timeout of zero would stop the timer instead.
    pub fn expire(&self) {
        self.set_timeout(Duration::from_nanos(1), Duration::ZERO);
    }

    pub fn read_state(&self) -> AgentState {
        let setting = timerfd_gettime(&self.0).expect("the descriptor is a timer");
        let remaining_time = Duration::try_from(setting.it_value).unwrap_or_default();
        if remaining_time.is_zero() || remaining_time > OVERDUE_TIME {
            AgentState::Late
        } else if remaining_time > SUPERVISION.watchdog_timeout {
            AgentState::Overdue
        } else {
            AgentState::Running
        }
    }

    fn set_timeout(&self, timeout: Duration, late_duration: Duration) {
        let [it_value, it_interval] = [timeout, OVERDUE_TIME + late_duration]
            .map(|duration| Timespec::try_from(duration).expect("both are at most 20 years"));
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &Itimerspec { it_interval, it_value })
            .expect("the descriptor is a timer");
    }
}

fn compute_late_duration(lease: Duration) -> Duration {
    (lease / LATE_LEASE_DIVISOR).saturating_sub(SUPERVISION.watchdog_timeout).min(OVERDUE_TIME)
}

impl AsFd for Watchdog {
    /// It is readable while the timer is expired.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

//! Decides which shims send heartbeats for an agent that does not.
//!
//! An agent is mostly late because its machine lacks processors. If all its shims then started a thread and
//! connections, more agents would be late. So two speak for the machine, until the leases need the others too.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use tuplelog_protocol::ids::AgentId;

use crate::watchdog::{AgentState, Watchdog};

/// With one, a paused shim would make its machine suspected.
const ELECTED_COUNT: usize = 2;

pub(super) struct Election {
    agent: AgentId,
    /// An elected shim has bound an abstract socket name, which the kernel frees when it exits.
    socket: Option<UnixDatagram>,
}

impl Election {
    pub fn new(agent: AgentId) -> Self {
        Self { agent, socket: None }
    }

    /// Returns whether this shim must send heartbeats now. It stays elected until it drops `self`.
    pub fn must_substitute(&mut self, watchdog: &Watchdog) -> bool {
        match watchdog.read_state() {
            AgentState::Running => false,
            AgentState::Overdue => true,
            AgentState::Late if self.socket.is_some() => true,
            AgentState::Late => (0..ELECTED_COUNT).any(|index| match self.bind_name(index) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => false,
                result => {
                    self.socket = result.ok();
                    true
                }
            }),
        }
    }

    fn bind_name(&self, index: usize) -> io::Result<UnixDatagram> {
        let name = format!("tuplelog-substitute-{}-{index}", self.agent);
        UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::time::Duration;

    use super::*;
    use crate::shim::events::wait_until_readable;

    fn wait_for_expiry(watchdog: &Watchdog) {
        while wait_until_readable([watchdog.as_fd()], Duration::MAX) != [true] {}
    }

    #[test]
    fn two_shims_substitute_for_a_late_agent_and_all_for_an_overdue_one() {
        let (watchdog, agent) = (Watchdog::start().unwrap(), AgentId(fastrand::u64(..)));
        let mut shims = Vec::from_iter((0..4).map(|_| Election::new(agent)));
        let list_substitutes = |shims: &mut [Election]| {
            Vec::from_iter(shims.iter_mut().map(|shim| shim.must_substitute(&watchdog)))
        };
        watchdog.restart(Duration::from_hours(1));
        wait_for_expiry(&watchdog);
        for _ in 0..2 {
            assert_eq!(list_substitutes(&mut shims), [true, true, false, false]);
        }

        shims.remove(0);
        // A child that another test has forked holds the socket until its `exec`.
        while !shims[1].must_substitute(&watchdog) {}
        assert_eq!(list_substitutes(&mut shims), [true, true, false]);

        watchdog.expire();
        wait_for_expiry(&watchdog);
        assert_eq!(list_substitutes(&mut shims), [true; 3]);
    }

    #[test]
    fn agent_without_homes_is_late_at_once_and_overdue_despite_its_ticks() {
        let watchdog = Watchdog::start().unwrap();
        watchdog.restart(Duration::from_hours(1));
        watchdog.make_late(Duration::from_hours(1));
        wait_for_expiry(&watchdog);
        assert_eq!(watchdog.read_state(), AgentState::Late);

        watchdog.restart(Duration::from_secs(2));
        while watchdog.read_state() != AgentState::Overdue {
            watchdog.make_late(Duration::from_secs(2));
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn late_agent_becomes_overdue_and_the_watchdog_stays_readable() {
        let watchdog = Watchdog::start().unwrap();
        watchdog.restart(Duration::from_secs(2));
        while watchdog.read_state() != AgentState::Overdue {
            std::thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(wait_until_readable([watchdog.as_fd()], Duration::ZERO), [true]);
    }
}

//! The faults of one host. Each kind applies to servers and to worker machines.

use std::collections::BTreeSet;
use std::fmt;
use std::time::{Duration, Instant};

use fastrand::Rng;
use tuplelog_protocol::verification::LossScope;

use crate::environment::Node;
use crate::scenario::choose;
use crate::supervision::LinkFault;
use crate::worker::SIGKILL;
use crate::world::World;

/// A machine, with everything that runs on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Host {
    Server(usize),
    Machine(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ImpairmentKind {
    /// The probability that a packet from or to the host is lost.
    Loss(f64),
    Delay(Duration),
    /// Full-size packets are dropped.
    SmallMtu,
    /// The bytes per second of the link.
    Throttle(u64),
    /// The fraction of the time for which the programs of the host are stopped.
    Pause(f64),
    /// The links to [`Impairment::cut_hosts`] drop everything.
    CutLinks,
    Isolation,
    Reboot,
    /// The host never returns.
    Destruction,
    /// Each job takes this much longer. Only the disk of a server is on the path of a call.
    SlowDisk(Duration),
    /// A server cannot write, and a worker machine cannot start workers.
    FullDisk,
}

#[derive(Clone)]
pub(crate) struct Impairment {
    pub host: Host,
    pub kind: ImpairmentKind,
    pub cut_hosts: BTreeSet<Host>,
}

impl fmt::Debug for Impairment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} of {:?}", self.kind, self.host)?;
        match Vec::from_iter(&self.cut_hosts)[..] {
            [] => Ok(()),
            [host] => write!(formatter, " to {host:?}"),
            [host, ref others @ ..] => write!(formatter, " to {host:?} and {} more", others.len()),
        }
    }
}

impl Impairment {
    pub fn draw(random: &mut Rng, host: Host, server_count: usize, agent_count: usize) -> Self {
        use ImpairmentKind::*;
        let is_server = matches!(host, Host::Server(_));
        let kinds = [
            Loss(choose(random, [0.03, 0.25, 0.6])),
            Loss(choose(random, [0.25, 0.6])),
            Delay(Duration::from_millis(choose(random, [50, 300]))),
            SmallMtu,
            // About half of what the workload needs.
            Throttle(if is_server { 100 << 10 } else { 10 << 10 }),
            Pause(choose(random, [0.9, 1.0])),
            CutLinks,
            CutLinks,
            Isolation,
            Reboot,
            Destruction,
            FullDisk,
            SlowDisk(Duration::from_millis(choose(random, [200, 1100]))),
        ];
        let kind = kinds[random.usize(..kinds.len() - usize::from(!is_server))];
        let servers = (0..server_count).map(Host::Server).filter(|server| *server != host);
        let machines = (0..agent_count).map(Host::Machine);
        let cut_hosts = match (kind, is_server, random.u8(..3)) {
            (CutLinks, _, 0) => random.choose_multiple(servers, 1),
            (CutLinks, false, 1) => random.choose_multiple(servers, 3),
            (CutLinks, false, _) => random.choose_multiple(servers, server_count * 3 / 5),
            (CutLinks, true, 1) => random.choose_multiple(machines, agent_count / 3),
            (CutLinks, true, _) => machines.collect(),
            _ => Vec::new(),
        };
        Self { host, kind, cut_hosts: cut_hosts.into_iter().collect() }
    }

    pub fn cuts_link(&self, from: Host, to: Host) -> bool {
        let is_cut = |own: Host, other: Host| {
            use ImpairmentKind::{Destruction, Isolation, Reboot};
            own == self.host
                && (matches!(self.kind, Isolation | Reboot | Destruction)
                    || self.cut_hosts.contains(&other))
        };
        from != to && (is_cut(from, to) || is_cut(to, from))
    }

    /// Returns what it does to the links of its host. Every message passes a slow or pausing host.
    pub fn get_link_fault(&self) -> Option<LinkFault> {
        use ImpairmentKind::*;
        match self.kind {
            Loss(_) | Throttle(_) | Isolation | Reboot | Destruction => Some(LinkFault::Silencing),
            SmallMtu | CutLinks => Some(LinkFault::Partial),
            Delay(_) | Pause(_) | SlowDisk(_) | FullDisk => None,
        }
    }

    /// Returns whether the evidence cannot tell the host from one server at the other end of a link.
    pub fn may_implicate_server(&self) -> bool {
        matches!(self.host, Host::Machine(_)) || self.cut_hosts.len() == 1
    }
}

impl World {
    /// Applies what `impairment` does once. It lasts until `end_time`.
    pub(super) fn begin_impairment(&mut self, impairment: Impairment, end_time: Instant) {
        use ImpairmentKind::{Destruction, FullDisk, Reboot};
        tracing::debug!(?impairment, "impairment");
        let environment = &mut self.environment;
        match (impairment.host, impairment.kind) {
            (Host::Server(index), Reboot) => self.servers[index].cut_power(environment),
            (Host::Server(index), Destruction) => {
                let server = &mut self.servers[index];
                server.cut_power(environment);
                server.is_destroyed = true;
                environment.losses.insert(server.disk.store, LossScope::Store);
            }
            (Host::Server(index), FullDisk) => self.servers[index].fill_disk(),
            (Host::Machine(index), Reboot) => {
                self.machines[index].cut_power(environment, &mut self.job, end_time);
            }
            (Host::Machine(index), Destruction) => {
                let never = end_time + Duration::from_secs(1 << 20);
                self.machines[index].cut_power(environment, &mut self.job, never);
                self.machines[index].wipe_disk(environment);
            }
            (Host::Machine(index), FullDisk) => {
                self.machines[index].broken_until = end_time;
                for node in self.machines[index].list_nodes() {
                    if let Node::Worker(execution) = node {
                        self.job.end_execution(environment, execution, SIGKILL);
                    }
                }
            }
            _ => {}
        }
        environment.get_hardware().impairments.push(impairment);
    }

    /// Stops the programs of the paused hosts for their share of the next `period`.
    pub(super) fn pause_hosts(&mut self, period: Duration) {
        let now = self.environment.now;
        for impairment in &self.environment.get_hardware().impairments {
            let ImpairmentKind::Pause(fraction) = impairment.kind else { continue };
            let nodes = match impairment.host {
                Host::Server(index) => vec![Node::Server(index)],
                Host::Machine(index) => self.machines[index].list_nodes().collect(),
            };
            // A host that never runs must not get the events at the end of the period.
            let duration = if fraction == 1.0 { 2 * period } else { period.mul_f64(fraction) };
            self.faults.paused_until.extend(nodes.into_iter().map(|node| (node, now + duration)));
        }
    }

    /// Ends every impairment that can end.
    pub(super) fn end_impairments(&mut self) {
        let impairments = &mut self.environment.get_hardware().impairments;
        impairments.retain(|impairment| impairment.kind == ImpairmentKind::Destruction);
        self.restore_disk_capacity();
        for server in self.servers.iter().filter(|server| !server.is_running()) {
            server.schedule_start(&mut self.environment, Duration::from_millis(100));
        }
    }
}

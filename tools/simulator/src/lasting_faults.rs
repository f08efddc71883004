//! Faults of one machine that nobody repairs. The job must make progress, and finish, while one lasts.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use fastrand::Rng;
use tuplelog_protocol::cluster::Member;

use crate::disk_faults::SETTLING_TIME;
use crate::environment::Node;
use crate::supervision::LinkFault;
use crate::worker::SIGKILL;
use crate::world::World;
use crate::{Violation, ensure};

/// The longest time in which no process may complete a new call.
pub(crate) const MAX_STALL_DURATION: Duration = Duration::from_secs(60);
const MAX_RUN_DURATION: Duration = Duration::from_hours(24);
const STUTTER_PERIOD: Duration = Duration::from_millis(500);
const STUTTER_DURATION: Duration = Duration::from_millis(450);
const SLOW_LINK_DELAY: Duration = Duration::from_millis(50);
/// The minimum of Linux, plus the round trip of the slow link.
const TCP_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(300);
const SLOW_LINK_LOSS_PROBABILITY: f64 = 0.03;
const SLOW_DISK_DELAY: Duration = Duration::from_millis(1100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LastingFaultKind {
    FrozenServer,
    StutteringServer,
    IsolatedServer,
    SlowNetwork,
    SlowDisk,
    HungDisk,
    FullDisk,
    /// Between one server and the next, in one direction.
    BrokenPeerLink,
    /// Its peers reach the server, and no worker or agent does.
    UnreachableServer,
    /// Between one worker machine and one server.
    BrokenMachineLink,
    /// The agent of the workers is not cut off.
    IsolatedWorkers,
    IsolatedMachine,
    /// For longer than two leases. Its workers continue, and none may be replaced.
    DeadAgent,
    /// This one never returns.
    RemovedAgent,
    FrozenAgent,
    /// Its shims are cut off too. Its workers have another network.
    IsolatedAgent,
    LostMachine,
}

impl LastingFaultKind {
    pub const OF_SERVERS: [Self; 8] = [
        Self::FrozenServer,
        Self::StutteringServer,
        Self::IsolatedServer,
        Self::SlowNetwork,
        Self::SlowDisk,
        Self::FullDisk,
        Self::BrokenPeerLink,
        Self::UnreachableServer,
    ];
    pub const OF_MACHINES: [Self; 3] =
        [Self::BrokenMachineLink, Self::IsolatedWorkers, Self::IsolatedMachine];
    /// Each is followed by [`World::inject_second_fault`].
    pub const OF_SUPERVISION: [Self; 4] =
        [Self::RemovedAgent, Self::FrozenAgent, Self::IsolatedAgent, Self::LostMachine];

    fn get_name(self) -> &'static str {
        match self {
            Self::FrozenServer => "lasting fault: server frozen",
            Self::StutteringServer => "lasting fault: server stopped 90% of the time",
            Self::IsolatedServer => "lasting fault: server cut off",
            Self::SlowNetwork => "lasting fault: server with delay and loss",
            Self::SlowDisk => "lasting fault: slow disk",
            Self::HungDisk => "lasting fault: hung disk",
            Self::FullDisk => "lasting fault: full disk",
            Self::BrokenPeerLink => "lasting fault: link between two servers",
            Self::UnreachableServer => "lasting fault: server unreachable for workers",
            Self::BrokenMachineLink => "lasting fault: link between a machine and a server",
            Self::IsolatedWorkers => "lasting fault: workers cut off without their agent",
            Self::IsolatedMachine => "lasting fault: worker machine cut off",
            Self::DeadAgent => "lasting fault: agent dead without its workers",
            Self::RemovedAgent => "lasting fault: agent removed without its workers",
            Self::FrozenAgent => "lasting fault: agent frozen without its workers",
            Self::IsolatedAgent => "lasting fault: agent and shims cut off without their workers",
            Self::LostMachine => "lasting fault: worker machine lost",
        }
    }
}

/// The fault in effect. Its kind says whether it hits the server, the machine or both.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LastingFault {
    kind: LastingFaultKind,
    server: Node,
    peer: Node,
    machine_index: Option<usize>,
}

impl LastingFault {
    /// `worker_machines` has the machine of each execution.
    pub fn cuts_link(
        &self,
        from: Node,
        to: Node,
        worker_machines: &BTreeMap<usize, usize>,
    ) -> bool {
        let has_end = |is_selected: &dyn Fn(Node) -> bool| is_selected(from) || is_selected(to);
        let has_server = has_end(&|node| node == self.server);
        let has_agent = has_end(&|node| Some(node) == self.machine_index.map(Node::Agent));
        let has_worker = has_end(
            &|node| matches!(node, Node::Worker(index) if worker_machines.get(&index) == self.machine_index.as_ref()),
        );
        // The operator and the submitter observe the run, and keep all their links.
        let has_observer = has_end(&|node| matches!(node, Node::Operator | Node::Submitter));
        match self.kind {
            LastingFaultKind::IsolatedServer => has_server && !has_observer,
            LastingFaultKind::BrokenPeerLink => (from, to) == (self.server, self.peer),
            LastingFaultKind::UnreachableServer => {
                has_server && has_end(&|node| matches!(node, Node::Worker(_) | Node::Agent(_)))
            }
            LastingFaultKind::BrokenMachineLink => has_server && (has_agent || has_worker),
            LastingFaultKind::IsolatedWorkers => has_worker,
            LastingFaultKind::IsolatedMachine => has_agent || has_worker,
            _ => false,
        }
    }

    /// Returns whether `node` is an agent or a shim without any link.
    pub fn isolates_node(&self, node: Node) -> bool {
        self.kind == LastingFaultKind::IsolatedAgent
            && matches!(node, Node::Agent(index) | Node::Shim(index, _) if Some(index) == self.machine_index)
    }

    fn is_slow_link(&self, from: Node, to: Node) -> bool {
        self.kind == LastingFaultKind::SlowNetwork && (from == self.server) != (to == self.server)
    }

    /// Returns whether one packet is lost.
    pub fn draw_packet_loss(&self, from: Node, to: Node, random: &mut Rng) -> bool {
        self.is_slow_link(from, to) && random.f64() < SLOW_LINK_LOSS_PROBABILITY
    }

    /// Returns the additional delay of a message. TCP repeats a lost packet, with a doubling timeout.
    pub fn draw_link_delay(&self, from: Node, to: Node, random: &mut Rng) -> Duration {
        let mut delay = if self.is_slow_link(from, to) { SLOW_LINK_DELAY } else { Duration::ZERO };
        let mut timeout = TCP_RETRANSMISSION_TIMEOUT;
        while self.draw_packet_loss(from, to, random) {
            delay += timeout;
            timeout *= 2;
        }
        delay
    }

    /// Returns the additional duration of a disk job of `server`.
    pub fn get_disk_delay(&self, server: Node) -> Duration {
        let is_slow = self.kind == LastingFaultKind::SlowDisk && server == self.server;
        if is_slow { SLOW_DISK_DELAY } else { Duration::ZERO }
    }

    /// Returns what the fault does to the links of a worker machine.
    pub fn get_link_fault(&self, machine_index: usize) -> Option<LinkFault> {
        match self.kind {
            _ if self.machine_index != Some(machine_index) => None,
            LastingFaultKind::IsolatedMachine => Some(LinkFault::Silencing),
            LastingFaultKind::BrokenMachineLink | LastingFaultKind::IsolatedWorkers => {
                Some(LinkFault::Partial)
            }
            _ => None,
        }
    }
}

impl World {
    /// Runs the rest of the job under a fault of `kind`, once the cluster has no other fault.
    pub fn run_under_lasting_fault(&mut self, kind: LastingFaultKind) -> Result<(), Violation> {
        let healed_at = self.environment.now;
        self.run_until_clear(|world| world.find_earlier_fault(healed_at))?;
        if self.describe_running_job().is_none() {
            return Ok(());
        }
        let fault = self.inject_lasting_fault(kind);
        let mut progress = (self.job.count_completed_calls(), self.environment.now);
        let mut second_fault_at = LastingFaultKind::OF_SUPERVISION.contains(&kind).then(|| {
            let lease = self.environment.scenario.settings.lease;
            self.environment.now + lease.mul_f64(1.5 * self.environment.random.f64())
        });
        while let Some(job) = self.describe_running_job() {
            let (call_count, now) = (self.job.count_completed_calls(), self.environment.now);
            if call_count > progress.0 {
                progress = (call_count, now);
            }
            ensure!(now - progress.1 <= MAX_STALL_DURATION, "stalled under {fault:?}: {job}");
            let pause_duration = match kind {
                LastingFaultKind::FrozenServer => 2 * STUTTER_PERIOD,
                LastingFaultKind::StutteringServer => STUTTER_DURATION,
                _ => Duration::ZERO,
            };
            self.faults.paused_until.insert(fault.server, now + pause_duration);
            if let (LastingFaultKind::HungDisk, Node::Server(index)) = (kind, fault.server) {
                self.servers[index].disk_stalled_until = now + 2 * STUTTER_PERIOD;
            }
            if let (LastingFaultKind::FrozenAgent, Some(index)) = (kind, fault.machine_index) {
                self.faults.paused_until.insert(Node::Agent(index), now + 2 * STUTTER_PERIOD);
            }
            if second_fault_at.take_if(|time| *time <= now).is_some() {
                self.inject_second_fault(fault);
            }
            self.run_for(STUTTER_PERIOD)?;
        }
        if LastingFaultKind::OF_SUPERVISION.contains(&kind) {
            self.machines.iter_mut().for_each(|machine| machine.allow_start(&mut self.environment));
        }
        self.environment.lasting_fault = None;
        self.heal_faults();
        Ok(())
    }

    fn find_earlier_fault(&self, healed_at: Instant) -> Option<String> {
        let now = self.environment.now;
        let is_running = |_, member: Member| self.find_running_server(member.store).is_some();
        let settled_at = self.faults.data_lost_at.map_or(healed_at, |_| healed_at + SETTLING_TIME);
        let is_healthy = self.operator.is_fully_replicated(settled_at, is_running)
            // The status can predate a reboot, after which a server needs all its peers.
            && !self.servers.iter().any(|server| server.is_verifying())
            && self.faults.paused_until.values().all(|time| *time <= now)
            && self.machines.iter().all(|machine| machine.has_registered_agent());
        (!is_healthy).then(|| format!("the cluster did not recover: {:#?}", self.operator.status))
    }

    fn inject_lasting_fault(&mut self, kind: LastingFaultKind) -> LastingFault {
        let random = &mut self.environment.random;
        let index = random.usize(..self.servers.len());
        let fault = LastingFault {
            kind,
            server: Node::Server(index),
            peer: Node::Server((index + 1) % self.servers.len()),
            machine_index: random.choice(0..self.machines.len()),
        };
        if kind == LastingFaultKind::FullDisk {
            self.servers[index].fill_disk();
        }
        if let (LastingFaultKind::DeadAgent, Some(index)) = (kind, fault.machine_index) {
            let restart_at = self.environment.now + 3 * self.environment.scenario.settings.lease;
            self.machines[index].kill_agent(&mut self.environment, restart_at);
        }
        let (environment, never) = (&mut self.environment, self.started_at + MAX_RUN_DURATION);
        match (kind, fault.machine_index.map(|index| &mut self.machines[index])) {
            (LastingFaultKind::RemovedAgent, Some(machine)) => {
                _ = machine.kill_agent(environment, never)
            }
            (LastingFaultKind::LostMachine, Some(machine)) => {
                _ = machine.cut_power(environment, &mut self.job, never)
            }
            _ => {}
        }
        tracing::debug!(?fault, "lasting fault");
        self.environment.increment_count(kind.get_name());
        *self.environment.lasting_fault.insert(fault)
    }

    /// Kills a worker on the machine of `fault`, or ends another agent or machine for good. That one has a standby, if any has.
    fn inject_second_fault(&mut self, fault: LastingFault) {
        let (environment, never) = (&mut self.environment, self.started_at + MAX_RUN_DURATION);
        let is_selected =
            |index: &usize| environment.worker_machines.get(index) == fault.machine_index.as_ref();
        let execution = self.job.list_executions().into_iter().find(is_selected);
        let state = self.servers.iter().find_map(|server| server.read_control_state());
        let has_standby = |agent| {
            let row = state.as_ref().and_then(|state| state.agents().get(&agent));
            row.is_some_and(|row| row.standbys().next().is_some())
        };
        let others = self
            .machines
            .iter_mut()
            .enumerate()
            .filter(|(index, _)| Some(*index) != fault.machine_index);
        let (_, machine) = others
            .max_by_key(|(_, machine)| has_standby(machine.agent_id))
            .expect("there are five");
        let name = match (environment.random.u8(..4), execution) {
            (0 | 1, Some(execution)) => {
                self.job.end_execution(environment, execution, SIGKILL);
                "second fault: worker killed"
            }
            (0 | 2, _) => {
                machine.kill_agent(environment, never);
                "second fault: another agent removed"
            }
            _ => {
                machine.cut_power(environment, &mut self.job, never);
                "second fault: another machine lost"
            }
        };
        tracing::debug!(name);
        environment.increment_count(name);
    }
}

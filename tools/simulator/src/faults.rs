//! The faults.
//!
//! Crashes, pauses, partitions and I/O errors come in any number and combination. The faults that
//! destroy synced data are in [`crate::disk_faults`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::control::ServerChange;
use tuplelog_storage::fs::{Fault, MemoryFileSystem};

use crate::Violation;
use crate::disk_faults::Backup;
use crate::environment::Node;
use crate::scenario::choose;
use crate::server::Server;
use crate::worker::SIGKILL;
use crate::world::World;

const MAX_SERVER_COUNT: usize = 7;
const MAX_MACHINE_FAULT_DURATION: Duration = Duration::from_secs(40);
const MIN_RUNNING_TIME: Duration = Duration::from_secs(2);

macro_rules! define_fault_kinds {
    ($($variant:ident: $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum FaultKind {
            $($variant,)*
        }

        impl FaultKind {
            pub const ALL: [Self; [$($name,)*].len()] = [$(Self::$variant,)*];

            fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => concat!("fault: ", $name),)*
                }
            }
        }
    };
}

define_fault_kinds! {
    KillWorker: "worker killed",
    KillRack: "server and workers killed",
    DuplicateWorker: "worker falsely suspected",
    KillAgent: "agent killed",
    StopAgent: "agent stopped",
    CutMachinePower: "power loss on a worker machine",
    ReplaceMachine: "worker machine replaced",
    BreakMachine: "worker machine cannot start workers",
    IsolateMachine: "worker machine cut off",
    SuspendJob: "job suspended",
    ReplayReadOnly: "read-only replay",
    Pause: "node paused",
    KillServer: "server killed",
    SupersedeServer: "server paused within a disk job, superseded and resumed",
    CutPower: "power loss on one server",
    CutAllPower: "power loss on all servers",
    Partition: "partition",
    CutLinks: "partial or one-way partition",
    ResetConnection: "connection reset",
    FailIo: "I/O error, failed sync or crash within a disk job",
    FillDisk: "disk full",
    WipeDisk: "disk wiped",
    RestoreDisk: "old disk restored",
    RestoreQuorumDisk: "old disk restored while the only other copy is cut off",
    RestoreMachine: "machine rebooted from an old disk while the only other copy is cut off",
    MoveDisk: "rollback marker missing",
    CorruptDisk: "synced byte corrupted",
    DamageUnusedDisk: "disk without replicas damaged, and then offered some",
    DestroyServer: "server lost for good",
    AddServer: "server added",
    DrainServer: "server drained",
    DrainAgent: "agent drained",
    StallDisk: "disk stalled",
    RebootBesideDeadServer: "server rebooted while another is dead",
}

impl FaultKind {
    /// These are enabled by draws of their own, so that a seed keeps the rest of its scenario.
    pub const SEPARATELY_DRAWN: [Self; 3] =
        [Self::DrainAgent, Self::StallDisk, Self::RebootBesideDeadServer];
}

/// What the faults so far have left to undo or to wait for.
#[derive(Default)]
pub(crate) struct FaultState {
    pub paused_until: BTreeMap<Node, Instant>,
    pub network_heals_at: Option<Instant>,
    disks_empty_at: Option<Instant>,
    pub data_lost_at: Option<Instant>,
    pub has_rebooted_beside_dead_server: bool,
    pub backups: BTreeMap<usize, Backup>,
}

impl World {
    /// Undoes the faults whose time is over, and injects one more.
    pub fn inject_fault(&mut self) -> Result<(), Violation> {
        let now = self.environment.now;
        if self.faults.network_heals_at.take_if(|time| *time <= now).is_some() {
            self.environment.cut_links.clear();
        }
        if self.faults.disks_empty_at.take_if(|time| *time <= now).is_some() {
            self.restore_disk_capacity();
        }
        if self.environment.scenario.uses_standbys
            && self.environment.get_muted_machine().is_none()
            && self.environment.random.bool()
        {
            self.mute_machine();
            return Ok(());
        }
        let random = &mut self.environment.random;
        let Some(&kind) = random.choice(&self.environment.scenario.fault_kinds) else {
            return Ok(());
        };
        let index = random.usize(..self.servers.len());
        let is_applied = match kind {
            FaultKind::RestoreQuorumDisk | FaultKind::RestoreMachine => {
                self.restore_quorum_disk(kind, index)?
            }
            FaultKind::RebootBesideDeadServer => self.reboot_beside_dead_server(index)?,
            _ => self.apply_fault(kind, index).is_some(),
        };
        if is_applied {
            tracing::debug!(?kind, server = index, "fault");
            self.environment.increment_count(kind.get_name());
        }
        Ok(())
    }

    /// Cuts every link of server `index`, and no other.
    pub fn isolate_server(&mut self, index: usize) {
        let server = Node::Server(index);
        let others = self.list_nodes().into_iter().filter(|node| *node != server);
        self.environment.cut_links =
            others.flat_map(|node| [(server, node), (node, server)]).collect();
    }

    /// Ends every fault that can end.
    pub fn heal_faults(&mut self) {
        self.environment.is_faulty = false;
        self.environment.cut_links.clear();
        self.restore_disk_capacity();
        self.servers
            .iter()
            .flat_map(|server| &server.disk.logs)
            .for_each(MemoryFileSystem::clear_fault);
    }

    /// Returns `None` if the fault does not apply now. `index` is the server to hit, if any is.
    fn apply_fault(&mut self, kind: FaultKind, index: usize) -> Option<()> {
        let environment = &mut self.environment;
        let mean_duration =
            Duration::from_millis(choose(&mut environment.random, [100, 1000, 4000]));
        let end_time = environment.now + environment.draw_duration(mean_duration);
        let execution = environment.random.choice(self.job.list_executions());
        let server = &mut self.servers[index];
        match kind {
            FaultKind::KillWorker => self.job.end_execution(environment, execution?, SIGKILL),
            FaultKind::KillRack => {
                for execution in self.job.list_executions() {
                    if environment.random.bool() {
                        self.job.end_execution(environment, execution, SIGKILL);
                    }
                }
                server.cut_power(environment);
                server.schedule_start(environment, mean_duration);
            }
            FaultKind::KillAgent
            | FaultKind::StopAgent
            | FaultKind::CutMachinePower
            | FaultKind::ReplaceMachine
            | FaultKind::BreakMachine
            | FaultKind::IsolateMachine => self.apply_machine_fault(kind)?,
            FaultKind::SuspendJob => {
                // The job gets time to run between two suspensions.
                let submitter = self.submitter.as_mut()?;
                (submitter.resume_at + MIN_RUNNING_TIME <= environment.now).then_some(())?;
                submitter.resume_at = end_time;
            }
            FaultKind::ReplayReadOnly => self.replayer.start_replay(environment, &self.job)?,
            // With agents, a false suspicion takes an expired lease.
            FaultKind::DuplicateWorker if self.submitter.is_some() => return None,
            FaultKind::DuplicateWorker => {
                self.job.duplicate_execution(environment, execution?);
                if environment.random.bool() {
                    self.faults.paused_until.insert(Node::Worker(execution?), end_time);
                }
            }
            FaultKind::Pause => {
                let nodes = self.list_nodes();
                self.faults.paused_until.insert(self.environment.random.choice(nodes)?, end_time);
            }
            FaultKind::KillServer => {
                server.kill(environment, false);
                server.schedule_start(environment, mean_duration);
            }
            FaultKind::SupersedeServer => server.loses_lock_in_next_job = true,
            FaultKind::CutPower => {
                server.cut_power(environment);
                server.schedule_start(environment, mean_duration);
            }
            FaultKind::CutAllPower => {
                for server in &mut self.servers {
                    server.cut_power(environment);
                    server.schedule_start(environment, mean_duration / 4);
                }
            }
            FaultKind::Partition | FaultKind::CutLinks => {
                self.cut_links(kind);
                self.faults.network_heals_at = Some(end_time);
            }
            FaultKind::ResetConnection => server.reset_connection(environment),
            FaultKind::FailIo => {
                let random = &mut environment.random;
                let fault = choose(
                    random,
                    [Fault::Error, Fault::NoSpace, Fault::SyncError, Fault::Halt, Fault::Halt],
                );
                random.choice(&server.disk.logs)?.inject_fault(fault, random.u64(..30));
                server.expects_io_error = true;
            }
            FaultKind::FillDisk => {
                let log = environment.random.choice(&server.disk.logs)?;
                log.set_capacity_bytes(log.get_used_bytes() + environment.random.u64(..64 << 10));
                server.expects_io_error = true;
                self.faults.disks_empty_at = Some(end_time);
            }
            FaultKind::AddServer => {
                let new_index =
                    Some(self.servers.len()).filter(|count| *count < MAX_SERVER_COUNT)?;
                self.servers.push(Server::new(environment, new_index));
            }
            FaultKind::DrainServer => {
                let change =
                    choose(&mut environment.random, [ServerChange::Drain, ServerChange::Activate]);
                self.operator.change_server(environment.now, server.disk.store, change);
            }
            FaultKind::DrainAgent => {
                let index = environment.random.choice(0..self.machines.len())?;
                let duration = environment.draw_duration(environment.scenario.settings.lease);
                let agent = self.machines[index].agent_id;
                self.operator.drain_agent(environment.now, agent, index, duration)?;
            }
            FaultKind::StallDisk => server.disk_stalled_until = end_time,
            FaultKind::RestoreDisk
                if self
                    .faults
                    .backups
                    .get(&index)
                    .is_none_or(|backup| backup.store != server.disk.store) =>
            {
                self.faults.backups.insert(index, Backup::create(&server.disk));
                return None;
            }
            FaultKind::RestoreQuorumDisk
            | FaultKind::RestoreMachine
            | FaultKind::RebootBesideDeadServer => {
                unreachable!("these faults take time")
            }
            FaultKind::DamageUnusedDisk => self.damage_unused_disk()?,
            FaultKind::WipeDisk
            | FaultKind::RestoreDisk
            | FaultKind::MoveDisk
            | FaultKind::CorruptDisk
            | FaultKind::DestroyServer => {
                self.is_data_loss_tolerable(kind).then_some(())?;
                self.damage_disk(kind, index)?;
                self.servers[index].schedule_start(&mut self.environment, mean_duration);
            }
        }
        Some(())
    }

    fn apply_machine_fault(&mut self, kind: FaultKind) -> Option<()> {
        let environment = &mut self.environment;
        let index = environment.random.choice(0..self.machines.len())?;
        let lease_fraction = choose(&mut environment.random, [0.01, 0.2, 1.5]);
        let mean_duration = environment.scenario.settings.lease.mul_f64(lease_fraction);
        let end_time = environment.now
            + environment.draw_duration(mean_duration).min(MAX_MACHINE_FAULT_DURATION);
        let machine = &mut self.machines[index];
        match kind {
            FaultKind::KillAgent => machine.kill_agent(environment, end_time)?,
            FaultKind::StopAgent => machine.stop_agent(environment, end_time)?,
            FaultKind::CutMachinePower => {
                machine.cut_power(environment, &mut self.job, end_time)?
            }
            FaultKind::ReplaceMachine => {
                machine.cut_power(environment, &mut self.job, end_time)?;
                machine.wipe_disk(environment);
                self.job.record_wipe(index);
            }
            FaultKind::BreakMachine => machine.broken_until = end_time,
            FaultKind::IsolateMachine => {
                for node in machine.list_nodes() {
                    for server in (0..self.servers.len()).map(Node::Server) {
                        environment.cut_links.extend([(node, server), (server, node)]);
                    }
                }
                self.faults.network_heals_at = Some(end_time);
            }
            _ => unreachable!("{kind:?} is not a fault of a worker machine"),
        }
        Some(())
    }

    fn list_nodes(&self) -> Vec<Node> {
        let agents = (0..self.machines.len()).map(Node::Agent);
        let workers = self.job.list_executions().into_iter().map(Node::Worker);
        (0..self.servers.len()).map(Node::Server).chain(workers).chain(agents).collect()
    }

    fn cut_links(&mut self, kind: FaultKind) {
        let nodes = self.list_nodes();
        let random = &mut self.environment.random;
        let sides: Vec<_> = nodes.iter().map(|&node| (node, random.u8(..3) == 0)).collect();
        self.environment.cut_links.clear();
        for (from, from_side) in &sides {
            for (to, to_side) in &sides {
                let is_cut = if kind == FaultKind::Partition {
                    from_side != to_side
                } else {
                    from != to && random.u8(..4) == 0
                };
                if is_cut {
                    self.environment.cut_links.insert((*from, *to));
                }
            }
        }
    }

    pub fn restore_disk_capacity(&self) {
        self.servers
            .iter()
            .flat_map(|server| &server.disk.logs)
            .for_each(|log| log.set_capacity_bytes(1 << 40));
    }
}

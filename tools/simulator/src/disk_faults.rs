//! The faults that destroy synced data or its rollback marker.
//!
//! The promises cover the loss of a minority of each shard. So such a fault waits until the status
//! shows full redundancy, on replicas that no earlier fault has hit.

use std::time::Duration;

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::control::ServerChange;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::verification::{LossDeclaration, LossScope, VerificationReport};
use tuplelog_storage::fs::MemoryFileSystem;

use crate::Violation;
use crate::disk::{DamageKind, Disk};
use crate::environment::{Environment, Node};
use crate::faults::FaultKind;
use crate::server::Server;
use crate::world::World;

/// Longer than any delayed message, so that a status cannot predate the last loss of data.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(4);
/// The operator reacts to one in this many reports of a blocked log, which come every 100 ms.
const REPORTS_PER_DECLARATION: u32 = 30;

/// Returns what an operator who knows `environment.losses` declares about `report`. An old disk is
/// never among the losses, so the cluster has to recover from that by itself.
pub(crate) fn select_declarations(
    environment: &mut Environment,
    report: &VerificationReport,
) -> Vec<LossDeclaration> {
    let declarations: Vec<_> = (environment.losses.iter())
        .map(|(&store, &scope)| LossDeclaration { store, scope, accepts_data_loss: true })
        .filter(|loss| report.unverified_replicas.iter().any(|replica| loss.applies_to(replica)))
        .collect();
    if declarations.is_empty() || environment.random.u32(..REPORTS_PER_DECLARATION) > 0 {
        return Vec::new();
    }
    environment.increment_count("loss declared to a blocked server");
    declarations
}

/// A copy of everything on the disk of a store.
pub(crate) struct Backup {
    pub store: StoreId,
    logs: Vec<MemoryFileSystem>,
}

impl Backup {
    pub fn create(disk: &Disk) -> Self {
        Self {
            store: disk.store,
            logs: disk.logs.iter().map(MemoryFileSystem::deep_copy).collect(),
        }
    }
}

impl World {
    /// Makes the vote of an old disk decisive, which independent faults almost never do. Server
    /// `index` commits with one peer while another is cut off. It then forgets those commits, and
    /// the two peers swap sides. Returns whether the fault applies now.
    pub fn restore_quorum_disk(
        &mut self,
        kind: FaultKind,
        index: usize,
    ) -> Result<bool, Violation> {
        let mut peers: Vec<_> = (0..self.servers.len()).filter(|peer| *peer != index).collect();
        self.environment.random.shuffle(&mut peers);
        let [lagging_peer, current_peer, ..] = peers[..] else { return Ok(false) };
        if !self.is_data_loss_tolerable(kind) {
            return Ok(false);
        }
        self.faults.backups.insert(index, Backup::create(&self.servers[index].disk));
        self.isolate_server(lagging_peer);
        self.run_for(Duration::from_secs(2))?;
        let is_machine = kind == FaultKind::RestoreMachine;
        self.damage_disk(if is_machine { kind } else { FaultKind::RestoreDisk }, index);
        self.isolate_server(current_peer);
        let is_outage = is_machine && self.environment.random.bool();
        for (_, server) in
            (0..).zip(&mut self.servers).filter(|(own, _)| is_outage || *own == index)
        {
            if is_machine {
                server.cut_power(&mut self.environment);
            }
            server.schedule_start(&mut self.environment, Duration::from_millis(100));
        }
        self.faults.network_heals_at = Some(self.environment.now + Duration::from_secs(4));
        Ok(true)
    }

    /// Kills one server, and reboots server `index` once the dead one is excluded. That must be verified
    /// without the dead one. In half of the runs those two first form majorities without the others, and
    /// `index` then returns with a disk from before that. Returns whether the fault applies now.
    pub fn reboot_beside_dead_server(&mut self, index: usize) -> Result<bool, Violation> {
        let kind = FaultKind::RebootBesideDeadServer;
        // It takes a large part of the fault phase.
        if !self.is_data_loss_tolerable(kind)
            || std::mem::replace(&mut self.faults.has_rebooted_beside_dead_server, true)
        {
            return Ok(false);
        }
        self.heal_faults();
        self.run_for(SETTLING_TIME)?;
        let now = self.environment.now;
        let is_ready = |server: &Server| {
            server.is_running() && !server.is_verifying() && server.disk_stalled_until <= now
        };
        let is_applied = self.is_data_loss_tolerable(kind)
            && self.servers.iter().all(is_ready)
            && self.faults.paused_until.values().all(|time| *time <= now)
            && self.operator.status.iter().flat_map(|(status, _)| &status.shards).all(|shard| {
                [3, 5].contains(&shard.placement.members.len())
                    && shard.voters.len() == shard.placement.members.len()
            });
        if is_applied {
            let offset = self.environment.random.usize(1..self.servers.len());
            self.run_reboot(index, (index + offset) % self.servers.len())?;
        }
        self.environment.is_faulty = true;
        Ok(is_applied)
    }

    fn run_reboot(&mut self, index: usize, dead: usize) -> Result<(), Violation> {
        let delay = Duration::from_millis(100);
        self.servers[dead].kill(&mut self.environment, true);
        self.run_for(Duration::from_secs(5))?;
        if self.environment.random.bool() {
            self.servers[index].cut_power(&mut self.environment);
            self.servers[index].schedule_start(&mut self.environment, delay);
            self.run_for(Duration::from_secs(2))?;
            self.run_until_clear(|world| {
                let problem = format!("server {index} is not verified while server {dead} is dead");
                world.servers[index].is_verifying().then_some(problem)
            })?;
            self.environment.increment_count("reboot verified beside a dead server");
        } else {
            let others = (0..self.servers.len()).filter(|other| ![index, dead].contains(other));
            let links = others.flat_map(|other| [(other, index), (other, dead)]);
            self.environment.cut_links = (links.flat_map(|(from, to)| [(from, to), (to, from)]))
                .map(|(from, to)| (Node::Server(from), Node::Server(to)))
                .collect();
            self.faults.backups.insert(index, Backup::create(&self.servers[index].disk));
            self.servers[dead].schedule_start(&mut self.environment, delay);
            self.run_for(Duration::from_secs(4))?;
            self.damage_disk(FaultKind::RestoreMachine, index);
            self.servers[dead].kill(&mut self.environment, true);
            self.environment.cut_links.clear();
            self.servers[index].cut_power(&mut self.environment);
            self.servers[index].schedule_start(&mut self.environment, delay);
            self.run_for(Duration::from_secs(4))?;
        }
        self.servers[dead].schedule_start(&mut self.environment, delay);
        Ok(())
    }

    /// Damages a server that holds no replica, so that nothing may find the damage before it gets some.
    pub fn damage_unused_disk(&mut self) -> Option<()> {
        self.is_data_loss_tolerable(FaultKind::DamageUnusedDisk).then_some(())?;
        let is_unused =
            |server: &Server| server.is_running() && !self.operator.has_replicas(server.disk.store);
        let index = self.servers.iter().position(is_unused)?;
        let store = self.servers[index].disk.store;
        let has_backup = self.faults.backups.get(&index).is_some_and(|own| own.store == store);
        let kind = if has_backup { FaultKind::RestoreDisk } else { FaultKind::CorruptDisk };
        self.damage_disk(kind, index)?;
        self.servers[index].schedule_start(&mut self.environment, Duration::from_millis(100));
        self.operator.change_server(self.environment.now, store, ServerChange::Activate);
        Some(())
    }

    pub fn is_data_loss_tolerable(&self, kind: FaultKind) -> bool {
        let replica_count = self.environment.scenario.settings.replica_count as usize;
        let remaining_count = self.servers.iter().filter(|server| !server.is_destroyed).count();
        // The control shard has 5 replicas from 5 servers on.
        let min_server_count = if self.servers.len() >= 5 { 5 } else { replica_count };
        let settled_at =
            self.faults.data_lost_at.map_or(self.started_at, |time| time + SETTLING_TIME);
        let Some((_, status_requested_at)) = self.operator.status else { return false };
        let is_intact = |shard: ShardId, member: Member| {
            self.find_running_server(member.store).is_some_and(|server| {
                let log_index = server.layout.get_index(shard);
                server.disk.is_replica_intact(
                    log_index,
                    member.replica,
                    status_requested_at - SETTLING_TIME,
                )
            })
        };
        replica_count > 1
            && self.operator.is_fully_replicated(settled_at, is_intact)
            && (kind != FaultKind::DestroyServer || remaining_count > min_server_count)
    }

    pub fn find_running_server(&self, store: StoreId) -> Option<&Server> {
        self.servers.iter().find(|server| server.disk.store == store && server.is_running())
    }

    pub fn damage_disk(&mut self, kind: FaultKind, index: usize) -> Option<()> {
        if self
            .servers
            .iter()
            .any(|server| server.disk.has_unnoticed_damage() && server.is_running())
        {
            self.environment.increment_count("data destroyed beside a disk with unnoticed damage");
        }
        let (environment, server) = (&mut self.environment, &mut self.servers[index]);
        self.faults.data_lost_at = Some(environment.now);
        if kind != FaultKind::CorruptDisk || environment.random.bool() {
            server.kill(environment, false);
        }
        server.kill_superseded();
        let disk = &mut server.disk;
        if matches!(kind, FaultKind::WipeDisk | FaultKind::DestroyServer) {
            environment.losses.insert(disk.store, LossScope::Store);
        } else if kind == FaultKind::CorruptDisk {
            environment.losses.entry(disk.store).or_insert(LossScope::DamagedReplicas);
        }
        match kind {
            FaultKind::WipeDisk => *disk = Disk::format(environment, server.layout),
            FaultKind::RestoreDisk | FaultKind::RestoreMachine => {
                let is_moved = environment.random.bool();
                for (log, backup) in disk.logs.iter().zip(self.faults.backups.remove(&index)?.logs)
                {
                    log.clear_fault();
                    log.restore_files(&backup);
                    if is_moved {
                        log.remove_rollback_marker();
                    }
                }
            }
            FaultKind::MoveDisk => {
                disk.logs.iter().for_each(MemoryFileSystem::remove_rollback_marker)
            }
            FaultKind::CorruptDisk => {
                let log_index = environment.random.usize(..disk.logs.len());
                if disk.logs[log_index].corrupt_random_byte() {
                    disk.record_damage(log_index, DamageKind::Corruption);
                }
            }
            _ => server.is_destroyed = true,
        }
        if matches!(kind, FaultKind::RestoreDisk | FaultKind::RestoreMachine) {
            disk.is_old = true;
            (0..disk.logs.len())
                .for_each(|log_index| disk.record_damage(log_index, DamageKind::OldCopy));
        }
        Some(())
    }
}

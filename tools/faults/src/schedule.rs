//! The seeded schedule: rounds of faults that overlap and are healed together.

use std::time::Duration;

use clap::ValueEnum;

use crate::impairments::Impairment;

/// A change to a cluster that is fully replicated and has no other fault. One can destroy the data
/// of one server, which the promises allow.
#[derive(Clone, Copy, Debug)]
pub enum ExclusiveFault {
    WipeDisk,
    RestoreOldCopy,
    /// As if the old copy were started on another machine.
    RestoreOldCopyWithoutRollbackMarker,
    /// Restores an old copy of one of the two servers that alone have the newest entries.
    RestoreQuorumDisk,
    CorruptBytes,
    /// The server keeps running until the end of the round.
    CorruptRunningServer,
    /// Damages three servers, but only one replica of each shard.
    CorruptDifferentLogs,
    /// A killed server is declared lost, and returns after its replicas have been rebuilt.
    DeclareServerLost,
    /// Every server is killed, and loses its rollback markers.
    RebootAllServers,
    /// Drains an agent until the end of the round, so that other faults hit its handovers.
    DrainAgent,
    /// Declares a running machine dead, which must be refused.
    DeclareRunningMachineDead,
    AddServer,
    /// Drains a server, or activates the one that is drained.
    ToggleDrain,
}

/// A fault that destroys no data, so that any number may overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    KillWorkers,
    KillAgent,
    KillServer,
    KillControlLeader,
    KillRack,
    KillAllServers,
    /// Drops the packets of a server and then kills it, so that no connection is reset.
    KillServerSilently,
    /// The same for an agent and its workers.
    KillMachineSilently,
    /// Kills an agent and its workers, and declares that, which ends their leases.
    KillMachineWithProof,
    PauseWorker,
    PauseAgent,
    PauseServer,
    /// Splits the servers in two. Clients reach both sides.
    PartitionServers,
    /// No server reaches another, and clients reach all.
    IsolateAllServers,
    /// Cuts one link between two servers.
    CutServerLink,
    /// Drops what one server sends, or what it receives.
    CutServerOneWay,
    /// Cuts an agent and its workers off from every server.
    IsolateMachine,
    /// Cuts an agent and its workers off from one server.
    CutMachineLink,
    /// Cuts every agent and worker off from one server, which its peers still reach.
    CutClientLinks,
    /// Drops the packets of over 1,500 bytes to one server.
    DropLargePackets,
    /// Drops a fifth of the packets to one server, which makes it slow.
    DropRandomPackets,
    /// Drops the UDP packets of one worker machine, whose TCP connections work.
    DropDatagrams,
}

/// The only fault of a cluster, for longer than a job may stall.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum PersistentFault {
    /// Cuts an agent and its workers off from one server.
    CutMachineLink,
    /// Cuts one server off from every agent and worker, but not from its peers.
    CutClientsFromServer,
    CutWorkersButNotAgent,
    /// One server drops packets of more than 1,500 bytes.
    DropLargePackets,
    /// One worker machine loses its UDP packets, which is no cause to replace a worker.
    DropDatagrams,
    /// One server loses 3% of its packets.
    LosePackets,
    /// One server is stopped for 450 ms of every 500.
    StutterServer,
    FillServerDisk,
    /// One server dies, and 10 s later one or all of the others reboot.
    RebootBesideDeadServer,
    /// Each sync of one server takes 300 ms longer.
    SlowDisk,
    /// No sync of one server returns.
    HangDisk,
    /// Every worker on one machine fails when it starts.
    FailCommandOnMachine,
    HangWorker,
    /// A producer beside the workload fills the quota of every server.
    SlowConsumer,
    /// One server has loss, a small MTU, a throttled link, pauses or some cut links.
    ImpairServer,
    /// The same for a worker machine.
    ImpairMachine,
    /// The same for two machines of either kind.
    ImpairTwo,
}

/// A fault that affects the recovery of the processes of one machine, which is then killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RecoveryFault {
    /// Every other agent restarts, and so loses its peer checkpoints.
    LoseHolders,
    /// The machine cannot reach the other agents, so their copies become stale.
    CutOffHolders,
    /// The other agents have no memory for most checkpoints.
    FillHolders,
    /// The newest copy of each process has an inverted byte.
    CorruptCopies,
    /// Standbys are killed during their promotion. This needs --standby.
    CrashDuringPromotion,
    /// The coupled job is resumed with a changed program, and then with the original one.
    ChangeProgram,
    /// The machine is drained first, which must end within the limit on delays.
    DrainMachine,
    /// A server is removed, and returns with its old data. Stores that were wiped are removed for good.
    RemoveServer,
}

/// The number of other rounds before each round with a recovery fault.
const ROUNDS_PER_RECOVERY_ROUND: u32 = 12;
/// The number of ordinary rounds before each round with a persistent fault.
const ROUNDS_PER_PERSISTENT_ROUND: u32 = 15;

const EXCLUSIVE_FAULTS: &[ExclusiveFault] = {
    use ExclusiveFault::*;
    &[
        WipeDisk,
        RestoreOldCopy,
        RestoreOldCopyWithoutRollbackMarker,
        RestoreQuorumDisk,
        CorruptBytes,
        CorruptRunningServer,
        CorruptDifferentLogs,
        DeclareServerLost,
        RebootAllServers,
        DrainAgent,
        DeclareRunningMachineDead,
        AddServer,
        ToggleDrain,
    ]
};

const FAULTS: &[Fault] = {
    use Fault::*;
    &[
        KillWorkers,
        KillWorkers,
        KillWorkers,
        KillAgent,
        KillServer,
        KillServer,
        KillControlLeader,
        KillRack,
        KillAllServers,
        KillServerSilently,
        KillMachineSilently,
        KillMachineWithProof,
        PauseWorker,
        PauseAgent,
        PauseServer,
        PartitionServers,
        IsolateAllServers,
        CutServerLink,
        CutServerOneWay,
        IsolateMachine,
        CutMachineLink,
        CutClientLinks,
        DropLargePackets,
        DropRandomPackets,
        DropDatagrams,
    ]
};

#[derive(Debug)]
pub struct Round {
    pub exclusive_fault: Option<ExclusiveFault>,
    /// Each fault, with the delay before it.
    pub faults: Vec<(Duration, Fault)>,
    /// The time from the last fault until all are healed.
    pub fault_duration: Duration,
    /// The time until the next round, which may be too short for a full recovery.
    pub recovery_duration: Duration,
    /// Chooses the targets.
    pub seed: u64,
}

#[derive(Debug)]
pub struct PersistentRound {
    pub fault: PersistentFault,
    pub duration: Duration,
    /// For the faults that impair one or two machines.
    pub impairments: [Impairment; 2],
    /// Chooses the targets.
    pub seed: u64,
}

#[derive(Debug)]
pub struct RecoveryRound {
    pub fault: RecoveryFault,
    /// Chooses the targets.
    pub seed: u64,
}

/// Draws faults without replacement, so that a short run has most kinds.
pub struct Schedule {
    random: fastrand::Rng,
    exclusive_faults: Vec<ExclusiveFault>,
    faults: Vec<Fault>,
    /// Separate, so that a seed has the same ordinary rounds with any persistent ones.
    persistent_random: fastrand::Rng,
    persistent_faults: Vec<PersistentFault>,
    impairments: Vec<Impairment>,
    round_count: u32,
    /// Separate for the same reason.
    recovery_random: fastrand::Rng,
    recovery_faults: Vec<RecoveryFault>,
    /// Unlike `round_count`, this includes the rounds with a recovery fault.
    total_round_count: u32,
}

impl Schedule {
    pub fn new(seed: u64) -> Self {
        let random = fastrand::Rng::with_seed(seed);
        Self {
            random,
            exclusive_faults: Vec::new(),
            faults: Vec::new(),
            persistent_random: fastrand::Rng::with_seed(!seed),
            persistent_faults: Vec::new(),
            impairments: Vec::new(),
            round_count: 0,
            recovery_random: fastrand::Rng::with_seed(seed).fork(),
            recovery_faults: Vec::new(),
            total_round_count: 0,
        }
    }

    /// Returns the next round if it has a recovery fault. With a `selection`, every round has one.
    pub fn draw_recovery_round(&mut self, selection: &[RecoveryFault]) -> Option<RecoveryRound> {
        self.total_round_count += 1;
        let is_due = self.total_round_count.is_multiple_of(ROUNDS_PER_RECOVERY_ROUND + 1);
        let candidates = match selection {
            [] if !is_due => return None,
            [] => RecoveryFault::value_variants(),
            _ => selection,
        };
        let random = &mut self.recovery_random;
        let fault = draw_item(&mut self.recovery_faults, candidates, random);
        Some(RecoveryRound { fault, seed: random.u64(..) })
    }

    /// Returns the next round if it has a persistent fault. With a `selection`, every round has one.
    pub fn draw_persistent_round(
        &mut self,
        selection: &[PersistentFault],
    ) -> Option<PersistentRound> {
        self.round_count += 1;
        let candidates = match selection {
            [] if !self.round_count.is_multiple_of(ROUNDS_PER_PERSISTENT_ROUND + 1) => return None,
            [] => PersistentFault::value_variants(),
            _ => selection,
        };
        let random = &mut self.persistent_random;
        Some(PersistentRound {
            fault: draw_item(&mut self.persistent_faults, candidates, random),
            duration: Duration::from_secs(random.u64(65..75)),
            impairments: [
                draw_item(&mut self.impairments, &Impairment::ALL, random),
                random.choice(Impairment::ALL).expect("there are impairments"),
            ],
            seed: random.u64(..),
        })
    }

    pub fn draw_round(&mut self) -> Round {
        let Self { random, exclusive_faults, faults, .. } = self;
        let exclusive_fault =
            (random.u32(..3) == 0).then(|| draw_item(exclusive_faults, EXCLUSIVE_FAULTS, random));
        let faults = (0..random.u32(1..=3))
            .map(|_| (Duration::from_millis(random.u64(..700)), draw_item(faults, FAULTS, random)))
            .collect();
        // The long durations exceed the lease and the repair delay.
        let duration_ms = if random.u32(..6) == 0 { 11_000..15_000 } else { 100..3000 };
        Round {
            exclusive_fault,
            faults,
            fault_duration: Duration::from_millis(random.u64(duration_ms)),
            recovery_duration: Duration::from_millis(random.u64(200..4000)),
            seed: random.u64(..),
        }
    }
}

fn draw_item<T: Copy>(remaining: &mut Vec<T>, all: &[T], random: &mut fastrand::Rng) -> T {
    if remaining.is_empty() {
        remaining.extend(all);
    }
    remaining.swap_remove(random.usize(..remaining.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_rounds_have_every_fault_and_change_no_other_round() {
        let draw_other_round = |schedule: &mut Schedule| match schedule.draw_persistent_round(&[]) {
            Some(round) => format!("{round:?}"),
            None => format!("{:?}", schedule.draw_round()),
        };
        let (mut schedule, mut reference) = (Schedule::new(1), Schedule::new(1));
        let mut faults = Vec::new();
        for _ in 0..(ROUNDS_PER_RECOVERY_ROUND as usize + 1) * RecoveryFault::value_variants().len()
        {
            match schedule.draw_recovery_round(&[]) {
                Some(round) => faults.push(round.fault),
                None => {
                    assert_eq!(draw_other_round(&mut schedule), draw_other_round(&mut reference))
                }
            }
        }
        assert!(RecoveryFault::value_variants().iter().all(|fault| faults.contains(fault)));
    }
}

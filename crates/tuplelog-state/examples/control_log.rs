//! Prints the time and the log bytes of each step in the life of a job: `control_log WORKER_COUNT`.
//!
//! The time is that of the leader, which decides, encodes, decodes and applies. An agent has 8 slots.

use std::time::{Duration, Instant};

use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::codec;
use tuplelog_protocol::control::{JobChange, OpenStream, RecoveryProgress, SuspensionRequester};
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, CheckpointId, Digest, Incarnation, JobId, PlacementVersion,
    ProcessId, Sequence, ShardId, SpaceId, StoreId,
};
use tuplelog_protocol::job::{
    AgentDescriptor, AssignmentId, ExitCause, ExitReport, JobSpec, Launch, ProcessGroup,
};
use tuplelog_state::StateMachine;
use tuplelog_state::control::{
    ClusterCommand, CommitKind, ControlCommand, ControlMachine, FailureAction, PlacementChange,
    ProcessPlacement, StateVersion,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SLOT_COUNT: u64 = 8;
const JOB: JobId = JobId(1);

#[derive(Default)]
struct Benchmark {
    machine: ControlMachine,
    version: u64,
    /// The time before the entries exist, during which the leader sends no heartbeat.
    decision_time: Duration,
}

impl Benchmark {
    /// Returns the logged bytes.
    fn execute(&mut self, command: ControlCommand) -> usize {
        self.version += 1;
        let (time, version) = (Duration::from_secs(1 << 31), StateVersion(u64::MAX - self.version));
        let start = Instant::now();
        let (entries, output) = self.machine.create_working_copy().execute(command, time, version);
        self.decision_time += start.elapsed();
        output.result.unwrap();
        let apply = |entry: bytes::Bytes| {
            self.machine.apply(codec::decode(&entry).unwrap(), &mut Vec::new());
            entry.len()
        };
        entries.iter().map(codec::encode).map(apply).sum()
    }

    fn measure(&mut self, step: &str, commands: impl IntoIterator<Item = ControlCommand>) {
        let commands = Vec::from_iter(commands);
        let (count, start) = (commands.len(), Instant::now());
        let bytes: usize = commands.into_iter().map(|command| self.execute(command)).sum();
        let [total, decision] = [start.elapsed(), std::mem::take(&mut self.decision_time)]
            .map(|time| time / count as u32);
        let bytes = bytes / count;
        println!(
            "{step:<10} {count:>6} x {bytes:>8} bytes in {total:>8.1?}, decided in {decision:>8.1?}"
        );
    }
}

fn list_founding_commands() -> [ControlCommand; 3] {
    let (shard, store) = (ShardId::tuple(0), StoreId(1));
    let base_version = PlacementVersion(0);
    let change =
        PlacementChange { shard, base_version, stores: vec![store], preferred_leader: None };
    [
        ClusterCommand::Bootstrap(ClusterSettings::new(1), store),
        ClusterCommand::Place(vec![change]),
        ClusterCommand::Converge(vec![(shard, PlacementVersion(1))]),
    ]
    .map(ControlCommand::Cluster)
}

fn build_registration(id: u64) -> ControlCommand {
    ControlCommand::RegisterAgent(AgentDescriptor {
        id: AgentId(id),
        name: format!("agent-{id}"),
        rack: format!("rack-{}", id % 20),
        slot_count: SLOT_COUNT as u32,
        spare_slot_count: 1,
        epoch: Default::default(),
        resources: Default::default(),
    })
}

fn build_submission(count: u32) -> ControlCommand {
    let launch = Launch { command: vec!["model".into()], ..Launch::default() };
    let group =
        ProcessGroup { program_files: vec![], ..ProcessGroup::new("worker", count, launch) };
    let spec = JobSpec::new("ocean", vec![group], 5);
    ControlCommand::SubmitJob { token: 1, spec }
}

fn build_assignments(ids: impl Iterator<Item = ProcessId>, epoch: u64) -> ControlCommand {
    let placements = ids.map(|process| ProcessPlacement {
        process,
        epoch: AssignmentEpoch(epoch),
        agent: AgentId((process.0 - 1) / SLOT_COUNT),
        assignment_bytes: 200,
        previous_agent: None,
        further_agents: Vec::new(),
    });
    ControlCommand::AssignProcesses(placements.collect(), u64::MAX)
}

fn build_open(process: ProcessId, epoch: u64) -> ControlCommand {
    ControlCommand::OpenStream(OpenStream {
        assignment: AssignmentId { process, epoch: AssignmentEpoch(epoch) },
        stream_index: 0,
        expected_incarnation: Incarnation(epoch - 1),
        token: u64::MAX - epoch,
    })
}

fn build_commit(process: ProcessId) -> ControlCommand {
    let id = CheckpointId { incarnation: Incarnation(1), counter: 1 };
    let (mark, digest) = (CheckpointMark { id, sequence: Sequence(10_000) }, Digest([1; 16]));
    let manifest = CheckpointManifest {
        mark,
        call_hash: Default::default(),
        length: 1 << 28,
        digest,
        is_streamed: false,
    };
    ControlCommand::CommitCheckpoint {
        process,
        manifests: vec![manifest],
        kind: CommitKind::Current,
    }
}

fn build_exit(process: ProcessId) -> ControlCommand {
    let (epoch, cause) = (AssignmentEpoch(2), ExitCause::Code(0));
    let report = ExitReport { process, epoch, cause, output_tail: String::new() };
    ControlCommand::ReportExit(report, FailureAction::Restart)
}

fn main() {
    let worker_count: u64 = std::env::args().nth(1).map_or(6400, |count| count.parse().unwrap());
    let (mut benchmark, ids) = (Benchmark::default(), || (1..=worker_count).map(ProcessId));
    let change_job = |revision, change| ControlCommand::ChangeJob { job: JOB, revision, change };
    let (timeout, incarnation) = (Duration::ZERO, Incarnation(2));
    let suspension = JobChange::Suspend { timeout, requester: SuspensionRequester::Operator };
    let progress = RecoveryProgress::Verified;
    let verify = |process| ControlCommand::ReportRecovery { process, incarnation, progress };
    list_founding_commands().into_iter().for_each(|command| _ = benchmark.execute(command));
    benchmark.measure("register", (0..worker_count.div_ceil(SLOT_COUNT)).map(build_registration));
    benchmark.measure("submit", [build_submission(worker_count as u32)]);
    benchmark.measure("assign", [build_assignments(ids(), 1)]);
    benchmark.measure("open", ids().map(|id| build_open(id, 1)));
    benchmark.measure("checkpoint", ids().map(build_commit));
    benchmark.measure("suspend", [change_job(0, suspension)]);
    benchmark.measure("stop", [ControlCommand::EndSuspension { job: JOB, revision: 1 }]);
    benchmark.measure("resume", [change_job(1, JobChange::Resume)]);
    benchmark.measure("assign", [build_assignments(ids(), 2)]);
    benchmark.measure("open", ids().map(|id| build_open(id, 2)));
    benchmark.measure("verify", ids().map(verify));
    benchmark
        .measure("finish", ids().map(|process| ControlCommand::Finish { process, incarnation }));
    benchmark.measure("exit", ids().map(build_exit));
    assert_eq!(benchmark.machine.get_state().list_jobs()[0].finished_count, worker_count);
    benchmark.measure("delete", [ControlCommand::DeleteSpace { space: SpaceId(1) }]);
}

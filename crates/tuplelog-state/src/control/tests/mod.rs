//! Tests of the control state machine.

mod arbitrary_commands;
mod barriers;
mod cluster;
mod ensembles;
mod exits;
mod feed;
mod finishes;
mod jobs;
mod lineages;
mod machine;
mod model;
mod processes;
mod slot_loans;
mod spaces;
mod streams;

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::call::{CallHeader, CheckpointMark};
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::cluster::{ClusterSettings, ServerDescriptor};
use tuplelog_protocol::control::{
    JobChange, Open, OpenGuard, OpenStream, Opened, RecoveryProgress, SpaceTableVersion,
    SuspensionRequester,
};
use tuplelog_protocol::ids::{
    AgentId, CallHash, CheckpointId, Digest, Incarnation, JobId, PlacementVersion, Sequence,
    ShardId, SpaceId, StoreId,
};
use tuplelog_protocol::inspect::{JobSummary, ProcessFilter, ProcessState, ProcessSummary};
use tuplelog_protocol::job::{
    AgentDescriptor, Assignment, ExitCause, ExitReport, JobSpec, JobState, Launch, ProcessGroup,
};
use tuplelog_protocol::space::SpaceSettings;

use super::*;

const SPACE: &str = "ocean";
const JOB: JobId = JobId(1);
const CRASH: ExitCause = ExitCause::Code(1);
const SUCCESS: ExitCause = ExitCause::Code(0);
const SUSPEND: JobChange = JobChange::Suspend {
    timeout: Duration::from_secs(60),
    requester: SuspensionRequester::Operator,
};

fn build_server(store: u64) -> ServerDescriptor {
    let (name, rack) = (format!("server-{store}"), format!("rack-{store}"));
    ServerDescriptor { store: StoreId(store), name, rack }
}

fn build_agent(id: u64, rack: u64, slot_count: u32) -> AgentDescriptor {
    let (name, rack) = (format!("agent-{id}"), format!("rack-{rack}"));
    AgentDescriptor {
        id: AgentId(id),
        name,
        rack,
        slot_count,
        spare_slot_count: 1,
        epoch: Default::default(),
        resources: Default::default(),
    }
}

fn build_placement(shard: ShardId, base_version: u64, stores: &[u64]) -> ClusterCommand {
    let stores = stores.iter().copied().map(StoreId).collect();
    let base_version = PlacementVersion(base_version);
    ClusterCommand::Place(vec![PlacementChange {
        shard,
        base_version,
        stores,
        preferred_leader: None,
    }])
}

fn build_open(name: &str, expected_incarnation: u64, token: u64) -> Open {
    Open {
        space: SPACE.into(),
        space_settings: SpaceSettings::default(),
        name: name.into(),
        expected_incarnation: Incarnation(expected_incarnation),
        token,
        stream_index: 0,
    }
}

/// Returns `open` as a client sends it before it has learned a version.
fn build_first_open(open: Open) -> ControlCommand {
    ControlCommand::Open(open, OpenGuard::Spaces(SpaceTableVersion::default()))
}

fn build_job(group: &str, count: u32) -> JobSpec {
    let launch = Launch {
        command: vec!["model".into()],
        environment: vec![("THREADS".into(), "1".into())],
        working_directory: Some("/run".into()),
    };
    JobSpec::new(SPACE, vec![ProcessGroup::new(group, count, launch)], 3)
}

fn build_manifest(incarnation: u64, counter: u64, sequence: u64) -> CheckpointManifest {
    let id = CheckpointId { incarnation: Incarnation(incarnation), counter };
    let mark = CheckpointMark { id, sequence: Sequence(sequence) };
    CheckpointManifest {
        mark,
        call_hash: CallHash::default(),
        length: 1,
        digest: Digest([0; 16]),
        is_streamed: false,
    }
}

fn build_spawn(process: ProcessId, incarnation: u64, sequence: u64, name: &str) -> ControlCommand {
    let header = CallHeader {
        space: SpaceId(1),
        process,
        incarnation: Incarnation(incarnation),
        sequence: Sequence(sequence),
        call_hash: CallHash(Digest::compute(name.as_bytes()).0[..8].try_into().unwrap()),
    };
    ControlCommand::Spawn {
        header,
        name: name.into(),
        command: vec!["child".into()],
        stream_count: 1,
        shape: Default::default(),
    }
}

fn list_founding_commands() -> [ClusterCommand; 4] {
    [
        ClusterCommand::Bootstrap(ClusterSettings::new(1), StoreId(1)),
        ClusterCommand::RegisterServer(build_server(1)),
        build_placement(ShardId::tuple(0), 0, &[1]),
        ClusterCommand::Converge(vec![(ShardId::tuple(0), PlacementVersion(1))]),
    ]
}

/// Returns an initialized cluster of one server.
fn create_state() -> ControlState {
    let mut state = ControlState::default();
    for command in list_founding_commands() {
        state.run_command(ControlCommand::Cluster(command)).unwrap();
    }
    state
}

/// Returns a job of `process_count` workers with `stream_count` streams, and an agent with `slot_count` slots.
fn start_stream_job(process_count: u32, stream_count: u32, slot_count: u32) -> ControlState {
    let (mut state, mut spec) = (create_state(), build_job("worker", process_count));
    spec.groups[0].stream_count = stream_count;
    state.add_agent(1, 1, slot_count);
    state.submit_spec(1, spec).unwrap();
    state
}

/// Returns a job of `process_count` workers that all run on agent 1.
fn start_job(process_count: u32) -> (ControlState, Vec<Assignment>) {
    let state = start_stream_job(process_count, 1, process_count);
    let assignments = state.list_assignments(1);
    (state, assignments)
}

impl ControlState {
    fn run_command(&mut self, command: ControlCommand) -> Result<Response, Refusal> {
        let result = self.apply_and_schedule(command).result;
        // The check visits the whole state.
        if self.tables.last_process.0 < 100 {
            self.assert_invariants();
        }
        result
    }

    fn apply_and_schedule(&mut self, command: ControlCommand) -> ControlOutput {
        let output = self.execute(command, Duration::ZERO);
        while let Some(command) = self.plan_assignment() {
            self.execute(command, Duration::ZERO);
        }
        output
    }

    /// Stands in for the scheduler: ordinary slots and emptier agents first, and then loans.
    fn plan_assignment(&self) -> Option<ControlCommand> {
        let place_worker = |&(last_kind, _, process): &(SlotKind, JobId, ProcessId)| {
            let shape = self.get_shape(process);
            let get_free_slot = |agent: &Agent| {
                let usage = agent.measure_usage();
                let kind = agent.find_slot_kind(usage, &shape).filter(|kind| *kind <= last_kind)?;
                Some((kind, usage.slot_count, agent.index_in_rack, agent.descriptor.id))
            };
            let slots = BTreeSet::from_iter(self.agents().values().filter_map(get_free_slot));
            let agents = Vec::from_iter(slots.into_iter().map(|(.., agent)| agent));
            let (&agent, further_agents) =
                agents.get(..shape.machine_count as usize)?.split_first()?;
            Some(ProcessPlacement {
                process,
                epoch: self.build_next_assignment(process)?.epoch,
                agent,
                assignment_bytes: 1,
                previous_agent: None,
                further_agents: further_agents.to_vec(),
            })
        };
        let placement = self.waiting_jobs().find_map(|job| {
            let list_queue =
                |kind| self.waiting_processes(job, kind).map(move |id| (kind, job, id));
            let mut waiting = list_queue(SlotKind::Ordinary).chain(list_queue(SlotKind::Spare));
            waiting.find_map(|row| place_worker(&row))
        });
        let job = || self.waiting_jobs().find(|&job| self.can_lend_slots(job));
        (placement.map(|placement| ControlCommand::AssignProcesses(vec![placement], 0)))
            .or_else(|| job().map(ControlCommand::LendSlots))
    }

    fn send_request(&mut self, command: ControlCommand) -> Result<ControlResponse, Refusal> {
        match self.run_command(command)? {
            Response::Control(response) => Ok(*response),
            other => panic!("expected a control response, got {other:?}"),
        }
    }

    fn send_open(&mut self, command: ControlCommand) -> Result<Opened, Refusal> {
        match self.send_request(command)? {
            ControlResponse::Opened(opened) => Ok(opened),
            other => panic!("expected `Opened`, got {other:?}"),
        }
    }

    /// Opens the next incarnation of the external process `name`.
    fn open_next(&mut self, name: &str) -> Result<Opened, Refusal> {
        let current =
            self.describe_process(SPACE, name, 0).map_or(0, |opened| opened.incarnation.0);
        let guard = OpenGuard::Spaces(self.tables.spaces.get_version());
        self.send_open(ControlCommand::Open(build_open(name, current, current), guard))
    }

    /// Opens a stream with a token that no earlier open of it has had.
    fn open_index(&mut self, worker: &Assignment, stream_index: u32) -> Result<Opened, Refusal> {
        let current =
            self.get_process(worker.process).map(Process::incarnation).unwrap_or_default();
        self.send_open(ControlCommand::OpenStream(OpenStream {
            assignment: worker.get_id(),
            stream_index,
            expected_incarnation: current,
            token: current.0,
        }))
    }

    fn open_worker(&mut self, worker: &Assignment) -> Result<Opened, Refusal> {
        self.open_index(worker, 0)
    }

    fn open_streams(&mut self, worker: &Assignment) -> Vec<Opened> {
        (0..worker.stream_count).map(|index| self.open_index(worker, index).unwrap()).collect()
    }

    fn verify_stream(&mut self, opened: &Opened) {
        self.report_progress(opened, RecoveryProgress::Verified);
    }

    /// Opens and verifies every stream of `worker`.
    fn start_worker(&mut self, worker: &Assignment) -> Vec<Opened> {
        let streams = self.open_streams(worker);
        streams.iter().for_each(|opened| self.verify_stream(opened));
        streams
    }

    fn commit_parts(&mut self, streams: &[Opened], counter: u64) -> Result<Response, Refusal> {
        let manifests =
            vec![build_manifest(streams[0].incarnation.0, counter, counter); streams.len()];
        let (process, kind) = (streams[0].process, CommitKind::Current);
        self.run_command(ControlCommand::CommitCheckpoint { process, manifests, kind })
    }

    fn suspend_job_at_once(&mut self) {
        self.change_first_job(SUSPEND).unwrap();
        let revision = self.get_job().revision;
        self.run_command(ControlCommand::EndSuspension { job: JOB, revision }).unwrap();
    }

    fn report_progress(&mut self, opened: &Opened, progress: RecoveryProgress) {
        let Opened { process, incarnation, .. } = *opened;
        self.run_command(ControlCommand::ReportRecovery { process, incarnation, progress })
            .unwrap();
    }

    fn commit_manifest(
        &mut self,
        process: ProcessId,
        manifest: CheckpointManifest,
    ) -> Result<(), Refusal> {
        let (manifests, kind) = (vec![manifest], CommitKind::Current);
        self.run_command(ControlCommand::CommitCheckpoint { process, manifests, kind }).map(drop)
    }

    fn request_finish(&mut self, process: ProcessId, incarnation: u64) -> Result<(), Refusal> {
        self.run_command(ControlCommand::Finish { process, incarnation: Incarnation(incarnation) })
            .map(drop)
    }

    fn report_frontier(&mut self, opened: &Opened, frontier: u64) {
        let progress = RecoveryProgress::Replaying {
            frontier: Sequence(frontier),
            replay_bytes: 0,
            restore_point: Default::default(),
            restored: None,
        };
        self.report_progress(opened, progress);
    }

    fn add_agent(&mut self, id: u64, rack: u64, slot_count: u32) {
        self.run_command(ControlCommand::RegisterAgent(build_agent(id, rack, slot_count))).unwrap();
    }

    fn submit_spec(&mut self, token: u64, spec: JobSpec) -> Result<ControlResponse, Refusal> {
        self.send_request(ControlCommand::SubmitJob { token, spec })
    }

    fn change_first_job(&mut self, change: JobChange) -> Result<ControlResponse, Refusal> {
        let revision = self.get_job().revision;
        self.send_request(ControlCommand::ChangeJob { job: JOB, revision, change })
    }

    fn exit_worker(&mut self, assignment: &Assignment, cause: ExitCause) -> Option<Assignment> {
        let Assignment { process, epoch, .. } = *assignment;
        let report = ExitReport { process, epoch, cause, output_tail: "last line".into() };
        match self.send_request(ControlCommand::ReportExit(report, FailureAction::Restart)) {
            Ok(ControlResponse::Restart(next)) => next,
            other => panic!("expected `Restart`, got {other:?}"),
        }
    }

    fn lose_agent(&mut self, agent: u64) {
        let assignments = self.list_assignments(agent);
        let expiry = LeaseExpiry {
            lost_agents: vec![AgentId(agent)],
            activated_standbys: Vec::new(),
            lost_assignments: assignments
                .iter()
                .map(|row| (row.get_id(), Duration::ZERO))
                .collect(),
            forgotten_agents: Vec::new(),
        };
        self.run_command(ControlCommand::ExpireLeases(expiry)).unwrap();
    }

    fn list_assignments(&self, agent: u64) -> Vec<Assignment> {
        self.build_assignment_list(&self.agents()[&AgentId(agent)]).assignments
    }

    fn get_job(&self) -> JobSummary {
        self.summarize_job(JOB).unwrap()
    }

    fn get_summary(&self, process: ProcessId) -> ProcessSummary {
        let filter = ProcessFilter::Space(SPACE.into());
        self.list_processes(&filter, ProcessId(process.0 - 1)).unwrap().remove(0)
    }

    fn encode_snapshot(&self) -> bytes::Bytes {
        tuplelog_protocol::codec::encode(self)
    }
}

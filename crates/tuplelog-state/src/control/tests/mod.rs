//! Tests of the control state machine.

mod cluster;
mod exits;
mod feed;
mod handles;
mod jobs;
mod lifecycles;
mod lineages;
mod processes;
mod properties;
mod retained_handles;
mod spaces;

use tuplelog_protocol::call::{CallHeader, CheckpointMark};
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::cluster::{ClusterSettings, ServerDescriptor};
use tuplelog_protocol::control::{
    JobChange, Open, OpenGuard, Opened, RecoveryProgress, SpaceTableVersion,
};
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, CallHash, CheckpointId, Digest, Incarnation, JobId, PlacementVersion,
    Sequence, ShardId, StoreId,
};
use tuplelog_protocol::inspect::{JobSummary, ProcessFilter, ProcessSummary};
use tuplelog_protocol::job::{
    AgentDescriptor, Assignment, ExitCause, ExitReport, JobSpec, Launch, ProcessGroup,
};
use tuplelog_protocol::space::SpaceSettings;

use super::*;

const SPACE: &str = "ocean";
const JOB: JobId = JobId(1);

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
        worker: None,
        worker_epoch: None,
        token,
        assignment: None,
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
    JobSpec {
        space: SPACE.into(),
        space_settings: SpaceSettings::default(),
        groups: vec![ProcessGroup {
            name: group.into(),
            count,
            launch,
            program_files: Vec::new(),
            stream_count: 1,
        }],
        output_directory: None,
        max_failure_count: 3,
        progress_timeout: None,
        uses_standbys: false,
    }
}

fn build_manifest(incarnation: u64, counter: u64, sequence: u64) -> CheckpointManifest {
    let id = CheckpointId { incarnation: Incarnation(incarnation), counter };
    let mark = CheckpointMark { id, sequence: Sequence(sequence) };
    CheckpointManifest { mark, call_hash: CallHash::default(), length: 1, digest: Digest([0; 16]) }
}

fn build_spawn(process: ProcessId, incarnation: u64, sequence: u64, name: &str) -> ControlCommand {
    let header = CallHeader {
        space: SpaceId(1),
        process,
        incarnation: Incarnation(incarnation),
        sequence: Sequence(sequence),
        call_hash: CallHash(Digest::compute(name.as_bytes()).0[..8].try_into().unwrap()),
    };
    ControlCommand::Spawn { header, name: name.into(), command: vec!["child".into()] }
}

/// Returns an initialized cluster of one server.
fn create_state() -> ControlState {
    let mut state = ControlState::default();
    for command in [
        ClusterCommand::Bootstrap(ClusterSettings::new(1), StoreId(1)),
        ClusterCommand::RegisterServer(build_server(1)),
        build_placement(ShardId::tuple(0), 0, &[1]),
        ClusterCommand::Converge(vec![(ShardId::tuple(0), PlacementVersion(1))]),
    ] {
        state.run_command(ControlCommand::Cluster(command)).unwrap();
    }
    state
}

impl ControlState {
    fn run_command(&mut self, command: ControlCommand) -> Result<Response, Refusal> {
        self.apply_and_schedule(command).result
    }

    /// The scheduler of format 1 stands in for the leader.
    fn apply_and_schedule(&mut self, command: ControlCommand) -> ControlOutput {
        let output = self.execute(command, std::time::Duration::ZERO);
        self.assign_pending_processes();
        self.execute(ControlCommand::AssignProcesses(Vec::new(), 0), std::time::Duration::ZERO);
        output
    }

    fn send_request(&mut self, command: ControlCommand) -> Result<ControlResponse, Refusal> {
        match self.run_command(command)? {
            Response::Control(response) => Ok(*response),
            other => panic!("expected a control response, got {other:?}"),
        }
    }

    /// Opens the next incarnation of `name`.
    fn open_next(&mut self, name: &str, epoch: Option<AssignmentEpoch>) -> Result<Opened, Refusal> {
        let current = self.describe_process(SPACE, name).map_or(0, |opened| opened.incarnation.0);
        let open = Open { assignment: epoch, ..build_open(name, current, current) };
        let guard = OpenGuard::Spaces(self.tables.spaces.get_version());
        match self.send_request(ControlCommand::Open(open, guard))? {
            ControlResponse::Opened(opened) => Ok(opened),
            other => panic!("expected `Opened`, got {other:?}"),
        }
    }

    fn open_worker(&mut self, assignment: &Assignment) -> Result<Opened, Refusal> {
        self.open_next(&assignment.name, Some(assignment.epoch))
    }

    fn commit_manifest(
        &mut self,
        process: ProcessId,
        manifest: CheckpointManifest,
    ) -> Result<(), Refusal> {
        self.run_command(ControlCommand::CommitCheckpoint { process, manifest }).map(drop)
    }

    fn request_finish(&mut self, process: ProcessId, incarnation: u64) -> Result<(), Refusal> {
        self.run_command(ControlCommand::Finish { process, incarnation: Incarnation(incarnation) })
            .map(drop)
    }

    fn report_frontier(&mut self, opened: &Opened, frontier: u64) {
        self.report_misses(opened, frontier, 0);
    }

    fn report_misses(&mut self, opened: &Opened, frontier: u64, trailing_miss_count: u64) {
        let Opened { process, incarnation, .. } = *opened;
        let progress = RecoveryProgress::Replaying {
            trailing_miss_count,
            frontier: Sequence(frontier),
            replay_bytes: 0,
            restore_point: Default::default(),
            restored: None,
        };
        self.run_command(ControlCommand::ReportRecovery { process, incarnation, progress })
            .unwrap();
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
            lost_assignments: assignments.iter().map(|row| (row.process, row.epoch)).collect(),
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

impl ControlState {
    /// Gives the free slots to the waiting processes, ordinary slots and emptier agents first.
    fn assign_pending_processes(&mut self) {
        let get_free_slot = |agent: &Agent| {
            let count = agent.processes.len();
            Some((agent.get_slot_kind(count)?, count, agent.index_in_rack, agent.descriptor.id))
        };
        while let Some((kind, .., agent)) = self.agents().values().filter_map(get_free_slot).min() {
            let waiting = self.tables.agents.queue.iter().filter(|row| row.0 >= kind);
            let Some(&(.., id)) = waiting.min_by_key(|row| row.1) else { return };
            self.assign_process(id, agent, 1);
        }
    }
}

//! Random executions of one job, against a model that knows only what clients were told.
//!
//! Replaced executions keep sending requests. After any history, a job with one slot must still finish.

use std::collections::BTreeSet;

use tuplelog_protocol::control::{AgentChange, Promotion};
use tuplelog_protocol::job::{AssignmentId, StandbyMode};

use super::*;
use crate::StateMachine;

/// What one assignment has been told, by stream index.
struct Execution {
    assignment: Assignment,
    streams: BTreeMap<u32, Opened>,
    verified: BTreeSet<u32>,
    marked: BTreeSet<u32>,
}

struct Model {
    state: ControlState,
    /// It applies only the logged row changes.
    replica: ControlMachine,
    /// The entries that `replica` has applied.
    log: Vec<ControlEntry>,
    random: fastrand::Rng,
    step: u64,
    executions: BTreeMap<AssignmentId, Execution>,
    /// The streams that were opened before the last resume, and not verified since.
    unverified: BTreeSet<ProcessId>,
    opened_streams: BTreeSet<ProcessId>,
    /// The workers that have exited with 0 under their current assignment, with all streams marked.
    succeeded: BTreeSet<ProcessId>,
    coverage: BTreeSet<String>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut model = Self {
            state: ControlMachine::default().get_state().clone(),
            replica: ControlMachine::default(),
            log: Vec::new(),
            random: fastrand::Rng::with_seed(seed),
            step: 0,
            executions: BTreeMap::new(),
            unverified: BTreeSet::new(),
            opened_streams: BTreeSet::new(),
            succeeded: BTreeSet::new(),
            coverage: BTreeSet::new(),
        };
        for command in list_founding_commands().map(ControlCommand::Cluster) {
            model.run(command).unwrap();
        }
        let mut spec = JobSpec { standby_mode: StandbyMode::Hot, ..build_job("", 0) };
        let build_group = |stream_count: u32| ProcessGroup {
            name: format!("streams-{stream_count}"),
            count: model.random.u32(1..3),
            stream_count,
            ..spec.groups[0].clone()
        };
        spec.groups = [0, 1, 3].map(build_group).into();
        model.run(ControlCommand::SubmitJob { token: 1, spec }).unwrap();
        model.run(ControlCommand::RegisterAgent(build_agent(1, 1, 4))).unwrap();
        model
    }

    fn execute(&mut self, command: ControlCommand) -> Result<Response, Refusal> {
        self.step += 1;
        let (mut copy, version) = (self.replica.create_working_copy(), StateVersion(self.step));
        let (entries, output) = copy.execute(command.clone(), Duration::ZERO, version);
        self.log.extend(entries.iter().cloned());
        entries.into_iter().for_each(|entry| _ = self.replica.apply(entry, &mut Vec::new()));
        assert_eq!(self.state.execute(command, Duration::ZERO), output);
        self.state.assert_invariants();
        output.result
    }

    fn run(&mut self, command: ControlCommand) -> Result<Response, Refusal> {
        let result = self.execute(command);
        while let Some(command) = self.state.plan_assignment() {
            if matches!(command, ControlCommand::LendSlots(_)) {
                self.coverage.insert("loan".into());
            }
            self.execute(command).unwrap();
        }
        for assignment in self.list_current() {
            let (streams, verified, marked) = Default::default();
            let execution = Execution { assignment: assignment.clone(), streams, verified, marked };
            self.executions.entry(assignment.get_id()).or_insert(execution);
        }
        self.check_promises();
        result
    }

    fn list_current(&self) -> Vec<Assignment> {
        self.state.agents().keys().flat_map(|agent| self.state.list_assignments(agent.0)).collect()
    }

    fn is_current(&self, id: AssignmentId) -> bool {
        self.list_current().iter().any(|row| row.get_id() == id && row.standby_mode.is_none())
    }

    fn check_promises(&mut self) {
        let rows = self.state.list_processes(&ProcessFilter::Space(SPACE.into()), ProcessId(0));
        let rows = rows.unwrap_or_default();
        for row in &rows {
            let first = rows.iter().find(|first| first.id == row.stream.worker).unwrap();
            let get_id = |row: &ProcessSummary| row.checkpoint.map(|manifest| manifest.mark.id);
            assert_eq!((get_id(row), row.incarnation), (get_id(first), first.incarnation));
            assert!(row.state != ProcessState::Finished || self.succeeded.contains(&first.id));
            self.coverage.insert(format!("{:?} {:?}", self.state.get_job().state, row.state));
        }
    }

    /// Checks an effect that the control shard has accepted from execution `id` (R26).
    fn check_effect(&self, id: AssignmentId) {
        let Execution { assignment, verified, .. } = &self.executions[&id];
        assert!(assignment.stream_count == 1 || verified.len() as u32 == assignment.stream_count);
        assert!(self.unverified.is_empty() || !self.is_current(id), "{:?}", self.unverified);
    }

    fn record_open(&mut self, id: AssignmentId, result: Result<Response, Refusal>) {
        let Ok(Response::Control(response)) = result else { return };
        let ControlResponse::Opened(opened) = *response else { return };
        assert!(self.is_current(id));
        let mut known = self.executions[&id].streams.values();
        let is_new = known.all(|known| known.incarnation < opened.incarnation);
        if is_new && opened.incarnation > Incarnation(1) && !self.unverified.is_empty() {
            self.unverified.extend(self.state.list_streams(id.process));
        }
        assert_eq!(opened.is_barrier_closed, {
            let Execution { assignment, verified, .. } = &self.executions[&id];
            let count = assignment.stream_count;
            !self.unverified.is_empty() || (count > 1 && verified.len() as u32 != count)
        });
        self.opened_streams.extend(self.state.list_streams(id.process));
        self.executions.get_mut(&id).unwrap().streams.insert(opened.stream.index, opened);
    }

    fn open_stream(&mut self, id: AssignmentId, stream_index: u32) {
        let opened = self.executions[&id].streams.get(&stream_index);
        let expected_incarnation = opened.map(|opened| opened.incarnation).unwrap_or_default();
        let open =
            OpenStream { assignment: id, stream_index, expected_incarnation, token: self.step };
        let result = self.run(ControlCommand::OpenStream(open));
        self.record_open(id, result);
    }

    fn verify_stream(&mut self, id: AssignmentId, index: u32) {
        let Opened { process, incarnation, .. } = self.executions[&id].streams[&index];
        if self.is_current(id) {
            self.executions.get_mut(&id).unwrap().verified.insert(index);
            self.unverified.remove(&process);
        }
        let progress = RecoveryProgress::Verified;
        _ = self.run(ControlCommand::ReportRecovery { process, incarnation, progress });
    }

    fn finish_stream(&mut self, id: AssignmentId, index: u32) {
        let Opened { process, incarnation, .. } = self.executions[&id].streams[&index];
        let is_accepted = self.is_current(id);
        if is_accepted {
            let execution = self.executions.get_mut(&id).unwrap();
            execution.verified.insert(index);
            execution.marked.insert(index);
            self.unverified.remove(&process);
        }
        let is_repetition = self.state.get_process(process).is_none();
        let result = self.run(ControlCommand::Finish { process, incarnation });
        assert!(is_repetition || result.is_ok() == is_accepted);
    }

    fn commit_checkpoint(&mut self, id: AssignmentId, incarnation: Incarnation) {
        let Execution { assignment, verified, marked, .. } = &self.executions[&id];
        let kind =
            [CommitKind::Current, CommitKind::Deferred, CommitKind::Final][self.random.usize(..3)];
        // The control shard forgets the barrier of an ended assignment, and only its streams obey that.
        let is_premature = verified.len() as u32 != assignment.stream_count && !self.is_current(id);
        if is_premature || !marked.is_empty() {
            return;
        }
        let manifest = build_manifest(incarnation.0, self.step, self.step);
        let manifests = vec![manifest; assignment.stream_count as usize];
        if self
            .run(ControlCommand::CommitCheckpoint { process: id.process, manifests, kind })
            .is_ok()
        {
            self.check_effect(id);
        }
    }

    fn exit_worker(&mut self, id: AssignmentId, cause: ExitCause, action: FailureAction) {
        let Execution { assignment, marked, .. } = &self.executions[&id];
        let is_marked = marked.len() as u32 == assignment.stream_count;
        if cause == SUCCESS && is_marked && self.is_current(id) {
            self.succeeded.insert(id.process);
        }
        let report =
            ExitReport { process: id.process, epoch: id.epoch, cause, output_tail: "".into() };
        let finished_count = self.state.get_job().finished_count;
        self.run(ControlCommand::ReportExit(report, action)).unwrap();
        assert!(
            self.unverified.is_empty() || self.state.get_job().finished_count == finished_count
        );
    }

    fn change_job(&mut self, change: JobChange) {
        let JobSummary { revision, state, .. } = self.state.get_job();
        if change == JobChange::Resume && matches!(state, JobState::Suspended | JobState::Failed) {
            self.unverified = self.opened_streams.clone();
            self.unverified.retain(|&id| self.state.get_process(id).is_some());
            self.succeeded.retain(|&id| self.state.get_process(id).is_none());
        }
        _ = self.run(ControlCommand::ChangeJob { job: JOB, revision, change });
    }

    fn take_worker_step(&mut self, id: AssignmentId) {
        let Execution { assignment, streams, .. } = &self.executions[&id];
        let index = self.random.u32(..assignment.stream_count.max(1));
        let (incarnation, is_standby) =
            (assignment.incarnation.next(), assignment.standby_mode == Some(StandbyMode::Hot));
        let actions =
            [FailureAction::Restart, FailureAction::Move("".into()), FailureAction::FailJob];
        match (
            self.random.u8(..32),
            streams.get(&index).map(|opened| (opened.process, opened.incarnation)),
        ) {
            (0, _) => self.exit_worker(id, CRASH, actions[self.step as usize % 3].clone()),
            (1, _) | (2..5, Some(_)) => self.exit_worker(id, SUCCESS, FailureAction::Restart),
            (_, None) if is_standby => {
                let (token, position) = (self.step, Sequence(u64::MAX));
                let promotion = Promotion { standby: id, incarnation, token, position };
                let result = self.run(ControlCommand::Promote(promotion, Duration::ZERO));
                self.coverage.extend(result.is_ok().then(|| "promotion".into()));
                self.record_open(id, result);
            }
            (_, None) | (5, _) => self.open_stream(id, index),
            (6..9, Some((_, incarnation))) => self.commit_checkpoint(id, incarnation),
            (9..15, _) => self.finish_stream(id, index),
            (15, Some((process, incarnation))) => {
                let spawn =
                    build_spawn(process, incarnation.0, self.step, &format!("child-{}", self.step));
                if self.run(spawn).is_ok() {
                    assert!(self.is_current(id));
                    self.check_effect(id);
                }
            }
            _ => self.verify_stream(id, index),
        }
    }

    fn take_operator_step(&mut self) {
        let (agent, revision) = (self.random.u64(1..4), self.state.get_job().revision);
        let worker = self.random.choice(self.list_current());
        let command = match (self.random.u8(..16), worker) {
            (0..2, _) => return self.change_job(SUSPEND),
            (2..6, _) => return self.change_job(JobChange::Resume),
            (6, _) => ControlCommand::EndSuspension { job: JOB, revision },
            (7, Some(worker)) => {
                ControlCommand::RestartProcess { process: worker.process, epoch: worker.epoch }
            }
            (8, Some(worker)) => ControlCommand::ExpireLeases(LeaseExpiry {
                lost_agents: vec![AgentId(agent)],
                lost_assignments: vec![(worker.get_id(), Duration::ZERO)],
                activated_standbys: vec![(worker.get_id(), Duration::ZERO)],
                forgotten_agents: vec![AgentId(agent % 3 + 1)],
            }),
            (kind @ 9..13, Some(Assignment { process, .. })) => {
                let placement = ProcessPlacement {
                    process,
                    epoch: self.state.build_next_assignment(process).unwrap().epoch,
                    agent: AgentId(agent),
                    assignment_bytes: 1,
                    previous_agent: None,
                    further_agents: Vec::new(),
                };
                match kind {
                    9 => ControlCommand::AssignProcesses(vec![placement], 0),
                    _ => ControlCommand::ChangeStandbys {
                        ended: Vec::new(),
                        started: vec![placement],
                    },
                }
            }
            (13, _) => {
                let change = [AgentChange::Drain, AgentChange::Activate][self.random.usize(..2)];
                ControlCommand::ChangeAgent { agent: AgentId(agent), change }
            }
            _ => ControlCommand::RegisterAgent(build_agent(agent, agent, self.random.u32(..3))),
        };
        _ = self.run(command);
    }

    fn take_random_step(&mut self) {
        let ids = match self.random.u8(..20) {
            0..3 => Vec::new(),
            3 => self.executions.keys().copied().collect(),
            _ => self.list_current().iter().map(Assignment::get_id).collect(),
        };
        match self.random.choice(ids) {
            Some(id) => self.take_worker_step(id),
            None => self.take_operator_step(),
        }
    }

    /// Resumes the job on a single slot, with a program that never fails.
    fn run_to_completion(&mut self) {
        self.change_job(SUSPEND);
        let revision = self.state.get_job().revision;
        self.run(ControlCommand::EndSuspension { job: JOB, revision }).unwrap();
        let lost_agents = self.state.agents().keys().copied().collect();
        self.run(ControlCommand::ExpireLeases(LeaseExpiry { lost_agents, ..Default::default() }))
            .unwrap();
        let agent = AgentDescriptor { spare_slot_count: 0, ..build_agent(9, 9, 1) };
        self.run(ControlCommand::RegisterAgent(AgentDescriptor { name: "last".into(), ..agent }))
            .unwrap();
        self.change_job(JobChange::Resume);
        for _ in 0..2 * self.state.get_job().process_count + 1 {
            let Some(worker) = self.list_current().pop() else { break };
            let (id, indexes) = (worker.get_id(), 0..worker.stream_count);
            indexes.clone().for_each(|index| self.open_stream(id, index));
            for index in indexes
                .clone()
                .filter(|index| self.executions[&id].streams.contains_key(index))
                .collect::<Vec<_>>()
            {
                self.verify_stream(id, index);
            }
            // The program makes a call before its `finish`, so a closed barrier blocks it.
            if self.is_current(id) && (indexes.is_empty() || self.unverified.is_empty()) {
                indexes.for_each(|index| self.finish_stream(id, index));
                self.exit_worker(id, SUCCESS, FailureAction::Restart);
            }
        }
        assert_eq!(self.state.get_job().state, JobState::Finished);
    }
}

#[test]
fn random_executions_keep_the_promises_and_can_always_finish() {
    let mut coverage = BTreeSet::new();
    for seed in 0..300 {
        let mut model = Model::new(seed);
        (0..400).for_each(|_| model.take_random_step());
        model.run_to_completion();
        assert_eq!(model.replica.get_state().encode_snapshot(), model.state.encode_snapshot());
        coverage.append(&mut model.coverage);
    }
    for expected in
        ["loan", "promotion", "Suspending Suspended", "Suspending Finishing", "Failed Failed"]
    {
        assert!(coverage.contains(expected), "{expected} is missing in {coverage:?}");
    }
}

//! The races between lists, exits and the replies to exit reports.

use std::time::Duration;

use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::job::{Assignment, ExitCause, Launch};

use super::*;

fn build_assignment(epoch: u64) -> Assignment {
    Assignment {
        process: 1.into(),
        epoch: epoch.into(),
        placement_token: 1,
        incarnation: 0.into(),
        job: 1.into(),
        space: "space".into(),
        name: "worker-0".into(),
        rank: 0,
        size: 1,
        launch: Launch::default(),
        output_directory: None,
        is_opened: false,
        is_spawned: false,
        standby_mode: None,
        uses_hot_standbys: false,
        has_spares: false,
        prefetch_queries: Vec::new(),
        program_files: Vec::new(),
        stream_count: 1,
        devices: Default::default(),
        gang: None,
    }
}

fn build_descriptor() -> AgentDescriptor {
    AgentDescriptor {
        id: 1.into(),
        name: "agent-0".into(),
        rack: "rack-0".into(),
        slot_count: 1,
        spare_slot_count: 0,
        epoch: Default::default(),
        resources: Default::default(),
    }
}

fn create_agent(records: impl IntoIterator<Item = (AssignmentId, u64)>) -> Agent {
    Agent::new(Instant::now(), AgentConfig::default(), build_descriptor(), records, 0)
}

fn apply_list(agent: &mut Agent, list: AssignmentList) -> Vec<Action> {
    let result = Ok(Some(ControlResponse::Assignments(list)));
    let update = agent.registration.handle_poll_response(&mut agent.context, result);
    agent.handle_list_update(update.unwrap());
    agent.handle_timeout(agent.context.now);
    Vec::from_iter(std::iter::from_fn(|| agent.poll_action()))
}

struct Fixture {
    context: Context,
    supervisor: Supervisor,
}

impl Fixture {
    /// Adopts a running worker of epoch 1.
    fn new() -> Self {
        let context = Context::new(Instant::now(), AgentConfig::default(), &build_descriptor(), 0);
        let mut supervisor = Supervisor::adopt_worker(context.now, build_assignment(1).get_id(), 1);
        supervisor.target = Target::Assigned(build_assignment(1));
        let mut fixture = Self { context, supervisor };
        assert_eq!(fixture.take_actions(), [Action::Activate(build_assignment(1).get_id())]);
        fixture
    }

    fn take_actions(&mut self) -> Vec<Action> {
        self.supervisor.reconcile_worker(&mut self.context);
        self.context.actions.drain(..).collect()
    }

    fn set_target(&mut self, target: Target) -> Vec<Action> {
        self.supervisor.target = target;
        self.take_actions()
    }

    fn exit_worker(&mut self, epoch: u64) {
        let worker = build_assignment(epoch).get_id();
        self.supervisor.handle_exit(&self.context, worker, ExitCause::Code(1).into());
        assert_eq!(self.take_actions(), []);
    }

    fn reply_with_restart(&mut self, epoch: u64) -> Vec<Action> {
        let response = ControlResponse::Restart(Some(build_assignment(epoch)));
        self.supervisor.handle_report_response(&self.context, Ok(Some(response)));
        self.take_actions()
    }
}

#[test]
fn epoch_in_both_a_list_and_a_reply_starts_once() {
    let mut fixture = Fixture::new();
    fixture.exit_worker(1);
    assert_eq!(fixture.set_target(Target::Assigned(build_assignment(2))), []);
    assert_eq!(
        fixture.reply_with_restart(2),
        [Action::Spawn(build_assignment(2), Default::default(), None)]
    );
    assert_eq!(fixture.set_target(Target::Assigned(build_assignment(2))), []);
}

#[test]
fn opened_epoch_without_a_record_is_reported_and_not_started_again() {
    let mut fixture = Fixture::new();
    let opened = Assignment { is_opened: true, ..build_assignment(1) };

    fixture.supervisor = Supervisor::start_worker(&mut fixture.context, opened);

    assert_eq!(fixture.take_actions(), []);
    let expected = Action::Spawn(build_assignment(2), Default::default(), None);
    assert_eq!(fixture.reply_with_restart(2), [expected]);
}

#[test]
fn list_that_predates_a_restart_leaves_the_new_worker_running() {
    let mut fixture = Fixture::new();
    fixture.exit_worker(1);
    assert_eq!(
        fixture.reply_with_restart(2),
        [Action::Spawn(build_assignment(2), Default::default(), None)]
    );
    assert_eq!(fixture.set_target(Target::Assigned(build_assignment(1))), []);
}

#[test]
fn reply_that_arrives_after_the_process_was_unassigned_starts_nothing() {
    let mut fixture = Fixture::new();
    fixture.exit_worker(1);
    assert_eq!(fixture.set_target(Target::Unassigned), []);
    assert_eq!(fixture.reply_with_restart(2), []);
    assert!(fixture.supervisor.is_done());
}

#[test]
fn shutdown_sends_sigkill_when_sigterm_has_timed_out() {
    let mut fixture = Fixture::new();
    let worker = build_assignment(1).get_id();
    let kill_at = fixture.context.now + Duration::from_secs(5);
    let actions = fixture.set_target(Target::Shutdown { kill_at });
    assert_eq!(actions, [Action::Signal(worker, StopSignal::Terminate)]);
    assert_eq!(fixture.supervisor.poll_timeout(), Some(kill_at));

    fixture.context.now = kill_at;

    assert_eq!(fixture.take_actions(), [Action::Signal(worker, StopSignal::Kill)]);
    fixture.exit_worker(1);
    assert_eq!(fixture.supervisor.poll_timeout(), None);
}

#[test]
fn restart_is_delayed_only_after_repeated_quick_failures() {
    let get_delay = |count| AgentConfig::default().get_restart_delay(count).as_millis();
    assert_eq!([0, 3, 4, 5, 9, u32::MAX].map(get_delay), [0, 0, 100, 200, 3200, 5000]);
}

#[test]
fn list_of_restored_servers_kills_the_workers_even_if_its_version_has_caught_up() {
    let reused_id = Assignment { name: "other-0".into(), ..build_assignment(2) };
    for (version, restored) in [(5, build_assignment(1)), (6, build_assignment(1)), (5, reused_id)]
    {
        let mut agent = create_agent([]);
        let mut deliver_list = |version, assignment| {
            let assignments = vec![assignment];
            apply_list(
                &mut agent,
                AssignmentList {
                    spare_groups: Vec::new(),
                    version,
                    assignments,
                    contexts: Default::default(),
                    lease: Default::default(),
                },
            )
        };
        assert_eq!(
            deliver_list(5, build_assignment(2)),
            [Action::Spawn(build_assignment(2), Default::default(), None)]
        );
        assert_eq!(deliver_list(5, build_assignment(2)), []);

        let kill = Action::Signal(build_assignment(2).get_id(), StopSignal::Kill);
        assert_eq!(deliver_list(version, restored), [kill]);
    }
}

/// A supervisor with a report in flight would neither start a worker nor end.
#[test]
fn exit_in_a_record_of_another_history_is_not_reported() {
    let (assignment, worker) = (build_assignment(1), build_assignment(1).get_id());
    for (assignments, expected) in [
        (vec![], Action::RemoveRecord(worker.process)),
        (vec![assignment.clone()], Action::Spawn(assignment, Default::default(), None)),
    ] {
        let mut agent = create_agent([(worker, 7)]);
        agent.handle_worker_exit(agent.context.now, worker, ExitCause::Code(0).into());

        let list = AssignmentList {
            spare_groups: Vec::new(),
            version: 1,
            assignments,
            contexts: Default::default(),
            lease: Default::default(),
        };

        assert_eq!(apply_list(&mut agent, list), [expected]);
    }
}

#[test]
fn adopted_worker_is_kept_only_if_a_list_has_its_placement_token() {
    let worker = build_assignment(1).get_id();
    let assignments = vec![build_assignment(1)];
    let list = AssignmentList {
        spare_groups: Vec::new(),
        version: 1,
        assignments,
        contexts: Default::default(),
        lease: Default::default(),
    };
    let kill = Action::Signal(worker, StopSignal::Kill);
    assert_eq!(
        apply_list(&mut create_agent([(worker, 1)]), list.clone()),
        [Action::Activate(worker)]
    );
    assert_eq!(apply_list(&mut create_agent([(worker, 7)]), list), [kill]);
}

#[test]
fn agent_without_an_answer_leaves_the_heartbeats_to_its_shims_only_for_hot_standbys() {
    for uses_hot_standbys in [false, true] {
        let mut agent = create_agent([]);
        let assignments = vec![Assignment { uses_hot_standbys, ..build_assignment(1) }];
        let (spare_groups, contexts) = Default::default();
        apply_list(
            &mut agent,
            AssignmentList {
                version: 1,
                assignments,
                spare_groups,
                contexts,
                lease: Default::default(),
            },
        );
        let is_cut_off = [(); 3].map(|()| {
            let tick = agent.poll_tick().unwrap();
            agent.handle_timeout(agent.ticker.poll_timeout());
            tick.needs_shim_heartbeats
        });
        assert_eq!(is_cut_off, [false, false, uses_hot_standbys]);
    }
}

#[test]
fn worker_gets_the_context_of_its_own_job() {
    let assignment = build_assignment(1);
    let build_context = |umask| SubmitterContext { umask: Some(umask), ..Default::default() };
    let contexts =
        [(assignment.job, build_context(0o27)), (assignment.job.next(), build_context(0))];
    let assignments = vec![assignment.clone()];

    let list = AssignmentList {
        spare_groups: Vec::new(),
        version: 1,
        assignments,
        contexts: contexts.into(),
        lease: Default::default(),
    };

    let expected = Action::Spawn(assignment, build_context(0o27).into(), None);
    assert_eq!(apply_list(&mut create_agent([]), list), [expected]);
}

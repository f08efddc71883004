//! The interleaving that each of the rules R20-R24 closes.

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::heartbeat::LivenessReport;
use tuplelog_protocol::ids::{AgentId, Incarnation, LogIndex, ProcessId, ShardId};
use tuplelog_protocol::inspect::{ProcessFilter, ProcessState, ProcessSummary};
use tuplelog_protocol::job::{
    Assignment, ExitCause, ExitCredentials, ExitReport, JobSpec, StandbyMode,
};
use tuplelog_scenarios::{Client, Cluster, Message, SPACE_NAME};
use tuplelog_session::{Call, CallOutput, Error, Event};

use crate::jobs::*;
use crate::support::*;

const NAME: &str = "worker-0";
const ORIGINAL_AGENT: AgentId = AgentId(1);
const STANDBY_AGENT: AgentId = AgentId(2);

fn get_summary(cluster: &mut Cluster) -> ProcessSummary {
    let filter = ProcessFilter::Space(SPACE_NAME.into());
    match cluster
        .send_control_request(ControlRequest::ListProcesses { filter, after: ProcessId(0) })
    {
        ControlResponse::Processes(mut processes) => processes.remove(0),
        response => panic!("expected processes, got {response:?}"),
    }
}

/// Returns a cluster with a job of one process, and the first worker of that.
fn start_job() -> (Cluster, Client) {
    let mut cluster = Cluster::default();
    cluster.loses_renewals = true;
    list_assignments(&mut cluster, ORIGINAL_AGENT);
    submit_job(&mut cluster, JobSpec { standby_mode: StandbyMode::Hot, ..build_job_spec(1) });
    let assignment = list_assignments(&mut cluster, ORIGINAL_AGENT).remove(0);
    let original = open_worker(&mut cluster, &assignment);
    list_assignments(&mut cluster, STANDBY_AGENT);
    // An open counts as a renewal, which refuses a promotion for 1.8 s.
    (0..5).for_each(|_| report_heard_agents(&mut cluster, &[ORIGINAL_AGENT, STANDBY_AGENT]));
    (cluster, original)
}

/// An agent that is not heard until the next report has then been silent for more than 1 s.
const HEARTBEAT_AGE: Duration = Duration::from_millis(700);

fn report_heard_agents(cluster: &mut Cluster, agents: &[AgentId]) {
    let measure_age =
        |agent| if agents.contains(&agent) { HEARTBEAT_AGE } else { 2 * HEARTBEAT_AGE };
    let known_agents = agents.iter().copied().chain([ORIGINAL_AGENT, STANDBY_AGENT]);
    let report = LivenessReport(
        known_agents.map(|agent| (LeaseHolder::Agent(agent), measure_age(agent))).collect(),
    );
    cluster.send_request(ShardId::CONTROL, ControlRequest::ReportLiveness(report).into()).unwrap();
    cluster.advance_time(Duration::from_millis(400));
}

fn start_standby_open(cluster: &mut Cluster) -> Client {
    let id = Some(list_assignments(cluster, STANDBY_AGENT)[0].get_id());
    cluster.start_open_with(NAME, |options| (options.standby, options.assignment) = (id, id))
}

/// Makes the leader suspect the original, whose calls still reach the shards.
fn start_standby(cluster: &mut Cluster) -> Client {
    report_heard_agents(cluster, &[STANDBY_AGENT]);
    let standby = start_standby_open(cluster);
    assert!(matches!(cluster.poll_event(standby), Some(Event::Opened { .. })));
    standby
}

/// Opens the process again under the assignment of `agent`, and returns the restored checkpoint.
fn reopen_worker(cluster: &mut Cluster, agent: AgentId) -> Option<Bytes> {
    let assignment = Some(list_assignments(cluster, agent)[0].get_id());
    let worker = cluster.start_open_with(NAME, |options| options.assignment = assignment);
    match cluster.poll_event(worker) {
        Some(Event::Opened { restored_checkpoint }) => restored_checkpoint,
        event => panic!("expected `Opened`, got {event:?}"),
    }
}

fn list_applied_indexes(cluster: &Cluster) -> Vec<LogIndex> {
    cluster.list_shards().into_iter().map(|shard| cluster.get_applied_index(shard)).collect()
}

fn is_promotion(message: &Message) -> bool {
    matches!(message.as_control_request(), Some(ControlRequest::Promote(_)))
}

#[track_caller]
fn assert_unpromoted(cluster: &mut Cluster, result: Result<CallOutput, Error>) {
    assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
    assert_ne!(get_summary(cluster).agent, Some(STANDBY_AGENT));
}

#[test]
fn r20_standby_replays_complete_calls_without_changing_any_shard() {
    let (mut cluster, original) = start_job();
    let put = Call::Put(vec![make_task(&mut cluster, 0, 1), make_task(&mut cluster, 1, 2)]);
    let spawn = Call::Spawn {
        name: "child".into(),
        command: vec!["model".into()],
        stream_count: 1,
        shape: Default::default(),
    };
    for (count, call) in (1..).zip([&put, &spawn]) {
        report_heard_agents(&mut cluster, &[STANDBY_AGENT]);
        cluster.run_call(original, call.clone()).unwrap();
        let indexes = list_applied_indexes(&cluster);

        let standby = start_standby_open(&mut cluster);

        for call in [&put, &spawn].into_iter().take(count) {
            assert_eq!(cluster.run_call(standby, call.clone()), Ok(CallOutput::Done));
        }
        assert_eq!(cluster.start_checkpoint(standby, "ignored"), None);
        assert!(!cluster.get_session(standby).is_replaying());
        assert_eq!(list_applied_indexes(&cluster), indexes);
    }
}

#[test]
fn r20_partly_applied_put_promotes_and_is_completed() {
    for missing_shard in [0, 1] {
        let (mut cluster, original) = start_job();
        let put = Call::Put(vec![make_task(&mut cluster, 0, 1), make_task(&mut cluster, 1, 2)]);
        cluster.hold_messages(move |message| message.shard == ShardId::tuple(missing_shard));
        cluster.start_call(original, put.clone());
        cluster.crash_client(original);
        cluster.stop_holding();
        let standby = start_standby(&mut cluster);

        assert_eq!(cluster.run_call(standby, put), Ok(CallOutput::Done));

        assert_eq!(count_tuples(&mut cluster), 2);
        assert_eq!(get_summary(&mut cluster).agent, Some(STANDBY_AGENT));
    }
}

#[test]
fn r20_put_of_which_only_the_chunks_are_stored_promotes() {
    let (mut cluster, original) = start_job();
    cluster.hold_messages(is_put);
    cluster.start_call(original, make_put(make_large_tuple(1)));
    cluster.crash_client(original);
    cluster.stop_holding();
    let standby = start_standby(&mut cluster);

    cluster.put_tuple(standby, &make_large_tuple(1));

    assert_eq!(cluster.take_tuple(standby, &large_template()), make_large_tuple(1));
}

#[test]
fn r20_batch_with_a_missing_determinant_promotes() {
    let (mut cluster, original) = start_job();
    let tasks = vec![make_task(&mut cluster, 0, 1), make_task(&mut cluster, 1, 2)];
    let take_each = Call::TakeEach(tasks.iter().map(make_exact_template).collect());
    let producer = cluster.open_process("producer");
    cluster.put_tuple(producer, &tasks[0]);
    cluster.start_call(original, take_each.clone());
    let standby = start_standby(&mut cluster);

    cluster.start_call(standby, take_each);

    assert_eq!(cluster.poll_event(standby), Some(Event::Promoted));
    cluster.put_tuple(producer, &tasks[1]);
    assert_eq!(cluster.poll_output(standby), Some(Ok(CallOutput::Tuples(tasks))));
}

#[test]
fn r21_standby_that_differs_from_the_log_ends_without_a_divergence() {
    for differing_call in [make_put(make_item(2)), Call::Finish] {
        let (mut cluster, original) = start_job();
        cluster.put_tuple(original, &make_item(1));
        let standby = start_standby(&mut cluster);

        let result = cluster.run_call(standby, differing_call);

        assert_unpromoted(&mut cluster, result);
        cluster.put_tuple(original, &make_item(3));
    }
}

#[test]
fn r21_log_that_grows_during_the_gather_has_no_gap() {
    let (mut cluster, original) = start_job();
    let tasks = [make_task(&mut cluster, 0, 1), make_task(&mut cluster, 1, 2)];
    let producer = cluster.open_process("producer");
    tasks.iter().for_each(|task| cluster.put_tuple(producer, task));
    report_heard_agents(&mut cluster, &[STANDBY_AGENT]);
    cluster.hold_messages(|message| message.shard == ShardId::tuple(1));
    let standby = start_standby_open(&mut cluster);
    let late_gather = cluster.stop_holding();
    tasks.iter().for_each(|task| drop(cluster.take_tuple(original, &make_exact_template(task))));

    cluster.deliver_messages(&late_gather);

    for task in tasks {
        assert_eq!(cluster.take_tuple(standby, &make_exact_template(&task)), task);
    }
    assert!(cluster.get_session(standby).is_standby());
}

#[test]
fn r22_promotion_is_refused_if_anything_has_happened_to_the_process() {
    let changes: [fn(&mut Cluster, Client); 6] = [
        // One heartbeat of the shim of the original ends the standby.
        |cluster, _| {
            let ProcessSummary { id, epoch, .. } = get_summary(cluster);
            let senders = [LeaseHolder::Shim(id, epoch), LeaseHolder::Agent(STANDBY_AGENT)];
            let senders = senders.into_iter().map(|sender| (sender, HEARTBEAT_AGE)).collect();
            let report = LivenessReport(senders);
            let request = ControlRequest::ReportLiveness(report);
            cluster.send_request(ShardId::CONTROL, request.into()).unwrap();
            cluster.advance_time(Duration::from_millis(400));
        },
        // The agent has 2 s to report that the original is dead.
        |cluster, _| {
            (0..6).for_each(|_| report_heard_agents(cluster, &[ORIGINAL_AGENT, STANDBY_AGENT]))
        },
        |cluster, _| _ = reopen_worker(cluster, ORIGINAL_AGENT),
        |cluster, original| _ = cluster.run_call(original, Call::Finish).unwrap(),
        |cluster, _| {
            let ProcessSummary { id: process, epoch, .. } = get_summary(cluster);
            let request = ControlRequest::RestartProcess { process, epoch };
            cluster.send_request(ShardId::CONTROL, request.into()).unwrap();
        },
        |cluster, original| {
            cluster.put_tuple(original, &make_item(1));
            cluster.commit_checkpoint(original, "past the standby");
        },
    ];
    for change_process in changes {
        let (mut cluster, original) = start_job();
        let standby = start_standby(&mut cluster);
        change_process(&mut cluster, original);

        let result = cluster.run_call(standby, make_put(make_item(1)));

        assert_unpromoted(&mut cluster, result);
        assert_eq!(cluster.list_sent_requests(standby, is_promotion).len(), 1);
    }
}

#[test]
fn r22_repeated_promotion_starts_one_incarnation_and_keeps_the_epoch() {
    let (mut cluster, _) = start_job();
    let standby = start_standby(&mut cluster);
    let expected_id = list_assignments(&mut cluster, STANDBY_AGENT)[0].get_id();
    cluster.put_tuple(standby, &make_item(1));

    let replies = cluster.deliver_messages(&cluster.list_sent_requests(standby, is_promotion));

    assert!(matches!(replies[..], [Some(Ok(_))]));
    assert_eq!(get_summary(&mut cluster).incarnation, Incarnation(2));
    let assignment = list_assignments(&mut cluster, STANDBY_AGENT).remove(0);
    assert_eq!((assignment.get_id(), assignment.standby_mode.is_some()), (expected_id, false));
    assert_eq!(list_assignments(&mut cluster, ORIGINAL_AGENT), []);
}

#[test]
fn r23_take_that_the_original_made_after_the_gather_is_replayed() {
    for hit_shard in [0, 1] {
        let (mut cluster, original) = start_job();
        let (taken_task, other_task) =
            (make_task(&mut cluster, hit_shard, 1), make_task(&mut cluster, 1 - hit_shard, 2));
        let (standby, producer) = (start_standby(&mut cluster), cluster.open_process("producer"));
        cluster.put_tuple(producer, &taken_task);
        cluster.take_tuple(original, &task_template());
        cluster.put_tuple(producer, &other_task);

        assert_eq!(cluster.take_tuple(standby, &task_template()), taken_task);

        let result = cluster.run_call(original, make_put(make_item(1)));
        assert!(matches!(result, Err(Error::Fenced { .. })));
        assert_eq!(count_tuples(&mut cluster), 1);
    }
}

#[test]
fn r23_fence_keeps_a_checkpoint_that_committed_after_the_gather() {
    let (mut cluster, original) = start_job();
    cluster.put_tuple(original, &make_item(1));
    let standby = start_standby(&mut cluster);
    cluster.commit_checkpoint(original, "after the gather");

    cluster.put_tuple(standby, &make_item(1));
    cluster.put_tuple(standby, &make_item(2));

    assert_eq!(reopen_worker(&mut cluster, STANDBY_AGENT).unwrap(), "after the gather");
}

#[test]
fn r24_exit_of_a_standby_changes_nothing() {
    for cause in [ExitCause::Code(0), ExitCause::Code(1)] {
        let (mut cluster, _) = start_job();
        let expected = get_summary(&mut cluster);
        let standby = start_standby(&mut cluster);
        cluster.hold_messages(is_promotion);
        cluster.start_call(standby, make_put(make_item(1)));
        let late_promotion = cluster.stop_holding();
        let Assignment { process, epoch, placement_token, .. } =
            list_assignments(&mut cluster, STANDBY_AGENT)[0];

        let history = ExitCredentials { placement_token, agent_epoch: Default::default() };
        let report = ExitReport { process, epoch, cause, output_tail: String::new() };
        cluster.send_control_request(ControlRequest::ReportExit(report, history));
        cluster.deliver_messages(&late_promotion);

        let summary = get_summary(&mut cluster);
        assert_eq!(ProcessSummary { activity: expected.activity.clone(), ..summary }, expected);
    }
}

#[test]
fn r24_finish_promotes_first_and_is_checked_against_the_fenced_log() {
    for has_late_call in [false, true] {
        let (mut cluster, original) = start_job();
        let standby = start_standby(&mut cluster);
        if has_late_call {
            cluster.put_tuple(original, &make_item(1));
        }

        let result = cluster.run_call(standby, Call::Finish);

        assert_eq!(matches!(result, Err(Error::Divergence { .. })), has_late_call);
        let summary = get_summary(&mut cluster);
        assert_eq!(summary.state != ProcessState::Finishing, has_late_call);
        assert_eq!(summary.incarnation, Incarnation(2));
    }
}

#[test]
fn r24_waiting_checkpoint_promotes_only_past_the_frontier() {
    let (mut cluster, original) = start_job();
    cluster.put_tuple(original, &make_item(1));
    let standby = start_standby(&mut cluster);
    assert!(!cluster.get_session(standby).needs_promotion());
    cluster.put_tuple(standby, &make_item(1));
    assert!(cluster.get_session(standby).needs_promotion());

    cluster.run_promotion(standby).unwrap();
    cluster.commit_checkpoint(standby, "promoted");

    assert_eq!(reopen_worker(&mut cluster, STANDBY_AGENT).unwrap(), "promoted");
}

#[test]
fn r23_promoted_standby_counts_retention_from_the_trim_point_of_the_reply() {
    let (mut cluster, original) = start_job();
    // No incarnation ever has more than two steps untrimmed.
    set_retention_limit(&mut cluster, 5 * STEP_RETAINED_BYTES / 2);
    (1..=2).for_each(|step| run_step(&mut cluster, original, step));
    let standby = start_standby(&mut cluster);
    cluster.commit_checkpoint(original, "step 2");
    run_step(&mut cluster, original, 3);
    cluster.crash_client(original);

    (1..=5).for_each(|step| run_step(&mut cluster, standby, step));

    let result = cluster.run_call(standby, make_try_take(item_template()));
    let Err(Error::RetentionLimit { retained_bytes, .. }) = result else { panic!("{result:?}") };
    assert_eq!(retained_bytes, 3 * STEP_RETAINED_BYTES);
}

//! The checkpoints of a replay, which peers get and the servers do not (R8).

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::job::JobSpec;
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Error, Event};

use crate::jobs::*;
use crate::support::*;

/// The exit code of a shell whose child got SIGKILL.
const KILLED: i32 = 137;
const STEP_COUNT: i64 = 10;
const STEP_TIME: Duration = Duration::from_secs(1);

/// Returns a cluster whose only worker has run [`STEP_COUNT`] steps and saved step 0, and the
/// worker that replaced it.
fn start_replay() -> (Cluster, Client) {
    let mut cluster = Cluster::with_peer_checkpoints();
    list_assignments(&mut cluster, AGENT);
    submit_job(&mut cluster, JobSpec { max_failure_count: 3, ..build_job_spec(1) });
    let [worker] = start_workers(&mut cluster);
    cluster.start_checkpoint(worker, "0");
    (1..=STEP_COUNT).for_each(|step| run_step(&mut cluster, worker, step));
    let (worker, _) = restart_worker(&mut cluster, worker, KILLED);
    (cluster, worker)
}

fn restart_worker(cluster: &mut Cluster, worker: Client, code: i32) -> (Client, Option<Bytes>) {
    cluster.crash_client(worker);
    let assignment = list_assignments(cluster, AGENT).remove(0);
    report_exit(cluster, &assignment, code);
    open_assigned_process(cluster)
}

fn open_assigned_process(cluster: &mut Cluster) -> (Client, Option<Bytes>) {
    list_assignments(cluster, AGENT);
    let assignment = list_assignments(cluster, AGENT).remove(0);
    let id = Some(assignment.get_id());
    let worker = cluster.start_open_with(&assignment.name, |options| options.assignment = id);
    let Some(Event::Opened { restored_checkpoint }) = cluster.poll_event(worker) else { panic!() };
    (worker, restored_checkpoint)
}

#[test]
fn r8_crash_before_the_frontier_repeats_only_the_end_of_the_replay() {
    let (mut cluster, worker) = start_replay();
    for step in 1..STEP_COUNT {
        cluster.advance_time(STEP_TIME);
        run_step(&mut cluster, worker, step);
        if cluster.is_checkpoint_due(worker) {
            assert_eq!(cluster.start_checkpoint(worker, &step.to_string()), None);
        }
    }
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(count_chunks(&mut cluster), 0);

    let (worker, checkpoint) = restart_worker(&mut cluster, worker, KILLED);

    let saved_step: i64 = str::from_utf8(&checkpoint.unwrap()).unwrap().parse().unwrap();
    assert!(saved_step >= STEP_COUNT - 3, "{saved_step}");
    (saved_step + 1..=STEP_COUNT + 1).for_each(|step| run_step(&mut cluster, worker, step));
    assert_eq!((count_chunks(&mut cluster), count_tuples(&mut cluster)), (1, 0));
}

#[test]
fn r8_checkpoint_of_a_divergent_replay_is_never_flushed_and_is_void_after_its_failure() {
    let (mut cluster, worker) = start_replay();
    cluster.put_tuple(worker, &make_item(-1));
    cluster.start_checkpoint(worker, "divergent");

    let (worker, checkpoint) = restart_worker(&mut cluster, worker, KILLED);
    assert_eq!(checkpoint.unwrap(), "divergent");
    let result = cluster.run_call(worker, make_take(item_template()));
    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
    assert_eq!(count_chunks(&mut cluster), 0);

    let (worker, checkpoint) = restart_worker(&mut cluster, worker, 1);
    assert_eq!(checkpoint.unwrap(), "0");
    (1..=STEP_COUNT).for_each(|step| run_step(&mut cluster, worker, step));
}

#[test]
fn replay_shares_no_checkpoint_without_a_new_call() {
    let (mut cluster, worker) = start_replay();
    cluster.start_checkpoint(worker, "not progress");
    assert_eq!(cluster.peer_copies_mut().len(), 1);
}

/// No agent reports its exit, so nothing would void the checkpoint if that replay had diverged.
#[test]
fn r8_replay_of_a_process_outside_a_job_shares_no_checkpoint() {
    let mut cluster = Cluster::with_peer_checkpoints();
    let child = cluster.open_process("child");
    (1..=2).for_each(|step| run_step(&mut cluster, child, step));
    cluster.crash_client(child);
    let child = cluster.open_process("child");
    run_step(&mut cluster, child, 1);
    cluster.start_checkpoint(child, "step 1");
    assert!(cluster.peer_copies_mut().is_empty());
}

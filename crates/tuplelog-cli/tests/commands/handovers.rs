//! Workers of a coupled job that move to another agent at a checkpoint (R38).

use std::time::Duration;

use crate::health::{
    RingJob, get_worker_ip, has_replayed, read_call_times, start_cluster, wait_for_steps,
};
use crate::network::run_in_private_network;
use crate::support::wait_until;

/// Calls `start_move`, and expects that only the worker of `agent-1` restarts: once, and without a replay.
fn check_handover(job: &RingJob, expected_cause: &str, start_move: impl FnOnce()) {
    let worker = job.cluster.0.list_workers("agent-1").unwrap().remove(0);
    let rank = worker.name.strip_prefix("worker-").unwrap().parse().unwrap();

    start_move();

    wait_until("the successor opens", || read_call_times(rank, 2).first().copied());
    wait_for_steps("the job runs after the handover");
    assert!(!has_replayed(rank, 2));
    assert!(job.cluster.0.list_workers("agent-1").unwrap().is_empty());
    let events = job.cluster.get_json("job events test");
    let causes =
        events.as_array().unwrap()[1..].iter().map(|event| [&event["event"], &event["cause"]]);
    assert_eq!(Vec::from_iter(causes), [["move", expected_cause], ["recovery", expected_cause]]);
}

#[test]
fn drain_moves_a_worker_without_a_replay() {
    run_in_private_network(|_| {
        let job = RingJob::start();
        check_handover(&job, "its agent was drained", || {
            job.cluster.expect_exit("node drain agent-1 --wait", 0);
        });
    });
}

#[test]
fn worker_of_a_job_with_the_option_leaves_a_slow_machine_without_a_replay() {
    run_in_private_network(|network| {
        let job = RingJob::start_with(start_cluster(5), "--evacuate-slow-machines");
        check_handover(&job, "the links of its machine were faulty", || {
            let ip = job.cluster.0.get_node("agent-1").unwrap().ip;
            for ip in [ip, get_worker_ip(ip)] {
                network.delay_connections(ip, Duration::from_millis(50));
            }
        });
    });
}

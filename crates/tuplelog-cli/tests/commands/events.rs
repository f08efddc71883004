//! The history of a job.

use std::time::{Duration, SystemTime};

use serde_json::Value;
use tuplelog_local::{LocalOptions, Signal};
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{TestCluster, wait_until};

const LEASE: Duration = Duration::from_secs(4);

#[test]
fn events_name_the_time_host_cause_and_loss_of_each_interruption_after_the_job_has_ended() {
    let settings = Some(ClusterSettings { lease: LEASE, ..ClusterSettings::new(3) });
    let mut cluster = TestCluster::start_with(LocalOptions {
        agent_count: 3,
        settings,
        ..LocalOptions::default()
    });
    let start_time = SystemTime::now() - Duration::from_secs(1);
    let job = cluster.spawn_job("");
    let wait_for_incarnation = |incarnation: u64| {
        assert_eq!(cluster.add_term(0, 1), incarnation as i64);
        wait_until("the process has recovered", || {
            let process = cluster.get_json("process inspect worker-0");
            let is_live = process["incarnation"] == incarnation && process["state"] == "running";
            is_live.then(|| process["agent"].as_str().unwrap().to_owned())
        })
    };
    let first = wait_for_incarnation(1);
    cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);
    wait_for_incarnation(2);
    cluster.0.kill_machine(&first).unwrap();
    let second = wait_for_incarnation(3);
    cluster.expect_exit(&format!("node drain {second}"), 0);
    let third = wait_for_incarnation(4);
    cluster.finish_workers(1);
    let (_, notices) = job.expect_exit(0);
    cluster.0.stop().unwrap();
    cluster.0.start_stopped_nodes().unwrap();

    let Value::Array(events) = cluster.get_json("job events test") else { panic!() };

    let describe_event = |event: &Value| {
        ["event", "host", "cause"].map(|key| event[key].as_str().unwrap_or_default().to_owned())
    };
    let (kill, silence, drain) = (
        "killed by signal 9",
        "its machine was silent for the lease, or declared dead",
        "its agent was drained",
    );
    let expected = [
        ["running", "", ""],
        ["failure", &first, kill],
        ["recovery", &first, kill],
        ["failure", &first, silence],
        ["recovery", &second, silence],
        ["move", &second, drain],
        ["recovery", &third, drain],
        ["finished", "", ""],
    ];
    assert_eq!(events.iter().map(describe_event).collect::<Vec<_>>(), expected);
    assert!(events[4]["seconds_lost"].as_f64().unwrap() >= LEASE.as_secs_f64(), "{}", events[4]);
    for event in &events {
        let time = humantime::parse_rfc3339(event["time"].as_str().unwrap()).unwrap();
        assert!((start_time..=SystemTime::now()).contains(&time), "{event}");
    }
    assert!(notices.contains(&format!("failure of worker-0 on {first}: {kill}")), "{notices}");
    assert!(notices.contains("failures 2, moves 1, recoveries 3"), "{notices}");
}

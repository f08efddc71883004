//! A process that was stopped, cancelled or closed takes no further tuple.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde_json::json;
use tuplelog::{ANY, Error, OpenOptions, Process, Tuple, template, tuple};
use tuplelog_admin::Admin;
use tuplelog_local::{LocalOptions, Signal};
use tuplelog_protocol::call::{Access, Call, CallHeader, Operation, Selector};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::ids::{Incarnation, ProcessId, Sequence, ShardId, SpaceId, StoreId};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::message::{
    ClientMessage, ClientMessageBody, ForwardableRequest, ForwardedRequest, RequestId,
};

use crate::backlog::wait_for_status;
use crate::limits::{connect, run_raw_client};
use crate::support::{Background, TestCluster, wait_until};

#[test]
#[ignore = "this is the worker of the other tests"]
fn run_blocked_worker() {
    let mut process = tuplelog::open().unwrap();
    println!("took {}", process.take(&template!["item", ANY]).unwrap());
    process.finish().unwrap();
}

/// The agent is paused, so that it kills no worker and only the shards can stop the take.
fn start_blocked_job() -> (TestCluster, Background, Process) {
    let lease = Duration::from_secs(3600);
    let settings = Some(ClusterSettings { lease, ..ClusterSettings::new(3) });
    let cluster =
        TestCluster::start_with(LocalOptions { agent_count: 1, settings, ..Default::default() });
    let mut command = cluster.build_command("run --space test --suspend-timeout 0 --");
    command.arg(std::env::current_exe().unwrap());
    command.args(["--exact", "withdrawal::run_blocked_worker", "--ignored", "--nocapture"]);
    let job = Background::spawn(&mut command);
    wait_for_waiter_count(&cluster, 1);
    cluster.0.pause_node("agent-0").unwrap();
    let producer = cluster.open_process("producer");
    (cluster, job, producer)
}

fn create_taker_options(cluster: &TestCluster) -> OpenOptions {
    OpenOptions::new().cluster(cluster.0.cluster_file()).space("test").name("taker")
}

fn start_blocked_take(
    cluster: &TestCluster,
    options: &OpenOptions,
) -> JoinHandle<(Result<Tuple, Error>, Process)> {
    let mut process = options.open().unwrap();
    let take = thread::spawn(move || (process.take(&template!["item", ANY]), process));
    wait_for_waiter_count(cluster, 1);
    take
}

#[track_caller]
fn wait_for_waiter_count(cluster: &TestCluster, expected_count: u64) {
    wait_until("the shards have the expected waiters", || {
        let status = cluster.get_json("status --timeout 60");
        (status["waiter_count"] == expected_count).then_some(())
    });
}

#[track_caller]
fn assert_put_is_not_taken(producer: &mut Process) {
    producer.put(tuple!["item", 1]).unwrap();
    assert_eq!(producer.try_read(&template!["item", ANY]), Ok(Some(tuple!["item", 1])));
}

#[test]
fn cancelled_job_takes_no_tuple() {
    let (cluster, job, mut producer) = start_blocked_job();

    cluster.get_json("job cancel test");

    assert_put_is_not_taken(&mut producer);
    job.expect_exit(1);
}

#[test]
fn cancellation_follows_a_concurrent_change_of_another_operator() {
    let (cluster, _job, _) = start_blocked_job();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let admin = Admin::connect(&cluster.0.cluster_file()).unwrap();
        let outdated_job = admin.list_jobs().await.unwrap().remove(0);
        cluster.get_json("job suspend test --timeout 0");

        let job = admin.change_job(&outdated_job, JobChange::Cancel).await.unwrap();

        assert_eq!(job.state, JobState::Cancelled);
    });
}

#[test]
fn suspended_job_takes_no_tuple_until_it_is_resumed() {
    let (cluster, job, mut producer) = start_blocked_job();
    drop(job);

    cluster.get_json("job suspend test --timeout 0");

    assert_put_is_not_taken(&mut producer);
    cluster.0.resume_node("agent-0").unwrap();
    cluster.get_json("job resume test");
    let (stdout, _) = cluster.expect_exit("job logs --follow test", 0);
    assert_eq!(stdout.matches(r#"took ("item", 1)"#).count(), 1, "{stdout}");
}

#[test]
fn job_of_a_terminated_run_takes_no_tuple() {
    let (_cluster, job, mut producer) = start_blocked_job();

    job.send_signal(Signal::TERM);
    job.expect_exit(75);

    assert_put_is_not_taken(&mut producer);
}

#[test]
fn process_that_an_operator_finished_takes_no_tuple() {
    let cluster = TestCluster::start(0);
    let mut producer = cluster.open_process("producer");
    let take = start_blocked_take(&cluster, &create_taker_options(&cluster));

    cluster.get_json("process finish taker");

    assert_put_is_not_taken(&mut producer);
    assert!(matches!(take.join().unwrap().0, Err(Error::AlreadyFinished { .. })));
}

#[test]
fn deleted_space_acknowledges_no_put() {
    let cluster = TestCluster::start(0);
    let mut producer = cluster.open_process("producer");

    cluster.get_json("space delete test");

    assert!(matches!(producer.put(tuple!["item", 1]), Err(Error::AlreadyFinished { .. })));
}

#[test]
fn command_names_the_shards_without_a_majority_and_waits_for_them() {
    let (cluster, server) = TestCluster::start_unreplicated();
    let mut producer = cluster.open_process("producer");
    cluster.0.pause_node(&server).unwrap();

    let mut deletion = Background::spawn(&mut cluster.build_command("space delete test"));

    let line = deletion.read_error_line();
    assert!(line.contains("waiting for a majority") && line.contains("tuple-"), "{line}");
    cluster.0.resume_node(&server).unwrap();
    deletion.expect_exit(0);
    assert!(matches!(producer.put(tuple!["item", 1]), Err(Error::AlreadyFinished { .. })));
}

#[test]
fn interrupted_take_is_withdrawn_whether_or_not_its_handle_is_closed() {
    let cluster = TestCluster::start(0);
    let mut producer = cluster.open_process("producer");
    for (name, should_close) in [("closed", true), ("open", false)] {
        let is_interrupted = Arc::new(AtomicBool::new(false));
        let hook_flag = is_interrupted.clone();
        let options = (create_taker_options(&cluster).name(name))
            .interrupt_hook(move || hook_flag.load(Ordering::Relaxed));
        let take = start_blocked_take(&cluster, &options);

        is_interrupted.store(true, Ordering::Relaxed);
        let (result, process) = take.join().unwrap();
        if should_close {
            drop(process)
        } else {
            wait_for_waiter_count(&cluster, 0)
        }

        assert_eq!(result, Err(Error::Interrupted));
        assert_put_is_not_taken(&mut producer);
        assert_eq!(cluster.open_process(name).take(&template!["item", ANY]), Ok(tuple!["item", 1]));
    }
}

#[test]
fn dropped_future_of_a_closed_async_handle_takes_no_tuple() {
    let cluster = TestCluster::start(0);
    let mut producer = cluster.open_process("producer");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut process = runtime.block_on(create_taker_options(&cluster).open_async()).unwrap();
    let template = template!["item", ANY];
    let (sender, receiver) = tokio::sync::oneshot::channel();

    thread::scope(|scope| {
        scope.spawn(|| {
            wait_for_waiter_count(&cluster, 1);
            sender.send(()).unwrap();
        });
        runtime.block_on(async {
            tokio::select! {
                result = process.take(&template) => panic!("the take returned {result:?}"),
                result = receiver => result.unwrap(),
            }
            process.close().await;
        });
    });

    assert_put_is_not_taken(&mut producer);
}

#[test]
fn take_whose_deadline_passed_in_an_outage_takes_no_tuple_afterwards() {
    let mut cluster = TestCluster::start(0);
    let mut producer = cluster.open_process("producer");
    let options = create_taker_options(&cluster).deadline(Duration::from_secs(8));
    let take = start_blocked_take(&cluster, &options);

    cluster.0.kill_all().unwrap();
    assert!(matches!(take.join().unwrap().0, Err(Error::Unavailable { .. })));
    cluster.0.start_stopped_nodes().unwrap();

    assert_put_is_not_taken(&mut producer);
}

#[test]
fn take_of_a_killed_command_is_withdrawn() {
    let cluster = TestCluster::start(0);
    cluster.get_json("space create test");
    let take = Background::spawn(&mut cluster.build_command("tuple take item any"));
    wait_for_waiter_count(&cluster, 1);

    drop(take);

    wait_for_waiter_count(&cluster, 0);
    cluster.get_json("tuple put item 1");
    assert_eq!(cluster.get_json("tuple take --timeout 0 item any"), json!(["item", 1]));
}

#[test]
fn take_of_a_command_keeps_its_position_in_the_queue() {
    let cluster = TestCluster::start(0);
    let mut producer = cluster.open_process("producer");
    let first = Background::spawn(&mut cluster.build_command("tuple take item any"));
    wait_for_waiter_count(&cluster, 1);
    let mut taker = cluster.open_process("taker");
    let second = thread::spawn(move || taker.take(&template!["item", ANY]));
    wait_for_waiter_count(&cluster, 2);
    cluster.expect_exit("tuple take --timeout 3s item any", 3);

    producer.put(tuple!["item", 1]).unwrap();
    producer.put(tuple!["item", 2]).unwrap();

    assert_eq!(first.expect_exit(0).0, "(\"item\", 1)\n", "the command lost its position");
    assert_eq!(second.join().unwrap(), Ok(tuple!["item", 2]));
}

#[test]
fn interrupted_command_prints_an_earlier_match_and_finishes_its_process() {
    let cluster = TestCluster::start(0);
    cluster.get_json("space create test");
    for (template, is_matched) in [("item any", true), ("item any", false), ("any any", false)] {
        let take = Background::spawn(&mut cluster.build_command(&format!("tuple take {template}")));
        wait_until("the take", || cluster.get_json("status")["blocked"].get(0).cloned());
        take.send_signal(Signal::STOP);
        if is_matched {
            cluster.get_json("tuple put item 1");
        }
        take.send_signal(Signal::INT);
        take.send_signal(Signal::CONT);

        let (output, _) = take.expect_exit(if is_matched { 0 } else { 130 });

        assert_eq!(output.contains("item"), is_matched);
        wait_for_waiter_count(&cluster, 0);
        let processes = cluster.get_json("process list");
        assert!(processes.as_array().unwrap().iter().all(|process| process["state"] == "finished"));
    }
}

#[test]
fn deletion_of_the_space_ends_a_waiting_command() {
    let cluster = TestCluster::start(0);
    for template in ["item any", "any any"] {
        cluster.get_json("space create test");
        let take = Background::spawn(&mut cluster.build_command(&format!("tuple take {template}")));
        wait_until("the take", || cluster.get_json("status")["blocked"].get(0).cloned());

        cluster.get_json("space delete test");

        take.expect_exit(1);
        assert_eq!(cluster.get_json("space list"), json!([]));
    }
}

#[test]
fn take_that_a_relay_has_forwarded_ends_with_the_connection_of_its_client() {
    let settings = ClusterSettings { tuple_shard_count: 1, ..ClusterSettings::new(3) };
    let cluster =
        TestCluster::start_with(LocalOptions { settings: Some(settings), ..Default::default() });
    let mut producer = cluster.open_process("producer");
    let header = CallHeader {
        space: SpaceId(1),
        process: ProcessId(1000),
        incarnation: Incarnation(1),
        sequence: Sequence(1),
        call_hash: Default::default(),
    };
    let template = TemplateKey::from(&template!["item", ANY]);
    let selector = Selector { index: 0, template, access: Access::Take, max_count: 1 };
    let call = Call { header, operation: Operation::Wait([selector].into()) };
    let stores = wait_for_status(&cluster, "the cluster serves", |status| status.healthy).servers;
    run_raw_client(&cluster, async |dialer, relay| {
        let mut connection = connect(&dialer, relay).await;
        // A relay never retries, and forgets a call after a few seconds.
        while cluster.get_json("status --timeout 60")["waiter_count"] != 1 {
            for server in &stores {
                let leader = StoreId(u64::from_str_radix(&server.store, 16).unwrap());
                let request = ForwardableRequest::Call(call.clone());
                let call = ForwardedRequest { leader, shard: ShardId::tuple(0), request };
                let body = ClientMessageBody::Forward(call);
                connection.queue(&ClientMessage { id: RequestId(1), body }).unwrap();
            }
            connection.flush().await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });

    wait_for_waiter_count(&cluster, 0);

    assert_put_is_not_taken(&mut producer);
}

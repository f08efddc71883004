//! Tests of the threads, tasks and failure states of the handles, against a mock server. The
//! protocol is tested in `tuplelog-session`.

mod mock_server;

use std::fs;
use std::future::poll_fn;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use tokio::task::JoinSet;
use tuplelog::limits::CHUNK_BYTES;
use tuplelog::{Error, template, tuple};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_transport::create_cluster_files;

use crate::mock_server::{MockServer, Observation};

#[test]
fn blocking_handle_uploads_and_renews_its_lease_between_calls() {
    let server = MockServer::start();
    let mut process = server.create_options().open().unwrap();
    for step in 0..3 {
        process.put(tuple!["step", step]).unwrap();
        process.checkpoint(vec![1; 5 * CHUNK_BYTES]).unwrap();
        server.wait_for(Observation::CheckpointCommit);
    }
    server.take_observations();
    server.wait_for(Observation::LeaseRenewal);
    process.finish().unwrap();
    server.wait_for(Observation::Finish);
}

#[test]
fn async_handle_uploads_and_renews_its_lease_between_calls() {
    let server = MockServer::start();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut process = runtime.block_on(server.create_options().open_async()).unwrap();
    runtime.block_on(process.checkpoint(vec![1; 5 * CHUNK_BYTES])).unwrap();
    server.wait_for(Observation::CheckpointCommit);
    server.take_observations();
    server.wait_for(Observation::LeaseRenewal);
}

/// `join!` polls a call in this way if its other future blocks.
#[test]
fn checkpoint_that_is_polled_once_is_uploaded_and_its_drop_fails_the_handle() {
    let server = MockServer::start();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut process = runtime.block_on(server.create_options().open_async()).unwrap();
    let mut call = Box::pin(process.checkpoint(vec![1; 5 * CHUNK_BYTES]));

    let first_poll = poll_fn(|context| Poll::Ready(call.as_mut().poll(context)));
    assert!(runtime.block_on(first_poll).is_pending());

    server.wait_for(Observation::CheckpointCommit);
    server.take_observations();
    server.wait_for(Observation::LeaseRenewal);
    drop(call);
    assert_eq!(runtime.block_on(process.put(tuple!["later"])), Err(Error::Interrupted));
}

#[test]
fn calls_complete_while_the_runtime_moves_between_threads() {
    let server = MockServer::start();
    let mut process = server.create_options().open().unwrap();
    for step in 0..300_i64 {
        process.put(tuple!["step", step]).unwrap();
        process.checkpoint(vec![1; 100]).unwrap();
        std::thread::sleep(Duration::from_millis(step as u64 % 13));
    }
    assert_eq!(process.sequence().0, 300);
}

#[test]
fn dropped_handle_has_committed_its_awaited_checkpoint_and_has_not_finished() {
    let server = MockServer::start();
    let mut process = server.create_options().open().unwrap();
    process.checkpoint_and_wait(vec![1; 10]).unwrap();
    drop(process);
    let observations = server.take_observations();
    assert!(observations.contains(&Observation::CheckpointCommit), "{observations:?}");
    assert!(!observations.contains(&Observation::Finish), "{observations:?}");
}

#[test]
fn interrupt_hook_stops_a_blocked_call_and_fails_the_handle() {
    let server = MockServer::start();
    let flag = Arc::new(AtomicBool::new(false));
    let hook_flag = flag.clone();
    let options = server.create_options().interrupt_hook(move || hook_flag.load(Ordering::Relaxed));
    let mut process = options.open().unwrap();
    let worker = std::thread::spawn(move || {
        (process.take(&template!["absent"]), process.put(tuple!["later"]))
    });
    server.wait_for(Observation::Wait);
    flag.store(true, Ordering::Relaxed);
    assert_eq!(worker.join().unwrap(), (Err(Error::Interrupted), Err(Error::Interrupted)));
}

#[test]
fn interrupt_hook_stops_an_open_without_servers() {
    let server = MockServer::start();
    let text = fs::read_to_string(server.get_path("client.toml")).unwrap();
    fs::write(server.get_path("client.toml"), text.replace("\"rendezvous\"", "\"empty\"")).unwrap();
    let result = server.create_options().interrupt_hook(|| true).open();
    assert_eq!(result.unwrap_err(), Error::Interrupted);
}

#[test]
#[ignore = "this is the program of the next test"]
fn open_without_servers() {
    tuplelog::OpenOptions::new().deadline(Duration::from_secs(60)).open().unwrap();
}

#[test]
fn program_without_a_subscriber_is_warned_on_standard_error_when_it_stalls() {
    let directory = tempfile::tempdir().unwrap();
    let paths = create_cluster_files(directory.path(), ClusterSettings::new(1), &[]).unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "open_without_servers", "--ignored"])
        .env("TUPLELOG_CLUSTER", paths.client_file)
        .envs([("TUPLELOG_SPACE", "space"), ("TUPLELOG_PROCESS", "worker")])
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();

    let line = BufReader::new(child.stderr.take().unwrap()).lines().next();

    child.kill().and_then(|()| child.wait()).unwrap();
    let line = line.unwrap().unwrap();
    assert!(line.starts_with("tuplelog: process \"worker\" has waited"), "{line}");
}

#[tokio::test]
async fn dropped_call_fails_the_handle_but_an_unstarted_or_invalid_one_does_not() {
    let server = MockServer::start();
    let mut process = server.create_options().open_async().await.unwrap();
    let template = template!["absent"];
    drop(process.take(&template));
    assert!(matches!(process.put(tuplelog::Tuple(vec![])).await, Err(Error::InvalidArgument(_))));
    process.put(tuple!["first"]).await.unwrap();

    tokio::time::timeout(Duration::ZERO, process.take(&template)).await.unwrap_err();
    assert_eq!(process.put(tuple!["second"]).await, Err(Error::Interrupted));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_async_handles_share_their_options() {
    let server = MockServer::start();
    let options = server.create_options();
    let mut tasks = JoinSet::new();
    for index in 0..200 {
        let options = options.clone().name(format!("worker-{index}"));
        tasks.spawn(async move {
            let mut process = options.open_async().await?;
            for step in 0..20 {
                process.put(tuple!["step", step]).await?;
            }
            Ok::<_, Error>(process.sequence().0)
        });
    }
    assert_eq!(tasks.join_all().await, vec![Ok(20); 200]);
}

#[test]
fn child_of_a_fork_gets_an_error_and_leaves_the_handle_of_its_parent_intact() {
    let server = MockServer::start();
    let mut process = server.create_options().open().unwrap();
    // SAFETY: the child uses only the handle and the allocator, and leaves through `_exit`.
    let child_pid = unsafe { libc::fork() };
    if child_pid == 0 {
        let is_refused = process.put(tuple!["child"]) == Err(Error::Forked);
        drop(process);
        // SAFETY: `_exit` has no precondition.
        unsafe { libc::_exit(i32::from(!is_refused)) };
    }
    let mut status = -1;
    // SAFETY: `status` is a valid destination.
    assert_eq!(unsafe { libc::waitpid(child_pid, &raw mut status, 0) }, child_pid);
    assert_eq!(status, 0);
    process.put(tuple!["parent"]).unwrap();
}

#[test]
fn wrong_or_missing_credential_is_an_authentication_error() {
    let (server, other_server) = (MockServer::start(), MockServer::start());
    fs::copy(other_server.get_path("client.pem"), server.get_path("client.pem")).unwrap();
    assert!(matches!(server.create_options().open(), Err(Error::Authentication(_))));
    fs::remove_file(server.get_path("client.pem")).unwrap();
    assert!(matches!(server.create_options().open(), Err(Error::Authentication(_))));
}

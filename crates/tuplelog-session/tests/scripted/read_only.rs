//! The open that only returns the durable checkpoint.

use std::time::Duration;

use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_session::{Call, CallOutput, Durability, Error, Event, OpenMode, SessionOptions};

use crate::payloads::{Chunks, accept_chunks, serve_chunks};
use crate::replay::put;
use crate::script::{Script, create_opened, create_options};

/// Returns what the control shard and the chunk shards have after each commit of one process.
fn commit_checkpoints() -> [(Opened, Chunks); 2] {
    let mut script = Script::open();
    ["older", "newer"].map(|data| {
        script.session.start_checkpoint(script.now, data.into(), Durability::Eventual).unwrap();
        let chunks = accept_chunks(&mut script);
        let commit = script.take_request();
        script.reply(&commit, Response::Done);
        let ControlRequest::CommitCheckpoint { manifests, .. } = commit.get_control_request()
        else {
            panic!("{commit:?}")
        };
        let manifest = manifests[0];
        (Opened { checkpoint: Some(manifest), ..create_opened(1) }, chunks)
    })
}

fn answer_describe(script: &mut Script, opened: &Opened) {
    let describe = script.take_matching(|request| matches!(request, Request::Control(_))).remove(0);
    let request = describe.get_control_request();
    assert!(matches!(
        request,
        ControlRequest::Describe { .. } | ControlRequest::DescribeById { .. }
    ));
    script.reply(&describe, ControlResponse::Opened(opened.clone()).into());
}

fn start_open() -> Script {
    Script::new(SessionOptions { mode: OpenMode::ReadOnly, syncs_output: true, ..create_options() })
}

#[test]
fn read_only_session_returns_the_checkpoint_and_sends_nothing_else() {
    let [(opened, chunks), _] = commit_checkpoints();
    let mut script = start_open();
    answer_describe(&mut script, &opened);
    serve_chunks(&mut script, &chunks);
    assert_eq!(script.take_events(), [Event::Opened { restored_checkpoint: Some("older".into()) }]);

    let (session, now) = (&mut script.session, script.now);
    assert!(matches!(session.start_call(now, put(1)), Err(Error::InvalidArgument(_))));
    let result = session.start_checkpoint(now, "other".into(), Durability::Final);
    assert!(matches!(result, Err(Error::InvalidArgument(_))));
    script.advance_time(Duration::from_secs(60));
    assert!(!script.is_checkpoint_due());
    script.start_call(Call::Finish);

    assert_eq!(script.take_events(), [Event::CallCompleted(CallOutput::Done)]);
    assert!(script.take_matching(|_| true).is_empty() && script.lease_renewals.is_empty());
}

#[test]
fn read_only_session_downloads_the_next_checkpoint_if_its_own_is_freed() {
    let [(older, _), (newer, chunks)] = commit_checkpoints();
    let mut script = start_open();
    answer_describe(&mut script, &older);
    for _ in 0..20 {
        serve_chunks(&mut script, &chunks);
        for describe in script.take_matching(|request| matches!(request, Request::Control(_))) {
            script.reply(&describe, ControlResponse::Opened(newer.clone()).into());
        }
        script.advance_time(Duration::from_millis(500));
    }
    assert_eq!(script.take_events(), [Event::Opened { restored_checkpoint: Some("newer".into()) }]);
}

//! Waits for the members of an elastic group.

use std::collections::BTreeSet;

use tuplelog_protocol::call::{Access, Operation};
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::ensemble::{EnsemblePosition, EnsembleVersion, EnsembleView};
use tuplelog_protocol::ids::{GroupId, Incarnation, ProcessId};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{Call, CallOutput, Senders};

use crate::script::{Script, Sent, create_opened, create_options, inline};

const SENDER: (ProcessId, Incarnation) = (ProcessId(77), Incarnation(3));

fn build_view(id: u64, ended_ranks: BTreeSet<u32>) -> EnsembleView {
    EnsembleView {
        version: EnsembleVersion { id: GroupId(id), change_count: ended_ranks.len() as u64 },
        active_ranks: Vec::new(),
        stopped_streams: ended_ranks.iter().map(|&rank| (rank, vec![SENDER])).collect(),
        ended_ranks,
    }
}

fn answer_watch(script: &mut Script, view: Option<EnsembleView>) {
    let is_watch = |request: &Request| matches!(request, Request::Control(it) if matches!(**it, ControlRequest::WatchEnsemble { .. }));
    let watch = script.take_matching(is_watch).remove(0);
    script.reply(&watch, ControlResponse::Ensemble(view).into());
}

fn take_read(script: &mut Script) -> Sent {
    let is_read = |request: &Request| matches!(request, Request::Control(it) if matches!(**it, ControlRequest::GetEnsemble { .. }));
    script.take_matching(is_read).remove(0)
}

fn start_take(script: &mut Script) -> Sent {
    let senders = Senders { group: "member".into(), ranks: [1].into() };
    let templates = vec![template!["state", 1, ANY]];
    script.start_call(Call::MatchFrom { senders, templates, access: Access::Take });
    script.take_matching(|request| request.get_call().is_some()).remove(0)
}

fn is_to_shard(request: &Request) -> bool {
    !matches!(request, Request::Control(_))
}

#[test]
fn take_from_a_retired_member_times_out_only_after_its_shard_has_revoked_that() {
    for late_put in [None, Some(tuple!["state", 1, 0])] {
        // A member of the group needs no `GetEnsemble`.
        let position =
            EnsemblePosition { group: "member".into(), id: GroupId(1), rank: 0, initial_count: 3 };
        let opened = Opened { ensemble: Some(position), ..create_opened(1) };
        let mut script = Script::open_with(create_options(), opened);
        let wait = start_take(&mut script);
        answer_watch(&mut script, Some(build_view(1, [2].into())));
        assert!(script.take_matching(is_to_shard).is_empty());

        answer_watch(&mut script, Some(build_view(1, [1, 2].into())));

        let [revoke] = script.take_matching(is_to_shard).try_into().unwrap();
        assert!(matches!(&revoke.request, Request::Revoke(it) if it.incarnations == [SENDER]));
        assert_eq!(revoke.shard, wait.shard);
        script.reply(&revoke, Response::Done);
        let [timeout] = script.take_matching(is_to_shard).try_into().unwrap();
        assert!(matches!(timeout.get_operation(), Operation::Try(_)));
        script.reply_with_matches(&timeout, late_put.iter().map(inline).collect());
        assert_eq!(script.take_output(), CallOutput::Tuples(Vec::from_iter(late_put)));
    }
}

#[test]
fn stale_view_neither_ends_nor_fails_a_take_from_a_member_of_the_next_job() {
    for stale_view in [Some(build_view(1, [1].into())), None] {
        let mut script = Script::open();
        let first_wait = start_take(&mut script);
        answer_watch(&mut script, Some(build_view(1, [1].into())));
        let obsolete_read = take_read(&mut script);
        script.reply_with_matches(&first_wait, vec![inline(&tuple!["state", 1, 0])]);
        script.take_output();

        start_take(&mut script);
        answer_watch(&mut script, stale_view.clone());
        script.reply(
            &obsolete_read,
            ControlResponse::Ensemble(Some(build_view(1, [1].into()))).into(),
        );
        answer_watch(&mut script, stale_view);
        let read = take_read(&mut script);
        script.reply(&read, ControlResponse::Ensemble(Some(build_view(2, [].into()))).into());
        assert!(script.take_matching(is_to_shard).is_empty());

        answer_watch(&mut script, Some(build_view(2, [1].into())));
        let [revoke] = script.take_matching(is_to_shard).try_into().unwrap();
        assert!(matches!(revoke.request, Request::Revoke(_)));
    }
}

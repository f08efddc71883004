//! Waits for the members of an elastic group.

use std::collections::BTreeSet;

use tuplelog_protocol::call::{Access, Operation};
use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::ensemble::{EnsembleVersion, EnsembleView};
use tuplelog_protocol::ids::{GroupId, Incarnation, ProcessId};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{Call, CallOutput, Senders};

use crate::script::{Script, inline};

const SENDER: (ProcessId, Incarnation) = (ProcessId(77), Incarnation(3));

fn retire_ranks(script: &mut Script, ended_ranks: BTreeSet<u32>) {
    let watch = script.take_matching(|request| matches!(request, Request::Control(_))).remove(0);
    let view = EnsembleView {
        version: EnsembleVersion { id: GroupId(1), change_count: ended_ranks.len() as u64 },
        active_ranks: Vec::new(),
        stopped_streams: ended_ranks.iter().map(|&rank| (rank, vec![SENDER])).collect(),
        ended_ranks,
    };
    script.reply(&watch, ControlResponse::Ensemble(Some(view)).into());
}

#[test]
fn take_from_a_retired_member_times_out_only_after_its_shard_has_revoked_that() {
    for late_put in [None, Some(tuple!["state", 1, 0])] {
        let mut script = Script::open();
        let senders = Senders { group: "member".into(), ranks: [1].into() };
        let templates = vec![template!["state", 1, ANY]];
        script.start_call(Call::MatchFrom { senders, templates, access: Access::Take });
        let wait = script.take_matching(|request| request.get_call().is_some()).remove(0);
        let is_to_shard = |request: &Request| !matches!(request, Request::Control(_));
        retire_ranks(&mut script, [2].into());
        assert!(script.take_matching(is_to_shard).is_empty());

        retire_ranks(&mut script, [1, 2].into());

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

//! How groups form.

use tuplelog_protocol::group::{GroupSpec, Membership};
use tuplelog_protocol::ids::GroupId;
use tuplelog_protocol::join::{Join, JoinResult};

use super::*;

const RETRY: Option<JoinResult> = Some(JoinResult::Retry { absence: None });

impl Harness {
    fn open_member(&mut self, name: &str, rank: u32, size: u32) -> Join {
        let Opened { process, incarnation, .. } = self.open_process(name, None);
        Join { process, incarnation, group: GroupSpec { name: "ocean".into(), rank, size } }
    }

    /// Sends each of `joins`, and returns the answers after `seconds`.
    fn run_joins(&mut self, joins: &[&Join], seconds: f64) -> Vec<Option<JoinResult>> {
        let send_join = |&join: &&Join| self.send(ControlRequest::JoinGroup(join.clone()));
        let origins: Vec<_> = joins.iter().map(send_join).collect();
        self.run_for_seconds(seconds);
        let get_result = |origin| match self.leader.replies.remove(origin)? {
            Ok(Response::Control(response)) => match *response {
                ControlResponse::Join(result) => Some(result),
                other => panic!("expected `Join`, got {other:?}"),
            },
            other => panic!("expected a control response, got {other:?}"),
        };
        origins.iter().map(get_result).collect()
    }
}

fn expect_member(group: u64, rank: u32) -> Option<JoinResult> {
    Some(JoinResult::Joined(Membership { group: GroupId(group), rank, size: 2 }))
}

#[test]
fn group_forms_without_a_process_that_does_not_repeat_its_request() {
    let mut harness = Harness::start(3);
    let [dead, first, second] = [("dead", 0), ("first", 0), ("second", 1)]
        .map(|(name, rank)| harness.open_member(name, rank, 2));
    assert_eq!(harness.run_joins(&[&dead, &second], 0.0), [RETRY, RETRY]);
    let results = harness.run_joins(&[&second, &first], 0.0);
    assert_eq!(results, [expect_member(1, 1), expect_member(1, 0)]);
    harness.change_leader();
    let results = harness.run_joins(&[&first, &dead], 1.0);
    assert_eq!(results[0], expect_member(1, 0));
    assert!(matches!(results[1], Some(JoinResult::Conflict(_))), "{results:?}");
}

#[test]
fn later_processes_form_another_group_with_the_same_name() {
    let mut harness = Harness::start(3);
    for group in 1..=2 {
        let joins = [0, 1].map(|rank| harness.open_member(&format!("{group}-{rank}"), rank, 2));
        assert_eq!(harness.run_joins(&joins.each_ref(), 0.0), [RETRY, RETRY]);
        let results = harness.run_joins(&joins.each_ref(), 0.0);
        assert_eq!(results, [expect_member(group, 0), expect_member(group, 1)]);
    }
}

#[test]
fn processes_with_the_ranks_of_a_formed_group_get_a_conflict() {
    for (has_job, name) in [(true, "ocean"), (true, "/ocean"), (false, "ocean"), (false, "/ocean")]
    {
        let mut harness = Harness::start(3);
        if has_job {
            harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(4) });
        }
        let mut joins =
            [0, 1, 2, 3].map(|rank| harness.open_member(&format!("worker-{rank}"), rank % 2, 2));
        joins.iter_mut().for_each(|join| join.group.name = name.into());
        assert_eq!(harness.run_joins(&[&joins[0], &joins[3]], 0.0), [RETRY, RETRY]);
        let results = harness.run_joins(&[&joins[0], &joins[3]], 0.0);
        assert_eq!(results, [expect_member(1, 0), expect_member(1, 1)]);

        harness.change_leader();

        let results = harness.run_joins(&[&joins[1], &joins[2]], 1.0);
        let is_conflict = |result: &Option<_>| matches!(result, Some(JoinResult::Conflict(_)));
        assert!(results.iter().all(is_conflict), "{has_job}, {name}: {results:?}");
    }
}

#[test]
fn different_sizes_or_equal_ranks_are_reported_to_every_waiting_process() {
    for (rank, size) in [(2, 4), (1, 3), (1, 2)] {
        let mut harness = Harness::start(3);
        let joins = [("first", 0, 3), ("second", 1, 3), ("wrong", rank, size)]
            .map(|(name, rank, size)| harness.open_member(name, rank, size));
        assert_eq!(harness.run_joins(&joins.each_ref(), 1.0), [RETRY; 3]);
        let expected = Some(JoinResult::Conflict(format!(
            "process \"second\" gives rank 1 and size 3, but process \"wrong\" gives rank {rank} \
             and size {size}"
        )));
        assert_eq!(harness.run_joins(&joins.each_ref(), 1.0), vec![expected; 3]);
    }
}

#[test]
fn absent_ranks_are_reported_to_one_process() {
    let mut harness = Harness::start(3);
    let joins = [0, 2].map(|rank| harness.open_member(&format!("member-{rank}"), rank, 4));
    let absence = Some("of its 4 ranks, the first absent ones are [1, 3]".into());
    let results = harness.run_joins(&joins.each_ref(), 11.0);
    assert_eq!(results, [Some(JoinResult::Retry { absence }), RETRY]);
}

//! How groups form.

use tuplelog_protocol::group::GroupSpec;
use tuplelog_protocol::join::{Join, JoinResult, MemberList};

use super::*;

const RETRY: Option<JoinResult> = Some(JoinResult::Retry { absence: None });

impl Harness {
    /// Opens the process `name`, whose list has each letter of `letters`.
    fn open_member(&mut self, name: &str, letters: &str) -> Join {
        let Opened { process, incarnation, .. } = self.open_process(name, None);
        let names = Vec::from_iter(letters.chars().map(String::from));
        let rank = letters.find(name).unwrap();
        let group = GroupSpec { name: "ocean".into(), rank: rank as u32, size: names.len() as u32 };
        Join { process, incarnation, group, members: MemberList::new(&names, rank, 0) }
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

/// Returns the group id and the rank in each of `results`.
fn list_positions(results: Vec<Option<JoinResult>>) -> Vec<(u64, u32)> {
    let get_position = |result| match result {
        Some(JoinResult::Joined(membership)) => (membership.group.0, membership.rank),
        other => panic!("expected `Joined`, got {other:?}"),
    };
    results.into_iter().map(get_position).collect()
}

fn are_conflicts(results: &[Option<JoinResult>]) -> bool {
    results.iter().all(|result| matches!(result, Some(JoinResult::Conflict(_))))
}

#[test]
fn disjoint_lists_with_one_name_form_their_own_groups() {
    let mut harness = Harness::start(3);
    let joins = [("a", "ab"), ("d", "cd"), ("c", "cd"), ("b", "ab")]
        .map(|(name, letters)| harness.open_member(name, letters));
    let expected = [(2, 0), (1, 1), (1, 0), (2, 1)];
    assert_eq!(list_positions(harness.run_joins(&joins.each_ref(), 0.0)), expected);
    harness.change_leader();
    assert_eq!(list_positions(harness.run_joins(&joins.each_ref(), 0.0)), expected);
}

#[test]
fn different_lists_are_reported_to_every_waiting_process() {
    for letters in ["abcd", "acb", "bc", "cd"] {
        let mut harness = Harness::start(3);
        let joins = [("a", "abc"), ("b", "abc"), ("c", letters)]
            .map(|(name, letters)| harness.open_member(name, letters));
        assert_eq!(harness.run_joins(&joins.each_ref(), 1.0), [RETRY; 3], "{letters}");
        let results = harness.run_joins(&joins.each_ref(), 1.0);
        assert!(are_conflicts(&results), "{letters}: {results:?}");
    }
}

#[test]
fn list_with_a_member_of_another_formed_group_is_a_conflict() {
    let mut harness = Harness::start(3);
    let [first, second, late] = [("a", "ab"), ("b", "ab"), ("c", "cb")]
        .map(|(name, letters)| harness.open_member(name, letters));
    harness.run_joins(&[&first, &second], 0.0);
    harness.change_leader();
    let conflict =
        r#"process "c" lists "b" as rank 1 of 2, but that process has other members for it"#;
    assert_eq!(harness.run_joins(&[&late], 1.0), [Some(JoinResult::Conflict(conflict.into()))]);
}

#[test]
fn request_that_is_not_repeated_causes_no_conflict() {
    let mut harness = Harness::start(3);
    let [first, dead] =
        [("a", "ab"), ("b", "ba")].map(|(name, letters)| harness.open_member(name, letters));
    assert_eq!(harness.run_joins(&[&first, &dead], 1.0), [RETRY; 2]);
    assert_eq!(harness.run_joins(&[&first], 1.0), [None]);
}

#[test]
fn request_of_a_replaced_incarnation_forms_no_group() {
    let mut harness = Harness::start(3);
    let [first, second] = ["a", "b"].map(|name| harness.open_member(name, "ab"));
    assert_eq!(harness.run_joins(&[&first], 0.0), [None]);
    let open = Open { token: 99, expected_incarnation: first.incarnation, ..build_open("a") };
    harness.call_control(ControlRequest::Open(open, GUARD));
    assert_eq!(harness.run_joins(&[&second], 0.0), [RETRY]);
}

#[test]
fn absent_ranks_are_reported_to_one_process() {
    let mut harness = Harness::start(3);
    let joins = ["a", "c"].map(|name| harness.open_member(name, "abcd"));
    let absence = Some("of its 4 ranks, the first absent ones are [1, 3]".into());
    let results = harness.run_joins(&joins.each_ref(), 11.0);
    assert_eq!(results, [Some(JoinResult::Retry { absence }), RETRY]);
}

#[test]
fn large_group_forms_in_one_round_of_short_requests() {
    let mut harness = Harness::start(3);
    let names = Vec::from_iter((0..6400).map(|rank| format!("worker-{rank}")));
    let digest = MemberList::new(&names, 0, 0).digest;
    let joins = Vec::from_iter((0..6400).map(|rank| {
        let Opened { process, incarnation, .. } = harness.open_process(&names[rank], None);
        let group = GroupSpec { name: "ocean".into(), rank: rank as u32, size: 6400 };
        let members = MemberList { digest, next_member: names[(rank + 1) % 6400].clone() };
        Join { process, incarnation, group, members }
    }));
    assert!(tuplelog_protocol::codec::measure_encoded_length(&joins[6000]) < 50);
    let results = harness.run_joins(&Vec::from_iter(&joins), 0.0);
    assert!(list_positions(results).into_iter().eq((0..6400).map(|rank| (1, rank))));
}

//! The forming of groups, which is not in the log of a process.

use tuplelog_protocol::group::GroupSpec;
use tuplelog_protocol::ids::GroupId;
use tuplelog_protocol::join::MemberList;
use tuplelog_protocol::message::Request;
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, CallOutput, Error, OpenMode};

use crate::support::*;

const JOINED: Result<CallOutput, Error> = Ok(CallOutput::Group(GroupId(1)));

fn make_join(name: &str, rank: u32, size: u32) -> Call {
    let names = ["first", "second", "third"].map(String::from);
    let members = MemberList::new(&names[..size as usize], rank as usize, 0);
    Call::JoinGroup(GroupSpec { name: name.into(), rank, size }, Some(members))
}

fn form_pair(cluster: &mut Cluster, first: Client, second: Client) {
    cluster.start_call(first, make_join("ocean", 0, 2));
    assert_eq!(cluster.run_call(second, make_join("ocean", 1, 2)), JOINED);
    assert_eq!(cluster.poll_output(first), Some(JOINED));
}

#[test]
fn join_that_never_completed_may_be_replaced_by_the_next_incarnation() {
    let mut cluster = Cluster::default();
    let first = cluster.open_process("first");
    cluster.start_call(first, make_join("ocean", 0, 3));
    assert_eq!(cluster.poll_output(first), None);
    cluster.crash_client(first);
    cluster.change_all_leaders();

    let (first, second) = (cluster.open_process("first"), cluster.open_process("second"));

    form_pair(&mut cluster, first, second);
}

#[test]
fn replay_joins_its_groups_alone_and_diverges_at_any_other() {
    let mut cluster = Cluster::default();
    let (first, second) = (cluster.open_process("first"), cluster.open_process("second"));
    form_pair(&mut cluster, first, second);
    cluster.put_tuple(first, &make_item(1));

    let first = cluster.open_process("first");

    assert_eq!(cluster.run_call(first, make_join("ocean", 0, 2)), JOINED);
    let result = cluster.run_call(first, make_join("other", 0, 2));
    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
}

#[test]
fn read_only_replay_finds_a_group_that_formed_between_its_open_and_its_gather() {
    let mut cluster = Cluster::default();
    let (first, second) = (cluster.open_process("first"), cluster.open_process("second"));
    cluster.hold_messages(|message| matches!(message.as_request(), Some(Request::Gather { .. })));
    let replay =
        cluster.start_open_with("first", |options| options.mode = OpenMode::ReadOnlyReplay);
    let gathers = cluster.stop_holding();
    form_pair(&mut cluster, first, second);
    cluster.put_tuple(first, &make_item(1));

    cluster.deliver_messages(&gathers);

    assert_eq!(cluster.run_call(replay, make_join("ocean", 0, 2)), JOINED);
    let result = cluster.run_call(replay, make_join("other", 0, 2));
    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
}

//! The quota, the choice among holders, and the search for a copy.

use std::time::Duration;

use tuplelog_protocol::ids::{AgentId, CheckpointId, ProcessId, SpaceId};

use super::*;

const WORKER: WorkerId = WorkerId(1);

/// The data of a copy names the agent that has it.
type Store = CheckpointStore<u64>;

fn build_holder(number: u64) -> Holder {
    Holder { agent: AgentId(number), address: ([127, 0, 0, 1], number as u16).into() }
}

fn build_id(counter: u64) -> CheckpointId {
    CheckpointId { incarnation: 1.into(), counter }
}

fn build_copy(process: u64, counter: u64, data: u64) -> CheckpointCopy<u64> {
    let label = CheckpointLabel {
        space: SpaceId(1),
        process: ProcessId(process),
        id: build_id(counter),
        last_call: Default::default(),
        footprint: Default::default(),
        open_token: 1,
        untrimmed_log: Default::default(),
    };
    CheckpointCopy { header: CopyHeader::compute(label, &[0; 100]), data }
}

fn build_query() -> CopyQuery {
    let end_id = CheckpointId { incarnation: 2.into(), counter: 0 };
    CopyQuery { space: SpaceId(1), process: ProcessId(1), min_id: build_id(0), end_id }
}

fn create_store() -> Store {
    let mut store = Store::new(Instant::now(), StoreConfig::new(200), build_holder(0), 0);
    set_holders(&mut store, [1, 2]);
    store
}

fn set_holders(store: &mut Store, holders: [u64; 2]) {
    let holders = vec![(ProcessId(1), holders.map(build_holder).into())];
    store.apply_plan(HolderPlan { holders, obsolete_copies: Vec::new() });
    store.advance_state(store.context.now);
}

fn save_checkpoint(store: &mut Store, counter: u64) {
    store.save_copy(store.context.now, WORKER, build_copy(1, counter, 0));
}

fn receive_copy(store: &mut Store, process: u64, counter: u64) -> bool {
    let header = build_copy(process, counter, 0).header;
    store.begin_reception(&header).then(|| store.end_reception(header, Some(0))).is_some()
}

/// Ends the only push, and returns its holder and the counter of its checkpoint.
fn end_push(store: &mut Store, is_stored: bool) -> (u64, u64) {
    let mut actions = Vec::from(std::mem::take(&mut store.context.actions));
    actions.retain(|action| !matches!(action, StoreAction::Reply { .. }));
    let [StoreAction::Push { holder, copy }] = &actions[..] else { panic!("{actions:?}") };
    store.handle_push_result(store.context.now, *holder, copy.header.label, is_stored);
    (holder.agent.0, copy.header.label.id.counter)
}

/// Starts a search, for which the leader names the holders 1, 2 and 3.
fn start_search(store: &mut Store, answers: &[(u64, u64)]) -> SearchId {
    store.start_search(store.context.now, WORKER, build_query());
    let id = store.last_search;
    let search = store.searches.get_mut(&id).unwrap();
    search.handle_holders(&mut store.context, [1, 2, 3].map(build_holder).into());
    store.context.actions.clear();
    for &(holder, counter) in answers {
        let header = build_copy(1, counter, holder).header;
        store.handle_find_result(store.context.now, id, build_holder(holder), Some(header));
    }
    id
}

fn build_reply(counter: u64, data: u64) -> Option<StoreAction<u64>> {
    let message = AgentMessage::Restored(Some(build_copy(1, counter, data).header));
    Some(StoreAction::Reply { worker: WORKER, message, data: Some(data) })
}

#[test]
fn checkpoints_alternate_between_holders_and_the_newest_follows_a_slow_transfer() {
    let mut store = create_store();
    (1..=3).for_each(|counter| save_checkpoint(&mut store, counter));
    assert_eq!(end_push(&mut store, true), (1, 1));
    assert_eq!(end_push(&mut store, true), (2, 3));
    save_checkpoint(&mut store, 4);
    assert_eq!(end_push(&mut store, true), (1, 4));
}

#[test]
fn failed_holder_is_skipped_and_reported() {
    let mut store = create_store();
    save_checkpoint(&mut store, 1);
    assert_eq!(end_push(&mut store, false), (1, 1));
    assert_eq!(end_push(&mut store, true), (2, 1));
    save_checkpoint(&mut store, 2);
    assert_eq!(end_push(&mut store, true), (2, 2));
    assert_eq!(store.replicator.list_failed_holders(), [AgentId(1)]);
}

#[test]
fn copy_is_sent_again_when_its_holder_is_replaced() {
    let mut store = create_store();
    save_checkpoint(&mut store, 1);
    assert_eq!(end_push(&mut store, true), (1, 1));
    set_holders(&mut store, [2, 3]);
    assert_eq!(end_push(&mut store, true), (2, 1));
}

#[test]
fn quota_covers_held_and_arriving_copies_until_they_are_obsolete() {
    let mut store = create_store();
    save_checkpoint(&mut store, 1);
    assert!(receive_copy(&mut store, 2, 1) && receive_copy(&mut store, 2, 2));
    let arriving = build_copy(3, 1, 0).header;
    assert!(store.begin_reception(&arriving) && !receive_copy(&mut store, 4, 1));
    store.end_reception(arriving, None);
    assert!(receive_copy(&mut store, 4, 1) && !receive_copy(&mut store, 5, 1));

    let obsolete_copies = [2, 4].map(|process| (ProcessId(process), build_id(1))).into();
    store.apply_plan(HolderPlan { holders: Vec::new(), obsolete_copies });

    assert_eq!(store.list_headers(), [build_copy(1, 1, 0).header, build_copy(2, 2, 0).header]);
    assert!(receive_copy(&mut store, 5, 1));
    assert!(receive_copy(&mut store, 5, 2), "a full holder still replaces its copies");
}

#[test]
fn search_tries_the_newest_copies_in_order_and_downloads_none_that_it_has() {
    let mut store = create_store();
    assert!(receive_copy(&mut store, 1, 5) && receive_copy(&mut store, 1, 4));
    let (search, query) = (start_search(&mut store, &[(1, 6), (2, 7), (3, 5)]), build_query());
    for holder in [2, 1].map(build_holder) {
        assert_eq!(store.poll_action(), Some(StoreAction::Fetch { search, holder, query }));
        store.handle_fetch_result(store.context.now, search, None);
    }
    assert_eq!(store.poll_action(), build_reply(5, 0));
}

#[test]
fn search_with_a_copy_waits_only_briefly_for_a_silent_holder() {
    let mut store = create_store();
    receive_copy(&mut store, 1, 5);
    start_search(&mut store, &[(1, 4)]);
    assert_eq!(store.poll_action(), None);
    store.handle_timeout(store.context.now + Duration::from_secs(1));
    assert_eq!(store.poll_action(), build_reply(5, 0));
}

#[test]
fn successor_of_a_local_worker_asks_nobody() {
    let mut store = create_store();
    save_checkpoint(&mut store, 1);
    store.context.actions.clear();
    store.start_search(store.context.now, WORKER, build_query());
    assert_eq!(store.poll_action(), build_reply(1, 0));
}

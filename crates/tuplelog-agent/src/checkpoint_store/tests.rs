//! The quota, the choice among holders, and the search for a copy.

use tuplelog_protocol::ids::{AgentId, CheckpointId, ProcessId, SpaceId};

use tuplelog_protocol::peer::{CopyLocation, ProcessHolders};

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
        part_counts: Default::default(),
        open_token: 1,
        untrimmed_log: Default::default(),
        is_unchecked: false,
        previous_id: None,
        forecast: None,
    };
    CheckpointCopy { header: CopyHeader::compute(label, &[0; 100]), data }
}

fn build_query() -> CopyQuery {
    let end_id = CheckpointId { incarnation: 2.into(), counter: 0 };
    CopyQuery { space: SpaceId(1), process: ProcessId(1), min_id: build_id(0), end_id }
}

fn create_store() -> Store {
    let mut store = Store::new(Instant::now(), StoreConfig::new(200), build_holder(0));
    set_holders(&mut store, [1, 2]);
    store
}

fn set_holders(store: &mut Store, holders: [u64; 2]) {
    apply_plan(store, ProcessHolders { holders: holders.map(build_holder).into(), held_id: None });
}

fn apply_plan(store: &mut Store, holders: ProcessHolders) {
    let plan = HolderPlan { processes: vec![(ProcessId(1), holders)], ..Default::default() };
    store.apply_plan(store.context.now, plan);
    store.advance_state(store.context.now);
}

fn save_checkpoint(store: &mut Store, counter: u64) {
    store.save_copy(
        store.context.now,
        WORKER,
        build_copy(1, counter, 0),
        Duration::ZERO,
        OutputState::Synced,
    );
}

fn receive_copy(store: &mut Store, process: u64, counter: u64) -> bool {
    let (now, header) = (store.context.now, build_copy(process, counter, 0).header);
    store.begin_reception(now, &header).then(|| store.end_reception(now, header, Some(0))).is_some()
}

/// Ends the only push, and returns its holder and the counter of its checkpoint.
fn end_push(store: &mut Store, is_stored: bool) -> (u64, u64) {
    let mut actions = Vec::from(std::mem::take(&mut store.context.actions));
    actions.retain(|action| matches!(action, StoreAction::Push { .. }));
    let [StoreAction::Push { holder, copy, .. }] = &actions[..] else { panic!("{actions:?}") };
    let result = if is_stored { Ok(Default::default()) } else { Err("failed".into()) };
    store.handle_push_result(store.context.now, copy.header.label, result);
    (holder.agent.0, copy.header.label.id.counter)
}

/// Removes the messages to the worker from the actions.
fn take_messages(store: &mut Store) -> Vec<AgentMessage> {
    let mut messages = Vec::new();
    store.context.actions.retain(|action| {
        let StoreAction::Reply { message, .. } = action else { return true };
        messages.push(*message);
        false
    });
    messages
}

fn list_processes(store: &Store) -> Vec<u64> {
    store.list_headers().iter().map(|header| header.label.process.0).collect()
}

fn build_location(holder: u64, counter: Option<u64>) -> CopyLocation {
    CopyLocation { holder: build_holder(holder), reported_id: counter.map(build_id) }
}

/// Answers the search as a leader for which the holder 1 has reported checkpoint 7, if it `is_listed`.
/// That holder answers if it `is_present`. Returns whether the search then asks for a download.
fn run_search_round(store: &mut Store, is_listed: bool, is_present: bool) -> bool {
    let (now, search) = (store.context.now + Duration::from_millis(500), store.last_search);
    store.handle_timeout(now);
    let locations = Vec::from_iter(is_listed.then(|| build_location(1, Some(7))));
    let response = Ok(Some(ControlResponse::Holders(locations)));
    store.handle_control_result(now, StorePurpose::Locate(search), response);
    let header = is_present.then(|| build_copy(1, 7, 1).header);
    store.handle_find_result(now, search, build_holder(1), header);
    store.context.actions.iter().any(|action| matches!(action, StoreAction::Fetch { .. }))
}

/// Starts a search, for which the leader names the holders 1, 2 and 3.
fn start_search(store: &mut Store, answers: &[(u64, u64)]) -> SearchId {
    store.start_search(store.context.now, WORKER, build_query());
    let id = store.last_search;
    let search = store.searches.get_mut(&id).unwrap();
    search.handle_holders(
        &mut store.context,
        [1, 2, 3].map(|index| build_location(index, None)).into(),
    );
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
fn copy_from_another_agent_is_forwarded_once_if_no_named_holder_has_it() {
    let mut store = create_store();
    assert!(receive_copy(&mut store, 1, 2));
    let build_plan = |counter| ProcessHolders {
        holders: vec![build_holder(1)],
        held_id: Some(build_id(counter)),
    };
    let has_push = |store: &Store| {
        store.context.actions.iter().any(|action| matches!(action, StoreAction::Push { .. }))
    };
    apply_plan(&mut store, build_plan(2));
    assert!(!has_push(&store));

    (0..2).for_each(|_| apply_plan(&mut store, build_plan(1)));

    assert_eq!(end_push(&mut store, true), (1, 2));
    apply_plan(&mut store, build_plan(1));
    assert!(!has_push(&store) && take_messages(&mut store).is_empty());
}

#[test]
fn r27_buffer_is_released_only_when_no_transfer_reads_it() {
    use AgentMessage::{Held, Released, Saved};
    let mut store = create_store();
    (1..=3).for_each(|counter| save_checkpoint(&mut store, counter));
    assert_eq!(take_messages(&mut store), [Saved, Saved, Saved, Released(build_id(2))]);
    assert_eq!(end_push(&mut store, false), (1, 1));
    assert_eq!(take_messages(&mut store), [Released(build_id(1))]);
    assert_eq!(end_push(&mut store, true), (2, 3));
    let (id, cost) = (build_id(3), Default::default());
    assert_eq!(take_messages(&mut store), [Held { id, cost }]);
}

#[test]
fn worker_is_asked_again_for_a_copy_that_no_holder_reports() {
    let mut store = create_store();
    save_checkpoint(&mut store, 1);
    assert_eq!(end_push(&mut store, true), (1, 1));
    take_messages(&mut store);
    set_holders(&mut store, [1, 2]);
    store.handle_timeout(store.context.now + store.context.config.confirmation_timeout);
    apply_plan(&mut store, ProcessHolders { holders: Vec::new(), held_id: Some(build_id(1)) });
    assert_eq!(take_messages(&mut store), [AgentMessage::HolderLost]);

    set_holders(&mut store, [1, 2]);

    assert_eq!(take_messages(&mut store), [AgentMessage::CopyLost(build_id(1))]);
    save_checkpoint(&mut store, 1);
    assert_eq!(end_push(&mut store, true), (1, 1));
}

#[test]
fn r29_oldest_copies_are_dropped_when_workers_need_the_memory() {
    let mut store = Store::new(Instant::now(), StoreConfig::new(u64::MAX), build_holder(0));
    let sample_memory = |store: &mut Store, seconds, available_bytes, cache_bytes| {
        store.handle_timeout(store.context.now + Duration::from_secs(seconds));
        let sample = MemorySample { total_bytes: 1000, available_bytes, cache_bytes };
        store.handle_memory_sample(store.context.now, sample);
    };
    save_checkpoint(&mut store, 1);
    for process in [4, 2, 3] {
        sample_memory(&mut store, 1, 600, 0);
        assert!(receive_copy(&mut store, process, 1));
    }
    assert!(!receive_copy(&mut store, 5, 1), "a tenth and two buffers for the worker stay free");

    sample_memory(&mut store, 1, 250, 300);

    assert_eq!((list_processes(&store), store.get_spare_bytes()), (vec![1, 2, 3], 50));
    sample_memory(&mut store, 30, 800, 200);
    assert!(!receive_copy(&mut store, 5, 1), "the use of the workers may rise again");
    sample_memory(&mut store, 30, 800, 200);
    assert!(receive_copy(&mut store, 5, 1));

    store.handle_disconnect(store.context.now, WORKER);
    sample_memory(&mut store, 1, 0, 0);
    assert_eq!(list_processes(&store), [1], "the successor of the worker needs its copy");
    sample_memory(&mut store, 60, 0, 0);
    assert_eq!(list_processes(&store), [0; 0]);
}

#[test]
fn r29_workers_stop_sharing_while_their_further_buffers_would_not_fit() {
    let mut store = create_store();
    let sample_memory = |store: &mut Store, available_bytes| {
        let sample = MemorySample { total_bytes: 0, available_bytes, cache_bytes: 0 };
        store.handle_memory_sample(store.context.now + Duration::from_secs(30), sample);
        take_messages(store)
    };
    (1..=2).for_each(|counter| save_checkpoint(&mut store, counter));
    assert_eq!(sample_memory(&mut store, 200), [AgentMessage::Saved; 2]);

    let messages = sample_memory(&mut store, 199);

    assert_eq!(messages, [AgentMessage::StopSharing, AgentMessage::Released(build_id(2))]);
    assert!(store.list_headers().is_empty() && store.memory.describe_shortage().is_some());
    for available_bytes in [399, 399, 400] {
        assert_eq!(sample_memory(&mut store, available_bytes), []);
    }
    assert_eq!(sample_memory(&mut store, 400), [AgentMessage::ResumeSharing]);
}

#[test]
fn copy_of_an_abandoned_process_gives_way() {
    let mut store = create_store();
    assert!(receive_copy(&mut store, 2, 1));
    store.handle_timeout(store.context.now + store.context.config.stale_copy_age);
    assert!(receive_copy(&mut store, 3, 1) && receive_copy(&mut store, 4, 1));
    assert!(!receive_copy(&mut store, 5, 1));
    assert_eq!(list_processes(&store), [3, 4]);
}

#[test]
fn quota_covers_held_and_arriving_copies_until_they_are_obsolete() {
    let mut store = create_store();
    save_checkpoint(&mut store, 1);
    assert!(receive_copy(&mut store, 2, 1) && receive_copy(&mut store, 2, 2));
    let arriving = build_copy(3, 1, 0).header;
    assert!(store.begin_reception(store.context.now, &arriving) && !receive_copy(&mut store, 4, 1));
    store.end_reception(store.context.now, arriving, None);
    assert!(receive_copy(&mut store, 4, 1) && !receive_copy(&mut store, 5, 1));

    let obsolete_copies = [2, 4].map(|process| (ProcessId(process), build_id(1))).into();
    store.apply_plan(store.context.now, HolderPlan { obsolete_copies, ..Default::default() });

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

#[test]
fn search_waits_for_an_absent_holder_and_reports_its_progress_throughout_the_download() {
    let mut store = create_store();
    receive_copy(&mut store, 1, 5);
    store.start_search(store.context.now, WORKER, build_query());
    assert!((0..16).all(|_| !run_search_round(&mut store, true, false)));
    assert!(run_search_round(&mut store, true, true));
    for _ in 0..30 {
        store.handle_timeout(store.context.now + Duration::from_secs(2));
    }
    assert_eq!(take_messages(&mut store), [AgentMessage::Searching; 34]);
    store.handle_fetch_result(store.context.now, store.last_search, Some(build_copy(1, 7, 1)));
    assert_eq!(store.context.actions.pop_back(), build_reply(7, 1));
}

#[test]
fn search_ends_once_the_absent_holder_is_lost_or_after_its_timeout() {
    for (is_listed, round_count) in [(false, 1), (true, 29)] {
        let mut store = create_store();
        store.start_search(store.context.now, WORKER, build_query());
        run_search_round(&mut store, true, false);
        for _ in 0..round_count {
            assert!(!take_messages(&mut store).contains(&AgentMessage::Restored(None)));
            run_search_round(&mut store, is_listed, false);
        }
        assert_eq!(take_messages(&mut store), [AgentMessage::Restored(None)]);
    }
}

/// Reports that the download of `header` has taken 5 s for `received_bytes`, and returns whether it continues.
fn report_download(store: &mut Store, header: CopyHeader, received_bytes: u64) -> bool {
    let (now, search) = (store.context.now + Duration::from_secs(5), store.last_search);
    store.context.actions.clear();
    let should_continue = store.handle_fetch_progress(now, search, &header, received_bytes);
    if !should_continue {
        store.handle_fetch_result(now, search, None);
    }
    should_continue
}

#[test]
fn slow_download_gives_way_to_the_durable_checkpoint_only_if_that_is_faster() {
    for (received_bytes, replay_seconds, checkpoint_bytes, expected) in
        [(5, 20, 0, false), (20, 1, 0, true), (5, 300, 0, true), (5, 20, 100, true)]
    {
        let mut store = create_store();
        start_search(&mut store, &[(1, 7), (2, 1), (3, 1)]);
        let mut header = build_copy(1, 7, 1).header;
        header.label.untrimmed_log.replay_time = Duration::from_secs(replay_seconds);
        header.label.untrimmed_log.checkpoint_bytes = checkpoint_bytes;
        assert_eq!(report_download(&mut store, header, received_bytes), expected);
        assert_eq!(take_messages(&mut store).contains(&AgentMessage::Restored(None)), !expected);
    }
}

#[test]
fn slow_download_continues_if_the_log_would_take_longer_at_its_rate() {
    let mut store = create_store();
    start_search(&mut store, &[(1, 7), (2, 1), (3, 1)]);
    let mut header = build_copy(1, 7, 1).header;
    header.label.untrimmed_log.retained_bytes = header.length;
    assert!(report_download(&mut store, header, 5));
}

#[test]
fn slow_download_gives_way_once_to_the_other_holder_and_is_repeated_if_that_fails() {
    let mut store = create_store();
    let (search, query) = (start_search(&mut store, &[(1, 7), (2, 6), (3, 1)]), build_query());
    let build_fetch = |holder| StoreAction::Fetch { search, holder: build_holder(holder), query };
    let mut header = build_copy(1, 7, 1).header;
    header.label.untrimmed_log.replay_time = Duration::from_secs(300);
    assert!(!report_download(&mut store, header, 5));
    assert!(store.context.actions.contains(&build_fetch(2)));
    store.handle_fetch_result(store.context.now, search, None);
    assert!(store.context.actions.contains(&build_fetch(1)));
    assert!(report_download(&mut store, header, 5));
}

fn receive_part(store: &mut Store, counter: u64) -> bool {
    let (now, mut header) = (store.context.now, build_copy(1, counter, 0).header);
    header.label.previous_id = Some(build_id(counter - 1));
    store.begin_reception(now, &header).then(|| store.end_reception(now, header, Some(0))).is_some()
}

fn list_counters(store: &Store) -> Vec<u64> {
    store.list_headers().iter().map(|header| header.label.id.counter).collect()
}

#[test]
fn holder_keeps_a_part_until_the_next_checkpoint_is_complete() {
    let mut store = create_store();
    assert!((1..=3).all(|counter| receive_part(&mut store, counter)));
    assert_eq!(list_counters(&store), [2, 3]);
    let query = CopyQuery { min_id: build_id(2), end_id: build_id(3), ..build_query() };
    assert_eq!(store.find_copy(&query).unwrap().header.label.id, build_id(2));

    let plan =
        HolderPlan { obsolete_copies: vec![(ProcessId(1), build_id(3))], ..Default::default() };
    store.apply_plan(store.context.now, plan);

    assert_eq!(list_counters(&store), [2]);
}

#[test]
fn full_holder_refuses_a_part_instead_of_dropping_the_complete_one() {
    let mut store = Store::new(Instant::now(), StoreConfig::new(150), build_holder(0));
    assert!(receive_part(&mut store, 1) && !receive_part(&mut store, 2));
    assert_eq!(list_counters(&store), [1]);
}

fn save_unsynced(store: &mut Store, process: u64) {
    let (now, copy) = (store.context.now, build_copy(process, 1, 0));
    store.save_copy(now, WorkerId(process), copy, Duration::ZERO, OutputState::Unsynced);
}

/// Removes the requests for a sync from the actions, and returns their number.
fn take_syncs(store: &mut Store) -> usize {
    let action_count = store.context.actions.len();
    store.context.actions.retain(|action| *action != StoreAction::SyncOutput);
    action_count - store.context.actions.len()
}

#[test]
fn r32_checkpoints_that_arrive_during_a_sync_share_the_next_and_are_hidden_until_its_end() {
    let mut store = create_store();
    (1..=3).for_each(|process| save_unsynced(&mut store, process));
    for (synced_processes, saved_count) in [(vec![], 0), (vec![1], 1), (vec![1, 2, 3], 2)] {
        assert_eq!(take_messages(&mut store), vec![AgentMessage::Saved; saved_count]);
        assert_eq!(list_processes(&store), synced_processes);
        let is_complete = synced_processes.len() == 3;
        assert_eq!(take_syncs(&mut store), usize::from(!is_complete));
        if !is_complete {
            store.handle_output_sync(store.context.now);
        }
    }
}

#[test]
fn search_waits_for_the_sync_of_a_checkpoint_of_its_process_until_a_timeout() {
    for is_sync_hung in [false, true] {
        let mut store = create_store();
        let now = store.context.now;
        save_unsynced(&mut store, 1);
        store.handle_disconnect(now, WorkerId(1));
        store.start_search(now, WorkerId(2), build_query());
        assert!(store.searches.is_empty());

        match is_sync_hung {
            true => store.handle_timeout(now + store.context.config.absent_holder_timeout),
            false => store.handle_output_sync(now),
        }

        assert_eq!((store.last_search.0, store.list_headers().is_empty()), (1, is_sync_hung));
        assert!(!store.context.copies.iterate_entries(ProcessId(1)).any(Entry::is_worker_buffer));
    }
}

#[test]
fn worker_learns_once_that_a_holder_has_left_its_plan() {
    let mut store = create_store();
    save_checkpoint(&mut store, 1);
    end_push(&mut store, true);
    take_messages(&mut store);
    for (holders, loss_count) in [([2, 1], 0), ([1, 3], 1), ([1, 3], 0)] {
        let holders = holders.map(build_holder).into();
        apply_plan(&mut store, ProcessHolders { holders, held_id: Some(build_id(1)) });
        assert_eq!(take_messages(&mut store), vec![AgentMessage::HolderLost; loss_count]);
    }
}

/// Answers the reports of the next `seconds` with an empty plan, and returns their number.
fn count_reports(store: &mut Store, seconds: u32) -> usize {
    let has_report = |_: &u32| {
        store.handle_timeout(store.context.now + Duration::from_secs(1));
        let has_report = std::mem::take(&mut store.context.actions).len() == 1;
        if has_report {
            let result = Ok(Some(ControlResponse::HolderPlan(HolderPlan::default())));
            store.handle_control_result(store.context.now, StorePurpose::Report, result);
        }
        has_report
    };
    (0..seconds).filter(has_report).count()
}

#[test]
fn store_without_copies_and_workers_reports_only_changes() {
    let mut store = Store::new(Instant::now(), StoreConfig::new(200), build_holder(0));
    assert_eq!([2, 29, 1].map(|seconds| count_reports(&mut store, seconds)), [2, 0, 1]);
    store.request_report(store.context.now);
    assert_eq!(count_reports(&mut store, 10), 2);
    assert!(receive_copy(&mut store, 1, 1));
    assert_eq!(count_reports(&mut store, 10), 10);
}

/// Returns a store whose prefetch is downloading checkpoint 7 from the holder 1.
fn start_prefetch() -> Store {
    let mut store = create_store();
    store.start_prefetch(store.context.now, build_query());
    assert!(run_search_round(&mut store, true, true));
    store.context.actions.clear();
    store
}

#[test]
fn prefetched_copy_is_restored_without_another_download() {
    let mut store = start_prefetch();
    store.handle_fetch_result(store.context.now, store.last_search, Some(build_copy(1, 7, 1)));
    assert_eq!((take_messages(&mut store), list_processes(&store)), (vec![], vec![1]));

    store.context.now += store.context.config.search_timeout;
    start_search(&mut store, &[(1, 7)]);
    store.handle_timeout(store.context.now + Duration::from_secs(1));

    assert_eq!(store.poll_action(), build_reply(7, 1));
}

#[test]
fn search_after_a_recent_prefetch_asks_neither_the_leader_nor_a_holder() {
    let mut store = start_prefetch();
    store.handle_fetch_result(store.context.now, store.last_search, Some(build_copy(1, 7, 1)));

    store.start_search(store.context.now, WORKER, build_query());

    assert_eq!((store.poll_action(), store.poll_action()), (build_reply(7, 1), None));
}

#[test]
fn search_joins_the_download_of_a_prefetch() {
    let mut store = start_prefetch();
    let prefetch = store.last_search;
    store.start_search(store.context.now, WORKER, build_query());
    assert_eq!(store.poll_action(), None);

    store.handle_fetch_result(store.context.now, prefetch, Some(build_copy(1, 7, 1)));

    assert_eq!(store.poll_action(), build_reply(7, 1));
}

#[test]
fn longer_report_interval_is_announced_and_does_not_make_a_copy_count_as_lost() {
    let (mut store, interval) = (create_store(), Duration::from_secs(5));
    save_checkpoint(&mut store, 1);
    end_push(&mut store, true);
    let holders = ProcessHolders { holders: [1, 2].map(build_holder).into(), held_id: None };
    let processes = vec![(ProcessId(1), holders)];
    let plan = HolderPlan { processes, min_report_interval: interval, ..Default::default() };
    let (start, mut reports) = (store.context.now, Vec::new());
    while reports.len() < 2 {
        let result = Ok(Some(ControlResponse::HolderPlan(plan.clone())));
        store.handle_control_result(store.context.now, StorePurpose::Report, result);
        store.handle_timeout(store.poll_timeout().unwrap());
        reports.push((store.context.now, store.last_report.clone().unwrap().0.idle_duration));
    }
    store.apply_plan(store.context.now, plan);
    assert_eq!(reports[1], (reports[0].0 + interval, Duration::from_secs(4)));
    assert!(store.context.now - start > store.context.config.confirmation_timeout);
    assert!(!take_messages(&mut store).contains(&AgentMessage::CopyLost(build_id(1))));
}

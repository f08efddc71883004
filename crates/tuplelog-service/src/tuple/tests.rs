//! The indexes and the sweeps of a leader, one command at a time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::admission::{Available, Priority};
use tuplelog_protocol::call::{Access, CallHeader, NewTuple, Probe, TupleBody};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::ids::{Incarnation, ProcessId, Sequence, SpaceId, StoreId};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::message::RequestId;
use tuplelog_protocol::tuple::{Pattern, Template, Tuple};
use tuplelog_protocol::value::{FieldType, Value};
use tuplelog_state::StateMachine;
use tuplelog_state::tuple::TupleLimits;

use super::*;

const SPACE: SpaceId = SpaceId(1);
const FIELD_COUNT: usize = 7;
const LIMITS: TupleLimits =
    TupleLimits { collection_budget: 10, index_step_length: 100, ..TupleLimits::PRODUCTION };

struct Replica {
    now: Instant,
    state: TupleState,
    available: Available,
    proposals: VecDeque<(TupleCommand, Option<Origin>)>,
    replies: Vec<Result<Response, Refusal>>,
}

impl Leader<TupleService> for Replica {
    fn now(&self) -> Instant {
        self.now
    }

    fn store_id(&self) -> StoreId {
        StoreId(1)
    }

    fn state(&self) -> &TupleState {
        &self.state
    }

    fn applied_index(&self) -> LogIndex {
        LogIndex(self.state.command_count())
    }

    fn get_available(&self) -> Available {
        self.available
    }

    fn get_tuple_limits(&self) -> TupleLimits {
        LIMITS
    }

    fn get_cached_payload(&self, _: PayloadId) -> Option<Bytes> {
        None
    }

    fn propose(&mut self, command: TupleCommand, origin: Option<Origin>) {
        self.proposals.push_back((command, origin));
    }

    fn confirm(&mut self, _: Origin, request: Request) {
        unreachable!("{request:?} needs a confirmation")
    }

    fn reply(&mut self, _: Origin, result: Result<Response, Refusal>) {
        self.replies.push(result);
    }
}

struct Shard {
    service: TupleService,
    replica: Replica,
    sequence: Sequence,
    /// The most records that one call has made apply index.
    max_build_length: usize,
}

fn create_tuple(tag: &str) -> Tuple {
    Tuple([Value::from(tag)].into_iter().chain(vec![Value::Int(0); FIELD_COUNT]).collect())
}

/// Returns a selector of `create_tuple(tag)` with a shape of its own for each `index`.
fn create_selector(tag: &str, index: u32, access: Access) -> Selector {
    let fields = (0..FIELD_COUNT).map(|bit| match index >> bit & 1 {
        0 => Pattern::from(0),
        _ => Pattern::from(FieldType::Int),
    });
    let template = Template([Pattern::from(tag)].into_iter().chain(fields).collect());
    Selector { index, template: TemplateKey::from(&template), access, max_count: 1 }
}

impl Shard {
    fn new() -> Self {
        let now = Instant::now();
        let replica = Replica {
            now,
            state: TupleState::default(),
            available: Available::default(),
            proposals: VecDeque::new(),
            replies: Vec::new(),
        };
        let service = TupleService::new(now, 0);
        let mut shard = Self { service, replica, sequence: Sequence(0), max_build_length: 0 };
        shard.advance_seconds(1);
        shard
    }

    fn apply_proposals(&mut self, max_count: usize) {
        for _ in 0..max_count {
            let Some((command, origin)) = self.replica.proposals.pop_front() else { return };
            let state = &mut self.replica.state;
            if let TupleCommand::Call(Call { header, operation }) = &command {
                let is_started = |index| state.has_determinant(header, index);
                let lengths = (operation.get_selectors().iter())
                    .filter(|selector| !is_started(selector.index))
                    .map(|selector| state.measure_index_build(header.space, &selector.template));
                self.max_build_length = self.max_build_length.max(lengths.sum());
            }
            let output = state.apply(command, &mut Vec::new());
            while state.perform_maintenance() {}
            let index = self.replica.applied_index();
            self.service.handle_applied(&mut self.replica, index, origin, output);
        }
    }

    fn advance_seconds(&mut self, second_count: u64) {
        for _ in 0..second_count {
            self.replica.now += Duration::from_secs(1);
            self.service.handle_timeout(&mut self.replica);
            self.apply_proposals(usize::MAX);
        }
    }

    fn send_request(&mut self, request: Request) {
        let origin = Origin { connection: ConnectionId(1), request: RequestId(self.sequence.0) };
        self.service.handle_request(&mut self.replica, origin, request);
    }

    fn send_call(&mut self, space: SpaceId, operation: Operation) {
        self.sequence = self.sequence.next();
        let header = CallHeader {
            space,
            process: ProcessId(space.0),
            incarnation: Incarnation(1),
            sequence: self.sequence,
            call_hash: Default::default(),
        };
        self.send_request(Request::Call(Call { header, operation }));
    }

    fn run_call(&mut self, space: SpaceId, operation: Operation) -> Response {
        self.replica.replies.clear();
        self.send_call(space, operation);
        self.apply_proposals(usize::MAX);
        assert_eq!(self.replica.replies.len(), 1);
        self.replica.replies.remove(0).unwrap()
    }

    fn put_tuples(&mut self, space: SpaceId, tag: &str, tuple_count: usize) {
        let tuple = create_tuple(tag);
        let (key, body) = (TupleKey::from(&tuple), TupleBody::Inline(Payload(tuple.encode())));
        self.run_call(space, Operation::Put(vec![NewTuple { key, body }; tuple_count].into()));
    }

    fn read_with_shape(&mut self, tag: &str, shape: u32) {
        let selector = Selector { index: 0, ..create_selector(tag, shape, Access::Read) };
        self.run_call(SPACE, Operation::Try(selector));
    }

    fn count_indexed_shapes(&self, tag: &str) -> usize {
        let templates = (0..128).map(|shape| create_selector(tag, shape, Access::Read).template);
        templates.filter(|template| self.replica.state.is_indexed(SPACE, template)).count()
    }
}

#[test]
fn indexes_of_drained_tags_are_counted_and_then_dropped() {
    let mut shard = Shard::new();
    for tag in (0..100).map(|number| format!("task-{number}")) {
        shard.put_tuples(SPACE, &tag, 17);
        let selector = Selector { max_count: 17, ..create_selector(&tag, 0, Access::Take) };
        shard.run_call(SPACE, Operation::Try(selector));
    }
    let memory_bytes = shard.replica.state.estimate_memory_bytes();
    shard.advance_seconds(3);
    assert!(memory_bytes - shard.replica.state.estimate_memory_bytes() >= 100 * 1000);
}

#[test]
fn idle_indexes_are_dropped_only_while_puts_wait() {
    let mut shard = Shard::new();
    shard.put_tuples(SPACE, "cell", 300);
    (0..5).for_each(|shape| shard.read_with_shape("cell", shape));
    shard.advance_seconds(100);
    assert_eq!(shard.count_indexed_shapes("cell"), 5);
    shard.replica.available.memory[Priority::Backlog] = 0;
    for _ in 0..3 {
        shard.read_with_shape("cell", 0);
        shard.advance_seconds(1);
        assert_eq!(shard.count_indexed_shapes("cell"), 1);
    }
}

#[test]
fn new_shapes_replace_indexes_at_full_memory() {
    let mut shard = Shard::new();
    shard.put_tuples(SPACE, "cell", 300);
    shard.replica.available.memory[Priority::Backlog] = 0;
    (0..20).for_each(|shape| shard.read_with_shape("cell", shape));
    assert_eq!(shard.count_indexed_shapes("cell"), 3);
}

#[test]
fn batch_of_many_shapes_makes_no_command_build_a_whole_index() {
    for backlog_bytes in [1 << 30, 0] {
        let mut shard = Shard::new();
        shard.put_tuples(SPACE, "cell", 300);
        shard.replica.available.memory[Priority::Backlog] = backlog_bytes;
        let selectors = (0..128).map(|index| create_selector("cell", index, Access::Take));
        let response = shard.run_call(SPACE, Operation::Wait(selectors.collect()));
        let Response::Determinants(determinants) = response else { panic!("{response:?}") };
        let ids = determinants.iter().map(|determinant| determinant.matches[0].tuple.0);
        assert!(ids.eq(1..=128));
        assert_eq!(shard.max_build_length, 0);
    }
}

#[test]
fn batch_with_more_shapes_than_a_tag_has_indexes_builds_none() {
    let mut shard = Shard::new();
    shard.put_tuples(SPACE, "cell", 300);
    let limits = TupleLimits { max_index_count: 64, ..LIMITS };
    shard.replica.state.apply(TupleCommand::SetLimits(limits), &mut Vec::new());
    let tuple = create_tuple("other");
    let (key, body) = (TupleKey::from(&tuple), TupleBody::Inline(Payload(tuple.encode())));
    let selectors = (0..128).map(|index| create_selector("cell", index, Access::Take));

    let response = shard
        .run_call(SPACE, Operation::PutAndWait(vec![NewTuple { key, body }], selectors.collect()));

    let Response::Determinants(determinants) = response else { panic!("{response:?}") };
    assert!(determinants.iter().map(|determinant| determinant.matches[0].tuple.0).eq(1..=128));
    assert_eq!(shard.count_indexed_shapes("cell"), 0);
    assert_eq!(shard.replica.state.get_statistics().tuple_count, 301 - 128);
}

#[test]
fn tuple_that_its_own_call_takes_does_not_fail_a_probe() {
    for (taken_tag, is_still_empty) in [("cell", true), ("other", false)] {
        let mut shard = Shard::new();
        let template = create_selector("cell", 0, Access::Read).template;
        let empty_at = Some(shard.replica.applied_index());
        let probe = Probe { space: SPACE, template, empty_at };
        let answer_probe = |Shard { service, replica, .. }: &mut Shard| {
            service.probes.answer_probe(&replica.state, replica.applied_index(), &probe)
        };
        answer_probe(&mut shard);
        let tuples = ["other", "cell"].map(create_tuple).map(|tuple| NewTuple {
            key: TupleKey::from(&tuple),
            body: TupleBody::Inline(Payload(tuple.encode())),
        });
        let selectors = vec![create_selector(taken_tag, 0, Access::Take)];

        shard.run_call(SPACE, Operation::PutAndWait(tuples.into(), selectors));
        shard.run_call(SPACE, Operation::Try(create_selector("cell", 0, Access::Take)));

        assert_eq!(answer_probe(&mut shard) == ProbeResult::StillEmpty, is_still_empty);
    }
}

#[test]
fn batch_of_new_shapes_does_not_wait_for_an_index_of_each() {
    let mut shard = Shard::new();
    shard.put_tuples(SPACE, "cell", 300);
    let selectors = (0..128).map(|index| create_selector("cell", index, Access::Read));
    let mut index_counts = vec![0];

    for _ in 0..30 {
        shard.run_call(SPACE, Operation::Wait(selectors.clone().collect()));
        index_counts.push(shard.count_indexed_shapes("cell"));
    }

    assert!(index_counts.windows(2).all(|pair| pair[1] <= pair[0] + 32), "{index_counts:?}");
    assert_eq!(index_counts.last(), Some(&128));
    assert_eq!(shard.max_build_length, 0);
}

#[test]
#[should_panic(expected = "known issue")]
fn batch_of_new_shapes_on_a_long_queue_does_not_wait_for_an_index_of_each() {
    let mut shard = Shard::new();
    shard.put_tuples(SPACE, "cell", 129);
    // One command scans at most 128 steps.
    let limits = TupleLimits { index_step_length: 1, ..LIMITS };
    shard.replica.state.apply(TupleCommand::SetLimits(limits), &mut Vec::new());
    let selectors = (0..33).map(|index| create_selector("cell", index, Access::Read));

    shard.run_call(SPACE, Operation::Wait(selectors.collect()));

    let index_count = shard.count_indexed_shapes("cell");
    assert!(index_count <= 32, "known issue: the call has built {index_count} indexes");
}

#[test]
fn deleted_space_is_freed_although_further_deletions_restart_the_sweep() {
    let mut shard = Shard::new();
    shard.put_tuples(SPACE, "cell", 300);
    (2..40).for_each(|space| shard.put_tuples(SpaceId(space), "cell", 1));
    for space in (2..40).map(SpaceId) {
        let start = shard.replica.state.sessions().feed_cursor();
        let update = FeedUpdate {
            from: start,
            to: start.next(),
            deleted_spaces: vec![space],
            ..FeedUpdate::default()
        };
        shard.send_request(Request::ApplyFeed(update));
        shard.apply_proposals(10);
    }
    assert!(shard.replica.state.get_statistics().tuple_count < 320);
}

#[test]
fn relay_withdraws_a_call_unless_its_process_has_sent_it_again() {
    for is_sent_again in [false, true] {
        let mut shard = Shard::new();
        let wait = Operation::Wait([create_selector("cell", 0, Access::Take)].into());
        shard.send_call(SPACE, wait);
        if is_sent_again {
            let Some((TupleCommand::Call(call), _)) = shard.replica.proposals.front().cloned()
            else {
                panic!("the call was not proposed");
            };
            let origin = Origin { connection: ConnectionId(2), request: RequestId(1) };
            shard.service.handle_request(&mut shard.replica, origin, Request::Call(call));
        }
        shard.send_request(Request::WithdrawCall(ProcessId(SPACE.0)));
        shard.advance_seconds(1);
        assert_eq!(shard.replica.state.is_waiting(ProcessId(SPACE.0)), is_sent_again);
    }
}

#[test]
fn feed_entry_has_only_the_checkpoints_of_rows_and_of_finished_processes() {
    let mut shard = Shard::new();
    shard.put_tuples(SPACE, "item", 1);
    let list_checkpoints =
        |ids: &[u64]| Vec::from_iter(ids.iter().map(|&id| (ProcessId(id), Default::default())));
    let update = FeedUpdate { finished: vec![3..4, 7..9], ..FeedUpdate::default() };

    let checkpoints = list_checkpoints(&[SPACE.0, 2, 3, 4]);
    shard.send_request(Request::ApplyFeed(FeedUpdate { checkpoints, ..update.clone() }));

    let expected = FeedUpdate { checkpoints: list_checkpoints(&[SPACE.0, 3]), ..update };
    assert_eq!(shard.replica.proposals[0].0, TupleCommand::ApplyFeed(expected));
}

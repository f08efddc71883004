//! Invalid requests, and shards that are short of space.

use tuplelog_protocol::admission::{Priority, Resource};
use tuplelog_protocol::call::{self, NewTuple, Operation, TupleBody};
use tuplelog_protocol::chunk::ChunkedValue;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{ProcessId, ShardId, SpaceId, TupleId};
use tuplelog_protocol::limits::{MAX_CALL_PART_COUNT, MAX_INLINE_BYTES, MAX_RECORD_BYTES};
use tuplelog_protocol::message::{FetchMode, Refusal, Request, Response};
use tuplelog_protocol::tuple;
use tuplelog_scenarios::{Cluster, Message};
use tuplelog_session::{Call, CallOutput, Error};

use crate::support::*;

fn hold_requests(cluster: &mut Cluster, should_hold: fn(&Message) -> bool) -> (ShardId, Request) {
    let worker = cluster.open_process("worker");
    cluster.hold_messages(should_hold);
    cluster.start_call(worker, make_put(make_large_tuple(1)));
    let message = cluster.stop_holding().remove(0);
    (message.shard, message.as_request().unwrap().clone())
}

fn make_payload(length: usize) -> Payload {
    Payload(vec![0; length].into())
}

#[test]
fn invalid_calls_are_refused_before_they_are_logged() {
    let mut cluster = Cluster::default();
    let (shard, Request::Call(call::Call { header, operation: Operation::Put(tuples) })) =
        hold_requests(&mut cluster, is_put)
    else {
        unreachable!()
    };
    let TupleBody::Chunked(value) = &tuples[0].body else { unreachable!() };
    let put_body =
        |body| Operation::Put(vec![NewTuple { key: tuples[0].key.clone(), body }].into());
    let put_value = |value| put_body(TupleBody::Chunked(Box::new(value)));
    let applied_index = cluster.get_applied_index(shard);

    for operation in [
        put_value(ChunkedValue { length: u64::MAX, ..**value }),
        put_value(ChunkedValue { shard_count: 0, ..**value }),
        put_value(ChunkedValue { process: ProcessId(99), ..**value }),
        put_body(TupleBody::Inline(make_payload(MAX_INLINE_BYTES + 1))),
        Operation::Put(vec![tuples[0].clone(); MAX_CALL_PART_COUNT + 1].into()),
        Operation::Wait(Vec::new().into()),
        Operation::Record(Some(make_payload(MAX_RECORD_BYTES + 1))),
    ] {
        let result = cluster.send_request(shard, Request::Call(call::Call { header, operation }));
        assert!(matches!(result, Err(Refusal::Invalid(_))), "{result:?}");
    }

    assert_eq!(cluster.get_applied_index(shard), applied_index);
}

#[test]
fn invalid_chunks_are_refused() {
    let mut cluster = Cluster::default();
    let (shard, request) = hold_requests(&mut cluster, is_chunk_store);
    let valid = request.get_chunk().unwrap().clone();
    let mut invalid = [(); 3].map(|()| valid.clone());
    invalid[0].payload = make_payload(0);
    invalid[1].chunk.part = u32::MAX;
    invalid[2].chunk.process = ProcessId(99);
    let requests = invalid.map(|request| (shard, request));

    for (shard, request) in requests.into_iter().chain([(ShardId::tuple(0), valid)]) {
        let result = cluster.send_request(shard, Request::StoreChunk(request));
        assert!(matches!(result, Err(Refusal::Invalid(_))), "{result:?}");
    }

    assert_eq!(cluster.count_payloads(), 0);
}

#[test]
fn fetch_returns_the_prefix_that_fits_in_a_response() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    let tuples = vec![tuple!["medium", vec![0; 30_000]]; 100];
    // One batch would store the tuples beyond `MAX_INLINE_BYTES` as chunks.
    for _ in 0..2 {
        assert_eq!(cluster.run_call(worker, Call::Put(tuples.clone())), Ok(CallOutput::Done));
    }
    let shard = cluster.list_sent_requests(worker, is_put)[0].shard;

    let result = cluster.send_request(
        shard,
        Request::FetchTuples((0..200).map(TupleId).collect(), FetchMode::Mandatory),
    );

    let Ok(Response::Payloads(payloads)) = result else { panic!("{result:?}") };
    assert_eq!(payloads[0], None);
    let length = payloads[1].as_ref().unwrap().0.len();
    assert_eq!(payloads.len(), 1 + MAX_INLINE_BYTES / length);
}

#[test]
fn exhausted_cluster_recovers_a_process_and_drains() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_large_tuple(1));
    cluster.exhaust_budget(Resource::Disk, Priority::Drain);

    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_large_tuple(1));
    cluster.take_tuple(worker, &large_template());
    cluster.commit_checkpoint(worker, "after the take");
    cluster.deliver_feed();
    cluster.deliver_releases();

    assert_eq!(cluster.count_payloads(), 1);
    cluster.start_call(worker, make_put(make_item(1)));
    assert_eq!(cluster.poll_output(worker), None);
}

#[test]
fn exhausted_cluster_admits_the_takes_of_a_replayed_put_and_take_each() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    let [outgoing, incoming] = [1, 2].map(|value| make_task(&mut cluster, 0, value));
    let call = Call::PutAndTakeEach(vec![outgoing], vec![make_exact_template(&incoming)]);
    cluster.start_call(worker, call.clone());
    cluster.crash_client(worker);
    let worker = cluster.open_process("worker");
    cluster.put_tuple(producer, &incoming);
    cluster.exhaust_budget(Resource::Disk, Priority::Drain);

    cluster.start_call(worker, call);

    assert_eq!(cluster.poll_output(worker), Some(Ok(CallOutput::Tuples(vec![incoming]))));
}

#[test]
fn process_that_never_completes_a_put_keeps_the_chunks_of_one_call_until_its_space_is_deleted() {
    let mut cluster = Cluster::default();
    for _incarnation in 0..2 {
        let worker = cluster.open_process("worker");
        cluster.hold_messages(is_put);
        cluster.start_call(worker, make_put(make_large_tuple(1)));
        cluster.stop_holding();
        cluster.crash_client(worker);
    }
    let worker = cluster.open_process("worker");
    let result = cluster.run_call(worker, make_put(make_large_tuple(2)));
    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
    assert_eq!((count_tuples(&mut cluster), count_chunks(&mut cluster)), (0, 2));

    let deletion = ControlRequest::DeleteSpace { space: SpaceId(1) };
    cluster.send_request(ShardId::CONTROL, deletion.into()).unwrap();
    cluster.deliver_feed();
    assert_eq!((count_chunks(&mut cluster), cluster.count_payloads()), (0, 0));
}

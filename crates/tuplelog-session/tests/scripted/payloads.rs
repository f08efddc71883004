//! Large values, and tuples that a response does not carry.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::call::{Access, Match, MatchBody, Operation, TupleBody};
use tuplelog_protocol::chunk::{ChunkId, ChunkedValue};
use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::{Digest, Incarnation, ShardId, StoreId, Term, TupleId};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::{
    Channel, ClientMessageBody, FetchMode, Request, Response, ServerMessage,
};
use tuplelog_protocol::tuple::{ANY, Tuple};
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{
    Call, CallOutput, Endpoint, Error, StreamedTuple, Transfer, TransferOutput,
};

use crate::script::{SERVER, Script, Sent, create_determinant, create_opened, create_take, inline};

pub type Chunks = BTreeMap<ChunkId, Payload>;

pub fn create_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(length as u64).fill(&mut bytes);
    bytes
}

/// Acknowledges stores one at a time, newest first, and checks the window of the upload.
pub fn accept_chunks(script: &mut Script) -> Chunks {
    let (mut chunks, mut stores) = (Chunks::new(), Vec::new());
    loop {
        stores.extend(script.take_matching(|request| request.get_chunk().is_some()));
        assert!(stores.len() <= 5, "{} chunks are in flight", stores.len());
        let Some(sent) = stores.pop() else { return chunks };
        script.assert_no_request();
        let store = sent.request.get_chunk().unwrap();
        chunks.insert(store.chunk, store.payload.clone());
        script.reply(&sent, Response::Done);
    }
}

/// Answers fetches one at a time, newest first, and checks the window of the download.
pub fn serve_chunks(script: &mut Script, chunks: &Chunks) {
    let mut fetches = Vec::new();
    loop {
        fetches.extend(script.take_matching(|request| matches!(request, Request::FetchChunk(..))));
        assert!(fetches.len() <= 9, "{} chunks are in flight", fetches.len());
        let Some(sent) = fetches.pop() else { return };
        let Request::FetchChunk(chunk, _) = sent.request else { unreachable!() };
        script.reply(&sent, Response::Payloads(vec![chunks.get(&chunk).cloned()]));
    }
}

fn put_chunked(script: &mut Script, tuple: &Tuple) -> (Box<ChunkedValue>, Chunks) {
    script.start_call(Call::Put(vec![tuple.clone()]));
    let chunks = accept_chunks(script);
    let put = script.take_request();
    script.reply(&put, Response::Done);
    assert_eq!(script.take_output(), CallOutput::Done);
    let Operation::Put(tuples) = put.get_operation() else { panic!("{put:?}") };
    let TupleBody::Chunked(value) = &tuples[0].body else { panic!("{put:?}") };
    (value.clone(), chunks)
}

fn start_take(script: &mut Script, body: MatchBody) {
    script.start_call(create_take(template!["field", ANY], None));
    let take = script.take_request();
    script.reply_with_matches(&take, vec![body]);
}

pub fn stored(tuple: &Tuple) -> MatchBody {
    MatchBody::Stored { length: tuple.encode().len() as u32 }
}

fn reply_with_tuples(script: &mut Script, fetch: &Sent, tuples: &[Option<&Tuple>]) {
    let payloads = tuples.iter().map(|tuple| tuple.map(|tuple| Payload(tuple.encode())));
    script.reply(fetch, Response::Payloads(payloads.collect()));
}

#[test]
fn large_value_is_stored_before_its_put_and_reassembled_in_order() {
    for length in [40_000, CHUNK_BYTES, 64 << 20] {
        let tuple = tuple!["field", create_bytes(length)];
        let mut script = Script::open();
        let (value, chunks) = put_chunked(&mut script, &tuple);
        assert_eq!(chunks.len(), length / CHUNK_BYTES + 1);
        start_take(&mut script, MatchBody::Chunked(value));
        serve_chunks(&mut script, &chunks);
        assert!(script.take_output() == CallOutput::Tuple(Some(tuple)));
    }
}

#[test]
fn value_that_fails_its_digest_is_never_returned() {
    let mut script = Script::open();
    let (value, mut chunks) = put_chunked(&mut script, &tuple!["field", create_bytes(40_000)]);
    let payload = chunks.values_mut().next().unwrap();
    let mut damaged = payload.0.to_vec();
    damaged[20_000] ^= 1;
    *payload = Payload(damaged.into());
    start_take(&mut script, MatchBody::Chunked(value));
    serve_chunks(&mut script, &chunks);
    assert!(matches!(script.take_failure(), Error::InvalidResponse(_)));
}

#[test]
fn located_match_downloads_only_the_requested_chunks() {
    let mut script = Script::open();
    let (value, chunks) = put_chunked(&mut script, &tuple!["field", create_bytes(3 * CHUNK_BYTES)]);
    let (template, access) = (template!["field", ANY], Access::Read);
    script.start_call(Call::Transfer(Transfer::Locate { template, access, timeout: None }));
    let read = script.take_request();
    script.reply_with_matches(&read, vec![MatchBody::Chunked(value.clone())]);
    let located = TransferOutput::Located(Some(TupleBody::Chunked(value.clone())));
    assert_eq!(script.take_output(), CallOutput::Transfer(located));
    script.assert_no_request();
    script.start_call(Call::Transfer(Transfer::Request { value: *value, parts: vec![2] }));
    assert_eq!(script.take_output(), CallOutput::Done);
    script.start_call(Call::Transfer(Transfer::Receive));
    let chunks = Chunks::from_iter(chunks.into_iter().filter(|(chunk, _)| chunk.part == 2));
    serve_chunks(&mut script, &chunks);
    let chunk = TransferOutput::Chunk(chunks.into_values().next().unwrap().0);
    assert!(script.take_output() == CallOutput::Transfer(chunk));
    script.assert_no_request();
}

#[test]
fn streamed_tuple_that_differs_from_its_digest_is_not_put() {
    let mut script = Script::open();
    let (fields, digest) = (tuple!["file", Vec::new()], Digest::compute(b"other contents"));
    let tuple =
        StreamedTuple { fields, contents_digest: digest, length: CHUNK_BYTES as u64 + 1, digest };
    script.start_call(Call::Transfer(Transfer::Put(tuple.into())));
    for length in [CHUNK_BYTES, 1] {
        assert_eq!(script.take_output(), CallOutput::Transfer(TransferOutput::ChunkNeeded));
        accept_chunks(&mut script);
        script.start_call(Call::Transfer(Transfer::Supply(vec![0; length].into())));
    }
    assert!(script.take_failure().to_string().contains("changed during the call"));
    script.assert_no_request();
}

#[test]
fn tuples_that_a_replica_lacks_or_leaves_out_are_requested_again() {
    let tuples = [tuple!["field", 0], tuple!["field", 1], tuple!["field", 2]];
    let mut script = Script::open();
    script.start_call(Call::TakeMany { template: template!["field", ANY], max_count: 3 });
    let take = script.take_request();
    let determinant = script.reply_with_matches(&take, tuples.iter().map(stored).collect());
    let fetch = script.take_request();
    reply_with_tuples(&mut script, &fetch, &[None, Some(&tuples[1])]);
    for (fetch, index) in script.take_requests().iter().zip([2, 0]) {
        assert_eq!(
            fetch.request,
            Request::FetchTuples(vec![determinant.matches[index].tuple], FetchMode::Declinable)
        );
        reply_with_tuples(&mut script, fetch, &[Some(&tuples[index])]);
    }
    assert_eq!(script.take_output(), CallOutput::Tuples(tuples.into()));
}

#[test]
fn fetch_that_a_lagging_replica_keeps_missing_reaches_one_that_has_failed_earlier() {
    let (mut script, failed_store) = (Script::open(), StoreId(2));
    let routes = (0..3).map(ShardId::tuple).map(|shard| ShardRoute {
        shard,
        term: Term(2),
        leader: Some(SERVER),
        replicas: vec![SERVER, failed_store],
    });
    script.session.handle_message(
        script.now,
        SERVER,
        ServerMessage::LeadersChanged(routes.collect()),
    );
    script.start_call(create_take(template!["field", ANY], None));
    let take = script.take_request();
    script.session.handle_disconnect(script.now, failed_store, Channel::Bulk);
    // The suspicion of `failed_store` ends, and its failure stays unresolved.
    script.now += Duration::from_secs(60);
    script.reply_with_matches(&take, vec![stored(&tuple!["field", 0])]);

    let mut miss_count = 0;
    loop {
        let Some(sent) = script.session.poll_transmit() else {
            script.now = script.now.max(script.session.poll_timeout().unwrap());
            script.session.handle_timeout(script.now);
            continue;
        };
        let ClientMessageBody::Shard(shard, request @ Request::FetchTuples(..)) =
            &sent.message.body
        else {
            continue;
        };
        if sent.store == failed_store {
            break;
        }
        miss_count += 1;
        assert!(miss_count < 8, "no fetch has reached {failed_store}");
        let fetch = Sent { id: sent.message.id, shard: *shard, request: request.clone() };
        reply_with_tuples(&mut script, &fetch, &[None]);
    }
    assert!(miss_count >= 5, "{miss_count}");
}

#[test]
fn fetch_that_replicas_keep_declining_becomes_mandatory() {
    let tuple = tuple!["field", 0];
    let mut script = Script::open();
    start_take(&mut script, stored(&tuple));
    let mut declined_count = 0;
    loop {
        let fetch = script.take_request();
        if matches!(fetch.request, Request::FetchTuples(_, FetchMode::Mandatory)) {
            reply_with_tuples(&mut script, &fetch, &[Some(&tuple)]);
            break;
        }
        declined_count += 1;
        assert!(declined_count <= 5);
        reply_with_tuples(&mut script, &fetch, &[None]);
        script.advance_time(Duration::from_millis(10));
    }
    assert_eq!((declined_count, script.take_output()), (5, CallOutput::Tuple(Some(tuple))));
}

#[test]
fn payload_that_no_replica_has_reveals_a_newer_incarnation() {
    let mut script = Script::open();
    start_take(&mut script, stored(&tuple!["field", 0]));
    let mut fetch_count = 0;
    let describe = loop {
        let sent = script.take_requests().remove(0);
        if !sent.request.is_fetch() {
            break sent;
        }
        fetch_count += 1;
        assert!(fetch_count < 10);
        reply_with_tuples(&mut script, &sent, &[None]);
        script.advance_time(Duration::from_millis(100));
    };
    assert!(matches!(describe.get_control_request(), ControlRequest::DescribeById { .. }));
    script.reply(&describe, ControlResponse::Opened(create_opened(2)).into());
    let expected = Error::Fenced { process: "worker".into(), current: Incarnation(2) };
    assert_eq!(script.take_failure(), expected);
}

#[test]
fn paged_matches_keep_their_order_among_the_parts_of_a_call() {
    let mut script = Script::open();
    script.start_call(Call::ReadAll { template: template![ANY, ANY], max_count: None });
    for part in script.take_requests() {
        let first = inline(&tuple![part.shard.number, 0]);
        let mut entry = create_determinant(part.get_call().header, part.shard.number, vec![first]);
        entry.match_count = 3;
        script.reply(&part, Response::Determinants(vec![entry]));
    }
    for _ in 0..6 {
        let list = script.take_request();
        let Request::ListMatches { offset, .. } = list.request else { panic!("{list:?}") };
        let body = inline(&tuple![list.shard.number, offset as i64]);
        script.reply(&list, Response::Matches(vec![Match { tuple: TupleId(offset), body }]));
    }
    let expected = (0..9).map(|index| tuple![index / 3, index % 3]).collect();
    assert_eq!(script.take_output(), CallOutput::Tuples(expected));
}

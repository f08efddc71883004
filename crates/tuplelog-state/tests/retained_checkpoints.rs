//! The checkpoints that a chunk shard keeps for finished processes.

use tuplelog_protocol::call::{CallHeader, CheckpointMark};
use tuplelog_protocol::chunk::{ChunkId, ChunkOwner, StoreChunk};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::ids::{
    CheckpointId, FeedVersion, Incarnation, ProcessId, Sequence, SpaceId,
};
use tuplelog_protocol::message::Refusal;
use tuplelog_state::StateMachine;
use tuplelog_state::chunk::{ChunkCommand, ChunkState};

fn build_id(counter: u64) -> CheckpointId {
    CheckpointId { incarnation: Incarnation(1), counter }
}

fn build_chunk(process: u64, counter: u64) -> ChunkId {
    ChunkId {
        process: ProcessId(process),
        owner: ChunkOwner::Checkpoint(build_id(counter)),
        part: 0,
    }
}

fn store_chunk(state: &mut ChunkState, chunk: ChunkId) -> Result<(), Refusal> {
    let header = CallHeader {
        space: SpaceId(1),
        process: chunk.process,
        incarnation: Incarnation(1),
        sequence: Sequence(1),
        call_hash: Default::default(),
    };
    let request = StoreChunk { header, chunk, payload: Payload("chunk".into()) };
    state.apply(ChunkCommand::Store(request), &mut Vec::new()).map(drop)
}

fn list_chunks() -> impl Iterator<Item = (u64, u64)> {
    (1..=3).flat_map(|process| (1..=3).map(move |counter| (process, counter)))
}

/// Applies the versions up to `to`, and returns the remaining chunks.
fn apply_feed(
    state: &mut ChunkState,
    to: u64,
    retained: &[u64],
    finished: &[u64],
) -> Vec<(u64, u64)> {
    let mark = CheckpointMark { id: build_id(2), sequence: Sequence(1) };
    let update = FeedUpdate {
        to: FeedVersion(to),
        checkpoints: retained.iter().map(|&process| (ProcessId(process), mark)).collect(),
        finished: finished.iter().map(|&process| process..process + 1).collect(),
        ..FeedUpdate::default()
    };
    state.apply(ChunkCommand::ApplyFeed(update), &mut Vec::new()).unwrap();
    state.assert_invariants();
    let is_stored =
        |&(process, counter): &_| state.get_payload(build_chunk(process, counter)).is_some();
    list_chunks().filter(is_stored).collect()
}

#[test]
fn finish_keeps_only_the_committed_checkpoint_until_the_feed_reports_it_without_one() {
    let mut state = ChunkState::default();
    for (process, counter) in list_chunks() {
        store_chunk(&mut state, build_chunk(process, counter)).unwrap();
    }

    assert_eq!(apply_feed(&mut state, 1, &[1, 3], &[1, 2, 3]), [(1, 2), (3, 2)]);
    assert_eq!(store_chunk(&mut state, build_chunk(1, 4)), Err(Refusal::Finished));
    assert_eq!(apply_feed(&mut state, 2, &[1, 3], &[1, 2, 3]), [(1, 2), (3, 2)]);
    assert_eq!(apply_feed(&mut state, 3, &[3], &[1, 2, 3]), [(3, 2)]);
}

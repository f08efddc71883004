//! When a leader proposes releases.

use bytes::Bytes;
use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::chunk::ChunkOwner;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{Digest, Incarnation, ProcessId, Sequence, SpaceId, StoreId};
use tuplelog_protocol::message::RequestId;

use super::*;

struct Replica {
    now: Instant,
    state: ChunkState,
    proposals: Vec<ChunkCommand>,
}

impl Leader<ChunkService> for Replica {
    fn now(&self) -> Instant {
        self.now
    }

    fn store_id(&self) -> StoreId {
        StoreId(1)
    }

    fn state(&self) -> &ChunkState {
        &self.state
    }

    fn applied_index(&self) -> LogIndex {
        LogIndex(0)
    }

    fn get_cached_payload(&self, _: PayloadId) -> Option<Bytes> {
        None
    }

    fn propose(&mut self, command: ChunkCommand, _: Option<Origin>) {
        self.proposals.push(command);
    }

    fn confirm(&mut self, _: Origin, request: Request) {
        unreachable!("{request:?} needs a confirmation")
    }

    fn reply(&mut self, _: Origin, result: Result<Response, Refusal>) {
        unreachable!("{result:?} precedes the commit")
    }
}

#[test]
fn busy_leader_proposes_releases_with_the_next_chunk_or_after_their_delay() {
    let (process, sequence) = (ProcessId(1), Sequence(1));
    let (space, incarnation, call_hash) = (SpaceId(1), Incarnation(1), Default::default());
    let header = CallHeader { space, process, incarnation, sequence, call_hash };
    let owner = ChunkOwner::Put { sequence, index: 0, digest: Digest([0; 16]) };
    let chunk = ChunkId { process, owner, part: 0 };
    let store = StoreChunk { header, chunk, payload: Payload("x".into()) };
    let origin = Origin { connection: ConnectionId(0), request: RequestId(1) };
    let now = Instant::now();
    let mut replica = Replica { now, state: ChunkState::default(), proposals: Vec::new() };
    let mut service = ChunkService::new(now, 0);
    service.handle_timeout(&mut replica);
    let mut collect_proposals = |request| {
        service.handle_request(&mut replica, origin, request);
        std::mem::take(&mut replica.proposals)
    };
    let (store_request, release_request) =
        (Request::StoreChunk(store.clone()), Request::ReleaseChunks(vec![chunk]));
    let commands = [ChunkCommand::Release(vec![chunk]), ChunkCommand::Store(store)];

    assert_eq!(collect_proposals(release_request.clone()), commands[..1]);
    assert_eq!(collect_proposals(store_request.clone()), commands[1..]);
    assert_eq!(collect_proposals(release_request.clone()), []);
    assert_eq!(collect_proposals(store_request), commands);
    assert_eq!(collect_proposals(release_request), []);

    replica.now += SERVERS.chunk_release_delay;
    assert_eq!(service.poll_timeout(), Some(replica.now));
    service.handle_timeout(&mut replica);
    assert_eq!(replica.proposals, commands[..1]);
    assert_eq!(service.poll_timeout(), None);
}

//! Feeds one host malformed and delayed messages.

use std::io;
use std::time::Instant;

use bytes::Bytes;
use tuplelog_protocol::cluster::{Member, ShardPlacement};
use tuplelog_protocol::codec::{DecodeError, Payload};
use tuplelog_protocol::ids::{Digest, PayloadId, PlacementVersion, ReplicaId, ShardId, StoreId};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_state::{PayloadChange, StateMachine, StateSnapshot};
use tuplelog_storage::fs::MemoryFileSystem;

use crate::consensus::{MESSAGE_TYPES, RaftKind, RaftMessage};
use crate::membership::Membership;
use crate::message::{Body, CheckResponse};
use crate::transfer::{Offer, Piece, PieceRequest, SnapshotHeader};
use crate::{Event, HostConfig, PeerMessage, ReplicaHost, StoreFailure};

#[derive(Default)]
struct Empty;

impl StateMachine for Empty {
    type Command = u8;
    type Output = ();

    fn apply(&mut self, _command: u8, _payload_changes: &mut Vec<PayloadChange>) {}

    fn capture_snapshot(&self) -> Box<dyn StateSnapshot> {
        Box::new(Self)
    }

    fn restore_snapshot(_snapshot: &Bytes) -> Result<Self, DecodeError> {
        Ok(Self)
    }

    fn estimate_memory_bytes(&self) -> u64 {
        0
    }
}

impl StateSnapshot for Empty {
    fn write_to(&self, _writer: &mut dyn io::Write) -> io::Result<()> {
        Ok(())
    }
}

fn build_member(id: u64) -> Member {
    Member { replica: ReplicaId(id), store: StoreId(id) }
}

fn build_placement(member_count: u64) -> ShardPlacement {
    ShardPlacement {
        shard: ShardId::CONTROL,
        version: PlacementVersion(1),
        members: (1..=member_count).map(build_member).collect(),
        retiring: Vec::new(),
        preferred_leader: Some(StoreId(1)),
    }
}

/// Returns a body whose numbers are small, near `term` or extreme.
fn draw_body(rng: &mut fastrand::Rng, term: u64, boot_id: u64) -> Body {
    let mut number_rng = rng.fork();
    let mut draw_number = || match number_rng.u32(..10) {
        0 => u64::MAX,
        1..5 => term + number_rng.u64(..2),
        _ => number_rng.u64(..4),
    };
    let index = draw_number();
    match rng.u32(..20) {
        0 => Body::CheckResponse(CheckResponse { boot_id, term: index, ..Default::default() }),
        1 => {
            let voters = (0..rng.u32(..4)).map(|_| build_member(draw_number())).collect();
            let membership = Membership { voters, ..Default::default() };
            Body::Offer(Offer {
                leader_term: term,
                header: SnapshotHeader { index, term: draw_number(), membership },
                state_length: draw_number(),
                state_digest: Digest::compute(&[]),
            })
        }
        2 => Body::PieceRequest {
            index: Some(index),
            request: PieceRequest::State { offset: draw_number() },
        },
        3 => Body::Piece {
            index: None,
            piece: Piece::List { start: PayloadId(0), payloads: Vec::new() },
        },
        4 => Body::RepairRequest(PayloadId(index)),
        5 => Body::RepairResponse(PayloadId(index), Payload::default()),
        _ => Body::Raft(RaftMessage {
            kind: MESSAGE_TYPES[rng.usize(..MESSAGE_TYPES.len())].0,
            term: if rng.u32(..10) == 0 { draw_number() } else { term },
            log_term: draw_number(),
            index,
            commit: draw_number() % 3,
            commit_term: draw_number(),
            reject: rng.bool(),
            reject_hint: draw_number(),
            applied_index: 0,
            is_quiet: false,
            context: Payload(draw_number().to_le_bytes().to_vec().into()),
            entries: (0..rng.u32(..3)).map(|_| (draw_number(), Payload::default())).collect(),
        }),
    }
}

#[test]
fn malformed_messages_do_not_stop_replica() {
    let shard = ShardId::CONTROL;
    let placement = build_placement(3);
    for seed in 0..200 {
        let (mut rng, disk) = (fastrand::Rng::with_seed(seed), MemoryFileSystem::new(seed));
        let mut now = Instant::now();
        let mut host: ReplicaHost<Empty, ()> =
            ReplicaHost::open(&disk, StoreId(1), HostConfig::tiny(), seed, now).unwrap();
        host.handle_cluster_map([&placement], &[]);
        let mark = host.context.resources.store.get_mark();
        'run: for _ in 0..2_000 {
            let term = host.get_route(shard).expect("the replica is running").term.0;
            let (from, body) = (rng.u64(..5), draw_body(&mut rng, term, mark.boot_id));
            let to = ReplicaId(1);
            let message = PeerMessage {
                shard,
                from: ReplicaId(from),
                to,
                mark,
                available: Default::default(),
                eviction: None,
                is_trusted: true,
                body,
            };
            host.handle_peer_message(StoreId(from), message);
            now += SERVERS.raft_tick / 2;
            host.handle_timeout(now);
            host.propose(shard, &0, ());
            host.process();
            while let Some(job) = host.poll_disk_job() {
                host.handle_disk_completion(job.run(&disk));
            }
            while let Some(event) = host.poll_event() {
                if let Event::StoreFailed(failure) = event {
                    // A commit index past the end of the log is evidence of an old disk.
                    assert!(matches!(failure, StoreFailure::Stale { .. }), "{failure}");
                    break 'run;
                }
            }
        }
    }
}

/// Delivers a message from replica 2, and returns the Raft messages that the host then sends to it.
fn exchange_messages(
    host: &mut ReplicaHost<Empty, ()>,
    disk: &MemoryFileSystem,
    body: Body,
) -> Vec<RaftMessage> {
    let mark = host.context.resources.store.get_mark();
    let (shard, from, to) = (ShardId::CONTROL, ReplicaId(2), ReplicaId(1));
    let message = PeerMessage {
        shard,
        from,
        to,
        mark,
        available: Default::default(),
        eviction: None,
        is_trusted: true,
        body,
    };
    host.handle_peer_message(StoreId(2), message);
    while host.has_work() {
        host.process();
        while let Some(job) = host.poll_disk_job() {
            host.handle_disk_completion(job.run(disk));
        }
    }
    let transmits = std::iter::from_fn(|| host.poll_transmit());
    let get_raft_message = |(_, message): (_, PeerMessage)| match message.body {
        Body::Raft(message) => Some(message),
        _ => None,
    };
    transmits.filter_map(get_raft_message).collect()
}

#[test]
fn delayed_rejection_does_not_rewind_follower_below_its_acknowledgement() {
    let (disk, now) = (MemoryFileSystem::new(0), Instant::now());
    let mut host = ReplicaHost::open(&disk, StoreId(1), HostConfig::tiny(), 0, now).unwrap();
    host.handle_cluster_map([&build_placement(2)], &[]);
    let boot_id = host.context.resources.store.get_mark().boot_id;
    exchange_messages(
        &mut host,
        &disk,
        Body::CheckResponse(CheckResponse { boot_id, ..Default::default() }),
    );
    let build_response = |kind, index, reject| {
        Body::Raft(RaftMessage {
            kind,
            term: 2,
            log_term: 1,
            index,
            commit: 1,
            commit_term: 1,
            reject,
            reject_hint: 1,
            applied_index: 0,
            is_quiet: false,
            context: Payload::default(),
            entries: Vec::new(),
        })
    };
    for kind in [RaftKind::PreVoteResponse, RaftKind::VoteResponse, RaftKind::AppendResponse] {
        exchange_messages(&mut host, &disk, build_response(kind, 2, false));
    }
    host.propose(ShardId::CONTROL, &0, ());
    host.handle_peer_unreachable(StoreId(2));

    let rejection = build_response(RaftKind::AppendResponse, 2, true);
    let messages = exchange_messages(&mut host, &disk, rejection);

    let previous_indexes: Vec<_> = messages.iter().map(|message| message.index).collect();
    assert_eq!(previous_indexes, [2]);
}

//! Holds the chunks of flushes until the disk has time for them.
//!
//! A log is written in order, so a chunk can yield only before it is proposed. A chunk is in flight
//! until its commit, which makes a slow follower slow the flush too.

use std::time::{Duration, Instant};

use tuplelog_bulk::{BulkScheduler, Grant, SchedulerConfig, Share};
use tuplelog_protocol::chunk::StoreChunk;
use tuplelog_protocol::flush::MIN_FLUSH_CHARGE_BYTES;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::{BusyCause, ServerMessage};
use tuplelog_protocol::timing::CHECKPOINTS;
use tuplelog_service::{ConnectionId, Origin};

use super::EngineOutput;

/// Each chunk is written on every replica, so the floor is lower than that of a disk.
const SCHEDULER_CONFIG: SchedulerConfig = SchedulerConfig {
    min_due_share: Share(1.0 / 16.0),
    ..SchedulerConfig::new(4 * CHUNK_BYTES as u64)
};
/// The control leader admits fewer chunks than this, unless they all wait for one slow server.
const MAX_WAITING_BYTES: u64 = 256 << 20;

pub(super) type Chunk = (Origin, ShardId, StoreChunk);

pub(super) struct FlushQueue {
    pub share: Share,
    scheduler: BulkScheduler<Chunk>,
    in_flight: Vec<(Origin, ShardId, Grant)>,
}

impl Default for FlushQueue {
    fn default() -> Self {
        let scheduler = BulkScheduler::new(SCHEDULER_CONFIG);
        Self { share: Share::FULL, scheduler, in_flight: Vec::new() }
    }
}

impl FlushQueue {
    /// Queues `chunk` in place of an earlier request for it, or refuses it for lack of memory.
    pub fn push_chunk(
        &mut self,
        now: Instant,
        deadline: Duration,
        chunk: Chunk,
    ) -> Result<(), BusyCause> {
        let (origin, _, store) = &chunk;
        self.scheduler.retain_pieces(|(other_origin, _, other)| {
            (other_origin.connection, other.chunk) != (origin.connection, store.chunk)
        });
        if self.scheduler.sum_waiting_bytes() >= MAX_WAITING_BYTES {
            return Err(BusyCause::Overloaded);
        }
        let length = MIN_FLUSH_CHARGE_BYTES.max(store.payload.0.len() as u64);
        self.scheduler.push_piece(
            now + deadline.min(CHECKPOINTS.max_flush_deadline),
            length,
            chunk,
        );
        Ok(())
    }

    /// Returns a chunk to propose. It is in flight until its reply, or the end of the leadership.
    pub fn poll_chunk(&mut self, now: Instant) -> Option<Chunk> {
        let ((origin, shard, store), grant) = self.scheduler.poll_grant(now, self.share)?;
        self.in_flight.push((origin, shard, grant));
        Some((origin, shard, store))
    }

    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        self.scheduler.poll_timeout(now, self.share)
    }

    /// Completes the chunks that `outputs` answer.
    pub fn record_replies(&mut self, now: Instant, outputs: &[EngineOutput]) {
        self.complete_chunks(now, |origin, _| {
            outputs.iter().any(|output| {
                matches!(output, EngineOutput::Reply(connection, ServerMessage::Reply { id, .. })
                    if (*connection, *id) == (origin.connection, origin.request))
            })
        });
    }

    /// Drops the chunks of a shard whose leadership has ended. Their clients send them again.
    pub fn remove_shard(&mut self, now: Instant, shard: ShardId) {
        self.scheduler.retain_pieces(|(_, other, _)| *other != shard);
        self.complete_chunks(now, |_, other| other == shard);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.scheduler.retain_pieces(|(origin, ..)| origin.connection != connection);
    }

    /// Frees the part of the window that the selected chunks in flight occupy.
    pub fn complete_chunks(&mut self, now: Instant, is_complete: impl Fn(Origin, ShardId) -> bool) {
        let chunks =
            self.in_flight.extract_if(.., |(origin, shard, _)| is_complete(*origin, *shard));
        chunks.for_each(|(.., grant)| self.scheduler.complete_grant(now, grant));
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::call::CallHeader;
    use tuplelog_protocol::chunk::{ChunkId, ChunkOwner};
    use tuplelog_protocol::codec::Payload;
    use tuplelog_protocol::ids::ProcessId;
    use tuplelog_protocol::message::{RequestId, Response};

    use super::*;

    static PAYLOAD: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];

    /// Queues a chunk whose process, connection and shard have `number`.
    fn push_chunk(queue: &mut FlushQueue, now: Instant, number: u32, seconds: u64) -> bool {
        let process = ProcessId(number.into());
        let origin = Origin { connection: ConnectionId(process.0), request: RequestId::default() };
        let header = CallHeader {
            process,
            space: Default::default(),
            incarnation: Default::default(),
            sequence: Default::default(),
            call_hash: Default::default(),
        };
        let chunk = ChunkId { process, owner: ChunkOwner::Checkpoint(Default::default()), part: 0 };
        let store = StoreChunk { header, chunk, payload: Payload(PAYLOAD.as_slice().into()) };
        let deadline = Duration::from_secs(seconds);
        queue.push_chunk(now, deadline, (origin, ShardId::chunk(number), store)).is_ok()
    }

    fn list_granted(queue: &mut FlushQueue, now: Instant) -> Vec<u64> {
        std::iter::from_fn(|| queue.poll_chunk(now)).map(|chunk| chunk.0.connection.0).collect()
    }

    fn send_reply(queue: &mut FlushQueue, now: Instant, number: u64) {
        let (id, reservation) = (RequestId::default(), Default::default());
        let message = ServerMessage::Reply { id, reservation, result: Ok(Response::Done) };
        queue.record_replies(now, &[EngineOutput::Reply(ConnectionId(number), message)]);
    }

    #[test]
    fn chunks_start_in_deadline_order_as_replies_and_lost_leaderships_free_the_window() {
        let (mut queue, now) = (FlushQueue::default(), Instant::now());
        (0..8).for_each(|number| _ = push_chunk(&mut queue, now, number, 60));
        push_chunk(&mut queue, now, 7, 0);
        assert_eq!(list_granted(&mut queue, now), [7, 0, 1, 2]);
        queue.remove_connection(ConnectionId(3));
        queue.remove_shard(now, ShardId::chunk(4));
        send_reply(&mut queue, now, 7);
        assert_eq!(list_granted(&mut queue, now), [5]);
        (0..3).for_each(|number| queue.remove_shard(now, ShardId::chunk(number)));
        assert_eq!(list_granted(&mut queue, now), [6]);
    }

    #[test]
    fn busy_disk_paces_a_due_chunk_too_but_less() {
        for (deadline_seconds, expected_pause_ms) in [(60, 150), (0, 30)] {
            let (mut queue, start) = (FlushQueue::default(), Instant::now());
            queue.share = Share(1.0 / 64.0);
            (0..2).for_each(|number| _ = push_chunk(&mut queue, start, number, deadline_seconds));
            assert_eq!(list_granted(&mut queue, start), [0]);
            let now = start + Duration::from_millis(10);
            send_reply(&mut queue, now, 0);
            assert_eq!((queue.poll_timeout(now).unwrap() - now).as_millis(), expected_pause_ms);
        }
    }

    #[test]
    fn chunks_beyond_the_memory_limit_are_refused() {
        let (mut queue, now) = (FlushQueue::default(), Instant::now());
        let count =
            (0..100).filter(|&number| push_chunk(&mut queue, now, number, u64::MAX)).count();
        assert_eq!(count as u64, MAX_WAITING_BYTES / CHUNK_BYTES as u64);
    }
}

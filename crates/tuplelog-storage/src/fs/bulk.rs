//! The bulk scheduler of a disk: large transfers wait for it, and small commits steer it.
//!
//! A device serves requests roughly in order, so each of the requests of a small commit waits for
//! every byte that was submitted before it. A few MiB in flight keep a device busy; more only adds
//! to that wait.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tuplelog_bulk::{
    BulkScheduler, ControllerConfig, Grant, LatencyController, SchedulerConfig, Share,
};
use tuplelog_protocol::timing::SERVERS;

use super::{BLOCK_BYTES, File};

/// A transfer up to this size delays others little, and does not wait.
const MAX_UNQUEUED_BYTES: usize = 128 << 10;
/// A commit may take its target once more for each this many bytes that it writes.
const COMMIT_BYTES_PER_TARGET: f64 = (512 << 10) as f64;

thread_local! {
    /// The deadline of the transfers of this thread. Without one they are due at once.
    static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Runs `work`, whose large transfers yield to commits and to earlier deadlines for up to `deadline`.
pub fn run_with_deadline<T>(deadline: Duration, work: impl FnOnce() -> T) -> T {
    let outer_deadline = DEADLINE.replace(Some(Instant::now() + deadline));
    let result = work();
    DEADLINE.set(outer_deadline);
    result
}

/// A deadline that has passed counts as `now`, so that due transfers take turns.
fn get_deadline(now: Instant) -> Instant {
    DEADLINE.get().map_or(now, |deadline| deadline.max(now))
}

/// Identifies a piece in the scheduler.
struct Token {
    number: u64,
    /// For a frame of a chunk log that has several pieces: when its write started. Such frames use their turns
    /// oldest first. With equal shares, the log with the most puts would not drain any faster than the others.
    frame_start: Option<Instant>,
}

struct State {
    controller: LatencyController,
    scheduler: BulkScheduler<Token>,
    piece_count: u64,
    /// The grants whose threads have yet to wake.
    grants: BTreeMap<u64, Grant>,
}

/// Makes the threads that have a large request for a disk wait for its [`BulkScheduler`].
pub struct BulkQueue {
    limit_bytes: u64,
    state: Mutex<State>,
    has_changed: Condvar,
}

impl BulkQueue {
    /// Creates a queue that has at most `limit_bytes` in flight, or 256 KiB if that is more.
    pub fn new(limit_bytes: u64) -> Self {
        let limit_bytes = limit_bytes.max(2 * MAX_UNQUEUED_BYTES as u64);
        let config = ControllerConfig::new(SERVERS.target_commit_duration);
        let state = State {
            controller: LatencyController::new(config, Instant::now()),
            scheduler: BulkScheduler::new(SchedulerConfig::new(limit_bytes)),
            piece_count: 0,
            grants: BTreeMap::new(),
        };
        Self { limit_bytes, state: Mutex::new(state), has_changed: Condvar::new() }
    }

    /// Returns the share of the disk that its commits leave to bulk transfers.
    pub(super) fn get_share(&self, now: Instant) -> Share {
        self.state.lock().controller.get_share(now)
    }

    /// Runs `request` in its turn, counting it as `length` bytes.
    pub(super) fn run_request(
        &self,
        length: usize,
        request: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.run_piece(length, None, request)
    }

    fn run_piece(
        &self,
        length: usize,
        frame_start: Option<Instant>,
        request: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let grant = self.wait_for_grant(length as u64, frame_start);
        let result = request();
        self.state.lock().scheduler.complete_grant(Instant::now(), grant);
        self.has_changed.notify_all();
        result
    }

    fn wait_for_grant(&self, length: u64, frame_start: Option<Instant>) -> Grant {
        let mut state = self.state.lock();
        state.piece_count += 1;
        let own_number = state.piece_count;
        let token = Token { number: own_number, frame_start };
        state.scheduler.push_piece(get_deadline(Instant::now()), length, token);
        state.scheduler.sort_pieces(|token| token.frame_start);
        loop {
            let now = Instant::now();
            let share = state.controller.get_share(now);
            while let Some((token, grant)) = state.scheduler.poll_grant(now, share) {
                state.grants.insert(token.number, grant);
                self.has_changed.notify_all();
            }
            if let Some(grant) = state.grants.remove(&own_number) {
                return grant;
            }
            match state.scheduler.poll_timeout(now, share) {
                Some(timeout_at) => _ = self.has_changed.wait_until(&mut state, timeout_at),
                None => self.has_changed.wait(&mut state),
            }
        }
    }

    /// With the whole limit, the device works on one piece while the next is submitted.
    pub(super) fn get_piece_bytes(&self) -> usize {
        let (state, now) = (self.state.lock(), Instant::now());
        let share = state.controller.get_share(now);
        let window_bytes = state.scheduler.get_window_bytes(now, share, get_deadline(now));
        let piece_bytes = window_bytes.min(self.limit_bytes / 2) as usize;
        (piece_bytes / BLOCK_BYTES * BLOCK_BYTES).max(MAX_UNQUEUED_BYTES)
    }

    /// Calls `transfer` for consecutive ranges that cover `length` bytes.
    fn transfer_in_pieces(
        &self,
        length: usize,
        frame_start: Option<Instant>,
        mut transfer: impl FnMut(std::ops::Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        if length <= MAX_UNQUEUED_BYTES {
            return transfer(0..length);
        }
        let mut start = 0;
        while start < length {
            let end = length.min(start + self.get_piece_bytes());
            let frame_start = frame_start.filter(|_| end - start < length);
            self.run_piece(end - start, frame_start, || transfer(start..end))?;
            start = end;
        }
        Ok(())
    }

    fn record_commit(&self, started_at: Instant, length: usize) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let latency = (now - started_at).div_f64(1.0 + length as f64 / COMMIT_BYTES_PER_TARGET);
        match state.scheduler.is_idle_since(started_at) {
            true => state.controller.record_idle_latency(now, latency),
            false => state.controller.record_latency(now, latency),
        }
    }
}

/// A file whose large transfers pass through a [`BulkQueue`] in pieces.
pub(super) struct QueuedFile<F> {
    pub file: F,
    pub queue: Arc<BulkQueue>,
    /// Whether its writes are the frames of a chunk log.
    pub has_chunk_frames: bool,
}

impl<F: File> File for QueuedFile<F> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.queue.transfer_in_pieces(buffer.len(), None, |piece| {
            self.file.read_at(offset + piece.start as u64, &mut buffer[piece])
        })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let frame_start = self.has_chunk_frames.then(Instant::now);
        self.queue.transfer_in_pieces(bytes.len(), frame_start, |piece| {
            self.file.write_at(offset + piece.start as u64, &bytes[piece])
        })
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.file.allocate(length)
    }

    fn drop_cached_pages(&self) -> io::Result<()> {
        self.file.drop_cached_pages()
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

/// A file that never waits in a [`BulkQueue`], and tells it how long its commits take.
pub(super) struct TimedFile<F> {
    pub file: F,
    pub queue: Arc<BulkQueue>,
    /// The start and the length of the write that is not yet synced.
    pub pending_commit: Cell<Option<(Instant, usize)>>,
}

impl<F: File> File for TimedFile<F> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.pending_commit.set(Some((Instant::now(), bytes.len())));
        self.file.write_at(offset, bytes)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.file.allocate(length)
    }

    fn drop_cached_pages(&self) -> io::Result<()> {
        self.file.drop_cached_pages()
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        if let Some((started_at, length)) = self.pending_commit.take() {
            self.queue.record_commit(started_at, length);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    #[test]
    fn transfer_in_pieces_keeps_every_byte_at_its_offset() {
        let queue = Arc::new(BulkQueue::new(1 << 20));
        let file =
            QueuedFile { file: tempfile::tempfile().unwrap(), queue, has_chunk_frames: true };
        let bytes: Vec<u8> = (0..(1 << 20) + BLOCK_BYTES).map(|i| (i % 251) as u8).collect();
        file.write_at(BLOCK_BYTES as u64, &bytes).unwrap();
        for reader in [&file as &dyn File, &file.file] {
            let mut buffer = vec![0; bytes.len()];
            reader.read_at(BLOCK_BYTES as u64, &mut buffer).unwrap();
            assert!(buffer == bytes);
        }
    }

    #[test]
    fn requests_in_flight_never_exceed_the_window_and_a_failed_one_frees_its_bytes() {
        let (queue, active_count) = (BulkQueue::new(0), AtomicU32::new(0));
        let request = || {
            let earlier_count = active_count.fetch_add(1, Ordering::SeqCst);
            std::thread::yield_now();
            active_count.fetch_sub(1, Ordering::SeqCst);
            if earlier_count < 2 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        };
        let has_failed = |_| queue.run_request(MAX_UNQUEUED_BYTES, request).is_err();
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| assert!((0..200).all(has_failed)));
            }
        });
    }

    #[test]
    fn frames_of_chunk_logs_pass_oldest_first_and_other_pieces_keep_their_turns() {
        const PIECE_BYTES: usize = 2 * MAX_UNQUEUED_BYTES;
        let (queue, start, order) = (BulkQueue::new(0), Instant::now(), Mutex::new(Vec::new()));
        let blocking_grant = queue.wait_for_grant(PIECE_BYTES as u64, None);
        std::thread::scope(|scope| {
            for (index, second) in [Some(3), None, Some(1), Some(2), None].into_iter().enumerate() {
                let (queue, order) = (&queue, &order);
                let frame_start = second.map(|second| start + Duration::from_secs(second));
                let record_turn = move || {
                    order.lock().push(index);
                    Ok(())
                };
                scope.spawn(move || queue.run_piece(PIECE_BYTES, frame_start, record_turn));
                while queue.state.lock().piece_count < index as u64 + 2 {
                    std::thread::yield_now();
                }
            }
            queue.state.lock().scheduler.complete_grant(Instant::now(), blocking_grant);
            queue.has_changed.notify_all();
        });
        assert_eq!(order.into_inner(), [2, 1, 3, 0, 4]);
    }

    #[test]
    fn slow_commits_shrink_a_transfer_that_has_time_more_than_one_that_is_due() {
        let (queue, start) = (BulkQueue::new(2 << 20), Instant::now());
        assert_eq!(queue.get_piece_bytes(), 1 << 20);
        // Samples from the future keep the share constant, however slowly this test runs.
        for latency in [Duration::ZERO, Duration::from_secs(1)] {
            let now = start + Duration::from_hours(1) + latency;
            queue.state.lock().controller.record_latency(now, latency);
        }
        let piece_bytes = run_with_deadline(Duration::from_hours(1), || queue.get_piece_bytes());
        assert_eq!((piece_bytes, queue.get_piece_bytes()), (MAX_UNQUEUED_BYTES, 512 << 10));
    }
}

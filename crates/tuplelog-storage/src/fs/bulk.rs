//! A limit on the large transfers that a device has in flight, which shrinks while commits are slow.
//!
//! A device serves requests roughly in order, so each of the requests of a small commit waits for
//! every byte that was submitted before it. A few MiB in flight keep a device busy; more only adds
//! to that wait.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::{BLOCK_BYTES, File};

/// A transfer up to this size delays others little, and does not wait.
const MAX_UNQUEUED_BYTES: usize = 128 << 10;
/// The window settles where half of the small commits take longer than this.
const TARGET_COMMIT_DURATION: Duration = Duration::from_micros(2500);
/// On a slow device the target is this many times its fastest recent commit.
const TARGET_SLOWDOWN_FACTOR: u32 = 4;
/// A commit is recent during the period in which it ended and the next one that has a commit.
const MINIMUM_PERIOD: Duration = Duration::from_secs(10);
/// One commit changes the window by this fraction of the limit.
const WINDOW_STEP_DIVISOR: usize = 32;
/// The window keeps this fraction of the limit, so that checkpoints progress on any device.
const MIN_WINDOW_DIVISOR: usize = 4;
/// After this long without a small commit, the window is the whole limit.
const FEEDBACK_TIMEOUT: Duration = Duration::from_millis(100);

/// The least duration of the current and the previous period.
struct RecentMinimum {
    previous: Duration,
    current: Duration,
    period_ends_at: Instant,
}

impl RecentMinimum {
    fn new(now: Instant) -> Self {
        Self { previous: Duration::MAX, current: Duration::MAX, period_ends_at: now }
    }

    /// Returns the minimum, `duration` included.
    fn record_duration(&mut self, now: Instant, duration: Duration) -> Duration {
        if now >= self.period_ends_at {
            self.previous = std::mem::replace(&mut self.current, duration);
            self.period_ends_at = now + MINIMUM_PERIOD;
        }
        self.current = self.current.min(duration);
        self.current.min(self.previous)
    }
}

/// The bytes that may be in flight.
struct Window {
    limit_bytes: usize,
    current_bytes: usize,
    expires_at: Instant,
    min_commit_duration: RecentMinimum,
}

impl Window {
    fn get_bytes(&self, now: Instant) -> usize {
        if now < self.expires_at { self.current_bytes } else { self.limit_bytes }
    }

    /// With the whole limit, the device works on one piece while the next is submitted.
    fn get_piece_bytes(&self, now: Instant) -> usize {
        let piece_bytes = self.get_bytes(now).min(self.limit_bytes / 2);
        (piece_bytes / BLOCK_BYTES * BLOCK_BYTES).max(MAX_UNQUEUED_BYTES)
    }

    fn record_commit(&mut self, now: Instant, duration: Duration) {
        let (bytes, step_bytes) = (self.get_bytes(now), self.limit_bytes / WINDOW_STEP_DIVISOR);
        let min_duration = self.min_commit_duration.record_duration(now, duration);
        let is_slow = duration > TARGET_COMMIT_DURATION.max(TARGET_SLOWDOWN_FACTOR * min_duration);
        let bytes = if is_slow { bytes - step_bytes } else { bytes.saturating_add(step_bytes) };
        self.current_bytes = bytes.clamp(self.limit_bytes / MIN_WINDOW_DIVISOR, self.limit_bytes);
        self.expires_at = now + FEEDBACK_TIMEOUT;
    }
}

struct State {
    window: Window,
    arrived_count: u64,
    started_count: u64,
    active_bytes: usize,
}

/// Admits large requests in the order of their arrival, as far as the window has room.
pub struct BulkQueue {
    state: Mutex<State>,
    has_changed: Condvar,
}

impl BulkQueue {
    /// Creates a queue that has at most `limit_bytes` in flight, or 256 KiB if that is more.
    pub fn new(limit_bytes: u64) -> Self {
        let limit_bytes = (limit_bytes as usize).max(2 * MAX_UNQUEUED_BYTES);
        let window = Window {
            limit_bytes,
            current_bytes: limit_bytes,
            expires_at: Instant::now(),
            min_commit_duration: RecentMinimum::new(Instant::now()),
        };
        let state = State { window, arrived_count: 0, started_count: 0, active_bytes: 0 };
        Self { state: Mutex::new(state), has_changed: Condvar::new() }
    }

    /// Runs `request` in its turn, counting it as `length` bytes. One request is always admitted.
    pub(super) fn run_request(
        &self,
        length: usize,
        request: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut state = self.state.lock();
        let position = state.arrived_count;
        state.arrived_count += 1;
        self.has_changed.wait_while(&mut state, |state| {
            let is_full = state.active_bytes + length > state.window.get_bytes(Instant::now());
            position > state.started_count || state.active_bytes > 0 && is_full
        });
        state.started_count += 1;
        state.active_bytes += length;
        drop(state);
        self.has_changed.notify_all();
        let result = request();
        self.state.lock().active_bytes -= length;
        self.has_changed.notify_all();
        result
    }

    /// Calls `transfer` for consecutive ranges that cover `length` bytes.
    fn transfer_in_pieces(
        &self,
        length: usize,
        mut transfer: impl FnMut(std::ops::Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        if length <= MAX_UNQUEUED_BYTES {
            return transfer(0..length);
        }
        let mut start = 0;
        while start < length {
            let end = length.min(start + self.state.lock().window.get_piece_bytes(Instant::now()));
            self.run_request(end - start, || transfer(start..end))?;
            start = end;
        }
        Ok(())
    }
}

/// A file whose large transfers pass through a [`BulkQueue`] in pieces.
pub(super) struct QueuedFile<F> {
    pub file: F,
    pub queue: Arc<BulkQueue>,
}

impl<F: File> File for QueuedFile<F> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.queue.transfer_in_pieces(buffer.len(), |piece| {
            self.file.read_at(offset + piece.start as u64, &mut buffer[piece])
        })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.queue.transfer_in_pieces(bytes.len(), |piece| {
            self.file.write_at(offset + piece.start as u64, &bytes[piece])
        })
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.file.allocate(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

/// A file that never waits in a [`BulkQueue`], and tells it how long its small commits take.
pub(super) struct TimedFile<F> {
    pub file: F,
    pub queue: Arc<BulkQueue>,
    pub commit_started_at: Cell<Option<Instant>>,
}

impl<F: File> File for TimedFile<F> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.commit_started_at.set((bytes.len() <= MAX_UNQUEUED_BYTES).then(Instant::now));
        self.file.write_at(offset, bytes)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.file.allocate(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        if let Some(started_at) = self.commit_started_at.take() {
            let now = Instant::now();
            self.queue.state.lock().window.record_commit(now, now - started_at);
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
        let file = QueuedFile { file: tempfile::tempfile().unwrap(), queue };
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
    fn window_shrinks_to_its_minimum_while_commits_are_slow_and_recovers() {
        let mut window = BulkQueue::new(2 << 20).state.into_inner().window;
        let now = Instant::now();
        let get_sizes = |window: &Window, now| (window.get_bytes(now), window.get_piece_bytes(now));
        window.record_commit(now, TARGET_COMMIT_DURATION / 10);
        (0..100).for_each(|_| window.record_commit(now, 2 * TARGET_COMMIT_DURATION));
        assert_eq!(get_sizes(&window, now), (512 << 10, 512 << 10));
        assert_eq!(get_sizes(&window, now + FEEDBACK_TIMEOUT), (2 << 20, 1 << 20));
        (0..100).for_each(|_| window.record_commit(now, TARGET_COMMIT_DURATION / 2));
        assert_eq!(get_sizes(&window, now), (2 << 20, 1 << 20));
    }

    #[test]
    fn device_that_has_become_slow_regains_the_whole_window() {
        let mut window = BulkQueue::new(2 << 20).state.into_inner().window;
        let start = Instant::now();
        window.record_commit(start, TARGET_COMMIT_DURATION / 10);
        let sizes = [0, 1, 2].map(|period_index| {
            let now = start + period_index * MINIMUM_PERIOD;
            (0..100).for_each(|_| window.record_commit(now, 2 * TARGET_COMMIT_DURATION));
            window.get_bytes(now)
        });
        assert_eq!(sizes, [512 << 10, 512 << 10, 2 << 20]);
    }

    #[test]
    fn device_whose_commits_are_always_slow_keeps_the_whole_window() {
        let mut window = BulkQueue::new(2 << 20).state.into_inner().window;
        let now = Instant::now();
        (0..100).for_each(|i| window.record_commit(now, (2 + i % 3) * TARGET_COMMIT_DURATION));
        assert_eq!(window.get_bytes(now), 2 << 20);
    }
}

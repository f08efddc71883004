//! What the finished further handles of this worker cost: disk space, and the replay of a successor (R31).
//!
//! The OS processes of a worker share these totals through a file in the directory of the agent. Without
//! access to that, each counts its own handles.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::time::{ClockId, clock_gettime};
use tuplelog_protocol::flush::FINISHED_HANDLES_EXTENSION;
use tuplelog_protocol::job::{environment, is_shell_process_name};
use tuplelog_session::{OpenMode, Session};

/// `is_checkpoint_due` reads the file at most once in this time.
const READ_INTERVAL_MICROSECONDS: u64 = 10_000;
/// How often the lock of the file is tried. Its holder may be paused.
const MAX_LOCK_ATTEMPT_COUNT: usize = 100;

#[derive(Clone, Copy)]
struct Totals {
    /// See [`Session::set_finished_handle_bytes`].
    stored_bytes: u64,
    /// The sum of the replays of those that have finished since the last checkpoint of the own process.
    replay_microseconds: u64,
    /// When the work of the earliest of those replays began, on the monotonic clock.
    start_microseconds: u64,
}

static TOTALS: Mutex<Totals> = Mutex::new(Totals::EMPTY);
/// A copy of `stored_bytes`, which spares each call the lock.
static STORED_BYTES: AtomicU64 = AtomicU64::new(0);
static READ_AT_MICROSECONDS: AtomicU64 = AtomicU64::new(0);

impl Totals {
    const EMPTY: Self =
        Self { stored_bytes: 0, replay_microseconds: 0, start_microseconds: u64::MAX };

    fn add_replay(&mut self, replay_time: Duration, now_microseconds: u64) {
        let microseconds = replay_time.as_micros() as u64;
        self.replay_microseconds = self.replay_microseconds.saturating_add(microseconds);
        self.start_microseconds =
            self.start_microseconds.min(now_microseconds.saturating_sub(microseconds));
    }

    /// Handles that ran in parallel also replay in parallel, so the elapsed time limits the sum.
    fn get_replay_time(&self, now_microseconds: u64) -> Duration {
        let elapsed_microseconds = now_microseconds.saturating_sub(self.start_microseconds);
        Duration::from_micros(self.replay_microseconds.min(elapsed_microseconds))
    }

    fn encode_words(self) -> [[u8; 8]; 3] {
        [self.stored_bytes, self.replay_microseconds, self.start_microseconds].map(u64::to_le_bytes)
    }

    fn read_file(&mut self, file: &File) {
        let mut words = [[0; 8]; 3];
        if file.read_exact_at(words.as_flattened_mut(), 0).is_ok() {
            let [stored_bytes, replay_microseconds, start_microseconds] =
                words.map(u64::from_le_bytes);
            // A cleaner of temporary files may have deleted an earlier file.
            let stored_bytes = stored_bytes.max(self.stored_bytes);
            *self = Self { stored_bytes, replay_microseconds, start_microseconds };
        }
    }
}

fn read_clock_microseconds() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

fn lock_file(flags: OFlags) -> Option<File> {
    let path = std::env::var_os(environment::LAST_OPEN_FILE)?;
    let path = Path::new(&path).with_extension(FINISHED_HANDLES_EXTENSION);
    // Another user can create the path once the directory of the agent has been removed.
    let flags = flags | OFlags::RDWR | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
    let file = File::from(rustix::fs::open(path, flags, Mode::from_raw_mode(0o644)).ok()?);
    let try_lock = |_| file.try_lock().inspect_err(|_| std::thread::yield_now()).is_ok();
    (0..MAX_LOCK_ATTEMPT_COUNT).any(try_lock).then_some(file)
}

/// Applies `update` to the totals of the worker, and returns them. The file is opened with `flags`.
fn update_totals(flags: OFlags, update: impl FnOnce(&mut Totals)) -> Totals {
    let _guard = crate::defer_fork();
    let mut totals = TOTALS.lock().unwrap_or_else(PoisonError::into_inner);
    let file = lock_file(flags);
    file.iter().for_each(|file| totals.read_file(file));
    let old_words = totals.encode_words();
    update(&mut totals);
    if let Some(file) = file {
        if totals.encode_words() != old_words {
            let _ = file.write_all_at(totals.encode_words().as_flattened(), 0);
        }
        // A child that another thread is spawning has the descriptor too.
        let _ = file.unlock();
    }
    STORED_BYTES.store(totals.stored_bytes, Ordering::Relaxed);
    *totals
}

fn is_retained_at_finish(session: &Session) -> bool {
    let options = session.options();
    options.worker.is_some()
        && options.assignment.is_none()
        && options.mode == OpenMode::Recover
        && !is_shell_process_name(&options.name)
}

/// Tells `session`, whose `finish` starts, of the replays of the handles that have finished before.
pub(crate) fn prepare_finish(session: &mut Session) {
    if is_retained_at_finish(session) {
        let totals = update_totals(OFlags::empty(), |_| {});
        session.set_earlier_replay_time(totals.get_replay_time(read_clock_microseconds()));
    }
}

/// Counts the log that the finished `session` leaves until its worker has later checkpoints.
pub(crate) fn record_finish(session: &Session) {
    if is_retained_at_finish(session) {
        update_totals(OFlags::CREATE, |totals| {
            totals.stored_bytes =
                totals.stored_bytes.saturating_add(session.measure_stored_bytes());
            totals.add_replay(session.estimate_replay_time(), read_clock_microseconds());
        });
    }
}

/// Records that `session` saves a checkpoint. One of the own process lets a successor skip the finished handles.
pub(crate) fn record_checkpoint(session: &Session) {
    if session.options().assignment.is_some() {
        update_totals(OFlags::empty(), |it| {
            *it = Totals { stored_bytes: it.stored_bytes, ..Totals::EMPTY }
        });
    }
}

/// Reads what other OS processes have counted, if that is due and `session` is the worker's own.
pub(crate) fn refresh_stored_bytes(session: &Session) {
    if session.options().assignment.is_none() {
        return;
    }
    let now_microseconds = read_clock_microseconds();
    if now_microseconds >= READ_AT_MICROSECONDS.load(Ordering::Relaxed) + READ_INTERVAL_MICROSECONDS
    {
        READ_AT_MICROSECONDS.store(now_microseconds, Ordering::Relaxed);
        session.set_finished_handle_bytes(update_totals(OFlags::empty(), |_| {}).stored_bytes);
    }
}

pub(crate) fn get_stored_bytes() -> u64 {
    STORED_BYTES.load(Ordering::Relaxed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_replays_of_consecutive_handles_add_up() {
        for (second_end_seconds, expected_seconds) in [(107, 7), (114, 14), (150, 14)] {
            let (mut totals, now_microseconds) = (Totals::EMPTY, second_end_seconds * 1_000_000);
            totals.add_replay(Duration::from_secs(7), 107_000_000);
            totals.add_replay(Duration::from_secs(7), now_microseconds);
            assert_eq!(totals.get_replay_time(now_microseconds).as_secs(), expected_seconds);
        }
    }
}

//! One `sync` for all processes of a user that need one at about the same time (R32).
//!
//! The kernel runs the calls one after the other, each with a flush of the disks, so thousands of them took
//! minutes. A sync covers every write before its start. So a caller needs only the end of some sync that
//! starts after its call, and two counters in a System V segment tell it of that. There is no lock that a
//! paused or killed process could keep.
//!
//! A sync also writes the unsynced data of every other program, such as the logs of a server. So those that
//! no program waits for are spaced, and more callers share each.

use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use rustix::thread::futex;
use rustix::time::{ClockId, clock_gettime};
use tuplelog_protocol::timing::CHECKPOINTS;

use crate::write_errors::WriteErrors;

/// The key of the segment is this, XOR the user id.
const BASE_KEY: u32 = u32::from_be_bytes(*b"tlS3");
const MODE: libc::c_int = 0o600;

/// This many need no delay after a pause, as when the workers of a coupled job save at the same step.
const BACKGROUND_BURST_COUNT: u32 = 4;

/// Whether the start of a sync may be delayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SyncUrgency {
    /// A program waits for it.
    Immediate,
    /// Only the copies of a checkpoint do.
    Background,
}

/// The kernel fills a new segment with zeros.
#[repr(C)]
struct SharedState {
    counters: SyncCounters,
    write_errors: WriteErrors,
}

#[repr(C)]
#[derive(Default)]
struct SyncCounters {
    /// The number of the last sync that has started.
    started: AtomicU64,
    /// The highest number of a sync that has ended.
    completed: AtomicU64,
    /// A futex that changes with `completed`.
    generation: AtomicU32,
    /// The monotonic time in nanoseconds at which the background syncs so far would have ended without bursts.
    background_end: AtomicU64,
}

fn read_monotonic_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).expect("the clock is not negative")
}

impl SyncCounters {
    /// Returns the delay of the next background sync. The limit covers a writer in another time namespace.
    fn get_background_delay(&self, now: Duration) -> Duration {
        let end = Duration::from_nanos(self.background_end.load(SeqCst));
        let burst_end = now + CHECKPOINTS.background_sync_interval * (BACKGROUND_BURST_COUNT - 1);
        end.saturating_sub(burst_end).min(CHECKPOINTS.background_sync_interval)
    }

    fn record_background_sync(&self, now: Duration) {
        let end = Duration::from_nanos(self.background_end.load(SeqCst));
        let start = end
            .clamp(now, now + CHECKPOINTS.background_sync_interval * (BACKGROUND_BURST_COUNT - 1));
        self.background_end
            .store((start + CHECKPOINTS.background_sync_interval).as_nanos() as u64, SeqCst);
    }

    /// Returns after the end of a call of `sync` that began after this call, in any process. `sync` gets its
    /// number. Returns the lowest number of such a sync, unless this call has run it.
    fn share_sync(
        &self,
        urgency: SyncUrgency,
        takeover_timeout: Duration,
        sync: impl FnOnce(u64),
    ) -> Option<u64> {
        let (mut running, mut running_since) = (self.started.load(SeqCst), Instant::now());
        let required = running + 1;
        let mut may_delay = urgency == SyncUrgency::Background;
        loop {
            let generation = self.generation.load(SeqCst);
            let (completed, started) = (self.completed.load(SeqCst), self.started.load(SeqCst));
            if completed >= required {
                return Some(required);
            }
            if started != running {
                (running, running_since) = (started, Instant::now());
            }
            let remaining_time = takeover_timeout.saturating_sub(running_since.elapsed());
            if completed < started && !remaining_time.is_zero() {
                let timeout = remaining_time.try_into().expect("the timeout is short");
                // After any error, the loop checks the counters again.
                let _ = futex::wait(
                    &self.generation,
                    futex::Flags::empty(),
                    generation,
                    Some(&timeout),
                );
            } else if std::mem::take(&mut may_delay) {
                std::thread::sleep(self.get_background_delay(read_monotonic_time()));
            } else if self.started.compare_exchange(started, started + 1, SeqCst, SeqCst).is_ok() {
                if urgency == SyncUrgency::Background {
                    self.record_background_sync(read_monotonic_time());
                }
                sync(started + 1);
                self.completed.fetch_max(started + 1, SeqCst);
                self.generation.fetch_add(1, SeqCst);
                let _ = futex::wake(&self.generation, futex::Flags::empty(), i32::MAX as u32);
                return None;
            }
        }
    }
}

/// The attached segment of this user.
struct Segment(NonNull<SharedState>);

impl Segment {
    /// Returns `None` if the machine has no segment left, or another user could write the one with the key.
    fn attach() -> Option<Self> {
        let user_id = rustix::process::geteuid().as_raw();
        let key = (BASE_KEY ^ user_id).cast_signed();
        // SAFETY: `shmget` takes no pointer, and the kernel chooses an unused address.
        let (id, address) = unsafe {
            let id = libc::shmget(key, size_of::<SharedState>(), libc::IPC_CREAT | MODE);
            (id, libc::shmat(id, ptr::null(), 0))
        };
        let segment = Self(NonNull::new(address.cast()).filter(|_| address.addr() != usize::MAX)?);
        // SAFETY: zeros are a valid `shmid_ds`, and `shmctl` writes only that.
        let (result, libc::shmid_ds { shm_perm: owner, shm_segsz: size, .. }) = unsafe {
            let mut status = std::mem::zeroed();
            (libc::shmctl(id, libc::IPC_STAT, &mut status), status)
        };
        let attributes = (result, owner.cuid, owner.uid, owner.mode as libc::c_int & 0o777, size);
        (attributes == (0, user_id, user_id, MODE, size_of::<SharedState>())).then_some(segment)
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        // SAFETY: no reference into the segment outlives `self`.
        unsafe { libc::shmdt(self.0.as_ptr().cast()) };
    }
}

/// Returns the segment, which stays attached, or else a state of this process alone.
fn get_shared_state() -> &'static SharedState {
    // SAFETY: all fields are atomic integers.
    static PRIVATE_STATE: SharedState = unsafe { std::mem::zeroed() };
    // The child of a fork could inherit a `OnceLock` during its initialization.
    static STATE: AtomicPtr<SharedState> = AtomicPtr::new(ptr::null_mut());
    if STATE.load(SeqCst).is_null() {
        let segment = Segment::attach();
        let address = segment.as_ref().map_or(NonNull::from(&PRIVATE_STATE), |segment| segment.0);
        if STATE.compare_exchange(ptr::null_mut(), address.as_ptr(), SeqCst, SeqCst).is_ok() {
            std::mem::forget(segment);
        }
    }
    // SAFETY: `attach` has checked the size, an attachment is aligned to a page, and all fields are atomic.
    unsafe { &*STATE.load(SeqCst) }
}

pub(crate) fn get_write_errors() -> &'static WriteErrors {
    &get_shared_state().write_errors
}

/// Blocks until every earlier write to any file system of this machine is durable or has failed, and calls
/// `check` with the number of a sync that has covered them. The `check` of the process that runs the sync
/// precedes all others.
pub(crate) fn run_shared_sync(urgency: SyncUrgency, check: impl Fn(u64)) {
    let sync = |number| {
        rustix::fs::sync();
        check(number);
    };
    let counters = &get_shared_state().counters;
    if let Some(number) = counters.share_sync(urgency, CHECKPOINTS.sync_takeover_timeout, sync) {
        check(number);
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn callers_share_syncs_and_each_waits_for_one_that_began_after_its_call() {
        let counters = SyncCounters::default();
        let (written_count, durable_count) = (AtomicU64::new(0), AtomicU64::new(0));
        let write_and_sync = || {
            let own_count = written_count.fetch_add(1, SeqCst) + 1;
            counters.share_sync(SyncUrgency::Immediate, Duration::from_hours(1), |_| {
                let covered_count = written_count.load(SeqCst);
                thread::sleep(Duration::from_millis(2));
                durable_count.fetch_max(covered_count, SeqCst);
            });
            assert!(durable_count.load(SeqCst) >= own_count);
        };
        thread::scope(|scope| {
            for _ in 0..16 {
                scope.spawn(|| (0..50).for_each(|_| write_and_sync()));
            }
        });
        assert!(counters.started.into_inner() < written_count.into_inner());
    }

    #[test]
    fn sync_of_a_dead_process_is_replaced() {
        let counters = SyncCounters { started: 1.into(), ..SyncCounters::default() };
        counters.share_sync(SyncUrgency::Background, Duration::from_millis(10), |_| {});
        assert_eq!(counters.completed.into_inner(), 2);
    }

    #[test]
    fn background_syncs_are_spaced_after_a_burst_and_none_waits_longer_than_the_interval() {
        let (counters, mut now) = (SyncCounters::default(), Duration::from_secs(100));
        let mut measure_delays = |pause: Duration| {
            now += pause;
            Vec::from_iter((0..6).map(|_| {
                let delay = counters.get_background_delay(now);
                now += delay;
                counters.record_background_sync(now);
                delay.as_millis()
            }))
        };
        assert_eq!(measure_delays(Duration::ZERO), [0, 0, 0, 0, 200, 200]);
        assert_eq!(measure_delays(Duration::from_secs(1)), [0, 0, 0, 0, 200, 200]);
        assert_eq!(
            counters.get_background_delay(Duration::ZERO),
            CHECKPOINTS.background_sync_interval
        );
    }

    #[test]
    fn attachments_share_their_counters() {
        let segment = Segment::attach().unwrap();
        // SAFETY: `attach` has checked the size, and all fields are atomic.
        let counters = unsafe { &segment.0.as_ref().counters };
        let started = counters.started.load(SeqCst);
        run_shared_sync(SyncUrgency::Immediate, |_| {});
        assert!(counters.completed.load(SeqCst) > started);
    }
}

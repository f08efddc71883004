//! One `sync` for all processes of a user that need one at about the same time (R32).
//!
//! The kernel runs the calls one after the other, each with a flush of the disks, so thousands of them took
//! minutes. A sync covers every write before its start. So a caller needs only the end of some sync that
//! starts after its call, and two counters in a System V segment tell it of that. There is no lock that a
//! paused or killed process could keep.

use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use rustix::thread::futex;

/// The key of the segment is this, XOR the user id.
const BASE_KEY: u32 = u32::from_be_bytes(*b"tlS1");
const MODE: libc::c_int = 0o600;
/// After a sync has run for this long, one waiter starts the next, because its process may be paused or dead.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// The kernel fills a new segment with zeros.
#[repr(C)]
#[derive(Default)]
struct SyncCounters {
    /// The number of the last sync that has started.
    started: AtomicU64,
    /// The highest number of a sync that has ended.
    completed: AtomicU64,
    /// A futex that changes with `completed`.
    generation: AtomicU32,
}

impl SyncCounters {
    /// Returns after the end of a call of `sync` that began after this call, in any process.
    fn share_sync(&self, takeover_timeout: Duration, sync: impl FnOnce()) {
        let (mut running, mut running_since) = (self.started.load(SeqCst), Instant::now());
        let required = running + 1;
        loop {
            let generation = self.generation.load(SeqCst);
            let (completed, started) = (self.completed.load(SeqCst), self.started.load(SeqCst));
            if completed >= required {
                return;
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
            } else if self.started.compare_exchange(started, started + 1, SeqCst, SeqCst).is_ok() {
                sync();
                self.completed.fetch_max(started + 1, SeqCst);
                self.generation.fetch_add(1, SeqCst);
                let _ = futex::wake(&self.generation, futex::Flags::empty(), i32::MAX as u32);
                return;
            }
        }
    }
}

/// The attached segment of this user.
struct Segment(NonNull<SyncCounters>);

impl Segment {
    /// Returns `None` if the machine has no segment left, or another user could write the one with the key.
    fn attach() -> Option<Self> {
        let user_id = rustix::process::geteuid().as_raw();
        let key = (BASE_KEY ^ user_id).cast_signed();
        // SAFETY: `shmget` takes no pointer, and the kernel chooses an unused address.
        let (id, address) = unsafe {
            let id = libc::shmget(key, size_of::<SyncCounters>(), libc::IPC_CREAT | MODE);
            (id, libc::shmat(id, ptr::null(), 0))
        };
        let segment = Self(NonNull::new(address.cast()).filter(|_| address.addr() != usize::MAX)?);
        // SAFETY: zeros are a valid `shmid_ds`, and `shmctl` writes only that.
        let (result, libc::shmid_ds { shm_perm: owner, shm_segsz: size, .. }) = unsafe {
            let mut status = std::mem::zeroed();
            (libc::shmctl(id, libc::IPC_STAT, &mut status), status)
        };
        let attributes = (result, owner.cuid, owner.uid, owner.mode as libc::c_int & 0o777, size);
        (attributes == (0, user_id, user_id, MODE, size_of::<SyncCounters>())).then_some(segment)
    }

    fn get_counters(&self) -> &SyncCounters {
        // SAFETY: `attach` has checked the size, an attachment is aligned to a page, and all fields are atomic.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        // SAFETY: no reference into the segment outlives `self`.
        unsafe { libc::shmdt(self.0.as_ptr().cast()) };
    }
}

/// Blocks until every earlier write to any file system of this machine is durable.
pub fn sync_machine() {
    match Segment::attach() {
        Some(segment) => segment.get_counters().share_sync(TAKEOVER_TIMEOUT, rustix::fs::sync),
        None => rustix::fs::sync(),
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
            counters.share_sync(Duration::from_hours(1), || {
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
        counters.share_sync(Duration::from_millis(10), || {});
        assert_eq!(counters.completed.into_inner(), 2);
    }

    #[test]
    fn attachments_share_their_counters() {
        let segment = Segment::attach().unwrap();
        let started = segment.get_counters().started.load(SeqCst);
        sync_machine();
        assert!(segment.get_counters().completed.load(SeqCst) > started);
    }
}

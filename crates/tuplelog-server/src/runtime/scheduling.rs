//! What the threads on the path of a small call ask of the scheduler.

use std::io;
use std::time::Duration;

/// Asks for a time `slice` for the calling thread, unless it is zero. When the thread wakes, it
/// then preempts one with a longer slice; its share of the processor stays the same. The request
/// needs no privilege, and has no effect before Linux 6.12.
pub(super) fn request_slice(slice: Duration) {
    if slice.is_zero() {
        return;
    }
    let result = get_attributes().and_then(|attributes| {
        set_attributes(&libc::sched_attr { sched_runtime: slice.as_nanos() as u64, ..attributes })
    });
    if let Err(cause) = result {
        tracing::debug!(%cause, "cannot shorten the time slice of a thread");
    }
}

fn get_attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: the structure has only integer fields.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: the kernel writes at most `size` bytes to `attributes`.
    let status = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) };
    if status == 0 { Ok(attributes) } else { Err(io::Error::last_os_error()) }
}

fn set_attributes(attributes: &libc::sched_attr) -> io::Result<()> {
    // SAFETY: the kernel reads the size that `get_attributes` stored in `attributes`.
    let status = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const *attributes, 0) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORT_SLICE: Duration = Duration::from_micros(200);

    #[test]
    fn short_slice_keeps_the_policy_and_the_nice_value() {
        let check_thread = || {
            let before = libc::sched_attr { sched_nice: 19, ..get_attributes().unwrap() };
            set_attributes(&before).unwrap();
            let before = get_attributes().unwrap();
            request_slice(SHORT_SLICE);
            let after = get_attributes().unwrap();
            assert_eq!(
                (after.sched_policy, after.sched_nice),
                (before.sched_policy, before.sched_nice)
            );
            // A kernel without the feature reports no slice, and the idle policy has a fixed one.
            if before.sched_runtime > 0 && before.sched_policy == libc::SCHED_OTHER as u32 {
                assert_eq!(Duration::from_nanos(after.sched_runtime), SHORT_SLICE);
            }
        };
        std::thread::spawn(check_thread).join().unwrap();
    }
}

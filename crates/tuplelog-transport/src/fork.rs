//! Keeps the child of a `fork` away from the locks and the connections of its parent.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

static FORK_COUNT: AtomicU32 = AtomicU32::new(0);

/// A fork holds it for writing.
static FORK_LOCK: RwLock<()> = RwLock::new(());

/// The last socket of [`create_uninherited_socket`] that had each descriptor. It may have been
/// closed since. It is locked only while forks are deferred.
static SOCKETS: Mutex<BTreeMap<RawFd, FileId>> = Mutex::new(BTreeMap::new());

type FileId = (libc::dev_t, libc::ino_t);

// Neither has a destructor, because an exit handler may fork after the destructors have run.
thread_local! {
    static FORK_GUARD: Cell<Option<ManuallyDrop<RwLockWriteGuard<'static, ()>>>> =
        const { Cell::new(None) };
    static IS_DEFERRING: Cell<bool> = const { Cell::new(false) };
}

struct ForkDeferral {
    _guard: RwLockReadGuard<'static, ()>,
}

impl Drop for ForkDeferral {
    fn drop(&mut self) {
        IS_DEFERRING.set(false);
    }
}

/// Makes every `fork` wait until the guard is dropped, so that no child inherits a global lock that
/// the caller holds, or an initialization that it has started. Calls may nest. Meanwhile the caller
/// must not wait for anything that a forking thread can hold, such as Python's GIL.
#[must_use]
pub fn defer_fork() -> impl Sized {
    register_fork_handlers();
    // A second read lock would wait for a fork that waits for the first.
    (!IS_DEFERRING.replace(true))
        .then(|| ForkDeferral { _guard: FORK_LOCK.read().unwrap_or_else(PoisonError::into_inner) })
}

/// Returns the number of forks between the process that first called [`register_fork_handlers`] and
/// this one. Unlike the process id, it needs no system call.
pub fn get_fork_count() -> u32 {
    FORK_COUNT.load(Ordering::Relaxed)
}

/// Calls `create`, and closes its socket in the child of every later `fork`.
///
/// A child would otherwise keep the connection open after the death of its parent, and its kernel
/// would answer the keepalives. The server would then keep the takes of the parent waiting.
pub(crate) fn create_uninherited_socket<S: AsRawFd>(
    create: impl FnOnce() -> io::Result<S>,
) -> io::Result<S> {
    let _guard = defer_fork();
    let socket = create()?;
    let file_id = read_file_id(socket.as_raw_fd()).ok_or_else(io::Error::last_os_error)?;
    SOCKETS.lock().unwrap_or_else(PoisonError::into_inner).insert(socket.as_raw_fd(), file_id);
    Ok(socket)
}

fn read_file_id(descriptor: RawFd) -> Option<FileId> {
    let mut status = MaybeUninit::<libc::stat>::uninit();
    // SAFETY: `fstat` accepts a closed descriptor, and fills `status` if it returns 0.
    let status = unsafe {
        (libc::fstat(descriptor, status.as_mut_ptr()) == 0).then(|| status.assume_init())?
    };
    Some((status.st_dev, status.st_ino))
}

/// Each descriptor then refers to an unconnected socket, because its owner may still close it.
fn close_inherited_sockets() {
    let sockets = SOCKETS.lock().unwrap_or_else(PoisonError::into_inner);
    for (&descriptor, &file_id) in sockets.iter() {
        if read_file_id(descriptor) != Some(file_id) {
            continue;
        }
        // SAFETY: the child has one thread, so nothing else opens or uses a descriptor meanwhile.
        unsafe {
            // This comes first, so that the descriptor limit cannot refuse the placeholder.
            libc::close(descriptor);
            let placeholder =
                libc::socket(libc::AF_UNIX, libc::SOCK_STREAM | libc::SOCK_CLOEXEC, 0);
            if placeholder != descriptor {
                libc::dup3(placeholder, descriptor, libc::O_CLOEXEC);
                libc::close(placeholder);
            }
        }
    }
}

/// Makes [`get_fork_count`] count every later `fork`.
pub fn register_fork_handlers() {
    extern "C" fn lock_before_fork() {
        // A child that interrupts the registration repeats it, and may run each handler twice.
        FORK_GUARD.set(FORK_GUARD.take().or_else(|| FORK_LOCK.write().ok().map(ManuallyDrop::new)));
    }
    extern "C" fn unlock_after_fork() {
        drop(FORK_GUARD.take().map(ManuallyDrop::into_inner));
    }
    extern "C" fn record_fork() {
        FORK_COUNT.fetch_add(1, Ordering::Relaxed);
        close_inherited_sockets();
        unlock_after_fork();
    }
    extern "C" fn register() {
        // SAFETY: the handlers do not unwind, and that of the child uses only atomics, futexes and
        // async-signal-safe functions.
        let status = unsafe {
            libc::pthread_atfork(Some(lock_before_fork), Some(unlock_after_fork), Some(record_fork))
        };
        assert_eq!(status, 0, "pthread_atfork fails only when memory is exhausted");
    }
    // A `std::sync::Once` that a fork interrupts would block the child forever.
    static mut REGISTRATION: libc::pthread_once_t = libc::PTHREAD_ONCE_INIT;
    // SAFETY: only `pthread_once` accesses `REGISTRATION`.
    unsafe { libc::pthread_once(&raw mut REGISTRATION, register) };
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn nested_deferral_does_not_wait_for_a_pending_fork() {
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            let _outer = defer_fork();
            thread::spawn(|| drop(FORK_LOCK.write()));
            while FORK_LOCK.try_read().is_ok() {
                thread::yield_now();
            }
            drop(defer_fork());
            sender.send(IS_DEFERRING.get())
        });
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(true));
    }
}

//! Keeps the child of a `fork` away from the handles and the locks of its parent.
//!
//! The client waits only on locks of `std`. Those of `parking_lot` link waiting threads into a global
//! table, and a child would inherit entries that point into the stacks of threads that it lacks.

use std::cell::RefCell;
use std::mem;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{RwLock, RwLockWriteGuard};

/// The number of forks between the process that opened the first handle and this one. Unlike the
/// process id, it can be read without a system call.
static FORK_COUNT: AtomicU32 = AtomicU32::new(0);

/// A fork holds it for writing.
static FORK_LOCK: RwLock<()> = RwLock::new(());

thread_local! {
    static FORK_GUARD: RefCell<Option<RwLockWriteGuard<'static, ()>>> = const { RefCell::new(None) };
}

/// Makes every `fork` wait until the guard is dropped, so that no child inherits a global lock that
/// the caller holds, or an initialization that it has started. Meanwhile the caller must not call
/// this function again, or wait for anything that a forking thread can hold, such as Python's GIL.
#[must_use]
pub fn defer_fork() -> impl Sized {
    register_handlers();
    FORK_LOCK.read()
}

fn register_handlers() {
    extern "C" fn lock_before_fork() {
        // A child that interrupts the registration repeats it, and may run each handler twice.
        if FORK_GUARD.with_borrow(Option::is_none) {
            FORK_GUARD.set(FORK_LOCK.write().ok());
        }
    }
    extern "C" fn unlock_after_fork() {
        FORK_GUARD.set(None);
    }
    extern "C" fn record_fork() {
        FORK_COUNT.fetch_add(1, Ordering::Relaxed);
        unlock_after_fork();
    }
    extern "C" fn register() {
        // SAFETY: the handlers do not unwind, and that of the child uses only atomics and a futex.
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

/// A value that only the OS process that created it can use or drop.
///
/// The child of a fork shares the sockets and the epoll instance of its parent, but lacks its other
/// threads. Using a handle there would corrupt the parent's TLS streams or wait for a lock forever,
/// and dropping it would deregister the parent's sockets.
pub(crate) struct ProcessLocal<T> {
    /// `None` only during the drop.
    value: Option<T>,
    owner_fork_count: u32,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        register_handlers();
        Self { value: Some(value), owner_fork_count: FORK_COUNT.load(Ordering::Relaxed) }
    }

    pub fn get(&self) -> crate::Result<&T> {
        self.value.as_ref().filter(|_| self.is_owner()).ok_or(crate::Error::Forked)
    }

    pub fn get_mut(&mut self) -> crate::Result<&mut T> {
        let is_owner = self.is_owner();
        self.value.as_mut().filter(|_| is_owner).ok_or(crate::Error::Forked)
    }

    fn is_owner(&self) -> bool {
        FORK_COUNT.load(Ordering::Relaxed) == self.owner_fork_count
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if !self.is_owner() {
            mem::forget(self.value.take());
        }
    }
}

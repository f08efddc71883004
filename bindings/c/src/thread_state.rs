//! The thread-local state of a caller, also after its destructors have run.
//!
//! `exit` destroys the thread-local variables of its thread before it runs `atexit` handlers and the
//! destructors of static objects, which may call this library.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::mem::ManuallyDrop;
use std::panic::resume_unwind;
use std::thread;

use tuplelog::{Error, Result, initialize_thread_locals, spawn_isolated_thread};

/// Frees `LAST_ERROR` when the thread exits.
struct ExitGuard;

impl Drop for ExitGuard {
    fn drop(&mut self) {
        LAST_ERROR.with_borrow_mut(|message| **message = None);
    }
}

thread_local! {
    /// It has no destructor, so it stays accessible.
    static LAST_ERROR: RefCell<ManuallyDrop<Option<CString>>> =
        const { RefCell::new(ManuallyDrop::new(None)) };
    /// It is created after the variables that a call needs, so it is destroyed before them.
    static EXIT_GUARD: ExitGuard = {
        initialize_thread_locals();
        ExitGuard
    };
}

pub(crate) fn get_last_error() -> *const c_char {
    LAST_ERROR.with_borrow(|message| message.as_deref().unwrap_or_default().as_ptr())
}

pub(crate) fn set_last_error(message: &str) {
    let message = CString::new(message.replace('\0', "\\0")).ok();
    LAST_ERROR.with_borrow_mut(|last_error| **last_error = message);
}

/// Runs `body` on this thread, or on a new one if this one has destroyed its thread-local variables.
pub(crate) fn run_with_thread_locals(body: impl FnOnce() -> Result<()>) -> Result<()> {
    struct SendBody<F>(F);
    // SAFETY: a body captures a handle, which any thread may use, and pointers to the arguments of a
    // call, whose thread waits for it.
    unsafe impl<F> Send for SendBody<F> {}
    impl<F: FnOnce() -> Result<()>> SendBody<F> {
        fn run_body(self) -> Result<()> {
            self.0()
        }
    }
    if EXIT_GUARD.try_with(|_| ()).is_ok() {
        return body();
    }
    let body = SendBody(body);
    thread::scope(|scope| {
        spawn_isolated_thread(|builder| builder.spawn_scoped(scope, move || body.run_body()))
            .map_err(|cause| Error::Configuration(format!("cannot start a thread: {cause}")))?
            .join()
            .unwrap_or_else(|panic| resume_unwind(panic))
    })
}

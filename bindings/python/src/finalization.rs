//! Blocks a daemon thread that is in a call while the interpreter exits, as Python 3.14 does.
//!
//! Earlier versions call `pthread_exit` in a thread that asks for the GIL then. Any Python code
//! below a call may do so, and the process aborts when that unwinding reaches a frame of Rust.

use std::cell::Cell;
use std::ffi::c_void;
use std::ptr;

/// The memory of a `struct _pthread_cleanup_buffer`.
type CleanupBuffer = [usize; 4];

unsafe extern "C" {
    fn _pthread_cleanup_push(
        buffer: *mut CleanupBuffer,
        handler: extern "C" fn(*mut c_void),
        argument: *mut c_void,
    );
}

/// Must precede any Python code that a call runs on this thread.
pub fn register_finalization_handler() {
    thread_local! {
        static IS_REGISTERED: Cell<bool> = const { Cell::new(false) };
    }
    if !IS_REGISTERED.replace(true) {
        // glibc runs a handler once the unwinding has passed its buffer. It runs one whose buffer is
        // outside the stack before it unwinds any frame.
        let buffer = Box::into_raw(Box::<CleanupBuffer>::default());
        // SAFETY: the buffer is never freed, and the handler does not unwind.
        unsafe { _pthread_cleanup_push(buffer, block_if_finalizing, ptr::null_mut()) };
    }
}

extern "C" fn block_if_finalizing(_: *mut c_void) {
    // SAFETY: it needs neither the GIL nor an interpreter.
    if unsafe { pyo3::ffi::Py_IsInitialized() } == 0 {
        loop {
            std::thread::park();
        }
    }
}

//! Reports the regular ends of a program to its shim. Without a report, it counts as killed.

use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::atomic::Ordering;

use crate::stop_signals::{
    POOL_OWNER_PID, has_opened_stream, is_from_pool, observe_stop_signals, report_exit,
    swap_action, wrap_signal_handlers,
};

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    fn fcloseall() -> c_int;
}

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = observe_stop_signals;

/// One exit handler runs the destructors of all libraries, such as the one that flushes the units of Fortran. A
/// handler that is registered meanwhile follows it.
#[used]
#[unsafe(link_section = ".fini_array")]
static DESTRUCTOR: extern "C" fn() = register_exit_handler;

extern "C" fn register_exit_handler() {
    extern "C" fn handle_exit(status: c_int, _: *mut c_void) {
        // SAFETY: in glibc this is the flush with which `exit` ends. The streams stay usable, without buffers.
        unsafe { fcloseall() };
        report_exit(status);
    }
    if has_opened_stream() {
        // SAFETY: the handler does not unwind, and the library is never unloaded.
        unsafe { on_exit(handle_exit, ptr::null_mut()) };
    }
}

/// Keeps `CONSTRUCTOR` and `DESTRUCTOR` in a program that links the client statically.
pub(crate) fn link_exit_handler() {
    std::hint::black_box((&CONSTRUCTOR, &DESTRUCTOR));
}

/// Makes a SIGTERM from `owner_pid` no stop, and a fatal one a regular end, because a pool ends its idle children
/// that way.
pub fn accept_termination(owner_pid: i32) {
    extern "C" fn handle_signal(signal: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
        // SAFETY: it is installed with `SA_SIGINFO`, and `SA_RESETHAND` makes the raised signal fatal.
        unsafe {
            if is_from_pool(signal, (*information).si_pid()) {
                report_exit(0);
            }
            libc::raise(signal);
        }
    }
    POOL_OWNER_PID.store(owner_pid, Ordering::Relaxed);
    let mut action = swap_action(libc::SIGTERM, None);
    if action.sa_sigaction == libc::SIG_DFL {
        action.sa_sigaction = handle_signal as extern "C" fn(_, _, _) as libc::sighandler_t;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESETHAND;
        swap_action(libc::SIGTERM, Some(&action));
    }
    wrap_signal_handlers();
}

//! Detects a `KeyboardInterrupt` between two calls, of which Python keeps no trace once it is suppressed.
//!
//! A native handler counts each SIGINT, and calls that of the interpreter. `signal.getsignal` still
//! returns `default_int_handler`, which `asyncio` requires, and any `signal.signal` removes the counter.

use std::ffi::c_int;
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pyo3::prelude::*;

use crate::modules::get_module;

/// It starts at 1, because 0 stands for no count in an [`InterruptMonitor`].
static SIGNAL_COUNT: AtomicU64 = AtomicU64::new(1);
/// No other handler is ever wrapped, because one that a library installs later may call `count_signal`.
static INTERPRETER_HANDLER: OnceLock<libc::sighandler_t> = OnceLock::new();

thread_local! {
    static IS_MAIN_THREAD: bool = {
        // SAFETY: neither system call has arguments.
        unsafe { libc::syscall(libc::SYS_gettid) == libc::c_long::from(libc::getpid()) }
    };
}

/// The interrupts that concern one handle. Only the holder of that handle uses it.
#[derive(Default)]
pub struct InterruptMonitor {
    /// `SIGNAL_COUNT` at the end of the last call, or 0 unless the main thread made that.
    count_after_call: AtomicU64,
    has_interrupt: AtomicBool,
}

impl InterruptMonitor {
    /// Must precede the last check for signals of a completed call.
    pub fn record_call(&self, py: Python<'_>) -> PyResult<()> {
        self.has_interrupt.store(self.has_interrupt(), Ordering::Relaxed);
        let count = if IS_MAIN_THREAD.with(|is_main| *is_main) {
            install_counter(py)?;
            SIGNAL_COUNT.load(Ordering::Relaxed)
        } else {
            0
        };
        self.count_after_call.store(count, Ordering::Relaxed);
        Ok(())
    }

    /// Returns whether a `KeyboardInterrupt` was raised in a thread that had made the last call.
    pub fn has_interrupt(&self) -> bool {
        let count = self.count_after_call.load(Ordering::Relaxed);
        self.has_interrupt.load(Ordering::Relaxed)
            || (count != 0 && count != SIGNAL_COUNT.load(Ordering::Relaxed))
    }
}

/// Does nothing unless SIGINT raises `KeyboardInterrupt`.
fn install_counter(py: Python<'_>) -> PyResult<()> {
    let counter = count_signal as extern "C" fn(c_int) as libc::sighandler_t;
    if get_signal_action().sa_sigaction == counter {
        return Ok(());
    }
    // These functions are native, so no Python handler can replace itself before the `sigaction` below.
    let module = get_module(py, "_signal");
    if !module
        .call_method1("getsignal", (libc::SIGINT,))?
        .is(module.getattr("default_int_handler")?)
    {
        return Ok(());
    }
    let mut action = get_signal_action();
    if ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction)
        && action.sa_flags & libc::SA_SIGINFO == 0
        && *INTERPRETER_HANDLER.get_or_init(|| action.sa_sigaction) == action.sa_sigaction
    {
        action.sa_sigaction = counter;
        // SAFETY: `action` is valid, and `count_signal` is async-signal-safe.
        unsafe { libc::sigaction(libc::SIGINT, &raw const action, ptr::null_mut()) };
        tuplelog::wrap_signal_handlers();
    }
    Ok(())
}

/// Returns the action of SIGINT, without the wrapper that a worker has for its stop signals.
fn get_signal_action() -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and the call only writes to it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGINT, ptr::null(), &raw mut action);
        action.sa_sigaction = tuplelog::unwrap_signal_handler(action.sa_sigaction);
        action
    }
}

extern "C" fn count_signal(signal: c_int) {
    SIGNAL_COUNT.fetch_add(1, Ordering::Relaxed);
    if let Some(&handler) = INTERPRETER_HANDLER.get() {
        // SAFETY: it was installed as a handler without `SA_SIGINFO`.
        unsafe { std::mem::transmute::<libc::sighandler_t, extern "C" fn(c_int)>(handler)(signal) };
    }
}

//! Detects a `KeyboardInterrupt` or another exception of a signal handler between two calls, of which Python keeps
//! no trace once it is suppressed.
//!
//! Each handler is called through an object that counts its exceptions. `signal.getsignal` still
//! returns the handler itself, which `asyncio` requires.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::signal_hooks::monitor_existing_handlers;

/// It starts at 1, because 0 stands for no count in an [`InterruptMonitor`].
static EXCEPTION_COUNT: AtomicU64 = AtomicU64::new(1);

/// Returns whether signal handlers run on this thread.
pub fn is_main_thread() -> bool {
    thread_local! {
        static IS_MAIN_THREAD: bool = {
            // SAFETY: neither system call has arguments.
            unsafe { libc::syscall(libc::SYS_gettid) == libc::c_long::from(libc::getpid()) }
        };
    }
    IS_MAIN_THREAD.with(|is_main| *is_main)
}

fn read_count() -> u64 {
    if is_main_thread() { EXCEPTION_COUNT.load(Ordering::Relaxed) } else { 0 }
}

/// The interrupts that concern one handle. Only the holder of that handle uses it.
pub struct InterruptMonitor {
    /// `EXCEPTION_COUNT` at the end of the open or the last call, or 0 unless the main thread made that.
    count_after_call: AtomicU64,
    has_interrupt: AtomicBool,
}

impl Default for InterruptMonitor {
    fn default() -> Self {
        Self { count_after_call: read_count().into(), has_interrupt: false.into() }
    }
}

impl InterruptMonitor {
    /// Must precede the last check for signals of a completed call.
    pub fn record_call(&self, py: Python<'_>) -> PyResult<()> {
        self.has_interrupt.store(self.has_interrupt(), Ordering::Relaxed);
        self.count_after_call.store(read_count(), Ordering::Relaxed);
        monitor_existing_handlers(py)
    }

    /// Returns whether a signal handler has raised an exception in a thread that had made the last call.
    pub fn has_interrupt(&self) -> bool {
        let count = self.count_after_call.load(Ordering::Relaxed);
        self.has_interrupt.load(Ordering::Relaxed)
            || (count != 0 && count != EXCEPTION_COUNT.load(Ordering::Relaxed))
    }
}

/// It is native, so the handler still has the interrupted frame as its caller.
#[pyclass(frozen, module = "tuplelog")]
struct MonitoredHandler(Py<PyAny>);

#[pymethods]
impl MonitoredHandler {
    #[pyo3(signature = (*arguments))]
    fn __call__(&self, arguments: &Bound<'_, PyTuple>) -> PyResult<Py<PyAny>> {
        let result = self.0.call1(arguments.py(), arguments);
        EXCEPTION_COUNT.fetch_add(result.is_err().into(), Ordering::Relaxed);
        result
    }
}

/// Returns what the interpreter calls instead of `handler`.
pub fn monitor_handler(handler: Bound<'_, PyAny>) -> PyResult<Bound<'_, PyAny>> {
    match handler.is_callable() {
        true => Ok(Bound::new(handler.py(), MonitoredHandler(handler.unbind()))?.into_any()),
        false => Ok(handler),
    }
}

/// Reverses [`monitor_handler`].
pub fn unwrap_handler(handler: Bound<'_, PyAny>) -> Bound<'_, PyAny> {
    match handler.cast::<MonitoredHandler>() {
        Ok(monitored) => monitored.get().0.bind(handler.py()).clone(),
        Err(_) => handler,
    }
}

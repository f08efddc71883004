//! Runs a blocking call without the GIL, while signal handlers and logging continue.

use std::cell::Cell;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tuplelog::Bytes;

use crate::errors::convert_error;
use crate::warnings::log_queued_warnings;

thread_local! {
    /// What a signal handler raised during the call on this thread.
    static INTERRUPTION: Cell<Option<PyErr>> = const { Cell::new(None) };
    /// The OS process in which this thread runs the hook. A handler may have forked since.
    static HOOK_PID: Cell<Option<u32>> = const { Cell::new(None) };
    static HAS_GIL: Cell<bool> = const { Cell::new(false) };
}

/// Wraps the memory of a Python object, which the client may drop on any thread.
pub fn share_memory(_: Python<'_>, owner: impl AsRef<[u8]> + Send + 'static) -> Bytes {
    HAS_GIL.set(true);
    Bytes::from_owner(SharedMemory(Some(owner)))
}

/// `None` only during the drop.
struct SharedMemory<T>(Option<T>);

impl<T: AsRef<[u8]>> AsRef<[u8]> for SharedMemory<T> {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref().expect("only the drop takes the owner").as_ref()
    }
}

impl<T> Drop for SharedMemory<T> {
    /// Without the GIL, PyO3 queues the reference under a global lock, which every later call needs.
    fn drop(&mut self) {
        let _guard = (!HAS_GIL.get()).then(tuplelog::defer_fork);
        self.0 = None;
    }
}

pub fn run_without_gil<T: Send>(py: Python<'_>, task: impl FnOnce() -> T + Send) -> T {
    HAS_GIL.set(false);
    let output = py.detach(task);
    HAS_GIL.set(true);
    output
}

/// The interrupt hook of the client, which runs on the calling thread while a call waits.
pub fn check_interrupt() -> bool {
    HOOK_PID.set(Some(std::process::id()));
    let result = Python::try_attach(|py| log_queued_warnings(py).and_then(|()| py.check_signals()));
    HOOK_PID.set(None);
    let interruption = result.and_then(Result::err);
    let is_interrupted = interruption.is_some();
    INTERRUPTION.set(interruption);
    is_interrupted
}

pub fn run_blocking<T: Send>(
    py: Python<'_>,
    call: impl FnOnce() -> tuplelog::Result<T> + Send,
) -> PyResult<T> {
    if HOOK_PID.get().is_some_and(|pid| pid == std::process::id()) {
        let message = "a signal or logging handler cannot make a call while another is waiting";
        return Err(PyRuntimeError::new_err(message));
    }
    // This comes first, because an exception after the call would discard its result.
    log_queued_warnings(py)?;
    run_without_gil(py, call)
        .map_err(|error| INTERRUPTION.take().unwrap_or_else(|| convert_error(py, &error)))
}

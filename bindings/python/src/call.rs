//! A call from the lock of its handle until the program has its result.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::MappedMutexGuard;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::blocking::run_blocking;
use crate::errors::create_exception;
use crate::fields::import_helper;
use crate::keyboard_interrupts::InterruptMonitor;

/// The properties of a handle that signal handlers and streams may read while a call holds it.
#[derive(Default)]
pub struct Progress {
    sequence: AtomicU64,
    is_replaying: AtomicBool,
}

impl Progress {
    pub fn copy_from(&self, process: &tuplelog::Process) {
        self.sequence.store(process.sequence().0, Ordering::Relaxed);
        self.is_replaying.store(process.is_replaying(), Ordering::Relaxed);
    }

    pub fn sequence(&self) -> u64 {
        self.sequence.load(Ordering::Relaxed)
    }

    pub fn is_replaying(&self) -> bool {
        self.is_replaying.load(Ordering::Relaxed)
    }
}

/// Exclusive use of a handle. It fails the handle if an exception or a panic discards a result,
/// because a later checkpoint or `finish` would free a tuple that the program has never seen.
pub struct ActiveCall<'a> {
    pub process: MappedMutexGuard<'a, tuplelog::Process>,
    progress: &'a Progress,
    interrupts: &'a InterruptMonitor,
    has_undelivered_result: bool,
}

impl<'a> ActiveCall<'a> {
    pub fn new(
        process: MappedMutexGuard<'a, tuplelog::Process>,
        progress: &'a Progress,
        interrupts: &'a InterruptMonitor,
    ) -> Self {
        Self { process, progress, interrupts, has_undelivered_result: false }
    }

    /// Runs `call` without the GIL, and returns what `convert` makes of its output.
    ///
    /// `call` must own its arguments, so that nothing slow follows the last check for signals.
    pub fn run<T: Send, R>(
        mut self,
        py: Python<'_>,
        call: impl FnOnce(&mut tuplelog::Process) -> tuplelog::Result<T> + Send,
        convert: impl FnOnce(T) -> PyResult<R>,
    ) -> PyResult<R> {
        let process = &mut *self.process;
        let output = run_blocking(py, || {
            // An interrupt during the read of a restart file has not failed the handle yet.
            call(process).inspect_err(|error| {
                if matches!(error, tuplelog::Error::Interrupted) {
                    process.interrupt();
                }
            })
        })?;
        self.has_undelivered_result = true;
        self.progress.copy_from(&self.process);
        let result = convert(output).map_err(|error| convert_result_error(py, error))?;
        self.interrupts.record_call(py)?;
        // The interpreter would raise these between the return and the assignment of the result.
        import_helper!(py, "raise_pending_exception").call0()?;
        py.check_signals()?;
        self.has_undelivered_result = false;
        Ok(result)
    }
}

impl Drop for ActiveCall<'_> {
    fn drop(&mut self) {
        if self.has_undelivered_result {
            self.process.interrupt();
        }
    }
}

/// A `ValueError` would tell the program that the call has had no effect.
fn convert_result_error(py: Python<'_>, cause: PyErr) -> PyErr {
    if !cause.get_type(py).is(py.get_type::<PyValueError>()) {
        return cause;
    }
    let message = format!(
        "the call has completed, but its result has no Python value: {}; the next open of the \
         process repeats the call",
        cause.value(py)
    );
    let error = create_exception(py, "Error", message);
    error.set_cause(py, Some(cause));
    error
}

//! Flushes the standard streams and the files of Python, whose buffers SIGKILL discards.

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

use pyo3::exceptions::{
    PyAttributeError, PyNotImplementedError, PyOSError, PyTypeError, PyValueError,
};
use pyo3::prelude::*;
use pyo3::types::IntoPyDict;
use tuplelog::{OutputFile, flush_native_files, is_forked_child, list_output_files};

use crate::blocking::run_without_gil;
use crate::file_objects::{clear_writer_cache, flush_file_objects};
use crate::modules::get_module;

/// The files that were open at the fork of this OS process. Their buffers are copies of those of its parent,
/// so a flush would duplicate data. Only a thread with the GIL locks it.
static INHERITED_FILES: Mutex<Vec<OutputFile>> = Mutex::new(Vec::new());

fn lock_inherited_files(_: Python<'_>) -> MutexGuard<'_, Vec<OutputFile>> {
    INHERITED_FILES.lock().unwrap_or_else(PoisonError::into_inner)
}

#[pyfunction]
fn record_inherited_files(py: Python<'_>) {
    *lock_inherited_files(py) = list_output_files();
    clear_writer_cache(py);
}

pub fn register_fork_handler(module: &Bound<'_, PyModule>) -> PyResult<()> {
    let py = module.py();
    if is_forked_child() {
        record_inherited_files(py);
    }
    let handler = [("after_in_child", wrap_pyfunction!(record_inherited_files, module)?)];
    py.import("os")?.call_method("register_at_fork", (), Some(&handler.into_py_dict(py)?)).map(drop)
}

/// Flushes `sys.stdout`, `sys.stderr`, and the Python and C streams of regular files. No replay repeats what
/// was written before a checkpoint or `finish`. The inner result has the write error of a file.
pub fn flush_output(py: Python<'_>) -> PyResult<io::Result<()>> {
    let sys = get_module(py, "sys");
    // A handler may replace itself before it raises.
    let handlers = get_module(py, "tuplelog._interrupts").call_method0("list_signal_handlers")?;
    for name in ["stdout", "stderr"] {
        // A standard stream that is missing, closed or on a full disk does not fail the call.
        extract_stream_error(
            sys.getattr(name).and_then(|stream| stream.call_method0("flush")),
            &handlers,
        )?;
    }
    let mut files = list_output_files();
    files.retain(|file| file.descriptor > 2 && !lock_inherited_files(py).contains(file));
    if files.is_empty() {
        return Ok(Ok(()));
    }
    for (descriptor, error) in flush_file_objects(py, &files)? {
        let error = extract_stream_error(Err(error), &handlers)?;
        // Any other error is that of a stream that has been closed since the search.
        let errno = error.and_then(|error| error.value(py).getattr("errno").ok()?.extract().ok());
        if let Some(errno) = errno
            && let Some(file) = files.iter().find(|file| file.descriptor == descriptor)
        {
            return Ok(Err(file.describe_error(&io::Error::from_raw_os_error(errno))));
        }
    }
    // The thread that has locked a stream may wait for the GIL.
    Ok(run_without_gil(py, || flush_native_files(|file| files.contains(file))))
}

/// Returns the error of the flush of a stream, and raises any other exception.
fn extract_stream_error(
    result: PyResult<Bound<'_, PyAny>>,
    handlers: &Bound<'_, PyAny>,
) -> PyResult<Option<PyErr>> {
    match result {
        Err(error)
            if !is_stream_error(handlers.py(), &error)
                || is_from_signal_handler(&error, handlers)? =>
        {
            Err(error)
        }
        result => Ok(result.err()),
    }
}

fn is_from_signal_handler(error: &PyErr, handlers: &Bound<'_, PyAny>) -> PyResult<bool> {
    let py = handlers.py();
    if error.traceback(py).is_none() {
        return Ok(false);
    }
    let module = get_module(py, "tuplelog._interrupts");
    module
        .call_method1("is_from_signal_handler", (error.clone_ref(py).into_value(py), handlers))?
        .extract()
}

/// Another exception may come from a signal handler, which a blocked `flush` runs.
fn is_stream_error(py: Python<'_>, error: &PyErr) -> bool {
    let class = error.get_type(py);
    if error.is_instance_of::<PyOSError>(py) {
        // `io.UnsupportedOperation` has no errno, and is a `ValueError` too.
        return error.is_instance_of::<PyValueError>(py)
            || error.value(py).getattr("errno").is_ok_and(|errno| !errno.is_none());
    }
    // The stream is closed, or does not support `flush`.
    class.is(py.get_type::<PyValueError>())
        || class.is(py.get_type::<PyAttributeError>())
        || class.is(py.get_type::<PyNotImplementedError>())
        || class.is(py.get_type::<PyTypeError>())
}

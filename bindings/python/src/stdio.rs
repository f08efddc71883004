//! Flushes the standard streams of Python, whose buffers SIGKILL discards.

use pyo3::exceptions::{
    PyAttributeError, PyNotImplementedError, PyOSError, PyTypeError, PyValueError,
};
use pyo3::prelude::*;

use crate::modules::get_module;

/// Flushes `sys.stdout` and `sys.stderr`. No replay repeats what was printed before a checkpoint or
/// `finish`. A stream that is missing, closed or on a full disk does not fail the call.
pub fn flush_standard_streams(py: Python<'_>) -> PyResult<()> {
    let sys = get_module(py, "sys");
    // A handler may replace itself before it raises.
    let handlers = get_module(py, "tuplelog._interrupts").call_method0("list_signal_handlers")?;
    for name in ["stdout", "stderr"] {
        if let Err(error) = sys.getattr(name).and_then(|stream| stream.call_method0("flush"))
            && (!is_stream_error(py, &error) || is_from_signal_handler(&error, &handlers)?)
        {
            return Err(error);
        }
    }
    Ok(())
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

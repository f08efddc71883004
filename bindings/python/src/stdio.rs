//! Flushes the standard streams of Python, whose buffers SIGKILL discards.

use pyo3::exceptions::PyException;
use pyo3::prelude::*;

/// Flushes `sys.stdout` and `sys.stderr`. No replay repeats what was printed before a checkpoint or
/// `finish`. A stream that is missing, closed or on a full disk does not fail the call.
pub fn flush_standard_streams(py: Python<'_>) -> PyResult<()> {
    let sys = py.import("sys")?;
    for name in ["stdout", "stderr"] {
        match sys.getattr(name).and_then(|stream| stream.call_method0("flush")) {
            Err(interrupt) if !interrupt.is_instance_of::<PyException>(py) => {
                return Err(interrupt);
            }
            _ => {}
        }
    }
    Ok(())
}

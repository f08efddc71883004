//! Reports the ends of a worker's program that run no exit handler: those of the children of `multiprocessing`.

use pyo3::prelude::*;

/// Exit with `status` at once, as `os._exit` does, after telling the shim of this worker.
#[pyfunction]
fn _exit(status: i32) {
    tuplelog::report_exit(status);
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(status) }
}

/// Must follow the `finish` of a handle. It does nothing outside a worker.
pub fn install_exit_hooks(py: Python<'_>) -> PyResult<()> {
    if !tuplelog::OpenOptions::new().is_worker_stream() {
        return Ok(());
    }
    py.import("os")?.setattr("_exit", wrap_pyfunction!(_exit, py)?)?;
    let modules = py.import("sys")?.getattr("modules")?;
    if let Ok(module) = modules.get_item("multiprocessing.process") {
        let parent = module.call_method0("parent_process")?;
        if !parent.is_none() {
            tuplelog::accept_termination(parent.getattr("pid")?.extract()?);
        }
    }
    Ok(())
}

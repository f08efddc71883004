//! The Python modules that calls use, which are imported with the extension module.
//!
//! An import during a call would fail while the interpreter exits, and the child of a fork would
//! inherit its module lock.

use std::sync::OnceLock;

use pyo3::prelude::*;

use crate::finalization::register_finalization_handler;

const MODULE_NAMES: [&str; 16] = [
    "_io",
    "_signal",
    "gc",
    "logging",
    "sys",
    "tuplelog._checkpoints",
    "tuplelog._composites",
    "tuplelog._errors",
    "tuplelog._fields",
    "tuplelog._imports",
    "tuplelog._interrupts",
    "tuplelog._program",
    "tuplelog._self_contained",
    "tuplelog._shutdown",
    "tuplelog._unwinding",
    "tuplelog._views",
];

static MODULES: OnceLock<Vec<Py<PyModule>>> = OnceLock::new();

pub fn import_modules(py: Python<'_>) -> PyResult<()> {
    let modules = MODULE_NAMES.iter().map(|name| py.import(name).map(Bound::unbind));
    // It fails only if the extension module is initialized again.
    let _ = MODULES.set(modules.collect::<PyResult<_>>()?);
    Ok(())
}

/// `name` is in [`MODULE_NAMES`].
pub fn get_module<'py>(py: Python<'py>, name: &str) -> &'py Bound<'py, PyModule> {
    register_finalization_handler();
    let index = MODULE_NAMES.iter().position(|&known| known == name).expect("the name is listed");
    MODULES.get().expect("the extension module has been initialized")[index].bind(py)
}

//! The extension module `tuplelog._native`: the blocking Rust client, with Python's types.
//!
//! It has no protocol logic, and depends on the `tuplelog` crate alone.

mod array_memory;
mod blocking;
mod call;
mod checkpoints;
mod errors;
mod exits;
mod fields;
mod file_objects;
mod finalization;
mod group;
mod keyboard_interrupts;
mod modules;
mod process;
mod signal_hooks;
mod slices;
mod stdio;
mod warnings;

use pyo3::prelude::*;

#[pymodule(name = "_native")]
fn initialize_module(module: &Bound<'_, PyModule>) -> PyResult<()> {
    modules::import_modules(module.py())?;
    // A child of `multiprocessing` has the modules of its parent. A failure is reported by the open.
    let _ = tuplelog::get_start_time();
    stdio::register_fork_handler(module)?;
    warnings::install_subscriber();
    signal_hooks::install_signal_hooks(module.py())?;
    // PyO3 would create them at their first use, in a `PyOnceLock` that a fork could interrupt.
    module.py().get_type::<pyo3::panic::PanicException>();
    module.py().get_type::<file_objects::RawFile>();
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add_class::<group::Group>()?;
    module.add_class::<process::Process>()?;
    module.add_function(wrap_pyfunction!(process::open, module)?)
}

//! Replaces the functions with which a program installs a signal handler or waits for a signal. The interpreter
//! is bound to those of glibc before it loads the client, so the exports of the client miss it.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{mem, ptr};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyDict, PyTuple};

use crate::finalization::register_finalization_handler;
use crate::keyboard_interrupts::{is_main_thread, monitor_handler, unwrap_handler};
use crate::modules::get_module;

type Object<'py> = Bound<'py, PyAny>;

/// The original `signal` and `getsignal` of the module `_signal`.
static ORIGINALS: OnceLock<[Py<PyAny>; 2]> = OnceLock::new();

fn get_originals(py: Python<'_>) -> [&Object<'_>; 2] {
    ORIGINALS.get().expect("the hooks are installed").each_ref().map(|function| function.bind(py))
}

/// Set the action for the given signal, and return the previous one.
#[pyfunction]
#[pyo3(signature = (signalnum, handler, /))]
fn signal(signalnum: c_int, handler: Object<'_>) -> PyResult<Object<'_>> {
    let [set_handler, _] = get_originals(handler.py());
    let handler = monitor_handler(handler)?;
    // SAFETY: zeros are a valid set, and the pointers are valid. An invalid number adds nothing.
    let previous = unsafe {
        let [mut mask, mut previous_mask]: [libc::sigset_t; 2] = mem::zeroed();
        // The signal must not arrive before its handler has a wrapper.
        if tuplelog::is_observing_stop_signals() {
            libc::sigaddset(&raw mut mask, signalnum);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const mask, &raw mut previous_mask);
        let previous = set_handler.call1((signalnum, handler));
        tuplelog::wrap_signal_handlers();
        if libc::sigismember(&raw const previous_mask, signalnum) == 0 {
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &raw const mask, ptr::null_mut());
        }
        previous
    };
    previous.map(unwrap_handler)
}

/// Return the current action for the given signal.
#[pyfunction]
#[pyo3(signature = (signalnum, /))]
fn getsignal(signalnum: Object<'_>) -> PyResult<Object<'_>> {
    let [_, get_handler] = get_originals(signalnum.py());
    get_handler.call1((signalnum,)).map(unwrap_handler)
}

pub fn install_signal_hooks(py: Python<'_>) -> PyResult<()> {
    let module = get_module(py, "_signal");
    let originals = [module.getattr("signal")?.unbind(), module.getattr("getsignal")?.unbind()];
    // It fails only if the extension module is initialized again.
    if ORIGINALS.set(originals).is_err() {
        return Ok(());
    }
    module.setattr("signal", wrap_pyfunction!(signal, py)?)?;
    module.setattr("getsignal", wrap_pyfunction!(getsignal, py)?)?;
    if tuplelog::is_observing_stop_signals() {
        install_wait_hooks(module)?;
    }
    monitor_existing_handlers(py)
}

/// Covers the handlers that precede the import. It does nothing until the main thread calls it.
pub fn monitor_existing_handlers(py: Python<'_>) -> PyResult<()> {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    if !is_main_thread() || IS_DONE.swap(true, Ordering::Relaxed) {
        return Ok(());
    }
    let [set_handler, get_handler] = get_originals(py);
    for number in 1..=libc::SIGRTMAX() {
        let handler = unwrap_handler(get_handler.call1((number,))?);
        if handler.is_callable() {
            // SAFETY: zeros are a valid `sigaction`. The native action, which a library may have changed, is kept.
            unsafe {
                let mut action = mem::zeroed();
                libc::sigaction(number, ptr::null(), &raw mut action);
                // An embedded interpreter may have another main thread.
                let result = set_handler.call1((number, monitor_handler(handler)?));
                libc::sigaction(number, &raw const action, ptr::null_mut());
                match result {
                    Err(error) if error.is_instance_of::<PyValueError>(py) => break,
                    result => drop(result?),
                }
            }
        }
    }
    Ok(())
}

/// Only `sigwaitinfo` and `sigtimedwait` return the sender.
fn install_wait_hooks(native_module: &Bound<'_, PyModule>) -> PyResult<()> {
    let py = native_module.py();
    let module = py.import("signal")?;
    let hooks = [
        ("sigwait", "sigwaitinfo"),
        ("sigwaitinfo", "sigwaitinfo"),
        ("sigtimedwait", "sigtimedwait"),
    ];
    let originals = hooks.map(|(_, original)| native_module.getattr(original));
    for ((name, _), original) in hooks.into_iter().zip(originals) {
        let original = original?.unbind();
        let wait = move |arguments: &Bound<'_, PyTuple>, _: Option<&Bound<'_, PyDict>>| {
            register_finalization_handler();
            tuplelog::prepare_signal_report();
            let mut result = original.bind(arguments.py()).call1(arguments)?;
            if !result.is_none() {
                let number = result.getattr("si_signo")?;
                let sender_pid = result.getattr("si_pid")?.extract()?;
                tuplelog::record_accepted_signal(number.extract()?, sender_pid);
                result = if name == "sigwait" { number } else { result };
            }
            PyResult::Ok(result.unbind())
        };
        let hook = PyCFunction::new_closure(py, None, None, wait)?;
        native_module.setattr(name, &hook)?;
        // `signal.sigwait` is a Python function that calls that of `_signal`.
        if name != "sigwait" {
            module.setattr(name, hook)?;
        }
    }
    Ok(())
}

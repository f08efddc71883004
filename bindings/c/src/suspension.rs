//! The cooperative stop.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

use crate::checkpoints::borrow_path;
use crate::pointer::require_pointer;
use crate::process::{Handle, copy_checkpoint, run_call, run_with_handle};
use crate::status::Status;
use crate::stdio::flush_stdout;

/// Sets `is_requested` to whether the job is being suspended. The answer is logged, so calls may
/// depend on it.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_is_suspend_requested(
    process: Option<&mut Handle>,
    is_requested: Option<&mut MaybeUninit<bool>>,
) -> Status {
    let output = is_requested.map(|output| output.write(false));
    run_call(process, |process| {
        let output = require_pointer(output, "is_requested")?;
        *output = process.is_suspend_requested()?;
        Ok(())
    })
}

/// Commits a checkpoint as `tuplelog_checkpoint` does, and calls `exit(0)` without finishing the
/// process. It returns only after an error.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_suspend(
    process: Option<&mut Handle>,
    data: *const c_void,
    length: usize,
) -> Status {
    exit_unless_failed(run_call(process, |process| {
        // SAFETY: the contract is the same.
        process.suspend(unsafe { copy_checkpoint(process, data, length) }?)
    }))
}

/// Like `tuplelog_suspend`, with the variables of `tuplelog_add_variable`.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_suspend_variables(process: Option<&mut Handle>) -> Status {
    exit_unless_failed(run_with_handle(process, |handle| {
        let data = handle.take_variables()?;
        handle.process.suspend(data)
    }))
}

/// Like `tuplelog_suspend`, with the contents of the file `path`, which the program has closed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_suspend_file(
    process: Option<&mut Handle>,
    path: *const c_char,
) -> Status {
    flush_stdout();
    exit_unless_failed(run_call(process, |process| {
        // SAFETY: the contract is the same.
        process.suspend_file(unsafe { borrow_path(path) }?)
    }))
}

fn exit_unless_failed(status: Status) -> Status {
    if status == Status::Ok { std::process::exit(0) } else { status }
}

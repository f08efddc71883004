//! The cooperative stop.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

use tuplelog::{Result, SUSPENDED_EXIT_CODE};

use crate::checkpoints::borrow_path;
use crate::pointer::require_pointer;
use crate::process::{Handle, copy_checkpoint, run_call, run_with_handle};
use crate::status::Status;
use crate::stdio::flush_output;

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

/// Commits a checkpoint as `tuplelog_checkpoint` does, and calls `exit(75)` without finishing the
/// process. It returns only after an error.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_suspend(
    process: Option<&mut Handle>,
    data: *const c_void,
    length: usize,
) -> Status {
    suspend_and_exit(process, |Handle { process, .. }| {
        // SAFETY: the contract is the same.
        let data = unsafe { copy_checkpoint(process, data, length) }?;
        process.suspend(data)
    })
}

/// Like `tuplelog_suspend`, with the variables of `tuplelog_add_variable`.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_suspend_variables(process: Option<&mut Handle>) -> Status {
    suspend_and_exit(process, |handle| handle.save_variables(|process, data| process.suspend(data)))
}

/// Like `tuplelog_suspend`, with the contents of the file `path`, which the program has closed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_suspend_file(
    process: Option<&mut Handle>,
    path: *const c_char,
) -> Status {
    suspend_and_exit(process, |handle| {
        flush_output(&mut handle.process)?;
        // SAFETY: the contract is the same.
        handle.process.suspend_file(unsafe { borrow_path(path) }?)
    })
}

/// Like `tuplelog_suspend`, with the tree below the directory `path`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_suspend_directory(
    process: Option<&mut Handle>,
    path: *const c_char,
) -> Status {
    suspend_and_exit(process, |handle| {
        flush_output(&mut handle.process)?;
        // SAFETY: the contract is the same.
        handle.process.suspend_directory(unsafe { borrow_path(path) }?)
    })
}

/// The handle stays allocated, because an exit handler may close it.
fn suspend_and_exit(
    handle: Option<&mut Handle>,
    suspend: impl FnOnce(&mut Handle) -> Result<()>,
) -> Status {
    let status = run_with_handle(handle, |handle| {
        suspend(handle)?;
        handle.process.release_restart_files()
    });
    if status == Status::Ok { std::process::exit(SUSPENDED_EXIT_CODE.into()) } else { status }
}

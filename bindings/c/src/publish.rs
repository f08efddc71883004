//! Output files.

use std::ffi::{CString, c_char};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;

use crate::checkpoints::borrow_path;
use crate::pointer::require_pointer;
use crate::process::{Handle, run_call, run_with_handle};
use crate::status::Status;

/// Sets `staging_path` to the path at which to write the file for `tuplelog_publish` of `path`. The
/// string is valid until the next call of this function. Calls must not depend on it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_create_staging_path(
    process: Option<&mut Handle>,
    path: *const c_char,
    staging_path: Option<&mut MaybeUninit<*const c_char>>,
) -> Status {
    let output = staging_path.map(|output| output.write(std::ptr::null()));
    run_with_handle(process, |handle| {
        let output = require_pointer(output, "staging_path")?;
        // SAFETY: the contract is the same.
        let path = handle.process.create_staging_path(unsafe { borrow_path(path) }?)?;
        let path = CString::new(path.as_os_str().as_bytes()).expect("its parts are C strings");
        *output = handle.staging_path.insert(path).as_ptr();
        Ok(())
    })
}

/// Renames the closed file at the staging path of `path` to `path`, durably and in order.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_publish(
    process: Option<&mut Handle>,
    path: *const c_char,
) -> Status {
    // SAFETY: the contract is the same.
    run_call(process, |process| process.publish(unsafe { borrow_path(path) }?))
}

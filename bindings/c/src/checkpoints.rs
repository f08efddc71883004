//! Checkpoints of named variables, of files and of directories.

use std::ffi::{CString, OsStr, c_char};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;

use tuplelog::limits::MAX_CHECKPOINT_BYTES;
use tuplelog::{
    Array, ArrayLayout, ArrayView, Bytes, CheckpointBuilder, Element, Process, Result, Tuple, Value,
};

use crate::array::Layout;
use crate::field::{Field, tuplelog_wildcard};
use crate::matches::Matches;
use crate::pointer::{borrow_bytes, borrow_slice, borrow_text, require_pointer};
use crate::process::{Handle, run_call, run_with_handle};
use crate::status::{Status, reject_argument};
use crate::stdio::flush_output;

/// Copies `value` as the variable `name` of the next `tuplelog_checkpoint_variables`. It replaces a
/// value that was added before the last logged call. Any other duplicate is an invalid argument.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_add_variable(
    process: Option<&mut Handle>,
    name: *const c_char,
    value: Field,
) -> Status {
    run_with_handle(process, |handle| {
        // SAFETY: the contract is the same. `add_value` copies and drops the value, so the memory of
        // the caller is not used after this call.
        let (name, value) = unsafe {
            let value = value.convert_value(MAX_CHECKPOINT_BYTES as usize, Bytes::from_static)?;
            (borrow_text(name, "name")?, value)
        };
        handle.prepare_builder().add_value(name, value)
    })
}

/// What a checkpoint knows of the lower bounds of an array.
#[repr(C)]
pub enum BoundsCode {
    /// It was stored without bounds.
    None = 0,
    /// It has lower bounds.
    Known = 1,
    /// It had lower bounds that could not be stored.
    Unknown = 2,
}

/// Like `tuplelog_add_variable`, for an array with one lower bound per dimension, as in Fortran. Null
/// `lower_bounds` are unknown.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_add_bounded_array(
    process: Option<&mut Handle>,
    name: *const c_char,
    array: Field,
    lower_bounds: *const i64,
) -> Status {
    run_with_handle(process, |handle| {
        // SAFETY: the contract is the same.
        let (name, data, Layout { element_type, order, shape }) = unsafe {
            let data = array.borrow_data(MAX_CHECKPOINT_BYTES as usize)?;
            (borrow_text(name, "name")?, data, array.borrow_layout()?)
        };
        let view = if lower_bounds.is_null() {
            ArrayView::UnknownBounds
        } else {
            // SAFETY: the contract is the same.
            let bounds = unsafe { borrow_slice(lower_bounds, shape.len(), usize::MAX, "bounds") }?;
            ArrayView::LowerBounds(bounds.into())
        };
        let layout = ArrayLayout { element_type, order, shape: shape.into(), view: Some(view) };
        handle.prepare_builder().add_array_bytes(name, layout, data)
    })
}

/// Returns a `tuplelog_bounds` for the array `name`, which `tuplelog_restore_variable` has restored.
/// If it has `rank` known lower bounds, they are copied to `lower_bounds`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_restore_bounds(
    process: Option<&Handle>,
    name: *const c_char,
    lower_bounds: *mut i64,
    rank: usize,
) -> u32 {
    // SAFETY: the contract is the same.
    let name = unsafe { borrow_text(name, "name") }.ok();
    let code = match process.and_then(|handle| handle.variables.as_ref()?.get_view(name?)) {
        Some(ArrayView::LowerBounds(bounds)) if bounds.len() == rank && !lower_bounds.is_null() => {
            // SAFETY: it is not null, so by the contract it has capacity for `rank` bounds.
            unsafe { lower_bounds.copy_from_nonoverlapping(bounds.as_ptr(), rank) };
            BoundsCode::Known
        }
        Some(ArrayView::UnknownBounds) => BoundsCode::Unknown,
        _ => BoundsCode::None,
    };
    code as u32
}

impl Handle {
    /// The first variable of a checkpoint takes over the memory of the previous one.
    fn prepare_builder(&mut self) -> &mut CheckpointBuilder {
        let builder =
            self.next_checkpoint.get_or_insert_with(|| self.process.create_checkpoint_builder());
        let sequence = self.process.sequence();
        if std::mem::replace(&mut self.last_variable_sequence, sequence) != sequence {
            builder.allow_replacement();
        }
        builder
    }

    /// Passes the added variables to `save`. They remain if that refuses them.
    pub(crate) fn save_variables(
        &mut self,
        save: impl FnOnce(&mut Process, Bytes) -> Result<()>,
    ) -> Result<()> {
        flush_output(&mut self.process)?;
        // The child of a fork must not touch the variables.
        self.process.check_checkpoint_allowed()?;
        if self.next_checkpoint.as_ref().is_none_or(CheckpointBuilder::is_empty) {
            return Err(reject_argument(
                "the checkpoint has no variable; call tuplelog_add_variable before each one",
            ));
        }
        CheckpointBuilder::save_with(&mut self.next_checkpoint, |data| {
            save(&mut self.process, data)
        })
    }
}

/// Like `tuplelog_checkpoint`, with the variables that were added since the last call of this.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_checkpoint_variables(
    process: Option<&mut Handle>,
    wait: bool,
) -> Status {
    run_with_handle(process, |handle| {
        handle.save_variables(|process, data| {
            if wait { process.checkpoint_and_wait(data) } else { process.checkpoint(data) }
        })
    })
}

/// `matches` gets one tuple, whose only field is the variable `name` of the restored checkpoint.
/// Fails unless it has `field_type`, which is a `tuplelog_type`. An array without dimensions, such as
/// a NumPy scalar, may also be restored as an int, a float or a bool.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_restore_variable(
    process: Option<&mut Handle>,
    name: *const c_char,
    field_type: u32,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    let matches = matches.map(|matches| matches.write(Matches::EMPTY));
    run_with_handle(process, |Handle { process, variables, .. }| {
        let matches = require_pointer(matches, "matches")?;
        // SAFETY: the contract is the same.
        let name = unsafe { borrow_text(name, "name") }?;
        if variables.is_none() {
            *variables = process.restore_variables()?;
        }
        let variables = variables.as_ref().ok_or_else(|| {
            reject_argument(format!("cannot restore {name:?}: the process has no checkpoint"))
        })?;
        let value = variables.get_value(name)?;
        let actual = value.field_type();
        let expected = tuplelog_wildcard(field_type).get_type()?.unwrap_or(actual);
        let mut candidates = [Some(value.clone()), convert_to_scalar(value)].into_iter().flatten();
        let value = (candidates.find(|value| value.field_type() == expected)).ok_or_else(|| {
            reject_argument(format!("variable {name:?} is {actual}, not {expected}"))
        })?;
        *matches = Matches::new(vec![Tuple(vec![value])]);
        Ok(())
    })
}

/// Returns the element of an array without dimensions, if a scalar holds any of its type exactly.
fn convert_to_scalar(value: &Value) -> Option<Value> {
    fn widen_element<T: Element, Wide: From<T> + Into<Value>>(array: &Array) -> Option<Value> {
        Some(Wide::from(array.to_elements::<T>()?[0]).into())
    }
    let conversions = [
        widen_element::<i8, i64>,
        widen_element::<i16, i64>,
        widen_element::<i32, i64>,
        widen_element::<i64, i64>,
        widen_element::<u8, i64>,
        widen_element::<u16, i64>,
        widen_element::<u32, i64>,
        widen_element::<f32, f64>,
        widen_element::<f64, f64>,
        widen_element::<bool, bool>,
    ];
    match value {
        Value::Array(array) if array.shape().is_empty() => {
            conversions.iter().find_map(|convert| convert(array))
        }
        _ => None,
    }
}

/// Like `tuplelog_checkpoint`, with the contents of the file `path`, which the program has closed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_checkpoint_file(
    process: Option<&mut Handle>,
    path: *const c_char,
    wait: bool,
) -> Status {
    run_call(process, |process| {
        // SAFETY: the contract is the same.
        let path = unsafe { borrow_path(path) }?;
        flush_output(process)?;
        if wait { process.checkpoint_file_and_wait(path) } else { process.checkpoint_file(path) }
    })
}

/// Sets `path` to a path for a restart file or directory that no other handle uses. It and its parent are
/// valid until `tuplelog_close`. Calls must not depend on it.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_restart_path(
    process: Option<&mut Handle>,
    path: Option<&mut MaybeUninit<*const c_char>>,
) -> Status {
    let output = path.map(|output| output.write(std::ptr::null()));
    run_with_handle(process, |handle| {
        let (output, path) = (require_pointer(output, "path")?, handle.process.restart_path()?);
        let path = CString::new(path.as_os_str().as_bytes()).expect("a directory has this path");
        *output = handle.restart_path.get_or_insert(path).as_ptr();
        Ok(())
    })
}

/// Replaces the file `path` with the restored checkpoint, and sets `is_restored` to whether there is
/// one. Fails while another handle uses `path`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_restore_file(
    process: Option<&mut Handle>,
    path: *const c_char,
    is_restored: Option<&mut MaybeUninit<bool>>,
) -> Status {
    let output = is_restored.map(|output| output.write(false));
    run_call(process, |process| {
        let output = require_pointer(output, "is_restored")?;
        // SAFETY: the contract is the same.
        *output = process.restore_file(unsafe { borrow_path(path) }?)?;
        Ok(())
    })
}

/// Like `tuplelog_checkpoint`, with the tree below the directory `path`, which may have any size. The
/// program has closed its files.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_checkpoint_directory(
    process: Option<&mut Handle>,
    path: *const c_char,
    wait: bool,
) -> Status {
    run_call(process, |process| {
        // SAFETY: the contract is the same.
        let path = unsafe { borrow_path(path) }?;
        flush_output(process)?;
        if wait {
            process.checkpoint_directory_and_wait(path)
        } else {
            process.checkpoint_directory(path)
        }
    })
}

/// Replaces the directory `path` with the tree of the restored checkpoint, and sets `is_restored` to
/// whether there is one. Files that the tree lacks are moved to `PATH.displaced-N`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_restore_directory(
    process: Option<&mut Handle>,
    path: *const c_char,
    is_restored: Option<&mut MaybeUninit<bool>>,
) -> Status {
    let output = is_restored.map(|output| output.write(false));
    run_call(process, |process| {
        let output = require_pointer(output, "is_restored")?;
        // SAFETY: the contract is the same.
        *output = process.restore_directory(unsafe { borrow_path(path) }?)?;
        Ok(())
    })
}

pub(crate) unsafe fn borrow_path<'a>(path: *const c_char) -> Result<&'a OsStr> {
    // SAFETY: the contract is the same.
    require_pointer(unsafe { borrow_bytes(path) }, "path").map(OsStr::from_bytes)
}

//! Files, and slices of arrays.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use tuplelog::limits::MAX_ARRAY_RANK;
use tuplelog::{Process, Selection, Template};

use crate::calls::{convert_timeout, run_with_template};
use crate::checkpoints::borrow_path;
use crate::field::{Field, TupleView};
use crate::matches::Matches;
use crate::pointer::borrow_slice;
use crate::process::{Handle, run_call};
use crate::status::Status;

/// The indexes that a slice has of one dimension. All must exist.
#[repr(C)]
pub struct IndexRange {
    /// The first index, counted from 0.
    pub start: u64,
    /// The number of indexes.
    pub count: u64,
    /// The distance between them, which is at least 1.
    pub step: u64,
}

/// Puts the tuple of `fields` and one more: the bytes of the closed file `path`, which may have any
/// length. A replay must find the same contents.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_put_file(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    path: *const c_char,
) -> Status {
    // SAFETY: the contract is the same.
    run_call(process, |process| unsafe {
        process.put_file(TupleView { fields, field_count }.copy_tuple()?, borrow_path(path)?)
    })
}

/// Takes a tuple whose fields match the template of `fields`, and are followed by bytes. Replaces the
/// file `path` with those, atomically. `matches` gets the other fields, and is empty after
/// `timeout_seconds`. A replay writes the file again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_take_file(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    path: *const c_char,
    timeout_seconds: f64,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_with_template(
            process,
            TupleView { fields, field_count },
            matches,
            |process, template| {
                process.take_file(template, borrow_path(path)?, convert_timeout(timeout_seconds)?)
            },
        )
    }
}

/// Like `tuplelog_take_file`, but the tuple stays in the space.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_read_file(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    path: *const c_char,
    timeout_seconds: f64,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_with_template(
            process,
            TupleView { fields, field_count },
            matches,
            |process, template| {
                process.read_file(template, borrow_path(path)?, convert_timeout(timeout_seconds)?)
            },
        )
    }
}

/// Like `tuplelog_read`, but reduces each field whose wildcard is `TUPLELOG_TYPE_ARRAY` to `ranges`, one
/// for each of its first dimensions. Only the chunks that the result needs are downloaded.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_read_slice(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    ranges: *const IndexRange,
    range_count: usize,
    timeout_seconds: f64,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    let call = |process: &mut Process, template: &Template| {
        // SAFETY: the contract is the same.
        let ranges = unsafe { borrow_slice(ranges, range_count, MAX_ARRAY_RANK, "ranges") }?;
        let convert =
            |&IndexRange { start, count, step }| Selection::Strided { start, count, step };
        let selections: Vec<_> = ranges.iter().map(convert).collect();
        process.read_slice(template, &selections, convert_timeout(timeout_seconds)?)
    };
    // SAFETY: the contract is the same.
    unsafe { run_with_template(process, TupleView { fields, field_count }, matches, call) }
}

//! Collective operations.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use tuplelog::{Group, Process, Reduction, Result, Tuple, Value};

use crate::calls::run_matching_call;
use crate::field::{Field, convert_each};
use crate::matches::Matches;
use crate::pointer::{borrow_slice, borrow_text, decode_enumerator};
use crate::process::{Handle, run_with_handle};
use crate::status::{Status, reject_argument};

/// How `tuplelog_allreduce` and `tuplelog_reduce` combine values.
#[repr(C)]
#[expect(dead_code, reason = "only the header uses it")]
pub enum OperationCode {
    Sum = 0,
    Product = 1,
    Min = 2,
    Max = 3,
    And = 4,
    Or = 5,
}

/// The members of a collective, as an ordered list that each of them gives. The rank of a member is its
/// index. A null group is that of the process in its job.
#[repr(C)]
pub struct GroupView {
    /// The name of the group.
    pub name: *const c_char,
    /// The ranks of the members in the job of the caller, or null.
    pub job_ranks: *const i64,
    /// The names of the members, if `job_ranks` is null.
    pub process_names: *const *const c_char,
    /// The number of members.
    pub size: usize,
}

impl GroupView {
    unsafe fn copy_group(&self) -> Result<Group> {
        let Self { name, job_ranks, process_names, size } = *self;
        let limit = tuplelog::limits::MAX_GROUP_SIZE as usize;
        // SAFETY: the contract covers the name and the members of a group.
        unsafe {
            let name = borrow_text(name, "the name of the group")?;
            if job_ranks.is_null() {
                let names = borrow_slice(process_names, size, limit, "process_names")?.iter();
                let names = names.map(|&name| borrow_text(name, "the name of a member"));
                return Group::new(name, names.collect::<Result<Vec<_>>>()?);
            }
            let ranks = borrow_slice(job_ranks, size, limit, "job_ranks")?.iter();
            let ranks = ranks.map(|&rank| convert_rank(rank, "a job rank"));
            Group::new(name, ranks.collect::<Result<Vec<_>>>()?)
        }
    }
}

/// Returns the index of the process in `group`, or -1 if it is no member or `group` is invalid. It makes
/// no call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_get_group_rank(
    process: Option<&Handle>,
    group: Option<&GroupView>,
) -> i64 {
    let find_rank = |Handle { process, .. }: &Handle| match group {
        // SAFETY: the contract is the same.
        Some(group) => process.get_group_rank(&unsafe { group.copy_group() }.ok()?).ok(),
        None => process.rank(),
    };
    process.and_then(find_rank).map_or(-1, i64::from)
}

fn convert_rank(number: i64, name: &str) -> Result<u32> {
    let describe_error = || format!("{name} is {number}; it must be 0 to {}", u32::MAX);
    number.try_into().map_err(|_| reject_argument(describe_error()))
}

/// Runs `call`, and returns each of its values as a tuple of one field.
unsafe fn run_collective(
    mut handle: Option<&mut Handle>,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
    call: impl FnOnce(&mut Process, &Group) -> Result<Vec<Value>>,
) -> Status {
    let layout = handle.as_mut().and_then(|handle| handle.result_layout.take());
    run_matching_call(handle, matches, |process| {
        let group = match group {
            // SAFETY: the contract is the same.
            Some(group) => unsafe { group.copy_group() }?,
            None => process.default_group()?,
        };
        let group = layout.into_iter().fold(group, Group::with_result_layout);
        Ok(call(process, &group)?.into_iter().map(|value| Tuple(vec![value])))
    })
}

/// Declares the type of the variable for the result of the next collective, and of an array also its
/// element type and shape. If that is a broadcast or a reduction with another result, all members abort
/// it, so that a corrected program can resume. The value of `destination` is not read. The
/// `element_type` of an int or a float may say that the variable has 32 bits, and a positive `integer`
/// of a string is its greatest length.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_expect_result(
    process: Option<&mut Handle>,
    destination: Field,
) -> Status {
    run_with_handle(process, |handle| {
        // SAFETY: the contract is the same.
        handle.result_layout = unsafe { destination.get_layout() }?;
        Ok(())
    })
}

/// Returns once every member of `group` has called it. All members must call the same collectives in
/// the same order.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_barrier(
    process: Option<&mut Handle>,
    group: Option<&GroupView>,
) -> Status {
    let call =
        |process: &mut Process, group: &Group| process.barrier(Some(group)).map(|()| Vec::new());
    // SAFETY: the contract is the same.
    unsafe { run_collective(process, group, Some(&mut MaybeUninit::uninit()), call) }
}

/// `matches` gets one tuple, whose only field is the `value` of rank `root`. The `value` of another
/// member is ignored.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_broadcast(
    process: Option<&mut Handle>,
    value: Field,
    root: i64,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_collective(process, group, matches, |process, group| {
            let root = convert_rank(root, "root")?;
            let value =
                (process.get_group_rank(group)? == root).then(|| value.copy_value()).transpose()?;
            Ok(vec![process.broadcast(value, root, Some(group))?])
        })
    }
}

/// `matches` gets one tuple, whose only field combines the values of all members in a fixed order.
/// `operation` is a `tuplelog_operation`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_allreduce(
    process: Option<&mut Handle>,
    value: Field,
    operation: u32,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_collective(process, group, matches, |process, group| {
            let operation = decode_enumerator(&Reduction::ALL, operation, "operation")?;
            Ok(vec![process.allreduce(value.copy_value()?, operation, Some(group))?])
        })
    }
}

/// Like `tuplelog_allreduce`, but `matches` is empty at members other than rank `root`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_reduce(
    process: Option<&mut Handle>,
    value: Field,
    operation: u32,
    root: i64,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_collective(process, group, matches, |process, group| {
            let operation = decode_enumerator(&Reduction::ALL, operation, "operation")?;
            let root = convert_rank(root, "root")?;
            Ok(Vec::from_iter(process.reduce(value.copy_value()?, operation, root, Some(group))?))
        })
    }
}

/// `matches` gets two tuples of one field: the least value of all members, and the lowest rank that
/// has it. For arrays both are arrays, the second of `TUPLELOG_ELEMENT_INT64`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_minloc(
    process: Option<&mut Handle>,
    value: Field,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_collective(process, group, matches, |process, group| {
            process.minloc(value.copy_value()?, Some(group)).map(|(value, rank)| vec![value, rank])
        })
    }
}

/// Like `tuplelog_minloc`, for the greatest value.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_maxloc(
    process: Option<&mut Handle>,
    value: Field,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_collective(process, group, matches, |process, group| {
            process.maxloc(value.copy_value()?, Some(group)).map(|(value, rank)| vec![value, rank])
        })
    }
}

/// Sends `values[rank]` to each rank. `matches` gets one tuple for each rank, whose only field is what
/// that rank has sent to the caller.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_alltoall(
    process: Option<&mut Handle>,
    values: *const Field,
    value_count: usize,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_collective(process, group, matches, |process, group| {
            process.alltoall(copy_values(values, value_count)?, Some(group))
        })
    }
}

unsafe fn copy_values(values: *const Field, value_count: usize) -> Result<Vec<Value>> {
    // SAFETY: the contract is the same.
    unsafe {
        let fields = borrow_slice(values, value_count, usize::MAX, "values")?;
        convert_each("value", fields, |field| field.copy_value())
    }
}

/// At rank `root`, `matches` gets one tuple for each rank, whose only field is the `value` of that
/// rank. At other members it is empty.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_gather(
    process: Option<&mut Handle>,
    value: Field,
    root: i64,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_collective(process, group, matches, |process, group| {
            let root = convert_rank(root, "root")?;
            Ok(process.gather(value.copy_value()?, root, Some(group))?.unwrap_or_default())
        })
    }
}

/// Like `tuplelog_gather`, but every member gets the tuples.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_allgather(
    process: Option<&mut Handle>,
    value: Field,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_collective(process, group, matches, |process, group| {
            process.allgather(value.copy_value()?, Some(group))
        })
    }
}

/// `matches` gets one tuple, whose only field is `values[rank]` of rank `root`. The `values` of
/// another member are ignored.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_scatter(
    process: Option<&mut Handle>,
    values: *const Field,
    value_count: usize,
    root: i64,
    group: Option<&GroupView>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        run_collective(process, group, matches, |process, group| {
            let root = convert_rank(root, "root")?;
            let value_count = if process.get_group_rank(group)? == root { value_count } else { 0 };
            Ok(vec![process.scatter(copy_values(values, value_count)?, root, Some(group))?])
        })
    }
}

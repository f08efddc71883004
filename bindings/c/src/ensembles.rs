//! The calls that follow the membership of an elastic group, and the report of the model time.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use tuplelog::{Array, Process, Result, Template, Tuple};

use crate::calls::{run_matching_call, run_with_template};
use crate::field::{Field, TupleView};
use crate::matches::Matches;
use crate::pointer::borrow_text;
use crate::process::{Handle, run_call};
use crate::status::Status;

fn convert_ranks(ranks: Vec<u32>) -> Result<[Tuple; 1]> {
    let ranks = Vec::from_iter(ranks.into_iter().map(i64::from));
    let array = Array::from_elements(&[ranks.len() as u64], &ranks)?;
    Ok([Tuple(vec![array.into()])])
}

/// Waits until every member of the elastic group of this worker has called it or has ended. `matches`
/// gets one tuple, whose only field is a vector of `TUPLELOG_ELEMENT_INT64`: the ranks of the members from
/// now on, which can be the `job_ranks` of a group. A worker whose rank is not among them should finish.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_update_members(
    process: Option<&mut Handle>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    run_matching_call(process, matches, |process| convert_ranks(process.update_members()?))
}

/// Returns the active ranks of the elastic group `group` as `tuplelog_update_members` does, but waits for
/// no member. The answer is logged.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_list_members(
    process: Option<&mut Handle>,
    group: *const c_char,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    run_matching_call(process, matches, |process| {
        // SAFETY: the contract is the same.
        convert_ranks(process.list_members(unsafe { borrow_text(group, "group") }?)?)
    })
}

/// Like `tuplelog_take`, but `matches` is empty once the member `sender` of an elastic group has been
/// retired or has finished, and the space has no match. The template must bind its routing key.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_take_from(
    process: Option<&mut Handle>,
    sender: *const c_char,
    fields: *const Field,
    field_count: usize,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        let call = |process: &mut Process, template: &Template| {
            process.take_from(borrow_text(sender, "sender")?, template)
        };
        run_with_template(process, TupleView { fields, field_count }, matches, call)
    }
}

/// Like `tuplelog_take_from`, but the tuple stays in the space.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_read_from(
    process: Option<&mut Handle>,
    sender: *const c_char,
    fields: *const Field,
    field_count: usize,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        let call = |process: &mut Process, template: &Template| {
            process.read_from(borrow_text(sender, "sender")?, template)
        };
        run_with_template(process, TupleView { fields, field_count }, matches, call)
    }
}

/// Tells `tuplelog status` that the model is at `model_time`, and ends at `end_time`, both in `unit`. It
/// does not wait, and is not logged.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_report_progress(
    process: Option<&mut Handle>,
    model_time: f64,
    end_time: f64,
    unit: *const c_char,
) -> Status {
    run_call(process, |process| {
        // SAFETY: the contract is the same.
        process.report_progress(model_time, end_time, unsafe { borrow_text(unit, "unit") }?)
    })
}

//! The logged calls of a process.

use std::ffi::c_char;
use std::mem::MaybeUninit;
use std::time::Duration;

use tuplelog::{Process, Result, Template, Tuple};

use crate::field::{Field, TupleView, convert_each};
use crate::matches::Matches;
use crate::pointer::{borrow_slice, borrow_text, require_pointer};
use crate::process::{Handle, convert_seconds, convert_u32, run_call};
use crate::status::Status;

/// Runs a call that returns tuples. A null `matches` is refused before the call takes anything.
pub(crate) fn run_matching_call<T: IntoIterator<Item = Tuple>>(
    handle: Option<&mut Handle>,
    matches: Option<&mut MaybeUninit<Matches>>,
    call: impl FnOnce(&mut Process) -> Result<T>,
) -> Status {
    let matches = matches.map(|matches| matches.write(Matches::EMPTY));
    run_call(handle, |process| {
        let matches = require_pointer(matches, "matches")?;
        *matches = Matches::new(call(process)?.into_iter().collect());
        Ok(())
    })
}

pub(crate) unsafe fn run_with_template<T: IntoIterator<Item = Tuple>>(
    handle: Option<&mut Handle>,
    template: TupleView,
    matches: Option<&mut MaybeUninit<Matches>>,
    call: impl FnOnce(&mut Process, &Template) -> Result<T>,
) -> Status {
    run_matching_call(handle, matches, |process| {
        // SAFETY: the contract is the same.
        call(process, &unsafe { template.copy_template() }?)
    })
}

pub(crate) fn convert_timeout(timeout_seconds: f64) -> Result<Option<Duration>> {
    convert_seconds(timeout_seconds, "timeout_seconds")
}

/// Adds the tuple of `fields`, and returns once it is durable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_put(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe { tuplelog_put_many(process, &TupleView { fields, field_count }, 1) }
}

/// Adds `tuples` in one round trip. They may become visible in any order.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_put_many(
    process: Option<&mut Handle>,
    tuples: *const TupleView,
    tuple_count: usize,
) -> Status {
    run_call(process, |process| {
        // SAFETY: the contract is the same. A put copies what it sends, and reads nothing after it has
        // returned, because it has then completed or failed the session.
        process.put_many(unsafe {
            let views = borrow_slice(tuples, tuple_count, usize::MAX, "tuples")?;
            convert_each("tuple", views, |view| view.borrow_tuple())
        }?)
    })
}

/// Waits for a match of the template of `fields`, and removes it. After `timeout_seconds`, `matches`
/// is empty.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_take(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    timeout_seconds: f64,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    let call = |process: &mut Process, template: &Template| match convert_timeout(timeout_seconds)?
    {
        Some(timeout) => process.take_timeout(template, timeout),
        None => process.take(template).map(Some),
    };
    // SAFETY: the contract is the same.
    unsafe { run_with_template(process, TupleView { fields, field_count }, matches, call) }
}

/// Like `tuplelog_take`, but the tuple stays in the space.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_read(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    timeout_seconds: f64,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    let call = |process: &mut Process, template: &Template| match convert_timeout(timeout_seconds)?
    {
        Some(timeout) => process.read_timeout(template, timeout),
        None => process.read(template).map(Some),
    };
    // SAFETY: the contract is the same.
    unsafe { run_with_template(process, TupleView { fields, field_count }, matches, call) }
}

/// Removes a match of the template of `fields`. If the space has none, `matches` is empty.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_try_take(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe { tuplelog_take(process, fields, field_count, 0.0, matches) }
}

/// Like `tuplelog_try_take`, but the tuple stays in the space.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_try_read(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe { tuplelog_read(process, fields, field_count, 0.0, matches) }
}

/// Takes one match per template, in the order of `templates`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_take_each(
    process: Option<&mut Handle>,
    templates: *const TupleView,
    template_count: usize,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    run_matching_call(process, matches, |process| {
        // SAFETY: the contract is the same.
        process.take_each(&unsafe { copy_templates(templates, template_count) }?)
    })
}

/// Does `tuplelog_put_many` and `tuplelog_take_each` in one round trip. A template may match before
/// `tuples` are visible, but they are durable when the call returns.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_put_and_take_each(
    process: Option<&mut Handle>,
    tuples: *const TupleView,
    tuple_count: usize,
    templates: *const TupleView,
    template_count: usize,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    run_matching_call(process, matches, |process| {
        // SAFETY: the contract is the same.
        let (tuples, templates) = unsafe {
            (copy_tuples(tuples, tuple_count)?, copy_templates(templates, template_count)?)
        };
        process.put_and_take_each(tuples, &templates)
    })
}

/// Starts a `tuplelog_put_and_take_each` that continues while the program computes. Until
/// `tuplelog_wait_exchange`, calls and checkpoints are refused.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_start_exchange(
    process: Option<&mut Handle>,
    tuples: *const TupleView,
    tuple_count: usize,
    templates: *const TupleView,
    template_count: usize,
) -> Status {
    run_call(process, |process| {
        // SAFETY: the contract is the same.
        let (tuples, templates) = unsafe {
            (copy_tuples(tuples, tuple_count)?, copy_templates(templates, template_count)?)
        };
        process.start_exchange(tuples, &templates)
    })
}

/// Waits until the tuples of `tuplelog_start_exchange` are durable. `matches` gets one tuple for each
/// of its templates.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_wait_exchange(
    process: Option<&mut Handle>,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    run_matching_call(process, matches, Process::wait_exchange)
}

/// Waits for a match of the template of `fields`, and removes up to `max_count` matches.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_take_many(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    max_count: usize,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    let call = |process: &mut Process, template: &Template| process.take_many(template, max_count);
    // SAFETY: the contract is the same.
    unsafe { run_with_template(process, TupleView { fields, field_count }, matches, call) }
}

/// Reads each match of the template of `fields` once, without waiting, up to `max_count` of them.
/// `SIZE_MAX` reads all.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_read_all(
    process: Option<&mut Handle>,
    fields: *const Field,
    field_count: usize,
    max_count: usize,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    let max_count = (max_count < usize::MAX).then_some(max_count);
    let call = |process: &mut Process, template: &Template| process.read_all(template, max_count);
    // SAFETY: the contract is the same.
    unsafe { run_with_template(process, TupleView { fields, field_count }, matches, call) }
}

/// Logs `value`. `matches` gets one tuple, whose only field is the value of the first execution of
/// this call. Pass clocks, seeds and file contents through it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_record(
    process: Option<&mut Handle>,
    value: Field,
    matches: Option<&mut MaybeUninit<Matches>>,
) -> Status {
    run_matching_call(process, matches, |process| {
        // SAFETY: the contract is the same.
        Ok([Tuple(vec![process.record(unsafe { value.copy_value() }?)?])])
    })
}

/// Adds the process `name` to the job. It runs the `word_count` words of `command`, without a shell.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_spawn(
    process: Option<&mut Handle>,
    name: *const c_char,
    command: *const *const c_char,
    word_count: usize,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe { tuplelog_spawn_with_streams(process, name, command, word_count, 1) }
}

/// Like `tuplelog_spawn`, for a command that opens `stream_count` streams, or with 0 never opens.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_spawn_with_streams(
    process: Option<&mut Handle>,
    name: *const c_char,
    command: *const *const c_char,
    word_count: usize,
    stream_count: i64,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe {
        tuplelog_spawn_with_shape(process, name, command, word_count, stream_count, 1, 1, 0, 0, 0)
    }
}

/// Like `tuplelog_spawn_with_streams`, for a worker on `machine_count` machines. On each it has
/// `slots_per_machine` slots, and reserves `cores`, `memory_bytes` and `gpus`, which may be 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_spawn_with_shape(
    process: Option<&mut Handle>,
    name: *const c_char,
    command: *const *const c_char,
    word_count: usize,
    stream_count: i64,
    machine_count: i64,
    slots_per_machine: i64,
    cores: i64,
    memory_bytes: i64,
    gpus: i64,
) -> Status {
    run_call(process, |process| {
        // SAFETY: the contract is the same.
        let (name, words) = unsafe {
            let words = borrow_slice(command, word_count, usize::MAX, "command")?.iter();
            (borrow_text(name, "name")?, words.map(|&word| borrow_text(word, "a word of command")))
        };
        let stream_count = convert_u32(stream_count, "stream_count")?;
        let describe_memory = |_| {
            tuplelog::ArgumentError::Other(format!(
                "memory_bytes is {memory_bytes}; it must not be negative"
            ))
        };
        let shape = tuplelog::WorkerShape {
            machine_count: convert_u32(machine_count, "machine_count")?,
            slots_per_machine: convert_u32(slots_per_machine, "slots_per_machine")?,
            resources: tuplelog::Resources {
                core_count: convert_u32(cores, "cores")?,
                memory_bytes: memory_bytes.try_into().map_err(describe_memory)?,
                gpu_count: convert_u32(gpus, "gpus")?,
            },
        };
        process.spawn_with_shape(name, words.collect::<Result<Vec<_>>>()?, stream_count, shape)
    })
}

/// # Safety
///
/// `views` must point to `count` valid tuples.
unsafe fn copy_tuples(views: *const TupleView, count: usize) -> Result<Vec<Tuple>> {
    // SAFETY: the contract is the same.
    unsafe {
        let views = borrow_slice(views, count, usize::MAX, "tuples")?;
        convert_each("tuple", views, |view| view.copy_tuple())
    }
}

/// # Safety
///
/// `views` must point to `count` valid templates.
unsafe fn copy_templates(views: *const TupleView, count: usize) -> Result<Vec<Template>> {
    // SAFETY: the contract is the same.
    unsafe {
        let views = borrow_slice(views, count, usize::MAX, "templates")?;
        convert_each("template", views, |view| view.copy_template())
    }
}

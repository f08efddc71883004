//! Opens, checkpoints and ends a process.

use std::ffi::{CString, OsStr, c_char, c_void};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::ptr;
use std::time::Duration;

use tuplelog::limits::MAX_CHECKPOINT_BYTES;
use tuplelog::{CheckpointBuffer, CheckpointBuilder, OpenOptions, Process, Result, Variables};
use tuplelog_protocol::ids::Sequence;

use crate::pointer::{borrow_bytes, borrow_slice, borrow_text, require_pointer};
use crate::status::{Status, reject_argument, report_panic, run_guarded};
use crate::stdio::{enable_line_buffering, flush_output, record_inherited_files};
use crate::thread_state::{get_last_error, set_last_error};

/// One incarnation of a logical process.
pub struct Handle {
    pub(crate) process: Process,
    /// Present once a variable has been added.
    pub(crate) next_checkpoint: Option<CheckpointBuilder>,
    /// The sequence of the process when the last variable was added.
    pub(crate) last_variable_sequence: Sequence,
    /// The argument of `tuplelog_expect_result`, until the next collective.
    pub(crate) result_layout: Option<tuplelog::ResultLayout>,
    /// Keeps the result of `tuplelog_restart_path` valid.
    pub(crate) restart_path: Option<CString>,
    /// Keeps the last result of `tuplelog_create_staging_path` valid.
    pub(crate) staging_path: Option<CString>,
    /// The restored checkpoint, once a variable has been restored from it.
    pub(crate) variables: Option<Variables>,
    /// The outcome of a call that panicked is unknown, so no call may follow it.
    has_panicked: bool,
    /// The status and the message that `tuplelog_fail_process` has set.
    failure: Option<(Status, String)>,
}

/// What to open. A null string stands for its `TUPLELOG_*` environment variable.
#[repr(C)]
pub struct Options {
    /// The path of the cluster file.
    pub cluster: *const c_char,
    /// The name of the space, which is created if needed.
    pub space: *const c_char,
    /// The name of the process.
    pub name: *const c_char,
    /// How long an unavailable cluster may hold up a call before it fails, or 0 for no limit.
    pub deadline_seconds: f64,
}

impl Options {
    unsafe fn convert(&self) -> Result<OpenOptions> {
        let mut options = OpenOptions::new();
        // SAFETY: the contract covers the strings in the options.
        unsafe {
            if let Some(path) = borrow_bytes(self.cluster) {
                options = options.cluster(OsStr::from_bytes(path));
            }
            if !self.space.is_null() {
                options = options.space(borrow_text(self.space, "space")?);
            }
            if !self.name.is_null() {
                options = options.name(borrow_text(self.name, "name")?);
            }
        }
        Ok(match convert_seconds(self.deadline_seconds, "deadline_seconds")? {
            Some(deadline) if !deadline.is_zero() => options.deadline(deadline),
            _ => options,
        })
    }
}

/// Returns `None`, for no limit, if `seconds` is too large for a duration.
pub(crate) fn convert_seconds(seconds: f64, name: &str) -> Result<Option<Duration>> {
    if seconds.is_nan() || seconds < 0.0 {
        return Err(reject_argument(format!("{name} is {seconds}; it must be at least 0")));
    }
    Ok(Duration::try_from_secs_f64(seconds.abs()).ok())
}

/// Runs `call` on the process of `handle`, without letting a panic unwind.
pub(crate) fn run_call(
    handle: Option<&mut Handle>,
    call: impl FnOnce(&mut Process) -> Result<()>,
) -> Status {
    run_with_handle(handle, |handle| call(&mut handle.process))
}

pub(crate) fn run_with_handle(
    handle: Option<&mut Handle>,
    call: impl FnOnce(&mut Handle) -> Result<()>,
) -> Status {
    if handle.as_ref().is_some_and(|handle| handle.has_panicked) {
        return report_panic();
    }
    if let Some((status, message)) = handle.as_ref().and_then(|handle| handle.failure.as_ref()) {
        set_last_error(message);
        return *status;
    }
    run_guarded(|| {
        let handle = require_pointer(handle, "process")?;
        handle.has_panicked = true;
        let result = call(handle);
        handle.has_panicked = false;
        result
    })
}

/// Opens a process, which fences its earlier incarnations, and sets `process`, to null on failure.
/// Null `options` take everything from the environment, as `tuplelog run` sets it up.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_open(
    options: Option<&Options>,
    process: Option<&mut MaybeUninit<*mut Handle>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe { open_handle(options, process, Ok) }
}

/// Like `tuplelog_open`, for the stream `stream_index` of a worker that declares several.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_open_stream(
    options: Option<&Options>,
    stream_index: i64,
    process: Option<&mut MaybeUninit<*mut Handle>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe { open_handle(options, process, |options| select_stream(options, stream_index)) }
}

/// Like `tuplelog_open`, but a worker may name another process, space or cluster. Nothing restarts,
/// replays or suspends that process with the worker.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_open_external(
    options: Option<&Options>,
    process: Option<&mut MaybeUninit<*mut Handle>>,
) -> Status {
    // SAFETY: the contract is the same.
    unsafe { open_handle(options, process, |options| Ok(options.external(true))) }
}

/// Opens the stream `stream_index` of a process only to read its durable checkpoint. The handle makes no
/// calls, and fences and finishes nothing. A worker needs `is_external` for any process but its own.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_open_read_only(
    options: Option<&Options>,
    stream_index: i64,
    is_external: bool,
    process: Option<&mut MaybeUninit<*mut Handle>>,
) -> Status {
    let configure = |options: OpenOptions| {
        select_stream(options.read_only(true).external(is_external), stream_index)
    };
    // SAFETY: the contract is the same.
    unsafe { open_handle(options, process, configure) }
}

fn select_stream(options: OpenOptions, stream_index: i64) -> Result<OpenOptions> {
    Ok(options.stream(convert_u32(stream_index, "stream_index")?))
}

pub(crate) fn convert_u32(value: i64, name: &str) -> Result<u32> {
    let describe = |_| reject_argument(format!("{name} is {value}; it must be 0 to {}", u32::MAX));
    u32::try_from(value).map_err(describe)
}

unsafe fn open_handle(
    options: Option<&Options>,
    process: Option<&mut MaybeUninit<*mut Handle>>,
    configure: impl FnOnce(OpenOptions) -> Result<OpenOptions>,
) -> Status {
    run_guarded(|| {
        let output = require_pointer(process, "process")?.write(ptr::null_mut());
        // SAFETY: the contract is the same.
        let options = options.map(|options| unsafe { options.convert() }).transpose()?;
        let process = configure(options.unwrap_or_default())?.open()?;
        enable_line_buffering();
        record_inherited_files();
        *output = Box::into_raw(Box::new(Handle {
            process,
            next_checkpoint: None,
            last_variable_sequence: Sequence(0),
            result_layout: None,
            restart_path: None,
            staging_path: None,
            variables: None,
            has_panicked: false,
            failure: None,
        }));
        Ok(())
    })
}

/// Declares that the program has accepted its restored checkpoint, or needs none. Each of several streams
/// must call it before anything else. With one stream, any call implies it.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_complete_restore(process: Option<&mut Handle>) -> Status {
    run_call(process, Process::complete_restore)
}

/// Declares the work of this stream complete. A worker is finished once all its streams are, and it exits
/// with 0. It fails while a C++ exception unwinds the stack. `tuplelog_close` must still follow.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_finish(process: Option<&mut Handle>) -> Status {
    // The body may run on another thread.
    let is_unwinding = is_cpp_exception_unwinding();
    run_call(process, |process| {
        flush_output(process)?;
        if is_unwinding { process.refuse_finish() } else { process.finish() }
    })
}

/// Fails `process` as `tuplelog_finish` does during an exception. This header calls it for C++.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_refuse_finish(process: Option<&mut Handle>) -> Status {
    run_call(process, Process::refuse_finish)
}

/// Makes the last error of this thread the fatal error of `process`, with the status `COLLECTIVE` or
/// else `FAILED`. It is for a binding that cannot deliver the result of a logged call.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_fail_process(process: Option<&mut Handle>, is_collective: bool) {
    run_with_handle(process, |handle| {
        // SAFETY: the message is valid until the next error.
        let message = unsafe { borrow_text(get_last_error(), "message") }?.to_owned();
        let status = if is_collective { Status::Collective } else { Status::Failed };
        handle.failure = Some((status, message));
        handle.process.interrupt();
        handle.process.release_restart_files()
    });
}

/// Returns `std::uncaught_exception()`, or false unless the program has a shared C++ library.
fn is_cpp_exception_unwinding() -> bool {
    // SAFETY: the symbol is that of `bool std::uncaught_exception() noexcept` in libstdc++ and libc++,
    // and a null address becomes `None`.
    let function: Option<extern "C" fn() -> bool> = unsafe {
        std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"_ZSt18uncaught_exceptionv".as_ptr()))
    };
    function.is_some_and(|function| function())
}

/// Frees `process`, which may be null. Without `tuplelog_finish` before it, this is a crash to the
/// cluster.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_close(process: Option<Box<Handle>>) {
    run_guarded(|| {
        drop(process);
        Ok(())
    });
}

/// Copies `length` bytes of `data` as the state after the last call, and uploads them in the
/// background. With `wait` it returns once they are committed. A replay flushes none until it ends.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_checkpoint(
    process: Option<&mut Handle>,
    data: *const c_void,
    length: usize,
    wait: bool,
) -> Status {
    run_call(process, |process| {
        // SAFETY: the contract is the same.
        let data = unsafe { copy_checkpoint(process, data, length) }?;
        if wait { process.checkpoint_and_wait(data) } else { process.checkpoint(data) }
    })
}

pub(crate) unsafe fn copy_checkpoint(
    process: &mut Process,
    data: *const c_void,
    length: usize,
) -> Result<CheckpointBuffer> {
    let limit = MAX_CHECKPOINT_BYTES as usize;
    // SAFETY: the contract is the same.
    let data = unsafe { borrow_slice(data.cast::<u8>(), length, limit, "the checkpoint") }?;
    flush_output(process)?;
    let mut buffer = process.create_checkpoint_buffer();
    buffer.append_bytes(data).map(|()| buffer)
}

/// Returns whether to call `tuplelog_checkpoint` now. The answer must decide nothing else. Only
/// stream 0 may ask, and any other fails its handle. After true, every stream saves its part.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_is_checkpoint_due(process: Option<&mut Handle>) -> bool {
    let mut is_due = false;
    run_call(process, |process| {
        is_due = process.is_checkpoint_due();
        Ok(())
    });
    is_due
}

/// Returns the checkpoint to resume from and sets `length`, or returns null without one. The bytes
/// may be unaligned, and are valid until `tuplelog_close`.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_restored_checkpoint(
    process: Option<&Handle>,
    length: Option<&mut MaybeUninit<usize>>,
) -> *const c_void {
    let checkpoint = process.and_then(|handle| handle.process.restored_checkpoint());
    if let Some(length) = length {
        length.write(checkpoint.map_or(0, <[u8]>::len));
    }
    checkpoint.map_or(ptr::null(), |bytes| bytes.as_ptr().cast())
}

/// Returns the index of the process in its group, or -1 outside a group.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_rank(process: Option<&Handle>) -> i64 {
    process.and_then(|handle| handle.process.rank()).map_or(-1, i64::from)
}

/// Returns the number of processes in the group, or -1 outside a group.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_size(process: Option<&Handle>) -> i64 {
    process.and_then(|handle| handle.process.size()).map_or(-1, i64::from)
}

/// Returns the index of the stream among those of its worker, or -1 if `process` is null.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_stream_index(process: Option<&Handle>) -> i64 {
    process.map_or(-1, |handle| handle.process.stream_index().into())
}

/// Returns the number of streams of the worker, 1 for an external process, or -1 if `process` is null.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_stream_count(process: Option<&Handle>) -> i64 {
    process.map_or(-1, |handle| handle.process.stream_count().into())
}

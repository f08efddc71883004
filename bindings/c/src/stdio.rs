//! Keeps the output of a worker out of the buffers of C's streams, which SIGKILL discards.

use std::ffi::c_int;
use std::io;
use std::sync::{Mutex, Once, PoisonError};

use tuplelog::{
    OutputFile, Process, Result, defer_fork, flush_native_files, is_forked_child,
    is_only_program_thread, list_output_files, map_without_deadlock,
};

use crate::pointer::require_pointer;
use crate::process::{Handle, run_call};
use crate::status::Status;

/// cbindgen:ignore
mod symbols {
    unsafe extern "C" {
        pub static mut stdout: *mut libc::FILE;
    }
}

/// The id of the child of a fork, and its files at its first open. Their buffers may be copies of those of its
/// parent, so a flush would duplicate data.
static INHERITED_FILES: Mutex<(u32, Vec<OutputFile>)> = Mutex::new((0, Vec::new()));

pub(crate) fn record_inherited_files() {
    let _guard = defer_fork();
    let mut inherited = INHERITED_FILES.lock().unwrap_or_else(PoisonError::into_inner);
    if inherited.0 != std::process::id() && is_forked_child() {
        *inherited = (std::process::id(), list_output_files());
    }
}

fn list_inherited_files() -> Vec<OutputFile> {
    let _guard = defer_fork();
    INHERITED_FILES.lock().unwrap_or_else(PoisonError::into_inner).1.clone()
}

/// Makes `stdout` line-buffered if an agent started this program.
pub(crate) fn enable_line_buffering() {
    static ONCE: Once = Once::new();
    if !tuplelog_protocol::job::environment::is_started_by_agent() {
        return;
    }
    ONCE.call_once(|| {
        // Without a new buffer, glibc does not reset the write pointers of a stream that is in use,
        // and `puts` goes on buffering.
        let buffer = vec![0; libc::BUFSIZ as usize].leak();
        // SAFETY: the buffer is never freed, and glibc locks and flushes the stream first.
        unsafe { libc::setvbuf(symbols::stdout, buffer.as_mut_ptr(), libc::_IOLBF, buffer.len()) };
    });
}

/// Flushes `stdout` and the streams of regular files. No replay repeats what was written before a
/// checkpoint or `finish`.
pub(crate) fn flush_output(process: &mut Process) -> Result<()> {
    // SAFETY: `stdout` is valid for the life of the program, and `fflush` locks it.
    unsafe { libc::fflush(symbols::stdout) };
    let inherited_files = list_inherited_files();
    flush_native_files(|file| !inherited_files.contains(file))
        .map_err(|cause| process.fail_output(&cause))
}

/// Its statements lock their units. Another runtime may do that only with a compiler option.
fn has_shared_libgfortran() -> bool {
    // SAFETY: the name ends with a null byte, and the address is not used.
    !unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"_gfortran_st_flush".as_ptr()) }.is_null()
}

/// For a binding whose runtime buffers files. Calls `find_unit` on another thread with each descriptor of a
/// regular file that is open for writing, and then `flush` with each result other than -1. If that sets `errno`
/// to a write error, every later call on `process` fails. Nothing is flushed if `find_unit` needs a mutex that the
/// caller holds. Beside another thread of the program, only the non-negative units of a shared libgfortran are.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_flush_files(
    process: Option<&mut Handle>,
    find_unit: Option<extern "C" fn(descriptor: c_int) -> c_int>,
    flush: Option<extern "C" fn(unit: c_int)>,
) -> Status {
    const WRITE_ERRORS: [c_int; 6] =
        [libc::EDQUOT, libc::EFBIG, libc::EIO, libc::ENOSPC, libc::EROFS, libc::ESTALE];
    run_call(process, |process| {
        let find_unit = require_pointer(find_unit, "find_unit")?;
        let flush = require_pointer(flush, "flush")?;
        let (mut files, inherited_files) = (list_output_files(), list_inherited_files());
        files.retain(|file| !inherited_files.contains(file));
        let is_only_thread = !files.is_empty() && is_only_program_thread();
        if files.is_empty() || !is_only_thread && !has_shared_libgfortran() {
            return Ok(());
        }
        // Another thread may close a unit from `newunit=`, whose number can then become that of an internal unit.
        let is_flushable = |&(_, unit): &(_, c_int)| unit >= 0 || unit != -1 && is_only_thread;
        let flush_unit = move |(file, unit): (OutputFile, c_int)| {
            // SAFETY: it is the address of a variable of this thread.
            unsafe { *libc::__errno_location() = 0 };
            flush(unit);
            (file, io::Error::last_os_error())
        };
        let flush_units = || {
            let units =
                map_without_deadlock(&files, move |file| (file, find_unit(file.descriptor)))?;
            let units = Vec::from_iter(units.into_iter().flatten().filter(is_flushable));
            let outcomes = match is_only_thread {
                true => Some(units.into_iter().map(flush_unit).collect()),
                false => map_without_deadlock(&units, flush_unit)?,
            };
            let failure = outcomes.into_iter().flatten().find(|(_, cause)| {
                cause.raw_os_error().is_some_and(|errno| WRITE_ERRORS.contains(&errno))
            });
            failure.map_or(Ok(()), |(file, cause)| Err(file.describe_error(&cause)))
        };
        flush_units().map_err(|cause| process.fail_output(&cause))
    })
}

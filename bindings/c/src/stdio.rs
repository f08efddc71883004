//! Keeps the output of a worker out of the buffers of C's streams, which SIGKILL discards.

use std::ffi::c_int;
use std::io;
use std::sync::Once;

use tuplelog::{Process, Result, flush_c_streams, list_output_files};

use crate::pointer::require_pointer;
use crate::process::{Handle, run_call};
use crate::status::Status;

/// cbindgen:ignore
mod symbols {
    unsafe extern "C" {
        pub static mut stdout: *mut libc::FILE;
    }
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
    flush_c_streams(|_| true).map_err(|cause| process.fail_output(&cause))
}

/// Calls `flush` with each descriptor of a regular file that is open for writing. If that sets `errno` to a
/// write error, every later call on `process` fails. It is for a binding whose runtime buffers files.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_flush_files(
    process: Option<&mut Handle>,
    flush: Option<extern "C" fn(descriptor: c_int)>,
) -> Status {
    const WRITE_ERRORS: [c_int; 6] =
        [libc::EDQUOT, libc::EFBIG, libc::EIO, libc::ENOSPC, libc::EROFS, libc::ESTALE];
    run_call(process, |process| {
        let flush = require_pointer(flush, "flush")?;
        for file in list_output_files() {
            // SAFETY: it is the address of a variable of this thread.
            unsafe { *libc::__errno_location() = 0 };
            flush(file.descriptor);
            let cause = io::Error::last_os_error();
            if cause.raw_os_error().is_some_and(|errno| WRITE_ERRORS.contains(&errno)) {
                return Err(process.fail_output(&file.describe_error(&cause)));
            }
        }
        Ok(())
    })
}

//! Keeps the output of a worker out of the buffer of C's `stdout`, which SIGKILL discards.

use std::sync::Once;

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

/// Flushes `stdout`. No replay repeats what was printed before a checkpoint or `finish`.
pub(crate) fn flush_stdout() {
    // SAFETY: `stdout` is valid for the life of the program, and `fflush` locks it.
    unsafe { libc::fflush(symbols::stdout) };
}

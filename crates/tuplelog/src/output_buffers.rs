//! Flushes the files that the runtime of a program buffers, before a checkpoint or a `finish` (R32).
//!
//! Only regular files are flushed. The reader of a pipe or a socket could block the program for ever.

use std::collections::HashSet;
use std::ffi::CStr;
use std::fs;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::RawFd;
use std::time::{Duration, Instant};

use crate::library_buffers::flush_library_files;
use crate::loaded_objects::visit_loaded_objects;
use crate::{Error, Process, is_only_program_thread};

/// A descriptor of a named regular file that is open for writing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutputFile {
    /// It may have been closed since.
    pub descriptor: RawFd,
    /// The device and the inode.
    pub identity: (u64, u64),
}

impl OutputFile {
    fn find(descriptor: RawFd) -> Option<Self> {
        let mut status = MaybeUninit::<libc::stat>::uninit();
        // SAFETY: `fstat` initializes `status` if it succeeds. Both calls accept a closed descriptor.
        let (status, is_writable) = unsafe {
            let status = (libc::fstat(descriptor, status.as_mut_ptr()) == 0)
                .then(|| status.assume_init())?;
            let is_named_file =
                status.st_mode & libc::S_IFMT == libc::S_IFREG && status.st_nlink > 0;
            let flags = is_named_file.then(|| libc::fcntl(descriptor, libc::F_GETFL))?;
            (status, matches!(flags & libc::O_ACCMODE, libc::O_WRONLY | libc::O_RDWR))
        };
        is_writable.then_some(Self { descriptor, identity: (status.st_dev, status.st_ino) })
    }

    /// Adds the path of this file to `cause`.
    pub fn describe_error(&self, cause: &io::Error) -> io::Error {
        let path = fs::read_link(format!("/proc/self/fd/{}", self.descriptor)).unwrap_or_default();
        io::Error::new(cause.kind(), format!("cannot flush {path:?}: {cause}"))
    }
}

/// Lists the output files of this OS process.
pub fn list_output_files() -> Vec<OutputFile> {
    let Ok(entries) = fs::read_dir("/proc/self/fd") else {
        // SAFETY: `sysconf` takes no pointer.
        let limit = unsafe { libc::sysconf(libc::_SC_OPEN_MAX) }.clamp(0, MAX_PROBED_DESCRIPTORS);
        return (0..limit as RawFd).filter_map(OutputFile::find).collect();
    };
    let descriptors = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    descriptors.filter_map(OutputFile::find).collect()
}

/// Returns whether this OS process is the child of a fork, and has called no `exec` since.
pub fn is_forked_child() -> bool {
    /// The bit of the flags in `/proc/self/stat`.
    const PF_FORKNOEXEC: u32 = 0x40;
    let status = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let flags = status.rsplit(')').next().and_then(|fields| fields.split_whitespace().nth(6));
    flags.and_then(|text| text.parse().ok()).is_some_and(|bits: u32| bits & PF_FORKNOEXEC != 0)
}

/// Without `/proc` or a free descriptor, each number below this costs a system call.
const MAX_PROBED_DESCRIPTORS: libc::c_long = 1 << 16;
/// A thread that has called `flockfile` may be waiting for the caller.
const STREAM_LOCK_TIMEOUT: Duration = Duration::from_millis(100);
const STREAM_LOCK_INTERVAL: Duration = Duration::from_micros(200);
const FSETLOCKING_QUERY: libc::c_int = 0;
const FSETLOCKING_INTERNAL: libc::c_int = 1;
/// The suffixes of the functions that write to a stream without its lock. Their inline versions call the first two.
const UNLOCKED_WRITERS: [&CStr; 9] = [
    c"__overflow",
    c"__woverflow",
    c"fflush_unlocked",
    c"fwrite_unlocked",
    c"putc_unlocked",
    c"putchar_unlocked",
    c"puts_unlocked",
    c"putwc_unlocked",
    c"putws_unlocked",
];

unsafe extern "C" {
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn _IO_iter_begin() -> *mut libc::c_void;
    fn _IO_iter_end() -> *mut libc::c_void;
    fn _IO_iter_next(iterator: *mut libc::c_void) -> *mut libc::c_void;
    fn _IO_iter_file(iterator: *mut libc::c_void) -> *mut libc::FILE;
    fn __fpending(stream: *mut libc::FILE) -> usize;
    fn __fsetlocking(stream: *mut libc::FILE, mode: libc::c_int) -> libc::c_int;
    fn ftrylockfile(stream: *mut libc::FILE) -> libc::c_int;
    fn funlockfile(stream: *mut libc::FILE);
}

/// Flushes the C streams and the libraries that buffer an output file that `is_selected` accepts.
pub fn flush_native_files(is_selected: impl Fn(&OutputFile) -> bool) -> io::Result<()> {
    flush_library_files(&is_selected)?;
    flush_c_streams(is_selected)
}

/// The lock of a stream does not exclude a thread that calls `fwrite_unlocked`. If one may, nothing is flushed.
fn flush_c_streams(is_selected: impl Fn(&OutputFile) -> bool) -> io::Result<()> {
    let (mut has_pending_data, mut result) = (false, Ok(()));
    visit_pending_streams(|_, file| has_pending_data |= is_selected(&file));
    if !has_pending_data {
        return result;
    }
    let is_only_thread = is_only_program_thread();
    let deadline = Instant::now() + STREAM_LOCK_TIMEOUT;
    has_pending_data = is_only_thread || !has_unlocked_writer();
    let mut flushed_streams = HashSet::new();
    while std::mem::take(&mut has_pending_data) {
        // SAFETY: `stream` is open during the visit.
        visit_pending_streams(|stream, file| unsafe {
            if !is_selected(&file)
                || flushed_streams.contains(&stream)
                || !is_only_thread
                    && __fsetlocking(stream, FSETLOCKING_QUERY) != FSETLOCKING_INTERNAL
            {
                return;
            }
            if ftrylockfile(stream) != 0 {
                has_pending_data = Instant::now() < deadline;
                return;
            }
            if libc::fflush(stream) != 0 && result.is_ok() {
                result = Err(file.describe_error(&io::Error::last_os_error()));
            }
            funlockfile(stream);
            flushed_streams.insert(stream);
        });
        if has_pending_data {
            std::thread::sleep(STREAM_LOCK_INTERVAL);
        }
    }
    result
}

/// Returns whether any loaded code can write to a stream without its lock. A static link hides the imports.
fn has_unlocked_writer() -> bool {
    let (mut is_static, mut has_import) = (true, false);
    visit_loaded_objects(&mut |object| match object.has_file_name_prefix("libc.so") {
        true => is_static = false,
        false => has_import |= UNLOCKED_WRITERS.iter().any(|name| object.has_symbol_suffix(name)),
    });
    is_static || has_import
}

/// Visits each C stream of an output file that has buffered data. Unlike `fflush(NULL)`, it locks no stream.
fn visit_pending_streams(mut visit: impl FnMut(*mut libc::FILE, OutputFile)) {
    // SAFETY: glibc unlinks a stream before it frees it, which the lock of the list prevents. A stale
    // `__fpending` only misses a concurrent write.
    unsafe {
        _IO_list_lock();
        let mut iterator = _IO_iter_begin();
        while iterator != _IO_iter_end() {
            let stream = _IO_iter_file(iterator);
            if __fpending(stream) > 0
                && let Some(file) = OutputFile::find(libc::fileno(stream))
            {
                visit(stream, file);
            }
            iterator = _IO_iter_next(iterator);
        }
        _IO_list_unlock();
    }
}

impl Process {
    /// Fails the handle after a failed flush, and returns its error. The runtime may have discarded the
    /// buffer, so a second attempt could succeed without the data.
    #[doc(hidden)]
    pub fn fail_output(&mut self, cause: &io::Error) -> Error {
        let error = Error::OutputSync(cause.to_string());
        let fail = async |process: &mut crate::AsyncProcess| {
            process.fail_session(error.clone());
            process.check_failure()
        };
        self.block_on(fail).err().unwrap_or(error)
    }
}

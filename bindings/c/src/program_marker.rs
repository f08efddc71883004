//! The file by which the shim of a worker notices that a program was killed before its open. A launcher
//! such as `mpiexec`, or a pipeline, may then exit with 0.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{env, process};

use tuplelog_protocol::flush::PROGRAM_MARKERS_EXTENSION;
use tuplelog_protocol::job::environment;

static MARKER_PATH: OnceLock<PathBuf> = OnceLock::new();

/// Creates the marker in a worker, and has `exit` remove it. It runs before `main`, and so keeps `errno`.
pub(crate) extern "C" fn create_marker() {
    let Some(record_path) = env::var_os(environment::LAST_OPEN_FILE) else { return };
    // SAFETY: it has no precondition. A set-user-ID program must not trust its environment.
    if unsafe { libc::getauxval(libc::AT_SECURE) } != 0 {
        return;
    }
    // SAFETY: the pointer is valid in this thread.
    let errno = unsafe { *libc::__errno_location() };
    let directory = Path::new(&record_path).with_extension(PROGRAM_MARKERS_EXTENSION);
    let path = MARKER_PATH.get_or_init(|| directory.join(process::id().to_string()));
    // SAFETY: the C library calls the handler at the latest when this library is unloaded.
    if unsafe { libc::atexit(remove_marker) } == 0 {
        let _ = DirBuilder::new().mode(0o755).create(&directory);
        let _ = File::create_new(path);
    }
    // SAFETY: the pointer is valid in this thread.
    unsafe { *libc::__errno_location() = errno };
}

extern "C" fn remove_marker() {
    if let Some(path) = MARKER_PATH.get() {
        let _ = fs::remove_file(path);
    }
}

//! Ends a standby that would change something before its promotion.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::agent_directory::is_promoted;
use crate::session_driver::print_warning;

/// How long [`end_standby`] waits for the shim, which a container may hide the request from.
const KILL_TIMEOUT: Duration = Duration::from_secs(10);
const PROMOTION_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// Makes the shim kill the whole standby, by extending `standby_path`. An error would end only one
/// thread or program, and the others could be promoted without its work. Returns only after a promotion.
pub(crate) fn end_standby(standby_path: &Path, cause: &str) {
    print_warning(&format!("this standby ends before its promotion, because {cause}"));
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = File::options().write(true).custom_flags(flags).open(standby_path);
    let _ = file.and_then(|file| file.set_len(1));
    let deadline = Instant::now() + KILL_TIMEOUT;
    while !is_promoted(standby_path) {
        if Instant::now() >= deadline {
            // SAFETY: `_exit` runs no code of the program, which could finish its process.
            unsafe { libc::_exit(libc::EXIT_FAILURE) }
        }
        std::thread::sleep(PROMOTION_CHECK_INTERVAL);
    }
}

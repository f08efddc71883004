//! Tells `tuplelog process replay` how a read-only replay ended. The exit status of the program
//! cannot: a complete replay is an error to it, and a wrapper script may hide a divergence.

use std::fs::File;
use std::io::{self, Write};

use tuplelog_protocol::job::{REPLAY_COMPLETE_LINE, environment};

use crate::Error;

/// Appends one line for the handle that `error` has ended, if the environment names a result file.
pub(crate) fn append_replay_result(error: &Error) -> io::Result<()> {
    let Some(path) = std::env::var_os(environment::REPLAY_RESULT_FILE) else { return Ok(()) };
    let line = match error {
        Error::ReplayComplete { .. } => format!("{REPLAY_COMPLETE_LINE}\n"),
        error => format!("{error}\n"),
    };
    File::options().append(true).open(path)?.write_all(line.as_bytes())
}

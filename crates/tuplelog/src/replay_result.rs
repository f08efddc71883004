//! Tells `tuplelog process replay` how a read-only replay ended. The exit status of the program
//! cannot: a complete replay is an error to it, and a wrapper script may hide a divergence.

use std::fs::File;
use std::io::{self, Write};

use tuplelog_protocol::job::{REPLAY_COMPLETE_LINE, environment};
use tuplelog_session::SessionOptions;

use crate::Error;

/// Appends one line for the handle that `error` has ended, if the environment names a result file.
pub(crate) fn append_replay_result(options: &SessionOptions, error: &Error) -> io::Result<()> {
    let Some(path) = std::env::var_os(environment::REPLAY_RESULT_FILE) else { return Ok(()) };
    let is_replayed_process =
        [(environment::SPACE, &options.space), (environment::PROCESS, &options.name)]
            .into_iter()
            .all(|(variable, name)| std::env::var(variable).as_ref() == Ok(name));
    let line = match error {
        // The end of the log of a further handle says nothing about that of the replayed process.
        Error::ReplayComplete { .. } if !is_replayed_process => return Ok(()),
        Error::ReplayComplete { .. } => format!("{REPLAY_COMPLETE_LINE}\n"),
        error => format!("{error}\n"),
    };
    File::options().append(true).open(path)?.write_all(line.as_bytes())
}

//! Keeps the errors of `exec` itself from counting as crashes of the script, which can retire a member.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tuplelog_protocol::job::ExitCause;

/// Returns the result of `find_program`, if a directory can be created in `scratch_parent`.
///
/// This precedes the open. So the control leader takes its error for a fault of the machine only if the same
/// command has passed it before, and a misspelled path fails the job.
pub(super) fn check_launch(
    program: anyhow::Result<PathBuf>,
    scratch_parent: Option<&Path>,
) -> anyhow::Result<PathBuf> {
    let check_parent = |parent| {
        (fs::create_dir_all(parent).and_then(|()| tempfile::tempdir_in(parent)).map(drop))
            .with_context(|| format!("cannot create a directory in {parent:?}"))
    };
    let result =
        program.and_then(|path| scratch_parent.map_or(Ok(()), check_parent).map(|()| path));
    result.inspect_err(|error| report_error(ExitCause::LAUNCH_ERROR_PREFIX, error))
}

/// Reports an `error` between the open and the start of the script. It must precede the drop of the process.
pub(super) fn report_setup_error(error: &anyhow::Error) {
    report_error(ExitCause::LIBRARY_ERROR_PREFIX, error);
}

fn report_error(prefix: &str, error: &anyhow::Error) {
    tuplelog::report_setup_error(&format!("{prefix}{error:#}"));
}

//! The shell commands that precede a launched one, and give it the rest of the context of its caller.
//!
//! They are part of the command, so a launch server of any release runs them.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::{env, io};

use tuplelog_protocol::job::environment;

use super::GangFiles;
use crate::context::format_process_settings;

/// As for the caller, absolute paths work there, and no file can be read or created in it.
const ENTER_DELETED_DIRECTORY: &[u8] =
    br#"tuplelog_path=$(mktemp -d) && cd "$tuplelog_path" && rmdir "$tuplelog_path" || exit 255; "#;

/// `working_directory` is `None` if it has been deleted.
pub(super) fn create_prologue(
    files: &GangFiles,
    working_directory: Option<&Path>,
    is_local_variable: fn(&str) -> bool,
) -> io::Result<OsString> {
    let mut prologue = format_process_settings().into_bytes();
    // The command also inherits the variables with which the worker has started.
    for name in files.read_variable_names()? {
        if !is_local_variable(&name) && env::var_os(&name).is_none() {
            prologue.extend(format!("command unset -v {name}; ").bytes());
        }
    }
    // The server would fall back to the directory of the worker, which under `exec` has the input of all workers.
    if env::var_os(environment::ORIGINAL_DIRECTORY).is_some() {
        match working_directory {
            Some(path) => {
                let parts = path.as_os_str().as_bytes().split(|&byte| byte == b'\'');
                let quoted_path = Vec::from_iter(parts).join(&br"'\''"[..]);
                prologue.extend([b"cd '", &quoted_path[..], b"' || exit 255; "].concat());
            }
            None => prologue.extend(ENTER_DELETED_DIRECTORY),
        }
    }
    Ok(OsString::from_vec(prologue))
}

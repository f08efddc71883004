//! Finds the script of a command such as `bash cycle.sh`, whose executable is not the program.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

/// Their names may end with a version, as in `python3.12`.
const INTERPRETERS: [&str; 9] =
    ["bash", "csh", "dash", "ksh", "perl", "python", "sh", "tcsh", "zsh"];

/// Returns whether a wrapper has started this `exec`. That may generate the script at each start.
pub(super) fn has_wrapper() -> bool {
    tuplelog_agent::read_worker_command().is_none_or(|command| {
        command.into_iter().map(OsString::from).skip(1).ne(std::env::args_os().skip(1))
    })
}

/// Returns the first argument of an interpreter that names a file, unless an option gives it other code.
pub(super) fn find_interpreted_script(command: &[OsString]) -> Option<PathBuf> {
    let name = Path::new(&command[0]).file_name()?.to_str()?;
    let name =
        name.trim_end_matches(|character: char| character.is_ascii_digit() || character == '.');
    let code_flags: &[char] = if name == "perl" { &['e', 'E'] } else { &['c', 'm', 's'] };
    let gives_code = |argument: &&OsString| {
        let flags = argument.to_str().and_then(|text| text.strip_prefix('-'));
        flags.is_some_and(|flags| {
            flags.is_empty() || !flags.starts_with('-') && flags.contains(code_flags)
        })
    };
    let arguments = command[1..].iter().take_while(|argument| !gives_code(argument));
    let script = arguments.map(Path::new).find(|path| path.is_file());
    std::path::absolute(script.filter(|_| INTERPRETERS.contains(&name))?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_file_that_an_interpreter_runs_is_its_script() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (prefix, is_script) in [
            ("/bin/bash", true),
            ("bash --norc -eu -o pipefail", true),
            ("python3.12 -u", true),
            ("sh -ec true name", false),
            ("python3 -m model", false),
            ("python3 -", false),
            ("perl -e 1", false),
            ("./model", false),
        ] {
            let command =
                Vec::from_iter(prefix.split(' ').map(Into::into).chain([file.path().into()]));
            assert_eq!(find_interpreted_script(&command).is_some(), is_script, "{prefix}");
        }
    }
}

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

/// Returns the file that the first operand of an interpreter names, unless an option gives it other code.
pub(super) fn find_interpreted_script(command: &[OsString]) -> Option<PathBuf> {
    let name = Path::new(&command[0]).file_name()?.to_str()?;
    let name =
        name.trim_end_matches(|character: char| character.is_ascii_digit() || character == '.');
    let code_flags: &[char] = match name {
        "perl" => &['e', 'E'],
        "python" => &['c', 'm'],
        _ => &['c', 's'],
    };
    // The rest of an argument after one of these is its value.
    let value_flags: &[char] = match name {
        "perl" => &['I', 'M', 'm'],
        "python" => &['W', 'X'],
        _ => &[],
    };
    let gives_code = |argument: &&OsString| {
        let flags = argument.to_str().and_then(|text| text.strip_prefix('-'));
        flags.is_some_and(|flags| {
            let own_flags = &flags[..flags.find(value_flags).unwrap_or(flags.len())];
            flags.is_empty() || !flags.starts_with('-') && own_flags.contains(code_flags)
        })
    };
    let mut arguments = command[1..].iter().take_while(|argument| !gives_code(argument));
    let operand = loop {
        let argument = arguments.next().filter(|_| INTERPRETERS.contains(&name))?;
        match argument.to_str().filter(|text| text.starts_with(['-', '+'])) {
            Some(option) if has_value(name, option) => drop(arguments.next()),
            Some(_) => {}
            None => break Path::new(argument),
        }
    };
    // Bash also searches `PATH` for a name without a slash.
    let search_path = std::env::var_os("PATH").filter(|_| operand.iter().count() == 1);
    let candidates =
        search_path.iter().flat_map(std::env::split_paths).map(|path| path.join(operand));
    let script = std::iter::once(operand.to_owned()).chain(candidates).find(|path| path.is_file());
    std::path::absolute(script?).ok()
}

/// Returns whether the argument after `option` is its value.
fn has_value(interpreter: &str, option: &str) -> bool {
    match interpreter {
        "perl" => option.ends_with('I') && option.find(['I', 'M', 'm']) == Some(option.len() - 1),
        _ if option.starts_with("--") => {
            ["--check-hash-based-pycs", "--init-file", "--rcfile"].contains(&option)
        }
        "python" => option.find(['W', 'X']) == Some(option.len() - 1),
        _ => option.contains(['o', 'O']),
    }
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
            ("bash -euo pipefail +O extglob --", true),
            ("python3.12 -u -W error", true),
            ("python3 -uX dev -BW ignore -Xdev", true),
            ("python3 -Wignore::UserWarning", true),
            ("perl -Ilib/site -Mfeature=say", true),
            ("python3 -Es", true),
            ("bash -em", true),
            ("perl -wI lib", true),
            ("bash -s", false),
            ("python3 -Wignore -ucpass", false),
            ("bash missing-script", false),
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

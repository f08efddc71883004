//! Separates the options of a subcommand from its data: the fields of a tuple, the text of `record`, the times of `progress`.
//!
//! A script passes computed values there, so each argument but the first `--`, which ends the options, is either passed
//! on or refused. clap takes `-1.2e-5` and `-.5` for options, and exits with 0 for `-h`.

use std::ffi::{OsStr, OsString};

use clap::error::ErrorKind;
use clap::{Arg, Command};

/// If `arguments` select a subcommand with a positional argument that allows negative numbers, moves all its positional
/// arguments behind `--`. Other command lines are returned unchanged.
pub fn separate_data_arguments(
    root: &Command,
    arguments: Vec<OsString>,
) -> Result<Vec<OsString>, clap::Error> {
    let mut command = root;
    let (mut options, mut positionals) = (Vec::new(), Vec::new());
    let mut remaining = arguments.iter().cloned();
    options.extend(remaining.next());
    while let Some(argument) = remaining.next() {
        let is_help = argument == "--help" || argument.as_encoded_bytes().starts_with(b"-h");
        if is_help {
            let Some(data_index) = find_data_index(command) else { return Ok(arguments) };
            if positionals.len() > data_index {
                let message = format!(
                    "{argument:?} must precede the values; to pass it as a value, write `--` before it"
                );
                return Err(command.clone().error(ErrorKind::UnknownArgument, message));
            }
        }
        if argument == "--" {
            if find_data_index(command).is_none() {
                return Ok(arguments);
            }
            positionals.extend(remaining.by_ref());
        } else if is_option(&argument) {
            let has_value = [command, root].iter().any(|command| takes_value(command, &argument));
            options.push(argument);
            options.extend(has_value.then(|| remaining.next()).flatten());
        } else if let Some(subcommand) = command.find_subcommand(&argument) {
            command = subcommand;
            options.push(argument);
        } else if command.has_subcommands() {
            return Ok(arguments);
        } else {
            positionals.push(argument);
        }
    }
    if positionals.is_empty() || find_data_index(command).is_none() {
        return Ok(arguments);
    }
    Ok([options, vec!["--".into()], positionals].concat())
}

/// Returns the index of the first positional argument of `command` that is data.
fn find_data_index(command: &Command) -> Option<usize> {
    command.get_positionals().position(Arg::is_allow_negative_numbers_set)
}

fn is_option(argument: &OsStr) -> bool {
    let is_number = |text: &str| text.parse().is_ok_and(f64::is_finite);
    argument.len() > 1
        && argument.as_encoded_bytes().starts_with(b"-")
        && !argument.to_str().is_some_and(is_number)
}

/// Returns whether the argument after `option` is its value.
fn takes_value(command: &Command, option: &OsStr) -> bool {
    let Some(name) = option.to_str().and_then(|text| text.strip_prefix("--")) else { return false };
    command
        .get_arguments()
        .any(|argument| argument.get_long() == Some(name) && argument.get_action().takes_values())
}

#[cfg(test)]
mod tests {
    use clap::ArgMatches;

    use crate::parse_arguments;

    fn parse_line(line: &str) -> Result<ArgMatches, clap::Error> {
        let mut matches = parse_arguments(line.split(' ').map(Into::into).collect())?;
        while let Some((_, subcommand)) = matches.remove_subcommand() {
            matches = subcommand;
        }
        Ok(matches)
    }

    fn get_raw_values(matches: &ArgMatches, name: &str) -> Vec<String> {
        matches.get_raw(name).unwrap().map(|value| value.to_str().unwrap().into()).collect()
    }

    #[test]
    fn every_negative_number_is_data() {
        let lines = [
            ("tuple put --space s X result --file f", "fields"),
            ("--cluster c tuple put X --space=s", "fields"),
            ("tuple take X --field 1 --space s --json float", "fields"),
            ("tuple read --slice -1 --space s X array", "fields"),
            ("tuple list --space s X", "fields"),
            ("tuple export --space s out.npz X", "fields"),
            ("record X", "text"),
            ("progress X 1 days", "model_time"),
        ];
        for number in ["-7", "-0.5", "-.5", "-5.", "-1.2e-5", "-1E+20", "-5e-324"] {
            for (line, name) in lines {
                let matches = parse_line(&format!("tuplelog {}", line.replace('X', number)));
                assert_eq!(get_raw_values(&matches.unwrap(), name)[0], number, "{line}");
            }
        }
    }

    #[test]
    fn first_separator_ends_the_options_at_any_index() {
        for value in ["-1.2e-5", "7", "b", "-h", "--"] {
            for line in ["-- a -1 X", "a -- -1 X", "a -1 -- X"] {
                let line = format!("tuplelog tuple put --space s {}", line.replace('X', value));
                assert_eq!(
                    get_raw_values(&parse_line(&line).unwrap(), "fields"),
                    ["a", "-1", value]
                );
            }
        }
    }

    #[test]
    fn field_that_looks_like_an_option_is_passed_or_refused() {
        for text in ["-h", "--help", "-x", "--x", "-hx", "-V"] {
            for (before, after) in [("a", ""), ("a", " b"), ("a -1", " -2")] {
                let fields = format!("{before} {text}{after}");
                let error = parse_line(&format!("tuplelog tuple put --space s {fields}"));
                assert_eq!(error.unwrap_err().exit_code(), 2, "{fields}");
                let matches = parse_line(&format!("tuplelog tuple put --space s -- {fields}"));
                assert_eq!(get_raw_values(&matches.unwrap(), "fields").join(" "), fields);
            }
        }
        for line in ["tuple put -h", "help tuple put", "tuple help put", "job logs ocean --help"] {
            assert_eq!(parse_line(&format!("tuplelog {line}")).unwrap_err().exit_code(), 0);
        }
        assert!(parse_line("tuplelog tuple put a --space").is_err());
    }
}

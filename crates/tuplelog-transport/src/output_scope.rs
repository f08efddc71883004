//! The file systems that a sync of the output of a worker covers (R32).

use std::path::PathBuf;
use std::str::FromStr;

/// The value of `TUPLELOG_SYNC_OUTPUT`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum OutputScope {
    /// `true`: all file systems, since any descendant of a worker may have written to any.
    #[default]
    Machine,
    /// Those of the listed directories, which are none for `false`.
    Directories(Vec<PathBuf>),
}

impl FromStr for OutputScope {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let directories = match text {
            "true" => return Ok(Self::Machine),
            "false" => Vec::new(),
            _ => Vec::from_iter(std::env::split_paths(text)),
        };
        match directories.iter().all(|directory| directory.is_absolute()) {
            true => Ok(Self::Directories(directories)),
            false => Err("expected `true`, `false`, or absolute paths with `:` between them"),
        }
    }
}

impl OutputScope {
    /// Returns whether it has no file system.
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Directories(directories) if directories.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_booleans_and_absolute_paths_are_accepted() {
        assert_eq!("true".parse(), Ok(OutputScope::Machine));
        assert!("false".parse::<OutputScope>().unwrap().is_empty());
        for text in ["", "0", "output", "/dev/shm:", "/dev/shm:output"] {
            assert!(text.parse::<OutputScope>().is_err(), "{text:?}");
        }
    }
}

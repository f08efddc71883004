//! The file systems that a sync of the output of a worker covers (R32).

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use crate::sync_machine;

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

    /// Blocks until every earlier write to its file systems is durable.
    pub fn sync_file_systems(&self) -> io::Result<()> {
        let Self::Directories(directories) = self else {
            sync_machine();
            return Ok(());
        };
        directories.iter().try_for_each(|directory| {
            sync_file_system(directory).map_err(|cause| {
                io::Error::new(cause.kind(), format!("cannot sync {directory:?}: {cause}"))
            })
        })
    }
}

/// A missing directory is an error: if it is misspelled, the output is on an unknown file system.
fn sync_file_system(directory: &Path) -> io::Result<()> {
    Ok(rustix::fs::syncfs(File::open(directory)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_booleans_and_existing_absolute_paths_are_accepted() {
        assert_eq!("true".parse(), Ok(OutputScope::Machine));
        assert!("false".parse::<OutputScope>().unwrap().is_empty());
        for text in ["", "0", "output", "/dev/shm:", "/dev/shm:output"] {
            assert!(text.parse::<OutputScope>().is_err(), "{text:?}");
        }
        let sync = |text: &str| text.parse::<OutputScope>().unwrap().sync_file_systems();
        sync("/dev/shm:/dev").unwrap();
        let error = sync("/dev/shm:/dev/missing").unwrap_err();
        assert!(error.to_string().contains("/dev/missing"), "{error}");
    }
}

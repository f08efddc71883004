//! The paths that a `tuplelog` command sends to `tuplelog exec`, which must name the same files in both.
//!
//! `/dev/stdin` and `/proc/self` depend on the process, so the command resolves its paths. A container may have
//! other mounts, so `exec` compares what each of the two finds at the result.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use rustix::fs::Mode;
use rustix::process::umask;
use tuplelog::restart_file::resolve_destination;

use super::Call;
use crate::tuple_calls::{MatchCall, PutCall};

type Resolver = fn(&Path) -> io::Result<PathBuf>;

impl Call {
    /// Returns each path, with its resolver and the start of an error message about it.
    fn list_paths(&mut self) -> Vec<(&mut OsString, Resolver, &'static str)> {
        match self {
            Self::Put(PutCall { file: Some(path), .. }) => {
                vec![(path, resolve_source, "cannot put the file")]
            }
            Self::Match(MatchCall { file: Some(path), .. }) => {
                vec![(path, resolve_destination, "cannot write the file")]
            }
            Self::Publish { source, destination } => vec![
                (source, resolve_parent, "cannot publish"),
                (destination, resolve_parent, "cannot publish"),
            ],
            _ => Vec::new(),
        }
    }

    /// Must run in the process of the command.
    pub(super) fn resolve_paths(mut self) -> anyhow::Result<Self> {
        for (path, resolve_path, action) in self.list_paths() {
            *path =
                resolve_path(path.as_ref()).with_context(|| format!("{action} {path:?}"))?.into();
        }
        Ok(self)
    }

    /// Refuses a path whose directory is another one for the process `caller_pid`. A caller that this process
    /// may not inspect passes.
    pub(super) fn check_paths(&mut self, caller_pid: Option<i32>) -> Result<(), String> {
        let caller_root = caller_pid.map(|pid| PathBuf::from(format!("/proc/{pid}/root")));
        let Some(caller_root) = caller_root.filter(|root| root.is_dir()) else { return Ok(()) };
        for (path, _, action) in self.list_paths() {
            let own_path = Path::new(path);
            let caller_path = caller_root.join(own_path.strip_prefix("/").unwrap_or(own_path));
            // A container may have a mount of the file alone.
            let mut pairs = own_path.ancestors().zip(caller_path.ancestors()).take(2);
            let has_directory = caller_path.parent().is_some_and(Path::is_dir);
            if has_directory
                && !pairs.any(|(own_path, caller_path)| is_same_file(own_path, caller_path))
            {
                return Err(format!(
                    "{action} {path:?}: `tuplelog exec` has other mounts than this command, and so \
                     another file there; use a directory that both have at the same path"
                ));
            }
        }
        Ok(())
    }
}

/// Has the umask of `exec`, which a drop restores.
pub(super) struct UmaskGuard(Mode);

impl UmaskGuard {
    /// Applies the umask of the process `caller_pid`, if `call` creates a file for that.
    pub fn adopt_umask(call: &Call, caller_pid: Option<i32>) -> Option<Self> {
        let Call::Match(MatchCall { file: Some(_), .. }) = call else { return None };
        let status = fs::read_to_string(format!("/proc/{}/status", caller_pid?)).ok()?;
        let text = status.lines().find_map(|line| line.strip_prefix("Umask:"))?;
        Some(Self(umask(Mode::from_raw_mode(u32::from_str_radix(text.trim(), 8).ok()?))))
    }
}

impl Drop for UmaskGuard {
    fn drop(&mut self) {
        umask(self.0);
    }
}

fn is_same_file(first_path: &Path, second_path: &Path) -> bool {
    let read_identity = |path| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
    read_identity(first_path).is_some_and(|identity| Some(identity) == read_identity(second_path))
}

/// The link of a descriptor whose file is a pipe, or has been deleted, leads nowhere or to another file.
fn resolve_source(path: &Path) -> io::Result<PathBuf> {
    if !path.metadata()?.is_file() {
        return Err(io::Error::other("it is not a regular file"));
    }
    let target = path.canonicalize().ok().filter(|target| is_same_file(path, target));
    target.ok_or_else(|| io::Error::other("it has no name; write it to a named file"))
}

/// A rename follows no link in the last component. A missing directory is left to `publish`, whose error is fatal.
fn resolve_parent(path: &Path) -> io::Result<PathBuf> {
    let parent = path.parent().and_then(|parent| parent.canonicalize().ok());
    Ok(parent.zip(path.file_name()).map_or_else(|| path.into(), |(parent, name)| parent.join(name)))
}

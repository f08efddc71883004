//! Recreates a published file that is missing, from the copies that a replay writes.
//!
//! A path may be published repeatedly, so a later copy must replace an earlier one, also in another
//! incarnation, and must never replace a later version. The *marker* of a recreated file is a directory whose
//! name is the sequence number of its version. A replay advances that by a rename, and moves its copy through
//! it. So its own rename fails once another incarnation has advanced or removed the marker.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tuplelog_protocol::ids::Sequence;

use super::{Destination, ignore_not_found, sync_directory};

/// The marker of one destination, which exists only while that has a copy from a replay.
pub(super) struct RecreationMarker {
    /// The directory with the markers of one process, beside the destination.
    pub root: PathBuf,
    /// The directory in `root` that has this marker.
    parent: PathBuf,
}

impl RecreationMarker {
    pub fn new(destination: &Destination, process_prefix: &str) -> Self {
        let root = destination.directory.join(format!("{process_prefix}recreated"));
        Self { parent: root.join(&destination.file_name), root }
    }

    pub fn remove_marker(&self) -> io::Result<()> {
        ignore_not_found(fs::remove_dir_all(&self.parent))
    }

    /// Makes `copy_path`, the file of the replayed call `sequence`, the file at `path`, if that is missing
    /// or a copy of no later call.
    pub fn recreate_file(
        &self,
        path: &Path,
        copy_path: &Path,
        sequence: Sequence,
    ) -> io::Result<()> {
        let marker = self.parent.join(sequence.0.to_string());
        let entries = fs::read_dir(&self.parent).into_iter().flatten().flatten();
        let numbers = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u64>().ok());
        match numbers.max() {
            Some(number) if number > sequence.0 => Ok(()),
            Some(number) => {
                fs::rename(self.parent.join(number.to_string()), &marker)?;
                fs::rename(copy_path, marker.join("copy"))?;
                fs::rename(marker.join("copy"), path)
            }
            None if path.try_exists()? => Ok(()),
            None => {
                fs::create_dir_all(&marker)?;
                // A copy that outlasted its marker in a power loss would pass for the last version.
                self.parent.ancestors().take(3).try_for_each(sync_directory)?;
                // A link replaces nothing, so even a fenced incarnation may create it.
                match fs::hard_link(copy_path, path) {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                        fs::remove_dir(marker)
                    }
                    result => result,
                }
            }
        }
    }
}

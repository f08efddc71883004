//! Without `--scratch-dir`, the lock and every restore belong to the directory that `--state-dir` names at the start.
//!
//! If the script points a link on that path elsewhere, a successor would restore into the directory of a later cycle.
//! So the checkpoint is refused, and a note beside that directory refuses the successor too.

use std::fs;
use std::path::{Path, PathBuf};

use tuplelog::{ArgumentError, AsyncProcess};

use super::workspace::Cluster;

#[derive(Clone)]
pub(super) struct StatePath {
    /// It is absolute, and has the links of the argument.
    path: PathBuf,
    /// It is canonical.
    pub directory: PathBuf,
    note_suffix: String,
}

impl StatePath {
    pub fn resolve(process: &AsyncProcess, cluster: &Cluster, path: &Path) -> anyhow::Result<Self> {
        let note_suffix = format!(".tuplelog-relinked-{}-{}", cluster.id, process.process_id());
        let state =
            Self { path: std::path::absolute(path)?, directory: path.canonicalize()?, note_suffix };
        if let Ok(message) = fs::read_to_string(state.get_note_path(&state.directory)) {
            anyhow::bail!(message);
        }
        Ok(state)
    }

    fn get_note_path(&self, directory: &Path) -> PathBuf {
        let name = directory.file_name().unwrap_or_default().to_string_lossy();
        directory.with_file_name(format!(".{name}{}", self.note_suffix))
    }

    /// Must precede each checkpoint.
    pub fn check_unchanged(&self) -> tuplelog::Result<()> {
        let Self { path, directory, .. } = self;
        let current_directory = path.canonicalize().ok();
        // The checkpoint itself reports a missing directory.
        if current_directory.as_ref() == directory.exists().then_some(directory) {
            return Ok(());
        }
        let message = format!(
            "--state-dir {path:?} no longer leads to {directory:?}, as it did at the start; keep it \
             there, or pass --scratch-dir"
        );
        if let Some(current_directory) = current_directory {
            let _ = fs::write(self.get_note_path(&current_directory), &message);
        }
        Err(ArgumentError::Other(message).into())
    }
}

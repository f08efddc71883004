//! Saves the restart files that a model writes while it runs.
//!
//! Such a checkpoint restarts the script at its top. That leads to the right next call only if the script has
//! declared so, with a checkpoint of its own after its last call. The marker then only renews the files.

use std::path::{Path, PathBuf};

use tuplelog::restart_directory::{ChangeTime, read_change_time};
use tuplelog::{AsyncProcess, Sequence};

use crate::report::print_notice;

pub(super) struct Marker {
    path: PathBuf,
    /// That of the version which the newest checkpoint includes.
    saved_at: Option<ChangeTime>,
    /// That of the last version which could not be saved.
    refused_at: Option<ChangeTime>,
}

impl Marker {
    pub async fn new(path: PathBuf) -> Self {
        // The command may create it, so this is no error.
        if let Some(directory) = path.parent().filter(|directory| !directory.is_dir()) {
            print_notice!(
                "tuplelog: the directory {directory:?} of --marker does not exist; no marker saves the \
                 state until the command creates it"
            );
        }
        let mut marker = Self { path, saved_at: None, refused_at: None };
        marker.skip_current_version().await;
        marker
    }

    async fn read_change_time(&self) -> Option<ChangeTime> {
        let path = self.path.clone();
        tokio::task::spawn_blocking(move || read_change_time(&path)).await.ok()?.ok()
    }

    pub async fn skip_current_version(&mut self) {
        self.saved_at = self.read_change_time().await;
    }

    /// Returns only a fatal error. After any other, the next call tries again.
    pub async fn save_if_written(
        &mut self,
        process: &mut AsyncProcess,
        state_directory: &Path,
        restart_sequence: Sequence,
    ) -> tuplelog::Result<()> {
        let is_new = |time: &ChangeTime| Some(*time) != self.saved_at;
        let Some(marked_at) = self.read_change_time().await.filter(is_new) else { return Ok(()) };
        let cause = if process.sequence() != restart_sequence {
            "the script has made a call since its last `tuplelog checkpoint`; run that right before the model".into()
        } else {
            match process
                .prepare_directory_checkpoint(state_directory.into(), Some(marked_at))
                .await
            {
                Ok(checkpoint) => {
                    process.save_prepared_checkpoint(checkpoint, false).await?;
                    self.saved_at = Some(marked_at);
                    return Ok(());
                }
                Err(error) if error.is_fatal() => return Err(error),
                Err(error) => error.to_string(),
            }
        };
        if self.refused_at.replace(marked_at) != Some(marked_at) {
            print_notice!("tuplelog: the files of marker {:?} are not saved: {cause}", self.path);
        }
        Ok(())
    }
}

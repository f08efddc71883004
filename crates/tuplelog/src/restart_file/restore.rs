//! Restores a checkpoint to a restart file, and checks the path of any restore.

use std::path::Path;

use tuplelog_protocol::job::environment;

use super::replay_paths::resolve_missing_path;
use super::{PredecessorWait, describe_error};
use crate::{AsyncProcess, Result};

impl AsyncProcess {
    pub(crate) async fn run_file_restore(&mut self, path: &Path) -> Result<bool> {
        self.check_no_exchange()?;
        self.check_locks_cover_machines(path)?;
        let is_restored = self.restore_saved_file(path).await?;
        self.check_initial_state(path).await.map(|()| is_restored)
    }

    /// A lock ends with the OS process of its handle. A rank on a machine without a stream may outlive all of them.
    pub(crate) fn check_locks_cover_machines(&self, path: &Path) -> Result<()> {
        let machine_count =
            std::env::var(environment::MACHINE_COUNT).ok().and_then(|text| text.parse().ok());
        let is_stream = self.inspect_session(|session| session.options().assignment.is_some());
        let files = self.lock_restart_files()?;
        if !is_stream
            || machine_count <= Some(self.stream_count())
            || resolve_missing_path(path).is_ok_and(|target| files.is_private(&target))
        {
            return Ok(());
        }
        let message = "no lock keeps a rank of an earlier incarnation on another machine of this gang from \
                       writing it; use `restart_path`, with TMPDIR on a shared file system if ranks write there";
        Err(describe_error("use restart path", path, &std::io::Error::other(message)))
    }

    /// Declares that no other incarnation has the canonical `directory`, so that no checkpoint links into it.
    #[doc(hidden)]
    pub fn add_temporary_directory(&self, directory: &Path) -> Result<()> {
        self.lock_restart_files()?.link_targets.temporary_directories.push(directory.to_owned());
        Ok(())
    }

    /// Returns the relative paths of the links that have led out of the restart directory at a checkpoint.
    #[doc(hidden)]
    pub fn list_resolved_links(&self) -> Result<Vec<std::path::PathBuf>> {
        Ok(self.lock_restart_files()?.link_targets.resolved_links.iter().cloned().collect())
    }

    async fn restore_saved_file(&mut self, path: &Path) -> Result<bool> {
        self.check_writable(path)?;
        PredecessorWait::new(self, path).run().await?;
        let Some(data) = self.share_restored_checkpoint() else {
            return self.lock_restart_files()?.claim_restore_file(path).map(|()| false);
        };
        // A successor may have finished, and released its claim, while this incarnation was paused.
        if path.is_file() && !self.is_standby() {
            let claim = self.lock_restart_files()?.claim_destination(path);
            claim.map_err(|cause| describe_error("write restart file", path, &cause))?;
            self.confirm_incarnation().await?;
        }
        self.lock_restart_files()?.write_file(path, &data).map(|()| true)
    }
}

//! Restores a checkpoint to a restart file.

use std::path::Path;

use super::{PredecessorWait, describe_error};
use crate::{AsyncProcess, Result};

impl AsyncProcess {
    pub(crate) async fn run_file_restore(&mut self, path: &Path) -> Result<bool> {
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

//! Keeps a process that has been cancelled or retired from replacing a file.
//!
//! A successor stops the renames of its predecessor by deleting or consuming their sources. Such a process has
//! none, and may have been paused since its last call, while another job wrote a newer file.

use std::time::{Duration, Instant};

use tuplelog_protocol::ids::Incarnation;
use tuplelog_session::{Call, Transfer};

use super::expect_transfer;
use crate::{AsyncProcess, Error, Result};

/// A cancellation and the start of another job take longer than this.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(50);

impl AsyncProcess {
    /// Fails a hot standby that would have to change a file of the original, and returns its error.
    pub(crate) fn end_standby(&mut self) -> Error {
        let current = Incarnation(self.identity.incarnation.0 - 1);
        let error = Error::Fenced { process: self.identity.name.clone(), current };
        self.fail_session(error.clone());
        error
    }

    /// Starts the blocking `rename` at most `MAX_CONFIRMATION_AGE` after the start of a request that a shard
    /// would have refused to a finished process. `confirmed_at` is the start of the last such request, if any.
    pub(crate) async fn rename_unless_finished<T: Send + 'static>(
        &mut self,
        mut confirmed_at: Option<Instant>,
        mut rename: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let mut max_age = MAX_CONFIRMATION_AGE;
        loop {
            let deadline = confirmed_at.map(|time| time + max_age);
            let is_read_only = self.is_read_only;
            let is_confirmed = move || is_read_only || Some(Instant::now()) < deadline;
            match self
                .run_file_operation(move || if is_confirmed() { Ok(rename()) } else { Err(rename) })
                .await
            {
                Ok(output) => return Ok(output),
                Err(unused_rename) => rename = unused_rename,
            }
            // A round trip may take longer than any fixed limit.
            max_age *= 2;
            confirmed_at = Some(Instant::now());
            self.run_session_call(Call::Transfer(Transfer::CheckUnfinished), expect_transfer)
                .await?;
        }
    }
}

//! The wait for a fenced incarnation that still has a restart path, as on a paused machine.
//!
//! Its program may write the file at any time, so its lock cannot be broken. An immediate refusal
//! would fail every successor, and so the job.

use std::path::Path;
use std::time::{Duration, Instant};

use crate::{AsyncProcess, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct PredecessorWait<'a> {
    process: &'a AsyncProcess,
    path: &'a Path,
    /// `None` until the lock has been seen.
    started_at: Option<Instant>,
}

impl<'a> PredecessorWait<'a> {
    pub fn new(process: &'a AsyncProcess, path: &'a Path) -> Self {
        Self { process, path, started_at: None }
    }

    pub async fn run(mut self) -> Result<()> {
        while self.must_wait()? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Fails if the session has failed during the wait, or after the `deadline` of its options.
    fn must_wait(&mut self) -> Result<bool> {
        let is_locked = self.process.lock_restart_files()?.has_predecessor_lock(self.path);
        if !is_locked && self.started_at.is_none() {
            return Ok(false);
        }
        let (failure, deadline) = (self.process)
            .inspect_session(|session| (session.failure().cloned(), session.options().deadline));
        failure.map_or(Ok(()), Err)?;
        self.process.record_activity()?;
        let started_at = self.started_at.get_or_insert_with(|| {
            tracing::warn!(
                "waiting until an earlier incarnation exits and unlocks restart file {:?}; the \
                 restart path of the process is private to its handle, and needs no wait",
                self.path
            );
            Instant::now()
        });
        if is_locked && deadline.is_some_and(|deadline| started_at.elapsed() >= deadline) {
            let cause = std::io::Error::other("an earlier incarnation has it after the deadline");
            return Err(super::describe_error("use restart file", self.path, &cause));
        }
        Ok(is_locked)
    }
}

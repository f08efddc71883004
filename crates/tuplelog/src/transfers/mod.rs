//! The calls that move a tuple one chunk at a time: files, and slices of arrays.
//!
//! Each is one put, take or read in the log, and several calls of the session.

mod confirmation;
mod files;
pub(crate) mod match_reader;
mod slices;

use tuplelog_session::{Call, CallOutput, Transfer, TransferOutput};

pub use self::slices::Selection;
use crate::{AsyncProcess, Error, Result};

/// Fails the handle if it is dropped before [`Self::complete`]. Otherwise a checkpoint could free a tuple
/// that the program has never got (I1).
struct ActiveTransfer<'a> {
    process: &'a mut AsyncProcess,
    is_complete: bool,
}

impl<'a> ActiveTransfer<'a> {
    /// Makes the logged call of a transfer.
    async fn start(
        process: &'a mut AsyncProcess,
        call: Transfer,
    ) -> Result<(Self, Option<TransferOutput>)> {
        let output = process.run_call(Call::Transfer(call), expect_transfer).await?;
        Ok((Self { process, is_complete: false }, output))
    }

    /// Returns `None` for the output `Done`.
    async fn run_call(&mut self, call: Transfer) -> Result<Option<TransferOutput>> {
        self.process.run_session_call(Call::Transfer(call), expect_transfer).await
    }

    /// Returns `result`, and fails the handle if that is a fatal error.
    fn complete<T>(mut self, result: Result<T>) -> Result<T> {
        self.is_complete = true;
        if let Some(error) = result.as_ref().err().filter(|error| error.is_fatal()) {
            self.process.fail_session(error.clone());
        }
        result
    }
}

impl Drop for ActiveTransfer<'_> {
    fn drop(&mut self) {
        if !self.is_complete {
            self.process.fail_session(Error::Interrupted);
        }
    }
}

impl AsyncProcess {
    /// Fails if the process has finished or has a newer incarnation. It is not logged, and does not imply
    /// `complete_restore`. A read-only handle is no incarnation, and passes.
    #[doc(hidden)]
    pub async fn confirm_incarnation(&mut self) -> Result<()> {
        self.check_no_exchange()?;
        if self.is_read_only {
            return Ok(());
        }
        let call = Call::Transfer(Transfer::CheckIncarnation);
        self.run_session_call(call, expect_transfer).await.map(drop)
    }
}

fn expect_transfer(output: CallOutput) -> Option<Option<TransferOutput>> {
    match output {
        CallOutput::Done => Some(None),
        CallOutput::Transfer(output) => Some(Some(output)),
        _ => None,
    }
}

//! The calls through which the processes communicate.
//!
//! A program would normally call [`tuplelog::Process`] directly. The trait lets a benchmark run this
//! one over a space in memory as well, to measure what durability costs.

use anyhow::Result;
use tuplelog::{Bytes, Process, Template, Tuple};

/// The part of [`tuplelog::Process`] that the model uses. A checkpoint is encoded as a tuple.
pub trait Exchange {
    /// Adds `tuples` to the space.
    fn put_many(&mut self, tuples: Vec<Tuple>) -> Result<()>;
    /// Removes one match of `template`, waiting for it if necessary.
    fn take(&mut self, template: &Template) -> Result<Tuple>;
    /// Removes one match of each template, waiting for them if necessary.
    fn take_each(&mut self, templates: &[Template]) -> Result<Vec<Tuple>>;
    /// Starts to add `tuples`, and to remove one match of each template.
    fn start_exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<()>;
    /// Returns the matches of the exchange, waiting for them if necessary.
    fn wait_exchange(&mut self) -> Result<Vec<Tuple>>;
    /// Returns one match of `template`, waiting for it if necessary.
    fn read(&mut self, template: &Template) -> Result<Tuple>;
    /// Returns the state in the last checkpoint, if this process has been restarted and has one.
    fn restore_state(&self) -> Result<Option<Tuple>>;
    /// Saves the result of `get_state` if a checkpoint is due.
    fn checkpoint_if_due(&mut self, get_state: impl FnOnce() -> Result<Tuple>) -> Result<()>;
}

impl Exchange for Process {
    fn put_many(&mut self, tuples: Vec<Tuple>) -> Result<()> {
        Ok(Process::put_many(self, tuples)?)
    }

    fn take(&mut self, template: &Template) -> Result<Tuple> {
        Ok(Process::take(self, template)?)
    }

    fn take_each(&mut self, templates: &[Template]) -> Result<Vec<Tuple>> {
        Ok(Process::take_each(self, templates)?)
    }

    fn start_exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<()> {
        Ok(Process::start_exchange(self, tuples, templates)?)
    }

    fn wait_exchange(&mut self) -> Result<Vec<Tuple>> {
        Ok(Process::wait_exchange(self)?)
    }

    fn read(&mut self, template: &Template) -> Result<Tuple> {
        Ok(Process::read(self, template)?)
    }

    fn restore_state(&self) -> Result<Option<Tuple>> {
        let checkpoint = self.restored_checkpoint().map(Bytes::copy_from_slice);
        Ok(checkpoint.as_ref().map(Tuple::decode).transpose()?)
    }

    fn checkpoint_if_due(&mut self, get_state: impl FnOnce() -> Result<Tuple>) -> Result<()> {
        if self.is_checkpoint_due() {
            self.checkpoint(get_state()?.encode())?;
        }
        Ok(())
    }
}

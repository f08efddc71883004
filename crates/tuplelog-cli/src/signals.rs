//! SIGINT and SIGTERM, for commands that must act before they exit.

use std::io;
use std::process::ExitCode;

use rustix::process::Signal;
use tokio::signal::unix::{self, SignalKind};

/// Catches both signals from its creation until the process exits.
pub struct StopSignals {
    interrupt: unix::Signal,
    terminate: unix::Signal,
    deferred_signal: Option<Signal>,
}

impl StopSignals {
    pub fn install() -> io::Result<Self> {
        Ok(Self {
            interrupt: unix::signal(SignalKind::interrupt())?,
            terminate: unix::signal(SignalKind::terminate())?,
            deferred_signal: None,
        })
    }

    /// Runs `task`, and keeps a signal for the next [`Self::receive_signal`]. A second signal
    /// abandons `task`, and is returned as the error.
    pub async fn defer_first_signal<T>(
        &mut self,
        task: impl Future<Output = T>,
    ) -> Result<T, Signal> {
        tokio::pin!(task);
        let first_signal = tokio::select! {
            output = &mut task => return Ok(output),
            signal = self.receive_signal() => signal,
        };
        let output = tokio::select! {
            output = task => output,
            signal = self.receive_signal() => return Err(signal),
        };
        self.deferred_signal = Some(first_signal);
        Ok(output)
    }

    pub async fn receive_signal(&mut self) -> Signal {
        if let Some(signal) = self.deferred_signal.take() {
            return signal;
        }
        tokio::select! {
            _ = self.interrupt.recv() => Signal::INT,
            _ = self.terminate.recv() => Signal::TERM,
        }
    }
}

/// Returns whether `error` is that of a write to a pipe without a reader.
pub fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe)
}

/// Returns the status that a shell reports for a command that `signal` ended.
pub fn get_exit_code(signal: Signal) -> ExitCode {
    ExitCode::from(128 + signal.as_raw() as u8)
}

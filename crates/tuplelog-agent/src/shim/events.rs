//! What the main thread of a shim waits for: its agent, its streams, its descendants and their output.

use std::collections::VecDeque;
use std::io::{self, PipeReader, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{self, Pid, WaitOptions};
use tuplelog_protocol::job::ExitCause;
use tuplelog_protocol::timing::POLLING;
use tuplelog_transport::STOP_SIGNALS;

use super::ShimSignal;
use super::relay::{OutputLocation, Relay, RelayEnd};
use crate::directory::WorkerMetadata;
use crate::process::convert_wait_status;

const MAX_FLUSH_COUNT: usize = 16;

pub(super) enum Event {
    /// The descriptor of the stream server is readable.
    Request,
    Signal(ShimSignal),
    Exited(ExitCause),
    /// The agent that started the shim has died.
    Orphaned,
    /// The descriptor of the agent monitor is readable.
    Monitor,
    /// The shim has received one of the [`STOP_SIGNALS`].
    StopSignal,
    /// The oldest flush of the output is complete.
    Flushed,
    /// A write of the output has failed, and `output_error` says why.
    OutputBlocked,
    /// No descendant is left, and the output is written.
    Drained,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RelayState {
    /// No thread runs it. One starts when there is output, or when no descendant is left.
    Idle,
    /// A thread must start.
    Due,
    Running,
}

pub(super) struct EventSource {
    sigchld: SignalFd,
    stop_signals: SignalFd,
    /// Present from the start of the worker until it is reaped, when its id may be reused.
    pub worker_pid: Option<Pid>,
    pub has_descendants: bool,
    /// Present until [`Event::Orphaned`]. The parent death signal must be `SIGCHLD`.
    pub agent_pid: Option<Pid>,
    output: PipeReader,
    /// The thread of the relay writes its [`RelayEnd`] to the socket. It flushes for each byte that it reads there,
    /// and stops at its end of file.
    relay: Arc<Mutex<(Relay, UnixStream)>>,
    relay_socket: UnixStream,
    relay_state: RelayState,
    /// The flushes that the relay has been asked for, and has not completed.
    flush_count: usize,
    /// Whether [`Event::Flushed`] is due for a flush that had nothing to write.
    has_empty_flush: bool,
    /// Since when each write of the output has failed, and the last error.
    pub output_error: Option<(Instant, String)>,
    has_stop_signal: bool,
    /// Shared with the relay.
    output_location: Arc<OnceLock<OutputLocation>>,
    /// Whether that has been set since the last thread of the relay started.
    is_release_due: bool,
    /// The signals that arrived during the start of the worker.
    pub early_signals: VecDeque<ShimSignal>,
}

impl EventSource {
    /// Every signal must be blocked.
    pub fn new(relay: Relay, output_location: Arc<OnceLock<OutputLocation>>) -> io::Result<Self> {
        let flags = SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK;
        let (relay_socket, thread_socket) = UnixStream::pair()?;
        Ok(Self {
            sigchld: SignalFd::with_flags(&Signal::SIGCHLD.into(), flags)?,
            stop_signals: SignalFd::with_flags(&SigSet::from_iter(STOP_SIGNALS), flags)?,
            worker_pid: None,
            has_descendants: true,
            agent_pid: None,
            output: relay.pipe.try_clone()?,
            relay_state: RelayState::Idle,
            flush_count: 0,
            has_empty_flush: false,
            output_error: None,
            has_stop_signal: false,
            output_location,
            is_release_due: false,
            early_signals: VecDeque::new(),
            relay: Arc::new(Mutex::new((relay, thread_socket))),
            relay_socket,
        })
    }

    /// Appends `text` to the output. It may hang on the file system.
    pub fn append_output(&self, text: &str) {
        self.relay.lock().0.append_bytes(text.as_bytes());
    }

    /// Makes the relay write what it has withheld to the file in `metadata`, unless it already has a file.
    pub fn release_output(&mut self, metadata: &WorkerMetadata) {
        // The output of what such a machine runs goes to the launch command, and so to the first machine.
        if metadata.is_further_machine() {
            return;
        }
        self.output_location.get_or_init(|| {
            self.is_release_due = true;
            OutputLocation::new(metadata)
        });
    }

    /// Asks the relay for the next flush, if `count` of them are due. [`Event::Flushed`] follows.
    pub fn request_flush(&mut self, count: usize) {
        // Each checkpoint needs a flush, and one without output needs no thread.
        if count > 0
            && self.flush_count == 0
            && self.relay_state == RelayState::Idle
            && self.relay.lock().0.is_output_written()
        {
            self.has_empty_flush = true;
            return;
        }
        // A full socket would block the main thread.
        while self.flush_count < count.min(MAX_FLUSH_COUNT) {
            self.flush_count += 1;
            let _ = self.relay_socket.write_all(&[0]);
        }
    }

    /// Returns whether the shim has ever received one of the [`STOP_SIGNALS`].
    pub fn has_stop_signal(&mut self) -> bool {
        while let Ok(Some(_)) = self.stop_signals.read_signal() {
            self.has_stop_signal = true;
        }
        self.has_stop_signal
    }

    /// Returns `None` once `timeout` has passed.
    pub fn wait_for_event(
        &mut self,
        timeout: Duration,
        server: Option<BorrowedFd<'_>>,
        monitor: Option<BorrowedFd<'_>>,
    ) -> Option<Event> {
        let (start_time, fifo) = (Instant::now(), io::stdin());
        if std::mem::take(&mut self.has_empty_flush) {
            return Some(Event::Flushed);
        }
        if let Some(signal) = self.early_signals.pop_front() {
            return Some(Event::Signal(signal));
        }
        loop {
            if let Some(cause) = self.reap_descendants() {
                return Some(Event::Exited(cause));
            }
            if self.agent_pid.take_if(|pid| process::getppid() != Some(*pid)).is_some() {
                return Some(Event::Orphaned);
            }
            let mut remaining = timeout.checked_sub(start_time.elapsed())?;
            if !self.start_relay_if_due() {
                remaining = remaining.min(POLLING.local_interval);
            }
            let relay_descriptor = match self.relay_state {
                RelayState::Idle => self.output.as_fd(),
                RelayState::Due | RelayState::Running => self.relay_socket.as_fd(),
            };
            let sigchld = self.sigchld.as_fd();
            let [has_signal, has_relay_event, has_request, has_monitor_event, has_stop, _] =
                wait_until_readable(
                    [
                        fifo.as_fd(),
                        relay_descriptor,
                        server.unwrap_or(sigchld),
                        monitor.unwrap_or(sigchld),
                        self.stop_signals.as_fd(),
                        sigchld,
                    ],
                    remaining,
                );
            if has_signal {
                return Some(Event::Signal(ShimSignal::receive()));
            }
            if has_stop && self.has_stop_signal() {
                return Some(Event::StopSignal);
            }
            let mut byte = [0];
            if has_relay_event && self.relay_state == RelayState::Idle {
                self.relay_state = RelayState::Due;
            } else if has_relay_event && self.relay_socket.read_exact(&mut byte).is_ok() {
                self.relay_state = RelayState::Idle;
                let error_time = self.output_error.take().map(|(time, _)| time);
                if byte == [RelayEnd::Stopped as u8] {
                    return Some(Event::Drained);
                } else if byte == [RelayEnd::Flushed as u8] {
                    // The next thread starts the writeback.
                    (self.flush_count, self.relay_state) = (self.flush_count - 1, RelayState::Due);
                    return Some(Event::Flushed);
                } else if byte == [RelayEnd::Blocked as u8] {
                    let message = self.relay.lock().0.describe_error().unwrap_or_default();
                    self.output_error = Some((error_time.unwrap_or_else(Instant::now), message));
                    self.relay_state = RelayState::Due;
                    return Some(Event::OutputBlocked);
                }
            }
            if has_monitor_event && monitor.is_some() {
                return Some(Event::Monitor);
            }
            if has_request && server.is_some() {
                return Some(Event::Request);
            }
        }
    }

    /// Returns false if that has to be tried again.
    fn start_relay_if_due(&mut self) -> bool {
        if self.relay_state == RelayState::Idle
            && (std::mem::take(&mut self.is_release_due)
                || self.flush_count > 0
                || !self.has_descendants)
        {
            self.relay_state = RelayState::Due;
        }
        if self.relay_state == RelayState::Due {
            let relay = self.relay.clone();
            let copy_output = move || {
                let (relay, socket) = &mut *relay.lock();
                let end = relay.copy_output(socket).unwrap_or(RelayEnd::Idle);
                socket.write_all(&[end as u8])
            };
            if thread::Builder::new().spawn(copy_output).is_ok() {
                self.relay_state = RelayState::Running;
            }
        }
        self.relay_state != RelayState::Due
    }

    /// Reaps the children that have exited, up to the worker, whose exit it returns.
    fn reap_descendants(&mut self) -> Option<ExitCause> {
        let _ = self.sigchld.read_signal();
        while self.has_descendants {
            let Ok(child) = process::wait(WaitOptions::NOHANG) else {
                self.has_descendants = false;
                let _ = self.relay_socket.shutdown(Shutdown::Write);
                break;
            };
            let (pid, status) = child?;
            if self.worker_pid.take_if(|worker_pid| *worker_pid == pid).is_some() {
                return Some(convert_wait_status(status));
            }
        }
        None
    }
}

/// Returns which of `descriptors` are readable or closed, which may be none after `timeout`. They
/// are checked in order.
pub(super) fn wait_until_readable<const COUNT: usize>(
    descriptors: [BorrowedFd<'_>; COUNT],
    timeout: Duration,
) -> [bool; COUNT] {
    let mut descriptors =
        descriptors.map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
    // A timeout that does not fit is none.
    let timeout = Timespec::try_from(timeout).ok();
    let _ = rustix::io::retry_on_intr(|| poll(&mut descriptors, timeout.as_ref()));
    descriptors.map(|descriptor| !descriptor.revents().is_empty())
}

#[cfg(test)]
mod tests {
    use super::super::relay::OutputTail;
    use super::*;

    #[test]
    fn flush_needs_the_thread_of_the_relay_only_if_there_is_output() {
        let directory = tempfile::tempdir().unwrap();
        let metadata =
            WorkerMetadata { output_path: directory.path().join("output"), ..Default::default() };
        let location = Arc::new(OnceLock::from(OutputLocation::new(&metadata)));
        let relay = Relay::open(location.clone(), OutputTail::default()).unwrap();
        let mut writer = relay.writer.try_clone().unwrap();
        let mut events = EventSource::new(relay, location).unwrap();

        events.request_flush(1);
        assert_eq!(events.flush_count, 0);
        assert!(matches!(events.wait_for_event(Duration::ZERO, None, None), Some(Event::Flushed)));
        assert!(events.relay_state == RelayState::Idle);

        writer.write_all(b"line\n").unwrap();
        events.request_flush(1);
        assert_eq!((events.flush_count, events.has_empty_flush), (1, false));
    }
}

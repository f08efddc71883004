//! Copies the output of a worker from a pipe to its file, and drops what cannot be written.

use std::fs::{self, File};
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::Advice;

use super::withheld::WithheldOutput;
use crate::output::{TAIL_BYTES, decode_tail};

/// The default capacity of a pipe.
const BUFFER_BYTES: usize = 64 << 10;
/// How long output stays in the page cache, where no other client of a shared file system sees it.
const WRITEBACK_DELAY: Duration = Duration::from_secs(1);
/// How often a standby that writes nothing is checked for its promotion.
const PROMOTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The end of the output, which is kept in memory for the exit report.
#[derive(Clone, Default)]
pub(super) struct OutputTail(Arc<Mutex<Vec<u8>>>);

impl OutputTail {
    fn append_bytes(&self, bytes: &[u8]) {
        let mut tail = self.0.lock();
        tail.extend_from_slice(&bytes[bytes.len().saturating_sub(TAIL_BYTES)..]);
        let excess = tail.len().saturating_sub(TAIL_BYTES);
        tail.drain(..excess);
    }

    pub fn get_text(&self) -> String {
        decode_tail(&self.0.lock())
    }
}

/// The thread that copies the output.
pub(super) struct Relay {
    thread: JoinHandle<io::Result<()>>,
    /// Closing it stops the thread. The output pipe may never close: a worker can pass it to a
    /// process that is not its descendant, such as an SSH control master.
    stop_pipe: PipeWriter,
}

impl Relay {
    /// Opens the file at `path`, and returns the pipe that leads to it. A full disk is no error:
    /// every machine may share it, and the job must continue. A standby has no file while
    /// `standby_path` exists.
    pub fn start(
        path: &Path,
        standby_path: Option<PathBuf>,
        tail: OutputTail,
    ) -> io::Result<(Self, PipeWriter)> {
        let withheld = standby_path.map(WithheldOutput::new);
        let mut output = OutputFile { path: path.to_owned(), file: None, loss: None, withheld };
        if output.withheld.is_none()
            && let Err(error) = output.open_file()
            && !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        {
            return Err(error);
        }
        let ((reader, writer), (stop_reader, stop_pipe)) = (io::pipe()?, io::pipe()?);
        let copy = move || copy_output(&reader, &stop_reader, output, &tail);
        Ok((Self { thread: thread::Builder::new().spawn(copy)?, stop_pipe }, writer))
    }

    /// Returns once everything that is in the pipe has been copied.
    pub fn drain_output(self) {
        drop(self.stop_pipe);
        let _ = self.thread.join();
    }
}

fn copy_output(
    mut pipe: &PipeReader,
    stop_pipe: &PipeReader,
    mut output: OutputFile,
    tail: &OutputTail,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    let mut dirty_since: Option<Instant> = None;
    loop {
        if dirty_since.take_if(|time| time.elapsed() >= WRITEBACK_DELAY).is_some() {
            output.start_writeback();
        }
        let timeout = dirty_since.map(|time| WRITEBACK_DELAY.saturating_sub(time.elapsed()));
        let timeout = output.withheld.as_ref().map(|_| PROMOTION_CHECK_INTERVAL).or(timeout);
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        // `poll` checks them in this order, so it cannot miss output that precedes the stop.
        let mut descriptors = [stop_pipe, pipe].map(|pipe| PollFd::new(pipe, PollFlags::IN));
        rustix::io::retry_on_intr(|| rustix::event::poll(&mut descriptors, timeout.as_ref()))?;
        let [stop_events, output_events] = descriptors.map(|descriptor| descriptor.revents());
        if let Some(withheld) = output.withheld.take_if(|withheld| withheld.is_promoted()) {
            // The file shows the restart even if it stays empty. A write reports the error.
            let _ = output.open_file();
            output.append_bytes(&withheld.into_bytes());
            dirty_since.get_or_insert_with(Instant::now);
        }
        if output_events.contains(PollFlags::IN) {
            let length = pipe.read(&mut buffer)?;
            tail.append_bytes(&buffer[..length]);
            output.append_bytes(&buffer[..length]);
            dirty_since.get_or_insert_with(Instant::now);
        } else if !(stop_events | output_events).is_empty() {
            return output.report_loss();
        }
    }
}

struct OutputFile {
    path: PathBuf,
    file: Option<File>,
    /// The number of bytes that were dropped since the last successful write, and the cause.
    loss: Option<(usize, io::Error)>,
    withheld: Option<WithheldOutput>,
}

impl OutputFile {
    fn open_file(&mut self) -> io::Result<&File> {
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                self.path.parent().map(fs::create_dir_all).transpose()?;
                File::options().create(true).append(true).open(&self.path)?
            }
        };
        Ok(self.file.insert(file))
    }

    fn append_bytes(&mut self, mut bytes: &[u8]) {
        if let Some(withheld) = &mut self.withheld {
            return withheld.append_bytes(bytes);
        }
        while !bytes.is_empty() {
            match self.report_loss().and_then(|()| self.open_file()?.write(bytes)) {
                Ok(length) => bytes = &bytes[length..],
                Err(error) => {
                    let dropped_bytes = self.loss.take().map_or(0, |(count, _)| count);
                    self.loss = Some((dropped_bytes + bytes.len(), error));
                    return;
                }
            }
        }
    }

    /// Marks the gap that dropped output has left.
    fn report_loss(&mut self) -> io::Result<()> {
        if let Some((dropped_bytes, error)) = &self.loss {
            let line = format!("\ntuplelog: dropped {dropped_bytes} bytes of output: {error}\n");
            self.open_file()?.write_all(line.as_bytes())?;
            self.loss = None;
        }
        Ok(())
    }

    /// `POSIX_FADV_DONTNEED` starts to write the dirty pages, and does not wait for them.
    fn start_writeback(&self) {
        if let Some(file) = &self.file {
            let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
        }
    }
}

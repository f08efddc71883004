//! Copies the output of a worker from a pipe to its file, and drops what cannot be written.

use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::Advice;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_transport::create_directory_for_user;

use super::events::wait_until_readable;
use super::withheld::WithheldOutput;
use crate::directory::WorkerMetadata;
use crate::output::{TAIL_BYTES, decode_tail, find_moved_default_directory, open_output_file};

/// The default capacity of a pipe.
const BUFFER_BYTES: usize = 64 << 10;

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

/// Where the output of a worker goes.
pub(super) struct OutputLocation {
    path: PathBuf,
    space: String,
    cluster_path: PathBuf,
    /// Who has chosen the directory. `None` for a default one.
    user_id: Option<u32>,
}

impl OutputLocation {
    pub fn new(metadata: &WorkerMetadata) -> Self {
        let cluster_path = metadata.get_variable(environment::CLUSTER).unwrap_or_default().into();
        let user_id =
            metadata.get_variable(environment::OUTPUT_USER_ID).and_then(|id| id.parse().ok());
        Self {
            path: metadata.output_path.clone(),
            space: metadata.space.clone(),
            cluster_path,
            user_id,
        }
    }

    /// `run` has checked the directory only on its own machine.
    fn open_file(&self) -> io::Result<File> {
        let path = self.resolve_path();
        if let Some((directory, user_id)) = path.parent().zip(self.user_id) {
            create_directory_for_user(directory, user_id)?;
        }
        open_output_file(&path)
    }

    /// The original of a restored cluster directory may be gone, or belong to a cluster that still runs. This may
    /// hang on the file system.
    pub fn resolve_path(&self) -> PathBuf {
        let find_moved_path = || {
            let directory =
                find_moved_default_directory(&self.cluster_path, &self.space, self.path.parent()?)?;
            Some(directory.join(self.path.file_name()?))
        };
        find_moved_path().unwrap_or_else(|| self.path.clone())
    }
}

/// Why [`Relay::copy_output`] has returned.
#[derive(Clone, Copy)]
pub(super) enum RelayEnd {
    Idle,
    Stopped,
}

/// The way from the pipe of a worker to its file.
pub(super) struct Relay {
    pub pipe: PipeReader,
    /// Keeps `pipe` from reaching its end. That says nothing: a worker can close it early, or pass it
    /// to a process that is not its descendant, such as an SSH control master.
    pub writer: PipeWriter,
    output: OutputFile,
    tail: OutputTail,
}

impl Relay {
    /// Opens the output file, and creates the pipe that leads to it. A full disk is no error: every
    /// machine may share it, and the job must continue. Without a `location`, the output is
    /// withheld until that has been set.
    pub fn open(location: Arc<OnceLock<OutputLocation>>, tail: OutputTail) -> io::Result<Self> {
        let withheld = location.get().is_none().then(WithheldOutput::default);
        let mut output = OutputFile { location, file: None, loss: None, withheld };
        if output.withheld.is_none()
            && let Err(error) = output.open_file()
            && !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        {
            return Err(error);
        }
        let (pipe, writer) = io::pipe()?;
        Ok(Self { pipe, writer, output, tail })
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.tail.append_bytes(bytes);
        self.output.append_bytes(bytes);
    }

    /// Returns once `stop` is readable and the pipe is empty, or when the output so far has reached
    /// the file system.
    pub fn copy_output(&mut self, stop: impl AsFd) -> io::Result<RelayEnd> {
        let mut buffer = vec![0; BUFFER_BYTES];
        let start_time = Instant::now();
        loop {
            self.output.release_withheld_bytes();
            let Some(timeout) =
                SUPERVISION.output_writeback_delay.checked_sub(start_time.elapsed())
            else {
                self.output.start_writeback();
                return Ok(RelayEnd::Idle);
            };
            // In this order, it cannot miss output that precedes the stop.
            let [is_stopped, has_output] =
                wait_until_readable([stop.as_fd(), self.pipe.as_fd()], timeout);
            if has_output {
                let length = self.pipe.read(&mut buffer)?;
                self.append_bytes(&buffer[..length]);
            }
            if is_stopped && !has_output {
                self.output.release_withheld_bytes();
                let _ = self.output.report_loss();
                return Ok(RelayEnd::Stopped);
            }
        }
    }
}

struct OutputFile {
    location: Arc<OnceLock<OutputLocation>>,
    file: Option<File>,
    /// The number of bytes that were dropped since the last successful write, and the cause.
    loss: Option<(usize, io::Error)>,
    withheld: Option<WithheldOutput>,
}

impl OutputFile {
    fn open_file(&mut self) -> io::Result<&File> {
        let file = match self.file.take() {
            Some(file) => file,
            None => self.location.get().expect("the output is not withheld").open_file()?,
        };
        Ok(self.file.insert(file))
    }

    fn release_withheld_bytes(&mut self) {
        if let Some(withheld) = self.withheld.take_if(|_| self.location.get().is_some()) {
            // The file shows the restart even if it stays empty. A write reports the error.
            let _ = self.open_file();
            self.append_bytes(&withheld.into_bytes());
        }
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

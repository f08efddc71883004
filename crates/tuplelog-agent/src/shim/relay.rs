//! Copies the output of a worker from a pipe to its file, and keeps what cannot be written yet.

use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::Advice;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::{POLLING, SUPERVISION};
use tuplelog_transport::create_directory_for_user;

use super::events::wait_until_readable;
use super::withheld::WithheldOutput;
use crate::directory::WorkerMetadata;
use crate::output::{
    TAIL_BYTES, decode_tail, find_moved_default_directory, is_beside_own_cluster,
    move_default_directory, open_output_file,
};

/// The default capacity of a pipe.
const BUFFER_BYTES: usize = 64 << 10;
/// Beyond this, the pipe is not read, so the worker waits for the file as it would without the relay.
const MAX_UNWRITTEN_BYTES: usize = 4 << 20;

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
        let open_path = |path: &Path| {
            if let Some((directory, user_id)) = path.parent().zip(self.user_id) {
                create_directory_for_user(directory, user_id)?;
            }
            open_output_file(path)
        };
        // The cluster may have been restored on a site that lacks the directory of its original.
        let open_moved_path = || {
            let stored = self.path.parent().filter(|stored| {
                self.user_id.is_none()
                    && !stored.exists()
                    && is_beside_own_cluster(&self.cluster_path, stored).is_none()
            })?;
            let directory = move_default_directory(&self.cluster_path, &self.space, stored)?;
            open_path(&directory.join(self.path.file_name()?)).ok()
        };
        open_path(&self.resolve_path()).or_else(|error| open_moved_path().ok_or(error))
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
    /// The output from before the oldest request for a flush is in the file.
    Flushed,
    /// The last write has failed, and has to be repeated.
    Blocked,
}

/// The way from the pipe of a worker to its file.
pub(super) struct Relay {
    pub pipe: PipeReader,
    /// Keeps `pipe` from reaching its end. That says nothing: a worker can close it early, or pass it
    /// to a process that is not its descendant, such as an SSH control master.
    pub writer: PipeWriter,
    output: OutputFile,
    tail: OutputTail,
    /// During a flush, the bytes of `pipe` that precede it.
    unflushed_bytes: Option<usize>,
}

impl Relay {
    /// Opens the output file, and creates the pipe that leads to it. A full disk is no error: every
    /// machine may share it, and it may be freed. Without a `location`, the output is
    /// withheld until that has been set.
    pub fn open(location: Arc<OnceLock<OutputLocation>>, tail: OutputTail) -> io::Result<Self> {
        let withheld = location.get().is_none().then(WithheldOutput::default);
        let mut output =
            OutputFile { location, file: None, unwritten: Vec::new(), error: None, withheld };
        if output.withheld.is_none()
            && let Err(error) = output.open_file()
            && !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        {
            return Err(error);
        }
        let (pipe, writer) = io::pipe()?;
        Ok(Self { pipe, writer, output, tail, unflushed_bytes: None })
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.tail.append_bytes(bytes);
        self.output.append_bytes(bytes);
    }

    /// Returns whether all output so far is in the file. It touches no file system.
    pub fn is_output_written(&self) -> bool {
        self.output.unwritten.is_empty()
            && self.output.withheld.is_none()
            && rustix::io::ioctl_fionread(&self.pipe) == Ok(0)
    }

    /// Returns why the last write has failed, if it has.
    pub fn describe_error(&self) -> Option<String> {
        let (error, location) = self.output.error.as_ref().zip(self.output.location.get())?;
        Some(format!("cannot write the output file {:?}: {error}", location.path))
    }

    /// Each byte of `control` asks for a flush. Returns after a flush, once `control` has ended and the pipe is
    /// empty, or when the output so far has reached the file system.
    pub fn copy_output(&mut self, mut control: &UnixStream) -> io::Result<RelayEnd> {
        let mut buffer = vec![0; BUFFER_BYTES];
        let start_time = Instant::now();
        loop {
            self.output.release_withheld_bytes();
            self.output.write_unwritten_bytes();
            let is_blocked = self.output.error.is_some();
            if self.unflushed_bytes.take_if(|bytes| *bytes == 0 && !is_blocked).is_some() {
                return Ok(RelayEnd::Flushed);
            }
            let Some(timeout) =
                SUPERVISION.output_writeback_delay.checked_sub(start_time.elapsed())
            else {
                self.output.start_writeback();
                return Ok(if is_blocked { RelayEnd::Blocked } else { RelayEnd::Idle });
            };
            if self.output.unwritten.len() >= MAX_UNWRITTEN_BYTES {
                break;
            }
            let is_flushing = self.unflushed_bytes.is_some();
            let request = if is_flushing { self.pipe.as_fd() } else { control.as_fd() };
            // In this order, it cannot miss output that precedes the stop.
            let [has_request, has_output] =
                wait_until_readable([request, self.pipe.as_fd()], timeout);
            if has_output {
                let length = self.pipe.read(&mut buffer)?;
                self.append_bytes(&buffer[..length]);
                self.unflushed_bytes =
                    self.unflushed_bytes.map(|bytes| bytes.saturating_sub(length));
            }
            if !has_request || is_flushing {
                continue;
            }
            if control.read(&mut [0])? > 0 {
                self.unflushed_bytes = Some(rustix::io::ioctl_fionread(&self.pipe)? as usize);
            } else if !has_output {
                self.output.release_withheld_bytes();
                if self.output.error.is_none() {
                    return Ok(RelayEnd::Stopped);
                }
                break;
            }
        }
        thread::sleep(POLLING.retry_interval);
        Ok(RelayEnd::Blocked)
    }
}

struct OutputFile {
    location: Arc<OnceLock<OutputLocation>>,
    file: Option<File>,
    unwritten: Vec<u8>,
    /// Present while `unwritten` is not empty.
    error: Option<io::Error>,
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

    fn append_bytes(&mut self, bytes: &[u8]) {
        if let Some(withheld) = &mut self.withheld {
            return withheld.append_bytes(bytes);
        }
        self.unwritten.extend_from_slice(bytes);
        self.write_unwritten_bytes();
    }

    fn write_unwritten_bytes(&mut self) {
        let mut bytes = std::mem::take(&mut self.unwritten);
        self.error = None;
        while !bytes.is_empty() && self.error.is_none() {
            match self.open_file().and_then(|mut file| file.write(&bytes)) {
                Ok(length) => drop(bytes.drain(..length)),
                Err(error) => self.error = Some(error),
            }
        }
        self.unwritten = bytes;
    }

    /// `POSIX_FADV_DONTNEED` starts to write the dirty pages, and does not wait for them.
    fn start_writeback(&self) {
        if let Some(file) = &self.file {
            let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
        }
    }
}

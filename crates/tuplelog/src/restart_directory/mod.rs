//! Checkpoints that are a directory tree.
//!
//! A small tree is an ordinary checkpoint in memory. A larger one is *streamed*: it goes from a file to the
//! servers, and from them into the restored files, a chunk at a time (R45).

mod capture;
mod extraction;
mod index;
mod links;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, BufRead, Read};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use bytes::{Buf, Bytes};
use tokio::sync::{mpsc, watch};
use tuplelog_protocol::ids::Digest;
use tuplelog_session::{CheckpointData, Durability, Session};
use tuplelog_transport::{ChunkRecycler, create_chunk};

use self::capture::Capture;
pub use self::capture::{ChangeTime, WriteVersion, read_write_version};
use self::extraction::StagedTree;
pub use self::extraction::remove_tree;
pub(crate) use self::index::MAGIC;
pub(crate) use self::links::LinkTargets;
use crate::host_program::run_blocking;
use crate::limits::CHUNK_BYTES;
use crate::restart_file::{PredecessorWait, describe_error, displace_foreign_path};
use crate::{AsyncProcess, Result};

/// The longest tree that is kept in memory, where a worker has up to three.
pub const MAX_MEMORY_BYTES: u64 = 64 << 20;
/// The downloaded chunks that may wait for their consumer.
const QUEUED_CHUNK_COUNT: usize = 4;

/// A copy of a tree, which is no checkpoint yet.
pub struct PreparedCheckpoint(CheckpointData);

impl AsyncProcess {
    pub(crate) async fn run_directory_checkpoint(
        &mut self,
        path: PathBuf,
        durability: Durability,
    ) -> Result<()> {
        self.claim_checkpoint_path(&path).await?;
        let data = self.capture_directory(path, durability, None).await?;
        self.run_checkpoint(data, durability).await
    }

    /// The half of [`Self::checkpoint_directory`] that can be refused. No call may precede the other half.
    ///
    /// A running model has declared its files complete at `marked_at`. Any newer entry is refused, because the
    /// model may have begun its next set.
    #[doc(hidden)]
    pub async fn prepare_directory_checkpoint(
        &mut self,
        path: PathBuf,
        marked_at: Option<ChangeTime>,
    ) -> Result<PreparedCheckpoint> {
        self.claim_checkpoint_path(&path).await?;
        self.capture_directory(path, Durability::Eventual, marked_at).await.map(PreparedCheckpoint)
    }

    /// The other half. With `is_final` it is that of [`Self::suspend_directory`].
    #[doc(hidden)]
    pub async fn save_prepared_checkpoint(
        &mut self,
        PreparedCheckpoint(data): PreparedCheckpoint,
        is_final: bool,
    ) -> Result<()> {
        if !is_final {
            return self.run_checkpoint(data, Durability::Eventual).await;
        }
        self.run_checkpoint(data, Durability::Final).await?;
        self.confirm_restores()
    }

    /// The other half, for a part that is not due. Only a `finish` stores it, unless another follows.
    #[doc(hidden)]
    pub async fn keep_prepared_checkpoint(
        &mut self,
        PreparedCheckpoint(data): PreparedCheckpoint,
    ) -> Result<()> {
        self.run_checkpoint(data, Durability::AtFinish).await
    }

    async fn capture_directory(
        &mut self,
        path: PathBuf,
        durability: Durability,
        marked_at: Option<ChangeTime>,
    ) -> Result<CheckpointData> {
        let scanned_path = path.clone();
        let describe = move |cause| describe_error("read restart directory", &path, &cause);
        let mut targets = self.lock_restart_files()?.link_targets.clone();
        targets.is_model_running = marked_at.is_some();
        let start_capture =
            move || Ok((Capture::start(&scanned_path)?.check_links(&mut targets)?, targets));
        let (capture, targets) = self.run_file_operation(start_capture).await.map_err(&describe)?;
        self.lock_restart_files()?.link_targets = targets;
        marked_at.map_or(Ok(()), |time| capture.check_not_newer(time)).map_err(&describe)?;
        let length = capture.get_length();
        if length <= MAX_MEMORY_BYTES {
            let data =
                self.run_file_operation(move || capture.read_range(0, length as usize)).await;
            return Ok(data.map_err(describe)?.into());
        }
        // Only then has the upload ended when the program gets the directory back.
        let is_awaited = durability != Durability::Eventual
            && self.stream_count() == 1
            && self
                .inspect_session(|session| !session.is_replaying() && !session.needs_promotion());
        if is_awaited {
            return self.create_streamed_checkpoint(length, move |offset, length| {
                capture.read_range(offset, length).map_err(|cause| describe(cause).to_string())
            });
        }
        let snapshot = self.create_snapshot(capture).await?.map_err(&describe)?;
        self.create_streamed_checkpoint(length, move |offset, length| {
            create_chunk(length, |chunk| read_snapshot(&snapshot, chunk, offset))
                .map_err(|cause| describe(cause).to_string())
        })
    }

    /// Copies the tree into a file without a name. That is on the file system of the tree, which may share
    /// the blocks, whereas `TMPDIR` is often small or in memory.
    async fn create_snapshot(&self, capture: Capture) -> Result<io::Result<File>> {
        let (sender, mut progress) = watch::channel(());
        let copy_to_snapshot = move || {
            let parent = capture.root.parent().unwrap_or(&capture.root);
            let snapshot = tempfile::tempfile_in(parent).map_err(|cause| {
                io::Error::other(format!("cannot create its snapshot in {parent:?}: {cause}"))
            })?;
            capture.copy_to_file(&snapshot, || sender.send(()).map_err(io::Error::other))?;
            Ok(snapshot)
        };
        let record_progress = async {
            while progress.changed().await.is_ok() {
                self.record_activity()?;
            }
            Ok(())
        };
        let (snapshot, result) = tokio::join!(run_blocking(copy_to_snapshot), record_progress);
        result.map(|()| snapshot)
    }

    pub(crate) async fn run_directory_restore(&mut self, path: &Path) -> Result<bool> {
        self.check_locks_cover_machines(path)?;
        let is_restored = self.restore_saved_directory(path).await?;
        self.check_initial_state(path).await.map(|()| is_restored)
    }

    /// Like [`Self::restore_directory`], for a caller that keeps the initial state and other incarnations apart itself.
    #[doc(hidden)]
    pub async fn restore_saved_directory(&mut self, path: &Path) -> Result<bool> {
        self.check_no_exchange()?;
        let describe = |cause| describe_error("restore directory", path, &cause);
        let refuse = |message| Err(describe(io::Error::other(message)));
        if self.has_saved_checkpoint {
            return refuse("this handle has saved a newer checkpoint; restore before that");
        }
        if self.restored_checkpoint().is_some_and(|data| !is_tree(data)) {
            return refuse("the checkpoint was not saved by `checkpoint_directory`");
        }
        if is_working_directory_in(path) {
            return refuse("a restore replaces it, so it must not contain the working directory");
        }
        if path.metadata().is_ok_and(|metadata| !metadata.is_dir()) {
            return refuse("it is not a directory");
        }
        self.check_writable(path)?;
        PredecessorWait::new(self, path).run().await?;
        if self.restored_checkpoint().is_none() {
            return self.lock_restart_files()?.claim_restore_path(path).map(|()| false);
        }
        let destination = self.lock_restart_files()?.claim_destination(path).map_err(describe)?;
        // A successor may have finished, and released its claim, while this incarnation was paused.
        if destination.try_exists().map_err(describe)? {
            self.confirm_incarnation().await?;
        }
        let tree = self.extract_restored_tree(destination.clone()).await?.map_err(describe)?;
        let mut targets = self.lock_restart_files()?.link_targets.clone();
        let check_links = move || tree.check_links(&mut targets).map(|()| (tree, targets));
        let (tree, targets) = self.run_file_operation(check_links).await.map_err(describe)?;
        self.lock_restart_files()?.link_targets = targets;
        if !self.lock_restart_files()?.is_owner().map_err(describe)? {
            let staged_path = tree.path().to_owned();
            (self
                .run_file_operation(move || displace_foreign_path(&destination, &staged_path))
                .await)
                .map_err(describe)?;
        }
        self.lock_restart_files()?.record_restore(tree.path()).map_err(describe)?;
        self.run_file_operation(|| tree.replace_destination()).await.map_err(describe)?;
        Ok(true)
    }

    /// Creates the absolute `path` from the restored checkpoint, without a claim.
    #[doc(hidden)]
    pub async fn export_restored_directory(&self, path: &Path) -> Result<()> {
        let tree = self.extract_restored_tree(path.to_owned()).await?;
        (tree.and_then(StagedTree::create_destination))
            .map_err(|cause| describe_error("create directory", path, &cause))
    }

    /// Returns a digest of the restored checkpoint without modification times, if that is a valid tree.
    #[doc(hidden)]
    pub async fn digest_restored_directory(&self) -> Result<Option<Digest>> {
        if !self.restored_checkpoint().is_some_and(is_tree) {
            return Ok(None);
        }
        Ok(self.read_restored_tree(|reader| index::Index::digest_without_times(reader)).await?.ok())
    }

    async fn extract_restored_tree(&self, destination: PathBuf) -> Result<io::Result<StagedTree>> {
        self.read_restored_tree(|reader| StagedTree::extract(destination, reader)).await
    }

    /// Runs `read` on another thread, during the download.
    async fn read_restored_tree<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut dyn BufRead) -> T + Send + 'static,
    ) -> Result<T> {
        let (sender, mut chunks) = mpsc::channel(QUEUED_CHUNK_COUNT);
        let mut reader =
            ConcatenatedChunks::new(std::iter::from_fn(move || chunks.blocking_recv().map(Ok)));
        let reading = run_blocking(move || read(&mut reader));
        let (output, download) = tokio::join!(reading, self.send_restored_chunks(sender));
        download.map(|()| output)
    }

    /// It stops early if the receiver is dropped.
    async fn send_restored_chunks(&self, sender: mpsc::Sender<Bytes>) -> Result<()> {
        let Some(length) = self.inspect_session(Session::get_streamed_length) else {
            let _ = sender.send(self.share_restored_checkpoint().unwrap_or_default()).await;
            return Ok(());
        };
        let (mut offset, _recycler) = (0, ChunkRecycler::start());
        while offset < length && !sender.is_closed() {
            let chunk = self.download_checkpoint_chunk(offset).await?;
            offset += chunk.len() as u64;
            let _ = sender.send(chunk).await;
        }
        Ok(())
    }

    /// Commits the restored checkpoint of `original`, if it has one, as the checkpoint of this process.
    #[doc(hidden)]
    pub async fn copy_restored_checkpoint(&mut self, original: &Self) -> Result<()> {
        let Some(data) = original.share_restored_checkpoint() else { return Ok(()) };
        let Some(length) = original.inspect_session(Session::get_streamed_length) else {
            return self.checkpoint_and_wait(data).await;
        };
        let (sender, chunks) = mpsc::channel::<Bytes>(QUEUED_CHUNK_COUNT);
        let queue = Mutex::new((chunks, 0));
        let data = self.create_streamed_checkpoint(length, move |offset, length| {
            let (chunks, next_offset) = &mut *queue.lock().map_err(|cause| cause.to_string())?;
            let is_next = std::mem::replace(next_offset, u64::MAX) == offset;
            let chunk = is_next.then(|| chunks.blocking_recv()).flatten();
            let chunk = chunk.ok_or("the copy of a checkpoint was interrupted; try again")?;
            *next_offset = offset + length as u64;
            Ok(chunk)
        })?;
        let upload = self.run_checkpoint(data, Durability::Immediate);
        tokio::try_join!(original.send_restored_chunks(sender), upload).map(drop)
    }
}

/// Returns whether the checkpoint `data` is a directory.
pub fn is_tree(data: &[u8]) -> bool {
    data.starts_with(MAGIC)
}

/// Creates the absolute `destination` from the checkpoint `data`, which is not streamed.
pub fn create_tree(data: &[u8], destination: &Path) -> io::Result<()> {
    StagedTree::extract(destination.to_owned(), data)?.create_destination()
}

/// Creates the absolute `destination` as a restore of a checkpoint of `source` would.
pub fn copy_tree(source: &Path, destination: &Path) -> io::Result<()> {
    let capture = Capture::start(source)?;
    let length = capture.get_length();
    let chunks = (0..length).step_by(CHUNK_BYTES).map(|offset| {
        capture.read_range(offset, (length - offset).min(CHUNK_BYTES as u64) as usize)
    });
    StagedTree::extract(destination.to_owned(), ConcatenatedChunks::new(chunks))?
        .create_destination()
}

/// Returns a digest of the names and the contents below `path`, without modes and times.
pub fn compute_tree_digest(path: &Path) -> io::Result<Digest> {
    Capture::start(path)?.compute_digest()
}

fn is_working_directory_in(path: &Path) -> bool {
    let paths = std::env::current_dir().ok().zip(path.canonicalize().ok());
    paths.is_some_and(|(working_directory, path)| working_directory.starts_with(path))
}

/// Names the entry at the relative `path`, unless that is the root.
fn name_path(path: &Path, cause: &io::Error) -> io::Error {
    let is_root = path.as_os_str().is_empty();
    io::Error::other(if is_root { cause.to_string() } else { format!("{path:?}: {cause}") })
}

/// A network file system may report a failed write only here, and a drop would ignore that.
pub(crate) fn close_file(file: File) -> io::Result<()> {
    // SAFETY: the descriptor was owned by `file`.
    let status = unsafe { libc::close(file.into_raw_fd()) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

struct ConcatenatedChunks<I> {
    chunks: I,
    current: Bytes,
}

impl<I> ConcatenatedChunks<I> {
    fn new(chunks: I) -> Self {
        Self { chunks, current: Bytes::new() }
    }
}

impl<I: Iterator<Item = io::Result<Bytes>>> BufRead for ConcatenatedChunks<I> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.current.is_empty() {
            self.current = self.chunks.next().transpose()?.unwrap_or_default();
        }
        Ok(&self.current)
    }

    fn consume(&mut self, length: usize) {
        self.current.advance(length);
    }
}

impl<I: Iterator<Item = io::Result<Bytes>>> Read for ConcatenatedChunks<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(buffer)?;
        self.consume(length);
        Ok(length)
    }
}

/// The snapshot is not synced, so a page whose writeback has failed may be evicted, and then reads as zeros.
fn read_snapshot(snapshot: &File, chunk: &mut [u8], offset: u64) -> io::Result<()> {
    snapshot.read_exact_at(chunk, offset)?;
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE;
    // SAFETY: the descriptor is open. This starts no write, and reports each failed one of the file.
    if unsafe { libc::sync_file_range(snapshot.as_raw_fd(), 0, 1, flags) } == 0 {
        return Ok(());
    }
    let cause = io::Error::last_os_error();
    if cause.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(cause) }
}

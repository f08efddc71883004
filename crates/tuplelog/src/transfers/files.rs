//! `put_file`, `take_file` and `read_file`. A file is the last field of a tuple, of the type bytes.
//!
//! A download goes to a *staging file* beside its destination, and is renamed when it is complete. An
//! incarnation that has been replaced must not rename an older file over a newer one. So it creates the
//! staging file before it confirms that it is current, and a successor deletes that before its own rename.
//! A process without a successor needs a [confirmation](super::confirmation) too.

use std::fs::{self, File};
use std::future::poll_fn;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::task::{Context, Poll, ready};
use std::time::Instant;

use rustix::fs::{AtFlags, CWD, linkat};
use tempfile::TempPath;
use tokio::sync::mpsc;
use tuplelog_protocol::call::Access;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{DigestBuilder, Incarnation};
use tuplelog_protocol::job::is_shell_process_name;
use tuplelog_session::{Session, StreamedTuple, Transfer};
use tuplelog_transport::{ChunkRecycler, create_chunk};

use super::ActiveTransfer;
use super::match_reader::{MatchReader, MatchWait};
use crate::host_program::{run_blocking, spawn_work};
use crate::limits::{CHUNK_BYTES, MAX_FIELD_COUNT};
use crate::publish::format_origin;
use crate::restart_file::{StableReader, copy_access, resolve_destination, sync_name};
use crate::{ArgumentError, AsyncProcess, Bytes, Error, FieldType, Result, Template, Tuple};

/// A block that is hashed stays in the cache of the processor.
const HASHED_BLOCK_BYTES: usize = 256 << 10;
/// The hash of a file can be interrupted after this many bytes.
const HASHED_RANGE_BYTES: u64 = 256 << 20;

/// The chunks that may wait between the session and the thread of the file.
const QUEUED_CHUNK_COUNT: usize = 2;

/// An encoded tuple whose last bytes are in a file.
struct FileEncoding {
    /// The bytes before the contents of the file.
    prefix: Vec<u8>,
    file: File,
    file_length: u64,
}

impl FileEncoding {
    fn get_length(&self) -> u64 {
        self.prefix.len() as u64 + self.file_length
    }

    fn read_chunk(&self, start: u64) -> io::Result<Bytes> {
        create_chunk((self.get_length() - start).min(CHUNK_BYTES as u64) as usize, |chunk| {
            let prefix = self.prefix.get(start as usize..).unwrap_or_default();
            let (head, tail) = chunk.split_at_mut(prefix.len().min(CHUNK_BYTES));
            head.copy_from_slice(&prefix[..head.len()]);
            self.file.read_exact_at(tail, start.saturating_sub(self.prefix.len() as u64))
        })
    }

    /// Reads ahead of the receiver of `sender`, until that is dropped.
    fn send_chunks(&self, sender: mpsc::Sender<io::Result<Bytes>>) {
        let _recycler = ChunkRecycler::start();
        for start in (0..self.get_length()).step_by(CHUNK_BYTES) {
            if sender.blocking_send(self.read_chunk(start)).is_err() {
                return;
            }
        }
    }
}

/// Adds the bytes of the file from `start`, up to `HASHED_RANGE_BYTES`, to each of `digests`.
fn hash_range(reader: &StableReader, start: u64, digests: &mut [DigestBuilder]) -> io::Result<()> {
    let (mut buffer, end) =
        (vec![0; HASHED_BLOCK_BYTES], reader.get_length().min(start + HASHED_RANGE_BYTES));
    let result = (start..end).step_by(HASHED_BLOCK_BYTES).try_for_each(|offset| {
        let block = &mut buffer[..HASHED_BLOCK_BYTES.min((end - offset) as usize)];
        reader.file.read_exact_at(block, offset)?;
        digests.iter_mut().for_each(|digest| digest.update(block));
        Ok(())
    });
    reader.check_unchanged().and(result)
}

/// A file that is being downloaded. A drop deletes it.
struct StagingFile {
    file: File,
    /// No successor would delete that of a killed `tuplelog tuple` command, so it gets one only when complete.
    name: Option<TempPath>,
    name_prefix: String,
    /// It is canonical, so a symbolic link stays.
    destination: PathBuf,
}

impl StagingFile {
    fn create(path: &Path, name_prefix: String, has_successor: bool) -> io::Result<Self> {
        let destination = resolve_destination(path)?;
        let original = fs::metadata(&destination).ok();
        let mode = if original.is_some() { 0o600 } else { 0o666 };
        let directory = destination.parent().expect("a file has a directory");
        let mut options = File::options();
        options.write(true).mode(mode).custom_flags(libc::O_TMPFILE);
        // A network file system has no files without a name.
        let (file, name) = match (!has_successor).then(|| options.open(directory).ok()).flatten() {
            Some(file) => (file, None),
            None => {
                let mut builder = tempfile::Builder::new();
                builder.prefix(&name_prefix).permissions(PermissionsExt::from_mode(mode));
                let (file, name) = builder.tempfile_in(directory)?.into_parts();
                (file, Some(name))
            }
        };
        original.map_or(Ok(()), |original| copy_access(&original, &file))?;
        Ok(Self { file, name, name_prefix, destination })
    }

    fn get_directory(&self) -> &Path {
        self.destination.parent().expect("a file has a directory")
    }

    /// Deletes the staging files of the incarnations before `incarnation` from the directory.
    fn delete_predecessors(
        &self,
        process_prefix: &str,
        incarnation: Incarnation,
    ) -> io::Result<()> {
        for entry in fs::read_dir(self.get_directory())? {
            let path = entry?.path();
            let suffix =
                path.file_name().and_then(|name| name.to_str()?.strip_prefix(process_prefix));
            let owner =
                suffix.and_then(|suffix| suffix.split_once('-')?.0.parse().ok()).map(Incarnation);
            if owner.is_some_and(|owner| owner < incarnation) {
                crate::publish::ignore_not_found(fs::remove_file(path))?;
            }
        }
        Ok(())
    }

    /// The disk writes each piece meanwhile, so the final sync has little left to do.
    fn write_pieces(mut self, mut pieces: mpsc::Receiver<Bytes>) -> io::Result<Self> {
        while let Some(piece) = pieces.blocking_recv() {
            self.file.write_all(&piece)?;
            // SAFETY: the descriptor is open. This only starts writes, whose errors the sync reports.
            unsafe {
                libc::sync_file_range(self.file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE)
            };
        }
        Ok(self)
    }

    /// Makes the file durable, and returns its name.
    fn complete_file(&mut self) -> io::Result<TempPath> {
        self.file.sync_all()?;
        Ok(match self.name.take() {
            Some(name) => name,
            None => {
                let source = format!("/proc/self/fd/{}", self.file.as_raw_fd());
                let link_file =
                    |path: &Path| Ok(linkat(CWD, &source, CWD, path, AtFlags::SYMLINK_FOLLOW)?);
                (tempfile::Builder::new().prefix(&self.name_prefix))
                    .make_in(self.get_directory(), link_file)?
                    .into_temp_path()
            }
        })
    }

    /// The file is durable before its name is, and both before the tuple can be freed.
    fn replace_destination(self, name: TempPath) -> io::Result<()> {
        name.persist(&self.destination)?;
        sync_name(&self.file, &self.destination)
    }
}

impl AsyncProcess {
    pub(crate) async fn run_put_file(&mut self, mut fields: Tuple, path: PathBuf) -> Result<()> {
        check_field_count(fields.0.len())?;
        fields.0.push(Bytes::new().into());
        fields.validate()?;
        self.check_no_exchange()?;
        let describe = |cause: io::Error| format!("cannot put the file {path:?}: {cause}");
        let reject = |cause| Error::from(ArgumentError::Other(describe(cause)));
        let (mut prefix, source_path) = (Vec::from(fields.encode()), path.clone());
        let open_file = move || {
            let reader = StableReader::open(&source_path)?;
            reader.wait_for_other_user()?;
            let is_short = reader.get_length() <= CHUNK_BYTES as u64;
            Ok((is_short.then(|| reader.read_to_end()).transpose()?, reader))
        };
        let (contents, mut reader) = self.run_file_operation(open_file).await.map_err(reject)?;
        if let Some(contents) = contents {
            drop(reader);
            *fields.0.last_mut().expect("the placeholder is last") = contents.into();
            return self.put(fields).await;
        }

        // The encoding of the fields ends with the length of the placeholder.
        let file_length = reader.get_length();
        prefix.pop();
        codec::encode_into(&file_length, &mut prefix);
        // The ids of the chunks contain the digest, so the file is read twice. A replay stops after this.
        let mut digests = [DigestBuilder::default(), DigestBuilder::default()];
        digests[0].update(&prefix);
        for start in (0..file_length).step_by(HASHED_RANGE_BYTES as usize) {
            let hash = move || hash_range(&reader, start, &mut digests).map(|()| (reader, digests));
            (reader, digests) = self.run_file_operation(hash).await.map_err(reject)?;
        }
        let encoding =
            FileEncoding { prefix, file: reader.into_file().map_err(reject)?, file_length };
        let ([digest, contents_digest], length) =
            (digests.map(|digest| digest.finish()), encoding.get_length());
        let (sender, mut chunks) = mpsc::channel::<io::Result<Bytes>>(QUEUED_CHUNK_COUNT);
        let poll_chunk = move |context: &mut Context<'_>| {
            let chunk = ready!(chunks.poll_recv(context)).expect("a chunk is unsent");
            Poll::Ready(chunk.map_err(describe))
        };
        let tuple = StreamedTuple { fields, contents_digest, length, digest };
        let reader = run_blocking(move || encoding.send_chunks(sender));
        tokio::join!(reader, self.put_streamed(tuple, poll_chunk)).1
    }

    /// Puts `tuple`. `poll_chunk` returns the next chunk of its encoding, or an error that fails the handle.
    #[doc(hidden)]
    pub async fn put_streamed(
        &mut self,
        tuple: StreamedTuple,
        mut poll_chunk: impl FnMut(&mut Context<'_>) -> Poll<Result<Bytes, String>>,
    ) -> Result<()> {
        let (mut transfer, mut request) =
            ActiveTransfer::start(self, Transfer::Put(Box::new(tuple))).await?;
        let upload = async {
            while request.is_some() {
                let chunk = transfer.process.wait_for_file_system(poll_fn(&mut poll_chunk)).await;
                let chunk = chunk.map_err(Error::Configuration)?;
                request = transfer.run_call(Transfer::Supply(chunk)).await?;
            }
            Ok(())
        };
        let result = upload.await;
        transfer.complete(result)
    }

    pub(crate) async fn download_file(
        &mut self,
        template: &Template,
        access: Access,
        path: PathBuf,
        wait: MatchWait,
    ) -> Result<Option<Tuple>> {
        let field_count = template.0.len();
        check_field_count(field_count)?;
        let describe = |cause: io::Error| format!("cannot write the file {path:?}: {cause}");
        self.check_writable(&path)?;
        let staging_file = self.create_staging_file(path.clone()).await?;
        let staging_file = staging_file.map_err(|cause| ArgumentError::Other(describe(cause)))?;
        let is_replayed = self.is_replaying() && !self.is_read_only;
        let template = Template([&template.0[..], &[FieldType::Bytes.into()]].concat());
        let mut confirmed_at = Instant::now();
        let Some(mut reader) = MatchReader::locate(self, template, access, wait).await? else {
            return Ok(None);
        };
        let download = async {
            let fail = |cause| Error::Configuration(describe(cause));
            let mut fields = Vec::new();
            for _ in 0..field_count {
                // The tuple may have been taken, so no error may leave the handle usable.
                fields.push(reader.read_field(&[]).await.map_err(
                    |cause| match cause.is_fatal() {
                        true => cause,
                        false => Error::InvalidResponse(cause.to_string()),
                    },
                )?);
            }
            reader.request_last_field().await?;
            let (sender, pieces) = mpsc::channel(QUEUED_CHUNK_COUNT);
            let writer = spawn_work(move || staging_file.write_pieces(pieces));
            let writer = writer.expect("the OS starts a thread for a file operation");
            let send_pieces = async {
                let (sender, _recycler) = (sender, ChunkRecycler::start());
                while let Some(piece) = reader.read_piece().await?
                    && reader
                        .transfer
                        .process
                        .wait_for_file_system(sender.send(piece))
                        .await
                        .is_ok()
                {}
                Ok::<_, Error>(())
            };
            let download = send_pieces.await;
            let staging_file = reader.transfer.process.wait_for_file_system(writer).await;
            let mut staging_file = download.and(staging_file.map_err(fail))?;
            let complete_file =
                move || staging_file.complete_file().map(|name| (staging_file, name));
            let (staging_file, name) =
                reader.transfer.process.run_file_operation(complete_file).await.map_err(fail)?;
            if is_replayed {
                confirmed_at = Instant::now();
                reader.transfer.run_call(Transfer::CheckIncarnation).await?;
            }
            let process = &mut *reader.transfer.process;
            if is_replayed {
                let origin = format_origin(&staging_file.file.metadata().map_err(fail)?);
                let origins = &mut process.staged_files.get_mut()?.download_origins;
                origins.insert(staging_file.destination.clone(), origin);
            }
            let rename = move || staging_file.replace_destination(name);
            if let Err(cause) = process.rename_unless_finished(Some(confirmed_at), rename).await? {
                // A successor may have deleted the staging file.
                reader.transfer.run_call(Transfer::CheckIncarnation).await?;
                return Err(fail(cause));
            }
            Ok(Some(Tuple(fields)))
        };
        let result = download.await;
        reader.transfer.complete(result)
    }

    /// The outer error is that of the handle.
    async fn create_staging_file(&mut self, path: PathBuf) -> Result<io::Result<StagingFile>> {
        let incarnation = self.identity.incarnation;
        let process_prefix = format!("{}download-", self.staged_files.get()?.process_prefix);
        let name_prefix = format!("{process_prefix}{incarnation}-");
        let has_successor = !is_shell_process_name(&self.identity.name);
        let create_file = move || StagingFile::create(&path, name_prefix, has_successor);
        let file = match self.run_file_operation(create_file).await {
            Ok(file) => file,
            Err(cause) => return Ok(Err(cause)),
        };
        if self.is_standby() && !self.lock_restart_files()?.is_private(&file.destination) {
            // The original may be using a later file with this name.
            self.end_standby();
        }
        self.inspect_session(|session: &Session| session.failure().cloned()).map_or(Ok(()), Err)?;
        let directory = file.get_directory().to_owned();
        if incarnation == Incarnation(1)
            || self.is_read_only
            || self.staged_files.get()?.download_directories.contains(&directory)
        {
            return Ok(Ok(file));
        }
        let delete = move || file.delete_predecessors(&process_prefix, incarnation).map(|()| file);
        let result = self.run_file_operation(delete).await;
        self.staged_files
            .get_mut()?
            .download_directories
            .extend(result.is_ok().then_some(directory));
        Ok(result)
    }
}

fn check_field_count(field_count: usize) -> Result<(), ArgumentError> {
    if !(1..MAX_FIELD_COUNT).contains(&field_count) {
        return Err(ArgumentError::Other(format!(
            "there are {field_count} fields beside the file; there must be 1 to {}",
            MAX_FIELD_COUNT - 1
        )));
    }
    Ok(())
}

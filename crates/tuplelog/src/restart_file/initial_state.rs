//! What a restart path had before the first checkpoint of its process.
//!
//! A successor without a checkpoint starts from the beginning. If the path has changed, nothing tells whether a crashed
//! incarnation, another process or the user has written it. So a restore without a checkpoint never changes its path.
//!
//! The first one writes a *record* above the path, and each later one is refused unless the path still matches it.
//! Whoever sees the files of the crash sees the record too, so it needs no server. A record has the id of its owner,
//! and the digest of the initial files. That is empty if there were none, and then any files are accepted.
//!
//! Its name omits the cluster, whose id a restore of a backup changes.

use std::ffi::{OsString, c_int, c_void};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{Digest, DigestBuilder, Incarnation};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{RestartFiles, describe_error, resolve_parent};
use crate::limits::CHUNK_BYTES;
use crate::session_driver::report_warning;
use crate::{AsyncProcess, Result};

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// The path of a record, and the path that it describes.
pub(super) struct InitialRecord {
    path: PathBuf,
    target: PathBuf,
}

impl InitialRecord {
    /// Returns whether a successor without a checkpoint would be refused.
    fn has_changed_target(&self) -> bool {
        read_digest(&self.path).is_ok_and(|contents| {
            !contents.is_empty() && compute_record(&self.target).ok() != Some(contents)
        })
    }
}

impl RestartFiles {
    /// Must follow a durable checkpoint, or the end of the process.
    pub(crate) fn delete_initial_states(&mut self) {
        delete_records(std::mem::take(&mut self.initial_records));
    }

    /// Lets the program remove the canonical `directory`.
    pub(super) fn delete_initial_states_in(&mut self, directory: Option<&Path>) {
        let records =
            self.initial_records.extract_if(.., |record| record.target.parent() == directory);
        delete_records(records.collect());
    }

    /// Must follow a `finish`. A worker is still restarted unless it then exits with 0, and its machine reports that.
    /// So without a checkpoint, the record of changed files stays for ever.
    pub(super) fn delete_initial_states_at_end(&mut self, has_checkpoint: bool) {
        extern "C" fn handle_exit(status: c_int, argument: *mut c_void) {
            if status == 0 {
                // SAFETY: it is the box below, and the handler runs once.
                let (mut records, has_checkpoint): (Vec<InitialRecord>, bool) =
                    *unsafe { Box::from_raw(argument.cast()) };
                records.retain(|record| has_checkpoint || !record.has_changed_target());
                delete_records(records);
            }
        }
        if !self.is_worker || self.initial_records.is_empty() {
            return self.delete_initial_states();
        }
        let argument = Box::new((std::mem::take(&mut self.initial_records), has_checkpoint));
        // SAFETY: the handler does not unwind, and the library is never unloaded.
        unsafe { on_exit(handle_exit, Box::into_raw(argument).cast()) };
    }
}

fn delete_records(records: Vec<InitialRecord>) {
    records.into_iter().for_each(|record| _ = fs::remove_file(record.path));
}

impl AsyncProcess {
    /// Must follow the claim of `path` by a restore. With a checkpoint it only finds the record, to delete it later.
    pub(crate) async fn check_initial_state(&mut self, path: &Path) -> Result<()> {
        let describe = |cause| describe_error("start from", path, &cause);
        // The program may point a link at `path` to another file.
        let target = resolve_parent(path).or_else(|_| std::path::absolute(path));
        let target = target.map_err(describe)?;
        let owner_id = self.lock_restart_files()?.owner_id;
        let format_name = |seed| {
            format!(
                ".tuplelog-initial-{:016x}",
                xxh3_64_with_seed(target.as_os_str().as_bytes(), seed)
            )
        };
        let identity = format!("{}\n{}\n{}", self.process_id(), self.space(), self.name());
        // Release 0.10.0 has used the second.
        let [name, old_name] = [xxh3_64(identity.as_bytes()), owner_id].map(format_name);
        {
            let files = self.lock_restart_files()?;
            let is_repeated = files.initial_records.iter().any(|record| record.target == target);
            if self.is_read_only || is_repeated || files.is_private(&target) {
                return Ok(());
            }
        }
        let mut record = match find_record(&target, &name).map_err(describe)? {
            None => find_record(&target, &old_name).map_err(describe)?,
            record => record,
        };
        // A process of an earlier cluster has left it, with the same id and names.
        if let Some(path) = record.take_if(|path| {
            self.incarnation() == Incarnation(1)
                && !fs::read(path)
                    .is_ok_and(|contents| contents.starts_with(&owner_id.to_le_bytes()))
        }) {
            fs::remove_file(path).map_err(describe)?;
        }
        let described_path = target.clone();
        let record = match record {
            record if self.restored_checkpoint().is_some() || self.has_saved_checkpoint => record,
            None => self
                .run_file_operation(move || create_record(&target, &name, owner_id))
                .await
                .map_err(describe)?,
            Some(record) => {
                let check = move || check_record(&record, &target).map(|()| Some(record));
                self.run_file_operation(check).await.map_err(describe)?
            }
        };
        let record = record.map(|path| InitialRecord { path, target: described_path });
        self.lock_restart_files()?.initial_records.extend(record);
        Ok(())
    }
}

fn find_record(target: &Path, name: &str) -> io::Result<Option<PathBuf>> {
    for record in target.ancestors().skip(1).map(|directory| directory.join(name)) {
        match record.symlink_metadata() {
            Ok(file)
                if file.uid() == rustix::process::geteuid().as_raw()
                    || !is_in_sticky_directory(&record) =>
            {
                return Ok(Some(record));
            }
            Err(cause)
                if !matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) =>
            {
                return Err(cause);
            }
            _ => {}
        }
    }
    Ok(None)
}

/// A file server may map this user to another. Only a sticky directory keeps others from replacing the path itself.
fn is_in_sticky_directory(record: &Path) -> bool {
    let directory = record.parent().and_then(|directory| directory.metadata().ok());
    directory.is_some_and(|directory| directory.mode() & libc::S_ISVTX != 0)
}

/// Returns `None` if the directory is not writable, in which case no restore can replace `target` either.
fn create_record(target: &Path, name: &str, owner_id: u64) -> io::Result<Option<PathBuf>> {
    let Some(directory) = target.ancestors().skip(1).find(|path| path.is_dir()) else {
        return Ok(None);
    };
    // Only a record of initial files protects anything.
    if has_contents(target).unwrap_or(true)
        && let Some(outer_directory) = find_outer_directory(directory)
        && let Some(record) = write_record(target, &outer_directory, name, owner_id)?
    {
        return Ok(Some(record));
    }
    write_record(target, directory, name, owner_id)
}

/// A model may delete and recreate the `directory` of its restart path, but not its working directory. So this returns
/// the latter if it contains `directory`, and otherwise the parent of `directory`. It must be on the same file system, so
/// that whoever sees the record sees the files too.
fn find_outer_directory(directory: &Path) -> Option<PathBuf> {
    let outer_directory = match std::env::current_dir() {
        Ok(working_directory) if working_directory.starts_with(directory) => return None,
        Ok(working_directory) if directory.starts_with(&working_directory) => working_directory,
        _ => directory.parent()?.to_owned(),
    };
    let (outer, inner) = (outer_directory.metadata().ok()?, directory.metadata().ok()?);
    let is_writable = rustix::fs::access(directory, rustix::fs::Access::WRITE_OK).is_ok();
    (is_writable && (outer.dev(), outer.uid()) == (inner.dev(), inner.uid()))
        .then_some(outer_directory)
}

/// Returns `None` if `directory` is not writable.
fn write_record(
    target: &Path,
    directory: &Path,
    name: &str,
    owner_id: u64,
) -> io::Result<Option<PathBuf>> {
    // A crash during the write leaves the second file.
    let (record, partial_path) = (directory.join(name), directory.join(format!("{name}.partial")));
    let _ = fs::remove_file(&partial_path);
    let mut options = File::options();
    options.write(true).create_new(true).mode(0o600);
    let file = match options.open(&partial_path) {
        Err(cause)
            if matches!(
                cause.kind(),
                ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
            ) =>
        {
            return Ok(None);
        }
        result => result?,
    };
    let mut file =
        NamedTempFile::from_parts(file, tempfile::TempPath::try_from_path(partial_path)?);
    file.write_all(&[&owner_id.to_le_bytes(), &compute_record(target)?[..]].concat())?;
    file.as_file().sync_all()?;
    // A predecessor that was paused until now may have read what its successor has written.
    file.persist_noclobber(&record)?;
    File::open(directory)?.sync_all().map(|()| Some(record))
}

/// A record of release 0.10.0 has no owner.
fn read_digest(record: &Path) -> io::Result<Vec<u8>> {
    let mut contents = fs::read(record)?;
    Ok(contents.split_off(contents.len() % size_of::<Digest>()))
}

fn check_record(record: &Path, target: &Path) -> io::Result<()> {
    let expected_contents = read_digest(record)?;
    if expected_contents.is_empty() {
        if has_contents(target)? {
            report_warning(&format!(
                "this process has no checkpoint, and {target:?} has been written since its first start; the \
                 program must not read what an earlier incarnation has written there"
            ));
        }
    } else if compute_record(target)? != expected_contents {
        return Err(io::Error::other(format!(
            "the process has no checkpoint, and the path has changed since its first start, perhaps by a \
             crashed incarnation; put the initial files back, or delete {record:?} to start from the current \
             ones; a program that updates its initial files must first save them as a checkpoint"
        )));
    }
    Ok(())
}

/// Unlike a checkpoint, it accepts open, changing and special files, which may be gone before the first one.
fn compute_record(target: &Path) -> io::Result<Vec<u8>> {
    if !has_contents(target).unwrap_or(true) {
        return Ok(Vec::new());
    }
    let (root, mut digest) = (target.canonicalize()?, DigestBuilder::default());
    let mut pending = vec![PathBuf::new()];
    while let Some(path) = pending.pop() {
        digest.update(&codec::encode(&path.as_os_str().as_bytes()));
        let absolute_path: PathBuf = root.components().chain(path.components()).collect();
        match hash_entry(&absolute_path, &mut digest) {
            Ok(names) => pending.extend(names.into_iter().map(|name| path.join(name))),
            Err(cause)
                if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {}
            Err(cause) => return Err(cause),
        }
    }
    Ok(digest.finish().0.into())
}

/// Adds the type and the contents of `path` to `digest`. Returns the sorted names in it, if it is a directory.
fn hash_entry(path: &Path, digest: &mut DigestBuilder) -> io::Result<Vec<OsString>> {
    let (metadata, mut names) = (path.symlink_metadata()?, Vec::new());
    digest.update(&(metadata.mode() & libc::S_IFMT).to_le_bytes());
    if metadata.is_dir() {
        for entry in fs::read_dir(path)? {
            names.push(entry?.file_name());
        }
        names.sort();
    } else if metadata.is_symlink() {
        digest.update(&codec::encode(&path.read_link()?.as_os_str().as_bytes()));
    } else if metadata.is_file() {
        digest.update(&metadata.len().to_le_bytes());
        let file = File::open(path)?.take(metadata.len());
        let mut reader = BufReader::with_capacity(CHUNK_BYTES, file);
        while !reader.fill_buf()?.is_empty() {
            digest.update(reader.buffer());
            reader.consume(reader.buffer().len());
        }
    }
    Ok(names)
}

/// Returns whether `path` is, or has below it, a file with any bytes. A link below it counts as one.
fn has_contents(path: &Path) -> io::Result<bool> {
    match path.metadata() {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(false),
        Ok(metadata) if metadata.is_dir() => {}
        result => return Ok(result?.len() > 0),
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_type()?.is_symlink() || has_contents(&entry.path())? {
            return Ok(true);
        }
    }
    Ok(false)
}

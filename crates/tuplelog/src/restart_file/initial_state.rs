//! What a restart path had before the first checkpoint of its process.
//!
//! A successor without a checkpoint starts from the beginning, so it must not find what a crashed incarnation has
//! written. The first restore therefore copies the path into a *record* beside it, and each later one brings that
//! back. Whoever sees the files of the crash sees the record too, so it needs no server.
//!
//! A record is empty for a missing path, and otherwise has the stored form of a tree, or `FILE_TAG` and a file.

use std::ffi::{c_int, c_void};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use super::displacement::{displace_foreign_path, displace_with_warning};
use super::replay_paths::resolve_missing_path;
use super::{RestartFiles, StableReader, copy_access, describe_error};
use crate::restart_directory::{close_file, replace_tree, write_tree};
use crate::{AsyncProcess, Result};

const FILE_TAG: u8 = b'F';

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

impl RestartFiles {
    /// Must follow a durable checkpoint, or the end of the process.
    pub(crate) fn delete_initial_states(&mut self) {
        delete_records(std::mem::take(&mut self.initial_records));
    }

    /// Must follow a `finish`. A worker is still restarted unless it then exits with 0.
    pub(super) fn delete_initial_states_at_end(&mut self) {
        extern "C" fn handle_exit(status: c_int, records: *mut c_void) {
            if status == 0 {
                // SAFETY: it is the box below, and the handler runs once.
                delete_records(*unsafe { Box::from_raw(records.cast()) });
            }
        }
        if !self.is_worker || self.initial_records.is_empty() {
            return self.delete_initial_states();
        }
        let records = Box::into_raw(Box::new(std::mem::take(&mut self.initial_records)));
        // SAFETY: the handler does not unwind, and the library is never unloaded.
        unsafe { on_exit(handle_exit, records.cast()) };
    }
}

fn delete_records(records: Vec<PathBuf>) {
    records.into_iter().for_each(|record| _ = fs::remove_file(record));
}

impl AsyncProcess {
    /// Must follow the claim of `path` by a restore. With a checkpoint it only finds the record, to delete it later.
    pub(crate) async fn restore_initial_state(&mut self, path: &Path) -> Result<()> {
        let describe = |cause| describe_error("keep the initial state of", path, &cause);
        let target = resolve_missing_path(path).or_else(|_| std::path::absolute(path));
        let target = target.map_err(describe)?;
        let name = {
            let files = self.lock_restart_files()?;
            let hash =
                xxhash_rust::xxh3::xxh3_64_with_seed(target.as_os_str().as_bytes(), files.owner_id);
            let name = format!(".tuplelog-initial-{hash:016x}");
            let is_repeated = files.initial_records.iter().any(|record| record.ends_with(&name));
            if self.is_read_only || is_repeated || files.is_private(&target) {
                return Ok(());
            }
            name
        };
        let record = match find_record(&target, &name).map_err(describe)? {
            record if self.restored_checkpoint().is_some() || self.has_saved_checkpoint => record,
            None => self
                .run_file_operation(move || create_record(&target, &name))
                .await
                .map_err(describe)?,
            Some(record) => {
                if self.is_standby() && target.exists() {
                    // The original has no lock if it has created the parent of `path` itself.
                    self.end_standby();
                }
                self.confirm_incarnation().await?;
                let restore = move || restore_record(&record, &target).map(|()| Some(record));
                self.run_file_operation(restore).await.map_err(describe)?
            }
        };
        self.lock_restart_files()?.initial_records.extend(record);
        Ok(())
    }
}

/// It is in the nearest directory that existed at its creation.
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
fn create_record(target: &Path, name: &str) -> io::Result<Option<PathBuf>> {
    let Some(directory) = target.ancestors().skip(1).find(|path| path.is_dir()) else {
        return Ok(None);
    };
    // A crash during the copy leaves the second file.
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
    if target.is_dir() {
        write_tree(target, file.as_file())?;
    } else if target.try_exists()? {
        let reader = StableReader::open(target)?;
        file.write_all(&[FILE_TAG])?;
        let result = io::copy(&mut &reader.file, file.as_file_mut());
        reader.check_unchanged().and(result)?;
        copy_access(&reader.file.metadata()?, file.as_file())?;
    }
    file.as_file().sync_all()?;
    // A predecessor that was paused until now may have copied what its successor has written.
    file.persist_noclobber(&record)?;
    File::open(directory)?.sync_all().map(|()| Some(record))
}

/// Whatever differs is displaced, because the user may have corrected the initial state since.
fn restore_record(record: &Path, target: &Path) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(crate::limits::CHUNK_BYTES, File::open(record)?);
    match reader.fill_buf()?.first() {
        None if !target.try_exists()? || fs::remove_dir(target).is_ok() => Ok(()),
        None => displace_with_warning(target),
        Some(&FILE_TAG) => {
            reader.consume(1);
            let mut file = NamedTempFile::new_in(target.parent().unwrap_or(target))?;
            copy_access(&record.metadata()?, file.as_file())?;
            io::copy(&mut reader, file.as_file_mut())?;
            close_file(file.as_file().try_clone()?)?;
            displace_foreign_path(target, file.path())?;
            Ok(file.persist(target).map(drop)?)
        }
        Some(_) => replace_tree(reader, target),
    }
}

//! The rendezvous directory: one file per store, named by its id, with the line `CLUSTER ADDRESS`.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use tuplelog_protocol::ids::StoreId;

use crate::address_book;
use crate::cluster_file::DIRECTORY_MODE;
use crate::short_record::{
    MAX_RECORD_BYTES, create_short_record, is_out_of_space, read_short_record,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub store: StoreId,
    pub cluster_id: String,
    pub address: SocketAddr,
}

impl Entry {
    /// Replaces the file of the store by a rename, so that no reader sees part of it.
    pub fn write(&self, directory: &Path) -> io::Result<()> {
        let text = format!("{} {}\n", self.cluster_id, self.address);
        match create_short_record(directory, ".tmp", &text) {
            Ok(record) => Ok(record.persist(self.get_path(directory))?),
            Err(cause) if is_out_of_space(&cause) => {
                self.overwrite(directory, &text).or(Err(cause))
            }
            Err(cause) => Err(cause),
        }
    }

    /// Reuses the file that a crashed server has left, which needs no inode and no block. A reader that
    /// sees part of `text` fails to connect, and reads it again.
    fn overwrite(&self, directory: &Path, text: &str) -> io::Result<()> {
        let path = self.get_path(directory);
        if Self::read(&path).as_ref() == Some(self) {
            return Ok(());
        }
        let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = fs::File::from(rustix::fs::open(&path, flags, Mode::empty())?);
        // A truncation would free the block.
        let length = file.metadata()?.len().min(MAX_RECORD_BYTES) as usize;
        file.write_all_at(format!("{text:length$}").as_bytes(), 0)?;
        file.sync_data()
    }

    /// Writes the file of the store again if it is missing or differs. The parent of `directory` is
    /// not created: without it the cluster has been moved or deleted.
    pub fn repair(&self, directory: &Path) -> io::Result<()> {
        if Self::read(&self.get_path(directory)).as_ref() == Some(self) {
            return Ok(());
        }
        match fs::DirBuilder::new().mode(DIRECTORY_MODE).create(directory) {
            Err(cause) if cause.kind() != io::ErrorKind::AlreadyExists => Err(cause),
            _ => self.write(directory),
        }
    }

    /// Removes the file of the store, unless a later execution of the server has replaced it.
    pub fn remove(&self, directory: &Path) -> io::Result<()> {
        let path = self.get_path(directory);
        if Self::read(&path).as_ref() == Some(self) { fs::remove_file(path) } else { Ok(()) }
    }

    fn get_path(&self, directory: &Path) -> PathBuf {
        directory.join(self.store.to_string())
    }

    fn read(path: &Path) -> Option<Self> {
        let store = parse_store(path)?;
        let text = String::from_utf8(read_short_record(path).ok()?).ok()?;
        let (cluster_id, address) = text.trim().split_once(' ')?;
        Some(Self { store, cluster_id: cluster_id.to_owned(), address: address.parse().ok()? })
    }
}

fn parse_store(path: &Path) -> Option<StoreId> {
    u64::from_str_radix(path.file_name()?.to_str()?, 16).ok().map(StoreId)
}

/// Removes the entry of a `store` that has left the cluster.
pub(crate) fn remove_entry(directory: &Path, store: StoreId) -> io::Result<()> {
    fs::remove_file(directory.join(store.to_string()))
}

/// Removes every entry in `directory`, if that exists. A running server would write its own again.
pub(crate) fn remove_entries(directory: &Path) -> io::Result<()> {
    match read_entries(directory) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
        entries => entries?.iter().try_for_each(|entry| entry.remove(directory)),
    }
}

/// Returns the entries in `directory`, skipping any other file.
pub(crate) fn read_entries(directory: &Path) -> io::Result<Vec<Entry>> {
    Ok(fs::read_dir(directory)?.filter_map(|file| Entry::read(&file.ok()?.path())).collect())
}

/// Lists the stores in `directory`, each with its entry unless `known` has a working address for it. So the
/// failure of a few servers does not make every client read all files. If one has moved, all may have.
pub(crate) fn read_needed_entries(
    directory: &Path,
    known: &BTreeMap<StoreId, address_book::Entry>,
) -> io::Result<Vec<(StoreId, Option<Entry>)>> {
    let mut rows = Vec::new();
    for path in fs::read_dir(directory)?.filter_map(|file| Some(file.ok()?.path())) {
        let Some(store) = parse_store(&path) else { continue };
        if known.get(&store).is_some_and(|old| !old.has_failed) {
            rows.push((store, None));
        } else if let Some(entry) = Entry::read(&path) {
            if known.get(&store).is_some_and(|old| old.address != entry.address) {
                return read_needed_entries(directory, &BTreeMap::new());
            }
            rows.push((store, Some(entry)));
        }
    }
    Ok(rows)
}

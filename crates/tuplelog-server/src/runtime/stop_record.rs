//! Shows whether a data directory is an old copy, even after a reboot or a move.
//!
//! A server that stops cleanly writes one random token to its store and to the rendezvous directory.
//! The next server of that store invalidates the second before it acknowledges anything. So equal tokens
//! mean that no server has run since, from this directory or from a copy. The stop also saves the rollback
//! markers in the store, with the stamp of the record. Only the start that removes that record trusts them.
//! Every other start from the directory trusts no marker at all, because a copy may run in its place.
//!
//! With `replica_count` 1 no peer can verify the store. Its server replaces the record by a start token
//! instead of removing it, so a store that lacks the recorded token is an old copy, even after a crash.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tempfile::TempPath;
use tuplelog_protocol::ids::StoreId;
use tuplelog_storage::fs::{FenceDirectory, ignore_not_found};
use tuplelog_storage::{LogMark, PreviousStop};
use tuplelog_transport::{ClusterFile, create_short_record, read_short_record};

use super::data_directory::DataDirectory;
use super::error::ServerError;
use super::record_file::write_record_file;
use super::token_files::{TokenFiles, read_stamp};
use crate::engine::EngineId;

/// A store keeps a start token as the name of an empty file, which needs no data block on a full disk.
const START_TOKEN_PREFIX: &str = "started-";
/// The name of the stop token in a store, and the extension of a record in the rendezvous directory.
const STOP_TOKEN_NAME: &str = "stopped";
const SAVED_MARKERS_NAME: &str = "saved-markers.json";

#[derive(Default, Serialize, Deserialize)]
struct SavedMarkers {
    /// The text and the stamp of the record in the rendezvous directory.
    record: (Vec<u8>, u64),
    /// The last mark of each log, by its name.
    marks: BTreeMap<String, LogMark>,
}

pub(super) struct StopRecord {
    store_path: PathBuf,
    /// `None` in a cluster that has only seeds.
    rendezvous_path: Option<PathBuf>,
    is_sole_replica: bool,
    /// `None` if a stop saves no markers. That takes peers, and a shared rendezvous directory.
    token_files: Option<TokenFiles>,
    /// `None` if the store has no saved markers. It is empty if their record was gone.
    saved_marks: Option<BTreeMap<String, LogMark>>,
}

impl StopRecord {
    /// Compares the tokens of the current store of `directory`, and invalidates them. With
    /// `replica_count` 1 it fails for an old copy, and leaves the invalidation to [`Self::record_start`].
    pub fn take(
        cluster: &ClusterFile,
        directory: &DataDirectory,
        replica_count: u32,
    ) -> Result<Self, ServerError> {
        let store_path = directory.get_store_path().join(STOP_TOKEN_NAME);
        let rendezvous = cluster.get_rendezvous_directory();
        let rendezvous_path = rendezvous
            .as_ref()
            .map(|path| path.join(format!("{}.{STOP_TOKEN_NAME}", directory.store())));
        let is_sole_replica = replica_count == 1;
        let token_files =
            TokenFiles::locate(cluster, directory.list_drive_paths()).filter(|_| !is_sole_replica);
        let markers_path = store_path.with_file_name(SAVED_MARKERS_NAME);
        let saved = match fs::read(&markers_path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => None,
            result => {
                let bytes =
                    result.map_err(ServerError::from_io(format!("read {markers_path:?}")))?;
                Some(serde_json::from_slice::<SavedMarkers>(&bytes).unwrap_or_default())
            }
        };
        let mut removed_record = None;
        if let Some((rendezvous, path)) = rendezvous.zip(rendezvous_path.as_ref())
            && let Some(record) = read_record(path)?
        {
            if !is_sole_replica {
                let remove = || {
                    let stamp = read_stamp(path)?;
                    fs::remove_file(path)?;
                    File::open(rendezvous)?.sync_all().map(|()| stamp)
                };
                let stamp = remove()
                    .map_err(ServerError::from_io(format!("remove the stop record {path:?}")))?;
                removed_record = Some((record, stamp));
            } else if !read_short_record(&store_path).is_ok_and(|token| token == record) {
                refuse_old_copy(directory, path, &record)?;
            }
        }
        let is_confirmed =
            saved.as_ref().is_some_and(|own| Some(&own.record) == removed_record.as_ref());
        let saved_marks = saved.map(|own| if is_confirmed { own.marks } else { BTreeMap::new() });
        let record =
            Self { store_path, rendezvous_path, is_sole_replica, token_files, saved_marks };
        if is_confirmed {
            // The markers in memory then stay valid if this start fails.
            record.remove_saved_markers()?;
        }
        Ok(record)
    }

    pub fn get_previous_stop(&self, log: EngineId) -> PreviousStop {
        match self.saved_marks.as_ref().map(|marks| marks.get(&log.to_string())) {
            None => PreviousStop::Unrecorded,
            Some(None) => PreviousStop::Unconfirmed,
            Some(Some(mark)) => PreviousStop::Confirmed(*mark),
        }
    }

    /// Removes a record that [`Self::take`] has missed, as before the mount of the rendezvous directory.
    /// It would vouch for a copy from before this start.
    pub fn remove_missed_record(&self) -> io::Result<()> {
        let is_unconfirmed = self.saved_marks.as_ref().is_some_and(BTreeMap::is_empty);
        let Some(path) = self.rendezvous_path.as_ref().filter(|_| is_unconfirmed) else {
            return Ok(());
        };
        ignore_not_found(
            fs::remove_file(path).and_then(|()| File::open(path.with_file_name(""))?.sync_all()),
        )
    }

    /// If they are unconfirmed, every log must have been opened, which takes the trust from its marker.
    pub fn remove_saved_markers(&self) -> Result<(), ServerError> {
        if self.saved_marks.is_none() {
            return Ok(());
        }
        let directory = self.store_path.with_file_name("");
        remove_files(&directory, [SAVED_MARKERS_NAME.to_owned()].iter())
            .and_then(|()| File::open(&directory)?.sync_all())
            .map_err(ServerError::from_io(format!("remove {SAVED_MARKERS_NAME} in {directory:?}")))
    }

    /// With `replica_count` 1, outdates every other copy of the store in `directory`. It must follow
    /// all other steps at which a start can fail, and succeed before the server handles a request.
    pub fn record_start(&self, directory: &DataDirectory) -> Result<(), ServerError> {
        let Some(path) = self.rendezvous_path.as_ref().filter(|_| self.is_sole_replica) else {
            return Ok(());
        };
        let store_path = directory.get_store_path();
        let describe_io =
            || ServerError::from_io(format!("record this start in {store_path:?} and {path:?}"));
        // The ownership is checked after it, so this listing has no token of a successor.
        let names = store_path.as_path().list_names().map_err(describe_io())?;
        let replacement = prepare_start_record(&store_path, path).map_err(describe_io())?;
        // A copy may have started since `take`. One that starts after this read removes `replacement`.
        if let Some(record) = read_record(path)?
            && !read_short_record(&self.store_path).is_ok_and(|token| token == record)
        {
            refuse_old_copy(directory, path, &record)?;
        }
        directory.check_ownership()?;
        let commit = || {
            replacement.persist(path)?;
            File::open(path.with_file_name(""))?.sync_all()?;
            remove_files(
                &store_path,
                names.iter().filter(|name| name.starts_with(START_TOKEN_PREFIX)),
            )
        };
        commit().map_err(describe_io())
    }

    /// Writes new tokens, and saves the last `marks` of the logs, which must be trusted and closed.
    pub fn write(self, marks: BTreeMap<String, LogMark>) -> io::Result<()> {
        let Some(path) = &self.rendezvous_path else {
            return Ok(());
        };
        let token = format!("{:016x}\n", fastrand::u64(..));
        [&self.store_path, path]
            .into_iter()
            .try_for_each(|path| write_record_file(path, &token))?;
        // Only the saved markers can be rolled back together with the record. They reveal any older log.
        let directory = self.store_path.with_file_name("");
        if !self.token_files.map_or(Ok(false), |files| files.can_vouch_for_path(&directory))? {
            return Ok(());
        }
        let saved = SavedMarkers { record: (token.into(), read_stamp(path)?), marks };
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(&serde_json::to_vec(&saved)?)?;
        file.as_file().sync_all()?;
        file.persist(directory.join(SAVED_MARKERS_NAME))?;
        File::open(directory)?.sync_all()
    }
}

/// Returns the tokens in `store_path`. Unless it is an old copy, they include the record of its store.
pub(super) fn read_run_tokens(store_path: &Path) -> io::Result<Vec<String>> {
    let mut tokens = store_path.list_names()?;
    tokens.retain(|name| name.starts_with(START_TOKEN_PREFIX));
    tokens.extend(read_token(&store_path.join(STOP_TOKEN_NAME)));
    Ok(tokens)
}

/// Returns the token of the last start or stop of each store that has recorded one in the rendezvous
/// directory of `cluster`.
pub fn read_run_records(cluster: &ClusterFile) -> BTreeMap<StoreId, String> {
    let Some(directory) = cluster.get_rendezvous_directory() else { return BTreeMap::new() };
    let read_entry = |name: String| {
        let digits = name.strip_suffix(STOP_TOKEN_NAME)?.strip_suffix('.')?;
        Some((StoreId(u64::from_str_radix(digits, 16).ok()?), read_token(&directory.join(&name))?))
    };
    directory
        .as_path()
        .list_names()
        .unwrap_or_default()
        .into_iter()
        .filter_map(read_entry)
        .collect()
}

fn read_token(path: &Path) -> Option<String> {
    Some(String::from_utf8(read_short_record(path).ok()?).ok()?.trim_end().to_owned())
}

/// Returns `None` if there is no record at `path`.
fn read_record(path: &Path) -> Result<Option<Vec<u8>>, ServerError> {
    match read_short_record(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(ServerError::from_io(format!("read {path:?}"))),
    }
}

/// Fails unless `record`, which is in `record_path` and is not the stop token of the store, is its start
/// token. A damaged record shows as little as a missing one.
fn refuse_old_copy(
    directory: &DataDirectory,
    record_path: &Path,
    record: &[u8],
) -> Result<(), ServerError> {
    let text = String::from_utf8_lossy(record);
    let token = text.trim_end();
    let (event, digits) = match token.strip_prefix(START_TOKEN_PREFIX) {
        Some(digits) => ("started", digits),
        None => ("stopped", token),
    };
    if digits.len() != 16 || !digits.bytes().all(|digit| digit.is_ascii_hexdigit()) {
        tracing::warn!("{record_path:?} is damaged, so it cannot reveal an old copy; replacing it");
        return Ok(());
    }
    let path = directory.get_store_path();
    if path.join(token).try_exists().map_err(ServerError::from_io(format!("read {path:?}")))? {
        return Ok(());
    }
    let problem = format!(
        "is an old copy: the store has {event} later, as {record_path:?} records; put the current \
         directory back or, to continue from this copy, use `tuplelog restore`"
    );
    Err(ServerError::DataDirectory { path, problem })
}

/// Adds a new start token to the store, and returns the file that is to replace `record_path`. After a
/// crash at any step, the store has the token that is in `record_path`.
///
/// It then removes the unfinished replacements of other servers. So of two that start together, one fails
/// to rename its file, or reads the record of the other.
fn prepare_start_record(store_path: &Path, record_path: &Path) -> io::Result<TempPath> {
    let token = format!("{START_TOKEN_PREFIX}{:016x}", fastrand::u64(..));
    File::create(store_path.join(&token))?.sync_all()?;
    File::open(store_path)?.sync_all()?;
    let rendezvous = record_path.with_file_name("");
    let prefix = format!(".{}.new-", record_path.file_name().unwrap_or_default().display());
    let file = create_short_record(&rendezvous, &prefix, &format!("{token}\n"))?;
    let names = rendezvous.as_path().list_names()?;
    let others = names.iter().filter(|name| name.starts_with(&prefix) && !file.ends_with(name));
    remove_files(&rendezvous, others)?;
    Ok(file)
}

fn remove_files<'a>(
    directory: &Path,
    mut names: impl Iterator<Item = &'a String>,
) -> io::Result<()> {
    names.try_for_each(|name| ignore_not_found(fs::remove_file(directory.join(name))))
}

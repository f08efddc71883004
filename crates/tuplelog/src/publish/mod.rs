//! Output files that are logged, fenced and durable.
//!
//! The program writes each file in a *staging directory* with a unique name, beside its destination.
//! `publish` syncs the file, logs that name, and only then renames the file. Any incarnation may do the
//! rename, but it succeeds once, because it consumes its source. So a fenced incarnation cannot replace a
//! newer file, and a replay only [recreates](recreation) a file that is missing, or that it has undone.

mod existing_file;
mod recreation;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use tempfile::TempDir;
use tuplelog_protocol::ids::{Incarnation, ProcessId};
use tuplelog_session::DivergenceCause;

pub(crate) use self::recreation::format_origin;
use self::recreation::{RecreationMarkers, remove_process_markers};
use crate::restart_file::{StableReader, resolve_destination, resolve_parent};
use crate::{AsyncProcess, Bytes, Error, Result, Value};

/// The start of the name of every staging directory. It continues with `CLUSTER-PROCESS-INCARNATION-RANDOM`.
const STAGING_PREFIX: &str = ".tuplelog-";

/// The files that one handle has staged and not yet published.
pub(crate) struct StagedFiles {
    /// The part of the name of a staging directory that is the same in every incarnation.
    pub process_prefix: String,
    incarnation: Incarnation,
    /// Whether the handle must not change the directories of the destinations.
    is_read_only: bool,
    /// By absolute destination. A drop deletes them.
    staging_directories: BTreeMap<PathBuf, TempDir>,
    /// The directories from which the staging directories of earlier incarnations have been deleted.
    cleaned_directories: BTreeSet<PathBuf>,
    /// The same, for the files that they were downloading.
    pub download_directories: BTreeSet<PathBuf>,
    /// The [`format_origin`] of each file that a replay has downloaded, by canonical path.
    pub download_origins: BTreeMap<PathBuf, String>,
    /// Where a replay may have left markers, which the `finish` deletes.
    marker_roots: BTreeSet<PathBuf>,
}

impl StagedFiles {
    pub fn new(
        cluster_id: &str,
        process: ProcessId,
        incarnation: Incarnation,
        is_read_only: bool,
    ) -> Self {
        let cluster_hash = xxhash_rust::xxh3::xxh3_64(cluster_id.as_bytes());
        Self {
            process_prefix: format!("{STAGING_PREFIX}{cluster_hash:016x}-{process}-"),
            incarnation,
            is_read_only,
            staging_directories: BTreeMap::new(),
            cleaned_directories: BTreeSet::new(),
            download_directories: BTreeSet::new(),
            download_origins: BTreeMap::new(),
            marker_roots: BTreeSet::new(),
        }
    }

    fn create_staging_path(&mut self, destination: &Destination) -> io::Result<PathBuf> {
        let path = destination.get_path();
        if !self.staging_directories.contains_key(&path) {
            let prefix = format!("{}{}-", self.process_prefix, self.incarnation);
            let parent = if self.is_read_only {
                std::env::temp_dir()
            } else {
                destination.directory.clone()
            };
            let directory =
                tempfile::Builder::new().prefix(&prefix).rand_bytes(12).tempdir_in(parent)?;
            self.staging_directories.insert(path.clone(), directory);
        }
        Ok(self.staging_directories[&path].path().join(&destination.file_name))
    }
}

struct Destination {
    /// It is absolute, so the program may change its working directory before it publishes.
    directory: PathBuf,
    file_name: PathBuf,
}

impl Destination {
    fn resolve(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        match (path.parent(), path.file_name()) {
            (Some(directory), Some(file_name)) if !path.is_dir() => {
                // The rename replaces a link itself, but never a device or a link such as `/dev/stdout`.
                ignore_not_found(resolve_destination(&path).map(drop))?;
                Ok(Self { directory: directory.into(), file_name: file_name.into() })
            }
            _ => Err(io::Error::other("it is a directory; give the path of a file")),
        }
    }

    fn get_path(&self) -> PathBuf {
        self.directory.join(&self.file_name)
    }

    /// Makes the file in `staging_directory` durable under its present name.
    fn sync_staged_file(&self, staging_directory: &Path) -> io::Result<()> {
        StableReader::open(&staging_directory.join(&self.file_name))?.file.sync_all()?;
        sync_directory(staging_directory)?;
        sync_directory(&self.directory)
    }

    /// Returns the logged value: the path of the staged file, relative to `directory`.
    fn encode_record(&self, staging_directory: &Path) -> Value {
        let name = staging_directory.file_name().expect("a staging directory has a name");
        let path = Path::new(name).join(&self.file_name);
        Value::Bytes(Bytes::copy_from_slice(path.as_os_str().as_bytes()))
    }

    /// Returns the staging directory of `record`, unless another call or another file has logged that.
    fn decode_record(&self, record: &Value) -> Option<PathBuf> {
        let Value::Bytes(bytes) = record else { return None };
        let (name, file_name) = bytes.split_at(bytes.iter().position(|&byte| byte == b'/')?);
        let is_match = name.starts_with(STAGING_PREFIX.as_bytes())
            && &file_name[1..] == self.file_name.as_os_str().as_bytes();
        is_match.then(|| self.directory.join(OsStr::from_bytes(name)))
    }

    /// Renames `logged_path`, unless another incarnation has done so.
    fn rename_logged_file(
        &self,
        logged_path: &Path,
        markers: &RecreationMarkers,
    ) -> io::Result<()> {
        markers.remove_markers()?;
        ignore_not_found(fs::rename(logged_path, self.get_path()))?;
        // A replay may have found the destination missing until the rename.
        markers.remove_markers()
    }

    /// Deletes the staging directories of the incarnations before `incarnation`, as far as possible. The
    /// caller has repeated all their calls, so each of their logged files is published.
    fn delete_abandoned_files(&self, process_prefix: &str, incarnation: Incarnation) {
        let parse_incarnation = |name: &OsStr| {
            let (number, _) = name.to_str()?.strip_prefix(process_prefix)?.split_once('-')?;
            number.parse().ok().map(Incarnation)
        };
        for entry in fs::read_dir(&self.directory).into_iter().flatten().flatten() {
            if parse_incarnation(&entry.file_name()).is_some_and(|owner| owner < incarnation) {
                let _ = fs::remove_dir_all(entry.path());
            }
        }
    }
}

/// For a step that another incarnation may have made first, or made obsolete.
pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

impl AsyncProcess {
    pub(crate) fn stage_file(&mut self, path: &Path) -> Result<PathBuf> {
        let destination =
            Destination::resolve(path).map_err(|cause| self.fail_publication(path, &cause))?;
        if self.lock_restart_files()?.is_in_claimed_directory(&destination.directory) {
            let message =
                "it is in a restart directory, whose restore would bring back an earlier version";
            return Err(self.fail_publication(path, &io::Error::other(message)));
        }
        let result = self.staged_files.get_mut()?.create_staging_path(&destination);
        result.map_err(|cause| self.fail_publication(path, &cause))
    }

    pub(crate) async fn publish_staged_file(&mut self, path: &Path) -> Result<()> {
        self.check_no_exchange()?;
        let destination =
            Destination::resolve(path).map_err(|cause| self.fail_publication(path, &cause))?;
        let files = self.staged_files.get_mut()?;
        let is_read_only = files.is_read_only;
        let staging_directory = files.staging_directories.remove(&destination.get_path());
        let (canonical_path, destination, mut staging_directory) = self
            .run_file_operation(move || {
                let message =
                    "it is not staged; write it to the result of `create_staging_path` first";
                let staging_directory =
                    staging_directory.ok_or_else(|| io::Error::other(message))?;
                if !is_read_only {
                    destination.sync_staged_file(staging_directory.path())?;
                }
                Ok((resolve_parent(&destination.get_path())?, destination, staging_directory))
            })
            .await
            .map_err(|cause| self.fail_publication(path, &cause))?;

        // No other incarnation or process writes a restart file of this handle.
        let is_restart_file =
            !self.is_standby() && self.lock_restart_files()?.is_claimed(&canonical_path);
        let is_download = self
            .mark_replayed_download(canonical_path, &destination, staging_directory.path())
            .await?;
        // A call that fails may be logged all the same, and a successor then needs the file.
        staging_directory.disable_cleanup(!is_read_only);
        let started_at = Instant::now();
        let record = self.record(destination.encode_record(staging_directory.path())).await?;
        let Some(logged_directory) = destination.decode_record(&record) else {
            staging_directory.disable_cleanup(false);
            return Err(self.fail_with_divergence());
        };
        if is_read_only {
            return Ok(());
        }
        let is_live_call = logged_directory == staging_directory.path();
        staging_directory.disable_cleanup(is_live_call);
        let (sequence, logged_path) =
            (self.sequence(), logged_directory.join(&destination.file_name));
        let files = self.staged_files.get_mut()?;
        let markers = RecreationMarkers::new(&destination, &files.process_prefix);
        files.marker_roots.extend((!is_live_call).then(|| markers.root.clone()));
        let must_clean = is_live_call
            && files.incarnation > Incarnation(1)
            && files.cleaned_directories.insert(destination.directory.clone());
        let (process_prefix, incarnation) = (files.process_prefix.clone(), files.incarnation);
        let (is_renamed, needs_copy) = if is_live_call {
            (false, false)
        } else {
            let (logged_path, markers, target) =
                (logged_path.clone(), markers.clone(), destination.get_path());
            let inspect_paths = move || {
                let is_renamed = !logged_path.try_exists()?;
                Ok((is_renamed, is_renamed && (is_restart_file || markers.may_need_copy(&target)?)))
            };
            self.run_file_operation(inspect_paths)
                .await
                .map_err(|cause| self.fail_publication(path, &cause))?
        };
        if needs_copy && self.is_standby() {
            // It may be killed before it has recreated the last version.
            return Err(self.end_standby());
        }
        let complete_publication = move || {
            if needs_copy {
                let copy_path = staging_directory.path().join(&destination.file_name);
                ignore_not_found(markers.recreate_file(
                    &destination.get_path(),
                    &copy_path,
                    sequence,
                    is_restart_file,
                ))?;
            } else if !is_renamed {
                destination.rename_logged_file(&logged_path, &markers)?;
            }
            sync_directory(&destination.directory)?;
            // A successor repeats the restore or the download, and the program may remove this directory.
            if !is_live_call && (is_restart_file || is_download) {
                markers.remove_own_markers_and_parents()?;
            }
            // The file is published even if its staging directory remains.
            let _ = fs::remove_dir_all(logged_directory);
            if must_clean {
                destination.delete_abandoned_files(&process_prefix, incarnation);
            }
            Ok(())
        };
        let result = if is_renamed {
            self.run_file_operation(complete_publication).await
        } else {
            let confirmed_at = is_live_call.then_some(started_at);
            self.rename_unless_finished(confirmed_at, complete_publication).await?
        };
        result.map_err(|cause| self.fail_publication(path, &cause))
    }

    /// Refuses `operation`, a checkpoint or the `finish`, while a staged file exists. A successor that
    /// restored the checkpoint would publish only the rest of the file, and the `finish` would delete it.
    pub(crate) fn check_no_staged_file(&mut self, operation: &str) -> Result<()> {
        let mut directories = self.staged_files.get_mut()?.staging_directories.iter();
        let is_written = |(path, directory): &(&PathBuf, &TempDir)| {
            path.file_name().is_some_and(|name| directory.path().join(name).exists())
        };
        let Some(path) = directories.find(is_written).map(|(path, _)| path.clone()) else {
            return Ok(());
        };
        let message =
            format!("its staged file would be lost; publish or delete that before the {operation}");
        Err(self.fail_publication(&path, &io::Error::other(message)))
    }

    /// A download of this replay may have replaced the file of the `publish` that it is about to repeat. This must
    /// precede that call, after which a checkpoint can be durable whose successor does not repeat the download.
    /// Returns whether there was such a download. The copy in `staging_directory` then takes its role.
    async fn mark_replayed_download(
        &mut self,
        canonical_path: PathBuf,
        destination: &Destination,
        staging_directory: &Path,
    ) -> Result<bool> {
        let is_replaying = self.is_replaying();
        let files = self.staged_files.get_mut()?;
        let origin = files.download_origins.remove(&canonical_path);
        let Some(origin) = origin.filter(|_| is_replaying) else { return Ok(false) };
        let markers = RecreationMarkers::new(destination, &files.process_prefix);
        let (path, copy_path) =
            (canonical_path.clone(), staging_directory.join(&destination.file_name));
        let mark_download = move || {
            markers.mark_download(&path, &origin)?;
            Ok(format_origin(&copy_path.metadata()?))
        };
        let copy_origin = (self.run_file_operation(mark_download).await)
            .map_err(|cause| self.fail_publication(&destination.get_path(), &cause))?;
        self.staged_files.get_mut()?.download_origins.insert(canonical_path, copy_origin);
        Ok(true)
    }

    /// Must follow a `finish`, before which every recreated file has got its last version.
    pub(crate) fn delete_recreation_markers(&mut self) -> Result<()> {
        let files = self.staged_files.get_mut()?;
        for root in std::mem::take(&mut files.marker_roots) {
            remove_process_markers(&root, &files.process_prefix);
        }
        Ok(())
    }

    /// The error is fatal, because a replay need not repeat it (I1).
    fn fail_publication(&mut self, path: &Path, cause: &io::Error) -> Error {
        let error = Error::Configuration(format!("cannot publish {path:?}: {cause}"));
        self.fail_session(error.clone());
        error
    }

    fn fail_with_divergence(&mut self) -> Error {
        let error = Error::Divergence {
            process: self.identity.name.clone(),
            first_sequence: self.sequence(),
            last_sequence: self.sequence(),
            cause: DivergenceCause::DifferentCall,
        };
        self.fail_session(error.clone());
        error
    }
}

//! The data directory of an agent: its id, its lock, and one record and FIFO per worker.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::{AgentEpoch, AssignmentId, Launch, StandbyMode, environment};
use tuplelog_protocol::timing::{SERVERS, SUPERVISION};
use tuplelog_transport::{Dialer, DirectoryLock};

use crate::error::AgentError;
use crate::gang::{GangFiles, GangMetadata};
use crate::held_directory::HeldDirectory;
use crate::process::ProcessRecord;
use crate::procfs::{read_boot_id, read_if_present};

const WORKERS_DIRECTORY: &str = "workers";
const FIFOS_DIRECTORY: &str = "fifos";
const ISOLATION_DIRECTORY: &str = "isolated-workers";
const ID_FILE: &str = "id";
/// Names the directory and the agent that last used the id, so that a copy can be recognized.
const ORIGIN_FILE: &str = "origin";
/// Counts the agents that have started in the directory, or in the one that it was copied from.
const START_COUNT_FILE: &str = "start-count";
const SOCKET_FILE: &str = "checkpoints";
const SPARE_FILE_PREFIX: &str = "spare-";
/// Names the boot of the last holder of the lock.
const BOOT_FILE: &str = "boot";
/// Names the cluster to which the id and the records belong.
const CLUSTER_FILE: &str = "cluster-id";

/// What an agent records about a worker, so that its successor can adopt it. A spare has the default values
/// for what depends on the assignment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerMetadata {
    /// The logical process.
    pub process: ProcessId,
    /// The assignment under which the worker was started.
    pub epoch: AssignmentEpoch,
    /// The `placement_token` of that assignment.
    #[serde(default)]
    pub placement_token: u64,
    /// The name of the space.
    pub space: String,
    /// The name of the process.
    pub name: String,
    /// The file that receives the output of the worker.
    pub output_path: PathBuf,
    /// What the shim starts. Records of release 0.1.0 lack it.
    #[serde(default)]
    pub launch: Launch,
    /// The index of the process in its group, and the size of that.
    #[serde(default)]
    pub group_position: (u32, u32),
    /// Present if the worker was started as a standby.
    #[serde(default)]
    pub standby_mode: Option<StandbyMode>,
    /// The agent that started the worker. Records up to release 0.3.0 lack it.
    #[serde(default)]
    pub agent: Option<AgentId>,
    /// The number of streams of the worker.
    #[serde(default)]
    pub stream_count: u32,
    /// What the worker inherits from the submitter of its job.
    #[serde(default)]
    pub context: SubmitterContext,
    /// The numbers of the logical processors that it is bound to, or none for those of the agent.
    #[serde(default)]
    pub cores: Vec<usize>,
    /// Present for a machine of a gang.
    #[serde(default)]
    pub gang: Option<GangMetadata>,
    /// The cluster file of that agent. Records up to release 0.10.0 lack it.
    #[serde(default)]
    pub agent_file: PathBuf,
}

impl WorkerMetadata {
    /// Returns whether it has yet to get an assignment, whose epochs start at 1.
    pub(crate) fn is_spare(&self) -> bool {
        self.epoch == AssignmentEpoch(0)
    }

    /// Returns whether it is a machine of a gang that runs only what the others launch.
    pub(crate) fn is_further_machine(&self) -> bool {
        self.gang.as_ref().is_some_and(|gang| gang.machine_index > 0)
    }

    /// Returns the path of the socket of its shim.
    pub(crate) fn get_shim_socket_path(&self) -> &Path {
        self.get_variable(environment::SHIM_SOCKET).unwrap_or_default().as_ref()
    }

    /// Returns the highest epoch that an agent in the data directory of the worker can have had. That may be a
    /// successor of the agent that started it.
    pub(crate) fn read_agent_epoch(&self) -> Option<AgentEpoch> {
        let root = Path::new(self.get_variable(environment::ISOLATION_DIRECTORY)?).parent()?;
        let start_count = fs::read_to_string(root.join(START_COUNT_FILE)).ok()?.parse().ok()?;
        Some(AgentEpoch { start_count, token: u64::MAX })
    }

    pub(crate) fn get_assignment_id(&self) -> AssignmentId {
        AssignmentId { process: self.process, epoch: self.epoch }
    }

    /// Returns a variable that the agent, the job or its submitter sets. A later variable overrides an earlier one.
    pub(crate) fn get_variable(&self, name: &str) -> Option<&str> {
        let mut variables = self.context.environment.iter().chain(&self.launch.environment);
        variables.rfind(|(own_name, _)| own_name == name).map(|(_, value)| value.as_str())
    }
}

/// The locked data directory of an agent. While it exists, nobody else starts a worker there.
#[derive(Debug)]
pub struct DataDirectory {
    root: HeldDirectory,
    /// The records.
    pub(crate) workers: HeldDirectory,
    /// The FIFOs, the records of spares, and the sockets of the agent and the shims.
    pub(crate) fifos: HeldDirectory,
    /// A worker that reaches no server creates a file here, named by its assignment.
    pub(crate) isolation: HeldDirectory,
    /// Notified while the socket is missing.
    pub(crate) socket_removal: Notify,
    state: Mutex<RootState>,
}

#[derive(Debug)]
struct RootState {
    /// `None` while another agent has the directory.
    lock: Option<DirectoryLock>,
    /// The names and contents of the files that identify the agent.
    files: Vec<(&'static str, String)>,
    touched_at: Option<Instant>,
}

impl DataDirectory {
    /// Creates the directory if needed, for its owner alone, and locks it. It takes over the lock of
    /// another machine or boot whose agent is silent.
    pub fn lock(path: &Path) -> Result<Self, AgentError> {
        let path = std::path::absolute(path).map_err(AgentError::for_path(path))?;
        let open = |own| HeldDirectory::open(own).map_err(AgentError::for_path(&path));
        let root = open(path.clone())?;
        let lock = acquire_lock(root.descriptor_path()).map_err(AgentError::for_path(&path))?;
        let lock = Some(lock.ok_or_else(|| AgentError::Locked(path.clone()))?);
        Ok(Self {
            root,
            workers: open(path.join(WORKERS_DIRECTORY))?,
            fifos: open(path.join(FIFOS_DIRECTORY))?,
            isolation: open(path.join(ISOLATION_DIRECTORY))?,
            socket_removal: Notify::new(),
            state: Mutex::new(RootState { lock, files: Vec::new(), touched_at: None }),
        })
    }

    pub(crate) fn answer_lock_probe(&self) {
        self.state.lock().lock.iter().for_each(DirectoryLock::answer_probe);
    }

    /// Creates again what a cleaner of temporary files has deleted, and keeps the rest from aging. The
    /// files of running workers are not created again: the agent has them open. This blocks.
    pub(crate) fn restore_files(&self) -> io::Result<()> {
        let (mut state, root) = (self.state.lock(), self.root.descriptor_path());
        if self.root.restore_directory()?
            || state.lock.as_ref().is_none_or(DirectoryLock::is_deleted)
        {
            state.lock = None;
            let lock = DirectoryLock::acquire(root, None)?;
            state.lock = Some(lock.ok_or_else(|| io::Error::other("another agent uses it"))?);
        }
        let subdirectories = [&self.workers, &self.fifos, &self.isolation];
        subdirectories.iter().try_for_each(|own| own.restore_directory().map(drop))?;
        for (name, text) in state.files.iter().filter(|(name, _)| !root.join(name).exists()) {
            fs::write(root.join(name), text)?;
        }
        if !self.fifos.descriptor_path().join(SOCKET_FILE).exists() {
            self.socket_removal.notify_one();
        }
        if state
            .touched_at
            .is_none_or(|time| time.elapsed() >= SUPERVISION.directory_touch_interval)
        {
            state.touched_at = Some(Instant::now());
            subdirectories.into_iter().chain([&self.root]).for_each(HeldDirectory::touch_files);
        }
        Ok(())
    }

    /// Records that the directory belongs to the cluster `cluster_id`. If it has belonged to another, such
    /// as the original of a restored cluster, its id and its records are discarded. It fails while a
    /// worker of that cluster runs.
    pub(crate) fn bind_to_cluster(&self, cluster_id: &str) -> Result<(), AgentError> {
        let (root, describe_io) =
            (self.root.descriptor_path(), || AgentError::for_path(self.path()));
        let stored_id = read_if_present(&root.join(CLUSTER_FILE)).map_err(describe_io())?;
        let records = list_workers(self.path())?;
        let is_own_worker = |record: &ProcessRecord<WorkerMetadata>| {
            let mut variables = record.metadata.launch.environment.iter();
            variables
                .all(|(name, value)| name != environment::AGENT_CLUSTER_ID || value == cluster_id)
        };
        // A directory from before 0.7.0 names its cluster only in its records.
        if stored_id.as_ref().is_some_and(|id| !id.is_empty() && id != cluster_id)
            || !records.iter().all(is_own_worker)
        {
            let mut handles = records.iter().filter_map(|record| record.handle.as_ref());
            if let Some(worker) = handles.find(|handle| handle.is_running()) {
                return Err(AgentError::OtherCluster {
                    path: self.path().to_owned(),
                    pid: worker.pid(),
                });
            }
            tracing::warn!(path = ?self.path(), "another cluster has used the directory; taking a new id");
            fs::write(root.join(ID_FILE), "").map_err(describe_io())?;
            records.iter().for_each(|record| self.remove_record(record.metadata.process));
        }
        if stored_id.as_deref() != Some(cluster_id) {
            fs::write(root.join(CLUSTER_FILE), cluster_id).map_err(describe_io())?;
        }
        self.state.lock().files.push((CLUSTER_FILE, cluster_id.to_owned()));
        Ok(())
    }

    /// Returns the id of the agent `name`, which is chosen on first use. A lost id costs one lease.
    ///
    /// The directory may be a copy, as in a machine image, and the agent of the original may run. So the
    /// id and the records pass to another name only in the very same directory.
    pub(crate) fn load_agent_id(&self, name: &str) -> Result<AgentId, AgentError> {
        let root = self.root.descriptor_path();
        let load_id = || {
            let (boot_id, identity) = (read_boot_id()?, identify_directory(root)?);
            let origin = read_if_present(&root.join(ORIGIN_FILE))?.unwrap_or_default();
            let is_copy =
                origin.split_once('\n').is_some_and(|old| old.0 != identity && old.1 != name);
            if is_copy {
                tracing::warn!(path = ?self.path(), "another agent has used the directory; taking a new id");
                for entry in fs::read_dir(self.workers.descriptor_path())? {
                    fs::remove_file(entry?.path())?;
                }
            }
            let id = read_if_present(&root.join(ID_FILE))?.and_then(|text| text.parse().ok());
            let id = AgentId(id.filter(|_| !is_copy).unwrap_or_else(|| fastrand::u64(1..)));
            let origin = format!("{identity}\n{name}");
            let files =
                vec![(ID_FILE, id.to_string()), (ORIGIN_FILE, origin), (BOOT_FILE, boot_id)];
            for (name, text) in &files {
                if read_if_present(&root.join(name))?.as_ref() != Some(text) {
                    fs::write(root.join(name), text)?;
                }
            }
            self.state.lock().files.extend(files);
            Ok(id)
        };
        load_id().map_err(AgentError::for_path(self.path()))
    }

    /// Records a start, and returns its epoch. Must follow [`Self::load_agent_id`].
    pub(crate) fn advance_epoch(&self) -> Result<AgentEpoch, AgentError> {
        let path = self.root.descriptor_path().join(START_COUNT_FILE);
        let increment_count = || {
            let last_count = read_if_present(&path)?.and_then(|text| text.parse::<u64>().ok());
            let start_count = last_count.unwrap_or(0) + 1;
            // The text never gets shorter, and an overwrite needs no free space.
            let mut file =
                fs::File::options().write(true).create(true).truncate(false).open(&path)?;
            file.write_all(start_count.to_string().as_bytes())?;
            file.sync_data()?;
            self.state.lock().files.push((START_COUNT_FILE, start_count.to_string()));
            Ok(AgentEpoch { start_count, token: fastrand::u64(..) })
        };
        increment_count().map_err(AgentError::for_path(self.path()))
    }

    /// Makes the next agent take a new id. With this one, it would fence the agent that has fenced this.
    pub(crate) fn discard_agent_id(&self) -> Result<(), AgentError> {
        self.state.lock().files.clear();
        let path = self.root.descriptor_path().join(ID_FILE);
        fs::write(path, "").map_err(AgentError::for_path(self.path()))
    }

    /// Returns the path, for this process, of the record of the worker of `process`.
    pub(crate) fn get_record_path(&self, process: ProcessId) -> PathBuf {
        self.workers.descriptor_path().join(process.to_string())
    }

    /// Returns the path, for this process, of the FIFO that the shim of that worker reads.
    pub(crate) fn get_fifo_path(&self, process: ProcessId) -> PathBuf {
        self.fifos.descriptor_path().join(process.to_string())
    }

    /// Returns the paths, for this process, of the record and the FIFO of a worker or a spare.
    pub(crate) fn get_shim_paths(&self, metadata: &WorkerMetadata) -> [PathBuf; 2] {
        if !metadata.is_spare() {
            return [self.get_record_path(metadata.process), self.get_fifo_path(metadata.process)];
        }
        let socket_path = self.import_path(metadata.get_shim_socket_path());
        ["record", "fifo"].map(|extension| socket_path.with_extension(extension))
    }

    /// Returns a new path, for this process, for the socket of a shim in a group with spares. It cannot depend
    /// on the process, and no program that an earlier shim has left behind has it.
    pub(crate) fn generate_spare_socket_path(&self) -> PathBuf {
        let name = format!("{SPARE_FILE_PREFIX}{:016x}.socket", fastrand::u64(..));
        self.fifos.descriptor_path().join(name)
    }

    /// Removes those files of a shim that has exited which no later worker of its process replaces.
    pub(crate) fn remove_spare_files(&self, metadata: &WorkerMetadata) {
        let _ = fs::remove_file(self.import_path(metadata.get_shim_socket_path()));
        if metadata.gang.is_some() {
            GangFiles::new(self.fifos.descriptor_path(), metadata.get_assignment_id())
                .remove_files();
        }
        if metadata.is_spare() {
            self.get_shim_paths(metadata).into_iter().for_each(|path| _ = fs::remove_file(path));
        }
    }

    /// Removes the files of the spares of earlier agents, except the sockets of `workers`.
    pub(crate) fn remove_orphaned_spare_files<'a>(
        &self,
        workers: impl Iterator<Item = &'a WorkerMetadata>,
    ) {
        let used_paths =
            Vec::from_iter(workers.map(|worker| self.import_path(worker.get_shim_socket_path())));
        for entry in fs::read_dir(self.fifos.descriptor_path()).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(SPARE_FILE_PREFIX)
                && !used_paths.contains(&entry.path())
            {
                let _ = fs::remove_file(entry.path());
            }
        }
    }

    /// Returns the path, for this process, of the socket of the shim of that worker.
    pub(crate) fn get_shim_socket_path(&self, process: ProcessId) -> PathBuf {
        self.get_fifo_path(process).with_extension("socket")
    }

    /// Returns the path, for this process, of the socket on which workers save and restore peer
    /// checkpoints.
    pub(crate) fn get_socket_path(&self) -> PathBuf {
        self.fifos.descriptor_path().join(SOCKET_FILE)
    }

    /// Converts the path of a file in `fifos` to the one for other processes.
    pub(crate) fn export_path(&self, own_path: &Path) -> PathBuf {
        self.fifos.path().join(own_path.file_name().unwrap_or_default())
    }

    fn import_path(&self, exported_path: &Path) -> PathBuf {
        self.fifos.descriptor_path().join(exported_path.file_name().unwrap_or_default())
    }

    pub(crate) fn remove_record(&self, process: ProcessId) {
        let _ = fs::remove_file(self.get_fifo_path(process));
        let _ = fs::remove_file(self.get_shim_socket_path(process));
        let _ = fs::remove_file(self.get_record_path(process));
    }

    pub(crate) fn path(&self) -> &Path {
        self.root.path()
    }

    pub(crate) fn get_address_path(&self) -> PathBuf {
        self.path().join(Dialer::ADDRESS_FILE_NAME)
    }

    /// Returns where the output of `space` goes if its job names no directory.
    pub(crate) fn get_output_directory(&self, space: &str) -> PathBuf {
        self.path().join("output").join(crate::output::escape_file_name(space))
    }
}

/// Returns a text that no copy of `directory` has. A machine image keeps the inode numbers of a local file
/// system. On a shared one, as under Slurm, the directory passes between machines under its lock.
fn identify_directory(directory: &Path) -> io::Result<String> {
    let local_types = [
        libc::BTRFS_SUPER_MAGIC,
        libc::EXT4_SUPER_MAGIC,
        libc::OVERLAYFS_SUPER_MAGIC,
        libc::TMPFS_MAGIC,
        libc::XFS_SUPER_MAGIC,
    ];
    let is_local = local_types.contains(&(rustix::fs::statfs(directory)?.f_type as _));
    let boot_id = if is_local { read_boot_id()? } else { String::new() };
    Ok(format!("{} {boot_id}", directory.metadata()?.ino()))
}

/// A holder in this boot is alive, because the kernel would have released its lock. One in another boot
/// may only be paused, so it keeps the agent id, and neither agent can signal the workers of the other.
fn acquire_lock(directory: &Path) -> io::Result<Option<DirectoryLock>> {
    let (boot_id, boot_path) = (read_boot_id()?, directory.join(BOOT_FILE));
    let deadline = Instant::now() + SUPERVISION.exit_timeout;
    let mut lock = DirectoryLock::acquire(directory, None)?;
    while lock.is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(5));
        lock = DirectoryLock::acquire(directory, None)?;
    }
    let holder_boot_id = read_if_present(&boot_path)?;
    if holder_boot_id.as_ref() == Some(&boot_id) {
        return Ok(lock);
    }
    if lock.is_none() && holder_boot_id.is_some() {
        lock = DirectoryLock::acquire(directory, Some(SERVERS.lock_holder_timeout))?;
        if lock.is_some() {
            fs::write(directory.join(ID_FILE), "")?;
        }
    }
    if lock.is_some() {
        fs::write(boot_path, boot_id)?;
    }
    Ok(lock)
}

/// Reads the worker records in `data_directory`, in order of process id. The list is complete if
/// the caller holds the [`DataDirectory`], but a worker that is still starting has no handle.
pub fn list_workers(
    data_directory: &Path,
) -> Result<Vec<ProcessRecord<WorkerMetadata>>, AgentError> {
    let path = data_directory.join(WORKERS_DIRECTORY);
    match read_records(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result.map_err(AgentError::for_path(&path)),
    }
}

fn read_records(directory: &Path) -> io::Result<Vec<ProcessRecord<WorkerMetadata>>> {
    let mut records: Vec<ProcessRecord<WorkerMetadata>> = Vec::new();
    for entry in fs::read_dir(directory)? {
        records.extend(ProcessRecord::read(&entry?.path())?);
    }
    records.sort_by_key(|record| record.metadata.process);
    Ok(records)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown};

    use super::*;

    #[test]
    fn silent_holder_loses_the_lock_and_keeps_its_id_only_in_another_boot() {
        let path = tempfile::tempdir().unwrap();
        let holder = DataDirectory::lock(path.path()).unwrap();
        let old_id = holder.load_agent_id("a").unwrap();
        assert!(matches!(DataDirectory::lock(path.path()), Err(AgentError::Locked(_))));

        fs::write(path.path().join(BOOT_FILE), "the boot of a dead machine").unwrap();

        assert_ne!(DataDirectory::lock(path.path()).unwrap().load_agent_id("a").unwrap(), old_id);
    }

    #[test]
    fn copy_for_another_name_gets_a_new_id_and_no_records() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let load_id = |path: &Path, name| DataDirectory::lock(path).unwrap().load_agent_id(name);
        let id = load_id(original.path(), "old").unwrap();
        assert_eq!(load_id(original.path(), "renamed").unwrap(), id);
        for name in [ID_FILE, ORIGIN_FILE] {
            fs::copy(original.path().join(name), copy.path().join(name)).unwrap();
        }
        let record_path = copy.path().join("workers/1");
        fs::create_dir(copy.path().join(WORKERS_DIRECTORY)).unwrap();
        fs::write(&record_path, "").unwrap();

        assert_ne!(load_id(copy.path(), "other").unwrap(), id);
        assert!(!record_path.exists());
    }

    #[test]
    fn deleted_directory_is_restored_and_locked_against_cleaners() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("agent");
        let directory = DataDirectory::lock(&path).unwrap();
        let id = directory.load_agent_id("a").unwrap();
        fs::remove_dir_all(&path).unwrap();

        directory.restore_files().unwrap();

        assert!(DirectoryLock::acquire(&path, None).unwrap().is_none());
        for name in ["", WORKERS_DIRECTORY, FIFOS_DIRECTORY] {
            assert!(fs::File::open(path.join(name)).unwrap().try_lock().is_err(), "{name}");
        }
        assert_eq!(fs::read_to_string(path.join(ID_FILE)).unwrap(), id.to_string());
    }

    #[test]
    fn directory_that_replaces_a_deleted_one_is_not_used_if_others_can_write_to_it() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("agent");
        let directory = DataDirectory::lock(&path).unwrap();
        fs::remove_dir_all(&path).unwrap();
        fs::create_dir_all(path.join(WORKERS_DIRECTORY)).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o777)).unwrap();

        assert!(directory.restore_files().is_err());
        assert!(fs::write(directory.get_record_path(ProcessId(1)), "").is_err());
    }

    #[test]
    fn directory_that_another_user_created_first_is_refused() {
        let parent = tempfile::tempdir().unwrap();
        fs::set_permissions(&parent, fs::Permissions::from_mode(0o1777)).unwrap();
        let path = parent.path().join("agent");
        DataDirectory::lock(&path).unwrap();
        // Only root can change the owner.
        if rustix::process::geteuid().is_root() {
            chown(&path, Some(12345), None).unwrap();
            let error = DataDirectory::lock(&path).unwrap_err();
            assert!(format!("{error:?}").contains("user id 12345"), "{error:?}");
        }
    }
}

//! The data directory of an agent: its id, its lock, and one record and FIFO per worker.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::{AssignmentId, Launch};
use tuplelog_transport::{DirectoryLock, create_trusted_directory};

use crate::error::AgentError;
use crate::process::ProcessRecord;
use crate::procfs::{read_boot_id, read_if_present};

const WORKERS_DIRECTORY: &str = "workers";
const FIFOS_DIRECTORY: &str = "fifos";
const ISOLATION_DIRECTORY: &str = "isolated-workers";
const ID_FILE: &str = "id";
/// Names the boot of the last holder of the lock.
const BOOT_FILE: &str = "boot";
/// The child of a killed agent holds the lock until it has called `exec`.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// What an agent records about a worker, so that its successor can adopt it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerMetadata {
    /// The logical process.
    pub process: ProcessId,
    /// The assignment under which the worker was started.
    pub epoch: AssignmentEpoch,
    /// The name of the space.
    pub space: String,
    /// The name of the process.
    pub name: String,
    /// The file that receives the output of the worker.
    pub output_path: PathBuf,
    /// What the shim starts. Records of release 0.1.0 lack it.
    #[serde(default)]
    pub launch: Launch,
    /// For a standby, the file that exists until it is promoted. Its output is withheld meanwhile.
    #[serde(default)]
    pub standby_path: Option<PathBuf>,
}

impl WorkerMetadata {
    pub(crate) fn get_assignment_id(&self) -> AssignmentId {
        AssignmentId { process: self.process, epoch: self.epoch }
    }
}

/// The locked data directory of an agent. While it exists, nobody else starts a worker there.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    lock: DirectoryLock,
}

impl DataDirectory {
    /// Creates the directory if needed, for its owner alone, and locks it. It takes over the lock of
    /// another machine or boot whose agent is silent.
    pub fn lock(path: &Path) -> Result<Self, AgentError> {
        let path = std::path::absolute(path).map_err(AgentError::for_path(path))?;
        for name in [WORKERS_DIRECTORY, FIFOS_DIRECTORY, ISOLATION_DIRECTORY] {
            create_trusted_directory(&path.join(name), 0o700)
                .map_err(AgentError::for_path(&path))?;
        }
        let lock = acquire_lock(&path).map_err(AgentError::for_path(&path))?;
        Ok(Self { lock: lock.ok_or_else(|| AgentError::Locked(path.clone()))?, path })
    }

    pub(crate) fn answer_lock_probe(&self) {
        self.lock.answer_probe();
    }

    /// Returns the id of the agent, which is chosen on first use. A lost id costs one lease.
    pub(crate) fn load_agent_id(&self) -> Result<AgentId, AgentError> {
        let path = self.path.join(ID_FILE);
        if let Some(id) = fs::read_to_string(&path).ok().and_then(|text| text.parse().ok()) {
            return Ok(AgentId(id));
        }
        let id = AgentId(fastrand::u64(1..));
        fs::write(&path, id.to_string()).map_err(AgentError::for_path(&path))?;
        Ok(id)
    }

    /// Returns the path of the record of the worker of `process`.
    pub(crate) fn get_record_path(&self, process: ProcessId) -> PathBuf {
        self.path.join(WORKERS_DIRECTORY).join(process.to_string())
    }

    /// Returns the path of the FIFO that the shim of that worker reads.
    pub(crate) fn get_fifo_path(&self, process: ProcessId) -> PathBuf {
        self.path.join(FIFOS_DIRECTORY).join(process.to_string())
    }

    /// Returns the directory in which a worker that reaches no server writes a file, named by its assignment.
    pub(crate) fn get_isolation_path(&self) -> PathBuf {
        self.path.join(ISOLATION_DIRECTORY)
    }

    /// Returns the path of the socket on which workers save and restore peer checkpoints.
    pub(crate) fn get_socket_path(&self) -> PathBuf {
        self.path.join(FIFOS_DIRECTORY).join("checkpoints")
    }

    /// Returns the [`WorkerMetadata::standby_path`] of that worker.
    pub(crate) fn get_standby_path(&self, process: ProcessId) -> PathBuf {
        self.get_fifo_path(process).with_extension("standby")
    }

    pub(crate) fn remove_record(&self, process: ProcessId) {
        let _ = fs::remove_file(self.get_fifo_path(process));
        let _ = fs::remove_file(self.get_standby_path(process));
        let _ = fs::remove_file(self.get_record_path(process));
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Returns where the output of `space` goes if its job names no directory.
    pub(crate) fn get_output_directory(&self, space: &str) -> PathBuf {
        self.path.join("output").join(crate::output::escape_file_name(space))
    }
}

/// A holder in this boot is alive, because the kernel would have released its lock. One in another boot
/// may only be paused, so it keeps the agent id, and neither agent can signal the workers of the other.
fn acquire_lock(directory: &Path) -> io::Result<Option<DirectoryLock>> {
    let (boot_id, boot_path) = (read_boot_id()?, directory.join(BOOT_FILE));
    let deadline = Instant::now() + LOCK_TIMEOUT;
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
        lock = DirectoryLock::acquire(directory, Some(DirectoryLock::PROBE_TIMEOUT))?;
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
        let old_id = holder.load_agent_id().unwrap();
        assert!(matches!(DataDirectory::lock(path.path()), Err(AgentError::Locked(_))));

        fs::write(path.path().join(BOOT_FILE), "the boot of a dead machine").unwrap();

        assert_ne!(DataDirectory::lock(path.path()).unwrap().load_agent_id().unwrap(), old_id);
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

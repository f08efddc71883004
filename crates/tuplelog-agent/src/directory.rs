//! The data directory of an agent: its id, its lock, and one record and FIFO per worker.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::{AssignmentId, Launch};
use tuplelog_transport::create_trusted_directory;

use crate::error::AgentError;
use crate::process::ProcessRecord;

const WORKERS_DIRECTORY: &str = "workers";
const FIFOS_DIRECTORY: &str = "fifos";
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
    _lock: File,
}

impl DataDirectory {
    /// Creates the directory if needed, for its owner alone, and locks it.
    pub fn lock(path: &Path) -> Result<Self, AgentError> {
        let path = std::path::absolute(path).map_err(AgentError::for_path(path))?;
        for name in [WORKERS_DIRECTORY, FIFOS_DIRECTORY] {
            create_trusted_directory(&path.join(name), 0o700)
                .map_err(AgentError::for_path(&path))?;
        }
        let lock = File::create(path.join("lock")).map_err(AgentError::for_path(&path))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(Self { path, _lock: lock }),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(5));
                }
                Err(TryLockError::WouldBlock) => return Err(AgentError::Locked(path)),
                Err(TryLockError::Error(source)) => return Err(AgentError::File { path, source }),
            }
        }
    }

    /// Returns the id of the agent, which is chosen on first use. A lost id costs one lease.
    pub(crate) fn load_agent_id(&self) -> Result<AgentId, AgentError> {
        let path = self.path.join("id");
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

    /// Returns the path of the file that a worker creates while it reaches no server.
    pub(crate) fn get_isolation_path(&self) -> PathBuf {
        self.path.join("isolated")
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

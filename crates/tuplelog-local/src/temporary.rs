//! Temporary clusters, which leave no process or file behind.
//!
//! The owner removes the cluster when it drops it. In case the owner is killed instead, a cleaner
//! process in another process group waits for the end of a pipe that only the owner writes to.

use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::cluster::LocalCluster;
use crate::error::LocalError;
use crate::options::LocalOptions;
use crate::rollback_markers::remove_rollback_markers_under;

const DIRECTORY_PREFIX: &str = "tuplelog-temporary-";
const LOG_TAIL_LINE_COUNT: usize = 25;

/// The process that runs [`clean_up_after_owner`]. Dropping it makes it clean up.
#[derive(Debug)]
pub(crate) struct Cleaner(Child);

impl Cleaner {
    fn spawn(executable: &Path, directory: &Path) -> io::Result<Self> {
        let mut command = Command::new(executable);
        command
            .args(["local", "clean-up", "--dir"])
            .arg(directory.canonicalize()?)
            .process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }
}

impl Drop for Cleaner {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.0.wait();
    }
}

impl LocalCluster {
    /// Starts a cluster in a new directory under `$TMPDIR`. Its nodes, workers and files are removed
    /// when the value is dropped, or soon after this process is killed.
    pub fn start_temporary(executable: &Path, options: &LocalOptions) -> Result<Self, LocalError> {
        Self::start_temporary_in(executable, &std::env::temp_dir(), options)
    }

    /// Does what [`Self::start_temporary`] does, in a new directory under `parent_directory`.
    pub fn start_temporary_in(
        executable: &Path,
        parent_directory: &Path,
        options: &LocalOptions,
    ) -> Result<Self, LocalError> {
        let directory = tempfile::Builder::new()
            .prefix(DIRECTORY_PREFIX)
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent_directory)
            .map_err(LocalError::for_path(parent_directory))?;
        let cleaner = Cleaner::spawn(executable, directory.path())
            .map_err(LocalError::for_path(executable))?;
        let mut cluster = Self::start(executable, &directory.keep(), options)?;
        cluster.cleaner = Some(cleaner);
        Ok(cluster)
    }

    /// Shows why a test has failed, before the logs are removed.
    fn print_log_tails(&self) {
        for node in self.nodes() {
            // Some tests replace a log by a FIFO, whose open would block.
            let path = Some(self.get_log_path(&node.name)).filter(|path| path.is_file());
            let log = path.and_then(|path| std::fs::read_to_string(path).ok()).unwrap_or_default();
            let lines = Vec::from_iter(log.lines());
            let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
            eprintln!("The log of {} ends with:\n{tail}", node.name);
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if self.cleaner.is_some() {
            // The nodes are children of this process, so only it can reap them. The cleaner then
            // removes the files.
            let _ = self.kill_all();
            if std::thread::panicking() {
                self.print_log_tails();
            }
        }
    }
}

/// The body of `tuplelog local clean-up`: waits for the end of standard input, then kills the
/// temporary cluster in `directory` and removes the directory and the rollback markers.
pub fn clean_up_after_owner(directory: &Path) -> Result<(), LocalError> {
    let name = directory.file_name().unwrap_or_default();
    if !name.to_string_lossy().starts_with(DIRECTORY_PREFIX) {
        return Err(LocalError::InvalidOptions(format!(
            "{directory:?} is not a temporary cluster; use `tuplelog local stop`"
        )));
    }
    let _ = io::copy(&mut io::stdin(), &mut io::sink());
    let kill_result = match LocalCluster::open(Path::new(""), directory) {
        Err(LocalError::NoCluster(_)) => Ok(()),
        cluster => cluster.and_then(|cluster| cluster.kill_all()).map(drop),
    };
    let result = kill_result.and(remove_rollback_markers_under(directory));
    std::fs::remove_dir_all(directory).map_err(LocalError::for_path(directory)).and(result)
}

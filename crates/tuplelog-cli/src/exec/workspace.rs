//! The directories in which the command runs, and their protection from other incarnations.
//!
//! Nothing can stop a paused model from writing to its paths when it wakes up. So its successor either uses
//! other paths, or waits until all its OS processes have ended.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::process::Command;
use tuplelog::AsyncProcess;
use tuplelog_protocol::job::environment;
use tuplelog_transport::ClusterFile;

use super::owner_file::OwnerFile;
use super::scratch::ScratchDirectory;
use super::state_path::StatePath;
use crate::GlobalOptions;
use crate::in_worker::is_in_replay;

pub(super) const REMEDY: &str =
    "pass --scratch-dir, which gives each incarnation a directory of its own";

pub(super) struct Cluster {
    pub id: String,
    pub path: PathBuf,
}

impl Cluster {
    pub fn load(global: &GlobalOptions) -> anyhow::Result<Self> {
        let path = global.get_cluster_path()?;
        Ok(Self { id: ClusterFile::load(&path)?.cluster_id().to_owned(), path })
    }
}

pub(super) struct Workspace {
    pub working_directory: PathBuf,
    pub state_directory: PathBuf,
    /// Present without `--scratch-dir`.
    pub state_path: Option<StatePath>,
    protection: Protection,
}

enum Protection {
    /// The command inherits the locked file.
    Lock(OwnerFile),
    Scratch(ScratchDirectory),
}

impl Workspace {
    /// Returns once the state directory is that of the checkpoint, or the initial one.
    pub async fn prepare_in_place(
        process: &mut AsyncProcess,
        cluster: &Cluster,
        state_path: &Path,
    ) -> anyhow::Result<Self> {
        process.check_writable(state_path)?;
        fs::create_dir_all(state_path).with_context(|| format!("cannot create {state_path:?}"))?;
        let resolved_path = StatePath::resolve(process, cluster, state_path)?;
        let (working_directory, state_directory) =
            (std::env::current_dir()?, resolved_path.directory.clone());
        ensure!(
            !working_directory.starts_with(&state_directory),
            "a restore replaces --state-dir {state_path:?}, so it must not contain the working directory"
        );
        let lock = OwnerFile::acquire(process, cluster, &state_directory).await?;
        // A replay from the start would find the initial state overwritten.
        if !process.restore_saved_directory(&state_directory).await? {
            process.checkpoint_directory_and_wait(&state_directory).await?;
        }
        Ok(Self {
            working_directory,
            state_directory,
            state_path: Some(resolved_path),
            protection: Protection::Lock(lock),
        })
    }

    pub fn from_scratch_directory(scratch: ScratchDirectory) -> Self {
        Self {
            working_directory: scratch.get_path().to_owned(),
            state_directory: scratch.get_state_directory(),
            state_path: None,
            protection: Protection::Scratch(scratch),
        }
    }

    pub fn configure_command(&self, command: &mut Command) -> io::Result<()> {
        command.env(environment::ORIGINAL_DIRECTORY, std::env::current_dir()?);
        match &self.protection {
            Protection::Lock(owner_file) => fcntl_setfd(&owner_file.file, FdFlags::empty())?,
            Protection::Scratch(_) => {
                command.current_dir(&self.working_directory).env("PWD", &self.working_directory);
            }
        }
        Ok(())
    }

    pub fn get_scratch_directory(&self) -> Option<PathBuf> {
        matches!(self.protection, Protection::Scratch(_)).then(|| self.working_directory.clone())
    }

    /// Must follow the `finish` of the process.
    pub fn record_finish(&self) -> io::Result<()> {
        match &self.protection {
            Protection::Lock(owner_file) if !is_in_replay() => owner_file.record_finish(),
            _ => Ok(()),
        }
    }

    pub fn remove_scratch_directories(self) {
        if let Protection::Scratch(scratch) = self.protection {
            scratch.remove_directories();
        }
    }
}

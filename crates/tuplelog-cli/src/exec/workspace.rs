//! The directories in which the command runs, and their protection from other incarnations.
//!
//! Nothing can stop a paused model from writing to its paths when it wakes up. So its successor either uses
//! other paths, or waits until all its OS processes have ended.

use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::process::Command;
use tokio::task::spawn_blocking;
use tuplelog::restart_directory::{copy_tree, remove_tree};
use tuplelog::{AsyncProcess, Incarnation};
use tuplelog_protocol::job::environment;
use tuplelog_transport::ClusterFile;

use super::owner_file::{OwnerFile, check_initial_state};
use crate::in_worker::is_in_replay;

pub(super) const REMEDY: &str =
    "pass --scratch-dir, which gives each incarnation a directory of its own";

pub(super) struct Cluster {
    pub id: String,
    pub path: PathBuf,
}

pub(super) struct Workspace {
    pub working_directory: PathBuf,
    pub state_directory: PathBuf,
    protection: Protection,
}

enum Protection {
    /// The command inherits the locked file.
    Lock(OwnerFile),
    Scratch(ScratchDirectories),
}

impl Workspace {
    /// Returns once the state directory is that of the checkpoint, or the initial one.
    pub async fn prepare(
        process: &mut AsyncProcess,
        cluster_path: &Path,
        state_path: &Path,
        scratch_parent: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        let id = ClusterFile::load(cluster_path)?.cluster_id().to_owned();
        let cluster = Cluster { id, path: cluster_path.to_owned() };
        match scratch_parent {
            Some(parent) => Self::prepare_scratch(process, &cluster, state_path, parent).await,
            None => Self::prepare_in_place(process, &cluster, state_path).await,
        }
    }

    async fn prepare_in_place(
        process: &mut AsyncProcess,
        cluster: &Cluster,
        state_path: &Path,
    ) -> anyhow::Result<Self> {
        ensure!(
            std::env::var(environment::MACHINE_COUNT).ok().is_none_or(|count| count == "1"),
            "no lock keeps a paused rank on another machine from writing to {state_path:?}; {REMEDY}"
        );
        process.check_writable(state_path)?;
        fs::create_dir_all(state_path).with_context(|| format!("cannot create {state_path:?}"))?;
        let (working_directory, state_directory) =
            (std::env::current_dir()?, state_path.canonicalize()?);
        ensure!(
            !working_directory.starts_with(&state_directory),
            "a restore replaces --state-dir {state_path:?}, so it must not contain the working directory"
        );
        let lock = OwnerFile::acquire(process, cluster, &state_directory).await?;
        // A replay from the start would find the initial state overwritten.
        if !process.restore_directory(&state_directory).await? {
            process.checkpoint_directory_and_wait(&state_directory).await?;
        }
        Ok(Self { working_directory, state_directory, protection: Protection::Lock(lock) })
    }

    async fn prepare_scratch(
        process: &mut AsyncProcess,
        cluster: &Cluster,
        state_path: &Path,
        parent: PathBuf,
    ) -> anyhow::Result<Self> {
        let mut names =
            state_path.components().filter(|name| *name != Component::CurDir).peekable();
        ensure!(
            names.peek().is_some() && names.all(|name| matches!(name, Component::Normal(_))),
            "with --scratch-dir, --state-dir must be a path below the working directory, not {state_path:?}"
        );
        let prefix = format!("tuplelog-{}-{}-", cluster.id, process.process_id());
        let scratch = ScratchDirectories { parent, prefix, incarnation: process.incarnation() };
        let working_directory = (scratch.create_directory())
            .with_context(|| format!("cannot create a directory in {:?}", scratch.parent))?;
        process.add_writable_directory(&working_directory)?;
        if !process.is_standby() {
            let scratch = scratch.clone();
            spawn_blocking(move || scratch.remove_predecessors()).await?;
        }
        let state_directory = working_directory.join(state_path).components().collect::<PathBuf>();
        if !process.restore_directory(&state_directory).await? {
            fs::create_dir_all(&state_directory)?;
            if state_path.try_exists()? {
                let (source, destination) = (state_path.canonicalize()?, state_directory.clone());
                check_initial_state(process, cluster, &source).await?;
                (spawn_blocking(move || copy_tree(&source, &destination)).await?)
                    .with_context(|| format!("cannot copy the initial state {state_path:?}"))?;
            }
        }
        Ok(Self { working_directory, state_directory, protection: Protection::Scratch(scratch) })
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

    /// After a failure the directory stays for inspection, until the successor starts.
    pub fn remove_scratch_directories(self) {
        if let Protection::Scratch(scratch) = self.protection {
            let _ = remove_tree(&self.working_directory);
            scratch.remove_predecessors();
        }
    }
}

/// Their names are `PREFIX`, the incarnation, `-` and a random suffix.
#[derive(Clone)]
struct ScratchDirectories {
    parent: PathBuf,
    prefix: String,
    incarnation: Incarnation,
}

impl ScratchDirectories {
    fn create_directory(&self) -> io::Result<PathBuf> {
        fs::create_dir_all(&self.parent)?;
        let prefix = format!("{}{}-", self.prefix, self.incarnation);
        tempfile::Builder::new().prefix(&prefix).tempdir_in(&self.parent)?.keep().canonicalize()
    }

    /// Deletes those of the fenced incarnations, as far as possible.
    fn remove_predecessors(&self) {
        let parse_incarnation = |name: &str| {
            name.strip_prefix(&self.prefix)?.split_once('-')?.0.parse().ok().map(Incarnation)
        };
        for entry in fs::read_dir(&self.parent).into_iter().flatten().flatten() {
            let owner = entry.file_name().to_str().and_then(parse_incarnation);
            if owner.is_some_and(|owner| owner < self.incarnation) {
                let _ = remove_tree(&entry.path());
            }
        }
    }
}

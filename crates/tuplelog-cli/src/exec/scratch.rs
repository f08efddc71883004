//! The working directory of one incarnation, under `--scratch-dir`.

use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tuplelog::restart_directory::{compute_tree_digest, copy_tree, remove_tree};
use tuplelog::{AsyncProcess, Incarnation};
use tuplelog_protocol::ids::Digest;

use super::owner_file::check_initial_state;
use super::workspace::Cluster;

/// Its name is `prefix`, the incarnation, `-` and a random suffix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ScratchDirectory {
    /// It is canonical on the machine of the script.
    path: OsString,
    /// The argument of `--state-dir`.
    state_path: OsString,
    prefix: String,
    incarnation: Incarnation,
}

impl ScratchDirectory {
    pub fn create(
        process: &AsyncProcess,
        cluster: &Cluster,
        parent: &Path,
        state_path: &Path,
    ) -> anyhow::Result<Self> {
        let mut names =
            state_path.components().filter(|name| *name != Component::CurDir).peekable();
        ensure!(
            names.peek().is_some() && names.all(|name| matches!(name, Component::Normal(_))),
            "with --scratch-dir, --state-dir must be a path below the working directory, not {state_path:?}"
        );
        let (prefix, incarnation) =
            (format!("tuplelog-{}-{}-", cluster.id, process.process_id()), process.incarnation());
        let name_prefix = format!("{prefix}{incarnation}-");
        let path = fs::create_dir_all(parent)
            .and_then(|()| tempfile::Builder::new().prefix(&name_prefix).tempdir_in(parent))
            .and_then(|directory| directory.keep().canonicalize())
            .with_context(|| format!("cannot create a directory in {parent:?}"))?;
        process.add_writable_directory(&path)?;
        Ok(Self { path: path.into(), state_path: state_path.into(), prefix, incarnation })
    }

    /// Creates the same path on another machine. Fails with `AlreadyExists` if that shares it.
    pub fn create_again(&self) -> io::Result<()> {
        fs::create_dir_all(self.get_parent()).and_then(|()| fs::create_dir(&self.path))
    }

    pub fn get_path(&self) -> &Path {
        self.path.as_ref()
    }

    pub fn get_parent(&self) -> &Path {
        self.get_path().parent().expect("it was created in a directory")
    }

    pub fn get_state_directory(&self) -> PathBuf {
        self.get_path().join(&self.state_path).components().collect()
    }

    /// Returns the state directory below the working directory of the worker.
    pub fn get_initial_path(&self) -> PathBuf {
        Path::new(&self.state_path).components().collect()
    }

    /// Makes the state directory that of the checkpoint, or a copy of the initial one.
    pub async fn restore_state(
        &self,
        process: &mut AsyncProcess,
        cluster: &Cluster,
    ) -> anyhow::Result<()> {
        if !process.is_standby() {
            let directory = self.clone();
            spawn_blocking(move || directory.remove_predecessors()).await?;
        }
        process.add_temporary_directory(self.get_path())?;
        let (state_path, destination) = (&self.get_initial_path(), self.get_state_directory());
        if process.restore_saved_directory(&destination).await? {
            return Ok(());
        }
        fs::create_dir_all(&destination)?;
        // Such a link is a file system that this machine lacks, and no reason for a cold start.
        if let Some(link) = state_path.ancestors().find(|path| path.is_symlink() && !path.exists())
        {
            bail!(
                "cannot copy the initial state {state_path:?}: {link:?} is a link to a missing path"
            );
        }
        if state_path.try_exists()? {
            let source = state_path.canonicalize()?;
            check_initial_state(process, cluster, &source).await?;
            (spawn_blocking(move || copy_tree(&source, &destination)).await?)
                .with_context(|| format!("cannot copy the initial state {state_path:?}"))?;
        }
        Ok(())
    }

    /// Returns that of the state directory, if [`Self::restore_state`] has made that the initial one.
    pub async fn compute_initial_digest(
        &self,
        process: &AsyncProcess,
    ) -> io::Result<Option<Digest>> {
        if process.restored_checkpoint().is_some() {
            return Ok(None);
        }
        let path = self.get_state_directory();
        spawn_blocking(move || compute_tree_digest(&path).map(Some)).await?
    }

    /// After a failure the directory stays for inspection, until the successor starts.
    pub fn remove_directories(&self) {
        let _ = remove_tree(self.get_path());
        self.remove_predecessors();
    }

    /// Deletes those of the fenced incarnations, as far as possible.
    fn remove_predecessors(&self) {
        let parse_incarnation = |name: &str| {
            name.strip_prefix(&self.prefix)?.split_once('-')?.0.parse().ok().map(Incarnation)
        };
        for entry in fs::read_dir(self.get_parent()).into_iter().flatten().flatten() {
            let owner = entry.file_name().to_str().and_then(parse_incarnation);
            if owner.is_some_and(|owner| owner < self.incarnation) {
                let _ = remove_tree(&entry.path());
            }
        }
    }
}

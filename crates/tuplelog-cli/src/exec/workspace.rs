//! The directories in which the command runs, and their protection from other incarnations.
//!
//! Nothing can stop a paused model from writing to its paths when it wakes up. So its successor either uses
//! other paths, or waits until all its OS processes have ended.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::process::Command;
use tokio::task::spawn_blocking;
use tuplelog::restart_directory::{copy_tree, displace_directory, remove_tree};
use tuplelog::{AsyncProcess, Incarnation};
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::POLLING;
use tuplelog_transport::ClusterFile;

use crate::in_worker::is_in_replay;
use crate::report::print_notice;

const REMEDY: &str = "pass --scratch-dir, which gives each incarnation a directory of its own";

pub(super) struct Workspace {
    pub working_directory: PathBuf,
    pub state_directory: PathBuf,
    protection: Protection,
}

enum Protection {
    /// The command inherits the locked file.
    Lock(File),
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
        let cluster_id = ClusterFile::load(cluster_path)?.cluster_id().to_owned();
        match scratch_parent {
            Some(parent) => Self::prepare_scratch(process, &cluster_id, state_path, parent).await,
            None => Self::prepare_in_place(process, &cluster_id, state_path).await,
        }
    }

    async fn prepare_in_place(
        process: &mut AsyncProcess,
        cluster_id: &str,
        state_path: &Path,
    ) -> anyhow::Result<Self> {
        ensure!(
            std::env::var(environment::MACHINE_COUNT).ok().is_none_or(|count| count == "1"),
            "no lock keeps a paused rank on another machine from writing to {state_path:?}; {REMEDY}"
        );
        fs::create_dir_all(state_path).with_context(|| format!("cannot create {state_path:?}"))?;
        let (working_directory, state_directory) =
            (std::env::current_dir()?, state_path.canonicalize()?);
        ensure!(
            !working_directory.starts_with(&state_directory),
            "a restore replaces --state-dir {state_path:?}, so it must not contain the working directory"
        );
        let lock = lock_state_directory(process, cluster_id, &state_directory).await?;
        // A replay from the start would find the initial state overwritten.
        if !process.restore_directory(&state_directory).await? {
            process.checkpoint_directory_and_wait(&state_directory).await?;
        }
        Ok(Self { working_directory, state_directory, protection: Protection::Lock(lock) })
    }

    async fn prepare_scratch(
        process: &mut AsyncProcess,
        cluster_id: &str,
        state_path: &Path,
        parent: PathBuf,
    ) -> anyhow::Result<Self> {
        let mut names =
            state_path.components().filter(|name| *name != Component::CurDir).peekable();
        ensure!(
            names.peek().is_some() && names.all(|name| matches!(name, Component::Normal(_))),
            "with --scratch-dir, --state-dir must be a path below the working directory, not {state_path:?}"
        );
        let prefix = format!("tuplelog-{cluster_id}-{}-", process.process_id());
        let scratch = ScratchDirectories { parent, prefix, incarnation: process.incarnation() };
        let working_directory = (scratch.create_directory())
            .with_context(|| format!("cannot create a directory in {:?}", scratch.parent))?;
        if !process.is_standby() {
            let scratch = scratch.clone();
            spawn_blocking(move || scratch.remove_predecessors()).await?;
        }
        let state_directory = working_directory.join(state_path).components().collect::<PathBuf>();
        if !process.restore_directory(&state_directory).await? {
            fs::create_dir_all(&state_directory)?;
            if state_path.try_exists()? {
                let (source, destination) = (state_path.to_owned(), state_directory.clone());
                (spawn_blocking(move || copy_tree(&source, &destination)).await?)
                    .with_context(|| format!("cannot copy the initial state {state_path:?}"))?;
            }
        }
        Ok(Self { working_directory, state_directory, protection: Protection::Scratch(scratch) })
    }

    pub fn configure_command(&self, command: &mut Command) -> io::Result<()> {
        command.env(environment::ORIGINAL_DIRECTORY, std::env::current_dir()?);
        match &self.protection {
            Protection::Lock(file) => fcntl_setfd(file, FdFlags::empty())?,
            Protection::Scratch(_) => {
                command.current_dir(&self.working_directory).env("PWD", &self.working_directory);
            }
        }
        Ok(())
    }

    pub fn get_scratch_directory(&self) -> Option<PathBuf> {
        matches!(self.protection, Protection::Scratch(_)).then(|| self.working_directory.clone())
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

/// Keeps the files that a process of another space has left in `directory` from a restore.
fn take_over_directory(process: &AsyncProcess, directory: &Path) -> anyhow::Result<()> {
    if process.restored_checkpoint().is_none() {
        print_notice!("tuplelog: the initial state in {directory:?} was left by another job");
    } else if fs::read_dir(directory)?.next().is_some() {
        let displaced_path = displace_directory(directory)
            .with_context(|| format!("cannot rename {directory:?}"))?;
        // The rename must be durable before the lock file names this process.
        File::open(directory.parent().unwrap_or(directory))?.sync_all()?;
        print_notice!(
            "tuplelog: {directory:?} had the files of another job; they are now in {displaced_path:?}"
        );
    }
    Ok(())
}

/// The lock file stays, and names the last process that has had the directory.
async fn lock_state_directory(
    process: &mut AsyncProcess,
    cluster_id: &str,
    directory: &Path,
) -> anyhow::Result<File> {
    let name = directory.file_name().unwrap_or_default();
    let path = directory.with_file_name(std::ffi::OsString::from_iter([
        ".".as_ref(),
        name,
        ".tuplelog-owner".as_ref(),
    ]));
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let mut file = options.open(&path).with_context(|| format!("cannot open {path:?}"))?;
    let space_line = format!("{cluster_id} {}\n", process.space());
    let own_text = format!("{space_line}{}\n", process.name());
    let mut has_warned = false;
    loop {
        let is_locked = match file.try_lock() {
            Err(TryLockError::WouldBlock) => false,
            result => {
                result.map(|()| true).with_context(|| format!("cannot lock {path:?}; {REMEDY}"))?
            }
        };
        let mut text = String::new();
        file.rewind().and_then(|()| file.read_to_string(&mut text))?;
        // The state of another worker of this run would pass for the initial one.
        ensure!(
            text.is_empty() || text == own_text || (is_locked && !text.starts_with(&space_line)),
            "{directory:?} belongs to process {:?}, as {path:?} says; give each worker its own \
             --state-dir, or {REMEDY}",
            text.lines().last().unwrap_or_default()
        );
        if is_locked {
            // A successor may have finished, and released the lock, while this incarnation was paused.
            process.confirm_incarnation().await?;
            if text != own_text {
                if !text.is_empty() {
                    take_over_directory(process, directory)?;
                }
                file.set_len(0).and_then(|()| file.write_all_at(own_text.as_bytes(), 0))?;
                file.sync_all()?;
            }
            return Ok(file);
        }
        ensure!(!is_in_replay(), "the worker uses {directory:?}; suspend its job, or {REMEDY}");
        if !std::mem::replace(&mut has_warned, true) {
            print_notice!(
                "tuplelog: waiting until the earlier incarnation that uses {directory:?} has ended; to \
                 avoid that, {REMEDY}"
            );
        }
        tokio::time::sleep(POLLING.retry_interval).await;
        process.check_failure().and_then(|()| process.record_activity())?;
    }
}

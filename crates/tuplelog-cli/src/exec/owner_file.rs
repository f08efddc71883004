//! The file beside a state directory that names the last process that has used it in place.
//!
//! Its lines are the cluster with the space, the name, and `finished` once that is so. Whoever can read it can
//! take its lock, so other users can only then.

use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use tuplelog::AsyncProcess;
use tuplelog_admin::Admin;
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::timing::POLLING;

use super::workspace::{Cluster, REMEDY};
use crate::in_worker::is_in_replay;
use crate::report::print_notice;

const FINISHED_LINE: &str = "finished\n";

#[derive(PartialEq)]
struct Owner {
    cluster_id: String,
    space: String,
    name: String,
}

impl Owner {
    /// Also returns whether it has finished.
    fn read(directory: &Path) -> anyhow::Result<Option<(Self, bool)>> {
        let path = get_path(directory);
        let text = match fs::read_to_string(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| {
                format!(
                    "cannot read {path:?}, so the job that has used {directory:?} may not have \
                     finished; to start from that state, use a copy of the directory"
                )
            })?,
        };
        let parse = || {
            let (cluster_id, rest) = text.split_once(' ')?;
            let (space, rest) = rest.split_once('\n')?;
            let (name, rest) = rest.split_once('\n')?;
            let [cluster_id, space, name] = [cluster_id, space, name].map(str::to_owned);
            Some((Self { cluster_id, space, name }, rest == FINISHED_LINE))
        };
        Ok(parse())
    }

    fn from_process(process: &AsyncProcess, cluster: &Cluster) -> Self {
        let [cluster_id, space, name] =
            [&cluster.id, process.space(), process.name()].map(str::to_owned);
        Self { cluster_id, space, name }
    }

    fn encode(&self) -> String {
        format!("{} {}\n{}\n", self.cluster_id, self.space, self.name)
    }

    /// It is true for a job of another cluster, which cannot be asked.
    async fn may_continue(&self, cluster: &Cluster) -> anyhow::Result<bool> {
        if self.cluster_id != cluster.id {
            return Ok(true);
        }
        let jobs = Admin::connect(&cluster.path)?.list_jobs().await?;
        Ok(jobs.iter().any(|job| {
            job.space == self.space
                && !matches!(job.state, JobState::Finished | JobState::Cancelled)
        }))
    }
}

/// Returns whether the job of `space` is older than the owner file of `directory`, and than `cluster`.
///
/// No id relates a restored cluster to its original, but only a restored one has a job that is older than itself.
async fn is_job_older_than_owner(
    cluster: &Cluster,
    space: &str,
    directory: &Path,
) -> anyhow::Result<bool> {
    let admin = Admin::connect(&cluster.path)?;
    let events = admin.list_job_events(admin.find_newest_job(space).await?.id, 0).await?;
    let finished_at = get_path(directory).metadata()?.modified()?;
    let limit = finished_at.min(cluster.path.metadata()?.modified()?);
    Ok(events.iter().any(|(_, event)| !event.time.is_zero() && UNIX_EPOCH + event.time < limit))
}

/// Fails if the canonical `directory` has the state of another job that has not ended, or the final state of the
/// original of a restored `process`. Either would pass for its initial state.
pub(super) async fn check_initial_state(
    process: &AsyncProcess,
    cluster: &Cluster,
    directory: &Path,
) -> anyhow::Result<()> {
    let own = Owner::from_process(process, cluster);
    let Some((owner, is_finished)) = Owner::read(directory)?.filter(|(owner, _)| *owner != own)
    else {
        return Ok(());
    };
    if fs::read_dir(directory)?.next().is_none() {
        return Ok(());
    }
    ensure!(
        is_finished || !owner.may_continue(cluster).await?,
        "{directory:?} has the state of process {:?} of space {:?} in cluster {}, which has not \
         finished; give this job another --state-dir, or delete {:?} to start from that state",
        owner.name,
        owner.space,
        owner.cluster_id,
        get_path(directory)
    );
    ensure!(
        (&owner.space, &owner.name) != (&own.space, &own.name)
            || !is_job_older_than_owner(cluster, &own.space, directory).await?,
        "{directory:?} has the final state of this process in cluster {}, which has run it since the backup \
         of this job; put its initial files back, and delete {:?}",
        owner.cluster_id,
        get_path(directory)
    );
    print_notice!("tuplelog: the initial state in {directory:?} was left by another job");
    Ok(())
}

/// It is locked, and names the process of this worker.
pub(super) struct OwnerFile {
    pub file: File,
    text: String,
}

impl OwnerFile {
    /// Waits until no OS process of a predecessor uses the canonical `directory`.
    pub async fn acquire(
        process: &mut AsyncProcess,
        cluster: &Cluster,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let path = get_path(directory);
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        let file = options.open(&path).with_context(|| format!("cannot open {path:?}"))?;
        let (own, mut has_warned) = (Owner::from_process(process, cluster), false);
        loop {
            let is_locked = match file.try_lock() {
                Err(TryLockError::WouldBlock) => false,
                result => (result.map(|()| true))
                    .with_context(|| format!("cannot lock {path:?}; {REMEDY}"))?,
            };
            if let Some((owner, _)) = Owner::read(directory)?.filter(|(owner, _)| *owner != own) {
                // The state of another worker of this run would pass for the initial one.
                ensure!(
                    is_locked && (&owner.cluster_id, &owner.space) != (&own.cluster_id, &own.space),
                    "{directory:?} belongs to process {:?}, as {path:?} says; give each worker its \
                     own --state-dir, or {REMEDY}",
                    owner.name
                );
            }
            if is_locked {
                break;
            }
            ensure!(!is_in_replay(), "the worker uses {directory:?}; suspend its job, or {REMEDY}");
            if !std::mem::replace(&mut has_warned, true) {
                print_notice!(
                    "tuplelog: waiting until the earlier incarnation that uses {directory:?} has \
                     ended; to avoid that, {REMEDY}"
                );
            }
            tokio::time::sleep(POLLING.retry_interval).await;
            process.check_failure().and_then(|()| process.record_activity())?;
        }
        // A successor may have finished, and released the lock, while this incarnation was paused.
        process.confirm_incarnation().await?;
        if process.restored_checkpoint().is_none() {
            check_initial_state(process, cluster, directory).await?;
        }
        let text = own.encode();
        set_mode(&file, 0o600);
        if fs::read(&path)? != text.as_bytes() {
            file.write_all_at(text.as_bytes(), 0)?;
            file.set_len(text.len() as u64).and_then(|()| file.sync_all())?;
        }
        Ok(Self { file, text })
    }

    /// Lets a job of any cluster start from the final state.
    pub fn record_finish(&self) -> io::Result<()> {
        self.file.write_all_at(FINISHED_LINE.as_bytes(), self.text.len() as u64)?;
        set_mode(&self.file, 0o644);
        Ok(())
    }
}

/// Some file systems have no modes.
fn set_mode(file: &File, mode: u32) {
    let _ = file.set_permissions(PermissionsExt::from_mode(mode));
}

fn get_path(directory: &Path) -> PathBuf {
    let parts =
        [".".as_ref(), directory.file_name().unwrap_or_default(), ".tuplelog-owner".as_ref()];
    directory.with_file_name(OsString::from_iter(parts))
}

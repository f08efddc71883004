//! The shared directory, which holds the cluster and outlives the allocations.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;

use crate::options::{Options, split_words};
use crate::process::{create_owned_command, get_program_name};
use crate::scheduler::SlurmJob;
use crate::timing::ALLOCATION;
use crate::{Exit, USAGE_CODE};

const DEFAULT_SERVER_COUNT: usize = 3;
const WRITABLE_BY_OTHERS: u32 = 0o002;
const STICKY: u32 = 0o1000;

pub struct Directory {
    pub path: PathBuf,
    job: SlurmJob,
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).recursive(true).create(path)
}

fn ignore_error(kind: ErrorKind, result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == kind { Ok(()) } else { Err(error) })
}

/// Returns one more than the highest index in `servers_path`. A directory below that may have been lost.
fn count_servers(servers_path: &Path) -> io::Result<usize> {
    let mut entries = match fs::read_dir(servers_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
        entries => entries?,
    };
    entries.try_fold(0, |count, entry| {
        let index = entry?.file_name().to_str().and_then(|name| name.parse::<u16>().ok());
        Ok(index.map_or(count, |index| count.max(usize::from(index) + 1)))
    })
}

impl Directory {
    /// Creates `path` unless it exists, but not its parent, which may be a missing mount.
    pub async fn open(path: &Path, job: &SlurmJob) -> Result<Self> {
        let mut directory = Self { path: path.into(), job: job.clone() };
        let resolve_path = || {
            ignore_error(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(path))?;
            path.canonicalize()
        };
        directory.path = directory.retry("create", path, resolve_path).await?;
        let submission_path = directory.get_submission_path("");
        let prepare_submission = || {
            if job.restart_count > 0 {
                return create_private_directory(&submission_path);
            }
            // Slurm uses job ids again.
            ignore_error(ErrorKind::NotFound, fs::remove_dir_all(&submission_path))?;
            create_private_directory(&submission_path)?;
            File::create(directory.get_first_start_path()).map(drop)
        };
        directory.retry("create", &submission_path, prepare_submission).await?;
        if let Some(previous_count) = job.restart_count.checked_sub(1) {
            let _ = fs::remove_file(
                directory.get_submission_path(&format!("heartbeat-{previous_count}")),
            );
        }
        Ok(directory)
    }

    pub fn get_client_path(&self) -> PathBuf {
        self.path.join("client.toml")
    }

    pub fn get_record_directory(&self) -> PathBuf {
        self.path.join("slurm")
    }

    /// Returns the path of a file that the allocations of one submission share.
    pub fn get_submission_path(&self, name: &str) -> PathBuf {
        self.get_record_directory().join(format!("job-{}", self.job.id)).join(name)
    }

    /// That file exists until the submission first starts `run`.
    pub fn get_first_start_path(&self) -> PathBuf {
        self.get_submission_path("first-start")
    }

    /// Each allocation has its own, because the batch host of an earlier one may still write.
    pub fn get_heartbeat_path(&self) -> PathBuf {
        self.get_submission_path(&format!("heartbeat-{}", self.job.restart_count))
    }

    pub fn get_lock_heartbeat_path(&self) -> PathBuf {
        self.get_record_directory().join("heartbeat")
    }

    pub fn get_server_path(&self, index: usize) -> PathBuf {
        self.path.join(format!("servers/{index}"))
    }

    /// Retries `operation`, which does `action` to `path`, through an outage of the file system.
    pub async fn retry<T, E: std::error::Error + Send + Sync + 'static>(
        &self,
        action: &str,
        path: &Path,
        operation: impl Fn() -> Result<T, E>,
    ) -> Result<T> {
        self.retry_async(async || operation().with_context(|| format!("cannot {action} {path:?}")))
            .await
    }

    async fn retry_async<T>(&self, operation: impl AsyncFn() -> Result<T>) -> Result<T> {
        let start_time = Instant::now();
        loop {
            let is_last = self.job.restart_count == 0
                && start_time.elapsed() >= ALLOCATION.file_retry_timeout;
            match operation().await {
                Err(error) if !is_last && !error.is::<Exit>() => log!("{error:#}; retrying"),
                result => return result,
            }
            sleep(ALLOCATION.tick).await;
        }
    }

    /// Creates the cluster unless it exists, and returns the number of its servers. Every server of an earlier
    /// allocation counts, even if `--servers` is now lower.
    pub async fn prepare_cluster(&self, options: &Options) -> Result<usize> {
        self.retry_async(async || {
            let describe = || format!("cannot create the cluster in {:?}", self.path);
            self.create_cluster(options).await.with_context(describe)?;
            let count = count_servers(&self.path.join("servers"))?;
            let default_count = if count == 0 { DEFAULT_SERVER_COUNT } else { count };
            let count = options.servers.map_or(default_count, usize::from).max(count);
            (0..count)
                .try_for_each(|index| create_private_directory(&self.get_server_path(index)))?;
            Ok(count)
        })
        .await
    }

    /// The allocation may end at any point, so the files are created in a staging directory, whose renaming
    /// commits them.
    async fn create_cluster(&self, options: &Options) -> Result<()> {
        // A directory whose file system has been unmounted looks new.
        let submission_path = self.get_submission_path("");
        ensure!(submission_path.is_dir(), "{submission_path:?} is missing");
        let staging_path = self.path.join(".slurm-init");
        if !self.get_client_path().try_exists()? && !staging_path.try_exists()? {
            let partial_path = staging_path.with_extension("partial");
            self.run_init(&partial_path, options).await?;
            fs::rename(partial_path, &staging_path)?;
        }
        if staging_path.try_exists()? {
            for entry in fs::read_dir(&staging_path)? {
                let entry = entry?;
                fs::rename(entry.path(), self.path.join(entry.file_name()))?;
            }
            File::open(&self.path)?.sync_all()?;
            fs::remove_dir(&staging_path)?;
        }
        Ok(())
    }

    async fn run_init(&self, partial_path: &Path, options: &Options) -> Result<()> {
        let (path, refuse) = (&self.path, |message| Err(Exit::create_error(USAGE_CODE, message)));
        if fs::metadata(path)?.permissions().mode() & (WRITABLE_BY_OTHERS | STICKY)
            == WRITABLE_BY_OTHERS
        {
            return refuse(format!(
                "any user can replace the files in {path:?}; run `chmod o-w` on it"
            ));
        }
        ignore_error(ErrorKind::NotFound, fs::remove_dir_all(partial_path))?;
        let server_count = options.servers.map_or(DEFAULT_SERVER_COUNT, usize::from);
        let mut command = create_owned_command(get_program_name());
        command.args(["init", "--dir"]).arg(partial_path).arg(format!("--servers={server_count}"));
        let status =
            command.args(split_words(&options.init_options)).stdout(Stdio::null()).status().await?;
        if status.code() == Some(USAGE_CODE.into()) {
            return refuse("`init` has refused its options".into());
        }
        ensure!(status.success(), "`init` failed: {status}");
        for index in 0..server_count {
            create_private_directory(&partial_path.join(format!("servers/{index}")))?;
        }
        for entry in fs::read_dir(partial_path)? {
            let name = entry?.file_name();
            if path.join(&name).try_exists()? {
                return refuse(format!(
                    "{path:?} has {name:?} but no client.toml; choose another directory"
                ));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[tokio::test]
    async fn every_server_with_a_directory_counts_whichever_others_are_missing() {
        let command = Options::augment_args(Command::new("slurm"));
        let matches = command.get_matches_from(["slurm", "cluster", "job.toml"]);
        let options = Options::from_arg_matches(&matches).unwrap();
        let job = SlurmJob { id: "1".into(), restart_count: 0 };
        for present in 1..32_usize {
            let root = tempfile::tempdir().unwrap();
            let directory = Directory::open(root.path(), &job).await.unwrap();
            File::create(directory.get_client_path()).unwrap();
            for index in (0..5).filter(|index| present >> index & 1 == 1) {
                create_private_directory(&directory.get_server_path(index)).unwrap();
            }
            create_private_directory(&root.path().join("servers/7.damaged")).unwrap();

            let count = directory.prepare_cluster(&options).await.unwrap();

            assert_eq!(count, present.ilog2() as usize + 1, "{present:05b}");
            assert!((0..count).all(|index| directory.get_server_path(index).is_dir()));
        }
    }
}

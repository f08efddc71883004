//! `tuplelog job`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tuplelog_admin::{Admin, AdminError};
use tuplelog_protocol::control::{ControlRequest, JobChange, SuspensionRequester};
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::JobState;
use tuplelog_transport::config_value::parse_duration;

use crate::GlobalOptions;
use crate::job_branch::branch_job;
use crate::job_events::build_rows;
use crate::job_monitor::{JobMonitor, JobRow, wait_until_stopped, warn_if_slow};
use crate::job_reference::JobReference;
use crate::job_update::JobUpdate;
use crate::output_directory::{find_job_directory, find_newest_default_directory};
use crate::report::{print_notice, report_pending_shards};
use crate::worker_output::{OutputReader, Progress, Sink};

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// List the jobs
    List,
    /// Show the new output of a job until it stops, and exit as `run` does
    Attach(JobReference),
    /// Print the output of the workers of a job, in order of process and restart
    Logs {
        #[command(flatten)]
        reference: JobReference,
        /// Print only these processes
        #[arg(value_name = "PROCESS")]
        processes: Vec<String>,
        /// Keep printing until the job stops
        #[arg(short, long, conflicts_with = "json")]
        follow: bool,
    },
    /// List the failures, moves and recoveries of a job, and its changes of state
    Events(JobReference),
    /// Make checkpoints due, wait for them, and stop the workers
    Suspend {
        #[command(flatten)]
        reference: JobReference,
        /// How long to wait for checkpoints, and longer while their flushes make progress; a process
        /// without one replays more when it resumes
        #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
        timeout: Duration,
        #[command(flatten)]
        requester: RequesterOption,
    },
    /// Start the unfinished processes of a suspended or failed job
    Resume {
        #[command(flatten)]
        reference: JobReference,
        /// Let the replays differ in the floats, bytes and arrays that they put. The tuples that were
        /// first put stand, so the results are those of neither execution alone
        #[arg(long)]
        accept_divergence: bool,
    },
    /// Change the supervision of a job, or the command and the environment of a suspended or failed one
    Update {
        #[command(flatten)]
        reference: JobReference,
        #[command(flatten)]
        update: Box<JobUpdate>,
    },
    /// Add members to an elastic group, or ask its highest ranks to leave
    Scale {
        #[command(flatten)]
        reference: JobReference,
        /// The new number of members
        count: u32,
        /// The group; needed if the job has several elastic ones
        #[arg(long, value_name = "NAME")]
        group: Option<String>,
    },
    /// Copy a job whose workers have stopped with `suspend` to a new space, as a suspended job
    Branch {
        #[command(flatten)]
        reference: JobReference,
        /// The name of the new space
        new_space: String,
    },
    /// Kill the workers of a job and finish its processes; its tuples stay
    Cancel(JobReference),
    /// Forget a finished or cancelled job, and free the last checkpoints of its workers; its tuples stay
    Delete {
        #[command(flatten)]
        reference: JobReference,
        /// Delete its elastic groups although another job of the space has not ended, and may name their members
        #[arg(long)]
        force: bool,
    },
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RequesterOption {
    /// Record the suspension as that of a batch allocation that ends, and not of an operator
    #[arg(long)]
    for_requeue: bool,
}

impl RequesterOption {
    pub fn get_requester(self) -> SuspensionRequester {
        if self.for_requeue {
            SuspensionRequester::Allocation
        } else {
            SuspensionRequester::Operator
        }
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&global.get_cluster_path()?)?;
    match arguments {
        Arguments::List => {
            let jobs = admin.list_jobs().await?;
            global.print_rows(&jobs.iter().map(JobRow::from).collect::<Vec<_>>())?;
        }
        Arguments::Attach(reference) => {
            let job = warn_if_slow(&admin, reference.find_job(&admin.with_timeout(Duration::MAX)))
                .await?;
            let mut monitor = JobMonitor::new(global, &admin, &job, BTreeSet::new());
            monitor.skip_existing_output();
            let job = monitor.follow_job().await?;
            return monitor.report_outcome(global, &job).await;
        }
        Arguments::Logs { reference, processes, follow: true } => {
            let job = warn_if_slow(&admin, reference.find_job(&admin.with_timeout(Duration::MAX)))
                .await?;
            let mut monitor =
                JobMonitor::new(global, &admin, &job, processes.into_iter().collect());
            monitor.follow_job().await?;
            // Unlike `run`, this command fails if it cannot write the output.
            monitor.copy_output()?;
        }
        Arguments::Logs { reference, processes, follow: false } => {
            let directory = reference.find_output_directory(global, &admin).await?;
            print_logs(global, &directory, processes.into_iter().collect())?;
        }
        Arguments::Events(reference) => {
            let events = admin.list_job_events(reference.find_job(&admin).await?.id, 0).await?;
            if let Some((dropped_count @ 1.., _)) = events.first() {
                print_notice!("tuplelog: the oldest {dropped_count} events are no longer kept");
            }
            global.print_rows(&build_rows(&events))?;
        }
        Arguments::Suspend { reference, timeout, requester } => {
            let job = reference
                .change_job(
                    &admin,
                    JobChange::Suspend { timeout, requester: requester.get_requester() },
                )
                .await?;
            let stopped = wait_until_stopped(&admin, job.id, async |current| {
                let is_active = matches!(current.state, JobState::Running | JobState::Suspending);
                let is_resumed = is_active && current.revision != job.revision;
                ensure!(!is_resumed, "job {} has been resumed by another command", job.id);
                Ok(())
            });
            global.print_record(&JobRow::from(&stopped.await?))?;
        }
        Arguments::Resume { reference, accept_divergence } => {
            let change = if accept_divergence {
                JobChange::ResumeAcceptingDivergence
            } else {
                JobChange::Resume
            };
            global.print_record(&JobRow::from(&reference.change_job(&admin, change).await?))?;
        }
        Arguments::Update { reference, update } => {
            let job = reference.find_job_to_change(&admin).await?;
            update.apply_to_job(&admin, &job).await?;
            global.print_record(&JobRow::from(&admin.get_job(job.id).await?))?;
        }
        Arguments::Scale { reference, count, group } => {
            let job = reference.find_job_to_change(&admin).await?;
            global.print_record(&JobRow::from(&scale_job(&admin, job, group, count).await?))?;
        }
        Arguments::Branch { reference, new_space } => {
            global.check_unlogged_change("job branch")?;
            let job = reference.find_job_to_change(&admin).await?;
            let branch = branch_job(&admin, &global.get_cluster_path()?, &job, &new_space).await?;
            global.print_record(&JobRow::from(&branch))?;
        }
        Arguments::Cancel(reference) => {
            global.check_unlogged_change("job cancel")?;
            let job = reference.change_job(&admin, JobChange::Cancel).await?;
            admin.propagate_job_stop(&job, report_pending_shards).await?;
            admin.free_abandoned_chunks(&job.space, report_pending_shards).await?;
            global.print_record(&JobRow::from(&job))?;
        }
        Arguments::Delete { reference, force } => {
            global.check_unlogged_change("job delete")?;
            let job = reference.find_job_to_change(&admin).await?;
            if !force {
                check_groups_are_unused(&admin, &job).await?;
            }
            let JobSummary { id: job, space, .. } = job;
            admin.request_control(ControlRequest::DeleteJob { job }).await?;
            admin.wait_for_feed(report_pending_shards).await?;
            // Those of retired members, and those that an interrupted `job cancel` has left.
            admin.free_abandoned_chunks(&space, report_pending_shards).await?;
            global.print_report(&json!({ "deleted": job }), &format!("deleted job {job}"))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Any process of a space may call `take_from` or `list_members`, which fail once the job of the group is deleted.
async fn check_groups_are_unused(admin: &Admin, job: &JobSummary) -> anyhow::Result<()> {
    let has_ended =
        |job: &JobSummary| matches!(job.state, JobState::Finished | JobState::Cancelled);
    let Some(ensemble) = job.ensembles.first().filter(|_| has_ended(job)) else { return Ok(()) };
    let jobs = admin.list_jobs().await?;
    if let Some(other) = jobs.iter().find(|other| other.space == job.space && !has_ended(other)) {
        bail!(
            "job {} has the elastic group {:?}, and a `take_from` or `list_members` of job {} in the same \
             space would fail without it; let that job end first, or pass --force if it makes no such call",
            job.id,
            ensemble.group,
            other.id
        );
    }
    Ok(())
}

async fn scale_job(
    admin: &Admin,
    job: JobSummary,
    group: Option<String>,
    count: u32,
) -> anyhow::Result<JobSummary> {
    let names = Vec::from_iter(job.ensembles.iter().map(|ensemble| &ensemble.group));
    let group = match (group, &names[..]) {
        (Some(group), _) => group,
        (None, [name]) => name.to_string(),
        (None, []) => bail!("job {} has no elastic group; submit one with --min-count", job.id),
        (None, _) => bail!("job {} has the elastic groups {names:?}; pass --group", job.id),
    };
    let scaled = admin.scale_job(&job, &group, count).await?;
    ensure!(
        (scaled.ensembles.iter())
            .any(|ensemble| (&ensemble.group, ensemble.active_count) == (&group, count)),
        "job {} has changed meanwhile; see `tuplelog job list`, and try again",
        job.id
    );
    Ok(scaled)
}

impl JobReference {
    async fn change_job(&self, admin: &Admin, change: JobChange) -> anyhow::Result<JobSummary> {
        Ok(admin.change_job(&self.find_job_to_change(admin).await?, change).await?)
    }

    /// Between allocations no server runs, but the name of a space still leads to its output.
    async fn find_output_directory(
        &self,
        global: &GlobalOptions,
        admin: &Admin,
    ) -> anyhow::Result<PathBuf> {
        let error = match self.find_job(admin).await {
            Ok(job @ JobSummary { id, .. }) => {
                return find_job_directory(&global.get_cluster_path()?, &job).with_context(|| {
                    format!("the output of job {id} is under output/ in the data directories of the agents")
                });
            }
            Err(error) => error,
        };
        let is_down = matches!(
            error.downcast_ref(),
            Some(AdminError::NoServer(_) | AdminError::Timeout { .. })
        );
        let (cluster_path, space) =
            (global.get_cluster_path()?, self.get_space_name().filter(|_| is_down));
        let directory = space
            .and_then(|space| find_newest_default_directory(&cluster_path, space))
            .ok_or(error)?;
        print_notice!("tuplelog: the cluster does not answer; showing {directory:?}");
        Ok(directory)
    }
}

fn print_logs(
    global: &GlobalOptions,
    directory: &Path,
    names: BTreeSet<String>,
) -> anyhow::Result<()> {
    let mut reader = OutputReader::new(directory.into(), names);
    let files = reader.list_files();
    ensure!(
        !files.is_empty(),
        "{directory:?} has no such output; the job has no such process, its workers have not \
         started, or their agents do not share that directory with this machine"
    );
    if !global.json {
        return Ok(reader.copy_new_lines(&mut Sink::new(std::io::stdout()), Progress::Ended)?);
    }
    let rows = files.into_iter().map(|file| {
        let output = String::from_utf8_lossy(&std::fs::read(&file.path)?).into_owned();
        Ok(json!({ "process": file.name, "epoch": file.epoch, "path": file.path, "output": output }))
    });
    Ok(global.print_rows(&rows.collect::<anyhow::Result<Vec<_>>>()?)?)
}

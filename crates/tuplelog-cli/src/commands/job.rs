//! `tuplelog job`.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;
use tuplelog_admin::Admin;
use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_transport::config_value::parse_duration;

use crate::GlobalOptions;
use crate::job_branch::branch_job;
use crate::job_events::build_rows;
use crate::job_monitor::{JobMonitor, JobRow, wait_until_stopped};
use crate::job_reference::JobReference;
use crate::job_update::JobUpdate;
use crate::report::{print_notice, report_pending_shards};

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
    /// Change the command, the environment or the supervision of a suspended or failed job
    Update {
        #[command(flatten)]
        reference: JobReference,
        #[command(flatten)]
        update: JobUpdate,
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
            let job = reference.find_job(&admin).await?;
            let mut monitor = JobMonitor::new(global, &admin, &job, BTreeSet::new());
            monitor.output.skip_existing_output();
            let job = monitor.follow_job().await?;
            return monitor.report_outcome(global, &job).await;
        }
        Arguments::Logs { reference, processes, follow } => {
            let job = reference.find_job(&admin).await?;
            let mut monitor =
                JobMonitor::new(global, &admin, &job, processes.into_iter().collect());
            if follow {
                monitor.follow_job().await?;
                // Unlike `run`, this command fails if it cannot write the output.
                monitor.copy_output()?;
            } else {
                print_logs(global, &job, &mut monitor)?;
            }
        }
        Arguments::Events(reference) => {
            let events = admin.list_job_events(reference.find_job(&admin).await?.id, 0).await?;
            if let Some((dropped_count @ 1.., _)) = events.first() {
                print_notice!("tuplelog: the oldest {dropped_count} events are no longer kept");
            }
            global.print_rows(&build_rows(&events))?;
        }
        Arguments::Suspend { reference, timeout } => {
            let job = reference.change_job(&admin, JobChange::Suspend { timeout }).await?;
            global.print_record(&JobRow::from(
                &wait_until_stopped(&admin, job.id, async |_| Ok(())).await?,
            ))?;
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
            global.print_record(&JobRow::from(&job))?;
        }
        Arguments::Branch { reference, new_space } => {
            let job = reference.find_job_to_change(&admin).await?;
            let branch = branch_job(&admin, &global.get_cluster_path()?, &job, &new_space).await?;
            global.print_record(&JobRow::from(&branch))?;
        }
        Arguments::Cancel(reference) => {
            let job = reference.change_job(&admin, JobChange::Cancel).await?;
            admin.propagate_job_stop(&job, report_pending_shards).await?;
            global.print_record(&JobRow::from(&job))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl JobReference {
    async fn change_job(&self, admin: &Admin, change: JobChange) -> anyhow::Result<JobSummary> {
        Ok(admin.change_job(&self.find_job_to_change(admin).await?, change).await?)
    }
}

fn print_logs(
    global: &GlobalOptions,
    job: &JobSummary,
    monitor: &mut JobMonitor,
) -> anyhow::Result<()> {
    let directory = job.output_directory.as_ref().with_context(|| {
        format!(
            "the output of job {} is under output/ in the data directories of the agents",
            job.id
        )
    })?;
    let files = monitor.output.list_files();
    ensure!(
        !files.is_empty(),
        "{directory:?} has no such output; the job has no such process, its workers have not \
         started, or their agents do not share that directory with this machine"
    );
    if !global.json {
        return Ok(monitor.copy_output()?);
    }
    let rows = files.into_iter().map(|file| {
        let output = String::from_utf8_lossy(&std::fs::read(&file.path)?).into_owned();
        Ok(json!({ "process": file.name, "epoch": file.epoch, "path": file.path, "output": output }))
    });
    Ok(global.print_rows(&rows.collect::<anyhow::Result<Vec<_>>>()?)?)
}

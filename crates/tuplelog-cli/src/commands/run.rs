//! `tuplelog run`: submits a job and follows it.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use tuplelog_admin::Admin;
use tuplelog_local::{LocalCluster, LocalOptions};
use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::{JobSpec, JobState};
use tuplelog_protocol::tuple::validate_name;

use crate::GlobalOptions;
use crate::job_file::{Group, JobFile, convert_path};
use crate::job_monitor::{JobMonitor, JobRow, warn_if_slow};
use crate::output_directory::{
    format_current_time, generate_subdirectory, release_directory, reserve_directory,
};
use crate::report::print_notice;
use crate::signals::{StopSignals, get_exit_code};
use crate::space_options::{SpaceOptions, parse_duration};

const DEFAULT_MAX_FAILURE_COUNT: u32 = 5;

#[derive(Debug, clap::Args)]
#[command(
    override_usage = "tuplelog run [OPTIONS] -- COMMAND...\n       tuplelog run [OPTIONS] JOB_FILE"
)]
pub struct Arguments {
    /// A job file, in TOML; options override it
    #[arg(required_unless_present = "command", conflicts_with_all = ["command", "count", "name"])]
    job_file: Option<PathBuf>,
    /// The program of the workers and its arguments; no shell interprets them
    #[arg(last = true)]
    command: Vec<String>,
    /// The space, which is created if needed [default: a new one]
    #[arg(long)]
    space: Option<String>,
    /// The number of processes [default: 1]
    #[arg(short = 'n', long)]
    count: Option<NonZeroU32>,
    /// The processes are named NAME-0, NAME-1 and so on [default: worker]
    #[arg(long)]
    name: Option<String>,
    /// Set a variable of the workers, to its value here if none is given; repeatable. 'OMP_*' copies
    /// every variable with that prefix, and '*' all. By default workers get the environment of their
    /// agent, and only PATH, LD_LIBRARY_PATH and PYTHONPATH from here
    #[arg(long = "env", value_name = "NAME[=VALUE]")]
    environment: Vec<String>,
    /// Where agents write the output of the workers [default: output/ beside the cluster file]
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    /// Fail the job when a process fails this often without progress [default: 5]
    #[arg(long, value_name = "COUNT")]
    max_failures: Option<NonZeroU32>,
    /// If the space has a job, continue it instead of submitting this one
    #[arg(long)]
    resume: bool,
    /// Return once the job is submitted
    #[arg(long)]
    detach: bool,
    /// How long the suspension after SIGTERM waits for checkpoints
    #[arg(long, value_name = "DURATION", default_value = "25s", value_parser = parse_duration)]
    suspend_timeout: Duration,
    #[command(flatten, next_help_heading = "Settings of a new space")]
    space_options: SpaceOptions,
}

/// Returns the variables that the values of `--env` select, in order.
fn resolve_variables(arguments: &[String]) -> anyhow::Result<Vec<(String, String)>> {
    let copy_variable = |name: &str| -> anyhow::Result<_> {
        Ok((name.into(), std::env::var(name).with_context(|| format!("--env {name:?}"))?))
    };
    let mut variables = Vec::new();
    for argument in arguments {
        if let Some((name, value)) = argument.split_once('=') {
            variables.push((name.into(), value.into()));
        } else if let Some(prefix) = argument.strip_suffix('*') {
            let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
            for name in names.filter(|name| name.starts_with(prefix)) {
                variables.push(copy_variable(&name)?);
            }
        } else {
            variables.push(copy_variable(argument)?);
        }
    }
    Ok(variables)
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let spec = arguments.build_spec()?;
    if arguments.resume || arguments.detach {
        global
            .get_cluster_path()
            .context("--resume and --detach need a cluster that outlives `run`")?;
    }
    let mut signals = StopSignals::install()?;
    let temporary_cluster = global.cluster.is_none().then(|| start_cluster(&spec)).transpose()?;
    let cluster_path = match &temporary_cluster {
        Some(cluster) => cluster.cluster_file(),
        None => global.get_cluster_path()?,
    };
    let admin = Admin::connect(&cluster_path)?;
    let unbounded_admin = admin.with_timeout(Duration::MAX);
    let jobs = tokio::select! {
        jobs = warn_if_slow(unbounded_admin.list_jobs()) => jobs?,
        signal = signals.receive_signal() => return Ok(get_exit_code(signal)),
    };
    // A submission that has been sent may commit, and SIGTERM must then suspend its job.
    let submission = warn_if_slow(start_job(
        global,
        &unbounded_admin,
        &cluster_path,
        jobs,
        spec,
        arguments.resume,
    ));
    let (job, mut monitor) = match signals.defer_first_signal(submission).await {
        Ok(started) => started?,
        Err(signal) => {
            print_notice!("tuplelog: the job may still start; see `tuplelog job list`");
            return Ok(get_exit_code(signal));
        }
    };
    if arguments.detach {
        global.print_record(&JobRow::from(&job))?;
        return Ok(ExitCode::SUCCESS);
    }
    loop {
        let signal = tokio::select! {
            job = monitor.follow_job() => return monitor.report_outcome(global, &job?).await,
            signal = signals.receive_signal() => signal,
        };
        if temporary_cluster.is_some() {
            print_notice!("tuplelog: stopping the job and removing its temporary cluster");
            return Ok(get_exit_code(signal));
        }
        if signal == Signal::INT {
            print_notice!("tuplelog: the job continues; see `tuplelog job attach {}`", job.id);
            return Ok(get_exit_code(signal));
        }
        print_notice!("tuplelog: suspending job {}", job.id);
        let change = JobChange::Suspend { timeout: arguments.suspend_timeout };
        admin.change_job(&admin.get_job(job.id).await?, change).await?;
    }
}

impl Arguments {
    fn build_spec(&self) -> anyhow::Result<JobSpec> {
        let file = match &self.job_file {
            Some(path) => JobFile::load(path)?,
            None => JobFile { groups: vec![self.build_group()], ..JobFile::default() },
        };
        let space = self.space.clone().or_else(|| file.space.clone());
        ensure!(
            space.is_some() || !self.resume,
            "--resume needs the name of a space; pass --space"
        );
        let space = space
            .unwrap_or_else(|| format!("run-{}-{:04x}", format_current_time(), fastrand::u16(..)));
        validate_name(&space)?;
        let output_directory = self.output_dir.as_ref().or(file.output_directory.as_ref());
        let max_failure_count = self.max_failures.or(file.max_failure_count);
        Ok(JobSpec {
            space,
            space_settings: file
                .merge_space_options(self.space_options.clone())
                .build_settings()?,
            groups: file.build_groups(&resolve_variables(&self.environment)?)?,
            output_directory: output_directory.map(|path| convert_path(path)).transpose()?,
            max_failure_count: max_failure_count.map_or(DEFAULT_MAX_FAILURE_COUNT, NonZeroU32::get),
        })
    }

    fn build_group(&self) -> Group {
        Group {
            name: self.name.clone(),
            count: self.count,
            command: self.command.clone(),
            environment: BTreeMap::new(),
            working_directory: ".".into(),
        }
    }
}

fn start_cluster(spec: &JobSpec) -> anyhow::Result<LocalCluster> {
    let defaults = LocalOptions::default();
    let process_count = spec.groups.iter().map(|group| group.count).fold(0, u32::saturating_add);
    // The default slots remain for spawned processes.
    let slot_count = defaults.slot_count.saturating_add(process_count);
    let options = LocalOptions { agent_count: 1, slot_count, ..defaults };
    LocalCluster::start_temporary(&std::env::current_exe()?, &options)
        .context("cannot start a temporary cluster")
}

/// Submits the job, or with `may_resume` continues the newest job of its space.
async fn start_job(
    global: &GlobalOptions,
    admin: &Admin,
    cluster_path: &Path,
    jobs: Vec<JobSummary>,
    spec: JobSpec,
    may_resume: bool,
) -> anyhow::Result<(JobSummary, JobMonitor)> {
    let previous =
        jobs.iter().filter(|job| may_resume && job.space == spec.space).max_by_key(|job| job.id);
    let Some(mut job) = previous.cloned() else {
        let job = submit_job(admin, cluster_path, spec, &jobs).await?;
        print_notice!("tuplelog: submitted job {} in space {:?}", job.id, job.space);
        let monitor = JobMonitor::new(global, admin, &job, BTreeSet::new());
        return Ok((job, monitor));
    };
    let mut monitor = JobMonitor::new(global, admin, &job, BTreeSet::new());
    monitor.output.skip_existing_output();
    if !matches!(job.state, JobState::Finished | JobState::Cancelled) {
        job = admin.change_job(&job, JobChange::Resume).await?;
        print_notice!("tuplelog: resumed job {} in space {:?}", job.id, job.space);
    }
    Ok((job, monitor))
}

/// Submits `spec` with an output directory that no other job uses.
async fn submit_job(
    admin: &Admin,
    cluster_path: &Path,
    mut spec: JobSpec,
    jobs: &[JobSummary],
) -> anyhow::Result<JobSummary> {
    let directory = match spec.output_directory.clone().map(PathBuf::from) {
        Some(requested) if reserve_directory(&requested, jobs) => {
            return Ok(admin
                .submit_job(spec)
                .await
                .inspect_err(|_| release_directory(&requested))?);
        }
        Some(requested) => {
            let directory = generate_subdirectory(&requested, &spec.space);
            print_notice!(
                "tuplelog: another job may use {requested:?}; the output goes to {directory:?}"
            );
            directory
        }
        // Agents usually share the directory of the cluster file with this machine.
        None => generate_subdirectory(&cluster_path.with_file_name("output"), &spec.space),
    };
    spec.output_directory = Some(convert_path(&directory)?);
    Ok(admin.submit_job(spec).await?)
}

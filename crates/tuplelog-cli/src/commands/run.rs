//! `tuplelog run`: submits a job and follows it.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use rustix::process::Signal;
use tuplelog_admin::{Admin, AdminError};
use tuplelog_local::{LocalCluster, LocalOptions};
use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::control::{JobChange, SuspensionRequester};
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::{FailurePolicy, JobSpec, JobState, ProcessGroup, StandbyMode};
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_protocol::tuple::validate_name;
use tuplelog_transport::config_value::parse_duration;

use super::job::RequesterOption;
use crate::GlobalOptions;
use crate::in_worker::{check_not_in_replay, is_in_worker};
use crate::job_comparison::{check_space, find_conflict, list_kept_job_settings};
use crate::job_file::{Group, JobFile, convert_path, resolve_variables};
use crate::job_monitor::{JobMonitor, JobRow, warn_if_slow};
use crate::job_update::{adopt_search_paths, store_spec};
use crate::output_directory::{
    choose_directory, generate_default_directory, generate_unique_name, release_directory,
};
use crate::report::print_notice;
use crate::shape_options::ShapeOptions;
use crate::signals::{StopSignals, get_exit_code, is_broken_pipe};
use crate::space_options::SpaceOptions;
use crate::submitter_context::{ContextOptions, report_omitted_secrets};
use crate::submitter_input::{peek_standard_input, read_input_file};

const DEFAULT_MAX_FAILURE_COUNT: u32 = 5;
const MAX_TEMPORARY_AGENT_COUNT: u32 = 16;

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
    /// The number of streams that each worker opens; 0 for a command that never opens, which finishes by
    /// exiting with 0 [default: 1]
    #[arg(long, value_name = "COUNT")]
    stream_count: Option<u32>,
    /// A file that must not change until the job is next resumed, besides the program and the libraries
    /// that it has loaded; repeatable
    #[arg(long = "program-file", value_name = "PATH")]
    program_files: Vec<PathBuf>,
    /// Set a variable of the workers, to its value here if none is given; repeatable. 'OMP_*' copies
    /// every variable with that prefix. Workers also get the other variables from here, except secrets and
    /// those of this machine, session or Slurm step
    #[arg(long = "env", value_name = "NAME[=VALUE]")]
    environment: Vec<String>,
    #[command(flatten)]
    context_options: ContextOptions,
    /// The standard input of every worker, of at most 64 KiB [default: that of this command, if it is a
    /// file or a pipe that ends]
    #[arg(long, value_name = "FILE")]
    input: Option<PathBuf>,
    /// Where agents write the output of the workers [default: output/ beside the cluster file]
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    /// Fail the job when a process fails this often without progress [default: 5]
    #[arg(long, value_name = "COUNT")]
    max_failures: Option<NonZeroU32>,
    /// Make the group elastic, with at least this many members. Its program follows the changes with
    /// `update_members`, and `job scale` can resize it
    #[arg(long, value_name = "COUNT")]
    min_count: Option<NonZeroU32>,
    /// What a process does at --max-failures: `fail` fails the job, and `retire` ends only that member of
    /// an elastic group [default: fail]
    #[arg(long, value_name = "POLICY")]
    on_failure: Option<FailurePolicy>,
    /// Restart a worker that makes no call for this long, as a failure; a blocked call does not count [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    progress_timeout: Option<Duration>,
    /// How far the replacement for a worker of a silent machine gets during the lease, while the original may
    /// still run. `cold` reserves its slot and downloads its checkpoint. `warm` also starts the program, which waits in
    /// `open` and must have no effects before that. `hot` also replays and takes over at once, so all effects of the
    /// program must be atomic and idempotent [default: cold; without a value: hot]
    #[arg(long, value_name = "MODE", num_args = 0..=1, require_equals = true, default_missing_value = "hot")]
    standby: Option<StandbyMode>,
    /// Keep this many executions of the command waiting in `open` on each agent, so that a recovery need not start
    /// the program. It must have no effects before `open`, and gets its name, rank and size only from that
    /// [default: 0; without a value: 1]
    #[arg(long = "spares", value_name = "COUNT", num_args = 0..=1, require_equals = true, default_missing_value = "1")]
    spare_count: Option<u32>,
    /// Move the workers of a machine that `status` blames for slow or lossy links, each at its next checkpoint
    #[arg(long)]
    evacuate_slow_machines: bool,
    /// If the space has this job, continue it; it is an error if it has only other jobs
    #[arg(long)]
    resume: bool,
    /// With --resume, leave the job stopped if it has failed or an operator has suspended it
    #[arg(long, requires = "resume")]
    requeued: bool,
    #[command(flatten)]
    requester: RequesterOption,
    /// Return once the job is submitted; inside a worker this is required
    #[arg(long)]
    detach: bool,
    /// How long the suspension after SIGTERM waits for checkpoints, and longer while their flushes
    /// make progress
    #[arg(long, value_name = "DURATION", default_value = "25s", value_parser = parse_duration)]
    suspend_timeout: Duration,
    #[command(flatten, next_help_heading = "Machines and resources of each worker")]
    shape_options: ShapeOptions,
    #[command(flatten, next_help_heading = "Settings of a new space")]
    space_options: SpaceOptions,
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    check_not_in_replay("run")?;
    ensure!(
        arguments.detach || !is_in_worker(),
        "`tuplelog run` needs --detach inside a worker, because the job that it submits is neither \
         stopped nor restarted with this worker; add --space and --resume so that a restart does \
         not submit it again, or `spawn` the processes"
    );
    let request = arguments.build_request()?;
    if arguments.resume || arguments.detach {
        global
            .get_cluster_path()
            .context("--resume and --detach need a cluster that outlives `run`")?;
    }
    // The agent of a temporary cluster inherits every variable.
    if global.cluster.is_some() {
        report_omitted_secrets(&request.spec, &request.secret_names);
    }
    let mut signals = StopSignals::install()?;
    let temporary_cluster =
        global.cluster.is_none().then(|| start_cluster(&request.spec)).transpose()?;
    let cluster_path = match &temporary_cluster {
        Some(cluster) => cluster.cluster_file(),
        None => global.get_cluster_path()?,
    };
    let unbounded_admin = Admin::connect(&cluster_path)?.with_timeout(Duration::MAX);
    let previous = tokio::select! {
        previous = warn_if_slow(&unbounded_admin, check_request(&unbounded_admin, &request)) => previous?,
        signal = signals.receive_signal() => return Ok(get_exit_code(signal)),
    };
    // A submission that has been sent may commit, and SIGTERM must then suspend its job.
    let submission = warn_if_slow(
        &unbounded_admin,
        start_job(global, &unbounded_admin, &cluster_path, request, previous),
    );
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
    let mut suspension = None;
    loop {
        let follow_job = async {
            if let Some(change) = suspension {
                let admin = &unbounded_admin;
                warn_if_slow(admin, async {
                    admin.change_job(&admin.get_job(job.id).await?, change).await
                })
                .await?;
            }
            monitor.follow_job().await
        };
        let signal = tokio::select! {
            result = follow_job => match result {
                Err(error) if is_broken_pipe(&error) => {
                    let signal = signals.receive_signal();
                    // A signal to all processes of `run | tee` may end `tee` first.
                    tokio::time::timeout(SUPERVISION.pipeline_exit_timeout, signal).await.or(Err(error))?
                }
                job => return monitor.report_outcome(global, &job?).await,
            },
            signal = signals.receive_signal() => signal,
        };
        if temporary_cluster.is_some() {
            print_signal_notice("stopping the job and removing its temporary cluster".into());
            return Ok(get_exit_code(signal));
        }
        if signal == Signal::INT {
            print_signal_notice(format!("the job continues; see `tuplelog job attach {}`", job.id));
            return Ok(get_exit_code(signal));
        }
        print_signal_notice(format!("suspending job {}", job.id));
        monitor.ignore_broken_pipe();
        suspension = Some(JobChange::Suspend {
            timeout: arguments.suspend_timeout,
            requester: arguments.requester.get_requester(),
        });
    }
}

/// Waits at most 1 s for the notice, because standard error may be the pipe of a stalled reader.
fn print_signal_notice(notice: String) {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        print_notice!("tuplelog: {notice}");
        sender.send(())
    });
    let _ = receiver.recv_timeout(Duration::from_secs(1));
}

/// What the command line and the job file ask for.
struct JobRequest {
    spec: JobSpec,
    space_options: SpaceOptions,
    /// The variables that are set by their full names, and the patterns such as `OMP_*`.
    named_variables: BTreeSet<String>,
    /// The variables of this process that the job does not store, unless they are named.
    secret_names: Vec<String>,
    resume_mode: ResumeMode,
}

/// Which stopped job of its space `run` continues.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ResumeMode {
    Never,
    Always,
    /// Only one that an allocation has suspended.
    AfterRequeue,
}

impl ResumeMode {
    fn allows_resume(self, job: &JobSummary) -> bool {
        match job.state {
            JobState::Finished | JobState::Cancelled => false,
            _ if self == Self::Always => true,
            JobState::Running => true,
            // An operator who takes over a suspension in progress does not change the revision.
            JobState::Failed | JobState::Suspending => false,
            JobState::Suspended => {
                job.suspension_requester == Some(SuspensionRequester::Allocation)
            }
        }
    }
}

impl Arguments {
    fn build_request(&self) -> anyhow::Result<JobRequest> {
        let mut file = match &self.job_file {
            Some(path) => JobFile::load(path)?,
            None => JobFile { groups: vec![self.build_group()], ..JobFile::default() },
        };
        for group in &mut file.groups {
            group.stream_count = self.stream_count.or(group.stream_count);
            group.spare_count = self.spare_count.unwrap_or(group.spare_count);
            group.min_count = self.min_count.or(group.min_count);
            group.on_failure = self.on_failure.or(group.on_failure);
            group.program_files.extend(self.program_files.iter().cloned());
        }
        let space = self.space.clone().or_else(|| file.space.clone());
        ensure!(
            space.is_some() || !self.resume,
            "--resume needs the name of a space; pass --space"
        );
        let space = space.unwrap_or_else(|| format!("run-{}", generate_unique_name()));
        validate_name(&space)?;
        let output_directory = self.output_dir.as_ref().or(file.output_directory.as_ref());
        let max_failure_count = self.max_failures.or(file.max_failure_count);
        let space_options = file.merge_space_options(self.space_options.clone());
        let (context, secret_names) = self.context_options.read_context()?;
        let input = match self.input.as_ref().or(file.input.as_ref()) {
            Some(path) => read_input_file(path)?,
            None => peek_standard_input()?,
        };
        let spec = JobSpec {
            space,
            space_settings: space_options.build_settings()?,
            groups: file
                .build_groups(&resolve_variables(&self.environment)?, &self.shape_options)?,
            output_directory: output_directory.map(|path| convert_path(path)).transpose()?,
            max_failure_count: max_failure_count.map_or(DEFAULT_MAX_FAILURE_COUNT, NonZeroU32::get),
            progress_timeout: self.progress_timeout.or(file.progress_timeout),
            standby_mode: self.standby.or(file.standby).unwrap_or_default(),
            evacuates_slow_machines: self.evacuate_slow_machines || file.evacuate_slow_machines,
            context: SubmitterContext { input: input.into(), ..context },
        };
        let named_variables = (self.environment.iter())
            .map(|argument| argument.split_once('=').map_or(&**argument, |(name, _)| name).into())
            .chain(file.groups.iter().flat_map(|group| group.environment.keys().cloned()))
            .collect();
        let resume_mode = match (self.resume, self.requeued) {
            (false, _) => ResumeMode::Never,
            (true, false) => ResumeMode::Always,
            (true, true) => ResumeMode::AfterRequeue,
        };
        Ok(JobRequest { spec, space_options, named_variables, secret_names, resume_mode })
    }

    fn build_group(&self) -> Group {
        Group {
            name: self.name.clone(),
            count: self.count,
            command: self.command.clone(),
            working_directory: ".".into(),
            ..Group::default()
        }
    }
}

fn start_cluster(spec: &JobSpec) -> anyhow::Result<LocalCluster> {
    let defaults = LocalOptions::default();
    let count_slots =
        |group: &ProcessGroup| group.count.saturating_mul(group.shape.slots_per_machine);
    // The default slots remain for spawned processes.
    let slot_count =
        spec.groups.iter().map(count_slots).fold(defaults.slot_count, u32::saturating_add);
    let agent_count = spec.groups.iter().map(|group| group.shape.machine_count).fold(1, u32::max);
    ensure!(
        agent_count <= MAX_TEMPORARY_AGENT_COUNT,
        "machine_count is {agent_count}, and a temporary cluster has at most \
         {MAX_TEMPORARY_AGENT_COUNT} agents; pass --cluster"
    );
    let options = LocalOptions { agent_count, slot_count, ..defaults };
    LocalCluster::start_temporary(&std::env::current_exe()?, &options)
        .context("cannot start a temporary cluster")
}

/// Compares `request` with its space, if that exists, and returns the job to resume.
async fn check_request(admin: &Admin, request: &JobRequest) -> anyhow::Result<Option<JobSummary>> {
    let space = match admin.find_space(&request.spec.space).await {
        Err(AdminError::NoSpace(_)) => return Ok(None),
        space => space?,
    };
    let kept_settings = check_space(&space, &request.space_options)?;
    if !kept_settings.is_empty() {
        print_notice!(
            "tuplelog: space {:?} exists and keeps its values of {kept_settings:?}; see `tuplelog \
             space set-limits`",
            space.name
        );
    }
    match request.resume_mode {
        ResumeMode::Never => Ok(None),
        ResumeMode::Always | ResumeMode::AfterRequeue => find_job_to_resume(admin, request).await,
    }
}

/// Returns the job of the space that runs the requested workers. Fails if the space has only others.
async fn find_job_to_resume(
    admin: &Admin,
    JobRequest { spec, named_variables, resume_mode, .. }: &JobRequest,
) -> anyhow::Result<Option<JobSummary>> {
    let mut result = Ok(None);
    for mut job in admin.list_jobs().await?.into_iter().filter(|job| job.space == spec.space) {
        let (id, mut stored) = (job.id, admin.get_job_spec(job.id).await?);
        let Some(conflict) = find_conflict(&stored, spec, named_variables) else {
            let updated = adopt_search_paths(stored.clone(), spec);
            let is_stopped = matches!(job.state, JobState::Suspended | JobState::Failed);
            if updated != stored && is_stopped && resume_mode.allows_resume(&job) {
                store_spec(admin, &job, updated.clone()).await?;
                print_notice!("tuplelog: job {id} now has the search paths of this command");
                (job, stored) = (admin.get_job(id).await?, updated);
            }
            let kept_settings = list_kept_job_settings(&stored, spec);
            if !kept_settings.is_empty() {
                print_notice!(
                    "tuplelog: job {id} keeps its original values of {kept_settings:?}; see `tuplelog job update`"
                );
            }
            return Ok(Some(job));
        };
        result = Err(anyhow!(
            "cannot resume: job {id} in space {:?} {conflict}; continue it unchanged with \
             `tuplelog job resume {id}`, change it with `tuplelog job update {id}`, or \
             choose another space",
            job.space
        ));
    }
    result
}

/// Continues the job `previous`, or else submits `spec`.
async fn start_job(
    global: &GlobalOptions,
    admin: &Admin,
    cluster_path: &Path,
    JobRequest { spec, resume_mode, .. }: JobRequest,
    previous: Option<JobSummary>,
) -> anyhow::Result<(JobSummary, JobMonitor)> {
    let Some(mut job) = previous else {
        let job = submit_job(admin, cluster_path, spec, &admin.list_jobs().await?).await?;
        print_notice!("tuplelog: submitted job {} in space {:?}", job.id, job.space);
        let monitor = JobMonitor::new(global, admin, &job, BTreeSet::new());
        return Ok((job, monitor));
    };
    let mut monitor = JobMonitor::new(global, admin, &job, BTreeSet::new());
    monitor.skip_existing_output();
    // An operator who suspends the job meanwhile changes its revision.
    while resume_mode.allows_resume(&job) {
        let revision = job.revision;
        job = match admin.change_job_at_revision(job.id, revision, JobChange::Resume).await {
            Ok(job) => job,
            // It may have finished since it was listed.
            Err(error) => match admin.get_job(job.id).await? {
                job if job.state == JobState::Finished => return Ok((job, monitor)),
                _ => return Err(error.into()),
            },
        };
        if job.state == JobState::Running || job.revision == revision {
            print_notice!("tuplelog: resumed job {} in space {:?}", job.id, job.space);
            break;
        }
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
    let directory = match spec.output_directory.take() {
        Some(requested) => choose_directory(requested.as_ref(), &mut spec, jobs)?,
        None => generate_default_directory(cluster_path, &spec.space),
    };
    spec.output_directory = Some(convert_path(&directory)?);
    Ok(admin.submit_job(spec).await.inspect_err(|_| release_directory(&directory))?)
}

//! Changes how the workers of a job are supervised, and how those of a stopped one are started.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use tuplelog_admin::Admin;
use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::environment::OUTPUT_USER_ID;
use tuplelog_protocol::job::{
    Elasticity, FailurePolicy, JobSpec, Launch, SEARCH_PATH_VARIABLES, StandbyMode,
};
use tuplelog_transport::config_value::parse_duration;

use crate::job_file::{convert_path, convert_program_files, list_search_paths, resolve_variables};
use crate::output_directory::choose_directory;
use crate::shape_options::ShapeOptions;
use crate::submitter_context::{ContextOptions, report_omitted_secrets};
use crate::submitter_input::read_input_file;

#[derive(Debug, Default, PartialEq, clap::Args)]
pub struct JobUpdate {
    /// The new program and its arguments. As with `run`, the workers then get PATH, LD_LIBRARY_PATH and
    /// PYTHONPATH from here
    #[arg(last = true)]
    command: Vec<String>,
    /// Change the command, variables, directory, streams, machines, spares, program files and elasticity of only this group;
    /// needed for a command if the job has several
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// Set a variable of the workers, as `run` does; repeatable
    #[arg(long = "env", value_name = "NAME[=VALUE]")]
    environment: Vec<String>,
    /// Remove a variable that the job sets; repeatable
    #[arg(long = "unset-env", value_name = "NAME")]
    removed_variables: Vec<String>,
    /// Replace the variables, the umask and the resource limits that the job has from its submitter by
    /// those of this command
    #[arg(long)]
    replace_context: bool,
    #[command(flatten)]
    context_options: ContextOptions,
    /// The standard input of every worker
    #[arg(long, value_name = "FILE")]
    input: Option<PathBuf>,
    /// The working directory of the workers
    #[arg(long, value_name = "DIR")]
    working_dir: Option<PathBuf>,
    /// The number of streams of each worker; it is fixed once a worker of the group has opened
    #[arg(long, value_name = "COUNT")]
    stream_count: Option<u32>,
    /// Replace the program files, as `run` takes them; repeatable
    #[arg(long = "program-file", value_name = "PATH")]
    program_files: Vec<PathBuf>,
    /// Remove all program files
    #[arg(long, conflicts_with = "program_files")]
    no_program_files: bool,
    /// Where agents write the output of the workers from now on
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    /// Fail the job when a process fails this often without progress
    #[arg(long, value_name = "COUNT")]
    max_failures: Option<NonZeroU32>,
    /// The fewest members of an elastic group
    #[arg(long, value_name = "COUNT")]
    min_count: Option<NonZeroU32>,
    /// Whether a member of an elastic group that reaches --max-failures makes the job `fail`, or must `retire`
    #[arg(long, value_name = "POLICY")]
    on_failure: Option<FailurePolicy>,
    /// Restart a worker that makes no call for this long
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    progress_timeout: Option<Duration>,
    /// Remove the progress timeout
    #[arg(long, conflicts_with = "progress_timeout")]
    no_progress_timeout: bool,
    /// Set the mode of the standbys, as `run --standby` does
    #[arg(long, value_name = "MODE", num_args = 0..=1, require_equals = true, default_missing_value = "hot")]
    standby: Option<StandbyMode>,
    /// Set the number of spares on each agent, as `run --spares` does
    #[arg(long = "spares", value_name = "COUNT", num_args = 0..=1, require_equals = true, default_missing_value = "1")]
    spare_count: Option<u32>,
    /// The same as --standby=cold
    #[arg(long, conflicts_with = "standby")]
    no_standby: bool,
    /// Move workers off slow machines, as `run --evacuate-slow-machines` does
    #[arg(long)]
    evacuate_slow_machines: bool,
    /// Leave workers on slow machines
    #[arg(long, conflicts_with = "evacuate_slow_machines")]
    no_evacuate_slow_machines: bool,
    #[command(flatten, next_help_heading = "Machines and resources of each worker")]
    shape_options: ShapeOptions,
}

impl JobUpdate {
    pub async fn apply_to_job(&self, admin: &Admin, job: &JobSummary) -> anyhow::Result<()> {
        ensure!(
            *self != Self { group: self.group.clone(), ..Self::default() },
            "nothing to update; pass an option, or a command after `--`"
        );
        let mut spec = admin.get_job_spec(job.id).await?;
        self.change_spec(&mut spec)?;
        if let Some(requested) = &self.output_dir
            && spec.output_directory != Some(convert_path(requested)?)
        {
            let directory = choose_directory(requested, &mut spec, &admin.list_jobs().await?)?;
            spec.output_directory = Some(convert_path(&directory)?);
        }
        store_spec(admin, job, spec).await
    }

    fn change_spec(&self, spec: &mut JobSpec) -> anyhow::Result<()> {
        let names: Vec<_> = spec.groups.iter().map(|group| group.name.clone()).collect();
        ensure!(
            !names.is_empty(),
            "the job has only spawned processes, whose commands are logged calls"
        );
        match &self.group {
            Some(name) => {
                ensure!(names.contains(name), "the job has the groups {names:?}, not {name:?}")
            }
            None => ensure!(
                self.command.is_empty() || names.len() == 1,
                "the job has the groups {names:?}; pass --group to choose the one that runs the command"
            ),
        }
        let mut has_elastic_group = false;
        for group in &mut spec.groups {
            if self.group.as_ref().is_none_or(|name| *name == group.name) {
                if let Some(Elasticity { min_count, on_failure }) = &mut group.elasticity {
                    *min_count = self.min_count.map_or(*min_count, NonZeroU32::get);
                    *on_failure = self.on_failure.unwrap_or(*on_failure);
                    has_elastic_group = true;
                }
                self.change_launch(&mut group.launch)?;
                group.stream_count = self.stream_count.unwrap_or(group.stream_count);
                group.shape = self.shape_options.override_shape(group.shape);
                group.spare_count = self.spare_count.unwrap_or(group.spare_count);
                if self.no_program_files || !self.program_files.is_empty() {
                    group.program_files = convert_program_files(&self.program_files)?;
                }
            }
        }
        ensure!(
            has_elastic_group || (self.min_count.is_none() && self.on_failure.is_none()),
            "--min-count and --on-failure apply to a group that was submitted with a min_count"
        );
        self.change_context(spec)?;
        spec.max_failure_count = self.max_failures.map_or(spec.max_failure_count, NonZeroU32::get);
        spec.progress_timeout =
            self.progress_timeout.or(spec.progress_timeout).filter(|_| !self.no_progress_timeout);
        let standby = self.standby.or(self.no_standby.then_some(StandbyMode::Cold));
        spec.standby_mode = standby.unwrap_or(spec.standby_mode);
        spec.evacuates_slow_machines = (spec.evacuates_slow_machines
            || self.evacuate_slow_machines)
            && !self.no_evacuate_slow_machines;
        Ok(())
    }

    fn change_context(&self, spec: &mut JobSpec) -> anyhow::Result<()> {
        if self.replace_context {
            let (mut context, secret_names) = self.context_options.read_context()?;
            let variables = spec.context.environment.iter();
            context
                .environment
                .extend(variables.filter(|(name, _)| name == OUTPUT_USER_ID).cloned());
            report_omitted_secrets(spec, &secret_names);
            spec.context = SubmitterContext { input: spec.context.input.clone(), ..context };
        }
        ensure!(
            self.replace_context || self.context_options == ContextOptions::default(),
            "--from-agent needs --replace-context"
        );
        let context = &mut spec.context;
        if let Some(path) = &self.input {
            context.input = read_input_file(path)?.into();
        }
        let is_removed = |(name, _): &mut (String, String)| self.removed_variables.contains(name);
        if let Some((name, _)) = context.environment.extract_if(.., is_removed).last() {
            ensure!(
                self.group.is_none(),
                "all groups have {name:?} from the submitter of the job; remove it without --group"
            );
        }
        Ok(())
    }

    fn change_launch(&self, launch: &mut Launch) -> anyhow::Result<()> {
        if !self.command.is_empty() {
            launch.command = self.command.clone();
            replace_search_paths(launch, list_search_paths());
        }
        if let Some(path) = &self.working_dir {
            launch.working_directory = Some(convert_path(path)?);
        }
        if self.environment.is_empty() && self.removed_variables.is_empty() {
            return Ok(());
        }
        let mut environment = BTreeMap::from_iter(launch.environment.drain(..));
        environment.retain(|name, _| !self.removed_variables.contains(name));
        environment.extend(resolve_variables(&self.environment)?);
        launch.environment = environment.into_iter().collect();
        Ok(())
    }
}

/// Gives `launch` the search paths in `variables`, and no others.
fn replace_search_paths(launch: &mut Launch, variables: impl Iterator<Item = (String, String)>) {
    let is_search_path = |(name, _): &(String, String)| SEARCH_PATH_VARIABLES.contains(&&**name);
    launch.environment.retain(|variable| !is_search_path(variable));
    launch.environment.extend(variables.filter(is_search_path));
    launch.environment.sort();
}

/// Returns `stored` with the search paths of `requested`, so that a job that is resumed from another
/// virtual environment or module set runs the programs of that.
pub fn adopt_search_paths(mut stored: JobSpec, requested: &JobSpec) -> JobSpec {
    for group in &mut stored.groups {
        if let Some(other) = requested.groups.iter().find(|other| other.name == group.name) {
            replace_search_paths(&mut group.launch, other.launch.environment.iter().cloned());
        }
    }
    stored
}

pub async fn store_spec(admin: &Admin, job: &JobSummary, spec: JobSpec) -> anyhow::Result<()> {
    let stored = admin.update_job(job, spec.clone()).await?;
    ensure!(
        stored == JobSpec { space_settings: stored.space_settings.clone(), ..spec },
        "job {} was changed by someone else meanwhile, and was not updated; try again",
        job.id
    );
    Ok(())
}

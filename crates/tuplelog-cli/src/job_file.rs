//! The description of a job, as a TOML file or a command line gives it.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Deserializer, de};
use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::job::{
    Elasticity, FailurePolicy, Launch, ProcessGroup, SEARCH_PATH_VARIABLES, StandbyMode,
};
use tuplelog_protocol::space::KeyDeclaration;
use tuplelog_protocol::tuple::validate_name;
use tuplelog_transport::config_value::{self, deserialize_path, expand_home};

use crate::shape_options::ShapeOptions;
use crate::space_options::{LimitOptions, SpaceOptions};
use crate::submitter_context::is_local_variable;

/// A job file. Its paths are relative to its own directory.
#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobFile {
    pub space: Option<String>,
    #[serde(default, deserialize_with = "deserialize_path")]
    pub output_directory: Option<PathBuf>,
    #[serde(default, deserialize_with = "deserialize_path")]
    pub input: Option<PathBuf>,
    pub max_failure_count: Option<NonZeroU32>,
    #[serde(default, deserialize_with = "deserialize_standby")]
    pub standby: Option<StandbyMode>,
    #[serde(default)]
    pub evacuate_slow_machines: bool,
    #[serde(default, with = "config_value::duration")]
    pub progress_timeout: Option<Duration>,
    #[serde(default, with = "config_value::duration")]
    pub recovery_target: Option<Duration>,
    #[serde(default, with = "config_value::duration")]
    pub max_flush_age: Option<Duration>,
    #[serde(default, with = "config_value::duration")]
    pub replay_budget: Option<Duration>,
    pub retention_limit: Option<ByteSize>,
    pub chunk_threshold: Option<ByteSize>,
    #[serde(default)]
    pub keys: BTreeMap<String, Vec<u8>>,
    #[serde(rename = "group")]
    pub groups: Vec<Group>,
}

/// Processes that run the same command.
#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: Option<String>,
    pub count: Option<NonZeroU32>,
    pub command: Vec<String>,
    #[serde(default)]
    pub environment: BTreeMap<String, String>,
    #[serde(default, deserialize_with = "deserialize_path")]
    pub working_directory: PathBuf,
    pub stream_count: Option<u32>,
    #[serde(default)]
    pub program_files: Vec<PathBuf>,
    #[serde(default)]
    pub spare_count: u32,
    pub machine_count: Option<NonZeroU32>,
    pub slots_per_machine: Option<NonZeroU32>,
    pub cores: Option<u32>,
    pub memory: Option<ByteSize>,
    pub gpus: Option<u32>,
    pub min_count: Option<NonZeroU32>,
    pub on_failure: Option<FailurePolicy>,
}

/// Reads the name of a mode, or `true` for the highest one.
fn deserialize_standby<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<StandbyMode>, D::Error> {
    match toml::Value::deserialize(deserializer)? {
        toml::Value::Boolean(is_hot) => Ok(is_hot.then_some(StandbyMode::Hot)),
        toml::Value::String(name) => name.parse().map(Some).map_err(de::Error::custom),
        other => Err(de::Error::custom(format!(
            "standby has the type {}; it must be a string or a boolean",
            other.type_str()
        ))),
    }
}

impl JobFile {
    /// Reads the file at `path`, and makes its paths absolute.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| {
            format!("cannot read the job file {path:?} (to run a command, put `--` before it)")
        })?;
        let mut job: Self =
            toml::from_str(&text).with_context(|| format!("invalid job file {path:?}"))?;
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        job.output_directory = job.output_directory.map(|relative| directory.join(relative));
        job.input = job.input.map(|relative| directory.join(relative));
        for group in &mut job.groups {
            group.working_directory = directory.join(&group.working_directory);
            for file in &mut group.program_files {
                *file = directory.join(expand_home(file)?);
            }
        }
        Ok(job)
    }

    /// Returns the settings of the space in this file, with `overrides` on top.
    pub fn merge_space_options(&self, overrides: SpaceOptions) -> SpaceOptions {
        let mut keys = overrides.keys;
        for (tag, field_indexes) in self.keys.clone() {
            if keys.iter().all(|key| key.tag != tag) {
                keys.push(KeyDeclaration { tag, field_indexes });
            }
        }
        let LimitOptions { recovery_target, max_flush_age, replay_budget, retention_limit } =
            overrides.limits;
        SpaceOptions {
            keys,
            chunk_threshold: overrides.chunk_threshold.or(self.chunk_threshold),
            limits: LimitOptions {
                recovery_target: recovery_target.or(self.recovery_target),
                max_flush_age: max_flush_age.or(self.max_flush_age),
                replay_budget: replay_budget.or(self.replay_budget),
                retention_limit: retention_limit.or(self.retention_limit),
            },
        }
    }

    /// Checks the groups, and gives each the variables in `environment` and the values in `shape_options`.
    pub fn build_groups(
        &self,
        environment: &[(String, String)],
        shape_options: &ShapeOptions,
    ) -> anyhow::Result<Vec<ProcessGroup>> {
        ensure!(!self.groups.is_empty(), "the job has no processes; add a [[group]]");
        let mut groups: Vec<ProcessGroup> = Vec::new();
        for group in &self.groups {
            let name = group.name.as_deref().unwrap_or("worker");
            let is_repeated = groups.iter().any(|group| group.name == name);
            ensure!(!is_repeated, "two groups are named {name:?}; give each its own name");
            let count = group.count.map_or(1, NonZeroU32::get);
            validate_name(name).and(validate_name(&format!("{name}-{}", count - 1)))?;
            let launch =
                group.build_launch(environment).with_context(|| format!("group {name:?}"))?;
            groups.push(ProcessGroup {
                name: name.into(),
                count,
                launch,
                program_files: convert_program_files(&group.program_files)?,
                stream_count: group.stream_count.unwrap_or(1),
                spare_count: group.spare_count,
                elasticity: (group.build_elasticity(count))
                    .with_context(|| format!("group {name:?}"))?,
                shape: shape_options.override_shape(group.build_shape()),
            });
        }
        Ok(groups)
    }
}

impl Group {
    fn build_shape(&self) -> WorkerShape {
        let Self { machine_count, slots_per_machine, cores, memory, gpus, .. } = *self;
        ShapeOptions { machine_count, slots_per_machine, cores, memory, gpus }
            .override_shape(WorkerShape::default())
    }

    fn build_elasticity(&self, count: u32) -> anyhow::Result<Option<Elasticity>> {
        let on_failure = self.on_failure.unwrap_or_default();
        let Some(min_count) = self.min_count.map(NonZeroU32::get) else {
            ensure!(
                on_failure == FailurePolicy::Fail,
                "on_failure is retire, which needs a min_count: the fewest members that may continue"
            );
            return Ok(None);
        };
        ensure!(min_count <= count, "min_count is {min_count}; it must not exceed count, {count}");
        Ok(Some(Elasticity { min_count, on_failure }))
    }

    fn build_launch(&self, overrides: &[(String, String)]) -> anyhow::Result<Launch> {
        ensure!(!self.command.is_empty(), "command is empty; list the program and its arguments");
        let mut environment: BTreeMap<String, String> = list_search_paths().collect();
        environment.extend(self.environment.clone());
        environment.extend(overrides.iter().cloned());
        for name in environment.keys() {
            ensure!(!name.is_empty() && !name.contains('='), "{name:?} is not a variable name");
        }
        Ok(Launch {
            command: self.command.clone(),
            environment: environment.into_iter().collect(),
            working_directory: Some(convert_path(&self.working_directory)?),
        })
    }
}

/// Iterates over the search paths that this process has.
pub fn list_search_paths() -> impl Iterator<Item = (String, String)> {
    let names = SEARCH_PATH_VARIABLES.into_iter();
    names.filter_map(|name| Some((name.into(), std::env::var(name).ok()?)))
}

/// Returns the variables that the values of `--env` select, in order.
pub fn resolve_variables(arguments: &[String]) -> anyhow::Result<Vec<(String, String)>> {
    let copy_variable = |name: &str| -> anyhow::Result<_> {
        Ok((name.into(), std::env::var(name).with_context(|| format!("--env {name:?}"))?))
    };
    let mut variables = Vec::new();
    for argument in arguments {
        if let Some((name, value)) = argument.split_once('=') {
            variables.push((name.into(), value.into()));
        } else if let Some(prefix) = argument.strip_suffix('*') {
            let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
            let is_selected = |name: &String| match prefix {
                "" => !is_local_variable(name),
                _ => name.starts_with(prefix),
            };
            for name in names.filter(is_selected) {
                variables.push(copy_variable(&name)?);
            }
        } else {
            variables.push(copy_variable(argument)?);
        }
    }
    Ok(variables)
}

/// Returns `paths` as a job holds them: sorted, and absolute.
pub fn convert_program_files(paths: &[PathBuf]) -> anyhow::Result<Vec<String>> {
    let mut files = BTreeSet::new();
    for path in paths {
        let file = convert_path(path)?;
        ensure!(!file.contains('\n'), "the program file {file:?} has a newline in its path");
        files.insert(file);
    }
    Ok(files.into_iter().collect())
}

/// Returns `path` as an absolute path in UTF-8, which is how jobs hold paths.
pub fn convert_path(path: &Path) -> anyhow::Result<String> {
    let path: PathBuf = std::path::absolute(path)?.components().collect();
    Ok(path.to_str().with_context(|| format!("the path {path:?} is not UTF-8"))?.into())
}

//! Compares what `run` is asked for with the job or space that exists, so that no argument is
//! silently ignored.

use std::collections::BTreeSet;

use anyhow::ensure;
use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::job::{JobSpec, Launch, ProcessGroup, SEARCH_PATH_VARIABLES};
use tuplelog_protocol::space::Space;

use crate::space_options::SpaceOptions;

/// Returns how the workers of `stored` differ from those of `requested`, if they do. Of the
/// environment only `named_variables` count, and those that `requested` does not select at all: the
/// others vary between logins and allocations.
pub fn find_conflict(
    stored: &JobSpec,
    requested: &JobSpec,
    named_variables: &BTreeSet<String>,
) -> Option<String> {
    let list_sizes = |spec: &JobSpec| -> BTreeSet<String> {
        spec.groups.iter().map(|group| format!("{} x {}", group.count, group.name)).collect()
    };
    let (stored_sizes, requested_sizes) = (list_sizes(stored), list_sizes(requested));
    if stored_sizes != requested_sizes {
        return Some(format!("has the groups {stored_sizes:?}, not {requested_sizes:?}"));
    }
    if !requested.context.input.is_empty() && stored.context.input != requested.context.input {
        return Some("has another standard input".into());
    }
    pair_groups(stored, requested).find_map(|(stored, requested)| {
        if stored.stream_count != requested.stream_count {
            let (stored, requested) = (stored.stream_count, requested.stream_count);
            return Some(format!("has the stream count {stored}, not {requested}"));
        }
        if stored.shape != requested.shape {
            return Some(format!("gives each worker {}, not {}", stored.shape, requested.shape));
        }
        if stored.program_files != requested.program_files {
            let (stored, requested) = (&stored.program_files, &requested.program_files);
            return Some(format!("has the program files {stored:?}, not {requested:?}"));
        }
        let (stored, requested) = (&stored.launch, &requested.launch);
        if stored.command != requested.command {
            return Some(format!("runs {:?}, not {:?}", stored.command, requested.command));
        }
        if stored.working_directory != requested.working_directory {
            let [stored, requested] = [stored, requested]
                .map(|launch| launch.working_directory.as_deref().unwrap_or_default());
            return Some(format!("has the working directory {stored:?}, not {requested:?}"));
        }
        let is_selected = |name: &str| {
            let mut prefixes = named_variables.iter().filter_map(|name| name.strip_suffix('*'));
            SEARCH_PATH_VARIABLES.contains(&name)
                || requested.environment.iter().any(|(other, _)| other == name)
                || prefixes.any(|prefix| name.starts_with(prefix))
        };
        if let Some((name, _)) = stored.environment.iter().find(|(name, _)| !is_selected(name)) {
            return Some(format!("has the variable {name:?}, which this command does not set"));
        }
        // The values may be secrets, so they are not shown.
        let name = list_changed_variables(stored, requested)
            .find(|&name| named_variables.contains(name))?;
        Some(format!("has another value of the variable {name:?}"))
    })
}

/// Returns the settings that `stored` keeps although `requested` has other values.
pub fn list_kept_job_settings(stored: &JobSpec, requested: &JobSpec) -> BTreeSet<String> {
    let mut settings: BTreeSet<String> = pair_groups(stored, requested)
        .flat_map(|(stored, requested)| {
            list_changed_variables(&stored.launch, &requested.launch).cloned()
        })
        .collect();
    settings.extend(list_context_changes(&stored.context, &requested.context));
    if stored.progress_timeout != requested.progress_timeout {
        settings.insert("progress_timeout".into());
    }
    if stored.max_failure_count != requested.max_failure_count {
        settings.insert("max_failure_count".into());
    }
    if stored.standby_mode != requested.standby_mode {
        settings.insert("standby".into());
    }
    if pair_groups(stored, requested)
        .any(|(stored, requested)| stored.spare_count != requested.spare_count)
    {
        settings.insert("spare_count".into());
    }
    if pair_groups(stored, requested)
        .any(|(stored, requested)| stored.elasticity != requested.elasticity)
    {
        settings.insert("min_count and on_failure".into());
    }
    if stored.evacuates_slow_machines != requested.evacuates_slow_machines {
        settings.insert("evacuate_slow_machines".into());
    }
    if requested.output_directory.is_some() && stored.output_directory != requested.output_directory
    {
        settings.insert("output_directory".into());
    }
    settings
}

/// A job without a umask has stored no context, and its workers have that of their agents.
fn list_context_changes(stored: &SubmitterContext, requested: &SubmitterContext) -> Vec<String> {
    if stored.umask.is_none() {
        return Vec::new();
    }
    let variables =
        requested.environment.iter().filter(|variable| !stored.environment.contains(variable));
    let settings = [
        ("umask", stored.umask != requested.umask),
        ("ulimit", stored.resource_limits != requested.resource_limits),
    ];
    let settings =
        settings.into_iter().filter(|(_, differs)| *differs).map(|(name, _)| name.into());
    variables.map(|(name, _)| name.clone()).chain(settings).collect()
}

/// Fails if `space` lacks a key of `options`, since keys decide which match a take returns. Returns
/// the other settings that `space` keeps although `options` has other values.
pub fn check_space(space: &Space, options: &SpaceOptions) -> anyhow::Result<Vec<&'static str>> {
    let settings = &space.settings;
    for key in &options.keys {
        ensure!(
            settings.key_declarations.contains(key),
            "space {:?} exists without the key {:?} for the tag {:?}, and keys are fixed when a \
             space is created; choose another space, or omit the key",
            space.name,
            key.field_indexes,
            key.tag,
        );
    }
    let limits = options.limits.override_limits(settings.limits)?;
    let threshold = u64::from(settings.chunk_threshold_bytes);
    let (schedule, stored_schedule) = (limits.schedule, settings.limits.schedule);
    let comparisons = [
        ("recovery_target", schedule.recovery_target != stored_schedule.recovery_target),
        ("max_flush_age", schedule.max_flush_age != stored_schedule.max_flush_age),
        ("replay_budget", limits.replay_budget != settings.limits.replay_budget),
        ("retention_limit", limits.retention_limit_bytes != settings.limits.retention_limit_bytes),
        ("chunk_threshold", options.chunk_threshold.is_some_and(|size| size.0 != threshold)),
    ];
    Ok(comparisons.into_iter().filter_map(|(name, differs)| differs.then_some(name)).collect())
}

fn pair_groups<'a>(
    stored: &'a JobSpec,
    requested: &'a JobSpec,
) -> impl Iterator<Item = (&'a ProcessGroup, &'a ProcessGroup)> {
    requested.groups.iter().filter_map(|requested| {
        Some((stored.groups.iter().find(|group| group.name == requested.name)?, requested))
    })
}

fn list_changed_variables<'a>(
    stored: &'a Launch,
    requested: &'a Launch,
) -> impl Iterator<Item = &'a String> {
    let variables = requested.environment.iter();
    variables.filter(|variable| !stored.environment.contains(variable)).map(|(name, _)| name)
}

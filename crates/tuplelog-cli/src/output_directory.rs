//! Gives each job an output directory that no other job uses, in this cluster or another.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::ensure;
use tuplelog_agent::output::{
    DEFAULT_PARENT, escape_file_name, find_moved_default_directory, parse_file_name,
};
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::JobSpec;
use tuplelog_protocol::job::environment::OUTPUT_USER_ID;
use tuplelog_transport::create_trusted_directory;

use crate::report::print_notice;

/// Marks a directory as used before it has output, so that only one of two concurrent jobs gets it.
const MARKER_FILE: &str = ".tuplelog-output";

/// Returns the time in UTC and 64 random bits, such as `20270107-150217-5e1f0c9a77d2b346`. Nothing checks whether
/// the name exists: of 10,000 names in one second, two are equal with a probability of 3e-12.
pub fn generate_unique_name() -> String {
    let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let suffix = getrandom::u64().expect("the operating system provides random numbers");
    format!("{}-{suffix:016x}", time.replace(['-', ':', 'Z'], "").replace('T', "-"))
}

/// Returns `parent/SPACE/TIME-RANDOM`, which the agents create.
pub fn generate_subdirectory(parent: &Path, space: &str) -> PathBuf {
    parent.join(escape_file_name(space)).join(generate_unique_name())
}

/// Returns a new directory beside the cluster file, which agents usually share with this machine.
pub fn generate_default_directory(cluster_path: &Path, space: &str) -> PathBuf {
    generate_subdirectory(&cluster_path.with_file_name(DEFAULT_PARENT), space)
}

/// Returns a new directory for a branch of `job` in `space`, under the parent that the agents of `job`
/// can write to.
pub fn generate_branch_directory(cluster_path: &Path, job: &JobSummary, space: &str) -> PathBuf {
    let Some(directory) = find_job_directory(cluster_path, job) else {
        return generate_default_directory(cluster_path, space);
    };
    let is_generated = |parent: &&Path| parent.ends_with(escape_file_name(&job.space));
    let parent = directory.parent().filter(is_generated).and_then(Path::parent);
    let is_default = |parent: &&Path| parent.ends_with(DEFAULT_PARENT);
    generate_subdirectory(parent.filter(is_default).unwrap_or(&directory), space)
}

/// Returns the default directory of `space` in which a worker was started last.
pub fn find_newest_default_directory(cluster_path: &Path, space: &str) -> Option<PathBuf> {
    let parent = cluster_path.with_file_name(DEFAULT_PARENT).join(escape_file_name(space));
    let entries = fs::read_dir(parent).ok()?.flatten();
    let entries =
        entries.filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path())));
    entries.max().map(|(_, path)| path)
}

/// Returns the output directory of `job`, as a path of this machine.
pub fn find_job_directory(cluster_path: &Path, job: &JobSummary) -> Option<PathBuf> {
    let stored = Path::new(job.output_directory.as_ref()?);
    find_moved_default_directory(cluster_path, &job.space, stored).or_else(|| Some(stored.into()))
}

/// Returns `requested` if it can be reserved for the job `spec`, and else a new subdirectory of it. It tells the
/// agents who may own that.
pub fn choose_directory(
    requested: &Path,
    spec: &mut JobSpec,
    jobs: &[JobSummary],
) -> anyhow::Result<PathBuf> {
    let variables = &mut spec.context.environment;
    variables.retain(|(name, _)| name != OUTPUT_USER_ID);
    variables.push((OUTPUT_USER_ID.into(), rustix::process::geteuid().as_raw().to_string()));
    if reserve_directory(requested, jobs)? {
        return Ok(requested.to_owned());
    }
    let directory = generate_subdirectory(requested, &spec.space);
    print_notice!("tuplelog: another job may use {requested:?}; the output goes to {directory:?}");
    Ok(directory)
}

/// Reserves `directory` for a new job, and returns whether it succeeded. It fails if the directory
/// belongs to one of `jobs` or to a job of another cluster, or if this machine cannot check that.
/// It is an error if another user may have created it.
fn reserve_directory(directory: &Path, jobs: &[JobSummary]) -> anyhow::Result<bool> {
    if let Err(error) = create_trusted_directory(directory, 0o777) {
        let is_untrusted =
            error.kind() == io::ErrorKind::PermissionDenied && error.raw_os_error().is_none();
        ensure!(!is_untrusted, "cannot use output directory {directory:?}: {error}");
        return Ok(false);
    }
    let create_marker = || -> io::Result<bool> {
        for entry in fs::read_dir(directory)? {
            if entry?.file_name().to_str().and_then(parse_file_name).is_some() {
                return Ok(false);
            }
        }
        File::create_new(directory.join(MARKER_FILE)).map(|_| true)
    };
    let mut used_directories = jobs.iter().filter_map(|job| job.output_directory.as_ref());
    Ok(used_directories.all(|used| Path::new(used) != directory)
        && create_marker().unwrap_or(false))
}

/// Reverses [`choose_directory`], for a job that was not submitted.
pub fn release_directory(directory: &Path) {
    let _ = fs::remove_file(directory.join(MARKER_FILE));
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn names_of_simultaneous_submissions_differ() {
        const NAME_COUNT: usize = 500_000;
        let names: HashSet<_> = (0..NAME_COUNT).map(|_| generate_unique_name()).collect();
        assert_eq!(names.len(), NAME_COUNT);
    }
}

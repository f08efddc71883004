//! Shows that the simulator can fail: plants each bug in a copy of the source, and searches for a
//! seed that fails with the bug and passes without it.

mod catalog;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;

use self::catalog::{PLANTED_BUGS, PlantedBug, Substitution};
use crate::command::get_workspace_root;

const BATCH_SEED_COUNT: u64 = 200;

/// The contents of files, by their path in the workspace.
type Source = BTreeMap<String, Vec<u8>>;

#[derive(clap::Args)]
pub struct Arguments {
    /// The bugs to plant [default: all]
    #[arg(value_parser = PossibleValuesParser::new(PLANTED_BUGS.iter().map(|bug| bug.name)))]
    names: Vec<String>,
    /// A bug counts as missed after this many seeds
    #[arg(long, default_value_t = 2000)]
    max_seed_count: u64,
}

pub fn check_planted_bugs(arguments: &Arguments) -> Result<()> {
    let source = read_source()?;
    let baseline = build_simulator(&source, "baseline")?;
    let is_selected = |bug: &&PlantedBug| {
        arguments.names.is_empty() || arguments.names.iter().any(|name| name == bug.name)
    };
    let mut missed = Vec::new();
    for bug in PLANTED_BUGS.iter().filter(is_selected) {
        let simulator = build_simulator(&plant_bug(source.clone(), bug)?, bug.name)?;
        match search_seeds(&simulator, &baseline, bug.class as u64, arguments.max_seed_count)? {
            Some(finding) => println!("{}: {finding}", bug.name),
            None => missed.push(bug.name),
        }
    }
    ensure!(missed.is_empty(), "{} seeds did not detect {missed:?}", arguments.max_seed_count);
    Ok(())
}

fn read_source() -> Result<Source> {
    let root = get_workspace_root();
    let listing = ["ls-files", "-z", "--cached", "--others", "--exclude-standard"];
    let output = capture_output(Command::new("git").args(listing).current_dir(&root))?;
    ensure!(output.status.success(), "cannot list the files of {}", root.display());
    let paths = String::from_utf8(output.stdout)?;
    let paths = paths.split_terminator('\0').filter(|path| root.join(path).is_file());
    paths.map(|path| Ok((path.to_owned(), fs::read(root.join(path))?))).collect()
}

fn plant_bug(mut source: Source, bug: &PlantedBug) -> Result<Source> {
    for substitution in bug.substitutions {
        let path = substitution.path;
        let content = source.get_mut(path).with_context(|| format!("{path} does not exist"))?;
        *content = apply_substitution(str::from_utf8(content)?, substitution)?.into_bytes();
    }
    Ok(source)
}

fn apply_substitution(text: &str, substitution: &Substitution) -> Result<String> {
    let Substitution { path, original, replacement } = substitution;
    let occurrence_count = text.matches(original).count();
    ensure!(
        occurrence_count == 1,
        "{path} contains {original:?} {occurrence_count} times, and must contain it once; update \
         xtask/src/planted_bugs/catalog.rs"
    );
    Ok(text.replace(original, replacement))
}

/// Builds the simulator from `source`, and returns the path of the executable, which is `name`.
/// Files that have not changed keep their timestamps, so each build reuses the previous one.
fn build_simulator(source: &Source, name: &str) -> Result<PathBuf> {
    eprintln!("building {name}");
    let directory = get_workspace_root().join("target/planted-bugs");
    let (source_directory, target_directory) = (directory.join("source"), directory.join("target"));
    // A file that the workspace no longer has could be a second definition of a module.
    let (listing_path, listing) = (directory.join("listing"), format!("{:?}", source.keys()));
    if fs::read_to_string(&listing_path).ok().as_ref() != Some(&listing) {
        fs::create_dir_all(&source_directory)?;
        fs::remove_dir_all(&source_directory)?;
        fs::write(listing_path, listing)?;
    }
    for (path, content) in source {
        let path = source_directory.join(path);
        if fs::read(&path).ok().as_ref() != Some(content) {
            fs::create_dir_all(path.parent().expect("the path is inside a directory"))?;
            fs::write(&path, content)?;
        }
    }
    let mut build = Command::new("cargo");
    build.args(["build", "--profile", "simulation", "--package", "tuplelog-simulator"]);
    build.arg("--target-dir").arg(&target_directory).current_dir(source_directory);
    let output = capture_output(&mut build)?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "cannot build {name}:\n{errors}");
    let executable = directory.join(name);
    fs::copy(target_directory.join("simulation/tuplelog-simulator"), &executable)?;
    Ok(executable)
}

/// Describes the first seed that only the planted bug makes fail.
fn search_seeds(
    simulator: &Path,
    baseline: &Path,
    first_seed: u64,
    max_seed_count: u64,
) -> Result<Option<String>> {
    for offset in (0..max_seed_count).step_by(BATCH_SEED_COUNT as usize) {
        let seed_count = max_seed_count.min(offset + BATCH_SEED_COUNT);
        let violations = list_violations(simulator, first_seed + offset, seed_count - offset)?;
        for (&seed, violation) in &violations {
            if list_violations(baseline, seed, 1)?.is_empty() {
                let rate = format!("{} of {seed_count} seeds fail", violations.len());
                return Ok(Some(format!("{rate}; seed {seed}: {violation}")));
            }
            eprintln!("seed {seed} also fails without a planted bug");
        }
    }
    Ok(None)
}

fn list_violations(simulator: &Path, first_seed: u64, count: u64) -> Result<BTreeMap<u64, String>> {
    let arguments = ["--seed", &first_seed.to_string(), "--count", &count.to_string()];
    let output = capture_output(Command::new(simulator).args(arguments))?;
    ensure!(
        matches!(output.status.code(), Some(0 | 1)),
        "the simulator ended with {}",
        output.status
    );
    let parse_line = |line: &str| {
        let (seed, violation) = line.strip_prefix("seed ")?.split_once(": ")?;
        Some((seed.parse().ok()?, violation.to_owned()))
    };
    Ok(String::from_utf8_lossy(&output.stdout).lines().filter_map(parse_line).collect())
}

fn capture_output(command: &mut Command) -> Result<Output> {
    command.output().with_context(|| format!("cannot start {}", command.get_program().display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_substitution_applies_to_current_source() {
        let find_problem = |substitution: &Substitution| {
            let text = fs::read_to_string(get_workspace_root().join(substitution.path));
            apply_substitution(&text.unwrap_or_default(), substitution).err()
        };
        let substitutions = PLANTED_BUGS.iter().flat_map(|bug| bug.substitutions);
        let problems: Vec<_> =
            substitutions.filter_map(find_problem).map(|error| error.to_string()).collect();
        assert!(problems.is_empty(), "{problems:#?}");
    }
}

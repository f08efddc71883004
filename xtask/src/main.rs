//! Development commands: `cargo xtask COMMAND`.

mod command;
mod planted_bugs;
mod python;

use std::path::Path;
use std::thread;

use anyhow::Result;
use clap::Parser;

use crate::command::{
    build_workspace, create_command, get_target_directory, get_workspace_root, run_cargo,
    run_command,
};
use crate::python::Python;

/// Development commands of tuplelog.
#[derive(Parser)]
enum Task {
    /// Run everything that CI runs: formatting, lints, tests, and short runs under faults.
    Test,
    /// Run only the format checks and the lints, of Rust and of Python.
    Lint,
    /// Run only the lints and tests of the Python client.
    Python,
    /// Run only the tests of the installed C and Fortran clients.
    Bindings,
    /// Build the wheel, install it, and audit it under a short fault schedule.
    Audit,
    /// Run the scripts of the open bugs, as tests that are expected to fail.
    KnownIssues,
    /// Check that the simulator detects deliberate bugs.
    PlantedBugs(planted_bugs::Arguments),
    /// Run a local cluster under faults, and check what its clients saw. See `faults --help`.
    #[command(disable_help_flag = true)]
    Faults {
        /// The arguments of `tuplelog-faults run`.
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
}

fn main() -> Result<()> {
    match Task::parse() {
        Task::Test => {
            let python = Python::install_tools()?;
            // The release build overlaps only the other builds, so that it disturbs no test.
            let wheel = thread::scope(|scope| {
                let wheel = scope.spawn(|| python.build_wheel());
                run_lints(&python)?;
                build_workspace()?;
                wheel.join().expect("the build does not panic")
            })?;
            run_cargo("test --workspace --no-fail-fast")?;
            run_faults(&[])?;
            run_faults(&["--standby".into()])?;
            python.run_tests()?;
            run_binding_tests(&python)?;
            run_audit(&wheel)?;
            python.run_known_issues()
        }
        Task::KnownIssues => Python::install_tools()?.run_known_issues(),
        Task::Audit => run_audit(&Python::install_tools()?.build_wheel()?),
        Task::Lint => run_lints(&Python::install_tools()?),
        Task::Python => {
            let python = Python::install_tools()?;
            python.run_lints()?;
            python.run_tests()
        }
        Task::Bindings => run_binding_tests(&Python::install_tools()?),
        Task::PlantedBugs(arguments) => planted_bugs::check_planted_bugs(&arguments),
        Task::Faults { arguments } => run_faults(&arguments),
    }
}

fn run_lints(python: &Python) -> Result<()> {
    run_cargo("fmt --all --check")?;
    python.run_lints()?;
    run_cargo("clippy --workspace --all-targets -- -D warnings")
}

/// Uses the `dev` profile, which is optimized and keeps the debug assertions.
fn run_faults(arguments: &[String]) -> Result<()> {
    build_workspace()?;
    let harness = get_target_directory().join("debug/tuplelog-faults");
    run_command(create_command(harness, "run").args(arguments))
}

fn run_audit(wheel: &Path) -> Result<()> {
    let mut command = create_command(get_workspace_root().join("tools/audit/run.sh"), "");
    run_command(command.arg(wheel).args(["--only", "short", "--seed", "1"]))
}

fn run_binding_tests(python: &Python) -> Result<()> {
    python.build_extension()?;
    let mut command = create_command("cargo", "test --workspace --test installed -- --ignored");
    python.run_with_package(command.env("TUPLELOG_TEST_PYTHON", &python.interpreter))
}

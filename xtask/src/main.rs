//! Development commands: `cargo xtask COMMAND`.

mod command;
mod planted_bugs;
mod python;
mod stages;
mod suites;

use anyhow::Result;
use clap::Parser;

use crate::python::Python;
use crate::stages::run_concurrently;
use crate::suites::*;

const TESTBED_DIRECTORIES: [&str; 2] = ["tools/testbed/regressions", "tools/testbed/known_issues"];

/// Development commands of tuplelog.
#[derive(Parser)]
enum Task {
    /// Run everything that CI runs: formatting, lints, tests, and short runs under faults.
    Test,
    /// Run only the format checks and the lints, of Rust and of Python.
    Lint,
    /// Run only the tests of the Python client and the manual.
    Python,
    /// Run only the tests of the Slurm script and the alert rules.
    Deployment,
    /// Run only the tests of the installed C and Fortran clients, and of the examples.
    Bindings,
    /// Run the tests of `tools/testbed`: the probes of the manual, and the known issues.
    #[command(disable_help_flag = true)]
    Testbed {
        /// The arguments of pytest.
        #[arg(allow_hyphen_values = true, default_value = "tools/testbed")]
        arguments: Vec<String>,
    },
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
            // No build overlaps a test, whose deadlines it would disturb.
            let (lint_result, build_result) = std::thread::scope(|scope| {
                let lints = scope.spawn(|| run_concurrently(vec![define_lints(&python)]));
                let build_result = run_concurrently(vec![define_build(), define_wheel(&python)]);
                (lints.join().expect("no stage panics"), build_result)
            });
            build_result?;
            python.install_extension()?;
            run_concurrently(vec![
                define_rust_tests(),
                define_deployment_tests(&python),
                define_python_tests(&python),
                define_binding_tests(&python),
                define_faults("faults", &[]),
                define_faults("standby-faults", &["--standby".into(), "--idle-takers=64".into()]),
                define_wheel_test(&Python::find_wheel()?),
                define_testbed(&python, &TESTBED_DIRECTORIES.map(String::from)),
            ])?;
            lint_result
        }
        Task::Lint => define_lints(&Python::install_tools()?).run(),
        Task::Python => define_python_tests(&prepare_python()?).run(),
        Task::Deployment => define_deployment_tests(&prepare_python()?).run(),
        Task::Bindings => define_binding_tests(&prepare_python()?).run(),
        Task::Testbed { arguments } => define_testbed(&prepare_python()?, &arguments).run(),
        Task::PlantedBugs(arguments) => planted_bugs::check_planted_bugs(&arguments),
        Task::Faults { arguments } => {
            define_build().run()?;
            define_faults("faults", &arguments).run()
        }
    }
}

fn prepare_python() -> Result<Python> {
    let python = Python::install_tools()?;
    define_build().run()?;
    python.install_extension()?;
    Ok(python)
}

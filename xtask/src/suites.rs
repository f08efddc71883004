//! The stages of `cargo xtask test`. The reserved cores of the test stages add up to 32.

use std::path::{Path, PathBuf};

use crate::command::{
    create_build_command, create_command, get_target_directory, get_workspace_root,
};
use crate::python::Python;
use crate::stages::Stage;

pub fn define_lints(python: &Python) -> Stage {
    let mut commands = vec![create_command("cargo", "fmt --all --check")];
    let python_lints = ["ruff format --check", "ruff check", "mypy"];
    commands.extend(python_lints.map(|arguments| python.create_module_command(arguments)));
    // In a directory of its own, it does not wait for the lock of the build.
    let mut clippy = create_command("cargo", "clippy --workspace --all-targets --target-dir");
    clippy.arg(get_target_directory().join("clippy")).args(["--", "-D", "warnings"]);
    commands.push(clippy);
    Stage { name: "lints", core_count: 0, commands }
}

pub fn define_build() -> Stage {
    Stage { name: "build", core_count: 0, commands: vec![create_build_command()] }
}

pub fn define_wheel(python: &Python) -> Stage {
    Stage { name: "wheel", core_count: 0, commands: vec![python.create_wheel_command()] }
}

pub fn define_rust_tests() -> Stage {
    let commands = ["nextest run --workspace", "test --workspace --doc"];
    let commands = commands.map(|arguments| create_command("cargo", arguments)).into();
    Stage { name: "rust", core_count: 32, commands }
}

/// Uses the `dev` profile, which is optimized and keeps the debug assertions.
pub fn define_faults(name: &'static str, arguments: &[String]) -> Stage {
    let mut command = create_command(get_target_directory().join("debug/tuplelog-faults"), "run");
    command.args(arguments);
    Stage { name, core_count: 4, commands: vec![command] }
}

pub fn define_python_tests(python: &Python) -> Stage {
    let commands = ["mypy.stubtest tuplelog._native", "pytest --numprocesses 6 --durations 10"];
    let commands = commands.map(|arguments| python.create_module_command(arguments)).into();
    Stage { name: "python", core_count: 6, commands }
}

pub fn define_deployment_tests(python: &Python) -> Stage {
    let commands = vec![python.create_module_command("pytest -rs deploy")];
    Stage { name: "deployment", core_count: 8, commands }
}

pub fn define_binding_tests(python: &Python) -> Stage {
    let installation =
        python.create_command("cargo", "test --workspace --test installed -- --ignored");
    // They use the Fortran client that the first command has installed.
    let mut examples = python.create_module_command("pytest -rs examples --ignore examples/veros");
    examples.env("PKG_CONFIG_PATH", get_package_config_path());
    let old_compiler = python
        .create_command(get_workspace_root().join("bindings/fortran/tests/gfortran-8.sh"), "");
    Stage { name: "bindings", core_count: 6, commands: vec![installation, examples, old_compiler] }
}

fn get_package_config_path() -> PathBuf {
    get_target_directory().join("tmp/bindings/prefix/lib/pkgconfig")
}

/// Installs `wheel` in an environment of its own, and runs a recorded job on it under faults.
pub fn define_wheel_test(wheel: &Path) -> Stage {
    let directory = get_target_directory().join("wheel-venv");
    let mut creation = create_command("python3", "-m venv --clear");
    creation.arg(&directory);
    let requirements = "install --quiet --constraint bindings/python/requirements-test.txt";
    let mut installation = create_command(directory.join("bin/pip"), requirements);
    installation.args(["psutil", "pytest", "pytest-timeout"]).arg(wheel);
    let script = r#". "$0"/bin/activate && pytest tools/testbed/test_recorded_job.py"#;
    let mut test = create_command("bash", "-c");
    test.arg(script).arg(&directory).env_remove("PYTHONPATH");
    Stage { name: "installed-wheel", core_count: 4, commands: vec![creation, installation, test] }
}

/// Some of its tests use the C and Fortran clients that [`define_binding_tests`] installs.
pub fn define_testbed(python: &Python, arguments: &[String]) -> Stage {
    let options = "-rsxX --numprocesses 8 --timeout 600 --durations 10";
    let mut command = python.create_module_command(&format!("pytest {options}"));
    command.args(arguments).env("PKG_CONFIG_PATH", get_package_config_path());
    Stage { name: "testbed", core_count: 32, commands: vec![command] }
}

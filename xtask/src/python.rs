//! Checks the Python code, with the extension module and the command of the workspace build.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};

use crate::command::{
    build_workspace, create_command, get_target_directory, get_workspace_root, run_command,
};

/// A virtual environment that has the test tools.
pub struct Python {
    pub interpreter: PathBuf,
    package_parent: PathBuf,
}

impl Python {
    pub fn install_tools() -> Result<Self> {
        let directory = get_target_directory().join("venv");
        run_command(create_command("python3", "-m venv").arg(&directory))?;
        let python = Self {
            interpreter: directory.join("bin/python"),
            package_parent: get_workspace_root().join("bindings/python"),
        };
        python.run_modules(&["pip install --quiet -r bindings/python/requirements-test.txt"])?;
        Ok(python)
    }

    pub fn run_lints(&self) -> Result<()> {
        self.run_modules(&["ruff format --check", "ruff check", "mypy"])
    }

    pub fn run_tests(&self) -> Result<()> {
        self.build_extension()?;
        self.run_modules(&["mypy.stubtest tuplelog._native", "pytest"])
    }

    pub fn run_known_issues(&self) -> Result<()> {
        self.build_extension()?;
        self.run_modules(&["pytest -rsxX tools/known_issues"])
    }

    /// Builds the extension module, and copies it into the package.
    pub fn build_extension(&self) -> Result<()> {
        build_workspace()?;
        let module = self.package_parent.join("tuplelog/_native.abi3.so");
        fs::copy(get_target_directory().join("debug/libtuplelog_python.so"), module)?;
        Ok(())
    }

    /// Builds the wheel as `pip install` does, and returns its path.
    pub fn build_wheel(&self) -> Result<PathBuf> {
        let directory = get_target_directory().join("wheel");
        let _ = fs::remove_dir_all(&directory);
        let mut command = create_command(&self.interpreter, "-m pip wheel --quiet --no-deps .");
        // These settings would only make the build slower.
        command.env("CARGO_PROFILE_RELEASE_LTO", "off").env("CARGO_PROFILE_RELEASE_DEBUG", "false");
        run_command(command.arg("--wheel-dir").arg(&directory))?;
        Ok(fs::read_dir(directory)?.next().context("pip has built no wheel")??.path())
    }

    /// Runs `command` so that it finds the package, the `tuplelog` of the workspace, and this `python3`.
    pub fn run_with_package(&self, command: &mut Command) -> Result<()> {
        let inherited_path = env::var_os("PATH").unwrap_or_default();
        let directories = ["debug", "venv/bin"].map(|name| get_target_directory().join(name));
        let path =
            env::join_paths(directories.into_iter().chain(env::split_paths(&inherited_path)));
        // An inherited value would hide an agent that fails to set it.
        command.env_remove("PYTHONUNBUFFERED");
        run_command(command.env("PATH", path?).env("PYTHONPATH", &self.package_parent))
    }

    fn run_modules(&self, command_lines: &[&str]) -> Result<()> {
        command_lines.iter().try_for_each(|command_line| {
            let arguments = format!("-m {command_line}");
            self.run_with_package(&mut create_command(&self.interpreter, &arguments))
        })
    }
}

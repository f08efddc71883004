//! The Python environment of the tests, with the extension module and the command of the workspace build.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};

use crate::command::{create_command, get_target_directory, get_workspace_root, run_command};

/// A virtual environment that has the test tools.
pub struct Python {
    interpreter: PathBuf,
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
        let requirements = "pip install --quiet -r bindings/python/requirements-test.txt";
        run_command(&mut python.create_module_command(requirements))?;
        Ok(python)
    }

    /// Copies the extension module of the workspace build into the package.
    pub fn install_extension(&self) -> Result<()> {
        let module = self.package_parent.join("tuplelog/_native.abi3.so");
        fs::copy(get_target_directory().join("debug/libtuplelog_python.so"), module)?;
        Ok(())
    }

    /// Returns the command that builds the wheel as `pip install` does.
    pub fn create_wheel_command(&self) -> Command {
        let directory = get_target_directory().join("wheel");
        let _ = fs::remove_dir_all(&directory);
        let mut command = create_command(&self.interpreter, "-m pip wheel --quiet --no-deps .");
        // These settings would only make the build slower.
        command.env("CARGO_PROFILE_RELEASE_LTO", "off").env("CARGO_PROFILE_RELEASE_DEBUG", "false");
        command.arg("--wheel-dir").arg(directory);
        command
    }

    /// Returns the path of the wheel that [`Self::create_wheel_command`] has built.
    pub fn find_wheel() -> Result<PathBuf> {
        let mut entries = fs::read_dir(get_target_directory().join("wheel"))?;
        Ok(entries.next().context("pip has built no wheel")??.path())
    }

    /// Returns a command that finds the package, the `tuplelog` of the workspace, and this `python3`.
    pub fn create_command(&self, program: impl AsRef<OsStr>, arguments: &str) -> Command {
        let inherited_path = env::var_os("PATH").unwrap_or_default();
        let directories = ["debug", "venv/bin"].map(|name| get_target_directory().join(name));
        let path =
            env::join_paths(directories.into_iter().chain(env::split_paths(&inherited_path)))
                .expect("the path of the target directory has no colon");
        let mut command = create_command(program, arguments);
        // An inherited value would hide an agent that fails to set it.
        command.env_remove("PYTHONUNBUFFERED");
        command.env("PATH", path).env("PYTHONPATH", &self.package_parent);
        command.env("TUPLELOG_TEST_PYTHON", &self.interpreter);
        command
    }

    /// Returns the command `python3 -m` with `arguments`.
    pub fn create_module_command(&self, arguments: &str) -> Command {
        self.create_command(&self.interpreter, &format!("-m {arguments}"))
    }
}

//! Runs programs in the root of the workspace.

use std::env;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

pub fn get_workspace_root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

pub fn get_target_directory() -> PathBuf {
    get_workspace_root().join(env::var_os("CARGO_TARGET_DIR").unwrap_or_else(|| "target".into()))
}

/// Returns a command for `program` with the space-separated `arguments`.
pub fn create_command(program: impl AsRef<OsStr>, arguments: &str) -> Command {
    let mut command = Command::new(program);
    command.args(arguments.split_whitespace()).current_dir(get_workspace_root());
    // `cargo run` sets these. The build script of ring watches them, so a nested Cargo would rebuild
    // it, and everything that depends on it, after each plain `cargo build`.
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(&name);
        }
    }
    command
}

pub fn run_command(command: &mut Command) -> Result<()> {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let command_line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    eprintln!("$ {command_line}");
    let status = command.status().with_context(|| format!("cannot start `{command_line}`"))?;
    ensure!(status.success(), "`{command_line}` failed: {status}");
    Ok(())
}

/// Builds with the features of `cargo test --workspace`. Fewer packages or targets would select
/// other features of the dependencies, and so compile them again.
pub fn create_build_command() -> Command {
    create_command("cargo", "build --workspace --all-targets")
}

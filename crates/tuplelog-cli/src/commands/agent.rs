//! `tuplelog agent`, and the processes that it starts from the same executable.

use std::env;
use std::process::ExitCode;

pub use tuplelog_agent::AgentOptions as Arguments;
use tuplelog_agent::gang::{LAUNCH_COMMAND_NAME, run_launch_command, run_launch_server};

use crate::GlobalOptions;
use crate::submitter_context::is_local_variable;

pub fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    tuplelog_agent::run_agent(&global.get_cluster_path()?, &arguments)?;
    Ok(ExitCode::SUCCESS)
}

pub fn execute_shim() -> anyhow::Result<ExitCode> {
    tuplelog_agent::run_shim()?;
    Ok(ExitCode::SUCCESS)
}

pub fn execute_launch_server(
    global: &GlobalOptions,
    machine_index: usize,
) -> anyhow::Result<ExitCode> {
    run_launch_server(&global.get_cluster_path()?, machine_index)?;
    Ok(ExitCode::SUCCESS)
}

/// Does not return if this process has the name of the launch command of a gang. The remote command gets those
/// variables of this process that are valid on any machine.
pub fn execute_if_launch_command() {
    let mut arguments = env::args_os();
    if arguments.next().is_some_and(|name| name.to_string_lossy().ends_with(LAUNCH_COMMAND_NAME)) {
        run_launch_command(&Vec::from_iter(arguments), is_local_variable);
    }
}

//! `tuplelog agent`.

use std::process::ExitCode;

pub use tuplelog_agent::AgentOptions as Arguments;

use crate::GlobalOptions;

pub fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    tuplelog_agent::run_agent(&global.get_cluster_path()?, &arguments)?;
    Ok(ExitCode::SUCCESS)
}

pub fn execute_shim() -> anyhow::Result<ExitCode> {
    tuplelog_agent::run_shim()?;
    Ok(ExitCode::SUCCESS)
}

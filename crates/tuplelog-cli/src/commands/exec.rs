//! `tuplelog exec`, and the commands that exist only inside it.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use serde_json::json;

use crate::GlobalOptions;
pub use crate::exec::Arguments;
use crate::exec::{Call, CheckpointMode, run_command, send_call, serve_part};
use crate::fields::convert_to_json;

const NOT_REQUESTED_EXIT_CODE: u8 = 3;

#[derive(Debug, clap::Args)]
#[group(multiple = false)]
pub struct CheckpointArguments {
    /// Return once the checkpoint is durable
    #[arg(long)]
    wait: bool,
    /// Do nothing unless a checkpoint is due
    #[arg(long)]
    if_due: bool,
    /// Make the checkpoint durable, and end the worker with nothing to replay
    #[arg(long)]
    suspend: bool,
}

#[derive(Debug, clap::Args)]
pub struct PublishArguments {
    /// A closed file
    source: PathBuf,
    /// Its new path, in a directory that exists
    destination: PathBuf,
}

#[derive(Debug, clap::Args)]
pub struct MembersArguments {
    /// List the members of this group without waiting [default: agree with the other members of the own one]
    group: Option<String>,
}

#[derive(Debug, clap::Args)]
pub struct ProgressArguments {
    /// The time that the model has reached
    #[arg(allow_negative_numbers = true)]
    model_time: f64,
    /// The time at which it ends
    #[arg(allow_negative_numbers = true)]
    end_time: f64,
    /// The unit of both, such as days
    unit: String,
}

#[derive(Debug, clap::Args)]
pub struct RecordArguments {
    /// Something that differs between executions, such as a date or a seed
    #[arg(allow_negative_numbers = true)]
    text: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    run_command(global, arguments).await
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute_part(global: &GlobalOptions) -> anyhow::Result<ExitCode> {
    serve_part(global).await
}

pub fn execute_checkpoint(
    global: &GlobalOptions,
    arguments: CheckpointArguments,
) -> anyhow::Result<ExitCode> {
    let mode = match arguments {
        CheckpointArguments { wait: true, .. } => CheckpointMode::Wait,
        CheckpointArguments { if_due: true, .. } => CheckpointMode::IfDue,
        CheckpointArguments { suspend: true, .. } => CheckpointMode::Suspend,
        _ => CheckpointMode::Background,
    };
    execute_without_result(global, Call::Checkpoint(mode))
}

pub fn execute_publish(
    global: &GlobalOptions,
    arguments: PublishArguments,
) -> anyhow::Result<ExitCode> {
    let PublishArguments { source, destination } = arguments;
    let [source, destination] = [source, destination].map(PathBuf::into_os_string);
    execute_without_result(global, Call::Publish { source, destination })
}

pub fn execute_progress(
    global: &GlobalOptions,
    arguments: ProgressArguments,
) -> anyhow::Result<ExitCode> {
    let ProgressArguments { model_time, end_time, unit } = arguments;
    execute_without_result(global, Call::Progress { model_time, end_time, unit })
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute_members(
    global: &GlobalOptions,
    arguments: MembersArguments,
) -> anyhow::Result<ExitCode> {
    send_call(global, None, Call::Members(arguments.group), |result| {
        let ranks = result.context("`tuplelog exec` has sent no ranks")?;
        let words: Vec<_> = ranks.0.iter().map(ToString::to_string).collect();
        global.print_report(&convert_to_json(&ranks), &words.join(" "))?;
        Ok(ExitCode::SUCCESS)
    })
    .await
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute_record(
    global: &GlobalOptions,
    arguments: RecordArguments,
) -> anyhow::Result<ExitCode> {
    send_call(global, None, Call::Record(arguments.text), |result| {
        global.print_field(&result.context("`tuplelog exec` has sent no text")?.0[0])?;
        Ok(ExitCode::SUCCESS)
    })
    .await
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute_suspend_requested(global: &GlobalOptions) -> anyhow::Result<ExitCode> {
    send_call(global, None, Call::IsSuspendRequested, |result| {
        print_json(global, &json!(result.is_some()))?;
        Ok(result.map_or(NOT_REQUESTED_EXIT_CODE.into(), |_| ExitCode::SUCCESS))
    })
    .await
}

#[tokio::main(flavor = "current_thread")]
async fn execute_without_result(global: &GlobalOptions, call: Call) -> anyhow::Result<ExitCode> {
    send_call(global, None, call, |_| print_json(global, &json!(null))).await?;
    Ok(ExitCode::SUCCESS)
}

/// These commands have no text to print.
fn print_json(global: &GlobalOptions, value: &serde_json::Value) -> anyhow::Result<()> {
    Ok(if global.json { global.print_report(value, "") } else { Ok(()) }?)
}

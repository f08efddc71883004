//! What the `tuplelog` commands inside `tuplelog exec` ask of its process.

use std::ffi::OsString;
use std::ops::ControlFlow;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tuplelog::{ArgumentError, Result, Tuple, tuple};
use tuplelog_protocol::call::Access;

use super::Supervisor;
use super::state_path::StatePath;
use crate::tuple_calls::{MatchCall, PutCall};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CheckpointMode {
    Background,
    IfDue,
    Wait,
    Suspend,
}

/// The result of each is an optional tuple. Its paths are absolute, and need not be UTF-8.
#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    Put(PutCall),
    Match(MatchCall),
    Checkpoint(CheckpointMode),
    /// `list_members` of a group, or else `update_members`. The result has the ranks.
    Members(Option<String>),
    Progress {
        model_time: f64,
        end_time: f64,
        unit: String,
    },
    /// The result is present if it is.
    IsSuspendRequested,
    Publish {
        source: OsString,
        destination: OsString,
    },
    /// The result has the text of the first execution.
    Record(String),
}

impl Call {
    pub(super) fn get_command_name(&self) -> &'static str {
        match self {
            Self::Put(_) => "tuple put",
            Self::Match(MatchCall { access: Access::Take, .. }) => "tuple take",
            Self::Match(_) => "tuple read",
            Self::Checkpoint(_) => "checkpoint",
            Self::Members(_) => "members",
            Self::Progress { .. } => "progress",
            Self::IsSuspendRequested => "suspend-requested",
            Self::Publish { .. } => "publish",
            Self::Record(_) => "record",
        }
    }
}

impl Supervisor {
    /// Breaks once the process is suspended.
    pub(super) async fn run_call(&mut self, call: Call) -> Result<ControlFlow<(), Option<Tuple>>> {
        if let Call::Match(MatchCall { file: Some(path), .. }) = &call {
            self.check_not_initial_state("write the file", path.as_ref())?;
        }
        let process = &mut self.process;
        // With one stream, a call implies this.
        if !self.parts.is_empty() {
            process.complete_restore().await?;
        }
        let output = match call {
            Call::Put(call) => call.run(process).await.map(|()| None)?,
            Call::Match(call) => call.run(process).await?,
            Call::Members(group) => {
                let ranks = match group {
                    Some(group) => process.list_members(&group).await?,
                    None => process.update_members().await?,
                };
                Some(Tuple(ranks.into_iter().map(Into::into).collect()))
            }
            Call::Progress { model_time, end_time, unit } => {
                process.report_progress(model_time, end_time, &unit).map(|()| None)?
            }
            Call::Checkpoint(mode) if !self.parts.is_empty() => {
                self.parts.save_checkpoint(process, &self.state_directory, mode).await?;
                if matches!(mode, CheckpointMode::Suspend) {
                    return Ok(ControlFlow::Break(()));
                }
                None
            }
            Call::Checkpoint(CheckpointMode::Suspend) => {
                self.state_path.as_ref().map_or(Ok(()), StatePath::check_unchanged)?;
                return process
                    .suspend_directory(&self.state_directory)
                    .await
                    .map(ControlFlow::Break);
            }
            Call::Checkpoint(CheckpointMode::IfDue) if !process.is_checkpoint_due() => None,
            Call::Checkpoint(mode) => {
                self.state_path.as_ref().map_or(Ok(()), StatePath::check_unchanged)?;
                match mode {
                    CheckpointMode::Wait => {
                        process.checkpoint_directory_and_wait(&self.state_directory).await?
                    }
                    _ => process.checkpoint_directory(&self.state_directory).await?,
                }
                self.restart_sequence = process.sequence();
                if let Some(marker) = &mut self.marker {
                    marker.skip_current_version().await;
                }
                None
            }
            Call::Record(text) => Some(Tuple(vec![process.record(text).await?])),
            Call::IsSuspendRequested => process.is_suspend_requested().await?.then(|| tuple![true]),
            Call::Publish { source, destination } => {
                let destination = Path::new(&destination);
                self.check_destination(destination)?;
                self.process.publish_existing_file(source.into(), destination).await?;
                None
            }
        };
        Ok(ControlFlow::Continue(output))
    }

    /// Refuses a `destination` of `publish` in a directory that `exec` replaces or deletes.
    fn check_destination(&self, destination: &Path) -> Result<()> {
        self.check_not_initial_state("publish", destination)?;
        let contains_destination = |directory: &Path| contains_path(directory, destination);
        let cause = if contains_destination(&self.state_directory) {
            "it is in the state directory, whose restore would bring back an earlier version"
        } else if self.scratch_directory.as_deref().is_some_and(contains_destination) {
            "it is in the scratch directory, which is deleted; use $TUPLELOG_ORIGINAL_DIRECTORY"
        } else {
            return Ok(());
        };
        Err(ArgumentError::Other(format!("cannot publish {destination:?}: {cause}")).into())
    }

    /// Several streams cannot save their initial state as a checkpoint.
    fn check_not_initial_state(&self, action: &str, path: &Path) -> Result<()> {
        if !self.initial_directory.as_ref().is_some_and(|directory| contains_path(directory, path))
        {
            return Ok(());
        }
        Err(ArgumentError::Other(format!(
            "cannot {action} {path:?}: it is in the initial state, which a restart may copy again; use \
             another directory"
        ))
        .into())
    }
}

/// The file `path` need not exist.
fn contains_path(directory: &Path, path: &Path) -> bool {
    let parent = path.ancestors().skip(1).find_map(|path| path.canonicalize().ok());
    parent
        .zip(directory.canonicalize().ok())
        .is_some_and(|(parent, directory)| parent.starts_with(directory))
}

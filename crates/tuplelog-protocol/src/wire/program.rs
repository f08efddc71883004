//! The comparison of a program with the one that its job has pinned, which precedes each open of a stream.

use serde::{Deserialize, Serialize};

use crate::codec;
use crate::ids::Digest;
use crate::job::AssignmentId;
use crate::limits::MAX_STREAM_COUNT;
pub use crate::stored::program::*;

/// The name of the main file of a part server of `tuplelog exec`. The `tuplelog` command is no part of a program.
pub const PART_SERVER_NAME: &str = "a part server of tuplelog exec";

/// What a worker has loaded at its open.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Program {
    /// The executable or the main script.
    pub main: ProgramFile,
    /// The libraries, the modules and the declared files, in the order of their names.
    pub files: Vec<ProgramFile>,
}

impl Program {
    /// Returns the check without the list of files, which most workers need not send.
    pub fn build_check(&self, assignment: AssignmentId, stream_index: u32) -> ProgramCheck {
        // Up to release 0.10.0, a part server pinned the `tuplelog` command as the main file of its stream.
        let stream_index =
            if self.main.name == PART_SERVER_NAME { MAX_STREAM_COUNT - 1 } else { stream_index };
        let list_digest = Digest::compute(&codec::encode(&(self.main.digest, &self.files)));
        ProgramCheck { assignment, stream_index, main: self.main.clone(), list_digest, files: None }
    }
}

/// Pins the files that the job does not know yet, or fails the job if one differs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramCheck {
    /// The worker or standby. The check is refused once that has ended.
    pub assignment: AssignmentId,
    /// The stream that it is about to open, or the highest index for a part server.
    pub stream_index: u32,
    /// See [`Program::main`].
    pub main: ProgramFile,
    /// Identifies the contents of `main` and the list of files.
    pub list_digest: Digest,
    /// [`Program::files`], after [`ProgramCheckResult::FilesNeeded`].
    pub files: Option<Vec<ProgramFile>>,
}

/// The answer to a [`ProgramCheck`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProgramCheckResult {
    /// Every file is pinned with these contents.
    Pinned,
    /// The list is new, so the check must be repeated with it.
    FilesNeeded,
    /// A file differs, and the text says which.
    Changed(String),
}

//! The files by which a job recognizes its program.

use serde::{Deserialize, Serialize};

use crate::ids::Digest;

/// One file of a program.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProgramFile {
    /// The path of a main file. Any other has a name that is the same on every machine, such as
    /// `module ocean.model`.
    pub name: String,
    /// The digest of its contents, or of its build id.
    pub digest: Digest,
}

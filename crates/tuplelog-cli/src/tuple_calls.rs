//! The calls of `tuplelog tuple`, which its own process or that of `tuplelog exec` makes.
//!
//! Their paths are absolute. They are no `PathBuf`, which serde encodes only if it is UTF-8.

use std::ffi::OsString;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog::{AsyncProcess, Result, Selection, Template, Tuple};
use tuplelog_protocol::call::Access;

#[derive(Debug, Serialize, Deserialize)]
pub struct PutCall {
    pub tuple: Tuple,
    pub file: Option<OsString>,
}

impl PutCall {
    pub async fn run(self, process: &mut AsyncProcess) -> Result<()> {
        match self.file {
            Some(path) => process.put_file(self.tuple, path).await,
            None => process.put(self.tuple).await,
        }
    }
}

/// A `slice` excludes `file` and `sender`, and a `sender` excludes `timeout`.
#[derive(Debug, Serialize, Deserialize)]
pub struct MatchCall {
    pub template: Template,
    pub access: Access,
    pub timeout: Option<Duration>,
    pub file: Option<OsString>,
    pub slice: Vec<Selection>,
    pub sender: Option<String>,
}

impl MatchCall {
    pub async fn run(self, process: &mut AsyncProcess) -> Result<Option<Tuple>> {
        let Self { template, access, timeout, file, slice, sender } = self;
        match (access, file, sender, timeout) {
            _ if !slice.is_empty() => process.read_slice(&template, &slice, timeout).await,
            (_, Some(path), Some(sender), _) => {
                process.match_file_from(&sender, &template, access, path.into()).await
            }
            (Access::Take, Some(path), ..) => process.take_file(&template, path, timeout).await,
            (Access::Read, Some(path), ..) => process.read_file(&template, path, timeout).await,
            (Access::Take, _, Some(sender), _) => process.take_from(&sender, &template).await,
            (Access::Read, _, Some(sender), _) => process.read_from(&sender, &template).await,
            (Access::Take, .., Some(timeout)) => process.take_timeout(&template, timeout).await,
            (Access::Read, .., Some(timeout)) => process.read_timeout(&template, timeout).await,
            (Access::Take, .., None) => process.take(&template).await.map(Some),
            (Access::Read, .., None) => process.read(&template).await.map(Some),
        }
    }
}

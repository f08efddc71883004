//! An output file that a process replaces again and again. No incarnation may ever set it back.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tuplelog::Process;

/// The contents of an output file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub call_count: u64,
    pub state_hash: u64,
}

/// The error of an incarnation whose staged file a successor has deleted.
#[derive(Debug, thiserror::Error)]
#[error("a successor has deleted the staging directory")]
pub struct DeletedStagingDirectory;

pub fn publish_file(process: &mut Process, path: &Path, publication: Publication) -> Result<()> {
    let staging_path = process.create_staging_path(path)?;
    let written = fs::write(&staging_path, serde_json::to_vec(&publication)?);
    let result = written.map_err(anyhow::Error::from).and_then(|()| Ok(process.publish(path)?));
    match result {
        Err(error) if !staging_path.exists() && format!("{error:#}").contains("(os error 2)") => {
            Err(DeletedStagingDirectory.into())
        }
        result => result.and_then(|()| check_publication(path, publication)),
    }
}

/// Requires `path` to have `expected`, or a later publication of an incarnation that has come further.
pub fn check_publication(path: &Path, expected: Publication) -> Result<()> {
    let contents = fs::read(path).with_context(|| format!("{path:?} was published"))?;
    let found: Publication = serde_json::from_slice(&contents)?;
    ensure!(
        found == expected || found.call_count > expected.call_count,
        "{path:?} has {found:?}, after {expected:?} was published"
    );
    Ok(())
}

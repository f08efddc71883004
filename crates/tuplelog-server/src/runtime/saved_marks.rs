//! The mark of each log at the last start or clean stop, which ties the logs to their data directory.
//!
//! It grants no trust. It reveals a log that has lost its end, and a further drive from another time than
//! the data directory, also in a copy and on a machine that has no rollback markers.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tuplelog_storage::fs::RealFileSystem;
use tuplelog_storage::{LogMark, read_last_mark};

use super::data_directory::DataDirectory;
use super::error::ServerError;
use crate::engine::EngineId;

const FILE_NAME: &str = "marks.json";
/// A history keeps as many.
const MAX_START_TOKEN_COUNT: usize = 128;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct SavedMarks {
    /// The ownership epoch of the data directory, which counts the starts of its servers.
    pub epoch: u64,
    /// The `--rollback-marker-dir` of the server, or its default.
    pub marker_parent: Option<PathBuf>,
    /// The tokens that the last starts have offered to the history of the cluster, oldest first.
    pub start_tokens: Vec<u32>,
    /// By the name of the log.
    marks: BTreeMap<String, LogMark>,
}

impl SavedMarks {
    /// A store of 0.9.0 has no file, and a damaged one shows as little.
    pub fn read(store_path: &Path) -> Result<Self, ServerError> {
        let path = store_path.join(FILE_NAME);
        match fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => {
                let bytes = result.map_err(ServerError::from_io(format!("read {path:?}")))?;
                Ok(serde_json::from_slice(&bytes).unwrap_or_default())
            }
        }
    }

    /// Returns a new token for this start, which [`Self::write`] then saves.
    pub fn generate_start_token(&mut self) -> u32 {
        let token = fastrand::u32(..);
        self.start_tokens
            .drain(..self.start_tokens.len().saturating_sub(MAX_START_TOKEN_COUNT - 1));
        self.start_tokens.push(token);
        token
    }

    /// Saves the marks of `logs`, to which nothing may be writing. After a failure, as on a full disk, the
    /// earlier marks stay valid as lower bounds.
    pub fn write(&self, directory: &DataDirectory, logs: &[(EngineId, Arc<RealFileSystem>)]) {
        let marks =
            logs.iter().filter_map(|(id, log)| Some((id.to_string(), read_last_mark(&**log)?)));
        let marker_parent = directory.rollback_marker_directory().parent();
        let saved = Self {
            epoch: directory.get_epoch_number(),
            marker_parent: marker_parent.and_then(Path::to_str).map(PathBuf::from),
            start_tokens: self.start_tokens.clone(),
            marks: marks.collect(),
        };
        let path = directory.get_store_path().join(FILE_NAME);
        let content = serde_json::to_vec(&saved).expect("`marker_parent` is UTF-8");
        if let Err(cause) = directory.replace_file(&path, &content) {
            tracing::warn!(%cause, "cannot save the marks of the logs in {path:?}");
        }
    }

    pub fn get_mark(&self, engine: EngineId) -> Option<LogMark> {
        self.marks.get(&engine.to_string()).copied()
    }
}

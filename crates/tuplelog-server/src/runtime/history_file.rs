//! Keeps the [`ClusterHistory`] of the newest map in the store.
//!
//! An outdated or damaged file only hides a conflict, so no failure here stops the server.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use tokio::sync::watch;
use tuplelog_protocol::cluster::ClusterHistory;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::timing::POLLING;

use super::data_directory::DataDirectory;

pub(super) const HISTORY_FILE_NAME: &str = "history";

pub(super) struct HistoryFile {
    /// Whether the file existed at the start, but had no history. A restore that accepts data loss leaves it empty.
    pub is_damaged: bool,
    newest: watch::Sender<ClusterHistory>,
    /// The length of the history in the file.
    stored_length: AtomicU64,
}

impl HistoryFile {
    pub fn read(directory: &DataDirectory) -> Self {
        let path = get_history_path(directory);
        let result = read_history(&directory.get_store_path());
        let mut is_damaged = false;
        let history = result.unwrap_or_else(|cause| {
            if cause.kind() != io::ErrorKind::NotFound {
                is_damaged = true;
                tracing::warn!(%cause, "cannot read {path:?}; replacing it");
            }
            ClusterHistory::default()
        });
        Self {
            is_damaged,
            stored_length: history.get_length().into(),
            newest: watch::Sender::new(history),
        }
    }

    pub fn get_history(&self) -> ClusterHistory {
        self.newest.borrow().clone()
    }

    pub fn get_stored_length(&self) -> u64 {
        self.stored_length.load(Ordering::Relaxed)
    }

    /// Passes `history` to the future of [`Self::write_changes`].
    pub fn set_history(&self, history: ClusterHistory) {
        self.newest.send_replace(history);
    }

    /// Returns a future that stores each history that is set from now on. It blocks its thread.
    pub fn write_changes(&self, directory: &DataDirectory) -> impl Future<Output = ()> {
        let (mut receiver, path) = (self.newest.subscribe(), get_history_path(directory));
        let mut stored_history = self.get_history();
        async move {
            let mut has_failed = false;
            while receiver.changed().await.is_ok() {
                let history = receiver.borrow_and_update().clone();
                if history == stored_history {
                    continue;
                }
                let result = directory.replace_file(&path, &encode_history(&history));
                match &result {
                    Ok(()) => {
                        self.stored_length.store(history.get_length(), Ordering::Relaxed);
                        stored_history = history;
                    }
                    Err(cause) => {
                        if !has_failed {
                            tracing::warn!(%cause, "cannot write {path:?}; retrying");
                        }
                        tokio::time::sleep(POLLING.max_backoff).await;
                        receiver.mark_changed();
                    }
                }
                has_failed = result.is_err();
            }
        }
    }
}

fn get_history_path(directory: &DataDirectory) -> PathBuf {
    directory.get_store_path().join(HISTORY_FILE_NAME)
}

pub(super) fn read_history(store_path: &Path) -> io::Result<ClusterHistory> {
    decode_history(&fs::read(store_path.join(HISTORY_FILE_NAME))?)
}

pub(super) fn encode_history(history: &ClusterHistory) -> Vec<u8> {
    let body = codec::encode(history);
    [&Digest::compute(&body).0, &body[..]].concat()
}

fn decode_history(content: &[u8]) -> io::Result<ClusterHistory> {
    match content.split_first_chunk() {
        Some((checksum, body)) if *checksum == Digest::compute(body).0 => {
            codec::decode(&body.to_vec().into()).map_err(io::Error::other)
        }
        _ => Err(io::Error::other("its checksum is wrong")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_yields_another_history() {
        let mut history = ClusterHistory::default();
        history.add_token(7);
        let content = encode_history(&history);
        assert_eq!(decode_history(&content).unwrap(), history);
        for bit in 0..8 * content.len() {
            let mut damaged = content.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode_history(&damaged).is_err());
        }
    }
}

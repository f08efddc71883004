//! The errors of this crate.

use std::sync::Arc;
use std::{fmt, io};

use crate::format::{FORMAT_VERSION, FormatError};
use crate::types::LogMark;

/// A file system operation that failed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot {operation} {file_name}: {cause}")]
pub struct IoError {
    operation: Operation,
    file_name: String,
    cause: Arc<io::Error>,
}

impl IoError {
    /// Returns whether a read has failed with `EIO`, as for a bad sector.
    pub fn is_device_read_error(&self) -> bool {
        self.operation == Operation::Read
            && self.cause.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
    }

    /// After a failed sync the kernel may have dropped the data, and a retry would report success.
    pub(crate) fn is_sync_failure(&self) -> bool {
        self.operation == Operation::Sync
    }

    pub(crate) fn is_out_of_space(&self) -> bool {
        !self.is_sync_failure() && is_out_of_space(&self.cause)
    }

    pub(crate) fn is_quota_exceeded(&self) -> bool {
        self.cause.kind() == io::ErrorKind::QuotaExceeded
    }
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Operation {
    #[error("read")]
    Read,
    #[error("write")]
    Write,
    #[error("sync")]
    Sync,
    #[error("remove")]
    Remove,
    #[error("take over")]
    Acquire,
}

impl Operation {
    /// Returns a function for `map_err` that attributes an error to this operation on `file`.
    pub(crate) fn on(self, file: impl fmt::Display) -> impl FnOnce(io::Error) -> IoError {
        move |cause| IoError {
            operation: self,
            file_name: file.to_string(),
            cause: Arc::new(cause),
        }
    }
}

/// Synced data that is damaged or missing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{file_name} is corrupt: {reason}")]
pub struct Corruption {
    file_name: String,
    reason: String,
}

impl Corruption {
    pub(crate) fn new(file: impl fmt::Display, reason: impl fmt::Display) -> Self {
        Self { file_name: file.to_string(), reason: reason.to_string() }
    }
}

/// Why a log cannot be opened.
#[derive(Clone, Debug, thiserror::Error)]
pub enum OpenError {
    /// Synced data is damaged or missing. The log was not modified.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    /// The log lacks writes that were acknowledged: it is an old copy. Neither it nor the rollback
    /// marker was modified.
    #[error(
        "the log lacks acknowledged writes: it ends at {log:?} and has earlier reached {rollback_marker:?}; \
         the replicas must be rebuilt from their peers"
    )]
    Stale {
        /// The last mark in the log.
        log: LogMark,
        /// The mark in the rollback marker, or that of [`PreviousStop::Reached`](crate::PreviousStop::Reached).
        rollback_marker: LogMark,
    },
    /// Another release of tuplelog wrote the log. The log was not modified.
    #[error(
        "{file_name} has format version {version}; this release reads version {supported}; \
         run the release that wrote it"
    )]
    UnsupportedVersion {
        /// The file.
        file_name: String,
        /// The version in the file.
        version: u32,
        /// The version of this release.
        supported: u32,
    },
    /// The file system failed.
    #[error(transparent)]
    Io(#[from] IoError),
}

impl OpenError {
    pub(crate) fn from_format_error(file: impl fmt::Display, error: FormatError) -> Self {
        match error {
            FormatError::Invalid => {
                Corruption::new(file, "its checksum or layout is invalid").into()
            }
            FormatError::UnsupportedVersion(version) => Self::UnsupportedVersion {
                file_name: file.to_string(),
                version,
                supported: FORMAT_VERSION,
            },
        }
    }
}

/// Why an entry or a payload cannot be returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The payload is not retained.
    #[error("the payload is not retained")]
    NotFound,
    /// The bytes on disk do not match their checksum.
    #[error("the bytes on disk do not match their checksum")]
    Corrupt,
    /// The file system failed. A retry may succeed.
    #[error("the read failed: {0}")]
    Io(io::ErrorKind),
}

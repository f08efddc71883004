//! The lines that the streams of a program append to
//! [`REPLAY_RESULT_FILE`](crate::job::environment::REPLAY_RESULT_FILE) under `tuplelog process replay`.

use std::collections::BTreeSet;

const VERIFIED_PREFIX: &str = "verified ";
const COMPLETE_PREFIX: &str = "complete ";

/// What one stream reports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplayEvent {
    /// It has repeated its last logged call.
    Verified,
    /// It has repeated its log, and has reached a call that the log cannot answer.
    Complete,
    /// It has ended for this reason.
    Failed(String),
}

impl ReplayEvent {
    /// Returns the line that reports this event for `stream_index`.
    pub fn format_line(&self, stream_index: u32) -> String {
        match self {
            Self::Verified => format!("{VERIFIED_PREFIX}{stream_index}\n"),
            Self::Complete => format!("{COMPLETE_PREFIX}{stream_index}\n"),
            Self::Failed(cause) => format!("{cause}\n"),
        }
    }
}

/// The state of a replay.
#[derive(Debug, Default)]
pub struct ReplayReport {
    /// The indexes of the streams that have repeated their logs.
    pub verified_streams: BTreeSet<u32>,
    /// Whether any stream has reported [`ReplayEvent::Complete`].
    pub is_complete: bool,
    /// The first failure of any stream.
    pub failure: Option<String>,
}

impl ReplayReport {
    /// Parses the contents of the file, without a last line that is still being written.
    pub fn parse(text: &str) -> Self {
        let mut report = Self::default();
        for line in text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
            let parse_index = |prefix| line.strip_prefix(prefix)?.parse::<u32>().ok();
            report.is_complete |= parse_index(COMPLETE_PREFIX).is_some();
            match parse_index(VERIFIED_PREFIX).or_else(|| parse_index(COMPLETE_PREFIX)) {
                Some(stream_index) => _ = report.verified_streams.insert(stream_index),
                None => _ = report.failure.get_or_insert_with(|| line.to_owned()),
            }
        }
        report
    }

    /// Returns the lowest index below `stream_count` whose stream has calls left to repeat.
    pub fn find_unverified_stream(&self, stream_count: u32) -> Option<u32> {
        (0..stream_count).find(|stream_index| !self.verified_streams.contains(stream_index))
    }
}

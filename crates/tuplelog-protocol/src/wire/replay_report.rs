//! The lines that `tuplelog process replay` and the handles of its program append to
//! [`REPLAY_RESULT_FILE`](crate::job::environment::REPLAY_RESULT_FILE).

use std::collections::BTreeMap;

use crate::ids::{ProcessId, Sequence};
use crate::job::REPLAY_COMPLETE_LINE;

const AWAITED_PREFIX: &str = "awaited ";

/// Returns the line that awaits the calls of the further handle `id` up to `sequence` or to the end of its log.
/// Sequence 0 reports that it has repeated them.
pub fn format_awaited_line(id: ProcessId, sequence: Sequence) -> String {
    format!("{AWAITED_PREFIX}{} {}\n", id.0, sequence.0)
}

fn parse_awaited_line(line: &str) -> Option<(ProcessId, Sequence)> {
    let (id, sequence) = line.strip_prefix(AWAITED_PREFIX)?.split_once(' ')?;
    Some((ProcessId(id.parse().ok()?), Sequence(sequence.parse().ok()?)))
}

/// The state of a replay.
#[derive(Debug, Default)]
pub struct ReplayReport {
    /// Whether the replayed process has reached the end of its log.
    pub is_own_log_complete: bool,
    /// The further handles that have calls left to repeat, each with the last of those.
    pub awaited_handles: BTreeMap<ProcessId, Sequence>,
    /// The number of lines, which increases each second in which an awaited handle makes a call.
    pub line_count: usize,
    /// The first error of any handle.
    pub failure: Option<String>,
}

impl ReplayReport {
    /// Parses the contents of the file.
    pub fn parse(text: &str) -> Self {
        let mut report = Self::default();
        for line in text.lines() {
            report.line_count += 1;
            match parse_awaited_line(line) {
                Some((id, Sequence(0))) => _ = report.awaited_handles.remove(&id),
                Some((id, sequence)) => _ = report.awaited_handles.insert(id, sequence),
                None if line == REPLAY_COMPLETE_LINE => report.is_own_log_complete = true,
                None => _ = report.failure.get_or_insert_with(|| line.to_owned()),
            }
        }
        report
    }
}

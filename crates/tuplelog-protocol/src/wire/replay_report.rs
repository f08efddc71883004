//! The lines that `tuplelog process replay` and the handles of its program append to
//! [`REPLAY_RESULT_FILE`](crate::job::environment::REPLAY_RESULT_FILE).

use std::collections::BTreeMap;

use crate::call::LastCall;
use crate::ids::{CallHash, ProcessId, Sequence};
use crate::job::REPLAY_COMPLETE_LINE;

const AWAITED_PREFIX: &str = "awaited ";
/// Reports that the replayed process has completed its last logged call.
pub const OWN_FRONTIER_LINE: &str = "own frontier";
/// Reports that a further handle has made a call past the end of its log.
pub const HANDLE_END_LINE: &str = "handle end";

/// Returns the line that awaits the calls of the further handle `id` up to `call` or to the end of its log.
/// Sequence 0 reports that it has repeated them.
pub fn format_awaited_line(id: ProcessId, call: LastCall) -> String {
    let hash = u64::from_le_bytes(call.call_hash.0);
    format!("{AWAITED_PREFIX}{} {} {hash}\n", id.0, call.sequence.0)
}

fn parse_awaited_line(line: &str) -> Option<(ProcessId, LastCall)> {
    let mut words = line.strip_prefix(AWAITED_PREFIX)?.split(' ');
    let mut parse_number = || words.next()?.parse::<u64>().ok();
    let (id, sequence) = (ProcessId(parse_number()?), Sequence(parse_number()?));
    Some((id, LastCall { sequence, call_hash: CallHash(parse_number()?.to_le_bytes()) }))
}

/// The state of a replay.
#[derive(Debug, Default)]
pub struct ReplayReport {
    /// Whether the replayed process has reached the end of its log, and a call of any handle has gone past its own.
    pub is_own_log_complete: bool,
    /// The further handles that have calls left to repeat, each with the last of those.
    pub awaited_handles: BTreeMap<ProcessId, LastCall>,
    /// The number of lines, which increases each second in which an awaited handle makes a call.
    pub line_count: usize,
    /// The first error of any handle.
    pub failure: Option<String>,
}

impl ReplayReport {
    /// Parses the contents of the file.
    pub fn parse(text: &str) -> Self {
        let mut report = Self::default();
        let (mut is_at_frontier, mut has_handle_ended) = (false, false);
        for line in text.lines() {
            report.line_count += 1;
            match parse_awaited_line(line) {
                Some((id, LastCall { sequence: Sequence(0), .. })) => {
                    _ = report.awaited_handles.remove(&id)
                }
                Some((id, call)) => _ = report.awaited_handles.insert(id, call),
                None if line == REPLAY_COMPLETE_LINE => report.is_own_log_complete = true,
                None if line == OWN_FRONTIER_LINE => is_at_frontier = true,
                None if line == HANDLE_END_LINE => has_handle_ended = true,
                None => _ = report.failure.get_or_insert_with(|| line.to_owned()),
            }
        }
        report.is_own_log_complete |= is_at_frontier && has_handle_ended;
        report
    }
}

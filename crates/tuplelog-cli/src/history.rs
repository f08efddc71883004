//! The calls of a process since its checkpoint, as the shards have logged them.

use std::fmt;
use std::io::{self, Write};

use anyhow::bail;
use futures_util::future::try_join_all;
use serde::Serialize;
use tuplelog::Tuple;
use tuplelog_admin::Admin;
use tuplelog_protocol::call::{Determinant, DeterminantPosition, Match, MatchBody};
use tuplelog_protocol::control::Opened;
use tuplelog_protocol::ids::{ProcessId, ShardId};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_transport::RequestError;

use crate::GlobalOptions;
use crate::fields::{convert_to_json, format_contents};
use crate::payloads::{load_tuples, load_whole_tuple};
use crate::report::escape_lines;
use crate::stored_file::StoredFile;

/// One take, read or `record`, or a run of calls that have no result.
#[derive(Serialize)]
pub struct HistoryRow {
    sequence: u64,
    /// The number of calls from `sequence` on that the row stands for.
    call_count: u64,
    /// The index of the operation in its call.
    index: Option<u32>,
    shard: Option<String>,
    result: String,
    /// With [`Detail::Json`], the fields of each match.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tuples: Vec<serde_json::Value>,
    /// In the order of their matches.
    #[serde(skip)]
    files: Vec<OmittedFile>,
}

/// The last field of a match, which may not fit in memory. The row has random bytes instead.
struct OmittedFile {
    placeholder: [u8; 16],
    body: MatchBody,
    length: u64,
}

/// How much of each result a history has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// The first match, with the sizes of its bytes and arrays.
    Summary,
    /// Every match, as `tuple take` prints it.
    Text,
    /// Every match, as `tuple take --json` prints it.
    Json,
}

impl fmt::Display for HistoryRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.sequence, self.result)
    }
}

/// What one shard knows of a process.
#[derive(Default)]
struct ShardHistory {
    checkpoint_sequence: u64,
    last_sequence: u64,
    rows: Vec<HistoryRow>,
}

/// Prints `rows`, which have `detail`, and streams each omitted file in place of its placeholder.
pub async fn print_history(
    global: &GlobalOptions,
    admin: &Admin,
    rows: &[HistoryRow],
    detail: Detail,
) -> anyhow::Result<()> {
    let text = match detail {
        Detail::Summary => return Ok(global.print_rows(rows)?),
        // A table would break a cell that is wider than 65,535 columns.
        Detail::Text => {
            escape_lines(&Vec::from_iter(rows.iter().map(ToString::to_string)).join("\n"))
        }
        Detail::Json => serde_json::to_string_pretty(rows)?,
    };
    let (mut output, mut remainder) = (io::stdout(), &text[..]);
    for OmittedFile { placeholder, body, length } in rows.iter().flat_map(|row| &row.files) {
        let (start, end) = remainder.split_once(&hex::encode(placeholder)).expect("the row has it");
        output.write_all(start.as_bytes())?;
        let file = StoredFile::from_body(admin, body).expect("it was omitted as such");
        file.write_contents(*length, |piece| output.write_all(hex::encode(piece).as_bytes()))
            .await?;
        remainder = end;
    }
    Ok(writeln!(output, "{remainder}")?)
}

/// Returns the tuple of `matched`, and adds its last field to `files` if that is omitted.
async fn load_match(
    admin: &Admin,
    shard: ShardId,
    matched: &Match,
    files: &mut Vec<OmittedFile>,
) -> anyhow::Result<Tuple> {
    let Some(file) = StoredFile::from_body(admin, &matched.body) else {
        return load_whole_tuple(admin, shard, matched).await;
    };
    let Some((mut tuple, length)) = file.find_fields().await? else {
        return load_whole_tuple(admin, shard, matched).await;
    };
    let placeholder = fastrand::u128(..).to_le_bytes();
    *tuple.0.last_mut().expect("the file is a field") = placeholder.to_vec().into();
    files.push(OmittedFile { placeholder, body: matched.body.clone(), length });
    Ok(tuple)
}

/// Gathers the log of `process` without fencing it. A live process may be ahead of the result.
pub async fn gather_history(
    admin: &Admin,
    process: &Opened,
    detail: Detail,
) -> anyhow::Result<Vec<HistoryRow>> {
    let shards =
        process.space.shards().map(|shard| gather_shard(admin, shard, process.process, detail));
    let mut history = ShardHistory {
        checkpoint_sequence: process.checkpoint.map_or(0, |manifest| manifest.mark.sequence.0),
        last_sequence: process.last_call.sequence.0,
        rows: Vec::new(),
    };
    for shard in try_join_all(shards).await? {
        history.checkpoint_sequence = history.checkpoint_sequence.max(shard.checkpoint_sequence);
        history.last_sequence = history.last_sequence.max(shard.last_sequence);
        history.rows.extend(shard.rows);
    }
    Ok(insert_calls_without_result(history))
}

async fn gather_shard(
    admin: &Admin,
    shard: ShardId,
    process: ProcessId,
    detail: Detail,
) -> anyhow::Result<ShardHistory> {
    let mut history = ShardHistory::default();
    let mut next_page = Some(DeterminantPosition::default());
    while let Some(start) = next_page {
        let Response::Gathered(page) =
            admin.request(shard, Request::Gather { process, start }).await?
        else {
            bail!(RequestError::UnexpectedResponse);
        };
        history.checkpoint_sequence = page.checkpoint.sequence.0;
        history.last_sequence = page.last_call.sequence.0;
        // One match stands for a batch, so that a long history needs one fetch per row at most.
        let first_matches = page.determinants.iter().filter_map(|row| row.matches.first());
        let mut tuples = load_tuples(admin, shard, first_matches).await?.into_iter();
        for Determinant { sequence, index, match_count, matches, .. } in &page.determinants {
            let mut result = vec![matches.first().map_or("no match".into(), |matched| {
                let tuple = tuples.next().flatten();
                tuple.map_or_else(
                    || format!("<{} bytes>", matched.body.get_length()),
                    |tuple| tuple.to_string(),
                )
            })];
            let (mut whole_tuples, mut files) = (Vec::new(), Vec::new());
            for matched in matches.iter().filter(|_| detail != Detail::Summary) {
                whole_tuples.push(load_match(admin, shard, matched, &mut files).await?);
            }
            if detail == Detail::Text && !matches.is_empty() {
                result = whole_tuples.drain(..).map(|tuple| format_contents(&tuple)).collect();
            }
            let omitted_count = (*match_count as usize).saturating_sub(result.len());
            result.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
            let (index, shard) = (Some(*index), Some(shard.to_string()));
            history.rows.push(HistoryRow {
                sequence: sequence.0,
                call_count: 1,
                index,
                shard,
                result: result.join(" "),
                tuples: whole_tuples.iter().map(convert_to_json).collect(),
                files,
            });
        }
        next_page = page.next_page;
    }
    Ok(history)
}

/// Puts and spawns log no determinant, so they show as gaps between sequence numbers.
fn insert_calls_without_result(history: ShardHistory) -> Vec<HistoryRow> {
    let ShardHistory { checkpoint_sequence, last_sequence, rows: mut results } = history;
    results.retain(|row| row.sequence > checkpoint_sequence);
    results.sort_by_key(|row| (row.sequence, row.index));
    let describe_gap = |start: u64, end: u64, text: &str| {
        let call_count = end.checked_sub(start).filter(|&count| count > 0)?;
        Some(HistoryRow {
            sequence: start,
            call_count,
            index: None,
            shard: None,
            result: text.into(),
            tuples: Vec::new(),
            files: Vec::new(),
        })
    };
    let (mut rows, mut next_sequence) = (Vec::new(), checkpoint_sequence + 1);
    for row in results {
        rows.extend(describe_gap(next_sequence, row.sequence, "put or spawn"));
        next_sequence = row.sequence + 1;
        rows.push(row);
    }
    rows.extend(describe_gap(next_sequence, last_sequence, "put or spawn"));
    let last_start = next_sequence.max(last_sequence);
    rows.extend(describe_gap(last_start, last_sequence + 1, "put, spawn, or still waiting"));
    rows
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_after_the_checkpoint_are_calls_without_a_result() {
        let rows = [7, 2, 4].map(|sequence| HistoryRow {
            sequence,
            call_count: 1,
            index: Some(0),
            shard: None,
            result: String::new(),
            tuples: Vec::new(),
            files: Vec::new(),
        });
        let history = ShardHistory { checkpoint_sequence: 2, last_sequence: 10, rows: rows.into() };
        let rows = insert_calls_without_result(history);
        let ranges: Vec<_> = rows.iter().map(|row| (row.sequence, row.call_count)).collect();
        assert_eq!(ranges, [(3, 1), (4, 1), (5, 2), (7, 1), (8, 2), (10, 1)]);
    }
}

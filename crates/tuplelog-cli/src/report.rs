//! Prints serializable reports, as JSON or as text. In text, the keys are the headings, and the
//! value of a key that ends in `_bytes` is a size.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal, Write};

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use serde::Serialize;
use serde_json::Value;
use tuplelog_protocol::ids::ShardId;

use crate::GlobalOptions;
use crate::fields::{convert_to_json, format_field};

/// Like `eprintln!`, but does not panic if standard error is closed or on a full disk.
macro_rules! print_notice {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        // One write, so that the output of another process cannot split the line.
        let _ = std::io::stderr().write_all((format!($($argument)*) + "\n").as_bytes());
    }};
}
pub(crate) use print_notice;

/// A cell shows this many elements of a list.
const MAX_ELEMENT_COUNT: usize = 6;

impl GlobalOptions {
    /// Prints `report` with `--json`, and `text` otherwise.
    pub fn print_report(&self, report: &impl Serialize, text: &str) -> io::Result<()> {
        if self.json {
            writeln!(io::stdout(), "{}", serde_json::to_string_pretty(report)?)
        } else {
            writeln!(io::stdout(), "{}", escape_lines(text))
        }
    }

    /// Prints one field as a script needs it: a string has no quotes, and is escaped only for a terminal.
    pub fn print_field(&self, field: &tuplelog::Value) -> io::Result<()> {
        let report = &convert_to_json(&tuplelog::Tuple(vec![field.clone()]))[0];
        match field {
            tuplelog::Value::Str(text) if self.json || io::stdout().is_terminal() => {
                self.print_report(report, text)
            }
            tuplelog::Value::Str(text) => writeln!(io::stdout(), "{text}"),
            _ => self.print_report(report, &format_field(field)),
        }
    }

    /// Prints a table, or a JSON list.
    pub fn print_rows(&self, rows: &[impl Serialize]) -> io::Result<()> {
        self.print_report(&rows, &format_table(rows))
    }

    /// Prints one line per key, or a JSON object.
    pub fn print_record(&self, record: &impl Serialize) -> io::Result<()> {
        let lines = list_cells(record).into_iter().map(|(key, text)| [key.replace('_', " "), text]);
        self.print_report(record, &format_cells(lines))
    }
}

/// Formats `rows` with one column per key.
pub fn format_table(rows: &[impl Serialize]) -> String {
    let Some(first_row) = rows.first() else { return "none".into() };
    let header = list_cells(first_row).into_iter().map(|(key, _)| key.to_uppercase()).collect();
    let body = rows.iter().map(|row| list_cells(row).into_iter().map(|(_, text)| text).collect());
    format_cells(std::iter::once::<Vec<String>>(header).chain(body))
}

fn format_cells(rows: impl Iterator<Item: Into<comfy_table::Row>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

fn list_cells(row: &impl Serialize) -> Vec<(String, String)> {
    let Ok(Value::Object(fields)) = serde_json::to_value(row) else { return Vec::new() };
    let cells = fields.into_iter().map(|(key, value)| match value.as_u64() {
        Some(size) if key.ends_with("_bytes") => (key, ByteSize(size).to_string()),
        _ => (key, escape_lines(&format_value(&value))),
    });
    cells.collect()
}

fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "-".into(),
        Value::Bool(flag) => if *flag { "yes" } else { "no" }.into(),
        Value::String(text) => text.clone(),
        Value::Array(elements) => {
            let mut texts: Vec<_> =
                elements.iter().take(MAX_ELEMENT_COUNT).map(format_value).collect();
            if elements.len() > MAX_ELEMENT_COUNT {
                texts.push(format!("and {} more", elements.len() - MAX_ELEMENT_COUNT));
            }
            texts.join(", ")
        }
        Value::Number(_) | Value::Object(_) => value.to_string(),
    }
}

/// Escapes the control characters of `text` other than newline and tab, so that a terminal shows
/// them instead of obeying them.
pub fn escape_lines(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && !matches!(character, '\n' | '\t') {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Tells the user which shards a committed change is waiting for.
pub fn report_pending_shards(shards: &BTreeSet<ShardId>) {
    let names: Vec<_> = shards.iter().map(ShardId::to_string).collect();
    print_notice!(
        "tuplelog: the change is committed, but not yet in effect everywhere; waiting for a majority \
         of the replicas of: {}; `tuplelog status` shows what is down",
        names.join(", ")
    );
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn table_formats_sizes_and_escapes_control_characters() {
        let rows = [json!({"name": "a\u{1b}[2J", "live_bytes": 2048, "leader": null})];
        let expected = "NAME        LIVE_BYTES  LEADER\na\\u{1b}[2J  2.0 KiB     -";
        assert_eq!(format_table(&rows), expected);
    }
}

//! The result of a workload.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::measurement::{ALL_SECONDS, Measurement};

/// The result of a workload. Its fields, and the entries of `details`, are the keys of its JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Whether every check passed.
    pub verified: bool,
    /// The checks that failed.
    pub problems: Vec<String>,
    /// Tuples put, taken or read per second.
    pub ops_per_second: f64,
    /// The payload bytes of those operations per second.
    pub bytes_per_second: f64,
    /// The median latency of a call.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The longest latency.
    pub max_ms: f64,
    /// The figures that are particular to the workload.
    #[serde(flatten)]
    pub details: Map<String, Value>,
}

impl Report {
    /// Creates a report of `measurement` without problems.
    pub fn new(measurement: &Measurement) -> Self {
        let latencies = measurement.collect_latencies(ALL_SECONDS);
        let seconds = measurement.operation_counts.len() as f64;
        let mut report = Self {
            verified: true,
            problems: Vec::new(),
            ops_per_second: measurement.compute_rate(ALL_SECONDS),
            bytes_per_second: measurement.byte_count as f64 / seconds,
            p50_ms: latencies.get_quantile_ms(0.5),
            p99_ms: latencies.get_quantile_ms(0.99),
            p999_ms: latencies.get_quantile_ms(0.999),
            max_ms: latencies.get_quantile_ms(1.0),
            details: Map::new(),
        };
        report.add_detail("ops_by_second", &measurement.operation_counts);
        report
    }

    /// Adds a figure.
    pub fn add_detail(&mut self, key: &str, value: impl Serialize) {
        let value = serde_json::to_value(value).expect("figures have no map with non-string keys");
        self.details.insert(key.to_owned(), value);
    }

    /// Records that a check failed.
    pub fn add_problem(&mut self, problem: impl fmt::Display) {
        self.verified = false;
        self.problems.push(problem.to_string());
    }
}

/// One line per figure, and a table for each list of objects. Time series appear only in the JSON.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_line = |key: &str, value: &Value| match value.as_array() {
            Some(rows) => write_table(formatter, key, rows),
            None => writeln!(formatter, "{key:<40} {}", format_value(value)),
        };
        write_line("verified", &self.verified.into())?;
        for (key, number) in [
            ("ops_per_second", self.ops_per_second),
            ("bytes_per_second", self.bytes_per_second),
            ("p50_ms", self.p50_ms),
            ("p99_ms", self.p99_ms),
            ("p999_ms", self.p999_ms),
            ("max_ms", self.max_ms),
        ] {
            write_line(key, &number.into())?;
        }
        self.details.iter().try_for_each(|(key, value)| write_line(key, value))
    }
}

fn format_value(value: &Value) -> String {
    match value.as_f64() {
        Some(number) if value.is_f64() => {
            format!("{:.*}", if number < 1000.0 { 3 } else { 0 }, number)
        }
        _ => value.to_string(),
    }
}

/// Writes nothing unless `rows` are objects.
fn write_table(formatter: &mut fmt::Formatter<'_>, key: &str, rows: &[Value]) -> fmt::Result {
    let Some(Value::Object(first_row)) = rows.first() else { return Ok(()) };
    let mut names = Vec::from_iter(first_row.keys());
    names.sort_by_key(|&name| !first_row[name].is_string());
    let columns = names.into_iter().map(|name| {
        let cells = rows.iter().map(|row| format_value(&row[name]));
        let cells: Vec<_> = [name.clone()].into_iter().chain(cells).collect();
        (cells.iter().map(String::len).max().unwrap_or(0), cells)
    });
    let columns: Vec<_> = columns.collect();
    writeln!(formatter, "{key}")?;
    for index in 0..=rows.len() {
        for (width, cells) in &columns {
            write!(formatter, "  {:>width$}", cells[index])?;
        }
        writeln!(formatter)?;
    }
    Ok(())
}

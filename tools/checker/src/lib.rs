//! Checks what clients sent and received against the promises of tuplelog.
//!
//! [`history`] defines the input, and [`Check`] lists what is verified. A history of `n` events
//! takes O(n log n) time and O(n) memory, because every tuple has a unique id. Each violation is a
//! proof. The absence of one is not a proof of linearizability, since calls are not ordered jointly.
//!
//! This crate depends on no other tuplelog crate, so it cannot share a bug with one.

mod collectives;
pub mod history;
mod order;
mod presence;
mod process;
mod reader;
mod report;
mod streams;
mod supervision;
mod tuples;
mod writer;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

pub use reader::HistoryError;
pub use report::{Check, Report, Violation};
pub use writer::HistoryFile;

/// The streams of each worker, by its name.
type Workers<'a> = BTreeMap<&'a str, Vec<&'a process::Process>>;

/// What a history is held to.
#[derive(Clone, Copy, Debug)]
pub struct CheckOptions {
    /// The limit for a recovery, and for a call that waits for no tuple, outages excluded.
    pub max_delay: Duration,
    /// The largest difference between the clocks of any two files. Events that are closer than this
    /// count as concurrent, so a violation of order must be longer to be found.
    pub clock_uncertainty: Duration,
}

/// One clock, and the 60 s within which a crashed process must resume (P6).
impl Default for CheckOptions {
    fn default() -> Self {
        Self { max_delay: Duration::from_secs(60), clock_uncertainty: Duration::ZERO }
    }
}

/// Checks the history in `directory`.
pub fn check_history(directory: &Path, options: CheckOptions) -> Result<Report, HistoryError> {
    let mut report = Report::default();
    let (processes, faults) =
        reader::read_history(directory, options.clock_uncertainty, &mut report)?;
    Ok(check_processes(&processes, &faults, options, report))
}

/// Checks a history in memory. Each of `files` has the entries of one file. An error says why an
/// entry cannot follow its predecessors.
pub fn check_entries(
    files: impl IntoIterator<Item = Vec<history::Entry>>,
    options: CheckOptions,
) -> Result<Report, &'static str> {
    let mut report = Report::default();
    let mut reader = reader::Reader::new(options.clock_uncertainty);
    for entries in files {
        entries.into_iter().try_for_each(|entry| reader.add_entry(entry, &mut report))?;
        reader.end_file();
    }
    let (processes, faults) = reader.into_history();
    Ok(check_processes(&processes, &faults, options, report))
}

fn check_processes(
    processes: &[process::Process],
    faults: &[reader::HealedFault],
    options: CheckOptions,
    mut report: Report,
) -> Report {
    let mut workers = Workers::new();
    for process in processes {
        process.check_incarnations(&mut report);
        workers.entry(&process.worker_name).or_default().push(process);
    }
    for streams in workers.values().filter(|streams| streams[0].stream_count > 1) {
        streams::check_streams(streams, &mut report);
    }
    let tuples = tuples::check_tuples(processes, &mut report);
    presence::check_omissions(processes, &tuples, &mut report);
    order::check_order(processes, &tuples, &mut report);
    collectives::check_collectives(processes, &mut report);
    supervision::check_supervision(&workers, faults, options, &mut report);
    report.verified = report.violation_counts.is_empty();
    report
}

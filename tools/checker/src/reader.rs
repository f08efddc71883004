//! Reads the files of a history, and merges the incarnations of each process.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::history::{Entry, Event, FILE_EXTENSION, Fault};
use crate::process::{Incarnation, NEVER, Process};
use crate::report::{Check, Report};

/// Why a history cannot be checked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum HistoryError {
    #[error("cannot read {path:?}: {cause}; a history is a directory of *.{FILE_EXTENSION} files")]
    Io { path: PathBuf, cause: io::Error },
    #[error("line {line_number} of {path:?} is invalid: {cause}")]
    InvalidLine { path: PathBuf, line_number: u64, cause: String },
    #[error("{0:?} records no process; a history is a directory of *.{FILE_EXTENSION} files")]
    Empty(PathBuf),
}

/// A fault and the time at which it was healed.
pub(crate) type HealedFault = (Fault, u64);

#[derive(Default)]
pub(crate) struct Reader {
    uncertainty_ns: u64,
    processes: BTreeMap<String, Process>,
    faults: Vec<HealedFault>,
    /// The process of the current file, and what is known of its worker.
    worker: Option<(Process, Incarnation)>,
}

pub(crate) fn read_history(
    directory: &Path,
    clock_uncertainty: Duration,
    report: &mut Report,
) -> Result<(Vec<Process>, Vec<HealedFault>), HistoryError> {
    let describe = |cause| HistoryError::Io { path: directory.to_owned(), cause };
    let paths = fs::read_dir(directory).map_err(describe)?.map(|entry| Ok(entry?.path()));
    let mut paths: Vec<PathBuf> = paths.collect::<io::Result<_>>().map_err(describe)?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == FILE_EXTENSION));
    paths.sort_unstable();
    let mut reader = Reader::new(clock_uncertainty);
    for path in &paths {
        reader.read_file(path, report)?;
    }
    if reader.processes.is_empty() {
        return Err(HistoryError::Empty(directory.to_owned()));
    }
    Ok(reader.into_history())
}

impl Reader {
    pub fn new(clock_uncertainty: Duration) -> Self {
        let uncertainty_ns = u64::try_from(clock_uncertainty.as_nanos()).unwrap_or(NEVER);
        Self { uncertainty_ns, ..Self::default() }
    }

    pub fn into_history(self) -> (Vec<Process>, Vec<HealedFault>) {
        let mut processes: Vec<Process> = self.processes.into_values().collect();
        for process in &mut processes {
            process.incarnations.sort_by_key(|incarnation| incarnation.number);
        }
        (processes, self.faults)
    }

    fn read_file(&mut self, path: &Path, report: &mut Report) -> Result<(), HistoryError> {
        let describe = |cause| HistoryError::Io { path: path.to_owned(), cause };
        let mut file = BufReader::new(File::open(path).map_err(describe)?);
        let mut line = Vec::new();
        for line_number in 1.. {
            line.clear();
            file.read_until(b'\n', &mut line).map_err(describe)?;
            if !line.ends_with(b"\n") {
                break;
            }
            serde_json::from_slice(&line)
                .map_err(|cause| cause.to_string())
                .and_then(|entry| self.add_entry(entry, report).map_err(String::from))
                .map_err(|cause| HistoryError::InvalidLine {
                    path: path.to_owned(),
                    line_number,
                    cause,
                })?;
        }
        self.end_file();
        Ok(())
    }

    pub fn end_file(&mut self) {
        if let Some((mut process, incarnation)) = self.worker.take() {
            if !incarnation.may_start_early && incarnation.promotion_ns.is_none() {
                process.exclusive_start_times.push(incarnation.start_ns);
            }
            let is_unpromoted = incarnation.promotion_ns == Some(NEVER);
            let workers =
                if is_unpromoted { &mut process.standbys } else { &mut process.incarnations };
            workers.extend(incarnation.is_open().then_some(incarnation));
            self.processes.insert(process.name.clone(), process);
        }
    }

    /// Delays the events that end an interval by the clock uncertainty. Every check of order concludes
    /// only from an end that precedes a beginning, and the delayed end does so on any of the clocks.
    fn widen_time(&self, entry: &Entry) -> u64 {
        match entry.event {
            Event::Start { .. }
            | Event::Stream { .. }
            | Event::MayStartEarly
            | Event::Standby
            | Event::CompleteRestore
            | Event::Invoke(_)
            | Event::Checkpoint(_) => entry.time_ns,
            Event::Open { .. }
            | Event::Promoted
            | Event::PromotionCommitted
            | Event::Return(_)
            | Event::CheckpointCommitted
            | Event::Crash
            | Event::Fenced
            | Event::Error(_)
            | Event::Fault(_) => entry.time_ns.saturating_add(self.uncertainty_ns).min(NEVER - 1),
        }
    }

    pub fn add_entry(&mut self, entry: Entry, report: &mut Report) -> Result<(), &'static str> {
        let (time_ns, event) = (self.widen_time(&entry), entry.event);
        match (event, &mut self.worker) {
            (Event::Fault(fault), _) => self.faults.push((fault, time_ns)),
            (Event::Start { process: name, machine }, None) => {
                let process = self.processes.remove(&name);
                let process = process.unwrap_or(Process {
                    worker_name: name.clone(),
                    name,
                    stream_count: 1,
                    ..Process::default()
                });
                let incarnation =
                    Incarnation { machine, start_ns: time_ns, ..Incarnation::default() };
                self.worker = Some((process, incarnation));
            }
            (Event::Fenced, Some(_)) => report.fenced_count += 1,
            (Event::Error(message), Some((process, _))) => {
                let description = format!("{:?} failed at {time_ns}: {message}", process.name);
                report.add_violation(Check::Completion, description);
            }
            (event, Some((process, incarnation))) => {
                process.add_event(incarnation, time_ns, event, report)?;
            }
            (_, None) => return Err("the file of a worker must begin with `start`"),
        }
        Ok(())
    }
}

//! Relays the reports and directives with which the streams of a worker checkpoint in parts (R33).
//!
//! Stream 0 makes every decision. Nothing here is logged, because a new leader gets all of it from the
//! repeated polls.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::ids::{Incarnation, ProcessId};
use tuplelog_protocol::job::StreamPosition;
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::parts::{
    DirectivePoll, PartDirective, PartReport, ReportPoll, WorkerProgress,
};
use tuplelog_protocol::timing::COMMANDS;
use tuplelog_state::control::{ControlState, Process};

use super::ControlService;
use super::clock::Uptime;
use crate::{Leader, Origin};

/// A poll that has not been answered, with what its sender knows.
struct WaitingPoll<V> {
    origin: Origin,
    version: V,
    progress: WorkerProgress,
}

/// The streams of one incarnation of one worker.
#[derive(Default)]
struct Exchange {
    incarnation: Incarnation,
    progress: WorkerProgress,
    directive: PartDirective,
    /// Since when the checkpoints have lacked a part of one stream.
    awaited_since: Uptime,
    reports: BTreeMap<u32, PartReport>,
    report_poll: Option<WaitingPoll<Vec<u64>>>,
    directive_polls: BTreeMap<u32, WaitingPoll<u64>>,
}

impl Exchange {
    fn answer_report_poll(&mut self, leader: &mut impl Leader<ControlService>) {
        let Some(poll) = &self.report_poll else { return };
        let is_new =
            |(index, report): &(&u32, &PartReport)| report.version > poll.version[**index as usize];
        let reports: Vec<_> = self
            .reports
            .iter()
            .filter(is_new)
            .map(|(index, report)| (*index, report.clone()))
            .collect();
        if !reports.is_empty() || is_newer(self.progress, poll.progress) {
            leader.reply(
                poll.origin,
                Ok(ControlResponse::PartReports(reports, self.progress).into()),
            );
            self.report_poll = None;
        }
    }

    fn answer_directive_polls(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        indexes: impl RangeBounds<u32>,
    ) {
        let (directive, progress) = (self.directive, self.progress);
        let outdated = (self.directive_polls).extract_if(indexes, |_, poll| {
            directive.version > poll.version || is_newer(progress, poll.progress)
        });
        for (_, poll) in outdated {
            leader
                .reply(poll.origin, Ok(ControlResponse::PartDirective(directive, progress).into()));
        }
    }

    fn refuse_polls(self, leader: &mut impl Leader<ControlService>, refusal: &Refusal) {
        let origins = self.directive_polls.into_values().map(|poll| poll.origin);
        for origin in origins.chain(self.report_poll.map(|poll| poll.origin)) {
            leader.reply(origin, Err(refusal.clone()));
        }
    }

    fn update_progress(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        worker: ProcessId,
        now: Uptime,
    ) {
        let progress = read_progress(leader.state(), worker, self.incarnation);
        if is_newer(progress, self.progress) {
            if progress.finished_stream != self.progress.finished_stream {
                self.awaited_since = now;
            }
            self.progress = progress;
            self.answer_report_poll(leader);
            self.answer_directive_polls(leader, ..);
        }
    }
}

/// The exchanges, by worker.
#[derive(Default)]
pub(super) struct PartRelay(BTreeMap<ProcessId, Exchange>);

impl PartRelay {
    pub fn handle_directive_poll(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        poll: DirectivePoll,
    ) {
        let DirectivePoll { process, incarnation, report, known_version, known_progress } = poll;
        let (exchange, StreamPosition { index, .. }) =
            match self.find_exchange(leader, process, incarnation, |stream| stream.index > 0) {
                Ok(found) => found,
                Err(refusal) => return leader.reply(origin, Err(refusal)),
            };
        let known = exchange.reports.entry(index).or_default();
        if report.version > known.version {
            *known = report;
        }
        let poll = WaitingPoll { origin, version: known_version, progress: known_progress };
        refuse_replaced_poll(leader, exchange.directive_polls.insert(index, poll), origin);
        exchange.answer_directive_polls(leader, index..=index);
        exchange.answer_report_poll(leader);
    }

    pub fn handle_report_poll(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        poll: ReportPoll,
        now: Uptime,
    ) {
        let ReportPoll { process, incarnation, directive, known_versions, known_progress } = poll;
        let is_valid = |stream: StreamPosition| {
            stream.index == 0 && stream.count as usize == known_versions.len()
        };
        let exchange = match self.find_exchange(leader, process, incarnation, is_valid) {
            Ok((exchange, _)) => exchange,
            Err(refusal) => return leader.reply(origin, Err(refusal)),
        };
        if directive.version > exchange.directive.version {
            if exchange.directive.awaited_stream.is_none() {
                exchange.awaited_since = now;
            }
            exchange.directive = directive;
            exchange.answer_directive_polls(leader, ..);
        }
        let poll = WaitingPoll { origin, version: known_versions, progress: known_progress };
        refuse_replaced_poll(leader, exchange.report_poll.replace(poll), origin);
        exchange.answer_report_poll(leader);
    }

    fn find_exchange(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        id: ProcessId,
        incarnation: Incarnation,
        is_valid: impl FnOnce(StreamPosition) -> bool,
    ) -> Result<(&mut Exchange, StreamPosition), Refusal> {
        let stream = check_incarnation(leader.state(), id, incarnation)?.get_stream();
        if stream.count < 2 || !is_valid(stream) {
            return Err(Refusal::Invalid(format!(
                "this poll does not fit stream {} of a worker with stream_count {}",
                stream.index, stream.count
            )));
        }
        let exchange = self.0.entry(stream.worker).or_default();
        if exchange.incarnation != incarnation {
            let progress = read_progress(leader.state(), stream.worker, incarnation);
            std::mem::replace(exchange, Exchange { incarnation, progress, ..Exchange::default() })
                .refuse_polls(leader, &Refusal::Fenced { current: incarnation });
        }
        Ok((exchange, stream))
    }

    /// Tells the streams of the worker of `process` of its commit or its `finish`.
    pub fn handle_progress(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        process: ProcessId,
        now: Uptime,
    ) {
        if let Some(worker) =
            leader.state().get_process(process).map(|process| process.get_stream().worker)
            && let Some(exchange) = self.0.get_mut(&worker)
        {
            exchange.update_progress(leader, worker, now);
        }
    }

    /// Drops the exchanges of the workers that have finished, or have another incarnation.
    pub fn remove_ended(&mut self, leader: &mut impl Leader<ControlService>) {
        let check = |(&worker, exchange): (&ProcessId, &Exchange)| {
            Some((worker, check_incarnation(leader.state(), worker, exchange.incarnation).err()?))
        };
        for (worker, refusal) in Vec::from_iter(self.0.iter().filter_map(check)) {
            self.0.remove(&worker).expect("it has just been found").refuse_polls(leader, &refusal);
        }
    }

    /// Returns one line for each running worker whose checkpoints have waited for a stream for some time.
    pub fn list_warnings(
        &self,
        state: &ControlState,
        now: Uptime,
        is_selected: impl Fn(ProcessId) -> bool,
    ) -> Vec<String> {
        let describe = |(&worker, exchange): (&ProcessId, &Exchange)| {
            let is_open = |id: ProcessId| state.get_process(id).is_some_and(Process::is_open);
            let cause = match (exchange.progress.finished_stream, exchange.directive.awaited_stream)
            {
                _ if now - exchange.awaited_since < COMMANDS.notice_delay => return None,
                (Some(index), _) => {
                    format!("stream {index} has finished, so none can become complete")
                }
                (None, index) => format!("the newest waits for the part of stream {}", index?),
            };
            let name = state.get_process_name(worker)?;
            (state.list_streams(worker).into_iter().any(is_open)).then(|| {
                format!("checkpoints of {name:?}: {cause}; every stream must reach each checkpoint")
            })
        };
        self.0.iter().filter(|(worker, _)| is_selected(**worker)).filter_map(describe).collect()
    }
}

/// The sender has cancelled one of two polls. If that is the newer arrival, it repeats the other.
fn refuse_replaced_poll<V>(
    leader: &mut impl Leader<ControlService>,
    replaced: Option<WaitingPoll<V>>,
    origin: Origin,
) {
    if let Some(replaced) = replaced.filter(|replaced| replaced.origin != origin) {
        leader.reply(replaced.origin, Err(Refusal::Busy(BusyCause::Overloaded)));
    }
}

/// A deposed leader may lack the open, so only a later incarnation is a cause to end the session.
fn check_incarnation(
    state: &ControlState,
    id: ProcessId,
    incarnation: Incarnation,
) -> Result<Process<'_>, Refusal> {
    match state.get_process(id) {
        Some(process) if process.incarnation() == incarnation => Ok(process),
        Some(process) if process.incarnation() > incarnation => {
            Err(Refusal::Fenced { current: process.incarnation() })
        }
        _ => Err(Refusal::Busy(BusyCause::Overloaded)),
    }
}

fn read_progress(
    state: &ControlState,
    worker: ProcessId,
    incarnation: Incarnation,
) -> WorkerProgress {
    let durable_id = state.get_process(worker).and_then(Process::get_checkpoint_id);
    let is_marked = |&id: &ProcessId| state.get_process(id).is_some_and(Process::is_marked);
    WorkerProgress {
        durable_counter: durable_id
            .filter(|id| id.incarnation == incarnation)
            .map_or(0, |id| id.counter),
        finished_stream: state
            .list_streams(worker)
            .iter()
            .position(is_marked)
            .map(|index| index as u32),
    }
}

/// Only the first `finish` is news, so that N of them do not wake N streams each.
fn is_newer(progress: WorkerProgress, known: WorkerProgress) -> bool {
    progress.durable_counter > known.durable_counter
        || (progress.finished_stream.is_some() && known.finished_stream.is_none())
}

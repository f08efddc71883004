//! A logical process, merged from its incarnations, and the checks that need no other process.

use std::collections::BTreeMap;
use std::fmt;

use rustc_hash::FxHashMap;

use crate::history::{Call, Checkpoint, Event, Outcome, Tuple};
use crate::report::{Check, Report};

/// The time of something that has not happened.
pub(crate) const NEVER: u64 = u64::MAX;

/// One call, however many incarnations made it. Its outcome is durable before any of them sees it
/// (I1), so it takes effect between the first invocation and the first return.
pub(crate) struct LogicalCall {
    pub call: Call,
    pub outcome: Option<Outcome>,
    pub invoke_ns: u64,
    pub return_ns: u64,
}

/// One worker.
#[derive(Default)]
pub(crate) struct Incarnation {
    /// 0 until the open has returned.
    pub number: u64,
    pub machine: String,
    pub start_ns: u64,
    pub open_ns: u64,
    /// For a worker that started as a standby, when it knew of its promotion, or [`NEVER`].
    pub promotion_ns: Option<u64>,
    /// When it saw that promotion commit, which may be much earlier if its call waits for a tuple.
    pub promotion_commit_ns: Option<u64>,
    pub restored: Option<Checkpoint>,
    /// The times of the invocation and of the return of each of its calls.
    pub call_times: Vec<(u64, u64)>,
    /// When it invoked `complete_restore`.
    pub restore_completion_ns: Option<u64>,
    pub checkpoint_count: u64,
    pub has_crashed: bool,
    pub may_start_early: bool,
}

impl Incarnation {
    pub fn is_open(&self) -> bool {
        self.number > 0
    }

    /// Returns the time by which the earlier incarnations were fenced.
    pub fn get_fence_time(&self) -> u64 {
        self.promotion_ns.unwrap_or(self.open_ns)
    }

    /// Returns when the worker got the right to make new calls, or [`NEVER`].
    pub fn get_takeover_time(&self) -> u64 {
        self.get_fence_time().min(self.promotion_commit_ns.unwrap_or(NEVER))
    }

    pub fn get_first_index(&self) -> u64 {
        self.restored.map_or(0, |checkpoint| checkpoint.call_count)
    }

    /// Returns the index after that of the last call that was invoked before `time_ns`.
    pub fn get_end_index(&self, time_ns: u64) -> u64 {
        let count = self.call_times.partition_point(|&(invoke_ns, _)| invoke_ns < time_ns);
        self.get_first_index().saturating_add(count as u64)
    }

    /// Iterates over the index, the invocation time and the return time of each call.
    pub fn iterate_calls(&self) -> impl Iterator<Item = (u64, u64, u64)> {
        let indexes = self.get_first_index()..=u64::MAX;
        indexes.zip(&self.call_times).map(|(index, times)| (index, times.0, times.1))
    }

    fn is_in_call(&self) -> bool {
        self.call_times.last().is_some_and(|&(_, return_ns)| return_ns == NEVER)
    }
}

#[derive(Default)]
pub(crate) struct Process {
    pub name: String,
    /// It differs from `name` only if the worker has several streams.
    pub worker_name: String,
    pub stream_count: u32,
    /// The workers whose open returned, in order of incarnation.
    pub incarnations: Vec<Incarnation>,
    /// The standbys that saw no promotion. They are not in `incarnations`.
    pub standbys: Vec<Incarnation>,
    /// When each worker started that must not run beside a predecessor with a lease, opened or not.
    pub exclusive_start_times: Vec<u64>,
    pub calls: BTreeMap<u64, LogicalCall>,
    /// The first time that each value was passed to the `record` call with each index.
    pub record_times: FxHashMap<(u64, i64), u64>,
    /// The first time that each checkpoint was written.
    pub checkpoint_times: FxHashMap<Checkpoint, u64>,
    /// With several streams, the incarnations that wrote each part, and its index among their parts.
    pub part_origins: FxHashMap<Checkpoint, Vec<(u64, u64)>>,
    /// The times at which checkpoints were known to be committed, and their call counts. A restored
    /// checkpoint may have been on agents alone, so it is not among them.
    pub commits: Vec<(u64, u64)>,
}

/// A logical call with its identity.
#[derive(Clone, Copy)]
pub(crate) struct CallReference<'a> {
    pub process: &'a str,
    pub index: u64,
    pub logical: &'a LogicalCall,
}

impl<'a> CallReference<'a> {
    pub fn get_returned_tuples(self) -> &'a [Tuple] {
        if let Some(Outcome::Tuples(tuples)) = &self.logical.outcome { tuples } else { &[] }
    }

    pub fn is_read_all(self) -> bool {
        matches!(self.logical.call, Call::ReadAll { .. })
    }

    pub fn is_take(self) -> bool {
        matches!(
            self.logical.call,
            Call::Take { .. }
                | Call::TakeEach(_)
                | Call::PutAndTakeEach(..)
                | Call::TakeMany { .. }
        )
    }
}

impl fmt::Display for CallReference<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { process, index, logical: LogicalCall { call, invoke_ns, return_ns, .. } } = self;
        write!(formatter, "call {index} of {process:?} ({call:?}, {invoke_ns} to {return_ns} ns)")
    }
}

impl Process {
    pub fn iterate_calls(&self) -> impl Iterator<Item = CallReference<'_>> {
        let process = &self.name;
        self.calls.iter().map(move |(&index, logical)| CallReference { process, index, logical })
    }

    pub fn iterate_workers(&self) -> impl Iterator<Item = &Incarnation> {
        self.incarnations.iter().chain(&self.standbys)
    }

    pub fn find_incarnation(&self, number: u64) -> Option<&Incarnation> {
        self.incarnations.iter().find(|incarnation| incarnation.number == number)
    }

    pub fn iterate_earlier_incarnations(&self, number: u64) -> impl Iterator<Item = &Incarnation> {
        self.incarnations.iter().take_while(move |incarnation| incarnation.number < number)
    }

    /// Adds the next event of the worker `incarnation`, or says why it cannot come next.
    pub fn add_event(
        &mut self,
        incarnation: &mut Incarnation,
        time_ns: u64,
        event: Event,
        report: &mut Report,
    ) -> Result<(), &'static str> {
        let next_index = incarnation.get_end_index(NEVER);
        match (event, incarnation.is_open(), incarnation.is_in_call()) {
            (Event::Open { incarnation: number, checkpoint }, false, _) => {
                (incarnation.number, incarnation.open_ns) = (number, time_ns);
                incarnation.restored = checkpoint;
            }
            (Event::Stream { worker, stream_count }, false, _) => {
                (self.worker_name, self.stream_count) = (worker, stream_count)
            }
            (Event::CompleteRestore, true, false) => {
                incarnation.restore_completion_ns = Some(time_ns)
            }
            (Event::MayStartEarly, false, _) => incarnation.may_start_early = true,
            (Event::Standby, false, _) => incarnation.promotion_ns = Some(NEVER),
            (Event::Promoted, true, _) if incarnation.promotion_ns == Some(NEVER) => {
                incarnation.promotion_ns = Some(time_ns)
            }
            (Event::PromotionCommitted, true, _) if incarnation.promotion_ns.is_some() => {
                incarnation.promotion_commit_ns = Some(time_ns)
            }
            (Event::Crash, ..) => incarnation.has_crashed = true,
            (Event::Invoke(call), true, false) => {
                incarnation.call_times.push((time_ns, NEVER));
                self.add_invocation(next_index, time_ns, call, report);
            }
            (Event::Return(outcome), true, true) => {
                incarnation.call_times.last_mut().expect("a call is in progress").1 = time_ns;
                self.add_return(next_index - 1, time_ns, outcome, report);
            }
            (Event::Checkpoint(checkpoint), true, false) => {
                let first_ns = self.checkpoint_times.entry(checkpoint).or_insert(NEVER);
                *first_ns = time_ns.min(*first_ns);
                if self.stream_count > 1 {
                    let origin = (incarnation.number, incarnation.checkpoint_count);
                    self.part_origins.entry(checkpoint).or_default().push(origin);
                    incarnation.checkpoint_count += 1;
                }
            }
            (Event::CheckpointCommitted, true, false) => self.commits.push((time_ns, next_index)),
            _ => return Err("expected `start`, `open`, and then `invoke` and `return` in turn"),
        }
        Ok(())
    }

    fn add_invocation(&mut self, index: u64, time_ns: u64, call: Call, report: &mut Report) {
        if let Call::Record(value) = call {
            let first_ns = self.record_times.entry((index, value)).or_insert(NEVER);
            *first_ns = time_ns.min(*first_ns);
        }
        let Some(logical) = self.calls.get_mut(&index) else {
            let logical = LogicalCall { call, outcome: None, invoke_ns: time_ns, return_ns: NEVER };
            self.calls.insert(index, logical);
            return;
        };
        logical.invoke_ns = logical.invoke_ns.min(time_ns);
        let are_records = matches!((&call, &logical.call), (Call::Record(_), Call::Record(_)));
        if call != logical.call && !are_records {
            let reference = CallReference { process: &self.name, index, logical };
            report.add_violation(Check::IdenticalReplay, format!("{reference} was also {call:?}"));
        }
    }

    fn add_return(&mut self, index: u64, time_ns: u64, outcome: Outcome, report: &mut Report) {
        let logical = self.calls.get_mut(&index).expect("the call was invoked");
        logical.return_ns = logical.return_ns.min(time_ns);
        let Some(other) = &logical.outcome else {
            logical.outcome = Some(outcome);
            return;
        };
        report.replayed_call_count += 1;
        if *other != outcome {
            let reference = CallReference { process: &self.name, index, logical };
            let description = format!("{reference} returned both {other:?} and {outcome:?}");
            report.add_violation(Check::IdenticalReplay, description);
        }
    }

    pub fn check_incarnations(&self, report: &mut Report) {
        report.process_count += 1;
        report.call_count += self.calls.len() as u64;
        report.restart_count += self.incarnations.len().saturating_sub(1) as u64;
        self.check_records(report);
        self.check_restored_checkpoints(report);
        self.check_fencing(report);
        self.check_standbys(report);
        match self.iterate_calls().last() {
            // A worker that is killed in `finish` need not be restarted.
            Some(last) if last.logical.call == Call::Finish => {}
            Some(last) => {
                report.add_violation(Check::Completion, format!("nothing follows {last}"))
            }
            None => {
                report.add_violation(Check::Completion, format!("{:?} made no call", self.name))
            }
        }
    }

    fn check_records(&self, report: &mut Report) {
        for reference in self.iterate_calls() {
            let Some(Outcome::Value(value)) = reference.logical.outcome else { continue };
            let first_ns = self.record_times.get(&(reference.index, value));
            if first_ns.is_none_or(|&first_ns| first_ns > reference.logical.return_ns) {
                let description = format!("{reference} returned {value}, which was not recorded");
                report.add_violation(Check::NoPhantom, description);
            }
        }
    }

    fn check_restored_checkpoints(&self, report: &mut Report) {
        let mut commits = self.commits.clone();
        commits.sort_unstable();
        let mut commits = commits.into_iter().peekable();
        let mut incarnations: Vec<&Incarnation> = self.iterate_workers().collect();
        incarnations.sort_by_key(|incarnation| incarnation.start_ns);
        let mut committed_count = 0;
        for incarnation @ Incarnation { number, start_ns, open_ns, restored, .. } in incarnations {
            while let Some((_, count)) = commits.next_if(|(time_ns, _)| time_ns < start_ns) {
                committed_count = committed_count.max(count);
            }
            let is_unknown = |checkpoint| {
                self.checkpoint_times.get(&checkpoint).is_none_or(|time_ns| time_ns > open_ns)
            };
            let problem = if restored.is_some_and(is_unknown) {
                "which was not written".to_owned()
            } else if incarnation.get_first_index() < committed_count {
                format!("though one after {committed_count} calls was committed")
            } else {
                continue;
            };
            let description =
                format!("incarnation {number} of {:?} restored {restored:?}, {problem}", self.name);
            report.add_violation(Check::LatestCheckpoint, description);
        }
    }

    /// Until its promotion, a standby completes only calls that another worker has made.
    fn check_standbys(&self, report: &mut Report) {
        for standby in self.iterate_workers() {
            let Some(promotion_ns) = standby.promotion_ns else { continue };
            report.standby_count += 1;
            report.promotion_count += u64::from(promotion_ns != NEVER);
            let takeover_ns = standby.get_takeover_time();
            let mut invoke_times = standby.call_times.iter().map(|&(invoke_ns, _)| invoke_ns);
            if takeover_ns != NEVER
                && let Some(invoke_ns) = invoke_times.rfind(|invoke_ns| *invoke_ns < takeover_ns)
            {
                let seconds = (takeover_ns - invoke_ns) as f64 / 1e9;
                report.promotion_seconds_max = report.promotion_seconds_max.max(seconds);
            }
            let replayed_calls = standby.iterate_calls().take_while(|call| call.2 < promotion_ns);
            let Some((index, _, return_ns)) = replayed_calls.last() else { continue };
            let mut others = self.iterate_workers().filter(|other| !std::ptr::eq(*other, standby));
            if !others
                .any(|other| other.start_ns < return_ns && other.get_end_index(return_ns) > index)
            {
                let description = format!(
                    "a standby of {:?} completed the new call {index} before its promotion",
                    self.name
                );
                report.add_violation(Check::Fencing, description);
            }
        }
    }

    /// A replaced incarnation may still replay, so only calls that no earlier one made are checked.
    fn check_fencing(&self, report: &mut Report) {
        let mut fence_times = vec![NEVER; self.incarnations.len()];
        for position in (1..self.incarnations.len()).rev() {
            let (older, newer) = (&self.incarnations[position - 1], &self.incarnations[position]);
            fence_times[position - 1] = fence_times[position].min(newer.get_fence_time());
            if older.number == newer.number {
                let description = format!("{:?} has incarnation {} twice", self.name, older.number);
                report.add_violation(Check::Fencing, description);
            }
        }
        let mut first_new_index = 0;
        for (incarnation, fence_ns) in self.incarnations.iter().zip(fence_times) {
            for (index, invoke_ns, return_ns) in incarnation.iterate_calls() {
                // A repeated `finish` is acknowledged, whoever sends it.
                let is_new = index >= first_new_index && self.calls[&index].call != Call::Finish;
                if is_new && invoke_ns > fence_ns && return_ns != NEVER {
                    let description = format!(
                        "incarnation {} of {:?} completed call {index}, which it began after a \
                         later incarnation had opened",
                        incarnation.number, self.name
                    );
                    report.add_violation(Check::Fencing, description);
                }
            }
            first_new_index = first_new_index.max(incarnation.get_end_index(NEVER));
        }
    }
}

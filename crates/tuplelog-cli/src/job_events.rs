//! The history of a job, as `job events` and `run` show it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tuplelog_admin::status::format_variant;
use tuplelog_protocol::event::{InterruptionCause, JobEvent, JobEventKind, WorkerSite};
use tuplelog_protocol::job::JobState;

const FAILURE: &str = "failure";
const MOVE: &str = "move";
const RETIREMENT: &str = "retirement";
const RECOVERY: &str = "recovery";

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct EventRow {
    /// In UTC.
    time: String,
    event: String,
    process: Option<String>,
    host: Option<String>,
    /// For a recovery, that of the first interruption that it ends.
    cause: Option<String>,
    /// For a recovery, the time from that interruption, or from the silence before it.
    pub seconds_lost: Option<f64>,
}

impl EventRow {
    fn for_job(event: impl Into<String>) -> Self {
        Self { event: event.into(), ..Self::default() }
    }

    fn for_worker(event: &str, WorkerSite { process, host, .. }: &WorkerSite) -> Self {
        Self { process: Some(process.clone()), host: Some(host.clone()), ..Self::for_job(event) }
    }

    pub fn is_interruption(&self) -> bool {
        [FAILURE, MOVE, RETIREMENT].contains(&&*self.event)
    }
}

impl fmt::Display for EventRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { time, event, .. } = self;
        let [process, host, cause] =
            [&self.process, &self.host, &self.cause].map(|text| text.as_deref().unwrap_or("-"));
        write!(formatter, "{time} {event} of {process} on {host}: {cause}")
    }
}

/// Returns the kind of event and its cause.
fn describe_interruption(cause: &InterruptionCause) -> (&'static str, String) {
    match cause {
        InterruptionCause::Exit(cause) => (FAILURE, cause.to_string()),
        InterruptionCause::LeaseExpiry => {
            (FAILURE, "its machine was silent for the lease, or declared dead".into())
        }
        InterruptionCause::Promotion => {
            (FAILURE, "its machine was silent, and its standby took over".into())
        }
        InterruptionCause::Drain => (MOVE, "its agent was drained".into()),
        InterruptionCause::Evacuation => (MOVE, "the links of its machine were faulty".into()),
        InterruptionCause::Restart => (MOVE, "an operator restarted it".into()),
        InterruptionCause::UnavailablePart => {
            (MOVE, "no agent had a part of its newest checkpoint".into())
        }
    }
}

pub fn build_rows(events: &[(u64, JobEvent)]) -> Vec<EventRow> {
    // The start and the cause of the interruption of each process that has not recovered.
    let mut interruptions = BTreeMap::<&str, (Duration, String)>::new();
    let mut rows = Vec::new();
    for (_, JobEvent { time, kind }) in events {
        let row = match kind {
            JobEventKind::StateChanged(state) => {
                if !matches!(state, JobState::Running | JobState::Suspending) {
                    interruptions.clear();
                }
                EventRow::for_job(format_variant(state))
            }
            JobEventKind::Updated => EventRow::for_job("updated"),
            JobEventKind::DivergenceAccepted => EventRow::for_job("divergence accepted"),
            JobEventKind::Interrupted { worker, cause, silence } => {
                let (event, cause) = describe_interruption(cause);
                let start = (time.saturating_sub(*silence), cause.clone());
                interruptions.entry(&worker.process).or_insert(start);
                EventRow { cause: Some(cause), ..EventRow::for_worker(event, worker) }
            }
            JobEventKind::Stalled(worker, shortfall) => EventRow {
                cause: Some(shortfall.to_string()),
                ..EventRow::for_worker("stall", worker)
            },
            JobEventKind::Retired(worker) => EventRow {
                cause: Some("it failed repeatedly without progress; its job continues".into()),
                ..EventRow::for_worker(RETIREMENT, worker)
            },
            JobEventKind::Scaled { group, count } => {
                EventRow::for_job(format!("{group} scaled to {count}"))
            }
            JobEventKind::Recovered(worker) => {
                let (start, cause) = interruptions.remove(&*worker.process).unzip();
                let lost = start.map(|start| time.saturating_sub(start));
                let seconds_lost = lost.map(|lost| (lost.as_secs_f64() * 10.0).round() / 10.0);
                EventRow { cause, seconds_lost, ..EventRow::for_worker(RECOVERY, worker) }
            }
        };
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + *time).to_string();
        rows.push(EventRow { time, ..row });
    }
    rows
}

/// Returns `None` if no worker was interrupted.
pub fn summarize_rows(rows: &[EventRow]) -> Option<String> {
    let [failure_count, move_count, recovery_count] =
        [FAILURE, MOVE, RECOVERY].map(|event| rows.iter().filter(|row| row.event == event).count());
    let mut summary =
        format!("failures {failure_count}, moves {move_count}, recoveries {recovery_count}");
    if let Some(seconds) = rows.iter().filter_map(|row| row.seconds_lost).reduce(f64::max) {
        summary += &format!(", the slowest in {seconds} s");
    }
    (failure_count + move_count > 0).then_some(summary)
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::ids::AgentId;
    use tuplelog_protocol::job::ExitCause;

    use super::*;

    #[test]
    fn recovery_counts_from_the_silence_before_its_first_interruption_but_not_across_a_stop() {
        let worker =
            || WorkerSite { process: "worker-0".into(), agent: AgentId(1), host: "a".into() };
        let interrupt = |cause, seconds| JobEventKind::Interrupted {
            worker: worker(),
            cause,
            silence: Duration::from_secs(seconds),
        };
        let events = [
            (50, interrupt(InterruptionCause::Exit(ExitCause::Code(1)), 0)),
            (51, JobEventKind::StateChanged(JobState::Failed)),
            (100, interrupt(InterruptionCause::LeaseExpiry, 10)),
            (102, interrupt(InterruptionCause::Drain, 0)),
            (105, JobEventKind::Recovered(worker())),
        ];

        let rows = build_rows(
            &events
                .map(|(seconds, kind)| (0, JobEvent { time: Duration::from_secs(seconds), kind })),
        );

        assert_eq!((rows[4].seconds_lost, &rows[4].cause), (Some(15.0), &rows[2].cause));
        assert_eq!(
            summarize_rows(&rows).unwrap(),
            "failures 2, moves 1, recoveries 1, the slowest in 15 s"
        );
    }
}

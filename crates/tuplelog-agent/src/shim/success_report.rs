//! Reports exit code 0 for an agent that is dead, stopped or hung.
//!
//! Otherwise the lease would expire, and a successor would repeat the work. A failure needs that successor, and no
//! report. The exit is also in the record, and the control shard ignores the second report of an assignment.

use std::future::poll_fn;
use std::io::{self, PipeReader};
use std::os::fd::AsFd;
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::job::{ExitCause, ExitCredentials, ExitReport};
use tuplelog_protocol::timing::SUPERVISION;

use super::ShimSignal;
use super::events::{EventSource, wait_until_readable};
use super::renewals::create_driver;
use crate::directory::WorkerMetadata;
use crate::watchdog::{AgentState, Watchdog};

/// How long the shim waits for the control shard, which may never return.
const REPORT_TIMEOUT: Duration = Duration::from_mins(5);

/// Returns once the agent runs, the report has an answer, or the shim is asked to stop. An agent that is only
/// [`AgentState::Late`] mostly lacks a processor, so its shims open no connection.
pub(super) fn report_success(
    watchdog: &Watchdog,
    events: &mut EventSource,
    metadata: WorkerMetadata,
) {
    let (deadline, fifo) = (Instant::now() + REPORT_TIMEOUT, io::stdin());
    let mut completion = None;
    while Instant::now() < deadline && !events.has_stop_signal() {
        match watchdog.read_state() {
            AgentState::Running => return,
            AgentState::Overdue if completion.is_none() => {
                completion = start_report(metadata.clone()).ok();
            }
            AgentState::Late | AgentState::Overdue => {}
        }
        let descriptors = [fifo.as_fd(), completion.as_ref().map_or(fifo.as_fd(), AsFd::as_fd)];
        match wait_until_readable(descriptors, SUPERVISION.heartbeat_interval) {
            [true, _] if matches!(ShimSignal::receive(), ShimSignal::Stop(_)) => return,
            [false, true] if completion.is_some() => return,
            _ => {}
        }
    }
}

/// Returns a pipe that is closed after the report. It needs a thread, because the cluster file may be on a file
/// system that hangs.
fn start_report(metadata: WorkerMetadata) -> io::Result<PipeReader> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (reader, writer) = io::pipe()?;
    thread::Builder::new().spawn(move || {
        runtime.block_on(send_report(&metadata));
        drop(writer);
    })?;
    Ok(reader)
}

async fn send_report(metadata: &WorkerMetadata) -> Option<()> {
    let WorkerMetadata { process, epoch, placement_token, .. } = *metadata;
    let credentials =
        ExitCredentials { placement_token, agent_epoch: metadata.read_agent_epoch()? };
    let report =
        ExitReport { process, epoch, cause: ExitCause::Code(0), output_tail: String::new() };
    let mut driver = create_driver(&metadata.agent_file, metadata)?;
    let request = ControlRequest::ReportExit(report, credentials);
    driver.endpoint_mut().send(Instant::now(), ShardId::CONTROL, request.into());
    poll_fn(|context| {
        // One server that refuses the connection says nothing about the others.
        let _ = driver.poll(context);
        driver.endpoint_mut().poll_completion().map_or(Poll::Pending, |_| Poll::Ready(Some(())))
    })
    .await
}

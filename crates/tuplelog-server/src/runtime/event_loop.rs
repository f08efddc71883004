//! The event loop of a thread that serves client connections, runs an engine, or does both.
//!
//! A pass runs to completion: it reads the ready connections, lets the engine process requests,
//! peer messages and disk completions, and writes the messages and replies that result.

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use super::ServerError;
use super::busy_poll::BusyPoller;
use super::clients::Clients;
use super::disk::Task;
use super::engine_driver::EngineDriver;
use super::pacing::{Pacer, PacingConfig};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Progress {
    /// Every source of input will wake the task.
    Idle { has_worked: bool },
    /// Another pass is needed without any further input.
    Busy,
}

/// What precedes the next pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    /// The first input wakes the thread.
    Input,
    /// Inputs accumulate for this long without waking the thread.
    Sleep(Duration),
}

enum Step {
    Sleep(Duration),
    Write(Task),
}

pub(super) struct EventLoop {
    clients: Option<Clients>,
    engine: Option<EngineDriver>,
    pacer: Pacer,
    busy_poller: Option<BusyPoller>,
}

impl EventLoop {
    pub fn new(
        clients: Option<Clients>,
        engine: Option<EngineDriver>,
        pacing: PacingConfig,
        busy_poller: Option<BusyPoller>,
    ) -> Self {
        Self { clients, engine, pacer: Pacer::new(Instant::now(), pacing), busy_poller }
    }

    pub fn may_write_inline(&self) -> bool {
        self.engine.as_ref().is_some_and(|engine| engine.disk.may_write_inline())
    }

    fn is_writing_inline(&self) -> bool {
        self.engine.as_ref().is_some_and(|engine| engine.disk.is_writing_inline())
    }

    /// Runs until there is a log write that the calling thread has time for.
    pub async fn run_until_write(&mut self) -> Result<Task, ServerError> {
        loop {
            match poll_fn(|context| self.poll_step(context)).await? {
                Step::Sleep(duration) => sleep_and_poll_sockets(duration).await,
                Step::Write(task) => return Ok(task),
            }
        }
    }

    /// Runs on another thread until the write from [`Self::run_until_write`] has completed.
    pub async fn run_during_write(&mut self) -> Result<(), ServerError> {
        poll_fn(|context| {
            if self.is_writing_inline() && self.run_pass(context, true)? == Progress::Busy {
                context.waker().wake_by_ref();
            }
            if self.is_writing_inline() { Poll::Pending } else { Poll::Ready(Ok(())) }
        })
        .await
    }

    fn poll_step(&mut self, context: &mut Context<'_>) -> Poll<Result<Step, ServerError>> {
        let is_round_due = self.pacer.start_pass(Instant::now());
        let progress = self.run_pass(context, is_round_due)?;
        let now = Instant::now();
        if let Some(poller) = &mut self.busy_poller
            && progress != (Progress::Idle { has_worked: false })
        {
            poller.record_work(now);
        }
        let wait = match progress {
            Progress::Idle { .. } => self.pacer.get_wait(now),
            Progress::Busy => Wait::Sleep(Duration::ZERO),
        };
        match (self.engine.as_mut().and_then(|engine| engine.disk.start_write(wait)), wait) {
            (Some(task), _) => Poll::Ready(Ok(Step::Write(task))),
            (None, Wait::Sleep(duration)) => Poll::Ready(Ok(Step::Sleep(duration))),
            (None, Wait::Input) => match &mut self.busy_poller {
                Some(poller) if poller.is_polling(now) => {
                    // Any other thread that is runnable on this core goes first.
                    std::thread::yield_now();
                    poller.record_yield(now, now.elapsed());
                    Poll::Ready(Ok(Step::Sleep(Duration::ZERO)))
                }
                _ => Poll::Pending,
            },
        }
    }

    fn run_pass(
        &mut self,
        context: &mut Context<'_>,
        is_round_due: bool,
    ) -> Result<Progress, ServerError> {
        let mut progress = Progress::Idle { has_worked: false };
        if let Some(clients) = &mut self.clients {
            clients.read_requests(Instant::now(), &mut self.pacer);
        }
        if let Some(engine) = &mut self.engine {
            progress =
                engine.run_pass(context, is_round_due, &mut self.pacer, self.clients.as_mut())?;
        }
        if let Some(clients) = &mut self.clients {
            progress = progress.max(clients.send_replies(context));
        }
        Ok(progress)
    }
}

/// Blocks the reactor on purpose: while a thread waits in it, every packet wakes the thread.
async fn sleep_and_poll_sockets(duration: Duration) {
    std::thread::sleep(duration);
    tokio::task::yield_now().await;
}

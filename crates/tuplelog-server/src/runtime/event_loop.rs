//! The event loop of a thread that serves client connections, runs an engine, or does both.
//!
//! A pass runs to completion: it reads the ready connections, lets the engine process requests,
//! peer messages and disk completions, and writes the messages and replies that result.

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::task::unconstrained;

use super::busy_poll::BusyPoller;
use super::clients::Clients;
use super::engine_driver::EngineDriver;
use super::error::ServerError;
use super::pacing::{PacingConfig, Progress, RoundPacer, Wait};

pub(super) struct EventLoop {
    clients: Option<Clients>,
    engine: Option<EngineDriver>,
    pacer: RoundPacer,
    busy_poller: Option<BusyPoller>,
}

impl EventLoop {
    pub fn new(
        clients: Option<Clients>,
        engine: Option<EngineDriver>,
        pacing: PacingConfig,
        busy_poller: Option<BusyPoller>,
    ) -> Self {
        Self { clients, engine, pacer: RoundPacer::new(Instant::now(), pacing), busy_poller }
    }

    /// Runs until the engine fails.
    pub async fn run(mut self) -> Result<(), ServerError> {
        loop {
            // A pass bounds its own work. Tokio would refuse I/O after 128 operations in one poll.
            let duration = unconstrained(poll_fn(|context| self.poll_pass(context))).await?;
            // This blocks the reactor on purpose: while a thread waits in it, every packet wakes the thread.
            if !duration.is_zero() {
                let wakeup_at = Instant::now() + duration;
                std::thread::sleep(duration);
                self.pacer.record_wakeup(wakeup_at.elapsed());
            }
            // The reactor polls the sockets.
            tokio::task::yield_now().await;
        }
    }

    /// Runs a pass. If the next one is due without any input, returns the delay before it.
    fn poll_pass(&mut self, context: &mut Context<'_>) -> Poll<Result<Duration, ServerError>> {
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
        match wait {
            Wait::Sleep(duration) => Poll::Ready(Ok(duration)),
            Wait::Input => match &mut self.busy_poller {
                Some(poller) if poller.is_polling(now) => {
                    // Any other thread that is runnable on this core goes first.
                    std::thread::yield_now();
                    poller.record_yield(now, now.elapsed());
                    Poll::Ready(Ok(Duration::ZERO))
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

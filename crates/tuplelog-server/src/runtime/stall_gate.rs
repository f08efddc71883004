//! Makes a server silent while its data directory does not answer.
//!
//! Such a server cannot see that a successor has taken over the directory. It confirms and
//! acknowledges nothing, but while it answers probes its clients and peers stay connected to it. So
//! it blocks its event loops, like a paused process. An exit would let one stall of a shared file
//! system end every server.

use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;
use tokio::time::sleep;
use tuplelog_protocol::timing::POLLING;

use super::error::ServerError;

/// A check that lasts this many intervals is a stall. That is half of the time after which a
/// successor takes over. A pause of the whole process counts as one interval.
const STALL_INTERVAL_COUNT: u32 = 5;

/// See the [module documentation](self).
#[derive(Default)]
pub(super) struct StallGate {
    /// The intervals that have ended during the current check, if one runs.
    interval_count: Mutex<Option<u32>>,
    stall_started: Notify,
    check_ended: Condvar,
}

fn is_stalled(interval_count: &mut Option<u32>) -> bool {
    *interval_count >= Some(STALL_INTERVAL_COUNT)
}

impl StallGate {
    /// Calls `check_ownership` periodically, and returns its first error. It needs its own thread.
    pub async fn run_checks(
        &self,
        check_ownership: impl Fn() -> Result<(), ServerError>,
    ) -> Result<(), ServerError> {
        loop {
            sleep(POLLING.background_interval).await;
            *self.interval_count.lock() = Some(0);
            let result = check_ownership();
            if is_stalled(&mut self.interval_count.lock().take()) {
                self.check_ended.notify_all();
                tracing::info!("the data directory answers again");
            }
            result?;
        }
    }

    /// Measures the checks. It needs a thread that does not use the data directory, and never returns.
    pub async fn detect_stalls(&self) -> Result<(), ServerError> {
        loop {
            sleep(POLLING.background_interval).await;
            let mut interval_count = self.interval_count.lock();
            *interval_count = interval_count.map(|count| count + 1);
            if is_stalled(&mut interval_count) {
                drop(interval_count);
                self.stall_started.notify_waiters();
                tracing::warn!("the data directory does not answer; serving nothing until it does");
            }
        }
    }

    /// Blocks the thread that polls it during each stall. It never returns.
    pub async fn block_while_stalled(&self) {
        loop {
            let stall_started = self.stall_started.notified();
            self.check_ended.wait_while(&mut self.interval_count.lock(), is_stalled);
            stall_started.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;
    use crate::engine::EngineLayout;
    use crate::runtime::mailboxes::Mailboxes;
    use crate::runtime::thread_layout::ThreadLayout;
    use crate::runtime::threads::spawn_async_thread;

    #[test]
    fn event_loop_is_blocked_until_a_stalled_check_ends() {
        let one = 1.try_into().unwrap();
        let layout = EngineLayout {
            tuple_engine_count: one,
            chunk_engine_count: one,
            checkpoint_engine_count: None,
        };
        let (mailboxes, _inboxes) = Mailboxes::new(layout, ThreadLayout::new(one, layout));
        let gate = &mailboxes.stall_gate;
        let (release_sender, release) = mpsc::channel::<()>();
        let (tick_sender, ticks) = mpsc::channel();
        let is_blocked = thread::scope(|scope| {
            spawn_async_thread(scope, &mailboxes, "checks".into(), move || {
                gate.run_checks(move || {
                    let _ = release.recv();
                    Ok(())
                })
            });
            spawn_async_thread(scope, &mailboxes, "stalls".into(), || gate.detect_stalls());
            spawn_async_thread(scope, &mailboxes, "loop".into(), || async move {
                while tick_sender.send(()).is_ok() {
                    sleep(POLLING.background_interval / 10).await;
                }
                Ok(())
            });
            while !is_stalled(&mut gate.interval_count.lock()) {
                thread::sleep(POLLING.background_interval / 10);
            }
            let is_blocked =
                (0..500).any(|_| ticks.recv_timeout(POLLING.background_interval).is_err());
            drop(release_sender);
            ticks.recv().unwrap();
            mailboxes.stop(Ok(()));
            is_blocked
        });
        assert!(is_blocked);
    }
}

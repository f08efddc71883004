//! Receives large frames within the upload budget. Otherwise every connection would hold a whole
//! chunk in memory.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Sleep, sleep};
use tuplelog_protocol::limits::MAX_FRAME_BYTES;
use tuplelog_protocol::timing::CALLS;
use tuplelog_transport::{Connection, ConnectionError};

use super::intake::acquire_budget;

/// The bytes of large requests that start to arrive at a time. Other senders wait in TCP.
const PROMPT_BUDGET_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// The bytes of those that take longer than `CALLS.grant_timeout`. They leave the first budget, so that a few
/// slow senders delay no others.
const SLOW_BUDGET_BYTES: usize = 4 * MAX_FRAME_BYTES;

/// The budget of the connections of one channel.
#[derive(Clone)]
pub(super) struct UploadBudget {
    prompt: Arc<Semaphore>,
    slow: Arc<Semaphore>,
    /// A frame that lacks at most this needs no permit.
    exempt_bytes: usize,
}

impl UploadBudget {
    pub fn new(exempt_bytes: usize) -> Self {
        let [prompt, slow] =
            [PROMPT_BUDGET_BYTES, SLOW_BUDGET_BYTES].map(|length| Arc::new(Semaphore::new(length)));
        Self { prompt, slow, exempt_bytes }
    }

    /// Returns whether a frame that becomes slow may have to stay in the prompt budget.
    fn is_contended(&self) -> bool {
        self.slow.available_permits() < PROMPT_BUDGET_BYTES
    }
}

/// While the budget is contended, this limits the frames of one machine to about what it delivers within
/// `CALLS.grant_timeout`, and to one at least. Otherwise it limits nothing, because a frame is also slow if its
/// sender has paused or loses packets, while the link is idle.
#[derive(Default)]
pub(super) struct UploadWindow {
    /// Held by the one frame of the machine that waits for the budget, so that machines take turns.
    turn: Mutex<()>,
    usage: watch::Sender<WindowUsage>,
}

#[derive(Default)]
struct WindowUsage {
    used_bytes: usize,
    /// It grows by each frame that arrives in time, and a slow frame resets it.
    limit_bytes: usize,
}

/// The part of an [`UploadWindow`] that a frame occupies while it arrives.
pub(super) struct WindowPermit {
    window: Arc<UploadWindow>,
    length: usize,
    is_slow: bool,
}

impl WindowPermit {
    /// Waits until a frame of `length` fits both `window` and `budget`.
    async fn acquire(
        window: Arc<UploadWindow>,
        budget: UploadBudget,
        length: usize,
    ) -> (Self, OwnedSemaphorePermit) {
        let turn = window.turn.lock().await;
        // Each frame of the machine updates the usage once a second, which repeats this check.
        let has_capacity = |own: &WindowUsage| {
            own.used_bytes == 0
                || own.used_bytes + length <= own.limit_bytes
                || !budget.is_contended()
        };
        window.usage.subscribe().wait_for(has_capacity).await.expect("the window has the sender");
        let permit = acquire_budget(budget.prompt, length).await;
        window.usage.send_modify(|own| own.used_bytes += length);
        drop(turn);
        (Self { window, length, is_slow: false }, permit)
    }

    fn record_timeout(&mut self) {
        self.is_slow = true;
        self.window.usage.send_modify(|own| own.limit_bytes = 0);
    }

    fn record_arrival(self) {
        if !self.is_slow {
            self.window.usage.send_modify(|own| {
                own.limit_bytes = PROMPT_BUDGET_BYTES.min(own.limit_bytes + self.length)
            });
        }
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        self.window.usage.send_modify(|own| own.used_bytes -= self.length);
    }
}

/// The state of the next frame of a connection.
#[derive(Default)]
pub(super) enum Upload {
    #[default]
    Idle,
    Waiting(BoxFuture<'static, (WindowPermit, OwnedSemaphorePermit)>),
    Granted {
        window_permit: WindowPermit,
        permit: OwnedSemaphorePermit,
        timeout: Pin<Box<Sleep>>,
        /// What the frame lacked when `timeout` started.
        missing_bytes: usize,
    },
    /// The frame is nearly complete already, or its sender has paused or died.
    Unbudgeted,
}

impl Upload {
    /// Returns the next frame, and its permit, which must last until another budget covers it.
    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        connection: &mut Connection,
        budget: &UploadBudget,
        window: &Arc<UploadWindow>,
    ) -> Poll<Result<(Bytes, Option<OwnedSemaphorePermit>), ConnectionError>> {
        if let Self::Idle = self {
            let missing_bytes = ready!(connection.poll_missing_bytes(context))?;
            *self = match missing_bytes <= budget.exempt_bytes {
                true => Self::Unbudgeted,
                false => {
                    let (window, budget) = (Arc::clone(window), budget.clone());
                    Self::Waiting(WindowPermit::acquire(window, budget, missing_bytes).boxed())
                }
            };
        }
        if let Self::Waiting(permits) = self {
            let (window_permit, permit) = ready!(permits.poll_unpin(context));
            let timeout = Box::pin(sleep(CALLS.grant_timeout));
            *self = Self::Granted {
                missing_bytes: permit.num_permits(),
                window_permit,
                permit,
                timeout,
            };
        }
        let Poll::Ready(frame) = connection.poll_receive(context)? else {
            self.poll_timeout(context, connection, budget);
            return Poll::Pending;
        };
        Poll::Ready(Ok(match std::mem::take(self) {
            Self::Granted { window_permit, permit, .. } => {
                window_permit.record_arrival();
                (frame, Some(permit))
            }
            _ => (frame, None),
        }))
    }

    /// A frame keeps a permit for as long as its bytes arrive.
    fn poll_timeout(
        &mut self,
        context: &mut Context<'_>,
        connection: &Connection,
        budget: &UploadBudget,
    ) {
        while let Self::Granted { window_permit, permit, timeout, missing_bytes } = self
            && timeout.poll_unpin(context).is_ready()
        {
            let remaining_bytes = connection.get_missing_bytes().unwrap_or(0);
            if std::mem::replace(missing_bytes, remaining_bytes) == remaining_bytes {
                *self = Self::Unbudgeted;
                return;
            }
            *timeout = Box::pin(sleep(CALLS.grant_timeout));
            window_permit.record_timeout();
            if Arc::ptr_eq(permit.semaphore(), &budget.prompt)
                && let Ok(slow_permit) =
                    Arc::clone(&budget.slow).try_acquire_many_owned(permit.num_permits() as u32)
            {
                *permit = slow_permit;
            }
        }
    }
}

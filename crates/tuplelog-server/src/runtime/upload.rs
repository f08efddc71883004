//! Receives large frames within the upload budget. Otherwise every connection would hold a whole
//! chunk in memory.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Sleep;
use tuplelog_protocol::timing::CALLS;
use tuplelog_transport::{Connection, ConnectionError};

use super::intake::acquire_budget;

/// The state of the next frame of a bulk connection.
#[derive(Default)]
pub(super) enum Upload {
    #[default]
    Idle,
    Waiting(BoxFuture<'static, OwnedSemaphorePermit>),
    Granted {
        permit: OwnedSemaphorePermit,
        timeout: Pin<Box<Sleep>>,
    },
    /// The frame is complete already, or its permit has timed out.
    Unbudgeted,
}

impl Upload {
    /// Returns the next frame, and its permit, which must last until another budget covers it.
    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        connection: &mut Connection,
        budget: &Arc<Semaphore>,
    ) -> Poll<Result<(Bytes, Option<OwnedSemaphorePermit>), ConnectionError>> {
        if let Self::Idle = self {
            *self = match ready!(connection.poll_missing_bytes(context))? {
                0 => Self::Unbudgeted,
                missing_bytes => {
                    Self::Waiting(acquire_budget(Arc::clone(budget), missing_bytes).boxed())
                }
            };
        }
        if let Self::Waiting(permit) = self {
            let permit = ready!(permit.poll_unpin(context));
            *self = Self::Granted {
                permit,
                timeout: Box::pin(tokio::time::sleep(CALLS.grant_timeout)),
            };
        }
        if let Self::Granted { timeout, .. } = self
            && timeout.poll_unpin(context).is_ready()
        {
            *self = Self::Unbudgeted;
        }
        let frame = ready!(connection.poll_receive(context))?;
        Poll::Ready(Ok(match std::mem::take(self) {
            Self::Granted { permit, .. } => (frame, Some(permit)),
            _ => (frame, None),
        }))
    }
}

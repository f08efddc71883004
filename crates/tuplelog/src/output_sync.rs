//! Makes the file writes of the program durable, before a checkpoint or a `finish` counts (R32).
//!
//! Any descendant of a worker may have written to any file system, so this syncs them all.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::time::Instant;

use tuplelog_session::Session;

use crate::spawn_isolated_thread;

pub(crate) struct OutputSync {
    is_complete: Arc<AtomicBool>,
    /// Wakes the driver of the session.
    waker: Waker,
}

impl OutputSync {
    pub fn new(waker: Waker) -> Self {
        Self { is_complete: Arc::default(), waker }
    }

    /// Starts a sync on a thread of its own, which the drop of the handle does not wait for.
    pub fn start(&self, session: &mut Session) {
        let (is_complete, waker) = (self.is_complete.clone(), self.waker.clone());
        let sync = move || {
            tuplelog_transport::sync_machine();
            is_complete.store(true, Ordering::Release);
            waker.wake();
        };
        if let Err(cause) = spawn_isolated_thread(|builder| builder.spawn(sync)) {
            session
                .handle_output_sync(Instant::now(), Err(format!("cannot start a thread: {cause}")));
        }
    }

    /// Tells `session` if its sync has completed.
    pub fn deliver_completion(&self, session: &mut Session) {
        if self.is_complete.swap(false, Ordering::Acquire) {
            session.handle_output_sync(Instant::now(), Ok(()));
        }
    }
}

//! Starts the threads of a server, which all end when one fails.

use std::sync::Arc;
use std::thread::{self, Scope};

use super::error::ServerError;
use super::mailboxes::Mailboxes;

/// The weight of 9 ordinary threads.
const CONTROL_NICE: i32 = -10;

/// Lets the calling thread, which serves the control shard, go before the others of a saturated server. Every
/// recovery waits for several of its commits in series. Without the privilege nothing changes.
pub(super) fn raise_thread_priority() {
    // On Linux this sets the nice value of one thread.
    let _ = rustix::process::setpriority_process(None, CONTROL_NICE);
}

/// Starts a thread whose error or panic stops the server.
pub(super) fn spawn_thread<'scope>(
    scope: &'scope Scope<'scope, '_>,
    mailboxes: &Arc<Mailboxes>,
    name: String,
    work: impl FnOnce() -> Result<(), ServerError> + Send + 'scope,
) {
    let thread_mailboxes = Arc::clone(mailboxes);
    let spawned = thread::Builder::new().name(name.clone()).spawn_scoped(scope, move || {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        if let Err(error) = result.unwrap_or(Err(ServerError::Panic(name))) {
            thread_mailboxes.stop(Err(error));
        }
    });
    if let Err(cause) = spawned {
        mailboxes.stop(Err(ServerError::from_io("start a thread")(cause)));
    }
}

/// Starts a thread that runs one future, and its local tasks, until the server stops. The thread is
/// blocked while the data directory is stalled.
pub(super) fn spawn_async_thread<'scope, F: Future<Output = Result<(), ServerError>>>(
    scope: &'scope Scope<'scope, '_>,
    mailboxes: &Arc<Mailboxes>,
    name: String,
    create_future: impl FnOnce() -> F + Send + 'scope,
) {
    let thread_mailboxes = Arc::clone(mailboxes);
    spawn_thread(scope, mailboxes, name, move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build_local(tokio::runtime::LocalOptions::default())
            .map_err(ServerError::from_io("create an event loop"))?;
        runtime.block_on(async {
            tokio::select! {
                biased;
                () = thread_mailboxes.wait_until_stopped() => Ok(()),
                () = thread_mailboxes.stall_gate.block_while_stalled() => Ok(()),
                result = create_future() => result,
            }
        })
    });
}

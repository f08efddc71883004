//! Makes the file writes of the program durable, before a checkpoint or a `finish` counts (R32).
//!
//! Stream 0 of a gang also syncs the other machines, which may have no stream.

use std::sync::{Arc, mpsc};
use std::task::Waker;
use std::time::Instant;

use tuplelog_session::{Session, SessionOptions};
use tuplelog_transport::{OutputMonitor, OutputScope};

use crate::shim_connection::sync_gang;
use crate::spawn_isolated_thread;

pub(crate) struct OutputSync {
    sender: mpsc::Sender<Result<(), String>>,
    results: mpsc::Receiver<Result<(), String>>,
    /// Wakes the driver of the session.
    waker: Waker,
    /// Present if the session syncs its output.
    pub monitor: Option<Arc<OutputMonitor>>,
}

impl OutputSync {
    pub fn new(waker: Waker, options: &SessionOptions) -> Self {
        let (sender, results) = mpsc::channel();
        let scope = match options.output_directories.as_slice() {
            [] => OutputScope::Machine,
            directories => OutputScope::Directories(directories.to_vec()),
        };
        let open_monitor = || Arc::new(OutputMonitor::open(scope, "/proc/self/cwd".as_ref()));
        Self { sender, results, waker, monitor: options.syncs_output.then(open_monitor) }
    }

    /// Starts a sync on a thread of its own, which the drop of the handle does not wait for.
    pub fn start(&self, session: &mut Session) {
        let (sender, waker) = (self.sender.clone(), self.waker.clone());
        let syncs_gang = session.options().syncs_gang;
        let has_directories = !session.options().output_directories.is_empty();
        let monitor = self.monitor.clone().expect("the session syncs its output");
        let sync = move || {
            let sync_scope = || monitor.sync_scope().map_err(|cause| cause.to_string());
            let result = monitor
                .sync_network_outputs(&monitor.list_network_outputs())
                .map_err(|cause| cause.to_string());
            let _ = sender.send(result.and_then(|()| match (syncs_gang, has_directories) {
                (false, _) => sync_scope(),
                (true, false) => sync_gang(),
                (true, true) => sync_gang().and_then(|()| sync_scope()),
            }));
            waker.wake();
        };
        if let Err(cause) = spawn_isolated_thread(|builder| builder.spawn(sync)) {
            session
                .handle_output_sync(Instant::now(), Err(format!("cannot start a thread: {cause}")));
        }
    }

    /// Tells `session` if its sync has completed.
    pub fn deliver_completion(&self, session: &mut Session) {
        if let Ok(result) = self.results.try_recv() {
            session.handle_output_sync(Instant::now(), result);
        }
    }
}

//! The thread that syncs the machine for the checkpoints of its workers, and detects their write errors (R32).
//!
//! Nothing joins it, because a sync may hang.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Weak, mpsc};

use tuplelog_transport::{OutputMonitor, OutputScope, WriteErrorCount};

use super::SharedStore;
use crate::checkpoint_store::WorkerId;

pub(super) enum SyncRequest {
    /// A worker has connected, as it does at its open.
    AddWorker {
        worker: WorkerId,
        pid: i32,
        baseline: WriteErrorCount,
    },
    RemoveWorker(WorkerId, SharedStore),
    Sync(SharedStore),
}

#[derive(Default)]
struct WorkerMonitors {
    monitors: BTreeMap<WorkerId, Arc<OutputMonitor>>,
    /// No two are equivalent, so thousands of workers need one descriptor.
    distinct_monitors: Vec<Weak<OutputMonitor>>,
    /// The disconnected workers whose last checkpoint may wait for a sync.
    ended_workers: BTreeSet<WorkerId>,
}

impl WorkerMonitors {
    fn add_worker(&mut self, worker: WorkerId, pid: i32, baseline: WriteErrorCount) {
        let directory = PathBuf::from(format!("/proc/{pid}/cwd"));
        let monitor = OutputMonitor::open_with_baseline(OutputScope::Machine, &directory, baseline);
        self.distinct_monitors.retain(|other| other.strong_count() > 0);
        let mut others = self.distinct_monitors.iter().filter_map(Weak::upgrade);
        let monitor = others.find(|other| other.is_equivalent(&monitor)).unwrap_or_else(|| {
            let monitor = Arc::new(monitor);
            self.distinct_monitors.push(Arc::downgrade(&monitor));
            monitor
        });
        self.monitors.insert(worker, monitor);
    }

    fn remove_ended_workers(&mut self, store: &SharedStore) {
        let unsynced_workers = store.update(|store, _| store.list_unsynced_workers());
        for worker in self.ended_workers.extract_if(.., |own| !unsynced_workers.contains(own)) {
            self.monitors.remove(&worker);
        }
    }

    fn sync_output(&self, store: &SharedStore) {
        let monitors = Vec::from_iter(self.distinct_monitors.iter().filter_map(Weak::upgrade));
        OutputMonitor::sync_in_background(&Vec::from_iter(monitors.iter().map(Arc::as_ref)));
        let failed_monitors =
            Vec::from_iter(monitors.iter().filter(|own| own.check_recorded_errors().is_err()));
        // Each checkpoint of this sync arrived before its request, and so did the `AddWorker` of its worker.
        let has_failed = |worker| {
            let monitor = self.monitors.get(&worker);
            monitor.is_none_or(|own| failed_monitors.iter().any(|other| Arc::ptr_eq(own, other)))
        };
        store.update(|store, now| store.handle_checked_output_sync(now, has_failed));
    }
}

pub(super) fn start_sync_thread() -> std::io::Result<mpsc::Sender<SyncRequest>> {
    let (sender, requests) = mpsc::channel();
    std::thread::Builder::new().name("output-sync".into()).spawn(move || {
        let mut monitors = WorkerMonitors::default();
        for request in requests {
            match request {
                SyncRequest::AddWorker { worker, pid, baseline } => {
                    monitors.add_worker(worker, pid, baseline);
                }
                SyncRequest::RemoveWorker(worker, store) => {
                    monitors.ended_workers.insert(worker);
                    monitors.remove_ended_workers(&store);
                }
                SyncRequest::Sync(store) => {
                    monitors.sync_output(&store);
                    monitors.remove_ended_workers(&store);
                }
            }
        }
    })?;
    Ok(sender)
}

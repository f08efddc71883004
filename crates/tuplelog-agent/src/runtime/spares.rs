//! Starts the shims of spares, and hands them over to the tasks of workers.

use std::collections::HashMap;
use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, spawn_blocking};
use tuplelog_protocol::job::ExitCause;

use crate::core::{SpareId, StopSignal, WorkerExit};
use crate::directory::{DataDirectory, WorkerMetadata};
use crate::shim::{ShimHandle, ShimSignal, spawn_shim};
use crate::watchdog::Watchdog;

/// A running spare.
pub(super) struct Spare {
    metadata: WorkerMetadata,
    shim: ShimHandle,
}

#[derive(Default)]
pub(super) struct SpareTasks {
    /// A task hands its spare to the sender that it receives, and kills it if it receives none.
    requests: HashMap<SpareId, oneshot::Sender<oneshot::Sender<Spare>>>,
    /// Each returns `None` if it has handed its spare over.
    tasks: JoinSet<Option<(SpareId, WorkerExit)>>,
}

impl SpareTasks {
    pub fn start_spare(
        &mut self,
        id: SpareId,
        directory: Arc<DataDirectory>,
        watchdog: Arc<Watchdog>,
        metadata: WorkerMetadata,
    ) {
        let (request_sender, request) = oneshot::channel::<oneshot::Sender<Spare>>();
        self.requests.insert(id, request_sender);
        self.tasks.spawn(async move {
            let spare = match start_shim(directory.clone(), watchdog, metadata.clone()).await {
                Ok(shim) => Spare { metadata, shim },
                Err(message) => {
                    directory.remove_spare_files(&metadata);
                    return Some((id, ExitCause::MachineFault(message).into()));
                }
            };
            let (_signal_sender, signals) = mpsc::unbounded_channel();
            let receiver = tokio::select! {
                biased;
                () = spare.shim.wait_for_shim(signals) => None,
                receiver = request => receiver.ok(),
            };
            let spare = match receiver {
                Some(receiver) => receiver.send(spare).err()?,
                None => spare,
            };
            Some((id, spare.kill(&directory).await))
        });
    }

    pub fn kill_spare(&mut self, id: SpareId) {
        self.requests.remove(&id);
    }

    /// Waits until they have exited.
    pub async fn kill_all_spares(&mut self) {
        self.requests.clear();
        while self.wait_for_exit().await.is_some() {}
    }

    /// Returns the receiver of the spare `id`. It is closed if that has ended.
    pub fn take_spare(&mut self, id: SpareId) -> oneshot::Receiver<Spare> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.requests.remove(&id).map(|request| request.send(sender));
        receiver
    }

    /// Waits for the next exit. Returns `None` if no spare is left.
    pub async fn wait_for_exit(&mut self) -> Option<(SpareId, WorkerExit)> {
        loop {
            if let Some((id, exit)) =
                self.tasks.join_next().await?.expect("the task of a spare does not panic")
            {
                self.requests.remove(&id);
                return Some((id, exit));
            }
        }
    }
}

impl Spare {
    async fn kill(self, directory: &DataDirectory) -> WorkerExit {
        let (sender, signals) = mpsc::unbounded_channel();
        let _ = sender.send(ShimSignal::Stop(StopSignal::Kill));
        self.shim.wait_for_shim(signals).await;
        directory.remove_spare_files(&self.metadata);
        spawn_blocking(move || self.shim.collect_exit())
            .await
            .expect("`collect_exit` does not panic")
    }
}

/// `exec` can be slow on a shared file system, and must not delay the lease renewals.
async fn start_shim(
    directory: Arc<DataDirectory>,
    watchdog: Arc<Watchdog>,
    metadata: WorkerMetadata,
) -> Result<ShimHandle, String> {
    spawn_blocking(move || spawn_shim(&directory, &metadata, &watchdog, None))
        .await
        .expect("`spawn_shim` does not panic")
}

/// Makes `spare` the worker of `metadata`, or starts a new shim for that. Returns what has been recorded.
pub(super) async fn start_worker(
    directory: Arc<DataDirectory>,
    watchdog: Arc<Watchdog>,
    metadata: WorkerMetadata,
    spare: Option<oneshot::Receiver<Spare>>,
) -> Result<(ShimHandle, WorkerMetadata), String> {
    if let Some(receiver) = spare
        && let Ok(spare) = receiver.await
    {
        let assigned = WorkerMetadata { launch: spare.metadata.launch.clone(), ..metadata.clone() };
        let own_directory = directory.clone();
        let assign_spare = move || {
            (spare.shim.assign_spare(&own_directory, &spare.metadata, &assigned), spare, assigned)
        };
        match spawn_blocking(assign_spare).await.expect("`assign_spare` does not panic") {
            (Ok(()), spare, assigned) => return Ok((spare.shim, assigned)),
            (Err(error), spare, _) => {
                tracing::warn!(%error, "cannot use a spare");
                spare.kill(&directory).await;
            }
        }
    }
    Ok((start_shim(directory, watchdog, metadata.clone()).await?, metadata))
}

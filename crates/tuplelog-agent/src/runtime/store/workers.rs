//! The connections of local workers.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tuplelog_protocol::peer::{AgentMessage, CheckpointCopy, WorkerMessage};
use tuplelog_transport::{LocalListener, LocalSocket, SealedMemory};

use super::SharedStore;
use crate::checkpoint_store::WorkerId;

/// The pause after a failed accept, which mostly means that no descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);

type Reply = (AgentMessage, Option<SealedMemory>);

#[derive(Clone, Default)]
pub(super) struct Workers(Arc<Mutex<BTreeMap<WorkerId, UnboundedSender<Reply>>>>);

impl Workers {
    pub fn send(&self, worker: WorkerId, message: AgentMessage, data: Option<SealedMemory>) {
        if let Some(sender) = self.0.lock().get(&worker) {
            let _ = sender.send((message, data));
        }
    }

    pub async fn accept_workers(self, listener: LocalListener, store: SharedStore) {
        for worker in (1..).map(WorkerId) {
            let socket = match listener.accept().await {
                Ok(socket) => socket,
                Err(cause) => {
                    tracing::warn!(%cause, "cannot accept a worker; check `ulimit -n`");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let (sender, replies) = unbounded_channel();
            self.0.lock().insert(worker, sender);
            let (workers, store) = (self.clone(), store.clone());
            tokio::spawn(async move {
                let _ = serve_worker(worker, socket, replies, store).await;
                workers.0.lock().remove(&worker);
            });
        }
    }
}

async fn serve_worker(
    worker: WorkerId,
    socket: LocalSocket,
    mut replies: UnboundedReceiver<Reply>,
    store: SharedStore,
) -> io::Result<()> {
    loop {
        tokio::select! {
            Some((message, data)) = replies.recv() => socket.send(&message, data.as_ref()).await?,
            received = socket.receive() => match received? {
                (WorkerMessage::Save(header), data) => {
                    let copy = CheckpointCopy { header, data: data.ok_or(io::ErrorKind::InvalidData)? };
                    store.update(|store, now| store.save_copy(now, worker, copy));
                }
                (WorkerMessage::Finish(process, incarnation), _) => {
                    store.update(|store, now| store.relay_finish(now, worker, process, incarnation));
                }
                (WorkerMessage::Restore(query), _) => {
                    store.update(|store, now| store.start_search(now, worker, query));
                }
            },
        }
    }
}

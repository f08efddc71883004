//! The connections of local workers.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tuplelog_protocol::peer::{AgentMessage, CheckpointCopy, WorkerMessage};
use tuplelog_protocol::timing::POLLING;
use tuplelog_transport::{LocalListener, LocalSocket, SharedBytes, count_write_errors};

use super::SharedStore;
use super::sync_thread::SyncRequest;
use crate::checkpoint_store::WorkerId;
use crate::directory::DataDirectory;
use crate::watchdog::Watchdog;

type Reply = (AgentMessage, Option<SharedBytes>);

/// The socket in the data directory, which is bound again when it has been deleted.
pub(super) struct WorkerListener {
    socket: LocalListener,
    directory: Arc<DataDirectory>,
    syncs: mpsc::Sender<SyncRequest>,
}

impl WorkerListener {
    pub fn bind(
        directory: Arc<DataDirectory>,
        syncs: mpsc::Sender<SyncRequest>,
    ) -> io::Result<Self> {
        Ok(Self { socket: LocalListener::bind(&directory.get_socket_path())?, directory, syncs })
    }

    async fn accept(&mut self) -> io::Result<LocalSocket> {
        loop {
            tokio::select! {
                biased;
                socket = self.socket.accept() => return socket,
                () = self.directory.socket_removal.notified() => {}
            }
            let path = self.directory.get_socket_path();
            if !path.exists() {
                self.socket = LocalListener::bind(&path)?;
            }
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Workers(Arc<Mutex<BTreeMap<WorkerId, UnboundedSender<Reply>>>>);

impl Workers {
    pub fn send(&self, worker: WorkerId, message: AgentMessage, data: Option<SharedBytes>) {
        if let Some(sender) = self.0.lock().get(&worker) {
            let _ = sender.send((message, data));
        }
    }

    pub async fn accept_workers(
        self,
        mut listener: WorkerListener,
        store: SharedStore,
        watchdog: Arc<Watchdog>,
    ) {
        for worker in (1..).map(WorkerId) {
            let socket = match listener.accept().await {
                Ok(socket) => socket,
                Err(cause) => {
                    store.report_problem(format!(
                        "cannot accept a worker: {cause}; check `ulimit -n`"
                    ));
                    tokio::time::sleep(POLLING.max_backoff).await;
                    continue;
                }
            };
            let (pid, baseline) = (socket.read_peer_pid().unwrap_or(0), count_write_errors());
            let syncs = listener.syncs.clone();
            let _ = syncs.send(SyncRequest::AddWorker { worker, pid, baseline });
            let (sender, replies) = unbounded_channel();
            self.0.lock().insert(worker, sender);
            let (workers, store, watchdog) = (self.clone(), store.clone(), watchdog.clone());
            tokio::spawn(async move {
                let _ = serve_worker(worker, socket, replies, &store, &watchdog).await;
                workers.0.lock().remove(&worker);
                store.update(|store, now| store.handle_disconnect(now, worker));
                let _ = syncs.send(SyncRequest::RemoveWorker(worker, store));
            });
        }
    }
}

async fn serve_worker(
    worker: WorkerId,
    socket: LocalSocket,
    mut replies: UnboundedReceiver<Reply>,
    store: &SharedStore,
    watchdog: &Watchdog,
) -> io::Result<()> {
    // The buffer that the worker is copying, which must not be reused meanwhile (R28).
    let mut _restored = None;
    loop {
        let (message, descriptor) = tokio::select! {
            received = socket.receive() => received?,
            Some((message, data)) = replies.recv() => {
                socket.send(&message, data.as_ref().map(AsFd::as_fd)).await?;
                _restored = data.or(_restored);
                continue;
            }
        };
        match message {
            WorkerMessage::Save { header, deadline, output } => {
                let previous = store.update(|store, _| store.get_data(header.label.process));
                // The kernel drops a descriptor for which the receiver has no capacity.
                let data = descriptor.ok_or(Errno::MFILE.into()).and_then(|descriptor| {
                    SharedBytes::map_descriptor(
                        descriptor,
                        header.length as usize,
                        previous.as_ref(),
                    )
                });
                match data {
                    Ok(data) => store.update(|store, now| {
                        store.save_copy(
                            now,
                            worker,
                            CheckpointCopy { header, data },
                            deadline,
                            output,
                        );
                    }),
                    Err(cause) => {
                        store.report_problem(format!(
                            "cannot map the checkpoint of a worker: {cause}"
                        ));
                        socket.send(&AgentMessage::Refused, None).await?;
                    }
                }
            }
            WorkerMessage::SharingFailed(errno) => store.report_problem(format!(
                "a worker cannot create shared memory: {}; check its `ulimit -f` and `ulimit -n`",
                io::Error::from_raw_os_error(errno)
            )),
            WorkerMessage::Restore(query) => {
                store.update(|store, now| store.start_search(now, worker, query));
            }
            WorkerMessage::GetWatchdog => socket.send(&(), Some(watchdog.as_fd())).await?,
            WorkerMessage::Copied => _restored = None,
            WorkerMessage::Discard(process, id) => {
                store.update(|store, _| store.discard_copy(process, id));
            }
        }
    }
}

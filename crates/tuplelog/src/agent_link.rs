//! Carries the requests of a session to the agent of its machine, in a task of its own.
//!
//! A large checkpoint is hashed on another thread, so that it does not delay the program. If the
//! program passed memory of its own, that thread also copies it into a shared buffer, and frees it.

use std::io;
use std::os::fd::AsFd;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;
use tuplelog_protocol::peer::{
    AgentMessage, CheckpointCopy, CheckpointLabel, CopyHeader, OutputState, WorkerMessage,
};
use tuplelog_session::{AgentEvent, AgentRequest, Session};
use tuplelog_transport::{LocalSocket, OutputMonitor, SharedBytes, read_thread_cpu_time};

use crate::agent_directory::check_agent_user;
use crate::checkpoint_buffer::CheckpointPool;
use crate::host_program::spawn_work;

/// Hashing or copying this much takes about as long as starting a thread. All workers of a machine
/// checkpoint at once, so each thread that is avoided also saves a process id.
const MAX_INLINE_BYTES: usize = 2 << 20;

/// An event, and the memory of the program that it replaces.
type Delivery = (AgentEvent, Option<Bytes>);

pub(crate) struct AgentLink {
    requests: UnboundedSender<AgentRequest>,
    events: UnboundedReceiver<Delivery>,
    task: JoinHandle<()>,
    pool: CheckpointPool,
    /// Whether `pool` is enabled.
    is_sharing: bool,
    /// Whether a spare buffer has been requested since the last checkpoint took its own.
    has_requested_spare: bool,
}

impl AgentLink {
    /// Must be called within a tokio runtime. With a `monitor` it connects at once, because the agent
    /// detects only the write errors that follow. Otherwise, and after a failure, it connects at a request.
    pub fn start(
        socket_path: PathBuf,
        pool: CheckpointPool,
        monitor: Option<Arc<OutputMonitor>>,
    ) -> Self {
        let (requests, mut request_receiver) = unbounded_channel();
        let (sender, events) = unbounded_channel();
        let task_pool = pool.clone();
        let task = tokio::spawn(async move {
            let mut early_socket =
                monitor.as_ref().and_then(|_| connect_to_agent(&socket_path).ok());
            while let Some(first) = receive_request(&mut request_receiver, &mut early_socket).await
            {
                let result = async {
                    let socket =
                        early_socket.take().map_or_else(|| connect_to_agent(&socket_path), Ok)?;
                    let connection = AgentConnection {
                        socket,
                        pool: &task_pool,
                        events: &sender,
                        monitor: monitor.as_ref(),
                        pending_save: None,
                        save_cpu_time: Duration::ZERO,
                    };
                    run_connection(connection, first, &mut request_receiver).await
                };
                if let Err(cause) = result.await {
                    tracing::debug!(%cause, "the connection to the agent failed");
                }
                let _ = sender.send((AgentEvent::Disconnected, None));
            }
        });
        Self { requests, events, task, pool, is_sharing: false, has_requested_spare: false }
    }

    /// Gives the session the events that have arrived. A later one wakes `waker`.
    pub fn deliver_events(&mut self, session: &mut Session, waker: &Waker) {
        while let Poll::Ready(Some((event, replaced))) =
            self.events.poll_recv(&mut Context::from_waker(waker))
        {
            self.has_requested_spare &= !matches!(event, AgentEvent::Saved(_));
            session.handle_agent_event(Instant::now(), event);
            if let Some(replaced) = replaced.filter(|data| data.len() > MAX_INLINE_BYTES) {
                let _ = spawn_work(|| drop(replaced));
            }
        }
    }

    pub fn send_requests(&mut self, session: &mut Session) {
        if self.is_sharing != session.is_sharing_checkpoints() {
            self.is_sharing = !self.is_sharing;
            self.pool.set_enabled(self.is_sharing);
        }
        if !self.has_requested_spare
            && let Some(length) = session.get_spare_buffer_length()
            && length > MAX_INLINE_BYTES as u64
        {
            self.has_requested_spare = true;
            let pool = self.pool.clone();
            // After a failure, the checkpoint itself allocates, and reports the cause.
            let _ = spawn_work(move || pool.allocate_spare(length as usize));
        }
        while let Some(request) = session.poll_agent_request() {
            let _ = self.requests.send(request);
        }
    }
}

impl Drop for AgentLink {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn connect_to_agent(socket_path: &Path) -> io::Result<LocalSocket> {
    let socket = LocalSocket::connect(socket_path)?;
    check_agent_user(socket.read_peer_user_id()?)?;
    Ok(socket)
}

/// Waits for a request, and drops `idle_socket` if the agent closes it meanwhile.
async fn receive_request(
    requests: &mut UnboundedReceiver<AgentRequest>,
    idle_socket: &mut Option<LocalSocket>,
) -> Option<AgentRequest> {
    if let Some(socket) = idle_socket {
        tokio::select! {
            biased;
            // An agent sends nothing before the first request.
            _ = socket.receive::<AgentMessage>() => *idle_socket = None,
            request = requests.recv() => return request,
        }
    }
    requests.recv().await
}

async fn run_connection(
    mut connection: AgentConnection<'_>,
    first_request: AgentRequest,
    requests: &mut UnboundedReceiver<AgentRequest>,
) -> io::Result<()> {
    connection.send_request(first_request).await?;
    loop {
        tokio::select! {
            received = connection.socket.receive() => connection.handle_message(received?).await?,
            Some(request) = requests.recv() => connection.send_request(request).await?,
        }
    }
}

struct AgentConnection<'a> {
    socket: LocalSocket,
    pool: &'a CheckpointPool,
    events: &'a UnboundedSender<Delivery>,
    monitor: Option<&'a Arc<OutputMonitor>>,
    /// The checkpoint that the agent has yet to answer, and the memory that it was copied from.
    pending_save: Option<(CheckpointCopy, Option<Bytes>)>,
    /// What it took to hash and copy the last checkpoint.
    save_cpu_time: Duration,
}

impl AgentConnection<'_> {
    async fn send_request(&mut self, request: AgentRequest) -> io::Result<()> {
        let message = match request {
            AgentRequest::Save { label, data, deadline, output } => {
                return self.send_checkpoint(label, data, deadline, output).await;
            }
            AgentRequest::Restore(query) => WorkerMessage::Restore(query),
            AgentRequest::Discard(process, id) => WorkerMessage::Discard(process, id),
        };
        self.socket.send(&message, None).await
    }

    async fn send_checkpoint(
        &mut self,
        label: CheckpointLabel,
        original: Bytes,
        deadline: Duration,
        output: OutputState,
    ) -> io::Result<()> {
        // The agent knows no error from before this connection. After a refusal, the session syncs by itself.
        if output == OutputState::Unsynced
            && let Some(monitor) = self.monitor
            && check_output(monitor).await.is_err()
        {
            let _ = self.events.send((AgentEvent::Refused, None));
            return Ok(());
        }
        let (pool, data) = (self.pool.clone(), original.clone());
        let share_data = move || {
            let start_time = read_thread_cpu_time();
            let (shared, header) = (pool.share_bytes(&data)?, CopyHeader::compute(label, &data));
            Ok((shared, header, read_thread_cpu_time() - start_time))
        };
        match process_bytes(original.len(), share_data).await {
            Ok((shared, header, cpu_time)) => {
                self.socket
                    .send(&WorkerMessage::Save { header, deadline, output }, Some(shared.as_fd()))
                    .await?;
                let copy = CheckpointCopy { header, data: Bytes::from(shared) };
                let replaced = (original.as_ptr() != copy.data.as_ptr()).then_some(original);
                (self.pending_save, self.save_cpu_time) = (Some((copy, replaced)), cpu_time);
                Ok(())
            }
            Err(cause) => {
                let _ = self.events.send((AgentEvent::Refused, None));
                let errno = cause.raw_os_error().unwrap_or(libc::ENOMEM);
                self.socket.send(&WorkerMessage::SharingFailed(errno), None).await
            }
        }
    }

    async fn handle_message(
        &mut self,
        (message, descriptor): (AgentMessage, Option<OwnedFd>),
    ) -> io::Result<()> {
        let mut replaced = None;
        let event = match message {
            AgentMessage::Saved | AgentMessage::Refused => {
                let copy;
                (copy, replaced) = self.pending_save.take().ok_or(io::ErrorKind::InvalidData)?;
                if message == AgentMessage::Saved {
                    AgentEvent::Saved(copy)
                } else {
                    AgentEvent::Refused
                }
            }
            AgentMessage::Held { id, mut cost } => {
                cost.cpu_time += self.save_cpu_time;
                AgentEvent::Held { id, cost }
            }
            AgentMessage::Released(id) => AgentEvent::Released(id),
            AgentMessage::CopyLost(id) => AgentEvent::CopyLost(id),
            AgentMessage::HolderLost => AgentEvent::HolderLost,
            AgentMessage::StopSharing => AgentEvent::StopSharing,
            AgentMessage::ResumeSharing => AgentEvent::ResumeSharing,
            AgentMessage::Searching => AgentEvent::Searching,
            AgentMessage::Restored(None) => AgentEvent::Restored(None),
            AgentMessage::Restored(Some(header)) => {
                let (descriptor, length) =
                    (descriptor.ok_or(io::ErrorKind::InvalidData)?, header.length as usize);
                // An earlier incarnation may still write the buffer, so only a copy can be verified (R28).
                let copy_data = move || {
                    Ok(Bytes::copy_from_slice(
                        SharedBytes::map_descriptor(descriptor, length, None)?.as_ref(),
                    ))
                };
                let data = process_bytes(length, copy_data).await?;
                self.socket.send(&WorkerMessage::Copied, None).await?;
                AgentEvent::Restored(Some(CheckpointCopy { header, data }))
            }
        };
        let _ = self.events.send((event, replaced));
        Ok(())
    }
}

/// Fails after a write error that the agent would not find.
async fn check_output(monitor: &Arc<OutputMonitor>) -> io::Result<()> {
    monitor.check_recorded_errors()?;
    let outputs = monitor.list_network_outputs();
    if outputs.is_empty() && !monitor.may_have_network_error() {
        return Ok(());
    }
    let monitor = monitor.clone();
    spawn_work(move || monitor.sync_network_outputs(&outputs))?.await
}

/// Runs `work`, which reads `length` bytes, on another thread if that takes long.
async fn process_bytes<T: Send + 'static>(
    length: usize,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    if length <= MAX_INLINE_BYTES { work() } else { spawn_work(work)?.await }
}

//! Carries the requests of a session to the agent of its machine, in a task of its own.
//!
//! A checkpoint is hashed, copied into shared memory and freed on blocking threads, so none of that
//! delays the program.

use std::io;
use std::path::{Path, PathBuf};
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinHandle, spawn_blocking};
use tuplelog_protocol::peer::{AgentMessage, CheckpointCopy, CopyHeader, WorkerMessage};
use tuplelog_session::{AgentEvent, AgentRequest, Session};
use tuplelog_transport::{Driver, LocalSocket, SealedMemory};

/// An event, and the buffer of the program that it replaces.
type Delivery = (AgentEvent, Option<Bytes>);

pub(crate) struct AgentLink {
    requests: UnboundedSender<AgentRequest>,
    events: UnboundedReceiver<Delivery>,
    task: JoinHandle<()>,
}

impl AgentLink {
    /// Must be called within a tokio runtime. It connects at the first request.
    pub fn start(socket_path: PathBuf) -> Self {
        let (requests, mut request_receiver) = unbounded_channel();
        let (sender, events) = unbounded_channel();
        let task = tokio::spawn(async move {
            while let Some(first) = request_receiver.recv().await {
                let result = run_connection(&socket_path, first, &mut request_receiver, &sender);
                if let Err(cause) = result.await {
                    tracing::debug!(%cause, "the connection to the agent failed");
                }
                let _ = sender.send((AgentEvent::Disconnected, None));
            }
        });
        Self { requests, events, task }
    }

    /// Gives the session the events that have arrived. A later one wakes `driver`.
    pub fn deliver_events(&mut self, driver: &mut Driver<Session>) {
        while let Poll::Ready(Some((event, replaced))) =
            self.events.poll_recv(&mut Context::from_waker(driver.waker()))
        {
            driver.endpoint_mut().handle_agent_event(Instant::now(), event);
            if let Some(replaced) = replaced {
                spawn_blocking(|| drop(replaced));
            }
        }
    }

    pub fn send_requests(&self, session: &mut Session) {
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

async fn run_connection(
    socket_path: &Path,
    first_request: AgentRequest,
    requests: &mut UnboundedReceiver<AgentRequest>,
    events: &UnboundedSender<Delivery>,
) -> io::Result<()> {
    let socket_path = socket_path.to_owned();
    let socket = spawn_blocking(move || LocalSocket::connect(&socket_path)).await??;
    let mut pending_save = send_request(&socket, first_request, events).await?;
    loop {
        let (message, memory) = tokio::select! {
            received = socket.receive() => received?,
            Some(request) = requests.recv() => {
                pending_save = send_request(&socket, request, events).await?;
                continue;
            }
        };
        let _ = events.send(match message {
            AgentMessage::Saved => {
                let delivery = pending_save.take().ok_or(io::ErrorKind::InvalidData)?;
                let AgentEvent::Saved(copy) = &delivery.0 else { unreachable!() };
                let id = copy.header.label.id;
                let _ = events.send(delivery);
                (AgentEvent::Released(id), None)
            }
            AgentMessage::Refused => {
                (AgentEvent::Refused, pending_save.take().and_then(|(_, replaced)| replaced))
            }
            AgentMessage::Finished => (AgentEvent::Finished, None),
            AgentMessage::Held(id) => (AgentEvent::Held { id, cpu_time: Default::default() }, None),
            AgentMessage::Restored(header) => {
                let data = memory.as_ref().map(SealedMemory::map).transpose()?;
                let copy = header.zip(data).map(|(header, data)| CheckpointCopy { header, data });
                (AgentEvent::Restored(copy), None)
            }
        });
    }
}

/// Returns what to deliver if the agent replies with `Saved`.
async fn send_request(
    socket: &LocalSocket,
    request: AgentRequest,
    events: &UnboundedSender<Delivery>,
) -> io::Result<Option<Delivery>> {
    let (label, original) = match request {
        AgentRequest::Save { label, data, .. } => (label, data),
        AgentRequest::Discard(..) => return Ok(None),
        AgentRequest::Finish(process, incarnation) => {
            let message = WorkerMessage::Finish(process, incarnation);
            return socket.send(&message, None).await.map(|()| None);
        }
        AgentRequest::Restore(query) => {
            return socket.send(&WorkerMessage::Restore(query), None).await.map(|()| None);
        }
    };
    let data = original.clone();
    let share = move || {
        io::Result::Ok((SealedMemory::copy_from(&data)?, CopyHeader::compute(label, &data)))
    };
    let Ok((memory, header)) = spawn_blocking(share).await? else {
        let _ = events.send((AgentEvent::Refused, None));
        return Ok(None);
    };
    socket.send(&WorkerMessage::Save(header), Some(&memory)).await?;
    Ok(Some((AgentEvent::Saved(CheckpointCopy { header, data: memory.map()? }), Some(original))))
}

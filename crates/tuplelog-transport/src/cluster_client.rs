//! Requests to a cluster from code that is not a logical process: agents, tools and tests.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::sync::{mpsc, oneshot};
use tuplelog_protocol::codec;
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::limits::MAX_FRAME_BYTES;
use tuplelog_protocol::message::{
    ClientMessageBody, Refusal, Request, RequestId, Response, ServerRequest,
};
use tuplelog_router::{Completion, Router};

use crate::dialer::Dialer;
use crate::driver::Driver;
use crate::error::ConnectError;

/// Leaves capacity in a frame for the request id.
const MAX_REQUEST_BYTES: usize = MAX_FRAME_BYTES - 64;

/// Why a request of a [`ClusterClient`] failed. None of these is transient.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum RequestError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Connect(Arc<ConnectError>),
    #[error("request is {length} bytes; the limit is {MAX_REQUEST_BYTES}")]
    TooLarge { length: usize },
    #[error("the server sent a response of the wrong kind")]
    UnexpectedResponse,
    #[error("the runtime of the cluster client has shut down")]
    RuntimeStopped,
}

type ReplySender = oneshot::Sender<Result<Response, RequestError>>;

enum Command {
    Send { command_id: u64, body: ClientMessageBody, reply: ReplySender },
    Cancel { command_id: u64 },
}

/// Sends requests to a cluster, and retries them through every transient fault.
///
/// A request waits for as long as the cluster is unavailable, so give it a timeout if that matters.
/// Dropping its future stops the retries, but the request may still take effect. Clones share
/// their connections, which close with the last clone.
#[derive(Clone, Debug)]
pub struct ClusterClient {
    commands: mpsc::UnboundedSender<Command>,
    next_command_id: Arc<AtomicU64>,
}

impl ClusterClient {
    /// Spawns the task that owns the connections. Must be called within a tokio runtime.
    pub fn new(dialer: Dialer) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let mut task = Task {
            driver: Driver::new(dialer, Router::new(fastrand::u64(..))),
            commands: receiver,
            replies: BTreeMap::new(),
            request_ids: BTreeMap::new(),
        };
        tokio::spawn(poll_fn(move |context| task.poll(context)));
        Self { commands, next_command_id: Arc::default() }
    }

    /// Sends `request` to the leader of `shard`. Another replica may answer a fetch while that leader is
    /// unknown or unresponsive.
    pub async fn request(
        &self,
        shard: ShardId,
        request: Request,
    ) -> Result<Response, RequestError> {
        self.send(ClientMessageBody::Shard(shard, request)).await
    }

    /// Sends `request` to the control shard. Returns `None` if the response is `Response::Done`.
    pub async fn request_control(
        &self,
        request: ControlRequest,
    ) -> Result<Option<ControlResponse>, RequestError> {
        match self.request(ShardId::CONTROL, request.into()).await? {
            Response::Control(response) => Ok(Some(*response)),
            Response::Done => Ok(None),
            _ => Err(RequestError::UnexpectedResponse),
        }
    }

    /// Sends `request` to any server.
    pub async fn request_any_server(
        &self,
        request: ServerRequest,
    ) -> Result<Response, RequestError> {
        self.send(ClientMessageBody::Server(request)).await
    }

    async fn send(&self, body: ClientMessageBody) -> Result<Response, RequestError> {
        let length = codec::measure_encoded_length(&body);
        if length > MAX_REQUEST_BYTES {
            return Err(RequestError::TooLarge { length });
        }
        let command_id = self.next_command_id.fetch_add(1, Ordering::Relaxed);
        let (reply, receiver) = oneshot::channel();
        // If the task is gone, the command is dropped and `receiver` fails.
        let _ = self.commands.send(Command::Send { command_id, body, reply });
        let _guard = CancelGuard { commands: &self.commands, command_id };
        receiver.await.unwrap_or(Err(RequestError::RuntimeStopped))
    }
}

/// Makes the task forget a request, answered or not.
struct CancelGuard<'a> {
    commands: &'a mpsc::UnboundedSender<Command>,
    command_id: u64,
}

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        let _ = self.commands.send(Command::Cancel { command_id: self.command_id });
    }
}

struct Task {
    driver: Driver<Router>,
    commands: mpsc::UnboundedReceiver<Command>,
    replies: BTreeMap<RequestId, ReplySender>,
    /// By command id.
    request_ids: BTreeMap<u64, RequestId>,
}

impl Task {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while let Poll::Ready(command) = self.commands.poll_recv(context) {
            let Some(command) = command else { return Poll::Ready(()) };
            self.handle_command(command);
        }
        let outcome = self.driver.poll(context).map_err(Arc::new);
        while let Some(Completion { id, result }) = self.driver.endpoint_mut().poll_completion() {
            if let Some(reply) = self.replies.remove(&id) {
                let _ = reply.send(result.map_err(RequestError::Refused));
            }
        }
        if let Err(cause) = outcome {
            while let Some((_, reply)) = self.replies.pop_first() {
                let _ = reply.send(Err(RequestError::Connect(cause.clone())));
            }
        }
        Poll::Pending
    }

    fn handle_command(&mut self, command: Command) {
        let (router, now) = (self.driver.endpoint_mut(), Instant::now());
        match command {
            Command::Send { command_id, body, reply } => {
                let id = match body {
                    ClientMessageBody::Shard(shard, request) => {
                        router.send_to_leader_first(now, shard, request)
                    }
                    ClientMessageBody::Server(request) => router.send_to_any_server(now, request),
                    ClientMessageBody::Forward(_) => unreachable!("only a router forwards calls"),
                    ClientMessageBody::Path(_) => unreachable!("only a link controls its path"),
                };
                self.request_ids.insert(command_id, id);
                self.replies.insert(id, reply);
            }
            Command::Cancel { command_id } => {
                if let Some(id) = self.request_ids.remove(&command_id) {
                    self.replies.remove(&id);
                    router.cancel(id);
                }
            }
        }
    }
}

//! What a shim asks of all machines of its gang, its own included.
//!
//! Each exchange has a thread, because the shim must answer its own launch server meanwhile. A fence that fails
//! is never released, so the streams wait until they are killed.

use std::io;
use std::sync::Arc;

use futures_util::future::try_join_all;
use tuplelog_protocol::gang::GangEndpoint;
use tuplelog_protocol::shim::{ShimReply, ShimRequest};
use tuplelog_transport::ShimSocket;

use super::messages::{LaunchConnection, LaunchRequest, LaunchResponse, create_dialer};
use crate::directory::WorkerMetadata;

pub(crate) struct GangPeers {
    pub metadata: WorkerMetadata,
    pub endpoints: Vec<GangEndpoint>,
}

impl GangPeers {
    /// Fences the streams of every machine, and only then lets any learn of that (I1).
    pub fn start_fence(self: &Arc<Self>, stream_index: u32, reason: String) -> io::Result<()> {
        self.start_exchange(None, async move |connections| {
            let fence = ShimRequest::FenceMachine { stream_index, reason };
            call_servers(connections, &LaunchRequest::Shim(fence)).await?;
            call_servers(connections, &LaunchRequest::Shim(ShimRequest::ReleaseFence)).await
        })
    }

    /// Kills the scripts of every machine, and then replies to `requester`. The first machine precedes the others,
    /// whose deaths would end its launcher, and so start the next stage of its script.
    pub fn start_suspension(self: &Arc<Self>, requester: ShimSocket) -> io::Result<()> {
        self.start_exchange(Some(requester), async |connections| {
            let request = LaunchRequest::Shim(ShimRequest::SuspendMachine);
            call_servers(&mut connections[..1], &request).await?;
            call_servers(&mut connections[1..], &request).await
        })
    }

    /// Syncs every machine, and then replies to `requester`.
    pub fn start_sync(self: &Arc<Self>, requester: ShimSocket) -> io::Result<()> {
        self.start_exchange(Some(requester), async |connections| {
            call_servers(connections, &LaunchRequest::Sync).await
        })
    }

    fn start_exchange(
        self: &Arc<Self>,
        requester: Option<ShimSocket>,
        exchange: impl AsyncFnOnce(&mut [LaunchConnection]) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let peers = self.clone();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let run_exchange = move || {
            let dialer = create_dialer(|name| peers.metadata.get_variable(name).map(String::from))?;
            let connect = |endpoint| LaunchConnection::connect(&dialer, endpoint, |_, _| ());
            runtime.block_on(async {
                exchange(&mut try_join_all(peers.endpoints.iter().map(connect)).await?).await
            })
        };
        let reply = move || {
            let reply = match run_exchange() {
                Ok(()) => ShimReply::Done,
                Err(error) => ShimReply::describe_gang_error(&error),
            };
            requester.map(|socket| socket.send(&reply))
        };
        std::thread::Builder::new().spawn(reply).map(drop)
    }
}

async fn call_servers(
    connections: &mut [LaunchConnection],
    request: &LaunchRequest,
) -> io::Result<()> {
    let call_server = async |connection: &mut LaunchConnection| {
        connection.queue_message(request)?;
        match connection.receive_message().await? {
            LaunchResponse::Done => Ok(()),
            LaunchResponse::Refused(cause) => Err(io::Error::other(cause)),
            _ => Err(io::Error::from(io::ErrorKind::ConnectionRefused)),
        }
    };
    try_join_all(connections.iter_mut().map(call_server)).await.map(drop)
}

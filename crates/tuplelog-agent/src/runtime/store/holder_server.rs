//! Answers the requests of other agents, and of clients that export a copy.

use std::sync::Arc;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::message::Role;
use tuplelog_protocol::peer::{CopyHeader, HolderRequest, HolderResponse};
use tuplelog_protocol::timing::CHECKPOINTS;
use tuplelog_transport::{
    Accepted, ClusterClient, Connection, ConnectionError, Dialer, Listener, Purpose, SharedBytes,
    measure_cpu_time,
};

use super::cache::BufferCache;
use super::{PIECE_BYTES, SharedStore, TransferError};

pub(super) async fn accept_agents(
    listener: Listener,
    store: SharedStore,
    cache: Arc<BufferCache>,
    bulk: Handle,
    dialer: Dialer,
) {
    loop {
        let incoming = listener.accept().await;
        let (store, cache, bulk, dialer) =
            (store.clone(), cache.clone(), bulk.clone(), dialer.clone());
        tokio::spawn(async move {
            if let Ok(Some(Accepted { connection, role, purpose: Purpose::PeerCheckpoints })) =
                incoming.handshake().await
                && let Some(access) =
                    determine_access(role, connection.read_peer_space(), dialer).await
                && let Err(cause) =
                    dispatch_connection(connection, access, store, cache, bulk).await
            {
                tracing::debug!(%cause, "a connection for peer checkpoints ended");
            }
        });
    }
}

/// What the credential of a peer allows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    ReadAndStore,
    Read,
    ReadSpace(SpaceId),
}

impl Access {
    fn allows_request(self, request: &HolderRequest) -> bool {
        match request {
            HolderRequest::StoreSmall(..)
            | HolderRequest::Store(_)
            | HolderRequest::Write(_)
            | HolderRequest::Commit => self == Self::ReadAndStore,
            HolderRequest::Find(query) => !matches!(self, Self::ReadSpace(id) if id != query.space),
            HolderRequest::Read => true,
        }
    }
}

/// Returns `None` if the credential is for a space that the control shard does not confirm.
async fn determine_access(role: Role, space: Option<String>, dialer: Dialer) -> Option<Access> {
    let Some(space) = space else {
        return Some(if role == Role::Agent { Access::ReadAndStore } else { Access::Read });
    };
    let client = ClusterClient::new(dialer);
    let response = client.request_control(ControlRequest::FindSpace(space));
    match timeout(CHECKPOINTS.reception_timeout, response).await {
        Ok(Ok(Some(ControlResponse::Spaces(spaces)))) => {
            Some(Access::ReadSpace(spaces.first()?.id))
        }
        _ => None,
    }
}

/// Serves `connection` on the runtime that its first request calls for.
async fn dispatch_connection(
    mut connection: Connection,
    access: Access,
    store: SharedStore,
    cache: Arc<BufferCache>,
    bulk: Handle,
) -> Result<(), TransferError> {
    let request = codec::decode(&connection.receive().await?)?;
    if matches!(request, HolderRequest::StoreSmall(..)) {
        return serve_agent(connection, access, request, &store, &cache).await;
    }
    let task = bulk.spawn(async move {
        let connection = connection.move_to_current_runtime().map_err(ConnectionError::from)?;
        serve_agent(connection, access, request, &store, &cache).await
    });
    // The task is cancelled when the agent stops.
    task.await.unwrap_or(Ok(()))
}

async fn serve_agent(
    mut connection: Connection,
    access: Access,
    mut request: HolderRequest,
    store: &SharedStore,
    cache: &BufferCache,
) -> Result<(), TransferError> {
    let mut unread = Bytes::new();
    loop {
        let response = match request {
            _ if !access.allows_request(&request) => return Err(TransferError::UnexpectedMessage),
            HolderRequest::StoreSmall(header, Payload(data)) => {
                let write_data = async {
                    let mut writer = cache.start_copy(header)?;
                    writer.append_piece(&data)?;
                    Ok(writer.verify_copy())
                };
                store_copy(store, header, write_data).await?
            }
            HolderRequest::Store(header) => {
                unread = Bytes::new();
                cache.check_memory(store);
                store_copy(store, header, receive_data(&mut connection, cache, header)).await?
            }
            HolderRequest::Find(query) => {
                let found = store.update(|store, now| {
                    let (copy, time) =
                        store.find_copy(&query).zip(store.find_arrival_time(&query))?;
                    Some(((copy.header, now - time), copy.data.into()))
                });
                let (header, data) = found.unzip();
                unread = data.unwrap_or_default();
                HolderResponse::Found(header)
            }
            HolderRequest::Read if !unread.is_empty() => {
                HolderResponse::Data(Payload(unread.split_to(PIECE_BYTES.min(unread.len()))))
            }
            _ => return Err(TransferError::UnexpectedMessage),
        };
        connection.queue(&response)?;
        timeout(CHECKPOINTS.reception_timeout, connection.flush()).await??;
        // A `Find` that no `Read` follows must not keep its copy in memory.
        if !unread.is_empty()
            && let Ok(frame) = timeout(CHECKPOINTS.reception_timeout, connection.receive()).await
        {
            request = codec::decode(&frame?)?;
        } else {
            unread = Bytes::new();
            request = codec::decode(&connection.receive().await?)?;
        }
    }
}

/// Runs `receive` if there is capacity for the copy of `header`, and returns the last response for that copy.
async fn store_copy(
    store: &SharedStore,
    header: CopyHeader,
    receive: impl Future<Output = Result<Option<SharedBytes>, TransferError>>,
) -> Result<HolderResponse, TransferError> {
    if !store.update(|store, now| store.begin_reception(now, &header)) {
        return Ok(HolderResponse::Full);
    }
    let (result, cpu_time) = measure_cpu_time(receive).await;
    let data = result.as_ref().ok().cloned().flatten();
    store.update(|store, now| store.end_reception(now, header, data));
    if let Err(cause @ TransferError::Memory(_)) = &result {
        store.report_problem(cause.to_string());
    }
    Ok(result?.map_or(HolderResponse::Corrupt, |_| HolderResponse::Stored { cpu_time }))
}

/// Answers the `Store` and each `Write`, and returns the data if it matches its digest.
async fn receive_data(
    connection: &mut Connection,
    cache: &BufferCache,
    header: CopyHeader,
) -> Result<Option<SharedBytes>, TransferError> {
    let mut writer = cache.start_copy(header)?;
    loop {
        // `receive` sends the responses to a batch of pieces together, before it reads the next.
        connection.queue(&HolderResponse::Done)?;
        match codec::decode(&timeout(CHECKPOINTS.reception_timeout, connection.receive()).await??)?
        {
            HolderRequest::Write(Payload(piece)) if !piece.is_empty() => {
                writer.append_piece(&piece)?
            }
            HolderRequest::Commit => return Ok(writer.verify_copy()),
            _ => return Err(TransferError::UnexpectedMessage),
        }
    }
}

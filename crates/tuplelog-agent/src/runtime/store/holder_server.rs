//! Answers the requests of other agents.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::message::Role;
use tuplelog_protocol::peer::{CopyHeader, HolderRequest, HolderResponse};
use tuplelog_transport::{Accepted, Connection, Listener, Purpose, SharedBytes, measure_cpu_time};

use super::cache::BufferCache;
use super::{PIECE_BYTES, SharedStore, TransferError};

/// How long a reservation outlasts the last message of its sender, which may be waiting for its link.
const RECEPTION_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) async fn accept_agents(listener: Listener, store: SharedStore, cache: Arc<BufferCache>) {
    loop {
        let (incoming, store, cache) = (listener.accept().await, store.clone(), cache.clone());
        tokio::spawn(async move {
            if let Ok(Some(Accepted {
                mut connection,
                role: Role::Agent,
                purpose: Purpose::PeerCheckpoints,
            })) = incoming.handshake().await
                && let Err(cause) = serve_agent(&mut connection, &store, &cache).await
            {
                tracing::debug!(%cause, "a connection from another agent ended");
            }
        });
    }
}

async fn serve_agent(
    connection: &mut Connection,
    store: &SharedStore,
    cache: &BufferCache,
) -> Result<(), TransferError> {
    let mut unread = Bytes::new();
    loop {
        // A `Find` that no `Read` follows must not keep its copy in memory.
        let Ok(frame) = timeout(RECEPTION_TIMEOUT, connection.receive()).await else {
            unread = Bytes::new();
            continue;
        };
        let response = match codec::decode(&frame?)? {
            HolderRequest::Store(header) => {
                unread = Bytes::new();
                store_copy(connection, store, cache, header).await?
            }
            HolderRequest::Find(query) => {
                let copy = store.update(|store, _| store.find_copy(&query));
                let (header, data) = copy.map(|copy| (copy.header, copy.data.into())).unzip();
                unread = data.unwrap_or_default();
                HolderResponse::Found(header)
            }
            HolderRequest::Read if !unread.is_empty() => {
                HolderResponse::Data(Payload(unread.split_to(PIECE_BYTES.min(unread.len()))))
            }
            _ => return Err(TransferError::UnexpectedMessage),
        };
        connection.queue(&response)?;
        timeout(RECEPTION_TIMEOUT, connection.flush()).await??;
    }
}

/// Returns the response to the `Store` of `header` if there is no room, and else that to its `Commit`.
async fn store_copy(
    connection: &mut Connection,
    store: &SharedStore,
    cache: &BufferCache,
    header: CopyHeader,
) -> Result<HolderResponse, TransferError> {
    cache.check_memory(store);
    if !store.update(|store, now| store.begin_reception(now, &header)) {
        return Ok(HolderResponse::Full);
    }
    let (result, cpu_time) = measure_cpu_time(receive_data(connection, cache, header)).await;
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
        match codec::decode(&timeout(RECEPTION_TIMEOUT, connection.receive()).await??)? {
            HolderRequest::Write(Payload(piece)) if !piece.is_empty() => {
                writer.append_piece(&piece)?
            }
            HolderRequest::Commit => return Ok(writer.verify_copy()),
            _ => return Err(TransferError::UnexpectedMessage),
        }
    }
}

//! Answers the requests of other agents.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::message::Role;
use tuplelog_protocol::peer::{HolderRequest, HolderResponse};
use tuplelog_transport::{Accepted, Connection, Listener, MemoryWriter, Purpose, SealedMemory};

use super::{PIECE_BYTES, SharedStore, TransferError};

/// How long a reservation outlasts the last message of its sender, which may be pacing itself.
const RECEPTION_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) async fn accept_agents(listener: Listener, store: SharedStore) {
    loop {
        let (incoming, store) = (listener.accept().await, store.clone());
        tokio::spawn(async move {
            if let Ok(Some(Accepted {
                mut connection,
                role: Role::Agent,
                purpose: Purpose::PeerCheckpoints,
            })) = incoming.handshake().await
                && let Err(cause) = serve_agent(&mut connection, &store).await
            {
                tracing::debug!(%cause, "a connection from another agent ended");
            }
        });
    }
}

async fn serve_agent(
    connection: &mut Connection,
    store: &SharedStore,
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
                if store.update(|store, _| store.begin_reception(&header)) {
                    let result = receive_data(connection, header.length).await;
                    let data = result.as_ref().ok().cloned();
                    store.update(|store, _| store.end_reception(header, data));
                    result.map(|_| HolderResponse::Done)?
                } else {
                    HolderResponse::Full
                }
            }
            HolderRequest::Find(query) => {
                let copy = store.update(|store, _| store.find_copy(&query));
                unread = copy.as_ref().map(|copy| copy.data.map()).transpose()?.unwrap_or_default();
                HolderResponse::Found(copy.map(|copy| copy.header))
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

/// Answers the `Store` and every `Write` but the last, which is answered once the copy is stored.
async fn receive_data(
    connection: &mut Connection,
    length: u64,
) -> Result<SealedMemory, TransferError> {
    let (mut writer, mut missing_bytes) = (MemoryWriter::new(length)?, length);
    while missing_bytes > 0 {
        connection.queue(&HolderResponse::Done)?;
        timeout(RECEPTION_TIMEOUT, connection.flush()).await??;
        match codec::decode(&timeout(RECEPTION_TIMEOUT, connection.receive()).await??)? {
            HolderRequest::Write(Payload(piece)) if piece.len() as u64 <= missing_bytes => {
                writer.append(&piece)?;
                missing_bytes -= piece.len() as u64;
            }
            _ => return Err(TransferError::UnexpectedMessage),
        }
    }
    Ok(writer.seal()?)
}

//! Downloads a checkpoint that only agents have.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::peer::{
    CheckpointCopy, CopyHeader, CopyQuery, Holder, HolderRequest, HolderResponse,
};
use tuplelog_protocol::timing::NETWORK;
use tuplelog_transport::{Connection, RequestError};

use crate::{Admin, AdminError};

impl Admin {
    /// Returns the newest copy from which `process` could recover, and its age, if that is newer than its
    /// durable checkpoint. Copies are a cache, so one that cannot be read is skipped (R29).
    pub async fn fetch_peer_checkpoint(
        &self,
        process: &Opened,
    ) -> Result<Option<(CheckpointCopy, Duration)>, AdminError> {
        let query = process.build_copy_query(process.incarnation.next());
        if process.is_finished || process.job.is_none() || query.min_id >= query.end_id {
            return Ok(None);
        }
        let request = ControlRequest::LocateCopies { process: process.process };
        let Some(ControlResponse::Holders(locations)) = self.request_control(request).await? else {
            return Err(RequestError::UnexpectedResponse.into());
        };
        let searches = locations.iter().map(|location| self.find_copy(location.holder, query));
        let mut copies = Vec::from_iter(join_all(searches).await.into_iter().flatten());
        // The control shard has logged the id of a part, which therefore belongs to the history (R19, R34).
        copies.retain(|(_, CopyHeader { label, .. }, _)| {
            query.matches(label)
                && Some(label.id) > process.checkpoint.map(|manifest| manifest.mark.id)
                && !label.is_unchecked
                && (process.stream.count > 1 || process.is_in_history(label))
        });
        copies.sort_by_key(|(_, header, age)| std::cmp::Reverse((header.label.id, *age)));
        for (connection, header, age) in copies {
            if let Some(copy) = read_copy(connection, header).await {
                return Ok(Some((copy, age)));
            }
        }
        Ok(None)
    }

    async fn find_copy(
        &self,
        Holder { agent, address }: Holder,
        query: CopyQuery,
    ) -> Option<(Connection, CopyHeader, Duration)> {
        let connect = self.dialer.connect_to_agent(agent, address);
        let mut connection =
            timeout(NETWORK.listener_handshake_timeout, connect).await.ok()?.ok()?;
        match exchange_messages(&mut connection, HolderRequest::Find(query)).await? {
            HolderResponse::Found(Some((header, age))) => Some((connection, header, age)),
            _ => None,
        }
    }
}

/// The worker may overwrite the copy of its own agent meanwhile, which the digest shows (R28).
async fn read_copy(mut connection: Connection, header: CopyHeader) -> Option<CheckpointCopy> {
    let mut data = Vec::new();
    while (data.len() as u64) < header.length {
        match exchange_messages(&mut connection, HolderRequest::Read).await? {
            HolderResponse::Data(Payload(piece)) => data.extend_from_slice(&piece),
            _ => return None,
        }
    }
    let is_intact = CopyHeader::compute(header.label, &data) == header;
    is_intact.then(|| CheckpointCopy { header, data: data.into() })
}

async fn exchange_messages(
    connection: &mut Connection,
    request: HolderRequest,
) -> Option<HolderResponse> {
    connection.queue(&request).ok()?;
    codec::decode(
        &timeout(NETWORK.listener_handshake_timeout, connection.receive()).await.ok()?.ok()?,
    )
    .ok()
}

//! Sends copies to holders and downloads copies from them, as the link allows.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::peer::{
    CheckpointCopy, CopyHeader, CopyQuery, Holder, HolderRequest, HolderResponse,
};
use tuplelog_protocol::timing::NETWORK;
use tuplelog_transport::{Connection, Dialer, SharedBytes};

use super::cache::BufferCache;
use super::link::{Link, Transfer};
use super::{PIECE_BYTES, TransferError, WINDOW_PIECE_COUNT, is_small};

/// The most connections that are kept open between transfers.
const MAX_IDLE_CONNECTION_COUNT: usize = 64;

pub(super) struct HolderClient {
    dialer: Dialer,
    /// Least recently used first.
    idle_connections: Mutex<Vec<(Holder, Connection)>>,
    pub link: Arc<Link>,
}

impl HolderClient {
    pub fn new(dialer: Dialer, link: Arc<Link>) -> Self {
        Self { dialer, idle_connections: Mutex::default(), link }
    }

    /// Returns the processor time that the holder spent.
    pub async fn push_copy(
        &self,
        holder: Holder,
        copy: CheckpointCopy<SharedBytes>,
        deadline: Instant,
    ) -> Result<Duration, TransferError> {
        let (transfer, data) = (Transfer::Push { deadline }, Bytes::from(copy.data));
        let (connection, response) = if is_small(&copy.header) {
            let _permit = self.link.acquire_permit(transfer, data.len()).await;
            let request = HolderRequest::StoreSmall(copy.header, Payload(data));
            self.start_exchange(holder, request).await?
        } else {
            let (mut connection, response) =
                self.start_exchange(holder, HolderRequest::Store(copy.header)).await?;
            expect_done(response)?;
            let requests = (data.chunks(PIECE_BYTES))
                .map(|piece| (HolderRequest::Write(Payload(data.slice_ref(piece))), piece.len()));
            self.exchange_pieces(&mut connection, transfer, requests, expect_done).await?;
            connection.queue(&HolderRequest::Commit)?;
            let response = receive_response(&mut connection).await?;
            (connection, response)
        };
        let cpu_time = match response {
            HolderResponse::Stored { cpu_time } => cpu_time,
            HolderResponse::Full => return Err(TransferError::Full),
            HolderResponse::Corrupt => return Err(TransferError::Corrupt),
            _ => return Err(TransferError::UnexpectedMessage),
        };
        self.keep_connection(holder, connection);
        Ok(cpu_time)
    }

    pub async fn find_copy(
        &self,
        holder: Holder,
        query: CopyQuery,
    ) -> Result<Option<CopyHeader>, TransferError> {
        let (connection, header) = self.send_find(holder, query).await?;
        self.keep_connection(holder, connection);
        Ok(header)
    }

    /// Asks `should_continue` after each piece, with the bytes that have arrived.
    pub async fn fetch_copy(
        &self,
        holder: Holder,
        query: CopyQuery,
        cache: &BufferCache,
        should_continue: impl Fn(&CopyHeader, u64) -> bool,
    ) -> Result<Option<CheckpointCopy<SharedBytes>>, TransferError> {
        let (mut connection, Some(header)) = self.send_find(holder, query).await? else {
            return Ok(None);
        };
        let mut writer = cache.start_copy(header)?;
        let length = header.length as usize;
        let requests = ((0..length).step_by(PIECE_BYTES))
            .map(|offset| (HolderRequest::Read, PIECE_BYTES.min(length - offset)));
        let mut received_bytes = 0;
        let append_piece = |response| match response {
            HolderResponse::Data(Payload(piece)) => {
                writer.append_piece(&piece)?;
                received_bytes += piece.len() as u64;
                should_continue(&header, received_bytes).then_some(()).ok_or(TransferError::TooSlow)
            }
            _ => Err(TransferError::UnexpectedMessage),
        };
        self.exchange_pieces(&mut connection, Transfer::Fetch, requests, append_piece).await?;
        self.keep_connection(holder, connection);
        let data = writer.verify_copy().ok_or(TransferError::Corrupt)?;
        Ok(Some(CheckpointCopy { header, data }))
    }

    /// Sends each of `requests` with a permit for its length, which lasts until its response.
    async fn exchange_pieces(
        &self,
        connection: &mut Connection,
        transfer: Transfer,
        requests: impl ExactSizeIterator<Item = (HolderRequest, usize)>,
        mut handle_response: impl FnMut(HolderResponse) -> Result<(), TransferError>,
    ) -> Result<(), TransferError> {
        let mut unsent_count = requests.len();
        let mut granted_requests =
            pin!(stream::iter(requests).then(|(request, length)| async move {
                (request, self.link.acquire_permit(transfer, length).await)
            }));
        let mut permits = VecDeque::new();
        while unsent_count > 0 || !permits.is_empty() {
            let may_send = unsent_count > 0 && permits.len() < WINDOW_PIECE_COUNT;
            tokio::select! {
                biased;
                Some((request, permit)) = granted_requests.next(), if may_send => {
                    connection.queue(&request)?;
                    permits.push_back((permit, Instant::now()));
                    unsent_count -= 1;
                }
                response = receive_response(connection), if !permits.is_empty() => {
                    handle_response(response?)?;
                    let (_permit, sent_at) = permits.pop_front().expect("a piece is in flight");
                    self.link.record_delay(connection.measure_queue_delay()?, sent_at);
                }
            }
        }
        Ok(())
    }

    async fn send_find(
        &self,
        holder: Holder,
        query: CopyQuery,
    ) -> Result<(Connection, Option<CopyHeader>), TransferError> {
        match self.start_exchange(holder, HolderRequest::Find(query)).await? {
            (connection, HolderResponse::Found(copy)) => Ok((connection, copy.unzip().0)),
            _ => Err(TransferError::UnexpectedMessage),
        }
    }

    /// Sends `request` on an idle connection, or on a new one if that has been closed.
    async fn start_exchange(
        &self,
        holder: Holder,
        request: HolderRequest,
    ) -> Result<(Connection, HolderResponse), TransferError> {
        let exchange = async |mut connection: Connection| {
            connection.queue(&request)?;
            receive_response(&mut connection).await.map(|response| (connection, response))
        };
        if let Some(connection) = self.take_idle_connection(holder) {
            match exchange(connection).await {
                Err(TransferError::Connection(_)) => {}
                result => return result,
            }
        }
        let connect = self.dialer.connect_to_agent(holder.agent, holder.address);
        exchange(timeout(NETWORK.reply_timeout, connect).await??).await
    }

    fn take_idle_connection(&self, holder: Holder) -> Option<Connection> {
        let mut connections = self.idle_connections.lock();
        let index = connections.iter().rposition(|(other, _)| *other == holder)?;
        Some(connections.remove(index).1)
    }

    fn keep_connection(&self, holder: Holder, connection: Connection) {
        let mut connections = self.idle_connections.lock();
        if connections.len() == MAX_IDLE_CONNECTION_COUNT {
            connections.remove(0);
        }
        connections.push((holder, connection));
    }
}

async fn receive_response(connection: &mut Connection) -> Result<HolderResponse, TransferError> {
    Ok(codec::decode(&timeout(NETWORK.reply_timeout, connection.receive()).await??)?)
}

fn expect_done(response: HolderResponse) -> Result<(), TransferError> {
    match response {
        HolderResponse::Done => Ok(()),
        HolderResponse::Full => Err(TransferError::Full),
        _ => Err(TransferError::UnexpectedMessage),
    }
}

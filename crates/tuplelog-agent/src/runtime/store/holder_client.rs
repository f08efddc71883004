//! Sends copies to holders, at a limited rate, and downloads copies from them.

use std::time::Instant;

use parking_lot::Mutex;
use tokio::time::{sleep_until, timeout};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::peer::{
    CheckpointCopy, CopyHeader, CopyQuery, Holder, HolderRequest, HolderResponse,
};
use tuplelog_transport::{Connection, Dialer, MemoryWriter, SealedMemory};

use super::{PIECE_BYTES, PROGRESS_TIMEOUT, TransferError, WINDOW_PIECE_COUNT};
use crate::checkpoint_store::{Pacer, PacerConfig};

/// The most connections that are kept open between transfers.
const MAX_IDLE_CONNECTION_COUNT: usize = 64;

pub(super) struct HolderClient {
    dialer: Dialer,
    /// Least recently used first.
    idle_connections: Mutex<Vec<(Holder, Connection)>>,
    pacer: Mutex<Pacer>,
}

impl HolderClient {
    pub fn new(dialer: Dialer, bytes_per_second: u64) -> Self {
        let pacer = Mutex::new(Pacer::new(Instant::now(), PacerConfig::new(bytes_per_second)));
        Self { dialer, idle_connections: Mutex::default(), pacer }
    }

    pub async fn push_copy(
        &self,
        holder: Holder,
        copy: &CheckpointCopy<SealedMemory>,
        round_bytes: u64,
    ) -> Result<(), TransferError> {
        let data = copy.data.map()?;
        let (mut connection, response) =
            self.start_exchange(holder, HolderRequest::Store(copy.header)).await?;
        expect_done(response)?;
        let pieces = data.chunks(PIECE_BYTES);
        let piece_count = pieces.len();
        for (index, piece) in pieces.enumerate() {
            if index >= WINDOW_PIECE_COUNT {
                expect_done(receive_response(&mut connection).await?)?;
            }
            self.wait_for_rate(piece.len()).await;
            let queue_delay = connection.measure_queue_delay()?;
            self.pacer.lock().adjust_rate(Instant::now(), queue_delay, round_bytes);
            connection.queue(&HolderRequest::Write(Payload(data.slice_ref(piece))))?;
            timeout(PROGRESS_TIMEOUT, connection.flush()).await??;
        }
        for _ in 0..piece_count.min(WINDOW_PIECE_COUNT) {
            expect_done(receive_response(&mut connection).await?)?;
        }
        self.keep_connection(holder, connection);
        Ok(())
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

    /// A recovery waits for this, so it is not paced.
    pub async fn fetch_copy(
        &self,
        holder: Holder,
        query: CopyQuery,
    ) -> Result<Option<CheckpointCopy<SealedMemory>>, TransferError> {
        let (mut connection, Some(header)) = self.send_find(holder, query).await? else {
            return Ok(None);
        };
        let mut writer = MemoryWriter::new(header.length)?;
        let piece_count = (header.length as usize).div_ceil(PIECE_BYTES);
        let mut requested_count = 0;
        for index in 0..piece_count {
            while requested_count < piece_count.min(index + WINDOW_PIECE_COUNT) {
                connection.queue(&HolderRequest::Read)?;
                requested_count += 1;
            }
            let HolderResponse::Data(piece) = receive_response(&mut connection).await? else {
                return Err(TransferError::UnexpectedMessage);
            };
            writer.append(&piece.0)?;
        }
        self.keep_connection(holder, connection);
        Ok(Some(CheckpointCopy { header, data: writer.seal()? }))
    }

    async fn send_find(
        &self,
        holder: Holder,
        query: CopyQuery,
    ) -> Result<(Connection, Option<CopyHeader>), TransferError> {
        match self.start_exchange(holder, HolderRequest::Find(query)).await? {
            (connection, HolderResponse::Found(header)) => Ok((connection, header)),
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
        exchange(timeout(PROGRESS_TIMEOUT, connect).await??).await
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

    async fn wait_for_rate(&self, length: usize) {
        let now = Instant::now();
        let send_at = self.pacer.lock().reserve_bytes(now, length);
        if send_at > now {
            sleep_until(send_at.into()).await;
        }
    }
}

async fn receive_response(connection: &mut Connection) -> Result<HolderResponse, TransferError> {
    Ok(codec::decode(&timeout(PROGRESS_TIMEOUT, connection.receive()).await??)?)
}

fn expect_done(response: HolderResponse) -> Result<(), TransferError> {
    match response {
        HolderResponse::Done => Ok(()),
        HolderResponse::Full => Err(TransferError::Full),
        _ => Err(TransferError::UnexpectedMessage),
    }
}

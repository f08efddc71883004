//! The replication connections of one engine.
//!
//! Two engines with the same number share one connection of each lane for both directions, so that a response
//! carries the TCP acknowledgement of its request. Either opens it. If both do, that of the lower
//! store id stays. A store that dials later has a new process, whose predecessor may be paused with
//! the old connection open. So a new process dials every lane that it needs to receive on, and a duplicate
//! that its dialer does not close replaces the connection that had stayed.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Context, Poll};
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{ShardId, ShardKind, StoreId};
use tuplelog_protocol::timing::{NETWORK, SERVERS};
use tuplelog_replication::{Lane, PeerMessage};
use tuplelog_transport::{Backoff, ConnectError, Connection, ConnectionError, Dialer, Purpose};

use crate::engine::EngineId;

/// A connection with more than this queued fails, so that the engine learns of the loss. The windows of
/// the followers and of the catch-ups normally keep the queue far shorter.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// The messages that are kept while a connection is being opened. A probe reveals a dropped append.
const MAX_WAITING_MESSAGE_COUNT: usize = 1024;
/// The bytes that one connection may deliver before the engine processes them.
const RECEIVE_BATCH_BYTES: usize = 1 << 20;

/// Release 0.9 takes this bit for a part of the number of the engine, and so only receives on that lane.
const LIVENESS_BIT: u32 = 1 << 31;

fn encode_lane(engine: EngineId, lane: Lane) -> u32 {
    let lane_bits = match lane {
        Lane::Main => 0,
        Lane::Bulk => 1,
        Lane::Liveness => LIVENESS_BIT,
    };
    (engine.number * ShardKind::ALL.len() as u32 + engine.kind as u32) << 1 | lane_bits
}

/// Returns one of the shards of the engine that opened `lane`. If both stores have the same layout,
/// the local engine of that shard is the receiver of every message on the connection.
pub(super) fn decode_lane(lane: u32) -> ShardId {
    let engine_code = (lane & !LIVENESS_BIT) >> 1;
    ShardId {
        kind: ShardKind::ALL[engine_code as usize % ShardKind::ALL.len()],
        number: engine_code / ShardKind::ALL.len() as u32,
    }
}

fn has_heartbeats(engine: EngineId, lane: Lane) -> bool {
    lane == if engine.kind == ShardKind::Tuple { Lane::Liveness } else { Lane::Main }
}

enum Link {
    Connecting {
        attempt: BoxFuture<'static, Result<Connection, ConnectError>>,
        waiting_messages: Vec<PeerMessage>,
    },
    Connected {
        connection: Box<Connection>,
        /// The store that opened the connection.
        dialer: StoreId,
        opened_at: Instant,
    },
    /// Reading has failed, or the queue has overflowed. The next flush reports that.
    Closed,
    Failed {
        retry_at: Instant,
    },
}

impl Link {
    fn dial(dialer: &Dialer, (from, to): (StoreId, StoreId), engine: EngineId, lane: Lane) -> Self {
        let (dialer, purpose) =
            (dialer.clone(), Purpose::Replication { from, lane: encode_lane(engine, lane) });
        let attempt = async move { dialer.connect(to, purpose).await }.boxed();
        Self::Connecting { attempt, waiting_messages: Vec::new() }
    }

    /// Replaces the link by `connection`, which also takes the messages that waited for one.
    fn set_connection(
        &mut self,
        mut connection: Connection,
        dialer: StoreId,
        has_heartbeats: bool,
    ) {
        if has_heartbeats {
            connection.hasten_retransmissions();
        }
        if let Self::Connecting { waiting_messages, .. } = self {
            waiting_messages.iter().for_each(|message| queue_message(&mut connection, message));
        }
        *self =
            Self::Connected { connection: Box::new(connection), dialer, opened_at: Instant::now() };
    }

    fn flush(
        &mut self,
        context: &mut Context<'_>,
        own_store: StoreId,
        has_heartbeats: bool,
    ) -> Result<(), ConnectError> {
        if let Self::Connecting { attempt, .. } = self
            && let Poll::Ready(connection) = attempt.poll_unpin(context)
        {
            self.set_connection(connection?, own_store, has_heartbeats);
        }
        match self {
            Self::Connected { connection, .. } => drop(connection.poll_flush(context)?),
            Self::Closed => return Err(ConnectionError::Closed.into()),
            Self::Connecting { .. } | Self::Failed { .. } => {}
        }
        Ok(())
    }
}

fn queue_message(connection: &mut Connection, message: &PeerMessage) {
    if message.get_wire_version() <= connection.get_peer_wire_version()
        && let Err(cause) = connection.queue(message)
    {
        tracing::error!(shard = %message.get_shard(), %cause, "cannot send a replication message");
    }
}

struct ReceiveOnly {
    from: StoreId,
    connection: Connection,
    /// For a duplicate, its lane and the time by which its dialer has closed it if it has the other connection.
    duplicate: Option<(Lane, Instant)>,
}

pub(super) struct Peers {
    dialer: Dialer,
    store: StoreId,
    engine: EngineId,
    links: BTreeMap<(StoreId, Lane), Link>,
    /// Present for a link whose last connection attempt has failed.
    backoffs: BTreeMap<(StoreId, Lane), Backoff>,
    /// Duplicates that their dialer will close, and connections of engines with another number.
    receive_only: Vec<ReceiveOnly>,
    /// The stores that this process has sent a message to.
    contacted_stores: BTreeSet<StoreId>,
    /// The stores whose main connection was retransmitting at the last check, and the time of the next.
    stuck_stores: Vec<StoreId>,
    check_at: Instant,
}

impl Peers {
    pub fn new(dialer: Dialer, store: StoreId, engine: EngineId) -> Self {
        let (links, backoffs, receive_only, contacted_stores, stuck_stores) = Default::default();
        let check_at = Instant::now();
        Self {
            dialer,
            store,
            engine,
            links,
            backoffs,
            receive_only,
            contacted_stores,
            stuck_stores,
            check_at,
        }
    }

    /// Takes over a connection that another thread accepted.
    pub fn adopt_connection(&mut self, from: StoreId, lane: u32, connection: Connection) {
        let connection = match connection.move_to_current_runtime() {
            Ok(connection) => connection,
            Err(cause) => {
                return tracing::warn!(%from, %cause, "cannot serve a replication connection");
            }
        };
        let mut own_lanes = [Lane::Main, Lane::Bulk, Lane::Liveness].into_iter();
        let Some(lane) = own_lanes.find(|own| encode_lane(self.engine, *own) == lane) else {
            return self.receive_only.push(ReceiveOnly { from, connection, duplicate: None });
        };
        let has_dialed = match self.links.get(&(from, lane)) {
            Some(Link::Connecting { .. }) => true,
            Some(Link::Connected { dialer, opened_at, .. }) => {
                // A connection that is accepted later after an own dial did not race with it.
                *dialer == self.store && opened_at.elapsed() < NETWORK.connect_timeout
            }
            _ => false,
        };
        if has_dialed && self.store < from {
            let duplicate = Some((lane, Instant::now() + NETWORK.connect_timeout));
            return self.receive_only.push(ReceiveOnly { from, connection, duplicate });
        }
        let link = self.links.entry((from, lane)).or_insert(Link::Closed);
        link.set_connection(connection, from, has_heartbeats(self.engine, lane));
    }

    /// Queues `message` for the next [`Self::flush`], or drops it.
    pub fn queue_message(&mut self, now: Instant, store: StoreId, message: PeerMessage) {
        let lane = match message.may_change_lane() && self.is_main_lane_stuck(now, store) {
            true => Lane::Liveness,
            false => message.get_lane(),
        };
        if self.contacted_stores.insert(store) && self.engine.kind != ShardKind::Control {
            let has_chunks = self.engine.kind != ShardKind::Tuple;
            for lane in [Lane::Main, if has_chunks { Lane::Bulk } else { Lane::Liveness }] {
                let dial = || Link::dial(&self.dialer, (self.store, store), self.engine, lane);
                self.links.entry((store, lane)).or_insert_with(dial);
            }
        }
        let link = self.links.entry((store, lane)).or_insert(Link::Failed { retry_at: now });
        if matches!(link, Link::Failed { retry_at } if *retry_at <= now) {
            *link = Link::dial(&self.dialer, (self.store, store), self.engine, lane);
        }
        match link {
            Link::Connected { connection, .. } if connection.queued_bytes() < MAX_QUEUED_BYTES => {
                queue_message(connection, &message)
            }
            Link::Connected { .. } => {
                tracing::warn!(%store, ?lane, "closing a replication connection whose queue exceeds its limit");
                *link = Link::Closed;
            }
            Link::Connecting { waiting_messages, .. }
                if waiting_messages.len() < MAX_WAITING_MESSAGE_COUNT =>
            {
                waiting_messages.push(message)
            }
            _ => {}
        }
    }

    fn is_main_lane_stuck(&mut self, now: Instant, store: StoreId) -> bool {
        if self.check_at <= now {
            self.check_at = now + SERVERS.raft_heartbeat_interval;
            let stuck_links = self.links.iter().filter(|((_, lane), link)| {
                *lane == Lane::Main
                    && matches!(link, Link::Connected { connection, .. } if connection.is_retransmitting())
            });
            self.stuck_stores = stuck_links.map(|((store, _), _)| *store).collect();
        }
        self.stuck_stores.contains(&store)
    }

    /// Writes the queued messages, and returns the stores whose connections failed.
    pub fn flush(&mut self, context: &mut Context<'_>, now: Instant) -> Vec<StoreId> {
        let is_overdue = |own: &mut ReceiveOnly| own.duplicate.is_some_and(|(_, end)| end <= now);
        for own in self.receive_only.extract_if(.., is_overdue) {
            let (lane, _) = own.duplicate.expect("only a duplicate is overdue");
            let link = self.links.entry((own.from, lane)).or_insert(Link::Closed);
            link.set_connection(own.connection, own.from, has_heartbeats(self.engine, lane));
        }
        let mut unreachable_stores = Vec::new();
        self.links.retain(|&(store, lane), link| {
            if let Err(cause) = link.flush(context, self.store, has_heartbeats(self.engine, lane)) {
                tracing::debug!(%store, %cause, "replication connection failed");
                let mut delay = SERVERS.raft_heartbeat_interval;
                if let Link::Connecting { .. } = link {
                    delay = delay.max(self.backoffs.entry((store, lane)).or_default().next_delay());
                } else {
                    self.backoffs.remove(&(store, lane));
                }
                *link = Link::Failed { retry_at: now + delay };
                unreachable_stores.push(store);
            }
            !matches!(link, Link::Failed { retry_at } if *retry_at <= now)
        });
        unreachable_stores
    }

    /// Passes received messages to `deliver`, and returns whether more may be waiting.
    pub fn receive(
        &mut self,
        context: &mut Context<'_>,
        mut deliver: impl FnMut(StoreId, PeerMessage),
    ) -> bool {
        let mut has_more = false;
        let mut receive = |from: StoreId, connection: &mut Connection| {
            let result = receive_batch(context, connection, |message| deliver(from, message));
            match &result {
                Ok(is_batch_full) => has_more |= is_batch_full,
                Err(
                    cause @ (ConnectionError::Decode(_) | ConnectionError::FrameTooLarge { .. }),
                ) => {
                    tracing::error!(%from, %cause, "closing a replication connection after an invalid frame");
                }
                Err(cause) => tracing::debug!(%from, %cause, "replication connection ended"),
            }
            result.is_ok()
        };
        self.receive_only.retain_mut(|own| receive(own.from, &mut own.connection));
        for (&(from, _), link) in &mut self.links {
            if let Link::Connected { connection, .. } = link
                && !receive(from, connection)
            {
                *link = Link::Closed;
            }
        }
        has_more
    }
}

/// Returns whether it stopped because the batch was full.
fn receive_batch(
    context: &mut Context<'_>,
    connection: &mut Connection,
    mut deliver: impl FnMut(PeerMessage),
) -> Result<bool, ConnectionError> {
    let mut received_bytes = 0;
    while received_bytes < RECEIVE_BATCH_BYTES {
        let Poll::Ready(frame) = connection.poll_receive(context)? else { return Ok(false) };
        received_bytes += frame.len();
        deliver(codec::decode(&frame)?);
    }
    Ok(true)
}

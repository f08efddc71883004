//! What the replicas of one host share.

use std::collections::{BTreeMap, VecDeque};

use tuplelog_protocol::admission::{Available, Budgets};
use tuplelog_protocol::cluster::{ClusterHistory, Member, Pressure};
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::{ReplicaId, ShardId, StoreId};
use tuplelog_state::StateMachine;
use tuplelog_storage::{LogStore, Trust, WriteTicket};

use crate::config::HostConfig;
use crate::contacts::Contacts;
use crate::event::{Event, StoreFailure};
use crate::job::{Computation, Computed};
use crate::message::{Body, PeerMessage};
use crate::replica::WriteTimer;
use crate::transfer::{ImportSlots, TransferSource};

/// The parts of the memory limit that the three priorities of puts may use. The limit is half of what
/// the machine has by default, and takes may exceed it.
const MEMORY_PERCENTAGES: [i64; 3] = [85, 100, 125];

/// A blocked shard is overloaded above `uncommitted_limit_bytes` divided by this.
const BLOCKED_LIMIT_DIVISOR: u64 = 4;

/// The sender of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    pub shard: ShardId,
    pub replica: ReplicaId,
}

/// The log, the queues toward the outside and the budgets, which no state machine type affects.
pub(crate) struct Resources {
    pub config: HostConfig,
    pub store: LogStore,
    pub transmits: VecDeque<(StoreId, PeerMessage)>,
    pub computations: VecDeque<(ShardId, Computation)>,
    /// Counts ticks. Every timeout is in ticks, so a stalled thread expires none by itself.
    pub tick: u64,
    /// The memory of the states of all replicas at the last tick.
    pub memory_bytes: u64,
    /// Why the replicas should not lead, if they should not.
    pub eviction: Option<EvictionCause>,
    pub contacts: Contacts,
    /// The last tick at which a replica of the server blocked the commits of its shard.
    pub priority_tick: Option<u64>,
    /// Whether at most one, or a third, of the stores that follow this host lack old entries. Otherwise
    /// its own link is the likelier cause, or all are overloaded, and priority would not help.
    pub has_few_late_followers: bool,
    /// Whether a store that follows this host lacks no old entry.
    pub has_punctual_follower: bool,
    /// The shards that could not commit at the last tick, with the length of their unapplied proposals.
    pub blocked_shards: BTreeMap<ShardId, u64>,
    pub transfer_source: TransferSource,
    pub import_slots: ImportSlots,
    /// The number of snapshots that the host holds for sending.
    pub export_count: usize,
    /// The length of the pieces that the host has received since it opened, duplicates included.
    pub copied_bytes: u64,
    pub unwritten: UnwrittenEntries,
    pub write_timer: WriteTimer,
    pub trust: Trust,
    /// The value of `trust` when the log was opened.
    pub opening_trust: Trust,
    /// That of the newest map, or else `config.stored_history`.
    pub history: ClusterHistory,
}

/// The entries of all replicas that are appended and not yet durable.
#[derive(Default)]
pub(crate) struct UnwrittenEntries {
    writes: VecDeque<(WriteTicket, u64)>,
    total_bytes: u64,
}

impl UnwrittenEntries {
    pub fn add_write(&mut self, ticket: WriteTicket, length: u64) {
        self.writes.push_back((ticket, length));
        self.total_bytes += length;
    }

    pub fn remove_through(&mut self, durable_ticket: WriteTicket) {
        while let Some((_, length)) =
            self.writes.pop_front_if(|(ticket, _)| *ticket <= durable_ticket)
        {
            self.total_bytes -= length;
        }
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }
}

impl Resources {
    /// Returns the higher of the disk and the memory pressure.
    pub fn get_pressure(&self) -> Pressure {
        self.get_memory_pressure().max(self.store.get_pressure())
    }

    pub fn get_memory_pressure(&self) -> Pressure {
        match self.memory_bytes as f64 / self.config.state_memory_limit_bytes as f64 {
            1.25.. => Pressure::Depleted,
            1.10.. => Pressure::Exhausted,
            0.85.. => Pressure::Full,
            0.70.. => Pressure::High,
            _ => Pressure::Normal,
        }
    }

    /// Returns what each priority may add to the disk and the memory.
    pub fn get_available(&self) -> Available {
        let limit_bytes =
            self.config.state_memory_limit_bytes.min(Budgets::UNLIMITED_BYTES as u64) as i64;
        let [backlog, share, drain] = MEMORY_PERCENTAGES
            .map(|percentage| limit_bytes / 100 * percentage - self.memory_bytes as i64);
        let memory = Budgets([backlog, share, drain, Budgets::UNLIMITED_BYTES]);
        Available { disk: self.store.get_budgets(), memory }
    }

    pub fn is_shard_overloaded(&self, shard: ShardId) -> bool {
        let limit_bytes = self.config.uncommitted_limit_bytes / BLOCKED_LIMIT_DIVISOR;
        self.blocked_shards.get(&shard).is_some_and(|length| *length > limit_bytes)
    }

    /// Frees `value` in the background, because that takes time in proportion to its size.
    pub fn drop_later(&mut self, shard: ShardId, value: impl Send + 'static) {
        let drop_value = move || {
            drop(value);
            Ok(Computed::Dropped)
        };
        self.computations.push_back((shard, Box::new(drop_value)));
    }

    pub fn send_message(&mut self, from: Address, to: Member, mut body: Body) {
        if let Body::CheckResponse(response) = &mut body {
            response.history = self.history.clone();
        }
        let message = PeerMessage {
            shard: from.shard,
            from: from.replica,
            to: to.replica,
            mark: self.store.get_mark(),
            available: self.get_available(),
            eviction: self.eviction,
            is_trusted: self.store.get_durable_trust() == Trust::Trusted,
            body,
        };
        self.contacts.receivers.insert(to.store);
        self.transmits.push_back((to.store, message));
    }
}

/// Everything of a host except its replicas.
pub(crate) struct Context<M: StateMachine, T> {
    pub resources: Resources,
    pub store_id: StoreId,
    pub rng: fastrand::Rng,
    pub events: VecDeque<Event<M::Output, T>>,

    pub lost_stores: Vec<StoreId>,
    /// The encoded length of the commands that are proposed here and not yet applied.
    pub unapplied_bytes: u64,
    pub has_failed: bool,
}

impl<M: StateMachine, T> Context<M, T> {
    /// Stops the host. What is queued is dropped, because an old disk must not vote or answer.
    pub fn fail_store(&mut self, failure: StoreFailure) {
        if !self.has_failed {
            self.has_failed = true;
            self.events.clear();
            self.events.push_back(Event::StoreFailed(failure));
        }
    }

    pub fn push_event(&mut self, event: Event<M::Output, T>) {
        if !self.has_failed {
            self.events.push_back(event);
        }
    }
}

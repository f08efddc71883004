//! The liveness of pairs of servers, which takes the place of the heartbeats of idle groups.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rustc_hash::{FxHashMap, FxHashSet};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::timing::SERVERS;

use crate::config::CONTACT_TICKS;

/// What all hosts of one server have exchanged with each other store.
#[derive(Debug, Default)]
pub struct ContactTable {
    contacts: Mutex<BTreeMap<StoreId, Contact>>,
    /// Counts the ticks before which a leader had asked a host for priority.
    priority_request_count: AtomicU64,
    /// Counts the ticks at which a host had a late write, and asked the idle ones to write too.
    write_probe_count: AtomicU64,
}

#[derive(Debug, Default)]
struct Contact {
    /// Counts the ticks before which a host had received a message from the store.
    heard_count: u64,
    /// The last tick before which a host had sent it one.
    sent_at: Option<Instant>,
}

/// The part of one host in a [`ContactTable`], which it updates once in each tick.
#[derive(Default)]
pub(crate) struct Contacts {
    table: Arc<ContactTable>,
    /// The senders and the receivers of the messages since the last tick.
    pub senders: FxHashSet<StoreId>,
    pub receivers: FxHashSet<StoreId>,
    /// The `heard_count` of each store at the last tick, and whether it had changed then.
    observations: FxHashMap<StoreId, (u64, bool)>,
    /// Whether a leader has asked this host for priority since the last tick.
    pub has_priority_request: bool,
    /// The `priority_request_count` of the table at the last tick.
    priority_request_count: u64,
    /// The `write_probe_count` of the table at the last tick.
    write_probe_count: u64,
}

impl Contacts {
    pub fn new(table: Arc<ContactTable>) -> Self {
        Self { table, ..Self::default() }
    }

    /// Exchanges the contacts with the other hosts. `watched` are the stores with which this one shares
    /// a quiet group. Returns those to which it must send a message, because no host has lately.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        watched: impl Iterator<Item = StoreId>,
    ) -> Vec<StoreId> {
        let mut table = self.table.contacts.lock().expect("no holder panics");
        self.senders.drain().for_each(|store| table.entry(store).or_default().heard_count += 1);
        self.receivers
            .drain()
            .for_each(|store| table.entry(store).or_default().sent_at = Some(now));
        let mut due_stores = Vec::new();
        let observe = |store: StoreId| {
            let contact = table.entry(store).or_default();
            // The ticks of the hosts differ in phase, so the next one may be almost a tick away.
            let interval = SERVERS.raft_tick * CONTACT_TICKS as u32 - SERVERS.raft_tick / 2;
            if contact.sent_at.is_none_or(|sent_at| now >= sent_at + interval) {
                contact.sent_at = Some(now);
                due_stores.push(store);
            }
            let earlier = self.observations.get(&store);
            let is_heard = earlier.is_some_and(|(count, _)| *count != contact.heard_count);
            (store, (contact.heard_count, is_heard))
        };
        self.observations = watched.map(observe).collect();
        due_stores
    }

    /// Returns whether a leader has asked any host for priority since the last call.
    pub fn exchange_priority_requests(&mut self) -> bool {
        let is_set = std::mem::take(&mut self.has_priority_request);
        exchange_flag(&self.table.priority_request_count, &mut self.priority_request_count, is_set)
    }

    /// Returns whether any host has passed `is_requested` since the last call.
    pub fn exchange_write_probes(&mut self, is_requested: bool) -> bool {
        exchange_flag(&self.table.write_probe_count, &mut self.write_probe_count, is_requested)
    }

    /// Returns whether any host has heard the watched `store` between the last two ticks of this one.
    pub fn is_heard(&self, store: StoreId) -> bool {
        self.observations.get(&store).is_some_and(|(_, is_heard)| *is_heard)
    }
}

/// Adds `is_set` to `shared_count`, and returns whether that has changed since it was `known_count`.
fn exchange_flag(shared_count: &AtomicU64, known_count: &mut u64, is_set: bool) -> bool {
    let count = shared_count.fetch_add(is_set.into(), Ordering::Relaxed) + u64::from(is_set);
    std::mem::replace(known_count, count) != count
}

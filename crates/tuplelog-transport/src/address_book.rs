//! The last known address of each store. An address is only a hint: the handshake checks it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::StoreId;

#[derive(Debug)]
struct Entry {
    address: SocketAddr,
    has_failed: bool,
    /// When the store last announced itself, or else when it became known.
    announced_at: Instant,
}

/// Sets the address of `store`, and keeps the time of its last announcement.
fn update_entry(
    entries: &mut BTreeMap<StoreId, Entry>,
    store: StoreId,
    address: SocketAddr,
) -> &mut Entry {
    let announced_at = entries.get(&store).map_or_else(Instant::now, |entry| entry.announced_at);
    entries.entry(store).insert_entry(Entry { address, has_failed: false, announced_at }).into_mut()
}

#[derive(Debug, Default)]
pub(crate) struct AddressBook(Mutex<BTreeMap<StoreId, Entry>>);

impl AddressBook {
    fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<StoreId, Entry>> {
        self.0.lock().expect("nothing panics while it holds the entries")
    }

    /// Records an address that `store` itself published, or at which it answered.
    pub fn set_address(&self, store: StoreId, address: SocketAddr) {
        update_entry(&mut self.lock_entries(), store, address);
    }

    /// Records that `store` has just announced `address` to this server.
    pub fn record_announcement(&self, store: StoreId, address: SocketAddr) {
        update_entry(&mut self.lock_entries(), store, address).announced_at = Instant::now();
    }

    /// Records an address from the book of another server. It may be older than the one here, and
    /// clocks cannot tell, so it replaces only an address that has failed.
    pub fn merge_address(&self, store: StoreId, address: SocketAddr) {
        let mut entries = self.lock_entries();
        if entries.get(&store).is_none_or(|entry| entry.has_failed && entry.address != address) {
            update_entry(&mut entries, store, address);
        }
    }

    pub fn mark_failed(&self, store: StoreId, address: SocketAddr) {
        if let Some(entry) = self.lock_entries().get_mut(&store) {
            entry.has_failed |= entry.address == address;
        }
    }

    pub fn needs_resolution(&self, store: StoreId) -> bool {
        self.lock_entries().get(&store).is_none_or(|entry| entry.has_failed)
    }

    pub fn get_address(&self, store: StoreId) -> Option<SocketAddr> {
        self.lock_entries().get(&store).map(|entry| entry.address)
    }

    pub fn list_stores(&self) -> Vec<StoreId> {
        self.lock_entries().keys().copied().collect()
    }

    pub fn list_recent_stores(&self, max_age: Duration) -> Vec<StoreId> {
        let entries = self.lock_entries();
        let recent = entries.iter().filter(|(_, entry)| entry.announced_at.elapsed() < max_age);
        recent.map(|(&store, _)| store).collect()
    }

    pub fn list_addresses(&self) -> Vec<(StoreId, SocketAddr)> {
        self.lock_entries().iter().map(|(&store, entry)| (store, entry.address)).collect()
    }
}

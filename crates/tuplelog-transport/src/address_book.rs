//! The last known address of each store. An address is only a hint: the handshake checks it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};

use tuplelog_protocol::ids::StoreId;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub address: SocketAddr,
    pub has_failed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct AddressBook {
    entries: Mutex<BTreeMap<StoreId, Entry>>,
    has_leader: AtomicBool,
}

impl AddressBook {
    fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<StoreId, Entry>> {
        self.entries.lock().expect("nothing panics while it holds the entries")
    }

    /// Returns whether this is the book of a server that the control leader keeps complete.
    pub fn has_leader(&self) -> bool {
        self.has_leader.load(Ordering::Relaxed)
    }

    pub fn set_has_leader(&self, has_leader: bool) {
        self.has_leader.store(has_leader, Ordering::Relaxed);
    }

    /// Records an address that `store` itself announced, or at which it answered.
    pub fn set_address(&self, store: StoreId, address: SocketAddr) {
        self.lock_entries().insert(store, Entry { address, has_failed: false });
    }

    /// Records the address in the rendezvous entry of `store`. A crashed server leaves its entry, so the same
    /// address stays failed.
    pub fn set_published_address(&self, store: StoreId, address: SocketAddr) {
        if self.get_address(store) != Some(address) {
            self.set_address(store, address);
        }
    }

    /// Records an address from the book of another server. It may be older than the one here, and
    /// clocks cannot tell, so it replaces only an address that has failed.
    pub fn merge_address(&self, store: StoreId, address: SocketAddr) {
        let mut entries = self.lock_entries();
        if entries.get(&store).is_none_or(|entry| entry.has_failed && entry.address != address) {
            entries.insert(store, Entry { address, has_failed: false });
        }
    }

    pub fn retain_stores(&self, is_kept: impl Fn(StoreId) -> bool) {
        self.lock_entries().retain(|&store, _| is_kept(store));
    }

    /// Drops the stores whose address has failed, and that a complete list of the servers lacks.
    pub fn drop_unlisted_stores(&self, listed: &BTreeSet<StoreId>) {
        self.lock_entries().retain(|store, entry| !entry.has_failed || listed.contains(store));
    }

    pub fn clone_entries(&self) -> BTreeMap<StoreId, Entry> {
        self.lock_entries().clone()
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

    pub fn list_addresses(&self) -> Vec<(StoreId, SocketAddr)> {
        self.lock_entries().iter().map(|(&store, entry)| (store, entry.address)).collect()
    }
}

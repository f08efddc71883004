//! The last known address of each store. An address is only a hint: the handshake checks it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};

use tuplelog_protocol::ids::StoreId;

#[derive(Debug)]
struct Entry {
    address: SocketAddr,
    has_failed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct AddressBook(Mutex<BTreeMap<StoreId, Entry>>);

impl AddressBook {
    fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<StoreId, Entry>> {
        self.0.lock().expect("nothing panics while it holds the entries")
    }

    /// Records an address that `store` itself published, or at which it answered.
    pub fn set_address(&self, store: StoreId, address: SocketAddr) {
        self.lock_entries().insert(store, Entry { address, has_failed: false });
    }

    /// Records an address from the book of another server. It may be older than the one here, and
    /// clocks cannot tell, so it replaces only an address that has failed.
    pub fn merge_address(&self, store: StoreId, address: SocketAddr) {
        let mut entries = self.lock_entries();
        if entries.get(&store).is_none_or(|entry| entry.has_failed && entry.address != address) {
            entries.insert(store, Entry { address, has_failed: false });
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

    pub fn list_addresses(&self) -> Vec<(StoreId, SocketAddr)> {
        self.lock_entries().iter().map(|(&store, entry)| (store, entry.address)).collect()
    }
}

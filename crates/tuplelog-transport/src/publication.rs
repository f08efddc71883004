//! Making the address of a server known.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::DirBuilder;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::sync::{Arc, Mutex, PoisonError};

use futures_util::future::join_all;
use tokio::task::JoinHandle;
use tuplelog_protocol::directory::ServerContact;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::timing::{NETWORK, POLLING};

use crate::cluster_file::DIRECTORY_MODE;
use crate::dialer::Dialer;
use crate::rendezvous::{Entry, remove_entry};

/// Besides the seeds, each announcement goes to this many random servers, so that addresses spread
/// while the seeds are down.
const ANNOUNCEMENT_FANOUT: usize = 2;
/// While the control leader spreads the addresses, the seeds get announcements only for the sake of one that has
/// restarted. About this many servers then announce to them in an interval.
const SEED_ANNOUNCER_COUNT: usize = 16;

/// It is `None` after the withdrawal. The lock orders that with a repair, which an abort does not stop.
type PublishedEntry = Arc<Mutex<Option<Entry>>>;

/// The published address of a server. Dropping it withdraws the address.
#[derive(Debug)]
#[must_use = "dropping a publication withdraws the address"]
pub struct Publication {
    dialer: Dialer,
    store: StoreId,
    /// As of the last call of [`Self::set_contacts`].
    registered_stores: BTreeSet<StoreId>,
    entry: PublishedEntry,
    announcer: JoinHandle<()>,
    repairer: JoinHandle<()>,
}

impl Publication {
    /// Keeps `address` in the rendezvous directory, and keeps announcing it to the seeds. Others
    /// connect to `address`, so it cannot be a wildcard. Must be called within a tokio runtime.
    pub fn publish(dialer: &Dialer, store: StoreId, address: SocketAddr) -> io::Result<Self> {
        if address.ip().is_unspecified() || address.port() == 0 {
            let cause = format!("cannot publish {address}; give an address that others can reach");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        }
        let cluster_id = dialer.cluster().credentials.authority_id.clone();
        let entry = Entry { store, cluster_id, address };
        if let Some(directory) = dialer.cluster().get_rendezvous_directory() {
            DirBuilder::new()
                .recursive(true)
                .mode(DIRECTORY_MODE)
                .create(&directory)
                .and_then(|()| entry.write(&directory))
                .map_err(|cause| {
                    io::Error::new(cause.kind(), format!("cannot write to {directory:?}: {cause}"))
                })?;
        }
        dialer.book().set_address(store, address);
        let announcer = tokio::spawn(announce_address(dialer.clone(), store, address));
        let entry = Arc::new(Mutex::new(Some(entry)));
        let repairer = tokio::spawn(repair_entry(dialer.clone(), entry.clone()));
        let registered_stores = BTreeSet::new();
        Ok(Self { dialer: dialer.clone(), store, registered_stores, entry, announcer, repairer })
    }

    /// Learns whether the control leader keeps this server informed through [`Self::set_contacts`].
    pub fn set_has_leader(&self, has_leader: bool) {
        self.dialer.book().set_has_leader(has_leader);
    }

    /// Adopts the addresses of the registered servers, and forgets all others. The servers that have left
    /// since the last call also lose their rendezvous entries.
    pub fn set_contacts(&mut self, contacts: &BTreeMap<StoreId, ServerContact>) {
        let book = self.dialer.book();
        book.retain_stores(|store| store == self.store || contacts.contains_key(&store));
        for (&store, contact) in contacts.iter().filter(|(store, _)| **store != self.store) {
            // A silent server may have moved, and have told only this one.
            if let Some(address) = contact.address
                && (!contact.is_silent || book.get_address(store).is_none())
            {
                book.set_address(store, address);
            }
        }
        let mut removed =
            std::mem::replace(&mut self.registered_stores, contacts.keys().copied().collect());
        removed.retain(|store| *store != self.store && !contacts.contains_key(store));
        if let Some(directory) = self.dialer.cluster().get_rendezvous_directory()
            && !removed.is_empty()
        {
            // Every server tries that, so most find no entry.
            let remove_store = move |store| _ = remove_entry(&directory, store);
            tokio::task::spawn_blocking(move || removed.into_iter().for_each(remove_store));
        }
    }
}

impl Drop for Publication {
    fn drop(&mut self) {
        self.announcer.abort();
        self.repairer.abort();
        let entry = self.entry.lock().unwrap_or_else(PoisonError::into_inner).take();
        if let Some(directory) = self.dialer.cluster().get_rendezvous_directory()
            && let Some(entry) = entry
            && let Err(cause) = entry.remove(&directory)
        {
            tracing::debug!(?directory, %cause, "cannot withdraw the address");
        }
    }
}

async fn repair_entry(dialer: Dialer, entry: PublishedEntry) {
    while let Some(directory) = dialer.cluster().get_rendezvous_directory() {
        // An old copy of the store, or a purge of a scratch file system, may replace or remove the
        // entry.
        tokio::time::sleep(POLLING.background_interval).await;
        let entry = entry.clone();
        let repair = move || {
            let entry = entry.lock().unwrap_or_else(PoisonError::into_inner);
            entry.as_ref().map_or(Ok(()), |entry| entry.repair(&directory))
        };
        if let Ok(Err(cause)) = tokio::task::spawn_blocking(repair).await {
            tracing::debug!(%cause, "cannot repair the rendezvous entry");
        }
    }
}

async fn announce_address(dialer: Dialer, store: StoreId, address: SocketAddr) {
    let mut interval = NETWORK.seed_interval;
    while !dialer.cluster().seeds().is_empty() {
        let peers = dialer.book().list_addresses().into_iter().filter(|&(peer, _)| peer != store);
        let includes_seeds = !dialer.book().has_leader()
            || fastrand::usize(..=dialer.count_known_stores()) < SEED_ANNOUNCER_COUNT;
        let mut targets =
            if includes_seeds { dialer.cluster().seeds().to_vec() } else { Vec::new() };
        let peers = fastrand::choose_multiple(peers, ANNOUNCEMENT_FANOUT);
        targets.extend(peers.iter().map(|(_, peer_address)| peer_address.to_string()));
        let announcement = Some((store, address));
        let exchanges =
            targets.iter().map(|target| dialer.exchange_addresses(target, announcement));
        for (target, result) in targets.iter().zip(join_all(exchanges).await) {
            if let Err(cause) = result {
                tracing::debug!(target, %cause, "cannot announce the address");
            }
        }
        tokio::time::sleep(interval).await;
        interval = NETWORK.address_refresh_interval.min(2 * interval);
    }
}

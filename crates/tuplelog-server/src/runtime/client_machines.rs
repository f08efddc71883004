//! The shares that each machine has of the budgets of a server.
//!
//! The connections of a machine share its link. Without a share, the transfers behind one slow link would
//! occupy a whole budget, and stop the transfers of all other machines.

use std::net::IpAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::upload::UploadWindow;

/// What the connections from one address have in common.
#[derive(Default)]
pub(super) struct ClientMachine {
    /// Indexed by `Channel`.
    pub upload_windows: [Arc<UploadWindow>; 2],
    /// Its part of the `ReplyBudget`.
    pub reply_bytes: AtomicUsize,
}

/// The machines that have a connection.
#[derive(Default)]
pub(super) struct ClientMachines(Mutex<FxHashMap<IpAddr, Weak<ClientMachine>>>);

impl ClientMachines {
    pub fn get_machine(&self, ip: IpAddr) -> Arc<ClientMachine> {
        let mut machines = self.0.lock();
        machines.get(&ip).and_then(Weak::upgrade).unwrap_or_else(|| {
            machines.retain(|_, machine| machine.strong_count() > 0);
            let machine = Arc::default();
            machines.insert(ip, Arc::downgrade(&machine));
            machine
        })
    }
}

//! The two servers that get the lease renewals of a worker, so that it needs no connection to the others.
//!
//! They take turns, so two consecutive renewals never depend on one server. A server stays only while it
//! confirms that the control leader answers it. Without such servers, the renewals go to all in turn.

use tuplelog_protocol::ids::StoreId;

#[derive(Debug, Default)]
pub(crate) struct Gateways {
    /// The one whose turn is next comes first.
    stores: [Option<StoreId>; 2],
}

impl Gateways {
    pub fn contains(&self, store: StoreId) -> bool {
        self.stores.contains(&Some(store))
    }

    /// Returns one of them.
    pub fn get_server(&self) -> Option<StoreId> {
        self.stores.into_iter().flatten().next()
    }

    /// Removes the server whose turn it is, or else chooses a new one. That returns by [`Self::add_server`]
    /// if it confirms its renewal.
    pub fn take_turn(
        &mut self,
        mut choose_server: impl FnMut() -> Option<StoreId>,
    ) -> Option<StoreId> {
        self.stores.rotate_left(1);
        (self.stores[1].take())
            .or_else(|| choose_server().filter(|&store| !self.contains(store)))
            .or_else(choose_server)
    }

    /// Gives `store` the turn after the next.
    pub fn add_server(&mut self, store: StoreId) {
        if !self.contains(store) {
            self.stores[1] = Some(store);
        }
    }

    /// Gives `store` the next turn, if there is no gateway.
    pub fn offer_first_server(&mut self, store: StoreId) {
        if self.stores == [None; 2] {
            self.stores[0] = Some(store);
        }
    }

    pub fn remove_server(&mut self, store: StoreId) {
        self.stores.iter_mut().for_each(|slot| _ = slot.take_if(|other| *other == store));
    }
}

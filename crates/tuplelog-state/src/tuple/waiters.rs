//! Blocked takes and reads.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tuplelog_collections::PagedMap;
use tuplelog_protocol::call::Access;
use tuplelog_protocol::ids::{ProcessId, SpaceId};
use tuplelog_protocol::key::{TemplateKey, TupleKey};

use super::TemplateMap;

/// A waiter within its shard. A lower id has waited longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct WaiterId(u64);

/// An operation of the last call of `process` that has no determinant. No live tuple matches it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Waiter {
    pub space: SpaceId,
    pub process: ProcessId,
    /// The index of the operation in its call.
    pub index: u32,
    pub template: TemplateKey,
    pub access: Access,
}

/// The waiters that have the same template.
#[derive(Debug, Default)]
struct Queues {
    takes: BTreeSet<WaiterId>,
    reads: BTreeSet<WaiterId>,
}

impl Queues {
    fn get_mut(&mut self, access: Access) -> &mut BTreeSet<WaiterId> {
        match access {
            Access::Take => &mut self.takes,
            Access::Read => &mut self.reads,
        }
    }
}

/// The waiters that receive a new tuple.
#[derive(Debug, Default)]
pub(super) struct Recipients {
    /// Every matching read.
    pub reads: SmallVec<[WaiterId; 2]>,
    /// The oldest matching take.
    pub take: Option<WaiterId>,
}

/// The waiters of every space.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct WaiterTable {
    waiters: PagedMap<WaiterId, Waiter>,
    next_id: WaiterId,
    #[serde(skip)]
    queues: TemplateMap<Queues>,
}

impl WaiterTable {
    /// Returns a copy without the queues, for a snapshot.
    pub fn clone_waiters(&self) -> Self {
        Self { waiters: self.waiters.clone(), next_id: self.next_id, ..Self::default() }
    }

    /// Fills the queues from the waiters of a snapshot.
    pub fn rebuild(&mut self) {
        for (id, waiter) in self.waiters.iter() {
            enqueue_waiter(&mut self.queues, *id, waiter);
        }
    }

    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    /// Iterates over the waiters, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Waiter> {
        self.waiters.iter().map(|(_, waiter)| waiter)
    }

    pub fn contains(&self, id: WaiterId) -> bool {
        self.waiters.get(id).is_some()
    }

    pub fn allocate_id(&mut self) -> WaiterId {
        let id = self.next_id;
        self.next_id.0 += 1;
        id
    }

    pub fn insert(&mut self, id: WaiterId, waiter: Waiter) {
        debug_assert!(id < self.next_id && !self.contains(id));
        enqueue_waiter(&mut self.queues, id, &waiter);
        self.waiters.insert(id, waiter);
    }

    pub fn get(&self, id: WaiterId) -> &Waiter {
        self.waiters.get(id).expect("queues name existing waiters")
    }

    /// Does nothing if the waiter has been withdrawn.
    pub fn remove(&mut self, id: WaiterId) {
        let Some(waiter) = self.waiters.remove(id) else { return };
        self.queues.retain_one(waiter.space, &waiter.template, |queues| {
            queues.get_mut(waiter.access).remove(&id);
            !(queues.takes.is_empty() && queues.reads.is_empty())
        });
    }

    pub fn has_recipient(&self, space: SpaceId, key: &TupleKey) -> bool {
        self.queues.has_match(space, key, |_, _| true)
    }

    pub fn has_take(&self, space: SpaceId, key: &TupleKey) -> bool {
        self.queues.has_match(space, key, |_, queues| !queues.takes.is_empty())
    }

    /// Returns the waiters to which a new tuple with `key` goes.
    pub fn find_recipients(&mut self, space: SpaceId, key: &TupleKey) -> Recipients {
        let mut recipients = Recipients::default();
        for (_, queues) in self.queues.iter_matching(space, key) {
            recipients.reads.extend(queues.reads.iter().copied());
            recipients.take =
                queues.takes.first().copied().into_iter().chain(recipients.take).min();
        }
        // The order of the queues differs between replicas.
        recipients.reads.sort_unstable();
        recipients
    }
}

fn enqueue_waiter(queues: &mut TemplateMap<Queues>, id: WaiterId, waiter: &Waiter) {
    let queues = queues.get_or_insert_with(waiter.space, &waiter.template, Queues::default);
    queues.get_mut(waiter.access).insert(id);
}

//! Chooses the two home servers that receive the heartbeats of a sender.
//!
//! They are in different racks, so one outlasts the loss of any rack, that of the sender included. A hash
//! ranks the servers for each sender, which spreads the senders evenly without any coordination. The homes
//! answer in turn, and one that stops is replaced. No fault changes the number of heartbeats that show life.
//!
//! A former home would report a silence, and be the only witness if the current ones fail. So it is told to forget the sender.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tuplelog_protocol::heartbeat::{HeartbeatKind, ServerList};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::RequestId;
use tuplelog_protocol::timing::SUPERVISION;

const HOME_COUNT: usize = 2;
/// A home is replaced after this many consecutive requests without a reply, or after one if no other answers.
const MAX_MISS_COUNT: u32 = 2;
/// The ticks in a heartbeat timeout. A sender leaves at most one home in that time that does not forward,
/// because none does during an outage of the control shard. It hurries only just after it has lost a home.
const REVIEW_TICK_COUNT: u32 =
    (SUPERVISION.heartbeat_timeout.as_millis() / SUPERVISION.heartbeat_interval.as_millis()) as u32;

#[derive(Debug)]
pub(crate) struct Home {
    pub store: StoreId,
    /// The heartbeat of the last tick if it awaits a reply, and when it was due.
    pub request: Option<(RequestId, Instant)>,
    miss_count: u32,
    /// From its last reply.
    is_forwarding: Option<bool>,
    /// Whether the heartbeat of this tick is its last.
    is_leaving: bool,
}

impl Home {
    fn is_confirmed(&self) -> bool {
        self.miss_count == 0 && self.is_forwarding == Some(true)
    }
}

#[derive(Debug)]
pub(crate) struct Homes {
    seed: u64,
    homes: Vec<Home>,
    pub list: ServerList,
    /// When each server last failed as a home. The one that failed first is tried first.
    failed_at: BTreeMap<StoreId, Instant>,
    /// The servers that run, and still list the sender although they are no homes.
    former_homes: BTreeSet<StoreId>,
    /// The last reply of a former home, which was then only late.
    late_reply_at: Option<Instant>,
    /// When a home was last lost without its last heartbeat, and so began to report a silence.
    lost_at: Option<Instant>,
    tick_count: u32,
    /// Its value at the last reply of any server.
    reply_tick_count: u32,
}

impl Homes {
    pub fn new(seed: u64) -> Self {
        let (homes, list, failed_at, former_homes) = Default::default();
        Self {
            seed,
            homes,
            list,
            failed_at,
            former_homes,
            late_reply_at: None,
            lost_at: None,
            tick_count: 0,
            reply_tick_count: 0,
        }
    }

    /// Returns the homes that have not answered the heartbeat of the last tick.
    pub fn take_misses(&mut self) -> Vec<StoreId> {
        let count_miss = |home: &mut Home| {
            home.request.take()?;
            home.miss_count += 1;
            Some(home.store)
        };
        self.homes.iter_mut().filter_map(count_miss).collect()
    }

    /// Replaces the homes that have failed, by listed or else by `discovered` servers. A failure counts
    /// against a server for `failure_duration`.
    pub fn start_tick(&mut self, now: Instant, discovered: &[StoreId], failure_duration: Duration) {
        self.tick_count = self.tick_count.wrapping_add(1);
        // Changing homes helps against broken links, and only adds to the work of overloaded servers.
        let max_miss_count = match self.late_reply_at {
            Some(_) => REVIEW_TICK_COUNT,
            None if self.homes.iter().all(|home| home.miss_count > 0) => 1,
            None => MAX_MISS_COUNT,
        };
        self.homes.retain(|home| !home.is_leaving);
        while let Some(home) = self.homes.iter().find(|home| home.miss_count >= max_miss_count) {
            self.record_failure(now, home.store);
        }
        let is_review_due = self.tick_count.is_multiple_of(REVIEW_TICK_COUNT);
        let is_urgent = self.has_recent_loss(now);
        if let Some(home) = self.homes.iter_mut().find(|home| home.is_forwarding == Some(false))
            && (is_review_due || is_urgent)
        {
            home.is_leaving = true;
            self.failed_at.insert(home.store, now);
        }
        if is_review_due {
            self.failed_at.retain(|_, time| now - *time < failure_duration);
            self.late_reply_at.take_if(|time| now - *time >= failure_duration);
            self.leave_inferior_home();
        }
        while self.homes.len() < HOME_COUNT
            && let Some(store) =
                self.choose_server(self.homes.first().map(|home| home.store), discovered)
        {
            self.homes.push(Home {
                store,
                request: None,
                miss_count: 0,
                is_forwarding: None,
                is_leaving: false,
            });
        }
    }

    /// Iterates over the homes, each with the kind of its heartbeat in this tick. Each reply wakes the
    /// sender, so they take turns unless `is_in_doubt` or one of them is.
    pub fn iter_receivers(
        &mut self,
        is_in_doubt: bool,
    ) -> impl Iterator<Item = (&mut Home, HeartbeatKind)> {
        let is_in_doubt = is_in_doubt
            || self
                .homes
                .iter()
                .any(|home| home.miss_count > 0 || home.is_forwarding.is_none() || home.is_leaving);
        let turn_index = (self.tick_count as usize).checked_rem(self.homes.len());
        let homes = self.homes.iter_mut().enumerate();
        homes.map(move |(index, home)| {
            match (home.is_leaving, is_in_doubt || turn_index == Some(index)) {
                (true, _) => (home, HeartbeatKind::Last),
                (false, true) => (home, HeartbeatKind::Query),
                (false, false) => (home, HeartbeatKind::Plain),
            }
        })
    }

    /// Returns when the heartbeat `id` was due, if it is that of the last tick.
    pub fn record_reply(
        &mut self,
        now: Instant,
        store: StoreId,
        id: RequestId,
        is_forwarding: bool,
    ) -> Option<Instant> {
        self.reply_tick_count = self.tick_count;
        let Some(home) = self.homes.iter_mut().find(|home| home.store == store) else {
            self.late_reply_at = Some(now);
            self.former_homes.insert(store);
            return None;
        };
        (home.miss_count, home.is_forwarding) = (0, Some(is_forwarding));
        home.request.take_if(|(own_id, _)| *own_id == id).map(|(_, due_at)| due_at)
    }

    /// Makes both homes former ones. The next tick chooses again.
    pub fn leave_all_homes(&mut self) {
        self.former_homes.extend(self.homes.drain(..).map(|home| home.store));
    }

    /// Returns the servers that need a [`HeartbeatKind::Last`] in addition to the heartbeats of the homes.
    pub fn take_former_homes(&mut self) -> BTreeSet<StoreId> {
        let mut stores = std::mem::take(&mut self.former_homes);
        self.homes.iter().for_each(|home| _ = stores.remove(&home.store));
        stores
    }

    pub fn record_failure(&mut self, now: Instant, store: StoreId) {
        if self.homes.extract_if(.., |home| home.store == store).count() > 0 {
            self.failed_at.insert(store, now);
            self.lost_at = Some(now);
        }
    }

    /// Returns `false` if no server has answered the heartbeats of [`MAX_MISS_COUNT`] past ticks.
    pub fn has_contact(&self) -> bool {
        self.tick_count.wrapping_sub(self.reply_tick_count) <= MAX_MISS_COUNT
    }

    /// Returns whether a lost home may report a silence that no other one contradicts.
    pub fn may_be_suspected(&self, now: Instant) -> bool {
        !self.has_contact()
            || self.has_recent_loss(now)
                && self.homes.iter().all(|home| home.is_forwarding != Some(true))
    }

    fn has_recent_loss(&self, now: Instant) -> bool {
        self.lost_at.is_some_and(|time| now - time < 3 * SUPERVISION.heartbeat_timeout)
    }

    pub fn is_empty(&self) -> bool {
        self.homes.is_empty()
    }

    /// Moves toward the best two servers, one at a time and only while the other home works.
    fn leave_inferior_home(&mut self) {
        let first = self.choose_server(None, &[]);
        let best = [first, self.choose_server(first, &[])];
        if best.iter().all(|store| store.is_some_and(|store| !self.failed_at.contains_key(&store)))
            && self.homes.len() == HOME_COUNT
            && self.homes.iter().all(Home::is_confirmed)
            && let Some(index) =
                self.homes.iter().position(|home| !best.contains(&Some(home.store)))
        {
            self.homes[index].is_leaving = true;
        }
    }

    /// Returns the best home beside `other`. Control servers are spared while they are a minority.
    fn choose_server(&self, other: Option<StoreId>, discovered: &[StoreId]) -> Option<StoreId> {
        let servers = &self.list.servers;
        let control_count = servers.iter().filter(|server| server.has_control_replica).count();
        let spares_control = 2 * control_count < servers.len();
        let other_server = servers.iter().find(|server| Some(server.store) == other);
        let listed = servers.iter().map(|server| {
            let shares_rack = other_server.is_some_and(|own| own.rack_index == server.rack_index);
            (server.store, (false, shares_rack, spares_control && server.has_control_replica))
        });
        let candidates = listed.chain(discovered.iter().map(|&store| (store, (true, true, true))));
        let best =
            candidates.filter(|(store, _)| Some(*store) != other).min_by_key(|&(store, rank)| {
                let hash = fastrand::Rng::with_seed(self.seed ^ store.0).u64(..);
                (self.failed_at.get(&store), rank, hash)
            });
        best.map(|(store, _)| store)
    }
}

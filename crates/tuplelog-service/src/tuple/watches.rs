//! Watches: unlogged long polls that tell scatter calls where to attempt.
//!
//! A hint promises nothing, so nothing here affects safety. For liveness, a match that stays must
//! eventually wake every taker that watches it.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tuplelog_protocol::call::{Access, Watch};
use tuplelog_protocol::ids::{Incarnation, ProcessId, SpaceId, TupleId};
use tuplelog_protocol::inspect::BlockedCall;
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::limits::WATCH_SLOT_COUNT;
use tuplelog_protocol::message::{BusyCause, Refusal, Response};
use tuplelog_protocol::timing::CALLS;
use tuplelog_state::tuple::{TemplateMap, TupleState};

use super::TupleService;
use crate::{ConnectionId, Leader, Origin};

/// A woken taker needs a round trip and a commit, and may have another attempt to finish first.
const ESCALATION_COMMIT_COUNT: u32 = 4;
const MAX_FAN_OUT: usize = 256;
const MAX_WATCH_COUNT: usize = 1 << 19;

type WatchId = (ProcessId, u8);

#[derive(Debug)]
struct Registration {
    watch: Watch,
    origin: Origin,
    /// The index of the watch in its list of its group.
    member_index: usize,
}

/// The watches that have the same template, in no particular order.
#[derive(Debug)]
struct Group {
    takers: Vec<WatchId>,
    readers: Vec<WatchId>,
    /// Whether an [`Escalation`] is queued. If so the group stays, even without members.
    is_escalating: bool,
    /// When the group was created, or last had a tuple to wake a taker for.
    served_at: Instant,
}

impl Group {
    fn new(now: Instant) -> Self {
        Self { takers: Vec::new(), readers: Vec::new(), is_escalating: false, served_at: now }
    }

    fn get_members(&mut self, access: Access) -> &mut Vec<WatchId> {
        match access {
            Access::Take => &mut self.takers,
            Access::Read => &mut self.readers,
        }
    }

    fn is_needed(&self) -> bool {
        self.is_escalating || !self.takers.is_empty() || !self.readers.is_empty()
    }
}

/// A check of whether the takers that were woken have come.
#[derive(Debug)]
struct Escalation {
    deadline: Instant,
    space: SpaceId,
    template: TemplateKey,
    /// A match up to this one has stayed for a whole interval.
    last_tuple: TupleId,
    /// The number of takers to wake if one has.
    fan_out: usize,
}

/// The watches on one shard.
#[derive(Debug)]
pub(crate) struct Watches {
    registrations: FxHashMap<WatchId, Registration>,
    groups: TemplateMap<Group>,
    by_connection: BTreeSet<(ConnectionId, WatchId)>,
    /// In order of creation. One waits for those before it, even if its own deadline is earlier.
    escalations: VecDeque<Escalation>,
    escalation_interval: Duration,
    random: fastrand::Rng,
}

impl Watches {
    pub fn new(random: fastrand::Rng) -> Self {
        Self {
            registrations: FxHashMap::default(),
            groups: TemplateMap::default(),
            by_connection: BTreeSet::new(),
            escalations: VecDeque::new(),
            escalation_interval: CALLS.min_hint_delay,
            random,
        }
    }

    pub fn handle_watch(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        origin: Origin,
        watch: Watch,
    ) -> Result<(), Refusal> {
        leader.state().sessions().check_incarnation(
            watch.space,
            watch.process,
            watch.incarnation,
        )?;
        let id = (watch.process, watch.slot);
        // This request may be a delayed duplicate, and the one that it replaces the current one.
        if let Some((replaced, _)) = self.remove_watch(id).filter(|replaced| replaced.0 != origin) {
            leader.reply(replaced, Ok(Response::Hint { idle_taker_count: 0 }));
        }
        let state = leader.state();

        if self.has_unclaimed_match(state, watch.space, &watch.template, watch.access) {
            leader.reply(origin, Ok(Response::Hint { idle_taker_count: 0 }));
            return Ok(());
        }
        if self.registrations.len() == MAX_WATCH_COUNT {
            return Err(Refusal::Busy(BusyCause::Overloaded));
        }
        let group = self
            .groups
            .get_or_insert_with(watch.space, &watch.template, || Group::new(leader.now()));
        let members = group.get_members(watch.access);
        self.registrations.insert(id, Registration { watch, origin, member_index: members.len() });
        members.push(id);
        self.by_connection.insert((origin.connection, id));
        Ok(())
    }

    /// Returns whether to send a process to this shard for a match of `template`. While takers are
    /// idle, one has been woken for each match, and an escalation covers those that stay away.
    pub fn has_unclaimed_match(
        &mut self,
        state: &TupleState,
        space: SpaceId,
        template: &TemplateKey,
        access: Access,
    ) -> bool {
        let has_idle_takers = |group: &mut Group| group.is_escalating && !group.takers.is_empty();
        !(access == Access::Take
            && self.groups.get_mut(space, template).is_some_and(has_idle_takers))
            && state.find_oldest_match(space, template).is_some()
    }

    /// Returns whether the tuple with `key` would be the only match of a watched template.
    pub fn is_awaited(&self, state: &TupleState, space: SpaceId, key: &TupleKey) -> bool {
        let has_no_match = |template: &_, _: &_| state.find_oldest_match(space, template).is_none();
        self.groups.has_match(space, key, has_no_match)
    }

    /// Moves the escalation interval toward what suits `commit_latency`. Escalating before a woken
    /// taker can arrive would add attempts to a shard that is already slow.
    pub fn record_commit_latency(&mut self, commit_latency: Duration) {
        let interval = CALLS.min_hint_delay + ESCALATION_COMMIT_COUNT * commit_latency;
        self.escalation_interval =
            (3 * self.escalation_interval + interval.min(CALLS.max_escalation_interval)) / 4;
    }

    /// Wakes every reader and one taker of each template that a new live tuple matches.
    pub fn handle_new_tuple(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        space: SpaceId,
        key: &TupleKey,
    ) {
        let mut woken = Vec::new();
        for (template, group) in self.groups.iter_matching(space, key) {
            group.served_at = leader.now();
            woken.extend_from_slice(&group.readers);
            woken.extend(self.random.choice(&group.takers));
            if group.takers.len() > 1 && !group.is_escalating {
                group.is_escalating = true;
                self.escalations.push_back(Escalation {
                    deadline: leader.now() + self.escalation_interval,
                    space,
                    template: template.clone(),
                    last_tuple: leader.state().last_tuple_id(),
                    fan_out: 1,
                });
            }
        }
        woken.into_iter().for_each(|id| self.send_hint(leader, id));
    }

    /// Invites a taker and the readers to park, if their template gets no hints because waiters are handed the tuples.
    /// `key` is that of a tuple that is about to be added. Returns the invited processes.
    pub fn invite_starved_takers(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        space: SpaceId,
        key: &TupleKey,
    ) -> Vec<ProcessId> {
        let mut invited = Vec::new();
        for (_, group) in self.groups.iter_matching(space, key) {
            if leader.now() >= group.served_at + CALLS.contention_interval
                && leader.state().has_taking_waiter(space, key)
            {
                group.served_at = leader.now();
                invited.extend(self.random.choice(&group.takers));
                invited.extend_from_slice(&group.readers);
            }
        }
        for &id in &invited {
            if let Some((origin, _)) = self.remove_watch(id) {
                leader.reply(origin, Ok(Response::Contended));
            }
        }
        invited.into_iter().map(|(process, _)| process).collect()
    }

    /// Wakes up to `taker_count` takers of `template`. The choice is random because an idle taker
    /// watches many shards: if each woke its oldest, they would all wake the same one.
    pub fn wake_takers(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        space: SpaceId,
        template: &TemplateKey,
        taker_count: usize,
    ) {
        for _ in 0..taker_count {
            let group = self.groups.get_mut(space, template);
            let Some(&id) = group.and_then(|group| self.random.choice(&group.takers)) else {
                break;
            };
            self.send_hint(leader, id);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.escalations.front().map(|escalation| escalation.deadline)
    }

    pub fn handle_timeout(&mut self, leader: &mut impl Leader<TupleService>) {
        let now = leader.now();
        while let Some(escalation) = self.escalations.pop_front_if(|next| next.deadline <= now) {
            self.run_escalation(leader, escalation);
        }
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        let first = (connection, WatchId::default());
        while let Some(&(_, id)) =
            self.by_connection.range(first..).next().filter(|next| next.0 == connection)
        {
            self.remove_watch(id);
        }
    }

    /// Refuses the watches of the incarnations of `process` before `current`.
    pub fn remove_fenced(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        process: ProcessId,
        current: Incarnation,
    ) {
        for id in (0..WATCH_SLOT_COUNT).map(|slot| (process, slot)) {
            if self.registrations.get(&id).is_some_and(|old| old.watch.incarnation < current) {
                self.refuse_watch(leader, id, Refusal::Fenced { current });
            }
        }
    }

    /// Refuses the watches of finished processes, whose connections may be shared and stay open.
    pub fn remove_finished(&mut self, leader: &mut impl Leader<TupleService>) {
        let sessions = leader.state().sessions();
        let ids = self.by_connection.iter().map(|&(_, id)| id);
        let finished: Vec<_> = ids.filter(|&(process, _)| sessions.is_finished(process)).collect();
        finished.into_iter().for_each(|id| self.refuse_watch(leader, id, Refusal::Finished));
    }

    pub fn iter_blocked_calls(&self) -> impl Iterator<Item = BlockedCall> {
        self.by_connection.iter().map(|(_, id)| {
            let Watch { process, template, access, .. } = self.registrations[id].watch.clone();
            BlockedCall { process, template, access, sequence: None }
        })
    }

    /// Doubles the number of woken takers for as long as they leave a match where it is.
    fn run_escalation(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        mut escalation: Escalation,
    ) {
        let Escalation { space, ref template, .. } = escalation;
        let oldest_match = leader.state().find_oldest_match(space, template);
        if oldest_match.is_some_and(|tuple| tuple <= escalation.last_tuple) {
            self.wake_takers(leader, space, template, escalation.fan_out);
            escalation.fan_out = MAX_FAN_OUT.min(2 * escalation.fan_out);
        } else {
            escalation.fan_out = 1;
        }
        let mut should_continue = false;
        self.groups.retain_one(space, template, |group| {
            should_continue = oldest_match.is_some() && !group.takers.is_empty();
            group.is_escalating = should_continue;
            group.is_needed()
        });
        if should_continue {
            escalation.deadline = leader.now() + self.escalation_interval;
            escalation.last_tuple = leader.state().last_tuple_id();
            self.escalations.push_back(escalation);
        }
    }

    fn send_hint(&mut self, leader: &mut impl Leader<TupleService>, id: WatchId) {
        if let Some((origin, idle_taker_count)) = self.remove_watch(id) {
            leader.reply(origin, Ok(Response::Hint { idle_taker_count }));
        }
    }

    fn refuse_watch(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        id: WatchId,
        refusal: Refusal,
    ) {
        if let Some((origin, _)) = self.remove_watch(id) {
            leader.reply(origin, Err(refusal));
        }
    }

    /// Returns the origin of the watch, and the number of takers that remain in its group.
    fn remove_watch(&mut self, id: WatchId) -> Option<(Origin, u32)> {
        let Registration { watch, origin, member_index } = self.registrations.remove(&id)?;
        self.by_connection.remove(&(origin.connection, id));
        let mut taker_count = 0;
        self.groups.retain_one(watch.space, &watch.template, |group| {
            let members = group.get_members(watch.access);
            members.swap_remove(member_index);
            let moved_id = members.get(member_index);
            if let Some(moved) = moved_id.and_then(|id| self.registrations.get_mut(id)) {
                moved.member_index = member_index;
            }
            taker_count = group.takers.len() as u32;
            group.is_needed()
        });
        Some((origin, taker_count))
    }
}

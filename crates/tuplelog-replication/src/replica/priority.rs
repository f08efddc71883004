//! Gives the link of a slow follower to the shards that cannot commit without it.
//!
//! TCP shares a link equally, and the leaders know nothing of each other. So a leader sends
//! `PriorityRequest` to a voter that blocks its commits. For a while, the other data replicas on the
//! server of that voter then pause their catch-ups, and send `PauseRequest` to their leaders, which
//! send them no entries unless the quorum needs them. Safety depends on none of this.

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::ids::{ReplicaId, ShardId, StoreId};
use tuplelog_state::StateMachine;

use super::Replica;
use crate::config::{HEARTBEAT_TICKS, count_ticks};
use crate::context::Resources;
use crate::membership::Health;
use crate::message::Body;

/// A voter that the quorum needs blocks the shard once it has lacked an entry for this long.
const BLOCKING_TICKS: u64 = count_ticks(1_000);
/// A `PriorityRequest` is valid for this long. It exceeds `BLOCKING_TICKS`, so that a backlog has
/// priority continuously.
const PRIORITY_TICKS: u64 = count_ticks(1_500);
/// A `PauseRequest` is valid for this long.
const PAUSE_TICKS: u64 = 4 * HEARTBEAT_TICKS as u64;
/// A replica that receives no data for this long pauses no others: the link is not what it waits for.
const IDLE_PRIORITY_TICKS: u64 = count_ticks(10_000);

fn is_recent(request_tick: Option<u64>, tick: u64) -> bool {
    request_tick.is_some_and(|request_tick| tick - request_tick < PRIORITY_TICKS)
}

impl<M: StateMachine, T> Replica<M, T> {
    /// Notes since when each follower has lacked entries. It is called on every tick.
    pub(super) fn track_backlogs(&mut self, tick: u64) {
        let last_index = self.node.get_last_index();
        for (id, follower) in self.leadership.iter_mut().flat_map(|own| &mut own.followers) {
            let matched_index = self.node.get_progress(*id).map_or(0, |own| own.matched_index);
            follower.backlog.take_if(|(index, _)| *index <= matched_index);
            if matched_index < last_index {
                follower.backlog.get_or_insert((last_index, tick));
            }
        }
    }

    pub(super) fn is_follower_late(&self, member: Member, tick: u64) -> bool {
        let follower = self.leadership.as_ref().and_then(|own| own.followers.get(&member.replica));
        (follower.and_then(|follower| follower.backlog))
            .is_some_and(|(_, start_tick)| tick - start_tick >= BLOCKING_TICKS)
    }

    /// Iterates over the responsive voters that follow this replica, each with whether it is late.
    pub fn iter_follower_stores(&self, tick: u64) -> impl Iterator<Item = (StoreId, bool)> {
        let voters = self.membership.voters.iter().filter(move |voter| {
            self.leadership.is_some()
                && voter.replica != self.address.replica
                && self.get_health(**voter, tick) != Health::Silent
        });
        voters.map(move |voter| (voter.store, self.is_follower_late(*voter, tick)))
    }

    /// Repeats the requests for priority and for a pause. It is called on every tick.
    pub(super) fn send_priority_messages(&self, resources: &mut Resources) {
        let tick = resources.tick;
        if !tick.is_multiple_of(HEARTBEAT_TICKS as u64) {
            return;
        }
        // A server that is late itself would blame its followers for its own link.
        let may_request =
            resources.has_few_late_followers && !is_recent(resources.priority_tick, tick);
        for peer in
            self.peers.iter().filter(|peer| peer.check.is_some() && peer.is_responsive(tick))
        {
            let member = peer.member;
            if self.is_excluded(member.replica) || peer.quiet_tick.is_some() {
                continue;
            }
            if self.node.get_leader() == Some(member.replica) && self.is_yielding(resources) {
                resources.send_message(self.address, member, Body::PauseRequest);
            } else if may_request
                && self.is_follower_late(member, tick)
                && self.is_needed_for_quorum(member, tick)
            {
                resources.send_message(self.address, member, Body::PriorityRequest);
            }
        }
    }

    pub(super) fn handle_priority_request(&mut self, resources: &mut Resources) {
        let tick = resources.tick;
        if !self.has_priority(tick) {
            self.data_tick = tick;
        }
        self.priority_tick = Some(tick);
        resources.contacts.has_priority_request |= tick - self.data_tick < IDLE_PRIORITY_TICKS;
    }

    pub(super) fn handle_pause_request(&mut self, tick: u64, from: ReplicaId) {
        let leadership = self.leadership.as_mut();
        if let Some(follower) = leadership.and_then(|own| own.followers.get_mut(&from)) {
            follower.pause_tick = Some(tick);
        }
    }

    /// Returns whether the leader of this replica has recently reported that it blocks the shard.
    pub(super) fn has_priority(&self, tick: u64) -> bool {
        is_recent(self.priority_tick, tick)
    }

    /// Returns whether this replica leaves the link to another one of its server.
    pub(super) fn is_yielding(&self, resources: &Resources) -> bool {
        self.address.shard != ShardId::CONTROL
            && is_recent(resources.priority_tick, resources.tick)
            && !self.has_priority(resources.tick)
    }

    /// Returns whether `member` has asked to get no entries, and the shard commits without it.
    pub(super) fn is_follower_yielding(&self, member: Member, tick: u64) -> bool {
        let follower = self.leadership.as_ref().and_then(|own| own.followers.get(&member.replica));
        follower.is_some_and(|follower| {
            follower.pause_tick.is_some_and(|pause_tick| tick - pause_tick < PAUSE_TICKS)
        }) && !self.is_needed_for_quorum(member, tick)
    }
}

//! Stops the heartbeats of an idle group.
//!
//! The leader of such a group flags its heartbeats as quiet, and its followers echo that. From then on,
//! any message between their servers counts as a message between them, so a dead server is noticed about
//! as soon as before. Any message without the flag ends this. A heartbeat every [`KEEP_ALIVE_TICKS`] shows
//! that the replica itself still runs. Safety does not depend on any of it: there are no leases.

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::ids::ShardId;
use tuplelog_state::StateMachine;

use super::Replica;
use crate::config::{CONTACT_TICKS, HEARTBEAT_TICKS, KEEP_ALIVE_TICKS};
use crate::context::{Address, Resources};
use crate::message::Body;

impl<M: StateMachine, T> Replica<M, T> {
    /// Returns whether the replica leads, and heartbeats would tell its followers nothing. The control
    /// shard is never idle, because everything waits for its failover.
    fn is_idle_leader(&self) -> bool {
        let (Some(leadership), last_index) = (&self.leadership, self.node.get_last_index()) else {
            return false;
        };
        let is_complete = |member: Member| {
            member.replica == self.address.replica
                || (self.peers.get_peer(member.replica))
                    .is_some_and(|peer| peer.is_trusted && peer.applied_index == last_index)
                    && (self.node.get_progress(member.replica))
                        .is_some_and(|progress| progress.matched_index == last_index)
        };
        leadership.get_current_index() == last_index
            && self.address.shard != ShardId::CONTROL
            && !self.node.is_transferring_leadership()
            && self.membership.iter_members().all(is_complete)
    }

    /// Returns the flag of a heartbeat or its response to `peer`.
    pub(super) fn is_quiet_toward(&self, peer: Member) -> bool {
        match self.node.get_leader() {
            Some(leader) if leader == peer.replica => {
                self.peers.get_peer(leader).is_some_and(|peer| peer.quiet_tick.is_some())
            }
            _ => self.is_idle_leader(),
        }
    }

    pub fn iter_quiet_peers(&self) -> impl Iterator<Item = (Address, Member)> {
        let peers = self.peers.iter().filter(|peer| peer.quiet_tick.is_some() && !self.is_stopped);
        peers.map(|peer| (self.address, peer.member))
    }

    /// Counts the contacts with the servers of quiet peers. Returns whether the Raft node needs no tick.
    pub(super) fn tick_quiet_peers(&mut self, resources: &mut Resources) -> bool {
        let tick = resources.tick;
        for peer in self.peers.iter_mut() {
            let Some(quiet_tick) = peer.quiet_tick else { continue };
            if resources.contacts.is_heard(peer.member.store) {
                peer.heard_tick = Some(tick);
                if self.node.get_leader() == Some(peer.member.replica) {
                    self.node.set_election_ticks(0);
                }
            }
            // Only another connection to that server may be stuck, so the peer gets a chance to answer
            // on this one before the election timeout.
            if tick - quiet_tick >= 2 * KEEP_ALIVE_TICKS
                || peer.heard_tick.is_none_or(|heard_tick| tick - heard_tick >= 2 * CONTACT_TICKS)
            {
                peer.quiet_tick = None;
                resources.send_message(self.address, peer.member, Body::Wake);
                // The last contact may be older than a last heartbeat would be.
                let allowance = CONTACT_TICKS as usize - HEARTBEAT_TICKS;
                self.node
                    .set_election_ticks(self.node.get_election_ticks().saturating_sub(allowance));
            }
        }
        let is_quiet = |member: Member| {
            member.replica == self.address.replica
                || self.peers.get_peer(member.replica).is_some_and(|peer| peer.quiet_tick.is_some())
        };
        // Heartbeats also repeat the request of a confirmation.
        if !self.is_idle_leader()
            || !self.membership.iter_members().all(is_quiet)
            || self.leadership.as_ref().is_some_and(|own| own.confirmations.is_in_flight())
        {
            return false;
        }
        // The next check of its quorum then follows a whole timeout of heartbeats.
        self.node.set_election_ticks(0);
        if tick.is_multiple_of(KEEP_ALIVE_TICKS) {
            self.node.send_heartbeats();
        }
        true
    }

    /// Makes the followers of a leadership that has ended expect heartbeats again.
    pub(super) fn wake_peers(&mut self, resources: &mut Resources) {
        for peer in self.peers.iter_mut() {
            if peer.quiet_tick.take().is_some() {
                resources.send_message(self.address, peer.member, Body::Wake);
            }
        }
    }
}

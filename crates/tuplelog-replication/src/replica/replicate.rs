//! Supplies lagging followers with entries from the store, or invites them to catch up.

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::ids::{Digest, LogIndex};
use tuplelog_state::StateMachine;
use tuplelog_storage::{Entry, ReadError, ReadId};

use super::Replica;
use crate::config::{APPEND_MESSAGE_BYTES, HEARTBEAT_TICKS};
use crate::context::Resources;
use crate::job::{ReplicaFault, catch_panic};
use crate::membership::Health;
use crate::message::Body;
use crate::transfer::{Export, Invitation, REPEAT_INTERVAL_TICKS, WAITING_INTERVAL_TICKS};

/// The most serialized states that a host holds in memory for sending.
const MAX_EXPORT_COUNT: usize = 4;
/// A follower gets no further entry while it has not acknowledged this many of the bytes sent to it.
/// One that lags, and that the quorum does not need, has a window of `APPEND_MESSAGE_BYTES`.
const APPEND_WINDOW_BYTES: u64 = 8 << 20;

impl<M: StateMachine, T> Replica<M, T> {
    pub(super) fn replicate_to_followers(
        &mut self,
        resources: &mut Resources,
    ) -> Result<(), ReplicaFault> {
        let first_index = resources.store.get_first_index(self.address.shard);
        self.node.truncate_through(first_index.0 - 1);
        if self.leadership.is_none() {
            return Ok(());
        }
        for index in 0..self.membership.voters.len() + self.membership.learners.len() {
            let member = self.membership.iter_members().nth(index);
            if let Some(member) = member.filter(|member| member.replica != self.address.replica) {
                self.replicate_to_follower(resources, member)?;
            }
        }
        Ok(())
    }

    fn replicate_to_follower(
        &mut self,
        resources: &mut Resources,
        member: Member,
    ) -> Result<(), ReplicaFault> {
        let health = self.get_health(member, resources.tick);
        let is_yielding = self.is_follower_yielding(member, resources.tick);
        self.node.correct_next_index(member.replica);
        // A full follower drops the entries that would free its payloads, and a catch-up frees them.
        let is_dropping_entries = health == Health::Lagging
            && (self.peers.get_peer(member.replica))
                .is_some_and(|peer| self.is_bypassed(peer.eviction) && peer.available.is_full());
        let (Some(leadership), Some(progress)) =
            (&mut self.leadership, self.node.get_progress(member.replica))
        else {
            return Ok(());
        };
        let follower = leadership.followers.entry(member.replica).or_default();
        let needs_snapshot = progress.next_index < self.node.get_first_index()
            || follower.unreadable_index == Some(progress.next_index)
            || is_dropping_entries;
        let lag = self.node.get_last_index() - progress.matched_index;
        if let Some(export) = follower.export.take_if(|export| {
            let is_alive =
                export.advance(resources, self.node.get_term(), progress.matched_index, lag);
            !is_alive || (export.is_installed() && (needs_snapshot || health == Health::Current))
        }) {
            export.end(resources);
            follower.next_invitation_tick = resources.tick;
        }
        follower.is_snapshot_requested &= needs_snapshot && follower.export.is_none();
        match needs_snapshot {
            _ if health == Health::Silent => self.node.set_window_full(member.replica, true),
            false if is_yielding => self.node.set_window_full(member.replica, true),
            false => self.stream_entries(resources, member),
            true if follower.export.as_ref().is_some_and(|export| !export.is_serializing()) => {}
            true if follower.is_snapshot_requested && resources.export_count < MAX_EXPORT_COUNT => {
                self.begin_export(resources, member)?;
            }
            true if resources.tick >= follower.next_invitation_tick => {
                let is_waiting = std::mem::take(&mut follower.is_snapshot_requested)
                    || follower.export.is_some();
                follower.next_invitation_tick = resources.tick
                    + if is_waiting { WAITING_INTERVAL_TICKS } else { REPEAT_INTERVAL_TICKS };
                self.send_invitation(resources, member);
            }
            true => {}
        }
        Ok(())
    }

    /// Keeps the log for the followers that are current or that the leader waits for, so that a burst
    /// which is longer than the tail of the log does not make them copy a snapshot.
    pub(super) fn pin_entries_for_followers(&self, resources: &mut Resources) {
        let indexes = self.leadership.iter().flat_map(|leadership| {
            leadership.followers.iter().filter_map(|(id, follower)| {
                let matched_index = self.node.get_progress(*id)?.matched_index;
                let is_following = matched_index >= leadership.get_current_index()
                    || follower.lag_limit.is_active();
                (is_following && self.peers.get_peer(*id)?.is_responsive(resources.tick))
                    .then_some(LogIndex(matched_index))
            })
        });
        let lowest_index = indexes.min();
        resources.store.set_follower_index(self.address.shard, lowest_index);
    }

    fn send_invitation(&self, resources: &mut Resources, member: Member) {
        let sources = self.membership.voters.iter().copied().filter(|voter| {
            ![self.address.replica, member.replica].contains(&voter.replica)
                && self.get_health(*voter, resources.tick) == Health::Current
                && !self.is_evicted(voter.replica)
        });
        let invitation = Invitation {
            leader_term: self.node.get_term(),
            sources: sources.collect(),
            memory_bytes: self.state.estimate_memory_bytes(),
        };
        resources.send_message(self.address, member, Body::Invitation(invitation));
    }

    /// Sends cached entries until the window of `member` is full, and reads the first that is not.
    ///
    /// An entry is sent again only after a rejection or a lost connection. A slow follower and a lost
    /// message look alike, so the leader asks with empty appends, which queue behind the entries.
    fn stream_entries(&mut self, resources: &mut Resources, member: Member) {
        let (shard, id) = (self.address.shard, member.replica);
        let is_optional = self.get_health(member, resources.tick) == Health::Lagging
            && !self.is_needed_for_quorum(member, resources.tick);
        let window_bytes = if is_optional { APPEND_MESSAGE_BYTES } else { APPEND_WINDOW_BYTES };
        let Some(leadership) = &mut self.leadership else { return };
        let follower = leadership.followers.entry(member.replica).or_default();
        let end = resources.store.get_last_index(shard).next();
        while let Some(progress) = self.node.get_progress(id) {
            let is_full =
                follower.window.update_total(&resources.store, shard, progress) >= window_bytes;
            if progress.is_probing {
                if !progress.is_paused && progress.next_index < end.0 {
                    self.node.send_probe(id);
                }
                return;
            }
            self.node.set_window_full(id, is_full);
            if is_full && resources.tick >= follower.next_probe_tick {
                follower.next_probe_tick = resources.tick + HEARTBEAT_TICKS as u64;
                self.node.send_probe(id);
            }
            let is_paused = self.node.get_progress(id).is_none_or(|progress| progress.is_paused);
            if is_paused || follower.entry_read.is_some() || progress.next_index >= end.0 {
                return;
            }
            let (range, store) = (LogIndex(progress.next_index)..end, &mut resources.store);
            let entries = store.get_cached_entries(shard, range.clone(), APPEND_MESSAGE_BYTES);
            if entries.is_empty() {
                follower.entry_read = Some(store.read_entries(shard, range, APPEND_MESSAGE_BYTES));
                follower.entry_read_tick = resources.tick;
            } else {
                self.node.send_entries(id, entries);
            }
        }
    }

    /// A leader never replaces its entries, so what it read in this term is still its log. A
    /// follower gets a snapshot instead of an entry that cannot be read.
    pub(super) fn handle_follower_entries_read(
        &mut self,
        read: ReadId,
        result: Result<Vec<Entry>, ReadError>,
    ) {
        let mut followers = self.leadership.iter_mut().flat_map(|own| &mut own.followers);
        let Some((id, follower)) = followers.find(|(_, other)| other.entry_read == Some(read))
        else {
            return;
        };
        follower.entry_read = None;
        let Some(progress) = self.node.get_progress(*id) else { return };
        match result {
            Ok(entries) => self.node.send_entries(*id, entries),
            Err(error) => {
                let (shard, index) = (self.address.shard, progress.next_index);
                tracing::warn!(%shard, index, %error, "cannot read an entry for a follower");
                follower.unreadable_index = Some(index);
            }
        }
    }

    fn begin_export(
        &mut self,
        resources: &mut Resources,
        member: Member,
    ) -> Result<(), ReplicaFault> {
        let header = self.get_snapshot_header();
        let snapshot = catch_panic(|| self.state.capture_snapshot())?;
        let Some(leadership) = &mut self.leadership else { return Ok(()) };
        tracing::info!(shard = %self.address.shard, peer = %member.store, index = header.index, "sending a snapshot");
        let follower = leadership.followers.entry(member.replica).or_default();
        follower.export = Some(Export::begin(resources, self.address, member, header, snapshot));
        follower.unreadable_index = None;
        follower.next_invitation_tick = resources.tick + WAITING_INTERVAL_TICKS;
        Ok(())
    }

    pub fn handle_serialized(
        &mut self,
        tick: u64,
        index: u64,
        state: bytes::Bytes,
        digest: Digest,
    ) {
        let followers = self.leadership.iter_mut().flat_map(|own| own.followers.values_mut());
        let exports = followers.filter_map(|follower| follower.export.as_mut());
        for export in exports.filter(|export| export.get_index() == index) {
            export.handle_serialized(tick, state.clone(), digest);
        }
    }
}

//! What a replica knows of the other replicas of its shard.

use tuplelog_protocol::admission::Available;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::ReplicaId;
use tuplelog_storage::WriteTicket;

use crate::config::{ELECTION_TICKS, count_ticks};
use crate::marks::PeerMarks;
use crate::message::{CheckResponse, LogPosition};
use crate::token::Token;

/// A peer that sent nothing for this long is silent.
const SILENCE_TICKS: u64 = *ELECTION_TICKS.start() as u64;
/// A peer that is in no member list is forgotten when it has sent nothing for this long.
const FORGET_TICKS: u64 = count_ticks(10_000);

/// What a replica has done for a boot of a peer that has no rollback marker.
#[derive(Clone, Copy, Default)]
pub(crate) struct UnverifiedBoot {
    pub boot_id: u64,
    /// The empty entry that the replica appended as the leader.
    pub barrier: Option<LogPosition>,
    /// The write that stores a mark of the boot.
    pub mark_ticket: Option<WriteTicket>,
}

pub(crate) struct Peer {
    pub member: Member,
    pub unverified_boot: Option<UnverifiedBoot>,
    /// The write that stores the mark with which the peer has revoked the exclusion of this token.
    pub mark_write: Option<(Token, WriteTicket)>,
    /// The response of the peer in this boot. Until then the replica exchanges nothing else with it,
    /// so the peer cannot overwrite its evidence with a mark that an old disk reported.
    pub check: Option<CheckResponse>,
    /// The boot of the peer that gave `check`.
    pub check_boot_id: u64,
    /// The tick of the last check request.
    pub check_request_tick: Option<u64>,
    /// The tick of the last message other than a check, unless the connection has failed since.
    pub heard_tick: Option<u64>,
    /// The tick of the last check request that the peer has sent as a trusted replica, and not before its exclusion.
    pub trusted_check_tick: Option<u64>,
    /// The tick of the last message, if that was quiet.
    pub quiet_tick: Option<u64>,
    /// The tick of its last `WriteStall`.
    pub stall_tick: Option<u64>,
    pub applied_index: u64,
    pub available: Available,
    pub eviction: Option<EvictionCause>,
    pub is_trusted: bool,
    /// Whether a response of the peer has had a conflicting history.
    pub has_other_history: bool,
    /// The last tick at which the peer was in a member list or sent anything.
    relevant_tick: u64,
}

impl Peer {
    pub fn is_responsive(&self, tick: u64) -> bool {
        self.heard_tick.is_some_and(|heard_tick| tick - heard_tick < SILENCE_TICKS)
    }

    pub fn is_stalled(&self, tick: u64) -> bool {
        self.stall_tick.is_some_and(|stall_tick| tick - stall_tick < SILENCE_TICKS)
    }

    /// Returns whether the peer has just started. Its check may be its only message to a follower.
    pub fn has_returned(&self, tick: u64) -> bool {
        self.trusted_check_tick.is_some_and(|check_tick| tick - check_tick < SILENCE_TICKS)
    }
}

#[derive(Default)]
pub(crate) struct Peers {
    peers: Vec<Peer>,
    pub marks: PeerMarks,
}

impl Peers {
    pub fn get_peer(&self, replica: ReplicaId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.member.replica == replica)
    }

    /// Returns the entry of `member`, which is created if needed and kept for a while, or `None` if
    /// its replica id is known to be on another store.
    pub fn register_peer(&mut self, member: Member, tick: u64) -> Option<&mut Peer> {
        let index = self.peers.iter().position(|peer| peer.member.replica == member.replica);
        let index = index.unwrap_or_else(|| {
            self.peers.push(Peer {
                member,
                unverified_boot: None,
                mark_write: None,
                check: None,
                check_boot_id: 0,
                check_request_tick: None,
                heard_tick: None,
                trusted_check_tick: None,
                quiet_tick: None,
                stall_tick: None,
                applied_index: 0,
                available: Available::default(),
                eviction: None,
                is_trusted: false,
                has_other_history: false,
                relevant_tick: tick,
            });
            self.peers.len() - 1
        });
        let peer = Some(&mut self.peers[index]).filter(|peer| peer.member == member)?;
        peer.relevant_tick = tick;
        Some(peer)
    }

    /// Forgets the peers that have not been registered for a while, and their marks.
    pub fn forget_former_peers(&mut self, tick: u64) {
        self.peers.retain(|peer| tick - peer.relevant_tick < FORGET_TICKS);
        if tick > FORGET_TICKS {
            self.marks
                .retain_stores(|store| self.peers.iter().any(|peer| peer.member.store == store));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.peers.iter_mut()
    }
}

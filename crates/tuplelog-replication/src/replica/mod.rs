//! One replica: a Raft node, its state machine, and the protocols around them.

mod admission;
mod apply;
mod blocking;
mod catch_up;
mod check;
mod elect;
mod exclusion;
mod inbound;
mod lead;
mod log_tail;
mod loss;
mod open;
mod persist;
mod priority;
mod quiet;
mod reconcile;
mod repair;
mod replicate;
mod supply;
mod write_stall;

use std::collections::{BTreeSet, VecDeque};

use tuplelog_protocol::admission::Available;
use tuplelog_protocol::cluster::{
    LeadershipStatus, Member, ReplicaStatus, ShardPlacement, ShardRoute,
};
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::{LogIndex, PayloadId, PlacementVersion, ReplicaId, StoreId, Term};
use tuplelog_state::StateMachine;
use tuplelog_storage::{Entry, OwnershipTicket, ReadId, Trust, WriteTicket};

use self::admission::VerificationState;
use self::elect::ElectionBackoff;
use self::exclusion::ExclusionProgress;
pub(crate) use self::exclusion::discard_exclusion;
pub(crate) use self::log_tail::{build_salvaged_tail, get_tail_end};
pub(crate) use self::open::{Creation, SavedReplica, is_removal_of_retired_replica};
use self::persist::Writes;
pub(crate) use self::write_stall::WriteTimer;
use crate::consensus::{RaftMessage, RaftNode};
use crate::context::{Address, Context};
use crate::event::Event;
use crate::job::{ReplicaFault, catch_panic};
use crate::leadership::Leadership;
use crate::membership::{Health, Membership};
use crate::message::LogPosition;
use crate::peers::Peers;
use crate::transfer::{Import, SnapshotHeader};

/// Whether a replica can do more without a new input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Activity {
    Idle,
    Busy,
}

pub(crate) struct Replica<M, T> {
    address: Address,
    node: RaftNode,
    writes: Writes,
    is_stopped: bool,

    state: M,
    /// 0 until the replica has a snapshot.
    applied_index: u64,
    /// The membership at `applied_index`.
    membership: Membership,
    apply_read: Option<ReadId>,
    /// The result of that read. The state changes only in `advance`, after which the caller takes
    /// the outputs before it reads the state.
    read_entries: Vec<Entry>,
    /// After a failed read, no other starts before this tick.
    next_apply_read_tick: u64,
    /// The reads that have failed since the last successful one.
    failed_read_count: u32,

    /// The newest placement seen in this boot.
    placement: Option<ShardPlacement>,
    /// The placement that created the replica.
    creation_version: PlacementVersion,
    peers: Peers,
    admission: VerificationState,
    exclusion: ExclusionProgress,
    /// An entry that a leader has committed without this replica since this boot began.
    leader_barrier: Option<LogPosition>,
    /// The stores that an operator declared lost while this replica waited for them.
    declared_lost_stores: Vec<StoreId>,
    /// The peers at the time of the verification. One that it did not await does not count as unknown later.
    verification_peers: Vec<Member>,
    /// A peer that has proved the disk old while no membership or placement listed it.
    unknown_observer: Option<Member>,
    /// When such a peer with entries and the same history first responded. It may be a new member.
    joining_peer_tick: Option<u64>,
    /// The read of the entries that follow the log of a peer, which ends at that position.
    tail_read: Option<(ReadId, Member, LogPosition)>,
    /// With a rollback marker, the replica waits for its peers only until this tick.
    check_deadline_tick: u64,
    /// The term and the commit index at the last two saves of the marks of the peers.
    saved_progress: VecDeque<(u64, u64)>,

    election_timeout_ticks: usize,
    election_backoff: ElectionBackoff,
    /// A request of the leader to campaign, which waits until the committed entries are applied.
    timeout_now: Option<(ReplicaId, RaftMessage)>,
    leadership: Option<Leadership<T>>,
    /// The term and the leader in the last route event, or `None` if the voters have changed.
    reported_leader: Option<(u64, Option<ReplicaId>)>,

    /// The tick at which its leader last reported that this replica blocks the shard.
    priority_tick: Option<u64>,
    /// The tick at which it last received entries or a piece, or gained priority.
    data_tick: u64,
    import: Option<Import<M>>,
    corrupt_payloads: BTreeSet<PayloadId>,
    repair_reads: Vec<(ReadId, Member)>,
}

impl<M: StateMachine, T> Replica<M, T> {
    /// Acts on every input since the last call.
    pub fn advance(&mut self, context: &mut Context<M, T>) -> Result<Activity, ReplicaFault> {
        self.check_unknown_observer(context)?;
        self.finish_durable_writes(&mut context.resources);
        self.update_leadership(context);
        self.advance_import(context);
        let apply_activity = self.apply_committed_entries(context)?;
        self.campaign_if_requested(context)?;
        self.submit_requests(context);
        self.handle_ready(&mut context.resources);
        self.replicate_to_followers(&mut context.resources)?;
        self.handle_ready(&mut context.resources);
        let has_confirmations = self.finish_confirmations(context);
        self.lift_restriction(context);
        self.report_route(context);
        let has_maintenance = catch_panic(|| self.state.perform_maintenance())?;
        Ok(if has_confirmations || has_maintenance { Activity::Busy } else { apply_activity })
    }

    pub fn handle_tick(&mut self, context: &mut Context<M, T>) -> Result<(), ReplicaFault> {
        self.advance_exclusion(context);
        self.check_peers(context);
        self.warn_of_blocked_admission(context);
        self.report_write_stall(&mut context.resources);
        if self.admission == VerificationState::Checking {
            return Ok(());
        }
        if !self.tick_quiet_peers(&mut context.resources) {
            self.tick_node(context)?;
        }
        self.update_leadership(context);
        self.track_backlogs(context.resources.tick);
        self.send_priority_messages(&mut context.resources);
        self.reconcile_placement(context);
        self.pin_entries_for_followers(&mut context.resources);
        self.save_last_marks(&mut context.resources);
        self.request_repairs(context);
        Ok(())
    }

    /// Ends the activity of the replica, whose state can no longer be trusted or is being removed.
    pub fn stop(&mut self, context: &mut Context<M, T>) {
        let shard = self.address.shard;
        context.events.retain(|event| {
            !matches!(event, Event::Applied { shard: other, .. } | Event::Confirmed { shard: other, .. }
                if *other == shard)
        });
        self.end_leadership(context);
        self.abort_import(&mut context.resources);
        context.resources.transfer_source.cancel_requests(|request| request.source.shard == shard);
        self.is_stopped = true;
    }

    pub fn into_state(self) -> M {
        self.state
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    pub fn get_id(&self) -> ReplicaId {
        self.address.replica
    }

    /// Returns the ticket of the last write that the replica waits for.
    pub fn get_write_ticket(&self) -> WriteTicket {
        self.writes.entry_ticket
    }

    /// Returns the ticket of the last check of the fence that the replica waits for.
    pub fn get_ownership_ticket(&self) -> OwnershipTicket {
        self.writes.ownership_ticket
    }

    /// Returns the state, unless the replica has none yet or must not answer from it.
    pub fn get_state(&self) -> Option<&M> {
        let is_serving = !self.is_stopped
            && self.applied_index > 0
            && self.admission != VerificationState::Checking;
        is_serving.then_some(&self.state)
    }

    pub fn get_unverified_state(&self) -> &M {
        &self.state
    }

    pub fn get_applied_index(&self) -> LogIndex {
        LogIndex(self.applied_index)
    }

    /// Iterates over what the responsive peers have left, except those that are evicted as full and not needed for a
    /// majority.
    pub fn iter_peer_capacities(&self, tick: u64) -> impl Iterator<Item = Available> {
        let needs_every_voter = !self.membership.can_commit_without_one_voter();
        (self.peers.iter())
            .filter(move |peer| peer.is_responsive(tick))
            .filter(move |peer| needs_every_voter || peer.eviction != Some(EvictionCause::Full))
            .map(|peer| peer.available)
    }

    pub fn get_route(&self, context: &Context<M, T>) -> ShardRoute {
        let leader = self.node.get_leader().and_then(|id| match id == self.address.replica {
            true => Some(context.store_id),
            false => self.peers.get_peer(id).map(|peer| peer.member.store),
        });
        ShardRoute {
            shard: self.address.shard,
            term: Term(self.node.get_term()),
            leader,
            replicas: self.membership.voters.iter().map(|voter| voter.store).collect(),
        }
    }

    pub fn get_status(&self, context: &Context<M, T>) -> ReplicaStatus {
        // A voter without a rollback marker would wait for every peer after a restart, so it does
        // not yet let the shard survive the loss of one.
        let is_trusted = |voter: &Member| match self.peers.get_peer(voter.replica) {
            Some(peer) => peer.is_trusted,
            None => context.resources.store.get_durable_trust() == Trust::Trusted,
        };
        let is_current = |voter: &&Member| {
            is_trusted(voter) && self.get_health(**voter, context.resources.tick) == Health::Current
        };
        let leadership = self.leadership.as_ref().filter(|leadership| leadership.is_started);
        let leadership = leadership.map(|leadership| {
            let is_converged = self.membership.is_converged
                && self.applied_index >= leadership.membership_barrier_index;
            let voters = self.membership.voters.iter();
            let current_learners = self.membership.learners.iter().filter(|learner| {
                self.get_health(**learner, context.resources.tick) == Health::Current
            });
            LeadershipStatus {
                converged_version: match is_converged {
                    true => self.membership.version,
                    false => PlacementVersion(0),
                },
                current_voters: voters.filter(is_current).map(|voter| voter.store).collect(),
                current_learners: current_learners.map(|learner| learner.store).collect(),
                joint_voters: self.membership.joint_change.as_ref().map(|change| {
                    Box::new(
                        [&change.old_voters, &change.new_voters]
                            .map(|set| set.iter().map(|voter| voter.store).collect()),
                    )
                }),
                command_count: leadership.proposals.command_count,
            }
        });
        ReplicaStatus {
            route: self.get_route(context),
            replica: self.address.replica,
            applied_index: self.get_applied_index(),
            payload_bytes: context.resources.store.get_payload_bytes(self.address.shard),
            memory_bytes: self.get_state().map_or(0, M::estimate_memory_bytes),
            leadership,
        }
    }

    fn report_route(&mut self, context: &mut Context<M, T>) {
        let leader = Some((self.node.get_term(), self.node.get_leader()));
        if std::mem::replace(&mut self.reported_leader, leader) != leader && self.applied_index > 0
        {
            context.push_event(Event::RouteChanged(self.get_route(context)));
        }
    }

    fn get_snapshot_header(&self) -> SnapshotHeader {
        let LogPosition { term, index } = self.node.get_position(self.applied_index);
        SnapshotHeader { index, term, membership: self.membership.clone() }
    }
}

//! Lets one of three voters be verified after a reboot although another is dead.
//!
//! A replica without a rollback marker waits for each peer with which it may have formed a quorum. So
//! it *excludes* a silent voter: it ignores that peer, and records so. A disk with that record has
//! forgotten no quorum with the peer, unless the peer was readmitted later. Each readmission leaves
//! evidence outside the disk first, in one of two places:
//!
//! - The replica cancels the token of the exclusion.
//! - It revokes the exclusion on its disk, and the other voters sync a later mark.
//!
//! Either suffices, so the replica and the peer still form a majority without the third voter. A proof
//! needs both: it redeems the token, and the third voter has no such mark. That also keeps the source
//! of a copied directory from ever readmitting the peer. `tests/cluster/model.rs` checks these rules.

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::ids::ReplicaId;
use tuplelog_state::StateMachine;
use tuplelog_storage::{Trust, WriteTicket};

use super::Replica;
use crate::config::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::context::{Context, Resources};
use crate::marks::{Exclusion, PeerMarks};
use crate::message::{Body, CheckStage, ReplicaView};
use crate::token::{Token, TokenResult, TokenStore};

/// A leader has a voter excluded once it has been silent for this long, and repeats that.
const EXCLUSION_TICKS: u64 = 2 * *ELECTION_TICKS.end() as u64;
/// A follower readmits a voter once its leader has not reported that as silent for this long.
const REPORT_TIMEOUT_TICKS: u64 = 3 * EXCLUSION_TICKS;
/// A readmission waits this long for the other voters before it cancels the token. Their marks also
/// reveal an old disk that was rolled back together with the token store.
const MARK_WAIT_TICKS: u64 = 2 * HEARTBEAT_TICKS as u64;
/// A failed request to the token store is repeated at this interval, as is the check of a token.
const RETRY_TICKS: u64 = *ELECTION_TICKS.end() as u64;

/// What this boot has done about an exclusion.
#[derive(Default)]
pub(super) struct ExclusionProgress {
    /// The token for the next exclusion, with its peer.
    creation: Option<(Member, TokenResult<Token>)>,
    /// A write that precedes the redemption, to show that the log could record that too.
    probe_ticket: Option<WriteTicket>,
    redemption: TokenRequest,
    token_check: TokenRequest,
    /// The consecutive ticks in which the partner has led, and has sent no `SilentVoter`.
    unreported_tick_count: u64,
    /// The token of an exclusion that has ended, with that write. Until it is durable, a restart would
    /// need the token for another readmission.
    ended_token: Option<(WriteTicket, Token)>,
    readmission: Option<Readmission>,
    /// The exclusion whose token this boot has redeemed.
    proof: Option<Exclusion>,
}

/// The last attempt to redeem or cancel a token, with its tick.
#[derive(Default)]
struct TokenRequest(Option<(u64, TokenResult<bool>)>);

impl TokenRequest {
    /// Calls `start` unless an attempt is pending or has had a result. Returns whether that is true.
    fn poll_success(
        &mut self,
        resources: &Resources,
        start: impl FnOnce(&dyn TokenStore) -> TokenResult<bool>,
    ) -> bool {
        let (Some(token_store), tick) = (&resources.config.token_store, resources.tick) else {
            return false;
        };
        self.0.take_if(|(start_tick, result)| {
            result.get() == Some(&None) && tick - *start_tick >= RETRY_TICKS
        });
        let (_, result) = self.0.get_or_insert_with(|| (tick, start(&**token_store)));
        result.get() == Some(&Some(true))
    }

    /// Keeps checking `token`, and returns whether it has been removed or changed.
    fn poll_invalidation(&mut self, resources: &Resources, token: Token) -> bool {
        self.0.take_if(|(start_tick, result)| {
            result.get() == Some(&Some(true)) && resources.tick - *start_tick >= RETRY_TICKS
        });
        self.poll_success(resources, |store| store.check_token(token));
        self.0.as_ref().is_some_and(|(_, result)| result.get() == Some(&Some(false)))
    }
}

struct Readmission {
    cancellation: TokenRequest,
    start_tick: u64,
    revocation_ticket: WriteTicket,
    /// The voters that have synced a mark from after the revocation.
    informed_voters: Vec<ReplicaId>,
}

impl<M: StateMachine, T> Replica<M, T> {
    pub(super) fn is_excluded(&self, peer: ReplicaId) -> bool {
        self.peers.marks.exclusion.is_some_and(|exclusion| exclusion.peer.replica == peer)
    }

    /// Makes a leader and its other follower exclude a voter that has long been silent.
    pub(super) fn exclude_silent_followers(&mut self, resources: &mut Resources) {
        let mut followers = self.leadership.iter().flat_map(|leadership| &leadership.followers);
        let silent = followers.find_map(|(id, follower)| {
            let tick_count = follower.silent_tick_count;
            (tick_count > 0 && tick_count.is_multiple_of(EXCLUSION_TICKS)).then_some(())?;
            let peer = self.peers.get_peer(*id)?.member;
            Some((peer, self.find_partner(peer)?))
        });
        if let Some((peer, partner)) = silent
            && resources.config.token_store.is_some()
        {
            resources.send_message(self.address, partner, Body::SilentVoter(peer));
            self.prepare_exclusion(resources, peer);
        }
    }

    /// Returns the third voter, if this replica and `peer` are two of three.
    pub(super) fn find_partner(&self, peer: Member) -> Option<Member> {
        let voters = &self.membership.voters;
        let mut others =
            voters.iter().filter(|voter| **voter != peer && voter.replica != self.address.replica);
        let partner = *others.next()?;
        (voters.len() == 3 && others.next().is_none()).then_some(partner)
    }

    fn may_exclude(&self, peer: Member, tick: u64) -> bool {
        self.is_admitted()
            && self.peers.marks.exclusion.is_none()
            && self.exclusion.ended_token.is_none()
            && self
                .peers
                .get_peer(peer.replica)
                .is_some_and(|peer| !peer.is_responsive(tick) && !peer.has_returned(tick))
    }

    pub(super) fn prepare_exclusion(&mut self, resources: &Resources, peer: Member) {
        if self.peers.marks.exclusion.is_none_or(|exclusion| exclusion.peer == peer) {
            self.exclusion.unreported_tick_count = 0;
        }
        if self.exclusion.creation.is_none()
            && self.may_exclude(peer, resources.tick)
            && let Some(token_store) = &resources.config.token_store
        {
            self.exclusion.creation = Some((peer, token_store.create_token()));
        }
    }

    /// The record follows all earlier writes of the replica, so a disk that has it has forgotten
    /// nothing that the peer was told.
    fn finish_creation(&mut self, resources: &mut Resources) {
        let creation = self.exclusion.creation.take_if(|(_, result)| result.get().is_some());
        let Some((peer, result)) = creation else { return };
        let Some(&Some(token)) = result.get() else { return };
        match self.find_partner(peer).filter(|_| self.may_exclude(peer, resources.tick)) {
            Some(partner) => {
                tracing::debug!(shard = %self.address.shard, peer = %peer.store, "excluding a voter");
                let exclusion = Exclusion { peer, partner, token, is_revoked: false };
                if let Some(peer) = self.peers.register_peer(peer, resources.tick) {
                    peer.trusted_check_tick = None;
                }
                self.write_exclusion(resources, Some(exclusion));
            }
            None => discard_token(resources, token),
        }
    }

    fn write_exclusion(
        &mut self,
        resources: &mut Resources,
        exclusion: Option<Exclusion>,
    ) -> WriteTicket {
        self.peers.marks.exclusion = exclusion;
        self.save_marks(resources);
        resources.store.flush_lazy_record(self.address.shard)
    }

    /// Discards the token of a replica that is deleted.
    pub fn discard_exclusion(&self, resources: &Resources) {
        discard_exclusion(resources, &self.peers.marks);
    }

    fn end_exclusion(&mut self, resources: &mut Resources, token: Token) {
        self.exclusion.ended_token = Some((self.write_exclusion(resources, None), token));
        let progress = &mut self.exclusion;
        (progress.redemption, progress.token_check, progress.readmission) = Default::default();
    }

    pub(super) fn start_readmission(&mut self, resources: &mut Resources) {
        if self.exclusion.readmission.is_none()
            && let Some(exclusion) = self.peers.marks.exclusion
        {
            let revoked = Exclusion { is_revoked: true, ..exclusion };
            self.exclusion.readmission = Some(Readmission {
                cancellation: TokenRequest::default(),
                start_tick: resources.tick,
                revocation_ticket: self.write_exclusion(resources, Some(revoked)),
                informed_voters: Vec::new(),
            });
        }
    }

    /// Takes the steps that are due. It is called on every tick.
    pub(super) fn advance_exclusion(&mut self, context: &mut Context<M, T>) {
        self.finish_creation(&mut context.resources);
        let durable_ticket = context.resources.store.get_durable_ticket();
        if let Some((_, token)) =
            self.exclusion.ended_token.take_if(|(ticket, _)| *ticket <= durable_ticket)
        {
            discard_token(&context.resources, token);
        }
        let Some(exclusion) = self.peers.marks.exclusion else { return };
        if self.can_start_proof(context, &exclusion) {
            let redeem = |store: &dyn TokenStore| store.redeem_token(exclusion.token);
            let store = &mut context.resources.store;
            let write_probe = || store.flush_lazy_record(self.address.shard);
            if *self.exclusion.probe_ticket.get_or_insert_with(write_probe) <= durable_ticket
                && self.exclusion.redemption.poll_success(&context.resources, redeem)
            {
                let (shard, peer) = (self.address.shard, exclusion.peer.store);
                tracing::info!(%shard, %peer, "not waiting for a voter that was excluded");
                self.exclusion.proof = Some(exclusion);
                self.end_exclusion(&mut context.resources, exclusion.token);
            }
        } else if self.is_checking() {
            // Its membership may be outdated.
        } else if !self.membership.voters.contains(&exclusion.peer) {
            self.end_exclusion(&mut context.resources, exclusion.token);
        } else {
            // Its check may have come before this replica could act, and a follower gets no other message.
            let has_returned = (self.peers.get_peer(exclusion.peer.replica))
                .is_some_and(|peer| peer.trusted_check_tick.is_some());
            // The other exclusions can prove nothing, and a new one needs a new token. Without a valid
            // token only the partner can end one, so that happens while the partner is still up.
            if has_returned
                || self.detect_end_of_silence(&exclusion, context.resources.tick)
                || exclusion.is_revoked
                || self.exclusion.redemption.0.is_some()
                || !self.membership.voters.contains(&exclusion.partner)
                || self.exclusion.token_check.poll_invalidation(&context.resources, exclusion.token)
            {
                self.start_readmission(&mut context.resources);
            }
            self.advance_readmission(context, exclusion.token);
        }
    }

    /// Returns whether the leader hears the excluded voter again. After a pause or a hung disk, that voter
    /// sends another follower nothing. It is called on every tick.
    fn detect_end_of_silence(&mut self, exclusion: &Exclusion, tick: u64) -> bool {
        let partner = exclusion.partner;
        let expects_report = self.node.get_leader() == Some(partner.replica)
            && self.find_partner(exclusion.peer) == Some(partner)
            && self.peers.get_peer(partner.replica).is_some_and(|own| own.is_responsive(tick));
        let tick_count = &mut self.exclusion.unreported_tick_count;
        *tick_count = if expects_report { *tick_count + 1 } else { 0 };
        *tick_count >= REPORT_TIMEOUT_TICKS
    }

    fn advance_readmission(&mut self, context: &mut Context<M, T>, token: Token) {
        let voters = self.list_voters_awaited_for_readmission(context);
        let Some(readmission) = &mut self.exclusion.readmission else { return };
        let resources = &mut context.resources;
        let is_revoked = readmission.revocation_ticket <= resources.store.get_durable_ticket();
        let has_waited = resources.tick - readmission.start_tick >= MARK_WAIT_TICKS;
        let cancel = |store: &dyn TokenStore| store.cancel_token(token);
        if (is_revoked && voters.is_empty())
            || (has_waited && readmission.cancellation.poll_success(resources, cancel))
        {
            tracing::debug!(shard = %self.address.shard, "readmitting a voter");
            return self.end_exclusion(resources, token);
        }
        // Only a checked peer may get a mark, which would replace its evidence of an old disk.
        for voter in voters.iter().filter(|voter| is_revoked && self.get_response(voter).is_some())
        {
            resources.send_message(self.address, *voter, Body::MarkRequest(token));
        }
    }

    /// Returns the voters that have yet to sync the mark of a readmission, if one has started.
    pub(super) fn list_voters_awaited_for_readmission(
        &self,
        context: &Context<M, T>,
    ) -> Vec<Member> {
        let Some(readmission) = &self.exclusion.readmission else { return Vec::new() };
        let is_awaited = |voter: &&Member| {
            voter.replica != self.address.replica
                && !self.is_excluded(voter.replica)
                && !self.is_lost(context, voter.store)
                && !readmission.informed_voters.contains(&voter.replica)
        };
        self.membership.voters.iter().filter(is_awaited).copied().collect()
    }

    /// Returns whether a readmission has outlasted both of its ways.
    pub(super) fn is_readmission_blocked(&self, tick: u64) -> bool {
        (self.exclusion.readmission.as_ref())
            .is_some_and(|readmission| tick - readmission.start_tick >= EXCLUSION_TICKS)
    }

    /// Syncs the mark of the request, which the caller has recorded. A repeated request gets the response.
    pub(super) fn handle_mark_request(
        &mut self,
        resources: &mut Resources,
        from: Member,
        token: Token,
    ) {
        self.save_marks(resources);
        let Some(peer) = self.peers.register_peer(from, resources.tick) else { return };
        match peer.mark_write.filter(|(requested, _)| *requested == token) {
            Some((_, ticket)) if ticket <= resources.store.get_durable_ticket() => {
                resources.send_message(self.address, from, Body::MarkResponse(token));
            }
            Some(_) => {}
            None => {
                let ticket = resources.store.flush_lazy_record(self.address.shard);
                peer.mark_write = Some((token, ticket));
            }
        }
    }

    pub(super) fn handle_mark_response(&mut self, from: Member, token: Token) {
        if self.peers.marks.exclusion.is_some_and(|exclusion| exclusion.token == token)
            && let Some(readmission) = &mut self.exclusion.readmission
            && !readmission.informed_voters.contains(&from.replica)
        {
            readmission.informed_voters.push(from.replica);
        }
    }

    /// A proof is possible only once, so it waits until nothing else is missing. After a crash between
    /// the redemption and its record, only the partner could end the exclusion.
    fn can_start_proof(&self, context: &Context<M, T>, exclusion: &Exclusion) -> bool {
        let is_partner_late = self.get_check_stage(context) == CheckStage::Announcing
            && self.get_response(&exclusion.partner).is_some_and(|check| check.needs_announcement);
        context.resources.trust == Trust::RollbackMarkerMissing
            && !self.is_admitted()
            && !exclusion.is_revoked
            && (!is_partner_late || self.exclusion.redemption.0.is_some())
            && context.resources.tick >= self.check_deadline_tick
            && self.is_backed_by_partner(context, exclusion)
    }

    /// Returns whether each quorum that the disk may have forgotten includes the partner, and that
    /// has responded. A later membership was committed with the partner, which reports it or its learners.
    fn is_backed_by_partner(&self, context: &Context<M, T>, exclusion: &Exclusion) -> bool {
        let Exclusion { peer, partner, .. } = exclusion;
        let is_voter_set = |voters: &&[Member]| {
            voters.len() == 3
                && [peer.replica, partner.replica, self.address.replica]
                    .iter()
                    .all(|id| voters.iter().any(|voter| voter.replica == *id))
        };
        self.find_newest_membership().get_voter_sets().iter().any(is_voter_set)
            && !self.is_lost(context, partner.store)
            && (self.get_response(partner))
                .is_some_and(|check| matches!(check.view, ReplicaView::Applied { .. }))
    }

    /// Returns whether the replica has formed no quorum with `peer` that its disk lacks.
    pub(super) fn has_proven_exclusion(&self, context: &Context<M, T>, peer: &Member) -> bool {
        // A later membership does not void a proof that has verified the replica.
        self.exclusion.proof.is_some_and(|exclusion| {
            exclusion.peer == *peer
                && (!self.is_checking() || self.is_backed_by_partner(context, &exclusion))
        })
    }
}

/// Discards the token in the `marks` of a replica that is deleted. A retirement must not do that: a
/// superseded process retires its replicas in memory, while its successor needs their tokens.
pub(crate) fn discard_exclusion(resources: &Resources, marks: &PeerMarks) {
    if let Some(exclusion) = marks.exclusion {
        discard_token(resources, exclusion.token);
    }
}

fn discard_token(resources: &Resources, token: Token) {
    if let Some(token_store) = &resources.config.token_store {
        token_store.discard_token(token);
    }
}

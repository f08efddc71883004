//! Tells an operator what an unverified replica waits for, and applies a declared loss.

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::verification::{LossDeclaration, UnverifiedReplica};
use tuplelog_state::StateMachine;
use tuplelog_storage::Trust;

use super::Replica;
use crate::config::count_ticks;
use crate::context::Context;
use crate::message::{CheckStage, ReplicaView};

const FIRST_WARNING_TICKS: u64 = count_ticks(4_000);
const WARNING_INTERVAL_TICKS: u64 = count_ticks(30_000);

impl<M: StateMachine, T> Replica<M, T> {
    /// Returns what the replica waits for, or `None` if it can vote with all its peers.
    pub fn describe_verification(&self, context: &Context<M, T>) -> Option<UnverifiedReplica> {
        let stage = self.get_check_stage(context);
        let is_readmission_blocked = self.is_readmission_blocked(context.resources.tick);
        let mut awaited = match stage {
            CheckStage::Trusted if is_readmission_blocked => Vec::new(),
            CheckStage::Trusted => return None,
            _ if context.resources.trust == Trust::Trusted => return None,
            CheckStage::Verifying => self.list_awaited_peers(context),
            CheckStage::Announcing => self.list_uninformed_peers(context),
            CheckStage::CatchingUp(position) => (self.iter_binding_responses(context))
                .filter_map(|(member, check)| (check.position > position).then_some(member))
                .collect(),
        };
        if is_readmission_blocked {
            let voters = self.list_voters_awaited_for_readmission(context);
            awaited.retain(|peer| !voters.contains(peer));
            awaited.extend(voters);
        }
        let select_stores = |is_selected: &dyn Fn(&Member) -> bool| {
            awaited.iter().filter(|peer| is_selected(peer)).map(|peer| peer.store).collect()
        };
        Some(UnverifiedReplica {
            shard: self.address.shard,
            awaited_stores: select_stores(&|_| true),
            damaged_stores: select_stores(&|peer| {
                self.is_retired(peer) || self.is_peer_stalled(peer, context.resources.tick)
            }),
            // Also for a readmission: a copy of this store may have redeemed the token, and committed with `peer`.
            indispensable_stores: select_stores(&|peer| self.is_indispensable(context, peer)),
            has_majority: self.has_known_majority(context),
        })
    }

    pub(super) fn has_known_majority(&self, context: &Context<M, T>) -> bool {
        let is_known = |voter: &Member| {
            voter.replica == self.address.replica
                || (self.iter_binding_responses(context))
                    .any(|(member, _)| member == *voter && !self.is_retired(voter))
        };
        self.find_newest_membership().is_quorum(is_known)
    }

    fn is_retired(&self, peer: &Member) -> bool {
        self.get_response(peer).is_some_and(|check| matches!(check.view, ReplicaView::Retired))
    }

    /// Returns whether `peer` votes, or has reported a longer log than any other running replica. The
    /// logs of the others say nothing about a voter: a restored disk looks like one that has lagged.
    fn is_indispensable(&self, context: &Context<M, T>, peer: &Member) -> bool {
        let longest = (self.iter_binding_responses(context))
            .filter(|(member, _)| member != peer && !self.is_retired(member))
            .map(|(_, check)| check.position)
            .fold(self.node.get_last_position(), Ord::max);
        self.find_newest_membership().voters.contains(peer)
            || self.get_response(peer).is_some_and(|check| check.position > longest)
    }

    pub fn declare_loss(&mut self, context: &Context<M, T>, declaration: &LossDeclaration) {
        if let Some(own) = self.describe_verification(context)
            && declaration.applies_to(&own)
            && !declaration.is_refused_by(&own)
        {
            let (shard, store) = (self.address.shard, declaration.store);
            tracing::warn!(%shard, %store, "no longer waiting for a replica that is declared lost");
            self.declared_lost_stores.push(store);
        }
    }

    pub(super) fn warn_of_blocked_admission(&self, context: &Context<M, T>) {
        let waited_ticks = context.resources.tick.saturating_sub(self.check_deadline_tick);
        if waited_ticks % WARNING_INTERVAL_TICKS != FIRST_WARNING_TICKS {
            return;
        }
        let Some(own) = self.describe_verification(context) else { return };
        let stores = Vec::from_iter(own.awaited_stores.iter().map(StoreId::to_string)).join(", ");
        tracing::warn!(
            shard = %own.shard,
            "an unverified replica waits for the stores [{stores}], as after a reboot or a move; \
             `tuplelog status` prints the command that continues"
        );
    }
}

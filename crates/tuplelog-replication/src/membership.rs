//! The Raft configuration of a shard, and the steps that lead from it to a placement.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::{Member, ShardPlacement};
use tuplelog_protocol::codec::{self, DecodeError};
use tuplelog_protocol::format::{AddedIn, with_format};
use tuplelog_protocol::ids::{PlacementVersion, ReplicaId};

use crate::consensus::INVALID_REPLICA;

/// The voters and learners of a shard. Snapshots and log entries carry it whole, so a group runs
/// without a cluster map. The default value belongs to a replica that has no snapshot yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// The placement that the last change worked toward. Older placements are ignored.
    pub version: PlacementVersion,
    /// Whether the voters are exactly the members of that placement, with no learner.
    pub is_converged: bool,
    /// During a joint change, these are the voters before and after it.
    pub voters: Vec<Member>,
    pub learners: Vec<Member>,
    #[serde(with = "AddedIn::<6>")]
    pub joint_change: Option<Box<JointChange>>,
}

/// A change of several voters at once. Until it ends, a quorum is a majority of the old voters together
/// with a majority of the new ones. So the group survives each loss that both of those survive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JointChange {
    pub old_voters: Vec<Member>,
    pub new_voters: Vec<Member>,
}

/// Decodes a stored value that ends with a [`Membership`]. It has no version, but before format 6 it
/// ended before `joint_change`, so at most one of the two encodings fits its length.
pub(crate) fn decode_with_membership<T: DeserializeOwned>(data: &Bytes) -> Result<T, DecodeError> {
    codec::decode(data).or_else(|_| with_format(5, || codec::decode(data)))
}

/// How well a member follows its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Silent,
    Lagging,
    Current,
}

/// What a leader does next in order to reach a placement.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Propose(Membership),
    TransferLeadership(ReplicaId),
}

impl Membership {
    /// Returns the membership with which the members of `placement` found their group.
    pub fn from_placement(placement: &ShardPlacement) -> Self {
        let voters = placement.members.clone();
        Self { version: placement.version, is_converged: true, voters, ..Self::default() }
    }

    pub fn iter_members(&self) -> impl Iterator<Item = Member> {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// Returns whether there is a voter, the replica ids are distinct and not 0, and a joint change
    /// consists of the voters.
    pub fn is_well_formed(&self) -> bool {
        let mut ids = BTreeSet::from([INVALID_REPLICA]);
        let sets = self.get_voter_sets();
        sets.iter().all(|set| !set.is_empty() && find_absent(set, &self.voters).is_none())
            && find_absent(&self.voters, &sets.concat()).is_none()
            && self.iter_members().all(|member| ids.insert(member.replica))
    }

    /// Returns the voters before and after a joint change. Without one, they are equal.
    pub fn get_voter_sets(&self) -> [&[Member]; 2] {
        match &self.joint_change {
            Some(change) => [&change.old_voters, &change.new_voters],
            None => [&self.voters; 2],
        }
    }

    /// Returns whether the selected voters can elect a leader and commit.
    pub fn is_quorum(&self, is_selected: impl Fn(&Member) -> bool) -> bool {
        self.get_voter_sets().iter().all(|voters| is_majority(voters, &is_selected))
    }

    /// Returns whether a majority remains without any one voter. A shard with one replica has two
    /// voters while it moves, and needs both.
    pub fn can_commit_without_one_voter(&self) -> bool {
        self.voters.len() > 2
    }

    /// Returns the next step toward `placement`, or `None` if there is none to take yet.
    ///
    /// A step changes one member, or begins or ends a joint change, so any two consecutive quorums
    /// overlap. Voters are removed last, so the shard never has fewer copies than before.
    pub fn plan_step(
        &self,
        placement: &ShardPlacement,
        leader: ReplicaId,
        get_health: impl Fn(Member) -> Health,
    ) -> Option<Step> {
        let members = &placement.members;
        let is_current = |member: &Member| get_health(*member) == Health::Current;
        if let Some(JointChange { new_voters, .. }) = self.joint_change.as_deref() {
            // It cannot be undone, so it ends even if the placement has changed.
            let next = Self { voters: new_voters.clone(), joint_change: None, ..self.clone() };
            return next.plan_removal(placement, leader, is_current);
        }
        if placement.version < self.version || members.is_empty() {
            return None;
        }
        let mut next = Self { version: placement.version, ..self.clone() };
        if let Some(learner) = find_absent(&self.learners, members) {
            next.learners.retain(|other| *other != learner);
        } else if let Some(member) = find_absent(members, &self.iter_members().collect::<Vec<_>>())
        {
            next.learners.push(member);
        } else if self.needs_joint_change(members) {
            if !self.learners.iter().all(is_current) || !is_majority(members, is_current) {
                return None;
            }
            next.voters.append(&mut next.learners);
            next.joint_change = Some(Box::new(JointChange {
                old_voters: self.voters.clone(),
                new_voters: members.clone(),
            }));
        } else if !self.learners.is_empty() {
            let index = self.learners.iter().position(is_current)?;
            next.voters.push(next.learners.remove(index));
        } else if let Some(extra) = (self.voters.iter().filter(|voter| !members.contains(voter)))
            .min_by_key(|voter| (voter.replica == leader, get_health(**voter)))
        {
            next.voters.retain(|voter| voter != extra);
            return next.plan_removal(placement, leader, is_current);
        }
        next.record_convergence(placement);
        (next != *self).then_some(Step::Propose(next))
    }

    /// Returns whether several voters change. Single steps would pass through an even number of voters,
    /// of which one rack can have half. Fewer than three voters survive no loss anyway.
    fn needs_joint_change(&self, members: &[Member]) -> bool {
        let extra_count = self.voters.iter().filter(|voter| !members.contains(voter)).count();
        self.learners.len() + extra_count > 1 && self.voters.len().min(members.len()) > 2
    }

    /// Returns the step toward this membership, which lacks voters of the one before it.
    fn plan_removal(
        mut self,
        placement: &ShardPlacement,
        leader: ReplicaId,
        is_current: impl Fn(&Member) -> bool,
    ) -> Option<Step> {
        if self.voters.iter().all(|voter| voter.replica != leader) {
            let successor =
                self.voters.iter().filter(|voter| is_current(voter)).max_by_key(|voter| {
                    (
                        placement.members.contains(voter),
                        Some(voter.store) == placement.preferred_leader,
                    )
                })?;
            return Some(Step::TransferLeadership(successor.replica));
        }
        self.record_convergence(placement);
        self.is_quorum(is_current).then_some(Step::Propose(self))
    }

    fn record_convergence(&mut self, placement: &ShardPlacement) {
        self.is_converged = self.version == placement.version
            && self.learners.is_empty()
            && self.joint_change.is_none()
            && find_absent(&self.voters, &placement.members).is_none()
            && find_absent(&placement.members, &self.voters).is_none();
    }
}

fn is_majority(voters: &[Member], is_selected: impl Fn(&Member) -> bool) -> bool {
    voters.iter().filter(|voter| is_selected(voter)).count() > voters.len() / 2
}

/// Returns the first of `members` that is not among `others`.
pub(crate) fn find_absent(members: &[Member], others: &[Member]) -> Option<Member> {
    members.iter().find(|member| !others.contains(member)).copied()
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::ids::{ShardId, StoreId};

    use super::*;

    fn build_placement(version: u64, ids: &[u64]) -> ShardPlacement {
        let build_member = |id: &u64| Member { replica: ReplicaId(*id), store: StoreId(*id) };
        ShardPlacement {
            shard: ShardId::CONTROL,
            version: PlacementVersion(version),
            members: ids.iter().map(build_member).collect(),
            retiring: Vec::new(),
            preferred_leader: None,
        }
    }

    /// Takes every possible step as leader 1, and returns the result and any final transfer.
    fn take_steps(target: &ShardPlacement, silent_ids: &[u64]) -> (Membership, Option<Step>) {
        let get_health = |member: Member| match silent_ids.contains(&member.replica.0) {
            true => Health::Silent,
            false => Health::Current,
        };
        let mut membership = Membership::from_placement(&build_placement(2, &[1, 2, 3]));
        loop {
            match membership.plan_step(target, ReplicaId(1), get_health) {
                Some(Step::Propose(next)) => membership = next,
                step => return (membership, step),
            }
        }
    }

    #[test]
    fn silent_voter_is_replaced() {
        let target = build_placement(3, &[1, 2, 4]);
        assert_eq!(take_steps(&target, &[3]), (Membership::from_placement(&target), None));
    }

    #[test]
    fn voter_stays_while_its_replacement_is_silent() {
        let (membership, _) = take_steps(&build_placement(3, &[1, 2, 4]), &[4]);
        assert_eq!((membership.voters.len(), membership.is_converged), (3, false));
    }

    #[test]
    fn removal_that_would_leave_no_responding_majority_waits() {
        let (membership, _) = take_steps(&build_placement(3, &[1, 2]), &[2]);
        assert_eq!(membership.voters.len(), 3);
    }

    #[test]
    fn leader_transfers_leadership_instead_of_removing_itself() {
        let (_, step) = take_steps(&build_placement(3, &[4]), &[]);
        assert_eq!(step, Some(Step::TransferLeadership(ReplicaId(4))));
    }

    #[test]
    fn older_placement_is_ignored() {
        let (membership, _) = take_steps(&build_placement(1, &[1]), &[]);
        assert_eq!(membership.version, PlacementVersion(2));
    }
}

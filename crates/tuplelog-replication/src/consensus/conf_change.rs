//! A membership as raft-rs sees it.

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use tuplelog_protocol::cluster::Member;

use crate::membership::{JointChange, Membership, find_absent};

pub(super) fn build_conf_state(membership: &Membership) -> ConfState {
    let list_ids = |members: &[Member]| members.iter().map(|member| member.replica.0).collect();
    let (voters, outgoing) = match &membership.joint_change {
        Some(change) => (&change.new_voters, &change.old_voters[..]),
        None => (&membership.voters, &[][..]),
    };
    ConfState {
        voters: list_ids(voters),
        voters_outgoing: list_ids(outgoing),
        learners: list_ids(&membership.learners),
        ..Default::default()
    }
}

/// Returns the raft-rs change from `old` to `next`, or `None` if they have the same members.
pub(super) fn compute_conf_change(old: &Membership, next: &Membership) -> Option<ConfChangeV2> {
    if old.joint_change.is_some() {
        // An empty change ends the joint configuration.
        return Some(ConfChangeV2::default());
    }
    if let Some(JointChange { old_voters, new_voters }) = next.joint_change.as_deref() {
        let changes = next.voters.iter().filter_map(|voter| {
            match (old_voters.contains(voter), new_voters.contains(voter)) {
                (true, true) => None,
                (false, _) => Some(build_change(ConfChangeType::AddNode, *voter)),
                (_, false) => Some(build_change(ConfChangeType::RemoveNode, *voter)),
            }
        });
        let transition = ConfChangeTransition::Explicit;
        return Some(ConfChangeV2 { transition, changes: changes.collect(), ..Default::default() });
    }
    let (change_type, member) = if let Some(voter) = find_absent(&next.voters, &old.voters) {
        (ConfChangeType::AddNode, voter)
    } else if let Some(learner) = find_absent(&next.learners, &old.learners) {
        (ConfChangeType::AddLearnerNode, learner)
    } else {
        let is_removed = |member: &Member| next.iter_members().all(|other| other != *member);
        (ConfChangeType::RemoveNode, old.iter_members().find(is_removed)?)
    };
    Some(ConfChangeV2 {
        changes: vec![build_change(change_type, member)].into(),
        ..Default::default()
    })
}

fn build_change(change_type: ConfChangeType, member: Member) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: member.replica.0, ..Default::default() }
}

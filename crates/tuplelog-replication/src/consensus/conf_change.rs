//! A membership as raft-rs sees it.

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState};
use tuplelog_protocol::cluster::Member;

use crate::membership::{Membership, find_absent};

pub(super) fn build_conf_state(membership: &Membership) -> ConfState {
    let list_ids = |members: &[Member]| members.iter().map(|member| member.replica.0).collect();
    ConfState {
        voters: list_ids(&membership.voters),
        learners: list_ids(&membership.learners),
        ..Default::default()
    }
}

/// Returns the raft-rs change from `old` to `next`, or `None` if they have the same members.
pub(super) fn compute_conf_change(old: &Membership, next: &Membership) -> Option<ConfChangeV2> {
    let (change_type, member) = if let Some(voter) = find_absent(&next.voters, &old.voters) {
        (ConfChangeType::AddNode, voter)
    } else if let Some(learner) = find_absent(&next.learners, &old.learners) {
        (ConfChangeType::AddLearnerNode, learner)
    } else {
        let is_removed = |member: &Member| next.iter_members().all(|other| other != *member);
        (ConfChangeType::RemoveNode, old.iter_members().find(is_removed)?)
    };
    let change = ConfChangeSingle { change_type, node_id: member.replica.0, ..Default::default() };
    Some(ConfChangeV2 { changes: vec![change].into(), ..Default::default() })
}

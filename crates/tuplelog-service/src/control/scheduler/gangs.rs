//! Chooses the machines of a gang: the healthiest ones, those that it already has, and then the fewest racks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::ids::AgentId;
use tuplelog_state::control::SlotKind;

/// How much an agent is to be avoided. The order of the fields is the order of importance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MachineRank {
    /// It is silent, or its links are suspected.
    pub is_unreachable: bool,
    /// The gang moves, and every one of its failures has included that agent.
    pub is_common_to_failures: bool,
    /// The gang has failed there.
    pub is_suspect: bool,
    pub penalty: Duration,
    /// A surviving machine has its parts of the last checkpoint in memory.
    pub is_new: bool,
    pub kind: SlotKind,
}

/// An agent with capacity for one machine of the gang.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate<'a> {
    pub rank: MachineRank,
    pub used_slot_count: usize,
    pub agent: AgentId,
    pub rack: &'a str,
}

/// Returns `machine_count` of `candidates` by machine index, if there are that many. Each of `previous_agents` that
/// is chosen keeps its index, and the others are in order of rank.
pub(super) fn choose_machines(
    mut candidates: Vec<Candidate<'_>>,
    machine_count: usize,
    previous_agents: &[AgentId],
) -> Option<Vec<AgentId>> {
    candidates.sort_unstable();
    let last_rank = candidates.get(machine_count - 1)?.rank;
    let mut chosen = Vec::from_iter(candidates.iter().take_while(|row| row.rank < last_rank));
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for candidate in candidates.iter().filter(|row| row.rank == last_rank) {
        racks.entry(candidate.rack).or_default().push(candidate);
    }
    let used_racks = BTreeSet::from_iter(chosen.iter().map(|row| row.rack));
    while let missing_count @ 1.. = machine_count - chosen.len() {
        // Among the racks that complete the gang, the emptiest wins, so that the loss of one restarts few gangs.
        let rank_rack = |(name, members): &(&&str, &Vec<&Candidate<'_>>)| {
            let count = members.len().min(missing_count);
            let max_load = members[count - 1].used_slot_count;
            (!used_racks.contains(*name), Reverse(count), max_load, Reverse(members.len()))
        };
        let (&name, _) = racks.iter().min_by_key(rank_rack).expect("enough have `last_rank`");
        chosen.extend(racks.remove(name).into_iter().flatten().take(missing_count));
    }
    let mut others = Vec::from_iter(chosen.into_iter().map(|row| row.agent));
    let mut take_agent = |agent| others.extract_if(.., |other| other == agent).next();
    let kept = (0..machine_count).map(|index| previous_agents.get(index).and_then(&mut take_agent));
    let (kept, mut others) = (Vec::from_iter(kept), others.into_iter());
    kept.into_iter().map(|agent| agent.or_else(|| others.next())).collect()
}

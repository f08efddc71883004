//! Chooses the workers that must move because they are cut off from the servers, while their agent
//! is not.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_state::control::{ControlState, LeaseExpiry};

/// Returns the processes to move off each agent. `isolated_holders` is the verdict of the health
/// monitor. An agent does not say which of its workers is isolated, so `is_lease_expired` selects
/// them. A paused worker reports no isolation, and so is never moved for its silence alone.
pub(super) fn plan_evacuations(
    state: &ControlState,
    isolated_holders: Vec<LeaseHolder>,
    is_lease_expired: impl Fn(ProcessId) -> bool,
) -> BTreeMap<AgentId, BTreeSet<ProcessId>> {
    let mut processes = Vec::new();
    for holder in isolated_holders {
        match holder {
            LeaseHolder::Agent(id) => {
                let assigned = state.agents().get(&id).into_iter().flat_map(|own| own.processes());
                processes.extend(assigned.filter(|&process| is_lease_expired(process)));
            }
            LeaseHolder::Process(id, incarnation) => {
                // A report outlives a move, and the incarnation lasts until the next worker opens.
                let current = (state.get_process(id))
                    .filter(|own| own.is_open() && own.incarnation() == incarnation);
                processes.extend(current.map(|_| id));
            }
        }
    }
    let mut evacuations = BTreeMap::<_, BTreeSet<_>>::new();
    for id in processes {
        if let Some(process) = state.get_process(id).filter(|process| !process.is_finished())
            && let Some(agent) = process.agent()
        {
            evacuations.entry(agent).or_default().insert(id);
        }
    }
    // If most machines have the fault, a worker would find it on its next machine too.
    let agent_count = state.agents().values().filter(|agent| !agent.is_lost).count();
    if 2 * evacuations.len() > agent_count {
        evacuations.clear();
    }
    evacuations
}

/// Returns the expiry of the finished processes of `agent`, if it has any. The agent renews its lease
/// through other servers, but cannot report an exit to the leader, so the job would never end.
pub(super) fn plan_retirement(state: &ControlState, agent: AgentId) -> Option<LeaseExpiry> {
    let get_assignment =
        |id| Some((id, state.get_process(id).filter(|own| own.is_finished())?.epoch()));
    let lost_assignments: Vec<_> =
        state.agents().get(&agent)?.processes().filter_map(get_assignment).collect();
    (!lost_assignments.is_empty()).then(|| LeaseExpiry {
        lost_agents: vec![agent],
        lost_assignments,
        ..LeaseExpiry::default()
    })
}

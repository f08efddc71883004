//! Loans between workers of different shapes (R26).

use tuplelog_protocol::gang::{GangEndpoint, GangEvent, WorkerShape};

use super::*;

fn list_assigned_names(state: &ControlState) -> BTreeSet<String> {
    let assignments = state.agents().keys().flat_map(|agent| state.list_assignments(agent.0));
    assignments.map(|assignment| assignment.name).collect()
}

/// Opens and verifies one worker that has not opened yet, and returns whether there is one.
fn start_next_worker(state: &mut ControlState) -> bool {
    let mut assignments = state.agents().keys().flat_map(|agent| state.list_assignments(agent.0));
    let next = assignments.find(|row| state.get_process(row.process).unwrap().is_starting());
    drop(assignments);
    let Some(worker) = next else { return false };
    for agent in state.list_agents(worker.process).into_iter().filter(|_| worker.gang.is_some()) {
        let endpoint =
            GangEndpoint { host: "host".into(), address: ([127, 0, 0, 1], 1).into(), token: 1 };
        let event = GangEvent::Listening(endpoint);
        state
            .run_command(ControlCommand::ReportGangMachine(worker.get_id(), agent, event))
            .unwrap();
    }
    state.start_worker(&worker);
    true
}

#[test]
fn barrier_opens_for_any_shapes_that_each_fit_and_the_first_placement_returns() {
    for seed in 0..500 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut state, mut spec) = (create_state(), build_job("worker", 1));
        let (agent_count, slot_count) = (random.u32(1..=3), random.u32(1..=3));
        let build_group = |index| ProcessGroup {
            name: format!("group-{index}"),
            count: random.u32(1..=3),
            shape: WorkerShape {
                machine_count: random.u32(1..=agent_count),
                slots_per_machine: random.u32(1..=slot_count),
                ..WorkerShape::default()
            },
            ..spec.groups[0].clone()
        };
        spec.groups = (0..3).map(build_group).collect();
        (1..=agent_count.into()).for_each(|agent| state.add_agent(agent, agent, 30));
        state.submit_spec(1, spec).unwrap();
        while start_next_worker(&mut state) {}
        state.suspend_job_at_once();
        (1..=agent_count.into()).for_each(|agent| state.add_agent(agent, agent, slot_count));
        state.change_first_job(JobChange::Resume).unwrap();
        let first_names = list_assigned_names(&state);

        let start_count = (0..100).take_while(|_| start_next_worker(&mut state)).count();

        assert!(start_count < 100 && !state.is_job_barrier_closed(JOB), "seed {seed}");
        assert_eq!(list_assigned_names(&state), first_names, "seed {seed}");
    }
}

//! What the exit of a worker counts as, and what an agent finds when it returns.

use super::*;

#[test]
fn drained_agent_stays_drained_under_a_new_id() {
    let mut state = create_state();
    state.add_agent(1, 1, 1);
    let change = tuplelog_protocol::control::AgentChange::Drain;
    state.run_command(ControlCommand::ChangeAgent { agent: AgentId(1), change }).unwrap();

    let rebooted = AgentDescriptor { id: AgentId(2), ..build_agent(1, 1, 1) };
    state.run_command(ControlCommand::RegisterAgent(rebooted)).unwrap();
    state.add_agent(3, 1, 1);

    assert_eq!([2, 3].map(|id| state.agents()[&AgentId(id)].is_draining), [true, false]);
}

/// Returns whether a machine fault of the worker `name` counts toward the failure of its job.
fn is_fault_counted(state: &ControlState, name: &str) -> bool {
    let worker = state.list_assignments(1).into_iter().find(|row| row.name == name).unwrap();
    let (cause, output_tail) = (ExitCause::MachineFault("no directory".into()), String::new());
    let report = ExitReport { process: worker.process, epoch: worker.epoch, cause, output_tail };
    !state.predict_failure_history(&report).unwrap().counts.is_empty()
}

#[test]
fn machine_fault_is_exempt_only_in_a_directory_in_which_a_worker_has_run() {
    let mut state = create_state();
    state.add_agent(1, 1, 9);
    let mut spec = build_job("loader", 2);
    let mut group = ProcessGroup { name: "model".into(), ..spec.groups[0].clone() };
    group.launch.working_directory = Some("/misspelled".into());
    spec.groups.push(group);
    state.submit_spec(1, spec).unwrap();
    assert!(is_fault_counted(&state, "loader-1"));

    let first = state.list_assignments(1).remove(0);
    state.open_worker(&first).unwrap();

    assert!(!is_fault_counted(&state, "loader-1"));
    assert!(is_fault_counted(&state, "model-0"));
}

#[test]
fn child_and_program_of_a_running_job_outlast_an_outage_until_the_job_is_updated() {
    let mut state = create_state();
    state.add_agent(1, 1, 9);
    state.submit_spec(1, build_job("worker", 1)).unwrap();
    let worker = state.list_assignments(1).remove(0);
    assert!(!state.has_program_run(worker.process));
    state.open_worker(&worker).unwrap();
    state.run_command(build_spawn(worker.process, 1, 1, "child")).unwrap();

    assert!(!is_fault_counted(&state, "child"));
    assert!(state.has_program_run(worker.process));
    assert!(!state.has_program_run(worker.process.next()));

    state.stop_job(JOB, JobState::Suspended);
    let (revision, spec) = (state.get_job().revision, build_job("worker", 1));
    state.run_command(ControlCommand::UpdateJob { job: JOB, revision, spec }).unwrap();
    state.change_first_job(JobChange::Resume).unwrap();
    assert!(is_fault_counted(&state, "worker-0") && !state.has_program_run(worker.process));
}

use super::*;

fn delete_space(state: &mut ControlState, space: u64) {
    state.run_command(ControlCommand::DeleteSpace { space: SpaceId(space) }).unwrap();
}

fn build_creation(name: &str, version: SpaceTableVersion) -> ControlCommand {
    ControlCommand::CreateSpace { name: name.into(), settings: SpaceSettings::default(), version }
}

#[test]
fn request_delayed_past_a_deletion_does_not_create_the_space_again() {
    let creation = build_creation(SPACE, SpaceTableVersion::default());
    for command in [build_first_open(build_open("a", 0, 7)), creation] {
        let mut state = create_state();
        state.send_request(command.clone()).unwrap();
        delete_space(&mut state, 1);
        let version = SpaceTableVersion { last_space: SpaceId(1), deletion_count: 1 };
        assert_eq!(state.send_request(command), Ok(ControlResponse::SpacesChanged(version)));
        assert!(state.list_spaces().is_empty());
    }
}

#[test]
fn open_delayed_past_a_deletion_does_not_fence_the_same_name_in_a_new_space() {
    let mut state = create_state();
    state.open_next("a", None).unwrap();
    let guard = OpenGuard::Spaces(state.tables.spaces.get_version());
    delete_space(&mut state, 1);
    let opened = state.open_next("a", None).unwrap();
    state.send_request(ControlCommand::Open(build_open("a", 1, 7), guard)).unwrap();
    assert_eq!(state.describe_process(SPACE, "a"), Ok(opened));
}

#[test]
fn worker_of_a_deleted_space_does_not_open_the_same_name_and_epoch_in_a_new_one() {
    let mut state = create_state();
    state.add_agent(1, 1, 1);
    state.submit_spec(1, build_job("model", 1)).unwrap();
    let old = state.list_assignments(1).remove(0);
    delete_space(&mut state, 1);
    state.submit_spec(2, build_job("model", 1)).unwrap();
    let new = state.list_assignments(1).remove(0);
    assert_eq!((&old.name, old.epoch), (&new.name, new.epoch));

    let open = Open { assignment: Some(old.epoch), ..build_open(&old.name, 0, 7) };
    let command = ControlCommand::Open(open, OpenGuard::Process(old.process));
    assert_eq!(state.send_request(command), Err(Refusal::Finished));
    assert_eq!(state.open_worker(&new).unwrap().incarnation, Incarnation(1));
}

#[test]
fn deletion_of_another_space_does_not_delay_an_open_of_an_existing_one() {
    let mut state = create_state();
    state.open_next("a", None).unwrap();
    let version = state.tables.spaces.get_version();
    state.send_request(build_creation("other", version)).unwrap();
    delete_space(&mut state, 2);
    let command = ControlCommand::Open(build_open("a", 1, 7), OpenGuard::Spaces(version));
    assert!(matches!(state.send_request(command), Ok(ControlResponse::Opened(_))));
}

#[test]
fn handles_of_one_job_form_a_group_of_one_name_in_each_space() {
    let mut state = create_state();
    state.add_agent(1, 1, 1);
    state.submit_spec(1, build_job("worker", 1)).unwrap();
    let workers = state.list_assignments(1);
    let handles_by_space = ["ocean", "ice"].map(|space| {
        ["first", "second", "third"].map(|name| {
            let (worker, worker_epoch) = (Some(workers[0].process), Some(workers[0].epoch));
            let open = Open { space: space.into(), worker, worker_epoch, ..build_open(name, 0, 0) };
            state.send_request(build_first_open(open)).unwrap();
            let opened = state.describe_process(space, name).unwrap();
            (opened.process, opened.incarnation)
        })
    });
    for [first, second, third] in handles_by_space {
        assert!(!state.has_missed_group(first.0, "tiles"));
        let members = vec![first, second];
        let formation = tuplelog_protocol::group::Formation { name: "tiles".into(), members };
        state.run_command(ControlCommand::FormGroup(formation)).unwrap();
        assert!(state.has_missed_group(third.0, "tiles"));
    }
}

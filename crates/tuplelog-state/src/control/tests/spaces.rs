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
    state.open_next("a").unwrap();
    let guard = OpenGuard::Spaces(state.tables.spaces.get_version());
    delete_space(&mut state, 1);
    let opened = state.open_next("a").unwrap();
    state.send_request(ControlCommand::Open(build_open("a", 1, 7), guard)).unwrap();
    assert_eq!(state.describe_process(SPACE, "a", 0), Ok(opened));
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

    assert_eq!(state.open_worker(&old), Err(Refusal::Finished));
    assert_eq!(state.open_worker(&new).unwrap().incarnation, Incarnation(1));
}

#[test]
fn deletion_of_another_space_does_not_delay_an_open_of_an_existing_one() {
    let mut state = create_state();
    state.open_next("a").unwrap();
    let version = state.tables.spaces.get_version();
    state.send_request(build_creation("other", version)).unwrap();
    delete_space(&mut state, 2);
    let command = ControlCommand::Open(build_open("a", 1, 7), OpenGuard::Spaces(version));
    assert!(matches!(state.send_request(command), Ok(ControlResponse::Opened(_))));
}

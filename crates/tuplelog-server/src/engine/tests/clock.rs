//! Steps of the wall clock.

use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::job::{JobSpec, Launch, ProcessGroup};

use super::*;

#[test]
fn event_times_follow_a_step_of_the_wall_clock() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = TestStore::open_directory(directory.path(), u64::MAX);
    store.bootstrap_cluster();
    let unix_time = Duration::from_hours(1000);
    let (engine, _) = &mut store.engines[LAYOUT.get_index(ShardId::CONTROL)];
    engine.handle_input(store.now, EngineInput::UnixTime(unix_time));

    let launch = Launch { command: vec!["true".into()], ..Launch::default() };
    let spec = JobSpec::new("ocean", vec![ProcessGroup::new("worker", 1, launch)], 1);
    store.query_control(ControlRequest::SubmitJob { token: 1, spec });

    let response = store.query_control(ControlRequest::ListJobEvents { job: JobId(1), start: 0 });
    let ControlResponse::Events(events) = response else { panic!("{response:?}") };
    assert_eq!(events[0].1.time.as_secs(), unix_time.as_secs());
}

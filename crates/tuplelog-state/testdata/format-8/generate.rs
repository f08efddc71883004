//! Wrote `control.bin`, as a module of the model test of the control state. Some logs are random
//! executions, and the others begin with logs of format 7 and their conversion.

use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::group::Formation;
use tuplelog_protocol::program::{Program, ProgramCheck, ProgramFile};

use super::*;

type Segment = (Payload, Payload);

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/testdata");

impl Model {
    fn take_segment(&mut self) -> Segment {
        let mut snapshot = Vec::new();
        self.replica.capture_snapshot().write_to(&mut snapshot).unwrap();
        (Payload(codec::encode(&std::mem::take(&mut self.log))), Payload(snapshot.into()))
    }

    /// Changes the rows that the random steps leave alone.
    fn run_other_commands(&mut self) {
        let lists =
            self.state.agents().values().map(|agent| self.state.build_assignment_list(agent));
        for assignment in Vec::from_iter(lists.flat_map(|list| list.assignments)) {
            let build_file =
                |name: &str| ProgramFile { name: name.into(), digest: Digest([7; 16]) };
            let program = Program { main: build_file("model"), files: vec![build_file("library")] };
            let check = program.build_check(assignment.get_id(), 0);
            let Assignment { process, incarnation, name, .. } = assignment;
            let members = vec![(process, incarnation)];
            for command in [
                ControlCommand::CheckProgram(ProgramCheck { files: Some(program.files), ..check }),
                ControlCommand::FormGroup(Formation {
                    name,
                    members_digest: Digest([8; 16]),
                    members,
                }),
                build_spawn(process, incarnation.0, 1 << 20, &format!("child-{process}")),
            ] {
                _ = self.execute(command);
            }
        }
        _ = self.execute(build_first_open(build_open("external", 0, 1)));
    }

    fn record_end(&mut self) -> [Segment; 3] {
        self.run_other_commands();
        let running = self.take_segment();
        for JobSummary { id: job, revision, .. } in self.state.list_jobs() {
            _ = self.execute(ControlCommand::ChangeJob {
                job,
                revision,
                change: JobChange::Cancel,
            });
        }
        let cancelled = self.take_segment();
        _ = self.execute(ControlCommand::DeleteJob { job: JOB });
        _ = self.execute(ControlCommand::DeleteSpace { space: SpaceId(1) });
        [running, cancelled, self.take_segment()]
    }
}

fn record_random_log(seed: u64) -> Vec<Segment> {
    let mut model = Model::new(seed);
    let record_steps = |_| {
        (0..100).for_each(|_| model.take_random_step());
        model.take_segment()
    };
    let mut segments = Vec::from_iter((0..3).map(record_steps));
    if seed.is_multiple_of(2) {
        model.run_to_completion();
    }
    segments.extend(model.record_end());
    segments
}

fn continue_old_log(mut segments: Vec<Segment>) -> Vec<Segment> {
    let replica = ControlMachine::restore_snapshot(&segments.last().unwrap().1.0).unwrap();
    let state = replica.get_state().clone();
    segments.extend(Model { replica, state, log: Vec::new(), ..Model::new(0) }.record_end());
    segments
}

#[test]
#[ignore = "it records a fixture, which a release must never write again"]
fn record_fixture() {
    assert_eq!(tuplelog_protocol::version::CONTROL_FORMAT_VERSION, 8);
    let old_logs = std::fs::read(format!("{DIRECTORY}/format-7/control.bin")).unwrap();
    let old_logs: Vec<Vec<Segment>> = codec::decode(&old_logs.into()).unwrap();
    let continued_logs = old_logs.into_iter().take(8).map(continue_old_log);
    let logs = Vec::from_iter((0..16).map(record_random_log).chain(continued_logs));
    std::fs::write(format!("{DIRECTORY}/format-8/control.bin"), codec::encode(&logs)).unwrap();
}

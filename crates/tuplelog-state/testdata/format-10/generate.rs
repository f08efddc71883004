//! Wrote `control.bin` with release 0.8.0, as a module of `control/tests/arbitrary_commands.rs`. The logs are
//! random commands with gangs and elastic groups. Half of them continue a log of format 8.

use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::job::StandbyMode;

use super::*;
use crate::StateMachine;

type Segment = (Payload, Payload);

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/testdata");

struct Recorder {
    machine: ControlMachine,
    log: Vec<ControlEntry>,
    random: fastrand::Rng,
}

impl Recorder {
    /// Also runs the assignments that follow.
    fn execute(&mut self, command: ControlCommand) {
        let (version, time) = (StateVersion(self.random.u64(..)), Duration::from_secs(1 << 30));
        for entry in self.machine.create_working_copy().execute(command, time, version).0 {
            self.log.push(entry.clone());
            self.machine.apply(entry, &mut Vec::new());
        }
        self.machine.assert_invariants();
        if let Some(command) = self.machine.get_state().plan_assignment() {
            self.execute(command);
        }
    }

    fn take_random_step(&mut self) {
        let random = &mut self.random;
        let step =
            (random.u8(..KIND_COUNT + 15), random.u64(..8), random.u64(..6), random.u64(..4));
        let build = if random.bool() { build_gang_command } else { build_command };
        let mut command = build(self.machine.get_state(), step);
        if let ControlCommand::SubmitJob { token, .. } = &mut command {
            *token = random.u64(..);
        }
        match &mut command {
            ControlCommand::SubmitJob { spec, .. } | ControlCommand::UpdateJob { spec, .. } => {
                let is_plain = spec.groups[0].shape == WorkerShape::default();
                spec.standby_mode = if is_plain { StandbyMode::Warm } else { StandbyMode::Cold };
                spec.groups[0].spare_count = is_plain.into();
            }
            ControlCommand::CommitCheckpoint { manifests, .. } => {
                manifests[0].is_streamed = random.bool();
            }
            ControlCommand::RegisterAgent(agent) if random.u8(..4) > 0 => {
                agent.slot_count = 8;
                agent.resources = Resources { core_count: 16, memory_bytes: 16, gpu_count: 16 };
            }
            _ => {}
        }
        self.execute(command);
        for report in self.machine.get_state().list_gang_exits().into_iter().filter(|_| step.2 == 0)
        {
            self.execute(ControlCommand::ReportExit(report, FailureAction::Restart));
        }
    }

    fn record_segment(&mut self) -> Segment {
        (0..250).for_each(|_| self.take_random_step());
        let mut snapshot = Vec::new();
        self.machine.capture_snapshot().write_to(&mut snapshot).unwrap();
        (Payload(codec::encode(&std::mem::take(&mut self.log))), Payload(snapshot.into()))
    }
}

fn record_log((seed, mut segments): (u64, Vec<Segment>)) -> Vec<Segment> {
    let restore = |segment: &Segment| ControlMachine::restore_snapshot(&segment.1.0).unwrap();
    let (machine, random) = (segments.last().map(restore), fastrand::Rng::with_seed(seed));
    let mut recorder = Recorder { machine: machine.unwrap_or_default(), log: Vec::new(), random };
    if segments.is_empty() {
        list_founding_commands()
            .map(ControlCommand::Cluster)
            .into_iter()
            .for_each(|command| recorder.execute(command));
    }
    segments.extend((0..3).map(|_| recorder.record_segment()));
    let state = recorder.machine.get_state();
    let rows = state.list_processes(&ProcessFilter::Space(SPACE.into()), ProcessId(0));
    println!(
        "{seed}: {:?}",
        Vec::from_iter(
            rows.unwrap_or_default().iter().map(|row| (row.state, row.further_agents.len()))
        )
    );
    segments
}

#[test]
#[ignore = "it records a fixture, which a release must never write again"]
fn record_fixture() {
    assert_eq!(tuplelog_protocol::version::CONTROL_FORMAT_VERSION, 10);
    let old_logs = std::fs::read(format!("{DIRECTORY}/format-8/control.bin")).unwrap();
    let old_logs: Vec<Vec<Segment>> = codec::decode(&old_logs.into()).unwrap();
    let prefixes = old_logs.into_iter().take(6).flat_map(|log| [log[..1].to_vec(), Vec::new()]);
    let logs = Vec::from_iter((0..).zip(prefixes).map(record_log));
    std::fs::write(format!("{DIRECTORY}/format-10/control.bin"), codec::encode(&logs)).unwrap();
}

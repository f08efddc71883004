//! Wrote `control.bin`, as an example of `tuplelog-state` at commit 5985f2cd. Format 7 has the commands of
//! format 6 with other effects, so this adds workers whose handles spawn in other spaces, and deletions of
//! those. Some logs begin with segments of earlier formats.

#[allow(dead_code)]
#[path = "../format-6/generate_control.rs"]
mod format_6;

use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::{call::*, control::*, ids::*, space::SpaceSettings};
use tuplelog_state::control::*;

use self::format_6::format_5::{self, draw};

fn draw_control_command(state: &ControlState, step: u64) -> ControlCommand {
    let lists = state.agents().values().map(|agent| state.build_assignment_list(agent));
    let workers = lists.flat_map(|list| list.assignments).filter(|row| !row.is_standby);
    let Some(worker) = fastrand::choice(Vec::from_iter(workers)).filter(|_| draw(8) == 0) else {
        return format_6::draw_control_command(state, step);
    };
    let (space, name) = (format!("child{}", draw(2)), format!("launcher{}", worker.process));
    let Ok(launcher) = state.describe_process(&space, &name) else {
        let last_space = state.list_spaces().last().map_or(SpaceId(0), |space| space.id);
        let open = Open {
            space,
            space_settings: SpaceSettings::default(),
            name,
            expected_incarnation: Incarnation(0),
            token: step,
            assignment: None,
            worker: Some(worker.process),
            worker_epoch: Some(worker.epoch),
        };
        let version = SpaceTableVersion { last_space, deletion_count: draw(3) };
        return ControlCommand::Open(open, OpenGuard::Spaces(version));
    };
    if draw(5) == 0 {
        return ControlCommand::DeleteSpace { space: launcher.space.id };
    }
    let header = CallHeader {
        space: launcher.space.id,
        process: launcher.process,
        incarnation: launcher.incarnation,
        sequence: Sequence(step),
        call_hash: CallHash([step as u8; 8]),
    };
    ControlCommand::Spawn { header, name: format!("c{step}"), command: vec!["c".into()] }
}

fn main() {
    let old_logs = std::fs::read("../format-6/control.bin").unwrap();
    let old_logs: Vec<Vec<(Payload, Payload)>> = codec::decode(&old_logs.into()).unwrap();
    let generate_log = |seed: usize| {
        let old_segments = if seed < 4 { &old_logs[3 + seed][..4 - seed] } else { &[] };
        format_5::generate_log(seed as u64, old_segments, draw_control_command)
    };
    // `generate_control FIRST_SEED END_SEED`; the fixture has the seeds from 0 to 48.
    let seeds = Vec::from_iter(std::env::args().skip(1).map(|seed| seed.parse().unwrap()));
    let logs = Vec::from_iter((seeds[0]..seeds[1]).map(generate_log));
    std::fs::write("control.bin", codec::encode(&logs)).unwrap();
}

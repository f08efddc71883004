//! Wrote `control.bin`, as an example of `tuplelog-state` at commit e2ef1802. It adds the commands of control
//! format 6 to those of the generator of format 5. Some logs begin with segments of earlier formats.

#[allow(dead_code)]
#[path = "../format-5/generate_control.rs"]
pub mod format_5;

use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::{control::ControlResponse, ids::StoreId, job::Assignment};
use tuplelog_state::control::*;

use self::format_5::{choose, draw, draw_id};

pub fn draw_control_command(state: &ControlState, step: u64) -> ControlCommand {
    use ControlCommand as Command;
    let lists = state.agents().values().map(|agent| state.build_assignment_list(agent));
    let standbys = lists.flat_map(|list| list.assignments).filter(|row| row.is_standby);
    if let Some(standby) = fastrand::choice(Vec::from_iter(standbys)).filter(|_| draw(6) == 0) {
        return draw_standby_command(state, standby);
    }
    match format_5::draw_control_command(state, step) {
        Command::Cluster(_) if step >= 4 && draw(2) == 0 => Command::Cluster(choose([
            ClusterCommand::RecordStart(step as u32),
            ClusterCommand::RecordHistoryLength(StoreId(draw_id(2)), draw(9)),
        ])),
        // The generator of format 5 reports for further handles, but never finishes one.
        Command::Finish { process, incarnation }
        | Command::ReportRecovery { process, incarnation, .. }
            if draw(if state.get_owner(process).is_some() { 2 } else { 6 }) == 0 =>
        {
            let ids = state.unfinished_processes().map(|(id, _)| id);
            let closed_handles = ids.filter(|&id| state.get_owner(id) == Some(process)).collect();
            let missed_polls = (0..draw(3)).collect();
            match state.get_owner(process) {
                Some(_) => Command::FinishAfterPolls { process, incarnation, missed_polls },
                None => Command::FinishAfterCloses { process, incarnation, closed_handles },
            }
        }
        command => command,
    }
}

fn draw_standby_command(state: &ControlState, assignment: Assignment) -> ControlCommand {
    let (standby, space) = (assignment.get_id(), assignment.space);
    let name = if draw(4) == 0 { assignment.name } else { format!("h{}", draw(3)) };
    let process = match state.describe_for_standby(standby, &space, &name) {
        Ok(ControlResponse::Opened(opened)) => opened.process,
        _ => draw_id(9),
    };
    match draw(4) {
        0 => ControlCommand::RepeatFinish { standby, process },
        1 => {
            let mut record = StandbyRecord::default();
            for token in 0..draw(4) {
                _ = record.record_open(standby.process, process, token);
                record.record_finish(choose([process, draw_id(9)]));
            }
            ControlCommand::StoreStandbyRecord(standby, record)
        }
        _ => ControlCommand::OpenForStandby { standby, space, name, token: draw(3) },
    }
}

fn main() {
    let old_logs = std::fs::read("../format-5/control.bin").unwrap();
    let old_logs: Vec<Vec<(Payload, Payload)>> = codec::decode(&old_logs.into()).unwrap();
    // The first three logs of format 5 begin in earlier formats.
    let generate_log = |seed: usize| {
        let old_segments = if seed < 4 { &old_logs[2 + seed][..4 - seed] } else { &[] };
        format_5::generate_log(seed as u64, old_segments, draw_control_command)
    };
    std::fs::write("control.bin", codec::encode(&Vec::from_iter((0..32).map(generate_log))))
        .unwrap();
}

//! Compares the program of a worker with the one that its job has pinned, before the open can fence.

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::program::{ProgramCheck, ProgramCheckResult};

use crate::context::{Context, Purpose};
use crate::error::Error;

fn build_check(context: &Context) -> Option<ProgramCheck> {
    let options = &context.options;
    Some(options.program.as_ref()?.build_check(options.assignment?, options.stream_index))
}

/// Sends the check without the list of files, and returns false if the session has no program.
pub(crate) fn start_check(context: &mut Context) -> bool {
    let Some(check) = build_check(context) else { return false };
    context.send_control(ControlRequest::CheckProgram(check), Purpose::Open);
    true
}

/// Returns whether the open may follow.
pub(crate) fn handle_check_result(
    context: &mut Context,
    check_result: ProgramCheckResult,
) -> Result<bool, Error> {
    match (check_result, build_check(context)) {
        (ProgramCheckResult::Pinned, _) => Ok(true),
        (ProgramCheckResult::FilesNeeded, Some(mut check)) => {
            check.files = context.options.program.as_ref().map(|program| program.files.clone());
            context.send_control(ControlRequest::CheckProgram(check), Purpose::Open);
            Ok(false)
        }
        (ProgramCheckResult::FilesNeeded, None) => Err(Error::InvalidResponse(
            "the files of a program were requested without a check".into(),
        )),
        (ProgramCheckResult::Changed(cause), _) => {
            Err(Error::ProgramChanged { process: context.get_name(), cause })
        }
    }
}

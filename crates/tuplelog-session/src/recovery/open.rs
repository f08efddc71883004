//! The first step of recovery: becoming the next incarnation of a process.

use tuplelog_protocol::control::{
    ControlRequest, ControlResponse, Open, OpenGuard, Opened, Promotion, SpaceTableVersion,
};
use tuplelog_protocol::ids::{Incarnation, ShardId};
use tuplelog_protocol::message::Response;

use crate::context::{Context, Purpose, expect_control, reject_response};
use crate::error::Error;

/// A compare-and-swap of the incarnation, repeated until it succeeds.
pub(crate) struct Opening {
    token: u64,
    spaces_version: SpaceTableVersion,
}

impl Opening {
    pub fn start(context: &mut Context) -> Self {
        let opening =
            Self { token: context.random.u64(..), spaces_version: SpaceTableVersion::default() };
        if let Some(standby) = context.standby {
            let (space, name) = (context.options.space.clone(), context.get_name());
            let request =
                ControlRequest::DescribeForStandby { standby, space, name, token: opening.token };
            context.send_control(request, Purpose::Open);
        } else if context.is_read_only() {
            let (space, name) = (context.options.space.clone(), context.get_name());
            context.send_control(
                ControlRequest::Describe { space, name, stream_index: 0 },
                Purpose::Open,
            );
        } else {
            opening.send_open(context, Incarnation(0));
        }
        opening
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        response: Response,
    ) -> Result<Option<Opened>, Error> {
        match expect_control(response)? {
            ControlResponse::Opened(opened) => Ok(Some(opened)),
            // The original never opened this process, so it cannot have passed this point.
            ControlResponse::IncarnationChanged(_) if context.is_standby() => {
                let standby = context.standby.expect("the guard has checked it");
                let request = ControlRequest::Promote(Promotion { standby, takeover: None });
                context.send_control(request, Purpose::Open);
                Ok(None)
            }
            ControlResponse::Promoted if context.is_standby() => {
                context.record_promotion();
                self.send_open(context, Incarnation(0));
                Ok(None)
            }
            ControlResponse::IncarnationChanged(current) if !context.is_read_only() => {
                self.send_open(context, current);
                Ok(None)
            }
            // The open has not returned, so it may take effect after the deletion.
            ControlResponse::SpacesChanged(version) if !context.is_read_only() => {
                self.spaces_version = version;
                self.send_open(context, Incarnation(0));
                Ok(None)
            }
            _ => Err(reject_response(ShardId::CONTROL, "the result of an open")),
        }
    }

    fn send_open(&self, context: &mut Context, expected_incarnation: Incarnation) {
        let options = &context.options;
        let open = Open {
            space: options.space.clone(),
            space_settings: options.space_settings.clone(),
            name: options.name.clone(),
            expected_incarnation,
            token: self.token,
            assignment: options.assignment.map(|assignment| assignment.epoch),
            worker: options.worker.map(|worker| worker.process),
            worker_epoch: options.worker.map(|worker| worker.epoch),
            stream_index: 0,
        };
        let guard = match (options.copy_target, options.assignment) {
            (Some(target), _) => OpenGuard::ReservedSpace(target.space),
            (None, Some(assignment)) => OpenGuard::Process(assignment.process),
            (None, None) => OpenGuard::Spaces(self.spaces_version),
        };
        let request = match (context.read_last_open)() {
            Some(last_open) => ControlRequest::OpenAfter(last_open, open, guard),
            None => ControlRequest::Open(open, guard),
        };
        context.send_control(request, Purpose::Open);
    }
}

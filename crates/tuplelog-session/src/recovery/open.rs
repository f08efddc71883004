//! The first step of recovery: becoming the next incarnation of a stream or of an external process.

use tuplelog_protocol::control::{
    ControlRequest, ControlResponse, Open, OpenGuard, OpenStream, Opened, SpaceTableVersion,
};
use tuplelog_protocol::ids::{Incarnation, ShardId};
use tuplelog_protocol::message::Response;

use crate::context::{Context, Purpose, expect_control, reject_response};
use crate::error::Error;
use crate::options::OpenMode;
use crate::recovery::program;

/// A compare-and-swap of the incarnation, repeated until it succeeds.
pub(crate) struct Opening {
    token: u64,
    spaces_version: SpaceTableVersion,
}

impl Opening {
    pub fn start(context: &mut Context) -> Self {
        let opening =
            Self { token: context.random.u64(..), spaces_version: SpaceTableVersion::default() };
        if !program::start_check(context) {
            opening.send_first_request(context);
        }
        opening
    }

    fn send_first_request(&self, context: &mut Context) {
        if let Some(standby) = context.standby {
            context.send_control(ControlRequest::DescribeStandby(standby), Purpose::Open);
        } else if context.is_read_only() {
            let (space, name) = (context.options.space.clone(), context.get_name());
            let stream_index = context.options.stream_index;
            let request = ControlRequest::Describe { space, name, stream_index };
            context.send_control(request, Purpose::Open);
        } else {
            self.send_open(context, Incarnation(0));
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        response: Response,
    ) -> Result<Option<Opened>, Error> {
        match expect_control(response)? {
            // The tuple shards may still have its calls, but its spawns and groups are gone.
            ControlResponse::Opened(opened)
                if opened.is_finished && context.options.mode == OpenMode::ReadOnlyReplay =>
            {
                Err(Error::AlreadyFinished { process: context.get_name() })
            }
            ControlResponse::Opened(opened) => Ok(Some(opened)),
            ControlResponse::Program(check_result) => {
                if program::handle_check_result(context, check_result)? {
                    self.send_first_request(context);
                }
                Ok(None)
            }
            // An earlier handle of this worker has promoted it.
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
        let (options, token) = (&context.options, self.token);
        let stream_index = options.stream_index;
        let request = match options.assignment {
            Some(assignment) => ControlRequest::OpenStream(OpenStream {
                assignment,
                stream_index,
                expected_incarnation,
                token,
            }),
            None => {
                let open = Open {
                    space: options.space.clone(),
                    space_settings: options.space_settings.clone(),
                    name: options.name.clone(),
                    stream_index,
                    expected_incarnation,
                    token,
                };
                let guard = match options.copy_target {
                    Some(target) => OpenGuard::ReservedSpace(target.space),
                    None => OpenGuard::Spaces(self.spaces_version),
                };
                ControlRequest::Open(open, guard)
            }
        };
        context.send_control(request, Purpose::Open);
    }
}

//! Turns a standby into the next incarnation, when its log can answer nothing more.
//!
//! The original may have made further calls since the standby read the log, and stops only at the
//! fences. So the log is gathered again, and nothing is sent before that has completed (R23).

use tuplelog_protocol::call::LastCall;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened, Promotion};
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::Response;

use crate::context::{Context, Purpose, expect_control, reject_response};
use crate::error::Error;
use crate::recovery::gather::{Gather, GatheredLog};

/// What the program is waiting for (R20, R24).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PromotionCause {
    Call,
    Checkpoint,
    Finish,
    /// Nothing: it computes, and the lease of the original has passed. Its next call replaces this cause.
    Timeout,
}

pub(crate) struct PendingPromotion {
    last_call: LastCall,
    /// `None` until the promotion has committed.
    gather: Option<Gather>,
}

impl PendingPromotion {
    /// A refusal is fatal, so a standby never tries again with a newer incarnation (R22).
    pub fn start(context: &mut Context, last_call: LastCall) -> Self {
        let Context { incarnation, standby, .. } = *context;
        let standby = standby.expect("only a standby is promoted");
        let token = context.random.u64(..);
        let position = last_call.sequence;
        let request = ControlRequest::Promote(Promotion { standby, incarnation, token, position });
        context.send_control(request, Purpose::Promote);
        Self { last_call, gather: None }
    }

    /// Starts the fences, with the checkpoint in `response`. The one that the standby restored may be
    /// older, and a fence that carried it would free the newer one (R5).
    pub fn handle_commit(
        &mut self,
        context: &mut Context,
        response: Response,
    ) -> Result<Opened, Error> {
        let ControlResponse::Opened(opened) = expect_control(response)? else {
            return Err(reject_response(ShardId::CONTROL, "the result of a promotion"));
        };
        context.record_promotion();
        context.adopt_identity(&opened);
        self.gather = Some(Gather::start(context, &opened, self.last_call));
        Ok(opened)
    }

    pub fn handle_page(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        response: Response,
    ) -> Result<(), Error> {
        let gather = self.gather.as_mut().expect("the fences follow the commit");
        gather.handle_response(context, shard, response)
    }

    /// Returns what was logged after the last replayed call, once every shard is fenced.
    pub fn poll_log(&mut self) -> Option<GatheredLog> {
        self.gather.take_if(|gather| gather.is_complete()).map(Gather::into_log)
    }
}

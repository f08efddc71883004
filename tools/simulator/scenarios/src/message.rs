//! The messages that a scenario can hold, drop, duplicate and reorder.

use tuplelog_protocol::call::Operation;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::{Refusal, Request, RequestId, Response};

use crate::Client;

/// A request to a shard, or its reply.
#[derive(Clone, Debug)]
pub struct Message {
    /// The sender of the request.
    pub client: Client,
    /// The receiver of the request.
    pub shard: ShardId,
    pub(crate) id: RequestId,
    pub(crate) body: Body,
}

#[derive(Clone, Debug)]
pub(crate) enum Body {
    Request(Request),
    Reply(Result<Response, Refusal>),
}

impl Message {
    /// Returns the request, unless this is a reply.
    pub fn as_request(&self) -> Option<&Request> {
        if let Body::Request(request) = &self.body { Some(request) } else { None }
    }

    /// Returns the operation, if this is the part of a call for a tuple shard.
    pub fn as_operation(&self) -> Option<&Operation> {
        if let Request::Call(call) = self.as_request()? { Some(&call.operation) } else { None }
    }

    /// Returns the request, if this is one to the control shard.
    pub fn as_control_request(&self) -> Option<&ControlRequest> {
        if let Request::Control(request) = self.as_request()? { Some(request) } else { None }
    }

    /// Returns the result, if this is a reply.
    pub fn as_reply(&self) -> Option<&Result<Response, Refusal>> {
        if let Body::Reply(result) = &self.body { Some(result) } else { None }
    }
}

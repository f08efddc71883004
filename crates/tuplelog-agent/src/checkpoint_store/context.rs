//! What the parts of a checkpoint store share: the time, the router, the copies and the actions.

use std::collections::VecDeque;
use std::time::Instant;

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::RequestId;
use tuplelog_protocol::peer::{AgentMessage, CheckpointCopy, CopyQuery, Holder};
use tuplelog_router::Router;

use super::StoreConfig;
use super::copies::CopyTable;

/// One connection of a local worker. The runtime never reuses an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkerId(pub u64);

/// One search for a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SearchId(pub(super) u64);

/// What the runtime must do. It reports exactly one result for each exchange with a holder, and a
/// failure if the holder makes no progress for some time.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum StoreAction<D> {
    /// Send `message` and `data` to `worker`, if it is still connected.
    Reply { worker: WorkerId, message: AgentMessage, data: Option<D> },
    /// Send `copy` to `holder`, within the byte rate of this machine.
    Push { holder: Holder, copy: CheckpointCopy<D> },
    /// Ask `holder` for the header of its match of `query`.
    Find { search: SearchId, holder: Holder, query: CopyQuery },
    /// Download that match.
    Fetch { search: SearchId, holder: Holder, query: CopyQuery },
}

pub(super) struct Context<D> {
    pub now: Instant,
    pub config: StoreConfig,
    pub identity: Holder,
    pub router: Router,
    pub copies: CopyTable<D>,
    pub actions: VecDeque<StoreAction<D>>,
}

impl<D> Context<D> {
    pub fn new(now: Instant, config: StoreConfig, identity: Holder, seed: u64) -> Self {
        let (router, copies) = (Router::new(0, seed), CopyTable::new(config.quota_bytes));
        Self { now, config, identity, router, copies, actions: VecDeque::new() }
    }

    pub fn send_control(&mut self, request: ControlRequest) -> RequestId {
        self.router.send(self.now, ShardId::CONTROL, request.into())
    }

    pub fn reply(&mut self, worker: WorkerId, message: AgentMessage, data: Option<D>) {
        self.actions.push_back(StoreAction::Reply { worker, message, data });
    }
}

//! What the parts of a checkpoint store share: the time, the copies and the actions.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::peer::{AgentMessage, CheckpointCopy, CopyQuery, Holder};

use super::StoreConfig;
use super::copies::CopyTable;
use super::search::Prefetch;

/// One connection of a local worker. The runtime never reuses an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkerId(pub u64);

/// One search for a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SearchId(pub(super) u64);

/// What a control request of the store is for. Each has at most one request in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the variants are named after their requests")]
pub enum StorePurpose {
    Report,
    Locate(SearchId),
}

/// What the runtime must do. It reports exactly one result for each exchange with a holder, and a
/// failure if the holder makes no progress for some time.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum StoreAction<D> {
    /// Send `message` and `data` to `worker`, if it is still connected.
    Reply { worker: WorkerId, message: AgentMessage, data: Option<D> },
    /// Pass both to [`Agent::set_store_request`](crate::core::Agent::set_store_request).
    Control { purpose: StorePurpose, request: Option<ControlRequest> },
    /// Sync every file system, and then call
    /// [`CheckpointStore::handle_output_sync`](super::CheckpointStore::handle_output_sync).
    SyncOutput,
    /// Send `copy` to `holder`, by `deadline` if the link allows it.
    Push { holder: Holder, copy: CheckpointCopy<D>, deadline: Instant },
    /// Ask `holder` for the header of its match of `query`.
    Find { search: SearchId, holder: Holder, query: CopyQuery },
    /// Download that match, and verify it.
    Fetch { search: SearchId, holder: Holder, query: CopyQuery },
}

/// What the runtime has measured of a [`StoreAction::Push`] that succeeded. The fields are those of
/// [`TransferCost`](tuplelog_protocol::peer::TransferCost).
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs, reason = "the fields are described there")]
pub struct PushCost {
    pub cpu_time: Duration,
    pub queue_delay: Duration,
}

pub(super) struct Context<D> {
    pub now: Instant,
    pub config: StoreConfig,
    /// By how much the control leader has lengthened the time between reports.
    pub report_delay: Duration,
    pub identity: Holder,
    pub copies: CopyTable<D>,
    pub prefetches: BTreeMap<ProcessId, Prefetch>,
    pub actions: VecDeque<StoreAction<D>>,
}

impl<D> Context<D> {
    pub fn new(now: Instant, config: StoreConfig, identity: Holder) -> Self {
        let copies = CopyTable::new(config.max_quota_bytes);
        Self {
            now,
            config,
            report_delay: Duration::ZERO,
            identity,
            copies,
            prefetches: BTreeMap::new(),
            actions: VecDeque::new(),
        }
    }

    pub fn send_control(&mut self, purpose: StorePurpose, request: ControlRequest) {
        self.actions.push_back(StoreAction::Control { purpose, request: Some(request) });
    }

    pub fn cancel_control(&mut self, purpose: StorePurpose) {
        self.actions.push_back(StoreAction::Control { purpose, request: None });
    }

    pub fn notify_worker(&mut self, worker: WorkerId, message: AgentMessage) {
        self.actions.push_back(StoreAction::Reply { worker, message, data: None });
    }
}

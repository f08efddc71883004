//! What every part of a session shares: the time, the identity, the requests and the events.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use tuplelog_collections::{prefetch_queue, prefetch_value};
use tuplelog_protocol::call::{CallHeader, Fence, LastCall, Revocation};
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::health::Reporter;
use tuplelog_protocol::ids::{Incarnation, ProcessId, Sequence, ShardId, SpaceId, StoreId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::message::{
    ForwardableRequest, Refusal, Request, RequestId, Response, ServerRequest,
};
use tuplelog_router::{Endpoint, Router, Stall};

use crate::agent::AgentRequest;
use crate::error::{DivergenceCause, Error};
use crate::event::Event;
use crate::execution::claims::FreedCapacity;
use crate::fetch::Fetch;
use crate::model_clock::ModelClock;
use crate::options::{OpenMode, SessionOptions};
use crate::output_sync::OutputSync;
use crate::recovery::rollback::{RollbackDetector, find_logged_sequence};

/// Why a request was sent, and so which part of the session gets its response.
pub(crate) enum Purpose {
    Open,
    Promote,
    Gather,
    /// A fence of a checkpoint shard, which nothing awaits. Its answer is dropped.
    BackgroundFence,
    Step(StepRequest),
    Watch {
        slot: usize,
    },
    DeclineHint,
    /// Releases the capacity that a put has reserved for its chunks.
    ReleaseUpload,
    /// Reports a stalled wait for capacity. A refusal fails the session.
    ReportStall,
    ReportProgress,
    Fetch(Fetch),
    /// Stages or collects the slice with this index in its call.
    Slice {
        index: usize,
    },
    /// Asks whether a payload that no replica has was trimmed by someone else.
    TrimCheck,
    Checkpoint(CheckpointRequest),
    /// Exchanges the state of the checkpoints with the other streams.
    PartsPoll,
    /// Logs that holders have every part of a checkpoint.
    CheckpointCompletion,
    /// Reports that the part to restore is unavailable.
    CheckpointDiscard,
    /// Waits for the next step of a handover (R38).
    Handover,
    Finish,
    Lease,
    /// Waits until the replay barrier opens (R26).
    ReplayBarrier,
    /// Waits for the other members of a group.
    Join,
    GetEnsemble,
    /// Waits for a change of the elastic group with this name.
    WatchEnsemble(String),
    /// The incarnation waits for its commit, so that no call precedes it (R19).
    FrontierReport,
    LiveReport,
    ReportStrings,
    ReportSlowRecovery,
    RenewFlush,
    /// Withdraws the call that was outstanding when the session failed.
    Revoke,
    /// Tests a shard on which a request is blocked.
    HealthCheck,
    /// Asks whether a shard still has the last call that it acknowledged.
    RollbackCheck,
}

/// A request of the step that is executing.
#[derive(Clone, Copy)]
pub(crate) enum StepRequest {
    Chunk {
        length: usize,
    },
    /// Waits until a tuple shard gives the chunks a higher priority.
    Demand,
    /// Waits until the capacity for all chunks is reserved.
    Reservation,
    Part,
    Attempt,
    Probe,
    /// Revokes a sender that has ended.
    Revocation,
    /// Asks after the step whether the process has been finished. A refusal fails the session.
    FinishCheck,
}

/// A request of the checkpoint that is uploading.
#[derive(Clone, Copy)]
pub(crate) enum CheckpointRequest {
    Admission,
    /// With the index of the chunk.
    Chunk(u32),
    Commit,
}

/// A successful response, with what the request was for.
pub(crate) struct Reply {
    pub shard: ShardId,
    pub purpose: Purpose,
    pub response: Response,
}

pub(crate) struct Context {
    /// The time of the input that is being handled.
    pub now: Instant,
    pub created_at: Instant,
    pub options: SessionOptions,
    pub space: SpaceId,
    pub process: ProcessId,
    pub incarnation: Incarnation,
    /// The number of streams of the worker, or 0 before the open has committed.
    pub stream_count: u32,
    /// Present until the promotion, which starts `incarnation`.
    pub standby: Option<AssignmentId>,
    pub open_token: u64,
    /// Whether nothing may go beyond the log, because a stream has yet to be verified (R26).
    pub is_barrier_closed: bool,
    /// Whether the timeout of every take and read counts as expired.
    pub are_timeouts_expired: bool,
    /// False once a server has refused a staged slice, because the upgrade of the cluster is not finished.
    pub can_stage_slices: bool,
    /// Whether the program has asked for `is_suspend_requested`, and so will call `suspend`.
    pub is_cooperative: bool,
    /// See [`WorkerActivity::is_stoppable`](tuplelog_protocol::cluster::WorkerActivity::is_stoppable).
    pub is_stoppable: bool,
    pub model_clock: ModelClock,
    pub router: Router,
    pub freed_capacity: FreedCapacity,
    /// Whether the process has taken a tuple.
    pub is_consumer: bool,
    /// Since when its takes and reads have found no match, and it has put nothing.
    pub missing_since: Option<Instant>,
    pub rollback_detector: RollbackDetector,
    pub output_sync: OutputSync,
    pub random: fastrand::Rng,
    pub events: VecDeque<Event>,
    pub agent_requests: VecDeque<AgentRequest>,
    /// A message for the user.
    pub warning: Option<String>,
    pending: BTreeMap<RequestId, PendingRequest>,
    /// When a shard last answered a part of a transfer, behind which other requests may be queued.
    last_progress_at: Instant,
}

struct PendingRequest {
    shard: ShardId,
    purpose: Purpose,
    /// `None` if a healthy shard may hold the request, until it has a tuple or time for a flush.
    unanswered_since: Option<Instant>,
    /// Present if the request leaves a call in the row of its shard.
    sequence: Option<Sequence>,
}

impl PendingRequest {
    fn is_background_fence(&self) -> bool {
        matches!(self.purpose, Purpose::BackgroundFence)
    }
}

impl Context {
    pub fn new(options: SessionOptions, now: Instant) -> Self {
        let mut random = fastrand::Rng::with_seed(options.seed);
        let mut router = Router::new(random.u64(..));
        let client = Reporter::Client(random.u64(..));
        let worker = options.assignment.or(options.standby);
        router.report_failures_as(worker.map_or(client, Reporter::Worker));
        Self {
            now,
            created_at: now,
            space: SpaceId::default(),
            process: ProcessId::default(),
            incarnation: Incarnation::default(),
            stream_count: 0,
            standby: options.standby.filter(|_| options.mode == OpenMode::Recover),
            open_token: 0,
            is_barrier_closed: false,
            are_timeouts_expired: false,
            can_stage_slices: true,
            is_cooperative: false,
            is_stoppable: false,
            model_clock: ModelClock::default(),
            router,
            freed_capacity: FreedCapacity::default(),
            is_consumer: false,
            missing_since: None,
            rollback_detector: RollbackDetector::default(),
            output_sync: OutputSync::default(),
            options,
            random,
            events: VecDeque::new(),
            agent_requests: VecDeque::new(),
            warning: None,
            pending: BTreeMap::new(),
            last_progress_at: now,
        }
    }

    pub fn adopt_identity(&mut self, opened: &Opened) {
        self.space = opened.space.id;
        self.process = opened.process;
        self.stream_count = opened.stream.count;
        self.open_token = opened.lineage.get_current_token();
        self.rollback_detector.opened_incarnation = Some(opened.incarnation);
        self.incarnation =
            if self.is_standby() { opened.incarnation.next() } else { opened.incarnation };
        if opened.is_barrier_closed && !self.is_read_only() {
            self.is_barrier_closed = true;
            let request = ControlRequest::AwaitReplayBarrier(self.process, self.incarnation);
            self.send_control(request, Purpose::ReplayBarrier);
        }
    }

    pub fn is_standby(&self) -> bool {
        self.standby.is_some()
    }

    pub fn record_promotion(&mut self) {
        self.standby = None;
        self.events.push_back(Event::Promoted);
    }

    pub fn is_read_only(&self) -> bool {
        self.options.mode != OpenMode::Recover || self.is_standby()
    }

    /// Returns whether a checkpoint of this session is one part of the checkpoint of its worker. A branch
    /// copies each part by itself.
    pub fn has_other_streams(&self) -> bool {
        self.stream_count > 1 && self.options.copy_target.is_none()
    }

    pub fn get_name(&self) -> String {
        self.options.name.clone()
    }

    pub fn create_header(&self, LastCall { sequence, call_hash }: LastCall) -> CallHeader {
        let Self { space, process, incarnation, .. } = *self;
        CallHeader { space, process, incarnation, sequence, call_hash }
    }

    pub fn send(&mut self, shard: ShardId, request: Request, purpose: Purpose) {
        let may_block = match &request {
            Request::Call(call) => call.operation.may_block(),
            Request::FlushChunk(..) | Request::AwaitCapacity(_) => true,
            _ => matches!(
                purpose,
                Purpose::Watch { .. }
                    | Purpose::ReplayBarrier
                    | Purpose::Join
                    | Purpose::WatchEnsemble(_)
                    | Purpose::PartsPoll
                    | Purpose::Handover
                    | Purpose::Checkpoint(CheckpointRequest::Admission)
            ),
        };
        let unanswered_since = (!may_block).then_some(self.now);
        let sequence = find_logged_sequence(&request, &purpose);
        let id = match &purpose {
            Purpose::Fetch(fetch) if fetch.prefers_leader() => {
                self.router.send_to_leader_first(self.now, shard, request)
            }
            Purpose::Fetch(fetch) if fetch.is_mandatory() => {
                self.router.send_to_any_replica(self.now, shard, request)
            }
            _ => self.router.send(self.now, shard, request),
        };
        self.pending.insert(id, PendingRequest { shard, purpose, unanswered_since, sequence });
    }

    /// Sends the fence or the gather `request` to each of `shards`, through relays if that saves connections.
    /// A standby uses no relay, so that it asks for its promotion only on a machine that reaches the leaders.
    pub fn send_gathers(&mut self, shards: &[ShardId], request: &ForwardableRequest) {
        if self.is_standby() {
            for &shard in shards {
                self.send(shard, request.clone().into(), Purpose::Gather);
            }
            return;
        }
        self.send_to_shards(shards, request, || Purpose::Gather);
    }

    pub fn send_background_fences(&mut self, shards: &[ShardId], fence: Fence) {
        self.send_to_shards(shards, &ForwardableRequest::Fence(fence), || Purpose::BackgroundFence);
    }

    fn send_to_shards(
        &mut self,
        shards: &[ShardId],
        request: &ForwardableRequest,
        create_purpose: fn() -> Purpose,
    ) {
        let ids = self.router.send_to_shards(self.now, shards, request);
        let (unanswered_since, sequence) = (Some(self.now), None);
        self.pending.extend(ids.into_iter().zip(shards).map(|(id, &shard)| {
            (id, PendingRequest { shard, purpose: create_purpose(), unanswered_since, sequence })
        }));
    }

    pub fn send_control(&mut self, request: ControlRequest, purpose: Purpose) {
        self.send(ShardId::CONTROL, request.into(), purpose);
    }

    pub fn send_describe(&mut self, purpose: Purpose) {
        let (process, space, name) = (self.process, self.space, self.get_name());
        self.send_control(ControlRequest::DescribeById { process, space, name }, purpose);
    }

    /// Sends a request that the receiving server forwards to the control shard.
    pub fn send_to_any_server(&mut self, request: ServerRequest, purpose: Purpose) {
        let id = self.router.send_to_any_server(self.now, request);
        self.pending.insert(
            id,
            PendingRequest {
                shard: ShardId::CONTROL,
                purpose,
                unanswered_since: Some(self.now),
                sequence: None,
            },
        );
    }

    /// Forgets the selected requests. They may still take effect. A rollback check stays, because
    /// writes wait for it.
    pub fn cancel(&mut self, is_selected: impl Fn(&Purpose) -> bool) {
        self.cancel_requests(|request| {
            !matches!(request.purpose, Purpose::RollbackCheck) && is_selected(&request.purpose)
        });
    }

    pub fn cancel_rollback_check(&mut self) {
        self.cancel_requests(|request| matches!(request.purpose, Purpose::RollbackCheck));
    }

    /// Forgets every request of a failed session, except its revocations. Those start a new rollback
    /// check if they need one.
    pub fn retain_revocations(&mut self) {
        self.cancel_requests(|request| !matches!(request.purpose, Purpose::Revoke));
        self.rollback_detector.abort_check();
    }

    /// Handles the replies to a failed session. Its program already has an error, so a refusal or a detected
    /// restore only drops the revocations that await the rollback check.
    pub fn dispatch_withdrawal_replies(&mut self) {
        while let Some(reply) = self.poll_reply().transpose() {
            let result = reply.and_then(|Reply { shard, purpose, response }| match purpose {
                Purpose::RollbackCheck => self.handle_rollback_check(shard, response),
                _ => Ok(()),
            });
            if result.is_err() && self.rollback_detector.abort_check() {
                self.cancel_requests(|_| true);
            }
        }
    }

    /// Forgets the health checks of all but `shards`.
    pub fn retain_health_checks(&mut self, shards: &BTreeSet<ShardId>) {
        self.cancel_requests(|request| {
            matches!(request.purpose, Purpose::HealthCheck) && !shards.contains(&request.shard)
        });
    }

    fn cancel_requests(&mut self, is_selected: impl Fn(&PendingRequest) -> bool) {
        for (id, _) in self.pending.extract_if(.., |_, request| is_selected(request)) {
            self.router.cancel(id);
        }
    }

    /// Revokes this incarnation on each shard that may still run a take or read of its current
    /// step. A shard that has answered has recorded an outcome, and runs no copy of the request.
    pub fn revoke_pending_step(&mut self) {
        let shards: BTreeSet<_> = (self.pending.values())
            .filter(|PendingRequest { purpose, .. }| {
                matches!(purpose, Purpose::Step(StepRequest::Part | StepRequest::Attempt))
            })
            .map(|request| request.shard)
            .collect();
        let revocation =
            Revocation { space: self.space, incarnations: vec![(self.process, self.incarnation)] };
        for shard in shards {
            self.send(shard, Request::Revoke(revocation.clone()), Purpose::Revoke);
        }
    }

    pub fn prefetch_state(&mut self, store: StoreId) {
        prefetch_queue(&mut self.events);
        let newest = self.pending.last_key_value();
        self.router.prefetch_state(store);
        self.rollback_detector.prefetch_state();
        if let Some((id, request)) = newest {
            prefetch_value(id);
            prefetch_value(request);
            self.router.get_route(request.shard).inspect(|route| prefetch_value(*route));
        }
    }

    pub fn has_pending(&self, is_selected: impl Fn(&Purpose) -> bool) -> bool {
        self.pending.values().any(|request| is_selected(&request.purpose))
    }

    /// Iterates over the unanswered shard requests, each with the time since which its shard has
    /// not been seen healthy and, unless it may block, the time since which its answer is due.
    pub fn list_stalls(&self) -> impl Iterator<Item = (&Purpose, Stall, Option<Instant>)> {
        let requests = self.pending.iter().filter(|(_, request)| !request.is_background_fence());
        requests.filter_map(|(id, request)| {
            let postponed_at = self.router.get_postponement_time(*id);
            let progress_at = postponed_at.into_iter().fold(self.last_progress_at, Instant::max);
            let due_since = request.unanswered_since.map(|since| since.max(progress_at));
            Some((&request.purpose, self.router.get_stall(*id)?, due_since))
        })
    }

    /// Returns whether the timeout of a take or read, which ends at `expires_at`, has expired.
    pub fn is_timeout_expired(&self, expires_at: Instant) -> bool {
        self.are_timeouts_expired || expires_at <= self.now
    }

    /// Returns the next response. The router has retried the transient refusals, so any that
    /// remains is fatal (I1).
    pub fn poll_reply(&mut self) -> Result<Option<Reply>, Error> {
        let (completion, PendingRequest { shard, purpose, sequence, .. }) = loop {
            let Some(completion) = self.router.poll_completion() else { return Ok(None) };
            let request =
                self.pending.remove(&completion.id).expect("a cancelled request does not complete");
            if !request.is_background_fence() {
                break (completion, request);
            }
        };
        if let (Some(sequence), Ok(response)) = (sequence, &completion.result) {
            self.record_acknowledged_call(shard, sequence, response);
        }
        if matches!(
            purpose,
            Purpose::Gather
                | Purpose::Slice { .. }
                | Purpose::Step(StepRequest::Chunk { .. } | StepRequest::Part)
                | Purpose::Checkpoint(CheckpointRequest::Chunk(_))
        ) {
            self.last_progress_at = self.now;
        }
        match (completion.result, purpose) {
            (Ok(response), purpose) => Ok(Some(Reply { shard, purpose, response })),
            // A `finish` that has lost its reply must still be acknowledged.
            (Err(Refusal::Finished), purpose @ Purpose::RollbackCheck) => {
                Ok(Some(Reply { shard, purpose, response: Response::Done }))
            }
            (Err(Refusal::Unsupported), purpose @ Purpose::Slice { .. }) => {
                self.can_stage_slices = false;
                Ok(Some(Reply { shard, purpose, response: Response::Done }))
            }
            // The gather repeats a `FenceFrom` as a `Fence`.
            (Err(Refusal::Unsupported), purpose @ Purpose::Gather) => {
                Ok(Some(Reply { shard, purpose, response: Response::Done }))
            }
            (Err(refusal), _) => Err(self.convert_refusal(refusal)),
        }
    }

    pub fn convert_refusal(&self, refusal: Refusal) -> Error {
        let process = self.get_name();
        match refusal {
            Refusal::Fenced { current } => Error::Fenced { process, current },
            Refusal::Finished => Error::AlreadyFinished { process },
            Refusal::Divergence { sequence } => Error::Divergence {
                process,
                first_sequence: sequence,
                last_sequence: sequence,
                cause: DivergenceCause::DifferentCall,
            },
            Refusal::Forbidden(_) | Refusal::OutsideSpace(_) => {
                Error::Authentication(refusal.to_string())
            }
            _ => Error::Refused(refusal.to_string()),
        }
    }
}

/// Reports a response that does not answer the request that it names.
pub(crate) fn reject_response(shard: ShardId, expected: &str) -> Error {
    Error::InvalidResponse(format!("shard {shard} sent something other than {expected}"))
}

pub(crate) fn expect_done(shard: ShardId, response: &Response) -> Result<(), Error> {
    match response {
        Response::Done => Ok(()),
        _ => Err(reject_response(shard, "an acknowledgement")),
    }
}

pub(crate) fn expect_control(response: Response) -> Result<ControlResponse, Error> {
    match response {
        Response::Control(response) => Ok(*response),
        _ => Err(reject_response(ShardId::CONTROL, "a control response")),
    }
}

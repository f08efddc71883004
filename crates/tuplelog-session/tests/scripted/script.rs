//! A session whose only server is the test.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tuplelog_protocol::admission::{Priority, Reservation, Resource, Shortfall};
use tuplelog_protocol::call::{
    self, CallHeader, Determinant, Gathered, LastCall, Match, MatchBody, Operation,
};
use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::ids::{
    CheckpointId, Incarnation, ProcessId, ShardId, SpaceId, StoreId, Term, TupleId,
};
use tuplelog_protocol::job::StreamPosition;
use tuplelog_protocol::message::{
    ClientMessageBody, Refusal, Request, RequestId, Response, ServerMessage, ServerRequest,
};
use tuplelog_protocol::space::{Space, SpaceSettings};
use tuplelog_protocol::tuple::{Template, Tuple};
use tuplelog_session::{Call, CallOutput, Endpoint, Error, Event, Session, SessionOptions};

pub const SHORTFALL: Shortfall = Shortfall {
    resource: Resource::Disk,
    priority: Priority::Checkpoint,
    needed_bytes: 2,
    missing_bytes: 1,
};
pub const TUPLE_SHARD_COUNT: usize = 3;
pub const PROCESS: ProcessId = ProcessId(7);
pub const HOME_SHARD: ShardId = ShardId::tuple(1);
pub const SERVER: StoreId = StoreId(1);

/// A request to a shard.
#[derive(Clone, Debug)]
pub struct Sent {
    pub id: RequestId,
    pub shard: ShardId,
    pub request: Request,
}

impl Sent {
    pub fn get_call(&self) -> &call::Call {
        let Request::Call(call) = &self.request else { panic!("{self:?} is not a call") };
        call
    }

    pub fn get_operation(&self) -> &Operation {
        &self.get_call().operation
    }

    pub fn get_control_request(&self) -> &ControlRequest {
        let Request::Control(request) = &self.request else { panic!("{self:?} is not control") };
        request
    }
}

pub struct Script {
    pub session: Session,
    pub now: Instant,
    pub reservation: Reservation,
    /// Whether the server answers queries for routes.
    pub is_reachable: bool,
    pub server_uptime: Duration,
    pub uptime_request_count: usize,
    /// Whether its leaders leave health checks unanswered.
    pub is_hung: bool,
    /// Whether it loses the queries for routes alone.
    pub loses_route_queries: bool,
    pub lease_renewals: Vec<RequestId>,
    sent: Vec<Sent>,
    seen_ids: BTreeSet<u64>,
}

pub fn create_options() -> SessionOptions {
    SessionOptions::new("ocean", "worker", 1)
}

pub fn create_opened(incarnation: u64) -> Opened {
    let space = Space {
        id: SpaceId(1),
        name: "ocean".into(),
        tuple_shard_count: TUPLE_SHARD_COUNT as u32,
        chunk_shard_count: 2,
        checkpoint_shard_count: 0,
        tag_spread: TUPLE_SHARD_COUNT as u32,
        settings: SpaceSettings::default(),
        version: Default::default(),
    };
    let (incarnation, last_call) = (Incarnation(incarnation), LastCall::default());
    Opened {
        space,
        process: PROCESS,
        incarnation,
        job: None,
        is_finished: false,
        job_revision: 0,
        resume_count: None,
        accepts_divergence: false,
        last_format_2_call: Some(Default::default()),
        memberships: None,
        ensemble: None,
        group_origin: Default::default(),
        min_peer_checkpoint: CheckpointId { incarnation: Incarnation(1), counter: 0 },
        standby_mode: Default::default(),
        has_spares: false,
        lease: Duration::from_secs(10),
        lineage: Default::default(),
        checkpoint: None,
        last_call,
        is_barrier_closed: false,
        stream: StreamPosition::single(PROCESS),
        complete_checkpoint: None,
        last_format_7_call: Some(tuplelog_protocol::ids::Sequence(0)),
    }
}

fn list_routes() -> Vec<ShardRoute> {
    let shards = create_opened(1).space.shards().chain([ShardId::CONTROL]);
    let create_route =
        |shard| ShardRoute { shard, term: Term(1), leader: Some(SERVER), replicas: vec![SERVER] };
    shards.map(create_route).collect()
}

pub fn create_take(template: Template, timeout: Option<Duration>) -> Call {
    Call::Take { template, timeout }
}

pub fn create_determinant(header: CallHeader, index: u32, bodies: Vec<MatchBody>) -> Determinant {
    let CallHeader { sequence, call_hash, .. } = header;
    let first_id = sequence.0 * 1_000_000;
    let matches: Vec<_> =
        (first_id..).zip(bodies).map(|(id, body)| Match { tuple: TupleId(id), body }).collect();
    Determinant { sequence, index, call_hash, match_count: matches.len() as u64, matches }
}

pub fn inline(tuple: &Tuple) -> MatchBody {
    MatchBody::Inline(Payload(tuple.encode()))
}

impl Script {
    pub fn new(options: SessionOptions) -> Self {
        let now = Instant::now();
        let mut session = Session::new(options, now).unwrap();
        session.handle_message(now, SERVER, ServerMessage::LeadersChanged(list_routes()));
        session.handle_servers(now, vec![SERVER]);
        Self {
            session,
            now,
            reservation: Reservation::default(),
            is_reachable: true,
            is_hung: false,
            server_uptime: Duration::ZERO,
            uptime_request_count: 0,
            loses_route_queries: false,
            lease_renewals: Vec::new(),
            sent: Vec::new(),
            seen_ids: BTreeSet::from([0]),
        }
    }

    /// Answers the open with `opened`.
    pub fn start(options: SessionOptions, opened: Opened) -> Self {
        let mut script = Self::new(options);
        let open = script.take_request();
        script.reply(&open, ControlResponse::Opened(opened).into());
        script
    }

    /// Opens a first incarnation.
    pub fn open_with(options: SessionOptions, opened: Opened) -> Self {
        let mut script = Self::start(options, opened);
        let expected = [Event::Opened { restored_checkpoint: None }];
        assert_eq!(script.take_events(), expected);
        script
    }

    pub fn open() -> Self {
        Self::open_with(create_options(), create_opened(1))
    }

    /// Answers each fence with the page that `get_page` returns, then the background fences likewise, and then
    /// the frontier report.
    pub fn answer_fences(&mut self, get_page: impl Fn(ShardId) -> Gathered) {
        let incarnation = self.session.incarnation();
        for _ in 0..2 {
            for fence in self.take_matching(is_fence) {
                let page = Gathered { incarnation, ..get_page(fence.shard) };
                self.reply(&fence, Response::Gathered(page));
            }
        }
        if let Some(report) = self.take_matching(is_report).pop() {
            self.reply(&report, Response::Done);
        }
    }

    /// Collects first transmissions, and answers queries for routes.
    fn collect_transmits(&mut self) {
        while let Some(transmit) = self.session.poll_transmit() {
            let id = transmit.message.id;
            match transmit.message.body.clone() {
                ClientMessageBody::Server(ServerRequest::GetRoutes(_))
                    if self.is_reachable && !self.loses_route_queries =>
                {
                    self.deliver(id, Ok(Response::Routes(list_routes())));
                }
                ClientMessageBody::Server(ServerRequest::GetUptime) => {
                    self.uptime_request_count += 1;
                    self.deliver(id, Ok(Response::Uptime(self.server_uptime)));
                }
                ClientMessageBody::Shard(_, Request::Inspect(_))
                    if self.is_reachable && !self.is_hung =>
                {
                    self.deliver(id, Ok(Response::Done));
                }
                ClientMessageBody::Shard(_, Request::Control(request))
                    if matches!(*request, ControlRequest::ReportProgress(_)) =>
                {
                    self.deliver(id, Ok(Response::Done));
                }
                _ if !self.seen_ids.insert(id.0) => {}
                ClientMessageBody::Forward(_) | ClientMessageBody::Path(_) => {
                    unreachable!("one server has no relay")
                }
                ClientMessageBody::Server(_) => self.lease_renewals.push(id),
                ClientMessageBody::Shard(shard, request) => {
                    self.sent.push(Sent { id, shard, request });
                }
            }
        }
    }

    pub fn take_matching(&mut self, is_selected: impl Fn(&Request) -> bool) -> Vec<Sent> {
        self.collect_transmits();
        self.sent.extract_if(.., |sent| is_selected(&sent.request)).collect()
    }

    /// Returns the new requests, except for recovery reports.
    pub fn take_requests(&mut self) -> Vec<Sent> {
        self.take_matching(|request| !is_report(request))
    }

    #[track_caller]
    pub fn take_request(&mut self) -> Sent {
        let [sent] = self.take_requests().try_into().expect("exactly one request");
        sent
    }

    #[track_caller]
    pub fn assert_no_request(&mut self) {
        let requests = self.take_requests();
        assert!(requests.is_empty(), "unexpected requests: {requests:?}");
    }

    pub fn deliver(&mut self, id: RequestId, result: Result<Response, Refusal>) {
        let message = ServerMessage::Reply { id, reservation: self.reservation, result };
        self.session.handle_message(self.now, SERVER, message);
    }

    pub fn reply(&mut self, sent: &Sent, response: Response) {
        self.deliver(sent.id, Ok(response));
    }

    /// Answers a call that has one selector, or a `record`.
    pub fn reply_with_matches(&mut self, sent: &Sent, bodies: Vec<MatchBody>) -> Determinant {
        let index = match sent.get_operation() {
            Operation::Try(selector) => selector.index,
            _ => 0,
        };
        let determinant = create_determinant(sent.get_call().header, index, bodies);
        self.reply(sent, Response::Determinants(vec![determinant.clone()]));
        determinant
    }

    /// Moves the clock, and stops at each timeout of the session on the way.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(timeout) = self.session.poll_timeout().filter(|timeout| *timeout <= end) {
            self.now = self.now.max(timeout);
            self.session.handle_timeout(self.now);
            self.collect_transmits();
        }
        self.now = end;
    }

    #[track_caller]
    pub fn start_call(&mut self, call: Call) {
        self.session.start_call(self.now, call).unwrap();
    }

    #[track_caller]
    pub fn is_checkpoint_due(&mut self) -> bool {
        self.session.is_checkpoint_due(self.now).unwrap()
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.session.poll_event()).collect()
    }

    #[track_caller]
    pub fn take_output(&mut self) -> CallOutput {
        match self.take_events().pop() {
            Some(Event::CallCompleted(output)) => output,
            event => panic!("expected a completed call, found {event:?}"),
        }
    }

    #[track_caller]
    pub fn take_failure(&mut self) -> Error {
        match self.take_events().pop() {
            Some(Event::Failed(error)) => error,
            event => panic!("expected a failure, found {event:?}"),
        }
    }
}

fn is_fence(request: &Request) -> bool {
    matches!(request, Request::Fence(_) | Request::FenceFrom(_))
}

pub fn is_report(request: &Request) -> bool {
    let Request::Control(request) = request else { return false };
    matches!(**request, ControlRequest::ReportRecovery { .. })
}

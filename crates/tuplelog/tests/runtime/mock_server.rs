//! A server that leads every shard, acknowledges everything, and never has a tuple.

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use tempfile::TempDir;
use tokio::runtime::Runtime;
use tuplelog::OpenOptions;
use tuplelog_protocol::call::Operation;
use tuplelog_protocol::cluster::{ClusterSettings, ShardRoute};
use tuplelog_protocol::codec;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Open, Opened};
use tuplelog_protocol::ids::{JobId, ProcessId, ShardId, SpaceId, StoreId, Term};
use tuplelog_protocol::message::{
    ClientMessage, ClientMessageBody, Request, Response, ServerMessage, ServerRequest,
};
use tuplelog_protocol::space::Space;
use tuplelog_transport::{
    ClusterFile, Connection, ConnectionError, Dialer, Listener, Publication, create_cluster_files,
};

const STORE: StoreId = StoreId(1);

/// The requests that tests wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Observation {
    Wait,
    LeaseRenewal,
    CheckpointCommit,
    Finish,
}

pub struct MockServer {
    runtime: Option<Runtime>,
    directory: TempDir,
    observations: mpsc::Receiver<Observation>,
}

impl MockServer {
    pub fn start() -> Self {
        let directory = TempDir::new().unwrap();
        let paths = create_cluster_files(directory.path(), ClusterSettings::new(1), &[]).unwrap();
        let dialer = Dialer::new(ClusterFile::load(paths.server_file).unwrap(), None);
        let (observer, observations) = mpsc::channel();
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.unwrap();
        runtime.spawn(accept_connections(dialer, observer));
        Self { runtime: Some(runtime), directory, observations }
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn create_options(&self) -> OpenOptions {
        OpenOptions::new().cluster(self.get_path("client.toml")).space("space").name("worker")
    }

    pub fn wait_for(&self, expected: Observation) {
        while self.observations.recv_timeout(Duration::from_secs(60)).unwrap() != expected {}
    }

    pub fn take_observations(&self) -> Vec<Observation> {
        self.observations.try_iter().collect()
    }
}

impl Drop for MockServer {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

async fn accept_connections(dialer: Dialer, observer: mpsc::Sender<Observation>) {
    let listener = Listener::bind(&dialer, STORE, "127.0.0.1:0".parse().unwrap()).unwrap();
    let _publication = Publication::publish(&dialer, STORE, listener.local_address()).unwrap();
    loop {
        let (incoming, observer) = (listener.accept().await, observer.clone());
        tokio::spawn(async move {
            if let Ok(Some(accepted)) = incoming.handshake().await {
                let _ = answer_requests(accepted.connection, observer).await;
            }
        });
    }
}

async fn answer_requests(
    mut connection: Connection,
    observer: mpsc::Sender<Observation>,
) -> Result<(), ConnectionError> {
    loop {
        let ClientMessage { id, body } = codec::decode(&connection.receive().await?)?;
        let (response, observation) = answer_request(body);
        if let Some(observation) = observation {
            let _ = observer.send(observation);
        }
        if let Some(result) = response.map(Ok) {
            connection.queue(&ServerMessage::Reply {
                id,
                reservation: Default::default(),
                result,
            })?;
        }
    }
}

fn answer_request(body: ClientMessageBody) -> (Option<Response>, Option<Observation>) {
    let done = Some(Response::Done);
    match body {
        ClientMessageBody::Server(ServerRequest::RenewLease(..)) => (
            Some(Response::LeaseRenewed { suspension_revision: None, handover_step: None }),
            Some(Observation::LeaseRenewal),
        ),
        ClientMessageBody::Server(_) => (Some(Response::Routes(list_routes())), None),
        ClientMessageBody::Shard(_, Request::Control(request)) => match *request {
            ControlRequest::Open(open, _) => (Some(answer_open(open).into()), None),
            ControlRequest::CommitCheckpoint { .. } => (done, Some(Observation::CheckpointCommit)),
            ControlRequest::Finish { .. } => (done, Some(Observation::Finish)),
            _ => (done, None),
        },
        ClientMessageBody::Shard(_, Request::Call(call)) => match call.operation {
            Operation::Put(_) => (done, None),
            _ => (None, Some(Observation::Wait)),
        },
        _ => (done, None),
    }
}

fn list_routes() -> Vec<ShardRoute> {
    let create_route =
        |shard| ShardRoute { shard, term: Term(1), leader: Some(STORE), replicas: vec![STORE] };
    [ShardId::CONTROL, ShardId::tuple(0), ShardId::chunk(0)].map(create_route).into()
}

fn answer_open(open: Open) -> ControlResponse {
    let space = Space {
        id: SpaceId(1),
        name: open.space,
        tuple_shard_count: 1,
        chunk_shard_count: 1,
        checkpoint_shard_count: 0,
        tag_spread: 1,
        settings: open.space_settings,
        version: Default::default(),
    };
    ControlResponse::Opened(Opened {
        space,
        process: ProcessId(1),
        incarnation: open.expected_incarnation.next(),
        job: Some(JobId(1)),
        is_finished: false,
        job_revision: 0,
        resume_count: None,
        accepts_divergence: false,
        last_format_2_call: Some(Default::default()),
        memberships: None,
        ensemble: None,
        group_origin: Default::default(),
        standby_mode: Default::default(),
        has_spares: false,
        lease: Duration::from_secs(10),
        min_peer_checkpoint: Default::default(),
        lineage: Default::default(),
        checkpoint: None,
        last_call: Default::default(),
        is_barrier_closed: false,
        stream: tuplelog_protocol::job::StreamPosition::single(tuplelog_protocol::ids::ProcessId(
            1,
        )),
        complete_checkpoint: None,
        last_format_7_call: Some(tuplelog_protocol::ids::Sequence(0)),
    })
}

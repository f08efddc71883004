//! A cluster directory, and a server that answers without any state.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tempfile::TempDir;
use tokio::task::{JoinHandle, JoinSet};
use tuplelog_protocol::cluster::{ClusterSettings, ShardRoute};
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{ShardId, StoreId, Term};
use tuplelog_protocol::message::{
    Channel, ClientMessage, ClientMessageBody, Refusal, Request, Response, ServerMessage,
};
use tuplelog_transport::{
    Accepted, ClusterFile, ClusterPaths, ConnectError, Connection, ConnectionError, Dialer,
    Listener, Publication, Purpose, create_cluster_files,
};

pub const STORE: StoreId = StoreId(1);
pub const OTHER_STORE: StoreId = StoreId(2);
pub const REQUESTS: Purpose = Purpose::Requests(Channel::Interactive);

pub struct Cluster {
    directory: TempDir,
    pub paths: ClusterPaths,
}

impl Cluster {
    pub fn create() -> Self {
        let directory = TempDir::new().unwrap();
        let paths = create_cluster_files(directory.path(), ClusterSettings::new(3), &[]).unwrap();
        Self { directory, paths }
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn create_dialer(&self, role_name: &str) -> Dialer {
        Dialer::new(ClusterFile::load(self.get_path(&format!("{role_name}.toml"))).unwrap(), None)
    }

    pub fn edit_file(&self, file_name: &str, edit: impl FnOnce(String) -> String) {
        let path = self.get_path(file_name);
        fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
    }

    /// Replaces the rendezvous directory by `seeds`. Dialers that exist are not affected.
    pub fn use_only_seeds(&self, seeds: &[SocketAddr]) {
        let seeds: Vec<String> = seeds.iter().map(ToString::to_string).collect();
        for file_name in ["client.toml", "server.toml"] {
            self.edit_file(file_name, |text| {
                let lines = text.lines().filter(|line| {
                    !line.starts_with("seeds") && !line.starts_with("rendezvous_directory")
                });
                format!("seeds = {seeds:?}\n{}", lines.collect::<Vec<_>>().join("\n"))
            });
        }
    }

    pub fn listen(&self, store: StoreId) -> (Listener, Publication) {
        let dialer = self.create_dialer("server");
        let listener = Listener::bind(&dialer, store, "127.0.0.1:0".parse().unwrap()).unwrap();
        let publication = Publication::publish(&dialer, store, listener.local_address()).unwrap();
        (listener, publication)
    }

    /// Starts a server that claims to lead the control shard in `term`.
    pub fn start_server(&self, store: StoreId, term: u64) -> Server {
        let (listener, publication) = self.listen(store);
        let (shard, term) = (ShardId::CONTROL, Term(term));
        let route = ShardRoute { shard, term, leader: Some(store), replicas: vec![store] };
        let address = listener.local_address();
        let task = tokio::spawn(async move {
            let _publication = publication;
            let mut connections = JoinSet::new();
            loop {
                let (incoming, route) = (listener.accept().await, route.clone());
                connections.spawn(async move {
                    if let Ok(Some(accepted)) = incoming.handshake().await {
                        let _ = answer_requests(accepted.connection, route).await;
                    }
                });
            }
        });
        Server { address, task }
    }
}

pub struct Server {
    pub address: SocketAddr,
    task: JoinHandle<()>,
}

impl Server {
    pub async fn stop(self) {
        self.task.abort();
        assert!(self.task.await.unwrap_err().is_cancelled());
    }
}

/// Refuses a control request with its debug text, and leaves any other shard request unanswered.
async fn answer_requests(
    mut connection: Connection,
    route: ShardRoute,
) -> Result<(), ConnectionError> {
    loop {
        let ClientMessage { id, body } = codec::decode(&connection.receive().await?)?;
        let result = match body {
            ClientMessageBody::Server(_) => Ok(Response::Routes(vec![route.clone()])),
            ClientMessageBody::Shard(_, Request::Control(request)) => {
                Err(Refusal::NotFound(format!("{request:?} in term {}", route.term)))
            }
            ClientMessageBody::Shard(..)
            | ClientMessageBody::Forward(_)
            | ClientMessageBody::Path(_) => continue,
        };
        connection.queue(&ServerMessage::Reply { id, reservation: Default::default(), result })?;
    }
}

/// Returns the outcome of one connection attempt at the dialer and at the listener.
pub async fn connect_pair(
    dialer: &Dialer,
    listener: &Listener,
    purpose: Purpose,
) -> (Result<Connection, ConnectError>, Result<Option<Accepted>, ConnectError>) {
    let accept = async { listener.accept().await.handshake().await };
    await_bounded(async { tokio::join!(dialer.connect(STORE, purpose), accept) }).await
}

/// Turns a hang into a failure.
pub async fn await_bounded<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("the test hangs")
}

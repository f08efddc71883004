//! What a process has learned of versions from its handshakes.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::message::Role;
use tuplelog_protocol::version::{OLDEST_WIRE_VERSION, Release, VersionReport, WIRE_VERSION};

use crate::cluster_file::ClusterFile;
use crate::error::ConnectError;

/// What each end says about itself in its first frame.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Introduction {
    pub release: Release,
    active_version: u32,
    agent: Option<AgentId>,
}

impl Introduction {
    /// Returns that of a peer with [`OLDEST_WIRE_VERSION`], which sends none.
    pub fn get_oldest() -> Self {
        Self { release: Release::get_oldest(), active_version: OLDEST_WIRE_VERSION, agent: None }
    }
}

/// The active version of the cluster, and the releases of the connected agents.
#[derive(Debug)]
pub struct Versions {
    role: Role,
    active_version: AtomicU32,
    own_agent: OnceLock<AgentId>,
    /// Each release belongs to a connection, so no entry outlives the process that it describes. Oldest first.
    agents: Mutex<Vec<(AgentId, Weak<Release>)>>,
}

impl Versions {
    pub(crate) fn new(cluster: &ClusterFile) -> Self {
        let (own_agent, agents) = Default::default();
        let active_version = cluster.get_initial_wire_version().into();
        Self { role: cluster.role(), active_version, own_agent, agents }
    }

    /// Returns [`VersionReport::active_version`]. It may lag behind the cluster, but is never ahead.
    pub fn get_active_version(&self) -> u32 {
        self.active_version.load(Ordering::Relaxed)
    }

    /// Raises the active version to `version`, unless this release lacks that.
    pub fn activate_version(&self, version: u32) {
        if version <= WIRE_VERSION {
            self.active_version.fetch_max(version, Ordering::Relaxed);
        }
    }

    /// Makes later connections tell the servers that this process is `agent`.
    pub fn set_own_agent(&self, agent: AgentId) {
        self.own_agent.get_or_init(|| agent);
    }

    /// Returns the answer of this server to `GetVersions`.
    pub fn build_report(&self) -> VersionReport {
        let agents = self.agents.lock().expect("no holder of the lock panics");
        let agents = (agents.iter())
            .filter_map(|(agent, release)| Some((*agent, Release::clone(&*release.upgrade()?))));
        let (release, active_version) = (Release::get_own(), self.get_active_version());
        VersionReport { release, active_version, agents: agents.collect() }
    }

    pub(crate) fn build_introduction(&self) -> Introduction {
        let (release, active_version) = (Release::get_own(), self.get_active_version());
        Introduction { release, active_version, agent: self.own_agent.get().copied() }
    }

    /// Returns the release of a peer with `role`, for its connection to keep. Two servers adopt the higher of their
    /// active versions, and fail unless both have that. Any other peer may stay old.
    pub(crate) fn admit_peer(
        &self,
        role: Option<Role>,
        Introduction { release, active_version, agent }: Introduction,
    ) -> Result<Arc<Release>, ConnectError> {
        if (self.role, role) == (Role::Server, Some(Role::Server)) {
            if active_version > WIRE_VERSION || release.wire_version < self.get_active_version() {
                return Err(ConnectError::WireVersion { peer_version: release.wire_version });
            }
            self.activate_version(active_version);
        }
        let release = Arc::new(release);
        if let (Role::Server, Some(Role::Agent), Some(agent)) = (self.role, role, agent) {
            let mut agents = self.agents.lock().expect("no holder of the lock panics");
            agents.retain(|(_, release)| release.strong_count() > 0);
            agents.push((agent, Arc::downgrade(&release)));
        }
        Ok(release)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tuplelog_protocol::cluster::ClusterSettings;
    use tuplelog_protocol::ids::StoreId;
    use tuplelog_protocol::message::{Channel, Refusal, ServerRequest};

    use super::*;
    use crate::{ClusterClient, Dialer, Listener, Purpose, RequestError, create_cluster_files};

    const STORE: StoreId = StoreId(1);
    const PURPOSE: Purpose = Purpose::Requests(Channel::Interactive);

    /// The files of a cluster that release 0.8.0 has created.
    struct OldCluster(tempfile::TempDir);

    impl OldCluster {
        fn create() -> Self {
            let directory = tempfile::tempdir().unwrap();
            let paths =
                create_cluster_files(directory.path(), ClusterSettings::new(1), &[]).unwrap();
            let text = std::fs::read_to_string(&paths.server_file).unwrap();
            std::fs::write(paths.server_file, text.replace("initial_wire_version", "#")).unwrap();
            Self(directory)
        }

        fn create_dialer(&self, role: &str) -> Dialer {
            Dialer::new(self.load_file(role), None)
        }

        /// Without ALPN, it sends what release 0.8.0 does.
        fn create_old_dialer(&self, role: &str) -> Dialer {
            let mut file = self.load_file(role);
            let credentials = Arc::get_mut(&mut file.credentials).unwrap();
            Arc::make_mut(&mut credentials.client_config).alpn_protocols.clear();
            Arc::make_mut(&mut credentials.server_config).alpn_protocols.clear();
            Dialer::new(file, None)
        }

        fn load_file(&self, role: &str) -> ClusterFile {
            ClusterFile::load(self.0.path().join(format!("{role}.toml"))).unwrap()
        }
    }

    fn listen(server: &Dialer, client: &Dialer) -> Listener {
        let listener = Listener::bind(server, STORE, ([127, 0, 0, 1], 0).into()).unwrap();
        client.book().set_address(STORE, listener.local_address());
        listener
    }

    /// Returns the connection of `server`, unless both ends report a mismatch.
    async fn connect(client: &Dialer, server: &Dialer) -> Option<crate::Connection> {
        let listener = listen(server, client);
        match tokio::join!(client.connect(STORE, PURPOSE), async {
            listener.accept().await.handshake().await
        }) {
            (Ok(_), Ok(accepted)) => Some(accepted.unwrap().connection),
            // The old listener of this test accepts any version.
            (Err(ConnectError::WireVersion { .. }), _) => None,
            results => panic!("{results:?}"),
        }
    }

    #[tokio::test]
    async fn activation_spreads_among_servers_and_excludes_only_old_servers() {
        let cluster = OldCluster::create();
        let [first, second, third] = ["server"; 3].map(|role| cluster.create_dialer(role));
        let old_server = cluster.create_old_dialer("server");
        assert!(connect(&old_server, &first).await.is_some());
        assert!(connect(&first, &old_server).await.is_some());
        let client = cluster.create_dialer("client");
        client.versions().activate_version(WIRE_VERSION);
        connect(&client, &first).await.unwrap();
        assert_eq!(first.versions().get_active_version(), OLDEST_WIRE_VERSION);

        first.versions().activate_version(WIRE_VERSION);
        connect(&first, &second).await.unwrap();
        connect(&third, &second).await.unwrap();

        assert_eq!(third.versions().get_active_version(), WIRE_VERSION);
        assert!(connect(&old_server, &third).await.is_none());
        assert!(connect(&third, &old_server).await.is_none());
        for role in ["client", "agent"] {
            assert!(connect(&cluster.create_old_dialer(role), &third).await.is_some());
        }
    }

    #[tokio::test]
    async fn agent_is_listed_while_it_is_connected() {
        let cluster = OldCluster::create();
        let [server, agent] = ["server", "agent"].map(|role| cluster.create_dialer(role));
        agent.versions().set_own_agent(AgentId(7));

        let connection = connect(&agent, &server).await;

        assert_eq!(
            server.versions().build_report().agents,
            [(AgentId(7), Release::get_own())].into()
        );
        drop(connection);
        assert!(server.versions().build_report().agents.is_empty());
    }

    #[tokio::test]
    async fn new_request_is_refused_without_reaching_an_old_server() {
        let cluster = OldCluster::create();
        let (server, client) =
            (cluster.create_old_dialer("server"), cluster.create_dialer("client"));
        let listener = listen(&server, &client);
        let _publication =
            crate::Publication::publish(&server, STORE, listener.local_address()).unwrap();
        tokio::spawn(async move {
            let mut connections = Vec::new();
            loop {
                connections.push(listener.accept().await.handshake().await);
            }
        });

        let answers =
            client.request_servers([STORE], ServerRequest::GetVersions, Duration::MAX).await;
        let result =
            ClusterClient::new(client).request_any_server(ServerRequest::GetVersions).await;

        assert_eq!(answers, [(STORE, Err(Refusal::Unsupported))]);
        assert!(matches!(result, Err(RequestError::Refused(Refusal::Unsupported))), "{result:?}");
    }
}

//! Finding stores and connecting to them.

mod address_file;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rustls::client::UnbufferedClientConnection;
use rustls::{AlertDescription, Error as TlsError};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tuplelog_protocol::ids::{AgentId, StoreId};
use tuplelog_protocol::job::environment;
use tuplelog_protocol::message::{Channel, Role};
use tuplelog_protocol::timing::NETWORK;

use crate::address_book::AddressBook;
use crate::blocking_lookup::BlockingLookups;
use crate::cluster_file::ClusterFile;
use crate::connection::Connection;
use crate::error::{ConnectError, ConnectionError};
use crate::handshake::{self, AddressList, Hello, HelloReply, NodeId, Purpose};
use crate::socket::SynRepetition;
use crate::tls::Tls;
use crate::versions::Versions;
use crate::{credentials, rendezvous, socket};

/// The most known servers that one resolution asks after the seeds, so that the next soon asks those again.
const MAX_FALLBACK_COUNT: usize = 8;

/// The most addresses that an agent passes to a worker. Any one that answers names the others.
const MAX_EXPORTED_ADDRESS_COUNT: usize = 64;

/// Opens connections to the servers of one cluster. Clones share one address book.
#[derive(Clone, Debug)]
pub struct Dialer(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    cluster: ClusterFile,
    source_ip: Option<IpAddr>,
    book: AddressBook,
    versions: Versions,
    /// The limit of open files of each store that refused the last attempt because of it.
    refusals: Mutex<BTreeMap<StoreId, usize>>,
    /// When the last resolution ended. It is locked during one, so that callers share it.
    resolved_at: tokio::sync::Mutex<Option<Instant>>,
    host_lookups: BlockingLookups<String, SocketAddr>,
    directory_reads: BlockingLookups<PathBuf, (StoreId, Option<rendezvous::Entry>)>,
}

impl Dialer {
    /// Creates a dialer whose connections come from `source_ip`, or from any local address.
    pub fn new(cluster: ClusterFile, source_ip: Option<IpAddr>) -> Self {
        let (book, refusals, resolved_at, host_lookups, directory_reads) = Default::default();
        Self(Arc::new(Shared {
            versions: Versions::new(&cluster),
            cluster,
            source_ip,
            book,
            refusals,
            resolved_at,
            host_lookups,
            directory_reads,
        }))
    }

    /// The cluster file.
    pub fn cluster(&self) -> &ClusterFile {
        &self.0.cluster
    }

    /// What this dialer, and the listeners that use it, know of versions.
    pub fn versions(&self) -> &Versions {
        &self.0.versions
    }

    /// Returns the last known address of `store`, without any I/O.
    pub fn get_address(&self, store: StoreId) -> Option<SocketAddr> {
        self.book().get_address(store)
    }

    /// Returns known addresses for [`Self::import_addresses`] in another process, if the cluster has seeds.
    pub fn export_addresses(&self) -> Option<String> {
        let mut addresses = self.book().list_addresses();
        fastrand::shuffle(&mut addresses);
        addresses.truncate(MAX_EXPORTED_ADDRESS_COUNT);
        self.format_addresses(&addresses)
    }

    fn format_addresses(&self, addresses: &[(StoreId, SocketAddr)]) -> Option<String> {
        let entries = addresses.iter().map(|(store, address)| format!(" {store}={address}"));
        Some(self.format_export_prefix()? + &entries.collect::<String>())
    }

    /// Adds the addresses in `text`, unless it was exported for another cluster or other seeds.
    pub fn import_addresses(&self, text: &str) {
        let entries = self.format_export_prefix().and_then(|prefix| text.strip_prefix(&prefix));
        let parse_entry = |entry: &str| {
            let (store, address) = entry.split_once('=')?;
            Some((StoreId(u64::from_str_radix(store, 16).ok()?), address.parse().ok()?))
        };
        for (store, address) in entries.unwrap_or_default().split(' ').filter_map(parse_entry) {
            self.book().merge_address(store, address);
        }
    }

    /// Adds the addresses that an agent has passed to this process, if any.
    #[must_use]
    pub fn with_inherited_addresses(self) -> Self {
        self.with_worker_addresses(|name| std::env::var(name).ok())
    }

    /// Adds the addresses from the environment of a worker: the current ones of its agent, and else those at
    /// its start.
    #[must_use]
    pub fn with_worker_addresses(self, get_variable: impl Fn(&str) -> Option<String>) -> Self {
        if let Some(path) = get_variable(environment::SERVER_ADDRESS_FILE) {
            self.import_address_file(path.as_ref());
        }
        self.import_addresses(&get_variable(environment::SERVER_ADDRESSES).unwrap_or_default());
        self
    }

    fn format_export_prefix(&self) -> Option<String> {
        let (id, seeds) = (self.cluster().cluster_id(), self.cluster().seeds());
        (!seeds.is_empty()).then(|| format!("{id} {};", seeds.join(",")))
    }

    /// Returns the number of stores whose address is known, without any I/O.
    pub fn count_known_stores(&self) -> usize {
        self.book().list_stores().len()
    }

    /// Returns whether it knows an address that has not failed, and is not only a saved one.
    pub fn has_found_store(&self) -> bool {
        self.book().clone_entries().values().any(|entry| !entry.has_failed)
    }

    /// Returns whether this is the dialer of a server that gets the addresses from the control leader.
    pub fn has_leader(&self) -> bool {
        self.book().has_leader()
    }

    /// Lists the stores whose address is known.
    pub fn list_known_stores(&self) -> Vec<StoreId> {
        self.book().list_stores()
    }

    /// Reads the rendezvous directory, asks the seeds, and returns every store that is known. Some
    /// may be down. Fails only with a permanent error.
    pub async fn discover_stores(&self) -> Result<Vec<StoreId>, ConnectError> {
        self.resolve_addresses(NETWORK.min_resolution_interval).await?;
        Ok(self.book().list_stores())
    }

    /// Returns the source address, or else waits until a server is known and returns the address from
    /// which this machine reaches it.
    pub async fn find_local_ip(&self) -> IpAddr {
        let mut backoff = crate::Backoff::default();
        loop {
            let mut addresses = self.book().list_addresses().into_iter();
            let find_ip =
                || addresses.find_map(|(_, address)| socket::find_source_ip(address).ok());
            match self.0.source_ip.or_else(find_ip) {
                Some(ip) => return ip,
                None => sleep(backoff.next_delay()).await,
            }
        }
    }

    /// Makes one attempt to connect to `store`, with timeouts. The address is resolved first if it
    /// is unknown or failed last time. The caller retries, after a [`Backoff`](crate::Backoff).
    pub async fn connect(
        &self,
        store: StoreId,
        purpose: Purpose,
    ) -> Result<Connection, ConnectError> {
        self.connect_with_repetition(store, purpose, SynRepetition::Frequent).await
    }

    pub(crate) async fn connect_with_repetition(
        &self,
        store: StoreId,
        purpose: Purpose,
        repetition: SynRepetition,
    ) -> Result<Connection, ConnectError> {
        if self.book().needs_resolution(store) {
            let resolution = self.resolve_addresses(match self.book().has_leader() {
                true => NETWORK.address_refresh_interval,
                false => NETWORK.min_resolution_interval,
            });
            // An unresponsive seed or file system must not keep a known address from being tried.
            timeout(NETWORK.connect_timeout, resolution).await.unwrap_or(Ok(()))?;
        }
        let address = self.get_address(store).ok_or(ConnectError::UnknownAddress(store))?;
        let hello = Hello::Open { node: store.into(), purpose };
        let result = self.exchange_hello(address, &hello, repetition).await;
        match result {
            Err(ConnectError::OwnDescriptorLimit { .. }) => {}
            Ok(_) | Err(ConnectError::TooManyConnections { .. }) => {
                self.book().set_address(store, address)
            }
            Err(_) => self.book().mark_failed(store, address),
        }
        match result {
            Err(ConnectError::TooManyConnections { descriptor_limit }) => {
                self.lock_refusals().insert(store, descriptor_limit)
            }
            _ => self.lock_refusals().remove(&store),
        };
        result.map(|(connection, _)| connection)
    }

    /// Returns the cause if a store has refused the last attempt to connect to it.
    pub fn find_refusal(&self) -> Option<ConnectError> {
        let descriptor_limit = *self.lock_refusals().values().min()?;
        Some(ConnectError::TooManyConnections { descriptor_limit })
    }

    fn lock_refusals(&self) -> MutexGuard<'_, BTreeMap<StoreId, usize>> {
        self.0.refusals.lock().expect("no holder of the lock panics")
    }

    /// Makes one attempt, with timeouts, to connect to `agent` at `address` for peer checkpoints.
    pub async fn connect_to_agent(
        &self,
        agent: AgentId,
        address: SocketAddr,
    ) -> Result<Connection, ConnectError> {
        let hello = Hello::Open { node: agent.into(), purpose: Purpose::PeerCheckpoints };
        Ok(self.exchange_hello(address, &hello, SynRepetition::Frequent).await?.0)
    }

    /// Makes one attempt to connect to the launch server of a gang, with timeouts.
    pub async fn connect_to_launch_server(
        &self,
        address: SocketAddr,
    ) -> Result<Connection, ConnectError> {
        let hello = Hello::Open { node: NodeId::LAUNCH_SERVER, purpose: Purpose::Launch };
        Ok(self.exchange_hello(address, &hello, SynRepetition::Frequent).await?.0)
    }

    pub(crate) fn book(&self) -> &AddressBook {
        &self.0.book
    }

    /// Sends `Hello::Discover` to the server at `host_and_port`, and merges its address book. Returns whether
    /// that is complete.
    pub(crate) async fn exchange_addresses(
        &self,
        host_and_port: &str,
        announcement: Option<(StoreId, SocketAddr)>,
    ) -> Result<bool, ConnectError> {
        let mut result = Err(ConnectError::Timeout);
        for address in self.look_up_host(host_and_port).await? {
            let hello = Hello::Discover { announcement };
            result = self.exchange_hello(address, &hello, SynRepetition::Frequent).await;
            if !matches!(result, Err(ConnectError::Connection(_) | ConnectError::Timeout)) {
                break;
            }
        }
        let (AddressList { addresses, is_complete }, book) = (result?.1, self.book());
        for &(store, address) in &addresses {
            // The other server may still know a store that has been removed.
            if is_complete || !book.has_leader() || book.get_address(store).is_some() {
                book.merge_address(store, address);
            }
        }
        if is_complete && !book.has_leader() {
            book.drop_unlisted_stores(&addresses.iter().map(|(store, _)| *store).collect());
        }
        Ok(is_complete)
    }

    async fn look_up_host(&self, host_and_port: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host_and_port.parse() {
            return Ok(vec![address]);
        }
        let look_up = |name: String| Ok(name.to_socket_addrs()?.collect());
        self.0.host_lookups.run_lookup(&host_and_port.to_owned(), look_up).await
    }

    async fn resolve_addresses(&self, min_interval: Duration) -> Result<(), ConnectError> {
        let mut resolved_at = self.0.resolved_at.lock().await;
        if resolved_at.is_none_or(|time| time.elapsed() >= min_interval) {
            let (from_directory, from_seeds) = (self.read_rendezvous(), self.query_seeds());
            tokio::pin!(from_directory, from_seeds);
            let result = tokio::select! {
                first = &mut from_directory => Self::await_second_source(first, from_seeds).await,
                first = &mut from_seeds => Self::await_second_source(first, from_directory).await,
            };
            // While any store of this cluster is known, another cluster is only a stale address.
            if self.book().list_stores().is_empty() {
                result?;
            }
            *resolved_at = Some(Instant::now());
        }
        Ok(())
    }

    /// Waits for `second`, with a timeout if `first` says that the other source has named a store.
    async fn await_second_source(
        first: Result<bool, ConnectError>,
        second: impl Future<Output = Result<bool, ConnectError>>,
    ) -> Result<bool, ConnectError> {
        match first {
            Ok(true) => timeout(NETWORK.connect_timeout, second).await.unwrap_or(first),
            _ => first.and(second.await),
        }
    }

    /// Returns whether the directory names a store. Fails if it has entries of another cluster.
    async fn read_rendezvous(&self) -> Result<bool, ConnectError> {
        let Some(directory) = self.cluster().get_rendezvous_directory() else { return Ok(false) };
        let known = self.book().clone_entries();
        let read_entries = move |path: PathBuf| rendezvous::read_needed_entries(&path, &known);
        let entries = self.0.directory_reads.run_lookup(&directory, read_entries).await;
        let entries = entries.unwrap_or_else(|cause| {
            tracing::debug!(?directory, %cause, "cannot read the rendezvous directory");
            Vec::new()
        });
        let mut result = Ok(!entries.is_empty());
        let listed = BTreeSet::from_iter(entries.iter().map(|(store, _)| *store));
        for entry in entries.into_iter().filter_map(|(_, entry)| entry) {
            if entry.cluster_id == self.cluster().credentials.authority_id {
                self.book().set_published_address(entry.store, entry.address);
            } else {
                let cause = format!("the servers in {directory:?} have another cluster authority");
                result = Err(ConnectError::Authentication(cause));
            }
        }
        // A driver keeps looking for servers only while it has one to fail at.
        if matches!(result, Ok(true))
            && self.cluster().seeds().is_empty()
            && !self.book().has_leader()
        {
            self.book().drop_unlisted_stores(&listed);
        }
        result
    }

    /// Asks the seeds, and then the known servers, until one answers. Returns whether one did. Fails
    /// if a server rejects the credential, or if most seeds belong to another cluster.
    ///
    /// The loss of a server makes every client ask, which would overload the seeds. So any working server is
    /// asked first, and its answer suffices if it is complete.
    async fn query_seeds(&self) -> Result<bool, ConnectError> {
        let mut targets = self.cluster().seeds().to_vec();
        let seed_count = targets.len();
        if seed_count == 0 {
            return Ok(false);
        }
        fastrand::shuffle(&mut targets);
        let entries = self.book().clone_entries();
        let working = Vec::from_iter(entries.values().filter(|entry| !entry.has_failed));
        let first_target = fastrand::choice(working).map(|entry| entry.address.to_string());
        let first_seed_index = u32::from(first_target.is_some());
        let mut known = Vec::from_iter(entries.values());
        fastrand::shuffle(&mut known);
        targets
            .extend(known.iter().take(MAX_FALLBACK_COUNT).map(|entry| entry.address.to_string()));
        let mut queries = (first_target.into_iter().chain(targets).zip(0..))
            .map(|(target, index)| async move {
                (index < first_seed_index, self.exchange_addresses(&target, None).await)
            })
            .peekable();
        let mut started = FuturesUnordered::from_iter(queries.next());
        let (mut started_at, mut foreign_count) = (Instant::now(), 0);
        loop {
            // Queries are slow if this machine is overloaded, so each lengthens the wait for the next.
            let delay = NETWORK.seed_interval * started.len().max(1).pow(2) as u32;
            let (precedes_seeds, result) = tokio::select! {
                Some(answer) = started.next() => answer,
                () = sleep_until(started_at + delay), if queries.peek().is_some() => {
                    started.extend(queries.next());
                    started_at = Instant::now();
                    continue;
                }
                else => break,
            };
            match result {
                Ok(false) | Err(ConnectError::OtherCluster) if precedes_seeds => {}
                Err(ConnectError::OtherCluster) => foreign_count += 1,
                Err(cause) if !cause.is_permanent() => tracing::debug!(%cause, "a seed failed"),
                result => return result.map(|_| true),
            }
        }
        if 2 * foreign_count > seed_count {
            let cause =
                format!("{foreign_count} of {seed_count} seeds have another cluster authority");
            return Err(ConnectError::Authentication(cause));
        }
        Ok(false)
    }

    async fn exchange_hello(
        &self,
        address: SocketAddr,
        hello: &Hello,
        repetition: SynRepetition,
    ) -> Result<(Connection, AddressList), ConnectError> {
        let user_timeout = match hello {
            Hello::Open {
                purpose: Purpose::Requests(Channel::Bulk) | Purpose::PeerCheckpoints,
                ..
            } => NETWORK.bulk_user_timeout,
            Hello::Open { purpose: Purpose::Launch, .. } => NETWORK.launch_user_timeout,
            _ => NETWORK.dialer_user_timeout,
        };
        let connect = socket::connect(address, self.0.source_ip, user_timeout, repetition);
        let socket = timeout(NETWORK.connect_timeout, connect).await??;
        let credentials = &self.cluster().credentials;
        let (config, role) = match hello {
            Hello::Open { node: NodeId::Agent(_), .. } => {
                (credentials.agent_client_config.clone(), Role::Agent)
            }
            _ => (credentials.client_config.clone(), Role::Server),
        };
        let name = credentials::get_certificate_name(role);
        let tls = UnbufferedClientConnection::new(config, name).map_err(ConnectionError::from)?;
        let mut connection = Connection::new(socket, Tls::Client(tls));
        let exchange = async {
            connection.complete_handshake().await?;
            handshake::queue_message(&mut connection, self.versions(), hello)?;
            handshake::receive_message(&mut connection, self.versions()).await
        };
        let reply = timeout(NETWORK.dialer_handshake_timeout, exchange).await?;
        match reply.map_err(|error| classify_tls_error(error, &connection))? {
            HelloReply::Accepted(list) => Ok((connection, list)),
            HelloReply::OtherNode(node) => Err(node.describe_mismatch()),
            HelloReply::Forbidden(role) => Err(describe_forbidden(role)),
            HelloReply::TooManyConnections { descriptor_limit } => {
                Err(ConnectError::TooManyConnections { descriptor_limit })
            }
            HelloReply::OtherWireVersion => {
                Err(ConnectError::WireVersion { peer_version: connection.get_peer_wire_version() })
            }
        }
    }
}

pub(crate) fn describe_forbidden(role: Role) -> ConnectError {
    ConnectError::Authentication(format!("a {role:?} credential cannot act as a server"))
}

/// An alert counts as a rejection only if it comes from a verified server of this cluster.
fn classify_tls_error(error: ConnectError, connection: &Connection) -> ConnectError {
    use AlertDescription::{BadCertificate, CertificateUnknown, DecryptError, UnknownCA};

    let ConnectError::Connection(ConnectionError::Tls(cause)) = &error else { return error };
    match cause {
        TlsError::InvalidCertificate(_) => ConnectError::OtherCluster,
        TlsError::AlertReceived(
            alert @ (BadCertificate | CertificateUnknown | DecryptError | UnknownCA),
        ) if connection.read_peer_role() == Some(Role::Server) => {
            ConnectError::Authentication(format!("the server rejected the credential ({alert:?})"))
        }
        _ => error,
    }
}

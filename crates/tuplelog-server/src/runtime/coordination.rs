//! The coordinator's thread. It also accepts connections, founds the cluster and handles signals.

use std::future::poll_fn;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::UnboundedReceiver;
use tuplelog_protocol::cluster::{ClusterMap, Pressure};
use tuplelog_protocol::ids::{ShardId, ShardKind};
use tuplelog_protocol::message::ServerMessage;
use tuplelog_router::Endpoint;
use tuplelog_transport::{Dialer, Driver, Listener, Publication};

use super::ServerError;
use super::data_directory::DataDirectory;
use super::mail::{CoordinatorMail, EngineMessage, Mailboxes, NetworkMail};
use super::metrics::Metrics;
use super::options::ServerConfig;
use crate::coordinator::{Coordinator, CoordinatorEvent};
use crate::engine::{EngineInput, create_bootstrap_map};

/// How often the list of servers is refreshed, so that a server that started first finds the others.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Coordination<'a> {
    pub config: &'a ServerConfig,
    pub directory: &'a DataDirectory,
    pub dialer: Dialer,
    pub metrics: Arc<Metrics>,
    pub mailboxes: Arc<Mailboxes>,
}

impl Coordination<'_> {
    pub async fn run(
        self,
        mut inbox: UnboundedReceiver<CoordinatorMail>,
    ) -> Result<(), ServerError> {
        let ServerConfig { name, rack, listen_address, settings, memory_limit, .. } = self.config;
        let store = self.directory.store();
        let catch = |kind| signal(kind).map_err(ServerError::from_io("handle signals"));
        let (mut terminate, mut interrupt) =
            (catch(SignalKind::terminate())?, catch(SignalKind::interrupt())?);
        let listener = Listener::bind(&self.dialer, store, *listen_address)
            .map_err(ServerError::from_io(format!("listen on {listen_address}")))?;
        let address = listener.local_address();
        let _publication = Publication::publish(&self.dialer, store, address)
            .map_err(ServerError::from_io("publish the address"))?;
        tracing::info!(name, rack, %store, %address, %memory_limit, "serving");
        tokio::task::spawn_local(accept_connections(listener, Arc::clone(&self.mailboxes)));
        self.bootstrap_cluster_if_first(address)
            .map_err(ServerError::from_io("claim the bootstrap token"))?;

        let server = self.config.describe_server(store);
        let coordinator =
            Coordinator::new(Instant::now(), server, settings.clone(), fastrand::u64(..));
        let mut driver = Driver::new(self.dialer.clone(), coordinator);
        loop {
            let discovery = async {
                tokio::time::sleep(DISCOVERY_INTERVAL).await;
                self.dialer.discover_stores().await
            };
            let coordination =
                poll_fn(|context| self.poll_coordinator(context, &mut driver, &mut inbox));
            let discovered = tokio::select! {
                discovered = discovery => discovered,
                () = coordination => break,
                _ = terminate.recv() => break,
                _ = interrupt.recv() => break,
            };
            match discovered {
                Ok(stores) => driver.endpoint_mut().handle_servers(Instant::now(), stores),
                Err(cause) => tracing::warn!(%cause, "cannot discover the other servers"),
            }
        }
        self.mailboxes.stop(Ok(()));
        Ok(())
    }

    fn poll_coordinator(
        &self,
        context: &mut Context<'_>,
        driver: &mut Driver<Coordinator>,
        inbox: &mut UnboundedReceiver<CoordinatorMail>,
    ) -> Poll<()> {
        let (now, coordinator) = (Instant::now(), driver.endpoint_mut());
        while let Poll::Ready(mail) = inbox.poll_recv(context) {
            match mail {
                Some(CoordinatorMail::Report(report)) => {
                    self.metrics.record_report(&report);
                    let old_pressure = coordinator.get_pressure();
                    let old_disk_bytes = coordinator.sum_disk_usage(None);
                    coordinator.handle_report(now, report);
                    if coordinator.sum_disk_usage(None) != old_disk_bytes {
                        self.share_disk_quota(coordinator);
                    }
                    let pressure = coordinator.get_pressure();
                    if pressure != old_pressure {
                        for index in 0..self.mailboxes.count_network_threads() {
                            self.mailboxes.send_to_network(index, NetworkMail::Pressure(pressure));
                        }
                    }
                }
                Some(CoordinatorMail::Request(origin, request, _permit)) => {
                    let result = Ok(coordinator.handle_request(now, request));
                    let reply = ServerMessage::Reply {
                        id: origin.request,
                        pressure: Pressure::Normal,
                        result,
                    };
                    let network_index = self.mailboxes.get_network_index(origin.connection);
                    self.mailboxes.send_to_network(
                        network_index,
                        NetworkMail::Replies(vec![(origin.connection, reply)]),
                    );
                }
                None => return Poll::Ready(()),
            }
        }
        if let Err(cause) = driver.poll(context) {
            tracing::warn!(%cause, "cannot connect to another server");
        }
        while let Some(event) = driver.endpoint_mut().poll_event() {
            match event {
                // Only a control shard with a majority sends a map.
                CoordinatorEvent::MapChanged(map) => match self.directory.commit_store() {
                    Ok(()) => self.distribute_map(&map),
                    Err(error) => self.mailboxes.stop(Err(error)),
                },
                CoordinatorEvent::LossDeclared(declaration) => {
                    self.broadcast_input(|| EngineInput::Loss(declaration))
                }
                CoordinatorEvent::Founded => {
                    // Only the founder has a claim to remove.
                    let claim_path = self.get_claim_path();
                    tokio::task::spawn_blocking(move || std::fs::remove_file(claim_path));
                }
                CoordinatorEvent::LeadersChanged(routes) => {
                    for index in 0..self.mailboxes.count_network_threads() {
                        self.mailboxes
                            .send_to_network(index, NetworkMail::LeadersChanged(routes.clone()));
                    }
                }
            }
        }
        Poll::Pending
    }

    /// Lets each log use what the others do not, as on a disk that they share.
    fn share_disk_quota(&self, coordinator: &Coordinator) {
        let Some(quota) = self.config.disk_quota else { return };
        let engines = self.mailboxes.layout.engines().enumerate();
        for (index, engine) in engines.filter(|(_, engine)| engine.kind != ShardKind::Control) {
            let quota_bytes = quota.0.saturating_sub(coordinator.sum_disk_usage(Some(engine)));
            self.mailboxes
                .send_to_engine(index, EngineMessage::Input(EngineInput::Quota(quota_bytes)));
        }
    }

    fn broadcast_input(&self, create_input: impl Fn() -> EngineInput) {
        for index in 0..self.mailboxes.engines.len() {
            self.mailboxes.send_to_engine(index, EngineMessage::Input(create_input()));
        }
    }

    fn distribute_map(&self, map: &Arc<ClusterMap>) {
        self.broadcast_input(|| EngineInput::Map(Arc::clone(map)));
        let delete_stores = self.directory.prepare_deletion_of_replaced_stores(map);
        tokio::task::spawn_blocking(move || {
            if let Err(cause) = delete_stores() {
                tracing::warn!(%cause, "cannot delete a retired store");
            }
        });
    }

    /// Renaming is atomic, so exactly one store ever holds the claim, across its own crashes too.
    fn bootstrap_cluster_if_first(&self, address: SocketAddr) -> io::Result<()> {
        let (token_path, claim_path) =
            (self.dialer.cluster().get_bootstrap_token_path(), self.get_claim_path());
        if token_path.try_exists()? && self.may_claim_token(address)? {
            std::fs::rename(&token_path, &claim_path).or_else(|cause| match cause.kind() {
                io::ErrorKind::NotFound => Ok(()),
                _ => Err(cause),
            })?;
        }
        if claim_path.try_exists()? {
            token_path
                .parent()
                .map_or(Ok(()), |directory| std::fs::File::open(directory)?.sync_all())?;
            self.directory.commit_store().map_err(io::Error::other)?;
            tracing::info!("founding the cluster");
            let map = EngineInput::Map(create_bootstrap_map(self.directory.store()));
            self.mailboxes.send_to_engine(
                self.mailboxes.layout.get_index(ShardId::CONTROL),
                EngineMessage::Input(map),
            );
        }
        Ok(())
    }

    /// A cluster with seeds may have a copy of its directory, and so of the token, on each machine.
    /// Several founders would split it, so only the first seed may be one.
    fn may_claim_token(&self, address: SocketAddr) -> io::Result<bool> {
        let Some(first_seed) = self.dialer.cluster().seeds().first() else { return Ok(true) };
        let is_first_seed = first_seed.to_socket_addrs()?.any(|seed| seed == address);
        if !is_first_seed {
            tracing::info!(first_seed, "the server at the first seed founds the cluster");
        }
        Ok(is_first_seed)
    }

    fn get_claim_path(&self) -> PathBuf {
        self.dialer
            .cluster()
            .get_bootstrap_token_path()
            .with_extension(self.directory.store().to_string())
    }
}

async fn accept_connections(listener: Listener, mailboxes: Arc<Mailboxes>) {
    for index in (0..mailboxes.count_network_threads()).cycle() {
        mailboxes.send_to_network(index, NetworkMail::Accepted(listener.accept().await));
    }
}

//! The coordinator's thread. It also accepts connections, bootstraps the cluster and handles signals.

mod retired_stores;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;
use tokio::time::sleep_until;
use tuplelog_protocol::ids::{PlacementVersion, ShardId, StoreId};
use tuplelog_protocol::message::{Channel, Response, ServerRequest};
use tuplelog_protocol::timing::{POLLING, SERVERS};
use tuplelog_router::Endpoint;
use tuplelog_transport::{Dialer, Driver, Listener, Publication, StarvationMeter};

use self::retired_stores::{delete_stores, free_space_for_rebuild, list_placed_stores};
use super::abandoned_store::{describe_abandoned_replica, describe_history_conflict};
use super::bootstrap::{claim_founding, complete_founding};
use super::data_directory::DataDirectory;
use super::error::ServerError;
use super::history_file::HistoryFile;
use super::mailboxes::{CoordinatorMessage, EngineMessage, Mailboxes, NetworkMessage};
use super::metrics::Metrics;
use super::options::ServerConfig;
use super::retirements::{Retirements, revoke_retired_members};
use super::stop_record::StopRecord;
use crate::coordinator::{Coordinator, StoreRefusal};
use crate::dispatch::{Delivery, Dispatcher};
use crate::engine::{EngineInput, create_bootstrap_map};

/// The handshakes of this many new connections in that interval can form a queue, as when a job starts.
const MIN_BUSY_CONNECTION_COUNT: u32 = 100;

pub(super) struct Coordination<'a> {
    pub config: &'a ServerConfig,
    pub directory: &'a DataDirectory,
    pub stop_record: &'a StopRecord,
    pub history_file: &'a HistoryFile,
    /// Stands for this start in the history of the cluster.
    pub start_token: u32,
    /// The version of the placement that created each replica in `directory`.
    pub creation_versions: BTreeMap<ShardId, PlacementVersion>,
    pub dialer: Dialer,
    pub metrics: Arc<Metrics>,
    pub mailboxes: Arc<Mailboxes>,
}

impl Coordination<'_> {
    pub async fn run(
        self,
        mut inbox: UnboundedReceiver<CoordinatorMessage>,
    ) -> Result<(), ServerError> {
        let ServerConfig { name, rack, listen_address, settings, memory_limit, .. } = self.config;
        let store = self.directory.store();
        let catch = |kind| signal(kind).map_err(ServerError::from_io("handle signals"));
        let (mut terminate, mut interrupt) =
            (catch(SignalKind::terminate())?, catch(SignalKind::interrupt())?);
        let listener = bind_listener(&self.dialer, store, *listen_address)
            .map_err(ServerError::from_io(format!("listen on {listen_address}")))?;
        let address = listener.local_address();
        let mut publication = Publication::publish(&self.dialer, store, address)
            .map_err(ServerError::from_io("publish the address"))?;
        self.stop_record.record_start(self.directory)?;
        tokio::spawn(self.dialer.clone().keep_address_file(self.config.get_address_path()));
        tracing::info!(name, rack, %store, %address, %memory_limit, "serving");
        let (refusal_counter, mut refusal_count) = (listener.get_refusal_counter(), 0);
        let connection_count = Rc::new(Cell::new(0));
        let mailboxes = Arc::clone(&self.mailboxes);
        tokio::task::spawn_local(accept_connections(
            listener,
            mailboxes,
            Rc::clone(&connection_count),
        ));
        let (retirements, receiver) = watch::channel(Retirements::new());
        tokio::task::spawn_local(revoke_retired_members(self.dialer.clone(), receiver));
        let mut bootstrap = pin!(async {
            let claim = claim_founding(&self.dialer, store, &self.directory.get_store_path()).await;
            if claim.map_err(ServerError::from_io("claim the bootstrap token"))? {
                self.bootstrap_cluster()?;
            }
            pending().await
        });

        let mut rebuild = pin!(async {
            free_space_for_rebuild(self.directory, self.dialer.clone()).await;
            pending::<Infallible>().await
        });

        let server = self.config.describe_server(store);
        let mut coordinator =
            Coordinator::new(Instant::now(), server, settings.clone(), fastrand::u64(..));
        coordinator.address = Some(address);
        coordinator.drive_layout =
            self.directory.describe_drives(self.config.disk_quota.is_some())?;
        coordinator.active_version = self.dialer.versions().get_active_version();
        coordinator.history.start_token = Some(self.start_token);
        coordinator.placement_versions = self.creation_versions.clone();
        coordinator.history.is_unknown =
            self.creation_versions.is_empty() || self.history_file.is_damaged;
        // A store without replicas can join any history.
        if !self.creation_versions.is_empty() {
            coordinator.history.newest = self.history_file.get_history();
        }
        let mut driver = Driver::new(self.dialer.clone(), coordinator);
        let mut dispatcher = Dispatcher::new(self.mailboxes.layout);
        let mut meter = StarvationMeter::default();
        let mut stop_signal = pin!(async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        });
        let mut stop_at: Option<Instant> = None;
        loop {
            let is_saturated =
                meter.check_starvation() | (connection_count.take() >= MIN_BUSY_CONNECTION_COUNT);
            driver.endpoint_mut().set_saturation(Instant::now(), is_saturated);
            let last_count = std::mem::replace(&mut refusal_count, refusal_counter.load(Relaxed));
            driver.endpoint_mut().set_refusing(refusal_count > last_count);
            let discovery = async {
                tokio::time::sleep(POLLING.max_backoff).await;
                match self.dialer.has_leader() {
                    true => Ok(self.dialer.list_known_stores()),
                    false => self.dialer.discover_stores().await,
                }
            };
            let coordination = poll_fn(|context| {
                let poll = self.poll_coordinator(
                    context,
                    &mut driver,
                    &mut dispatcher,
                    &mut publication,
                    &mut inbox,
                    &retirements,
                );
                let can_stop =
                    stop_at.is_some() && !driver.endpoint().has_transferable_leadership();
                if can_stop { Poll::Ready(()) } else { poll }
            });
            let discovered = tokio::select! {
                discovered = discovery => discovered,
                () = coordination => break,
                failure = &mut bootstrap => return failure,
                never = &mut rebuild => match never {},
                () = sleep_until(stop_at.unwrap_or_else(Instant::now).into()), if stop_at.is_some() => {
                    tracing::warn!("stopping before every shard has another leader");
                    break;
                }
                () = &mut stop_signal, if stop_at.is_none() => {
                    // Without a handover, its shards would pause for an election.
                    driver.endpoint_mut().begin_stop(Instant::now());
                    stop_at = Some(Instant::now() + SERVERS.max_election_timeout);
                    continue;
                }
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
        dispatcher: &mut Dispatcher,
        publication: &mut Publication,
        inbox: &mut UnboundedReceiver<CoordinatorMessage>,
        retirements: &watch::Sender<Retirements>,
    ) -> Poll<()> {
        let (now, coordinator) = (Instant::now(), driver.endpoint_mut());
        coordinator.history.stored_length = self.history_file.get_stored_length();
        while let Poll::Ready(message) = inbox.poll_recv(context) {
            match message {
                Some(CoordinatorMessage::Report(report)) => {
                    self.metrics.record_report(&report);
                    if report.engine == self.mailboxes.layout.get_engine(ShardId::CONTROL)
                        && *retirements.borrow() != report.retirements
                    {
                        retirements.send_replace(report.retirements.clone());
                    }
                    dispatcher.handle_report(now, coordinator, report);
                }
                Some(CoordinatorMessage::Request(origin, request, _permit)) => {
                    if let ServerRequest::ActivateVersion(version) = request {
                        self.dialer.versions().activate_version(version);
                    }
                    if let ServerRequest::GetVersions | ServerRequest::ActivateVersion(_) = request
                    {
                        let report = self.dialer.versions().build_report();
                        dispatcher.queue_reply(origin, Ok(Response::Versions(Box::new(report))));
                    } else {
                        dispatcher.handle_request(now, coordinator, origin, request);
                    }
                }
                None => return Poll::Ready(()),
            }
        }
        if let Err(cause) = driver.poll(context) {
            tracing::warn!(%cause, "cannot connect to another server");
        }
        if let Some(refusal) = driver.endpoint_mut().get_refusal(now) {
            self.mailboxes.stop(Err(match refusal {
                StoreRefusal::AbandonedReplica(shard) => {
                    describe_abandoned_replica(self.config, shard)
                }
                StoreRefusal::HistoryConflict => describe_history_conflict(self.config),
            }));
            return Poll::Ready(());
        }
        // A handshake may have raised the version too. It is durable before any reply names it.
        let active_version = self.dialer.versions().get_active_version();
        if let Err(error) = self.directory.record_active_version(active_version) {
            self.mailboxes.stop(Err(error));
            return Poll::Ready(());
        }
        driver.endpoint_mut().active_version = active_version;
        // The engines dial the new members of a map at once.
        if let Some(contacts) = driver.endpoint_mut().take_contacts() {
            publication.set_contacts(&contacts);
        }
        publication.set_has_leader(driver.endpoint().has_control_leader(now));
        while let Some(delivery) = dispatcher.poll_delivery(driver.endpoint_mut()) {
            if let Err(error) = self.send_delivery(delivery) {
                self.mailboxes.stop(Err(error));
                return Poll::Ready(());
            }
        }
        Poll::Pending
    }

    fn send_delivery(&self, delivery: Delivery) -> Result<(), ServerError> {
        let mailboxes = &self.mailboxes;
        match delivery {
            Delivery::Engine(index, input) => {
                mailboxes.send_to_engine(index, EngineMessage::Input(input))
            }
            Delivery::Reply(connection, reply) => {
                let index = mailboxes.get_network_index(connection);
                mailboxes
                    .send_to_network(index, NetworkMessage::Replies(vec![(connection, reply)]));
            }
            Delivery::Announcement(channel, audience, message) => {
                mailboxes.broadcast_to_networks(|| {
                    NetworkMessage::Announcement(channel, audience, message.clone())
                });
            }
            Delivery::Reservation(reservation) => {
                mailboxes.broadcast_to_networks(|| NetworkMessage::Reservation(reservation))
            }
            Delivery::Map(map) => {
                // Only a control shard with a majority sends a map.
                self.directory.commit_store()?;
                self.history_file.set_history(map.history.clone());
                delete_stores(self.directory, list_placed_stores(&map.placements));
            }
            Delivery::Bootstrapped => {
                let (cluster, store) = (self.dialer.cluster().clone(), self.directory.store());
                let store_path = self.directory.get_store_path();
                tokio::task::spawn_blocking(move || {
                    complete_founding(&cluster, store, &store_path)
                });
            }
        }
        Ok(())
    }

    fn bootstrap_cluster(&self) -> Result<(), ServerError> {
        self.directory.commit_store()?;
        tracing::info!("bootstrapping the cluster");
        let map = EngineInput::Map(create_bootstrap_map(self.directory.store()));
        let index = self.mailboxes.layout.get_index(ShardId::CONTROL);
        self.mailboxes.send_to_engine(index, EngineMessage::Input(map));
        Ok(())
    }
}

/// If `address` allows any port, it prefers the saved one of `store`. While the seeds are down, servers that
/// restart together know only those ports of each other.
fn bind_listener(dialer: &Dialer, store: StoreId, address: SocketAddr) -> io::Result<Listener> {
    let is_of_seed =
        |port| dialer.cluster().seeds().iter().any(|seed| seed.ends_with(&format!(":{port}")));
    (dialer.get_address(store))
        .filter(|saved| address.port() == 0 && saved.ip() == address.ip())
        .filter(|saved| !is_of_seed(saved.port()))
        .and_then(|saved| Listener::bind(dialer, store, saved).ok())
        .map_or_else(|| Listener::bind(dialer, store, address), Ok)
}

async fn accept_connections(listener: Listener, mailboxes: Arc<Mailboxes>, count: Rc<Cell<u32>>) {
    for index in mailboxes.threads.get_indexes(Channel::Bulk).cycle() {
        mailboxes.send_to_network(index, NetworkMessage::Accepted(listener.accept().await));
        count.update(|count| count + 1);
    }
}

//! The threads, sockets and files of a server.
//!
//! A data thread serves a share of the interactive connections, or runs a tuple engine with its
//! replication connections, or both. Bulk threads serve chunk connections and run TLS handshakes.
//! The other engines, the coordinator and the forwarder have a thread each. Each log has a writer
//! thread; reads and background disk jobs run on two shared pools.
//!
//! Imports point one way: `event_loop` drives `clients` and `engine_driver`, which, like the other
//! threads, communicate only through `mailboxes`.

mod abandoned_store;
mod bootstrap;
mod busy_poll;
mod call_rate;
mod client_machines;
mod clients;
mod coordination;
mod copies;
mod data_directory;
mod disk;
mod drives;
mod engine_driver;
mod error;
mod event_loop;
mod forwarding;
mod handshakes;
mod history_file;
mod identity;
mod intake;
mod mailboxes;
mod metrics;
mod options;
mod pacing;
mod peers;
mod read_errors;
mod record_file;
mod retirements;
mod saved_marks;
mod space_guard;
mod stall_gate;
mod stop_record;
mod stopped_store;
mod thread_layout;
mod threads;
mod token_files;
mod upload;

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tuplelog_protocol::ids::ShardKind;
use tuplelog_protocol::message::{Channel, Role};
use tuplelog_protocol::timing::{COMMANDS, POLLING};
use tuplelog_replication::{HostConfig, RecoveryAction, StoreFailure};
use tuplelog_storage::fs::{Ballast, BulkQueue, LogTraffic, RealFileSystem};
use tuplelog_storage::{OpenError, PreviousStop, read_trusted_mark};
use tuplelog_transport::{ClusterFile, DatagramServer};

use self::busy_poll::BusyPoller;
use self::call_rate::CallRateMeter;
use self::clients::Clients;
use self::coordination::Coordination;
use self::data_directory::DataDirectory;
use self::disk::DiskPools;
use self::engine_driver::EngineDriver;
pub use self::error::ServerError;
use self::event_loop::EventLoop;
use self::history_file::HistoryFile;
use self::mailboxes::Mailboxes;
use self::metrics::{Metrics, bind_metrics_listener, serve_metrics};
use self::options::ServerConfig;
pub use self::options::ServerOptions;
use self::pacing::PacingConfig;
use self::saved_marks::SavedMarks;
use self::stop_record::StopRecord;
pub use self::stop_record::read_run_records;
pub use self::stopped_store::{RestoredStore, StoppedStore, StoreSummary, create_founding_store};
use self::thread_layout::ThreadLayout;
use self::threads::spawn_async_thread;
use self::token_files::TokenFiles;
use crate::engine::{
    ControlConfig, DriveIndex, Engine, EngineConfig, EngineId, TupleLimits, open_engine,
};

/// Runs a server until it receives SIGTERM or SIGINT. It then hands its leaderships over.
///
/// If its data directory is incomplete or older than its rollback marker, the server offers the
/// cluster a new and empty store. It keeps its identity until each of its shards serves without it,
/// and its old files until the cluster has rebuilt their replicas.
pub fn run_server(cluster_file: &Path, options: ServerOptions) -> Result<(), ServerError> {
    let cluster = ClusterFile::load_for_role(cluster_file, Role::Server)?;
    let config = ServerConfig::resolve(&cluster, options)?;
    let mut directory = DataDirectory::open(&cluster, &config)?;
    for store in directory.list_stores_without_identity()? {
        if !copies::wait_until_replaceable(&cluster, &config, store)? {
            return Ok(());
        }
    }
    let mut retry_count = 0;
    loop {
        abandoned_store::refuse_forked_store(&config, &directory)?;
        copies::refuse_copy(&cluster, &config, &mut directory)?;
        let Err(error) = run_store(&cluster, &config, &directory) else { return Ok(()) };
        // A superseded server must not take the changes of its successor for damage.
        directory.check_ownership()?;
        let store = directory.store();
        if let ServerError::Store { cause: cause @ StoreFailure::Forked { .. }, .. } = &error {
            abandoned_store::record_fork(&directory, &cause.to_string())?;
            continue;
        }
        if let ServerError::Store { cause: StoreFailure::Open(OpenError::Stale { .. }), .. } = error
        {
            tracing::warn!(
                "{:?} is an old copy, as its rollback markers in {:?} or its saved marks show; to go \
                 back to a backup, use `tuplelog restore`",
                config.data_directory,
                directory.rollback_marker_directory()
            );
        }
        if let ServerError::Store { cause: StoreFailure::Open(OpenError::Io(cause)), .. } = &error
            && cause.is_device_read_error()
            && config.settings.replica_count > 1
            // Otherwise the store is new, and the disk has already failed its replacement.
            && directory.is_committed()
        {
            tracing::error!(%store, retry_count, "{error}; retrying");
            if read_errors::handle_read_error(&cluster, &config, &directory, retry_count)? {
                tracing::error!(%store, "retiring this store, because its shards serve without it");
                directory.retire_store();
                retry_count = 0;
            } else {
                retry_count += 1;
            }
            continue;
        }
        retry_count = 0;
        match error.get_recovery_action() {
            // With one replica there is nothing to rebuild from, so an operator must decide.
            _ if config.settings.replica_count == 1 => return Err(error),
            RecoveryAction::Stop => return Err(error),
            RecoveryAction::DiscardRollbackMarkers => {
                tracing::error!(%store, "{error}; verifying every replica with its peers");
                directory.discard_rollback_markers()?;
            }
            RecoveryAction::RetireStore => {
                tracing::error!(%store, "{error}; retiring this store once its shards serve without it");
                if !copies::wait_until_replaceable(&cluster, &config, store)? {
                    return Ok(());
                }
                directory.retire_store();
            }
        }
    }
}

/// Serves under one store id, and returns when all its threads have ended.
fn run_store(
    cluster: &ClusterFile,
    config: &ServerConfig,
    directory: &DataDirectory,
) -> Result<(), ServerError> {
    let stop_record = StopRecord::take(cluster, directory, config.settings.replica_count)?;
    let history_file = HistoryFile::read(directory);
    let token_thread = TokenFiles::locate(cluster, directory.list_drive_paths())
        .filter(|_| config.settings.replica_count > 1)
        .map(TokenFiles::spawn_thread);
    let (history, contact_table) = (history_file.get_history(), Arc::default());
    let mut saved_marks = match config.settings.replica_count {
        1 => SavedMarks::read(&directory.get_store_path())?,
        // The peers verify each log that no rollback marker vouches for.
        _ => SavedMarks::default(),
    };
    let start_token = saved_marks.generate_start_token();
    let engines = open_engines(config, directory, |id, host| {
        host.stored_history = history.clone();
        let log_path = directory.get_store_path().join(id.to_string());
        host.token_store = token_thread.as_ref().map(|thread| thread.create_store(log_path));
        host.contact_table = Some(Arc::clone(&contact_table));
        host.storage.previous_stop = (saved_marks.get_mark(id))
            .map_or_else(|| stop_record.get_previous_stop(id), PreviousStop::Reached);
    })?;
    stop_record.remove_saved_markers()?;
    let logs: Vec<_> = engines.iter().map(|(id, _, log)| (*id, Arc::clone(log))).collect();
    saved_marks.write(directory, &logs);
    let replicas = engines.iter().flat_map(|(_, engine, _)| engine.list_creation_versions());
    let creation_versions = replicas.collect();
    abandoned_store::refuse_abandoned_store(
        cluster,
        config,
        directory.store(),
        &creation_versions,
    )?;
    if !directory.has_other_store()? {
        directory.commit_store()?;
    }
    let (store, layout) = (directory.store(), directory.layout());
    let dialer = config.create_dialer(cluster);
    dialer.versions().activate_version(directory.get_active_version());
    let (mailboxes, inboxes) =
        Mailboxes::new(layout, ThreadLayout::new(config.thread_count, layout));
    let data_thread_count = mailboxes.threads.get_indexes(Channel::Bulk).start;
    let metrics = Arc::new(Metrics::default());
    // A failure must precede `StopRecord::record_start`.
    let metrics_listener = config.metrics_address.map(bind_metrics_listener).transpose()?;
    thread::scope(|scope| {
        let disk_pools = DiskPools::start(scope, &mailboxes);
        let spawn_unpaced_loop = |name, clients, engine: Option<EngineDriver>| {
            let is_control = engine.as_ref().is_some_and(EngineDriver::is_control);
            let pacing = PacingConfig::new(Duration::ZERO);
            let event_loop = EventLoop::new(clients, engine, pacing, None);
            spawn_async_thread(scope, &mailboxes, name, move || {
                if is_control {
                    threads::raise_thread_priority();
                }
                event_loop.run()
            });
        };
        spawn_async_thread(scope, &mailboxes, "markers".into(), || {
            keep_rollback_markers(directory, &logs, &stop_record)
        });
        let history_writes = history_file.write_changes(directory);
        spawn_async_thread(scope, &mailboxes, "history".into(), || history_writes.map(Ok));
        let stall_gate = &mailboxes.stall_gate;
        spawn_async_thread(scope, &mailboxes, "ownership".into(), || {
            stall_gate.run_checks(|| directory.check_ownership())
        });
        spawn_async_thread(scope, &mailboxes, "stalls".into(), || stall_gate.detect_stalls());
        let mut tuple_engines = Vec::new();
        for ((id, engine, file_system), inbox) in engines.into_iter().zip(inboxes.engines) {
            let disk = disk_pools.attach_log(scope, &mailboxes, id, inbox.index, file_system);
            let (dialer, mailboxes) = (dialer.clone(), Arc::clone(&mailboxes));
            let driver = EngineDriver::new(id, store, engine, inbox, disk, dialer, mailboxes);
            match id.kind {
                ShardKind::Tuple => tuple_engines.push(driver),
                _ => spawn_unpaced_loop(id.to_string(), None, Some(driver)),
            }
        }
        let mut tuple_engines = tuple_engines.into_iter();
        let meter = config.allows_forwarding.then(|| CallRateMeter::new(Instant::now()));
        for (index, inbox) in inboxes.networks.into_iter().enumerate() {
            let datagrams = config.uses_datagrams.then(DatagramServer::default);
            let clients = Clients::new(
                index,
                inbox,
                Arc::clone(&mailboxes),
                datagrams,
                meter.clone(),
                Arc::clone(&metrics),
                dialer.clone(),
            );
            if index < data_thread_count {
                let engine = tuple_engines.next();
                let name = format!("{}-{index}", if engine.is_some() { "tuple" } else { "data" });
                let poller = BusyPoller::new(
                    Instant::now(),
                    config.busy_poll,
                    Arc::clone(&mailboxes.client_count),
                );
                let event_loop = EventLoop::new(Some(clients), engine, config.pacing, Some(poller));
                spawn_async_thread(scope, &mailboxes, name, move || event_loop.run());
            } else {
                spawn_unpaced_loop(
                    format!("bulk-{}", index - data_thread_count),
                    Some(clients),
                    None,
                );
            }
        }
        let (forwarder_dialer, forwarder_mailboxes) = (dialer.clone(), Arc::clone(&mailboxes));
        spawn_async_thread(scope, &mailboxes, "forwarder".into(), move || {
            forwarding::forward_calls(
                inboxes.forwarder,
                store,
                forwarder_dialer,
                forwarder_mailboxes,
            )
        });
        if let Some(listener) = metrics_listener {
            let metrics = Arc::clone(&metrics);
            spawn_async_thread(scope, &mailboxes, "metrics".into(), move || {
                serve_metrics(listener, config.describe_server(store), metrics)
            });
        }
        let coordination = Coordination {
            config,
            directory,
            stop_record: &stop_record,
            history_file: &history_file,
            start_token,
            creation_versions,
            dialer,
            metrics,
            mailboxes: Arc::clone(&mailboxes),
        };
        spawn_async_thread(scope, &mailboxes, "coordinator".into(), move || {
            coordination.run(inboxes.coordinator)
        });
    });
    mailboxes.take_result()?;
    saved_marks.write(directory, &logs);
    let marks = logs.iter().map(|(id, log)| Some((id.to_string(), read_trusted_mark(&**log)?)));
    if directory.check_ownership().is_ok()
        && let Some(marks) = marks.collect()
        && let Err(cause) = stop_record.write(marks)
    {
        tracing::warn!(%cause, "cannot record that this server has stopped cleanly");
    }
    Ok(())
}

/// Recreates the rollback markers of `logs` whenever another program removes them.
async fn keep_rollback_markers(
    directory: &DataDirectory,
    logs: &[(EngineId, Arc<RealFileSystem>)],
    stop_record: &StopRecord,
) -> Result<(), ServerError> {
    let mut has_failed = false;
    loop {
        tokio::time::sleep(POLLING.background_interval).await;
        if let Err(cause) = stop_record.remove_missed_record() {
            tracing::debug!(%cause, "cannot remove the stop record");
        }
        let result =
            logs.iter().try_for_each(|(id, log)| directory.restore_rollback_marker(*id, log));
        // Without a marker the log still serves, and its peers verify it at the next start.
        if let Some(error) = result.as_ref().err().filter(|_| !has_failed) {
            tracing::warn!("{error}");
        }
        has_failed = result.is_err();
    }
}

type OpenedEngine = (EngineId, Box<dyn Engine>, Arc<RealFileSystem>);

/// Recovers all logs in parallel.
fn open_engines(
    config: &ServerConfig,
    directory: &DataDirectory,
    configure_host: impl Fn(EngineId, &mut HostConfig) + Sync,
) -> Result<Vec<OpenedEngine>, ServerError> {
    let (store, layout) = (directory.store(), directory.layout());
    let quota_bytes = config.disk_quota.map(|quota| quota.0);
    let create_drive_state = |store_path| {
        (
            Arc::new(BulkQueue::new(config.bulk_queue_size.0)),
            Arc::new(Ballast::new(store_path, quota_bytes)),
        )
    };
    let drive_states =
        Vec::from_iter(directory.list_store_paths().into_iter().map(create_drive_state));
    // A wrong mount must stop the start before any log is opened or taken for damaged.
    let (drives, errors): (Vec<_>, Vec<_>) =
        layout.engines().map(|id| directory.locate_log(id)).partition(Result::is_ok);
    let errors = errors.into_iter().filter_map(Result::err);
    if let Some(error) = errors.min_by_key(|error| matches!(error, ServerError::Damaged(_))) {
        return Err(error);
    }
    let open = |id: EngineId, drive: DriveIndex| {
        let (bulk_queue, ballast) = &drive_states[drive];
        let mut file_system = directory.open_log(id, drive)?;
        file_system.set_ballast(Arc::clone(ballast));
        match id.kind {
            ShardKind::Tuple => {
                file_system.set_bulk_queue(Arc::clone(bulk_queue), LogTraffic::Interactive)
            }
            ShardKind::Chunk => {
                file_system.set_bulk_queue(Arc::clone(bulk_queue), LogTraffic::Chunks)
            }
            ShardKind::Checkpoint => {
                file_system.set_bulk_queue(Arc::clone(bulk_queue), LogTraffic::Bulk)
            }
            // Its snapshots must not wait behind the checkpoints that it admits.
            ShardKind::Control => {}
        }
        let file_system = Arc::new(file_system);
        let mut host = config.create_host_config(layout, id.kind);
        configure_host(id, &mut host);
        let engine_config = EngineConfig {
            id,
            drive,
            layout,
            store,
            host,
            tuple_limits: TupleLimits::PRODUCTION,
            control: ControlConfig::default(),
            unix_time: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
            seed: fastrand::u64(..),
        };
        let engine = open_engine(Instant::now(), &*file_system, engine_config)
            .map_err(|cause| ServerError::Store { engine: id, cause })?;
        Ok((id, engine, file_system))
    };
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        let spawn = |(id, drive)| {
            let sender = sender.clone();
            scope.spawn(move || open(id, drive).inspect(|_| _ = sender.send(id)))
        };
        let threads: Vec<_> =
            layout.engines().zip(drives.into_iter().flatten()).map(spawn).collect();
        drop(sender);
        report_progress(layout.engines().collect(), &receiver);
        let join = |thread: thread::ScopedJoinHandle<'_, _>| {
            thread.join().unwrap_or_else(|_| Err(ServerError::Panic("recovery".into())))
        };
        threads.into_iter().map(join).collect()
    })
}

/// Logs which of `loading_engines` have yet to arrive in `opened_engines`, until that disconnects.
fn report_progress(mut loading_engines: Vec<EngineId>, opened_engines: &mpsc::Receiver<EngineId>) {
    let (started_at, total_count) = (Instant::now(), loading_engines.len());
    loop {
        match opened_engines.recv_timeout(COMMANDS.start_progress_interval) {
            Ok(opened) => loading_engines.retain(|engine| *engine != opened),
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
            Err(mpsc::RecvTimeoutError::Timeout) => {
                let names: Vec<_> = loading_engines.iter().map(EngineId::to_string).collect();
                let (open_count, elapsed) = (total_count - names.len(), started_at.elapsed());
                let names = names.join(", ");
                tracing::info!(
                    "{open_count} of {total_count} logs are open after {elapsed:.0?}; loading {names}"
                );
            }
        }
    }
}

//! Sends heartbeats for a worker while its agent is dead, stopped or hung.
//!
//! Without them, a dead agent would look like a dead machine. A worker sends none, and renews its lease
//! only while it has an open handle. No agent kills the worker at the end of its assignment either, so the shim
//! asks the control shard.

use std::future::poll_fn;
use std::io::{self, PipeReader};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::task::Poll;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use rustix::process::getpid;
use tokio::time::timeout_at;
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::job::{AssignmentId, environment};
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::peer::WorkerMessage;
use tuplelog_protocol::timing::{POLLING, SUPERVISION};
use tuplelog_router::{Endpoint, Router};
use tuplelog_transport::{ClusterFile, Dialer, Driver, LocalSocket};

use super::ShimSignal;
use super::election::Election;
use super::events::wait_until_readable;
use crate::core::StopSignal;
use crate::directory::WorkerMetadata;
use crate::procfs::has_stopped_descendant;
use crate::watchdog::{AgentState, Watchdog};

/// The thread and its connections stay for this many ticks after the agent has returned, so that an agent
/// that is late again and again causes few handshakes.
const IDLE_TICK_COUNT: u32 = 50;

pub(super) struct AgentMonitor {
    /// `substitute` has a duplicate, and returns the watchdog of the current agent.
    watchdog: Watchdog,
    /// The thread that sends the heartbeats, and a pipe that it closes at its end.
    substitute: Option<(JoinHandle<Watchdog>, PipeReader)>,
    /// When to look at the expired watchdog again, while other shims are elected.
    retry_at: Option<Instant>,
}

impl AgentMonitor {
    pub fn new(watchdog: Watchdog) -> Self {
        Self { watchdog, substitute: None, retry_at: None }
    }

    /// Returns the watchdog of the current agent, or of one that has exited.
    pub fn get_watchdog(&self) -> &Watchdog {
        &self.watchdog
    }

    /// Returns the time before which the descriptor must not be polled, if that is still to come.
    pub fn get_retry_time(&self) -> Option<Instant> {
        self.retry_at.filter(|time| Instant::now() < *time)
    }

    /// Spares the wait for the watchdog.
    pub fn handle_agent_exit(&mut self) {
        self.retry_at = None;
        self.watchdog.expire();
    }

    /// Runs `task` in another thread and handles the events meanwhile, or runs it here if no thread can start.
    pub fn run_task<T: Send>(
        &mut self,
        metadata: &WorkerMetadata,
        task: impl Fn() -> T + Sync,
    ) -> T {
        let Ok((completion, writer)) = io::pipe() else { return task() };
        thread::scope(|scope| {
            let run = || (task(), drop(writer)).0;
            let Ok(thread) = thread::Builder::new().spawn_scoped(scope, run) else { return task() };
            loop {
                let is_waiting = self.get_retry_time().is_some();
                let monitor = if is_waiting { completion.as_fd() } else { (*self).as_fd() };
                match wait_until_readable(
                    [completion.as_fd(), monitor],
                    SUPERVISION.heartbeat_interval,
                ) {
                    [true, _] => return thread.join().expect("the task does not panic"),
                    [false, true] if !is_waiting => self.handle_event(metadata),
                    [false, _] => {}
                }
            }
        })
    }

    /// Starts the thread, or joins it. It blocks for a tick if no thread can start.
    pub fn handle_event(&mut self, metadata: &WorkerMetadata) {
        if let Some((thread, _)) = self.substitute.take() {
            self.watchdog = thread.join().expect("the substitute does not panic");
            return;
        }
        let mut election = Election::new(metadata.agent.unwrap_or_default());
        if !election.must_substitute(&self.watchdog) {
            self.retry_at = Some(Instant::now() + SUPERVISION.heartbeat_interval);
            return;
        }
        let assignment = metadata.get_assignment_id();
        let check = AssignmentCheck { assignment, send_at: Some(Instant::now()) };
        match start_substitute(&self.watchdog, election, check, metadata.clone()) {
            Ok(substitute) => self.substitute = Some(substitute),
            Err(_) => thread::sleep(SUPERVISION.heartbeat_interval),
        }
    }
}

impl AsFd for AgentMonitor {
    /// It is readable while [`Self::handle_event`] has work.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.substitute.as_ref().map_or(self.watchdog.as_fd(), |(_, pipe)| pipe.as_fd())
    }
}

/// Kills the worker once its assignment has ended.
struct AssignmentCheck {
    assignment: AssignmentId,
    /// `None` while a request is in flight.
    send_at: Option<Instant>,
}

impl AssignmentCheck {
    fn handle_tick(&mut self, now: Instant, router: &mut Router) {
        while let Some(completion) = router.poll_completion() {
            self.send_at = Some(now + POLLING.background_interval);
            if let Err(Refusal::Fenced { .. } | Refusal::Finished) = completion.result {
                // The standard input is also open for writing.
                let _ =
                    rustix::io::write(io::stdin(), &ShimSignal::Stop(StopSignal::Kill).encode());
            }
        }
        if self.send_at.take_if(|time| *time <= now).is_some() {
            // The leader confirms its answer, which is `Promoted` for any current assignment.
            let request = ControlRequest::DescribeStandby(self.assignment);
            router.send(now, ShardId::CONTROL, request.into());
        }
    }
}

/// It needs a thread, because the cluster file may be on a file system that hangs.
fn start_substitute(
    watchdog: &Watchdog,
    election: Election,
    check: AssignmentCheck,
    metadata: WorkerMetadata,
) -> io::Result<(JoinHandle<Watchdog>, PipeReader)> {
    let watchdog = Watchdog(watchdog.0.try_clone()?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (reader, writer) = io::pipe()?;
    let thread = thread::Builder::new().spawn(move || {
        let watchdog = runtime.block_on(substitute_agent(watchdog, election, check, &metadata));
        runtime.shutdown_background();
        drop(writer);
        watchdog
    })?;
    Ok((thread, reader))
}

/// Returns the current watchdog once this shim has not been needed for [`IDLE_TICK_COUNT`] ticks.
async fn substitute_agent(
    mut watchdog: Watchdog,
    mut election: Election,
    mut check: AssignmentCheck,
    metadata: &WorkerMetadata,
) -> Watchdog {
    let sender = match metadata.gang.as_ref().and(metadata.agent) {
        Some(agent) => LeaseHolder::GangShim(metadata.process, metadata.epoch, agent),
        None => LeaseHolder::Shim(metadata.process, metadata.epoch),
    };
    let (mut driver, mut request, mut tick_at) = (None::<Driver<Router>>, None, Instant::now());
    let (mut idle_tick_count, shim_pid) = (0, getpid().as_raw_pid());
    while idle_tick_count < IDLE_TICK_COUNT {
        exchange_messages(&mut driver, tick_at).await;
        let tick_time = Instant::now();
        tick_at = tick_time + SUPERVISION.heartbeat_interval;
        if !election.must_substitute(&watchdog) {
            idle_tick_count += 1;
            if let Some(driver) = &mut driver {
                driver.endpoint_mut().leave_homes(sender);
            }
            continue;
        }
        idle_tick_count = 0;
        driver = driver.or_else(|| {
            create_driver(metadata.get_variable(environment::CLUSTER)?.as_ref(), metadata)
        });
        // A stopped worker is silent.
        let is_sent = (driver.as_mut().filter(|_| !has_stopped_descendant(shim_pid)))
            .map(|driver| driver.endpoint_mut().send_heartbeat(tick_time, tick_time, sender, None))
            .is_some();
        if let Some(driver) =
            driver.as_mut().filter(|_| watchdog.read_state() == AgentState::Overdue)
        {
            check.handle_tick(tick_time, driver.endpoint_mut());
        }
        if !is_sent && watchdog.read_state() == AgentState::Late {
            // The other shims must not rely on this one.
            watchdog.expire();
        }
        let pending = request.get_or_insert_with(|| tokio::spawn(request_watchdog(metadata)));
        if pending.is_finished() {
            watchdog = pending.await.ok().flatten().unwrap_or(watchdog);
            request = None;
        }
    }
    watchdog
}

/// Asks the agent that now has the data directory, which may be a successor.
fn request_watchdog(metadata: &WorkerMetadata) -> impl Future<Output = Option<Watchdog>> + use<> {
    let path = metadata.get_variable(environment::AGENT_SOCKET).unwrap_or_default().to_owned();
    async move {
        let socket = LocalSocket::connect(Path::new(&path)).ok()?;
        socket.send(&WorkerMessage::GetWatchdog, None).await.ok()?;
        let ((), descriptor) = socket.receive().await.ok()?;
        descriptor.map(Watchdog)
    }
}

async fn exchange_messages(driver: &mut Option<Driver<Router>>, end: Instant) {
    let exchange = poll_fn(|context| {
        let _ = driver.as_mut().map(|driver| driver.poll(context));
        Poll::<()>::Pending
    });
    let _ = timeout_at(end.into(), exchange).await;
}

pub(super) fn create_driver(
    cluster_path: &Path,
    metadata: &WorkerMetadata,
) -> Option<Driver<Router>> {
    let cluster = ClusterFile::load(cluster_path).ok()?;
    let source_ip = metadata.get_variable(environment::SOURCE_IP).and_then(|ip| ip.parse().ok());
    let dialer = Dialer::new(cluster, source_ip)
        .with_worker_addresses(|name| metadata.get_variable(name).map(String::from));
    let mut router = Router::new(fastrand::u64(..));
    router.handle_servers(Instant::now(), dialer.list_known_stores());
    Some(Driver::new(dialer, router))
}

//! `control`: the servers under the supervision traffic of a large job, from its start through the silent
//! loss of the rack of the control leader to its end.
//!
//! The agents, their checkpoint stores and the sessions of the workers are the real state machines, as
//! tasks of the driver. They share connections, so the servers see all their messages, and few handshakes.

mod host;
mod machine;
mod worker;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tuplelog_admin::Admin;
use tuplelog_local::{LocalCluster, LocalOptions};
use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_protocol::job::{AgentDescriptor, JobState, Launch, ProcessGroup};
use tuplelog_transport::{ClusterFile, Dialer};

use self::host::{Host, HostInput};
use self::machine::Machine;
use crate::driver::Bench;
use crate::measurement::Measurement;
use crate::options::CommonOptions;
use crate::report::Report;
use crate::usage::{measure_servers, read_cpu_seconds};

const MAX_RACK_COUNT: u32 = 20;
/// The hosts have at most this many connections in all. Each has two to every server.
const MAX_CONNECTION_COUNT: u32 = 12_000;
/// Without `--rate`, each process makes one call in this time.
const CALL_INTERVAL: Duration = Duration::from_secs(10);
const PHASE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The options of `control`.
#[derive(Clone, Debug, clap::Args)]
pub struct ControlOptions {
    /// The number of simulated processes of each simulated agent
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    processes_per_agent: u32,
}

/// Returns the local cluster of the workload.
pub fn plan_servers(common: &CommonOptions) -> LocalOptions {
    let rack_count = Some(common.servers.min(MAX_RACK_COUNT));
    LocalOptions { agent_count: 0, rack_count, ..LocalOptions::default() }
}

/// What the workload and all simulated machines share.
pub struct Shared {
    /// Agent `n` runs on host `n` modulo their count.
    hosts: Vec<UnboundedSender<HostInput>>,
    step_interval: Duration,
    checkpoint_bytes: usize,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    registered_count: u32,
    /// The processes whose running worker has completed a new step.
    live_processes: BTreeSet<ProcessId>,
    stopped_agent_count: u32,
    /// The workers of those agents.
    lost_count: u32,
    /// The workers that a running agent has had to stop.
    interrupted_count: u32,
    /// The start of the measured interval, and the steps since.
    steps: Option<(Instant, Measurement)>,
    /// The longest time that the control shard has taken for a read in the current phase.
    max_control_latency: Duration,
}

/// The tasks, on threads of their own so that the blocking calls of the driver do not delay them.
struct Simulation {
    runtime: Option<Runtime>,
    tasks: JoinSet<Result<()>>,
    shared: Arc<Shared>,
}

impl Drop for Simulation {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Simulation {
    fn start(bench: &Bench, cluster: &LocalCluster, agents: Vec<AgentDescriptor>) -> Result<Self> {
        let options = &bench.options;
        let host_count = agents.len().min((MAX_CONNECTION_COUNT / 2 / options.servers) as usize);
        let (hosts, inboxes): (_, Vec<_>) = (0..host_count).map(|_| unbounded_channel()).unzip();
        let call_interval = (options.rate.filter(|rate| *rate > 0))
            .map_or(CALL_INTERVAL, |rate| Duration::from_secs(options.processes.into()) / rate);
        let shared = Arc::new(Shared {
            hosts,
            step_interval: 2 * call_interval,
            checkpoint_bytes: options.checkpoint_bytes,
            progress: Mutex::default(),
        });
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        let dialer = Dialer::new(ClusterFile::load(cluster.directory().join("agent.toml"))?, None);
        let (mut tasks, now) = (JoinSet::new(), Instant::now());
        for (index, inbox) in inboxes.into_iter().enumerate() {
            let mut host = Host::default();
            for agent in agents.iter().skip(index).step_by(host_count) {
                let tag = host.network.create_tag(agent.id);
                host.add_machine(
                    now,
                    agent.id,
                    Machine::new(now, agent.clone(), tag, shared.clone()),
                );
            }
            tasks.spawn_on(host.run(dialer.clone(), inbox), runtime.handle());
        }
        let monitor = monitor_control_shard(bench.target.admin.clone(), shared.clone());
        tasks.spawn(monitor);
        Ok(Self { runtime: Some(runtime), tasks, shared })
    }

    fn broadcast_input(&self, create_input: impl Fn() -> HostInput) {
        // The task of a host that has ended has an error, which the next wait returns.
        self.shared.hosts.iter().for_each(|host| _ = host.send(create_input()));
    }

    /// Waits until `is_done`, and returns for how many seconds. Fails if a simulated machine does.
    async fn wait_until(
        &mut self,
        action: &str,
        is_done: impl AsyncFn(&Shared) -> Result<bool>,
    ) -> Result<f64> {
        let started_at = Instant::now();
        while !is_done(&self.shared).await? {
            let live_count = self.shared.progress.lock().live_processes.len();
            ensure!(
                started_at.elapsed() < PHASE_TIMEOUT,
                "timeout of {PHASE_TIMEOUT:?} waiting for {action}; {live_count} processes are live"
            );
            self.run_until(Instant::now() + POLL_INTERVAL).await?;
        }
        tracing::info!("waited {:?} for {action}", started_at.elapsed());
        Ok(started_at.elapsed().as_secs_f64())
    }

    async fn run_until(&mut self, deadline: Instant) -> Result<()> {
        while let Ok(Some(result)) =
            tokio::time::timeout_at(deadline.into(), self.tasks.join_next()).await
        {
            result??;
        }
        Ok(())
    }

    /// Returns the longest read since the last call, in seconds.
    fn take_control_latency(&self) -> f64 {
        std::mem::take(&mut self.shared.progress.lock().max_control_latency).as_secs_f64()
    }
}

async fn monitor_control_shard(admin: Admin, shared: Arc<Shared>) -> Result<()> {
    loop {
        let started_at = Instant::now();
        admin.list_spaces().await?;
        let latency = started_at.elapsed();
        {
            let mut progress = shared.progress.lock();
            progress.max_control_latency = progress.max_control_latency.max(latency);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the processor seconds of each server, in the order of the nodes.
fn read_server_seconds(cluster: &LocalCluster) -> Result<Vec<f64>> {
    cluster.nodes().iter().map(|node| read_cpu_seconds(node.pid)).collect()
}

/// Runs the workload.
pub async fn run_control(bench: &Bench, options: &ControlOptions) -> Result<Report> {
    let (target, process_count) = (&bench.target, bench.options.processes);
    let cluster = target.open_local_cluster()?;
    let agent_count = process_count.div_ceil(options.processes_per_agent);
    let racks = Vec::from_iter(BTreeSet::from_iter(cluster.nodes().iter().map(|node| &node.rack)));
    ensure!(
        agent_count as usize >= racks.len(),
        "--processes is {process_count}; it must fill an agent in each of {} racks",
        racks.len()
    );
    let agents = Vec::from_iter((0..agent_count).map(|index| AgentDescriptor {
        id: AgentId(index.into()),
        name: format!("agent-{index}"),
        rack: racks[index as usize % racks.len()].clone(),
        slot_count: options.processes_per_agent,
        spare_slot_count: options.processes_per_agent,
        epoch: Default::default(),
        resources: Default::default(),
    }));
    let mut simulation = Simulation::start(bench, &cluster, agents.clone())?;
    let is_registered =
        async |own: &Shared| Ok(own.progress.lock().registered_count == agent_count);
    simulation.wait_until("the agents", is_registered).await?;

    let launch = Launch { command: vec!["simulated".into()], ..Launch::default() };
    let group = ProcessGroup {
        name: "worker".into(),
        count: process_count,
        launch,
        program_files: Vec::new(),
        spare_count: 0,
        elasticity: None,
        stream_count: 1,
        shape: Default::default(),
    };
    let is_live = |own: &Shared| own.progress.lock().live_processes.len() == process_count as usize;
    let submitted_at = Instant::now();
    target.submit_job(vec![group], Default::default()).await?;
    simulation.wait_until("the first steps", async |own| Ok(is_live(own))).await?;
    let start_seconds = submitted_at.elapsed().as_secs_f64();
    let start_latency = simulation.take_control_latency();

    let (origin, seconds) = (Instant::now(), bench.options.seconds);
    simulation.shared.progress.lock().steps = Some((origin, Measurement::new(seconds as usize, 1)));
    let fault_time = Duration::from_secs(bench.options.fault_second.unwrap_or(seconds / 2).into());
    // The first half of the time before the fault still has the work of the start.
    simulation.run_until(origin + fault_time / 2).await?;
    let (sampled_at, initial_seconds) = (Instant::now(), read_server_seconds(&cluster)?);
    simulation.run_until(origin + fault_time).await?;
    let server_seconds = read_server_seconds(&cluster)?.into_iter().zip(initial_seconds);
    let elapsed_seconds = sampled_at.elapsed().as_secs_f64();
    let mut cores = Vec::from_iter(server_seconds.map(|(new, old)| (new - old) / elapsed_seconds));
    cores.sort_by(f64::total_cmp);
    let memory_bytes = measure_servers(&cluster)?.memory_bytes;
    let steady_latency = simulation.take_control_latency();

    let rack = target.find_control_leader().await?.rack;
    let lost_servers = Vec::from_iter(cluster.nodes().iter().filter(|node| node.rack == rack));
    let lost_agent_count = agents.iter().filter(|agent| agent.rack == rack).count() as u32;
    let failed_at = Instant::now();
    simulation.broadcast_input(|| HostInput::FailRack(rack.clone()));
    lost_servers.iter().try_for_each(|node| cluster.pause_node(&node.name))?;
    let has_recovered = async |own: &Shared| {
        let has_failed = own.progress.lock().stopped_agent_count == lost_agent_count;
        Ok(has_failed && is_live(own))
    };
    simulation.wait_until("the recovery", has_recovered).await?;
    let recovery_seconds = failed_at.elapsed().as_secs_f64();
    simulation.run_until(origin + Duration::from_secs(seconds.into())).await?;
    let steps = simulation.shared.progress.lock().steps.take().context("no measurement")?.1;
    let failover_latency = simulation.take_control_latency();

    simulation.broadcast_input(|| HostInput::Finish);
    let has_ended = async |_: &Shared| {
        Ok(target.admin.find_newest_job(&target.space.name).await?.state != JobState::Running)
    };
    let end_seconds = simulation.wait_until("the end of the job", has_ended).await?;
    target.check_job().await?;
    // The shards and the agents drop the processes after that.
    simulation.run_until(Instant::now() + fault_time / 4).await?;
    let status = target.admin.get_cluster_status().await?;
    let end_latency = simulation.take_control_latency();
    lost_servers.iter().try_for_each(|node| cluster.kill_node(&node.name))?;

    let mut report = Report::new(&steps);
    let expired_agents =
        status.agents.iter().filter(|own| !own.is_up && own.descriptor.rack != rack);
    let progress = simulation.shared.progress.lock();
    let false_expiry_count = expired_agents.count() as u32 + progress.interrupted_count;
    if false_expiry_count > 0 {
        report.add_problem(format!("{false_expiry_count} leases expired although renewed"));
    }
    report.add_detail("agent_count", agent_count);
    report.add_detail("process_count", process_count);
    report.add_detail("lost_process_count", progress.lost_count);
    report.add_detail("false_expiry_count", false_expiry_count);
    report.add_detail("job_start_seconds", start_seconds);
    report.add_detail("recovery_seconds_max", recovery_seconds);
    report.add_detail("job_end_seconds", end_seconds);
    report.add_detail("control_read_seconds_max_at_start", start_latency);
    report.add_detail("control_read_seconds_max_before_fault", steady_latency);
    report.add_detail("control_read_seconds_max_after_fault", failover_latency);
    report.add_detail("control_read_seconds_max_at_end", end_latency);
    report.add_detail("server_cpu_cores_max", cores.last());
    report.add_detail("server_cpu_cores_p50", cores[cores.len() / 2]);
    report.add_detail("server_memory_bytes", memory_bytes);
    Ok(report)
}

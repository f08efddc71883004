//! `control`: the control shard under the traffic of many agents and processes, through a failover.
//!
//! The agents and the processes are tasks of the driver. They send the control requests of real
//! ones at the same intervals, and no tuples. One agent falls silent together with the leader, which
//! shows that leases do expire.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, OpenStream};
use tuplelog_protocol::ids::{AgentId, CheckpointId, Digest, JobId, Sequence};
use tuplelog_protocol::job::{AgentDescriptor, Assignment, Launch, ProcessGroup};
use tuplelog_protocol::message::ServerRequest;
use tuplelog_protocol::parts::CommitKind;
use tuplelog_transport::{ClusterClient, ClusterFile, Dialer};

use crate::driver::Bench;
use crate::measurement::{Measurement, Sample};
use crate::report::Report;
use crate::usage::measure_servers;

const AGENT_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const PROCESS_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
/// This many agents, and their processes, share connections, to stay within the descriptor limit.
const AGENTS_PER_CLIENT: u32 = 8;
const PHASE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The options of `control`.
#[derive(Clone, Debug, clap::Args)]
pub struct ControlOptions {
    /// The number of simulated processes of each simulated agent
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    processes_per_agent: u32,
}

/// What the simulated agents and processes have seen.
#[derive(Default)]
struct Observations {
    registered_count: AtomicU32,
    opened_count: AtomicU32,
    /// The number of processes of agent 0, which is the one that falls silent.
    silent_process_count: AtomicU32,
    is_silent: AtomicBool,
    /// The start of the measured interval, and the checkpoint commits since.
    commits: Mutex<Option<(Instant, Measurement)>>,
}

/// The tasks, on threads of their own so that the blocking calls of the driver do not delay them.
struct Simulation {
    runtime: Option<Runtime>,
    agents: JoinSet<Result<()>>,
}

impl Drop for Simulation {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Simulation {
    /// Waits until `is_done`. Fails if an agent does, and so if a process has been fenced.
    async fn wait_until(&mut self, action: &str, is_done: impl Fn() -> bool) -> Result<()> {
        let deadline = Instant::now() + PHASE_TIMEOUT;
        while !is_done() {
            ensure!(Instant::now() < deadline, "timeout of {PHASE_TIMEOUT:?} waiting for {action}");
            self.run_until(Instant::now() + POLL_INTERVAL).await?;
        }
        Ok(())
    }

    async fn run_until(&mut self, deadline: Instant) -> Result<()> {
        while let Ok(Some(result)) =
            tokio::time::timeout_at(deadline.into(), self.agents.join_next()).await
        {
            result??;
        }
        Ok(())
    }
}

/// Runs the workload.
pub async fn run_control(bench: &Bench, options: &ControlOptions) -> Result<Report> {
    let (target, process_count) = (&bench.target, bench.options.processes);
    let cluster = target.open_local_cluster()?;
    let agent_count = process_count.div_ceil(options.processes_per_agent);
    ensure!(agent_count >= 3, "--processes is {process_count}; it must fill at least 3 agents");
    let seen = Arc::new(Observations::default());
    let get = |counter: &AtomicU32| counter.load(Ordering::Relaxed);
    let cluster_file = ClusterFile::load(cluster.directory().join("agent.toml"))?;
    let mut simulation = start_agents(cluster_file, agent_count, options, &seen)?;
    simulation.wait_until("the agents", || get(&seen.registered_count) == agent_count).await?;

    let submitted_at = Instant::now();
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
    target.submit_job(vec![group], Default::default()).await?;
    simulation.wait_until("the opens", || get(&seen.opened_count) >= process_count).await?;
    let start_seconds = submitted_at.elapsed().as_secs_f64();

    let (origin, seconds) = (Instant::now(), bench.options.seconds);
    *seen.commits.lock() = Some((origin, Measurement::new(seconds as usize, 1)));
    let initial_usage = measure_servers(&cluster)?;
    let leader = target.find_control_leader().await?;
    simulation.run_until(origin + Duration::from_secs((seconds / 4).into())).await?;
    let usage = measure_servers(&cluster)?;
    let cpu_cores =
        (usage.cpu_seconds - initial_usage.cpu_seconds) / origin.elapsed().as_secs_f64();

    let failed_at = Instant::now();
    cluster.pause_node(&leader.name)?;
    seen.is_silent.store(true, Ordering::Relaxed);
    let expected_count = process_count + get(&seen.silent_process_count);
    simulation.wait_until("the expiry", || get(&seen.opened_count) >= expected_count).await?;
    let move_seconds = failed_at.elapsed().as_secs_f64();
    simulation.run_until(origin + Duration::from_secs(seconds.into())).await?;
    cluster.kill_node(&leader.name)?;

    let mut report = Report::new(&seen.commits.lock().take().context("no measurement")?.1);
    let agents = target.admin.get_cluster_status().await?.agents;
    let expired_agents = agents.iter().filter(|agent| !agent.is_up);
    let false_expiry_count = expired_agents.filter(|agent| agent.descriptor.id.0 != 0).count()
        + (get(&seen.opened_count) - expected_count) as usize;
    if false_expiry_count > 0 {
        report.add_problem(format!("{false_expiry_count} leases expired although renewed"));
    }
    report.add_detail("agent_count", agent_count);
    report.add_detail("process_count", process_count);
    report.add_detail("false_expiry_count", false_expiry_count);
    report.add_detail("job_start_seconds", start_seconds);
    report.add_detail("recovery_seconds_max", move_seconds);
    report.add_detail("server_cpu_cores", cpu_cores);
    report.add_detail("server_memory_bytes", usage.memory_bytes);
    Ok(report)
}

fn start_agents(
    cluster_file: ClusterFile,
    agent_count: u32,
    options: &ControlOptions,
    seen: &Arc<Observations>,
) -> Result<Simulation> {
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let dialer = Dialer::new(cluster_file, None);
    let mut agents = JoinSet::new();
    let context = runtime.enter();
    for first in (0..agent_count).step_by(AGENTS_PER_CLIENT as usize) {
        let client = ClusterClient::new(dialer.clone());
        for index in first..agent_count.min(first + AGENTS_PER_CLIENT) {
            let descriptor = AgentDescriptor {
                id: AgentId(index.into()),
                name: format!("agent-{index}"),
                rack: format!("rack-{}", index / 40),
                slot_count: options.processes_per_agent,
                spare_slot_count: options.processes_per_agent,
                epoch: Default::default(),
                resources: Default::default(),
            };
            agents.spawn(run_agent(client.clone(), descriptor, seen.clone()));
        }
    }
    drop(context);
    Ok(Simulation { runtime: Some(runtime), agents })
}

/// Polls for assignments and runs them. Returns `Ok` only for the agent that falls silent.
async fn run_agent(
    client: ClusterClient,
    agent: AgentDescriptor,
    seen: Arc<Observations>,
) -> Result<()> {
    let mut tasks = JoinSet::new();
    tasks.spawn(renew_lease(client.clone(), LeaseHolder::Agent(agent.id), None));
    let (mut known_version, mut started) = (None, BTreeSet::new());
    let wait_for_silence = async || {
        while !seen.is_silent.load(Ordering::Relaxed) {
            sleep(POLL_INTERVAL).await;
        }
    };
    loop {
        let poll = ControlRequest::PollAssignments { agent: agent.clone(), known_version };
        let response = tokio::select! {
            response = client.request_control(poll) => response?,
            Some(result) = tasks.join_next() => return result?,
            () = wait_for_silence(), if agent.id.0 == 0 => return Ok(()),
        };
        let Some(ControlResponse::Assignments(list)) = response else {
            bail!("the response to a poll is {response:?}");
        };
        seen.registered_count.fetch_add(known_version.is_none().into(), Ordering::Relaxed);
        known_version = known_version.max(Some(list.version));
        for assignment in list.assignments {
            if started.insert((assignment.process, assignment.epoch)) {
                seen.silent_process_count.fetch_add((agent.id.0 == 0).into(), Ordering::Relaxed);
                tasks.spawn(run_process(client.clone(), assignment, seen.clone()));
            }
        }
    }
}

async fn renew_lease(client: ClusterClient, holder: LeaseHolder, job: Option<JobId>) -> Result<()> {
    let interval = job.map_or(AGENT_RENEWAL_INTERVAL, |_| PROCESS_RENEWAL_INTERVAL);
    sleep(interval.mul_f64(fastrand::f64())).await;
    loop {
        let renewal = client.request_any_server(ServerRequest::RenewLease(holder, job, None));
        let _ = tokio::join!(timeout(interval, renewal), sleep(interval));
    }
}

/// Opens the process of `assignment`, renews its lease, and commits empty checkpoints.
async fn run_process(
    client: ClusterClient,
    assignment: Assignment,
    seen: Arc<Observations>,
) -> Result<()> {
    let open = OpenStream {
        assignment: assignment.get_id(),
        stream_index: 0,
        expected_incarnation: assignment.incarnation,
        token: fastrand::u64(..),
    };
    let response = client.request_control(ControlRequest::OpenStream(open)).await?;
    let Some(ControlResponse::Opened(opened)) = response else {
        bail!("the response to an open is {response:?}");
    };
    seen.opened_count.fetch_add(1, Ordering::Relaxed);
    let (process, incarnation) = (opened.process, opened.incarnation);
    let commit_checkpoints = async {
        sleep(CHECKPOINT_INTERVAL.mul_f64(fastrand::f64())).await;
        for counter in 1.. {
            let id = CheckpointId { incarnation, counter };
            let manifest = CheckpointManifest {
                mark: CheckpointMark { id, sequence: Sequence(0) },
                call_hash: opened.last_call.call_hash,
                length: 0,
                digest: Digest::compute(&[]),
                is_streamed: false,
            };
            let started_at = Instant::now();
            client
                .request_control(ControlRequest::CommitCheckpoint {
                    process,
                    manifests: vec![manifest],
                    kind: CommitKind::Current,
                })
                .await?;
            let sample = Sample {
                intended_at: started_at,
                started_at,
                completed_at: Instant::now(),
                operation_count: 1,
                byte_count: 0,
            };
            if let Some((origin, measurement)) = &mut *seen.commits.lock() {
                measurement.record_sample(*origin, sample);
            }
            sleep(CHECKPOINT_INTERVAL).await;
        }
        Ok(())
    };
    let renewals =
        renew_lease(client.clone(), LeaseHolder::Process(process, incarnation), opened.job);
    tokio::try_join!(commit_checkpoints, renewals).map(drop)
}

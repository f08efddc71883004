//! `tuplelog demo`: the ocean ensemble loses a rack and still computes the right answer.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use tokio::sync::{oneshot, watch};
use tuplelog::OpenOptions;
use tuplelog_admin::Admin;
use tuplelog_local::{LocalCluster, LocalOptions, NodeRole};
use tuplelog_ocean::program::{self, Role};
use tuplelog_ocean::{Config, Outcome, reference};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::ids::{JobId, Sequence};
use tuplelog_protocol::inspect::{ProcessFilter, ProcessState, ProcessSummary};
use tuplelog_protocol::job::{JobSpec, JobState, Launch, ProcessGroup, StandbyMode};
use tuplelog_protocol::space::{SpaceLimits, SpaceSettings};
use tuplelog_protocol::timing::POLLING;

use crate::GlobalOptions;
use crate::job_file::convert_path;
use crate::signals::{StopSignals, get_exit_code};

/// The hidden subcommand that runs [`execute_worker`].
pub const WORKER_SUBCOMMAND: &str = "demo-worker";

const CONFIG: Config = Config::DEFAULT;
const SPACE: &str = "ocean";
const POSTPROCESSOR_COUNT: u32 = 3;
const RACK_COUNT: u32 = 3;
const AGENT_COUNT: u32 = 2 * RACK_COUNT;
/// The rack is killed once this many cycles are complete.
const KILL_CYCLE: u32 = CONFIG.cycle_count / 2;
/// The run lasts seconds, not days, so the replay budget is shorter than by default.
const REPLAY_BUDGET: Duration = Duration::from_millis(200);

#[derive(Debug, Serialize)]
struct Report {
    /// Whether the result is bit-identical to that of the sequential reference.
    verified: bool,
    killed_process_count: usize,
    restarted_survivor_count: usize,
    recovery_seconds_max: f64,
    lease_seconds: f64,
    digest: String,
    reference_digest: String,
    recoveries: Vec<Recovery>,
}

#[derive(Debug, Serialize)]
struct Recovery {
    process: String,
    /// From the kill until the replay had reached the last call of the killed incarnation.
    recovery_seconds: f64,
    checkpoint_bytes: u64,
    replayed_call_count: u64,
}

#[tokio::main(worker_threads = 1)]
pub async fn execute(global: &GlobalOptions) -> Result<ExitCode> {
    let mut signals = StopSignals::install()?;
    let display = Display::new(global)?;
    let report = tokio::select! {
        report = run_demo(&display) => report?,
        signal = signals.receive_signal() => return Ok(get_exit_code(signal)),
    };
    drop(display);
    let summary = format!(
        "{} processes were killed and recovered within {:.1} s; {} survivors were restarted.",
        report.killed_process_count, report.recovery_seconds_max, report.restarted_survivor_count,
    );
    let comparison = if report.verified { "is bit-identical to" } else { "DIFFERS from" };
    global.print_report(&report, &format!("{summary}\nThe result {comparison} the reference."))?;
    ensure!(report.verified, "the result differs from the reference");
    ensure!(report.restarted_survivor_count == 0, "processes outside the rack were restarted");
    Ok(ExitCode::SUCCESS)
}

/// Runs one process of the ensemble.
pub fn execute_worker() -> Result<ExitCode> {
    tuplelog_ocean::run_worker(&CONFIG).map(|()| ExitCode::SUCCESS)
}

async fn run_demo(display: &Display) -> Result<Report> {
    let expected = spawn_thread(|| reference::run_reference(&CONFIG));
    let cluster = start_cluster(display)?;
    let admin = Admin::connect(&cluster.cluster_file())?;
    let job = submit_job(&admin, display).await?;
    let (cycle_sender, cycle) = watch::channel(0);
    let options = OpenOptions::new().cluster(cluster.cluster_file()).space(SPACE).name("observer");
    let outcome = spawn_thread(move || -> Result<Outcome> {
        program::observe_run(&mut options.open()?, &CONFIG, |cycle| _ = cycle_sender.send(cycle))
    });
    let monitor = Monitor { admin, job, cycle, display };
    let ((recoveries, processes), outcome) =
        tokio::try_join!(monitor.follow_job(&cluster), async { outcome.await? })?;
    let expected = expected.await?;
    display.print_line(&format!("\nresult:     {outcome}\nsequential: {expected}\n"));

    let is_killed = |name| recoveries.iter().any(|recovery| recovery.process == name);
    let survivors = processes.iter().filter(|process| !is_killed(process.name.as_str()));
    Ok(Report {
        verified: outcome == expected,
        killed_process_count: recoveries.len(),
        restarted_survivor_count: survivors.filter(|process| process.incarnation.0 > 1).count(),
        recovery_seconds_max: recoveries.iter().map(|r| r.recovery_seconds).fold(0.0, f64::max),
        lease_seconds: ClusterSettings::new(RACK_COUNT).lease.as_secs_f64(),
        digest: format!("{:016x}", outcome.digest.0),
        reference_digest: format!("{:016x}", expected.digest.0),
        recoveries,
    })
}

/// Runs `function` on a thread that, unlike a blocking task, does not delay the exit after Ctrl-C.
fn spawn_thread<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || sender.send(function()));
    receiver
}

fn start_cluster(display: &Display) -> Result<LocalCluster> {
    display.print_line(&format!(
        "Starting {RACK_COUNT} servers and {AGENT_COUNT} agents in {RACK_COUNT} racks, with \
         standbys and a replay budget of {REPLAY_BUDGET:?} (default {:?}).",
        SpaceLimits::default().replay_budget,
    ));
    let slot_count = CONFIG.get_process_count(POSTPROCESSOR_COUNT).div_ceil(AGENT_COUNT);
    let options = LocalOptions {
        server_count: RACK_COUNT,
        agent_count: AGENT_COUNT,
        slot_count,
        spare_slot_count: slot_count.div_ceil(RACK_COUNT - 1),
        ..LocalOptions::default()
    };
    Ok(LocalCluster::start_temporary(&std::env::current_exe()?, &options)?)
}

async fn submit_job(admin: &Admin, display: &Display) -> Result<JobId> {
    let count = CONFIG.get_process_count(POSTPROCESSOR_COUNT);
    display.print_line(&format!(
        "Running a shallow-water ensemble as {count} processes: {} members of {} tiles, an \
         assimilator and {POSTPROCESSOR_COUNT} postprocessors.",
        CONFIG.member_count, CONFIG.tile_count,
    ));
    let command = vec![convert_path(&std::env::current_exe()?)?, WORKER_SUBCOMMAND.to_owned()];
    let launch = Launch { command, ..Launch::default() };
    let limits = SpaceLimits { replay_budget: REPLAY_BUDGET, ..SpaceLimits::default() };
    let spec = JobSpec {
        space_settings: SpaceSettings { limits, ..SpaceSettings::default() },
        standby_mode: StandbyMode::Hot,
        ..JobSpec::new(SPACE, vec![ProcessGroup::new(SPACE, count, launch)], 3)
    };
    Ok(admin.submit_job(spec).await?.id)
}

/// Follows the job from outside, as an operator would.
struct Monitor<'a> {
    admin: Admin,
    job: JobId,
    /// The number of complete cycles.
    cycle: watch::Receiver<u32>,
    display: &'a Display,
}

impl Monitor<'_> {
    /// Kills a rack in the middle of the run. Returns the recoveries and the finished processes.
    async fn follow_job(
        &self,
        cluster: &LocalCluster,
    ) -> Result<(Vec<Recovery>, Vec<ProcessSummary>)> {
        let mut processes = self.poll_processes().await?;
        while *self.cycle.borrow() < KILL_CYCLE {
            processes = self.poll_processes().await?;
        }
        let killed_at = Instant::now();
        let killed_names = self.kill_rack(cluster)?;
        processes.retain(|process| killed_names.contains(&process.name));
        let recoveries = self.follow_recoveries(processes, killed_at).await?;
        loop {
            let processes = self.poll_processes().await?;
            if processes.iter().all(|process| process.state == ProcessState::Finished) {
                return Ok((recoveries, processes));
            }
        }
    }

    /// Kills the rack of the assimilator, on which every other process depends.
    fn kill_rack(&self, cluster: &LocalCluster) -> Result<Vec<String>> {
        let assimilator = format!("{SPACE}-0");
        let mut agents = cluster.nodes().iter().filter(|node| node.role == NodeRole::Agent);
        let host = agents.find(|agent| {
            let workers = cluster.list_workers(&agent.name).unwrap_or_default();
            workers.iter().any(|worker| worker.name == assimilator)
        });
        let rack = &host.context("the assimilator is not running")?.rack;
        let workers = cluster.kill_rack(rack)?;
        let nodes = cluster.nodes().iter().filter(|node| node.rack == *rack);
        self.display.print_line(&format!(
            "\nkill -9 {rack} after cycle {}: {} and {} workers.",
            *self.cycle.borrow(),
            nodes.map(|node| node.name.as_str()).collect::<Vec<_>>().join(", "),
            workers.len(),
        ));
        Ok(workers.into_iter().map(|worker| worker.name).collect())
    }

    async fn follow_recoveries(
        &self,
        killed: Vec<ProcessSummary>,
        killed_at: Instant,
    ) -> Result<Vec<Recovery>> {
        self.display.bar.set_message("standbys are replacing the lost processes");
        let mut pending: BTreeMap<_, _> = killed.into_iter().map(|old| (old.id, old)).collect();
        let mut recoveries = Vec::new();
        while !pending.is_empty() {
            for process in self.poll_processes().await? {
                let Some(old) = pending.get_mut(&process.id) else { continue };
                if process.incarnation == old.incarnation {
                    // A checkpoint that was on its way at the kill may have committed since.
                    old.checkpoint = process.checkpoint;
                } else if matches!(process.state, ProcessState::Running | ProcessState::Finished) {
                    recoveries.push(self.report_recovery(old, &process, killed_at));
                    pending.remove(&process.id);
                }
            }
        }
        self.display.bar.set_message("");
        Ok(recoveries)
    }

    fn report_recovery(
        &self,
        old: &ProcessSummary,
        new: &ProcessSummary,
        killed_at: Instant,
    ) -> Recovery {
        let (checkpoint_bytes, checkpoint_sequence) = (old.checkpoint.as_ref())
            .map_or((0, Sequence(0)), |manifest| (manifest.length, manifest.mark.sequence));
        let frontier = match new.replay {
            Some(RecoveryProgress::Replaying { frontier, .. }) => frontier,
            _ => checkpoint_sequence,
        };
        let recovery = Recovery {
            process: new.name.clone(),
            recovery_seconds: killed_at.elapsed().as_secs_f64(),
            checkpoint_bytes,
            replayed_call_count: frontier.0.saturating_sub(checkpoint_sequence.0),
        };
        let origin = match old.checkpoint {
            Some(_) => format!("its {} checkpoint", ByteSize(checkpoint_bytes)),
            None => "its start".to_owned(),
        };
        self.display.print_line(&format!(
            "  {:4.1} s  {:<9} {:<16} replayed {} call(s) from {origin}",
            recovery.recovery_seconds,
            new.name,
            describe_role(&new.name),
            recovery.replayed_call_count,
        ));
        recovery
    }

    /// Updates the progress bar, and returns the processes of the job unless it has failed.
    async fn poll_processes(&self) -> Result<Vec<ProcessSummary>> {
        tokio::time::sleep(POLLING.query_interval).await;
        self.display.bar.set_position((*self.cycle.borrow()).into());
        let processes = self.admin.list_processes(ProcessFilter::Job(self.job)).await?;
        if self.admin.get_job(self.job).await?.state == JobState::Failed {
            let failed = processes.iter().find(|process| process.state == ProcessState::Failed);
            let failure = failed.map(|process| (&process.name, &process.last_failure));
            anyhow::bail!("the job failed: {failure:?}");
        }
        Ok(processes)
    }
}

fn describe_role(process_name: &str) -> String {
    let rank = process_name.rsplit('-').next().and_then(|rank| rank.parse().ok());
    match Role::from_rank(&CONFIG, rank.unwrap_or_default()) {
        Role::Assimilator => "assimilator".to_owned(),
        Role::Tile(index) => {
            format!("member {} tile {}", index / CONFIG.tile_count, index % CONFIG.tile_count)
        }
        Role::Postprocessor => "postprocessor".to_owned(),
    }
}

/// The progress bar, and the lines above it. With `--json` the lines go to standard error.
struct Display {
    bar: ProgressBar,
    is_json: bool,
}

impl Display {
    fn new(global: &GlobalOptions) -> Result<Self> {
        let style = ProgressStyle::with_template("{spinner} cycle {pos}/{len} {bar:30} {msg}")?;
        let bar = ProgressBar::new(CONFIG.cycle_count.into()).with_style(style);
        bar.enable_steady_tick(Duration::from_millis(100));
        Ok(Self { bar, is_json: global.json })
    }

    fn print_line(&self, line: &str) {
        // The demo continues if its reader has gone away.
        let _ = self.bar.suspend(|| match self.is_json {
            true => writeln!(io::stderr(), "{line}"),
            false => writeln!(io::stdout(), "{line}"),
        });
    }
}

impl Drop for Display {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

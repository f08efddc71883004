//! Runs the workload, with or without faults, and checks its history.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tuplelog_checker::history::{Event, Fault};
use tuplelog_checker::{CheckOptions, HistoryFile, check_history};
use tuplelog_local::{LocalCluster, LocalOptions};
use tuplelog_protocol::cluster::ClusterSettings;

use crate::clock::get_time_ns;
use crate::disk::list_files;
use crate::injector::Injector;
use crate::job::{Job, Operator, WorkloadOptions, get_history_directory, list_job_directories};
use crate::network::PrivateNetwork;
use crate::schedule::{PersistentFault, RecoveryFault, RecoveryRound, Schedule};
use crate::upgrade::ReleaseSelector;
use crate::zombies::check_zombies;

/// Short enough for a long fault to make the cluster rebuild the replicas of a server.
const REPAIR_DELAY: Duration = Duration::from_secs(8);
/// A small quota makes the cleaner run, and a small cache makes reads reach the disk.
const SERVER_ARGUMENTS: [&str; 6] =
    ["--threads", "2", "--disk-quota", "1GiB", "--cache-size", "4MiB"];

#[derive(Debug, clap::Args)]
struct CommonOptions {
    #[command(flatten)]
    workload: WorkloadOptions,
    /// The tuplelog executable [default: the one beside this program]
    #[arg(long = "tuplelog", value_name = "FILE")]
    executable: Option<PathBuf>,
    /// Where to create the directory of the run [default: $TMPDIR]
    #[arg(long = "dir", value_name = "DIR")]
    parent_directory: Option<PathBuf>,
    /// Keep the history and the logs of a run that passes
    #[arg(long)]
    keep: bool,
}

#[derive(Debug, clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    common: CommonOptions,
    /// The initial number of servers
    #[arg(long = "servers", default_value_t = 4, value_parser = clap::value_parser!(u32).range(3..=20))]
    server_count: u32,
    /// The number of agents
    #[arg(long = "agents", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=100))]
    agent_count: u32,
    /// Inject only these persistent faults, one after another
    #[arg(long = "only", value_name = "FAULT", value_delimiter = ',')]
    persistent_faults: Vec<PersistentFault>,
    /// Inject only these recovery faults, one after another
    #[arg(long = "only-recovery", value_name = "FAULT", value_delimiter = ',')]
    #[arg(conflicts_with = "persistent_faults")]
    recovery_faults: Vec<RecoveryFault>,
    /// Found the cluster with this tuplelog executable, and upgrade it under the faults
    #[arg(long = "previous", value_name = "FILE")]
    previous_executable: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct RecordOptions {
    #[command(flatten)]
    common: CommonOptions,
    /// The cluster file of a client
    #[arg(long = "cluster", value_name = "FILE")]
    cluster_file: PathBuf,
}

pub fn run_with_faults(options: &RunOptions) -> Result<()> {
    let network = PrivateNetwork::enter()?;
    options.common.run_and_check(|executable, output_directory| {
        let selector = (options.previous_executable.as_ref())
            .map(|previous| ReleaseSelector::create(output_directory, previous, executable))
            .transpose()?;
        let executable = selector.as_ref().map_or(executable, |selector| &selector.script_path);
        let settings = ClusterSettings::new(options.server_count);
        let local_options = LocalOptions {
            server_count: options.server_count,
            agent_count: options.agent_count,
            settings: Some(ClusterSettings { repair_delay: REPAIR_DELAY, ..settings }),
            server_arguments: SERVER_ARGUMENTS.map(String::from).into(),
            ..LocalOptions::default()
        };
        // Dropping this handle removes the cluster, with the servers that another handle added.
        let owner = LocalCluster::start_temporary_in(executable, output_directory, &local_options)?;
        let mut cluster = LocalCluster::open(executable, owner.directory())?;
        let operator =
            Operator { executable: executable.into(), cluster_file: owner.cluster_file() };
        let injector = Injector {
            cluster: &mut cluster,
            operator: &operator,
            network: &network,
            initial_server_count: options.server_count,
        };
        let result = run_schedule(injector, options, selector.as_ref(), output_directory);
        fs::rename(owner.directory().join("logs"), output_directory.join("nodes"))?;
        result.and(
            ["nodes", "workers"]
                .iter()
                .try_for_each(|name| check_logs(&output_directory.join(name))),
        )
    })
}

fn run_schedule(
    mut injector: Injector,
    options: &RunOptions,
    selector: Option<&ReleaseSelector>,
    output_directory: &Path,
) -> Result<()> {
    let mut job = Job::start(injector.operator, &options.common.workload, output_directory)?;
    let (operator, is_stopped) = (injector.operator, AtomicBool::new(false));
    std::thread::scope(|scope| {
        let zombies = scope.spawn(|| check_zombies(&operator.cluster_file, &is_stopped));
        let result = run_rounds(&mut injector, &mut job, options, selector, output_directory);
        is_stopped.store(true, Ordering::Relaxed);
        result.and(zombies.join().expect("the check of zombies does not panic"))
    })?;
    job.finish(injector.operator)?;
    injector.check_nodes_running()
}

fn run_rounds(
    injector: &mut Injector,
    job: &mut Job,
    options: &RunOptions,
    selector: Option<&ReleaseSelector>,
    output_directory: &Path,
) -> Result<()> {
    let history_directory = get_history_directory(output_directory);
    let mut histories = (list_job_directories(&history_directory).iter())
        .map(|directory| HistoryFile::create(directory, "faults", get_time_ns))
        .collect::<Result<Vec<_>, _>>()?;
    let lease_ms = ClusterSettings::new(options.server_count).lease.as_millis() as u64;
    let mut record_fault = |fault: Fault| {
        let fault = Fault { lease_ms, ..fault };
        histories.iter_mut().try_for_each(|file| file.append_event(Event::Fault(fault.clone())))
    };
    let mut schedule = Schedule::new(options.common.workload.seed);
    if let Some(selector) = selector {
        record_fault(injector.start_upgrade(selector)?)?;
    }
    let (start, seconds) = (Instant::now(), options.common.workload.seconds);
    let mut unfinished_upgrade = selector;
    while start.elapsed().as_secs() < seconds || unfinished_upgrade.is_some() {
        if let Some(selector) =
            unfinished_upgrade.take_if(|_| start.elapsed().as_secs() >= seconds * 2 / 3)
        {
            record_fault(injector.finish_upgrade(selector)?)?;
        }
        if options.persistent_faults.is_empty()
            && let Some(round) = schedule.draw_recovery_round(&options.recovery_faults)
        {
            record_fault(injector.run_recovery_round(&round, &history_directory)?)?;
            job.check_running()?;
            continue;
        }
        if let Some(round) = schedule.draw_persistent_round(&options.persistent_faults) {
            record_fault(injector.run_persistent_round(&round, &history_directory)?)?;
            job.check_running()?;
            continue;
        }
        let round = schedule.draw_round();
        std::thread::sleep(round.recovery_duration);
        job.check_running()?;
        record_fault(injector.run_round(&round)?)?;
    }
    // Even the shortest run has one.
    let round =
        RecoveryRound { fault: RecoveryFault::ChangeProgram, seed: options.common.workload.seed };
    Ok(record_fault(injector.run_recovery_round(&round, &history_directory)?)?)
}

/// A server survives the panic of a replica, so only its log shows one.
fn check_logs(log_directory: &Path) -> Result<()> {
    list_files(log_directory)?.into_iter().try_for_each(|path| {
        let has_panic = String::from_utf8_lossy(&fs::read(&path)?).contains("panicked");
        ensure!(!has_panic, "{path:?} reports a panic");
        Ok(())
    })
}

pub fn run_on_cluster(options: &RecordOptions) -> Result<()> {
    options.common.run_and_check(|executable, output_directory| {
        let cluster_file = options.cluster_file.clone();
        let operator = Operator { executable: executable.into(), cluster_file };
        let mut job = Job::start(&operator, &options.common.workload, output_directory)?;
        for _ in 0..options.common.workload.seconds {
            std::thread::sleep(Duration::from_secs(1));
            job.check_running()?;
        }
        job.finish(&operator)
    })
}

impl CommonOptions {
    /// Calls `run` with the executable and a new output directory, and checks the history there.
    fn run_and_check(&self, run: impl FnOnce(&Path, &Path) -> Result<()>) -> Result<()> {
        let default_executable = std::env::current_exe()?.with_file_name("tuplelog");
        let executable = self.executable.as_ref().unwrap_or(&default_executable);
        let executable = (executable.canonicalize())
            .with_context(|| format!("cannot find {executable:?}; pass --tuplelog FILE"))?;
        let parent_directory = self.parent_directory.clone().unwrap_or_else(std::env::temp_dir);
        let directory = tempfile::TempDir::with_prefix_in("tuplelog-faults-", parent_directory)?;
        let directory = directory.keep().canonicalize()?;
        eprintln!("seed {}; the history and the logs are in {directory:?}", self.workload.seed);
        let run_result = run(&executable, &directory);
        // The history of a run that failed often shows why.
        let job_directories = list_job_directories(&get_history_directory(&directory));
        let check_results = Vec::from_iter(job_directories.iter().map(|own| check_and_report(own)));
        let check_result = check_results.into_iter().collect::<Result<()>>();
        run_result.and(check_result).with_context(|| format!("the run in {directory:?} failed"))?;
        if !self.keep {
            fs::remove_dir_all(&directory)?;
        }
        Ok(())
    }
}

fn check_and_report(history_directory: &Path) -> Result<()> {
    let report = check_history(history_directory, CheckOptions::default())?;
    println!("{}", serde_json::to_string_pretty(&report)?);
    ensure!(report.verified, "the history violates {:?}", report.violation_counts);
    Ok(())
}

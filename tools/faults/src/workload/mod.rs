//! The workload: deterministic workers that use every call, and record each one.
//!
//! Rank 0 is the auditor, the next [`RESPONDER_COUNT`] ranks answer requests, and the others run
//! random steps until the stop file exists. No process can wait forever in a correct system; each
//! step says why. Two more jobs are [`coupled`], one of them with [`streams`], and one has
//! [`idle_takers`].

mod checkpoint_format;
mod client;
mod collectives;
pub mod coupled;
mod files;
pub mod idle_takers;
mod publications;
mod steps;
mod streams;

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tuplelog::OpenOptions;
use tuplelog_checker::HistoryFile;
use tuplelog_checker::history::{Call, Event, Template, Wait};
use tuplelog_protocol::job::environment;

use self::client::{Client, await_identity, connect_to_shim, create_template};
use self::coupled::COUPLED_JOBS;
use self::publications::DeletedStagingDirectory;
use self::streams::{BrokenRing, launch_streams};
use crate::clock::get_time_ns;
use crate::network::get_worker_address;

/// Set in the workers of a job that allows two executions of its program at once.
pub const EARLY_START_VARIABLE: &str = "MAY_START_EARLY";
/// Set in the workers of a run with `--large-values`.
pub const LARGE_VALUES_VARIABLE: &str = "HAS_LARGE_VALUES";
const RESPONDER_COUNT: u32 = 2;
/// The number of processes that do not run steps.
pub const SUPPORT_PROCESS_COUNT: u32 = 1 + RESPONDER_COUNT;
/// The key of the request that makes a responder finish.
const STOP_KEY: i64 = -1;
/// One in this many streams is killed after `finish`.
const EPILOGUE_CRASH_PERIOD: u32 = 6;
/// One less than the default of `--max-failures`: a further crash must fail the job.
const MAX_EPILOGUE_CRASH_COUNT: usize = 4;

#[derive(Debug, clap::Args)]
pub struct WorkerOptions {
    history_directory: PathBuf,
    seed: u64,
    /// The steps per second of one process
    step_rate: u32,
    /// Makes this a spawned process, which only puts a reply with this key
    reply_key: Option<i64>,
    /// The stream to open, of several
    #[arg(long = "stream")]
    stream_index: Option<u32>,
}

/// Returns the command of a worker.
pub fn build_command(
    program: &Path,
    history_directory: &Path,
    seed: u64,
    step_rate: u32,
) -> Result<Vec<String>> {
    let convert = |path: &Path| path.to_str().map(String::from).context("a path is not UTF-8");
    let (program, directory) = (convert(program)?, convert(history_directory)?);
    Ok(vec![program, "worker".into(), directory, seed.to_string(), step_rate.to_string()])
}

fn has_large_values() -> bool {
    std::env::var_os(LARGE_VALUES_VARIABLE).is_some()
}

/// Returns the file whose creation ends the workload.
pub fn get_stop_path(history_directory: &Path) -> PathBuf {
    history_directory.join("stop")
}

/// Returns the file whose existence makes the workers of the agent at `address` fail at their start.
pub fn get_failure_path(history_directory: &Path, address: Ipv4Addr) -> PathBuf {
    history_directory.join(format!("fail-on-{address}"))
}

/// Returns the file whose existence makes new standbys crash during their promotion.
pub fn get_promotion_crash_path(history_directory: &Path) -> PathBuf {
    history_directory.join("crash-during-promotion")
}

pub fn run_worker(options: &WorkerOptions) -> Result<()> {
    let machine = std::env::var(environment::SOURCE_IP).unwrap_or_default();
    let mut open_options = OpenOptions::new();
    if let Some(address) = machine.parse().ok().filter(Ipv4Addr::is_loopback) {
        let failure_path = get_failure_path(&options.history_directory, address);
        ensure!(!failure_path.exists(), "{failure_path:?} exists");
        open_options = open_options.source_ip(get_worker_address(address).into());
    }
    let stream_count: u32 = std::env::var(environment::STREAM_COUNT)?.parse()?;
    match options.stream_index {
        Some(stream_index) => open_options = open_options.stream(stream_index),
        None if stream_count > 1 => return launch_streams(stream_count),
        None => {}
    }
    let process = match std::env::var(environment::PROCESS) {
        Ok(name) => name,
        // A spare learns its name when it gets a process.
        Err(_) => await_identity(&connect_to_shim()?)?.name,
    };
    let change_path = coupled::get_change_path(&options.history_directory);
    let is_changed = change_path.exists();
    let is_coupled = COUPLED_JOBS.iter().any(|job| job.has_worker(&process));
    let crash_directory = options.history_directory.join("epilogue-crashes").join(&process);
    let is_taker = process.starts_with(idle_takers::JOB_NAME);
    // The checker reads no subdirectory.
    let directory = options.history_directory.join(if is_changed { "changed-program" } else { "" });
    fs::create_dir_all(&directory)?;
    let name = options.stream_index.map_or(process.clone(), |index| format!("{process}.{index}"));
    let mut history = HistoryFile::create(&directory, &name, get_time_ns)?;
    history.append_event(Event::Start { process: name, machine })?;
    if std::env::var_os(EARLY_START_VARIABLE).is_some() {
        history.append_event(Event::MayStartEarly)?;
    }
    if stream_count > 1 {
        history.append_event(Event::Stream { worker: process, stream_count })?;
    }
    let result = Client::open(&mut history, &open_options, options.seed).and_then(|mut client| {
        if get_promotion_crash_path(&options.history_directory).exists() {
            client.request_promotion_crash();
        }
        match is_coupled {
            true => coupled::run_rounds(&mut client, options, is_changed)?,
            false if is_taker => idle_takers::run_role(&mut client, options)?,
            false => run_role(&mut client, options)?,
        }
        client.run_call(Call::Finish)?;
        inject_epilogue_crash(&mut client, &crash_directory)
    });
    if let Err(error) = &result {
        history.append_event(describe_error(error))?;
    }
    result
}

/// Kills some streams. `crash_directory` has a file for each incarnation of the worker that ended so.
fn inject_epilogue_crash(client: &mut Client, crash_directory: &Path) -> Result<()> {
    if fastrand::u32(..EPILOGUE_CRASH_PERIOD) != 0 {
        return Ok(());
    }
    fs::create_dir_all(crash_directory)?;
    if fs::read_dir(crash_directory)?.count() >= MAX_EPILOGUE_CRASH_COUNT {
        return Ok(());
    }
    fs::write(crash_directory.join(client.get_incarnation().to_string()), "")?;
    client.crash_stream()
}

fn describe_error(error: &anyhow::Error) -> Event {
    match error.downcast_ref() {
        Some(tuplelog::Error::Fenced { .. } | tuplelog::Error::AlreadyFinished { .. }) => {
            Event::Fenced
        }
        _ if error.is::<BrokenRing>() || error.is::<DeletedStagingDirectory>() => Event::Fenced,
        _ => Event::Error(format!("{error:#}")),
    }
}

fn run_role(client: &mut Client, options: &WorkerOptions) -> Result<()> {
    match (options.reply_key, client.get_group_position()?) {
        (Some(key), _) => client.put_tuples("reply", [key]).map(drop),
        (None, (0, size)) => run_auditor(client, size - SUPPORT_PROCESS_COUNT),
        (None, (..=RESPONDER_COUNT, _)) => run_responder(client),
        (None, (rank, _)) => {
            steps::run_steps(client, rank.into(), options)?;
            client.put_tuples("done", [0]).map(drop)
        }
    }
}

/// Waits for the other processes and then empties the space, which reveals any lost tuple.
fn run_auditor(client: &mut Client, worker_count: u32) -> Result<()> {
    for _ in 0..worker_count {
        client.take_tuple(create_template("done", Some(0)), Wait::Forever)?;
    }
    for _ in 0..RESPONDER_COUNT {
        client.put_tuples("request", [STOP_KEY])?;
        client.take_tuple(create_template("reply", Some(STOP_KEY)), Wait::Forever)?;
    }
    while client.take_tuple(Template::default(), Wait::Never)?.is_some() {}
    Ok(())
}

fn run_responder(client: &mut Client) -> Result<()> {
    loop {
        let template = create_template("request", None);
        let requests = client.fetch_tuples(Call::TakeMany { template, max_count: 3 })?;
        client.put_tuples("reply", requests.iter().map(|request| request.key))?;
        if requests.iter().any(|request| request.key == STOP_KEY) {
            return Ok(());
        }
        client.checkpoint_occasionally()?;
    }
}

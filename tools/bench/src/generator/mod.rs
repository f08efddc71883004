//! A load generator: an operating system process that runs workers on one thread.

mod backlog;
mod checkpoint;
mod ensemble;
mod meter;
mod timer;
mod worker;

use std::rc::Rc;

use anyhow::{Context, Result};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, LocalSet};
use tuplelog::OpenOptions;
use tuplelog_protocol::job::environment;

use self::meter::Interval;
use self::worker::{OpenWorker, REPORT_DELAY, Setup};
use crate::channel::{Channel, Event, Summary};
use crate::data::{self, Ledger};
use crate::plan::{CheckpointPolicy, Group, SecondCrash};

/// The hidden subcommand of `tuplelog` that calls [`run_generator`].
pub const GENERATOR_SUBCOMMAND: &str = "bench-generator";

/// The arguments of a generator. The environment gives its cluster, space and rank.
#[derive(Debug, clap::Args)]
pub struct GeneratorOptions {
    /// The group of workers, as JSON
    group: String,
    /// The index of the generator in its group. In a group with spares it is that of its only worker
    #[arg(long, env = environment::RANK)]
    rank: Option<String>,
    /// Exit when standard input ends, because that means that the driver has exited
    #[arg(long)]
    exit_with_driver: bool,
}

/// Runs the workers of one generator, and sends their results to the driver.
pub fn run_generator(options: &GeneratorOptions) -> Result<()> {
    let group: Group = serde_json::from_str(&options.group).context("invalid group")?;
    if options.exit_with_driver {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(1);
        });
    }
    std::thread::sleep(group.start_time);
    if group.second_crash == Some(SecondCrash::Restore) {
        ensemble::schedule_restore_crash()?;
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let group_number = group.number;
        let rank = options.rank.as_deref().filter(|rank| *rank != environment::UNKNOWN_UNTIL_OPEN);
        let event = match run_workers(group, rank.map(str::parse).transpose()?).await {
            Ok((rank, summary)) => Event::Finished((group_number, rank), Box::new(summary)),
            // A newer incarnation continues the work, so this is not a failure of the run.
            Err(error) if is_replaced(&error) => return Err(error),
            Err(error) => Event::Failed(format!("{error:#}")),
        };
        let mut channel = Channel::open(&OpenOptions::new()).await?;
        channel.send_event(&event).await?;
        channel.close().await
    })
}

/// A replaced worker gets `AlreadyFinished` if its successor finishes before its next call.
fn is_replaced(error: &anyhow::Error) -> bool {
    use tuplelog::Error::{AlreadyFinished, Fenced};
    matches!(error.downcast_ref(), Some(Fenced { .. } | AlreadyFinished { .. }))
}

async fn run_workers(group: Group, rank: Option<u32>) -> Result<(u32, Summary)> {
    let storm_checkpoint = (group.checkpoint_policy == CheckpointPolicy::Storm).then(|| {
        data::generate_bytes(group.seed ^ u64::from(rank.unwrap_or(0)), group.checkpoint_bytes)
            .into()
    });
    let options = OpenOptions::new().external(!group.has_process_per_worker());
    let setup = Rc::new(Setup { group, options, storm_checkpoint });
    let workers = open_workers(&setup, rank).await?;
    let rank = rank.unwrap_or_else(|| workers[0].get_index());
    let is_restarted = workers.iter().any(OpenWorker::is_restarted);
    let interval = Rc::new(Interval::default());
    let start = workers.last().context("the generator has no worker")?.get_start_timeline();
    let join_run = async || {
        let mut channel = Channel::open(&setup.options).await?;
        channel.send_event(&Event::Ready((setup.group.number, rank), start.clone())).await?;
        interval.adopt_schedule(&channel.read_schedule().await?);
        anyhow::Ok(channel)
    };
    // The channel is an external process. A real program would open none, and a standby cannot before its promotion.
    let channel = if is_restarted { None } else { Some(join_run().await?) };

    let (sender, mut recoveries) = mpsc::unbounded_channel();
    let steps =
        workers.into_iter().map(|worker| worker.run_steps(interval.clone(), sender.clone()));
    let steps = run_concurrently(steps.collect());
    drop(sender);
    let report_recoveries = async {
        let mut next_recovery = recoveries.recv().await;
        let mut channel = match channel {
            Some(channel) => channel,
            None => {
                tokio::time::sleep(REPORT_DELAY).await;
                join_run().await?
            }
        };
        while let Some(recovery) = next_recovery {
            channel.send_event(&Event::Recovered(recovery)).await?;
            next_recovery = recoveries.recv().await;
        }
        channel.close().await
    };
    let (results, ()) = tokio::try_join!(steps, report_recoveries)?;
    let (states, mut ends): (Vec<_>, Vec<_>) = results.into_iter().unzip();
    let end = ends.pop().expect("the generator has a worker");

    let mut ledger = Ledger::new(setup.group.seed);
    states.iter().for_each(|state| ledger.merge_ledger(&state.ledger));
    let step_counts = states.iter().map(|state| state.step).collect();
    let measurement = interval.take_measurement();
    Ok((rank, Summary { ledger, measurement, step_counts, is_restarted, end }))
}

async fn open_workers(setup: &Rc<Setup>, rank: Option<u32>) -> Result<Vec<OpenWorker>> {
    let Some(rank) = rank else { return Ok(vec![OpenWorker::open(setup.clone(), None).await?]) };
    let indexes = setup.group.get_worker_indexes(rank);
    run_concurrently(indexes.map(|index| OpenWorker::open(setup.clone(), Some(index))).collect())
        .await
}

/// Returns the results of `futures`, or the first error. A single one gets no task, as in a real worker.
async fn run_concurrently<T: 'static>(
    mut futures: Vec<impl Future<Output = Result<T>> + 'static>,
) -> Result<Vec<T>> {
    if futures.len() == 1 {
        return Ok(vec![futures.remove(0).await?]);
    }
    let (local_set, mut tasks) = (LocalSet::new(), JoinSet::new());
    futures.into_iter().for_each(|future| _ = tasks.spawn_local_on(future, &local_set));
    let join_tasks = async {
        let mut results = Vec::new();
        while let Some(result) = tasks.join_next().await {
            results.push(result??);
        }
        Ok(results)
    };
    local_set.run_until(join_tasks).await
}

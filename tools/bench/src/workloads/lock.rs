//! `lock`: the rate at which one tuple is passed around, and the order in which waiters get it.

use anyhow::{Result, bail, ensure};
use tokio::task::JoinSet;
use tuplelog::{ANY, AsyncProcess, Template, template, tuple};
use tuplelog_protocol::ids::{LogIndex, ShardId};
use tuplelog_protocol::inspect::{Inspection, Report as ShardReport};
use tuplelog_protocol::key::TupleKey;
use tuplelog_protocol::space::KeyRouting;

use super::throughput::create_group;
use crate::driver::{Bench, run_groups};
use crate::plan::Pattern;
use crate::report::Report;
use crate::target::Target;

/// The driver holds the connections of all waiters, so their number is limited.
const MAX_WAITER_COUNT: u32 = 1000;
const QUEUE_TAG: &str = "queued-lock";

/// The workers pass one tuple around. Then a queue of known order passes another.
pub async fn run_lock(bench: &Bench) -> Result<Report> {
    let results = run_groups(bench, vec![create_group(bench, Pattern::Lock, 1)]).await?;
    let mut report = results.create_report();
    report.add_detail("handoffs_per_second", report.ops_per_second / 2.0);
    report.add_detail("acquisitions_per_process_min", results.get_step_counts().min());
    report.add_detail("acquisitions_per_process_max", results.get_step_counts().max());
    let waiter_count = bench.options.processes.min(MAX_WAITER_COUNT);
    check_queue(&bench.target, waiter_count, &mut report).await?;
    Ok(report)
}

/// Checks that waiters get the lock in the order of their arrival, and counts the log entries.
///
/// A client cannot see when its take arrives, so each take starts only after the shard has reported
/// the previous one as a waiter. The lock carries the number of handoffs so far.
async fn check_queue(target: &Target, waiter_count: u32, report: &mut Report) -> Result<()> {
    let lock = tuple![QUEUE_TAG, 0];
    let shard = KeyRouting::new(&target.space).route_tuple(&TupleKey::from(&lock));
    let mut owner = target.open_options().name("lock-owner").open_async().await?;
    let mut waiters = JoinSet::new();
    for position in 0..waiter_count {
        let process = target.open_options().name(format!("waiter-{position}")).open_async().await?;
        waiters.spawn(pass_lock(process, position.into()));
        while inspect_queue(target, shard).await?.0 <= position as usize {
            if let Some(result) = waiters.try_join_next() {
                result??;
                bail!("a waiter got the lock before it was put");
            }
        }
    }
    let (_, first_index) = inspect_queue(target, shard).await?;
    owner.put(lock).await?;
    let holders = waiters.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let (_, last_index) = inspect_queue(target, shard).await?;
    // The put of the last holder is not a handoff.
    let entry_count = last_index.0 - first_index.0 - 1;
    report.add_detail("commits_per_handoff", entry_count as f64 / f64::from(waiter_count));

    let last_number = owner.take(&create_template()).await?.get_int(1)?;
    ensure!(
        last_number == i64::from(waiter_count),
        "{last_number} of {waiter_count} handoffs happened"
    );
    owner.finish().await?;
    let mut misordered_count = 0;
    for (mut process, is_in_order) in holders {
        misordered_count += u32::from(!is_in_order);
        process.finish().await?;
    }
    if misordered_count > 0 {
        report
            .add_problem(format!("{misordered_count} of {waiter_count} waiters were out of order"));
    }
    Ok(())
}

fn create_template() -> Template {
    template![QUEUE_TAG, ANY]
}

/// Takes the lock and puts it back. Also returns whether `position` handoffs came before.
async fn pass_lock(mut process: AsyncProcess, position: i64) -> Result<(AsyncProcess, bool)> {
    let number = process.take(&create_template()).await?.get_int(1)?;
    process.put(tuple![QUEUE_TAG, number + 1]).await?;
    Ok((process, number == position))
}

/// Returns the number of takes that wait for the lock on `shard`, and its last applied entry.
async fn inspect_queue(target: &Target, shard: ShardId) -> Result<(usize, LogIndex)> {
    let report = target.admin.inspect_shard(shard, Inspection::Activity).await?;
    let ShardReport::Activity(activity) = report else { bail!("{shard} reported no activity") };
    let template = (&create_template()).into();
    let waiters = activity.blocked.iter().filter(|call| call.template == template);
    Ok((waiters.count(), activity.applied_index))
}

//! A bag that is nearly always empty, so that its takers park their attempts. Rank 0 fills it.

use std::time::Duration;

use anyhow::{Result, ensure};
use tuplelog_checker::history::{Call, Outcome, Template, Wait};

use super::client::{Client, create_template};
use super::{WorkerOptions, get_stop_path};

/// The space of the job, and the prefix of the names of its workers.
pub const JOB_NAME: &str = "takers";
const TAG: &str = "task";
const STOP_KEY: i64 = -1;
const DISPATCH_INTERVAL: Duration = Duration::from_millis(20);
/// With fewer tasks for each taker, one may get none by chance.
const MIN_FAIR_SHARE: u64 = 20;
/// By the rank of the taker.
const WAITS: [Wait; 8] = {
    use Wait::*;
    [
        Forever,
        TimeoutMs(5000),
        Forever,
        TimeoutMs(1000),
        Forever,
        TimeoutMs(5000),
        Forever,
        TimeoutMs(100),
    ]
};

pub fn run_role(client: &mut Client, options: &WorkerOptions) -> Result<()> {
    match client.get_group_position()? {
        (0, size) => run_dispatcher(client, i64::from(size) - 1, options),
        (rank, _) => run_taker(client, WAITS[rank as usize % WAITS.len()]),
    }
}

/// Bursts over all shards make the takers park, and others hit one shard.
fn run_dispatcher(client: &mut Client, taker_count: i64, options: &WorkerOptions) -> Result<()> {
    let stop_path = get_stop_path(&options.history_directory);
    while client.run_call(Call::Record(stop_path.exists().into()))? == Outcome::Value(0) {
        let keys = match client.draw_number(0..20) {
            0 => Vec::from_iter(0..taker_count),
            1 => vec![0; 12],
            _ => vec![client.draw_number(0..1000)],
        };
        client.state.task_count += client.put_tuples(TAG, keys)?.len() as u64;
        client.checkpoint_occasionally()?;
        if !client.is_replaying() {
            std::thread::sleep(DISPATCH_INTERVAL);
        }
    }
    client.put_tuples(TAG, vec![STOP_KEY; taker_count as usize])?;
    let may_starve = client.state.task_count < MIN_FAIR_SHARE * taker_count as u64;
    for _ in 0..taker_count {
        let report = client.take_tuple(create_template("task count", None), Wait::Forever)?;
        ensure!(may_starve || report.is_some_and(|report| report.key > 0), "a taker got no task");
    }
    while client.take_tuple(Template::default(), Wait::Never)?.is_some() {}
    Ok(())
}

fn run_taker(client: &mut Client, wait: Wait) -> Result<()> {
    loop {
        match client.take_tuple(create_template(TAG, None), wait)? {
            Some(task) if task.key == STOP_KEY => {
                return client.put_tuples("task count", [client.state.task_count as i64]).map(drop);
            }
            task => client.state.task_count += u64::from(task.is_some()),
        }
        client.checkpoint_occasionally()?;
    }
}

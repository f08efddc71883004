//! Lets replaced incarnations act at the one moment when only a fence can stop them.
//!
//! A worker that faults replace is behind its successor by the time it runs again, so shards would
//! refuse it for its sequence number alone. These incarnations are level with their successors.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tuplelog::{Error, FieldType, OpenOptions, Process, template, tuple};

/// Longer than any round of faults.
const DEADLINE: Duration = Duration::from_secs(120);
/// Long enough for the control feed to reach a shard without faults.
const FEED_DELAY: Duration = Duration::from_millis(1500);
/// Above the chunk threshold.
const LARGE_PAYLOAD_LENGTH: usize = 100 << 10;

type KeyedCall = fn(&mut Process, i64) -> Result<(), Error>;

/// With a new key, these mostly go to shards on which the process has made no call.
const FIRST_CALLS_ON_A_SHARD: [(&str, KeyedCall); 4] = [
    ("a fenced put with a new key", |process, key| process.put(tuple!["zombie", key, 1])),
    ("a fenced large put", |process, key| {
        process.put(tuple!["zombie", key, vec![1u8; LARGE_PAYLOAD_LENGTH]])
    }),
    ("a fenced try_take", |process, key| {
        process.try_take(&template!["zombie", key, FieldType::Int]).map(drop)
    }),
    ("a fenced record", |process, key| process.record(key).map(drop)),
];

/// Checks one new process after another, until `is_stopped` is set.
pub fn check_zombies(cluster_file: &Path, is_stopped: &AtomicBool) -> Result<()> {
    let options = OpenOptions::new().cluster(cluster_file).space("zombies").deadline(DEADLINE);
    (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)).try_for_each(|key| {
        let name = format!("zombie-{key}");
        check_process(&options.clone().name(&name), key).with_context(|| format!("{name} failed"))
    })
}

fn check_process(options: &OpenOptions, key: i64) -> Result<()> {
    let mut first = options.open()?;
    put_and_take(&mut first, key)?;
    let mut second = options.open()?;
    put_and_take(&mut second, key)?;
    // An empty checkpoint has no chunks, so only the control shard can refuse it.
    let result = first.checkpoint_and_wait(Vec::new());
    ensure!(matches!(result, Err(Error::Fenced { .. })), "a fenced checkpoint gave {result:?}");
    std::thread::sleep(FEED_DELAY);

    let mut third = options.open()?;
    let result = second.put(tuple!["zombie", key, 1]);
    ensure!(matches!(result, Err(Error::Fenced { .. })), "a fenced put gave {result:?}");
    ensure!(third.restored_checkpoint().is_none(), "a fenced checkpoint was restored");
    put_and_take(&mut third, key)?;

    let mut current = third;
    for has_checkpoint in [false, true] {
        if has_checkpoint {
            // It is empty, because a finished process keeps the chunks of its last checkpoint.
            current.checkpoint_and_wait(Vec::new())?;
            std::thread::sleep(FEED_DELAY);
        }
        for (description, call) in FIRST_CALLS_ON_A_SHARD {
            let mut successor = options.open()?;
            let result = call(&mut current, -1 - key);
            ensure!(matches!(result, Err(Error::Fenced { .. })), "{description} gave {result:?}");
            ensure!(successor.restored_checkpoint().is_some() == has_checkpoint);
            if !has_checkpoint {
                put_and_take(&mut successor, key)?;
            }
            current = successor;
        }
    }
    Ok(current.finish()?)
}

fn put_and_take(process: &mut Process, key: i64) -> Result<()> {
    let expected = tuple!["zombie", key, 0];
    process.put(expected.clone())?;
    let taken = process.try_take(&template!["zombie", key, FieldType::Int])?;
    ensure!(taken.as_ref() == Some(&expected), "took {taken:?} instead of {expected:?}");
    Ok(())
}

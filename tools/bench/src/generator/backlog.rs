//! The items that stay in the space throughout a run. Each worker puts its share before the warm-up,
//! and takes it back after the measured interval.

use std::ops::Range;

use anyhow::Result;
use fastrand::Rng;

use super::checkpoint::{State, generate_checkpoint};
use crate::data::{self, Selector};
use crate::history::RecordedProcess;
use crate::plan::Group;

/// The items of one call, which share a key.
const BATCH_LENGTH: u32 = 64;
/// No step uses a key or an id that has this bit.
const BACKLOG_BIT: i64 = 1 << 62;

/// Iterates over the key and the ids of each batch of the worker with `index`.
fn iter_batches(group: &Group, index: u32) -> impl Iterator<Item = (i64, Range<i64>)> {
    let (item_count, length) = (i64::from(group.backlog_item_count), i64::from(BATCH_LENGTH));
    let numbers = (i64::from(index)..).step_by(group.worker_count as usize);
    numbers.take_while(move |number| number * length < item_count).map(move |number| {
        let end = item_count.min((number + 1) * length);
        (BACKLOG_BIT + number, BACKLOG_BIT + number * length..BACKLOG_BIT + end)
    })
}

pub(super) async fn put_backlog(
    group: &Group,
    index: u32,
    process: &mut RecordedProcess,
    state: &mut State,
) -> Result<()> {
    let mut rng = Rng::with_seed(data::hash_values(group.seed, [0, index.into(), 1]));
    for (key, ids) in iter_batches(group, index) {
        let items =
            ids.map(|id| state.ledger.create_item(key, id, group.sizes.draw_length(&mut rng)));
        process.put_many(items.collect()).await?;
    }
    Ok(())
}

/// Takes the batches that `state` has not taken, and checks each item.
pub(super) async fn take_backlog(
    group: &Group,
    index: u32,
    process: &mut RecordedProcess,
    state: &mut State,
) -> Result<()> {
    let encode_checkpoint = |state| generate_checkpoint(state, 0, Default::default());
    for (number, (key, ids)) in iter_batches(group, index).enumerate() {
        match state.taken_batch_count {
            Some(count) if number < count => continue,
            Some(_) if process.is_checkpoint_due() => {
                process.checkpoint(encode_checkpoint(*state)?).await?;
            }
            Some(_) => {}
            // The clock has ended the steps, so only a checkpoint can tell a replay where they end.
            None => {
                state.taken_batch_count = Some(0);
                process.checkpoint_and_wait(encode_checkpoint(*state)?).await?;
            }
        }
        let mut remaining_count = ids.count();
        while remaining_count > 0 {
            for item in process.take_many(Selector::Key(key), remaining_count).await? {
                state.ledger.check_taken(Selector::Key(key), &item)?;
                remaining_count -= 1;
            }
        }
        state.taken_batch_count = Some(number + 1);
    }
    Ok(())
}

//! Reads every retained payload slowly, so that corruption is found while peers have good copies.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::{PayloadId, ShardId};
use tuplelog_protocol::timing::POLLING;

use super::LogStore;
use super::replicas::Replica;
use crate::disk::read_slots;
use crate::format::FileKind;
use crate::fs::FileSystem;
use crate::job::JobQueue;
use crate::table::PayloadSlot;

const MAX_BATCH_COUNT: usize = 4096;

pub(super) struct Scrub {
    /// The next payload to read.
    cursor: (ShardId, PayloadId),
    /// The bytes that may be read now. A large payload makes it negative.
    credit_bytes: f64,
    is_reading: bool,
}

impl Scrub {
    /// Starts at a random payload, so that restarts within the period do not leave a part unread.
    pub(super) fn new(replicas: &BTreeMap<ShardId, Replica>, rng: &mut fastrand::Rng) -> Self {
        let cursor = match rng.choice(replicas) {
            Some((shard, replica)) => (*shard, replica.table.choose_id(rng)),
            None => (ShardId::CONTROL, PayloadId(0)),
        };
        Self { cursor, credit_bytes: 0.0, is_reading: false }
    }
}

impl LogStore {
    pub(super) fn advance_scrub(&mut self) {
        let Some(period) = self.options.scrub_period.filter(|_| !self.scrub.is_reading) else {
            return;
        };
        let share = POLLING.background_interval.div_duration_f64(period).min(1.0);
        let allowance_bytes = share * self.get_usage().live_bytes as f64;
        self.scrub.credit_bytes = self.scrub.credit_bytes.min(0.0) + allowance_bytes;
        let (shards, slots): (Vec<ShardId>, Vec<PayloadSlot>) =
            self.select_scrub_batch().into_iter().unzip();
        if slots.is_empty() {
            return;
        }
        self.scrub.is_reading = true;
        let pins = slots.iter().map(|slot| slot.extent.location.file).collect();
        let work = move |file_system: &dyn FileSystem| {
            let errors = read_slots(file_system, &slots).into_iter().map(Result::err);
            let payloads = shards.into_iter().zip(slots).zip(errors);
            payloads.filter_map(|((shard, slot), error)| Some((shard, slot, error?))).collect()
        };
        self.submit_job(JobQueue::Background, pins, work, |store, failures: Vec<_>| {
            store.scrub.is_reading = false;
            for (shard, slot, error) in failures {
                store.report_unreadable_payload(shard, slot, error);
            }
        });
    }

    /// Spends the credit on the durable payloads from the cursor on, wrapping around at most once.
    fn select_scrub_batch(&mut self) -> Vec<(ShardId, PayloadSlot)> {
        let cursor @ (cursor_shard, cursor_id) = self.scrub.cursor;
        let later = self.replicas.range(cursor_shard..).flat_map(|(shard, replica)| {
            let start = if *shard == cursor_shard { cursor_id } else { PayloadId(0) };
            replica.table.iterate_from(start).map(|slot| (*shard, slot))
        });
        let all = self.replicas.iter().flat_map(|(shard, replica)| {
            replica.table.iterate_from(PayloadId(0)).map(|slot| (*shard, slot))
        });
        let earlier = all.take_while(|(shard, slot)| (*shard, slot.id) < cursor);
        let mut batch = Vec::new();
        for (shard, slot) in later.chain(earlier).take(MAX_BATCH_COUNT) {
            if self.scrub.credit_bytes <= 0.0 {
                break;
            }
            self.scrub.credit_bytes -= slot.get_weight() as f64;
            self.scrub.cursor = (shard, slot.id.next());
            let location = slot.extent.location;
            if location.file.kind() == FileKind::Pack || location < self.commit.durable_end {
                batch.push((shard, slot));
            }
        }
        batch
    }
}

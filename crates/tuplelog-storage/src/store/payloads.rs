//! Retaining, releasing and reading payloads.

use bytes::Bytes;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ShardId};

use super::LogStore;
use crate::disk::read_slots;
use crate::error::ReadError;
use crate::format::{Extent, compute_checksum};
use crate::fs::FileSystem;
use crate::job::JobQueue;
use crate::table::{PayloadSlot, PayloadTable};
use crate::types::{Event, PayloadInfo, ReadId};

/// Whether payloads that come from disk enter the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CachePolicy {
    Fill,
    Bypass,
}

/// A read that the cache has answered as far as it can.
pub(super) struct PayloadRead {
    results: Vec<(PayloadId, Result<Bytes, ReadError>)>,
    /// The position in `results` and the slot of each payload to read from disk.
    misses: Vec<(usize, PayloadSlot)>,
}

impl LogStore {
    /// Keeps `bytes`, which are at `offset` in the data of the committed entry `index`, until they
    /// are released. Nothing is written.
    pub fn retain_payload(
        &mut self,
        shard: ShardId,
        payload: PayloadId,
        index: LogIndex,
        offset: usize,
        bytes: &[u8],
    ) {
        let replica = self.get_replica_mut(shard);
        let data = replica.log.get_slot(index).map(|slot| slot.get_data_extent());
        let Some(data) = data.filter(|data| offset + bytes.len() <= data.length as usize) else {
            panic!("entry {index} of {shard} does not have {} bytes at {offset}", bytes.len());
        };
        let extent = Extent::new(data.location.advance(offset), bytes.len());
        replica.table.insert(PayloadSlot {
            id: payload,
            extent,
            checksum: compute_checksum(bytes),
        });
    }

    /// Releases a payload. Reads that have started still succeed.
    pub fn release_payload(&mut self, shard: ShardId, payload: PayloadId) {
        let table = &mut self.get_replica_mut(shard).table;
        let previous_bytes = table.get_payload_bytes();
        table.remove(payload);
        self.reclaim.recent_released_bytes += previous_bytes - table.get_payload_bytes();
    }

    /// Starts to load what releasing `payloads` will touch into the cache of the processor.
    pub fn prefetch_releases(&self, shard: ShardId, payloads: impl Iterator<Item = PayloadId>) {
        self.get_replica(shard).table.prefetch_rows(payloads);
    }

    /// Returns the total length of the retained payloads of `shard`.
    pub fn get_payload_bytes(&self, shard: ShardId) -> u64 {
        self.get_replica(shard).table.get_payload_bytes()
    }

    /// Describes a payload if it is retained.
    pub fn get_payload_info(&self, shard: ShardId, payload: PayloadId) -> Option<PayloadInfo> {
        self.get_replica(shard).table.get(payload).map(|slot| slot.get_info())
    }

    /// Returns a payload if it is retained and cached.
    pub fn get_cached_payload(&self, shard: ShardId, payload: PayloadId) -> Option<Bytes> {
        self.cache.get(self.get_replica(shard).table.get(payload)?.extent)
    }

    /// Reads payloads, cached or not, for one [`Event::PayloadsRead`].
    pub fn read_payloads(&mut self, shard: ShardId, payloads: &[PayloadId]) -> ReadId {
        let read = self.plan_payload_read(&self.get_replica(shard).table, payloads);
        self.start_payload_read(shard, read, CachePolicy::Fill)
    }

    pub(super) fn plan_payload_read(&self, table: &PayloadTable, ids: &[PayloadId]) -> PayloadRead {
        let mut read = PayloadRead { results: Vec::with_capacity(ids.len()), misses: Vec::new() };
        for (position, id) in ids.iter().enumerate() {
            let slot = table.get(*id);
            let cached = slot.and_then(|slot| self.cache.get(slot.extent));
            read.misses.extend(slot.filter(|_| cached.is_none()).map(|slot| (position, slot)));
            read.results.push((*id, cached.ok_or(ReadError::NotFound)));
        }
        read.misses.sort_by_key(|(_, slot)| slot.extent.location);
        read
    }

    pub(super) fn start_payload_read(
        &mut self,
        shard: ShardId,
        PayloadRead { results: mut payloads, misses }: PayloadRead,
        policy: CachePolicy,
    ) -> ReadId {
        let read = ReadId(self.allocate_id());
        let slots: Vec<PayloadSlot> = misses.iter().map(|(_, slot)| *slot).collect();
        let pins = slots.iter().map(|slot| slot.extent.location.file).collect();
        let work = move |file_system: &dyn FileSystem| {
            let results = read_slots(file_system, &slots).into_iter();
            results.map(|result| result.map(|bytes| detach_if_cached(bytes, policy))).collect()
        };
        self.submit_job(JobQueue::Read, pins, work, move |store, results: Vec<_>| {
            for ((position, slot), result) in misses.into_iter().zip(results) {
                match &result {
                    Ok(bytes) if policy == CachePolicy::Fill => {
                        store.cache.insert_payload(
                            slot.extent,
                            bytes,
                            store.options.cache_bytes / 4,
                        );
                    }
                    Ok(_) => {}
                    Err(error) => store.report_unreadable_payload(shard, slot, *error),
                }
                payloads[position].1 = result;
            }
            store.events.push_back(Event::PayloadsRead { read, shard, payloads });
        });
        read
    }

    /// Reports `slot`, unless the payload was released or moved since it was read.
    pub(super) fn report_unreadable_payload(
        &mut self,
        shard: ShardId,
        slot: PayloadSlot,
        error: ReadError,
    ) {
        if self.replicas.get(&shard).and_then(|replica| replica.table.get(slot.id)) == Some(slot) {
            let file = slot.extent.location.file;
            tracing::warn!(%shard, payload = %slot.id, %file, %error, "a payload is unreadable");
            self.events.push_back(Event::PayloadCorrupt { shard, payload: slot.id });
        }
    }
}

/// Copies a small payload out of its read buffer, which the cache would keep without counting it.
fn detach_if_cached(bytes: Bytes, policy: CachePolicy) -> Bytes {
    let is_small = bytes.len() < 256 << 10;
    if policy == CachePolicy::Fill && is_small { Bytes::copy_from_slice(&bytes) } else { bytes }
}

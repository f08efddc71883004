//! The sending side of a catch-up: reads of the payload table of a replica, or of a pinned copy.

use std::ops::RangeInclusive;

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ShardId};

use super::LogStore;
use super::payloads::CachePolicy;
use crate::table::PayloadTable;
use crate::types::{PayloadInfo, ReadId, TransferId};

pub(super) struct Transfer {
    pub shard: ShardId,
    index: LogIndex,
    pub table: PayloadTable,
}

impl LogStore {
    /// Pins the current payloads, which must be those of `index`. Also keeps the entries after
    /// `index`, so that the peer can continue from there, unless the disk is full.
    pub fn begin_transfer(&mut self, shard: ShardId, index: LogIndex) -> TransferId {
        let transfer = TransferId(self.allocate_id());
        let table = self.get_replica(shard).table.clone();
        self.transfers.insert(transfer, Transfer { shard, index, table });
        transfer
    }

    /// Lists up to `max_count` payloads with an id of at least `start`, in id order: those that
    /// `pin` keeps, or else those that the replica has now.
    pub fn list_transfer_payloads(
        &self,
        shard: ShardId,
        pin: Option<TransferId>,
        start: PayloadId,
        max_count: usize,
    ) -> Vec<PayloadInfo> {
        let slots = self.get_transfer_table(shard, pin).iterate_from(start);
        slots.take(max_count).map(|slot| slot.get_info()).collect()
    }

    /// Reads some of those payloads for one [`Event::PayloadsRead`](crate::Event::PayloadsRead),
    /// without filling the cache. A pinned payload that was repaired is read from its new location.
    pub fn read_transfer_payloads(
        &mut self,
        shard: ShardId,
        pin: Option<TransferId>,
        payloads: &[PayloadId],
    ) -> ReadId {
        let read = self.plan_payload_read(self.get_transfer_table(shard, pin), payloads);
        self.start_payload_read(shard, read, CachePolicy::Bypass)
    }

    fn get_transfer_table(&self, shard: ShardId, pin: Option<TransferId>) -> &PayloadTable {
        pin.map_or_else(|| &self.get_replica(shard).table, |pin| &self.transfers[&pin].table)
    }

    /// Unpins the payloads of a transfer, which still keeps its entries.
    pub fn unpin_transfer_payloads(&mut self, transfer: TransferId) {
        self.transfers.get_mut(&transfer).expect("the transfer has not ended").table =
            PayloadTable::default();
        self.reclaim.is_due = true;
    }

    /// Returns the number of replicas in the log.
    pub fn count_replicas(&self) -> usize {
        self.replicas.len()
    }

    /// Returns the length of the data of the entries in `range` that the log of `shard` still has,
    /// or `max_bytes` if that is less.
    pub fn sum_entry_bytes(
        &self,
        shard: ShardId,
        range: RangeInclusive<u64>,
        max_bytes: u64,
    ) -> u64 {
        let log = &self.get_replica(shard).log;
        let mut total_bytes = 0;
        for slot in range.rev().map_while(|index| log.get_slot(LogIndex(index))) {
            total_bytes += u64::from(slot.get_data_extent().length);
            if total_bytes >= max_bytes {
                return max_bytes;
            }
        }
        total_bytes
    }

    /// Unpins a transfer. Every transfer must be ended, also after its replica is removed.
    pub fn end_transfer(&mut self, transfer: TransferId) {
        self.transfers.remove(&transfer);
        self.reclaim.is_due = true;
    }

    /// Keeps the entries of `shard` after `index` for its followers, unless the disk is full.
    pub fn set_follower_index(&mut self, shard: ShardId, index: Option<LogIndex>) {
        if let Some(replica) = self.replicas.get_mut(&shard) {
            replica.follower_index = index;
        }
    }

    /// Returns the index after which the transfers and the followers of `shard` keep the log.
    pub(super) fn get_lowest_pinned_index(&self, shard: ShardId) -> Option<LogIndex> {
        let transfers = self.transfers.values().filter(|transfer| transfer.shard == shard);
        (transfers.map(|transfer| transfer.index).chain(self.get_replica(shard).follower_index))
            .min()
            .filter(|_| self.get_pressure() < Pressure::Full)
    }
}

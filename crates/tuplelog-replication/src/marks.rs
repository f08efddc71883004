//! The marks that a replica has seen from its peers, with which it can prove their disks old.

use std::collections::BTreeMap;

use bytes::Bytes;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec::{self, DecodeError};
use tuplelog_protocol::ids::{ReplicaId, StoreId};
use tuplelog_storage::LogMark;

/// The highest mark of the newest replica on each store.
#[derive(Default)]
pub(crate) struct PeerMarks {
    marks: BTreeMap<StoreId, LogMark>,
    /// The replica that sent each mark. Records of the first release lack it.
    senders: BTreeMap<StoreId, ReplicaId>,
}

impl PeerMarks {
    /// Decodes a lazy record: nothing, the marks alone, or the marks and then their senders.
    pub fn decode(record: &Bytes) -> Result<Self, DecodeError> {
        if record.is_empty() {
            return Ok(Self::default());
        }
        let (marks, senders) = codec::decode(record)
            .or_else(|_| codec::decode(record).map(|marks| (marks, BTreeMap::new())))?;
        Ok(Self { marks, senders })
    }

    pub fn encode(&self) -> Bytes {
        codec::encode(&(&self.marks, &self.senders))
    }

    pub fn record_mark(&mut self, sender: Member, mark: LogMark) {
        let newest_sender = self.senders.entry(sender.store).or_insert(sender.replica);
        let highest_mark = self.marks.entry(sender.store).or_default();
        if sender.replica > *newest_sender {
            (*newest_sender, *highest_mark) = (sender.replica, mark);
        } else if sender.replica == *newest_sender {
            *highest_mark = mark.max(*highest_mark);
        }
    }

    /// Returns a mark that the log of `requester` must contain. What an earlier replica on the same store
    /// has lost says nothing about `requester`.
    pub fn get_highest_mark(&self, requester: Member) -> Option<LogMark> {
        let is_relevant =
            self.senders.get(&requester.store).is_none_or(|own| *own >= requester.replica);
        self.marks.get(&requester.store).copied().filter(|_| is_relevant)
    }

    pub fn retain_stores(&mut self, is_retained: impl Fn(StoreId) -> bool) {
        self.marks.retain(|store, _| is_retained(*store));
        self.senders.retain(|store, _| is_retained(*store));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STORE: StoreId = StoreId(7);

    fn build_member(id: u64) -> Member {
        Member { replica: ReplicaId(id), store: STORE }
    }

    fn build_mark(boot_epoch: u64) -> LogMark {
        LogMark { boot_epoch, boot_id: 1, sync_count: 1 }
    }

    #[test]
    fn record_without_senders_is_evidence_for_any_replica() {
        let record = codec::encode(&BTreeMap::from([(STORE, build_mark(5))]));
        let marks = PeerMarks::decode(&record).unwrap();
        assert_eq!(marks.get_highest_mark(build_member(9)), Some(build_mark(5)));
    }

    #[test]
    fn newer_replica_on_old_disk_is_judged_by_its_own_marks() {
        let mut marks = PeerMarks::default();
        marks.record_mark(build_member(1), build_mark(5));
        assert_eq!(marks.get_highest_mark(build_member(2)), None);
        marks.record_mark(build_member(2), build_mark(3));
        marks.record_mark(build_member(1), build_mark(6));
        let marks = PeerMarks::decode(&marks.encode()).unwrap();
        assert_eq!(marks.get_highest_mark(build_member(2)), Some(build_mark(3)));
    }
}

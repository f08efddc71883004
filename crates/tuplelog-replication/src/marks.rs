//! The marks that a replica has seen from its peers, with which it can prove their disks old.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec::{self, DecodeError};
use tuplelog_protocol::ids::{ReplicaId, StoreId};
use tuplelog_storage::LogMark;

use crate::token::Token;

/// Precedes the version of a record. A record without a version starts with a length in LEB128, and
/// this is no shortest encoding of one.
const VERSION_PREFIX: [u8; 2] = [0x80, 0x00];
const RECORD_VERSION: u8 = 3;

/// The record that a replica ignores one of three voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Exclusion {
    pub peer: Member,
    /// The third voter.
    pub partner: Member,
    pub token: Token,
    /// Whether a readmission has started. The peer is still ignored, but the record proves nothing.
    pub is_revoked: bool,
}

/// The lazy record of a replica: the highest mark of the newest replica on each store, and its exclusion.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PeerMarks {
    marks: BTreeMap<StoreId, LogMark>,
    /// The replica that sent each mark. Records of the first release lack it.
    senders: BTreeMap<StoreId, ReplicaId>,
    /// The manifest of a backup omits it.
    #[serde(skip)]
    pub exclusion: Option<Exclusion>,
}

impl PeerMarks {
    /// Decodes a lazy record, which is empty until it is first written.
    pub fn decode(record: &Bytes) -> Result<Self, DecodeError> {
        match record.strip_prefix(&VERSION_PREFIX) {
            Some([RECORD_VERSION, contents @ ..]) => {
                let (marks, senders, exclusion) = codec::decode(&record.slice_ref(contents))?;
                Ok(Self { marks, senders, exclusion })
            }
            Some([2, contents @ ..]) => {
                let (marks, senders) = codec::decode(&record.slice_ref(contents))?;
                Ok(Self { marks, senders, exclusion: None })
            }
            Some([version, ..]) => Err(DecodeError::new::<Self>(format_args!(
                "the record has version {version}; this build reads version {RECORD_VERSION}"
            ))),
            _ if record.is_empty() => Ok(Self::default()),
            _ => Self::decode_unversioned(record),
        }
    }

    /// Release 0.1 wrote the marks, and after them their senders or nothing.
    fn decode_unversioned(record: &Bytes) -> Result<Self, DecodeError> {
        let (marks, remainder) = codec::decode_prefix(record)?;
        let senders =
            if remainder.is_empty() { BTreeMap::new() } else { codec::decode(&remainder)? };
        Ok(Self { marks, senders, exclusion: None })
    }

    pub fn encode(&self) -> Bytes {
        codec::encode(&(VERSION_PREFIX, RECORD_VERSION, &self.marks, &self.senders, self.exclusion))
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

    /// Returns whether another boot of `sender` is known that does not precede the one of `mark`.
    /// Then `sender` has a successor, or a copy of its directory has started before it.
    pub fn is_superseded(&self, sender: Member, mark: LogMark) -> bool {
        self.get_highest_mark(sender).is_some_and(|highest| {
            highest.boot_id != mark.boot_id && highest.boot_epoch >= mark.boot_epoch
        })
    }

    /// Lists each mark whose sender is known.
    pub fn list_marks(&self) -> Vec<(Member, LogMark)> {
        let add_sender = |(&store, &mark): (&StoreId, &LogMark)| {
            Some((Member { replica: *self.senders.get(&store)?, store }, mark))
        };
        self.marks.iter().filter_map(add_sender).collect()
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
    fn earlier_records_are_migrated_and_unknown_version_is_refused() {
        let unversioned = [1, 7, 5, 1, 1, 1, 7, 3];
        let marks = PeerMarks::decode(&unversioned.to_vec().into()).unwrap();
        assert_eq!(
            [3, 4].map(|id| marks.get_highest_mark(build_member(id))),
            [Some(build_mark(5)), None]
        );
        assert_eq!(marks.encode(), [&[0x80, 0, 3], &unversioned[..], &[0]].concat());
        let version_2 = [&[0x80, 0, 2], &unversioned[..]].concat();
        assert_eq!(PeerMarks::decode(&version_2.into()).unwrap().encode(), marks.encode());
        let error = PeerMarks::decode(&Bytes::from_static(&[0x80, 0, 4, 0, 0])).err().unwrap();
        assert!(error.to_string().contains("version 4"), "{error}");
    }

    #[test]
    fn newer_replica_on_old_disk_is_compared_with_its_own_marks() {
        let mut marks = PeerMarks::default();
        marks.record_mark(build_member(1), build_mark(5));
        assert_eq!(marks.get_highest_mark(build_member(2)), None);
        marks.record_mark(build_member(2), build_mark(3));
        marks.record_mark(build_member(1), build_mark(6));
        let marks = PeerMarks::decode(&marks.encode()).unwrap();
        assert_eq!(marks.get_highest_mark(build_member(2)), Some(build_mark(3)));
    }
}

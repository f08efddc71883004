//! The fetches that wait for the disk. Concurrent fetches of one payload share one read.

use std::collections::BTreeMap;

use bytes::Bytes;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{PayloadId, ShardId};
use tuplelog_protocol::message::BusyCause;
use tuplelog_service::Origin;

/// Bounds the memory of the payloads. Each fetch holds at most a chunk, or `MAX_INLINE_BYTES`.
const MAX_FETCH_COUNT: usize = 128;
/// The limit with the fetches that only wait for the read of another, and hold no payload.
const MAX_SHARING_FETCH_COUNT: usize = 1 << 15;

/// A fetch, with the payloads that are in memory so far.
pub(super) struct Fetch {
    pub origin: Origin,
    pub payloads: Vec<Option<Payload>>,
}

struct PendingFetch {
    fetch: Fetch,
    unread_count: usize,
    is_sharing: bool,
}

#[derive(Default)]
pub(super) struct PendingFetches {
    fetches: BTreeMap<u64, PendingFetch>,
    last_number: u64,
    sharing_count: usize,
    /// For each read, the numbers of its fetches, and the index of the payload in each.
    reads: BTreeMap<(ShardId, PayloadId), Vec<(u64, usize)>>,
}

impl PendingFetches {
    /// Adds `fetch`, which lacks the `unread` payloads at their indexes. Returns the reads to start.
    pub fn add_fetch(
        &mut self,
        shard: ShardId,
        fetch: Fetch,
        unread: Vec<(usize, PayloadId)>,
    ) -> Result<Vec<PayloadId>, BusyCause> {
        let is_sharing =
            fetch.payloads.len() == 1 && self.reads.contains_key(&(shard, unread[0].1));
        let is_full = match is_sharing {
            true => self.fetches.len() >= MAX_SHARING_FETCH_COUNT,
            false => self.fetches.len() - self.sharing_count >= MAX_FETCH_COUNT,
        };
        if is_full {
            return Err(BusyCause::Overloaded);
        }
        self.last_number += 1;
        self.sharing_count += usize::from(is_sharing);
        let pending = PendingFetch { fetch, unread_count: unread.len(), is_sharing };
        self.fetches.insert(self.last_number, pending);
        let join_read = |(index, id)| {
            let readers = self.reads.entry((shard, id)).or_default();
            readers.push((self.last_number, index));
            (readers.len() == 1).then_some(id)
        };
        Ok(unread.into_iter().filter_map(join_read).collect())
    }

    /// Takes the result of the read of payload `id`, and returns the fetches that it completes.
    pub fn complete_read(
        &mut self,
        shard: ShardId,
        id: PayloadId,
        payload: Option<Bytes>,
    ) -> Vec<Fetch> {
        let readers = self.reads.remove(&(shard, id)).expect("each read has a fetch");
        let fill_payload = |(number, index): (u64, usize)| {
            let pending = self.fetches.get_mut(&number).expect("a fetch outlives its reads");
            pending.fetch.payloads[index] = payload.clone().map(Payload);
            pending.unread_count -= 1;
            let pending = (pending.unread_count == 0).then(|| self.fetches.remove(&number))??;
            self.sharing_count -= usize::from(pending.is_sharing);
            Some(pending.fetch)
        };
        readers.into_iter().filter_map(fill_payload).collect()
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::message::RequestId;
    use tuplelog_service::ConnectionId;

    use super::*;

    const SHARD: ShardId = ShardId::chunk(0);

    fn add_fetch(fetches: &mut PendingFetches, ids: &[u64]) -> Result<usize, BusyCause> {
        let origin = Origin { connection: ConnectionId(0), request: RequestId(0) };
        let unread = ids.iter().copied().map(PayloadId).enumerate().collect();
        let reads =
            fetches.add_fetch(SHARD, Fetch { origin, payloads: vec![None; ids.len()] }, unread);
        reads.map(|reads| reads.len())
    }

    #[test]
    fn concurrent_fetches_of_one_payload_share_one_read_and_leave_the_limit_to_others() {
        let mut fetches = PendingFetches::default();
        let read_count: usize = (0..384).map(|_| add_fetch(&mut fetches, &[0]).unwrap()).sum();
        assert_eq!(read_count, 1);
        let other_count = (1..500).filter(|&id| add_fetch(&mut fetches, &[id]).is_ok()).count();
        assert_eq!(other_count, MAX_FETCH_COUNT - 1);
        let completed = fetches.complete_read(SHARD, PayloadId(0), Some("a".into()));
        assert_eq!(completed.len(), 384);
        assert!(completed.iter().all(|fetch| fetch.payloads == [Some(Payload("a".into()))]));
        assert_eq!(add_fetch(&mut fetches, &[0]), Ok(1));
    }

    #[test]
    fn fetch_of_several_payloads_completes_with_its_last_read() {
        let mut fetches = PendingFetches::default();
        assert_eq!([&[1][..], &[2, 1, 2]].map(|ids| add_fetch(&mut fetches, ids)), [Ok(1), Ok(1)]);
        assert_eq!(fetches.complete_read(SHARD, PayloadId(1), None).len(), 1);
        let completed = fetches.complete_read(SHARD, PayloadId(2), Some("b".into()));
        assert_eq!(
            completed[0].payloads,
            [Some("b"), None, Some("b")].map(|text| text.map(|text| Payload(text.into())))
        );
    }
}

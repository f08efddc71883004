//! The tables of which every server has a copy: the cluster map, the routes and the addresses.
//!
//! They grow with the cluster, so the control leader sends only the rows that a server lacks. The version
//! of a table is the digest of its rows. So an update applies only to the rows from which it was
//! computed, whichever leader, history or connection the copy came from.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::cluster::{ClusterHistory, ClusterMap, ShardPlacement, ShardRoute};
use crate::codec;
use crate::ids::{Digest, JobId, MapVersion, ShardId, StoreId};

/// A [`SourceTable`] remembers this many changes for each row. An older copy gets all rows.
const CHANGES_PER_ROW: usize = 4;

/// The sum of the hashes of the rows of a table. The default is that of an empty table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDigest(u128);

/// The rows in which two versions of a table differ.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableUpdate<K, V> {
    /// The version to which it applies. If that is the empty table, it replaces any copy.
    base: TableDigest,
    digest: TableDigest,
    /// `None` removes a row.
    rows: Vec<(K, Option<V>)>,
}

/// A copy of a [`SourceTable`].
#[derive(Clone, Debug)]
pub struct TableCopy<K, V> {
    digest: TableDigest,
    rows: BTreeMap<K, V>,
}

impl<K, V> Default for TableCopy<K, V> {
    fn default() -> Self {
        Self { digest: TableDigest::default(), rows: BTreeMap::new() }
    }
}

impl<K: Ord, V> TableCopy<K, V> {
    /// Returns its version.
    pub fn get_digest(&self) -> TableDigest {
        self.digest
    }

    /// Returns its rows.
    pub fn get_rows(&self) -> &BTreeMap<K, V> {
        &self.rows
    }

    fn is_base_of(&self, update: &TableUpdate<K, V>) -> bool {
        update.base == self.digest || update.base == TableDigest::default()
    }

    /// Applies `update`, or returns `false` if it was computed for other rows.
    pub fn apply_update(&mut self, update: TableUpdate<K, V>) -> bool {
        if !self.is_base_of(&update) {
            return false;
        }
        if update.base == TableDigest::default() {
            self.rows.clear();
        }
        for (key, row) in update.rows {
            self.replace_row(key, row);
        }
        self.digest = update.digest;
        true
    }

    fn replace_row(&mut self, key: K, row: Option<V>) -> Option<V> {
        match row {
            Some(row) => self.rows.insert(key, row),
            None => self.rows.remove(&key),
        }
    }
}

/// A table of the control leader, with its recent changes.
#[derive(Debug)]
pub struct SourceTable<K, V> {
    current: TableCopy<K, V>,
    /// The key of each change and the digest before it, oldest first.
    changes: VecDeque<(K, TableDigest)>,
}

impl<K, V> Default for SourceTable<K, V> {
    fn default() -> Self {
        Self { current: TableCopy::default(), changes: VecDeque::new() }
    }
}

impl<K: Copy + Ord + Serialize, V: Clone + PartialEq + Serialize> SourceTable<K, V> {
    /// Returns its rows.
    pub fn get_rows(&self) -> &BTreeMap<K, V> {
        &self.current.rows
    }

    /// Sets the row of `key`, or removes it.
    pub fn set_row(&mut self, key: K, row: Option<&V>) {
        if self.current.rows.get(&key) == row {
            return;
        }
        let hash_row = |row: Option<&V>| {
            row.map_or(0, |row| u128::from_le_bytes(Digest::compute(&codec::encode(&(key, row))).0))
        };
        let (old_digest, old_row) =
            (self.current.digest, self.current.replace_row(key, row.cloned()));
        self.current.digest.0 =
            old_digest.0.wrapping_sub(hash_row(old_row.as_ref())).wrapping_add(hash_row(row));
        self.changes.push_back((key, old_digest));
        let max_length = CHANGES_PER_ROW * self.current.rows.len();
        self.changes.drain(..self.changes.len().saturating_sub(max_length));
    }

    /// Replaces all rows by `rows`, whose keys must ascend.
    pub fn set_rows<'a>(&mut self, rows: impl IntoIterator<Item = (K, &'a V)>)
    where
        V: 'a,
    {
        let (mut old_rows, mut changes) = (self.current.rows.iter().peekable(), Vec::new());
        for (key, row) in rows {
            while let Some((&removed, _)) = old_rows.next_if(|(old_key, _)| **old_key < key) {
                changes.push((removed, None));
            }
            if old_rows.next_if(|(old_key, _)| **old_key == key).is_none_or(|old| old.1 != row) {
                changes.push((key, Some(row)));
            }
        }
        changes.extend(old_rows.map(|(&removed, _)| (removed, None)));
        changes.into_iter().for_each(|(key, row)| self.set_row(key, row));
    }

    /// Returns the update for a copy with the digest `known`.
    pub fn build_update(&self, known: TableDigest) -> TableUpdate<K, V> {
        let TableCopy { digest, ref rows } = self.current;
        let first_change_index = match known == digest {
            true => Some(self.changes.len()),
            false => self.changes.iter().rposition(|(_, before)| *before == known),
        };
        let Some(index) = first_change_index else {
            let rows = rows.iter().map(|(&key, row)| (key, Some(row.clone()))).collect();
            return TableUpdate { base: TableDigest::default(), digest, rows };
        };
        let keys = BTreeSet::from_iter(self.changes.range(index..).map(|(key, _)| *key));
        let rows = keys.into_iter().map(|key| (key, rows.get(&key).cloned())).collect();
        TableUpdate { base: known, digest, rows }
    }
}

/// What the control leader knows of a registered server, without having logged it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerContact {
    /// That of its last heartbeat.
    pub address: Option<SocketAddr>,
    /// Whether its heartbeats have stopped.
    pub is_silent: bool,
}

/// The versions of the tables that a server has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryDigests {
    /// See [`MapCopy::get_digests`].
    pub map: [TableDigest; 2],
    /// That of [`DirectoryUpdate::routes`].
    pub routes: TableDigest,
    /// That of [`DirectoryUpdate::contacts`].
    pub contacts: TableDigest,
}

/// What a server with some [`DirectoryDigests`] lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryUpdate {
    /// Present if the leader has a newer map than the server.
    pub map: Option<MapUpdate>,
    /// The route of each shard whose leader has reported to this control leader.
    pub routes: TableUpdate<ShardId, ShardRoute>,
    /// The registered servers.
    pub contacts: TableUpdate<StoreId, ServerContact>,
}

/// A [`ClusterMap`], with only the changes of its large fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapUpdate {
    version: MapVersion,
    placements: TableUpdate<ShardId, ShardPlacement>,
    racks: TableUpdate<StoreId, String>,
    lost_stores: Vec<StoreId>,
    suspending_jobs: BTreeMap<JobId, u64>,
    history: ClusterHistory,
}

/// The cluster map of the control leader, with its recent changes.
#[derive(Debug, Default)]
pub struct SourceMap {
    placements: SourceTable<ShardId, ShardPlacement>,
    racks: SourceTable<StoreId, String>,
    /// Its `placements` and `racks` are empty.
    header: ClusterMap,
}

impl SourceMap {
    /// Returns the version of the map.
    pub fn get_version(&self) -> MapVersion {
        self.header.version
    }

    /// Replaces the map.
    pub fn set_map(&mut self, map: ClusterMap) {
        self.placements.set_rows(map.placements.iter().map(|own| (own.shard, own)));
        self.racks.set_rows(map.racks.iter().map(|(&store, rack)| (store, rack)));
        self.header = ClusterMap { placements: Vec::new(), racks: BTreeMap::new(), ..map };
    }

    /// Returns the update for a [`MapCopy`] with these digests.
    pub fn build_update(&self, [placements, racks]: [TableDigest; 2]) -> MapUpdate {
        let ClusterMap { version, placements: _, racks: _, lost_stores, suspending_jobs, history } =
            self.header.clone();
        let (placements, racks) =
            (self.placements.build_update(placements), self.racks.build_update(racks));
        MapUpdate { version, placements, racks, lost_stores, suspending_jobs, history }
    }
}

/// The rows to which a server applies the next [`MapUpdate`].
#[derive(Debug, Default)]
pub struct MapCopy {
    version: MapVersion,
    placements: TableCopy<ShardId, ShardPlacement>,
    racks: TableCopy<StoreId, String>,
}

impl MapCopy {
    /// Returns the digests of the placements and of the racks.
    pub fn get_digests(&self) -> [TableDigest; 2] {
        [self.placements.digest, self.racks.digest]
    }

    /// Returns the map of the sender of `update`. Has no effect, and returns `None`, if that is not
    /// newer or `update` was computed for other rows.
    pub fn apply_update(&mut self, update: MapUpdate) -> Option<ClusterMap> {
        let MapUpdate { version, placements, racks, lost_stores, suspending_jobs, history } =
            update;
        let is_applicable = version > self.version
            && self.placements.is_base_of(&placements)
            && self.racks.is_base_of(&racks);
        is_applicable.then(|| {
            self.version = version;
            assert!(self.placements.apply_update(placements) && self.racks.apply_update(racks));
            let (placements, racks) =
                (self.placements.rows.values().cloned().collect(), self.racks.rows.clone());
            ClusterMap { version, placements, racks, lost_stores, suspending_jobs, history }
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn build_source(rows: &BTreeMap<u8, u8>) -> SourceTable<u8, u8> {
        let mut source = SourceTable::default();
        source.set_rows(rows.iter().map(|(&key, row)| (key, row)));
        source
    }

    fn build_map(version: u64, racks: &[(u64, &str)]) -> ClusterMap {
        let racks = racks.iter().map(|&(id, rack)| (StoreId(id), rack.to_owned())).collect();
        ClusterMap { version: MapVersion(version), racks, ..ClusterMap::default() }
    }

    proptest! {
        /// Two leaders change their tables, and their updates arrive late, repeatedly and in any order.
        #[test]
        fn copy_that_accepts_an_update_has_the_rows_of_its_sender(
            steps in prop::collection::vec(
                (0..2usize, prop::collection::btree_map(0..5u8, 0..2u8, 0..6), any::<prop::sample::Index>()),
                1..60,
            ),
        ) {
            let mut sources = [SourceTable::default(), SourceTable::default()];
            let (mut copy, mut updates) = (TableCopy::default(), Vec::new());
            for (source_index, rows, update_index) in steps {
                let source = &mut sources[source_index];
                source.set_rows(rows.iter().map(|(&key, row)| (key, row)));
                prop_assert_eq!(source.get_rows(), &rows);
                let update = source.build_update(copy.get_digest());
                prop_assert!(copy.is_base_of(&update));
                updates.push((update, rows));
                let ((update, sent_rows), old_rows) = (update_index.get(&updates), copy.rows.clone());
                let expected = if copy.apply_update(update.clone()) { sent_rows } else { &old_rows };
                prop_assert_eq!(copy.get_rows(), expected);
            }
        }
    }

    #[test]
    fn next_leader_sends_only_the_rows_that_it_has_changed() {
        let rows = BTreeMap::from_iter((0..100).map(|key| (key, 0)));
        let mut copy = TableCopy::default();
        copy.apply_update(build_source(&rows).build_update(TableDigest::default()));
        let mut successor = build_source(&rows);
        assert_eq!(successor.build_update(copy.get_digest()).rows, []);
        successor.set_row(7, Some(&1));
        successor.set_row(7, Some(&2));
        successor.set_row(9, None);
        assert_eq!(successor.build_update(copy.get_digest()).rows, [(7, Some(2)), (9, None)]);
    }

    #[test]
    fn copy_with_the_same_version_from_another_history_gets_the_whole_map() {
        let (mut copy, mut source) = (MapCopy::default(), SourceMap::default());
        source.set_map(build_map(5, &[(1, "a"), (2, "b")]));
        copy.apply_update(source.build_update(copy.get_digests())).unwrap();
        let mut restored = SourceMap::default();
        restored.set_map(build_map(5, &[(1, "c")]));
        assert_eq!(copy.apply_update(restored.build_update(copy.get_digests())), None);
        let expected = build_map(6, &[(1, "c"), (3, "d")]);
        restored.set_map(expected.clone());
        assert_eq!(copy.apply_update(restored.build_update(copy.get_digests())), Some(expected));
    }
}

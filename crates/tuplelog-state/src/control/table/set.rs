//! [`Set`].

use std::fmt;
use std::ops::RangeBounds;

use serde::de::DeserializeOwned;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tuplelog_collections::{MapRange, PersistentMap};

use super::{
    ApplyResult, ChangeReader, ChangeWriter, Diff, INSERT_TAG, REMOVE_TAG, build_tag_error,
    check_precondition,
};

/// Ordered keys. The methods are those of `BTreeSet`, but a clone shares the keys until they change.
#[derive(Clone)]
pub struct Set<K>(PersistentMap<K, ()>);

impl<K> Default for Set<K> {
    fn default() -> Self {
        Self(PersistentMap::default())
    }
}

#[allow(missing_docs, reason = "`BTreeSet` describes these methods")]
impl<K: Ord + Clone> Set<K> {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, key: &K) -> bool {
        self.0.get(key).is_some()
    }

    pub fn first(&self) -> Option<&K> {
        self.iter().next()
    }

    pub fn range(&self, range: impl RangeBounds<K>) -> SetRange<'_, K> {
        self.0.range(range).map(|(key, ())| key)
    }

    pub fn iter(&self) -> SetRange<'_, K> {
        self.range(..)
    }

    pub fn insert(&mut self, key: K) -> bool {
        self.0.insert(key, ()).is_none()
    }

    pub fn remove(&mut self, key: &K) -> bool {
        self.0.remove(key).is_some()
    }

    pub fn retain(&mut self, mut should_keep: impl FnMut(&K) -> bool) {
        for key in self.clone().iter().filter(|key| !should_keep(key)) {
            self.remove(key);
        }
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }
}

type SetRange<'a, K> = std::iter::Map<MapRange<'a, K, ()>, fn(&'a (K, ())) -> &'a K>;

impl<'a, K: Ord + Clone> IntoIterator for &'a Set<K> {
    type Item = &'a K;
    type IntoIter = SetRange<'a, K>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<K: Ord + Clone> Extend<K> for Set<K> {
    fn extend<I: IntoIterator<Item = K>>(&mut self, keys: I) {
        keys.into_iter().for_each(|key| _ = self.insert(key));
    }
}

impl<K: Ord + Clone> FromIterator<K> for Set<K> {
    fn from_iter<I: IntoIterator<Item = K>>(keys: I) -> Self {
        let mut set = Self::default();
        set.extend(keys);
        set
    }
}

impl<K: Ord + Clone + fmt::Debug> fmt::Debug for Set<K> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self).finish()
    }
}

impl<K: Ord + Clone + Serialize> Serialize for Set<K> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|key| sequence.serialize_element(key))?;
        sequence.end()
    }
}

impl<'de, K: Ord + Clone + Deserialize<'de>> Deserialize<'de> for Set<K> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<K>::deserialize(deserializer).map(Self::from_iter)
    }
}

impl<K: Ord + Clone + Serialize + DeserializeOwned> Diff for Set<K> {
    fn write_changes(&self, old: &Self, output: &mut Vec<u8>) -> bool {
        let mut writer = ChangeWriter::new(output);
        self.0.visit_differences(&old.0, |key, old, new| match (old, new) {
            (Some(()), Some(())) => {}
            (None, _) => writer.write_item(&(INSERT_TAG, key)),
            (_, None) => writer.write_item(&(REMOVE_TAG, key)),
        });
        writer.finish()
    }

    fn apply_changes(&mut self, input: &mut ChangeReader) -> ApplyResult {
        while let Some(tag) = input.read_tag()? {
            let key = input.read_value()?;
            let was_present = match tag {
                INSERT_TAG => !self.insert(key),
                REMOVE_TAG => self.remove(&key),
                _ => return Err(build_tag_error::<Self>(tag)),
            };
            check_precondition::<Self>(tag, was_present)?;
        }
        Ok(())
    }
}

//! [`Table`].

use std::borrow::Borrow;
use std::fmt;
use std::ops::{Index, RangeBounds};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tuplelog_collections::PersistentMap;

use super::{
    ApplyResult, ChangeReader, ChangeWriter, Diff, INSERT_TAG, REMOVE_TAG, UPDATE_TAG,
    build_tag_error, check_precondition,
};

/// Rows by key. The methods are those of `BTreeMap`, but a clone shares the rows until they change.
#[derive(Clone)]
pub struct Table<K, V>(PersistentMap<K, Arc<V>>);

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self(PersistentMap::default())
    }
}

#[allow(missing_docs, reason = "`BTreeMap` describes these methods")]
impl<K: Ord, V> Table<K, V> {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.0.get(key).map(Arc::as_ref)
    }

    pub fn contains_key<Q: Ord + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.0.get(key).is_some()
    }

    pub fn range<R: RangeBounds<K>>(
        &self,
        range: R,
    ) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone + use<'_, K, V, R> {
        self.0.range(range).map(|(key, row)| (key, &**row))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone {
        self.range(..)
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.iter().map(|(_, row)| row)
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }
}

#[allow(missing_docs, reason = "`BTreeMap` describes these methods")]
impl<K: Ord + Clone, V: Clone> Table<K, V> {
    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.0.get_mut(key).map(Arc::make_mut)
    }

    /// Replaces `entry(key).or_default()`.
    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        if !self.contains_key(&key) {
            self.insert(key.clone(), V::default());
        }
        self.get_mut(&key).expect("the key was inserted")
    }

    pub fn insert(&mut self, key: K, row: V) -> Option<V> {
        self.0.insert(key, Arc::new(row)).map(Arc::unwrap_or_clone)
    }

    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.0.remove(key).map(Arc::unwrap_or_clone)
    }

    /// Unlike in `BTreeMap`, `should_keep` cannot change the row.
    pub fn retain(&mut self, mut should_keep: impl FnMut(&K, &V) -> bool) {
        for (key, _) in self.clone().iter().filter(|(key, row)| !should_keep(key, row)) {
            self.0.remove(key);
        }
    }
}

impl<K: Ord + Borrow<Q>, Q: Ord + ?Sized, V> Index<&Q> for Table<K, V> {
    type Output = V;

    #[track_caller]
    fn index(&self, key: &Q) -> &V {
        self.get(key).expect("the table has the key")
    }
}

impl<'a, K: Ord, V> IntoIterator for &'a Table<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = std::iter::Map<
        tuplelog_collections::MapRange<'a, K, Arc<V>>,
        fn(&'a (K, Arc<V>)) -> Self::Item,
    >;

    fn into_iter(self) -> Self::IntoIter {
        self.0.range(..).map(|(key, row)| (key, row))
    }
}

impl<K: Ord + Clone, V: Clone> FromIterator<(K, V)> for Table<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let mut table = Self::default();
        rows.into_iter().for_each(|(key, row)| _ = table.insert(key, row));
        table
    }
}

impl<K: Ord + fmt::Debug, V: fmt::Debug> fmt::Debug for Table<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self).finish()
    }
}

impl<K: Ord + Serialize, V: Serialize> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(key, row)| map.serialize_entry(key, row))?;
        map.end()
    }
}

impl<'de, K, V> Deserialize<'de> for Table<K, V>
where
    K: Ord + Clone + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<(K, V)>::deserialize(deserializer).map(Self::from_iter)
    }
}

impl<K: Ord + Clone + Serialize + DeserializeOwned, V: Diff> Diff for Table<K, V> {
    fn write_changes(&self, old: &Self, output: &mut Vec<u8>) -> bool {
        let mut writer = ChangeWriter::new(output);
        self.0.visit_differences(&old.0, |key, old, new| match (old, new) {
            (Some(old), Some(new)) if Arc::ptr_eq(old, new) => {}
            (Some(old), Some(new)) => writer.write_if_changed::<V>(&(UPDATE_TAG, key), new, old),
            (None, Some(new)) => writer.write_item(&(INSERT_TAG, key, new)),
            (_, None) => writer.write_item(&(REMOVE_TAG, key)),
        });
        writer.finish()
    }

    fn apply_changes(&mut self, input: &mut ChangeReader) -> ApplyResult {
        while let Some(tag) = input.read_tag()? {
            let key: K = input.read_value()?;
            let was_present = match tag {
                INSERT_TAG => self.0.insert(key, input.read_value()?).is_some(),
                UPDATE_TAG => {
                    self.get_mut(&key).map(|row| row.apply_changes(input)).transpose()?.is_some()
                }
                REMOVE_TAG => self.0.remove(&key).is_some(),
                _ => return Err(build_tag_error::<Self>(tag)),
            };
            check_precondition::<Self>(tag, was_present)?;
        }
        Ok(())
    }
}

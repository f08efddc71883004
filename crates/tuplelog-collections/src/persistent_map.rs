//! An ordered map whose clones share their nodes, so that a clone takes constant time, and the
//! difference between two versions takes time in proportion to their changes.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

/// A change copies one shared node of this length on each level.
const MAX_NODE_LENGTH: usize = 32;

/// A B+ tree. A removal drops empty nodes and merges none, so only the root can be empty.
#[derive(Clone)]
pub struct PersistentMap<K, V> {
    root: Arc<Node<K, V>>,
    length: usize,
}

#[derive(Clone)]
enum Node<K, V> {
    Leaf(Vec<(K, V)>),
    /// Each child has a lower bound of its keys, which exceeds the keys of the previous child. The bound
    /// of the first child is not used.
    Branch(Vec<Child<K, V>>),
}

type Child<K, V> = (K, Arc<Node<K, V>>);

impl<K, V> Default for PersistentMap<K, V> {
    fn default() -> Self {
        Self { root: Arc::new(Node::Leaf(Vec::new())), length: 0 }
    }
}

impl<K: Ord, V> PersistentMap<K, V> {
    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the value of `key`.
    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        let mut node = &*self.root;
        loop {
            match node {
                Node::Leaf(entries) => return Some(&entries[find_entry(entries, key).ok()?].1),
                Node::Branch(children) => {
                    node = &children[find_child(children, |bound| bound.borrow() <= key)].1
                }
            }
        }
    }

    /// Iterates over the entries with a key in `range`, in the order of the keys.
    pub fn range<Q: Ord + ?Sized>(&self, range: impl RangeBounds<Q>) -> MapRange<'_, K, V>
    where
        K: Borrow<Q>,
    {
        let front = self.root.seek_after(&|key: &K| match range.start_bound() {
            Bound::Included(start) => key.borrow() < start,
            Bound::Excluded(start) => key.borrow() <= start,
            Bound::Unbounded => false,
        });
        let back = self.root.seek_before(&|key: &K| match range.end_bound() {
            Bound::Included(end) => key.borrow() <= end,
            Bound::Excluded(end) => key.borrow() < end,
            Bound::Unbounded => true,
        });
        let is_empty = front.first().zip(back.last()).is_none_or(|(first, last)| first.0 > last.0);
        let (front, back) = if is_empty { Default::default() } else { (front, back) };
        MapRange { root: &self.root, front, back }
    }

    /// Calls `visit` with the key, the value in `old` and the value in `self`, in the order of the keys.
    /// It skips the nodes that both maps share, so it visits every change and few other entries.
    pub fn visit_differences<'a>(
        &'a self,
        old: &'a Self,
        mut visit: impl FnMut(&'a K, Option<&'a V>, Option<&'a V>),
    ) {
        if Arc::ptr_eq(&old.root, &self.root) {
            return;
        }
        let (mut old_nodes, mut new_nodes) = (vec![&*old.root], vec![&*self.root]);
        let (old_height, new_height) = (old.root.measure_height(), self.root.measure_height());
        for height in (0..old_height.max(new_height)).rev() {
            for (nodes, root_height) in [(&mut old_nodes, old_height), (&mut new_nodes, new_height)]
            {
                if height < root_height {
                    *nodes = nodes.iter().flat_map(|node| node.iterate_children()).collect();
                }
            }
            [old_nodes, new_nodes] = remove_shared_nodes(&old_nodes, &new_nodes);
        }
        let mut old_entries = old_nodes.into_iter().flat_map(Node::get_entries).peekable();
        for (key, value) in new_nodes.into_iter().flat_map(Node::get_entries) {
            while let Some((old_key, old_value)) = old_entries.next_if(|entry| entry.0 < *key) {
                visit(old_key, Some(old_value), None);
            }
            let old_entry = old_entries.next_if(|entry| entry.0 == *key);
            visit(key, old_entry.map(|entry| &entry.1), Some(value));
        }
        old_entries.for_each(|(key, value)| visit(key, Some(value), None));
    }
}

impl<K: Ord + Clone, V: Clone> PersistentMap<K, V> {
    /// Returns the value of `key`, after it has copied the shared nodes on its path.
    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.get(key)?;
        let mut node = &mut self.root;
        loop {
            match Arc::make_mut(node) {
                Node::Leaf(entries) => {
                    let index = find_entry(entries, key).ok()?;
                    return Some(&mut entries[index].1);
                }
                Node::Branch(children) => {
                    let index = find_child(children, |bound| bound.borrow() <= key);
                    node = &mut children[index].1;
                }
            }
        }
    }

    /// Sets the value of `key`, and returns the previous one.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let root = Arc::make_mut(&mut self.root);
        let previous = root.insert(key, value);
        if let Some(upper) = root.split_if_full() {
            let lower = (upper.0.clone(), Arc::clone(&self.root));
            self.root = Arc::new(Node::Branch(vec![lower, upper]));
        }
        self.length += usize::from(previous.is_none());
        previous
    }

    /// Removes `key`, and returns its value.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.get(key)?;
        let value = Arc::make_mut(&mut self.root).remove(key);
        while let Node::Branch(children) = &*self.root
            && let [(_, child)] = &children[..]
        {
            self.root = Arc::clone(child);
        }
        self.length -= 1;
        value
    }
}

impl<K: Ord, V> Node<K, V> {
    fn get_entries(&self) -> &[(K, V)] {
        match self {
            Self::Leaf(entries) => entries,
            Self::Branch(_) => unreachable!("all leaves have the same depth"),
        }
    }

    fn iterate_children(&self) -> impl Iterator<Item = &Self> {
        let Self::Branch(children) = self else { unreachable!("all leaves have the same depth") };
        children.iter().map(|(_, child)| &**child)
    }

    fn measure_height(&self) -> usize {
        match self {
            Self::Leaf(_) => 0,
            Self::Branch(children) => 1 + children[0].1.measure_height(),
        }
    }

    fn get_first_key(&self) -> Option<&K> {
        match self {
            Self::Leaf(entries) => entries.first().map(|(key, _)| key),
            Self::Branch(children) => children[0].1.get_first_key(),
        }
    }

    /// Returns the rest of a leaf, from the first key for which the monotonic `is_low` is false.
    fn seek_after(&self, is_low: &impl Fn(&K) -> bool) -> &[(K, V)] {
        match self {
            Self::Leaf(entries) => &entries[entries.partition_point(|(key, _)| is_low(key))..],
            Self::Branch(children) => (children[find_child(children, is_low)..].iter())
                .map(|(_, child)| child.seek_after(is_low))
                .find(|entries| !entries.is_empty())
                .unwrap_or_default(),
        }
    }

    /// Returns the start of a leaf, up to the last key for which the monotonic `is_low` is true.
    fn seek_before(&self, is_low: &impl Fn(&K) -> bool) -> &[(K, V)] {
        match self {
            Self::Leaf(entries) => &entries[..entries.partition_point(|(key, _)| is_low(key))],
            Self::Branch(children) => (children[..=find_child(children, is_low)].iter().rev())
                .map(|(_, child)| child.seek_before(is_low))
                .find(|entries| !entries.is_empty())
                .unwrap_or_default(),
        }
    }
}

impl<K: Ord + Clone, V: Clone> Node<K, V> {
    fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self {
            Self::Leaf(entries) => match find_entry(entries, &key) {
                Ok(index) => Some(std::mem::replace(&mut entries[index].1, value)),
                Err(index) => {
                    entries.insert(index, (key, value));
                    None
                }
            },
            Self::Branch(children) => {
                let index = find_child(children, |bound| *bound <= key);
                let child = Arc::make_mut(&mut children[index].1);
                let previous = child.insert(key, value);
                if let Some(upper) = child.split_if_full() {
                    children.insert(index + 1, upper);
                }
                previous
            }
        }
    }

    fn split_if_full(&mut self) -> Option<Child<K, V>> {
        match self {
            Self::Leaf(entries) => split_if_full(entries)
                .map(|upper| (upper[0].0.clone(), Arc::new(Self::Leaf(upper)))),
            Self::Branch(children) => split_if_full(children)
                .map(|upper| (upper[0].0.clone(), Arc::new(Self::Branch(upper)))),
        }
    }

    fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        match self {
            Self::Leaf(entries) => Some(entries.remove(find_entry(entries, key).ok()?).1),
            Self::Branch(children) => {
                let index = find_child(children, |bound| bound.borrow() <= key);
                let child = Arc::make_mut(&mut children[index].1);
                let value = child.remove(key);
                let is_empty = match child {
                    Self::Leaf(entries) => entries.is_empty(),
                    Self::Branch(grandchildren) => grandchildren.is_empty(),
                };
                if is_empty {
                    children.remove(index);
                }
                value
            }
        }
    }
}

fn find_entry<K: Borrow<Q>, V, Q: Ord + ?Sized>(
    entries: &[(K, V)],
    key: &Q,
) -> Result<usize, usize> {
    entries.binary_search_by(|entry| entry.0.borrow().cmp(key))
}

/// Returns the index of the last child for whose bound `is_low` is true, or 0.
fn find_child<K, V>(children: &[Child<K, V>], is_low: impl Fn(&K) -> bool) -> usize {
    children[1..].partition_point(|(bound, _)| is_low(bound))
}

fn split_if_full<T>(items: &mut Vec<T>) -> Option<Vec<T>> {
    (items.len() > MAX_NODE_LENGTH).then(|| {
        let upper = items.split_off(MAX_NODE_LENGTH / 2);
        items.shrink_to_fit();
        upper
    })
}

/// Removes the nodes that both lists have. Each list is in the order of the keys.
fn remove_shared_nodes<'a, K: Ord, V>(
    mut old: &[&'a Node<K, V>],
    mut new: &[&'a Node<K, V>],
) -> [Vec<&'a Node<K, V>>; 2] {
    let (mut old_only, mut new_only) = (Vec::new(), Vec::new());
    while let ([old_node, old_rest @ ..], [new_node, new_rest @ ..]) = (old, new) {
        if std::ptr::eq(*old_node, *new_node) {
            (old, new) = (old_rest, new_rest);
            continue;
        }
        let order = old_node.get_first_key().cmp(&new_node.get_first_key());
        if order != Ordering::Greater {
            old_only.push(*old_node);
            old = old_rest;
        }
        if order != Ordering::Less {
            new_only.push(*new_node);
            new = new_rest;
        }
    }
    old_only.extend(old);
    new_only.extend(new);
    [old_only, new_only]
}

/// The iterator of [`PersistentMap::range`].
pub struct MapRange<'a, K, V> {
    root: &'a Node<K, V>,
    /// Starts with the next entry. It is empty exactly if the iteration has ended.
    front: &'a [(K, V)],
    /// Ends with the last entry.
    back: &'a [(K, V)],
}

impl<K, V> Clone for MapRange<'_, K, V> {
    fn clone(&self) -> Self {
        Self { ..*self }
    }
}

impl<'a, K: Ord, V> Iterator for MapRange<'a, K, V> {
    type Item = &'a (K, V);

    fn next(&mut self) -> Option<Self::Item> {
        let (entry, rest) = self.front.split_first()?;
        self.front = if std::ptr::eq(entry, self.back.last()?) {
            &[]
        } else if rest.is_empty() {
            self.root.seek_after(&|key| *key <= entry.0)
        } else {
            rest
        };
        Some(entry)
    }
}

impl<K: Ord, V> DoubleEndedIterator for MapRange<'_, K, V> {
    fn next_back(&mut self) -> Option<Self::Item> {
        let (entry, rest) = self.back.split_last()?;
        if std::ptr::eq(entry, self.front.first()?) {
            self.front = &[];
        } else if rest.is_empty() {
            self.back = self.root.seek_before(&|key| *key < entry.0);
        } else {
            self.back = rest;
        }
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// The map grows to three levels, and shrinks to nothing, twice.
    #[test]
    fn versions_and_their_differences_equal_those_of_a_btree_map() {
        let mut random = fastrand::Rng::with_seed(0);
        let (mut map, mut model) = (PersistentMap::default(), BTreeMap::new());
        for round in 0..1200 {
            let (old_map, old_model) = (map.clone(), model.clone());
            for _ in 0..random.u32(..60) {
                let (key, value) = (random.u32(..4000), random.u32(..));
                match (round % 600 < 200, random.u32(..8)) {
                    (_, 0) => assert_eq!(
                        map.get_mut(&key).map(|stored| std::mem::replace(stored, value)),
                        model.get_mut(&key).map(|stored| std::mem::replace(stored, value)),
                    ),
                    (true, 2..) => assert_eq!(map.insert(key, value), model.insert(key, value)),
                    _ => {
                        let key = model.range(key..).chain(&model).next().map_or(key, |row| *row.0);
                        assert_eq!(map.remove(&key), model.remove(&key));
                    }
                }
            }
            let mut patched = old_model.clone();
            map.visit_differences(&old_map, |key, old, new| {
                assert_eq!(old, old_model.get(key));
                _ = match new {
                    Some(value) => patched.insert(*key, *value),
                    None => patched.remove(key),
                };
            });
            assert!(patched == model && map.len() == model.len());
            assert!(old_map.range(..).copied().eq(old_model));

            let start = random.u32(..4000);
            let bounds = (Bound::Excluded(start), Bound::Included(start + random.u32(..900)));
            let mut entries = map.range(bounds).map(|(key, value)| (key, value));
            let mut expected = model.range(bounds);
            for _ in 0..1000 {
                match random.bool() {
                    true => assert_eq!(entries.next(), expected.next()),
                    false => assert_eq!(entries.next_back(), expected.next_back()),
                }
            }
        }
    }

    #[test]
    fn difference_of_one_change_visits_one_leaf() {
        let mut map = PersistentMap::default();
        (0..100_000).for_each(|key| _ = map.insert(key, 0));
        let old = map.clone();
        map.insert(54_321, 1);

        let mut visit_count = 0;
        map.visit_differences(&old, |_, _, _| visit_count += 1);

        assert!((1..=MAX_NODE_LENGTH).contains(&visit_count), "{visit_count}");
    }
}

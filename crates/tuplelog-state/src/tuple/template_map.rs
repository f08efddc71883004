//! A map from templates to values that finds the templates that a tuple matches without a scan.

use std::collections::BTreeMap;

use hashbrown::HashTable;
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::key::{TemplateKey, TupleKey};

use super::shape::{Shape, hash_template};

type Table<V> = HashTable<(TemplateKey, V)>;

/// A map whose keys are the templates of each space. Finding the templates that match a tuple costs
/// one hash lookup per shape that is in the map.
#[derive(Debug)]
pub struct TemplateMap<V> {
    /// No list and no table is empty.
    spaces: BTreeMap<SpaceId, Vec<(Shape, Table<V>)>>,
}

impl<V> Default for TemplateMap<V> {
    fn default() -> Self {
        Self { spaces: BTreeMap::new() }
    }
}

impl<V> TemplateMap<V> {
    /// Returns the value of `template`.
    pub fn get_mut(&mut self, space: SpaceId, template: &TemplateKey) -> Option<&mut V> {
        let tables = self.spaces.get_mut(&space)?;
        let (_, table) = tables.iter_mut().find(|entry| entry.0.is_shape_of(template))?;
        let (_, value) = table.find_mut(hash_template(template), |entry| entry.0 == *template)?;
        Some(value)
    }

    /// Returns the value of `template`, after inserting the result of `create` if it has none.
    pub fn get_or_insert_with(
        &mut self,
        space: SpaceId,
        template: &TemplateKey,
        create: impl FnOnce() -> V,
    ) -> &mut V {
        let tables = self.spaces.entry(space).or_default();
        let table_index =
            tables.iter().position(|entry| entry.0.is_shape_of(template)).unwrap_or_else(|| {
                tables.push((Shape::from(template), Table::new()));
                tables.len() - 1
            });
        let entry = tables[table_index].1.entry(
            hash_template(template),
            |entry| entry.0 == *template,
            |entry| hash_template(&entry.0),
        );
        &mut entry.or_insert_with(|| (template.clone(), create())).into_mut().1
    }

    /// Changes the value of `template`, if it has one, and removes it if `update` returns `false`.
    pub fn retain_one(
        &mut self,
        space: SpaceId,
        template: &TemplateKey,
        update: impl FnOnce(&mut V) -> bool,
    ) {
        let Some(tables) = self.spaces.get_mut(&space) else { return };
        let Some((_, table)) = tables.iter_mut().find(|entry| entry.0.is_shape_of(template)) else {
            return;
        };
        if let Ok(mut entry) =
            table.find_entry(hash_template(template), |entry| entry.0 == *template)
            && !update(&mut entry.get_mut().1)
        {
            entry.remove();
            tables.retain(|(_, table)| !table.is_empty());
            if tables.is_empty() {
                self.spaces.remove(&space);
            }
        }
    }

    /// Removes the values for which `should_keep` returns `false`.
    pub fn retain(&mut self, mut should_keep: impl FnMut(&mut V) -> bool) {
        self.spaces.retain(|_, tables| {
            tables.retain_mut(|(_, table)| {
                table.retain(|(_, value)| should_keep(value));
                !table.is_empty()
            });
            !tables.is_empty()
        });
    }

    /// Returns whether a template of `space` matches the tuple with `key` and `is_selected`.
    pub fn has_match(
        &self,
        space: SpaceId,
        key: &TupleKey,
        is_selected: impl Fn(&TemplateKey, &V) -> bool,
    ) -> bool {
        self.spaces.get(&space).into_iter().flatten().any(|(shape, table)| {
            let hash = shape.hash_tuple(key.fields());
            hash.and_then(|hash| table.find(hash, |entry| entry.0.matches(key.fields())))
                .is_some_and(|(template, value)| is_selected(template, value))
        })
    }

    /// Iterates over the templates of `space` that match the tuple with `key`.
    pub fn iter_matching(
        &mut self,
        space: SpaceId,
        key: &TupleKey,
    ) -> impl Iterator<Item = (&TemplateKey, &mut V)> {
        self.spaces.get_mut(&space).into_iter().flatten().filter_map(|(shape, table)| {
            let hash = shape.hash_tuple(key.fields())?;
            let (template, value) = table.find_mut(hash, |entry| entry.0.matches(key.fields()))?;
            Some((&*template, value))
        })
    }
}

//! The shape of a template: its field types, and which of its fields are bound.

use std::hash::Hasher;

use rustc_hash::FxHasher;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tuplelog_protocol::key::{FieldKey, Fields, TemplateKey};
use tuplelog_protocol::value::FieldType;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FieldShape {
    /// `None` accepts any type.
    field_type: Option<FieldType>,
    is_bound: bool,
}

impl From<FieldKey<'_>> for FieldShape {
    fn from(field: FieldKey<'_>) -> Self {
        Self { field_type: field.field_type(), is_bound: field.is_bound() }
    }
}

/// A template without its values. A tuple matches at most one template of each shape.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Shape(SmallVec<[FieldShape; 8]>);

impl From<&TemplateKey> for Shape {
    fn from(template: &TemplateKey) -> Self {
        Self(template.fields().map(FieldShape::from).collect())
    }
}

impl Shape {
    /// Returns whether `template` has this shape, without building its own.
    pub fn is_shape_of(&self, template: &TemplateKey) -> bool {
        template.fields().map(FieldShape::from).eq(self.0.iter().copied())
    }

    /// Hashes the fields of a tuple that this shape binds. Returns `None` if no template of this
    /// shape matches the tuple.
    pub fn hash_tuple(&self, mut fields: Fields<'_>) -> Option<u64> {
        let mut hasher = FxHasher::default();
        for expected in &self.0 {
            let field = fields.next()?;
            if expected.field_type.is_some() && expected.field_type != field.field_type() {
                return None;
            }
            if expected.is_bound {
                hasher.write(field.as_bytes());
            }
        }
        fields.next().is_none().then(|| hasher.finish())
    }
}

/// Returns what [`Shape::hash_tuple`] returns for the shape of `template` and each of its matches.
pub(super) fn hash_template(template: &TemplateKey) -> u64 {
    let mut hasher = FxHasher::default();
    for field in template.fields().filter(|field| field.is_bound()) {
        hasher.write(field.as_bytes());
    }
    hasher.finish()
}

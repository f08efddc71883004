//! [`Scope`]: the tuples that one index covers, or that a lookup without an index scans.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::key::TemplateKey;

use super::queues::QueueId;

/// The live tuples of a space, or those of one of its queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Scope {
    pub space: SpaceId,
    pub queue: Option<QueueId>,
}

impl Scope {
    /// Returns the smallest scope that has every match of `template`.
    pub fn enclose_template(space: SpaceId, template: &TemplateKey) -> Self {
        Self { space, queue: QueueId::from_template(space, template) }
    }
}

impl From<SpaceId> for Scope {
    fn from(space: SpaceId) -> Self {
        Self { space, queue: None }
    }
}

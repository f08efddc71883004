//! Converts the types of format 1 to the current ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rangemap::RangeSet;
use tuplelog_protocol::{call, cluster, control, ids, inspect, job, space};

use crate::control::{failures, feed, jobs};

/// A type that format 1 stores.
pub(super) trait Migrate {
    /// The type that has replaced it.
    type Current;

    fn migrate(self) -> Self::Current;
}

/// Defines structs of format 1, each with its migration to the current struct after `=>`. A field
/// that format 1 lacks gets its value in an `+ { field: value }` block after the struct.
macro_rules! define_frozen_structs {
    ($(
        $name:ident => $current:path { $($field:ident: $field_type:ty,)* }
        $(+ { $($added_field:ident: $value:expr),* $(,)? })?
    )*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        pub(super) struct $name {
            $($field: $field_type,)*
        }

        impl Migrate for $name {
            type Current = $current;

            fn migrate(self) -> Self::Current {
                $current { $($field: self.$field.migrate(),)* $($($added_field: $value,)*)? }
            }
        }
    )*};
}
pub(super) use define_frozen_structs;

/// Lists the types that both formats share. An enum among them may gain variants at its end.
macro_rules! share_types {
    ($($shared:ty,)*) => {$(
        impl Migrate for $shared {
            type Current = Self;

            fn migrate(self) -> Self {
                self
            }
        }
    )*};
}

share_types! {
    bool, u32, u64, usize, String, (String, String), Arc<str>, Duration, RangeSet<u64>,
    ids::AgentId, ids::AssignmentEpoch, ids::CallHash, ids::Digest, ids::FeedVersion,
    ids::Incarnation, ids::JobId, ids::MapVersion, ids::PlacementVersion, ids::ProcessId,
    ids::ReplicaId, ids::Sequence, ids::ShardId, ids::SpaceId, ids::StoreId,
    (ids::ProcessId, ids::AssignmentEpoch), VecDeque<ids::FeedVersion>,
    call::CheckpointMark, call::LastCall, cluster::Member, control::RecoveryProgress,
    inspect::ProcessState, inspect::ServerState, job::ExitCause, job::JobState,
    space::KeyDeclaration, Box<failures::Failure>, feed::Change, jobs::LaunchSource,
}

impl<T> Migrate for BTreeSet<T> {
    type Current = Self;

    fn migrate(self) -> Self {
        self
    }
}

impl<T: Migrate> Migrate for Option<T> {
    type Current = Option<T::Current>;

    fn migrate(self) -> Self::Current {
        self.map(T::migrate)
    }
}

impl<T: Migrate> Migrate for Vec<T> {
    type Current = Vec<T::Current>;

    fn migrate(self) -> Self::Current {
        self.into_iter().map(T::migrate).collect()
    }
}

impl<T: Migrate + Clone> Migrate for Arc<[T]> {
    type Current = Arc<[T::Current]>;

    fn migrate(self) -> Self::Current {
        self.to_vec().migrate().into()
    }
}

impl<T: Migrate + Clone> Migrate for Arc<Vec<T>> {
    type Current = Arc<Vec<T::Current>>;

    fn migrate(self) -> Self::Current {
        Arc::new(Arc::unwrap_or_clone(self).migrate())
    }
}

impl<K: Ord, V: Migrate> Migrate for BTreeMap<K, V> {
    type Current = BTreeMap<K, V::Current>;

    fn migrate(self) -> Self::Current {
        self.into_iter().map(|(key, value)| (key, value.migrate())).collect()
    }
}

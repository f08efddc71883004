//! Ensembles: the members of elastic groups. The process `GROUP-RANK` has that rank for good, and no
//! rank is used twice.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ids::{GroupId, Incarnation, ProcessId};

/// A worker that `job scale` has added joins a group of this name by itself once `update_members` has admitted
/// it. The control shard thereby knows that it counts toward `min_count`.
pub const ADMISSION_GROUP: &str = "tuplelog.admission";

/// Returns the group and the rank of the worker `name`, if it has the form `GROUP-RANK`.
pub fn split_member_name(name: &str) -> Option<(&str, u32)> {
    let (group, text) = name.rsplit_once('-')?;
    let rank: u32 = text.parse().ok()?;
    (rank.to_string() == text).then_some((group, rank))
}

/// The position of a worker in its elastic group. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnsemblePosition {
    /// The name of the group.
    pub group: String,
    /// Distinguishes its messages from those of an earlier job with the same names. A branch keeps it.
    pub id: GroupId,
    /// The rank of the worker.
    pub rank: u32,
    /// The ranks below this were submitted with the job. `job scale` has added the others.
    pub initial_count: u32,
}

/// Identifies one state of one ensemble.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EnsembleVersion {
    /// As in [`EnsemblePosition`].
    pub id: GroupId,
    /// The number of changes of its membership.
    pub change_count: u64,
}

/// The state of an ensemble on the control shard. A program sees it only through logged calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnsembleView {
    /// Which state this is.
    pub version: EnsembleVersion,
    /// The workers that have not ended, and that `job scale` has not removed, in order.
    pub active_ranks: Vec<u32>,
    /// The workers that will never run again. This set only grows.
    pub ended_ranks: BTreeSet<u32>,
    /// The streams of each ended worker that was stopped from outside. A put of these may be in flight
    /// until the shard has revoked them.
    pub stopped_streams: BTreeMap<u32, Vec<(ProcessId, Incarnation)>>,
}

/// One elastic group, for operators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnsembleSummary {
    /// The name of the group.
    pub group: String,
    /// The number of [`EnsembleView::active_ranks`].
    pub active_count: u32,
    /// The workers that `job scale` has removed, and that have yet to finish.
    pub leaving_count: u32,
    /// The workers that were retired.
    pub retired_count: u32,
}

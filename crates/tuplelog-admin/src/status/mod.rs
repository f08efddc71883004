//! The reports of `tuplelog status`, for any cluster. Their fields are the keys of its JSON.

mod activity;
mod declaration;
mod flushes;
mod health;
mod links;
mod progress;
mod racks;
mod report;
mod stragglers;
mod time_usage;

pub use activity::{
    ActivityReport, BlockedRow, KeyRow, RecoveryRow, ReplayBarrierRow, RetentionRow, get_activity,
};
pub use flushes::{FlushReport, RecoveryTargetRow, RestartFileRecoveryRow, SlowRecoveryRow};
use futures_util::future::join_all;
pub use health::{describe_agents, describe_servers, get_status};
pub use progress::{ProgressRow, list_progress};
pub use racks::{RackRow, find_shortfall_without_rack};
pub use report::{AgentRow, Rates, ServerRow, ShardRow, StatusReport};
pub use stragglers::StragglerRow;
pub use time_usage::TimeUsageRow;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::inspect::{Inspection, Report};

use crate::client::Admin;

/// A large cluster gets the timeout once for this many shards, most of which need a handshake.
const SHARDS_PER_TIMEOUT: usize = 400;

/// Returns the name of a variant without fields, as reports show it.
pub fn format_variant(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

/// Asks all `shards` at once. The answer of a shard is `None` if it does not arrive in time.
async fn inspect_shards(
    admin: &Admin,
    shards: &[ShardId],
    inspection: Inspection,
) -> Vec<Option<Report>> {
    let round_count = shards.len().div_ceil(SHARDS_PER_TIMEOUT) as u32;
    let admin = admin.with_timeout(admin.timeout.saturating_mul(round_count));
    let reports =
        join_all(shards.iter().map(|&shard| admin.inspect_shard(shard, inspection.clone())));
    reports.await.into_iter().map(Result::ok).collect()
}

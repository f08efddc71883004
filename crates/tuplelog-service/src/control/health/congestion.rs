//! Finds the servers whose queue holds up all processes.
//!
//! A process makes one call at a time, so a server that answers late soon has a call of every process, whether
//! its load explains that or not. The others then have the capacity to lead its shards (journal/congested-servers.md).

use std::collections::BTreeMap;

use tuplelog_protocol::health::{LinkQuality, find_lower_median};
use tuplelog_protocol::ids::StoreId;

use super::HealthConfig;

/// The percentage of its links that must be late. One pause shows on the links of the agents whose
/// home the server is, which are under half of them.
const MIN_LATE_PERCENTAGE: u32 = 66;
/// With fewer late links, the fault may be that of their sources.
const MIN_LATE_LINK_COUNT: u32 = 4;

#[derive(Default)]
struct Tally {
    link_count: u32,
    late_link_count: u32,
}

impl Tally {
    fn compute_late_percentage(&self) -> u32 {
        100 * self.late_link_count / self.link_count
    }
}

/// Returns the servers at which most `links` stall, while those to the median server do not. The worst is first.
pub(super) fn find_congested_servers(
    config: &HealthConfig,
    links: impl Iterator<Item = (StoreId, LinkQuality)>,
) -> Vec<StoreId> {
    let mut tallies = BTreeMap::<_, Tally>::new();
    for (store, quality) in links {
        let is_late = match quality {
            LinkQuality::Delay { sample_count, stall_count, .. } => stall_count > sample_count / 2,
            LinkQuality::Overdue => true,
            // A restart causes that too, so it needs a confirmation.
            LinkQuality::Unreachable => continue,
        };
        let tally = tallies.entry(store).or_default();
        tally.link_count += 1;
        tally.late_link_count += u32::from(is_late);
    }
    let usual_percentage = find_lower_median(tallies.values().map(Tally::compute_late_percentage));
    let min_percentage = MIN_LATE_PERCENTAGE.max(config.slowness_ratio * usual_percentage);
    let mut servers = Vec::from_iter(tallies.into_iter().filter(|(_, tally)| {
        tally.late_link_count >= MIN_LATE_LINK_COUNT
            && tally.compute_late_percentage() >= min_percentage
    }));
    servers.sort_by_key(|(_, tally)| 100 - tally.compute_late_percentage());
    servers.into_iter().map(|(store, _)| store).collect()
}

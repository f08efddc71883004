//! Tells the planner which drive would hold each replica, and the capacity of that drive.

use std::collections::BTreeMap;

use tuplelog_protocol::cluster::DriveReport;
use tuplelog_protocol::ids::{ShardId, ShardKind};

use crate::engine::{EngineId, EngineLayout, EngineReport};

/// The drives of the logs of a server. The default value has all logs on one.
#[derive(Debug, Default)]
pub struct DriveLayout {
    /// Directories that share their free space have one index.
    engine_drives: BTreeMap<EngineId, u32>,
    /// As in [`DriveReport`].
    drive_indexes: Vec<Vec<u32>>,
}

impl DriveLayout {
    /// `engine_drives` has every engine of `layout`.
    pub fn new(layout: EngineLayout, engine_drives: BTreeMap<EngineId, u32>) -> Self {
        let list_drives = |kind| {
            let get_engine = |number| layout.get_engine(ShardId { kind, number });
            let numbers = 0..layout.count_engines(get_engine(0).kind);
            numbers.map(|number| engine_drives[&get_engine(number)]).collect()
        };
        Self { drive_indexes: ShardKind::ALL.map(list_drives).into(), engine_drives }
    }

    /// A drive whose logs have no report yet has no capacity.
    pub(super) fn build_report<'a>(
        &self,
        reports: impl Iterator<Item = &'a EngineReport>,
    ) -> DriveReport {
        let drive_count = self.engine_drives.values().max().map_or(1, |index| index + 1);
        let mut usages = vec![(0, None); drive_count as usize];
        for report in reports {
            let index = self.engine_drives.get(&report.engine).copied().unwrap_or(0);
            let (used_bytes, available_bytes) = &mut usages[index as usize];
            *used_bytes += report.disk_used_bytes;
            // The logs of one drive report the same free space.
            *available_bytes =
                Some(report.disk_available_bytes.min(available_bytes.unwrap_or(u64::MAX)));
        }
        let capacities = usages.iter().map(|(used, available)| used + available.unwrap_or(0));
        DriveReport { capacities: capacities.collect(), drive_indexes: self.drive_indexes.clone() }
    }
}

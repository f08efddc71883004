//! The compact records of finished processes.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId, SpaceId};

use super::failures::Failure;

const IDS_PER_PAGE: u64 = 256;

/// What remains of a finished process until its space is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishedProcess {
    pub id: ProcessId,
    pub space: SpaceId,
    pub name: Arc<str>,
    pub incarnation: Incarnation,
    pub job: Option<JobId>,
    /// How its worker failed after `finish`, if it did. `Unknown` if no exit was reported.
    pub late_failure: Option<Box<Failure>>,
}

/// This table grows throughout a run, so it is kept in dense pages that snapshots share.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FinishedTable {
    pub pages: BTreeMap<u64, Arc<Vec<FinishedProcess>>>,
    pub length: usize,
}

impl FinishedTable {
    pub fn iter(&self) -> impl Iterator<Item = &FinishedProcess> {
        self.pages.values().flat_map(|page| page.iter())
    }

    pub fn get(&self, id: ProcessId) -> Option<&FinishedProcess> {
        let page = self.pages.get(&(id.0 / IDS_PER_PAGE))?;
        page.get(page.binary_search_by_key(&id, |record| record.id).ok()?)
    }

    pub(crate) fn get_mut(&mut self, id: ProcessId) -> Option<&mut FinishedProcess> {
        let page = self.pages.get_mut(&(id.0 / IDS_PER_PAGE))?;
        let index = page.binary_search_by_key(&id, |record| record.id).ok()?;
        Arc::make_mut(page).get_mut(index)
    }

    pub(crate) fn insert(&mut self, record: FinishedProcess) {
        let page = Arc::make_mut(self.pages.entry(record.id.0 / IDS_PER_PAGE).or_default());
        page.insert(page.partition_point(|other| other.id < record.id), record);
        self.length += 1;
    }

    pub(crate) fn remove(&mut self, id: ProcessId) {
        let key = id.0 / IDS_PER_PAGE;
        let page = Arc::make_mut(self.pages.get_mut(&key).expect("the process has finished"));
        page.retain(|record| record.id != id);
        if page.is_empty() {
            self.pages.remove(&key);
        }
        self.length -= 1;
    }

    pub(crate) fn remove_space(&mut self, space: SpaceId) {
        self.pages.retain(|_, page| {
            if page.iter().any(|record| record.space == space) {
                Arc::make_mut(page).retain(|record| record.space != space);
            }
            !page.is_empty()
        });
        self.length = self.pages.values().map(|page| page.len()).sum();
    }
}

//! Notes the suspended jobs in which a finished worker waits to open a further handle. That worker cannot
//! exit before a resume, so whoever waits for its exit must know.

use std::collections::BTreeMap;

use tuplelog_protocol::control::Open;
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_state::control::ControlState;

/// The revision of each job at its last blocked open. The worker retries, so a new leader learns it too.
#[derive(Default)]
pub(super) struct BlockedOpens(BTreeMap<JobId, u64>);

impl BlockedOpens {
    pub fn record_open(&mut self, state: &ControlState, open: &Open) {
        self.0.extend(state.find_blocking_suspension(open));
    }

    pub fn add_to_jobs(&self, mut jobs: Vec<JobSummary>) -> Vec<JobSummary> {
        for job in &mut jobs {
            job.has_blocked_open =
                job.finishing_count > 0 && self.0.get(&job.id) == Some(&job.revision);
        }
        jobs
    }
}

//! What the agents report about their spares, for `status`.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::inspect::SpareSummary;
use tuplelog_protocol::job::{SpareGroup, SpareReport};
use tuplelog_state::control::ControlState;

#[derive(Default)]
pub(super) struct SpareReports(BTreeMap<AgentId, Vec<SpareReport>>);

impl SpareReports {
    pub fn record_reports(&mut self, agent: AgentId, reports: Vec<SpareReport>) {
        self.0.insert(agent, reports);
    }

    pub fn summarize_spares(&mut self, state: &ControlState) -> Vec<SpareSummary> {
        self.0.retain(|agent, _| state.agents().contains_key(agent));
        let mut summaries = BTreeMap::<_, SpareSummary>::new();
        for (id, agent) in state.agents() {
            for SpareGroup { job, group, .. } in state.list_spare_groups(agent) {
                let summary = summaries.entry((job, group.name.clone())).or_default();
                summary.expected_count += u64::from(group.spare_count);
                let mut reports = self.0.get(id).into_iter().flatten();
                let Some(report) =
                    reports.find(|report| report.job == job && report.group == group.name)
                else {
                    continue;
                };
                summary.running_count += u64::from(report.running_count);
                if let Some(cause) = &report.failure {
                    summary.failed_agent_count += 1;
                    summary.failure = Some(format!("{}: {cause}", agent.descriptor.name));
                }
            }
        }
        summaries
            .into_iter()
            .map(|((job, group), summary)| SpareSummary { job, group, ..summary })
            .collect()
    }
}

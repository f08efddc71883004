//! The tables of phases in the report of a recovery workload.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use tuplelog_protocol::event::JobEventKind;
use tuplelog_protocol::job::AgentDescriptor;

use super::rack::get_unix_seconds;
use crate::channel::{Recovery, WorkerTimeline};
use crate::report::Report;
use crate::target::Target;
use crate::timeline::{Phase, Timeline, summarize_timelines};

/// The agent of each worker, by the name of the worker.
#[derive(Default)]
pub struct WorkerMachines(BTreeMap<String, AgentDescriptor>);

impl WorkerMachines {
    /// Looks up where the workers of the space run now.
    pub async fn find(target: &Target) -> Result<Self> {
        let agents = target.admin.get_cluster_status().await?.agents.into_iter();
        let agents: BTreeMap<_, _> =
            agents.map(|agent| (agent.descriptor.id, agent.descriptor)).collect();
        let processes = target.list_processes().await?.into_iter();
        let entries = processes
            .filter_map(|process| Some((process.name, agents.get(&process.agent?)?.clone())));
        Ok(Self(entries.collect()))
    }

    /// Returns the names of the workers in `rack`.
    pub fn list_workers(&self, rack: &str) -> BTreeSet<String> {
        let entries = self.0.iter().filter(|(_, agent)| agent.rack == rack);
        entries.map(|(name, _)| name.clone()).collect()
    }

    /// Replaces the name of each worker by that of its machine.
    pub fn locate<'a>(
        &'a self,
        timelines: impl Iterator<Item = &'a WorkerTimeline>,
    ) -> impl Iterator<Item = (&'a str, &'a Timeline)> {
        timelines.filter_map(|(name, timeline)| Some((self.0.get(name)?.name.as_str(), timeline)))
    }
}

/// Adds the keys `NAME_phases`, `NAME_slowest` and `NAME_origin_unix_seconds`.
pub fn add_phase_table<'a>(
    report: &mut Report,
    name: &str,
    origin: SystemTime,
    timelines: impl IntoIterator<Item = (&'a str, &'a Timeline)>,
) {
    let (rows, slowest) = summarize_timelines(origin, timelines);
    report.add_detail(&format!("{name}_phases"), rows);
    report.add_detail(&format!("{name}_slowest"), slowest);
    report.add_detail(&format!("{name}_origin_unix_seconds"), get_unix_seconds(origin));
}

/// Adds the table of `recoveries`. The events of the job give the detection and the new machine of
/// each. A recovery whose event has been dropped counts as a machine of its own.
pub async fn add_recovery_table(
    report: &mut Report,
    target: &Target,
    fault_time: SystemTime,
    recoveries: impl Iterator<Item = &Recovery>,
) -> Result<()> {
    let mut workers: BTreeMap<_, _> = recoveries
        .map(|recovery| {
            (
                recovery.worker_name.clone(),
                (recovery.worker_name.clone(), recovery.timeline.clone()),
            )
        })
        .collect();
    let job = target.admin.find_newest_job(&target.space.name).await?;
    // The oldest event of each kind is applied last.
    for (_, event) in target.admin.list_job_events(job.id, 0).await?.into_iter().rev() {
        let time = UNIX_EPOCH + event.time;
        if let JobEventKind::Interrupted { worker, .. } | JobEventKind::Recovered(worker) =
            &event.kind
            && let Some((machine, timeline)) = workers.get_mut(&worker.process)
            && time >= fault_time
        {
            match event.kind {
                JobEventKind::Recovered(_) => machine.clone_from(&worker.host),
                _ => timeline.set_end_time(Phase::Detection, time),
            }
        }
    }
    let timelines = workers.values().map(|(machine, timeline)| (machine.as_str(), timeline));
    add_phase_table(report, "recovery", fault_time, timelines);
    Ok(())
}

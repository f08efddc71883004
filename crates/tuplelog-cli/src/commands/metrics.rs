//! `tuplelog metrics`: the state of jobs, agents and recoveries, in the text format of Prometheus.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::ensure;
use prometheus_client::encoding::text;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tuplelog_admin::Admin;
use tuplelog_admin::status::{ActivityReport, AgentRow, StatusReport, format_variant};
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::JobState;
use tuplelog_transport::config_value::parse_duration;

use super::status::Overview;
use crate::GlobalOptions;
use crate::job_events::build_rows;

type Labels = Vec<(&'static str, String)>;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A shard that does not answer within this time counts as unavailable
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    timeout: Duration,
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    ensure!(!global.json, "`metrics` has no JSON format; use `tuplelog status --json`");
    let admin = Admin::connect(&global.get_cluster_path()?)?.with_timeout(arguments.timeout);
    let Overview { status, activity, .. } = Overview::sample(&admin).await?;
    let mut metrics = Metrics(Registry::with_prefix("tuplelog"));
    metrics.add_cluster(&status)?;
    // Without the control shard the other values are unknown, and zeros would end their alerts.
    if status.meets_recovery_deadline.is_some() {
        metrics.add_agents(&status.agents);
        metrics.add_processes(&activity);
        metrics.add_jobs(&admin, &activity.jobs).await;
    }
    let mut output = String::new();
    text::encode(&mut output, &metrics.0)?;
    io::stdout().write_all(output.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}

struct Metrics(Registry);

impl Metrics {
    fn add_gauges(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (Labels, f64)>,
    ) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in samples {
            family.get_or_create(&labels).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    fn add_gauge(&mut self, name: &str, help: &str, value: Option<impl Into<f64>>) {
        self.add_gauges(name, help, value.map(|value| (Labels::new(), value.into())));
    }

    fn add_cluster(&mut self, status: &StatusReport) -> anyhow::Result<()> {
        let time = UNIX_EPOCH.elapsed()?.as_secs_f64();
        self.add_gauge("cluster_timestamp_seconds", "When the cluster was sampled", Some(time));
        self.add_gauge("cluster_healthy", "1 if status lists no problem", Some(status.healthy));
        self.add_gauge("cluster_serving", "1 if every shard answers", Some(status.serving));
        self.add_gauge(
            "cluster_meets_recovery_deadline",
            "1 if the loss of any one rack would meet the recovery deadline",
            status.meets_recovery_deadline,
        );
        Ok(())
    }

    /// A machine that has lost its data directory returns under a new id, and must not count twice.
    fn add_agents(&mut self, agents: &[AgentRow]) {
        let up_agents = agents.iter().filter(|agent| agent.up);
        let mut names = BTreeSet::from_iter(up_agents.map(|agent| &agent.name));
        let machines = agents.iter().filter(|agent| agent.up || names.insert(&agent.name));
        let samples = machines.map(|agent| {
            let state = if agent.up { agent.state } else { "down" };
            (vec![("rack", agent.rack.clone()), ("state", state.to_owned())], 1.0)
        });
        self.add_gauges("agents", "Agents by rack and state", samples);
    }

    fn add_processes(&mut self, activity: &ActivityReport) {
        let samples = (activity.process_counts.iter())
            .map(|(state, &count)| (vec![("state", state.clone())], count as f64));
        self.add_gauges("processes", "Unfinished processes by state", samples);
        let count = activity.unassigned_process_count as f64;
        self.add_gauge("unassigned_processes", "Processes that wait for a slot", Some(count));
        let count = activity.recoveries.len() as f64;
        self.add_gauge("recoveries", "Processes that crashed and are not live again", Some(count));
    }

    async fn add_jobs(&mut self, admin: &Admin, jobs: &[JobSummary]) {
        let has_ended = |state| matches!(state, JobState::Finished | JobState::Cancelled);
        let jobs: Vec<_> = jobs.iter().filter(|job| !has_ended(job.state)).collect();
        // Prometheus reserves the label `job`.
        let build_labels =
            |job: &JobSummary| vec![("job_id", job.id.to_string()), ("space", job.space.clone())];
        let sample_jobs = |get_count: fn(&JobSummary) -> u64| {
            jobs.iter().map(move |job| (build_labels(job), get_count(job) as f64))
        };
        let states = jobs.iter().map(|job| {
            ([build_labels(job), vec![("state", format_variant(job.state))]].concat(), 1.0)
        });
        self.add_gauges("job_state", "1 for the state of a job that has not ended", states);
        let samples = sample_jobs(|job| job.process_count - job.finished_count);
        self.add_gauges("job_unfinished_processes", "Processes that have not finished", samples);
        let samples = sample_jobs(|job| job.restart_count);
        self.add_gauges("job_restarts", "Restarts of processes, including resumes", samples);
        let mut samples = Vec::new();
        for job in &jobs {
            // An outage that starts now leaves out this value only.
            let rows = build_rows(&admin.list_job_events(job.id, 0).await.unwrap_or_default());
            let seconds = rows.iter().rev().find_map(|row| row.seconds_lost);
            samples.extend(seconds.map(|seconds| (build_labels(job), seconds)));
        }
        self.add_gauges("job_last_recovery_seconds", "The time lost by the last recovery", samples);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machine_counts_once_whatever_the_number_of_its_lost_agents() {
        let build_row = |(name, up): (&str, bool)| AgentRow {
            name: name.into(),
            rack: "r".into(),
            up,
            state: "active",
            process_count: 0,
            slot_count: 1,
            spare_slot_count: 0,
            quarantine_reason: None,
            free_cores: Default::default(),
            free_gpus: Default::default(),
            free_memory_bytes: Default::default(),
            used_slot_count: Default::default(),
        };
        let agents = [("a", false), ("a", true), ("b", false), ("b", false)].map(build_row);
        let (mut metrics, mut output) = (Metrics(Registry::default()), String::new());

        metrics.add_agents(&agents);

        text::encode(&mut output, &metrics.0).unwrap();
        for state in ["active", "down"] {
            assert!(output.contains(&format!("state=\"{state}\"}} 1")), "{output}");
        }
    }
}

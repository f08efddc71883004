//! `tuplelog status`.

use std::process::ExitCode;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use tuplelog_admin::Admin;
use tuplelog_admin::status::{
    ActivityReport, FlushReport, RackRow, Rates, StatusReport, TimeUsageRow, get_activity,
    get_status,
};
use tuplelog_admin::upgrade::VersionsReport;
use tuplelog_protocol::ensemble::EnsembleSummary;
use tuplelog_protocol::inspect::{JobSummary, ShardStatistics, SpareSummary};
use tuplelog_protocol::job::{ExitCause, JobState};
use tuplelog_protocol::timing::{CHECKPOINTS, COMMANDS};
use tuplelog_transport::config_value::parse_duration;

use super::upgrade::format_releases;
use crate::GlobalOptions;
use crate::report::format_table;

/// The text shows this many rows of a list; the JSON has all.
const MAX_ROW_COUNT: usize = 20;
/// A rank with this `compute_ratio` is named, once it has computed for `MIN_SLOW_COMPUTE_SECONDS`.
const MIN_SLOW_COMPUTE_RATIO: f64 = 2.0;
const MIN_SLOW_COMPUTE_SECONDS: f64 = 10.0;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A shard that does not answer within this time is reported as unavailable. A large cluster gets
    /// this time for each 400 shards
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Also list the shards
    #[arg(long)]
    pub shards: bool,
}

/// Everything that `status` and `top` show.
#[derive(Serialize)]
pub struct Overview {
    #[serde(flatten)]
    pub status: StatusReport,
    /// Missing if the cluster was sampled only once.
    #[serde(flatten)]
    rates: Option<Rates>,
    warnings: Vec<String>,
    #[serde(flatten)]
    pub activity: ActivityReport,
    /// Only `status` asks for it, because that takes a connection to every server.
    #[serde(flatten)]
    versions: Option<VersionsReport>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&global.get_cluster_path()?)?.with_timeout(arguments.timeout);
    let mut overview = Overview::sample(&admin).await?;
    overview.add_versions(&admin).await;
    global.print_report(&overview, &overview.format_text(&arguments))?;
    Ok(ExitCode::SUCCESS)
}

impl Overview {
    /// Samples the cluster twice, unless the first sample finds it unavailable.
    pub async fn sample(admin: &Admin) -> anyhow::Result<Self> {
        let status = get_status(admin).await?;
        if !status.serving {
            return Ok(Self::complete(admin, status, None).await);
        }
        Self::sample_after(admin, &status, COMMANDS.rate_sample_interval).await
    }

    /// Samples the cluster `interval` after `earlier`.
    pub async fn sample_after(
        admin: &Admin,
        earlier: &StatusReport,
        interval: Duration,
    ) -> anyhow::Result<Self> {
        tokio::time::sleep(interval.saturating_sub(earlier.time.elapsed())).await;
        let status = get_status(admin).await?;
        let rates = status.compute_rates(earlier);
        Ok(Self::complete(admin, status, Some(rates)).await)
    }

    async fn complete(admin: &Admin, mut status: StatusReport, rates: Option<Rates>) -> Self {
        let activity = get_activity(admin, &status).await;
        let warnings = list_warnings(&status, &activity, rates);
        status.problems.extend(activity.jobs.iter().filter_map(describe_waiting_job));
        status.problems.extend(activity.listing_error.iter().map(|cause| {
            format!("the state of the jobs is unknown: {cause}; try a longer --timeout")
        }));
        status.healthy = status.problems.is_empty();
        Self { status, rates, warnings, activity, versions: None }
    }

    async fn add_versions(&mut self, admin: &Admin) {
        if !self.status.servers.is_empty()
            && let Ok(cluster) = admin.get_cluster_status().await
        {
            let versions = admin.get_versions(&cluster).await;
            self.warnings.extend(versions.find_inactive_version().map(|version| {
                format!(
                    "every node has wire version {version}; run `tuplelog upgrade finish` to use it"
                )
            }));
            self.versions = Some(versions);
        }
    }

    pub fn format_text(&self, arguments: &Arguments) -> String {
        let Self { status, activity, .. } = self;
        let shown_agents = status.agents.iter().filter(|agent| {
            !agent.up || agent.state != "active" || status.agents.len() <= MAX_ROW_COUNT
        });
        let sections = [
            Some(self.format_summary()),
            format_section("Replay barriers", &activity.replay_barriers),
            format_section("Recoveries in progress", &activity.recoveries),
            format_section("Slow recoveries", &activity.slow_recoveries),
            format_section("Recovery from restart files", &activity.restart_file_recoveries),
            format_section("Recovery targets", &status.recovery_targets),
            format_section("Servers", &status.servers),
            format_section("Agents", &shown_agents.collect::<Vec<_>>()),
            format_section("Stragglers", &activity.stragglers),
            format_section("Blocked calls", &activity.blocked),
            format_section("Log retention", &activity.retention),
            format_section("Hot keys", &activity.hot_keys),
            format_section("Scatters", &activity.scatters),
            format_section("Time in the last minute", &activity.time_usage),
            arguments.shards.then(|| format!("Shards\n{}", format_shards(status))),
        ];
        sections.into_iter().flatten().collect::<Vec<_>>().join("\n\n")
    }

    /// Leaves out the lines that no shard has answered for, whose zeros would mislead.
    fn format_summary(&self) -> String {
        let Self { status, activity, .. } = self;
        let health = match (status.healthy, status.serving) {
            (true, _) => "healthy",
            (false, true) => "degraded",
            (false, false) => "unavailable",
        };
        let mut lines = vec![("Cluster", health.to_owned())];
        if !status.servers.is_empty() {
            lines.push(("Nodes", format_redundancy(status)));
            lines.extend(
                self.versions.as_ref().map(|versions| ("Release", format_releases(versions))),
            );
            let states =
                activity.process_counts.iter().map(|(state, count)| format!("{count} {state}"));
            let states = states.reduce(|left, right| format!("{left}, {right}"));
            lines.push(("Processes", states.unwrap_or_else(|| "none".into())));
        }
        if status.shards.iter().any(|shard| shard.statistics.is_some()) {
            let totals = &status.totals;
            lines.push((
                "Tuples",
                format!("{} live, {}", totals.tuple_count, ByteSize(totals.live_bytes)),
            ));
            lines.push(("Log", format_log_size(totals)));
        }
        if !activity.process_counts.is_empty() {
            let flushes = &status.flushes;
            lines.push(("Flushes", format_flushes(flushes, activity.retention_bytes_per_second)));
            let suspension = flushes.suspension_seconds;
            lines.extend(
                suspension.map(|seconds| ("Suspension", format!("would take about {seconds} s"))),
            );
        }
        lines.extend(self.rates.map(|Rates { operations_per_second, scatter_attempts_per_second }| {
            ("Rates", format!("{operations_per_second} operations/s, {scatter_attempts_per_second} scatter attempts/s"))
        }));
        let progress = activity.progress.iter().map(|row| ("Progress", row.to_string()));
        lines.extend(progress.take(MAX_ROW_COUNT));
        let running_jobs = activity.jobs.iter().filter(|job| job.state == JobState::Running);
        lines.extend(
            running_jobs
                .flat_map(describe_ensembles)
                .take(MAX_ROW_COUNT)
                .map(|line| ("Members", line)),
        );
        lines.extend(status.spares.iter().take(MAX_ROW_COUNT).map(|spares| {
            let SpareSummary { job, group, running_count, expected_count, .. } = spares;
            (
                "Spares",
                format!("{running_count} of {expected_count} for group {group:?} of job {job}"),
            )
        }));
        lines.extend(status.problems.iter().map(|problem| ("Problem", problem.clone())));
        lines.extend(self.warnings.iter().map(|warning| ("Warning", warning.clone())));
        lines
            .iter()
            .map(|(label, text)| format!("{label:<11}{text}"))
            .collect::<Vec<_>>()
            .join("\n")
    }
}

fn format_redundancy(status: &StatusReport) -> String {
    format!(
        "{} of {} servers and {} of {} agents up; {} of {} shards under-replicated",
        status.servers.iter().filter(|server| server.up).count(),
        status.servers.len(),
        status.agents.iter().filter(|agent| agent.up).count(),
        status.agents.len(),
        status.under_replicated_shard_count,
        status.shards.len(),
    )
}

fn format_log_size(totals: &ShardStatistics) -> String {
    format!(
        "{} determinants in {} sessions pin {}; checkpoints {}",
        totals.determinant_count,
        totals.session_count,
        ByteSize(totals.retained_bytes),
        ByteSize(totals.checkpoint_bytes),
    )
}

fn format_flushes(flushes: &FlushReport, retention_bytes_per_second: u64) -> String {
    let growth = format!("retention grows by {}/s", ByteSize(retention_bytes_per_second));
    let waiting_count = flushes.waiting_flush_count;
    match flushes.flush_round_seconds {
        None => format!("no round measured yet, {waiting_count} waiting; {growth}"),
        Some(seconds) => format!(
            "a round takes {seconds} s at {}/s, {waiting_count} waiting; {growth}, {} a round",
            ByteSize(flushes.flush_bytes_per_second),
            ByteSize(retention_bytes_per_second * seconds),
        ),
    }
}

fn describe_ensembles(job: &JobSummary) -> impl Iterator<Item = String> {
    job.ensembles.iter().map(|EnsembleSummary { group, active_count, leaving_count, retired_count }| {
        format!(
            "group {group:?} of job {}: {active_count} active, {leaving_count} leaving, {retired_count} retired",
            job.id
        )
    })
}

fn describe_waiting_job(
    JobSummary { id, space, state, shortfall, shortage, .. }: &JobSummary,
) -> Option<String> {
    if let Some(shortage) = shortage {
        return Some(format!("job {id} in space {space:?} waits for agents: {shortage}"));
    }
    if let Some(shortfall) = shortfall {
        return Some(format!(
            "job {id} in space {space:?} is suspended until it fits; {shortfall}"
        ));
    }
    (*state == JobState::Failed).then(|| {
        format!(
            "job {id} in space {space:?} has failed; see `tuplelog job events {id}`, and then \
             resume or cancel it"
        )
    })
}

fn describe_failed_spares(spares: &SpareSummary) -> Option<String> {
    let SpareSummary { job, group, failed_agent_count, failure, .. } = spares;
    Some(format!(
        "the spares for group {group:?} of job {job} keep exiting on {failed_agent_count} agents ({}); \
         the log of the agent has their output",
        match failure.as_ref()? {
            // A spare without an assignment has no other reason for that cause.
            cause if cause.ends_with(&ExitCause::ProgramOutdated.to_string()) =>
                "its program names TUPLELOG_RANK or TUPLELOG_SIZE",
            cause => cause,
        }
    ))
}

fn list_warnings(
    status: &StatusReport,
    activity: &ActivityReport,
    rates: Option<Rates>,
) -> Vec<String> {
    // The shards answer at different times, so a busy space can have every process in some answer.
    let is_idle = rates.is_some_and(|rates| rates.operations_per_second == 0);
    // A process that is cut off can still have a waiter, so a fault looks like a deadlock.
    let has_no_fault = status.healthy && status.idle_time >= COMMANDS.fault_detection_time;
    let blocked = activity.blocked_spaces.iter().filter(|_| is_idle && has_no_fault).map(|space| {
        format!("every process in space {space:?} is blocked on a template; if this lasts, it is a deadlock")
    });
    let straggler = activity.stragglers.first().and_then(|row| {
        Some(format!(
            "{} blocked processes in space {:?} may be waiting for {} (host {}, pid {}), whose last \
             call was {} s ago; if it hangs, use `tuplelog process restart`",
            row.blocked_process_count, row.space, row.process, row.host.as_ref()?, row.pid?, row.seconds_since_call?
        ))
    });
    let failed = activity.process_counts.get("failed").map(|count| {
        format!("{count} processes have failed; `tuplelog process inspect NAME` shows their output")
    });
    let unassigned = Some(activity.unassigned_process_count)
        .filter(|&count| count > 0)
        .map(|count| format!("there is no free slot for {count} processes; start another agent"));
    let over_budget =
        || activity.slow_recoveries.iter().filter(|row| row.replay_seconds > row.budget_seconds);
    let slow_recoveries = over_budget().max_by_key(|row| row.replay_seconds).map(|slowest| {
        format!(
            "the recovery of {} processes would exceed the replay budget; {:?} would replay for {} s; \
             checkpoint whenever one is due, or add servers if flushes wait",
            over_budget().count(),
            slowest.process,
            slowest.replay_seconds,
        )
    });
    let quarantined = status.agents.iter().filter_map(|agent| {
        Some(format!("{} is quarantined: {}", agent.name, agent.quarantine_reason.as_ref()?))
    });
    let nearly_full = status.servers.iter().filter(|server| server.up && server.pressure == "high");
    let nearly_full =
        nearly_full.map(|server| format!("{} is near its disk or memory limit", server.name));
    blocked
        .chain(straggler)
        .chain(failed)
        .chain(unassigned)
        .chain(slow_recoveries)
        .chain(describe_missed_deadline(&status.racks))
        .chain(quarantined.take(MAX_ROW_COUNT))
        .chain(status.peer_checkpoint_warnings.iter().take(MAX_ROW_COUNT).cloned())
        .chain(status.spares.iter().filter_map(describe_failed_spares).take(MAX_ROW_COUNT))
        .chain(nearly_full)
        .chain(activity.time_usage.iter().find_map(describe_slow_rank))
        .collect()
}

/// A rank that waits more than it computes is not the one that its peers wait for.
fn describe_slow_rank(row: &TimeUsageRow) -> Option<String> {
    let TimeUsageRow { space, process, host, compute_ratio, .. } = row;
    let is_busy = row.compute_seconds >= row.wait_seconds.max(MIN_SLOW_COMPUTE_SECONDS);
    (is_busy && *compute_ratio >= MIN_SLOW_COMPUTE_RATIO).then(|| {
        format!(
            "{process} in space {space:?} computes {compute_ratio} times as long as the median of \
             its group; check its share of the work, and its host {host}"
        )
    })
}

/// Names the first rack whose loss would miss the deadline, unless no agent has a process.
fn describe_missed_deadline(racks: &[RackRow]) -> Option<String> {
    racks.iter().find(|rack| rack.process_count > 0)?;
    let mut failing = racks.iter().filter(|rack| !rack.meets_recovery_deadline);
    let first = failing.next()?;
    Some(format!(
        "the loss of {} of {} racks would miss the recovery deadline of {} s; for {:?}, {}",
        1 + failing.count(),
        racks.len(),
        CHECKPOINTS.recovery_deadline.as_secs(),
        first.name,
        first.reasons.join("; "),
    ))
}

fn format_section(title: &str, rows: &[impl Serialize]) -> Option<String> {
    let (shown, omitted) = rows.split_at(rows.len().min(MAX_ROW_COUNT));
    let mut text = format!("{title}\n{}", format_table(shown));
    if !omitted.is_empty() {
        text += &format!("\nand {} more; see --json", omitted.len());
    }
    (!rows.is_empty()).then_some(text)
}

fn format_shards(status: &StatusReport) -> String {
    let rows = status.shards.iter().map(|shard| {
        serde_json::json!({
            "name": shard.name,
            "available": shard.available,
            "replicas": format!("{}/{}", shard.current_replica_count, shard.target_replica_count),
            "leader": shard.leader,
            "servers": shard.servers,
            "tuple_count": shard.statistics.map(|statistics| statistics.tuple_count),
            "chunk_count": shard.statistics.map(|statistics| statistics.chunk_count),
        })
    });
    format_table(&rows.collect::<Vec<_>>())
}

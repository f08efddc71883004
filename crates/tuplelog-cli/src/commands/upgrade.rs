//! `tuplelog upgrade`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::ensure;
use tuplelog_admin::Admin;
use tuplelog_admin::status::get_status;
use tuplelog_admin::upgrade::{ReleaseRow, VersionsReport};
use tuplelog_protocol::timing::{POLLING, SERVERS};
use tuplelog_protocol::version::{Release, WIRE_VERSION};
use tuplelog_transport::config_value::parse_duration;

use crate::GlobalOptions;
use crate::report::print_notice;

/// A text names this many nodes of a list, and counts more.
const MAX_NAMED_NODE_COUNT: usize = 4;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Wait until every server answers and every shard has all its replicas, so that the next node may restart
    Wait(WaitArguments),
    /// Use the formats and features of this release, once every node runs it. No server can go back afterwards
    Finish,
}

#[derive(Debug, clap::Args)]
pub struct WaitArguments {
    /// Also wait until this server runs the release of this command
    #[arg(long = "server", value_name = "NAME")]
    servers: Vec<String>,
    /// The same for this agent
    #[arg(long = "agent", value_name = "NAME")]
    agents: Vec<String>,
    /// Fail if the cluster is not ready after this time
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
    timeout: Duration,
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&global.get_cluster_path()?)?;
    let versions = match arguments {
        Arguments::Wait(arguments) => wait_until_ready(&admin, &arguments).await?,
        Arguments::Finish => finish_upgrade(&admin).await?,
    };
    global.print_report(&versions, &format_releases(&versions))?;
    Ok(ExitCode::SUCCESS)
}

/// The control leader may describe the time before a restart, so the cluster must stay ready for as long as it
/// believes a report.
async fn wait_until_ready(
    admin: &Admin,
    arguments: &WaitArguments,
) -> anyhow::Result<VersionsReport> {
    let (admin, started_at) = (&admin.with_timeout(SERVERS.report_lifetime), Instant::now());
    let (mut ready_since, mut last_problem) = (None, String::new());
    loop {
        let sampled_at = Instant::now();
        match check_readiness(admin, arguments).await? {
            Ok(versions) => {
                if sampled_at
                    >= *ready_since.get_or_insert_with(Instant::now) + SERVERS.report_lifetime
                {
                    return Ok(versions);
                }
            }
            Err(problem) => {
                let timeout = arguments.timeout;
                ensure!(
                    started_at.elapsed() < timeout,
                    "not ready after --timeout {timeout:?}: {problem}"
                );
                if problem != last_problem {
                    print_notice!("tuplelog: waiting: {problem}");
                }
                (ready_since, last_problem) = (None, problem);
            }
        }
        tokio::time::sleep(POLLING.background_interval).await;
    }
}

/// The inner error is what the cluster still lacks.
async fn check_readiness(
    admin: &Admin,
    WaitArguments { servers, agents, .. }: &WaitArguments,
) -> anyhow::Result<Result<VersionsReport, String>> {
    if let Some(problem) = get_status(admin).await?.problems.into_iter().next() {
        return Ok(Err(problem));
    }
    let versions = match admin.get_cluster_status().await {
        Ok(cluster) => admin.get_versions(&cluster).await,
        Err(error) => return Ok(Err(error.to_string())),
    };
    let rows = || versions.releases.iter();
    if let Some(row) = rows().find(|row| row.role == "server" && row.release.is_none()) {
        return Ok(Err(format!(
            "server {:?} does not answer; start it, or declare it lost",
            row.name
        )));
    }
    let own_release = Release::get_own().name;
    for (role, names) in [("server", servers), ("agent", agents)] {
        for name in names {
            if !rows().any(|row| {
                (row.role, &row.name, row.release.as_ref()) == (role, name, Some(&own_release))
            }) {
                return Ok(Err(format!("no {role} {name:?} reports release {own_release}")));
            }
        }
    }
    if admin.has_unverified_replica().await? {
        return Ok(Err("a restarted server has yet to verify its replicas".into()));
    }
    Ok(Ok(versions))
}

/// It is safe to repeat, and to interrupt: the servers learn the version from each other too.
async fn finish_upgrade(admin: &Admin) -> anyhow::Result<VersionsReport> {
    let cluster = admin.get_cluster_status().await?;
    let versions = admin.get_versions(&cluster).await;
    let old_rows = Vec::from_iter(
        versions.releases.iter().filter(|row| row.wire_version < Some(WIRE_VERSION)),
    );
    ensure!(
        old_rows.is_empty(),
        "release {} is not reported by {}; upgrade and start every node, or declare a server lost",
        Release::get_own().name,
        format_nodes(&old_rows)
    );
    let versions = admin.activate_version(&cluster, WIRE_VERSION).await;
    let silent_rows = Vec::from_iter(
        versions.releases.iter().filter(|row| row.role == "server" && row.release.is_none()),
    );
    ensure!(
        silent_rows.is_empty(),
        "the activation is not confirmed by {}; repeat this command, whose credential must not be restricted",
        format_nodes(&silent_rows)
    );
    Ok(versions)
}

/// Returns one line that says which nodes run which release.
pub fn format_releases(versions: &VersionsReport) -> String {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for row in &versions.releases {
        groups.entry(row.release.as_deref().unwrap_or("unknown")).or_default().push(row);
    }
    let describe_group = |(release, rows): (&&str, &Vec<_>)| match groups.len() {
        1 => format!("{release} on every node"),
        _ => format!("{release} on {}", format_nodes(rows)),
    };
    Vec::from_iter(groups.iter().map(describe_group)).join("; ")
}

fn format_nodes(rows: &[&ReleaseRow]) -> String {
    let parts = rows.chunk_by(|left, right| left.role == right.role).map(|rows| {
        let (role, names) =
            (rows[0].role, Vec::from_iter(rows.iter().map(|row| row.name.as_str())));
        match names.len() {
            1 => format!("the {role} {}", names[0]),
            ..=MAX_NAMED_NODE_COUNT => format!("the {role}s {}", names.join(", ")),
            count => format!("{count} {role}s"),
        }
    });
    Vec::from_iter(parts).join(" and ")
}

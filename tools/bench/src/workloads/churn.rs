//! `churn`: short-lived processes, through the failure and the return of a server.

use std::time::{Duration, Instant};

use anyhow::Result;
use tuplelog_protocol::inspect::ProcessState;

use crate::driver::{Bench, Run};
use crate::plan::Pattern;
use crate::report::Report;
use crate::usage::measure_servers;

/// Shards hear of finished processes about once a second.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Runs the workload. The server fails only in a local cluster that keeps a majority without it.
pub async fn run_churn(bench: &Bench) -> Result<Report> {
    let (target, options) = (&bench.target, &bench.options);
    let mut cluster = target.local.is_some().then(|| target.open_local_cluster()).transpose()?;
    let initial_session_count = target.get_status().await?.totals.session_count;
    let group = options.create_group("worker", Pattern::Churn, options.processes);
    let mut run = Run::prepare(bench, vec![group]).await?;
    let schedule = run.start_load().await?;
    let mut failover_count = 0;
    if let Some(cluster) = cluster.as_mut().filter(|_| options.servers >= 3) {
        let name = target.find_control_leader().await?.name;
        run.wait_until(schedule.get_instant(schedule.seconds / 3)).await?;
        cluster.kill_node(&name)?;
        run.wait_until(schedule.get_instant(2 * schedule.seconds / 3)).await?;
        cluster.spawn_node(&name)?;
        failover_count += 1;
    }
    let results = run.finish(&schedule).await?;

    let deadline = Instant::now() + SETTLE_TIMEOUT;
    let session_count = loop {
        let session_count = target.get_status().await?.totals.session_count;
        if session_count <= initial_session_count || Instant::now() >= deadline {
            break session_count;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let mut report = results.create_report();
    report.add_detail("finished_process_count", results.get_step_counts().sum::<u64>());
    report.add_detail("failover_count", failover_count);
    report.add_detail("session_count", session_count);
    if let Some(cluster) = &cluster {
        report.add_detail("server_memory_bytes", measure_servers(cluster)?.memory_bytes);
        // Other users of a given cluster have session rows too.
        if session_count > initial_session_count {
            let mut unfinished = target.list_processes().await?;
            unfinished.retain(|process| process.state != ProcessState::Finished);
            let names: Vec<_> = unfinished.into_iter().map(|process| process.name).collect();
            report.add_problem(format!(
                "{session_count} session rows remain; the unfinished processes are {names:?}"
            ));
        }
    }
    Ok(report)
}

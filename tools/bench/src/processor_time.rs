//! The processor time that the components of a local cluster and its workers use for each call.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use procfs::process::Process;
use tuplelog_local::{LocalCluster, NodeRole};

use crate::report::Report;

/// The processes of a job on a local cluster, by process id.
pub struct JobProcesses {
    servers: Vec<i32>,
    /// The other processes, each with the name of its component.
    others: Vec<(&'static str, i32)>,
}

/// The processor time that each component had used at one moment.
pub struct ProcessorSample {
    taken_at: Instant,
    /// By component and thread id for a server, and by component and process id otherwise.
    times: BTreeMap<(String, i32), Duration>,
}

/// The mean number of cores that each component occupied between two samples.
pub struct ProcessorUsage(BTreeMap<String, f64>);

impl JobProcesses {
    /// Lists the processes that run now.
    pub fn find(cluster: &LocalCluster) -> Result<Self> {
        let list_nodes = |role| {
            cluster.nodes().iter().filter(move |node| node.role == role).map(|node| node.pid as i32)
        };
        let mut others: BTreeSet<_> = list_nodes(NodeRole::Agent).map(|id| ("agent", id)).collect();
        for worker in cluster.list_all_workers()? {
            others.insert(("worker", worker.handle.pid() as i32));
            others.extend(worker.handle.find_parent().map(|shim| ("shim", shim.pid() as i32)));
        }
        Ok(Self {
            servers: list_nodes(NodeRole::Server).collect(),
            others: others.into_iter().collect(),
        })
    }

    /// Omits the processes and threads that have exited.
    pub fn take_sample(&self) -> Result<ProcessorSample> {
        let (taken_at, mut times) = (Instant::now(), BTreeMap::new());
        for &(component, process_id) in &self.others {
            let time = clock_getcpuclockid(Pid::from_raw(process_id)).and_then(|clock| clock.now());
            times.extend(time.map(|time| ((component.to_owned(), process_id), time.into())));
        }
        for &process_id in &self.servers {
            for thread in Process::new(process_id)?.tasks()?.flatten() {
                if let (Ok(stat), Ok(schedstat)) = (thread.stat(), thread.schedstat()) {
                    let time = Duration::from_nanos(schedstat.sum_exec_runtime);
                    times.insert((get_server_component(&stat.comm), thread.tid), time);
                }
            }
        }
        Ok(ProcessorSample { taken_at, times })
    }
}

/// Returns `server/tuple` for the thread `tuple-3`.
fn get_server_component(thread_name: &str) -> String {
    let is_suffix = |character: char| character.is_ascii_digit() || character == '-';
    format!("server/{}", thread_name.trim_end_matches(is_suffix))
}

impl ProcessorUsage {
    /// Counts a thread that is missing from `first` from its start.
    pub fn between(first: &ProcessorSample, last: &ProcessorSample) -> Self {
        let interval = last.taken_at - first.taken_at;
        let mut core_counts = BTreeMap::new();
        for (key, time) in &last.times {
            let used_time = time.saturating_sub(first.times.get(key).copied().unwrap_or_default());
            *core_counts.entry(key.0.clone()).or_default() += used_time.div_duration_f64(interval);
        }
        Self(core_counts)
    }

    fn sum_core_counts(&self, prefix: &str) -> f64 {
        let entries = self.0.iter().filter(|(component, _)| component.starts_with(prefix));
        entries.map(|(_, core_count)| core_count).sum()
    }

    /// Adds the figures for a load of `call_rate` calls per second.
    pub fn add_details(&self, report: &mut Report, call_rate: f64) {
        let to_microseconds = |core_count: f64| 1e6 * core_count / call_rate;
        report.add_detail("steady_ops_per_second", call_rate);
        report.add_detail("call_cpu_microseconds", to_microseconds(self.sum_core_counts("")));
        for component in ["worker", "shim", "agent", "server"] {
            let core_count = self.sum_core_counts(component);
            report.add_detail(&format!("{component}_cpu_cores"), core_count);
            let key = format!("{component}_call_cpu_microseconds");
            report.add_detail(&key, to_microseconds(core_count));
        }
        let threads = self.0.iter().filter_map(|(component, &core_count)| {
            Some((component.strip_prefix("server/")?, to_microseconds(core_count)))
        });
        report.add_detail("server_thread_call_cpu_microseconds", BTreeMap::from_iter(threads));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measurement::Measurement;

    fn create_sample(taken_at: Instant, times: &[(&str, i32, u64)]) -> ProcessorSample {
        let times = (times.iter())
            .map(|&(name, id, millis)| ((name.to_owned(), id), Duration::from_millis(millis)));
        ProcessorSample { taken_at, times: times.collect() }
    }

    #[test]
    fn time_per_call_sums_the_threads_of_a_component_and_omits_those_that_exited() {
        let (start, engine) = (Instant::now(), &get_server_component("tuple-12"));
        let first = create_sample(start, &[("worker", 1, 500), ("worker", 2, 9), (engine, 3, 0)]);
        let last = create_sample(
            start + Duration::from_secs(2),
            &[("worker", 1, 1500), (engine, 3, 250), (engine, 4, 250)],
        );
        let mut report = Report::new(&Measurement::default());
        ProcessorUsage::between(&first, &last).add_details(&mut report, 1000.0);
        assert_eq!(report.details["worker_call_cpu_microseconds"], 500.0);
        assert_eq!(report.details["server_thread_call_cpu_microseconds"]["tuple"], 250.0);
        assert_eq!(report.details["call_cpu_microseconds"], 750.0);
    }
}

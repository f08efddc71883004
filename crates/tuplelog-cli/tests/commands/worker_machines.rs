//! A coupled job on worker machines whose links are bad. `--nocapture` shows the times and the speeds.

use std::thread;
use std::time::{Duration, Instant};

use tuplelog_admin::status::StatusReport;
use tuplelog_local::{LocalCluster, LocalError, LocalOptions, Signal};

use crate::backlog::wait_for_status;
use crate::health::{
    RingJob, count_steps, get_worker_ip, measure_recovery, read_call_times, repeat_during,
    wait_for_steps,
};
use crate::network::{PrivateNetwork, run_in_private_network};
use crate::standbys::prepare_hang;
use crate::support::{TestCluster, wait_until};

const LEASE: Duration = Duration::from_secs(10);
/// Each step needs two calls of every worker.
const MIN_STEP_COUNT: u64 = 10;

fn list_evicted_servers(status: &StatusReport) -> Vec<&str> {
    let evicted = status.servers.iter().filter(|server| server.eviction.is_some());
    evicted.map(|server| server.name.as_str()).collect()
}

fn count_processes(status: &StatusReport, agent: &str) -> u32 {
    status.agents.iter().find(|row| row.name == agent).unwrap().process_count
}

impl RingJob {
    /// Drops the packets between the machine `agent` and `servers` that match `expression`.
    fn drop_packets(
        &self,
        network: &PrivateNetwork,
        agent: &str,
        servers: &[u32],
        expression: &str,
    ) {
        let get_ip =
            |index| self.cluster.0.get_node(&format!("server-{index}")).unwrap().ip.to_string();
        let (machine, servers) =
            (self.get_machine_ips(agent), Vec::from_iter(servers.iter().map(get_ip)).join(","));
        for (source, destination) in [(&machine, &servers), (&servers, &machine)] {
            let rule = format!("ip saddr {{ {source} }} ip daddr {{ {destination} }} {expression}");
            network.drop_packets(rule.trim_end());
        }
    }

    /// Waits until `status` names `agent-1` and the job runs without it. Only its worker may restart.
    #[track_caller]
    fn expect_move(&self) {
        let status = measure_recovery(self, || {
            wait_for_status(&self.cluster, "status names the machine", |status| {
                assert!(list_evicted_servers(status).len() <= 1, "{:?}", status.problems);
                status.agents.iter().any(|row| row.name == "agent-1" && row.process_count == 0)
                    && status
                        .agents
                        .iter()
                        .any(|row| row.name == "agent-1" && (!row.up || row.state == "quarantined"))
            })
        });
        println!("{:?}", status.problems);
        self.assert_replicas_have_not_moved();
        let restart_count = &self.cluster.get_json("job list")[0]["restart_count"];
        assert_eq!(restart_count, 1, "{}", self.cluster.get_json("job events test"));
    }

    /// Waits until `status` advises a drain of `agent-1`, or names it after its worker has moved. The job
    /// must then make steps for two leases, and at least `min_step_count`, while the fault lasts.
    #[track_caller]
    fn expect_blame_and_progress(&self, min_step_count: u64) {
        wait_until("status names the machine", || {
            let status = wait_for_status(&self.cluster, "status answers", |status| status.serving);
            assert!(list_evicted_servers(&status).len() <= 1, "{:?}", status.problems);
            let is_advice =
                |text: &String| text.contains("agent-1 is blamed") && text.contains("node drain");
            let is_marked = (status.agents.iter())
                .any(|row| row.name == "agent-1" && (!row.up || row.state == "quarantined"));
            (status.problems.iter().any(is_advice)
                || is_marked && count_processes(&status, "agent-1") == 0)
                .then_some(())
        });
        let (start, first_step) = (Instant::now(), count_steps());
        while start.elapsed() < 2 * LEASE || count_steps() < first_step + min_step_count {
            let step = count_steps();
            wait_until("the job makes a step", || (count_steps() > step).then_some(()));
        }
        let step_time = start.elapsed() / count_steps().saturating_sub(first_step).max(1) as u32;
        println!("a step takes {step_time:.2?}, against {:.2?}", self.normal_step_time);
        self.assert_replicas_have_not_moved();
    }

    /// Every call of `agent-1` completes, so `status` advises a drain and no worker restarts.
    #[track_caller]
    fn expect_progress_on_slow_machine(&self) {
        self.expect_blame_and_progress(MIN_STEP_COUNT);
        self.assert_workers_have_not_restarted();
    }

    /// Random loss can hold up a call for the lease. Only then may a worker restart, and only `slow_rank`.
    #[track_caller]
    fn assert_restarts_follow_stalls(&self, slow_rank: i64) {
        let restart_count = self.cluster.get_json("job list")[0]["restart_count"].as_u64().unwrap();
        // The successor runs on a machine without a fault.
        assert!(restart_count <= 1, "{}", self.cluster.get_json("job events test"));
        for incarnation in 1..=restart_count {
            let opened_at = wait_until("each restart has been one of the slow rank", || {
                read_call_times(slow_rank, incarnation + 1).first().copied()
            });
            let mut times = read_call_times(slow_rank, incarnation);
            times.retain(|time| *time < opened_at);
            // The stalled call may complete while its report is on the way.
            let min_end = times[times.len() - 1] - LEASE / 2;
            times.push(opened_at);
            let gaps = times.windows(2).filter(|pair| pair[1] >= min_end);
            let gap = gaps.map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap();
            let ages = Vec::from_iter(times.iter().rev().take(12).map(|time| opened_at - *time));
            assert!(
                gap >= LEASE,
                "rank {slow_rank} was restarted after a stall of only {gap:?}: {ages:?}"
            );
        }
    }
}

fn check_link_fault(servers: &[u32], expression: &str) {
    run_in_private_network(|network| {
        let job = RingJob::start();
        job.drop_packets(network, "agent-1", servers, expression);
        job.expect_move();
    });
}

const ALL_SERVERS: [u32; 5] = [0, 1, 2, 3, 4];

fn check_packet_loss(percentage: u32, min_step_count: u64) {
    run_in_private_network(|network| {
        let job = RingJob::start();
        let worker = job.cluster.0.list_workers("agent-1").unwrap().remove(0);
        let slow_rank = worker.name.strip_prefix("worker-").unwrap().parse().unwrap();
        let expression = format!("numgen random mod 100 < {percentage}");
        job.drop_packets(network, "agent-1", &ALL_SERVERS, &expression);
        job.expect_blame_and_progress(min_step_count);
        job.assert_restarts_follow_stalls(slow_rank);
    });
}

#[test]
fn job_progresses_while_a_machine_loses_most_packets() {
    check_packet_loss(60, 1);
}

#[test]
fn workers_stay_on_a_machine_that_loses_some_packets() {
    check_packet_loss(15, MIN_STEP_COUNT);
}

#[test]
fn workers_leave_a_machine_that_drops_large_packets() {
    check_link_fault(&ALL_SERVERS, "ip length > 1400");
}

#[test]
fn workers_leave_a_machine_that_misses_two_servers() {
    check_link_fault(&[1, 3], "");
}

#[test]
fn workers_stay_on_a_machine_with_a_long_delay() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        let ip = job.cluster.0.get_node("agent-1").unwrap().ip;
        for ip in [ip, get_worker_ip(ip)] {
            network.delay_connections(ip, Duration::from_millis(50));
        }
        job.expect_progress_on_slow_machine();
    });
}

#[test]
fn workers_stay_on_a_machine_that_is_stopped_most_of_the_time() {
    run_in_private_network(|_| {
        let job = RingJob::start();
        let (cluster, worker) =
            (&job.cluster.0, job.cluster.0.list_workers("agent-1").unwrap().remove(0));
        let stop_machine = || {
            cluster.pause_node("agent-1").unwrap();
            worker.handle.send_signal(Signal::STOP);
            thread::sleep(Duration::from_millis(450));
            worker.handle.send_signal(Signal::CONT);
            cluster.resume_node("agent-1").unwrap();
        };
        repeat_during(stop_machine, || job.expect_progress_on_slow_machine());
    });
}

#[test]
fn brief_outage_of_a_machine_restarts_no_worker_and_evicts_no_server() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        job.drop_packets(network, "agent-1", &ALL_SERVERS, "");
        thread::sleep(Duration::from_secs(6));
        network.heal_links();
        for _ in 0..4 {
            wait_for_steps("the job runs after the outage");
            let status = wait_for_status(&job.cluster, "status answers", |status| status.serving);
            assert_eq!(list_evicted_servers(&status), [""; 0]);
        }
        assert_eq!(job.cluster.get_json("job list")[0]["restart_count"], 0);
    });
}

#[test]
fn job_continues_while_three_machines_each_miss_another_server() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        (0..3).for_each(|index| job.drop_packets(network, &format!("agent-{index}"), &[index], ""));
        measure_recovery(&job, || {
            wait_for_status(&job.cluster, "no bad link is in use", |status| {
                list_evicted_servers(status).len() == 2
                    && status.agents.iter().any(|row| row.process_count == 0)
            })
        });
        job.assert_replicas_have_not_moved();
    });
}

#[test]
fn standby_does_not_wait_on_an_idle_machine_that_misses_most_servers() {
    run_in_private_network(|network| {
        let options =
            LocalOptions { server_count: 5, agent_count: 4, slot_count: 1, ..Default::default() };
        let job = RingJob::start_with(TestCluster::start_with(options), "--standby");
        let status = wait_for_status(&job.cluster, "status answers", |status| status.healthy);
        let find_agent =
            |count| &status.agents.iter().find(|row| row.process_count == count).unwrap().name;
        let (idle_agent, lost_agent) = (find_agent(0), find_agent(1));
        let followers =
            ALL_SERVERS.into_iter().filter(|index| job.victim.name != format!("server-{index}"));
        job.drop_packets(network, idle_agent, &Vec::from_iter(followers.take(3)), "");
        job.cluster.0.kill_machine(lost_agent).unwrap();
        let status = measure_recovery(&job, || {
            wait_for_status(&job.cluster, "the process has moved", |status| {
                status.serving && count_processes(status, lost_agent) == 0
            })
        });
        assert_eq!(
            (count_processes(&status, idle_agent), list_evicted_servers(&status).len()),
            (0, 0)
        );
    });
}

#[test]
fn healed_machine_takes_the_processes_that_have_no_other_slot() {
    run_in_private_network(|network| {
        let options =
            LocalOptions { server_count: 5, agent_count: 3, slot_count: 1, ..Default::default() };
        let job = RingJob::start_with(TestCluster::start_with(options), "");
        job.drop_packets(network, "agent-1", &[0, 1, 2], "");
        job.expect_move();
        network.heal_links();
        let status = wait_for_status(&job.cluster, "the links work", |status| status.healthy);
        let crowded = status.agents.iter().find(|row| row.process_count == 2).unwrap();
        job.cluster.0.kill_machine(&crowded.name).unwrap();
        let status = measure_recovery(&job, || {
            wait_for_status(&job.cluster, "the lease has expired", |status| {
                status.serving && count_processes(status, &crowded.name) == 0
            })
        });
        assert!(
            status.agents.iter().any(|row| row.name == "agent-1" && row.state == "quarantined")
        );
        assert_eq!(job.cluster.get_json("job list")[0]["pending_count"], 0);
    });
}

#[test]
fn worker_that_has_not_opened_its_process_outlives_its_agent() {
    check_worker_outlives_agent(LocalCluster::kill_node, Signal::KILL);
}

#[test]
fn worker_without_a_handle_outlasts_the_pause_of_its_agent_until_it_stops_too() {
    check_worker_outlives_agent(LocalCluster::pause_node, Signal::STOP);
}

#[test]
fn worker_without_a_handle_outlasts_an_agent_that_hangs() {
    let mut cluster = TestCluster::start(2);
    let hang_agent = prepare_hang(&mut cluster, "agent-0");
    cluster.expect_exit("run --detach --space test -n 2 -- sleep 600", 0);
    wait_until("the worker starts", || cluster.0.list_workers("agent-0").unwrap().pop());
    hang_agent(&cluster);
    let is_down =
        |status: &StatusReport| status.agents.iter().any(|row| row.name == "agent-0" && !row.up);
    wait_for_status(&cluster, "the lease of the agent has expired", is_down);
    thread::sleep(LEASE / 2);
    let workers = cluster.0.list_workers("agent-1").unwrap();
    assert_eq!(workers.iter().filter(|worker| worker.space == "test").count(), 1);
}

/// Applies `stop_agent` to the agent of a worker, and after the lease sends `signal` to that worker.
fn check_worker_outlives_agent(
    stop_agent: fn(&LocalCluster, &str) -> Result<(), LocalError>,
    signal: Signal,
) {
    let cluster = TestCluster::start(2);
    cluster.expect_exit("run --detach --space test -n 1 -- sleep 600", 0);
    let (agent, worker) = wait_until("the worker starts", || {
        let find_worker = |agent| Some((agent, cluster.0.list_workers(agent).unwrap().pop()?));
        ["agent-0", "agent-1"].into_iter().find_map(find_worker)
    });
    stop_agent(&cluster.0, agent).unwrap();
    let is_down =
        |status: &StatusReport| status.agents.iter().any(|row| row.name == agent && !row.up);
    wait_for_status(&cluster, "the lease of the agent has expired", is_down);
    thread::sleep(LEASE / 2);
    assert_eq!(count_processes(&wait_for_status(&cluster, "status answers", is_down), agent), 1);

    worker.handle.send_signal(signal);
    wait_for_status(&cluster, "the process has moved", |status| {
        is_down(status) && count_processes(status, agent) == 0
    });
}

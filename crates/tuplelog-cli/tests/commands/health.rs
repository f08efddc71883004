//! A coupled job on servers that are running, but slow, full or unreachable for some clients.
//!
//! The faulty server is always the control leader. `--nocapture` shows the times and the speeds.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use tuplelog::{FieldType, OpenOptions, template};
use tuplelog_admin::status::StatusReport;
use tuplelog_local::{LocalOptions, Node, NodeRole};

use crate::backlog::{create_item, open_process, wait_for_status};
use crate::network::run_in_private_network;
use crate::support::{Background, TestCluster, wait_until};

const WORKER_COUNT: i64 = 3;
const HALO_BYTES: usize = 4 << 10;
const COMPUTE_TIME: Duration = Duration::from_millis(20);
/// Enough steps to use every tuple shard.
const STEP_COUNT: u64 = 60;

/// Workers connect from another address than their agent, so that a rule can tell them apart.
pub fn get_worker_ip(agent_ip: Ipv4Addr) -> Ipv4Addr {
    agent_ip | Ipv4Addr::new(0, 0, 128, 0)
}

/// Passes a halo around a ring in each step. The length of the file `steps` counts the steps.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_ring_worker() {
    let agent_ip = std::env::var("TUPLELOG_SOURCE_IP").unwrap().parse().unwrap();
    let mut process = OpenOptions::new().source_ip(get_worker_ip(agent_ip).into()).open().unwrap();
    let rank = i64::from(process.rank().unwrap());
    let restored = process.restored_checkpoint();
    let first_step = restored.map_or(0, |bytes| i64::from_le_bytes(bytes.try_into().unwrap()));
    let path = std::env::temp_dir().join("steps");
    let counter = std::fs::File::options().create(true).append(true).open(path).unwrap();
    let mut call_times =
        std::fs::File::create(get_call_times_path(rank, process.incarnation().0)).unwrap();
    if process.is_replaying() {
        std::fs::File::create(get_replay_marker_path(rank, process.incarnation().0)).unwrap();
    }
    let mut record_call = || {
        let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        std::io::Write::write_all(&mut call_times, &time.to_le_bytes()).unwrap();
    };
    record_call();
    for step in first_step..100_000 {
        thread::sleep(if process.is_replaying() { Duration::ZERO } else { COMPUTE_TIME });
        process.put(create_item(step * WORKER_COUNT + rank, HALO_BYTES)).unwrap();
        record_call();
        let id = step * WORKER_COUNT + (rank + 1) % WORKER_COUNT;
        let halo = process.take(&template!["item", id, FieldType::Bytes]).unwrap();
        record_call();
        assert!(halo == create_item(id, HALO_BYTES));
        if rank == 0 {
            counter.set_len(step as u64).unwrap();
        }
        if process.is_checkpoint_due() {
            process.checkpoint((step + 1).to_le_bytes().to_vec()).unwrap();
        }
    }
}

fn get_call_times_path(rank: i64, incarnation: u64) -> std::path::PathBuf {
    std::env::temp_dir().join(format!("call-times-{rank}-{incarnation}"))
}

fn get_replay_marker_path(rank: i64, incarnation: u64) -> std::path::PathBuf {
    std::env::temp_dir().join(format!("replay-{rank}-{incarnation}"))
}

/// Returns whether the log of one incarnation of `rank` had a call after its checkpoint.
pub fn has_replayed(rank: i64, incarnation: u64) -> bool {
    get_replay_marker_path(rank, incarnation).exists()
}

/// Returns the Unix times at which the open and each call of one incarnation of `rank` have completed.
pub fn read_call_times(rank: i64, incarnation: u64) -> Vec<Duration> {
    let bytes = std::fs::read(get_call_times_path(rank, incarnation)).unwrap_or_default();
    bytes
        .as_chunks()
        .0
        .iter()
        .map(|&time| Duration::from_millis(u64::from_le_bytes(time)))
        .collect()
}

pub fn count_steps() -> u64 {
    std::fs::metadata(std::env::temp_dir().join("steps")).map_or(0, |metadata| metadata.len())
}

/// Returns the mean time of a step.
#[track_caller]
pub fn wait_for_steps(description: &str) -> Duration {
    let (start, target) = (Instant::now(), count_steps() + STEP_COUNT);
    wait_until(description, || (count_steps() >= target).then_some(()));
    println!("{description}: {STEP_COUNT} steps in {:.2?}", start.elapsed());
    start.elapsed() / STEP_COUNT as u32
}

/// Three agents with one worker each.
pub struct RingJob {
    _run: Background,
    pub cluster: TestCluster,
    pub victim: Node,
    /// The servers of each shard before the fault.
    placement: Vec<Vec<String>>,
    pub normal_step_time: Duration,
    worker_pids: BTreeSet<u32>,
}

impl RingJob {
    pub fn start() -> Self {
        Self::start_with(start_cluster(5), "")
    }

    pub fn start_with(cluster: TestCluster, options: &str) -> Self {
        let mut command =
            cluster.build_command(&format!("run --space test -n {WORKER_COUNT} {options} --"));
        command.arg(std::env::current_exe().unwrap());
        let run =
            Background::spawn(command.args(["--exact", "health::run_ring_worker", "--ignored"]));
        wait_for_steps("the job starts");
        let normal_step_time = wait_for_steps("the job runs before the fault");
        let status = wait_for_status(&cluster, "the cluster is healthy", |status| {
            status.healthy && status.servers.iter().all(|server| server.leader_count > 1)
        });
        let victim = cluster.0.get_node(status.shards[0].leader.as_ref().unwrap()).unwrap().clone();
        Self {
            _run: run,
            normal_step_time,
            placement: list_shard_servers(&status),
            victim,
            worker_pids: list_worker_pids(&cluster),
            cluster,
        }
    }

    fn get_agent_ip(&self) -> Ipv4Addr {
        self.cluster.0.get_node("agent-1").unwrap().ip
    }

    /// Returns the addresses of `agent` and its workers, as the elements of an nftables set.
    pub fn get_machine_ips(&self, agent: &str) -> String {
        let ip = self.cluster.0.get_node(agent).unwrap().ip;
        format!("{ip},{}", get_worker_ip(ip))
    }

    #[track_caller]
    pub fn assert_workers_have_not_restarted(&self) {
        assert_eq!(list_worker_pids(&self.cluster), self.worker_pids);
        assert_eq!(self.cluster.get_json("job list")[0]["restart_count"], 0);
    }

    #[track_caller]
    pub fn assert_replicas_have_not_moved(&self) {
        let status = wait_for_status(&self.cluster, "status answers", |status| status.serving);
        assert_eq!(list_shard_servers(&status), self.placement);
    }

    /// Waits until the victim leads nothing and the job runs, and `status` has reported `problem`.
    #[track_caller]
    fn expect_eviction(&self, problem: &str) {
        measure_recovery(self, || {
            wait_for_status(&self.cluster, problem, |status| {
                let mut leaders = status.shards.iter().map(|shard| shard.leader.as_ref());
                has_problem(status, problem)
                    && leaders.all(|leader| leader.is_some_and(|name| *name != self.victim.name))
            })
        });
        assert_eq!(list_worker_pids(&self.cluster), self.worker_pids);
    }

    #[track_caller]
    fn expect_return(&self) {
        wait_for_status(&self.cluster, "the leaders return", |status| {
            status.healthy && status.servers.iter().all(|server| server.leader_count > 0)
        });
        assert_eq!(list_worker_pids(&self.cluster), self.worker_pids);
    }
}

/// Waits for the reaction to a fault that has just started, and then for the job.
#[track_caller]
pub fn measure_recovery<T>(job: &RingJob, wait_for_reaction: impl FnOnce() -> T) -> T {
    let (start, first_step) = (Instant::now(), count_steps());
    let reaction = wait_for_reaction();
    println!("status shows the reaction after {:.2?}", start.elapsed());
    wait_for_steps("the job resumes");
    let useful_time = job.normal_step_time * (count_steps() - first_step) as u32;
    println!("the job lost {:.2?}", start.elapsed().saturating_sub(useful_time));
    wait_for_steps("the job runs during the fault");
    reaction
}

fn list_shard_servers(status: &StatusReport) -> Vec<Vec<String>> {
    status.shards.iter().map(|shard| shard.servers.clone()).collect()
}

/// With more slots, an agent whose first probes are slow would get no worker, and another one two.
pub fn start_cluster(server_count: u32) -> TestCluster {
    let agent_count = WORKER_COUNT as u32;
    TestCluster::start_with(LocalOptions {
        server_count,
        agent_count,
        slot_count: 1,
        ..Default::default()
    })
}

fn list_worker_pids(cluster: &TestCluster) -> BTreeSet<u32> {
    cluster.0.list_all_workers().unwrap().iter().map(|worker| worker.handle.pid()).collect()
}

/// Calls `inject_fault` with pauses of 50 ms until `test` ends.
pub fn repeat_during(mut inject_fault: impl FnMut() + Send, test: impl FnOnce()) {
    thread::scope(|scope| {
        let (_stop_sender, stop) = mpsc::channel::<()>();
        scope.spawn(move || {
            while stop.recv_timeout(Duration::from_millis(50))
                == Err(mpsc::RecvTimeoutError::Timeout)
            {
                inject_fault();
            }
        });
        test();
    });
}

fn has_problem(status: &StatusReport, text: &str) -> bool {
    status.problems.iter().any(|problem| problem.contains(text))
}

#[test]
fn leaders_leave_a_server_that_one_machine_cannot_reach_and_return_with_the_link() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        for source in [job.get_agent_ip(), get_worker_ip(job.get_agent_ip())] {
            network.drop_packets(&format!("ip saddr {source} ip daddr {}", job.victim.ip));
        }
        job.expect_eviction(&format!("agent-1 cannot reach {}", job.victim.name));
        network.heal_links();
        job.expect_return();
    });
}

#[test]
fn leaders_leave_a_server_that_no_client_can_reach() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        let servers = job.cluster.0.nodes().iter().filter(|node| node.role == NodeRole::Server);
        let servers = Vec::from_iter(servers.map(|node| node.ip.to_string())).join(",");
        network.drop_packets(&format!("ip saddr != {{ {servers} }} ip daddr {}", job.victim.ip));
        job.expect_eviction(&format!("agent-2 cannot reach {}", job.victim.name));
    });
}

#[test]
fn leaders_leave_a_server_that_drops_large_packets() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        network.drop_packets(&format!("ip daddr {} ip length > 1500", job.victim.ip));
        job.expect_eviction(&format!("cannot reach {}", job.victim.name));
    });
}

#[test]
fn leaders_leave_a_server_whose_links_to_all_workers_drop_large_packets() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        let machines = ["agent-0", "agent-1", "agent-2"].map(|agent| job.get_machine_ips(agent));
        let (machines, ip) = (machines.join(","), job.victim.ip);
        network.drop_packets(&format!("ip saddr {{ {machines} }} ip daddr {ip} ip length > 1400"));
        network.drop_packets(&format!("ip daddr {{ {machines} }} ip saddr {ip} ip length > 1400"));
        job.expect_eviction(&format!("agent-2 cannot reach {}", job.victim.name));
    });
}

#[test]
fn leaders_leave_a_server_with_a_throttled_link() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        network.limit_rate(job.victim.ip, "2mbit");
        job.expect_eviction(&format!("{} is evicted as a leader", job.victim.name));
        job.assert_replicas_have_not_moved();
    });
}

#[test]
fn leaders_leave_a_server_that_is_stopped_most_of_the_time() {
    run_in_private_network(|_| {
        let job = RingJob::start();
        let (cluster, name) = (&job.cluster.0, &job.victim.name);
        let stop_server = || {
            cluster.pause_node(name).unwrap();
            thread::sleep(Duration::from_millis(450));
            cluster.resume_node(name).unwrap();
        };
        repeat_during(stop_server, || {
            job.expect_eviction(&format!("{name} is evicted as a leader: it answered much later"));
        });
        job.expect_return();
    });
}

/// Fills the disk of the victim, calls `check_job` after its eviction, and frees the disk again.
fn run_job_with_full_disk(server_count: u32, check_job: fn(&RingJob)) {
    run_in_private_network(|network| {
        let mut cluster = start_cluster(server_count);
        cluster.0.stop().unwrap();
        for node in cluster.0.nodes().iter().filter(|node| node.role == NodeRole::Server) {
            let directory = node.data_dir.display();
            network.run_tool("cp", &format!("-a {directory} {directory}.copy"));
            network.run_tool("mount", &format!("-t tmpfs -o size=256m none {directory}"));
            network.run_tool("cp", &format!("-aT {directory}.copy {directory}"));
        }
        cluster.0.start_stopped_nodes().unwrap();
        let job = RingJob::start_with(cluster, "");
        let filler_path = job.victim.data_dir.join("filler");
        let mut filler = std::fs::File::create(&filler_path).unwrap();
        let fill_disk = || {
            let error = std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
            assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        };
        repeat_during(fill_disk, || {
            // The items need more than the files that the victim has allocated.
            let (start, mut producer) = (Instant::now(), open_process(&job.cluster, "producer"));
            for id in 1..=1500 {
                producer.put(create_item(-id, 30_000)).unwrap();
            }
            println!("the puts took {:.2?}", start.elapsed());
            job.expect_eviction(&format!(
                "{} is evicted as a leader: it ran out of",
                job.victim.name
            ));
            check_job(&job);
        });
        filler.set_len(0).unwrap();
        job.expect_return();
    });
}

#[test]
fn leaders_and_replicas_leave_a_server_whose_disk_is_full() {
    run_job_with_full_disk(5, |job| {
        wait_for_status(&job.cluster, "the replicas have moved", |status| {
            status.under_replicated_shard_count == 0
                && status.shards.iter().all(|shard| !shard.servers.contains(&job.victim.name))
        });
        wait_for_steps("the job runs on the new replicas");
    });
}

#[test]
fn job_continues_on_two_of_three_servers_while_one_disk_is_full() {
    run_job_with_full_disk(3, |job| {
        wait_for_status(&job.cluster, "the cluster is degraded", |status| !status.healthy);
    });
}

#[test]
fn leaders_leave_a_server_with_delay_and_packet_loss() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        let Node { name, ip, .. } = &job.victim;
        network.delay_connections(*ip, Duration::from_millis(25));
        network.drop_packets(&format!("ip saddr {ip} numgen random mod 100 < 3"));
        job.expect_eviction(&format!("{name} is evicted as a leader: it answered much later"));
    });
}

#[test]
fn worker_that_is_cut_off_from_all_servers_moves_although_its_agent_is_not() {
    run_in_private_network(|network| {
        let job = RingJob::start();
        let cluster = &job.cluster;
        let isolated_pid = cluster.0.list_workers("agent-1").unwrap()[0].handle.pid();
        network.drop_packets(&format!("ip saddr {}", get_worker_ip(job.get_agent_ip())));
        thread::scope(|scope| {
            scope.spawn(|| wait_for_steps("the job passes the start of the fault"));
            let problem = "workers of agent-1 cannot reach any server";
            wait_until(problem, || {
                let (text, _) = cluster.expect_exit("status", 0);
                assert!(!text.contains("deadlock"), "{text}");
                text.contains(problem).then_some(())
            });
        });
        assert_eq!(&job.worker_pids - &list_worker_pids(cluster), [isolated_pid].into());
    });
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_finishing_worker() {
    let agent_ip = std::env::var("TUPLELOG_SOURCE_IP").unwrap().parse().unwrap();
    let mut process = OpenOptions::new().source_ip(get_worker_ip(agent_ip).into()).open().unwrap();
    std::fs::write(std::env::temp_dir().join("opened"), "").unwrap();
    wait_for_file("disconnected");
    process.finish().unwrap();
    std::fs::write(std::env::temp_dir().join("result"), "").unwrap();
}

fn wait_for_file(name: &str) {
    wait_until(name, || std::env::temp_dir().join(name).exists().then_some(()));
}

#[test]
fn worker_that_is_cut_off_during_its_finish_moves_and_writes_its_result() {
    run_in_private_network(|network| {
        let cluster = TestCluster::start(2);
        let mut command = cluster.build_command("run --space test -n 1 --");
        command.arg(std::env::current_exe().unwrap());
        let run = Background::spawn(command.args([
            "--exact",
            "health::run_finishing_worker",
            "--ignored",
        ]));
        wait_for_file("opened");
        let agent = &cluster.get_json("process inspect worker-0")["agent"];
        let worker_ip = get_worker_ip(cluster.0.get_node(agent.as_str().unwrap()).unwrap().ip);
        // The request can commit, and its reply is lost.
        network.drop_packets(&format!("ip daddr {worker_ip}"));
        std::fs::write(std::env::temp_dir().join("disconnected"), "").unwrap();
        wait_for_file("result");
        run.expect_exit(0);
    });
}

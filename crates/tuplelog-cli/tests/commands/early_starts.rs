//! Cold and warm standbys, spares, and the declaration of a dead machine.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::{Pid, kill_process};
use rustix::thread::{CapabilitySet, capabilities};
use tuplelog_local::{LocalOptions, Signal, Worker};
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{Background, TestCluster, get_worker_arguments, wait_until};

const AGENT_COUNT: usize = 3;
const ENDLESS_LEASE: Duration = Duration::from_hours(1);
/// Appends the pid, the rank and the agent of each start to the file `$0`. A command with the whole name of that
/// variable would get no spares.
const RECORD_START: &str =
    r#"echo "$$ $(printenv TUPLELOG_"RANK") $TUPLELOG_AGENT_SOCKET" >> "$0""#;

/// A job with one worker.
struct Fixture {
    cluster: TestCluster,
    job: Background,
    starts_path: PathBuf,
}

impl Fixture {
    /// `prelude` runs before the program, in `sh`.
    fn start(lease: Duration, options: &str, prelude: &str) -> Self {
        let settings = Some(ClusterSettings { lease, ..ClusterSettings::new(3) });
        let agent_count = AGENT_COUNT as u32;
        let cluster =
            TestCluster::start_with(LocalOptions { agent_count, settings, ..Default::default() });
        let starts_path = cluster.0.directory().join("starts");
        fs::write(cluster.0.directory().join("model.conf"), "1").unwrap();
        let mut command = cluster.build_command(&format!("run --space test {options} -- sh -c"));
        command.arg(format!("{RECORD_START}; echo started; {prelude}\nexec \"$@\""));
        command.arg(&starts_path).args(&get_worker_arguments()[1..]);
        let job = Background::spawn(command.current_dir(cluster.0.directory()));
        assert_eq!((cluster.add_term(0, -1), cluster.add_term(0, 2)), (-1, 1));
        Self { cluster, job, starts_path }
    }

    /// Like [`Self::start`], and returns the pids of the spares too.
    fn start_with_spares(options: &str) -> (Self, Vec<u32>) {
        let fixture = Self::start(ENDLESS_LEASE, &format!("--spares {options}"), "");
        let spares = fixture.wait_for_starts(1 + AGENT_COUNT).split_off(1);
        (fixture, spares)
    }

    fn read_starts(&self) -> Vec<String> {
        fs::read_to_string(&self.starts_path).unwrap().lines().map(String::from).collect()
    }

    fn wait_for_starts(&self, count: usize) -> Vec<u32> {
        let starts = wait_until("the program has started", || {
            Some(self.read_starts()).filter(|starts| starts.len() >= count)
        });
        starts.iter().map(|line| line.split(' ').next().unwrap().parse().unwrap()).collect()
    }

    fn inspect_worker(&self) -> serde_json::Value {
        self.cluster.get_json("process inspect worker-0")
    }

    fn get_agent(&self) -> String {
        self.inspect_worker()["agent"].as_str().unwrap().into()
    }

    fn get_worker_pid(&self) -> u32 {
        self.cluster.0.list_workers(&self.get_agent()).unwrap()[0].handle.pid()
    }

    /// Stops the agent and the worker, and waits until the worker has a standby.
    fn pause_machine(&self) -> (String, Worker) {
        let (agent, worker) = (self.get_agent(), self.cluster.find_worker("worker-0"));
        self.cluster.0.pause_node(&agent).unwrap();
        worker.handle.send_signal(Signal::STOP);
        wait_until("a standby exists", || {
            self.inspect_worker()["standby_agent"].as_str().map(drop)
        });
        (agent, worker)
    }

    fn resume_machine(&self, (agent, worker): &(String, Worker)) {
        worker.handle.send_signal(Signal::CONT);
        self.cluster.0.resume_node(agent).unwrap();
    }

    /// Returns the output and the notices of `run`.
    fn finish_job(self) -> (String, String) {
        self.cluster.finish_workers(1);
        self.job.expect_exit(0)
    }
}

fn wait_for_exits(pids: &[u32]) {
    let has_exited = |pid| !Path::new(&format!("/proc/{pid}")).exists();
    wait_until("the programs have exited", || pids.iter().all(has_exited).then_some(()));
}

#[test]
fn cold_standby_runs_no_code_until_the_lease_has_expired() {
    let fixture = Fixture::start(Duration::from_secs(12), "", "");
    let machine = fixture.pause_machine();
    let host = fixture.inspect_worker()["standby_agent"].as_str().unwrap().to_owned();

    wait_until("the lease has expired", || {
        let has_started = fixture.read_starts().len() > 1;
        let is_replaced = fixture.get_agent() == host;
        assert!(is_replaced || !has_started, "the program has started during the lease");
        is_replaced.then_some(())
    });

    assert_eq!(fixture.cluster.add_term(0, 3), 4);
    fixture.resume_machine(&machine);
    wait_for_exits(&[machine.1.handle.pid()]);
    assert_eq!(fixture.cluster.add_term(0, 1), 5);
    assert_eq!(fixture.finish_job().0.matches("started").count(), 2);
}

#[test]
fn warm_standby_waits_in_open_and_ends_when_the_original_returns() {
    let fixture = Fixture::start(ENDLESS_LEASE, "--standby=warm", "");
    let machine = fixture.pause_machine();
    let standby = fixture.wait_for_starts(2)[1];

    // A hot standby would answer.
    fixture.cluster.get_json("tuple put term 0 3");
    fixture.cluster.expect_exit("tuple take --timeout 2 sum 0 int", 3);
    fixture.resume_machine(&machine);

    assert_eq!(fixture.cluster.get_json("tuple take --timeout 120 sum 0 int")[2], 4);
    wait_for_exits(&[standby]);
    assert_eq!(fixture.inspect_worker()["incarnation"], 1);
    assert_eq!(fixture.finish_job().0.matches("started").count(), 1);
}

#[test]
fn no_process_of_a_warm_standby_sees_the_end_of_another() {
    let prelude = r#""$@" | { while read line; do :; done; : > "$0.continued"; }; exit"#;
    let fixture = Fixture::start(ENDLESS_LEASE, "--standby=warm", prelude);
    let machine = fixture.pause_machine();
    fixture.wait_for_starts(2);
    let host = fixture.inspect_worker()["standby_agent"].as_str().unwrap().to_owned();

    fixture.resume_machine(&machine);

    let records_path = fixture.cluster.0.get_node(&host).unwrap().data_dir.join("workers");
    wait_until("the standby has ended", || {
        fs::read_dir(&records_path).unwrap().next().is_none().then_some(())
    });
    assert!(!fixture.starts_path.with_extension("continued").exists());
}

#[test]
fn declared_death_activates_a_warm_standby_that_has_outlived_its_agent() {
    let mut fixture = Fixture::start(ENDLESS_LEASE, "--standby=warm", "");
    let machine = fixture.pause_machine();
    let standby = fixture.wait_for_starts(2)[1];
    let host = fixture.inspect_worker()["standby_agent"].as_str().unwrap().to_owned();
    fixture.cluster.0.kill_node(&host).unwrap();
    fixture.cluster.0.start_stopped_nodes().unwrap();

    fixture.cluster.get_json(&format!("node declare-dead {}", machine.0));

    assert_eq!(fixture.cluster.add_term(0, 3), 4);
    // The standby is replaced if the restart of its agent took over a second.
    assert!(fixture.get_worker_pid() == standby || fixture.read_starts().len() > 2);
    fixture.resume_machine(&machine);
    wait_for_exits(&[machine.1.handle.pid()]);
    assert_eq!(fixture.cluster.add_term(0, 1), 5);
    assert_eq!(fixture.finish_job().0.matches("started").count(), 2);
}

#[test]
fn rack_is_declared_dead_only_when_it_is_silent() {
    let fixture = Fixture::start(Duration::from_secs(3), "", "");
    let (_, error) = fixture.cluster.expect_exit("node declare-dead --rack rack-0", 1);
    assert!(error.contains("powered off") && !error.contains("did not answer"), "{error}");
    let (_, error) = fixture.cluster.expect_exit("node declare-dead agent-9", 1);
    assert!(error.contains("no agent \"agent-9\""), "{error}");
    assert_eq!(fixture.inspect_worker()["incarnation"], 1);

    let fixture = Fixture::start(ENDLESS_LEASE, "", "");
    let rack = fixture.cluster.0.get_node(&fixture.get_agent()).unwrap().rack.clone();
    fixture.cluster.0.kill_rack(&rack).unwrap();
    fixture.cluster.get_json(&format!("node declare-dead --rack {rack}"));
    assert_eq!(fixture.cluster.add_term(0, 3), 4);
    assert!(fixture.cluster.expect_exit("job events 1", 0).0.contains("declared dead"));
}

#[test]
fn spares_serve_a_crash_a_handover_and_a_hot_standby() {
    let (mut fixture, spares) = Fixture::start_with_spares("--standby");
    let has_no_rank = |line: &String| line.split(' ').nth(1) == Some("unknown.until.open");
    assert!(fixture.read_starts().iter().all(has_no_rank));

    fixture.cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);
    assert_eq!(fixture.cluster.add_term(0, 1), 2);
    let pid = fixture.get_worker_pid();
    assert!(spares.contains(&pid));

    // The next agent adopts the spare that has become a worker, and no other.
    let agent = fixture.get_agent();
    let refill = fixture.wait_for_starts(2 + AGENT_COUNT)[1 + AGENT_COUNT];
    fixture.cluster.0.kill_node(&agent).unwrap();
    wait_for_exits(&[refill]);
    fixture.cluster.0.start_stopped_nodes().unwrap();
    assert_eq!((fixture.cluster.add_term(0, 1), fixture.get_worker_pid()), (3, pid));

    fixture.cluster.get_json(&format!("node drain --agent --wait {agent}"));
    assert_eq!(fixture.cluster.add_term(0, 1), 4);
    assert!(spares.contains(&fixture.get_worker_pid()));

    fixture.cluster.0.kill_machine(&fixture.get_agent()).unwrap();
    assert_eq!(fixture.cluster.add_term(0, 1), 5);
    assert!(spares.contains(&fixture.get_worker_pid()));

    let pids = fixture.wait_for_starts(0);
    fixture.cluster.finish_workers(1);
    let (output, _) = fixture.job.expect_exit(0);
    assert_eq!(output.matches("[worker-0] started").count(), 4, "{output}");
    wait_for_exits(&pids);
}

#[test]
fn spares_end_with_a_suspension_and_follow_an_update() {
    let (fixture, spares) = Fixture::start_with_spares("");
    let cluster = &fixture.cluster;
    wait_until("status shows the spares", || {
        (cluster.get_json("status")["spares"][0]["running_count"] == AGENT_COUNT).then_some(())
    });

    cluster.get_json("job suspend 1");
    wait_for_exits(&spares);
    cluster.get_json("job update 1 --spares=2");
    cluster.get_json("job resume 1");

    assert_eq!(cluster.add_term(0, 1), 2);
    fixture.wait_for_starts(2 + 3 * AGENT_COUNT);
}

#[test]
fn crashing_spares_give_up_and_fail_no_job() {
    let prelude = r#"[ "$(wc -l < "$0")" = 1 ] || exit 7"#;
    let fixture = Fixture::start(ENDLESS_LEASE, "--spares --max-failures 1", prelude);

    wait_until("status shows that no agent retries", || {
        let spares = &fixture.cluster.get_json("status")["spares"][0];
        (spares["failed_agent_count"] == AGENT_COUNT).then_some(())
    });

    assert!(fixture.cluster.expect_exit("status", 0).0.contains("exit code 7"));
    assert_eq!(fixture.read_starts().len(), 1 + 3 * AGENT_COUNT);
    assert_eq!(fixture.cluster.add_term(0, 1), 2);
    assert!(!fixture.finish_job().1.contains("restarted"));
}

#[test]
fn spare_does_not_run_with_a_program_file_that_has_changed_since_its_digest() {
    for (contents, is_accepted) in [("1", true), ("2", false)] {
        let (fixture, spares) = Fixture::start_with_spares("--program-file model.conf");
        // Only an open connects to the shim.
        let has_socket = |pid: &u32| {
            let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
            let inodes = fs::read_to_string("/proc/net/unix").unwrap();
            descriptors.any(|entry| {
                let target = fs::read_link(entry.path()).unwrap_or_default();
                let inode = target
                    .to_str()
                    .unwrap()
                    .strip_prefix("socket:[")
                    .map(|text| text.trim_end_matches(']'));
                inode.is_some_and(|inode| {
                    inodes.lines().any(|line| line.ends_with(&format!("0005 03 {inode}")))
                })
            })
        };
        wait_until("the spares wait", || spares.iter().all(has_socket).then_some(()));

        fs::write(fixture.cluster.0.directory().join("model.conf"), contents).unwrap();
        kill_process(Pid::from_raw(fixture.get_worker_pid() as i32).unwrap(), Signal::KILL)
            .unwrap();

        if is_accepted {
            assert_eq!(fixture.cluster.add_term(0, 1), 2);
            assert!(!spares.contains(&fixture.get_worker_pid()));
        } else {
            let (_, notices) = fixture.job.expect_exit(1);
            assert!(notices.contains("ProgramChanged"), "{notices}");
        }
    }
}

#[test]
fn spares_of_a_command_that_never_opens_are_refused() {
    let (_, error) = TestCluster::start(1).expect_exit("run --spares --stream-count 0 -- true", 1);
    assert!(error.contains("spare_count"), "{error}");
}

#[test]
fn replacement_has_a_raised_priority_for_a_limited_time_if_that_is_permitted() {
    let read_nice = |pid: u32| {
        let text = fs::read_to_string(format!("/proc/{pid}/autogroup")).unwrap_or_default();
        text.split_whitespace().last().map_or(0, |nice| nice.parse::<i32>().unwrap())
    };
    // Each start records its own priority, because a slow test could miss the raised one.
    let prelude = r#"cat /proc/self/autogroup >> "$0.priorities""#;
    let fixture = Fixture::start(ENDLESS_LEASE, "--standby=warm", prelude);
    let agent_nice = read_nice(fixture.cluster.0.get_node(&fixture.get_agent()).unwrap().pid);
    let required = CapabilitySet::SYS_ADMIN | CapabilitySet::SYS_NICE;
    let is_permitted = capabilities(None).unwrap().effective.contains(required)
        && Path::new("/proc/self/autogroup").exists();
    assert_eq!(agent_nice < 0, is_permitted);

    let machine = fixture.pause_machine();
    let standby = fixture.wait_for_starts(2)[1];

    if is_permitted {
        let lines = wait_until("the standby has recorded its priority", || {
            let text = fs::read_to_string(fixture.starts_path.with_extension("priorities")).ok()?;
            (text.lines().count() == 2).then_some(text)
        });
        let nice_values = Vec::from_iter(lines.lines().filter_map(|line| line.rsplit(' ').next()));
        assert_eq!(nice_values, ["0", &agent_nice.to_string()]);
    }
    wait_until("the priority has ended", || (read_nice(standby) == 0).then_some(()));
    assert!(Path::new(&format!("/proc/{standby}")).exists());
    fixture.resume_machine(&machine);
    fixture.finish_job();
}

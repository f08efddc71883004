//! Runs the `tuplelog` command, and provides the worker that the tests start.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tuplelog::{FieldType, OpenOptions, Process, template, tuple};
use tuplelog_local::{LocalCluster, LocalOptions, Worker};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_tuplelog");
const TIMEOUT: Duration = Duration::from_secs(120);

/// Adds up the tuples `("term", rank, n)` until `n` is 0, and answers each with `("sum", rank, sum)`.
/// It commits a checkpoint after a negative `n`.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker() {
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    let restored = process.restored_checkpoint();
    let mut sum = restored.map_or(0, |bytes| i64::from_le_bytes(bytes.try_into().unwrap()));
    println!("restored {sum}");
    loop {
        let template = template!["term", rank, FieldType::Int];
        let term = process.take_timeout(&template, Duration::from_millis(200)).unwrap();
        match term.map(|tuple| tuple.get_int(2).unwrap()) {
            Some(0) => break,
            Some(term) => {
                sum += term;
                process.put(tuple!["sum", rank, sum]).unwrap();
                if term < 0 {
                    process.checkpoint_and_wait(sum.to_le_bytes().to_vec()).unwrap();
                }
            }
            None => {}
        }
        if process.is_checkpoint_due() {
            process.checkpoint(sum.to_le_bytes().to_vec()).unwrap();
        }
    }
    process.finish().unwrap();
    println!("total {sum}");
}

/// Returns `--` and the command that runs [`run_worker`].
pub fn get_worker_arguments() -> Vec<String> {
    let program = std::env::current_exe().unwrap().into_os_string().into_string().unwrap();
    let arguments = ["--", &program, "--exact", "support::run_worker", "--ignored", "--nocapture"];
    arguments.map(String::from).into()
}

/// Returns `tuplelog` with the words of `arguments`, and without a cluster.
pub fn build_command(arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split_whitespace()).env_remove("TUPLELOG_CLUSTER");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Checks the exit code, and returns standard output and standard error.
#[track_caller]
pub fn expect_exit(output: Output, expected_code: i32) -> (String, String) {
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(expected_code), "{stdout}\n{stderr}");
    (stdout, stderr)
}

#[track_caller]
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn read_unbuffered_line(pipe: impl Read) -> String {
    let mut line = String::new();
    BufReader::with_capacity(1, pipe).read_line(&mut line).unwrap();
    line
}

/// A command in the background. It is killed if the test ends first.
pub struct Background(Child);

impl Background {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub fn read_line(&mut self) -> String {
        read_unbuffered_line(self.0.stdout.as_mut().unwrap())
    }

    pub fn read_error_line(&mut self) -> String {
        read_unbuffered_line(self.0.stderr.as_mut().unwrap())
    }

    /// The output must fit the buffers of the pipes.
    #[track_caller]
    pub fn expect_exit(mut self, expected_code: i32) -> (String, String) {
        let status = wait_until("the command exits", || self.0.try_wait().unwrap());
        let mut output = Output { status, stdout: Vec::new(), stderr: Vec::new() };
        self.0.stdout.take().map(|mut pipe| pipe.read_to_end(&mut output.stdout).unwrap());
        self.0.stderr.take().map(|mut pipe| pipe.read_to_end(&mut output.stderr).unwrap());
        expect_exit(output, expected_code)
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A temporary cluster whose commands use the space `test`.
pub struct TestCluster(pub LocalCluster);

impl TestCluster {
    pub fn start(agent_count: u32) -> Self {
        Self::start_with(LocalOptions { agent_count, ..LocalOptions::default() })
    }

    pub fn start_with(mut options: LocalOptions) -> Self {
        options.server_arguments.extend(["--threads".into(), "1".into()]);
        Self(LocalCluster::start_temporary(Path::new(EXECUTABLE), &options).unwrap())
    }

    /// Starts two servers whose shards have one replica each. Also returns the name of the server
    /// without the control shard, whose failure leaves the cluster partly available.
    pub fn start_unreplicated() -> (Self, String) {
        let cluster = Self::start_with(LocalOptions { server_count: 2, ..LocalOptions::default() });
        let status = cluster.get_json("status --timeout 60");
        let mut shards = status["shards"].as_array().unwrap().iter();
        let control = shards.find(|shard| shard["name"].as_str().unwrap().starts_with("control"));
        let index = usize::from(control.unwrap()["leader"] == "server-0");
        (cluster, format!("server-{index}"))
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(arguments);
        command.env("TUPLELOG_CLUSTER", self.0.cluster_file()).env("TUPLELOG_SPACE", "test");
        command
    }

    #[track_caller]
    pub fn expect_exit(&self, arguments: &str, expected_code: i32) -> (String, String) {
        expect_exit(self.build_command(arguments).output().unwrap(), expected_code)
    }

    /// Runs a command that must succeed, and returns its report.
    #[track_caller]
    pub fn get_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.expect_exit(&format!("--json {arguments}"), 0).0).unwrap()
    }

    /// Opens the process `name` in this test.
    pub fn open_process(&self, name: &str) -> Process {
        OpenOptions::new().cluster(self.0.cluster_file()).space("test").name(name).open().unwrap()
    }

    /// Starts `run` with `options` and [`run_worker`].
    pub fn spawn_job(&self, options: &str) -> Background {
        let mut command = self.build_command(&format!("run --space test {options}"));
        Background::spawn(command.args(get_worker_arguments()))
    }

    /// Sends `term` to the worker `rank`, and returns its next answer.
    #[track_caller]
    pub fn add_term(&self, rank: u32, term: i64) -> i64 {
        self.get_json(&format!("tuple put term {rank} {term}"));
        self.get_json(&format!("tuple take --timeout 120 sum {rank} int"))[2].as_i64().unwrap()
    }

    /// Lets the first `count` workers finish.
    pub fn finish_workers(&self, count: u32) {
        (0..count).for_each(|rank| drop(self.get_json(&format!("tuple put term {rank} 0"))));
    }

    pub fn find_worker(&self, name: &str) -> Worker {
        let workers = self.0.list_all_workers().unwrap();
        workers.into_iter().find(|worker| worker.name == name).unwrap()
    }
}

//! Streams, external and read-only opens, and failing workers, in C++ and Fortran.

use std::fs;
use std::process::Command;

use tuplelog::{FieldType, OpenOptions, Tuple, template, tuple};

use crate::{BINDINGS_DIRECTORY, BUILD_DIRECTORY, OPEN_MPI_VARIABLES, Program, TestCluster};

fn create_run_command(cluster: &TestCluster, options: &str) -> Command {
    let mut command = cluster.create_command("../prefix/bin/tuplelog", "run");
    command.args(["run", "--space", "test"]).args(options.split_whitespace()).arg("--");
    command.current_dir(cluster.0.directory());
    command
}

/// Runs `program` as a job, and returns the tuples `("result", index)` in order.
fn collect_results(cluster: &TestCluster, program: &str, argument: &str) -> Vec<Tuple> {
    let mut command = create_run_command(cluster, "");
    command.arg(BUILD_DIRECTORY.join("programs").join(program)).arg(argument);
    Program::start(&mut command).expect_success();
    let results = cluster.open_process().read_all(&template!["result", FieldType::Int], None);
    let mut results = results.unwrap();
    results.sort_by_key(|tuple| tuple.get_int(1).unwrap());
    results
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn spawned_worker_with_two_streams_recovers_from_a_failure() {
    for program in ["streams-cpp", "streams-fortran"] {
        let cluster = TestCluster::start();
        let marker_paths =
            ["fail-once", "refuse-once"].map(|name| cluster.0.directory().join(name));
        marker_paths.iter().for_each(|path| fs::write(path, "").unwrap());

        let results = collect_results(&cluster, program, "parent");

        assert_eq!(results, [tuple!["result", 0], tuple!["result", 1]]);
        assert!(!marker_paths.iter().any(|path| path.exists()));
        let mut command = cluster.create_command("../prefix/bin/tuplelog", "run");
        let events = command.args(["job", "events", "test"]).output().unwrap().stdout;
        assert!(String::from_utf8(events).unwrap().contains("an open was refused"));
        let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
        assert!(options.name("other").open().unwrap().restored_checkpoint().is_some());
    }
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn finish_in_the_destructor_or_exit_handler_of_a_failing_worker_does_not_end_it() {
    for failure in ["exception", "exit", "signal"] {
        let results = collect_results(&TestCluster::start(), "streams-cpp", failure);
        assert_eq!(results, [tuple!["result", 0]], "{failure}");
    }
}

/// Each member depends on the other through every rank, so any wrong bit shows in the printed totals.
#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn ensemble_whose_every_mpi_rank_calls_prints_the_same_totals_after_kills() {
    const STEP_COUNT: usize = 12_000;
    const SCRIPT: &str = r#"mpifort -O2 "$1/model.f90" "$1/stencil_member.f90" -o member \
        $(PKG_CONFIG_PATH="$PWD/../prefix/lib/pkgconfig" pkg-config --cflags --libs tuplelog-fortran)"#;
    let directory = BUILD_DIRECTORY.join("mpi-streams");
    fs::create_dir(&directory).unwrap();
    let mut command = Command::new("sh");
    command.args(["-ec", SCRIPT, "sh", &format!("{BINDINGS_DIRECTORY}/../examples/stencil")]);
    Program::start(command.current_dir(&directory)).expect_success();

    let [expected, actual] = [false, true].map(|is_disturbed| {
        let cluster = TestCluster::start_with_agents(2);
        let mut command = create_run_command(&cluster, "-n 2 --stream-count 2 --replay-budget 1s");
        let script = format!(
            r#"echo $$ >$TUPLELOG_RANK.${{PMI_RANK:-$OMPI_COMM_WORLD_RANK}}; exec "$0" {STEP_COUNT} 300"#
        );
        command.args(["env"]).args(OPEN_MPI_VARIABLES.map(|(name, value)| format!("{name}={value}")));
        command.args(["mpiexec", "-n", "2", "sh", "-c", &script]).arg(directory.join("member"));
        let mut kills = vec![(9000, "0.1"), (6000, "1.0"), (3000, "1.1")];
        kills.retain(|_| is_disturbed);
        let mut run = Program::start(&mut command);
        let mut totals = std::collections::BTreeSet::new();
        for line in run.read_lines().filter(|line| line.contains(": total ")) {
            let is_reached = |(step, _): &mut _| line.contains(&format!("step {step}:"));
            if let Some((_, pid_file)) = kills.pop_if(is_reached) {
                let mut kill = Command::new("sh");
                kill.args(["-c", &format!("kill -9 $(cat {pid_file})")]);
                Program::start(kill.current_dir(cluster.0.directory())).expect_success();
            }
            totals.insert(line);
        }
        run.expect_success();
        assert_eq!(kills, []);
        totals
    });
    assert_eq!((actual.len(), &actual), (2 * STEP_COUNT / 100, &expected));
}

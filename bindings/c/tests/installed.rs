//! Installs the C and Fortran clients, and runs programs that use them on a local cluster.
//!
//! The tests need CMake, pkg-config, gfortran, MPI, a C++ compiler and the Python client, so plain
//! `cargo test` skips them. `FC` selects another Fortran compiler.

#[path = "installed/directories.rs"]
mod directories;
#[path = "installed/ensembles.rs"]
mod ensembles;
#[path = "installed/fortran_arguments.rs"]
mod fortran_arguments;
#[path = "installed/host_program.rs"]
mod host_program;
#[path = "installed/publish.rs"]
mod publish;
#[path = "installed/streams.rs"]
mod streams;
#[path = "installed/transfers.rs"]
mod transfers;

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use std::{env, fs};

use tuplelog::{
    Array, CheckpointBuilder, FieldType, Group, OpenOptions, Order, Process, Reduction, Template,
    Tuple, template, tuple,
};
use tuplelog_local::{LocalCluster, LocalOptions, Signal};

const TIMEOUT: Duration = Duration::from_secs(120);
const BINDINGS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");
/// Open MPI refuses to run as root, and to start more ranks than there are physical cores.
const OPEN_MPI_VARIABLES: [(&str, &str); 4] = [
    ("OMPI_ALLOW_RUN_AS_ROOT", "1"),
    ("OMPI_ALLOW_RUN_AS_ROOT_CONFIRM", "1"),
    ("OMPI_MCA_rmaps_base_oversubscribe", "1"),
    ("PRTE_MCA_rmaps_default_mapping_policy", ":oversubscribe"),
];

/// The directory that has the installation in `prefix`, and the programs in `programs`.
static BUILD_DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| {
    const SCRIPT: &str = r#"
        cmake -S "$1" -B build -DTUPLELOG_DEBUG=ON -DTUPLELOG_TARGET_DIRECTORY="$PWD/../.." \
            -DTUPLELOG_CARGO_TARGETS="--workspace;--all-targets"
        cmake --build build
        cmake --install build --prefix "$PWD/prefix"
        cmake -S "$1/c/tests/programs" -B programs -DCMAKE_PREFIX_PATH="$PWD/prefix"
        cmake --build programs
        export PKG_CONFIG_PATH="$PWD/prefix/lib/pkgconfig"
        cc "$1/c/examples/ring.c" -o programs/ring-c $(pkg-config --cflags --libs tuplelog)
        cc -DHAS_THREAD_LOCAL_DATA "$1/c/tests/programs/host.c" -o programs/thread-local-c -lm \
            $(pkg-config --cflags --libs tuplelog)
        ${FC:-gfortran} -c "$1/fortran/tests/strings.f90" $(pkg-config --cflags tuplelog-fortran)
        ${FC:-gfortran} -Ofast "$1/fortran/tests/values.f90" -o programs/values-fortran \
            $(pkg-config --cflags --libs tuplelog-fortran)
        ${FC:-gfortran} -ffree-line-length-none "$1/fortran/tests/properties.F90" \
            -o programs/properties-fortran $(pkg-config --cflags --libs tuplelog-fortran)
        ${FC:-gfortran} "$1/../examples/stencil/model.f90" "$1/../examples/stencil/stencil.f90" \
            -o programs/stencil $(pkg-config --cflags --libs tuplelog-fortran)
        ${FC:-gfortran} "$1/fortran/examples/ring.f90" -o programs/ring-fortran \
            $(pkg-config --cflags --libs tuplelog-fortran)"#;
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("bindings");
    let _ = fs::remove_dir_all(&directory);
    fs::create_dir_all(&directory).unwrap();
    let mut command = Command::new("sh");
    command.args(["-ec", SCRIPT, "sh", BINDINGS_DIRECTORY]).current_dir(&directory);
    // The build script of ring watches these, so the nested Cargo would rebuild the whole workspace.
    let is_set_by_cargo = |name: &str| {
        ["CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR"].iter().any(|prefix| name.starts_with(prefix))
    };
    command
        .env_clear()
        .envs(env::vars_os().filter(|(name, _)| !is_set_by_cargo(&name.to_string_lossy())));
    Program::start(&mut command).expect_success();
    directory
});

/// A child process, which is killed when the value is dropped.
struct Program(Option<Child>);

impl Program {
    fn start(command: &mut Command) -> Self {
        Self(Some(command.stdout(Stdio::piped()).spawn().unwrap()))
    }

    fn read_lines(&mut self) -> impl Iterator<Item = String> + use<> {
        let stdout = self.0.as_mut().unwrap().stdout.take().unwrap();
        BufReader::new(stdout).lines().map(Result::unwrap)
    }

    /// Returns the standard output.
    fn expect_success(self) -> String {
        self.expect_exit(0)
    }

    fn expect_exit(mut self, expected_code: i32) -> String {
        let output = self.0.take().unwrap().wait_with_output().unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{}\n{stdout}", output.status);
        stdout
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

struct TestCluster(LocalCluster);

impl TestCluster {
    fn start() -> Self {
        Self::start_with_agents(1)
    }

    fn start_with_agents(agent_count: u32) -> Self {
        let executable = BUILD_DIRECTORY.join("prefix/bin/tuplelog");
        let options = LocalOptions { server_count: 1, agent_count, ..LocalOptions::default() };
        Self(LocalCluster::start_temporary(&executable, &options).unwrap())
    }

    fn open_process(&self) -> Process {
        self.open_named_process("rust")
    }

    fn open_named_process(&self, name: &str) -> Process {
        let options = OpenOptions::new().cluster(self.0.cluster_file()).deadline(TIMEOUT);
        options.space("test").name(name).open().unwrap()
    }

    /// Returns a command for `program` as rank 0 of 2, under the process name `name`.
    fn create_command(&self, program: impl AsRef<Path>, name: &str) -> Command {
        let mut command = Command::new(BUILD_DIRECTORY.join("programs").join(program));
        command.env("TUPLELOG_CLUSTER", self.0.cluster_file()).env("TUPLELOG_PROCESS", name);
        command.envs([("TUPLELOG_SPACE", "test"), ("TUPLELOG_RANK", "0"), ("TUPLELOG_SIZE", "2")]);
        command
    }

    /// Runs the case `case` of `program` as a process of that name, which must succeed.
    fn run_case(&self, program: &str, case: &str) {
        Program::start(self.create_case_command(program, case).arg(case)).expect_success();
    }

    /// Returns a command that `timeout` ends if `program` hangs.
    fn create_case_command(&self, program: impl AsRef<Path>, name: &str) -> Command {
        let mut command = self.create_command("/usr/bin/timeout", name);
        command.arg(TIMEOUT.as_secs().to_string());
        command.arg(BUILD_DIRECTORY.join("programs").join(program));
        command
    }

    /// Waits until the report on `worker-0` has the JSON member `expected`, written without spaces.
    fn wait_for_report(&self, expected: &str) {
        let mut command = self.create_command("../prefix/bin/tuplelog", "inspect");
        command.args(["--json", "process", "inspect", "worker-0"]);
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let report = String::from_utf8(command.output().unwrap().stdout).unwrap();
            if report.replace(' ', "").contains(expected) {
                return;
            }
            assert!(Instant::now() < deadline, "expected {expected} in {report}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Returns a command for the program `group` in `language`, under the process name `name`.
    fn create_group_command(&self, language: &str, name: &str) -> Command {
        if language != "python" {
            return self.create_command(format!("group-{language}"), name);
        }
        let interpreter =
            env::var_os("TUPLELOG_TEST_PYTHON").expect("`cargo xtask bindings` sets it");
        let mut command = self.create_command(interpreter, name);
        command.arg(format!("{BINDINGS_DIRECTORY}/c/tests/programs/group.py"));
        command
    }
}

fn wait_for_tuple(process: &mut Process, template: &Template) -> Tuple {
    process.take_timeout(template, TIMEOUT).unwrap().expect("the program puts the tuple")
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn every_call_works_live_and_replayed() {
    for program in ["calls-c", "calls-cpp", "calls-fortran"] {
        let cluster = TestCluster::start();
        Program::start(&mut cluster.create_command(program, "worker")).expect_success();
    }
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn output_is_live_and_survives_sigkill_after_a_checkpoint() {
    let python =
        format!("\"$TUPLELOG_TEST_PYTHON\" '{BINDINGS_DIRECTORY}/c/tests/programs/output.py'");
    let programs = ["programs/output-c", "programs/output-fortran", &python];
    let build_scripts = |program| [format!("exec {program}"), format!("{program} | tee /dev/null")];
    for script in programs.into_iter().flat_map(build_scripts) {
        let cluster = TestCluster::start();
        let mut command = cluster.create_command("../prefix/bin/tuplelog", "run");
        command.args(["run", "--space", "test", "--", "bash", "-o", "pipefail", "-c", &script]);
        let mut run = Program::start(command.current_dir(&*BUILD_DIRECTORY));
        let stdout = BufReader::new(run.0.as_mut().unwrap().stdout.take().unwrap());
        let (sender, lines) = std::sync::mpsc::channel();
        std::thread::spawn(move || stdout.lines().try_for_each(|line| sender.send(line.unwrap())));
        let expect_line = |expected: &str| {
            let line = lines.recv_timeout(TIMEOUT).expect(&script);
            assert!(line.starts_with(&format!("[worker-0] {expected}")), "{script}: {line}");
        };

        expect_line("started");
        expect_line("waiting");
        cluster.open_process().put(tuple!["continue"]).unwrap();
        expect_line("before the checkpoint");
        run.expect_success();
    }
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn killed_worker_restores_a_checkpoint_that_was_never_flushed() {
    let python =
        format!("\"$TUPLELOG_TEST_PYTHON\" '{BINDINGS_DIRECTORY}/c/tests/programs/peer.py'");
    let scripts = ["programs/peer-c", "programs/peer-fortran", &python];
    for (script, spare_count) in scripts.into_iter().flat_map(|script| [(script, 0), (script, 1)]) {
        let cluster = TestCluster::start_with_agents(2);
        let mut command = cluster.create_command("../prefix/bin/tuplelog", "run");
        command
            .args(["run", &format!("--spares={spare_count}")])
            .args("--space test --detach --replay-budget 1h -- sh -c".split(' '))
            .arg(script);
        Program::start(command.current_dir(&*BUILD_DIRECTORY)).expect_success();
        cluster.wait_for_report(r#""held_checkpoint_sequence":0"#);

        cluster.0.list_all_workers().unwrap()[0].handle.send_signal(Signal::KILL);

        cluster.wait_for_report(r#""state":"finished""#);
    }
}

/// The test is rank 1 of the ring, so it can kill rank 0 at a known step and check every halo.
#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn example_that_is_killed_resumes_from_its_checkpoint() {
    for program in ["ring-c", "ring-fortran"] {
        let cluster = TestCluster::start();
        let mut command = cluster.create_command(program, "worker");
        let (mut worker, mut neighbor) = (Program::start(&mut command), cluster.open_process());
        let mut expected_cells = vec![0.0; 4];
        for step in 0..100 {
            let halo = wait_for_tuple(&mut neighbor, &template!["halo", 0, step, FieldType::Array]);
            assert_eq!(halo.get_array(3).unwrap().to_elements().as_ref(), Some(&expected_cells));
            if step == 50 {
                drop(worker);
                worker = Program::start(&mut command);
            }
            let cells = Array::from_elements(&[4], &[f64::from(step); 4]).unwrap();
            neighbor.put(tuple!["halo", 1, step, cells]).unwrap();
            for (cell, offset) in expected_cells.iter_mut().zip(0..) {
                *cell = (*cell + f64::from(step)) / 2.0 + f64::from(offset);
            }
        }
        let output = worker.expect_success();
        assert!(!output.contains("starting at step 0"), "{output}");
        assert!(output.contains(&format!("last cell: {:.3}", expected_cells[3])), "{output}");
        let any_halo = template!["halo", FieldType::Int, FieldType::Int, FieldType::Array];
        assert_eq!(neighbor.try_take(&any_halo).unwrap(), None);
    }
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn array_keeps_its_values_and_shape_between_every_pair_of_languages() {
    const LANGUAGES: [&str; 4] = ["rust", "python", "c", "fortran"];
    let cluster = TestCluster::start();
    let interpreter = env::var_os("TUPLELOG_TEST_PYTHON").expect("`cargo xtask bindings` sets it");
    let mut python = cluster.create_command(interpreter, "python");
    python.arg(format!("{BINDINGS_DIRECTORY}/c/tests/programs/exchange.py"));
    let commands = [
        python,
        cluster.create_command("exchange-c", "c"),
        cluster.create_command("exchange-fortran", "fortran"),
    ];
    let programs = commands.map(|mut command| Program::start(command.args(LANGUAGES)));

    let mut process = cluster.open_process();
    let get_element = |row: u32, column: u32| f64::from(row) + f64::from(column) / 8.0;
    let row_major: Vec<_> = (0..6000).map(|index| get_element(index / 6, index % 6)).collect();
    let column_major = (0..6000).map(|index| get_element(index % 1000, index / 1000)).collect();
    let array = Array::from_elements(&[1000, 6], &row_major).unwrap();
    process.put(tuple!["array", "rust", array]).unwrap();
    let mask = [false, false, true, true, true, true];
    process.put(tuple!["mask", "rust", Array::from_elements(&[2, 3], &mask).unwrap()]).unwrap();
    let tuple = process.read_timeout(&template!["mask", "c", FieldType::Array], TIMEOUT).unwrap();
    assert_eq!(tuple.unwrap().get_array(2).unwrap().to_elements(), Some(mask.to_vec()));
    programs.into_iter().for_each(|program| drop(program.expect_success()));
    for language in LANGUAGES {
        let tuple = wait_for_tuple(&mut process, &template!["array", language, FieldType::Array]);
        let array = tuple.get_array(2).unwrap();
        let expected = if array.order() == Order::RowMajor { &row_major } else { &column_major };
        assert_eq!(array.shape(), [1000, 6], "{language}");
        assert!(array.to_elements().as_ref() == Some(expected), "{language}");
    }
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn fortran_transfer_of_an_allocatable_component_is_refused_and_the_checkpoint_stays() {
    let cluster = TestCluster::start();
    let create_command = || cluster.create_command("values-fortran", "worker");
    Program::start(create_command().arg("save")).expect_success();

    for case in [
        "transfer-checkpoint",
        "transfer-field",
        "transfer-scalars-checkpoint",
        "transfer-scalars-field",
    ] {
        let output = create_command().arg(case).output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && stderr.contains("allocatable"), "{case}: {stderr}");
    }

    Program::start(create_command().arg("restore")).expect_success();
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn fortran_array_keeps_its_elements_and_bounds_or_is_refused() {
    let cluster = TestCluster::start();
    let programs = ["0", "1"].map(|rank| {
        let mut command = cluster.create_command("properties-fortran", &format!("worker-{rank}"));
        Program::start(command.envs([("TUPLELOG_RANK", rank), ("TUPLELOG_SIZE", "2")]))
    });
    for program in programs {
        program.expect_success();
    }
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn suspend_commits_variables_bytes_or_a_file_and_exits_without_finishing() {
    let cluster = TestCluster::start();
    for language in ["c", "fortran", "python"] {
        let run_case = |case| {
            let mut command = cluster.create_group_command(language, "rust");
            Program::start(command.arg(case).current_dir(&*BUILD_DIRECTORY)).expect_exit(75);
            cluster.open_process()
        };
        let variables = run_case("suspend").restore_variables().unwrap().unwrap();
        assert_eq!(variables.get_bool("is_requested"), Ok(false));
        assert_eq!(run_case("suspend-bytes").restored_checkpoint(), Some(&b"bytes"[..]));
        fs::write(BUILD_DIRECTORY.join("suspended"), language).unwrap();
        assert_eq!(run_case("suspend-file").restored_checkpoint(), Some(language.as_bytes()));
    }
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn oversize_fortran_array_is_refused_before_it_is_copied() {
    let cluster = TestCluster::start();
    let mut command = cluster.create_command("/bin/sh", "worker");
    command.args(["-c", "ulimit -v 7100000 && exec programs/values-fortran oversize"]);
    Program::start(command.current_dir(&*BUILD_DIRECTORY)).expect_success();
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn zero_matches_no_subnormal_under_fast_math() {
    let cluster = TestCluster::start();
    cluster.open_process().put(tuple!["from rust", f64::from_bits(1)]).unwrap();
    Program::start(cluster.create_command("values-fortran", "worker").arg("subnormal"))
        .expect_success();
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn fortran_take_into_an_array_of_another_type_loses_no_tuple() {
    let cluster = TestCluster::start();
    Program::start(cluster.create_command("values-fortran", "worker").arg("mismatch"))
        .expect_success();
}

/// The test is rank 3. It kills the others while they need its part of an allreduce.
#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn group_of_every_language_completes_its_collectives_after_sigkill() {
    let cluster = TestCluster::start();
    let start_members = || {
        ["c", "fortran", "python"].map(|language| {
            Program::start(cluster.create_group_command(language, language).arg("collectives"))
        })
    };
    let (members, mut process) = (start_members(), cluster.open_process());
    let group = Group::new("languages", ["c", "fortran", "python", "rust"]).unwrap();
    let group = Some(&group);
    assert_eq!(process.broadcast(None, 0, group), Ok(create_grid().into()));
    assert_eq!(process.broadcast(None, 1, group), Ok(42.into()));
    assert_eq!(process.scatter(Vec::new(), 1, group), Ok(13.into()));
    assert_eq!(process.gather(13, 1, group), Ok(None));
    assert_eq!(process.allgather(13, group), Ok(tuple![10, 11, 12, 13].0));

    drop(members);
    let members = start_members();

    assert_eq!(process.allreduce(13, Reduction::Max, group), Ok(13.into()));
    let [parts, sums] =
        [[1.0, 0.5], [4.0, 2.0]].map(|pair| Array::from_elements(&[2], &pair).unwrap());
    assert_eq!(process.allreduce(parts, Reduction::Sum, group), Ok(sums.into()));
    process.barrier(group).unwrap();
    assert_eq!(process.alltoall(tuple![3, 13, 23, 33].0, group), Ok(tuple![30, 31, 32, 33].0));
    assert_eq!(process.reduce(2, Reduction::Sum, 1, group), Ok(None));
    assert_eq!(process.minloc(13, group), Ok((10.into(), 0.into())));
    assert_eq!(process.maxloc(13, group), Ok((13.into(), 3.into())));
    members.into_iter().for_each(|member| drop(member.expect_success()));
}

fn create_grid() -> Array {
    Array::from_elements(&[2, 3], &[1.0_f32, 2.0, 3.0, 4.0, 5.0, 6.0]).unwrap()
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn variables_and_files_are_restored_by_every_other_language() {
    const LANGUAGES: [&str; 7] = ["fortran", "c", "python", "fortran", "python", "c", "fortran"];
    let cluster = TestCluster::start();
    let mut checkpoint = CheckpointBuilder::new();
    checkpoint.add_value("step", 0).unwrap();
    checkpoint.add_value("grid", create_grid()).unwrap();
    cluster.open_process().checkpoint_and_wait(checkpoint).unwrap();
    for language in LANGUAGES {
        Program::start(cluster.create_group_command(language, "rust").arg("variables"))
            .expect_success();
    }
    let variables = cluster.open_process().restore_variables().unwrap().unwrap();
    let grid = variables.get_array("grid").unwrap();
    assert_eq!((variables.get_int("step"), grid.order()), (Ok(7), Order::ColumnMajor));
    assert_eq!(grid.to_elements(), Some(vec![1.0_f32, 4.0, 2.0, 5.0, 3.0, 6.0]));

    let [written, restored] = ["written", "restored"].map(|name| BUILD_DIRECTORY.join(name));
    let mut expected = "rust";
    fs::write(&written, expected).unwrap();
    cluster.open_process().checkpoint_file_and_wait(&written).unwrap();
    for language in ["c", "fortran", "python"] {
        fs::write(&written, language).unwrap();
        let mut command = cluster.create_group_command(language, "rust");
        Program::start(command.arg("file").current_dir(&*BUILD_DIRECTORY)).expect_success();
        assert_eq!(fs::read_to_string(&restored).unwrap(), expected);
        expected = language;
    }
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn stencil_with_a_killed_rank_prints_the_totals_of_an_undisturbed_run() {
    let [expected, actual] = [false, true].map(|is_killed| {
        let cluster = TestCluster::start();
        let start_rank = |rank: u32| {
            let mut command = cluster.create_command("stencil", &format!("worker-{rank}"));
            Program::start(command.env("TUPLELOG_RANK", rank.to_string()).args(["600", "50"]))
        };
        let (mut first, mut second) = (start_rank(0), start_rank(1));
        let stdout = BufReader::new(first.0.as_mut().unwrap().stdout.take().unwrap());
        let mut lines = stdout.lines().map(Result::unwrap);
        let mut totals: Vec<_> = lines.by_ref().take(2).collect();
        if is_killed {
            drop(second);
            second = start_rank(1);
        }
        second.expect_success();
        totals.extend(lines);
        totals
    });
    assert_eq!((actual.len(), &actual), (6, &expected));
}

/// The test is member 1 of the ensemble and adds 0, so the sums are the totals of plain MPI.
#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn ensemble_member_resumes_after_one_of_its_mpi_ranks_is_killed() {
    const SCRIPT: &str = r#"
        mpifort "$1/model.f90" "$1/stencil_mpi.f90" -o plain
        mpifort "$1/model.f90" "$1/stencil_gather.f90" -o member \
            $(PKG_CONFIG_PATH="$PWD/../prefix/lib/pkgconfig" pkg-config --cflags --libs tuplelog-fortran)
        mpiexec -n 2 ./plain 300 50
        mpiexec -n 2 ./plain 800 50"#;
    let (cluster, directory) = (TestCluster::start(), BUILD_DIRECTORY.join("mpi"));
    fs::create_dir(&directory).unwrap();
    let mut command = Command::new("sh");
    command.args(["-ec", SCRIPT, "sh", &format!("{BINDINGS_DIRECTORY}/../examples/stencil")]);
    let output =
        Program::start(command.envs(OPEN_MPI_VARIABLES).current_dir(&directory)).expect_success();
    assert_eq!(output.lines().count(), 8, "{output}");

    let mut command = cluster.create_command("/bin/sh", "worker-0");
    let script =
        "exec mpiexec -n 1 ./member 800 50 : -n 1 sh -c 'echo $$ >pid; exec ./member 800 50'";
    command.args(["-c", script]).envs(OPEN_MPI_VARIABLES).current_dir(&directory);
    let (mut member, mut process) =
        (Program::start(&mut command), cluster.open_named_process("worker-1"));
    let group = Group::new("worker", ["worker-0", "worker-1"]).unwrap();
    for (index, line) in output.lines().enumerate() {
        if index == 5 {
            let mut kill = Command::new("sh");
            Program::start(kill.args(["-c", "kill -9 $(cat pid)"]).current_dir(&directory))
                .expect_success();
            assert!(!member.0.take().unwrap().wait_with_output().unwrap().status.success());
            member = Program::start(&mut command);
        }
        let expected: f64 = line.rsplit(' ').next().unwrap().parse().unwrap();
        assert_eq!(process.allreduce(0.0, Reduction::Sum, Some(&group)), Ok(expected.into()));
    }
    member.expect_success();
}

//! The client inside the floating-point mode, the signal mask, the threads and the exit of a program.

use std::process::Stdio;
use std::{env, fs};

use tuplelog::{FieldType, template};

use crate::{BUILD_DIRECTORY, Program, TestCluster, wait_for_tuple};

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn float_traps_do_not_fire_and_stay_enabled() {
    TestCluster::start().run_case("host-c", "float-traps");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn signal_that_the_program_blocks_stays_pending() {
    TestCluster::start().run_case("host-c", "blocked-signal");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn calls_and_forks_work_in_an_exit_handler() {
    TestCluster::start().run_case("host-c", "exit-handler");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn calls_work_in_the_destructor_of_a_thread_local_object() {
    let cluster = TestCluster::start();
    Program::start(&mut cluster.create_case_command("destructor-cpp", "worker")).expect_success();
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn refused_checkpoint_keeps_its_variables() {
    TestCluster::start().run_case("host-c", "refused-checkpoint");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn variable_that_is_added_again_after_a_call_replaces_its_value() {
    TestCluster::start().run_case("host-c", "replaced-variable");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn float_traps_do_not_fire_in_python() {
    const SCRIPT: &str = "import ctypes, tuplelog
math_library = ctypes.CDLL('libm.so.6')
math_library.feenableexcept(-1)
tuplelog.open().finish()
math_library.fedisableexcept(-1)";
    let cluster = TestCluster::start();
    let interpreter = env::var_os("TUPLELOG_TEST_PYTHON").expect("`cargo xtask bindings` sets it");
    Program::start(cluster.create_command(interpreter, "worker").args(["-c", SCRIPT]))
        .expect_success();
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn reduction_keeps_subnormals_under_fast_math() {
    let cluster = TestCluster::start();
    let programs = ["0", "1"].map(|rank| {
        let mut command = cluster.create_command("values-fortran", &format!("worker-{rank}"));
        Program::start(command.env("TUPLELOG_RANK", rank).arg("subnormal-sum"))
    });
    programs.into_iter().for_each(|program| drop(program.expect_success()));
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn background_thread_has_a_stack_beside_large_thread_local_data() {
    let cluster = TestCluster::start();
    let mut command = cluster.create_command("thread-local-c", "worker");
    let program = Program::start(command.arg("background-work").stdin(Stdio::piped()));
    wait_for_tuple(&mut cluster.open_process(), &template!["large", FieldType::Bytes]);
    program.expect_success();
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn suspend_deletes_the_restart_directory() {
    let cluster = TestCluster::start();
    for case in ["suspend", "suspend-and-close"] {
        let directory = BUILD_DIRECTORY.join(format!("temporary-{case}"));
        fs::create_dir(&directory).unwrap();
        Program::start(cluster.create_command("host-c", case).arg(case).env("TMPDIR", &directory))
            .expect_exit(75);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn program_that_is_killed_before_its_open_fails_its_job_although_its_launcher_exits_with_0() {
    let cluster = TestCluster::start();
    fs::write(BUILD_DIRECTORY.join("kill-once"), "").unwrap();
    let start_command = |arguments: &[&str]| {
        let mut command = cluster.create_command("../prefix/bin/tuplelog", "run");
        Program::start(command.args(arguments).current_dir(&*BUILD_DIRECTORY))
    };
    let script = "programs/initialization-c kill-once | cat";

    start_command(&["run", "--space", "test", "--", "sh", "-c", script]).expect_exit(1);

    start_command(&["job", "resume", "test"]).expect_success();
    cluster.wait_for_report(r#""state":"finished""#);
}

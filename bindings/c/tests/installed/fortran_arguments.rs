//! Arguments that gfortran passes in unusual ways, and calls that are refused.

use std::process::Command;

use crate::{BUILD_DIRECTORY, Program, TestCluster};

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn take_keeps_pointers_to_its_array_valid() {
    TestCluster::start().run_case("arguments-fortran", "take-in-place");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn pointer_to_a_component_has_its_own_elements() {
    TestCluster::start().run_case("arguments-fortran", "component-pointer");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn pointer_with_an_undefined_span_has_its_own_elements() {
    let cluster = TestCluster::start();
    let programs = ["0", "1"].map(|rank| {
        let mut command =
            cluster.create_case_command("arguments-fortran", &format!("worker-{rank}"));
        Program::start(command.env("TUPLELOG_RANK", rank).arg("undefined-span"))
    });
    programs.into_iter().for_each(|program| drop(program.expect_success()));
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn put_of_a_pointer_with_an_undefined_span_has_its_own_elements() {
    let cluster = TestCluster::start();
    let mut command = cluster.create_case_command("arguments-fortran", "worker");
    let output = Program::start(command.arg("put-undefined-span")).expect_success();
    assert_eq!(output, "1234\n", "the put has other elements");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn pointer_with_an_ambiguous_span_is_refused() {
    TestCluster::start().run_case("arguments-fortran", "ambiguous-span");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn strided_name_has_its_own_elements() {
    TestCluster::start().run_case("arguments-fortran", "strided-names");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn conversion_of_a_real32_does_not_trap() {
    TestCluster::start().run_case("arguments-fortran", "signaling-nan");
}

/// It is expected to fail; see journal/bugs/fortran-array-constructor-leak.md.
#[test]
#[ignore = "run it with `cargo xtask bindings`"]
#[should_panic(expected = "the batch has leaked")]
fn batch_in_an_array_constructor_is_freed() {
    let cluster = TestCluster::start();
    let mut command = cluster.create_case_command("arguments-fortran", "worker");
    let stderr = command.arg("constructed-batch").output().unwrap().stderr;
    assert!(!String::from_utf8(stderr).unwrap().contains("LeakSanitizer"), "the batch has leaked");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn collective_does_not_copy_an_assumed_shape_array_to_the_stack() {
    let cluster = TestCluster::start();
    let mut command = cluster.create_command("/bin/sh", "worker");
    command.args(["-ec", r#"ulimit -c 0; ulimit -s 8192; exec "$0" assumed-shape"#]);
    Program::start(command.arg(BUILD_DIRECTORY.join("programs/values-fortran"))).expect_success();
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn allocatable_and_pointer_are_restored_with_any_bounds() {
    TestCluster::start().run_case("arguments-fortran", "bounds");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn empty_range_has_an_extent_of_zero() {
    TestCluster::start().run_case("arguments-fortran", "empty-ranges");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn refused_call_has_no_effect() {
    TestCluster::start().run_case("arguments-fortran", "refused-calls");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn scalar_that_does_not_fit_returns_a_status() {
    TestCluster::start().run_case("arguments-fortran", "scalar-status");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn variable_that_is_a_transferred_descriptor_is_refused() {
    TestCluster::start().run_case("arguments-fortran", "transferred-descriptor");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn calls_after_a_mistyped_take_repeat_its_error() {
    TestCluster::start().run_case("arguments-fortran", "mistyped-take");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn checkpoint_in_a_print_statement_returns() {
    TestCluster::start().run_case("arguments-fortran", "checkpoint-in-print");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn error_in_a_write_statement_stops_the_program() {
    let cluster = TestCluster::start();
    let mut command = cluster.create_case_command("arguments-fortran", "worker");
    let output = command.arg("error-in-write").output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && stderr.contains("tuplelog: "), "{stderr}");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn no_refusal_changes_an_argument_or_drops_a_variable() {
    TestCluster::start().run_case("arguments-fortran", "refusal-table");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn extremum_reports_a_rank_that_does_not_fit() {
    TestCluster::start().run_case("arguments-fortran", "extremum-status");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn mistyped_read_keeps_its_array() {
    TestCluster::start().run_case("arguments-fortran", "mistyped-read");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn queries_keep_their_answers_after_a_finish() {
    TestCluster::start().run_case("arguments-fortran", "queries-after-finish");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn real32_keeps_its_bits_in_any_mode() {
    TestCluster::start().run_case("arguments-fortran", "real32-bits");
}

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn query_before_the_open_stops_the_program() {
    let cluster = TestCluster::start();
    let mut command = cluster.create_case_command("arguments-fortran", "worker");
    let stderr = command.arg("query-before-open").output().unwrap().stderr;
    assert!(String::from_utf8(stderr).unwrap().contains("needs an open process"));
}

/// gfortran names the static variable for the length of a result `slen`.
#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn string_result_has_no_static_length() {
    let mut command = Command::new("nm");
    command.args(["strings.o", "prefix/lib/libtuplelog_fortran.a"]).current_dir(&*BUILD_DIRECTORY);
    assert!(!Program::start(&mut command).expect_success().contains(" slen."));
}

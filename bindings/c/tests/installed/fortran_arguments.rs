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

/// gfortran names the static variable for the length of a result `slen`.
#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn string_result_has_no_static_length() {
    let mut command = Command::new("nm");
    command.args(["strings.o", "prefix/lib/libtuplelog_fortran.a"]).current_dir(&*BUILD_DIRECTORY);
    assert!(!Program::start(&mut command).expect_success().contains(" slen."));
}

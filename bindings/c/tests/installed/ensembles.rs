//! Elastic groups.

use crate::{BUILD_DIRECTORY, Program, TestCluster};

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn survivors_continue_without_a_retired_member() {
    for program in ["programs/ensemble-c", "programs/ensemble-fortran"] {
        let cluster = TestCluster::start();
        let mut command = cluster.create_command("../prefix/bin/tuplelog", "run");
        let options = "run --space test -n 3 --min-count 2 --on-failure retire --max-failures 1 --";
        command.args(options.split(' ')).arg(BUILD_DIRECTORY.join(program));

        let output = Program::start(&mut command).expect_success();

        for rank in [0, 2] {
            assert!(output.contains(&format!("[worker-{rank}] sum 2 of 2")), "{program}: {output}");
        }
    }
}

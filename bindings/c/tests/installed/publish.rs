//! Output files.

use std::fs;

use crate::{Program, TestCluster};

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn file_is_published_once() {
    let cluster = TestCluster::start();
    for program in ["publish-c", "publish-fortran"] {
        let directory = cluster.0.directory().join(program);
        fs::create_dir(&directory).unwrap();
        for text in ["original", "replayed"] {
            let mut command = cluster.create_case_command(program, program);
            Program::start(command.args([text, "day 1.txt"]).current_dir(&directory))
                .expect_success();
            assert_eq!(fs::read_to_string(directory.join("day 1.txt")).unwrap(), "original\n");
            assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
        }
    }
}

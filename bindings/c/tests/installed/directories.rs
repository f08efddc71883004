//! Restart directories.

use std::fs;

use tuplelog::{OpenOptions, SUSPENDED_EXIT_CODE};

use crate::TestCluster;

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn directory_is_restored_and_saved() {
    let cluster = TestCluster::start();
    for program in ["directory-c", "directory-fortran"] {
        let directory = cluster.0.directory().join(program);
        let [saved_path, restored_path] = ["saved", "restored"].map(|name| directory.join(name));
        fs::create_dir_all(&saved_path).unwrap();
        fs::write(saved_path.join("original"), "first").unwrap();
        let options = OpenOptions::new().cluster(cluster.0.cluster_file());
        let options = options.space(program).name("worker");
        options.clone().open().unwrap().checkpoint_directory_and_wait(saved_path).unwrap();

        let mut command = cluster.create_case_command(program, program);
        command.env("TUPLELOG_SPACE", program).env("TUPLELOG_PROCESS", "worker");
        let status = command.current_dir(&directory).status().unwrap();
        assert_eq!(status.code(), Some(SUSPENDED_EXIT_CODE.into()));

        assert!(options.open().unwrap().restore_directory(&restored_path).unwrap());
        let read_file = |name| fs::read_to_string(restored_path.join(name)).unwrap();
        assert_eq!(["original", "added"].map(read_file), ["first", "text\n"]);
    }
}

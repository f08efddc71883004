//! Wrote `servers.tar.gz`, linked with the crates of commit 7896238: `generate TUPLELOG DIRECTORY`, and
//! then `tar -czS server-*` in `DIRECTORY/data`. Without arguments, it is the worker of the jobs.
//!
//! The job in the space `reference` finishes. The one in `aborted` has failed in a mismatched collective.
//! The one in `test` is within a collective and a suspension. Its workers have further handles, some with
//! checkpoints, are members of groups, and have put tuples whose keys are column-major vectors.

mod model;

use std::path::PathBuf;
use std::process::Command;

use tuplelog_admin::Admin;
use tuplelog_local::{LocalCluster, LocalOptions};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::job::{JobSpec, Launch, ProcessGroup};

fn main() {
    let arguments: Vec<PathBuf> = std::env::args().skip(1).map(PathBuf::from).collect();
    let [executable, directory] = &arguments[..] else { return model::run_model() };
    let worker = std::env::current_exe().unwrap().to_str().unwrap().to_owned();
    let settings =
        ClusterSettings { tuple_shard_count: 3, chunk_shard_count: 2, ..ClusterSettings::new(3) };
    let options = LocalOptions {
        agent_count: 2,
        settings: Some(settings),
        server_arguments: vec!["--threads".into(), "1".into()],
        agent_environment: vec![("WORKER".into(), worker)],
        ..LocalOptions::default()
    };
    let cluster = LocalCluster::start(executable, directory, &options).unwrap();
    let create_command = |arguments: &str| {
        let mut command = Command::new(executable);
        command.args(arguments.split(' ')).env("TUPLELOG_CLUSTER", cluster.cluster_file());
        command
    };
    let run_command = |arguments| assert!(create_command(arguments).status().unwrap().success());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let admin = runtime.block_on(async { Admin::connect(&cluster.cluster_file()).unwrap() });
    let submit_job = |space: &str, count: u32| {
        let command = ["sh", "-c", r#"exec "$WORKER" $WORKER_ARGUMENTS"#].map(String::from).into();
        let launch = Launch { command, ..Launch::default() };
        let spec = JobSpec {
            space: space.into(),
            space_settings: Default::default(),
            groups: vec![ProcessGroup { name: "worker".into(), count, launch }],
            output_directory: None,
            max_failure_count: 5,
            progress_timeout: None,
            uses_standbys: false,
        };
        runtime.block_on(admin.submit_job(spec)).unwrap();
    };
    submit_job("reference", model::RANK_COUNT);
    run_command("tuple put --space reference continue");
    run_command("job attach reference");
    submit_job("test", model::RANK_COUNT);
    run_command("tuple take --space test waiting");
    submit_job("aborted", 3);
    assert!(!create_command("job attach aborted").status().unwrap().success());
    let mut suspension = create_command("job suspend test --timeout 10s").spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    run_command("job list");
    suspension.kill().unwrap();
    cluster.stop().unwrap();
}

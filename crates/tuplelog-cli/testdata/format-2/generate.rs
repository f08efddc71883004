//! Wrote `servers.tar.gz`, linked with the crates of commit 7501a6a: `generate TUPLELOG DIRECTORY`, and
//! then `tar -czS server-*` in `DIRECTORY/data`. Without arguments, it is the worker of the jobs.
//!
//! The job in the space `reference` finishes. The one in `test` is suspended during an allreduce.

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
    let run_command = |arguments: &str| {
        let mut command = Command::new(executable);
        command.args(arguments.split(' ')).env("TUPLELOG_CLUSTER", cluster.cluster_file());
        assert!(command.status().unwrap().success());
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let admin = runtime.block_on(async { Admin::connect(&cluster.cluster_file()).unwrap() });
    let submit_job = |space: &str| {
        let command = ["sh", "-c", r#"exec "$WORKER" $WORKER_ARGUMENTS"#].map(String::from).into();
        let launch = Launch { command, ..Launch::default() };
        let spec = JobSpec {
            space: space.into(),
            space_settings: Default::default(),
            groups: vec![ProcessGroup { name: "worker".into(), count: model::RANK_COUNT, launch }],
            output_directory: None,
            max_failure_count: 5,
            progress_timeout: None,
            uses_standbys: false,
        };
        runtime.block_on(admin.submit_job(spec)).unwrap();
    };
    submit_job("reference");
    run_command("tuple put --space reference continue");
    run_command("job attach reference");
    submit_job("test");
    run_command("tuple take --space test waiting");
    run_command("job suspend test --timeout 2s");
    cluster.stop().unwrap();
}

//! Wrote `server.tar.gz`, linked with the crates of release 0.1.0: `generate TUPLELOG DIRECTORY`, and
//! then `tar -czS` of `DIRECTORY/data/server-0`. Without arguments, it is the worker of the job.

use std::path::{Path, PathBuf};

use tuplelog::{FieldType, OpenOptions, template, tuple};
use tuplelog_admin::Admin;
use tuplelog_local::{LocalCluster, LocalOptions};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::job::{JobSpec, Launch, ProcessGroup};

/// The same calls as `run_worker` in `tests/commands/upgrade.rs`.
fn run_worker() {
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    let restored = process.restored_checkpoint();
    let mut sum = restored.map_or(0, |bytes| i64::from_le_bytes(bytes.try_into().unwrap()));
    loop {
        let term = process.take(&template!["term", rank, FieldType::Int]).unwrap();
        let term = term.get_int(2).unwrap();
        sum += term;
        process.put(tuple!["sum", rank, sum]).unwrap();
        if term < 0 {
            process.checkpoint_and_wait(sum.to_le_bytes().to_vec()).unwrap();
        }
    }
}

fn build_spec(groups: &[(&str, String)]) -> JobSpec {
    let groups = groups.iter().map(|(name, script)| {
        let command = vec!["sh".into(), "-c".into(), script.clone()];
        ProcessGroup {
            name: name.to_string(),
            count: 2,
            launch: Launch { command, ..Launch::default() },
        }
    });
    JobSpec {
        space: "test".into(),
        space_settings: Default::default(),
        groups: groups.collect(),
        output_directory: None,
        max_failure_count: 5,
    }
}

fn has_snapshot(path: &Path, log: &str) -> bool {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| has_snapshot(&entry.path(), log)),
        Err(_) => {
            path.parent().unwrap().ends_with(log) && path.extension() == Some("snapshot".as_ref())
        }
    }
}

fn main() {
    let arguments: Vec<PathBuf> = std::env::args().skip(1).map(PathBuf::from).collect();
    let [executable, directory] = &arguments[..] else { return run_worker() };
    let lease = std::time::Duration::from_secs(5);
    let worker = std::env::current_exe().unwrap().to_str().unwrap().to_owned();
    let options = LocalOptions {
        server_count: 1,
        agent_count: 2,
        settings: Some(ClusterSettings {
            tuple_shard_count: 1,
            chunk_shard_count: 1,
            lease,
            ..ClusterSettings::new(1)
        }),
        server_arguments: vec!["--threads".into(), "1".into()],
        agent_environment: vec![("WORKER".into(), worker)],
        ..LocalOptions::default()
    };
    let cluster = LocalCluster::start(executable, directory, &options).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let admin = runtime.block_on(async { Admin::connect(&cluster.cluster_file()).unwrap() });
    let script = r#"exec "$WORKER" $WORKER_ARGUMENTS"#;
    runtime.block_on(admin.submit_job(build_spec(&[("worker", script.into())]))).unwrap();
    let open_options = OpenOptions::new().cluster(cluster.cluster_file()).space("test").clone();
    let [mut driver, mut producer] =
        ["driver", "producer"].map(|name| open_options.clone().name(name).open().unwrap());
    let mut add_terms = |terms: &[(u32, i64)]| {
        for &(rank, term) in terms {
            driver.put(tuple!["term", rank, term]).unwrap();
            driver.take(&template!["sum", rank, FieldType::Int]).unwrap();
        }
    };
    add_terms(&[(0, -100), (0, 20), (1, 7)]);

    // A shard takes a snapshot after 128 MiB of entries. The submissions are logged, and refused.
    let names = "worker a b c d e f g".split(' ');
    let spec = build_spec(&names.map(|name| (name, "a".repeat(250_000))).collect::<Vec<_>>());
    while !has_snapshot(directory, "control-0") {
        runtime.block_on(admin.submit_job(spec.clone())).unwrap_err();
    }
    add_terms(&[(0, 3), (1, -50), (1, 1)]);
    cluster.list_workers("agent-0").unwrap()[0].handle.send_signal(tuplelog_local::Signal::KILL);
    add_terms(&[(0, 1), (1, 1)]);
    producer.put(tuple!["large", vec![7u8; 100_000]]).unwrap();
    producer.finish().unwrap();
    driver.finish().unwrap();
    cluster.kill_all().unwrap();
}

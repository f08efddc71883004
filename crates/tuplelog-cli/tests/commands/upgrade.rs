//! Continues jobs from the data directories of earlier releases. The program beside each archive shows
//! what those jobs had done when their cluster stopped. It opens their further handles as external processes.

#[path = "../../testdata/format-10/model.rs"]
mod format_10_model;
#[path = "../../testdata/format-3/model.rs"]
mod format_3_model;
#[path = "../../testdata/format-4/model.rs"]
mod format_4_model;
#[path = "../../testdata/format-5/model.rs"]
mod format_5_model;
#[path = "../../testdata/format-6/model.rs"]
mod format_6_model;
#[path = "../../testdata/format-7/model.rs"]
mod format_7_model;
#[path = "../../testdata/format-8/model.rs"]
mod format_8_model;
#[path = "../../testdata/format-2/model.rs"]
mod model;

use std::process::Command;

use serde_json::Value;
use tuplelog::{ANY, FieldType, OpenOptions, template, tuple};
use tuplelog_local::LocalOptions;
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{Background, TestCluster, wait_until};

/// Its calls must stay those of the stored log.
#[test]
#[ignore = "this is the worker of another test"]
fn run_worker() {
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    let mut sum = i64::from_le_bytes(process.restored_checkpoint().unwrap().try_into().unwrap());
    loop {
        let term = process.take(&template!["term", rank, FieldType::Int]).unwrap();
        let term = term.get_int(2).unwrap();
        if term == 0 {
            return process.finish().unwrap();
        }
        sum += term;
        process.put(tuple!["sum", rank, sum]).unwrap();
        if term < 0 {
            process.checkpoint_and_wait(sum.to_le_bytes().to_vec()).unwrap();
        }
    }
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_model() {
    model::run_model();
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_format_3_model() {
    format_3_model::run_model();
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_format_4_model() {
    format_4_model::run_model();
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_format_5_model() {
    format_5_model::run_model();
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_format_6_model() {
    format_6_model::run_model();
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_format_7_model() {
    format_7_model::run_model();
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_format_8_model() {
    format_8_model::run_model();
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_format_10_model() {
    format_10_model::run_model();
}

/// Starts a cluster with `settings`, whose agents run the ignored test `worker`, and replaces the data
/// of its servers by `archive`, unmodified. The cluster gets credentials for the cluster id in it.
fn start_from_archive(archive: &str, settings: ClusterSettings, worker: &str) -> TestCluster {
    let program = std::env::current_exe().unwrap().into_os_string().into_string().unwrap();
    let server_count = settings.initial_server_count;
    let mut cluster = TestCluster::start_with(LocalOptions {
        server_count,
        // Only the clusters with checkpoint shards have gangs.
        agent_count: 1 + settings.checkpoint_shard_count,
        settings: Some(settings),
        agent_environment: vec![
            ("WORKER".into(), program),
            ("WORKER_ARGUMENTS".into(), format!("--exact upgrade::{worker} --ignored")),
        ],
        ..LocalOptions::default()
    });
    cluster.0.stop().unwrap();
    let archive_path = format!("{}/testdata/{archive}", env!("CARGO_MANIFEST_DIR"));
    for name in (0..server_count).map(|index| format!("server-{index}")) {
        let directory = &cluster.0.get_node(&name).unwrap().data_dir;
        cluster.0.remove_rollback_markers(&name).unwrap();
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::create_dir(directory).unwrap();
        // The archive of a single server is its directory.
        let member = if server_count == 1 { "." } else { &name };
        let mut tar = Command::new("tar");
        tar.args(["--strip-components=1", "-xzf", &archive_path, member]).current_dir(directory);
        assert!(tar.status().unwrap().success());
    }
    let identity_path = cluster.0.get_node("server-0").unwrap().data_dir.join("store.json");
    let identity: Value = serde_json::from_slice(&std::fs::read(identity_path).unwrap()).unwrap();
    let (directory, id) =
        (cluster.0.directory().display(), identity["cluster_id"].as_str().unwrap());
    cluster.expect_exit(&format!("credentials renew --dir {directory} --cluster-id {id}"), 0);
    let server_file = cluster.0.directory().join("server.toml");
    let text = std::fs::read_to_string(&server_file).unwrap();
    std::fs::write(server_file, text.replace("initial_wire_version", "#")).unwrap();
    cluster.0.start_stopped_nodes().unwrap();
    cluster
}

#[test]
fn job_of_format_2_that_was_suspended_in_an_allreduce_resumes_to_the_same_bits() {
    let cluster = start_model("format-2/servers.tar.gz", "run_model");
    assert_eq!(cluster.get_json("job list")[1]["state"], "suspended");
    resume_model(&cluster, model::RANK_COUNT);
    assert_eq!(cluster.get_json("job list")[1]["restart_count"], model::RANK_COUNT);
}

#[test]
fn job_of_format_3_with_further_handles_completes_its_suspension_and_resumes_to_the_same_bits() {
    let cluster = start_model("format-3/servers.tar.gz", "run_format_3_model");
    wait_for_suspension(&cluster);
    resume_model(&cluster, format_3_model::RANK_COUNT);
}

#[test]
fn job_of_format_4_with_vector_keys_completes_its_suspension_and_resumes_to_the_same_bits() {
    let cluster = start_model("format-4/servers.tar.gz", "run_format_4_model");
    wait_for_suspension(&cluster);
    resume_model(&cluster, format_4_model::RANK_COUNT);
}

#[test]
fn job_of_format_5_with_finished_handles_completes_its_suspension_and_resumes_to_the_same_bits() {
    let cluster = start_model("format-5/servers.tar.gz", "run_format_5_model");
    wait_for_suspension(&cluster);
    resume_model(&cluster, format_5_model::RANK_COUNT);
}

#[test]
fn job_of_format_6_with_missed_polls_completes_its_suspension_and_resumes_to_the_same_bits() {
    let cluster = start_model("format-6/servers.tar.gz", "run_format_6_model");
    wait_for_suspension(&cluster);
    resume_model(&cluster, format_6_model::RANK_COUNT);
}

pub fn wait_for_suspension(cluster: &TestCluster) {
    wait_until("the end of the suspension", || {
        (cluster.get_json("job list")[1]["state"] == "suspended").then_some(())
    });
}

#[test]
fn job_of_format_3_resumes_after_its_aborted_collective_is_corrected() {
    resume_aborted_job(&start_model("format-3/servers.tar.gz", "run_format_3_model"));
}

#[test]
fn job_of_format_4_resumes_after_its_aborted_collective_is_corrected() {
    resume_aborted_job(&start_model("format-4/servers.tar.gz", "run_format_4_model"));
}

#[test]
fn job_of_format_5_resumes_after_its_aborted_collective_is_corrected() {
    resume_aborted_job(&start_model("format-5/servers.tar.gz", "run_format_5_model"));
}

#[test]
fn job_of_format_6_resumes_after_its_aborted_collective_is_corrected() {
    resume_aborted_job(&start_model("format-6/servers.tar.gz", "run_format_6_model"));
}

fn resume_aborted_job(cluster: &TestCluster) {
    cluster.expect_exit("job update aborted --env CORRECTED=1", 0);
    cluster.expect_exit("job resume aborted", 0);
    Background::spawn(&mut cluster.build_command("job attach aborted")).expect_exit(0);

    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("aborted");
    let results =
        options.name("reader").open().unwrap().read_all(&template!["result", ANY, 6], None);
    assert_eq!(results.unwrap().len(), 3);
}

pub fn start_model(archive: &str, worker: &str) -> TestCluster {
    let settings = ClusterSettings {
        tuple_shard_count: 3,
        chunk_shard_count: 2,
        checkpoint_shard_count: 0,
        ..ClusterSettings::new(3)
    };
    start_from_archive(archive, settings, worker)
}

/// Resumes the job in the space `test`, and compares its results with those in `reference`.
fn resume_model(cluster: &TestCluster, rank_count: u32) {
    assert!(cluster.get_json("process inspect worker-1")["checkpoint_sequence"].is_u64());

    cluster.expect_exit("job resume test", 0);
    cluster.get_json("tuple put continue");
    Background::spawn(&mut cluster.build_command("job attach test")).expect_exit(0);

    let [results, expected] = ["test", "reference"].map(|space| {
        let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space(space);
        let mut reader = options.name("reader").open().unwrap();
        let ranks = 0..rank_count;
        ranks
            .map(|rank| reader.try_take(&template!["result", rank, ANY]).unwrap().unwrap())
            .collect::<Vec<_>>()
    });
    assert_eq!(results, expected);
    assert_eq!(cluster.get_json("tuple list"), Value::Array(Vec::new()));
}

#[test]
fn unfinished_job_of_release_0_1_recovers_on_new_agents_and_finishes() {
    let settings = ClusterSettings {
        tuple_shard_count: 1,
        chunk_shard_count: 1,
        checkpoint_shard_count: 0,
        ..ClusterSettings::new(1)
    };
    let cluster = start_from_archive("release-0.1/server.tar.gz", settings, "run_worker");

    assert_eq!((cluster.add_term(0, 1000), cluster.add_term(1, 1000)), (924, 959));
    // The workers now replay logs that both releases have written.
    cluster.expect_exit("job suspend test --timeout 0s", 0);
    cluster.expect_exit("job resume test", 0);
    assert_eq!((cluster.add_term(0, 1), cluster.add_term(1, 1)), (925, 960));
    let large = cluster.open_process("reader").try_read(&template!["large", FieldType::Bytes]);
    assert_eq!(large.unwrap(), Some(tuple!["large", vec![7u8; 100_000]]));
    cluster.finish_workers(2);
    Background::spawn(&mut cluster.build_command("job attach test")).expect_exit(0);
    // One restart is only in the entries after the snapshot of the control shard.
    assert_eq!(cluster.get_json("job list")[0]["restart_count"], 5);
}

#[test]
fn child_job_of_format_4_becomes_an_ordinary_job() {
    let cluster =
        start_from_archive("format-4/child-job.tar.gz", ClusterSettings::new(1), "run_worker");

    cluster.expect_exit("job attach test", 0);

    assert_eq!(cluster.get_json("job list")[1]["state"], "suspended");
    cluster.expect_exit("job cancel other", 0);
}

fn read_results(cluster: &TestCluster, space: &str, count: u32) -> Vec<i64> {
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space(space);
    let mut reader = options.name("reader").open().unwrap();
    let read_result = |rank| {
        let results = reader.read_all(&template!["result", rank, ANY], None).unwrap();
        let [result] = &results[..] else { panic!("space {space} has the results {results:?}") };
        result.get_int(2).unwrap()
    };
    (0..count).map(read_result).collect()
}

/// The workers then write below `cluster`, as after a move of its directory.
fn create_output_directories(cluster: &TestCluster) {
    for job in cluster.get_json("job list").as_array().unwrap() {
        if let Some((_, suffix)) =
            job["output_directory"].as_str().and_then(|path| path.split_once("/cluster/"))
        {
            std::fs::create_dir_all(cluster.0.directory().join(suffix)).unwrap();
        }
    }
}

#[test]
fn every_job_of_format_7_runs_to_the_results_of_its_release() {
    let cluster = start_model("format-7/servers.tar.gz", "run_format_7_model");
    create_output_directories(&cluster);
    let expected = read_results(&cluster, "reference", format_7_model::RANK_COUNT);
    let side = cluster.get_json("process inspect side-1");
    assert_eq!((&side["job"], &side["checkpoint_bytes"]), (&Value::Null, &4.into()));
    assert_eq!(cluster.get_json("process inspect task-1-2")["state"], "pending");

    for space in ["unstarted", "test"] {
        cluster.expect_exit(&format!("job resume {space}"), 0);
    }
    for space in ["unstarted", "test", "held", "running", "parent", "child"] {
        cluster.get_json(&format!("tuple put --space {space} continue"));
    }
    for space in ["unstarted", "test", "held", "running", "parent", "child", "plain"] {
        Background::spawn(&mut cluster.build_command(&format!("job attach {space}")))
            .expect_exit(0);
    }

    for space in ["unstarted", "test", "held", "running"] {
        assert_eq!(read_results(&cluster, space, format_7_model::RANK_COUNT), expected, "{space}");
        // Each rank has left "waiting" and "result" once, and the test "continue".
        let tuples = cluster.get_json(&format!("tuple list --space {space}"));
        assert_eq!(tuples.as_array().unwrap().len(), 7, "{space}: {tuples}");
    }
    assert_eq!(["parent", "child"].map(|space| read_results(&cluster, space, 1)), [[7], [7]]);
}

#[test]
fn every_job_of_format_8_runs_to_the_results_of_its_release() {
    let cluster = start_model("format-8/servers.tar.gz", "run_format_8_model");
    create_output_directories(&cluster);
    let rank_count = format_8_model::RANK_COUNT;
    assert!(cluster.get_json("process inspect worker-1")["checkpoint_sequence"].is_u64());
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("reference");
    let retained = options.name("worker-2").read_only(true).open().unwrap();
    assert_eq!(retained.restored_checkpoint().unwrap()[..8], 1i64.to_le_bytes());

    // A running job has pinned the program that was linked with the earlier release.
    for space in ["held", "running", "single"] {
        Background::spawn(&mut cluster.build_command(&format!("job attach {space}")))
            .expect_exit(1);
    }
    for (space, reference, stream_count) in [
        ("test", "reference", 2),
        ("held", "reference", 2),
        ("running", "reference", 2),
        ("single", "single-reference", 1),
    ] {
        cluster.expect_exit(&format!("job resume {space}"), 0);
        cluster.get_json(&format!("tuple put --space {space} continue"));
        Background::spawn(&mut cluster.build_command(&format!("job attach {space}")))
            .expect_exit(0);
        let key_count = rank_count * stream_count;
        let [results, expected] =
            [space, reference].map(|space| read_results(&cluster, space, key_count));
        assert_eq!(results, expected, "{space}");
        // Each stream has left "waiting" and "result" once, and the test "continue".
        let tuples = cluster.get_json(&format!("tuple list --space {space}"));
        assert_eq!(tuples.as_array().unwrap().len() as u32, 2 * key_count + 1, "{space}: {tuples}");
    }
    Background::spawn(&mut cluster.build_command("job attach plain")).expect_exit(0);
}

#[test]
fn every_job_of_format_10_runs_to_the_results_of_its_release() {
    run_format_10_jobs("format-10/servers.tar.gz");
}

/// `format-10/generate.sh` wrote this archive too, with release 0.9.0.
#[test]
fn every_job_of_format_11_runs_to_the_results_of_its_release() {
    run_format_10_jobs("format-11/servers.tar.gz");
}

/// `format-10/generate.sh` wrote this archive with release 0.10.0.
#[test]
fn every_job_of_format_12_runs_to_the_results_of_its_release() {
    run_format_10_jobs("format-12/servers.tar.gz");
}

/// `format-10/generate.sh` wrote this archive with release 0.11.0.
#[test]
fn every_job_of_format_13_runs_to_the_results_of_its_release() {
    run_format_10_jobs("format-13/servers.tar.gz");
}

fn run_format_10_jobs(archive: &str) {
    let settings = ClusterSettings {
        tuple_shard_count: 3,
        chunk_shard_count: 2,
        checkpoint_shard_count: 1,
        ..ClusterSettings::new(3)
    };
    let cluster = start_from_archive(archive, settings, "run_format_10_model");
    create_output_directories(&cluster);
    let expected = read_results(&cluster, "reference", format_10_model::SURVIVOR_COUNT);
    let checkpoint_bytes =
        cluster.get_json("process inspect worker-1")["checkpoint_bytes"].as_u64();
    assert!(checkpoint_bytes > Some(64 << 20));

    // The running job has pinned the program that was linked with the earlier release.
    Background::spawn(&mut cluster.build_command("job attach gang")).expect_exit(1);
    for space in ["test", "gang"] {
        cluster.expect_exit(&format!("job resume {space}"), 0);
        cluster.get_json(&format!("tuple put --space {space} continue"));
        Background::spawn(&mut cluster.build_command(&format!("job attach {space}")))
            .expect_exit(0);
        assert_eq!(read_results(&cluster, space, format_10_model::SURVIVOR_COUNT), expected);
        let retired = cluster.get_json(&format!("process inspect --space {space} worker-2"));
        assert_eq!(retired["state"], "retired");
    }
}

//! Branches and exports that meet another command or process.

use std::io::Read;
use std::path::Path;

use rustix::process::Signal;
use tempfile::TempDir;
use tuplelog::{ANY, OpenOptions, template, tuple};
use tuplelog_admin::Admin;

use crate::network::run_in_private_network;
use crate::support::{Background, TestCluster, wait_until};

/// Submits a job whose only process is never opened, and suspends it.
fn start_suspended_job(options: &str) -> TestCluster {
    let cluster = TestCluster::start(0);
    cluster.expect_exit(&format!("run --space test --detach {options} -- true"), 0);
    cluster.expect_exit("job suspend test", 0);
    cluster
}

/// Returns a paused command that `is_in_progress`. It starts again if it `has_ended` first.
fn pause_command(
    mut start: impl FnMut() -> Background,
    is_in_progress: impl Fn() -> bool,
    has_ended: impl Fn() -> bool,
) -> Background {
    wait_until("a command is paused before its end", || {
        let command = start();
        wait_until("the command has started", || (is_in_progress() || has_ended()).then_some(()));
        command.send_signal(Signal::STOP);
        is_in_progress().then_some(command)
    })
}

/// Adds so many tuples that a command needs many requests for them.
fn put_results(cluster: &TestCluster) {
    let mut producer = cluster.open_process("producer");
    producer.put_many((0..50_000).map(|index| tuple!["result", index]).collect()).unwrap();
    producer.finish().unwrap();
}

#[test]
fn branch_continues_the_sequence_and_the_output_directory_of_its_original() {
    let directory = TempDir::new().unwrap();
    let cluster = start_suspended_job(&format!("--output-dir {}", directory.path().display()));
    let mut original = cluster.open_process("archiver");
    (0..3).for_each(|index| original.put(tuple!["result", index]).unwrap());
    original.checkpoint_and_wait("state").unwrap();

    let job = cluster.get_json("job branch test copy");

    assert!(Path::new(job["output_directory"].as_str().unwrap()).starts_with(&directory));
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("copy");
    for _ in 0..2 {
        let mut copy = options.clone().name("archiver").open().unwrap();
        assert_eq!(copy.sequence(), original.sequence());
        assert_eq!(copy.take(&template!["result", 1]).unwrap(), tuple!["result", 1]);
    }
}

/// The files take the path of those above the limit of a tuple in memory.
#[test]
fn files_are_branched_in_their_order_and_exported() {
    let (cluster, directory) = (start_suspended_job(""), TempDir::new().unwrap());
    let create_bytes = |length: usize| {
        let mut bytes = vec![0; length];
        fastrand::Rng::with_seed(length as u64).fill(&mut bytes);
        bytes
    };
    let lengths = [(1, 1), (2, 17 << 20), (3, 3), (9 << 20, 18 << 20), (17 << 20, 4)];
    let tuples =
        lengths.map(|(head, file)| tuple!["file", 0, create_bytes(head), create_bytes(file)]);
    let mut producer = cluster.open_process("producer");
    tuples.iter().for_each(|tuple| producer.put(tuple.clone()).unwrap());
    producer.finish().unwrap();
    let path = directory.path().join("files.npz");

    cluster.expect_exit("job branch test copy", 0);
    cluster.expect_exit(&format!("tuple export --space copy {}", path.display()), 0);

    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("copy");
    let mut reader = options.name("reader").open().unwrap();
    let mut archive = zip::ZipArchive::new(std::fs::File::open(path).unwrap()).unwrap();
    for (index, (expected, (_, length))) in tuples.iter().zip(lengths).enumerate() {
        let by_contents = template!["file", 0, ANY, create_bytes(length)];
        assert!(reader.try_read(&by_contents).unwrap().as_ref() == Some(expected), "{index}");
        assert!(reader.take(&template!["file", 0, ANY, ANY]).unwrap() == *expected, "{index}");
        let mut array = Vec::new();
        archive.by_name(&format!("{index}/3.npy")).unwrap().read_to_end(&mut array).unwrap();
        let (header, data) = array.split_at(128);
        assert!(String::from_utf8_lossy(header).contains(&format!("'shape': ({length},)")));
        assert!(data == create_bytes(length), "{index}");
    }
    assert_eq!(archive.len(), 4 * tuples.len());
}

#[test]
fn killed_take_of_a_file_leaves_no_hidden_file() {
    let (cluster, directory) = (start_suspended_job(""), TempDir::new().unwrap());
    let mut command = cluster.build_command("tuple take data --file");
    let take = Background::spawn(command.arg(directory.path().join("data")));
    wait_until("the take waits", || {
        let blocked = cluster.get_json("status")["blocked"].clone();
        blocked.to_string().contains("shell-").then_some(())
    });

    drop(take);

    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn branch_fails_if_a_process_takes_a_tuple_during_the_copy() {
    let cluster = start_suspended_job("");
    put_results(&cluster);
    let mut archiver = cluster.open_process("archiver");
    let list_processes = || {
        let output = cluster.build_command("process list --space copy").output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    // A writer of tuples is unfinished until its shard is copied, and the logs are checked later.
    let is_writing = || {
        let rows = list_processes();
        rows.contains("archiver")
            && rows.lines().any(|row| row.contains("branch-") && row.contains("running"))
    };
    let has_job = || cluster.expect_exit("job list", 0).0.contains("copy");
    let start = || {
        cluster.build_command("space delete copy --force").output().unwrap();
        Background::spawn(&mut cluster.build_command("job branch test copy"))
    };
    let branch = pause_command(start, is_writing, has_job);

    archiver.take(&template!["result", 0]).unwrap();
    branch.send_signal(Signal::CONT);

    branch.expect_exit(1);
    assert!(!cluster.expect_exit("space list", 0).0.contains("copy"));
}

#[test]
fn every_reader_refuses_an_interrupted_copy_until_it_is_deleted() {
    let cluster = TestCluster::start(0);
    cluster.expect_exit("tuple put result 1", 0);
    let space = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let admin = Admin::connect(&cluster.0.cluster_file()).unwrap();
        let admin = admin.with_timeout(std::time::Duration::from_secs(120));
        admin.reserve_space("copy", Default::default()).await.unwrap().id
    });
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("copy").name("main");
    let mut copy = options.clone().copy_target(space, Default::default()).open().unwrap();
    copy.checkpoint_and_wait(vec![1]).unwrap();
    let path = cluster.0.directory().join("export").display().to_string();

    for command in [
        &format!("tuple export --space copy {path}"),
        &format!("process export --space copy main {path} --format raw"),
        "tuple list --space copy",
        "space inspect copy",
        "space create copy",
        "space upgrade test copy",
        "space upgrade copy other",
    ] {
        assert!(cluster.expect_exit(command, 1).1.contains("incomplete copy"), "{command}");
    }
    assert!(options.read_only(true).open().unwrap_err().to_string().contains("incomplete copy"));

    cluster.expect_exit("space delete copy", 0);
    cluster.expect_exit("space upgrade test copy", 0);
}

#[test]
fn export_and_branch_succeed_while_a_follower_lags() {
    run_in_private_network(|network| {
        let (cluster, directory) = (start_suspended_job(""), TempDir::new().unwrap());
        let [lagging, first, second] = [0, 1, 2].map(|index| cluster.0.nodes()[index].ip);
        network.drop_packets(&format!("ip saddr {lagging} ip daddr {{{first},{second}}}"));
        network.drop_packets(&format!("ip daddr {lagging} ip saddr {{{first},{second}}}"));
        let mut producer = cluster.open_process("producer");
        // A listing contains neither kind of payload, and the longer one has chunks.
        for length in [20_000, 2 << 20] {
            let tuples = (0..12).map(|_| tuple!["result", 0, vec![1_u8; length]]);
            producer.put_many(tuples.collect()).unwrap();
        }
        producer.finish().unwrap();

        let path = directory.path().join("results.npz");
        cluster.expect_exit(&format!("tuple export {}", path.display()), 0);
        cluster.expect_exit("job branch test copy", 0);
    });
}

#[test]
fn export_fails_if_its_space_is_deleted_before_its_end() {
    let (cluster, directory) = (TestCluster::start(0), TempDir::new().unwrap());
    put_results(&cluster);
    let path = directory.path().join("results.npz");
    let list_sizes = || {
        let entries = std::fs::read_dir(&directory).unwrap().flatten();
        Vec::from_iter(entries.filter_map(|entry| Some(entry.metadata().ok()?.len())))
    };
    let start = || {
        std::fs::remove_dir_all(&directory).unwrap();
        std::fs::create_dir(&directory).unwrap();
        Background::spawn(cluster.build_command("tuple export").arg(&path))
    };
    // The complete file has more than 100 bytes for each tuple.
    let is_writing = || list_sizes().iter().any(|&size| size < 2_000_000);
    let export = pause_command(start, is_writing, || path.exists());

    cluster.expect_exit("space delete test", 0);
    export.send_signal(Signal::CONT);

    export.expect_exit(1);
    assert!(!path.exists());
}

#[test]
fn branch_is_refused_while_its_space_has_another_job_that_has_not_ended() {
    let cluster = start_suspended_job("");
    cluster.expect_exit("run --space test --detach --name other -- true", 0);
    cluster.expect_exit("job suspend 2", 0);

    let (_, error) = cluster.expect_exit("job branch 1 copy", 1);

    assert!(error.contains("job 2 has not ended"), "{error}");
    cluster.expect_exit("job cancel 2", 0);
    cluster.expect_exit("job branch 1 copy", 0);
}

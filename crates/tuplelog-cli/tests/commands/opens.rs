//! What a Rust worker may open and finish, and the executable that its job pins.

use std::fs;
use std::process::Command;

use tuplelog::{Error, FieldType, OpenOptions, Process, template, tuple};

use crate::support::{Background, TestCluster, expect_exit, get_worker_arguments};

fn add_worker<'a>(command: &'a mut Command, name: &str) -> &'a mut Command {
    command.arg(std::env::current_exe().unwrap()).args(["--exact", name, "--ignored"])
}

/// Two streams on one runtime exchange their indexes. Stream 1 is dropped in the first incarnation.
#[tokio::test]
#[ignore = "this is the worker of another test"]
async fn run_async_streams() {
    let run_stream = async |index: u32| -> Result<(), Error> {
        let mut process = OpenOptions::new().stream(index).open_async().await?;
        assert_eq!((process.stream_index(), process.stream_count()), (index, 2));
        process.complete_restore().await?;
        process.put(tuple!["index", 1 - index, index]).await?;
        let other = process.take(&template!["index", index, FieldType::Int]).await?;
        if (index, process.incarnation().0) == (1, 1) {
            return Ok(());
        }
        process.put(tuple!["result", index, other.get_int(2)?]).await?;
        process.finish().await
    };
    let _ = tokio::join!(run_stream(0), run_stream(1));
}

#[test]
fn dropped_stream_restarts_a_worker_that_ignores_it_and_exits_with_0() {
    let cluster = TestCluster::start(1);
    let mut command = cluster.build_command("run --space test --stream-count 2 --");
    expect_exit(add_worker(&mut command, "opens::run_async_streams").output().unwrap(), 0);

    let template = template![FieldType::Str, FieldType::Int, FieldType::Int];
    let mut tuples = cluster.open_process("observer").read_all(&template, None).unwrap();
    tuples.sort_by_key(|tuple| tuple.get_int(1).unwrap());
    assert_eq!(tuples, [tuple!["result", 0, 1], tuple!["result", 1, 0]]);
}

#[test]
fn finish_in_a_destructor_during_a_panic_keeps_the_checkpoint() {
    struct Finisher(Process);
    impl Drop for Finisher {
        fn drop(&mut self) {
            let _ = self.0.finish();
        }
    }
    let cluster = TestCluster::start(0);
    let mut finisher = Finisher(cluster.open_process("model"));

    let thread = std::thread::spawn(move || {
        finisher.0.checkpoint_and_wait(vec![1]).unwrap();
        panic!("the planned failure");
    });

    assert!(thread.join().is_err());
    assert_eq!(cluster.open_process("model").restored_checkpoint(), Some(&[1][..]));
}

#[test]
fn worker_may_reach_its_cluster_through_another_path() {
    let cluster = TestCluster::start(1);
    let (link, cluster_file) = (tempfile::tempdir().unwrap(), cluster.0.cluster_file());
    std::os::unix::fs::symlink(cluster_file.parent().unwrap(), link.path().join("mount")).unwrap();
    let path = link.path().join("mount").join(cluster_file.file_name().unwrap());
    let mut command = cluster.build_command("run --space test -- env");
    command.arg(format!("TUPLELOG_CLUSTER={}", path.display()));
    let job = Background::spawn(command.args(&get_worker_arguments()[1..]));

    assert_eq!(cluster.add_term(0, 1), 1);
    cluster.finish_workers(1);
    job.expect_exit(0);
}

#[test]
fn replaced_executable_fails_the_job_until_the_old_one_is_resumed() {
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let (link, original) = (directory.path().join("model"), std::env::current_exe().unwrap());
    let set_program = |target: &std::path::Path| {
        let _ = fs::remove_file(&link);
        std::os::unix::fs::symlink(target, &link).unwrap();
    };
    // A rebuild changes the build id, which follows the type and the name of its note.
    let mut bytes = fs::read(&original).unwrap();
    let note_index = bytes.windows(8).position(|window| window == b"\x03\0\0\0GNU\0").unwrap();
    bytes[note_index + 8] ^= 1;
    let rebuilt = directory.path().join("rebuilt");
    fs::copy(&original, &rebuilt).and_then(|_| fs::write(&rebuilt, bytes)).unwrap();
    set_program(&original);
    let mut command = cluster.build_command("run --space test --");
    let job = Background::spawn(command.arg(&link).args(&get_worker_arguments()[2..]));
    assert_eq!(cluster.add_term(0, 1), 1);

    set_program(&rebuilt);
    cluster.expect_exit("process restart worker-0", 0);

    assert!(job.expect_exit(1).1.contains("ProgramChanged"));
    assert_eq!(cluster.get_json("process inspect worker-0")["incarnation"], 1);
    set_program(&original);
    cluster.expect_exit("job resume test", 0);
    assert_eq!(cluster.add_term(0, 2), 3);
}

//! A cluster in which every sync takes longer than the election timeout.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tuplelog_local::{LocalCluster, LocalOptions};

use crate::backlog::{create_item, open_process, take_items};
use crate::support::{EXECUTABLE, TestCluster, expect_exit};

const SYNC_TIME: Duration = Duration::from_millis(1100);
/// Enough keys to reach every tuple shard.
const ITEM_COUNT: i64 = 200;
const PAYLOAD_BYTES: usize = 100;
const LIBRARY_SOURCE: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int delay_sync(long call, int descriptor) {
    if (access(getenv("SLOW_SYNC_FLAG"), F_OK) == 0) usleep(SYNC_MICROSECONDS);
    return syscall(call, descriptor);
}
int fsync(int descriptor) { return delay_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return delay_sync(SYS_fdatasync, descriptor); }
"#;

/// Returns a wrapper of `tuplelog` whose syncs are slow while `tuplelog.slow` is in `directory`.
fn build_wrapper(directory: &Path) -> PathBuf {
    let path = directory.join("tuplelog");
    let script =
        "#!/bin/sh\nLD_PRELOAD=\"$0.so\" SLOW_SYNC_FLAG=\"$0.slow\" exec \"$0.real\" \"$@\"\n";
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o700)).unwrap();
    std::os::unix::fs::symlink(EXECUTABLE, path.with_extension("real")).unwrap();
    fs::write(path.with_extension("c"), LIBRARY_SOURCE).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "tuplelog.so", "tuplelog.c"]).current_dir(directory);
    compiler.arg(format!("-DSYNC_MICROSECONDS={}", SYNC_TIME.as_micros()));
    expect_exit(compiler.output().unwrap(), 0);
    path
}

#[test]
fn shards_elect_new_leaders_although_every_sync_exceeds_the_election_timeout() {
    let directory = tempfile::tempdir().unwrap();
    let wrapper = build_wrapper(directory.path());
    let server_arguments = vec!["--threads".into(), "1".into()];
    let options = LocalOptions { server_arguments, ..LocalOptions::default() };
    let cluster = TestCluster(LocalCluster::start_temporary(&wrapper, &options).unwrap());
    let mut producer = open_process(&cluster, "producer");
    fs::write(wrapper.with_extension("slow"), "").unwrap();
    cluster.0.kill_node("server-0").unwrap();

    let start = Instant::now();
    producer.put_many((0..ITEM_COUNT).map(|id| create_item(id, PAYLOAD_BYTES)).collect()).unwrap();
    println!("the elections and the put took {:.2?}", start.elapsed());
    assert!(start.elapsed() >= 3 * SYNC_TIME, "the syncs of the votes and the put were not slow");

    fs::remove_file(wrapper.with_extension("slow")).unwrap();
    take_items(&cluster, ITEM_COUNT, |_| PAYLOAD_BYTES);
}

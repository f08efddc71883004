//! A quota of the file system that the free space does not show.

use std::process::Command;

use crate::backlog::*;
use crate::support::expect_exit;

const USER_QUOTA_BYTES: usize = 128 << 20;

fn fill_user_quota_and_drain(payload_bytes: usize, restarts_servers: bool) {
    let directory = tempfile::tempdir().unwrap();
    let library = directory.path().join("user_quota.so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", &format!("-DUSER_QUOTA_BYTES={USER_QUOTA_BYTES}"), "-o"]);
    compiler.arg(&library).arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/user_quota.c"));
    expect_exit(compiler.output().unwrap(), 0);
    let (mut cluster, _wrapper) =
        start_wrapped_cluster(&format!("export LD_PRELOAD='{}'", library.display()), 2);

    let item_count = (USER_QUOTA_BYTES * 5 / 4 / payload_bytes) as i64;
    let producers = Producers::start(&cluster, item_count, payload_bytes);
    let stored_bytes = producers.wait_until_blocked(&cluster) as usize * payload_bytes;
    println!("puts waited at {stored_bytes} bytes");
    assert!(stored_bytes > USER_QUOTA_BYTES / 4);
    if restarts_servers {
        cluster.0.kill_all().unwrap();
        SERVERS.iter().for_each(|name| cluster.0.spawn_node(name).unwrap());
        producers.wait_until_blocked(&cluster);
    }
    producers.drain(&cluster);
}

#[test]
fn user_quota_that_chunks_fill_drains() {
    fill_user_quota_and_drain(1 << 20, false);
}

#[test]
fn user_quota_that_small_tuples_fill_drains_after_a_restart() {
    fill_user_quota_and_drain(30_000, true);
}

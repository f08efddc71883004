//! Servers that run out of file descriptors, or cannot write their log.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tuplelog::{Error, OpenOptions};

use crate::backlog::*;
use crate::support::wait_until;

#[test]
fn connections_past_the_descriptor_limit_are_refused_with_the_cause() {
    exceed_descriptor_limit(256, 2, 260);
}

#[test]
fn connections_leave_descriptors_to_the_logs_of_a_server_with_many_threads() {
    exceed_descriptor_limit(768, 32, 500);
}

fn exceed_descriptor_limit(limit: usize, thread_count: u32, client_count: usize) {
    const ITEM_COUNT: i64 = 100;
    const PAYLOAD_BYTES: usize = 30_000;
    let (cluster, _wrapper) =
        start_wrapped_cluster(&format!("ulimit -n {limit}; exec 2> /dev/full"), thread_count);
    let mut producer = open_process(&cluster, "producer");
    let mut put_items = |ids: std::ops::Range<i64>| {
        producer.put_many(ids.map(|id| create_item(id, PAYLOAD_BYTES)).collect()).unwrap()
    };
    put_items(0..ITEM_COUNT);

    let cause = format!("limit of {limit} open files");
    let open_client = |rank| {
        let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
        options.name(format!("client-{rank}")).deadline(Duration::from_secs(10)).open()
    };
    // Among hundreds of threads, one may complete no handshake before its deadline, and so get no refusal.
    let retry_count = AtomicUsize::new(0);
    let open_until_answered = |rank| {
        wait_until("a client is admitted or learns the limit", || match open_client(rank) {
            Err(error @ Error::Unavailable { .. }) if !error.to_string().contains(&cause) => {
                retry_count.fetch_add(1, Ordering::Relaxed);
                None
            }
            result => Some(result),
        })
    };
    let mut clients: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..client_count).map(|rank| scope.spawn(move || open_until_answered(rank))).collect();
        wait_for_status(&cluster, "the status names the limit", |status| {
            status.problems.iter().any(|problem| problem.contains(&cause))
        });
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });

    let retry_count = retry_count.load(Ordering::Relaxed);
    assert!(retry_count <= client_count / 20, "{retry_count} opens failed without the cause");
    let errors: Vec<_> = clients.iter().filter_map(|client| client.as_ref().err()).collect();
    assert!((1..client_count - 30).contains(&errors.len()), "{} clients failed", errors.len());
    for error in errors {
        assert!(matches!(error, Error::Unavailable { .. }), "{error}");
        assert!(error.to_string().contains(&cause), "{error}");
    }
    // These puts need new segments.
    put_items(ITEM_COUNT..4 * ITEM_COUNT);
    // A single client completes its handshakes, so its first error must name the limit.
    let mut open_further_client = |rank| open_client(rank).map(|own| clients.push(Ok(own))).err();
    let error = (client_count..client_count + limit).find_map(&mut open_further_client).unwrap();
    assert!(error.to_string().contains(&cause), "{error}");
    drop(clients);
    let status = wait_for_status(&cluster, "the status is served", |status| status.serving);
    assert!(status.servers.iter().all(|server| server.eviction.is_none()), "{status:?}");
    take_items(&cluster, 4 * ITEM_COUNT, |_| PAYLOAD_BYTES);
    assert_servers_intact(&cluster);
}

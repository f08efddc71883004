//! Calls across a complete loss of packets. `--nocapture` shows the delay after each outage.

use std::thread;
use std::time::{Duration, Instant};

use tuplelog_local::LocalOptions;

use crate::backlog::{create_item, take_items};
use crate::network::run_in_private_network;
use crate::support::TestCluster;

const PAYLOAD_BYTES: usize = 100;
/// The promised 0.4 s, and as much again for a busy machine. The backoff of TCP alone would take over
/// 1 s after two of the three outages.
const MAX_MEDIAN_DELAY: Duration = Duration::from_millis(800);

#[test]
fn put_takes_effect_once_across_outages_shorter_and_longer_than_the_tcp_timeout() {
    run_in_private_network(|network| {
        let cluster =
            TestCluster::start_with(LocalOptions { server_count: 1, ..Default::default() });
        let (mut producer, mut item_count) = (cluster.open_process("producer"), 0);
        let mut put_item = || {
            producer.put(create_item(item_count, PAYLOAD_BYTES)).unwrap();
            item_count += 1;
        };
        let mut delays = Vec::new();
        for outage in [1800, 3600, 5400].map(Duration::from_millis) {
            (0..20).for_each(|_| put_item());
            network.drop_packets("iif lo");
            thread::scope(|scope| {
                let put = scope.spawn(&mut put_item);
                thread::sleep(outage);
                network.heal_links();
                let healed_at = Instant::now();
                put.join().unwrap();
                delays.push(healed_at.elapsed());
            });
        }
        println!("the puts returned {delays:.2?} after the outages");
        delays.sort();
        assert!(delays[1] <= MAX_MEDIAN_DELAY, "the puts returned {delays:.2?} after the outages");
        producer.finish().unwrap();
        take_items(&cluster, item_count, |_| PAYLOAD_BYTES);
    });
}

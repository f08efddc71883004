//! Calls in datagrams, on networks that lose or block them.

use std::sync::atomic::{AtomicI64, Ordering};

use tuplelog::{FieldType, Process, template, tuple};

use crate::backlog::create_item;
use crate::metrics::{start_cluster, sum_metrics};
use crate::network::{PrivateNetwork, run_in_private_network};
use crate::support::{TestCluster, wait_until};

const PAIR_COUNT: u64 = 50;

struct Client {
    process: Process,
    cluster: TestCluster,
}

impl Client {
    fn start(network: &PrivateNetwork, mtu: u32, server_arguments: &[&str]) -> Self {
        network.run_tool("ip", &format!("link set lo mtu {mtu}"));
        let cluster = start_cluster(1, server_arguments);
        Self { process: cluster.open_process("client"), cluster }
    }

    fn count_datagram_calls(&self) -> u64 {
        sum_metrics(&self.cluster, &["server-0"], ["datagram_calls_total"])[0]
    }

    /// Puts and takes `PAIR_COUNT` tuples, checks that each call took effect once, and returns how
    /// many calls the server received in datagrams.
    fn exchange_tuples(&mut self, payload_bytes: usize) -> u64 {
        static NEXT_ID: AtomicI64 = AtomicI64::new(0);
        let initial_count = self.count_datagram_calls();
        for _ in 0..PAIR_COUNT {
            let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
            self.process.put(create_item(id, payload_bytes)).unwrap();
            let tuple = self.process.take(&template!["item", id, FieldType::Bytes]).unwrap();
            assert!(tuple == create_item(id, payload_bytes));
        }
        let datagram_call_count = self.count_datagram_calls() - initial_count;
        let any_item = template!["item", FieldType::Int, FieldType::Bytes];
        assert!(self.process.try_take(&any_item).unwrap().is_none());
        datagram_call_count
    }

    #[track_caller]
    fn wait_for_datagram_calls(&mut self, payload_bytes: usize, expected_count: u64) {
        wait_until("the expected calls use datagrams", || {
            (self.exchange_tuples(payload_bytes) == expected_count).then_some(())
        });
    }
}

#[test]
fn tuples_of_1_kib_fit_the_datagrams_of_a_small_mtu_and_larger_ones_use_tcp() {
    run_in_private_network(|network| {
        let mut client = Client::start(network, 1280, &[]);
        client.wait_for_datagram_calls(1024, 2 * PAIR_COUNT);
        client.wait_for_datagram_calls(1250, PAIR_COUNT);
    });
}

#[test]
fn tuples_of_8_kib_fit_the_datagrams_of_jumbo_frames_unless_the_network_drops_those() {
    run_in_private_network(|network| {
        let mut client = Client::start(network, 9000, &[]);
        client.wait_for_datagram_calls(8 << 10, 2 * PAIR_COUNT);
        network.drop_packets("udp length > 1500");
        client.wait_for_datagram_calls(8 << 10, PAIR_COUNT);
        client.wait_for_datagram_calls(1024, 2 * PAIR_COUNT);
    });
}

#[test]
fn calls_use_tcp_while_udp_is_blocked_and_datagrams_afterwards() {
    run_in_private_network(|network| {
        network.drop_packets("ip protocol udp");
        let mut client = Client::start(network, 1500, &[]);
        assert_eq!(client.exchange_tuples(1024), 0);
        let server_ip = client.cluster.0.get_node("server-0").unwrap().ip;
        let replies = format!("ip saddr {server_ip} ip protocol udp");
        for expression in ["ip protocol udp", &replies, "udp length > 600"] {
            network.heal_links();
            client.wait_for_datagram_calls(1024, 2 * PAIR_COUNT);
            // Of the datagrams on a working path, only those with a tuple exceed 600 bytes.
            network.drop_packets(&format!("{expression} udp length > 600 counter"));
            network.drop_packets(expression);
            // A slow call is answered on the connection, so it loses no reply.
            wait_until("a call has lost a datagram", || {
                match expression == replies {
                    true => {
                        drop(client.process.read(&template!["first", FieldType::Bytes]).unwrap())
                    }
                    false => client.process.put(tuple!["first", vec![0u8; 1024]]).unwrap(),
                }
                network.has_counted_packet().then_some(())
            });
            assert_eq!(client.exchange_tuples(1024), 0, "{expression}");
        }
    });
}

#[test]
fn calls_take_effect_once_while_datagrams_are_lost() {
    run_in_private_network(|network| {
        let mut client = Client::start(network, 1500, &[]);
        client.wait_for_datagram_calls(1024, 2 * PAIR_COUNT);
        // The first byte of the ciphertext is uniform, so this loses one datagram in eight.
        network.drop_packets("ip protocol udp @th,192,8 < 32");
        let mut datagram_call_count = 0;
        wait_until("enough calls have used datagrams", || {
            datagram_call_count += client.exchange_tuples(1024);
            (datagram_call_count >= 4 * PAIR_COUNT).then_some(())
        });
    });
}

#[test]
fn server_without_datagrams_receives_every_call_by_tcp() {
    run_in_private_network(|network| {
        assert_eq!(Client::start(network, 1500, &["--no-datagrams"]).exchange_tuples(1024), 0);
    });
}

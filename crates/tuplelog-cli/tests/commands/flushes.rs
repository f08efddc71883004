//! What `status` shows of flushes.

use tuplelog::{FieldType, template, tuple};

use crate::backlog::{create_item, create_payload};
use crate::support::{TestCluster, wait_until};

#[test]
fn status_warns_of_a_slow_recovery_until_a_flush_and_then_shows_its_round() {
    let cluster = TestCluster::start(0);
    cluster.get_json("space create test --replay-budget 10s");
    let mut process = cluster.open_process("model");
    process.put(create_item(0, 1_000_000)).unwrap();
    process.take(&template!["item", 0, FieldType::Bytes]).unwrap();
    let status = cluster.get_json("status");
    assert!(status["retention_bytes_per_second"].as_u64().unwrap() >= 40_000, "{status}");
    assert!(status["flush_round_seconds"].is_null());

    wait_until("status warns", || {
        let (text, _) = cluster.expect_exit("status", 0);
        text.contains("\"model\" would replay for").then(|| println!("{text}"))
    });
    let row = &cluster.get_json("status")["slow_recoveries"][0];
    assert!(row["budget_seconds"] == 10 && row["replay_seconds"].as_u64().unwrap() > 10, "{row}");

    // An idle handle would exceed its budget again 10 s later. A blocked one computes nothing.
    process.checkpoint(create_payload(0, 10_000_000)).unwrap();
    let blocked_thread = std::thread::spawn(move || process.take(&template!["end"]).unwrap());
    let status = wait_until("the warning ends", || {
        Some(cluster.get_json("status"))
            .filter(|status| status["serving"] == true && status["slow_recoveries"][0].is_null())
    });
    let get_figure = |key: &str| status[key].as_u64().unwrap();
    assert!(get_figure("flush_round_seconds") > 10);
    assert!((1..1_000_000).contains(&get_figure("flush_bytes_per_second")));
    assert!(get_figure("busy_flush_bytes_per_second") > get_figure("flush_bytes_per_second"));
    let (text, _) = cluster.expect_exit("status", 0);
    println!("{text}");
    assert!(text.contains("a round takes") && text.contains("Suspension would take about"));
    cluster.open_process("driver").put(tuple!["end"]).unwrap();
    blocked_thread.join().unwrap();
}

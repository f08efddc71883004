//! The deadline of a handle holds while only some shards are available.

use std::thread;
use std::time::Duration;

use tuplelog::{ANY, Error, OpenOptions, Process, Result, template, tuple};

use crate::support::{TestCluster, wait_until};

/// Longer than a client suspects a silent server, after which it believes what others say of it.
const DEADLINE: Duration = Duration::from_secs(15);

#[test]
fn deadline_holds_for_an_open_and_for_every_call_while_one_server_is_silent() {
    let (cluster, server) = TestCluster::start_unreplicated();
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
    let options = options.deadline(DEADLINE).name("reopened");
    let calls: [fn(&mut Process) -> Result<()>; 5] = [
        |process| process.put_many((0..200).map(|key| tuple!["item", key, 0]).collect()),
        |process| process.take(&template!["absent", ANY, ANY]).map(drop),
        |process| process.try_read(&template!["absent", ANY, ANY]).map(drop),
        |process| {
            let templates: Vec<_> = (0..200).map(|key| template!["absent", key, ANY]).collect();
            process.take_each(&templates).map(drop)
        },
        |process| process.checkpoint_and_wait(vec![0; 12 * tuplelog::limits::CHUNK_BYTES]),
    ];
    let open_caller = |index| options.clone().name(format!("caller-{index}")).open().unwrap();
    let processes: Vec<_> = (0..calls.len()).map(open_caller).collect();
    drop(options.open().unwrap());

    cluster.0.pause_node(&server).unwrap();

    let mut callers = vec![thread::spawn(move || options.open().map(drop))];
    for (call, mut process) in calls.into_iter().zip(processes) {
        callers.push(thread::spawn(move || call(&mut process)));
    }
    for (index, caller) in callers.into_iter().enumerate() {
        wait_until(&format!("caller {index} fails"), || caller.is_finished().then_some(()));
        let result = caller.join().unwrap();
        assert!(matches!(result, Err(Error::Unavailable { .. })), "caller {index}: {result:?}");
    }
}

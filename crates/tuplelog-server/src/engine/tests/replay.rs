//! The work that a restart has to repeat.

use tuplelog_protocol::call::{Access, Call, CallHeader, NewTuple, Operation, Selector, TupleBody};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{Incarnation, ProcessId, Sequence, SpaceId};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};

use super::*;

const SHARD: ShardId = ShardId::tuple(0);

#[test]
fn short_log_of_reads_with_many_matches_is_replaced_by_a_snapshot() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = TestStore::open_directory(directory.path(), 1 << 20);
    store.bootstrap_cluster();
    let log_path = directory.path().join(format!("store-{STORE}/{}", LAYOUT.get_engine(SHARD)));
    let list_snapshots = || {
        let paths = std::fs::read_dir(&log_path).unwrap().map(|entry| entry.unwrap().path());
        let mut paths =
            Vec::from_iter(paths.filter(|path| path.extension() == Some("snapshot".as_ref())));
        paths.sort();
        paths
    };
    let tuple = tuple!["item", 0];
    let (key, body) = (TupleKey::from(&tuple), TupleBody::Inline(Payload(tuple.encode())));
    let put = Operation::Put(vec![NewTuple { key, body }; 4000].into());
    let template = TemplateKey::from(&template!["item", ANY]);
    let read =
        Operation::Try(Selector { index: 0, template, access: Access::Read, max_count: 4000 });
    let mut sequence = Sequence(0);
    let mut run_call = |operation| {
        sequence = sequence.next();
        let (space, process, incarnation) = (SpaceId(1), ProcessId(1), Incarnation(1));
        let header =
            CallHeader { space, process, incarnation, sequence, call_hash: Default::default() };
        store.send_request(SHARD, Request::Call(Call { header, operation })).unwrap().unwrap();
    };
    run_call(put);
    (0..10).for_each(|_| run_call(read.clone()));
    let old_snapshots = list_snapshots();

    (0..40).for_each(|_| run_call(read.clone()));

    assert_ne!(list_snapshots(), old_snapshots);
}

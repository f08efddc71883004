//! The work that a restart has to repeat.

use std::collections::BTreeSet;

use tuplelog_protocol::call::{Access, Call, CallHeader, NewTuple, Operation, Selector, TupleBody};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{Incarnation, ProcessId, Sequence, SpaceId};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};

use super::*;

const SHARD: ShardId = ShardId::tuple(0);

fn list_snapshots(store: &TestStore) -> BTreeSet<String> {
    let files = store.engines[LAYOUT.get_index(SHARD)].1.list_files().unwrap();
    files.into_iter().map(|(name, _)| name).filter(|name| name.ends_with(".snapshot")).collect()
}

#[test]
fn short_log_of_reads_with_many_matches_is_replaced_by_a_snapshot() {
    let (now, mut host) = (Instant::now(), HostConfig::default());
    host.storage.snapshot_log_bytes = 1 << 20;
    let open = |id| {
        let file_system = MemoryFileSystem::new(1);
        let engine = open_engine(now, &file_system, build_config(id, host.clone())).unwrap();
        (engine, Box::new(file_system) as Box<dyn FileSystem>)
    };
    let mut store = TestStore::new(now, LAYOUT.engines().map(open).collect());
    store.bootstrap_cluster();
    let tuple = tuple!["item", 0];
    let (key, body) = (TupleKey::from(&tuple), TupleBody::Inline(Payload(tuple.encode())));
    let put = Operation::Put(vec![NewTuple { key, body }; 4000].into());
    let template = TemplateKey::from(&template!["item", ANY]);
    let read =
        Operation::Try(Selector { index: 0, template, access: Access::Read, max_count: 4000 });
    let mut sequence = Sequence(0);
    let mut run_call = |store: &mut TestStore, operation| {
        sequence = sequence.next();
        let (space, process, incarnation) = (SpaceId(1), ProcessId(1), Incarnation(1));
        let header =
            CallHeader { space, process, incarnation, sequence, call_hash: Default::default() };
        store.send_request(SHARD, Request::Call(Call { header, operation })).unwrap().unwrap();
    };
    run_call(&mut store, put);
    (0..10).for_each(|_| run_call(&mut store, read.clone()));
    let old_snapshots = list_snapshots(&store);

    (0..40).for_each(|_| run_call(&mut store, read.clone()));

    assert_ne!(list_snapshots(&store), old_snapshots);
}

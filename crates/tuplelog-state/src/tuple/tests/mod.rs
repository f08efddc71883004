//! Compares the tuple shard with a naive model. The replicas have tiny index steps, index limits and
//! collection budgets, so these short histories run through partial builds, evictions and trims.

mod indexes;
mod model;
mod workload;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use proptest::prelude::*;
use tuplelog_protocol::call::{Call, DeterminantPosition, MatchBody, TupleBody};
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{PayloadId, ProcessId, TupleId};
use tuplelog_protocol::inspect::ShardStatistics;

use self::model::Model;
use self::workload::Workload;
use super::{TupleCommand, TupleLimits, TupleOutput, TupleState};
use crate::{PayloadChange, StateMachine, StateSnapshot};

const COMMAND_COUNT: usize = 400;

/// A state, and the payloads that it has retained and not released.
struct Replica {
    state: TupleState,
    payloads: BTreeSet<PayloadId>,
    last_payload: PayloadId,
}

impl Default for Replica {
    fn default() -> Self {
        let mut state = TupleState::default();
        state.apply(TupleCommand::SetLimits(TupleLimits::TINY), &mut Vec::new());
        Self { state, payloads: BTreeSet::new(), last_payload: PayloadId::default() }
    }
}

impl Replica {
    fn apply(&mut self, command: &TupleCommand) -> (TupleOutput, Vec<PayloadChange>) {
        let mut changes = Vec::new();
        let output =
            self.state.apply(codec::decode(&codec::encode(command)).unwrap(), &mut changes);
        for change in &changes {
            match change {
                PayloadChange::Retain(id, bytes) => {
                    assert!(*id > self.last_payload && !bytes.is_empty());
                    self.last_payload = *id;
                    self.payloads.insert(*id);
                }
                PayloadChange::Release(id) => assert!(self.payloads.remove(id)),
            }
        }
        (output, changes)
    }

    fn assert_equals_model(&self, model: &Model) {
        let mut determinants = BTreeMap::new();
        for (process, _) in self.state.sessions.iter() {
            let gathered = self.state.gather(process, DeterminantPosition::default()).unwrap();
            for determinant in gathered.determinants {
                assert_eq!(determinant.match_count, determinant.matches.len() as u64);
                let position = DeterminantPosition {
                    sequence: determinant.sequence,
                    index: determinant.index,
                };
                for offset in 0..=determinant.matches.len() {
                    let page = self.state.list_matches(process, position, offset as u64);
                    assert_eq!(page, determinant.matches[offset..]);
                }
                let tuples = determinant.matches.iter().map(|matched| matched.tuple).collect();
                determinants.insert((process, position), tuples);
            }
        }
        assert_eq!(determinants, model.determinants);
        let waiters = self.state.iter_blocked_calls().map(|call| (call.process, call.template));
        assert!(
            waiters.eq(model.waiters.iter().map(|waiter| (waiter.0, waiter.2.template.clone())))
        );
        for tuple in list_reachable_tuples(model) {
            match self.state.store.describe_match(tuple).body {
                MatchBody::Stored { .. } => {
                    assert!(self.payloads.contains(&TupleState::get_payload_id(tuple)));
                }
                MatchBody::Chunked(_) => {}
                MatchBody::Inline(_) => panic!("tuple {tuple} is reachable but was freed"),
            }
        }
        if !self.state.has_garbage() {
            let statistics = self.state.get_statistics();
            let measure_tuple = |tuple| match self.state.store.describe_match(tuple).body {
                MatchBody::Stored { length } => length.into(),
                MatchBody::Chunked(value) => value.length,
                MatchBody::Inline(_) => 0,
            };
            let live_bytes: u64 = model.tuples.iter().map(|tuple| measure_tuple(tuple.0)).sum();
            let total_bytes: u64 =
                list_reachable_tuples(model).into_iter().map(measure_tuple).sum();
            assert_eq!(
                (statistics.live_bytes, statistics.retained_bytes),
                (live_bytes, total_bytes - live_bytes)
            );
            assert_eq!(self.state.store.record_count(), list_reachable_tuples(model).len());
            assert_eq!(statistics.tuple_count, model.tuples.len() as u64);
            assert_eq!(statistics.determinant_count, model.determinants.len() as u64);
        }
    }
}

fn list_reachable_tuples(model: &Model) -> BTreeSet<TupleId> {
    let pinned_tuples = model.determinants.values().flatten().copied();
    model.tuples.iter().map(|tuple| tuple.0).chain(pinned_tuples).collect()
}

fn list_waiting_processes(model: &Model) -> BTreeSet<ProcessId> {
    model.waiters.iter().map(|waiter| waiter.0).collect()
}

fn write_snapshot(snapshot: &dyn StateSnapshot) -> Bytes {
    let mut bytes = Vec::new();
    snapshot.write_to(&mut bytes).unwrap();
    bytes.into()
}

fn count_chunked_tuples(command: &TupleCommand) -> usize {
    let TupleCommand::Call(Call { operation, .. }) = command else { return 0 };
    operation
        .get_new_tuples()
        .iter()
        .filter(|tuple| matches!(tuple.body, TupleBody::Chunked(_)))
        .count()
}

proptest! {
    #[test]
    fn matching_agrees_with_naive_model(seed: u64) {
        let (mut workload, mut model, mut replica) =
            (Workload::new(seed), Model::default(), Replica::default());
        for _ in 0..COMMAND_COUNT {
            let command = workload.generate_command();
            let previously_waiting = list_waiting_processes(&model);
            let (output, _) = replica.apply(&command);
            assert_eq!(output.result.is_ok(), model.apply(&command), "{command:?}");
            replica.assert_equals_model(&model);
            for process in previously_waiting.difference(&list_waiting_processes(&model)) {
                assert!(output.unblocked.contains(process));
            }
        }
    }

    #[test]
    fn restores_and_maintenance_change_no_output(seed: u64) {
        let (mut workload, mut random) = (Workload::new(seed), fastrand::Rng::with_seed(!seed));
        let (mut reference, mut restored) = (Replica::default(), Replica::default());
        for _ in 0..COMMAND_COUNT {
            let command = workload.generate_command();
            assert_eq!(reference.apply(&command), restored.apply(&command));
            if random.bool() {
                restored.state.perform_maintenance();
            }
            if random.u32(..20) == 0 {
                let snapshot = write_snapshot(&*restored.state.capture_snapshot());
                assert_eq!(snapshot, write_snapshot(&*reference.state.capture_snapshot()));
                restored.state = TupleState::restore_snapshot(&snapshot).unwrap();
            }
        }
    }

    #[test]
    fn snapshot_and_its_increments_restore_the_same_state(seed: u64) {
        let (mut workload, mut random) = (Workload::new(seed), fastrand::Rng::with_seed(!seed));
        let (mut reference, mut restored) = (Replica::default(), Replica::default());
        let (mut base, mut increments) =
            (write_snapshot(&*restored.state.capture_snapshot()), Vec::new());
        for _ in 0..COMMAND_COUNT {
            let command = workload.generate_command();
            assert_eq!(reference.apply(&command), restored.apply(&command));
            if random.u32(..8) > 0 {
                continue;
            }
            increments.push(write_snapshot(&*restored.state.take_increment()));
            let expected = write_snapshot(&*reference.state.capture_snapshot());
            let state = TupleState::restore_snapshot_chain(&base, &increments).unwrap();
            assert_eq!(write_snapshot(&*state.capture_snapshot()), expected);
            assert_eq!(state.get_statistics(), reference.state.get_statistics());
            assert_eq!(state.list_retention(), reference.state.list_retention());
            match random.u32(..8) {
                0 => (base, increments) = (expected, Vec::new()),
                1 | 2 => restored.state = state,
                _ => {}
            }
        }
    }

    #[test]
    fn captured_snapshot_ignores_later_commands(seed: u64) {
        let (mut workload, mut replica) = (Workload::new(seed), Replica::default());
        (0..COMMAND_COUNT).for_each(|_| drop(replica.apply(&workload.generate_command())));
        let snapshot = replica.state.capture_snapshot();
        let expected_bytes = write_snapshot(&*snapshot);
        (0..COMMAND_COUNT).for_each(|_| drop(replica.apply(&workload.generate_command())));
        assert_eq!(write_snapshot(&*snapshot), expected_bytes);
    }

    #[test]
    fn deleting_every_space_releases_every_payload_and_chunk(seed: u64) {
        let (mut workload, mut replica) = (Workload::new(seed), Replica::default());
        let mut chunked_count = 0;
        for _ in 0..COMMAND_COUNT {
            let (command, last_tuple) = (workload.generate_command(), replica.state.last_tuple_id());
            replica.apply(&command);
            if replica.state.last_tuple_id() > last_tuple {
                chunked_count += count_chunked_tuples(&command);
            }
        }
        replica.apply(&workload.delete_all_spaces());
        while replica.state.has_garbage() {
            replica.apply(&TupleCommand::CollectGarbage);
        }
        let releases = replica.state.list_releases();
        assert_eq!(releases.values.len(), chunked_count);
        for count in 0..=chunked_count {
            let start = tuplelog_protocol::ids::OutboxPosition(releases.end.0 - count as u64);
            let suffix = replica.state.list_releases_from(start);
            assert_eq!(suffix.values, releases.values[chunked_count - count..]);
            assert_eq!(suffix.end, releases.end);
        }
        replica.apply(&TupleCommand::AcknowledgeReleases(releases.end));
        while replica.state.perform_maintenance() {}

        assert_eq!(replica.payloads, BTreeSet::new());
        assert_eq!(replica.state.estimate_memory_bytes(), 0);
        let statistics = replica.state.get_statistics();
        let statistics = ShardStatistics { operation_count: 0, attempt_count: 0, ..statistics };
        assert_eq!(statistics, ShardStatistics::default());
    }

    #[test]
    fn apply_accepts_any_decodable_command(seed: u64) {
        let (mut workload, mut random) = (Workload::new(seed), fastrand::Rng::with_seed(!seed));
        let mut replica = Replica::default();
        for _ in 0..COMMAND_COUNT {
            let mut bytes = codec::encode(&workload.generate_command()).to_vec();
            let offset = random.usize(..bytes.len());
            bytes[offset] = if random.bool() { random.u8(..4) } else { random.u8(..) };
            if let Ok(command) = codec::decode(&bytes.into()) {
                replica.apply(&command);
            }
        }
        let snapshot = write_snapshot(&*replica.state.capture_snapshot());
        let restored_state = TupleState::restore_snapshot(&snapshot).unwrap();
        assert_eq!(restored_state.get_statistics(), replica.state.get_statistics());
    }
}

#[test]
fn snapshot_of_another_format_version_is_refused() {
    let mut snapshot = write_snapshot(&*TupleState::default().capture_snapshot()).to_vec();
    snapshot[0] = 200;
    let error = TupleState::restore_snapshot(&snapshot.into()).unwrap_err();
    assert!(error.to_string().contains("format version 200"), "{error}");
}

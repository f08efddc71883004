//! The algorithms on a space in memory, which counts tuples and sequential commits.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use tuplelog_protocol::limits::MAX_CALL_PART_COUNT;

use super::*;
use crate::{Array, AsyncProcess};

/// The space has 1.0 in its place, as after an accepted divergence.
const DIVERGED_OPERAND: f64 = 1.25;
/// The same, but only the shard of the first 128 ranks has the call of the earlier execution.
const PARTLY_DIVERGED_OPERAND: f64 = 1.5;

#[derive(Default)]
struct Queue {
    /// Each tuple with the number of sequential commits after which it is visible.
    tuples: VecDeque<(Tuple, usize)>,
    waiters: Vec<Waker>,
}

#[derive(Default)]
struct Store {
    queues: HashMap<Vec<String>, Queue>,
    tuple_count: usize,
    byte_count: usize,
    commit_count: usize,
    abort_count: u32,
    /// The sum of the hashes of the calls of all members, in no order.
    call_digest: u64,
    staged_slices: BTreeMap<SliceKey, StagedSlice>,
}

/// What happens to the slices that a member stages.
#[derive(Clone, Copy, PartialEq)]
enum Staging {
    Refused,
    Lost,
    Kept,
    /// They stay after their reducers have collected them.
    Duplicated,
}

struct MemorySpace {
    store: Rc<RefCell<Store>>,
    commit_count: usize,
    /// What an earlier execution has sent in each of the next calls.
    logged_values: VecDeque<Value>,
    max_tuple_bytes: usize,
    staging: Staging,
    /// Whether the next put is the offer of slices that were refused.
    has_refused_slices: bool,
}

fn format_queue_key(fields: &[impl ToString]) -> Vec<String> {
    fields[..4].iter().map(ToString::to_string).collect()
}

impl MemorySpace {
    async fn wait_for_match(&mut self, template: &Template, is_take: bool) -> Tuple {
        let (tuple, visible_after) = poll_fn(|context| {
            let mut store = self.store.borrow_mut();
            let queue = store.queues.entry(format_queue_key(&template.0)).or_default();
            queue.waiters.push(context.waker().clone());
            let entry =
                if is_take { queue.tuples.pop_front() } else { queue.tuples.front().cloned() };
            entry.map_or(Poll::Pending, Poll::Ready)
        })
        .await;
        self.commit_count = self.commit_count.max(visible_after);
        tuple
    }
}

impl TupleSpace for MemorySpace {
    async fn exchange(
        &mut self,
        mut tuples: Vec<Tuple>,
        templates: &[Template],
    ) -> Result<Vec<Tuple>> {
        if !tuples.is_empty() && std::mem::take(&mut self.has_refused_slices) {
            tuples
                .iter_mut()
                .for_each(|tuple| tuple.0[message::FIELD_COUNT - 1] = message::PADDING);
        }
        self.commit_count += (tuples.len() + templates.len()).div_ceil(MAX_CALL_PART_COUNT);
        let encoded = codec::encode(&(&tuples, templates));
        let hash =
            encoded.iter().fold(0, |hash, &byte| (hash * 257 + u64::from(byte)) % 0xffff_fffb);
        self.store.borrow_mut().call_digest += hash;
        let logged_value = self.logged_values.pop_front_if(|_| !tuples.is_empty());
        for mut tuple in tuples {
            let is_on_first_shard = matches!(tuple.0[2], Value::Int(..128));
            if tuple.0[6] == Value::Float(DIVERGED_OPERAND)
                || (tuple.0[6] == Value::Float(PARTLY_DIVERGED_OPERAND) && is_on_first_shard)
            {
                tuple.0[6] = 1.0.into();
            } else if let Some(value) = &logged_value {
                tuple.0[6] = value.clone();
            }
            let mut store = self.store.borrow_mut();
            store.tuple_count += 1;
            store.byte_count += tuple.0.iter().map(Value::content_length).sum::<usize>();
            let queue = store.queues.entry(format_queue_key(&tuple.0)).or_default();
            queue.tuples.push_back((tuple, self.commit_count));
            queue.waiters.drain(..).for_each(Waker::wake);
        }
        let mut matches = Vec::new();
        for template in templates {
            matches.push(self.wait_for_match(template, true).await);
        }
        let mut store = self.store.borrow_mut();
        store.commit_count = store.commit_count.max(self.commit_count);
        Ok(matches)
    }

    async fn put_and_read(
        &mut self,
        tuples: Vec<Tuple>,
        templates: &[Template],
    ) -> Result<Vec<Tuple>> {
        if tuples.is_empty() {
            self.commit_count += 1;
        } else {
            self.exchange(tuples, &[]).await?;
        }
        let mut matches = Vec::new();
        for template in templates {
            matches.push(self.wait_for_match(template, false).await);
        }
        Ok(matches)
    }

    async fn stage_slices(&mut self, slices: Vec<(SliceKey, StagedSlice)>) -> Result<()> {
        if matches!(self.staging, Staging::Kept | Staging::Duplicated) {
            self.store.borrow_mut().staged_slices.extend(slices);
        }
        self.has_refused_slices = self.staging == Staging::Refused;
        Ok(())
    }

    async fn collect_slices(&mut self, keys: Vec<SliceKey>) -> Result<Vec<StagedSlice>> {
        let slices = &mut self.store.borrow_mut().staged_slices;
        let collect_slice = |key| match self.staging {
            Staging::Duplicated => slices.get(key).cloned(),
            _ => slices.remove(key),
        };
        Ok(keys.iter().filter_map(collect_slice).collect())
    }

    async fn join_group(&mut self, _: &BoundGroup) -> Result<GroupId> {
        Ok(GroupId(1))
    }

    async fn begin_attempt(&mut self) -> Result<()> {
        Ok(())
    }

    async fn abort_attempt(&mut self, _: &BoundGroup, _: &str) -> Result<()> {
        self.store.borrow_mut().abort_count += 1;
        Ok(())
    }

    fn fail_handle(&mut self, _: Error) {}

    fn get_max_tuple_bytes(&self) -> usize {
        self.max_tuple_bytes
    }
}

struct TestProcess(MemorySpace, BoundGroup);

impl TestProcess {
    fn create_member(&mut self) -> Member<'_, MemorySpace> {
        self.select_version(Version::V5)
    }

    fn select_version(&mut self, version: Version) -> Member<'_, MemorySpace> {
        Member { space: &mut self.0, group: self.1.clone(), version }
    }
}

/// Runs `program` for each rank, and checks that no tuple remains.
fn run_group(size: u32, program: impl AsyncFn(&mut TestProcess, u32) + Copy + 'static) -> Store {
    let store = Rc::<RefCell<Store>>::default();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let mut tasks = tokio::task::JoinSet::new();
        for rank in 0..size {
            let space = MemorySpace {
                store: store.clone(),
                max_tuple_bytes: MAX_TUPLE_BYTES,
                staging: Staging::Kept,
                has_refused_slices: false,
                commit_count: 0,
                logged_values: VecDeque::new(),
            };
            let mut process = TestProcess(
                space,
                tuplelog_protocol::group::GroupSpec { name: "test".into(), rank, size }.into(),
            );
            tasks.spawn_local(async move { program(&mut process, rank).await });
        }
        tasks.join_all().await;
    });
    assert!(store.borrow().queues.values().all(|queue| queue.tuples.is_empty()));
    store.take()
}

#[test]
fn allreduce_has_a_fixed_order_and_bounded_commits_and_tuples() {
    let get_operand = |rank: u32| 1.0 / f64::from(rank + 3);
    for (size, block_length, commit_count, tuple_count) in [
        (1, 1, 0, 0),
        (2, 1, 1, 4),
        (16, 1, 1, 256),
        (17, 17, 2, 33),
        (129, 65, 3, 262),
        (6400, 400, 3, 13_056),
    ] {
        let operands: Vec<_> = (0..size).map(get_operand).collect();
        let expected = operands.chunks(block_length).map(|block| block.iter().sum::<f64>()).sum();
        let store = run_group(size, async move |process, rank| {
            let sum =
                process.create_member().allreduce(get_operand(rank).into(), Reduction::Sum).await;
            assert_eq!(sum, Ok(Value::Float(expected)));
        });
        assert_eq!((store.commit_count, store.tuple_count), (commit_count, tuple_count), "{size}");
    }
}

#[test]
fn consecutive_collectives_deliver_values_in_rank_order() {
    for size in [1, 2, 5, 17, 131] {
        run_group(size, async move |process, rank| {
            for root in [0, size / 2, size - 1] {
                let values: Vec<_> = (0..size).map(|rank| Value::from(rank + root)).collect();
                let (own, is_root) = (Value::from(rank + root), rank == root);
                let result =
                    process.create_member().broadcast(is_root.then(|| own.clone()), root).await;
                assert_eq!(result, Ok(Value::from(2 * root)));
                let result = process.create_member().gather(own.clone(), root).await;
                assert_eq!(result, Ok(is_root.then(|| values.clone())));
                assert_eq!(
                    process.create_member().scatter(values.clone(), root).await,
                    Ok(own.clone())
                );
                let result =
                    process.create_member().reduce(own.clone(), Reduction::Max, root).await;
                assert_eq!(result, Ok(is_root.then(|| Value::from(size - 1 + root))));
                assert_eq!(
                    process.create_member().alltoall(values.clone()).await,
                    Ok(vec![own.clone(); size as usize])
                );
                assert_eq!(process.create_member().allgather(own).await, Ok(values));
                process.create_member().barrier().await.unwrap();
            }
        });
    }
}

#[test]
fn large_result_is_stored_once() {
    let create_array =
        |element: i64| Array::from_elements(&[5000], &[element; 5000]).unwrap().into();
    let store = run_group(16, async move |process, rank| {
        let result = process.create_member().broadcast(Some(create_array(rank.into())), 3).await;
        assert_eq!(result, Ok(create_array(3)));
        let result =
            process.create_member().allreduce(create_array(rank.into()), Reduction::Sum).await;
        assert_eq!(result, Ok(create_array(120)));
    });
    assert_eq!(store.byte_count / 40_000, 2 + 1);
}

#[test]
fn reduction_uses_logged_slices_if_a_staged_one_is_missing_or_stale() {
    for (size, odd_rank) in [(3, 0), (16, 15), (17, 1), (130, 65), (130, 129)] {
        run_group(size, async move |process, rank| {
            // After `Duplicated`, the slices of the previous operand take the place of the lost ones.
            let faults = [
                Staging::Refused,
                Staging::Lost,
                Staging::Duplicated,
                Staging::Lost,
                Staging::Kept,
            ];
            for (round, fault) in (1..).zip(faults) {
                let is_affected = rank == odd_rank || fault == Staging::Duplicated;
                process.0.staging = if is_affected { fault } else { Staging::Kept };
                let value = create_vector(&vec![round * i64::from(rank + 1); 70_001]);
                let total = process.create_member().allreduce(value, Reduction::Sum).await.unwrap();
                assert!(
                    total == create_vector(&vec![round * i64::from(size * (size + 1) / 2); 70_001])
                );
            }
        });
    }
}

#[test]
fn sliced_reduction_has_the_bits_of_version_4() {
    // The length is no multiple of the number of reducers.
    for (size, length) in [(2, 5000), (3, 100_003), (16, 100_003), (17, 70_001), (130, 70_001)] {
        run_group(size, async move |process, rank| {
            let elements = (0..length).map(|index| 1.0 / f64::from(index + 7 * rank + 3));
            let value = create_vector(&Vec::from_iter(elements));
            let mut results = Vec::new();
            let (kept, refused) = (Staging::Kept, Staging::Refused);
            for (version, staging) in [
                (Version::V4, kept),
                (Version::V5, kept),
                (Version::V5, refused),
                (Version::V5, refused),
            ] {
                process.0.staging = staging;
                let member = process.select_version(version);
                results.push(member.allreduce(value.clone(), Reduction::Sum).await.unwrap());
            }
            assert!(results.iter().all(|result| *result == results[0]));
        });
    }
}

#[test]
fn overflow_in_one_slice_is_aborted_by_every_member() {
    let store = run_group(5, async |process, _| {
        let mut elements = vec![1_i32; 200_000];
        elements[100_000] = i32::MAX;
        let member = process.create_member();
        let error = member.allreduce(create_vector(&elements), Reduction::Sum).await.unwrap_err();
        assert!(error.to_string().contains("overflows"), "{error}");
    });
    assert_eq!(store.abort_count, 5);
}

#[test]
fn allgather_stores_large_values_a_constant_number_of_times() {
    for (size, length, max_copy_count) in [(16, 1 << 20, 2), (300, 40_000, 6)] {
        let create_value = move |rank: u32| Value::from(vec![rank as u8; length]);
        let store = run_group(size, async move |process, rank| {
            let values = process.create_member().allgather(create_value(rank)).await.unwrap();
            assert_eq!(values.len(), size as usize);
            assert!(
                [0, rank, size - 1]
                    .iter()
                    .all(|&index| values[index as usize] == create_value(index))
            );
        });
        assert!(
            store.byte_count <= max_copy_count * size as usize * length,
            "{}",
            store.byte_count
        );
    }
}

#[test]
fn allgather_above_the_limit_is_refused_before_a_value_is_sent() {
    let store = run_group(4, async |process, _| {
        let error =
            process.create_member().allgather(vec![0; (1 << 30) + 1].into()).await.unwrap_err();
        assert!(error.to_string().contains("the limit is 4294967296"), "{error}");
    });
    assert!(store.byte_count < 1000 && store.abort_count == 4, "{}", store.byte_count);
}

#[test]
fn mismatch_aborts_on_every_member_and_leaves_the_queues_aligned() {
    let create_array = |length: u64| {
        Value::from(Array::from_elements(&[length], &vec![1.0; length as usize]).unwrap())
    };
    for size in [2, 3, 20, 300] {
        let store = run_group(size, async move |process, rank| {
            for odd_rank in [0, size - 1] {
                let is_odd = rank == odd_rank;
                let reduction = if is_odd { Reduction::Max } else { Reduction::Sum };
                let error =
                    process.create_member().allreduce(1.into(), reduction).await.unwrap_err();
                let message = error.to_string();
                assert!(message.contains("(max)") && message.contains("(sum)"), "{message}");
                for lengths in [[2, 3], [2, 5000], [5000, 2], [5000, 5001]] {
                    let array = create_array(lengths[usize::from(is_odd)]);
                    let result = process.create_member().allreduce(array, Reduction::Sum).await;
                    assert!(result.unwrap_err().to_string().contains("different shapes"));
                }
                let result = match is_odd {
                    true => process.create_member().barrier().await,
                    false => process.create_member().allgather(create_array(2)).await.map(drop),
                };
                result.unwrap_err();
            }
            let sum = process.create_member().allreduce(1.into(), Reduction::Sum).await;
            assert_eq!(sum, Ok(size.into()));
        });
        assert_eq!(store.abort_count, 12 * size);
    }
}

/// Makes the call with this index, with arrays of `length` elements. No two have one signature.
async fn run_call(member: Member<'_, MemorySpace>, index: u32, length: usize) -> Result<()> {
    let value = Value::from(Array::from_elements(&[length as u64], &vec![1.0; length]).unwrap());
    let size = member.group.size();
    let (root, values) = (index % 2 * (size - 1), vec![value.clone(); size as usize]);
    match index {
        0 | 1 => member.broadcast(Some(value), root).await.map(drop),
        2 | 3 => member.gather(value, root).await.map(drop),
        4 | 5 => member.scatter(values, root).await.map(drop),
        6 | 7 => member.reduce(value, Reduction::Sum, root).await.map(drop),
        8 => member.allreduce(value, Reduction::Sum).await.map(drop),
        9 => member.locate_extremum(value, Reduction::Min).await.map(drop),
        10 => member.allgather(value).await.map(drop),
        11 => member.alltoall(values).await.map(drop),
        _ => member.barrier().await,
    }
}

#[test]
fn every_pair_of_different_calls_is_aborted_by_every_member() {
    const CALL_COUNT: u32 = 13;
    for (size, length) in [(2, 1), (3, 5000), (16, 1), (17, 5000), (129, 1)] {
        let store = run_group(size, async move |process, rank| {
            for (left, right) in
                (0..CALL_COUNT.pow(2)).map(|index| (index / CALL_COUNT, index % CALL_COUNT))
            {
                let odd_rank = [0, size / 2, size - 1][(left + right) as usize % 3];
                let index = if rank == odd_rank { left } else { right };
                let result = run_call(process.create_member(), index, length).await;
                assert_eq!(result.is_ok(), left == right, "{left} {right} {result:?}");
            }
        });
        assert_eq!(store.abort_count, CALL_COUNT * (CALL_COUNT - 1) * size);
    }
}

#[test]
fn result_that_one_member_cannot_store_is_aborted_by_every_member() {
    for (size, length) in [(1, 1), (3, 1), (3, 5000), (17, 1), (130, 5000)] {
        let store = run_group(size, async move |process, rank| {
            // A broadcast, a reduce, an allreduce and a minloc, in which the last rank is the root.
            for index in [1, 7, 8, 9] {
                for (last_length, is_alone) in [(2, true), (2, false), (length, false)] {
                    let mut member = process.create_member();
                    let is_last = rank == size - 1;
                    if is_last || !is_alone {
                        let shape = vec![if is_last { last_length } else { length } as u64];
                        let layout = ResultLayout::Array(crate::ElementType::Float64, shape);
                        member.group.result_layout = Some(layout);
                    }
                    let result = run_call(member, index, length).await;
                    assert_eq!(result.is_ok(), last_length == length, "{index} {result:?}");
                }
            }
        });
        assert_eq!(store.abort_count, 8 * size);
    }
}

#[test]
fn scalar_that_overflows_the_variable_of_one_member_is_aborted_by_every_member() {
    use crate::FieldType::{Float, Int};
    for size in [1, 3, 17, 130] {
        let store = run_group(size, async move |process, rank| {
            let cases: [(_, Value, _); 6] = [
                (ResultLayout::Scalar32(Int), (1_i64 << 31).into(), false),
                (ResultLayout::Scalar32(Int), i32::MIN.into(), true),
                (ResultLayout::Scalar(Int), (1_i64 << 31).into(), true),
                (ResultLayout::Scalar32(Float), 1e39.into(), false),
                (ResultLayout::BoundedStr(2), "abc".into(), false),
                (ResultLayout::BoundedStr(3), "abc".into(), true),
            ];
            for (layout, value, is_ok) in cases {
                for index in 0..if matches!(value, Value::Str(_)) { 1 } else { 3 } {
                    let mut member = process.create_member();
                    if rank == size - 1 {
                        member.group.result_layout = Some(layout.clone());
                    }
                    let result = match index {
                        0 => member.broadcast(Some(value.clone()), 0).await,
                        1 => member.allreduce(value.clone(), Reduction::Max).await,
                        _ => (member.locate_extremum(value.clone(), Reduction::Max).await)
                            .map(|(extremum, _)| extremum),
                    };
                    assert_eq!(result.ok(), is_ok.then(|| value.clone()), "{layout:?} {index}");
                }
            }
        });
        assert_eq!(store.abort_count, 7 * size);
    }
}

#[test]
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
fn versions_before_3_combine_in_the_float_mode_of_the_program() {
    const FE_UPWARD: i32 = if cfg!(target_arch = "x86_64") { 0x800 } else { 0x40_0000 };
    unsafe extern "C" {
        safe fn fesetround(mode: i32) -> i32;
    }
    let run_sums = || {
        run_group(2, async |process, rank| {
            let rounded_up = 1.0 + f64::EPSILON;
            for (version, expected) in
                [(Version::V1, rounded_up), (Version::V2(None), rounded_up), (Version::V3, 1.0)]
            {
                let operand = [1.0, 1e-30][rank as usize].into();
                let total = process.select_version(version).allreduce(operand, Reduction::Sum);
                assert_eq!(total.await.unwrap(), Value::Float(expected), "{version:?}");
            }
        })
    };
    assert_eq!(fesetround(FE_UPWARD), 0);
    // A call from C sets the default mode twice.
    crate::run_in_default_float_mode(|| crate::run_in_default_float_mode(run_sums));
    assert_eq!(fesetround(0), 0);
}

#[test]
fn rooted_calls_have_bounded_commits_and_tuples() {
    let costs = [16, 128, 6400].map(|size| {
        [1, 3, 5].map(|index| {
            let store = run_group(size, async move |process, _| {
                run_call(process.create_member(), index, 1).await.unwrap();
            });
            (store.commit_count, store.tuple_count)
        })
    });
    let expected =
        [[(1, 256); 3], [(2, 255), (3, 383), (3, 383)], [(3, 13_056), (5, 19_456), (5, 19_456)]];
    assert_eq!(costs, expected);
}

#[test]
fn scalar_combines_with_large_arrays_on_any_rank() {
    let create_array = |element: f32| Array::from_elements(&[9000], &[element; 9000]).unwrap();
    for (size, empty_rank) in [(2, 0), (4, 0), (4, 3), (130, 65)] {
        run_group(size, async move |process, rank| {
            let value = if rank == empty_rank { 0.into() } else { create_array(0.5).into() };
            let sum = process.create_member().allreduce(value, Reduction::Sum).await;
            assert_eq!(sum, Ok(create_array((size - 1) as f32 / 2.0).into()));
        });
    }
}

#[test]
fn members_agree_when_the_messages_of_an_earlier_execution_stand() {
    for size in [2, 16, 17, 300] {
        run_group(size, async move |process, rank| {
            let value = Value::from(if rank == 0 { DIVERGED_OPERAND } else { 0.0 });
            let sum = process.create_member().allreduce(value.clone(), Reduction::Sum).await;
            assert_eq!(sum, Ok(1.0.into()));
            assert_eq!(process.create_member().broadcast(Some(value), 0).await, Ok(1.0.into()));
        });
    }
}

#[test]
fn members_agree_when_only_one_shard_has_the_messages_of_an_earlier_execution() {
    for size in [128, 129, 256, 300] {
        run_group(size, async move |process, rank| {
            let value = Value::from(if rank == 0 { PARTLY_DIVERGED_OPERAND } else { 0.0 });
            let sum = process.create_member().allreduce(value.clone(), Reduction::Sum).await;
            assert_eq!(sum, Ok(1.0.into()));
            assert_eq!(process.create_member().broadcast(Some(value), 0).await, Ok(1.0.into()));
        });
    }
}

#[test]
fn allgather_continues_when_the_length_of_an_earlier_execution_stands() {
    let lengths = [(70_000, 70_100), (70_000, 69_000), (70_000, 10), (10, 70_000)];
    for (version, size) in [(Version::V3, 3), (Version::V4, 3), (Version::V4, 17)] {
        for (old_length, new_length) in lengths {
            run_group(size, async move |process, rank| {
                let [old, new, other] = [(1, old_length), (2, new_length), (3, 40_000)]
                    .map(|(byte, length)| Value::from(vec![byte; length]));
                let is_inline = old_length < MAX_COPIED_BYTES;
                let mut expected = vec![other.clone(); size as usize];
                expected[1] = if is_inline { old.clone() } else { new.clone() };
                if rank == 1 {
                    let lengths = (old_length, codec::measure_encoded_length(&old));
                    let item = if is_inline { Ok(old) } else { Err(lengths) };
                    process.0.logged_values.extend(encode_value(&vec![item]));
                }
                let value = if rank == 1 { new } else { other };
                let values = process.select_version(version).allgather(value).await;
                assert!(values.unwrap() == expected);
            });
        }
    }
}

#[test]
fn allgather_does_not_mix_executions_in_a_value_that_spans_two_rounds() {
    // The value of rank 1 spans both rounds. A log that has both must replay without further calls.
    for (version, first_length, logged_round_count) in
        [(Version::V4, 0, 1), (Version::V3, ROUND_BYTES - 70_000, 1), (Version::V4, 0, 2)]
    {
        run_group(2, async move |process, rank| {
            let [old, new] = [1, 2].map(|byte| Value::from(vec![byte; ROUND_BYTES - first_length]));
            let first = Value::from(vec![3_u8; first_length]);
            if rank == 1 {
                let encoding = codec::encode(&old);
                let item = Err::<Value, _>((old.content_length(), encoding.len()));
                let offset =
                    if first_length > 0 { codec::measure_encoded_length(&first) } else { 0 };
                let index = allgather::MAX_PART_BYTES - offset;
                let parts = [encoding.slice(..index), encoding.slice(index..)].map(Value::Bytes);
                process.0.logged_values.extend(encode_value(&vec![item]));
                process.0.logged_values.extend(parts.into_iter().take(logged_round_count));
            }
            let value = if rank == 1 { new.clone() } else { first.clone() };
            let values = process.select_version(version).allgather(value).await.unwrap();
            assert!(values == [first, if logged_round_count == 1 { new } else { old }]);
        });
    }
}

fn compute_call_digests((version, staging): (Version, Staging)) -> [u64; 3] {
    [2, 20, 130].map(|size| {
        let store = run_group(size, async move |process, _| {
            process.0.staging = staging;
            for (index, length) in (0..13).flat_map(|index| [(index, 1), (index, 5000)]) {
                // An `allgather` or an `alltoall` of that many large values would take long.
                let length = if matches!(index, 10 | 11) && size > 20 { 1 } else { length };
                run_call(process.select_version(version), index, length).await.unwrap();
            }
        });
        store.call_digest
    })
}

/// Stored logs have these calls.
#[test]
fn versions_3_and_4_keep_their_calls() {
    let digests =
        [Version::V3, Version::V4].map(|version| compute_call_digests((version, Staging::Kept)));
    assert_eq!(digests[0], [120_407_781_220, 1_927_983_796_812, 11_842_837_182_189]);
    assert_eq!(digests[1], [106_054_090_906, 1_939_212_473_588, 11_945_760_200_746]);
}

/// Release 0.8.0 stages nothing.
#[test]
fn version_5_keeps_its_calls() {
    let digests = [Staging::Refused, Staging::Kept]
        .map(|staging| compute_call_digests((Version::V5, staging)));
    assert_eq!(digests[0], [147_338_056_351, 2_076_461_789_068, 12_989_328_657_842]);
    assert_eq!(digests[1], [122_009_988_263, 1_944_260_736_380, 12_203_764_955_334]);
}

#[test]
fn extremum_is_located_at_the_lowest_rank_that_has_it() {
    let create_array = |elements: [i64; 2]| Array::from_elements(&[2], &elements).unwrap().into();
    for size in [1, 5, 300] {
        run_group(size, async move |process, rank| {
            let value = if rank == 0 { 0.into() } else { f64::from(rank.min(3)).into() };
            let result = process.create_member().locate_extremum(value, Reduction::Max).await;
            let expected = if size == 1 { (0.into(), 0.into()) } else { (3.0.into(), 3.into()) };
            assert_eq!(result, Ok(expected));
            let (value, last) = (create_array([7, -i64::from(rank)]), i64::from(size) - 1);
            let result = process.create_member().locate_extremum(value, Reduction::Min).await;
            assert_eq!(result, Ok((create_array([7, -last]), create_array([0, last]))));
        });
    }
}

#[test]
fn zeros_of_both_signs_tie_from_version_3_on() {
    for (version, size) in [(Version::V3, 3), (Version::V3, 300), (Version::V2(None), 3)] {
        run_group(size, async move |process, rank| {
            for (reduction, odd_zero) in [(Reduction::Min, -0.0_f64), (Reduction::Max, 0.0)] {
                let get_zero = |rank| if rank == size - 1 { odd_zero } else { -odd_zero };
                let winner = if version == Version::V3 { 0 } else { size - 1 };
                let member = process.select_version(version);
                let result = member.locate_extremum(get_zero(rank).into(), reduction).await;
                let expected = (Value::from(get_zero(winner)), Value::from(winner));
                assert_eq!(codec::encode(&result.unwrap()), codec::encode(&expected));
                let create_array = |rank| create_vector(&[get_zero(rank) as f32]);
                let member = process.select_version(version);
                let result = member.locate_extremum(create_array(rank), reduction).await;
                let expected = (create_array(winner), create_vector(&[i64::from(winner)]));
                assert_eq!(codec::encode(&result.unwrap()), codec::encode(&expected));
            }
        });
    }
}

fn create_vector<T: crate::Element>(elements: &[T]) -> Value {
    Array::from_elements(&[elements.len() as u64], elements).unwrap().into()
}

#[test]
fn extremum_that_exceeds_a_message_with_its_ranks_is_located() {
    const COLUMN_COUNT: usize = 3 << 20;
    fn create_matrix<T: crate::Element>(order: crate::Order, elements: Vec<T>) -> Value {
        let (shape, data) =
            (vec![2, COLUMN_COUNT as u64], bytemuck::cast_slice(&elements).to_vec());
        Array::new(T::TYPE, order, shape, data.into()).unwrap().into()
    }
    fn create_rows<T: crate::Element>(first: T, second: T) -> Value {
        let elements = [vec![first; COLUMN_COUNT], vec![second; COLUMN_COUNT]].concat();
        create_matrix(crate::Order::RowMajor, elements)
    }
    for size in [1, 3] {
        run_group(size, async move |process, rank| {
            let value = match rank {
                0 => create_rows(3_f32, 5.0),
                1 => create_matrix(crate::Order::ColumnMajor, [1_f32, 4.0].repeat(COLUMN_COUNT)),
                _ => 2.into(),
            };
            let expected = match size {
                1 => (value.clone(), create_rows(0_i64, 0)),
                _ => (create_rows(1_f32, 2.0), create_rows(1_i64, 2)),
            };
            let result = process.create_member().locate_extremum(value, Reduction::Min).await;
            assert!(result.unwrap() == expected);
        });
    }
}

#[test]
fn allgather_spans_several_rounds() {
    for lengths in [[17 << 20; 4], [0, ROUND_BYTES - 5, 0, 5]] {
        run_group(4, async move |process, rank| {
            let create_value = |rank: u32| Value::from(vec![rank as u8; lengths[rank as usize]]);
            let values = process.create_member().allgather(create_value(rank)).await.unwrap();
            assert!(values.into_iter().eq((0..4).map(create_value)));
        });
    }
}

#[test]
fn allgather_counts_only_the_contents_of_its_values() {
    // As in the product, a round is shorter than a tuple.
    const LIMIT: usize = ROUND_BYTES;
    for lengths in [[LIMIT / 4; 4], [0, LIMIT - 5, 0, 5], [1, LIMIT - 5, 0, 5]] {
        run_group(4, async move |process, rank| {
            process.0.max_tuple_bytes = LIMIT;
            let create_value = |rank: u32| Value::from(vec![rank as u8; lengths[rank as usize]]);
            let values = process.create_member().allgather(create_value(rank)).await;
            let is_within_limit = lengths.iter().sum::<usize>() <= LIMIT;
            assert!(values.ok() == is_within_limit.then(|| (0..4).map(create_value).collect()));
        });
    }
}

#[test]
fn promoted_result_leaves_the_last_kibibyte_of_a_message_to_its_header() {
    const LIMIT: usize = 1 << 20;
    for (length, abort_count) in [(LIMIT - 1024, 0), (LIMIT - 1016, 3), (LIMIT, 3)] {
        let store = run_group(3, async move |process, rank| {
            process.0.max_tuple_bytes = LIMIT;
            let value =
                if rank == 0 { create_vector(&vec![0_f32; length / 8]) } else { 0.1.into() };
            match process.create_member().allreduce(value, Reduction::Sum).await {
                Ok(total) => assert_eq!(total.content_length(), length),
                Err(error) => assert!(error.to_string().contains("split them")),
            }
        });
        assert_eq!(store.abort_count, abort_count);
    }
}

#[test]
fn promoted_result_that_exceeds_a_message_is_aborted_by_every_member() {
    let store = run_group(3, async |process, rank| {
        let value = if rank == 0 {
            let data = vec![0; (1 << 29) + 1].into();
            let shape = vec![(1 << 29) + 1];
            Array::new(crate::ElementType::Int8, crate::Order::RowMajor, shape, data)
                .unwrap()
                .into()
        } else {
            0.1.into()
        };
        let result = process.create_member().allreduce(value, Reduction::Sum).await;
        assert!(result.is_err_and(|error| error.to_string().contains("the limit is 4294967296")));
    });
    assert_eq!(store.abort_count, 3);
}

/// The digests are those of the release whose logs have version 1.
#[test]
fn version_1_makes_the_calls_of_its_release() {
    let digests = [2, 4, 20, 300].map(|size| {
        let store = run_group(size, async move |process, rank| {
            for length in [2, 3000] {
                let elements = vec![f64::from(rank); 2 * length];
                let array =
                    Value::from(Array::from_elements(&[2, length as u64], &elements).unwrap());
                let values = vec![array.clone(); size as usize];
                let version = Version::V1;
                process.select_version(version).barrier().await.unwrap();
                process
                    .select_version(version)
                    .allreduce(rank.into(), Reduction::Max)
                    .await
                    .unwrap();
                process
                    .select_version(version)
                    .allreduce(array.clone(), Reduction::Sum)
                    .await
                    .unwrap();
                process.select_version(version).allgather(array.clone()).await.unwrap();
                process.select_version(version).broadcast(Some(array.clone()), 1).await.unwrap();
                process.select_version(version).gather(array, 1).await.unwrap();
                process.select_version(version).scatter(values, 1).await.unwrap();
            }
        });
        store.call_digest
    });
    assert_eq!(digests, [58_836_276_114, 148_437_771_270, 749_259_710_448, 11_132_990_104_299]);
}

fn reduce_operands(reduction: Reduction, operands: Vec<Value>) -> Result<Value, String> {
    fold_operands((0..).zip(operands).collect(), |left, _, right| {
        reduction.combine_operands(left, right)
    })
}

#[test]
fn operands_are_promoted_only_without_loss() {
    fn create_array<T: crate::Element>(element: T) -> Value {
        Array::from_elements(&[1], &[element]).unwrap().into()
    }
    let add_operands = |left, right| reduce_operands(Reduction::Sum, vec![left, right]).ok();
    for (left, right, expected) in [
        (0.into(), 0.5.into(), Some(0.5.into())),
        (i64::MAX.into(), 0.5.into(), None),
        (1.into(), create_array(2_u8), Some(create_array(3_u8))),
        ((-1).into(), create_array(2_u8), Some(create_array(1_i64))),
        (0.5.into(), create_array(1_f32), Some(create_array(1.5_f32))),
        (0.1.into(), create_array(0_f32), Some(create_array(0.1))),
        (create_array(-1_i8), create_array(255_u8), Some(create_array(254_i16))),
        (create_array(1_i32), create_array([1_f32, 2.0]), Some(create_array([2.0, 2.0]))),
        (create_array(u64::MAX), create_array(1_i8), None),
    ] {
        assert_eq!(add_operands(left.clone(), right.clone()), expected);
        assert_eq!(add_operands(right, left), expected);
    }
}

#[test]
fn reductions_handle_overflow_nan_zeros_and_complex_numbers() {
    let error = reduce_operands(Reduction::Sum, vec![i64::MAX.into(), 1.into()]).unwrap_err();
    assert!(error.contains("overflows"), "{error}");
    let format_result = |reduction: Reduction, operands: [f64; 3]| {
        reduce_operands(reduction, operands.map(Value::from).into()).unwrap().to_string()
    };
    assert_eq!(format_result(Reduction::Min, [1.0, f64::NAN, 0.0]), "NaN");
    assert_eq!(format_result(Reduction::Min, [0.0, -0.0, 0.0]), "-0.0");
    assert_eq!(format_result(Reduction::Max, [-0.0, 0.0, -1.0]), "0.0");
    let create_complex = |number: [f32; 2]| Array::from_elements(&[1], &[number]).unwrap().into();
    let product =
        reduce_operands(Reduction::Product, [[1.0, 2.0], [3.0, 4.0]].map(create_complex).into());
    assert_eq!(product, Ok(create_complex([-5.0, 10.0])));
    assert!(Reduction::Min.describe_operand(&create_complex([0.0; 2])).is_err());
}

/// Compiles only if the futures of the async handle can move between threads.
const _: fn(AsyncProcess) = |mut process| {
    tokio::spawn(async move {
        process.allreduce(1, Reduction::Sum, None).await?;
        process.allgather(1, None).await?;
        process.reduce(1, Reduction::Sum, 0, None).await?;
        process.minloc(1, None).await?;
        process.alltoall(Vec::new(), None).await?;
        process.scatter(Vec::new(), 0, None).await
    });
};

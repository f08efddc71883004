//! The algorithms on a space in memory, which counts tuples and sequential commits.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use tuplelog_protocol::limits::MAX_CALL_PART_COUNT;

use super::*;
use crate::Array;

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
}

struct MemorySpace {
    store: Rc<RefCell<Store>>,
    commit_count: usize,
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
    async fn exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<Vec<Tuple>> {
        self.commit_count += (tuples.len() + templates.len()).div_ceil(MAX_CALL_PART_COUNT);
        for tuple in tuples {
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

    async fn read_match(&mut self, template: &Template) -> Result<Tuple> {
        self.commit_count += 1;
        Ok(self.wait_for_match(template, false).await)
    }

    fn fail_handle(&mut self, _: Error) {}
}

struct TestProcess(MemorySpace, Group);

impl TestProcess {
    fn join_group(&mut self) -> Member<'_, MemorySpace> {
        Member { space: &mut self.0, group: self.1.clone() }
    }
}

/// Runs `program` for each rank, and checks that no tuple remains.
fn run_group(size: u32, program: impl AsyncFn(&mut TestProcess, u32) + Copy + 'static) -> Store {
    let store = Rc::<RefCell<Store>>::default();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let mut tasks = tokio::task::JoinSet::new();
        for rank in 0..size {
            let space = MemorySpace { store: store.clone(), commit_count: 0 };
            let mut process = TestProcess(space, Group::new("test", rank, size).unwrap());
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
        (2, 1, 1, 2),
        (16, 1, 1, 240),
        (17, 17, 2, 32),
        (129, 65, 3, 256),
        (6400, 400, 3, 13_008),
    ] {
        let operands: Vec<_> = (0..size).map(get_operand).collect();
        let expected = operands.chunks(block_length).map(|block| block.iter().sum::<f64>()).sum();
        let store = run_group(size, async move |process, rank| {
            let sum =
                process.join_group().allreduce(get_operand(rank).into(), Reduction::Sum).await;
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
                    process.join_group().broadcast(is_root.then(|| own.clone()), root).await;
                assert_eq!(result, Ok(Value::from(2 * root)));
                let result = process.join_group().gather(own.clone(), root).await;
                assert_eq!(result, Ok(is_root.then(|| values.clone())));
                assert_eq!(
                    process.join_group().scatter(values.clone(), root).await,
                    Ok(own.clone())
                );
                assert_eq!(process.join_group().allgather(own).await, Ok(values));
                process.join_group().barrier().await.unwrap();
            }
        });
    }
}

#[test]
fn large_result_is_stored_once() {
    let create_array =
        |element: i64| Array::from_elements(&[5000], &[element; 5000]).unwrap().into();
    let store = run_group(16, async move |process, rank| {
        let result = process.join_group().broadcast(Some(create_array(rank.into())), 3).await;
        assert_eq!(result, Ok(create_array(3)));
        let result =
            process.join_group().allreduce(create_array(rank.into()), Reduction::Sum).await;
        assert_eq!(result, Ok(create_array(120)));
    });
    assert_eq!(store.byte_count, (1 + 15 + 1) * 40_000);
}

#[test]
fn mismatched_allreduce_fails_on_every_member() {
    for size in [3, 20, 300] {
        run_group(size, async move |process, rank| {
            let reduction = if rank == size - 1 { Reduction::Max } else { Reduction::Sum };
            let error = process.join_group().allreduce(1.into(), reduction).await.unwrap_err();
            let message = error.to_string();
            assert!(message.contains("(int, max)") && message.contains("(int, sum)"), "{message}");
        });
    }
}

#[test]
fn reductions_handle_overflow_nan_zeros_and_complex_numbers() {
    let error = Reduction::Sum.reduce(vec![i64::MAX.into(), 1.into()]).unwrap_err();
    assert!(error.contains("overflows"), "{error}");
    let format_result = |reduction: Reduction, operands: [f64; 3]| {
        reduction.reduce(operands.map(Value::from).into()).unwrap().to_string()
    };
    assert_eq!(format_result(Reduction::Min, [1.0, f64::NAN, 0.0]), "NaN");
    assert_eq!(format_result(Reduction::Min, [0.0, -0.0, 0.0]), "-0.0");
    assert_eq!(format_result(Reduction::Max, [-0.0, 0.0, -1.0]), "0.0");
    let create_complex = |number: [f32; 2]| Array::from_elements(&[1], &[number]).unwrap().into();
    let product = Reduction::Product.reduce([[1.0, 2.0], [3.0, 4.0]].map(create_complex).into());
    assert_eq!(product, Ok(create_complex([-5.0, 10.0])));
    assert!(Reduction::Min.describe_operand(&create_complex([0.0; 2])).is_err());
}

/// Compiles only if the futures of the async handle can move between threads.
const _: fn(AsyncProcess) = |mut process| {
    tokio::spawn(async move {
        process.allreduce(1, Reduction::Sum, None).await?;
        process.allgather(1, None).await?;
        process.scatter(Vec::new(), 0, None).await
    });
};

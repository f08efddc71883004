//! Runs the production collectives on a session, one call at a time.
//!
//! A collective is a deterministic function of the outputs of its calls. So it is evaluated again
//! after each output, and a program needs to hold no future.

use std::future::pending;
use std::pin::pin;
use std::slice;
use std::task::{Context, Poll, Waker};

use tuplelog::collectives::{BoundGroup, Member, TupleSpace, Version};
use tuplelog::{Array, Error, Reduction, Result, Template, Tuple, Value};
use tuplelog_checker::history::{Collective, Operation};
use tuplelog_protocol::ids::GroupId;
use tuplelog_protocol::staging::{SliceKey, StagedSlice};
use tuplelog_session::{Call, CallOutput, Exchange};

use crate::program::{format_process_name, list_tuples};

/// What follows the calls that a collective has completed.
pub(crate) enum Progress {
    NextCall(Call),
    /// The sum of the elements of each array of the result.
    Complete(Result<Vec<i64>>),
    /// The attempt was mismatched, and the log has its abort.
    Aborted,
}

/// Answers calls from `outputs`, and then stops at the first new one.
struct RecordedSpace<'a> {
    outputs: slice::Iter<'a, CallOutput>,
    next_call: Option<Call>,
    has_aborted: bool,
}

impl RecordedSpace<'_> {
    async fn run_call(&mut self, call: Call) -> CallOutput {
        if let Some(output) = self.outputs.next() {
            return output.clone();
        }
        self.next_call = Some(call);
        pending().await
    }
}

impl TupleSpace for RecordedSpace<'_> {
    async fn exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<Vec<Tuple>> {
        let output = self.run_call(Call::PutAndTakeEach(tuples, templates.to_vec())).await;
        Ok(list_tuples(&output).to_vec())
    }

    async fn put_and_read(
        &mut self,
        tuples: Vec<Tuple>,
        templates: &[Template],
    ) -> Result<Vec<Tuple>> {
        let output = self.run_call(Call::PutAndReadEach(tuples, templates.to_vec())).await;
        Ok(list_tuples(&output).to_vec())
    }

    async fn run_exchanges(&mut self, exchanges: Vec<Exchange>) -> Result<Vec<Tuple>> {
        Ok(list_tuples(&self.run_call(Call::Exchanges(exchanges)).await).to_vec())
    }

    async fn stage_slices(&mut self, slices: Vec<(SliceKey, StagedSlice)>) -> Result<()> {
        self.run_call(Call::StageSlices(slices)).await;
        Ok(())
    }

    async fn collect_slices(&mut self, keys: Vec<SliceKey>) -> Result<Vec<StagedSlice>> {
        match self.run_call(Call::CollectSlices(keys)).await {
            CallOutput::Slices(slices) => Ok(slices),
            output => panic!("collecting slices returned {output:?}"),
        }
    }

    async fn join_group(&mut self, group: &BoundGroup) -> Result<GroupId> {
        match self.run_call(Call::JoinGroup(group.spec.clone(), group.members.clone())).await {
            CallOutput::Group(id) => Ok(id),
            output => panic!("a join returned {output:?}"),
        }
    }

    async fn begin_attempt(&mut self) -> Result<()> {
        while let CallOutput::Value(_) = self.run_call(Call::BeginAttempt).await {}
        Ok(())
    }

    async fn abort_attempt(&mut self, group: &BoundGroup, _: &str) -> Result<()> {
        self.run_call(Call::AbortAttempt(group.spec.name.as_str().into())).await;
        self.has_aborted = true;
        Ok(())
    }

    fn fail_handle(&mut self, _: Error) {}
}

/// Evaluates `collective`, whose calls so far have returned `outputs`. With `has_mismatch`, rank 0 calls
/// another operation until its log has the abort of that attempt, as if its program were then corrected.
pub(crate) fn evaluate_collective(
    collective: &Collective,
    stream_index: usize,
    has_mismatch: bool,
    outputs: &[CallOutput],
) -> Progress {
    let mut first_outputs = outputs.iter().take_while(|output| list_tuples(output).is_empty());
    let must_abort = has_mismatch
        && !first_outputs.any(|output| matches!(output, CallOutput::Value(Value::Str(_))));
    let operation = match collective.operation {
        operation if !must_abort || collective.rank > 0 => operation,
        Operation::Allreduce => Operation::Scatter,
        _ => Operation::Allreduce,
    };
    let collective = &Collective { operation, ..collective.clone() };
    let mut space = RecordedSpace { outputs: outputs.iter(), next_call: None, has_aborted: false };
    let poll = pin!(run_collective(&mut space, collective, stream_index))
        .poll(&mut Context::from_waker(Waker::noop()));
    match poll {
        Poll::Pending => Progress::NextCall(space.next_call.expect("only a call is awaited")),
        Poll::Ready(Err(_)) if must_abort && space.has_aborted => Progress::Aborted,
        Poll::Ready(result) => {
            assert!(!must_abort, "a mismatched collective was not aborted: {result:?}");
            Progress::Complete(result.map(|values| values.iter().map(sum_elements).collect()))
        }
    }
}

async fn run_collective(
    space: &mut RecordedSpace<'_>,
    collective: &Collective,
    stream_index: usize,
) -> Result<Vec<Value>> {
    let Collective { rank, size, operation, root, operand, element_count, .. } = *collective;
    let names = Vec::from_iter((0..size as usize).map(format_process_name));
    // The streams of every index use the same name for their own group.
    let name = format!("first-{size}");
    let group = BoundGroup::new(&name, &names, &names[rank as usize], stream_index as u32)?;
    let member = Member { space, group, version: Version::V5 };
    let create_array = |offset: u32| {
        let elements = vec![operand + i64::from(offset); element_count as usize];
        Value::from(Array::from_elements(&[element_count.into()], &elements).expect("it is 1-D"))
    };
    let array = create_array(0);
    Ok(match operation {
        Operation::Barrier => member.barrier().await.map(|()| Vec::new())?,
        Operation::Allreduce => vec![member.allreduce(array, Reduction::Sum).await?],
        Operation::Allgather => member.allgather(array).await?,
        Operation::Broadcast => vec![member.broadcast(Some(array), root).await?],
        Operation::Gather => member.gather(array, root).await?.unwrap_or_default(),
        Operation::Reduce => Vec::from_iter(member.reduce(array, Reduction::Sum, root).await?),
        Operation::Alltoall => member.alltoall((0..size).map(create_array).collect()).await?,
        Operation::Scatter => {
            vec![member.scatter((0..size).map(create_array).collect(), root).await?]
        }
    })
}

fn sum_elements(value: &Value) -> i64 {
    let Value::Array(array) = value else { panic!("a collective of arrays returned {value}") };
    array.to_elements::<i64>().expect("the operands are arrays of i64").iter().sum()
}

//! Makes the collective that a history describes.

use anyhow::{Context, Result, bail};
use tuplelog::{Array, Group, Process, Reduction, Value};
use tuplelog_checker::history::{Collective, Operation, Outcome};

pub fn run_collective(process: &mut Process, collective: &Collective) -> Result<Outcome> {
    let Collective { size, operation, root, operand, element_count, .. } = *collective;
    let group = Some(&Group::new(&*collective.group, 0..size)?);
    let create_array = |offset: u32| {
        let elements = vec![operand + i64::from(offset); element_count as usize];
        Array::from_elements(&[element_count.into()], &elements).map(Value::from)
    };
    let create_arrays = || (0..size).map(create_array).collect::<Result<Vec<_>, _>>();
    let array = create_array(0)?;
    let results = match operation {
        Operation::Barrier => process.barrier(group).map(|()| Vec::new())?,
        Operation::Allreduce => vec![process.allreduce(array, Reduction::Sum, group)?],
        Operation::Allgather => process.allgather(array, group)?,
        Operation::Broadcast => vec![process.broadcast(Some(array), root, group)?],
        Operation::Gather => process.gather(array, root, group)?.unwrap_or_default(),
        Operation::Reduce => Vec::from_iter(process.reduce(array, Reduction::Sum, root, group)?),
        Operation::Scatter => vec![process.scatter(create_arrays()?, root, group)?],
        Operation::Alltoall => process.alltoall(create_arrays()?, group)?,
    };
    results.iter().map(sum_elements).collect::<Result<_>>().map(Outcome::Sums)
}

fn sum_elements(value: &Value) -> Result<i64> {
    let Value::Array(array) = value else { bail!("a collective of arrays returned {value}") };
    Ok(array.to_elements::<i64>().context("the result has another element type")?.iter().sum())
}

//! The worker of the jobs in `servers.tar.gz`. Its calls must stay those of the stored logs.

use tuplelog::{Array, Group, OpenOptions, Process, Reduction, Value, template, tuple};

pub const RANK_COUNT: u32 = 18;
/// This rank waits for the tuple `("continue")` before the collectives of this step.
const BARRIER: (u32, i64) = (3, 2);
const STEP_COUNT: i64 = 4;

fn sum_values(values: impl IntoIterator<Item = Value>) -> f64 {
    let convert = |value| match value {
        Value::Float(number) => number,
        Value::Int(number) => number as f64,
        Value::Array(array) => array.to_elements::<f64>().unwrap().iter().sum(),
        value => panic!("{value} is not numeric"),
    };
    values.into_iter().map(convert).sum()
}

/// Calls every collective, with operands that are copied and with operands that are shared.
fn call_collectives(process: &mut Process, group: &Group, state: f64) -> f64 {
    let large = Value::from(Array::from_elements(&[4200], &[state; 4200]).unwrap());
    let values = Vec::from_iter((0..group.size()).map(|rank| (state * f64::from(rank)).into()));
    let (group, mut results) = (Some(group), Vec::new());
    process.barrier(group).unwrap();
    for operand in [state.into(), large] {
        results.push(process.broadcast(Some(operand.clone()), 1, group).unwrap());
        results.extend(process.gather(operand.clone(), 2, group).unwrap().unwrap_or_default());
        results.push(process.allreduce(operand.clone(), Reduction::Sum, group).unwrap());
        results.extend(process.reduce(operand, Reduction::Max, 0, group).unwrap());
    }
    results.push(process.scatter(values.clone(), 0, group).unwrap());
    results.extend(process.alltoall(values, group).unwrap());
    results.extend(process.allgather(state, group).unwrap());
    results.extend(<[Value; 2]>::from(process.minloc(state, group).unwrap()));
    sum_values(results).sin()
}

pub fn run_model() {
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    if process.space() == "aborted" {
        // Without `CORRECTED`, the members call different collectives.
        let reduction = match (rank, std::env::var_os("CORRECTED")) {
            (0, None) => Reduction::Max,
            _ => Reduction::Sum,
        };
        let total = process.allreduce(rank + 1, reduction, None).unwrap();
        process.put(tuple!["result", rank, total]).unwrap();
        return process.finish().unwrap();
    }
    let mut child = OpenOptions::new().external(true).name(format!("child-{rank}")).open().unwrap();
    let (first_step, mut state) = match process.restore_variables().unwrap() {
        Some(variables) => {
            (variables.get_int("step").unwrap(), variables.get_float("state").unwrap())
        }
        None => (0, 1.0 / f64::from(rank + 3)),
    };
    child.put(tuple!["child", rank]).unwrap();
    for step in first_step..STEP_COUNT {
        if (rank, step) == BARRIER {
            process.put(tuple!["waiting"]).unwrap();
            process.take(&template!["continue"]).unwrap();
        }
        for name in ["ocean", "/ice"].into_iter().filter(|_| rank < 4) {
            let is_wrong = rank == 2 && std::env::var_os("HAS_WRONG_LIST").is_some();
            let members = [0, 1, 2, if is_wrong { 4 } else { 3 }];
            state += call_collectives(&mut process, &Group::new(name, members).unwrap(), state);
        }
        let group = process.default_group().unwrap();
        state += call_collectives(&mut process, &group, state);
        // Ranks differ in the length of their logs, and every third has no checkpoint.
        if step == i64::from(rank % 3) {
            let mut checkpoint = process.create_checkpoint_builder();
            checkpoint.add_value("step", step + 1).unwrap();
            checkpoint.add_value("state", state).unwrap();
            process.checkpoint_and_wait(checkpoint).unwrap();
        }
    }
    child.take(&template!["child", rank]).unwrap();
    child.finish().unwrap();
    process.put(tuple!["result", rank, state]).unwrap();
    process.finish().unwrap();
}

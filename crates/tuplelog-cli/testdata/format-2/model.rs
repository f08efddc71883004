//! The worker of the jobs in `servers.tar.gz`. Its calls must stay those of the stored logs.

use tuplelog::{ANY, Array, CheckpointBuilder, Group, Reduction, Value, template, tuple};

pub const RANK_COUNT: u32 = 18;
/// This rank waits for the tuple `("continue")` before the allreduce of this step.
pub const BARRIER: (u32, i64) = (3, 4);
const STEP_COUNT: i64 = 7;
/// A halo of this many cells is stored as a chunk.
const CELL_COUNT: usize = 4200;

pub fn run_model() {
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    let (first_step, mut cells) = match process.restore_variables().unwrap() {
        Some(variables) => (
            variables.get_int("step").unwrap(),
            variables.get_array("cells").unwrap().to_elements().unwrap(),
        ),
        None => (0, vec![1.0 / f64::from(rank + 3); CELL_COUNT]),
    };
    for step in first_step..STEP_COUNT {
        let halo = Array::from_elements(&[CELL_COUNT as u64], &cells).unwrap();
        let sent = tuple!["halo", (rank + 1) % RANK_COUNT, step, halo];
        let received = process.put_and_take_each(vec![sent], &[template!["halo", rank, step, ANY]]);
        let neighbor = received.unwrap()[0].get_array(3).unwrap().to_elements::<f64>().unwrap();
        let mut offset = process.record(0.25).unwrap();
        if rank < 4 {
            let group = Group::new("ocean", 0..4).unwrap();
            offset = process.allreduce(neighbor[0], Reduction::Sum, Some(&group)).unwrap();
        }
        if (rank, step) == BARRIER {
            process.put(tuple!["waiting"]).unwrap();
            process.take(&template!["continue"]).unwrap();
        }
        let total = process.allreduce(cells[0], Reduction::Sum, None).unwrap();
        let (Value::Float(offset), Value::Float(total)) = (offset, total) else { panic!() };
        for (cell, other) in cells.iter_mut().zip(neighbor) {
            *cell = 0.3 * *cell + 0.7 * other + (offset + total) / 97.0;
        }
        // Ranks differ in the length of their logs, and every fifth has no checkpoint.
        if step == i64::from(rank % 5) {
            let mut checkpoint = CheckpointBuilder::new();
            checkpoint.add_value("step", step + 1).unwrap();
            checkpoint
                .add_value("cells", Array::from_elements(&[60, 70], &cells).unwrap())
                .unwrap();
            process.checkpoint_and_wait(checkpoint).unwrap();
        }
    }
    process.put(tuple!["result", rank, cells.iter().sum::<f64>()]).unwrap();
    process.finish().unwrap();
}

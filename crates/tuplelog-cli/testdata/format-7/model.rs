//! The worker of the jobs in `servers.tar.gz`. It makes the calls of `generate.py`, which wrote their logs,
//! after the upgrade step: what was a further handle is opened as an external process.

use tuplelog::{FieldType, OpenOptions, Process, Reduction, Value, template, tuple};

pub const RANK_COUNT: u32 = 3;
const PADDING_BYTES: usize = 100_000;

fn open_external(name: String) -> Process {
    OpenOptions::new().external(true).name(name).open().unwrap()
}

fn run_task(rank: u32, step: i64, value: i64) -> i64 {
    let mut task = open_external(format!("task-{rank}-{step}"));
    task.put(tuple!["task", rank, 3 * value + step]).unwrap();
    let result = task.take(&template!["task", rank, FieldType::Int]).unwrap().get_int(2).unwrap();
    task.finish().unwrap();
    result
}

fn wait_for_test(process: &mut Process, rank: u32) {
    process.put(tuple!["waiting", rank]).unwrap();
    process.read(&template!["continue"]).unwrap();
}

fn compute_total(process: &mut Process, rank: u32) -> i64 {
    let mut side = open_external(format!("side-{rank}"));
    if side.restored_checkpoint().is_none() {
        side.put(tuple!["side", rank]).unwrap();
        side.checkpoint_and_wait(b"side".to_vec()).unwrap();
    }
    let [first_step, mut total] =
        process.restored_checkpoint().map_or([0, rank as i64 + 1], |bytes| {
            [0, 8].map(|offset| i64::from_le_bytes(bytes[offset..offset + 8].try_into().unwrap()))
        });
    for step in first_step..4 {
        total = run_task(rank, step, total);
        process.put(tuple!["large", rank, vec![0u8; PADDING_BYTES]]).unwrap();
        let Ok(Value::Int(sum)) = process.allreduce(total, Reduction::Sum, None) else { panic!() };
        total += sum;
        if step == 2 {
            wait_for_test(process, rank);
        }
        process.take(&template!["large", rank, FieldType::Bytes]).unwrap();
        if step == i64::from(rank) {
            let mut checkpoint = [step + 1, total].map(i64::to_le_bytes).concat();
            checkpoint.extend([0; PADDING_BYTES]);
            process.checkpoint_and_wait(checkpoint).unwrap();
        }
    }
    side.take(&template!["side", rank]).unwrap();
    side.finish().unwrap();
    total
}

pub fn run_model() {
    let space = std::env::var("TUPLELOG_SPACE").unwrap();
    if space == "plain" {
        return;
    }
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    if space == "parent" {
        let options = OpenOptions::new().external(true).space("child").name("launcher");
        let mut launcher = options.open().unwrap();
        launcher.spawn("child", ["sh", "-c", r#"exec "$WORKER" $WORKER_ARGUMENTS"#]).unwrap();
        launcher.finish().unwrap();
    }
    let result = if matches!(&*space, "parent" | "child") {
        wait_for_test(&mut process, rank);
        7
    } else {
        compute_total(&mut process, rank)
    };
    process.put(tuple!["result", rank, result]).unwrap();
    process.finish().unwrap();
}

//! The worker of the jobs in `servers.tar.gz`. Its calls must stay those of the stored logs.

use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tuplelog::{FieldType, OpenOptions, Process, Reduction, Value, template, tuple};

pub const RANK_COUNT: u32 = 3;
const PADDING_BYTES: usize = 100_000;

/// Gives every stream the answer of stream 0 to `is_checkpoint_due`.
struct Schedule {
    barrier: Barrier,
    is_due: AtomicBool,
}

impl Schedule {
    fn is_due(&self, process: &mut Process) -> bool {
        if process.stream_index() == 0 {
            self.is_due.store(process.is_checkpoint_due(), Ordering::SeqCst);
        }
        self.barrier.wait();
        let is_due = self.is_due.load(Ordering::SeqCst);
        self.barrier.wait();
        is_due
    }
}

fn run_stream(index: u32, schedule: &Schedule) {
    let mut process = OpenOptions::new().stream(index).open().unwrap();
    let key = process.rank().unwrap() * process.stream_count() + index;
    let [first_step, mut total] =
        process.restored_checkpoint().map_or([0, i64::from(key) + 1], |bytes| {
            [0, 8].map(|offset| i64::from_le_bytes(bytes[offset..offset + 8].try_into().unwrap()))
        });
    process.complete_restore().unwrap();
    for step in first_step..4 {
        process.put(tuple!["large", key, vec![0u8; PADDING_BYTES]]).unwrap();
        let Ok(Value::Int(sum)) = process.allreduce(total, Reduction::Sum, None) else { panic!() };
        total = 3 * total + sum + step;
        if step == 2 {
            process.put(tuple!["waiting", key]).unwrap();
            process.read(&template!["continue"]).unwrap();
        }
        process.take(&template!["large", key, FieldType::Bytes]).unwrap();
        // No checkpoint becomes due during a replay, so only the first incarnation waits for one.
        if step == 0 && process.incarnation().0 == 1 {
            while !schedule.is_due(&mut process) {
                std::thread::sleep(Duration::from_millis(100));
            }
            let mut checkpoint = [step + 1, total].map(i64::to_le_bytes).concat();
            checkpoint.extend([0; PADDING_BYTES]);
            process.checkpoint(checkpoint).unwrap();
        }
    }
    process.put(tuple!["result", key, total]).unwrap();
    process.finish().unwrap();
}

pub fn run_model() {
    let get_variable = |name| std::env::var(name).unwrap_or_default();
    let is_late = get_variable("TUPLELOG_SPACE") == "held" && get_variable("TUPLELOG_RANK") == "1";
    let stream_count: u32 = get_variable("TUPLELOG_STREAM_COUNT").parse().unwrap();
    while (is_late || stream_count == 0) && Path::new(&get_variable("BLOCK")).exists() {
        std::thread::sleep(Duration::from_millis(100));
    }
    let barrier = Barrier::new(stream_count as usize);
    let schedule = &Schedule { barrier, is_due: AtomicBool::new(false) };
    std::thread::scope(|scope| {
        for index in 0..stream_count {
            scope.spawn(move || run_stream(index, schedule));
        }
    });
}

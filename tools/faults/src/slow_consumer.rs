//! A producer that fills the disk quota, because its consumer is slower.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tuplelog::{ANY, OpenOptions, template, tuple};

use crate::job::Operator;

const SPACE: &str = "backlog";
const PAYLOAD_BYTES: usize = 1 << 20;
const CHECKPOINT_BYTES: usize = 8 << 20;
const CONSUMER_STEP: Duration = Duration::from_millis(100);
/// The limit on a stall. The producer waits only until the consumer has freed some space.
const DEADLINE: Duration = Duration::from_secs(60);

/// Runs both until `end`. The consumer then takes the rest at full speed.
pub fn run_slow_consumer(operator: &Operator, end: Instant) -> Result<()> {
    let options =
        OpenOptions::new().cluster(&operator.cluster_file).space(SPACE).deadline(DEADLINE);
    let suffix = fastrand::u64(..);
    let name_process = |role: &str| options.clone().name(format!("{role}-{suffix:x}"));
    std::thread::scope(|scope| {
        let producer = scope.spawn(|| run_producer(&name_process("producer"), end));
        let result = run_consumer(&name_process("consumer"), end);
        producer.join().expect("the producer does not panic").and(result)
    })?;
    // A finished process keeps its last checkpoint.
    let consumer = format!("consumer-{suffix:x}");
    operator.run_command(&["process", "finish", &consumer, "--space", SPACE]).map(drop)
}

fn run_producer(options: &OpenOptions, end: Instant) -> Result<()> {
    let mut process = options.open()?;
    for index in 0_i64.. {
        let is_last = Instant::now() >= end;
        process.put(tuple!["item", index, is_last, vec![index as u8; PAYLOAD_BYTES]])?;
        if is_last {
            break;
        }
    }
    Ok(process.finish()?)
}

fn run_consumer(options: &OpenOptions, end: Instant) -> Result<()> {
    let mut process = options.open()?;
    for index in 0_i64.. {
        let item = process.take_timeout(&template!["item", index, ANY, ANY], DEADLINE)?;
        let Some(item) = item else { anyhow::bail!("item {index} did not arrive in {DEADLINE:?}") };
        ensure!(*item.get_bytes(3)? == vec![index as u8; PAYLOAD_BYTES], "item {index} is corrupt");
        if item.get_bool(2)? {
            break;
        }
        if process.is_checkpoint_due() {
            process.checkpoint(vec![0; CHECKPOINT_BYTES])?;
        }
        std::thread::sleep(CONSUMER_STEP.min(end.saturating_duration_since(Instant::now())));
    }
    Ok(process.finish()?)
}

//! The phases of `depth` in which one process makes expensive calls, and another times small ones.

use std::cell::Cell;
use std::time::Instant;

use anyhow::{Result, ensure};
use tuplelog::{ANY, AsyncProcess, template, tuple};

use crate::data::{Ledger, Selector};
use crate::driver::Bench;
use crate::measurement::{ALL_SECONDS, Latencies, Measurement, Sample};

/// Enough random keys to reach every shard of a small cluster.
pub(super) const SHARD_SAMPLE_COUNT: usize = 256;
/// Enough random keys to reach every tag on every such shard.
pub(super) const INDEX_SAMPLE_COUNT: usize = 1024;
/// The number of the tuples that fill the space whose content is checked at the end.
pub(super) const VERIFIED_SAMPLE_COUNT: usize = 5_000;
const PUT_BATCH_LENGTH: usize = 1024;
const READ_ALL_TAG: &str = "row";
const NEW_TAG: &str = "new";

type Figures = Vec<(&'static str, f64)>;

async fn open_process(bench: &Bench, name: &str) -> Result<AsyncProcess> {
    Ok(bench.target.open_options().name(name).open_async().await?)
}

/// Reads and checks `sample_count` random ones of the `item_count` tuples that fill the space.
pub(super) async fn read_sample(
    bench: &Bench,
    name: &str,
    item_count: u32,
    sample_count: usize,
) -> Result<()> {
    let (mut process, seed) = (open_process(bench, name).await?, bench.options.seed);
    let mut rng = fastrand::Rng::with_seed(seed ^ sample_count as u64);
    for _ in 0..sample_count.min(item_count as usize) {
        let selector = Selector::Key(rng.u32(..item_count).into());
        let template = selector.to_template();
        let item = process.try_read(&template).await?;
        let Some(item) = item else { anyhow::bail!("no tuple matches {template}") };
        Ledger::new(seed).check_read(selector, &item)?;
    }
    Ok(process.finish().await?)
}

/// Times the first read with each shape of template, and then the first use of a new tag.
pub(super) async fn time_first_uses(bench: &Bench, item_count: u32) -> Result<Figures> {
    let (mut process, ledger) =
        (open_process(bench, "prober").await?, Ledger::new(bench.options.seed));
    let probe = async {
        let mut max_seconds: f64 = 0.0;
        // A scan in order of age would find the newest item last, and a second match never.
        let id = i64::from(item_count) - 1;
        for (selector, max_count) in
            [(Selector::TagOf(id), 1), (Selector::TagAndId(id), 2), (Selector::Id(id), 2)]
        {
            let started_at = Instant::now();
            let items = process.read_all(&selector.to_template(), Some(max_count)).await?;
            max_seconds = max_seconds.max(started_at.elapsed().as_secs_f64());
            ensure!(items.len() == 1, "{} tuples match {selector:?}; expected 1", items.len());
            ledger.check_read(selector, &items[0])?;
        }
        let (item, started_at) = (tuple![NEW_TAG, 1, 2, vec![3u8]], Instant::now());
        process.put(item.clone()).await?;
        let taken = process.take(&template![NEW_TAG, ANY, ANY, vec![3u8]]).await?;
        ensure!(taken == item, "{taken} was taken; expected {item}");
        Ok((max_seconds, started_at.elapsed().as_secs_f64()))
    };
    let ((shape_seconds, tag_seconds), latencies) =
        run_beside_bystander(bench, "first-use-bystander", probe).await?;
    process.finish().await?;
    Ok(vec![
        ("first_use_seconds_max", shape_seconds),
        ("new_tag_first_use_ms", 1000.0 * tag_seconds),
        ("first_use_bystander_p99_ms", latencies.get_quantile_ms(0.99)),
        ("first_use_bystander_max_ms", latencies.get_quantile_ms(1.0)),
    ])
}

/// Puts `row_count` tuples with a tag of their own, and times one `read_all` of them.
pub(super) async fn time_read_all(bench: &Bench, row_count: u32) -> Result<Figures> {
    let (mut process, row_count) = (open_process(bench, "scanner").await?, i64::from(row_count));
    let create_row = |number: i64| tuple![READ_ALL_TAG, number, !number];
    for start in (0..row_count).step_by(PUT_BATCH_LENGTH) {
        process
            .put_many((start..row_count).take(PUT_BATCH_LENGTH).map(create_row).collect())
            .await?;
    }
    let template = template![READ_ALL_TAG, ANY, ANY];
    // This builds the index, which is not what is measured here.
    process.read_all(&template, Some(1)).await?;
    // On another task, decoding the result does not delay the bystander.
    let read = async {
        let task = tokio::spawn(async move {
            let started_at = Instant::now();
            let rows = process.read_all(&template, None).await?;
            anyhow::Ok((process, rows, started_at.elapsed()))
        });
        task.await?
    };
    let ((mut process, mut rows, duration), latencies) =
        run_beside_bystander(bench, "read-all-bystander", read).await?;
    process.finish().await?;
    rows.sort_by_cached_key(|row| row.get_int(1).ok());
    let count = rows.len();
    ensure!(
        rows.into_iter().eq((0..row_count).map(create_row)),
        "the {count} tuples of read_all are not the {row_count} that were put"
    );
    Ok(vec![
        ("read_all_seconds", duration.as_secs_f64()),
        ("read_all_bystander_max_ms", latencies.get_quantile_ms(1.0)),
    ])
}

/// Runs `work`, and returns the latencies of the puts and takes of another process meanwhile.
async fn run_beside_bystander<T>(
    bench: &Bench,
    name: &str,
    work: impl Future<Output = Result<T>>,
) -> Result<(T, Latencies)> {
    let (mut process, mut ledger) = (open_process(bench, name).await?, Ledger::new(0));
    let (mut measurement, origin, is_done) =
        (Measurement::new(1, 1), Instant::now(), Cell::new(false));
    let mut record_call = |started_at| {
        let (intended_at, completed_at) = (started_at, Instant::now());
        let sample =
            Sample { intended_at, started_at, completed_at, operation_count: 1, byte_count: 0 };
        measurement.record_sample(origin, sample);
        completed_at
    };
    let alternate = async {
        // No other tuple has such a key.
        for key in (0..i64::MAX).rev().take_while(|_| !is_done.get()) {
            let started_at = Instant::now();
            process.put(ledger.create_item(key, key, 0)).await?;
            let started_at = record_call(started_at);
            let item = process.take(&Selector::Key(key).to_template()).await?;
            record_call(started_at);
            ledger.check_taken(Selector::Key(key), &item)?;
        }
        Ok(process.finish().await?)
    };
    let (output, ()) =
        tokio::try_join!(async { work.await.inspect(|_| is_done.set(true)) }, alternate)?;
    Ok((output, measurement.collect_latencies(ALL_SECONDS)))
}

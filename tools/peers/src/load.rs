//! The closed loop of `put-take`, over any store that can put and take a value.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::num::NonZero;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::task::{JoinSet, LocalSet};
use tuplelog::Tuple;
use tuplelog_bench::Report;
use tuplelog_bench::data::{Ledger, Selector};
use tuplelog_bench::measurement::{Measurement, Sample};

use crate::Options;

/// How long the last calls may take after the end of the measured interval.
const END_TIMEOUT: Duration = Duration::from_secs(120);

/// One connection. Each call returns once its effect is on disk at a majority of the replicas.
pub trait Client: Sized + 'static {
    /// Connects to the server at `address`.
    async fn connect(address: SocketAddr) -> Result<Self>;
    /// Stores `value` at `key`, which holds none.
    async fn put_value(&mut self, key: &str, value: Bytes) -> Result<()>;
    /// Removes and returns the value at `key`.
    async fn take_value(&mut self, key: &str) -> Result<Option<Bytes>>;
}

/// The clients of one thread.
struct Generator {
    start: Instant,
    end: Instant,
    payload_length: usize,
    ledger: RefCell<Ledger>,
    measurement: RefCell<Measurement>,
}

/// Runs the clients, which are spread over `addresses`, on as many threads as `tuplelog bench` has
/// generators on a machine with many cores. They connect during the warm-up.
pub async fn run_load<C: Client>(options: &Options, addresses: &[SocketAddr]) -> Result<Report> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let thread_count = (core_count / 2).clamp(1, options.processes as usize);
    let start = Instant::now() + Duration::from_secs(options.warmup_seconds.into());
    let spawn_thread = |first_index| {
        let indexes = (first_index..options.processes as usize).step_by(thread_count);
        let clients: Vec<_> = indexes.map(|i| (i, addresses[i % addresses.len()])).collect();
        let generator = Generator {
            start,
            end: start + Duration::from_secs(options.seconds.into()),
            payload_length: options.tuple_bytes.0 as usize,
            ledger: Ledger::new(options.seed).into(),
            measurement: Measurement::new(options.seconds as usize, 1).into(),
        };
        let (sender, receiver) = oneshot::channel();
        std::thread::spawn(move || drop(sender.send(generator.run_clients::<C>(clients))));
        receiver
    };
    let (mut ledger, mut measurement) = (Ledger::new(options.seed), Measurement::default());
    for receiver in (0..thread_count).map(spawn_thread).collect::<Vec<_>>() {
        let (thread_ledger, thread_measurement) = receiver.await??;
        ledger.merge_ledger(&thread_ledger);
        measurement.merge_measurement(&thread_measurement);
    }
    let mut report = Report::new(&measurement);
    if let Err(error) = ledger.check_balance() {
        report.add_problem(error);
    }
    report.add_detail("process_count", options.processes);
    report.add_detail("verified_tuple_count", ledger.get_put_count());
    Ok(report)
}

impl Generator {
    fn run_clients<C: Client>(
        self,
        clients: Vec<(usize, SocketAddr)>,
    ) -> Result<(Ledger, Measurement)> {
        let generator = Rc::new(self);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        LocalSet::new().block_on(&runtime, async {
            let mut tasks = JoinSet::new();
            for (index, address) in clients {
                tasks.spawn_local(generator.clone().run_client::<C>(index as i64, address));
            }
            let deadline = (generator.end + END_TIMEOUT).into();
            while let Some(result) = tokio::time::timeout_at(deadline, tasks.join_next())
                .await
                .with_context(|| format!("a call was unanswered {END_TIMEOUT:?} after the end"))?
            {
                result??;
            }
            Ok((*generator.ledger.borrow(), generator.measurement.take()))
        })
    }

    async fn run_client<C: Client>(self: Rc<Self>, index: i64, address: SocketAddr) -> Result<()> {
        let mut client = C::connect(address).await?;
        let key = format!("worker-{index}");
        let mut id = 0;
        while Instant::now() < self.end {
            let item = self.ledger.borrow_mut().create_item(index, id, self.payload_length);
            id += 1;
            self.time_call(client.put_value(&key, item.encode())).await?;
            let value = self.time_call(client.take_value(&key)).await?;
            let item = Tuple::decode(&value.with_context(|| format!("{key} lost its value"))?)?;
            self.ledger.borrow_mut().check_taken(Selector::Key(index), &item)?;
        }
        ensure!(client.take_value(&key).await?.is_none(), "a value remained at {key}");
        Ok(())
    }

    async fn time_call<T>(&self, call: impl Future<Output = T>) -> T {
        let started_at = Instant::now();
        let output = call.await;
        let sample = Sample {
            intended_at: started_at,
            started_at,
            completed_at: Instant::now(),
            operation_count: 1,
            byte_count: self.payload_length as u64,
        };
        self.measurement.borrow_mut().record_sample(self.start, sample);
        output
    }
}

//! Measures the processor time of one task, and the time for which threads wait for a processor.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use procfs::process::{Process, Task};
use rustix::time::{ClockId, clock_gettime};

/// Returns the processor time that the calling thread has used.
pub fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the clock starts at zero")
}

/// Returns the processor time that all threads of this process have used.
pub fn read_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("the clock starts at zero")
}

/// Returns the output of `future`, and the processor time of its polls.
pub async fn measure_cpu_time<T>(future: impl Future<Output = T>) -> (T, Duration) {
    let (mut future, mut cpu_time) = (pin!(future), Duration::ZERO);
    let output = poll_fn(|context| {
        let start_time = read_thread_cpu_time();
        let poll = future.as_mut().poll(context);
        cpu_time += read_thread_cpu_time() - start_time;
        poll
    });
    (output.await, cpu_time)
}

/// Tells a process that lacks processors from one that is stopped, whose threads are in no run queue.
#[derive(Debug, Default)]
pub struct StarvationMeter {
    checked_at: Option<Instant>,
    /// The total time that each thread had spent in a run queue by then.
    wait_times: HashMap<i32, Duration>,
}

impl StarvationMeter {
    /// Returns whether a thread of this process has waited for a quarter of the time since the last call.
    pub fn check_starvation(&mut self) -> bool {
        let read_wait_time = |thread: Task| {
            Some((thread.tid, Duration::from_nanos(thread.schedstat().ok()?.run_delay)))
        };
        let threads =
            Process::myself().and_then(|process| process.tasks()).into_iter().flatten().flatten();
        let previous =
            std::mem::replace(&mut self.wait_times, threads.filter_map(read_wait_time).collect());
        let Some(start) = self.checked_at.replace(Instant::now()) else { return false };
        self.wait_times.iter().any(|(thread, total)| {
            total.saturating_sub(*previous.get(thread).unwrap_or(total)) >= start.elapsed() / 4
        })
    }
}

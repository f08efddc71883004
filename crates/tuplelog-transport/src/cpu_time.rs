//! Measures the processor time of one task.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Returns the processor time that the calling thread has used.
pub fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the clock starts at zero")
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

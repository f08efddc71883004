//! Work on several threads while a log opens.

use std::thread;

use parking_lot::Mutex;

/// Returns the result of `function` for each of `items`, in their order. At most `thread_count`
/// calls run at a time, one of them on the calling thread.
pub fn map_in_parallel<T: Send, R: Send>(
    thread_count: usize,
    items: Vec<T>,
    function: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let thread_count = thread_count.min(items.len());
    let mut results: Vec<Option<R>> = items.iter().map(|_| None).collect();
    let tasks = Mutex::new(items.into_iter().zip(&mut results));
    let take_task = || tasks.lock().next();
    let run_tasks = || {
        std::iter::from_fn(take_task).for_each(|(item, result)| *result = Some(function(item)));
    };
    thread::scope(|scope| {
        (1..thread_count).for_each(|_| drop(scope.spawn(run_tasks)));
        run_tasks();
    });
    results.into_iter().map(|result| result.expect("every task has run")).collect()
}

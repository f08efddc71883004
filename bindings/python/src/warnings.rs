//! Passes the warnings of the client to Python's `logging`.
//!
//! The client warns while it holds the lock of a session, possibly on its background thread. Waiting
//! for the GIL there could deadlock, so warnings are queued, and a calling thread logs them.

use std::fmt::Debug;
use std::sync::Mutex;

use pyo3::prelude::*;
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Metadata, Subscriber};

use crate::modules::get_module;

/// Further warnings are dropped until a call has logged these.
const MAX_QUEUED_COUNT: usize = 64;

/// A thread locks it only while no fork can happen: with the GIL, or with `defer_fork`.
static QUEUE: Mutex<Vec<String>> = Mutex::new(Vec::new());

/// Unlike the subscribers of `tracing-subscriber`, it has no global lock that a fork could inherit.
struct QueueSubscriber;

impl Subscriber for QueueSubscriber {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= LevelFilter::WARN
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::WARN)
    }

    fn event(&self, event: &Event<'_>) {
        let mut values = Vec::new();
        event.record(&mut |_: &Field, value: &dyn Debug| values.push(format!("{value:?}")));
        let _guard = tuplelog::defer_fork();
        let mut queue = QUEUE.lock().expect("nothing panics while it holds the queue");
        if queue.len() < MAX_QUEUED_COUNT {
            queue.push(values.join(" "));
        }
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        unreachable!("no span is enabled")
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}

/// The subscriber is global to this extension module only.
pub fn install_subscriber() {
    // It fails only if the module is initialized again, and then the first subscriber stays.
    let _ = tracing::subscriber::set_global_default(QueueSubscriber);
}

pub fn log_queued_warnings(py: Python<'_>) -> PyResult<()> {
    let warnings = QUEUE.lock().ok().map(|mut queue| std::mem::take(&mut *queue));
    for warning in warnings.into_iter().flatten() {
        let logger = get_module(py, "logging").call_method1("getLogger", ("tuplelog",))?;
        logger.call_method1("warning", ("%s", warning))?;
    }
    Ok(())
}

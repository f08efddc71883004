//! The definition of [`POLLING`].

use super::{MILLISECOND, SECOND};
use crate::define_timing;

define_timing! {
    /// The pauses of polls and retries. They trade latency against load, and no result depends on
    /// them.
    pub const POLLING: PollingTiming {
        /// Between two checks of a thread or a child process that is about to finish.
        thread_interval = MILLISECOND;
        /// Between two checks of something on this machine: a lock, a process tree, or the free
        /// memory.
        local_interval = 10 * MILLISECOND;
        /// Between two queries of the servers, while a user waits for a change.
        query_interval = 50 * MILLISECOND;
        /// Between two checks for a signal during a blocking call.
        interrupt_interval = 100 * MILLISECOND;
        /// Between two attempts of a step that waits for another server or process to start or to
        /// exit.
        retry_interval = 250 * MILLISECOND;
        /// Between two runs of a periodic check that nothing waits for, such as the maintenance of
        /// a log or the repair of a rendezvous entry.
        background_interval = SECOND;
        /// The first pause after a failed connection attempt or accept.
        min_backoff = 20 * MILLISECOND;
        /// The limit of an exponential backoff, and the pause after an error that is likely to
        /// persist, such as a lack of descriptors.
        max_backoff = SECOND;
        /// The pause before a client asks again for an agent or a cluster that was not running.
        reconnect_delay = max_backoff / 2;
    }
    requires {
        thread_interval < local_interval;
        local_interval < background_interval;
        query_interval < retry_interval;
        min_backoff < max_backoff;
    }
}

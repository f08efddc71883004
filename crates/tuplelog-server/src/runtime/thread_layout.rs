//! The threads that serve client connections.

use std::num::NonZeroU32;
use std::ops::Range;

use tuplelog_protocol::message::Channel;

use crate::engine::EngineLayout;

/// Connections cost about twice the processor time of tuple shards, so one thread cannot saturate
/// an engine.
const MIN_CHANNEL_THREAD_COUNT: usize = 2;
const MAX_CHANNEL_THREAD_COUNT: usize = 16;

/// The indexes of the data threads start at 0 with those that run a tuple engine. The bulk threads
/// follow the data threads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ThreadLayout {
    interactive_indexes: Range<usize>,
    bulk_indexes: Range<usize>,
}

impl ThreadLayout {
    /// The engine of a hot key cannot share its work, whereas connections can go to any thread. So
    /// the thread of an engine gets connections only if there are too few cores for other threads.
    pub fn new(core_count: NonZeroU32, engines: EngineLayout) -> Self {
        let core_count = core_count.get() as usize;
        let engine_count = engines.tuple_engine_count.get() as usize;
        let channel_count = (core_count / 2)
            .clamp(MIN_CHANNEL_THREAD_COUNT, MAX_CHANNEL_THREAD_COUNT)
            .min(core_count);
        let spare_count = core_count.saturating_sub(engine_count).min(channel_count);
        let data_count = engine_count + spare_count;
        let first_index = if spare_count < MIN_CHANNEL_THREAD_COUNT { 0 } else { engine_count };
        Self {
            interactive_indexes: first_index..data_count,
            bulk_indexes: data_count..data_count + channel_count,
        }
    }

    pub fn count_threads(&self) -> usize {
        self.bulk_indexes.end
    }

    /// Returns the indexes of the threads that get the connections of `channel`.
    pub fn get_indexes(&self, channel: Channel) -> Range<usize> {
        match channel {
            Channel::Interactive => self.interactive_indexes.clone(),
            Channel::Bulk => self.bulk_indexes.clone(),
        }
    }
}

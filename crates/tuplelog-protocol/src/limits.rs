//! Size limits. Clients check them before sending, and servers check them again before proposing.

/// The largest tuple that a client holds in memory, not counting [`TUPLE_OVERHEAD_BYTES`].
pub const MAX_TUPLE_BYTES: usize = 4 << 30;
/// The largest encoded tuple that is streamed: what the 32 bits of a chunk number can address.
pub const MAX_STREAMED_TUPLE_BYTES: u64 = u32::MAX as u64 * CHUNK_BYTES as u64;
/// What the encoding may add to the contents of the fields of a tuple.
pub const TUPLE_OVERHEAD_BYTES: usize = 16 << 10;
/// The most fields in a tuple or a template.
pub const MAX_FIELD_COUNT: usize = 64;
/// The most dimensions of an array.
pub const MAX_ARRAY_RANK: usize = 16;
/// The largest checkpoint in memory.
pub const MAX_CHECKPOINT_BYTES: u64 = 4 << 30;
/// The largest streamed checkpoint. It only keeps the sums of the servers from overflowing.
pub const MAX_STREAMED_CHECKPOINT_BYTES: u64 = 1 << 48;
/// A checkpoint of at most this size never waits for admission.
pub const SMALL_CHECKPOINT_BYTES: u64 = 64 << 10;
/// The largest encoded value of `record`.
pub const MAX_RECORD_BYTES: usize = 1 << 20;
/// The size of every chunk of a value or a checkpoint but the last.
pub const CHUNK_BYTES: usize = 4 << 20;
/// The most tuples or templates in one call. A client splits a larger batch into consecutive calls,
/// except for the tuples of one shard: see [`MAX_LONG_PUT_TUPLE_COUNT`].
pub const MAX_CALL_PART_COUNT: usize = 4096;
/// The most tuples of one batch for one shard. More than [`MAX_CALL_PART_COUNT`] are a call of their
/// own, which has no chunks and so at most [`MAX_INLINE_BYTES`].
pub const MAX_LONG_PUT_TUPLE_COUNT: usize = 1 << 16;
/// The most inline payload bytes in one request or response.
pub const MAX_INLINE_BYTES: usize = 4 << 20;
/// The most matches, determinants or other rows in one response.
pub const MAX_PAGE_LENGTH: usize = 4096;
/// A page of spaces or jobs ends once it has this many bytes, so a shorter one is the last.
pub const LIST_PAGE_BYTES: usize = 4 << 20;
/// The most watches that one process has on one shard.
pub const WATCH_SLOT_COUNT: u8 = 8;
/// The most members of a group.
pub const MAX_GROUP_SIZE: u32 = 1 << 20;
/// The most ranks that an elastic group may ever have had. One call puts a tuple for each member, and
/// takes one from each.
pub const MAX_ELASTIC_RANK_COUNT: u32 = 2000;
/// The most streams of one worker.
pub const MAX_STREAM_COUNT: u32 = 4096;
/// The most machines of one worker.
pub const MAX_MACHINE_COUNT: u32 = 1024;
/// The most slots, cores or GPUs that one worker has on one machine.
pub const MAX_DEVICE_COUNT: u32 = 4096;
/// The most groups of one process.
pub const MAX_GROUP_COUNT: usize = 4096;
/// The most tuple shards of a cluster, and the most chunk shards.
pub const MAX_SHARD_COUNT: u32 = 16_384;
/// The longest name of a space, process, job, node or rack, in bytes.
pub const MAX_NAME_BYTES: usize = 128;
/// The largest frame on a connection.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// The most bytes of a request of a client or an agent that are not payloads, strings or keys. The
/// largest call has about a quarter of this.
pub const MAX_STRUCTURE_BYTES: usize = 1 << 20;

//! The versions of the wire format and of the stored formats.

/// The version of the wire format. Both ends of a connection must have the same one.
pub const WIRE_VERSION: u32 = 11;

/// The format in which the control shard writes its row changes and snapshots.
pub const CONTROL_FORMAT_VERSION: u8 = 10;

/// The format in which a tuple shard writes its commands and snapshots.
pub const TUPLE_FORMAT_VERSION: u8 = 6;

/// The format in which a chunk shard writes its commands and snapshots.
pub const CHUNK_FORMAT_VERSION: u8 = 2;

//! The vocabulary that clients, agents and servers share: identifiers, tuples, templates, routing,
//! messages and their encoding.
//!
//! This crate does no I/O and depends on no other tuplelog crate.

pub mod codec;
pub mod limits;
mod stored;
pub mod timing;
pub mod version;
mod wire;

pub use self::stored::{context, event, format, group, ids, key, lineage, space, tuple, value};
pub use self::wire::*;

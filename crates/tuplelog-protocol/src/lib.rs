//! The vocabulary that clients, agents and servers share: identifiers, tuples, templates, routing,
//! messages and their encoding.
//!
//! This crate does no I/O and depends on no other tuplelog crate.

pub mod call;
pub mod chunk;
pub mod cluster;
pub mod codec;
pub mod control;
pub mod health;
pub mod ids;
pub mod inspect;
pub mod job;
pub mod key;
pub mod limits;
pub mod message;
pub mod space;
pub mod tuple;
pub mod value;
pub mod verification;

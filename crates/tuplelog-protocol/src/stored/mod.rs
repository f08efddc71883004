//! The types that log entries and snapshots contain, and the hashes by which stored data is found.
//!
//! Postcard stores no names, so a new field or a reordered variant makes existing data unreadable. An
//! enum may gain variants at its end. For any other change, see "Formats" in
//! `docs/internals/storage.md`.
//! Messages may contain these types, but none of them contains a type of `wire`.

pub mod call;
pub mod chunk;
pub mod cluster;
pub mod context;
pub mod control;
pub mod event;
pub mod format;
pub mod group;
pub mod history;
pub mod ids;
pub mod job;
pub mod key;
pub mod lineage;
pub mod program;
pub mod shape;
pub mod shortfall;
pub mod space;
pub mod tuple;
pub mod value;

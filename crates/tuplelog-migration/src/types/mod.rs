//! The types that the commands and snapshots contain, as `tuplelog-protocol` had them.

pub mod call;
pub mod chunk;
pub mod cluster;
pub mod control;
pub mod event;
pub mod group;
pub mod history;
pub mod job;
pub mod lineage;
pub mod space;

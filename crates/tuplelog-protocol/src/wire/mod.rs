//! The types that exist only in messages. Peers may run different releases, so a change may only append a
//! variant, by the rules of [`crate::version`]. Each module also exports the stored types of its subject.

pub mod admission;
pub mod authorization;
pub mod call;
pub mod chunk;
pub mod cluster;
pub mod control;
pub mod datagram;
pub mod directory;
pub mod ensemble;
pub mod flush;
pub mod gang;
pub mod handover;
pub mod health;
pub mod heartbeat;
pub mod inspect;
pub mod job;
pub mod join;
pub mod message;
pub mod parts;
pub mod peer;
pub mod program;
pub mod recovery_time;
pub mod replay_report;
pub mod shim;
pub mod staging;
pub mod verification;

//! Drives a session with scripted responses and a simulated clock.

mod barrier;
mod calls;
mod checkpoints;
mod ensembles;
mod faults;
mod finishes;
mod flush_schedule;
mod handovers;
mod last_checkpoints;
mod parts;
mod payloads;
mod peer_checkpoints;
mod read_only;
mod replay;
mod rollback;
mod scatter;
mod script;
mod standbys;
mod supervision;
mod worker;

//! Drives a session with scripted responses and a simulated clock.

mod calls;
mod checkpoints;
mod faults;
mod payloads;
mod peer_checkpoints;
mod quota;
mod replay;
mod rollback;
mod scatter;
mod script;
mod standbys;
mod supervision;

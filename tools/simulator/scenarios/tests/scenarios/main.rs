//! Scripted interleavings of clients and shards. Each test reads as a transcript.

mod admission;
mod divergence;
mod flushes;
mod groups;
mod hints;
mod jobs;
mod limits;
mod parking;
mod peer_checkpoints;
mod random_faults;
mod replay;
mod replay_barrier;
mod replay_checkpoints;
mod resumes;
mod retention;
mod rules;
mod schedule;
mod stalls;
mod standbys;
mod support;
mod suspensions;
mod withdrawal;

//! The C library of tuplelog. `include/tuplelog.h` is generated from this crate.
//!
//! It converts arguments and results, and depends only on the `tuplelog` crate, which does the rest.
//!
//! # Safety
//!
//! Every `unsafe` function here has the contract at the top of the header: a pointer is null or valid
//! for the length that goes with it, a string is NUL-terminated, and one thread at a time uses a
//! process. A reference parameter is an `Option`, so that a null pointer is an error.

#![allow(clippy::missing_safety_doc, reason = "all functions share the contract above")]

mod array;
mod calls;
mod checkpoints;
mod collectives;
mod ensembles;
mod field;
mod matches;
mod pointer;
mod process;
mod publish;
mod status;
mod stdio;
mod suspension;
mod thread_state;
mod transfers;

//! Benchmarks that verify every result.
//!
//! A driver starts load generators, which are operating system processes that run the workers of a
//! workload. It injects the workload's fault, and checks that every tuple arrived intact and exactly
//! once. This crate uses the public client as any program would. It depends on `tuplelog-local` for
//! clusters, on `tuplelog-protocol` to describe jobs, on `tuplelog-checker` for the format of a
//! history, and on the ocean example.

mod channel;
pub mod data;
mod driver;
mod generator;
mod history;
mod launch;
pub mod measurement;
mod options;
mod plan;
mod processor_time;
mod report;
mod target;
mod timeline;
mod usage;
mod workloads;

pub use driver::Bench;
pub use generator::{GENERATOR_SUBCOMMAND, GeneratorOptions, run_generator};
pub use report::Report;
pub use workloads::Workload;

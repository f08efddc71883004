//! Tests of the log through its public interface.

mod corruption;
mod crashes;
mod depth;
mod driver;
mod fencing;
mod model;
mod operations;
mod retirement;
mod rollback_marker;
mod space;

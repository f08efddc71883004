//! How a call of the program becomes steps, and how those run on the shards.

pub(crate) mod abort;
pub(crate) mod claims;
mod ensembles;
pub(crate) mod executor;
mod groups;
pub(crate) mod live;
pub(crate) mod long_strings;
pub(crate) mod plan;
pub(crate) mod scatter;
pub(crate) mod staging;
mod starvation;
pub(crate) mod step;
pub(crate) mod upload;
pub(crate) mod watches;

//! Delivers requests to the leaders of shards, and hides every transient fault from the caller.
//!
//! Clients, agents and servers all use it. It does no I/O: a transport or the simulator drives it
//! through [`Endpoint`]. It depends only on `tuplelog-protocol` and `tuplelog-collections`.

mod config;
mod delivery_rates;
mod endpoint;
mod failure_detector;
mod forwarder;
mod gateways;
mod homes;
mod links;
mod pending;
mod relays;
mod router;
mod routes;

pub use config::RouterConfig;
pub use endpoint::{Endpoint, Transmit};
pub use forwarder::{ForwardedReply, Forwarder};
pub use links::ProbeConfig;
pub use pending::Stall;
pub use router::{Completion, Router};

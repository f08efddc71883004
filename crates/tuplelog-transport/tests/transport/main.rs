//! Tests over real TLS connections on the loopback interface.

mod authentication;
mod cluster_client;
mod cluster_files;
mod discovery;
mod frames;
mod idle_connections;
mod support;

//! Hosts on in-memory disks, connected by a simulated network.

mod catch_up;
mod controller;
mod copies;
mod damage;
mod machine;
mod network;
mod panics;
mod racks;
mod random;
mod reboots;
mod scenarios;
mod simulation;
mod slow_links;

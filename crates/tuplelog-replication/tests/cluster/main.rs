//! Hosts on in-memory disks, connected by a simulated network.

mod catch_up;
mod controller;
mod copies;
mod damage;
mod exclusions;
mod hung_disks;
mod machine;
mod model;
mod network;
mod overload;
mod panics;
mod quiet;
mod racks;
mod random;
mod reboots;
mod scenarios;
mod simulation;
mod slow_links;

//! Tests of the `tuplelog` command on real processes, sockets and disks.

mod activity;
mod agent_runtime;
mod arguments;
mod backlog;
mod credentials;
mod deadlines;
mod descriptors;
mod discovery;
mod disks;
mod draining;
mod exits;
mod fencing;
mod hung_disk;
mod job_files;
mod jobs;
mod limits;
mod local_cluster;
mod membership;
mod metrics;
mod old_copies;
mod operations;
mod output;
mod supervision;
mod support;
mod withdrawal;

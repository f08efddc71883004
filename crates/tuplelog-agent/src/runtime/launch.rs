//! Derives the environment and the output file of a worker from its assignment.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;

use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::job::{Assignment, Launch, environment};
use tuplelog_transport::Dialer;

use crate::directory::{DataDirectory, WorkerMetadata};
use crate::output::format_file_name;

/// Without these, Python and gfortran hold output in buffers that SIGKILL discards. Programs behind
/// a wrapper script inherit them, and a job can override them.
const UNBUFFERED_OUTPUT_VARIABLES: [(&str, &str); 2] =
    [("PYTHONUNBUFFERED", "1"), ("GFORTRAN_UNBUFFERED_PRECONNECTED", "y")];

/// What all workers of one agent have in common.
#[derive(Debug)]
pub struct Launcher {
    pub agent: AgentId,
    pub directory: Arc<DataDirectory>,
    pub client_file: PathBuf,
    pub cluster_id: String,
    pub dialer: Dialer,
    pub source_ip: Option<IpAddr>,
    pub has_peer_checkpoints: bool,
}

impl Launcher {
    /// Returns what is recorded about the worker of `assignment`, and what its shim starts.
    pub fn describe_worker(
        &self,
        assignment: Assignment,
        mut context: SubmitterContext,
    ) -> WorkerMetadata {
        if assignment.is_spawned {
            context.input.clear();
        }
        let mut environment = self.build_environment(&assignment, &context);
        let standby_path =
            assignment.is_standby.then(|| self.directory.get_standby_path(assignment.process));
        let standby_path = standby_path.map(|path| self.directory.export_path(&path));
        // A job that a promoted standby submitted may have copied the variable.
        environment.retain(|(name, _)| name != environment::STANDBY_FILE);
        if let Some(path) = &standby_path {
            environment.push((environment::STANDBY_FILE.into(), path.to_string_lossy().into()));
        }
        let Assignment { placement_token, uses_standbys, stream_count, .. } = assignment;
        let Assignment { process, epoch, space, name, launch, output_directory, .. } = assignment;
        let output_directory = match output_directory {
            Some(directory) => PathBuf::from(directory),
            None => self.directory.get_output_directory(&space),
        };
        let output_path = output_directory.join(format_file_name(&name, epoch));
        let launch = Launch { environment, ..launch };
        WorkerMetadata {
            process,
            epoch,
            placement_token,
            space,
            name,
            output_path,
            launch,
            standby_path,
            agent: Some(self.agent),
            uses_standbys,
            stream_count,
            context,
        }
    }

    /// A later variable overrides an earlier one.
    fn build_environment(
        &self,
        assignment: &Assignment,
        context: &SubmitterContext,
    ) -> Vec<(String, String)> {
        let defaults = UNBUFFERED_OUTPUT_VARIABLES.map(|(name, value)| (name.into(), value.into()));
        let isolation_path = self.directory.isolation.path().join(assignment.get_id().to_string());
        let socket_path = self.directory.export_path(&self.directory.get_socket_path());
        let shim_socket_path =
            self.directory.export_path(&self.directory.get_shim_socket_path(assignment.process));
        let identity = [
            (environment::CLUSTER, self.client_file.to_string_lossy().into_owned()),
            (environment::AGENT_CLUSTER_ID, self.cluster_id.clone()),
            (environment::SPACE, assignment.space.clone()),
            (environment::PROCESS, assignment.name.clone()),
            (environment::WORKER_SPACE, assignment.space.clone()),
            (environment::WORKER_NAME, assignment.name.clone()),
            (environment::RANK, assignment.rank.to_string()),
            (environment::SIZE, assignment.size.to_string()),
            (environment::STREAM_COUNT, assignment.stream_count.to_string()),
            (environment::PROGRAM_FILES, assignment.program_files.join("\n")),
            (environment::ISOLATION_FILE, isolation_path.to_string_lossy().into_owned()),
            (environment::SHIM_SOCKET, shim_socket_path.to_string_lossy().into_owned()),
            (environment::AGENT_SOCKET, socket_path.to_string_lossy().into_owned()),
            (environment::PEER_CHECKPOINTS, self.has_peer_checkpoints.to_string()),
            (environment::ASSIGNMENT, assignment.get_id().to_string()),
        ];
        let source_ip = self.source_ip.map(|ip| (environment::SOURCE_IP, ip.to_string()));
        let addresses =
            self.dialer.export_addresses().map(|text| (environment::SERVER_ADDRESSES, text));
        let identity = identity.into_iter().chain(source_ip).chain(addresses);
        (defaults.into_iter())
            .filter(|(name, _)| context.environment.iter().all(|(other, _)| other != name))
            .chain(assignment.launch.environment.iter().cloned())
            .chain(identity.map(|(name, value)| (name.into(), value)))
            .collect()
    }
}

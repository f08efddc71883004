//! Derives the environment and the output file of a worker from its assignment, and the environment of
//! a spare from its group.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::gang::GangAssignment;
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::job::environment::UNKNOWN_UNTIL_OPEN;
use tuplelog_protocol::job::{Assignment, Launch, SpareGroup, StandbyMode, environment};
use tuplelog_transport::Dialer;

use crate::devices::{Devices, GPU_VARIABLE};
use crate::directory::{DataDirectory, WorkerMetadata};
use crate::gang::{GangFiles, GangMetadata};
use crate::output::format_file_name;

/// Without these, Python and gfortran hold output in buffers that SIGKILL discards. Programs behind
/// a wrapper script inherit them, and a job can override them.
const UNBUFFERED_OUTPUT_VARIABLES: [(&str, &str); 2] =
    [("PYTHONUNBUFFERED", "1"), ("GFORTRAN_UNBUFFERED_PRECONNECTED", "y")];

type Variable = (&'static str, String);

/// What all workers of one agent have in common.
#[derive(Debug)]
pub struct Launcher {
    pub agent: AgentId,
    pub directory: Arc<DataDirectory>,
    pub devices: Devices,
    pub agent_file: PathBuf,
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
        mut assignment: Assignment,
        mut context: SubmitterContext,
    ) -> Result<WorkerMetadata, String> {
        if assignment.is_spawned {
            context.input.clear();
        }
        // A program that reads its identity from the environment then fails in its first run, and not in a recovery.
        let mut identity = match assignment.has_spares {
            true => self.list_spare_variables(),
            false => self.list_identity_variables(&assignment),
        };
        let (cores, gpus) = self.devices.resolve(&assignment.devices)?;
        identity.extend((!gpus.is_empty()).then(|| (GPU_VARIABLE, gpus.join(","))));
        let gang = assignment.gang.take().map(|gang| {
            let files = GangFiles::new(self.directory.fifos.path(), assignment.get_id());
            identity.extend(files.iter_variables().chain([
                (environment::MACHINE_COUNT, gang.machine_count.to_string()),
                (environment::MACHINE_INDEX, gang.machine_index.to_string()),
                (environment::SLOTS_PER_MACHINE, gang.slots_per_machine.to_string()),
            ]));
            let defaults = GangFiles::iter_default_variables();
            context
                .environment
                .splice(..0, defaults.map(|(name, value)| (name.into(), value.into())));
            let GangAssignment { machine_index, slots_per_machine, .. } = *gang;
            let agent_file = self.agent_file.clone();
            GangMetadata { machine_index, slots_per_machine, endpoint: None, agent_file }
        });
        let Assignment { process, epoch, space, name, launch, output_directory, .. } = assignment;
        let output_directory = match output_directory {
            Some(directory) => PathBuf::from(directory),
            None => self.directory.get_output_directory(&space),
        };
        let Assignment { stream_count, program_files, .. } = assignment;
        Ok(WorkerMetadata {
            cores,
            gang,
            process,
            epoch,
            placement_token: assignment.placement_token,
            output_path: output_directory.join(format_file_name(&name, epoch)),
            name,
            group_position: (assignment.rank, assignment.size),
            standby_mode: assignment.standby_mode,
            ..self.describe_program(space, launch, stream_count, &program_files, context, identity)
        })
    }

    /// Returns what the shim of a new spare starts.
    pub fn describe_spare(&self, spares: SpareGroup, context: SubmitterContext) -> WorkerMetadata {
        let SpareGroup { space, group, .. } = spares;
        let variables = self.list_spare_variables();
        self.describe_program(
            space,
            group.launch,
            group.stream_count,
            &group.program_files,
            context,
            variables,
        )
    }

    fn list_spare_variables(&self) -> Vec<Variable> {
        let socket_path = self.export_path(&self.directory.generate_spare_socket_path());
        vec![
            (environment::SHIM_SOCKET, socket_path),
            (environment::EARLY_START, "spare".into()),
            // Without a value, a program with a default would run every worker as one rank.
            (environment::RANK, UNKNOWN_UNTIL_OPEN.into()),
            (environment::SIZE, UNKNOWN_UNTIL_OPEN.into()),
        ]
    }

    fn list_identity_variables(&self, assignment: &Assignment) -> Vec<Variable> {
        let socket_path =
            self.export_path(&self.directory.get_shim_socket_path(assignment.process));
        let mut variables = vec![
            (environment::SHIM_SOCKET, socket_path),
            (environment::PROCESS, assignment.name.clone()),
            (environment::WORKER_NAME, assignment.name.clone()),
            (environment::RANK, assignment.rank.to_string()),
            (environment::SIZE, assignment.size.to_string()),
            (environment::ASSIGNMENT, assignment.get_id().to_string()),
        ];
        if assignment.standby_mode > Some(StandbyMode::Cold) {
            variables.push((environment::EARLY_START, "standby".into()));
        }
        variables
    }

    /// Returns the part of the metadata that needs no assignment. A later variable overrides an earlier one.
    fn describe_program(
        &self,
        space: String,
        launch: Launch,
        stream_count: u32,
        program_files: &[String],
        context: SubmitterContext,
        identity: Vec<Variable>,
    ) -> WorkerMetadata {
        let defaults = UNBUFFERED_OUTPUT_VARIABLES.map(|(name, value)| (name.into(), value.into()));
        let isolation_path = self.directory.isolation.path();
        let variables = [
            (environment::CLUSTER, self.client_file.to_string_lossy().into_owned()),
            (environment::AGENT_CLUSTER_ID, self.cluster_id.clone()),
            (environment::SPACE, space.clone()),
            (environment::WORKER_SPACE, space.clone()),
            (environment::STREAM_COUNT, stream_count.to_string()),
            (environment::PROGRAM_FILES, program_files.join("\n")),
            (environment::ISOLATION_DIRECTORY, isolation_path.to_string_lossy().into_owned()),
            (environment::AGENT_SOCKET, self.export_path(&self.directory.get_socket_path())),
            (environment::PEER_CHECKPOINTS, self.has_peer_checkpoints.to_string()),
        ];
        let source_ip = self.source_ip.map(|ip| (environment::SOURCE_IP, ip.to_string()));
        let addresses = self.dialer.export_addresses().into_iter().flat_map(|text| {
            let path = self.directory.get_address_path().to_string_lossy().into_owned();
            [(environment::SERVER_ADDRESSES, text), (environment::SERVER_ADDRESS_FILE, path)]
        });
        let variables = variables.into_iter().chain(identity).chain(source_ip).chain(addresses);
        let environment = (defaults.into_iter())
            .filter(|(name, _)| context.environment.iter().all(|(other, _)| other != name))
            // A job that a worker has submitted may have copied that variable.
            .chain(
                launch.environment.into_iter().filter(|(name, _)| name != environment::EARLY_START),
            )
            .chain(variables.map(|(name, value)| (name.into(), value)))
            .collect();
        WorkerMetadata {
            space,
            launch: Launch { environment, ..launch },
            agent: Some(self.agent),
            agent_file: self.agent_file.clone(),
            stream_count,
            context,
            ..WorkerMetadata::default()
        }
    }

    fn export_path(&self, own_path: &Path) -> String {
        self.directory.export_path(own_path).to_string_lossy().into_owned()
    }
}

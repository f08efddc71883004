//! Turns an assignment into a running worker.

use std::fs::{self, File};
use std::io::Write;
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use tuplelog_protocol::job::{Assignment, environment};

use crate::directory::{DataDirectory, WorkerMetadata};
use crate::output::format_file_name;
use crate::process::ProcessHandle;

/// Without these, Python and gfortran hold output in buffers that SIGKILL discards. Programs behind
/// a wrapper script inherit them, and a job can override them.
const UNBUFFERED_OUTPUT_VARIABLES: [(&str, &str); 2] =
    [("PYTHONUNBUFFERED", "1"), ("GFORTRAN_UNBUFFERED_PRECONNECTED", "y")];

/// What all workers of one agent have in common.
#[derive(Debug)]
pub struct Launcher {
    pub directory: DataDirectory,
    pub client_file: PathBuf,
    pub source_ip: Option<IpAddr>,
}

impl Launcher {
    /// Returns what is recorded about the worker of `assignment`.
    pub fn describe_worker(&self, assignment: &Assignment) -> WorkerMetadata {
        let output_directory = match &assignment.output_directory {
            Some(directory) => PathBuf::from(directory),
            None => self.directory.get_output_directory(&assignment.space),
        };
        WorkerMetadata {
            process: assignment.process,
            epoch: assignment.epoch,
            space: assignment.space.clone(),
            name: assignment.name.clone(),
            output_path: output_directory
                .join(format_file_name(&assignment.name, assignment.epoch)),
        }
    }

    /// Starts and records the worker of `assignment`, or returns why it could not. This blocks.
    pub fn launch_worker(&self, assignment: &Assignment) -> Result<ProcessHandle, String> {
        let metadata = self.describe_worker(assignment);
        let path = &metadata.output_path;
        let open_output = || {
            path.parent().map(fs::create_dir_all).transpose()?;
            let output = File::options().create(true).append(true).open(path)?;
            std::io::Result::Ok((output.try_clone()?, output.try_clone()?, output))
        };
        let (stdout, stderr, mut output) = open_output()
            .map_err(|error| format!("cannot open the output file {path:?}: {error}"))?;
        let mut command = self.build_command(assignment)?;
        command.stdin(Stdio::null()).stdout(stdout).stderr(stderr);
        let program = command.get_program().to_owned();
        let record_path = self.directory.get_record_path(assignment.process);
        ProcessHandle::spawn(command, &record_path, &metadata).map_err(|error| {
            let directory = assignment.launch.working_directory.as_deref().unwrap_or(".");
            let message = format!("cannot start {program:?} in {directory:?}: {error}");
            let _ = writeln!(output, "{message}");
            message
        })
    }

    fn build_command(&self, assignment: &Assignment) -> Result<Command, String> {
        let launch = &assignment.launch;
        let (program, arguments) = launch.command.split_first().ok_or("the command is empty")?;
        let mut command = Command::new(program);
        command
            .args(arguments)
            .envs(UNBUFFERED_OUTPUT_VARIABLES)
            .envs(launch.environment.iter().cloned())
            .env(environment::CLUSTER, &self.client_file)
            .env(environment::SPACE, &assignment.space)
            .env(environment::PROCESS, &assignment.name)
            .env(environment::RANK, assignment.rank.to_string())
            .env(environment::SIZE, assignment.size.to_string())
            .env(environment::ASSIGNMENT, assignment.get_id().to_string())
            .env_remove(environment::READ_ONLY_REPLAY);
        if let Some(source_ip) = self.source_ip {
            command.env(environment::SOURCE_IP, source_ip.to_string());
        }
        if let Some(directory) = &launch.working_directory {
            command.current_dir(directory);
        }
        Ok(command)
    }
}

//! The subcommands. Each module has `Arguments` and `execute`.

mod agent;
mod backup;
mod bench;
mod check;
mod completions;
mod credentials;
mod demo;
mod exec;
mod init;
mod job;
mod local;
mod metrics;
mod node;
mod process;
mod restore;
mod run;
mod server;
mod space;
mod status;
mod top;
mod tuple;
mod upgrade;

use std::process::ExitCode;

use tracing::Level;

pub use self::agent::execute_if_launch_command;
use crate::GlobalOptions;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run an ocean ensemble on a temporary cluster, kill a rack, and verify the result
    Demo,
    /// Run a job to completion, on a temporary local cluster if none is given
    Run(run::Arguments),
    /// As the script of `sbatch`: run a cluster and a job, and requeue until the job ends
    Slurm(tuplelog_slurm::Options),
    /// As the command of a worker, run an unmodified program or script whose state is a directory
    Exec(exec::Arguments),
    /// Inside `exec`, save the state directory
    Checkpoint(exec::CheckpointArguments),
    /// Inside `exec`, move an output file to its final path, durably and once
    Publish(exec::PublishArguments),
    /// Inside `exec`, print the ranks of the members of an elastic group
    Members(exec::MembersArguments),
    /// Inside `exec`, log a text, and print that of the first execution of this call
    Record(exec::RecordArguments),
    /// Inside `exec`, report the model time for `status`
    Progress(exec::ProgressArguments),
    /// Inside `exec`, exit with 0 if the job is being suspended, and otherwise with 3
    SuspendRequested,
    /// Start or stop a cluster on this machine
    #[command(subcommand)]
    Local(local::Arguments),
    /// Create the credentials and the cluster files of a cluster on many machines
    Init(init::Arguments),
    /// Copy a stopped cluster, with checksums
    Backup(backup::Arguments),
    /// Create a new cluster from a backup
    Restore(restore::Arguments),
    /// Renew the credentials of a cluster
    #[command(subcommand)]
    Credentials(credentials::Arguments),
    /// Run a server, which holds replicas of the shards
    Server(server::Arguments),
    /// Run an agent, which starts and restarts the workers of one machine
    Agent(agent::Arguments),
    /// Show health, redundancy, rates, recoveries, and who is blocked or pins the log
    Status(status::Arguments),
    /// Show the status continuously
    Top(top::Arguments),
    /// Print the state of jobs, agents and recoveries in the text format of Prometheus
    Metrics(metrics::Arguments),
    /// List, follow, suspend, change, branch, resume and cancel jobs
    #[command(subcommand)]
    Job(job::Arguments),
    /// Create, inspect and delete spaces
    #[command(subcommand)]
    Space(space::Arguments),
    /// Inspect and replay logical processes
    #[command(subcommand)]
    Process(process::Arguments),
    /// Put, take, read and list tuples
    #[command(subcommand)]
    Tuple(tuple::Arguments),
    /// List, drain and activate servers and agents; remove servers
    #[command(subcommand)]
    Node(node::Arguments),
    /// Upgrade a running cluster, one node at a time
    #[command(subcommand)]
    Upgrade(upgrade::Arguments),
    /// Run a benchmark that verifies every result
    #[command(subcommand)]
    Bench(bench::Arguments),
    /// Check a recorded history of calls against the promises
    Check(check::Arguments),
    /// Print a completion script for a shell
    Completions(completions::Arguments),
    #[command(name = tuplelog_agent::SHIM_SUBCOMMAND, hide = true)]
    Shim,
    #[command(subcommand, name = tuplelog_slurm::STEP_SUBCOMMAND, hide = true)]
    SlurmStep(tuplelog_slurm::Step),
    #[command(name = tuplelog_agent::gang::LAUNCH_SERVER_SUBCOMMAND, hide = true)]
    LaunchServer { machine_index: usize },
    #[command(name = crate::exec::PART_SUBCOMMAND, hide = true)]
    ExecPart,
    #[command(name = demo::WORKER_SUBCOMMAND, hide = true)]
    DemoWorker,
    #[command(name = tuplelog_bench::GENERATOR_SUBCOMMAND, hide = true)]
    BenchGenerator(tuplelog_bench::GeneratorOptions),
}

impl Command {
    pub fn execute(self, global: &GlobalOptions) -> anyhow::Result<ExitCode> {
        match self {
            Self::Run(arguments) => run::execute(global, arguments),
            Self::Slurm(options) => Ok(tuplelog_slurm::run_allocation(options)),
            Self::SlurmStep(step) => tuplelog_slurm::run_step(step),
            Self::Exec(arguments) => exec::execute(global, arguments),
            Self::ExecPart => exec::execute_part(global),
            Self::Checkpoint(arguments) => exec::execute_checkpoint(global, arguments),
            Self::Publish(arguments) => exec::execute_publish(global, arguments),
            Self::Members(arguments) => exec::execute_members(global, arguments),
            Self::Record(arguments) => exec::execute_record(global, arguments),
            Self::Progress(arguments) => exec::execute_progress(global, arguments),
            Self::SuspendRequested => exec::execute_suspend_requested(global),
            Self::Local(arguments) => local::execute(global, arguments),
            Self::Init(arguments) => init::execute(global, arguments),
            Self::Backup(arguments) => backup::execute(global, arguments),
            Self::Restore(arguments) => restore::execute(global, arguments),
            Self::Credentials(arguments) => credentials::execute(global, arguments),
            Self::Server(arguments) => server::execute(global, arguments),
            Self::Agent(arguments) => agent::execute(global, arguments),
            Self::Status(arguments) => status::execute(global, arguments),
            Self::Top(arguments) => top::execute(global, arguments),
            Self::Metrics(arguments) => metrics::execute(global, arguments),
            Self::Job(arguments) => job::execute(global, arguments),
            Self::Space(arguments) => space::execute(global, arguments),
            Self::Process(arguments) => process::execute(global, arguments),
            Self::Tuple(arguments) => tuple::execute(global, arguments),
            Self::Node(arguments) => node::execute(global, arguments),
            Self::Upgrade(arguments) => upgrade::execute(global, arguments),
            Self::Demo => demo::execute(global),
            Self::Shim => agent::execute_shim(),
            Self::LaunchServer { machine_index } => {
                agent::execute_launch_server(global, machine_index)
            }
            Self::DemoWorker => demo::execute_worker(),
            Self::Bench(arguments) => bench::execute(global, arguments),
            Self::BenchGenerator(options) => bench::execute_generator(&options),
            Self::Check(arguments) => check::execute(global, &arguments),
            Self::Completions(arguments) => completions::execute(arguments),
        }
    }

    pub fn get_default_log_level(&self) -> Level {
        if matches!(self, Self::Server(_) | Self::Agent(_)) { Level::INFO } else { Level::WARN }
    }
}

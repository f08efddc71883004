//! The files of one machine of one assignment, and the variables that make MPI launchers use them.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use tuplelog_protocol::gang::GangEndpoint;
use tuplelog_protocol::job::{AssignmentId, environment};

use super::LAUNCH_COMMAND_NAME;

const ENDPOINTS: &str = "endpoints";
/// One host in each line.
const PLAIN_HOSTS: &str = "hosts";
const HYDRA_HOSTS: &str = "hydra-hosts";
const OPEN_MPI_HOSTS: &str = "open-mpi-hosts";
/// The names of the variables with which the worker starts on this machine, one in each line.
const VARIABLE_NAMES: &str = "variable-names";
const FILE_NAMES: [&str; 6] =
    [ENDPOINTS, VARIABLE_NAMES, PLAIN_HOSTS, HYDRA_HOSTS, OPEN_MPI_HOSTS, LAUNCH_COMMAND_NAME];

/// The variables that name a file. `OMPI_MCA_` is for Open MPI 4, and `PRTE_MCA_` for 5.
const PATH_VARIABLES: [(&str, &str); 8] = [
    (environment::LAUNCH, LAUNCH_COMMAND_NAME),
    (environment::HOST_FILE, PLAIN_HOSTS),
    ("HYDRA_LAUNCHER_EXEC", LAUNCH_COMMAND_NAME),
    ("HYDRA_HOST_FILE", HYDRA_HOSTS),
    ("OMPI_MCA_plm_rsh_agent", LAUNCH_COMMAND_NAME),
    ("OMPI_MCA_orte_default_hostfile", OPEN_MPI_HOSTS),
    ("PRTE_MCA_plm_ssh_agent", LAUNCH_COMMAND_NAME),
    ("PRTE_MCA_prte_default_hostfile", OPEN_MPI_HOSTS),
];

/// These keep the launchers from using the hosts and the commands of a batch system, whose ranks would not be
/// below a shim. Every daemon starts from the machine of the launcher, because the path of the launch command
/// differs between machines. Hydra would overwrite the variables of each machine with those of that one. Open MPI would
/// write its commands for the login shell of the account, unless it asks the launch command.
const FIXED_VARIABLES: [(&str, &str); 14] = [
    ("HYDRA_LAUNCHER", "rsh"),
    ("HYDRA_LAUNCHER_EXTRA_ARGS", ""),
    ("HYDRA_RMK", "user"),
    ("HYDRA_ENV", "none"),
    ("OMPI_MCA_plm", "rsh"),
    ("OMPI_MCA_plm_rsh_assume_same_shell", "0"),
    ("OMPI_MCA_plm_rsh_no_tree_spawn", "1"),
    ("OMPI_MCA_ras", "^slurm,tm,pbs,lsf,gridengine"),
    ("OMPI_MCA_ess", "^slurm,tm,lsf"),
    ("PRTE_MCA_plm", "ssh"),
    ("PRTE_MCA_plm_ssh_assume_same_shell", "0"),
    ("PRTE_MCA_plm_ssh_no_tree_spawn", "1"),
    ("PRTE_MCA_ras", "^slurm,tm,pbs,lsf,gridengine"),
    ("PRTE_MCA_ess", "^slurm,tm,lsf,pals"),
];

/// A job may override these. Open MPI would bind the ranks of all gangs of a machine to the same cores.
const DEFAULT_VARIABLES: [(&str, &str); 2] = [
    ("OMPI_MCA_hwloc_base_binding_policy", "none"),
    ("PRTE_MCA_hwloc_default_binding_policy", "none"),
];

/// Returns whether an agent sets the variable `name` for the MPI launchers of one gang.
pub fn is_launcher_variable(name: &str) -> bool {
    name == super::CALLER_PID_VARIABLE
        || PATH_VARIABLES.iter().chain(&FIXED_VARIABLES).any(|(other, _)| *other == name)
}

/// Their paths differ only in the extension.
#[derive(Clone, Debug)]
pub(crate) struct GangFiles(PathBuf);

impl GangFiles {
    pub fn new(directory: &Path, AssignmentId { process, epoch }: AssignmentId) -> Self {
        Self(directory.join(format!("gang-{process}-{epoch}")))
    }

    /// Returns the files of which `path` is one.
    pub fn from_path(path: impl AsRef<Path>) -> Self {
        Self(path.as_ref().with_extension(""))
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.with_extension(name)
    }

    pub fn iter_default_variables() -> impl Iterator<Item = (&'static str, &'static str)> {
        DEFAULT_VARIABLES.into_iter()
    }

    /// Iterates over the variables that override those of the job.
    pub fn iter_variables(&self) -> impl Iterator<Item = (&'static str, String)> {
        let format_path = |(name, file)| (name, self.get_path(file).to_string_lossy().into_owned());
        let fixed = FIXED_VARIABLES.into_iter().map(|(name, value)| (name, value.to_owned()));
        PATH_VARIABLES.into_iter().map(format_path).chain(fixed)
    }

    /// Machines that share a host, as the agents of a local cluster
    /// may, get further loopback addresses as their names, because a launcher would take them for one.
    pub fn write_endpoints(&self, mut endpoints: Vec<GangEndpoint>) -> io::Result<()> {
        let mut hosts = BTreeSet::new();
        for (index, endpoint) in (0..).zip(&mut endpoints) {
            if !hosts.insert(endpoint.host.clone()) {
                let first_alias = Ipv4Addr::new(127, 255, 0, 0).to_bits();
                endpoint.host = Ipv4Addr::from_bits(first_alias + index).to_string();
            }
        }
        let temporary_path = self.get_path("new");
        let mut options = fs::File::options();
        let mut file =
            options.write(true).create(true).truncate(true).mode(0o600).open(&temporary_path)?;
        file.write_all(&serde_json::to_vec(&endpoints)?)?;
        fs::rename(temporary_path, self.get_path(ENDPOINTS))
    }

    pub fn read_endpoints(&self) -> io::Result<Vec<GangEndpoint>> {
        Ok(serde_json::from_slice(&fs::read(self.get_path(ENDPOINTS))?)?)
    }

    /// Writes the host files and the launch command, which is the executable of this shim, even after an upgrade.
    pub fn write_launcher_files(
        &self,
        endpoints: &[GangEndpoint],
        slots_per_machine: u32,
    ) -> io::Result<()> {
        for (name, suffix) in [
            (PLAIN_HOSTS, String::new()),
            (HYDRA_HOSTS, format!(":{slots_per_machine}")),
            (OPEN_MPI_HOSTS, format!(" slots={slots_per_machine}")),
        ] {
            let lines = endpoints.iter().map(|endpoint| format!("{}{suffix}\n", endpoint.host));
            fs::write(self.get_path(name), String::from_iter(lines))?;
        }
        let command_path = self.get_path(LAUNCH_COMMAND_NAME);
        let _ = fs::remove_file(&command_path);
        symlink(format!("/proc/{}/exe", std::process::id()), command_path)
    }

    /// Records the names of the variables that `command` gets, as far as a shell can unset them.
    pub fn write_variable_names(&self, command: &Command) -> io::Result<()> {
        let mut names = BTreeSet::from_iter(std::env::vars_os().map(|(name, _)| name));
        for (name, value) in command.get_envs() {
            let _ = if value.is_some() { names.insert(name.into()) } else { names.remove(name) };
        }
        let is_identifier = |name: &&str| {
            name.starts_with(|first: char| !first.is_ascii_digit())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
        };
        let names =
            Vec::from_iter(names.iter().filter_map(|name| name.to_str()).filter(is_identifier));
        fs::write(self.get_path(VARIABLE_NAMES), names.join("\n"))
    }

    pub fn read_variable_names(&self) -> io::Result<Vec<String>> {
        Ok(fs::read_to_string(self.get_path(VARIABLE_NAMES))?.lines().map(String::from).collect())
    }

    pub fn remove_files(&self) {
        FILE_NAMES.into_iter().for_each(|name| _ = fs::remove_file(self.get_path(name)));
    }
}

//! The child processes of the supervisor and of the steps.

use std::ffi::{OsStr, OsString};
use std::os::unix::process::ExitStatusExt;
use std::process::{ExitStatus, Stdio};

use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::process::{Child, Command};

/// Returns the name by which this program was started. Other nodes find it by the same one.
pub fn get_program_name() -> OsString {
    std::env::args_os().next().expect("a command line begins with its program")
}

pub fn create_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    // `sbatch --export` or the site sets these, and the `srun` of a worker would then drop its variables.
    command.env_remove("SLURM_EXPORT_ENV").env_remove("SRUN_EXPORT_ENV").stdin(Stdio::null());
    command
}

/// Returns a command whose process gets SIGKILL when it is dropped, or when this process dies.
pub fn create_owned_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = create_command(program);
    // SAFETY: the closure makes one system call, and allocates nothing.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command.kill_on_drop(true);
    command
}

pub fn is_running(child: &mut Child) -> bool {
    matches!(child.try_wait(), Ok(None))
}

/// Returns the exit code that a shell would report.
pub fn get_exit_code(status: ExitStatus) -> u8 {
    status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8
}

//! A worker with several streams: one OS process for each, in a ring of pipes, as `mpiexec` starts ranks.

use std::io::{self, Read, Write};
use std::process::{Child, Command};

use anyhow::{Result, ensure};
use tuplelog_protocol::job::environment;

/// The error of a stream whose neighbor has ended, which ends their incarnation.
#[derive(Debug, thiserror::Error)]
#[error("another stream of the worker has ended: {0}")]
pub struct BrokenRing(#[from] io::Error);

/// Runs this program once for each stream. It fails only if stream 0 does, so tuplelog must notice the
/// failure of another.
pub fn launch_streams(stream_count: u32) -> Result<()> {
    let pipes = (0..stream_count).map(|_| io::pipe()).collect::<io::Result<Vec<_>>>()?;
    let (readers, mut writers): (Vec<_>, Vec<_>) = pipes.into_iter().unzip();
    writers.rotate_left(1);
    let mut children = Vec::new();
    for (index, (reader, writer)) in readers.into_iter().zip(writers).enumerate() {
        children.push(build_stream_command(index)?.stdin(reader).stdout(writer).spawn()?);
    }
    let statuses = children.iter_mut().map(Child::wait).collect::<io::Result<Vec<_>>>()?;
    ensure!(statuses[0].success(), "stream 0 ended with {}", statuses[0]);
    Ok(())
}

/// The streams of a gang go to its machines in turn.
fn build_stream_command(stream_index: usize) -> Result<Command> {
    let arguments = std::env::args().skip(1).chain([format!("--stream={stream_index}")]);
    let program = std::env::current_exe()?;
    let Some(launcher) = std::env::var_os(environment::LAUNCH) else {
        let mut command = Command::new(program);
        command.args(arguments);
        return Ok(command);
    };
    let hosts = std::fs::read_to_string(std::env::var(environment::HOST_FILE)?)?;
    let words = [program.display().to_string()].into_iter().chain(arguments);
    let mut command = Command::new(launcher);
    command.args(hosts.lines().cycle().nth(stream_index)).arg("exec");
    command.args(words.map(|word| format!("'{}'", word.replace('\'', r"'\''"))));
    Ok(command)
}

/// Sends `value` to the next stream, and returns that of the previous one.
pub fn exchange_value(value: u64) -> Result<u64, BrokenRing> {
    send_value(value)?;
    receive_value()
}

/// Returns the `value` of stream 0, which does not wait for the others.
pub fn broadcast_value(
    stream_index: u32,
    stream_count: u32,
    value: u64,
) -> Result<u64, BrokenRing> {
    let value = if stream_index == 0 { value } else { receive_value()? };
    if stream_index + 1 < stream_count {
        send_value(value)?;
    }
    Ok(value)
}

fn send_value(value: u64) -> Result<(), BrokenRing> {
    io::stdout().write_all(&value.to_le_bytes())?;
    Ok(io::stdout().flush()?)
}

fn receive_value() -> Result<u64, BrokenRing> {
    let mut bytes = [0; 8];
    io::stdin().read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}

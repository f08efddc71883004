//! Reads the standard input that a job stores, so that every incarnation of a worker gets the same.
//!
//! The standard input of `run` is only inspected. A script that shares it, as in
//! `while read name; do tuplelog run ...; done < names`, finds it unchanged.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;

use anyhow::{Context, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, tee};
use tuplelog_protocol::context::MAX_INPUT_BYTES;
use tuplelog_protocol::timing::COMMANDS;

use crate::report::print_notice;

/// Returns the contents of `path`, which `--input` names, and waits for their end.
pub fn read_input_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut input = Vec::new();
    // A socket cannot be opened by its path.
    let file = if path == Path::new("/dev/stdin") { clone_input() } else { File::open(path) };
    (file.and_then(|file| file.take(MAX_INPUT_BYTES as u64 + 1).read_to_end(&mut input)))
        .with_context(|| format!("cannot read the input {path:?}"))?;
    check_length(input.len() as u64)?;
    Ok(input)
}

/// Returns the rest of the standard input, without consuming it. A terminal or another device is empty.
pub fn peek_standard_input() -> anyhow::Result<Vec<u8>> {
    let mut file = clone_input()?;
    let metadata = file.metadata()?;
    if metadata.is_file() {
        let offset = file.stream_position()?;
        let length = check_length(metadata.len().saturating_sub(offset))?;
        let mut input = vec![0; length];
        file.read_exact_at(&mut input, offset).context("cannot read the standard input")?;
        Ok(input)
    } else if metadata.file_type().is_fifo() || metadata.file_type().is_socket() {
        peek_stream(&file, metadata.file_type().is_fifo())
    } else {
        Ok(Vec::new())
    }
}

fn peek_stream(file: &File, is_pipe: bool) -> anyhow::Result<Vec<u8>> {
    let timeout = Timespec::try_from(COMMANDS.end_of_input_timeout)?;
    // A pipe reports `POLLHUP`, which needs no flag.
    let wait_for_end = || poll(&mut [PollFd::new(file, PollFlags::RDHUP)], Some(&timeout));
    let has_ended = retry_on_intr(wait_for_end)? > 0;
    let mut input = vec![0; check_length(ioctl_fionread(file)?)?];
    if input.is_empty() {
        if !has_ended {
            print_notice!(
                "tuplelog: the workers get an empty standard input, because nothing has arrived on \
                 that of `run`; to wait for it, pass --input /dev/stdin"
            );
        }
        return Ok(input);
    }
    let peeked_length = if is_pipe {
        let (mut reader, writer) = io::pipe()?;
        let length = tee(file, &writer, input.len(), SpliceFlags::NONBLOCK)?;
        reader.read_exact(&mut input[..length])?;
        length
    } else {
        recv(file, &mut input[..], RecvFlags::PEEK | RecvFlags::DONTWAIT)?.0
    };
    ensure!(
        has_ended && peeked_length == input.len(),
        "the standard input has data, but has not ended within {:?}, and a job \
         stores its whole input; pass --input /dev/stdin to wait for its end, or --input /dev/null \
         if it is not meant for the workers",
        COMMANDS.end_of_input_timeout
    );
    Ok(input)
}

fn clone_input() -> io::Result<File> {
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}

fn check_length(length: u64) -> anyhow::Result<usize> {
    ensure!(
        length <= MAX_INPUT_BYTES as u64,
        "the standard input exceeds the {MAX_INPUT_BYTES} bytes that a job stores; let the worker \
         open the file, as in `-- sh -c 'exec ./model < FILE'`, or pass --input /dev/null if it is \
         not meant for the workers"
    );
    Ok(length as usize)
}

//! Notices share standard error with other processes, as in the output of a Slurm job.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::process::Command;

#[test]
fn notice_is_one_write() {
    let (sender, receiver) = UnixDatagram::pair().unwrap();
    sender.set_nonblocking(true).unwrap();
    Command::new(env!("CARGO_BIN_EXE_tuplelog"))
        .args(["--cluster", "missing.toml", "job", "list"])
        .stderr(OwnedFd::from(sender))
        .status()
        .unwrap();

    let mut buffer = [0; 4096];
    let length = receiver.recv(&mut buffer).unwrap();
    let notice = String::from_utf8_lossy(&buffer[..length]);
    assert!(notice.contains("missing.toml") && notice.ends_with('\n'), "{notice:?}");
}

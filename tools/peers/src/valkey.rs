//! Sharded Valkey: a primary and two replicas per shard, each syncing its append-only file.
//!
//! A put is `LPUSH` and a take is `RPOP`, each pipelined with a `WAITAOF` for the primary and one
//! replica. The client speaks the protocol directly, so that no library's overhead counts against
//! Valkey.

use std::convert::Infallible;
use std::io::Write;
use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Bytes, BytesMut};
use bytesize::ByteSize;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tuplelog_bench::Report;

use crate::Options;
use crate::load::{Client, run_load};
use crate::servers::{Servers, allocate_addresses};

const REPLICA_COUNT: usize = 3;
/// Nothing that would compete with the load runs: no snapshot, and no rewrite of the file.
const SETTINGS: [(&str, &str); 8] = [
    ("appendonly", "yes"),
    ("appendfsync", "always"),
    ("auto-aof-rewrite-percentage", "0"),
    ("save", ""),
    ("repl-diskless-sync-delay", "0"),
    ("client-output-buffer-limit", "replica 0 0 0"),
    ("maxclients", "17000"),
    ("tcp-backlog", "4096"),
];

/// Starts the shards, runs the load, and removes them.
pub async fn run_valkey(options: &Options) -> Result<Report> {
    let has_small_tuples = options.tuple_bytes < ByteSize::kib(64);
    let default_count = if has_small_tuples { 16 } else { 8 };
    let shard_count = options.valkey_shards.unwrap_or(default_count.min(options.processes));
    let addresses = allocate_addresses(shard_count as usize * REPLICA_COUNT)?;
    let mut servers = Servers::new(&options.data_dir)?;
    for shard in addresses.chunks(REPLICA_COUNT) {
        for &address in shard {
            servers.spawn_server(&mut create_command(address, shard[0]))?;
        }
    }
    let primaries: Vec<_> = addresses.into_iter().step_by(REPLICA_COUNT).collect();
    let default_requests = if has_small_tuples || options.processes == 1 {
        OffsetRequests::Continuous
    } else {
        OffsetRequests::Periodic
    };
    let mut offset_tasks = JoinSet::new();
    for &primary in &primaries {
        servers.wait_until_ready(async || check_replicas(primary).await).await?;
        for (commands, pause) in options.valkey_offsets.unwrap_or(default_requests).get_loops() {
            offset_tasks.spawn(repeat_commands(primary, commands, pause));
        }
    }
    let mut report = tokio::select! {
        report = run_load::<Connection>(options, &primaries) => report?,
        Some(result) = offset_tasks.join_next() => match result?? {},
    };
    report.add_detail("shard_count", shard_count);
    Ok(report)
}

fn create_command(address: SocketAddr, primary: SocketAddr) -> Command {
    let mut command = Command::new("valkey-server");
    command.args(["--bind", &address.ip().to_string(), "--port", &address.port().to_string()]);
    for (name, value) in SETTINGS {
        command.arg(format!("--{name}")).args(value.split(' '));
    }
    if address != primary {
        command.args(["--replicaof", &primary.ip().to_string(), &primary.port().to_string()]);
    }
    command
}

/// Fails unless a write is synced on both replicas of `primary` within 2 s.
async fn check_replicas(primary: SocketAddr) -> Result<()> {
    let mut connection = Connection::connect(primary).await?;
    connection.send_commands(&[&[b"INCR", b"probe"], &[b"WAITAOF", b"1", b"2", b"2000"]]).await?;
    connection.read_number(b':').await?;
    connection.read_sync_counts(2).await
}

/// How two extra connections per shard keep its replicas reporting their synced offsets.
///
/// A replica reports once a second, or when asked. `WAITAOF` asks once, and the answer precedes the
/// sync, so without further requests a lone client waits a second per call. The first connection
/// asks with `WAIT`. The second keeps the replication stream moving with `PUBLISH`, which writes
/// nothing to disk; without it, some calls stall for 50 ms.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum OffsetRequests {
    /// Without pause, for the lowest latency
    Continuous,
    /// About once a millisecond, which leaves the cores to the load
    Periodic,
}

const PUBLISH: &[&[u8]] = &[b"PUBLISH", b"tick", b"1"];

impl OffsetRequests {
    /// Returns the commands that each connection repeats, and its pause between repetitions.
    fn get_loops(self) -> [(&'static [&'static [&'static [u8]]], Duration); 2] {
        match self {
            Self::Continuous => {
                [(&[PUBLISH, &[b"WAIT", b"1", b"0"]], Duration::ZERO), (&[PUBLISH], Duration::ZERO)]
            }
            // There are two replicas, so a wait for three lasts until its timeout of 1 ms.
            Self::Periodic => [
                (&[&[b"WAIT", b"3", b"1"]], Duration::ZERO),
                (&[PUBLISH], Duration::from_micros(1)),
            ],
        }
    }
}

/// Repeats `commands`, each of which returns an integer. The timer rounds `pause` up to 1 ms.
async fn repeat_commands(
    address: SocketAddr,
    commands: &[&[&[u8]]],
    pause: Duration,
) -> Result<Infallible> {
    let mut connection = Connection::connect(address).await?;
    loop {
        connection.send_commands(commands).await?;
        for _ in commands {
            connection.read_number(b':').await?;
        }
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }
}

struct Connection {
    stream: BufReader<TcpStream>,
    /// The request that is being sent, or the line that is being read.
    buffer: Vec<u8>,
}

impl Connection {
    /// Sends `commands` in one write.
    async fn send_commands(&mut self, commands: &[&[&[u8]]]) -> Result<()> {
        self.buffer.clear();
        for command in commands {
            write!(self.buffer, "*{}\r\n", command.len())?;
            for argument in *command {
                write!(self.buffer, "${}\r\n", argument.len())?;
                self.buffer.extend_from_slice(argument);
                self.buffer.extend_from_slice(b"\r\n");
            }
        }
        Ok(self.stream.get_mut().write_all(&self.buffer).await?)
    }

    /// Reads a line that consists of `prefix` and a number.
    async fn read_number(&mut self, prefix: u8) -> Result<i64> {
        self.buffer.clear();
        self.stream.read_until(b'\n', &mut self.buffer).await?;
        let digits = self.buffer.strip_prefix(&[prefix]).map(str::from_utf8);
        let number = digits.and_then(|digits| digits.ok()?.trim_end().parse().ok());
        number.with_context(|| format!("unexpected reply \"{}\"", self.buffer.escape_ascii()))
    }

    /// Reads the reply to `WAITAOF`, which must count the primary and `replica_count` replicas.
    async fn read_sync_counts(&mut self, replica_count: i64) -> Result<()> {
        self.read_number(b'*').await?;
        let counts = (self.read_number(b':').await?, self.read_number(b':').await?);
        ensure!(counts.0 == 1 && counts.1 >= replica_count, "WAITAOF returned {counts:?}");
        Ok(())
    }

    async fn read_string(&mut self) -> Result<Option<Bytes>> {
        let Ok(length) = usize::try_from(self.read_number(b'$').await?) else { return Ok(None) };
        let mut value = BytesMut::with_capacity(length + 2);
        let mut reader = (&mut self.stream).take(length as u64 + 2);
        while reader.limit() > 0 {
            if reader.read_buf(&mut value).await? == 0 {
                bail!("the server closed the connection");
            }
        }
        Ok(Some(value.freeze().slice(..length)))
    }
}

const WAIT_FOR_MAJORITY: &[&[u8]] = &[b"WAITAOF", b"1", b"1", b"0"];

impl Client for Connection {
    async fn connect(address: SocketAddr) -> Result<Self> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Self { stream: BufReader::new(stream), buffer: Vec::new() })
    }

    async fn put_value(&mut self, key: &str, value: Bytes) -> Result<()> {
        self.send_commands(&[&[b"LPUSH", key.as_bytes(), &value], WAIT_FOR_MAJORITY]).await?;
        self.read_number(b':').await?;
        self.read_sync_counts(1).await
    }

    async fn take_value(&mut self, key: &str) -> Result<Option<Bytes>> {
        self.send_commands(&[&[b"RPOP", key.as_bytes()], WAIT_FOR_MAJORITY]).await?;
        let value = self.read_string().await?;
        self.read_sync_counts(1).await.map(|()| value)
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    async fn take_with_reply(reply: &str) -> Result<Option<Bytes>> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut connection = Connection::connect(listener.local_addr()?).await?;
        let (mut server, _) = listener.accept().await?;
        server.write_all(reply.as_bytes()).await?;
        connection.take_value("key").await
    }

    #[tokio::test]
    async fn take_succeeds_only_once_a_majority_has_synced() {
        let value = take_with_reply("$4\r\na\r\nb\r\n*2\r\n:1\r\n:1\r\n").await.unwrap();
        assert_eq!(value.as_deref(), Some(&b"a\r\nb"[..]));
        assert_eq!(take_with_reply("$-1\r\n*2\r\n:1\r\n:2\r\n").await.unwrap(), None);
        assert!(take_with_reply("$1\r\na\r\n*2\r\n:1\r\n:0\r\n").await.is_err());
        assert!(take_with_reply("$1\r\na\r\n*2\r\n:0\r\n:2\r\n").await.is_err());
        assert!(take_with_reply("-MISCONF no space left\r\n").await.is_err());
    }
}

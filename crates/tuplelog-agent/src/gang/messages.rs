//! The messages of a launch server, and the connection that carries them.

use std::ffi::OsString;
use std::io;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::gang::GangEndpoint;
use tuplelog_protocol::shim::ShimRequest;
use tuplelog_protocol::timing::NETWORK;
use tuplelog_transport::{Backoff, ConnectError, Connection, ConnectionError, Dialer};

/// The default capacity of a pipe.
const PIECE_BYTES: usize = 64 << 10;

/// To a launch server. The first message of a connection is the token of the endpoint instead.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum LaunchRequest {
    /// Runs a shell command with these further variables, in `working_directory` if the machine has that. The
    /// responses end with `Exit` or `Refused`.
    Run {
        command: OsString,
        environment: Vec<(OsString, OsString)>,
        working_directory: Option<OsString>,
    },
    /// The next bytes of its standard input, or none at the end of that. The response is `Done`, which the next
    /// such request awaits.
    Input(Payload),
    /// Passes a request to the shim. The response is `Done`.
    Shim(ShimRequest),
    /// Syncs the machine. The response is `Done`.
    Sync,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum LaunchResponse {
    Done,
    Output(Payload),
    ErrorOutput(Payload),
    /// The exit code, as a shell reports it.
    Exit(u8),
    Refused(String),
}

pub(super) struct LaunchConnection(pub Connection);

impl LaunchConnection {
    /// Connects to `endpoint`. It retries after an error of the network, because the leases decide whether a
    /// machine is lost, and passes each cause to `report_retry` with the time since the first attempt.
    pub async fn connect(
        dialer: &Dialer,
        endpoint: &GangEndpoint,
        mut report_retry: impl FnMut(&ConnectError, Duration),
    ) -> io::Result<Self> {
        let (start_time, mut backoff) = (Instant::now(), Backoff::default());
        let mut connection = loop {
            match dialer.connect_to_launch_server(endpoint.address).await {
                Err(ConnectError::Timeout) => {
                    report_retry(&ConnectError::Timeout, start_time.elapsed())
                }
                Err(cause)
                    if is_network_error(&cause)
                        && start_time.elapsed() < NETWORK.launch_retry_timeout =>
                {
                    report_retry(&cause, start_time.elapsed());
                    tokio::time::sleep(backoff.next_delay()).await;
                }
                result => break Self(result.map_err(io::Error::other)?),
            }
        };
        connection.queue_message(&endpoint.token)?;
        Ok(connection)
    }

    /// The next [`Self::receive_message`] sends it.
    pub fn queue_message(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.0.queue(message).map_err(io::Error::other)
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.queue_message(message)?;
        self.0.flush().await.map_err(io::Error::other)
    }

    /// Cancel-safe.
    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        codec::decode(&self.0.receive().await.map_err(io::Error::other)?).map_err(io::Error::other)
    }
}

/// A refusal comes from the machine itself, whose launch server has ended. That server closes a connection whose
/// handshake an outage has delayed.
fn is_network_error(error: &ConnectError) -> bool {
    match error {
        ConnectError::Connection(ConnectionError::Io(cause)) => {
            cause.kind() != io::ErrorKind::ConnectionRefused
        }
        error => matches!(error, ConnectError::Connection(ConnectionError::Closed)),
    }
}

/// Returns the next bytes of `reader`, or none at its end. Cancel-safe.
pub(super) async fn read_piece(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Payload> {
    let mut buffer = Vec::with_capacity(PIECE_BYTES);
    reader.read_buf(&mut buffer).await?;
    Ok(Payload(buffer.into()))
}

/// Returns the dialer of a process of the worker whose variables `get_variable` returns.
pub(super) fn create_dialer(get_variable: impl Fn(&str) -> Option<String>) -> io::Result<Dialer> {
    use tuplelog_protocol::job::environment::{CLUSTER, SOURCE_IP};
    let cluster = tuplelog_transport::ClusterFile::load(get_variable(CLUSTER).unwrap_or_default());
    let source_ip = get_variable(SOURCE_IP).and_then(|ip| ip.parse().ok());
    Ok(Dialer::new(cluster.map_err(io::Error::other)?, source_ip))
}

#[cfg(test)]
mod tests {
    use tuplelog_wire_fixture::assert_compatible;

    use super::*;

    #[test]
    fn launch_messages_are_compatible() {
        assert_compatible::<LaunchRequest>("launch-request");
        assert_compatible::<LaunchResponse>("launch-response");
    }
}

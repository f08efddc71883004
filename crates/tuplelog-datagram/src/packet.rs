//! The plaintext of datagrams.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec::{self, Payload};

use crate::cipher::OVERHEAD_BYTES;

/// The largest standard UDP payload: what an MTU of 1,500 bytes leaves after the IPv6 and UDP headers.
pub const MAX_DATAGRAM_BYTES: usize = 1452;
/// The same for the MTU of 9,000 bytes of jumbo frames.
pub const MAX_JUMBO_DATAGRAM_BYTES: usize = 8952;
/// The most calls of a path that await a datagram. Further ones use the connection, and so its
/// congestion control.
pub(crate) const WINDOW_CALL_COUNT: usize = 8;

/// Each class has its own probe. Releases up to 0.11.0 truncate a jumbo datagram, and so echo no such probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SizeClass {
    Standard,
    Jumbo,
}

impl SizeClass {
    pub fn from_length(datagram_bytes: usize) -> Self {
        if datagram_bytes <= MAX_DATAGRAM_BYTES { Self::Standard } else { Self::Jumbo }
    }

    pub fn get_max_bytes(self) -> usize {
        match self {
            Self::Standard => MAX_DATAGRAM_BYTES,
            Self::Jumbo => MAX_JUMBO_DATAGRAM_BYTES,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Packet<T> {
    /// Padding up to the largest datagram of a [`SizeClass`] on the path. The server echoes it.
    Probe(Payload),
    Message(T),
}

impl Packet<()> {
    /// Creates a probe that is sealed into `datagram_bytes`.
    pub fn create_probe(datagram_bytes: usize) -> Self {
        let padding = Payload(vec![0; datagram_bytes].into());
        let excess_bytes = Self::Probe(padding.clone()).measure_datagram() - datagram_bytes;
        Self::Probe(Payload(padding.0.slice(excess_bytes.min(datagram_bytes)..)))
    }
}

impl<T: Serialize> Packet<T> {
    /// Returns the length of this packet once it is sealed.
    pub fn measure_datagram(&self) -> usize {
        OVERHEAD_BYTES + codec::measure_encoded_length(self)
    }
}

/// The message in a datagram from the server.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TimedReply<M> {
    pub message: M,
    /// Absent if the server forbids forwarding.
    pub load: Option<ServerLoad>,
}

/// What a client needs to tell a congested network from a slow server.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ServerLoad {
    /// How long the request was on the machine of the server.
    pub service_micros: u64,
    pub call_rate: u32,
}

#[cfg(test)]
mod tests {
    use tuplelog_wire_fixture::assert_compatible;

    use super::*;

    #[test]
    fn packets_are_compatible() {
        assert_compatible::<Packet<TimedReply<u8>>>("datagram");
    }
}

//! The snapshot encoding of every state machine: a format version, then a serde value.

use std::io::{self, BufWriter, Write};

use bytes::Bytes;
use postcard::SerializerError;
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::codec::{self, DecodeError};
use tuplelog_protocol::format::with_format;

use crate::StateSnapshot;

const BUFFER_BYTES: usize = 64 << 10;

/// A copy-on-write clone of a state, with the version of its encoding.
pub(crate) struct VersionedSnapshot<T> {
    pub version: u8,
    pub contents: T,
}

impl<T: Serialize + Send> StateSnapshot for VersionedSnapshot<T> {
    fn write_to(&self, writer: &mut dyn Write) -> io::Result<()> {
        let output = WriterFlavor(BufWriter::with_capacity(BUFFER_BYTES, writer));
        let result = postcard::serialize_with_flavor(&(self.version, &self.contents), output);
        result.map_err(|error| match error {
            SerializerError::PushError(error) | SerializerError::FinalizeError(error) => error,
            error => io::Error::other(error),
        })
    }
}

/// Streams an encoding, so that a snapshot is never in memory as a whole.
struct WriterFlavor<W>(W);

impl<W: Write> Flavor for WriterFlavor<W> {
    type Output = ();
    type PushError = io::Error;
    type FinalizeError = io::Error;

    fn try_extend(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes)
    }

    fn try_push(&mut self, byte: u8) -> io::Result<()> {
        self.0.write_all(&[byte])
    }

    fn finalize(mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Decodes the contents of a [`VersionedSnapshot`] that has `expected_version`.
pub(crate) fn decode_snapshot<T: DeserializeOwned>(
    snapshot: &Bytes,
    expected_version: u8,
) -> Result<T, DecodeError> {
    match snapshot.first() {
        Some(&version) if version == expected_version => codec::decode(&snapshot.slice(1..)),
        Some(version) => Err(DecodeError::new::<T>(format_args!(
            "the snapshot has format version {version}; this build reads version {expected_version}"
        ))),
        None => Err(DecodeError::new::<T>("the snapshot is empty")),
    }
}

/// Like [`decode_snapshot`], for any version up to `newest_version` of a type whose fields declare their
/// formats.
pub(crate) fn decode_any_format<T: DeserializeOwned>(
    snapshot: &Bytes,
    newest_version: u8,
) -> Result<T, DecodeError> {
    let version = snapshot.first().map_or(1, |&version| version.clamp(1, newest_version));
    with_format(version, || decode_snapshot(snapshot, version))
}

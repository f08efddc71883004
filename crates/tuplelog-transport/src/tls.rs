//! TLS records in and out, through the unbuffered interface of rustls, which keeps no buffer per
//! connection and decrypts in the buffer of the caller.

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::CertificateDer;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, EncryptError, UnbufferedStatus, WriteTraffic,
};

use crate::error::ConnectionError;
use crate::frame::{FrameDecoder, FrameQueue};

/// Queued segments are encrypted until a write has this size.
const MIN_WRITE_BYTES: usize = 16 << 10;

/// One end of a TLS connection.
pub(crate) enum Tls {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// Where [`Tls::process_records`] puts its output, and takes the plaintext to send from.
pub(crate) struct TlsBuffers<'a> {
    pub decoder: &'a mut FrameDecoder,
    /// If present and the handshake is complete, its next bytes are encrypted.
    pub queue: Option<&'a mut FrameQueue>,
    pub ciphertext: &'a mut Vec<u8>,
}

#[derive(PartialEq)]
enum Progress {
    Continue,
    NeedsInput,
}

impl Tls {
    /// Processes the complete records in `input`, and returns how many bytes are consumed. The
    /// next call must start with the rest. After a TLS error, `ciphertext` ends with the alert.
    pub fn process_records(
        &mut self,
        input: &mut [u8],
        mut buffers: TlsBuffers<'_>,
    ) -> Result<usize, ConnectionError> {
        let mut consumed = 0;
        loop {
            match self.step(input, &mut consumed, &mut buffers) {
                Ok(Progress::Continue) => {}
                Ok(Progress::NeedsInput) => return Ok(consumed),
                Err(error) => {
                    while self.wants_write()
                        && self.step(input, &mut consumed, &mut buffers).is_ok()
                    {
                    }
                    return Err(error);
                }
            }
        }
    }

    /// The certificate of the peer, once the handshake has verified it.
    pub fn peer_certificate(&self) -> Option<&CertificateDer<'static>> {
        self.common_state().peer_certificates()?.first()
    }

    pub fn is_resumed(&self) -> bool {
        self.common_state().handshake_kind() == Some(rustls::HandshakeKind::Resumed)
    }

    pub fn is_handshaking(&self) -> bool {
        self.common_state().is_handshaking()
    }

    pub fn has_application_protocol(&self) -> bool {
        self.common_state().alpn_protocol().is_some()
    }

    fn wants_write(&self) -> bool {
        self.common_state().wants_write()
    }

    fn common_state(&self) -> &rustls::CommonState {
        match self {
            Self::Client(tls) => tls,
            Self::Server(tls) => tls,
        }
    }

    fn step(
        &mut self,
        input: &mut [u8],
        consumed: &mut usize,
        buffers: &mut TlsBuffers<'_>,
    ) -> Result<Progress, ConnectionError> {
        let input = &mut input[*consumed..];
        match self {
            Self::Client(tls) => handle_status(tls.process_tls_records(input), consumed, buffers),
            Self::Server(tls) => handle_status(tls.process_tls_records(input), consumed, buffers),
        }
    }
}

fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    consumed: &mut usize,
    buffers: &mut TlsBuffers<'_>,
) -> Result<Progress, ConnectionError> {
    *consumed += status.discard;
    match status.state? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose()? {
                *consumed += record.discard;
                buffers.decoder.push_bytes(record.payload)?;
            }
        }
        ConnectionState::EncodeTlsData(record) => append_record(record, buffers.ciphertext),
        // `ciphertext` is sent in order, which is all that rustls needs to know.
        ConnectionState::TransmitTlsData(transmit) => transmit.done(),
        ConnectionState::WriteTraffic(mut traffic) => {
            // The header of a large payload is a segment of its own, and shares the write of the next.
            while let Some(queue) = buffers.queue.as_mut().filter(|queue| queue.queued_bytes() > 0)
                && buffers.ciphertext.len() < MIN_WRITE_BYTES
            {
                append_encrypted(&mut traffic, queue, buffers.ciphertext)?;
            }
            return Ok(Progress::NeedsInput);
        }
        ConnectionState::BlockedHandshake => return Ok(Progress::NeedsInput),
        _ => return Err(ConnectionError::Closed),
    }
    Ok(Progress::Continue)
}

fn append_record<Data>(mut record: EncodeTlsData<'_, Data>, ciphertext: &mut Vec<u8>) {
    let start = ciphertext.len();
    while let Err(EncodeError::InsufficientSize(size)) = record.encode(&mut ciphertext[start..]) {
        ciphertext.resize(start + size.required_size, 0);
    }
}

/// The first attempt has no capacity, and so learns the exact size.
fn append_encrypted<Data>(
    traffic: &mut WriteTraffic<'_, Data>,
    queue: &mut FrameQueue,
    ciphertext: &mut Vec<u8>,
) -> Result<(), rustls::Error> {
    let (start, plaintext) = (ciphertext.len(), queue.peek_bytes());
    let length = loop {
        match traffic.encrypt(plaintext, &mut ciphertext[start..]) {
            Ok(length) => break length,
            Err(EncryptError::InsufficientSize(size)) => {
                ciphertext.resize(start + size.required_size, 0);
            }
            Err(EncryptError::EncryptExhausted) => return Err(rustls::Error::EncryptError),
        }
    };
    ciphertext.truncate(start + length);
    queue.consume_bytes(plaintext.len());
    Ok(())
}

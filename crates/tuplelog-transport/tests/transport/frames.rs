use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::limits::{CHUNK_BYTES, MAX_FRAME_BYTES};
use tuplelog_protocol::version::OLDEST_WIRE_VERSION;
use tuplelog_transport::{ConnectError, Connection, ConnectionError};

use crate::support::{Cluster, REQUESTS, STORE, await_bounded, connect_pair};

async fn open_pair(cluster: &Cluster) -> (Connection, Connection) {
    let (listener, _publication) = cluster.listen(STORE);
    let (dialed, accepted) =
        connect_pair(&cluster.create_dialer("client"), &listener, REQUESTS).await;
    (dialed.unwrap(), accepted.unwrap().unwrap().connection)
}

#[tokio::test]
async fn frames_of_every_size_cross_in_both_directions_at_once() {
    let (client, server) = open_pair(&Cluster::create()).await;
    let mut random = fastrand::Rng::with_seed(1);
    let lengths = [0, 1, CHUNK_BYTES, 16_380, MAX_FRAME_BYTES].into_iter().chain(0..2000);
    let mut frames: Vec<Vec<u8>> = lengths.map(|length| vec![0; length]).collect();
    frames.iter_mut().for_each(|frame| random.fill(frame));
    let exchange = async |mut connection: Connection| {
        for frame in &frames {
            connection.queue_with(|buffer| buffer.extend(frame)).unwrap();
        }
        for frame in &frames {
            assert!(connection.receive().await.unwrap() == frame);
        }
        connection.flush().await.unwrap();
        assert_eq!(connection.queued_bytes(), 0);
        connection
    };
    await_bounded(async { tokio::join!(exchange(client), exchange(server)) }).await;
}

#[tokio::test]
async fn frames_sent_before_a_close_are_delivered_before_the_error() {
    let (mut client, mut server) = open_pair(&Cluster::create()).await;
    client.queue("last").unwrap();
    client.flush().await.unwrap();
    drop(client);
    assert_eq!(codec::decode::<String>(&server.receive().await.unwrap()).unwrap(), "last");
    assert!(matches!(server.receive().await, Err(ConnectionError::Closed)));
}

enum Security {
    Plaintext,
    TlsWithoutCredential,
    Tls,
}

/// Sends `bytes` to a new listener with another TLS client, and returns why its handshake failed.
async fn get_handshake_error(security: Security, bytes: Vec<u8>) -> ConnectError {
    let cluster = Cluster::create();
    let (listener, _publication) = cluster.listen(STORE);
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.get_path("authority.pem")).unwrap()).unwrap();
    #[allow(deprecated, reason = "ring is the only provider in this build")]
    let builder = ClientConfig::builder().with_root_certificates(roots);
    let config = match security {
        Security::Plaintext => None,
        Security::TlsWithoutCredential => Some(builder.with_no_client_auth()),
        Security::Tls => {
            let path = cluster.get_path("client.pem");
            let chain = vec![CertificateDer::from_pem_file(&path).unwrap()];
            let key = PrivateKeyDer::from_pem_file(&path).unwrap();
            Some(builder.with_client_auth_cert(chain, key).unwrap())
        }
    };
    let socket = TcpStream::connect(listener.local_address()).unwrap();
    let peer = tokio::task::spawn_blocking(move || match config {
        None => send_and_drain(socket, &bytes),
        Some(config) => {
            let name = "server.tuplelog.invalid".try_into().unwrap();
            let tls = ClientConnection::new(Arc::new(config), name).unwrap();
            send_and_drain(StreamOwned::new(tls, socket), &bytes);
        }
    });
    let error = listener.accept().await.handshake().await.unwrap_err();
    await_bounded(peer).await.unwrap();
    error
}

/// Returns when the listener has closed the connection, which either step may notice.
fn send_and_drain(mut stream: impl Read + Write, bytes: &[u8]) {
    let _ = stream.write_all(bytes).and_then(|()| stream.read_to_end(&mut Vec::new()));
}

fn create_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

#[tokio::test]
async fn oversized_frame_is_refused_from_its_header() {
    let header = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes().to_vec();
    let error = get_handshake_error(Security::Tls, header).await;
    assert!(matches!(error, ConnectError::Connection(ConnectionError::FrameTooLarge { .. })));
}

#[tokio::test]
async fn malformed_frame_is_refused() {
    let error = get_handshake_error(Security::Tls, create_frame(&[0xff; 40])).await;
    assert!(matches!(error, ConnectError::Connection(ConnectionError::Decode(_))), "{error:?}");
}

#[tokio::test]
async fn older_wire_version_is_refused() {
    let envelope = codec::encode(&(OLDEST_WIRE_VERSION - 1, Payload::default()));
    let error = get_handshake_error(Security::Tls, create_frame(&envelope)).await;
    assert!(matches!(error, ConnectError::WireVersion { .. }), "{error:?}");
}

#[tokio::test]
async fn peer_without_a_credential_is_refused() {
    let error = get_handshake_error(Security::TlsWithoutCredential, create_frame(&[])).await;
    let ConnectError::Connection(ConnectionError::Tls(cause)) = error else { panic!("{error:?}") };
    assert_eq!(cause, rustls::Error::NoCertificatesPresented);
}

#[tokio::test]
async fn peer_without_tls_is_refused() {
    let error = get_handshake_error(Security::Plaintext, b"GET / HTTP/1.1\r\n\r\n".to_vec()).await;
    assert!(matches!(error, ConnectError::Connection(ConnectionError::Tls(_))), "{error:?}");
}

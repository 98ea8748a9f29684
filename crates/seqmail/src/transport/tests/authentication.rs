//! Peers that lack the key or send malformed input are rejected.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use seqmail_core::io::MAX_FRAME_BYTES;

use super::*;

#[test]
fn reports_key_of_another_cluster_as_unauthenticated() {
    let [client, server] = [(); 2].map(|()| Endpoint::new(&generate_cluster()));
    let mut pair = Pair { client, server };
    let outbound = pair.client.dial_address(pair.server.address);
    pair.client.send_frame(outbound, b"secret".to_vec());
    pair.run_until(|client, server| {
        !client.closed.is_empty() && server.transport.connections.is_empty()
    });
    assert!(matches!(pair.client.closed[&outbound], CloseReason::Unauthenticated(_)));
    assert_eq!(pair.client.drained_bytes, 0);
    assert!(pair.server.adopted.is_empty());
}

#[test]
fn rejects_client_without_certificate() {
    let credentials = tls::generate_credentials().unwrap();
    let (server, error) = run_tls_client(&credentials, None, vec![0; 4]);
    assert!(error.contains("CertificateRequired"), "{error}");
    assert!(server.adopted.is_empty());
}

#[test]
fn rejects_client_with_another_key() {
    let [credentials, other] = [(); 2].map(|()| tls::generate_credentials().unwrap());
    let (server, error) = run_tls_client(&credentials, Some(&other), vec![0; 4]);
    assert!(error.contains("DecryptError"), "{error}");
    assert!(server.adopted.is_empty());
}

#[test]
fn closes_connection_for_oversized_length() {
    let credentials = tls::generate_credentials().unwrap();
    let header = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
    let (server, _) = run_tls_client(&credentials, Some(&credentials), header.into());
    let reason = &server.closed[&server.adopted[0]];
    assert!(format!("{reason:?}").contains("frame length 268435457 exceeds"), "{reason:?}");
}

#[test]
fn rejects_input_that_is_not_a_handshake() {
    // The start of a 65,000-byte ClientHello, in valid records.
    let mut oversized = [&[22, 3, 1, 0x40, 0][..], &[0; 0x4000]].concat().repeat(3);
    oversized[5..9].copy_from_slice(&[1, 0, 0xFD, 0xE8]);
    let mut server = Endpoint::new(&generate_cluster());
    server.transport.limits.handshake_timeout = 2 * TEST_TIMEOUT;
    for input in [b"GET / HTTP/1.1\r\n\r\n".to_vec(), generate_bytes(1, 20_000), oversized] {
        let mut socket = TcpStream::connect(server.address).unwrap();
        socket.write_all(&input).unwrap();
        server.run_until(|_| is_closed(&mut socket));
        assert!(server.transport.connections.is_empty());
    }
    assert!(server.adopted.is_empty());
}

#[test]
fn closes_connection_for_corrupted_record() {
    let mut pair = Pair::new();
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let outbound = pair.client.dial_address(proxy.local_addr().unwrap());
    let upstream = TcpStream::connect(pair.server.address).unwrap();
    thread::spawn(move || {
        let (downstream, _) = proxy.accept().unwrap();
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &upstream, &mut &downstream));
            io::copy(&mut (&downstream).take(50_000), &mut &upstream)?;
            let mut byte = [0];
            (&downstream).read_exact(&mut byte)?;
            io::copy(&mut [byte[0] ^ 1].chain(&downstream), &mut &upstream)
        })
    });
    let frames = [generate_bytes(1, 10_000), generate_bytes(2, 100_000)];
    frames.iter().for_each(|frame| pair.client.send_frame(outbound, frame.clone()));
    pair.run_until(|client, _| !client.closed.is_empty());
    // Corruption is worth a retry, so neither end may report it as a wrong key.
    assert!(matches!(pair.client.closed[&outbound], CloseReason::Failed(_)));
    assert!(pair.server.closed.values().all(|reason| matches!(reason, CloseReason::Failed(_))));
    assert!(
        frames[..1]
            .starts_with(&pair.server.get_frames().into_iter().map(Vec::from).collect::<Vec<_>>())
    );
}

/// Connects to a new server with an ordinary rustls client and sends `plaintext` after a response
/// from the server. Returns the server and the error that ended the client's connection.
fn run_tls_client(
    (certificate, private_key): &(String, String),
    client_credentials: Option<&(String, String)>,
    plaintext: Vec<u8>,
) -> (Endpoint, String) {
    let mut server = Endpoint::new(&generate_cluster());
    server.transport.tls_config = TlsConfig::new(certificate, private_key).unwrap();
    let parse_certificate = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(parse_certificate(certificate)).unwrap();
    let builder = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    let config = match client_credentials {
        Some((certificate, private_key)) => {
            let private_key = PrivateKeyDer::from_pem_slice(private_key.as_bytes()).unwrap();
            builder
                .with_client_auth_cert(vec![parse_certificate(certificate)], private_key)
                .unwrap()
        }
        None => builder.with_no_client_auth(),
    };
    let session = ClientConnection::new(config.into(), tls::SERVER_NAME.try_into().unwrap());
    let mut stream =
        StreamOwned::new(session.unwrap(), TcpStream::connect(server.address).unwrap());
    let client = thread::spawn(move || {
        stream.read_exact(&mut [0; 4])?;
        assert_eq!(
            stream.conn.negotiated_cipher_suite().unwrap().suite(),
            rustls::CipherSuite::TLS13_AES_128_GCM_SHA256
        );
        assert_eq!(stream.conn.tls13_tickets_received(), 0);
        stream.write_all(&plaintext)?;
        stream.read_to_end(&mut Vec::new())
    });
    server.run_until(|server| client.is_finished() || !server.adopted.is_empty());
    if let Some(&inbound) = server.adopted.first() {
        server.send_frame(inbound, Vec::new());
    }
    server.run_until(|_| client.is_finished());
    (server, client.join().unwrap().unwrap_err().to_string())
}

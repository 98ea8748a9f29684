//! The cost of a TLS frame on loopback, both ends together.

use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};

use crate::cpu_time::{LinearCost, measure_handoff};

/// The cost of a frame includes the receiver's wake-up.
pub fn measure_tls() -> Result<LinearCost> {
    let small = (SMALL_FRAME_BYTES, measure_frames(SMALL_FRAME_BYTES)?);
    Ok(LinearCost::fit_points(small, (LARGE_FRAME_BYTES, measure_frames(LARGE_FRAME_BYTES)?)))
}

const SMALL_FRAME_BYTES: usize = 64;
const LARGE_FRAME_BYTES: usize = 512 << 10;
const FRAME_COUNT: usize = 1000;
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);

fn measure_frames(frame_bytes: usize) -> Result<f64> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut sender_socket = TcpStream::connect(listener.local_addr()?)?;
    let mut receiver_socket = listener.accept()?.0;
    for socket in [&sender_socket, &receiver_socket] {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        socket.set_write_timeout(Some(SOCKET_TIMEOUT))?;
    }
    let (mut sender, mut receiver) = create_connections()?;
    std::thread::scope(|scope| {
        let handshake = scope.spawn(|| receiver.complete_io(&mut receiver_socket));
        sender.complete_io(&mut sender_socket)?;
        handshake.join().expect("the handshake panicked")
    })?;
    sender.set_buffer_limit(None);
    // rustls alone would make a system call for every 4 KiB.
    let mut reader = BufReader::with_capacity(2 * LARGE_FRAME_BYTES, receiver_socket);
    let frame = vec![1; frame_bytes];
    Ok(measure_handoff(
        FRAME_COUNT,
        |_| write_frame(&mut sender, &mut sender_socket, &frame).expect("cannot write a frame"),
        || read_frame(&mut receiver, &mut reader, frame_bytes).expect("cannot read a frame"),
    ))
}

fn create_connections() -> Result<(ClientConnection, ServerConnection)> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..aws_lc_rs::default_provider()
    });
    let identity = rcgen::generate_simple_self_signed(["localhost".into()])?;
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone())?;
    let client_config = ClientConfig::builder_with_provider(Arc::clone(&provider))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let server_config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.into()], key.into())?;
    let client = ClientConnection::new(client_config.into(), "localhost".try_into()?)?;
    Ok((client, ServerConnection::new(server_config.into())?))
}

fn write_frame(tls: &mut ClientConnection, socket: &mut TcpStream, frame: &[u8]) -> Result<()> {
    tls.writer().write_all(frame)?;
    while tls.wants_write() {
        tls.write_tls(socket)?;
    }
    Ok(())
}

/// Decrypts and discards `frame_bytes`.
fn read_frame(
    tls: &mut ServerConnection,
    socket: &mut BufReader<TcpStream>,
    frame_bytes: usize,
) -> Result<()> {
    let mut read_bytes = 0;
    while read_bytes < frame_bytes {
        ensure!(tls.read_tls(socket)? > 0, "the connection closed after {read_bytes} bytes");
        let frame_end = read_bytes + tls.process_new_packets()?.plaintext_bytes_to_read();
        let mut plaintext = tls.reader();
        while read_bytes < frame_end {
            let length = plaintext.fill_buf()?.len();
            plaintext.consume(length);
            read_bytes += length;
        }
    }
    Ok(())
}

//! CPU cost of each rustls API and provider: both ends of a loopback connection on one thread.

use std::io::{BufRead, IoSlice, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::client::UnbufferedClientConnection;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::server::UnbufferedServerConnection;
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection};
use transport_experiments::get_cpu_ns;
use transport_experiments::transport::tls::{self, Session};

const BATCH: usize = 256 << 10;
const RECORD: usize = 16 << 10;

trait Link {
    /// Sends `header` and `body` with one write, and appends the received plaintext to `frame`.
    fn transfer(&mut self, header: &[u8], body: &[u8], io: &mut Io, frame: &mut Vec<u8>);
}

struct Io { sender: TcpStream, receiver: TcpStream, buffer: Vec<u8> }

impl Io {
    fn receive(&mut self, length: usize) -> &mut [u8] {
        self.receiver.read_exact(&mut self.buffer[..length]).unwrap();
        &mut self.buffer[..length]
    }
}

struct Plain;
impl Link for Plain {
    fn transfer(&mut self, header: &[u8], body: &[u8], io: &mut Io, frame: &mut Vec<u8>) {
        let length = io.sender.write_vectored(&[IoSlice::new(header), IoSlice::new(body)]).unwrap();
        frame.extend_from_slice(io.receive(length));
    }
}

struct Buffered(ClientConnection, ServerConnection);
impl Link for Buffered {
    fn transfer(&mut self, header: &[u8], body: &[u8], io: &mut Io, frame: &mut Vec<u8>) {
        self.0.writer().write_vectored(&[IoSlice::new(header), IoSlice::new(body)]).unwrap();
        let length = self.0.write_tls(&mut io.sender).unwrap();
        let mut input = &*io.receive(length);
        while !input.is_empty() {
            self.1.read_tls(&mut input).unwrap();
            self.1.process_new_packets().unwrap();
            let mut reader = self.1.reader();
            while let Ok(chunk) = reader.fill_buf() {
                frame.extend_from_slice(chunk);
                let length = chunk.len();
                reader.consume(length);
            }
        }
    }
}

struct Unbuffered(Session, Session, Vec<u8>);
impl Link for Unbuffered {
    fn transfer(&mut self, header: &[u8], body: &[u8], io: &mut Io, frame: &mut Vec<u8>) {
        let (first, rest) = body.split_at(body.len().min(RECORD - header.len()));
        self.2.clear();
        self.2.extend_from_slice(header);
        self.2.extend_from_slice(first);
        let mut length = self.0.encrypt(&self.2, &mut [], &mut io.buffer).unwrap();
        if !rest.is_empty() {
            length += self.0.encrypt(rest, &mut [], &mut io.buffer[length..]).unwrap();
        }
        io.sender.write_all(&io.buffer[..length]).unwrap();
        let consume = |plaintext: &[u8]| Ok(frame.extend_from_slice(plaintext));
        self.1.decrypt(io.receive(length), &mut Vec::new(), consume).unwrap();
    }
}

/// The work of a hand-written record layer over the kernel-connection API's secrets: one copy and
/// one in-place AEAD call at each end. It has no alerts or key updates, so it is a lower bound.
struct OwnRecords(LessSafeKey, u128);
impl Link for OwnRecords {
    fn transfer(&mut self, mut header: &[u8], mut body: &[u8], io: &mut Io, frame: &mut Vec<u8>) {
        let get_nonce = |sequence: u128| Nonce::try_assume_unique_for_key(&sequence.to_le_bytes()[..12]).unwrap();
        let (mut length, mut sequence) = (0, self.1);
        while !body.is_empty() {
            let first;
            (first, body) = body.split_at(body.len().min(RECORD - header.len()));
            let size = header.len() + first.len() + 1;
            let (aad, record) = io.buffer[length..].split_at_mut(5);
            record[..header.len()].copy_from_slice(header);
            record[header.len()..size - 1].copy_from_slice(first);
            let tag = self.0.seal_in_place_separate_tag(get_nonce(sequence), Aad::from(&*aad), &mut record[..size]).unwrap();
            record[size..size + 16].copy_from_slice(tag.as_ref());
            (header, length, sequence) = (&[], length + size + 21, sequence + 1);
        }
        io.sender.write_all(&io.buffer[..length]).unwrap();
        for record in io.receive(length).chunks_mut(RECORD + 22) {
            let (aad, record) = record.split_at_mut(5);
            let plaintext = self.0.open_in_place(get_nonce(self.1), Aad::from(&*aad), record).unwrap();
            frame.extend_from_slice(&plaintext[..plaintext.len() - 1]);
            self.1 += 1;
        }
    }
}

fn create_configs(mut provider: CryptoProvider) -> (Arc<ClientConfig>, Arc<ServerConfig>) {
    provider.cipher_suites.retain(|suite| suite.suite() == rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    let (certificate, key) = tls::generate_credentials().unwrap();
    let certificate = CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap();
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let provider = Arc::new(provider);
    let client = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth();
    let server = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap().with_no_client_auth().with_single_cert(vec![certificate], key).unwrap();
    (client.into(), server.into())
}

fn create_links(provider: CryptoProvider) -> [Box<dyn Link>; 2] {
    let (client_config, server_config) = create_configs(provider);
    let name = || "cluster.seqmail.invalid".try_into().unwrap();
    let mut client = ClientConnection::new(client_config.clone(), name()).unwrap();
    let mut server = ServerConnection::new(server_config.clone()).unwrap();
    client.set_buffer_limit(None);
    let mut unbuffered = Unbuffered(
        Session::Client(UnbufferedClientConnection::new(client_config, name()).unwrap()),
        Session::Server(UnbufferedServerConnection::new(server_config).unwrap()),
        Vec::new(),
    );
    let mut flight = Vec::new();
    for _ in 0..3 {
        let mut bytes = Vec::new();
        client.write_tls(&mut bytes).unwrap();
        if !bytes.is_empty() { server.read_tls(&mut &bytes[..]).unwrap(); }
        server.process_new_packets().unwrap();
        bytes.clear();
        server.write_tls(&mut bytes).unwrap();
        if !bytes.is_empty() { client.read_tls(&mut &bytes[..]).unwrap(); }
        client.process_new_packets().unwrap();
        for session in [&mut unbuffered.0, &mut unbuffered.1] {
            session.decrypt(&mut std::mem::take(&mut flight), &mut flight, |_| Ok(())).unwrap();
        }
    }
    [Box::new(Buffered(client, server)), Box::new(unbuffered)]
}

fn main() {
    let [ring_buffered, ring_unbuffered] = create_links(rustls::crypto::ring::default_provider());
    let [buffered, unbuffered] = create_links(rustls::crypto::aws_lc_rs::default_provider());
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[7; 16]).unwrap());
    let mut links: [(&str, Box<dyn Link>); 6] = [
        ("plain TCP", Box::new(Plain)),
        ("ring buffered", ring_buffered),
        ("ring unbuffered", ring_unbuffered),
        ("aws-lc buffered", buffered),
        ("aws-lc unbuffered", unbuffered),
        ("aws-lc own records", Box::new(OwnRecords(key, 0))),
    ];
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    sender.set_nodelay(true).unwrap();
    let mut io = Io { sender, receiver: listener.accept().unwrap().0, buffer: vec![0; 2 * BATCH] };
    let source: Vec<u8> = (0..4usize << 20).map(|index| (index.wrapping_mul(0x9E3779B97F4A7C15) >> 56) as u8).collect();
    for size in [100, 8 << 10, 64 << 10, 512 << 10] {
        let count = (400_000_000 / size).min(50_000);
        let mut samples = vec![Vec::new(); links.len()];
        for _ in 0..5 {
            for ((_, link), samples) in links.iter_mut().zip(&mut samples) {
                let start = get_cpu_ns();
                for (index, body) in source.chunks_exact(size).cycle().take(count).enumerate() {
                    let mut frame = Vec::with_capacity(size + 4);
                    let mut header = &[0u8; 4][..];
                    for batch in body.chunks(BATCH) {
                        link.transfer(std::mem::take(&mut header), batch, &mut io, &mut frame);
                    }
                    assert!(frame.len() == size + 4 && (index > 0 || frame[4..] == *body));
                }
                samples.push((get_cpu_ns() - start) / count as f64 / if size > 100 { size as f64 } else { 1.0 });
            }
        }
        for ((name, _), samples) in links.iter().zip(&mut samples) {
            samples.sort_by(f64::total_cmp);
            println!("{size:>7} {name:<20} median {:.3} range {:.3}-{:.3}", samples[2], samples[0], samples[4]);
        }
    }
}

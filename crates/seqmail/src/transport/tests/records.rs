//! The record layer, in memory, with an ordinary rustls connection as the peer.

use std::io::{Read, Write};

use rustls::AlertDescription::{
    BadRecordMac, DecodeError, IllegalParameter, RecordOverflow, UnexpectedMessage,
};
use rustls::crypto::aws_lc_rs::cipher_suite;
use rustls::crypto::{CipherSuiteCommon, ring};
use rustls::server::ServerSessionMemoryCache;
use rustls::{
    ClientConnection, Connection as RustlsConnection, ContentType, ServerConnection,
    SupportedCipherSuite, Tls13CipherSuite,
};

use super::*;
use crate::transport::buffered_session::BufferedSession;
use crate::transport::records::{MAX_SEALED_BYTES, RECORD_BYTES, get_record_length};

const DEFAULT_SUITE: SupportedCipherSuite = cipher_suite::TLS13_AES_128_GCM_SHA256;
const RECORD_OVERHEAD_BYTES: usize = 22;
const KEY_UPDATE_RECORD_BYTES: usize = RECORD_OVERHEAD_BYTES + 5;

#[test]
fn exchanges_data_and_key_updates_with_rustls() {
    let suites = [
        DEFAULT_SUITE,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
    ];
    for (suite, role) in suites.into_iter().flat_map(|suite| ROLES.map(|role| (suite, role))) {
        let mut link = Link::connect(suite, role);
        for length in [1, 2, 100, RECORD_BYTES - 1, RECORD_BYTES] {
            // Trailing zeros must not be taken for padding.
            let data = [generate_bytes(length, length / 2), vec![0; length.div_ceil(2)]].concat();
            link.peer.refresh_traffic_keys().unwrap();
            let record = link.seal_at_peer(&data);
            assert!(link.end.receive_bytes(&record, 1000).unwrap() == data);

            // The request is answered once, ahead of the next data.
            for update_bytes in [KEY_UPDATE_RECORD_BYTES, 0] {
                let records = link.end.seal_data(&data);
                assert_eq!(records.len(), update_bytes + RECORD_OVERHEAD_BYTES + length);
                assert!(link.open_at_peer(&records).unwrap() == data);
            }
        }
    }
}

#[test]
fn seals_at_most_the_confidentiality_limit_with_one_key() {
    let suite = DEFAULT_SUITE.tls13().unwrap();
    let common = CipherSuiteCommon { confidentiality_limit: 5, ..suite.common };
    let suite = Box::leak(Box::new(Tls13CipherSuite { common, ..*suite }));
    for role in ROLES {
        let mut link = Link::connect(SupportedCipherSuite::Tls13(suite), role);
        for index in 0..50 {
            // Each key seals four records of data, and then its own update.
            let update_bytes =
                if index % 4 == 0 && index > 0 { KEY_UPDATE_RECORD_BYTES } else { 0 };
            let records = link.end.seal_data(&[index]);
            assert_eq!(records.len(), update_bytes + RECORD_OVERHEAD_BYTES + 1);
            assert_eq!(link.open_at_peer(&records).unwrap(), [index]);
        }
    }
}

#[test]
fn completes_fragmented_handshake_that_data_follows() {
    for (role, read_bytes) in ROLES.into_iter().flat_map(|role| [1, 50, 9999].map(|n| (role, n))) {
        let mut link = Link::new(DEFAULT_SUITE, role, Some(32));
        link.peer.writer().write_all(b"first").unwrap();
        assert_eq!(link.run_handshake(read_bytes), b"first");
        let records = link.end.seal_data(b"second");
        assert_eq!(link.open_at_peer(&records).unwrap(), b"second");
    }
}

#[test]
fn releases_no_plaintext_of_corrupted_record() {
    for index in 0..RECORD_OVERHEAD_BYTES + 3 {
        let mut link = Link::connect(DEFAULT_SUITE, ROLES[index % 2]);
        let mut input = link.seal_at_peer(b"one");
        input[index] ^= 1;
        // Completes the record if its length has grown.
        input.extend(link.seal_at_peer(&[1; 300]));
        link.expect_alert(&input, if index < 3 { UnexpectedMessage } else { BadRecordMac });
    }
}

#[test]
fn rejects_reordered_repeated_truncated_and_oversized_records() {
    for role in ROLES {
        let mut link = Link::connect(DEFAULT_SUITE, role);
        let [first, second] = [b"one", b"two"].map(|data| link.seal_at_peer(data));
        link.expect_alert(&[second, first].concat(), BadRecordMac);

        let mut link = Link::connect(DEFAULT_SUITE, role);
        let record = link.seal_at_peer(b"one");
        assert_eq!(link.end.receive_bytes(&record, 100).unwrap(), b"one");
        link.expect_alert(&record, BadRecordMac);

        let mut link = Link::connect(DEFAULT_SUITE, role);
        let [first, second] = [b"one", b"two"].map(|data| link.seal_at_peer(data));
        assert_eq!(link.end.receive_bytes(&first[..first.len() - 1], 100).unwrap(), b"");
        // A byte that differs from the missing one completes the record.
        link.expect_alert(&[&[!first[first.len() - 1]], &second[..]].concat(), BadRecordMac);

        Link::connect(DEFAULT_SUITE, role).expect_alert(&[23, 3, 3, 0, 0], BadRecordMac);
        Link::connect(DEFAULT_SUITE, role).expect_alert(&[23, 3, 3, 0x40, 18], RecordOverflow);
        // An alert in plaintext, which anyone could have sent.
        Link::connect(DEFAULT_SUITE, role).expect_alert(&[21, 3, 3, 0, 2, 1, 0], UnexpectedMessage);
    }
}

#[test]
fn reports_alert_from_rustls() {
    let mut link = Link::connect(DEFAULT_SUITE, Role::Client);
    link.peer.send_close_notify();
    let alert = link.seal_at_peer(b"");
    let reason = link.end.receive_bytes(&alert, 100).unwrap_err();
    assert!(format!("{reason:?}").contains("CloseNotify"), "{reason:?}");
}

#[test]
fn removes_padding_and_reassembles_key_update() {
    let (mut client, mut server) = connect_sessions();
    let mut input = client.seal_plaintext(b"\0a\0\x17\0\0\0");
    input.extend(client.seal_plaintext(b"\x17\0"));
    input.extend(client.seal_plaintext(b"\x18\0\x16"));
    input.extend(client.seal_plaintext(b"\0\x01\x01\x16\0"));
    assert_eq!(server.receive_bytes(&input, 7).unwrap(), b"\0a\0");
    let answer = server.seal_data(b"b");
    assert_eq!(answer.len(), KEY_UPDATE_RECORD_BYTES + RECORD_OVERHEAD_BYTES + 1);
    assert_eq!(client.receive_bytes(&answer, 7).unwrap(), b"b");
}

#[test]
fn rejects_authentic_record_with_invalid_content() {
    let cases: [(&[&[u8]], _); 10] = [
        (&[b"\0\0\0"], UnexpectedMessage),
        (&[b"\x01\x14"], UnexpectedMessage), // ChangeCipherSpec
        (&[b"\x02\x15"], UnexpectedMessage), // Half of an alert
        (&[b"\x16"], UnexpectedMessage),     // An empty handshake fragment
        (&[b"\x04\0\0\0\x16"], UnexpectedMessage), // A ticket from a client
        (&[b"\x18\0\x16", b"data\x17"], UnexpectedMessage),
        (&[b"\x18\0\0\x01\0\x18\x16"], UnexpectedMessage),
        (&[b"\x18\0\0\x01\x02\x16"], IllegalParameter),
        (&[b"\x18\0\0\0\x16"], DecodeError),
        (&[b"\x18\x01\0\0\x16"], DecodeError),
    ];
    for (plaintexts, alert) in cases {
        let (mut client, mut server) = connect_sessions();
        let input: Vec<u8> = plaintexts.iter().flat_map(|p| client.seal_plaintext(p)).collect();
        let reason = server.receive_bytes(&input, 100).unwrap_err();
        assert!(
            format!("{reason:?}").contains(&format!("{alert:?}")),
            "{plaintexts:?}: {reason:?}"
        );
        assert_eq!(server.plaintext, b"");
    }
}

/// The role of the `Session`.
#[derive(Clone, Copy)]
enum Role {
    Client,
    Server,
}

const ROLES: [Role; 2] = [Role::Client, Role::Server];

impl BufferedSession {
    /// Passes `input` in reads of `read_bytes`, and returns the plaintext.
    fn receive_bytes(&mut self, input: &[u8], read_bytes: usize) -> Result<Vec<u8>, CloseReason> {
        input.chunks(read_bytes).try_for_each(|bytes| self.handle_read(bytes))?;
        Ok(std::mem::take(&mut self.plaintext))
    }

    fn seal_data(&mut self, data: &[u8]) -> Vec<u8> {
        let mut output = [0; MAX_SEALED_BYTES];
        let length = self.session.get_record_layer().unwrap().seal_data(&mut output, |plaintext| {
            plaintext[..data.len()].copy_from_slice(data);
            Ok::<_, CloseReason>(data.len())
        });
        output[..length.unwrap()].to_vec()
    }

    /// `plaintext` is a whole `TLSInnerPlaintext`: the content, its type and any padding.
    fn seal_plaintext(&mut self, plaintext: &[u8]) -> Vec<u8> {
        let (&last_byte, content) = plaintext.split_last().unwrap();
        let mut output = vec![0; RECORD_OVERHEAD_BYTES + content.len()];
        let records = self.session.get_record_layer().unwrap();
        records.seal_content(ContentType::from(last_byte), content, &mut output).unwrap();
        output
    }
}

struct Link {
    end: BufferedSession,
    peer: RustlsConnection,
}

impl Link {
    /// The peer always uses AWS-LC and the real limits. As a server, it also sends tickets.
    fn new(suite: SupportedCipherSuite, role: Role, max_fragment_size: Option<usize>) -> Self {
        let (certificate, private_key) = tls::generate_credentials().unwrap();
        let config =
            TlsConfig::with_cipher_suites(&certificate, &private_key, vec![suite]).unwrap();
        let peer_suites = rustls::crypto::aws_lc_rs::ALL_CIPHER_SUITES.to_vec();
        let peer_config =
            TlsConfig::with_cipher_suites(&certificate, &private_key, peer_suites).unwrap();
        let (session, peer) = match role {
            Role::Client => {
                let mut server = Arc::unwrap_or_clone(peer_config.server);
                server.max_fragment_size = max_fragment_size;
                server.session_storage = ServerSessionMemoryCache::new(4);
                server.send_tls13_tickets = 2;
                (config.start_client(), ServerConnection::new(server.into()).unwrap().into())
            }
            Role::Server => {
                let mut client = Arc::unwrap_or_clone(peer_config.client);
                client.max_fragment_size = max_fragment_size;
                let name = tls::SERVER_NAME.try_into().unwrap();
                (config.start_server(), ClientConnection::new(client.into(), name).unwrap().into())
            }
        };
        Self { end: BufferedSession::new(session.unwrap()), peer }
    }

    fn connect(suite: SupportedCipherSuite, role: Role) -> Self {
        let mut link = Self::new(suite, role, None);
        link.run_handshake(usize::MAX);
        assert_eq!(link.peer.negotiated_cipher_suite().unwrap().suite(), suite.suite());
        link
    }

    /// Returns the plaintext that the peer sent with its last flight.
    fn run_handshake(&mut self, read_bytes: usize) -> Vec<u8> {
        let mut plaintext = Vec::new();
        while self.peer.is_handshaking() {
            let flight = std::mem::take(&mut self.end.response);
            self.open_at_peer(&flight).unwrap();
            let flight = self.seal_at_peer(b"");
            assert!(get_record_length(&flight).is_some(), "the handshake has stalled");
            plaintext = self.end.receive_bytes(&flight, read_bytes).unwrap();
        }
        plaintext
    }

    fn seal_at_peer(&mut self, data: &[u8]) -> Vec<u8> {
        self.peer.writer().write_all(data).unwrap();
        let mut output = Vec::new();
        while self.peer.wants_write() {
            self.peer.write_tls(&mut output).unwrap();
        }
        output
    }

    fn open_at_peer(&mut self, mut input: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let mut length = 0;
        while !input.is_empty() {
            self.peer.read_tls(&mut input).unwrap();
            length = self.peer.process_new_packets()?.plaintext_bytes_to_read();
        }
        let mut plaintext = vec![0; length];
        self.peer.reader().read_exact(&mut plaintext).unwrap();
        Ok(plaintext)
    }

    /// The session must release nothing of `input`, send `alert`, and refuse further use.
    fn expect_alert(&mut self, input: &[u8], alert: rustls::AlertDescription) {
        assert!(matches!(self.end.receive_bytes(input, 1000), Err(CloseReason::Failed(_))));
        let record = self.seal_at_peer(b"valid");
        assert!(self.end.receive_bytes(&record, 1000).is_err());
        assert_eq!(self.end.plaintext, b"");
        assert!(self.end.session.get_record_layer().is_none());
        let response = std::mem::take(&mut self.end.response);
        assert_eq!(self.open_at_peer(&response), Err(rustls::Error::AlertReceived(alert)));
    }
}

/// Returns a client and a server. rustls cannot send padding or invalid content.
fn connect_sessions() -> (BufferedSession, BufferedSession) {
    let config = generate_cluster().get_tls_config().clone();
    let [mut client, mut server] = [config.start_client(), config.start_server()]
        .map(|session| BufferedSession::new(session.unwrap()));
    while !server.session.is_established() {
        server.receive_bytes(&std::mem::take(&mut client.response), usize::MAX).unwrap();
        client.receive_bytes(&std::mem::take(&mut server.response), usize::MAX).unwrap();
    }
    (client, server)
}

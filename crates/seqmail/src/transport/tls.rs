//! Mutual TLS 1.3 over caller-owned buffers.
//!
//! Every member of a cluster presents the same self-signed certificate, which is also the only
//! trust anchor. A handshake therefore proves that both ends hold the cluster's private key.

use std::sync::Arc;
use std::time::Duration;

use rustls::client::{Resumption, UnbufferedClientConnection};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{
    NoServerSessionStorage, UnbufferedServerConnection, VerifierBuilderError, WebPkiClientVerifier,
};
use rustls::time_provider::TimeProvider;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::version::TLS13;
use rustls::{AlertDescription, ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite};
use seqmail_core::io::CloseReason;

/// The most plaintext in one TLS record.
pub const RECORD_BYTES: usize = 16 << 10;

pub const SERVER_NAME: &str = "cluster.seqmail.invalid";

/// Returns a new certificate and its private key, both in PEM format.
pub fn generate_credentials() -> Result<(String, String), rcgen::Error> {
    let key_pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
    let mut parameters = rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?;
    parameters.distinguished_name.push(rcgen::DnType::CommonName, SERVER_NAME);
    parameters.not_before = rcgen::date_time_ymd(1975, 1, 1);
    parameters.not_after = rcgen::date_time_ymd(4096, 1, 1);
    Ok((parameters.self_signed(&key_pair)?.pem(), key_pair.serialize_pem()))
}

/// The settings for both ends of a connection.
#[derive(Clone)]
pub struct TlsConfig {
    pub(super) client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("certificate is not a PEM certificate: {0}")]
    Certificate(pem::Error),
    /// Carries no cause, because a PEM error can quote its input.
    #[error("private_key is not a PEM private key")]
    PrivateKey,
    #[error("certificate and private_key are not a usable pair: {0}")]
    Pair(#[from] rustls::Error),
    #[error("certificate is not usable as a trust anchor: {0}")]
    TrustAnchor(#[from] VerifierBuilderError),
}

impl TlsConfig {
    /// Both arguments are in PEM format.
    pub fn new(certificate: &str, private_key: &str) -> Result<Self, CredentialError> {
        let cipher_suites = vec![
            choose_aes_implementation(),
            cipher_suite::TLS13_AES_256_GCM_SHA384,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ];
        Self::with_cipher_suites(certificate, private_key, cipher_suites)
    }

    pub fn with_cipher_suites(
        certificate: &str,
        private_key: &str,
        cipher_suites: Vec<SupportedCipherSuite>,
    ) -> Result<Self, CredentialError> {
        let certificate = CertificateDer::from_pem_slice(certificate.as_bytes())
            .map_err(CredentialError::Certificate)?;
        let private_key = PrivateKeyDer::from_pem_slice(private_key.as_bytes())
            .map_err(|_| CredentialError::PrivateKey)?;
        let kx_groups = vec![kx_group::X25519];
        let provider = Arc::new(CryptoProvider { cipher_suites, kx_groups, ..default_provider() });
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        let roots = Arc::new(roots);

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], private_key.clone_key())?;
        client.resumption = Resumption::disabled();

        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], private_key)?;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.ignore_client_order = true;
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn start_client(&self) -> Result<Session, CloseReason> {
        let name = ServerName::try_from(SERVER_NAME).expect("SERVER_NAME is a DNS name");
        let connection = UnbufferedClientConnection::new(self.client.clone(), name);
        Ok(Session::Client(connection.map_err(classify_error)?))
    }

    pub fn start_server(&self) -> Result<Session, CloseReason> {
        let connection = UnbufferedServerConnection::new(self.server.clone());
        Ok(Session::Server(connection.map_err(classify_error)?))
    }
}

/// One end of a TLS connection. It owns no buffers, and rustls refreshes its traffic keys.
pub enum Session {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

impl Session {
    pub fn is_handshaking(&self) -> bool {
        match self {
            Self::Client(connection) => connection.is_handshaking(),
            Self::Server(connection) => connection.is_handshaking(),
        }
    }

    /// Decrypts the complete records of `input` in place and passes their plaintext to `consume`.
    /// Appends handshake messages to `output`, and after an error the alert that reports it.
    ///
    /// Returns the length of the processed prefix. The next `input` must start with the remainder.
    pub fn decrypt(
        &mut self,
        input: &mut [u8],
        output: &mut Vec<u8>,
        mut consume: impl FnMut(&[u8]) -> Result<(), CloseReason>,
    ) -> Result<usize, CloseReason> {
        let mut offset = 0;
        loop {
            let input = &mut input[offset..];
            let step = match self {
                Self::Client(end) => {
                    handle_status(end.process_tls_records(input), output, &mut consume)
                }
                Self::Server(end) => {
                    handle_status(end.process_tls_records(input), output, &mut consume)
                }
            };
            match step {
                Ok(Step { discard, is_idle: true }) => return Ok(offset + discard),
                Ok(Step { discard, is_idle: false }) => offset += discard,
                Err(reason) => {
                    self.append_alert(output);
                    return Err(reason);
                }
            }
        }
    }

    /// Writes the records for `plaintext` to `output`, and returns their length.
    ///
    /// The handshake must be complete. `remainder` is the input that `decrypt` left unprocessed,
    /// and `output` has at least `get_ciphertext_bound(plaintext.len())` bytes.
    pub fn encrypt(
        &mut self,
        plaintext: &[u8],
        remainder: &mut [u8],
        output: &mut [u8],
    ) -> Result<usize, CloseReason> {
        match self {
            Self::Client(end) => {
                encrypt_records(end.process_tls_records(remainder), plaintext, output)
            }
            Self::Server(end) => {
                encrypt_records(end.process_tls_records(remainder), plaintext, output)
            }
        }
    }

    fn append_alert(&mut self, output: &mut Vec<u8>) {
        let mut ignore = |_: &[u8]| Ok(());
        // With a message queued, rustls returns it before it looks at the input.
        let _ = match self {
            Self::Client(end) if end.wants_write() => {
                handle_status(end.process_tls_records(&mut []), output, &mut ignore)
            }
            Self::Server(end) if end.wants_write() => {
                handle_status(end.process_tls_records(&mut []), output, &mut ignore)
            }
            _ => return,
        };
    }
}

/// The most output for `plaintext_bytes` in one `Session::encrypt` call, key updates included.
pub const fn get_ciphertext_bound(plaintext_bytes: usize) -> usize {
    plaintext_bytes + plaintext_bytes.div_ceil(RECORD_BYTES) * 32 + 256
}

/// Both implement the same suite. AWS-LC uses vector AES instructions only with AVX-512, and ring
/// also with AVX2, as on AMD Zen 3. See `journal/transport.md`.
fn choose_aes_implementation() -> SupportedCipherSuite {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        return rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    cipher_suite::TLS13_AES_128_GCM_SHA256
}

/// Certificates are checked against a constant time, so no clock step can break a handshake.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_700_000_000)))
    }
}

struct Step {
    /// The number of input bytes that rustls has finished with.
    discard: usize,
    /// No progress is possible without more input.
    is_idle: bool,
}

fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    output: &mut Vec<u8>,
    consume: &mut impl FnMut(&[u8]) -> Result<(), CloseReason>,
) -> Result<Step, CloseReason> {
    let mut step = Step { discard: status.discard, is_idle: false };
    match status.state.map_err(classify_error)? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record() {
                let record = record.map_err(classify_error)?;
                step.discard += record.discard;
                consume(record.payload)?;
            }
        }
        ConnectionState::EncodeTlsData(mut data) => {
            let start = output.len();
            // An empty buffer makes rustls report the size that it needs.
            if let Err(rustls::unbuffered::EncodeError::InsufficientSize(error)) =
                data.encode(&mut [])
            {
                output.resize(start + error.required_size, 0);
            }
            data.encode(&mut output[start..]).map_err(describe_failure)?;
        }
        ConnectionState::TransmitTlsData(data) => data.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => step.is_idle = true,
        state => {
            return Err(describe_failure(format_args!("the peer ended the session ({state:?})")));
        }
    }
    Ok(step)
}

fn encrypt_records<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    plaintext: &[u8],
    output: &mut [u8],
) -> Result<usize, CloseReason> {
    match status.state.map_err(classify_error)? {
        ConnectionState::WriteTraffic(mut traffic) if status.discard == 0 => {
            traffic.encrypt(plaintext, output).map_err(describe_failure)
        }
        state => Err(describe_failure(format_args!("cannot encrypt in state {state:?}"))),
    }
}

fn classify_error(error: rustls::Error) -> CloseReason {
    use AlertDescription::{BadCertificate, CertificateRequired, DecryptError, UnknownCA};
    // The `DecryptError` alert reports a bad handshake signature. Corruption is `BadRecordMac`.
    match error {
        rustls::Error::InvalidCertificate(_)
        | rustls::Error::NoCertificatesPresented
        | rustls::Error::AlertReceived(
            BadCertificate | CertificateRequired | DecryptError | UnknownCA,
        ) => {
            CloseReason::Unauthenticated(format!("the peer uses a different cluster key ({error})"))
        }
        _ => describe_failure(error),
    }
}

fn describe_failure(error: impl std::fmt::Display) -> CloseReason {
    CloseReason::Failed(format!("TLS error: {error}"))
}

//! The credentials and settings for mutual TLS 1.3.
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
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite};
use seqmail_core::io::CloseReason;

use super::session::{HandshakeConnection, Session, classify_error};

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
    pub(super) server: Arc<ServerConfig>,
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
        client.enable_secret_extraction = true;

        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], private_key)?;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.ignore_client_order = true;
        server.enable_secret_extraction = true;
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn start_client(&self) -> Result<Session, CloseReason> {
        let name = ServerName::try_from(SERVER_NAME).expect("SERVER_NAME is a DNS name");
        let connection = UnbufferedClientConnection::new(self.client.clone(), name);
        Ok(Session::new(HandshakeConnection::Client(connection.map_err(classify_error)?)))
    }

    pub fn start_server(&self) -> Result<Session, CloseReason> {
        let connection = UnbufferedServerConnection::new(self.server.clone());
        Ok(Session::new(HandshakeConnection::Server(connection.map_err(classify_error)?)))
    }
}

/// Both implement the same suite. AWS-LC uses vector AES instructions only with AVX-512, and ring
/// also with AVX2, as on AMD Zen 3. See `journal/design/transport.md`.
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

//! The cluster file: the identity, seed addresses and key of one cluster.

use std::collections::HashSet;
use std::fmt;
use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::pki_types::DnsName;
use serde::{Deserialize, Serialize};

use crate::creation_record::CreationRecord;
use crate::memory_cluster::Simulator;
use crate::transport::Redirects;
use crate::transport::tls::{self, TlsConfig};

const FORMAT_VERSION: i64 = 1;
/// Far above the size of a file that lists thousands of nodes.
const MAX_FILE_BYTES: u64 = 4 << 20;
const HEADER: &str =
    "# A seqmail cluster file. Keep it secret: it grants full access to the cluster.\n";

/// Everything that a node or client needs to join one cluster. It contains the cluster's key.
///
/// It belongs to one creation, whose id is recorded beside the file. Clones share that record.
#[derive(Clone)]
pub struct ClusterFile {
    cluster_id: u64,
    addresses: Vec<String>,
    certificate: String,
    private_key: String,
    tls_config: TlsConfig,
    redirects: Redirects,
    creation: CreationRecord,
    /// Replaces the network, for a `MemoryCluster`.
    simulator: Option<Arc<Simulator>>,
}

/// Why a cluster file could not be generated, loaded or saved.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ClusterFileError {
    #[error("cannot read cluster file {path}: {error}")]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write cluster file {path}: {error}")]
    Write { path: PathBuf, error: io::Error },
    #[error("cluster file {path} already exists")]
    AlreadyExists { path: PathBuf },
    #[error("invalid cluster file {path}: {reason}")]
    Invalid { path: PathBuf, reason: String },
    #[error("cannot read creation record {path}: {error}")]
    ReadCreation { path: PathBuf, error: io::Error },
    #[error("invalid node address {address:?}: {reason}")]
    InvalidAddress { address: String, reason: &'static str },
    #[error("node address {address:?} is listed more than once")]
    DuplicateAddress { address: String },
    #[error("a cluster needs at least 2 node addresses, found {count}")]
    TooFewAddresses { count: usize },
    #[error("cannot generate the cluster key: {0}")]
    GenerateKey(String),
}

impl ClusterFile {
    /// Generates a new cluster id and key for the nodes at `addresses` (each `HOST:PORT`).
    pub fn generate(addresses: Vec<String>) -> Result<Self, ClusterFileError> {
        let addresses = validate_addresses(addresses)?;
        let generate = || -> Result<Self, Box<dyn std::error::Error>> {
            let cluster_id = aws_lc_rs::rand::generate(&aws_lc_rs::rand::SystemRandom::new())?;
            let cluster_id = u64::from_le_bytes(cluster_id.expose());
            let (certificate, private_key) = tls::generate_credentials()?;
            let tls_config = TlsConfig::new(&certificate, &private_key)?;
            let (redirects, creation) = Default::default();
            Ok(Self {
                cluster_id,
                addresses,
                certificate,
                private_key,
                tls_config,
                redirects,
                creation,
                simulator: None,
            })
        };
        generate().map_err(|error| ClusterFileError::GenerateKey(error.to_string()))
    }

    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ClusterFileError> {
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
            .map_err(|error| ClusterFileError::Read { path: path.into(), error })?;
        let cluster = Self::parse(&bytes)
            .map_err(|reason| ClusterFileError::Invalid { path: path.into(), reason })?;
        let creation = CreationRecord::load(path, cluster.cluster_id)?;
        Ok(Self { redirects: Redirects::load(path), creation, ..cluster })
    }

    /// Records, beside the cluster file at `path`, that the node which the cluster knows as `address`
    /// now listens at `current_address`. Every process that has loaded that file follows it.
    pub fn redirect_node(
        path: &Path,
        address: &str,
        current_address: &str,
    ) -> Result<(), ClusterFileError> {
        for address in [address, current_address] {
            canonicalize_address(address).map_err(|reason| ClusterFileError::InvalidAddress {
                address: address.to_owned(),
                reason,
            })?;
        }
        Redirects::save(path, address, current_address)
            .map_err(|error| ClusterFileError::Write { path: path.into(), error })
    }

    /// Writes a new file at `path`, readable only by its owner. Never overwrites a file, and the
    /// file appears complete, so machines that share a directory may race to write it.
    /// A recorded creation is copied too.
    pub fn save_new(&self, path: &Path) -> Result<(), ClusterFileError> {
        // The data directories are unusable without this file, so it must survive a power loss.
        write_new_file(path, &self.format(), 0o600).map_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists => ClusterFileError::AlreadyExists { path: path.into() },
            _ => ClusterFileError::Write { path: path.into(), error },
        })?;
        self.creation.copy_beside(path, self.cluster_id)
    }

    /// The random id that distinguishes this cluster from every other.
    pub fn get_cluster_id(&self) -> u64 {
        self.cluster_id
    }

    /// The `HOST:PORT` of each listed node.
    pub fn get_addresses(&self) -> &[String] {
        &self.addresses
    }

    /// The listed addresses, after redirects.
    pub(crate) fn iter_current_addresses(&self) -> impl Iterator<Item = String> {
        self.addresses.iter().map(|address| self.redirects.get_current_address(address))
    }

    pub(crate) fn get_redirects(&self) -> &Redirects {
        &self.redirects
    }

    pub(crate) fn get_creation_record(&self) -> &CreationRecord {
        &self.creation
    }

    pub(crate) fn with_simulator(self, simulator: Arc<Simulator>) -> Self {
        Self { simulator: Some(simulator), ..self }
    }

    pub(crate) fn get_simulator(&self) -> Option<&Arc<Simulator>> {
        self.simulator.as_ref()
    }

    pub(crate) fn get_tls_config(&self) -> &TlsConfig {
        &self.tls_config
    }

    fn parse(bytes: &[u8]) -> Result<Self, String> {
        if bytes.len() as u64 > MAX_FILE_BYTES {
            return Err(format!("it exceeds the limit of {MAX_FILE_BYTES} bytes"));
        }
        let text = str::from_utf8(bytes).map_err(|error| format!("expected UTF-8: {error}"))?;
        // The version comes first, because another version may have other keys.
        let Version { format_version } = parse_toml(text)?;
        if format_version != FORMAT_VERSION {
            return Err(format!(
                "format_version is {format_version}, but this program reads version {FORMAT_VERSION}"
            ));
        }
        let Document { cluster_id, addresses, certificate, private_key, .. } = parse_toml(text)?;
        Ok(Self {
            cluster_id: u64::from_str_radix(&cluster_id, 16)
                .ok()
                .filter(|_| cluster_id.len() == 16)
                .ok_or_else(|| format!("cluster_id {cluster_id:?} is not 16 hexadecimal digits"))?,
            addresses: validate_addresses(addresses).map_err(|error| error.to_string())?,
            tls_config: TlsConfig::new(&certificate, &private_key)
                .map_err(|error| error.to_string())?,
            certificate,
            private_key,
            redirects: Redirects::default(),
            creation: CreationRecord::default(),
            simulator: None,
        })
    }

    fn format(&self) -> String {
        let document = Document {
            format_version: FORMAT_VERSION,
            cluster_id: format!("{:016x}", self.cluster_id),
            addresses: self.addresses.clone(),
            certificate: self.certificate.clone(),
            private_key: self.private_key.clone(),
        };
        HEADER.to_owned() + &toml::to_string_pretty(&document).expect("every field is valid TOML")
    }
}

impl fmt::Debug for ClusterFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ClusterFile")
            .field("cluster_id", &format_args!("{:016x}", self.cluster_id))
            .field("addresses", &self.addresses)
            .finish_non_exhaustive()
    }
}

#[derive(Deserialize)]
struct Version {
    format_version: i64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    format_version: i64,
    /// Hexadecimal, because TOML integers are signed.
    cluster_id: String,
    addresses: Vec<String>,
    certificate: String,
    private_key: String,
}

/// Creates `path` durably and with all of `content`, or fails with `AlreadyExists`.
pub(crate) fn write_new_file(path: &Path, content: &str, mode: u32) -> io::Result<()> {
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    let directory = directory.unwrap_or(Path::new("."));
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory)?;
    file.write_all(content.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    File::open(directory)?.sync_all()
}

/// Reports only the line number: the parser's own message quotes the line, which may hold the key.
fn parse_toml<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| match error.span() {
        Some(span) if span != (0..0) => {
            let newline_count = text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
            format!("line {}: {}", newline_count + 1, error.message())
        }
        _ => error.message().to_owned(),
    })
}

/// Returns the addresses without surrounding whitespace.
fn validate_addresses(addresses: Vec<String>) -> Result<Vec<String>, ClusterFileError> {
    let addresses: Vec<String> = addresses.iter().map(|address| address.trim().into()).collect();
    let mut canonical_addresses = HashSet::new();
    for address in &addresses {
        let canonical = canonicalize_address(address).map_err(|reason| {
            ClusterFileError::InvalidAddress { address: address.clone(), reason }
        })?;
        if !canonical_addresses.insert(canonical) {
            return Err(ClusterFileError::DuplicateAddress { address: address.clone() });
        }
    }
    match addresses.len() {
        count @ ..2 => Err(ClusterFileError::TooFewAddresses { count }),
        _ => Ok(addresses),
    }
}

/// Returns a spelling of `address` that is equal for equal hosts and ports.
pub(crate) fn canonicalize_address(address: &str) -> Result<String, &'static str> {
    let (host, port) = address.rsplit_once(':').ok_or("expected HOST:PORT")?;
    let port =
        port.parse::<std::num::NonZeroU16>().map_err(|_| "expected a port from 1 to 65535")?;
    match address.parse::<SocketAddr>() {
        Ok(parsed) if parsed.ip().is_unspecified() => Err("peers cannot dial a wildcard address"),
        Ok(parsed) => Ok(parsed.to_string()),
        Err(_) if DnsName::try_from(host).is_ok() => {
            Ok(format!("{}:{port}", host.to_ascii_lowercase()))
        }
        Err(_) => Err("expected a host name, an IPv4 address, or an IPv6 address in brackets"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_cluster(addresses: &[&str]) -> Result<ClusterFile, ClusterFileError> {
        ClusterFile::generate(addresses.iter().map(|&address| address.into()).collect())
    }

    fn generate_valid_cluster() -> ClusterFile {
        generate_cluster(&["node-1.example:7000", " 127.0.0.1:7000", "[::1]:7000"]).unwrap()
    }

    fn get_key_line(cluster: &ClusterFile) -> &str {
        cluster.private_key.lines().nth(1).unwrap()
    }

    #[test]
    fn saves_private_file_and_never_overwrites() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster.toml");
        let cluster = generate_valid_cluster();
        cluster.save_new(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let error = generate_valid_cluster().save_new(&path).unwrap_err();
        assert!(matches!(error, ClusterFileError::AlreadyExists { .. }));

        let loaded = ClusterFile::load(&path).unwrap();
        assert_eq!(loaded.format(), cluster.format());
        assert_eq!(loaded.get_addresses(), ["node-1.example:7000", "127.0.0.1:7000", "[::1]:7000"]);
    }

    #[test]
    fn reads_crlf_and_byte_order_mark() {
        let cluster = generate_valid_cluster();
        let text = format!("\u{FEFF}{}", cluster.format().replace('\n', "\r\n"));
        let parsed = ClusterFile::parse(text.as_bytes()).unwrap();
        assert_eq!(format!("{parsed:?}"), format!("{cluster:?}"));
    }

    #[test]
    fn rejects_invalid_addresses() {
        for (address, expected) in [
            ("host", "expected HOST:PORT"),
            ("", "expected HOST:PORT"),
            ("host:0", "expected a port"),
            ("host:65536", "expected a port"),
            (":7000", "expected a host name"),
            ("::1:7000", "in brackets"),
            ("tcp://host:7000", "expected a host name"),
            ("10.0.0.256:7000", "expected a host name"),
            ("0.0.0.0:7000", "wildcard"),
            ("FIRST:07000", "more than once"),
        ] {
            let error = generate_cluster(&["first:7000", address]).unwrap_err().to_string();
            assert!(error.contains(expected) && error.contains(address), "{address}: {error}");
        }
        let error = generate_cluster(&["first:7000"]).unwrap_err();
        assert!(matches!(error, ClusterFileError::TooFewAddresses { count: 1 }));
    }

    #[test]
    fn names_cause_of_invalid_file_without_quoting_key() {
        let (cluster, other) = (generate_valid_cluster(), generate_valid_cluster());
        let (text, key_line) = (cluster.format(), get_key_line(&cluster));
        for (text, expected) in [
            (text.replace("addresses", "adresses"), "line 4: unknown field `adresses`"),
            (text.replace("version = 1", "version = 2\nnew_key = 1"), "format_version is 2"),
            (text.replace("cluster_id = \"", "cluster_id = \"0"), "16 hexadecimal digits"),
            (text.replace("[::1]", "127.0.0.1"), "more than once"),
            (text.replace(key_line, get_key_line(&other)), "private_key"),
            (text.replace("BEGIN PRIVATE", "BEGIN"), "private_key is not a PEM"),
            (text.replace("BEGIN CERTIFICATE", "BEGIN"), "certificate is not a PEM"),
            (text.replace(key_line, &format!("{key_line}\\?")), "line "),
            (String::new(), "missing field `format_version`"),
            ("#".repeat(MAX_FILE_BYTES as usize + 1), "exceeds the limit"),
        ] {
            let error = ClusterFile::parse(text.as_bytes()).unwrap_err();
            assert!(error.contains(expected) && !error.contains(key_line), "{expected}: {error}");
        }
    }

    #[test]
    fn omits_key_from_debug_output() {
        let cluster = generate_valid_cluster();
        let output = format!("{cluster:#?}");
        assert!(output.contains("node-1.example") && !output.contains(get_key_line(&cluster)));
    }
}

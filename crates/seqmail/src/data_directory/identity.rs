//! The identity file: whose data a directory holds.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::Path;

use crc_fast::crc32_iscsi;
use seqmail_core::format::codec::Reader;
use seqmail_core::format::{
    DecodeError, FORMAT_VERSION, READABLE_FORMAT_VERSIONS, append_value, decode_value,
};
use seqmail_core::id::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::DataDirectoryError;
use super::application::{ApplicationRecord, ApplicationRecordVersion3, ApplicationRecordVersion4};
use super::files::{PathContext, sync_path, write_atomically};

pub(super) const IDENTITY_FILE: &str = "identity";

const MAGIC: &[u8] = b"SQMI";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Identity {
    pub cluster_id: u64,
    pub node_id: NodeId,
    /// Covers every segment file that has been written to. Without it, a journal that has lost its
    /// last files would look like a valid, shorter one.
    pub segment_count: u32,
    pub application: ApplicationRecord,
}

impl Identity {
    pub fn generate(cluster_id: u64) -> std::io::Result<Self> {
        let node_id = NodeId(getrandom::u64()?.max(1));
        Ok(Self {
            cluster_id,
            node_id,
            segment_count: 0,
            application: ApplicationRecord::default(),
        })
    }

    /// Returns `None` if `directory` has no identity file.
    pub fn load(directory: &Path) -> Result<Option<Self>, DataDirectoryError> {
        let path = directory.join(IDENTITY_FILE);
        let content = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_path("read", &path)?,
        };
        let corruption = || DataDirectoryError::CorruptIdentity { path: path.clone() };
        let (covered, _) = content
            .split_last_chunk()
            .filter(|(covered, checksum)| crc32_iscsi(covered).to_le_bytes() == **checksum)
            .ok_or_else(corruption)?;
        let mut reader = Reader::new(covered.strip_prefix(MAGIC).ok_or_else(corruption)?);
        let version = reader.read_value().map_err(|_| corruption())?;
        if !READABLE_FORMAT_VERSIONS.contains(&version) {
            return Err(DataDirectoryError::UnsupportedVersion { path: directory.into(), version });
        }
        let identity = match version {
            ..=3 => {
                Self::decode_earlier_version::<ApplicationRecordVersion3>(reader.get_remainder())
            }
            4 => Self::decode_earlier_version::<ApplicationRecordVersion4>(reader.get_remainder()),
            _ => decode_value(reader.get_remainder()),
        };
        identity.map(Some).map_err(|_| corruption())
    }

    fn decode_earlier_version<R: DeserializeOwned + Into<ApplicationRecord>>(
        bytes: &[u8],
    ) -> Result<Self, DecodeError> {
        let (cluster_id, node_id, segment_count, application): (_, _, _, R) = decode_value(bytes)?;
        Ok(Self { cluster_id, node_id, segment_count, application: application.into() })
    }

    /// Replaces the identity file of `directory`, atomically and durably. An equal file is kept, so
    /// that a node starts on a full disk.
    pub fn save(&self, directory: &Path) -> std::io::Result<()> {
        let (path, content) = (directory.join(IDENTITY_FILE), self.encode(FORMAT_VERSION));
        if fs::read(&path).is_ok_and(|stored| stored == content) {
            return sync_path(&path).and_then(|()| sync_path(directory));
        }
        write_atomically(&path, |file| file.write_all(&content))
    }

    pub fn encode(&self, version: u32) -> Vec<u8> {
        let mut content = MAGIC.to_vec();
        append_value(&mut content, &(version, self));
        content.extend(crc32_iscsi(&content).to_le_bytes());
        content
    }
}

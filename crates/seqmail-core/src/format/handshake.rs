//! The first frame that each end of a connection sends.

use serde::{Deserialize, Serialize};

use super::code::{CodeMismatch, NodeCode, check_code};
use super::{DecodeError, WIRE_VERSION, append_value, decode_value};
use crate::id::{CreationId, GroupId, NodeId};
pub use crate::types::NodeHello;
use crate::types::{FormatChange, TypeFormats, VoterGroupMismatch};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub cluster_id: u64,
    /// `None` from a process that has no recorded creation, and has not learned one yet.
    pub creation_id: Option<CreationId>,
    /// The application's name and version. `None` from a tool that works with any application.
    pub application: Option<String>,
    /// `None` from a client.
    pub node: Option<NodeHello>,
    /// `None` from a client, which can be another program.
    pub code: Option<NodeCode>,
    /// The sender has dialed this connection for control messages, beside its link.
    pub is_control: bool,
    /// The node that the sender has dialed for a link. It closes the connection if another answers.
    pub expected_node_id: Option<NodeId>,
    /// The sender is a node that its controller has admitted since it started.
    pub is_joined: bool,
    /// The table version that last admitted the sender's process, or 0.
    pub last_join_version: u64,
    /// The addresses of the sender's cluster file, from a process that has not been admitted yet.
    pub seed_addresses: Vec<String>,
    /// Empty from a tool that works with any application.
    pub formats: TypeFormats,
}

/// Why a peer is rejected. Retrying does not help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    #[error("the peer uses wire format version {0}, and this program uses {WIRE_VERSION}")]
    FormatVersion(u32),
    #[error("the peer belongs to cluster {peer:016x}, not to cluster {local:016x}")]
    ClusterId { local: u64, peer: u64 },
    #[error(
        "the peer belongs to creation {peer} of the cluster, not to creation {local}, and a cluster \
         file serves only one create or restore; stop the nodes of the obsolete creation, and copy \
         the cluster file together with the file cluster-*.creation from a current node"
    )]
    Creation { local: CreationId, peer: CreationId },
    #[error("the peer runs application {peer:?}, and this program is {local:?}")]
    Application { local: String, peer: String },
    #[error(transparent)]
    Code(#[from] Box<CodeMismatch>),
    #[error("the peer has another placement for group {0}, and a group's placement never changes")]
    Placement(GroupId),
    #[error(
        "the peer has group {} with the voter groups {:?}, and this node has {:?}; only the restore \
         of a checkpoint can change them",
        .0.group, .0.found, .0.expected
    )]
    VoterGroups(Box<VoterGroupMismatch>),
    #[error(
        "the peer has {0}; use the cluster's types, which only the restore of a checkpoint can change"
    )]
    Format(Box<FormatChange>),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

impl Hello {
    /// The version comes first, at a fixed size, so that every release can name a mismatch.
    pub fn encode(&self) -> Vec<u8> {
        let mut buffer = WIRE_VERSION.to_le_bytes().to_vec();
        append_value(&mut buffer, self);
        buffer
    }

    pub(crate) fn decode(frame: &[u8]) -> Result<Self, HandshakeError> {
        let (version, body) = frame.split_first_chunk().ok_or(DecodeError("truncated hello"))?;
        let version = u32::from_le_bytes(*version);
        if version != WIRE_VERSION {
            return Err(HandshakeError::FormatVersion(version));
        }
        Ok(decode_value(body)?)
    }

    /// Decodes the peer's first frame and checks it against `self`.
    pub fn accept_peer(&self, frame: &[u8]) -> Result<Self, HandshakeError> {
        let peer = Self::decode(frame)?;
        if peer.cluster_id != self.cluster_id {
            return Err(HandshakeError::ClusterId {
                local: self.cluster_id,
                peer: peer.cluster_id,
            });
        }
        match (
            self.application.as_ref().zip(peer.application.as_ref()),
            self.creation_id.zip(peer.creation_id),
        ) {
            (Some((local, peer)), _) if local != peer => {
                Err(HandshakeError::Application { local: local.clone(), peer: peer.clone() })
            }
            (_, Some((local, peer))) if local != peer => {
                Err(HandshakeError::Creation { local, peer })
            }
            _ => {
                check_code(self.code.as_ref(), peer.code.as_ref())?;
                if let Some((local, peer)) = self.code.as_ref().zip(peer.code.as_ref()) {
                    if let Some(group) = local.find_changed_placement(peer) {
                        return Err(HandshakeError::Placement(group));
                    }
                    (local.voter_groups.check_agreement(&peer.voter_groups))
                        .map_err(|mismatch| HandshakeError::VoterGroups(mismatch.into()))?;
                }
                match self.formats.find_conflict(&peer.formats) {
                    Some(change) => Err(HandshakeError::Format(change.into())),
                    None => Ok(peer),
                }
            }
        }
    }
}

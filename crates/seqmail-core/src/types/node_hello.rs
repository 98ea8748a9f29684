//! How a node introduces itself, in a handshake and to the controller.

use serde::{Deserialize, Serialize};

use crate::id::{Incarnation, NodeId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeHello {
    pub node_id: NodeId,
    pub incarnation: Incarnation,
    pub address: String,
    pub machine: String,
    pub rack: Option<String>,
    /// 0 while the node has no table.
    pub table_version: u64,
}

//! What nodes tell each other about processes that ended inside a handler.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::id::{ActorId, Incarnation, NodeId};

/// A process of node `node_id` ended during a turn of `actor`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crash {
    pub actor: ActorId,
    /// What `TurnBatch::get_source` returned.
    pub source: Option<NonZeroU64>,
    pub node_id: NodeId,
    pub incarnation: Incarnation,
    pub machine: String,
    /// The fatal signal that the turn's own thread raised. Without one, the turn may be innocent.
    /// [`OUTSIDE_KILL`] says that it probably is.
    pub signal: Option<String>,
}

/// The node's supervisor has seen a SIGKILL without a lack of memory, during a long turn.
pub const OUTSIDE_KILL: &str = "SIGKILL";

impl Crash {
    pub fn is_outside_kill(&self) -> bool {
        self.signal.as_deref() == Some(OUTSIDE_KILL)
    }

    /// Returns the signal, if the turn's own thread has raised it.
    pub fn get_own_signal(&self) -> Option<&str> {
        self.signal.as_deref().filter(|_| !self.is_outside_kill())
    }
}

/// Also the stored form of a node's ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CrashMessage {
    /// The crashes of other code say nothing about the recipient's.
    pub code_id: String,
    pub crashes: Vec<Crash>,
    /// The crashes that no longer count against their actors.
    pub cleared: Vec<Crash>,
}

//! The pacing of a timer.

use serde::{Deserialize, Serialize};

use crate::id::ActorId;

/// What a timer waits for once it is due. It is deferred, never skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pacing {
    None,
    /// Room on each of the actor's pairs. The turn's sends are then not refused for lack of room.
    AllRecipients,
    /// Room for a send to this recipient.
    Recipient(ActorId),
}

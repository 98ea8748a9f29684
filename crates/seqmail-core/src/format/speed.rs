//! The messages by which nodes compare their speed. Losing one is harmless, since all are repeated.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::id::NodeId;
use crate::metrics::NodeSpeed;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SpeedMessage {
    /// Answered at once, behind the link's data.
    Probe { id: u8, speed: NodeSpeed },
    /// The cluster counts as active for `active_millis` more.
    Reply { id: u8, speed: NodeSpeed, active_millis: u16 },
    /// For each member of the controller. `None` withdraws the sender's last report.
    Report(Option<SpeedReport>),
    /// From a partner of a node with a slow network, whose own report may be delayed.
    PartnerReport { node_id: NodeId, report: SpeedReport },
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SpeedReport {
    pub speed: NodeSpeed,
    /// The lower quartile of the sender and its partners.
    pub baseline: NodeSpeed,
    /// The sender's time in turns, writes and sending, for one step and the mean number of shards.
    pub work_time: Option<Duration>,
}

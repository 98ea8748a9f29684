//! How fast a node's machine is, and whether it is slower than the others.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How a node's machine has performed recently. No figure depends on the amount of the node's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpeed {
    /// The share of time in which the node could not have run: it was stopped, throttled or preempted.
    pub cpu_wait_percent: u8,
    /// The same without the waits for a core, which would hide a stop among nodes that all wait.
    pub stop_percent: u8,
    /// The mean delay from a thread's wake-up time until it ran.
    #[serde(with = "microseconds")]
    pub wake_delay: Duration,
    /// The time of a journal write, apart from its transfer.
    #[serde(with = "microseconds")]
    pub write_latency: Duration,
    /// The round trip to the faster half of the probed partners.
    #[serde(with = "microseconds")]
    pub round_trip: Duration,
    /// The share of the node's TCP data segments that are retransmissions after a loss.
    pub retransmission_percent: u8,
    pub slowness: Option<Slowness>,
}

/// How much slower than its partners' median a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    pub resource: SlowResource,
    /// The resource's time for the same work, as a percentage of the median's.
    pub factor_percent: u32,
    /// What it adds to one wake-up, journal write or round trip.
    pub added_delay: Duration,
    /// For how long the node has been slow without a break.
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowResource {
    /// Includes periodic stops.
    Cpu,
    Disk,
    /// Includes packet loss.
    Network,
}

impl NodeSpeed {
    /// Returns this node's and `other`'s share of lost time, by the figure in which this one is further behind.
    pub(crate) fn compare_cpu_losses(&self, other: &Self) -> [u8; 2] {
        let waits = [self.cpu_wait_percent, other.cpu_wait_percent];
        let stops = [self.stop_percent, other.stop_percent];
        std::cmp::max_by_key(stops, waits, |[own, other]| own.saturating_sub(*other))
    }
}

impl SlowResource {
    pub const ALL: [Self; 3] = [Self::Cpu, Self::Disk, Self::Network];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Cpu => "cpu",
            Self::Disk => "disk",
            Self::Network => "network",
        }
    }
}

/// Returns the lower median of each figure, so that of two nodes one can be slow.
pub fn compute_median_speed(speeds: impl IntoIterator<Item = NodeSpeed>) -> NodeSpeed {
    compute_quantile_speed(&Vec::from_iter(speeds), 2)
}

/// Returns the quantile `1 / divisor` of each figure, rounded down.
pub(crate) fn compute_quantile_speed(speeds: &[NodeSpeed], divisor: usize) -> NodeSpeed {
    fn find<T: Copy + Default + Ord>(values: impl Iterator<Item = T>, index: usize) -> T {
        let mut values: Vec<_> = values.collect();
        values.sort_unstable();
        values.get(index).copied().unwrap_or_default()
    }
    let index = speeds.len().saturating_sub(1) / divisor;
    NodeSpeed {
        cpu_wait_percent: find(speeds.iter().map(|speed| speed.cpu_wait_percent), index),
        stop_percent: find(speeds.iter().map(|speed| speed.stop_percent), index),
        wake_delay: find(speeds.iter().map(|speed| speed.wake_delay), index),
        write_latency: find(speeds.iter().map(|speed| speed.write_latency), index),
        round_trip: find(speeds.iter().map(|speed| speed.round_trip), index),
        retransmission_percent: find(speeds.iter().map(|it| it.retransmission_percent), index),
        slowness: None,
    }
}

/// Halves the size of a short duration, of which each probe has three.
mod microseconds {
    use std::time::Duration;

    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(duration: &Duration, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_u32(duration.as_micros().try_into().unwrap_or(u32::MAX))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Duration, D::Error> {
        u32::deserialize(input).map(|micros| Duration::from_micros(micros.into()))
    }
}

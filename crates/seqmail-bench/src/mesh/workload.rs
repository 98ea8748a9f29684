//! The parameters of one run, and the schedule that follows from them.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use bytemuck::{CheckedBitPattern, NoUninit};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::irregular::Share;
use super::vote::MIN_VOTE_BYTES;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    NoUninit,
    CheckedBitPattern,
    clap::ValueEnum,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "kebab-case")]
#[repr(u16)]
pub enum Profile {
    /// A uniformly random graph; one payload for all neighbors
    #[default]
    Random,
    /// The nearest cells of a torus, with graph placement; one payload for all neighbors
    Sheet,
    /// A uniformly random graph; a different payload for each neighbor
    Distinct,
    /// Zipf in-degree, busy senders and bursts; different payloads of mixed sizes
    Skewed,
    /// Step actors on a uniformly random graph, as fast as they can; one payload for all neighbors
    LockStep,
    /// A new random recipient, and a different payload, for every vote
    Churn,
}

impl std::fmt::Display for Profile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let value = clap::ValueEnum::to_possible_value(self).expect("no profile is skipped");
        formatter.write_str(value.get_name())
    }
}

/// Part of every actor's state. Times are microseconds; points in time count from the Unix epoch.
///
/// The layout keeps the size of a state, and so the cost of a turn, comparable between versions.
/// Only `Voter`, which does not use `serde`, has irregular traffic.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit, CheckedBitPattern, Serialize, Deserialize,
)]
#[repr(C)]
pub struct Workload {
    pub seed: u64,
    /// The due time of tick 0, before an actor's phase is added.
    pub start_time: u64,
    pub tick_period: u64,
    pub profile: Profile,
    /// The ticks for which a rewired edge keeps its recipient.
    #[serde(skip)]
    pub rewire_period: u16,
    /// Each run on a cluster takes the keys after those of the previous run.
    pub first_key: u32,
    /// 0 in an actor that has not received its start message.
    pub actor_count: u32,
    pub slow_actor_count: u32,
    /// How long a slow actor blocks on each vote.
    pub slow_delay: u32,
    /// 0, or the size of an extra vote that one actor sends each second.
    pub large_bytes: u32,
    pub fan_out: u32,
    pub payload_bytes: u32,
    pub state_bytes: u32,
    /// The ticks before the measured window.
    pub warmup_tick_count: u32,
    /// All ticks, warm-up included.
    pub tick_count: u32,
    /// A vote that is handled later than this after its due time is late.
    pub latency_limit: u32,
    /// The late votes of a sender are reported by pair if its key has none of these bits.
    pub trace_mask: u32,
    /// Nonzero once the client has cancelled the remaining ticks.
    pub is_cancelled: u16,
    /// Of the edges.
    #[serde(skip)]
    pub rewire_share: Share,
    /// Nonzero if each actor's ticks are offset by its own phase.
    pub is_unaligned: u16,
    /// Of each actor's ticks.
    #[serde(skip)]
    pub skip_share: Share,
    /// `TYPED_VOTES` and `EXACT_VOTES`.
    pub vote_flags: u16,
    /// Of the payloads.
    #[serde(skip)]
    pub mixed_size_share: Share,
}

/// A vote is encoded as a `serde` sequence of `f32`.
pub const TYPED_VOTES: u16 = 1;
/// The receiver compares every byte of a vote: see `vote.rs`.
pub const EXACT_VOTES: u16 = 2;

/// The largest `skewed` payload, as a multiple of `payload_bytes`.
pub const MAX_PAYLOAD_FACTOR: u32 = 7;

/// The most votes that a `skewed` sender has for one neighbor in one tick.
pub const MAX_VOTES_PER_NEIGHBOR: u32 = BUSY_FACTOR * BURST_FACTOR;

impl Workload {
    pub fn is_started(&self) -> bool {
        self.actor_count > 0
    }

    #[inline]
    pub fn is_typed(&self) -> bool {
        self.vote_flags & TYPED_VOTES != 0
    }

    #[inline]
    pub fn is_exact(&self) -> bool {
        self.vote_flags & EXACT_VOTES != 0
    }

    /// Whether `key` is one of the actors, and has enough others to send to.
    pub fn is_valid_for(&self, key: u32) -> bool {
        (1..self.actor_count).contains(&self.fan_out)
            && self.first_key.checked_add(self.actor_count).is_some()
            && self.get_keys().contains(&key)
            && (self.rewire_share.is_zero() || self.rewire_period > 0)
    }

    pub fn get_keys(&self) -> Range<u32> {
        self.first_key..self.first_key + self.actor_count
    }

    pub fn get_due_time(&self, tick: u32) -> u64 {
        self.start_time + u64::from(tick) * self.tick_period
    }

    /// Returns how long after its due time a tick of the actor `key` runs.
    #[inline]
    pub fn get_phase(&self, key: u32) -> u64 {
        if self.is_unaligned == 0 {
            return 0;
        }
        (u64::from(key.wrapping_mul(0x9e37_79b1)) * self.tick_period) >> 32
    }

    pub fn get_measured_window(&self) -> Range<u64> {
        self.get_due_time(self.warmup_tick_count)..self.get_due_time(self.tick_count)
    }

    /// Whether the client commands each actor, and the actors are not `Voter`s.
    pub fn is_commanded(&self) -> bool {
        matches!(self.profile, Profile::LockStep | Profile::Churn)
    }

    pub fn is_ticking(&self) -> bool {
        self.profile != Profile::LockStep
    }

    /// In `skewed` the slow actors are the hottest. Otherwise they are evenly spaced, so that they
    /// are not neighbors on the sheet.
    #[inline]
    pub fn is_slow(&self, key: u32) -> bool {
        self.slow_actor_count > 0 && {
            let index = u64::from(key.wrapping_sub(self.first_key));
            let slow_count = u64::from(self.slow_actor_count);
            match self.profile {
                Profile::Skewed => index < slow_count,
                _ => (index + 1) * slow_count % u64::from(self.actor_count) < slow_count,
            }
        }
    }

    /// Whether a healthy actor samples the latency of a vote of `vote_bytes` from `sender`.
    #[inline]
    pub fn is_timed(&self, sender: u32, vote_bytes: usize) -> bool {
        vote_bytes != self.large_bytes as usize && !self.is_slow(sender)
    }

    #[inline]
    pub fn is_traced(&self, sender: u32) -> bool {
        sender & self.trace_mask == 0
    }

    /// Returns the actor that sends its first neighbor a large vote in `tick`, if any does.
    #[inline]
    pub fn get_large_sender(&self, tick: u32) -> Option<u32> {
        (self.large_bytes > 0 && tick.is_multiple_of(self.get_ticks_per_second()))
            .then(|| self.first_key + tick / self.get_ticks_per_second() % self.actor_count)
    }

    pub fn has_shared_payload(&self) -> bool {
        matches!(self.profile, Profile::Random | Profile::Sheet)
    }

    /// Returns how many votes the actor `key` offers to each neighbor in `tick`.
    pub fn get_votes_per_neighbor(&self, key: u32, tick: u32) -> u32 {
        if self.is_skipped(key, tick) {
            return 0;
        }
        if self.profile != Profile::Skewed {
            return 1;
        }
        let index = key - self.first_key;
        let is_busy = index % BUSY_STRIDE == BUSY_STRIDE / 2;
        let is_in_burst = tick % BURST_CYCLE_TICKS >= BURST_CYCLE_TICKS - BURST_TICKS
            && (index + 1) % BURST_GROUP_COUNT == tick / BURST_CYCLE_TICKS % BURST_GROUP_COUNT;
        (if is_busy { BUSY_FACTOR } else { 1 }) * (if is_in_burst { BURST_FACTOR } else { 1 })
    }

    /// Returns how many votes the actor `key` offers in the whole run, refused ones included.
    pub fn count_offered_votes(&self, key: u32) -> u64 {
        self.count_votes_per_neighbor(key) * u64::from(self.fan_out) + self.count_large_votes(key)
    }

    /// Large votes are not included.
    pub fn count_votes_per_neighbor(&self, key: u32) -> u64 {
        if self.profile != Profile::Skewed && self.skip_share.is_zero() {
            return self.tick_count.into();
        }
        (0..self.tick_count).map(|tick| u64::from(self.get_votes_per_neighbor(key, tick))).sum()
    }

    pub fn count_large_votes(&self, key: u32) -> u64 {
        if self.large_bytes == 0 {
            return 0;
        }
        let total = self.tick_count.div_ceil(self.get_ticks_per_second());
        total.saturating_sub(key - self.first_key).div_ceil(self.actor_count).into()
    }

    fn get_ticks_per_second(&self) -> u32 {
        1_000_000_u64.div_ceil(self.tick_period.max(1)) as u32
    }

    /// The mean of the `skewed` sizes is `payload_bytes`.
    #[inline]
    pub fn choose_payload_bytes(&self, rng: &mut Rng) -> usize {
        let payload_bytes = self.payload_bytes as usize;
        if !self.mixed_size_share.is_zero() && self.mixed_size_share.contains(rng.u32(..)) {
            return self.choose_mixed_bytes(rng);
        }
        if self.profile != Profile::Skewed {
            return payload_bytes;
        }
        match rng.u8(..16) {
            0 => payload_bytes * MAX_PAYLOAD_FACTOR as usize,
            1..4 => payload_bytes,
            _ => (payload_bytes / 2).max(MIN_VOTE_BYTES),
        }
    }
}

/// Returns microseconds since the Unix epoch.
#[inline]
pub fn read_clock() -> u64 {
    let elapsed = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    elapsed.as_micros() as u64
}

pub fn to_system_time(time: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(time)
}

/// One sender in `BUSY_STRIDE` sends `BUSY_FACTOR` times the votes.
const BUSY_STRIDE: u32 = 100;
const BUSY_FACTOR: u32 = 10;

/// In the last `BURST_TICKS` of each cycle, one of the groups sends `BURST_FACTOR` times the votes.
const BURST_CYCLE_TICKS: u32 = 30;
const BURST_TICKS: u32 = 3;
const BURST_GROUP_COUNT: u32 = 4;
const BURST_FACTOR: u32 = 4;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_actor_count_is_exact() {
        for (actor_count, slow_actor_count) in [(100, 0), (100, 1), (100, 8), (7, 6), (12_000, 8)] {
            let workload =
                Workload { first_key: 500, actor_count, slow_actor_count, ..Workload::default() };
            let slow_keys = workload.get_keys().filter(|key| workload.is_slow(*key));
            assert_eq!(slow_keys.count(), slow_actor_count as usize);
        }
    }

    #[test]
    fn skewed_payloads_have_the_requested_mean() {
        let workload =
            Workload { profile: Profile::Skewed, payload_bytes: 200, ..Workload::default() };
        let mut rng = Rng::with_seed(1);
        let total: usize = (0..100_000).map(|_| workload.choose_payload_bytes(&mut rng)).sum();
        assert!((total / 100_000).abs_diff(200) <= 3, "the total is {total}");
    }
}

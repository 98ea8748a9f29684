//! The saved form of an event-sourced value: a snapshot, the events since then, and a checksum.
//!
//! The value's region holds the snapshot and then the events, each after its length as a
//! little-endian `u32`. The region has spare capacity, so a save patches only the new events, and
//! the checksum in the state's encoding. `journal/design/event-sourced-state.md` has the reasons.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use crc_fast::CrcAlgorithm;
use serde::de::Error as _;
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::collector::{self, Collector, Origin, Purpose};
use super::elements::Elements;
use super::replay_checks::{self, FunctionCheck, Trust};
use super::source;
use crate::CodecError;

/// The events take at most this many times the value's bytes,
const MAX_LOG_RATIO: usize = 2;
/// and are those of about this many saves at most.
const MAX_LOGGED_SAVE_COUNT: usize = 256;
/// A load replays for at most this long for each byte of the value, about 64 ms for 1 MB,
pub(crate) const REPLAY_NANOSECONDS_PER_BYTE: u64 = 64;
/// or for this long if that is more.
const MIN_REPLAY_BUDGET: Duration = Duration::from_millis(1);

/// Records the events of a value whose bytes the caller holds. Only a language binding needs it:
/// Rust code uses [`EventSourced`](crate::EventSourced).
#[derive(Default)]
pub struct EventLog {
    /// `None` from the start of an event until it is computed again.
    checksum: Option<u64>,
    origin: Option<Origin>,
    /// The events since the last save, in their stored form.
    pending: Vec<u8>,
    /// Whether the value has a change that `pending` does not describe.
    needs_snapshot: bool,
    /// The bytes that the region reserves for events.
    capacity: usize,
    /// The time that the stored and the pending events have taken.
    replay_duration: Duration,
    /// The fraction of the limits by which the next snapshot is early, so that values that change
    /// in lock-step do not all write one in the same step.
    phase: f32,
    /// From the last save.
    check: Option<Arc<FunctionCheck>>,
    /// The value before `pending`, which the next save appends, for another replica to replay.
    sample: Option<Vec<u8>>,
}

/// An event whose function is running. Without [`EventLog::end_event`], the next save records the
/// value as the function has left it.
pub struct EventStart {
    needed_snapshot: bool,
}

/// A value as [`EventLog::serialize_value`] has saved it, before the replay of its events.
pub struct SavedValue {
    bytes: Elements<u8>,
    reference: Reference,
    origin: Option<Origin>,
}

/// What the state's encoding holds.
#[derive(Serialize, Deserialize)]
struct Reference {
    /// Of the value's region. An empty value has none.
    index: usize,
    value_bytes: usize,
    /// Little-endian. A variable-length integer would shift the rest of the encoding.
    checksum: [u8; 8],
}

impl EventLog {
    /// Call it after each event, and at the start, if anything else can write to the value.
    pub fn update_checksum(&mut self, value: &[u8]) {
        self.checksum = Some(compute_checksum(value));
    }

    /// Whether there was no [`Self::update_checksum`] since the last [`Self::begin_event`].
    pub fn is_in_event(&self) -> bool {
        self.checksum.is_none()
    }

    /// Fails if `value` has changed since [`Self::update_checksum`].
    pub fn check_value(&self, function_name: &str, value: &[u8]) -> Result<(), CodecError> {
        if self.checksum == Some(compute_checksum(value)) {
            return Ok(());
        }
        Err(CodecError::new(format!(
            "the event-sourced value of {function_name} was changed outside an event, such as \
             through a view or a tensor that shares its memory. A load could not repeat that \
             change: make it with apply, or change a copy"
        )))
    }

    /// Call it before the function changes `value`.
    pub fn begin_event(&mut self, value: &[u8], now: Instant) -> EventStart {
        let needed_snapshot = std::mem::replace(&mut self.needs_snapshot, true);
        self.checksum = None;
        if !needed_snapshot
            && self.pending.is_empty()
            && self.check.as_ref().is_some_and(|check| check.claim_sample(now))
        {
            self.sample = Some(value.to_vec());
        }
        EventStart { needed_snapshot }
    }

    /// Records `event`, whose function has taken `duration` on a value of `value_bytes`.
    pub fn end_event(
        &mut self,
        start: EventStart,
        event: &[u8],
        value_bytes: usize,
        duration: Duration,
    ) {
        let is_cheaper = self.pending.len() + event.len() < value_bytes;
        if is_cheaper && !start.needed_snapshot {
            self.pending.extend_from_slice(&(event.len() as u32).to_le_bytes());
            self.pending.extend_from_slice(event);
            self.replay_duration += duration;
            self.needs_snapshot = false;
        }
    }

    /// Adds `value` to the save of an actor that is in progress. [`SavedValue`] reads the result.
    pub fn serialize_value<S: Serializer>(
        &mut self,
        function_name: &str,
        value: &[u8],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if crate::schema::is_tracing() {
            return serializer.serialize_unit();
        } else if !collector::is_saving() {
            return Err(S::Error::custom("an event log is serialized outside its actor's save"));
        }
        let index = collector::with_collector(|collector| match collector.purpose {
            _ if value.is_empty() => Ok(0),
            Purpose::Save => {
                let result = self.save_changes(function_name, value, collector);
                result.inspect_err(|error| collector.failure = Some(error.clone()))
            }
            Purpose::Sample if collector.sampled_function.is_none() => {
                Ok(match self.sample.take().zip(self.check.clone()) {
                    Some((bytes, check)) => {
                        collector.sampled_function = Some(check);
                        collector.add_copy(&bytes)
                    }
                    None => collector.add_copy(value),
                })
            }
            Purpose::Copy | Purpose::Sample => Ok(collector.add_copy(value)),
        });
        let index = index.map_err(S::Error::custom)?;
        let checksum = self.checksum.get_or_insert_with(|| compute_checksum(value)).to_le_bytes();
        Reference { index, value_bytes: value.len(), checksum }.serialize(serializer)
    }

    /// Returns the index of the value's region.
    fn save_changes(
        &mut self,
        function_name: &str,
        value: &[u8],
        collector: &mut Collector,
    ) -> Result<usize, CodecError> {
        replay_checks::update_function_check(&mut self.check, function_name);
        let trust = match self.check.as_ref().filter(|_| collector.allows_event_logs) {
            Some(check) => check.get_trust(),
            None => Trust::Never,
        };
        self.sample.take_if(|_| self.needs_snapshot || trust == Trust::Never);
        // Any function reproduces an event that changes nothing, such as one with a rate of 0.
        if self.sample.take_if(|bytes| bytes == value).is_some() {
            self.check.iter().for_each(|check| check.release_claim());
        }
        if let Some(bytes) = &mut self.sample {
            bytes.extend_from_slice(&self.pending);
            collector.sample_count += 1;
        }
        let old = collector.claim_region(self.origin);
        self.capacity = old.map_or(self.capacity, |old| old.capacity - value.len());
        let is_logged = |logged_bytes| match trust {
            Trust::Never => self.capacity == 0 && self.pending.is_empty(),
            Trust::Unverified => logged_bytes == 0 && self.pending.is_empty(),
            Trust::Verified if self.pending.is_empty() => true,
            Trust::Verified => self.is_within_limits(value.len(), logged_bytes),
        };
        let origin = match old {
            Some(old) if !self.needs_snapshot && is_logged(old.length - value.len()) => {
                collector.append_events(old, value.len(), &self.pending)
            }
            _ => {
                if self.checksum.is_some() {
                    self.check_value(function_name, value)?;
                }
                self.start_interval(trust, value.len(), collector);
                collector.add_snapshot(old, value, self.capacity)
            }
        };
        (self.origin, self.needs_snapshot) = (Some(origin), false);
        self.pending.clear();
        Ok(origin.index)
    }

    fn is_within_limits(&self, value_bytes: usize, logged_bytes: usize) -> bool {
        let budget = Duration::from_nanos(value_bytes as u64 * REPLAY_NANOSECONDS_PER_BYTE);
        let (share, length) = (1.0 - self.phase, logged_bytes + self.pending.len());
        length <= self.capacity.min((self.capacity as f32 * share) as usize)
            && self.replay_duration <= budget.max(MIN_REPLAY_BUDGET).mul_f32(share)
    }

    /// Chooses the limits of the events that follow a snapshot.
    fn start_interval(&mut self, trust: Trust, value_bytes: usize, collector: &mut Collector) {
        (self.replay_duration, self.phase) = (Duration::ZERO, 0.0);
        let capacity =
            (MAX_LOG_RATIO * value_bytes).min(MAX_LOGGED_SAVE_COUNT * self.pending.len());
        match trust {
            Trust::Never => self.capacity = 0,
            Trust::Verified if capacity > 2 * self.capacity => {
                self.capacity += collector.reserve_log_bytes(
                    capacity - self.capacity,
                    value_bytes,
                    self.capacity,
                );
                self.phase = allocate_phase();
            }
            // The values of a node stay unverified for the same steps.
            Trust::Unverified => self.phase = allocate_phase(),
            Trust::Verified => {}
        }
    }
}

impl SavedValue {
    /// Returns `None` in the load that verifies a save, which has only the value's changes.
    pub fn get_snapshot(&self) -> Option<&[u8]> {
        let Elements::Present(bytes) = &self.bytes else { return None };
        Some(&bytes[..self.reference.value_bytes])
    }

    pub(super) fn get_value_bytes(&self) -> usize {
        self.reference.value_bytes
    }

    /// Applies each event to `value`, which starts as the snapshot, and checks the result.
    pub fn replay_events<V>(
        &self,
        function_name: &str,
        value: &mut V,
        get_bytes: impl FnOnce(&V) -> &[u8],
        mut apply_event: impl FnMut(&mut V, &[u8]) -> Result<(), String>,
    ) -> Result<EventLog, CodecError> {
        let describe = |cause: &str| {
            CodecError::new(format!(
                "the events of {function_name} do not reproduce the saved value: {cause}. The \
                 snapshot and the events are intact. If the actor is not suspended, write a \
                 checkpoint, which makes its node record the value from memory. Otherwise stop \
                 this node if only it has changed, so that a replica takes over. Or \
                 restore the function, the library versions and the kind of CPU that recorded them, \
                 and resume it. To change any of those, restore a checkpoint, which holds plain values"
            ))
        };
        let (mut events, start_time) = (&self.bytes[self.reference.value_bytes..], Instant::now());
        while !events.is_empty() {
            let parts = events.split_first_chunk().and_then(|(length, rest)| {
                rest.split_at_checked(u32::from_le_bytes(*length) as usize)
            });
            let (event, rest) = parts.ok_or_else(|| describe("an event is cut off"))?;
            apply_event(value, event).map_err(|error| describe(&error))?;
            events = rest;
        }
        let (replay_duration, checksum) =
            (start_time.elapsed(), compute_checksum(get_bytes(value)));
        if checksum.to_le_bytes() != self.reference.checksum {
            let expected = u64::from_le_bytes(self.reference.checksum);
            return Err(describe(&format!("its checksum is {checksum:016x}, not {expected:016x}")));
        }
        let (checksum, origin) = (Some(checksum), self.origin);
        Ok(EventLog { checksum, origin, replay_duration, ..EventLog::default() })
    }
}

impl<'de> Deserialize<'de> for SavedValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let reference = Reference::deserialize(deserializer)?;
        let (bytes, origin) = match reference.value_bytes {
            0 => (Elements::Present(Vec::new()), None),
            _ => source::load_buffer(reference.index).map_err(D::Error::custom)?,
        };
        if bytes.get_count() < reference.value_bytes {
            return Err(D::Error::custom("an event-sourced value exceeds its region"));
        }
        Ok(Self { bytes, reference, origin })
    }
}

fn compute_checksum(value: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, value)
}

/// Consecutive multiples of the golden ratio are spread evenly, for any number of them.
fn allocate_phase() -> f32 {
    static PHASE: AtomicU32 = AtomicU32::new(0);
    (PHASE.fetch_add(0x9e37_79b9, Ordering::Relaxed) >> 8) as f32 / (1 << 24) as f32
}

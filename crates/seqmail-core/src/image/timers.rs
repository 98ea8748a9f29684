//! One actor's timers. No operation visits them all, however many there are.

use std::cell::Cell;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Serialize, Serializer};

use crate::prefetch::prefetch;
use crate::time::WallTime;
use crate::turn::{Pacing, Timer, TimerId};

/// Up to this size a scan is faster than an index.
const MAX_SCANNED_TIMERS: usize = 8;
/// Bounds the cost of `list_due_pacings`.
const MAX_LISTED_TIMERS: usize = 1024;

/// Timers with equal due times fire in the order in which they were set.
pub(crate) enum TimerSet {
    Scanned(Vec<Timer>),
    Indexed(Box<TimerIndex>),
}

#[derive(Default)]
pub(crate) struct TimerIndex {
    timers: BTreeMap<TimerKey, Timer>,
    keys: FxHashMap<TimerId, TimerKey>,
    set_count: u64,
    /// Under this admission version, every `Pacing::Recipient` timer before this key lacks room.
    blocked_prefix: Cell<Option<(u64, TimerKey)>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct TimerKey {
    kind: PacingKind,
    due: WallTime,
    set_number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PacingKind {
    None,
    AllRecipients,
    Recipient,
}

const PACING_KINDS: [PacingKind; 3] =
    [PacingKind::None, PacingKind::AllRecipients, PacingKind::Recipient];

impl TimerSet {
    pub fn get_length(&self) -> usize {
        match self {
            Self::Scanned(timers) => timers.len(),
            Self::Indexed(index) => index.timers.len(),
        }
    }

    /// Returns the timers in the order in which they were set.
    pub fn list_timers(&self) -> Vec<Timer> {
        match self {
            Self::Scanned(timers) => timers.clone(),
            Self::Indexed(index) => {
                let mut entries: Vec<_> = index.timers.iter().collect();
                entries.sort_by_key(|(key, _)| key.set_number);
                entries.into_iter().map(|(_, timer)| *timer).collect()
            }
        }
    }

    /// Removes the timer `id`, and then adds `timer`, which has that id.
    #[inline]
    pub fn replace_timer(&mut self, id: TimerId, timer: Option<Timer>) {
        match self {
            Self::Scanned(timers) => {
                timers.retain(|timer| timer.id != id);
                timers.extend(timer);
                if timers.len() > MAX_SCANNED_TIMERS {
                    let mut index = Box::<TimerIndex>::default();
                    timers.iter().for_each(|timer| index.insert_timer(*timer));
                    *self = Self::Indexed(index);
                }
            }
            Self::Indexed(index) => {
                index.keys.remove(&id).and_then(|key| index.timers.remove(&key));
                timer.into_iter().for_each(|timer| index.insert_timer(timer));
                if index.timers.len() <= MAX_SCANNED_TIMERS / 2 {
                    *self = Self::Scanned(self.list_timers());
                }
            }
        }
    }

    /// Returns the earliest due time that is at least `min_due`.
    #[inline]
    pub fn find_next_due(&self, min_due: WallTime) -> Option<WallTime> {
        match self {
            Self::Scanned(timers) => {
                timers.iter().map(|timer| timer.due).filter(|due| *due >= min_due).min()
            }
            Self::Indexed(index) => {
                let find_first = |kind| {
                    let start = TimerKey { kind, due: min_due, set_number: 0 };
                    Some(index.iter_due(start, WallTime::MAX).next()?.0.due)
                };
                PACING_KINDS.into_iter().filter_map(find_first).min()
            }
        }
    }

    #[inline]
    pub fn has_due_timer(&self, now: WallTime) -> bool {
        self.find_next_due(0).is_some_and(|due| due <= now)
    }

    /// Returns the pacing of the earliest few due timers of each kind.
    pub fn list_due_pacings(&self, now: WallTime) -> Vec<Pacing> {
        match self {
            Self::Scanned(timers) => {
                timers.iter().filter(|timer| timer.due <= now).map(|timer| timer.pacing).collect()
            }
            Self::Indexed(index) => {
                let iter_kind = |kind| {
                    let max_count =
                        if kind == PacingKind::Recipient { MAX_LISTED_TIMERS } else { 1 };
                    index.iter_due(TimerKey { kind, due: 0, set_number: 0 }, now).take(max_count)
                };
                PACING_KINDS
                    .into_iter()
                    .flat_map(iter_kind)
                    .map(|(_, timer)| timer.pacing)
                    .collect()
            }
        }
    }

    /// Returns the earliest timer that is due and has room. `version` is `None` if no paced timer
    /// has room. Otherwise a recipient that lacks room does so until `version` changes.
    #[inline]
    pub fn choose_timer(
        &self,
        now: WallTime,
        version: Option<u64>,
        has_room: impl Fn(Pacing) -> bool,
    ) -> Option<Timer> {
        match self {
            Self::Scanned(timers) => {
                let ready =
                    timers.iter().filter(|timer| timer.due <= now && has_room(timer.pacing));
                ready.min_by_key(|timer| timer.due).copied()
            }
            Self::Indexed(index) => index.choose_timer(now, version, &has_room),
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        if let Self::Scanned(timers) = self {
            prefetch(timers.as_slice());
        }
    }
}

impl TimerIndex {
    fn insert_timer(&mut self, timer: Timer) {
        let kind = match timer.pacing {
            Pacing::None => PacingKind::None,
            Pacing::AllRecipients => PacingKind::AllRecipients,
            Pacing::Recipient(_) => PacingKind::Recipient,
        };
        let key = TimerKey { kind, due: timer.due, set_number: self.set_count };
        self.set_count += 1;
        self.timers.insert(key, timer);
        self.keys.insert(timer.id, key);
        if kind == PacingKind::Recipient
            && let Some((_, end)) = self.blocked_prefix.get_mut()
        {
            *end = key.min(*end);
        }
    }

    /// Iterates over the timers of the kind of `start`, from it, that are due at `now`.
    fn iter_due(
        &self,
        start: TimerKey,
        now: WallTime,
    ) -> impl Iterator<Item = (&TimerKey, &Timer)> {
        let is_due = move |(key, _): &(&TimerKey, _)| key.kind == start.kind && key.due <= now;
        self.timers.range(start..).take_while(is_due)
    }

    fn choose_timer(
        &self,
        now: WallTime,
        version: Option<u64>,
        has_room: &dyn Fn(Pacing) -> bool,
    ) -> Option<Timer> {
        let find_ready = |kind| {
            let first = TimerKey { kind, due: 0, set_number: 0 };
            if kind != PacingKind::Recipient {
                return self
                    .iter_due(first, now)
                    .next()
                    .filter(|(_, timer)| has_room(timer.pacing));
            }
            let version = version?;
            let prefix = self.blocked_prefix.get().filter(|(other, _)| *other == version);
            let mut timers = self.iter_due(prefix.map_or(first, |(_, end)| end), now);
            timers.find(|(key, timer)| {
                self.blocked_prefix.set(Some((version, **key)));
                has_room(timer.pacing)
            })
        };
        let ready = PACING_KINDS.into_iter().filter_map(find_ready);
        ready.min_by_key(|(key, _)| (key.due, key.set_number)).map(|(_, timer)| *timer)
    }
}

impl Default for TimerSet {
    fn default() -> Self {
        Self::Scanned(Vec::new())
    }
}

impl Serialize for TimerSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Scanned(timers) => timers.serialize(serializer),
            Self::Indexed(_) => self.list_timers().serialize(serializer),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::id::ActorId;

    fn build_timer(id: TimerId, due: WallTime, kind: u64) -> Timer {
        let pacing = match kind {
            0 => Pacing::None,
            1 => Pacing::AllRecipients,
            key => Pacing::Recipient(ActorId { group: 1, key }),
        };
        Timer { id, due, pacing, delay: None }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn agrees_with_a_list(changes in vec((0..20_u32, 0..9_u64, 0..9_u64, 0..9_u64), 1..300)) {
            let (mut set, mut list) = (TimerSet::default(), Vec::<Timer>::new());
            for (index, (id, due, kind, now)) in (0_u64..).zip(changes) {
                // Phases of cancellations let the set shrink again.
                let timer = (index % 150 < 100).then(|| build_timer(id, due, kind));
                set.replace_timer(id, timer);
                list.retain(|timer| timer.id != id);
                list.extend(timer);
                let version = (index % 7 > 0).then_some(index / 20);
                let has_room = |pacing| match pacing {
                    Pacing::None => true,
                    Pacing::AllRecipients => version.is_some_and(|version| version % 2 == 0),
                    Pacing::Recipient(actor) => version.is_some_and(|version| (version + actor.key) % 3 == 0),
                };
                let ready = list.iter().filter(|timer| timer.due <= now && has_room(timer.pacing));
                prop_assert_eq!(set.choose_timer(now, version, has_room), ready.min_by_key(|timer| timer.due).copied());
                prop_assert_eq!(set.find_next_due(now), list.iter().map(|timer| timer.due).filter(|due| *due >= now).min());
                prop_assert_eq!(&set.list_timers(), &list);
            }
        }
    }

    #[test]
    fn timers_without_room_are_not_checked_again_for_each_timer_that_fires() {
        const TIMER_COUNT: u32 = 2000;
        let (mut set, check_count) = (TimerSet::default(), Cell::new(0));
        let get_key = |id| 2 + u64::from(id >= TIMER_COUNT / 2);
        (0..TIMER_COUNT)
            .for_each(|id| set.replace_timer(id, Some(build_timer(id, 0, get_key(id)))));
        let has_room = |pacing| {
            check_count.set(check_count.get() + 1);
            matches!(pacing, Pacing::Recipient(ActorId { key: 3, .. }))
        };
        while let Some(timer) = set.choose_timer(0, Some(1), has_room) {
            set.replace_timer(timer.id, None);
        }
        assert_eq!(set.get_length(), TIMER_COUNT as usize / 2);
        assert!(check_count.get() <= 2 * TIMER_COUNT, "{check_count:?} checks");
    }
}

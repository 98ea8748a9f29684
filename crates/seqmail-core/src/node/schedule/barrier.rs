//! Knows whether each source that took part in the last round has sent its part of the current one.

use std::hash::Hash;
use std::mem;

use rustc_hash::FxHashMap;

use super::MAX_ROUND_INTERVAL;
use crate::time::Instant;

pub(super) struct Barrier<K> {
    sources: FxHashMap<K, Source>,
    /// The sources that are `is_missing`.
    missing_count: usize,
    /// A later input is not of the current round.
    end: Instant,
}

#[derive(Default)]
struct Source {
    input_at: Instant,
    is_on_time: bool,
    is_missing: bool,
}

impl<K> Default for Barrier<K> {
    fn default() -> Self {
        Self { sources: FxHashMap::default(), missing_count: 0, end: Instant(0) }
    }
}

impl<K: Eq + Hash> Barrier<K> {
    /// Returns the number of sources with a recent input.
    pub fn get_source_count(&self) -> usize {
        self.sources.len()
    }

    /// The round has the inputs from `start`, which may be in the past, until `end`.
    pub fn start_round(&mut self, start: Instant, end: Instant) {
        (self.missing_count, self.end) = (0, end);
        for source in self.sources.values_mut() {
            let is_early = source.input_at >= start;
            source.is_missing = mem::replace(&mut source.is_on_time, is_early) && !is_early;
            self.missing_count += usize::from(source.is_missing);
        }
    }

    #[inline]
    pub fn handle_input(&mut self, now: Instant, source: K) {
        let source = self.sources.entry(source).or_default();
        source.input_at = now;
        source.is_on_time |= now < self.end;
        self.missing_count -= usize::from(mem::take(&mut source.is_missing));
    }

    pub fn get_missing_count(&self) -> usize {
        self.missing_count
    }

    /// Returns when the round is complete at the latest, which may be in the past.
    pub fn get_deadline(&self) -> Instant {
        if self.missing_count == 0 { Instant(0) } else { self.end }
    }

    pub fn remove_silent_sources(&mut self, now: Instant) {
        self.sources
            .retain(|_, source| source.is_missing || now - source.input_at < MAX_ROUND_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a round from `start` to `start + 50`, and returns whether it is complete after each input.
    fn run_round(barrier: &mut Barrier<u8>, start: u64, inputs: &[(u64, u8)]) -> Vec<bool> {
        barrier.start_round(Instant(start - 5), Instant(start + 50));
        let handle_input = |&(time, source): &(u64, u8)| {
            barrier.handle_input(Instant(time), source);
            barrier.get_deadline() == Instant(0)
        };
        inputs.iter().map(handle_input).collect()
    }

    #[test]
    fn round_awaits_the_sources_that_were_on_time_in_the_last_one() {
        let mut barrier = Barrier::default();
        assert_eq!(run_round(&mut barrier, 100, &[(101, 1), (102, 2), (160, 3)]), [true; 3]);
        assert_eq!(run_round(&mut barrier, 200, &[(201, 2), (202, 1)]), [false, true]);
    }

    #[test]
    fn silent_source_costs_one_timeout() {
        let mut barrier = Barrier::default();
        run_round(&mut barrier, 100, &[(101, 1), (102, 2)]);
        assert_eq!(run_round(&mut barrier, 200, &[(201, 1)]), [false]);
        assert_eq!(barrier.get_deadline(), Instant(250));
        assert_eq!(run_round(&mut barrier, 300, &[(301, 1)]), [true]);
    }

    #[test]
    fn input_just_before_the_start_is_of_that_round() {
        let mut barrier = Barrier::default();
        run_round(&mut barrier, 100, &[(101, 1), (102, 2), (198, 2)]);
        assert_eq!(run_round(&mut barrier, 200, &[(201, 1)]), [true]);
        assert_eq!(run_round(&mut barrier, 300, &[(301, 1), (302, 2)]), [false, true]);
    }
}

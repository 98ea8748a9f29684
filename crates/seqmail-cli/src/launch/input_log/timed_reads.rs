//! Verifies the values that wait counts have assigned to the reads of a Rust hook's own thread.
//!
//! Wait counts shift if reads run by the clock, and also if waits do. Their assignment is right only
//! in the first case, which is shown once unchanged code makes another number of reads from one
//! machine stack. The reads from all other stacks must get their values in the recorded order.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

/// A read or a record, from a site that is a source location.
#[derive(Clone, Copy)]
pub struct SiteCall {
    /// 0 if it is unknown.
    pub stack_digest: u64,
    pub wait_count: u64,
    /// `None` if the call has not got a value of its own site.
    pub checksum: Option<u32>,
}

/// The calls with equal arguments from one site, between two messages.
#[derive(Default)]
pub struct SiteCalls {
    pub recorded: Vec<SiteCall>,
    pub repeated: Vec<SiteCall>,
    /// Whether a recorded call has no stack digest of this code, so `TimedReads` cannot verify it.
    pub lacks_stack: bool,
}

pub struct TimedReads {
    /// 0, 1 or 2. A hook with equal timing would repeat a failed replay, so the two later attempts
    /// match reads by their stacks and slow the hook down, which makes only timed reads more frequent.
    attempt_index: u32,
    timed_stacks: HashSet<u64>,
    /// Sites whose values are out of order, unless a later message shows their stacks to be timed.
    unverified_sites: Vec<SiteCalls>,
    /// The end of the last delay, once a read has shifted since the last message.
    delay_end_time: Option<Instant>,
}

impl SiteCalls {
    /// Whether all recorded values have been returned in another order, or some of them twice.
    pub fn is_permuted(&self) -> bool {
        let [recorded, returned] = [&self.recorded, &self.repeated]
            .map(|calls| calls.iter().filter_map(|call| call.checksum).collect::<Vec<_>>());
        recorded.len() == returned.len() && recorded != returned
    }

    /// Whether the values are not permuted, and are equal at each wait count that both drivers have
    /// calls at. Unless waits run by the clock, any other call is a timed one.
    fn is_consistent(&self) -> bool {
        let [recorded, repeated] = [&self.recorded, &self.repeated].map(|calls| {
            let mut checksums = HashMap::<_, Vec<_>>::new();
            for call in calls {
                checksums.entry(call.wait_count).or_default().push(call.checksum);
            }
            checksums
        });
        !self.is_permuted()
            && recorded
                .iter()
                .all(|(count, list)| repeated.get(count).is_none_or(|other| other == list))
    }

    /// Whether the last repeated call, which is `call`, follows other waits than the recorded one
    /// with its index among those of its stack.
    fn has_shifted(&self, call: &SiteCall) -> bool {
        let has_same_stack = |other: &&SiteCall| other.stack_digest == call.stack_digest;
        let is_shifted = |other: &SiteCall| other.wait_count != call.wait_count;
        // The first test keeps a long poll from taking quadratic time.
        self.recorded.get(self.repeated.len() - 1).is_none_or(is_shifted) && {
            let index = self.repeated.iter().filter(has_same_stack).count() - 1;
            self.recorded.iter().filter(has_same_stack).nth(index).is_some_and(is_shifted)
        }
    }

    /// For each stack with another number of calls, whether it has more.
    fn compare_counts(&self) -> HashMap<u64, bool> {
        let mut differences = HashMap::<u64, i64>::new();
        for (calls, change) in [(&self.recorded, -1), (&self.repeated, 1)] {
            for call in calls {
                *differences.entry(call.stack_digest).or_default() += change;
            }
        }
        let changes = differences.into_iter().filter(|(_, difference)| *difference != 0);
        changes.map(|(stack, difference)| (stack, difference > 0)).collect()
    }

    /// Removes the calls from `stacks`, and returns whether the others have their recorded values.
    fn verify_without(&mut self, stacks: &HashSet<u64>) -> bool {
        self.recorded.retain(|call| !stacks.contains(&call.stack_digest));
        self.repeated.retain(|call| !stacks.contains(&call.stack_digest));
        self.recorded.len() == self.repeated.len()
            && self.recorded.iter().zip(&self.repeated).all(|(recorded, repeated)| {
                recorded.checksum == repeated.checksum
                    && (recorded.stack_digest == repeated.stack_digest
                        || recorded.wait_count == repeated.wait_count)
            })
    }
}

impl TimedReads {
    pub fn new(failed_replay_count: u32) -> Self {
        Self {
            attempt_index: failed_replay_count % 3,
            timed_stacks: HashSet::new(),
            unverified_sites: Vec::new(),
            delay_end_time: None,
        }
    }

    /// Not at first, because the compiler can duplicate a call, which then has several stacks.
    pub fn should_match_by_stack(&self) -> bool {
        self.attempt_index > 0
    }

    /// Call it after each call from `site`.
    pub fn detect_shift(&mut self, site: &SiteCalls) {
        if let Some(call) = site.repeated.last()
            && self.attempt_index > 0
            && self.delay_end_time.is_none()
            && !self.timed_stacks.contains(&call.stack_digest)
            && site.has_shifted(call)
        {
            self.delay_end_time = Some(Instant::now());
        }
    }

    /// Returns for how long the hook must sleep before a wait, to take 2 or 3 times as long.
    pub fn take_delay(&mut self) -> Duration {
        let Some(end_time) = &mut self.delay_end_time else { return Duration::ZERO };
        let delay = end_time.elapsed() * self.attempt_index;
        *end_time = Instant::now() + delay;
        delay
    }

    /// Takes the sites before a message. Without `depends_only_on_clock`, another number of reads
    /// says nothing about those before other messages.
    pub fn add_sites(&mut self, sites: Vec<SiteCalls>, depends_only_on_clock: bool) {
        self.delay_end_time = None;
        for mut site in sites {
            let changes = site.compare_counts();
            // Of a call that the compiler has duplicated, one copy gains what another loses.
            let has_one_direction = changes.values().collect::<HashSet<_>>().len() == 1;
            if has_one_direction && depends_only_on_clock {
                self.timed_stacks.extend(changes.keys());
            } else if has_one_direction && !site.is_permuted()
                || !self.should_match_by_stack() && site.is_consistent()
            {
                site.verify_without(&changes.into_keys().collect());
            }
            if !site.verify_without(&self.timed_stacks) {
                self.unverified_sites.push(site);
            }
        }
    }

    /// Returns whether each read that may be untimed has got its own value.
    pub fn verify_sites(&mut self) -> bool {
        self.unverified_sites.iter_mut().all(|site| site.verify_without(&self.timed_stacks))
    }
}

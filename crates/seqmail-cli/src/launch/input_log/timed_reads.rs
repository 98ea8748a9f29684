//! Verifies the values that wait counts have assigned to the reads of a Rust hook's own thread.
//!
//! Wait counts shift if reads run by the clock, and also if waits do. Only in the first case is
//! their assignment right. It is proven once unchanged code makes another number of reads from one
//! machine stack. The reads from all other stacks must get their values in the recorded order.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

/// A read or a record, from a site that is a source location.
#[derive(Clone, Copy)]
pub struct SiteCall {
    pub stack_digest: Option<u64>,
    pub wait_count: u64,
    /// `None` if the call has not got a value of its own site.
    pub checksum: Option<u32>,
}

/// The calls with equal arguments from one site, between two messages.
#[derive(Default)]
pub struct SiteCalls {
    pub recorded: Vec<SiteCall>,
    pub repeated: Vec<SiteCall>,
}

#[derive(Default)]
pub struct TimedReads {
    timed_stacks: HashSet<u64>,
    /// Sites whose values are out of order, unless a later message shows their stacks to be timed.
    unverified_sites: Vec<SiteCalls>,
    /// The delay of a wait, as a multiple of the hook's own time before it.
    delay_factor: u32,
    /// Since when the hook's time has not been delayed for, once a read has shifted.
    delay_start_time: Option<Instant>,
}

impl SiteCalls {
    /// Whether the last repeated call follows other waits than the recorded one with its index.
    pub fn has_shifted(&self) -> bool {
        let recorded = self.repeated.len().checked_sub(1).and_then(|last| self.recorded.get(last));
        recorded.zip(self.repeated.last()).is_some_and(|(a, b)| a.wait_count != b.wait_count)
    }

    /// Whether all recorded values have been returned in another order, or some of them twice.
    pub fn is_permuted(&self) -> bool {
        let [recorded, returned] = [&self.recorded, &self.repeated]
            .map(|calls| calls.iter().filter_map(|call| call.checksum).collect::<Vec<_>>());
        recorded.len() == returned.len() && recorded != returned
    }

    pub fn has_stacks(&self) -> bool {
        self.recorded.iter().chain(&self.repeated).all(|call| call.stack_digest.is_some())
    }

    /// Removes the calls from `stacks`, and returns whether the others have their recorded values.
    fn verify_without(&mut self, stacks: &HashSet<u64>) -> bool {
        for calls in [&mut self.recorded, &mut self.repeated] {
            calls.retain(|call| call.stack_digest.is_none_or(|stack| !stacks.contains(&stack)));
        }
        let get_checksum = |call: &SiteCall| call.checksum;
        self.recorded.iter().map(get_checksum).eq(self.repeated.iter().map(get_checksum))
    }
}

impl TimedReads {
    /// A hook with equal timing would repeat the last driver's failure, so of three attempts, the
    /// second and third slow it down. Timed reads then become more frequent, and no others do.
    pub fn new(failed_replay_count: u32) -> Self {
        Self { delay_factor: failed_replay_count % 3, ..Self::default() }
    }

    /// Call it for a read from `stack_digest` that follows other waits than in the earlier driver.
    pub fn add_shifted_read(&mut self, stack_digest: u64) {
        if self.delay_factor > 0 && !self.timed_stacks.contains(&stack_digest) {
            self.delay_start_time.get_or_insert_with(Instant::now);
        }
    }

    /// Returns for how long the hook must sleep before its next wait.
    pub fn take_delay(&mut self) -> Duration {
        let Some(start_time) = &mut self.delay_start_time else { return Duration::ZERO };
        let delay = start_time.elapsed() * self.delay_factor;
        *start_time = Instant::now() + delay;
        delay
    }

    /// Takes the sites with stacks before a message, which only the clock can have changed.
    pub fn add_sites(&mut self, sites: Vec<SiteCalls>) {
        self.delay_start_time = None;
        for mut site in sites {
            let mut varying_stacks = HashSet::new();
            if site.recorded.len() != site.repeated.len() {
                let mut differences: HashMap<u64, i64> = HashMap::new();
                for (calls, change) in [(&site.recorded, -1), (&site.repeated, 1)] {
                    for stack in calls.iter().filter_map(|call| call.stack_digest) {
                        *differences.entry(stack).or_default() += change;
                    }
                }
                differences.retain(|_, difference| *difference != 0);
                // The compiler can duplicate a call, of which one copy gains what another loses.
                let signs: HashSet<_> = differences.values().map(|count| count.signum()).collect();
                varying_stacks.extend(differences.into_keys());
                if signs.len() == 1 {
                    self.timed_stacks.extend(&varying_stacks);
                }
            }
            if !site.verify_without(&varying_stacks) && !site.verify_without(&self.timed_stacks) {
                self.unverified_sites.push(site);
            }
        }
    }

    /// Returns whether each read that may be untimed has got its own value.
    pub fn verify_sites(&mut self) -> bool {
        self.unverified_sites.iter_mut().all(|site| site.verify_without(&self.timed_stacks))
    }
}

//! Decides whether a burst of turns would find idle cores. `journal/design/step-latency.md` has the measurements.

use std::ops::RangeInclusive;

/// With fewer cores, one thread runs turns beside the polling one, which gains nothing.
const MIN_CORE_COUNT: usize = 3;
/// The bounds at which the answer changes to yes, and back.
const IDLE_SHARES: [f64; 2] = [0.4, 0.25];

/// The clock ticks of the cores on which the process may run.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct CoreTicks {
    idle_count: u64,
    total_count: u64,
}

impl CoreTicks {
    /// `stat` is `/proc/stat`, and `status` is `/proc/self/status`.
    pub fn parse(stat: &str, status: &str) -> Option<Self> {
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        let allowed: Vec<_> = list.trim().split(',').map(parse_range).collect::<Option<_>>()?;
        let mut totals = Self::default();
        for line in stat.lines().skip(1).map_while(|line| line.strip_prefix("cpu")) {
            let fields: Vec<u64> =
                line.split(' ').map(|field| field.parse().ok()).collect::<Option<_>>()?;
            let [core, user, nice, system, idle, io_wait, irq, soft_irq, ..] = fields[..] else {
                return None;
            };
            if allowed.iter().any(|range| range.contains(&core)) {
                totals.idle_count += idle + io_wait;
                totals.total_count += user + nice + system + idle + io_wait + irq + soft_irq;
            }
        }
        Some(totals)
    }

    pub fn compute_idle_share(self, earlier: Self) -> f64 {
        let total_count = self.total_count.saturating_sub(earlier.total_count).max(1);
        self.idle_count.saturating_sub(earlier.idle_count) as f64 / total_count as f64
    }
}

/// `had_spare_cores` is the previous result.
pub(super) fn has_spare_cores(had_spare_cores: bool, core_count: usize, idle_share: f64) -> bool {
    core_count >= MIN_CORE_COUNT && idle_share >= IDLE_SHARES[usize::from(had_spare_cores)]
}

fn parse_range(text: &str) -> Option<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(first.parse().ok()?..=last.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_count() {
        let lines = (0..5).map(|core| format!("cpu{core} 1 0 {core} 10 2 0 0 7 0 0\n"));
        let stat = format!("cpu  9 9 9 9 9 9 9 9 0 0\n{}intr 1 2\n", String::from_iter(lines));
        let ticks = CoreTicks::parse(&stat, "Name:\tnode\nCpus_allowed_list:\t0,3-4\n").unwrap();
        assert_eq!(ticks, CoreTicks { idle_count: 36, total_count: 46 });
        assert_eq!(ticks.compute_idle_share(CoreTicks { idle_count: 6, total_count: 6 }), 0.75);
        assert_eq!(CoreTicks::parse(&stat, "Name:\tnode\n"), None);
    }

    #[test]
    fn cores_are_spare_while_one_or_more_are_idle() {
        let mut is_spare = false;
        let results = [0.3, 0.5, 0.3, 0.2, 0.3].map(|idle_share| {
            is_spare = has_spare_cores(is_spare, 4, idle_share);
            is_spare
        });
        assert_eq!(results, [false, true, true, false, false]);
        assert!(!has_spare_cores(true, 2, 1.0));
    }
}

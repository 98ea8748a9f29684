//! Decides whether a node is slower than the median, and in which resource.

use std::time::Duration;

use super::{NodeSpeed, SlowResource, Slowness};

/// A disk or a network that adds less delays no step noticeably, whatever its factor.
pub(super) const MIN_ADDED_DELAY: Duration = Duration::from_millis(10);
/// A full link delays only the probes that meet a round's burst. So a round trip that is this many times longer
/// than the median counts from a smaller delay on: a mean of 5 ms came with 120 ms more for each step.
const BURST_FACTOR_PERCENT: u32 = 600;
const MIN_BURST_DELAY: Duration = Duration::from_micros(2500);
/// The factors from which a node is slow.
const MIN_CPU_FACTOR_PERCENT: u32 = 150;
const MIN_LATENCY_FACTOR_PERCENT: u32 = 300;
/// Among machines that all wait for most of the time, the ratio of what remains is noise. There a
/// node is slow only by its wake delay.
const MIN_ADDED_WAIT_PERCENT: u32 = 25;
/// With a short retransmission timeout, loss hardly shows in the mean round trip, while a step waits for
/// the unluckiest of all connections.
pub(super) const MIN_ADDED_RETRANSMISSION_PERCENT: u32 = 3;
/// A stop also delays the write or the probe that it interrupts. With stops for half of the time,
/// their length is this multiple of the mean wake delay.
const WAKE_DELAYS_PER_STOP: u32 = 4;
/// Keeps a factor finite, and free of the noise in a very short latency.
const MIN_MEDIAN_LATENCY: Duration = Duration::from_micros(500);

/// The `previous` resource stays slow down to half of each threshold. The result has no `duration`.
pub(crate) fn find_slowness(
    own: &NodeSpeed,
    median: &NodeSpeed,
    previous: Option<SlowResource>,
) -> Option<Slowness> {
    let added_wake_delay = own.wake_delay.saturating_sub(median.wake_delay);
    // The CPU comes first, since its waits are part of the other two figures.
    SlowResource::ALL.into_iter().find_map(|resource| {
        let divisor = if previous == Some(resource) { 2 } else { 1 };
        let scale_factor = |percent: u32| 100 + (percent - 100) / divisor;
        let compare_latency = |own: Duration, median: Duration, explained: Duration| {
            let factor_percent =
                (100.0 * own.div_duration_f64(median.max(MIN_MEDIAN_LATENCY))) as u32;
            let is_burst = resource == SlowResource::Network
                && factor_percent >= scale_factor(BURST_FACTOR_PERCENT);
            let burst_delay = MIN_ADDED_DELAY.min(MIN_BURST_DELAY + explained);
            let min_delay = if is_burst { burst_delay } else { MIN_ADDED_DELAY };
            let is_slow = factor_percent >= scale_factor(MIN_LATENCY_FACTOR_PERCENT)
                && own >= median + explained + min_delay / divisor;
            is_slow.then(|| (factor_percent, own - median))
        };
        let stop_length = added_wake_delay * WAKE_DELAYS_PER_STOP;
        let (factor_percent, added_delay) = match resource {
            SlowResource::Cpu => {
                let [own_percent, median_percent] = own.compare_cpu_losses(median);
                let factor_percent =
                    100 * get_cpu_percent(median_percent) / get_cpu_percent(own_percent);
                let min_factor_percent = scale_factor(MIN_CPU_FACTOR_PERCENT);
                let added_percent = own_percent.saturating_sub(median_percent);
                let has_less_time = factor_percent >= min_factor_percent
                    && u32::from(added_percent) >= MIN_ADDED_WAIT_PERCENT / divisor;
                let has_long_stops =
                    compare_latency(own.wake_delay, median.wake_delay, Duration::ZERO).is_some();
                (has_less_time || has_long_stops)
                    .then_some((factor_percent.max(min_factor_percent), added_wake_delay))
            }
            SlowResource::Disk => {
                compare_latency(own.write_latency, median.write_latency, stop_length)
            }
            SlowResource::Network => {
                let added_percent =
                    own.retransmission_percent.saturating_sub(median.retransmission_percent);
                let has_loss =
                    u32::from(added_percent) >= MIN_ADDED_RETRANSMISSION_PERCENT.div_ceil(divisor);
                let added_delay = own.round_trip.saturating_sub(median.round_trip);
                compare_latency(own.round_trip, median.round_trip, stop_length)
                    .or(has_loss.then_some((MIN_LATENCY_FACTOR_PERCENT, added_delay)))
            }
        }?;
        Some(Slowness { resource, factor_percent, added_delay, duration: Duration::ZERO })
    })
}

/// Returns the share of time in which the node can run, at least 1.
fn get_cpu_percent(lost_percent: u8) -> u32 {
    100_u32.saturating_sub(lost_percent.into()).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::compute_median_speed;

    fn build_speed(cpu_wait_percent: u8, [wake, write, round_trip]: [u64; 3]) -> NodeSpeed {
        let [wake_delay, write_latency, round_trip] =
            [wake, write, round_trip].map(Duration::from_millis);
        NodeSpeed {
            cpu_wait_percent,
            wake_delay,
            write_latency,
            round_trip,
            ..NodeSpeed::default()
        }
    }

    fn find_factor(
        own: NodeSpeed,
        median: NodeSpeed,
        previous: Option<SlowResource>,
    ) -> Option<(SlowResource, u32)> {
        find_slowness(&own, &median, previous).map(|it| (it.resource, it.factor_percent))
    }

    #[test]
    fn an_outlier_is_slow_in_the_resource_that_explains_its_figures() {
        use SlowResource::{Cpu, Disk, Network};
        let median = build_speed(10, [0, 2, 1]);
        for (own, expected) in [
            (build_speed(70, [20, 90, 90]), Some((Cpu, 300))),
            (build_speed(10, [0, 100, 1]), Some((Disk, 5000))),
            (build_speed(10, [0, 2, 40]), Some((Network, 4000))),
            (NodeSpeed { retransmission_percent: 3, ..median }, Some((Network, 300))),
            (NodeSpeed { retransmission_percent: 2, ..median }, None),
            (build_speed(10, [0, 2, 6]), Some((Network, 600))),
            // Too small a delay, and one that the node's stops explain.
            (build_speed(10, [0, 11, 5]), None),
            (build_speed(30, [8, 40, 40]), None),
        ] {
            assert_eq!(find_factor(own, median, None), expected, "{own:?}");
        }
    }

    #[test]
    fn among_slow_nodes_only_one_with_long_or_frequent_stops_is_slower() {
        let speed = build_speed(80, [30, 200, 200]);
        assert_eq!(find_factor(build_speed(84, [40, 400, 400]), speed, None), None);
        assert_eq!(find_factor(build_speed(90, [33, 200, 200]), speed, None), None);
        let often_stopped = NodeSpeed { stop_percent: 60, ..speed };
        assert_eq!(find_factor(often_stopped, speed, None), Some((SlowResource::Cpu, 250)));
        let stopped = build_speed(80, [90, 200, 200]);
        assert_eq!(find_factor(stopped, speed, None), Some((SlowResource::Cpu, 150)));
    }

    #[test]
    fn a_slow_node_recovers_below_half_of_the_threshold() {
        let (median, previous) = (build_speed(0, [0, 1, 1]), Some(SlowResource::Cpu));
        let find_cpu_factor =
            |percent, previous| find_factor(build_speed(percent, [0, 1, 1]), median, previous);
        assert_eq!(find_cpu_factor(25, None), None);
        assert_eq!(find_cpu_factor(25, previous), Some((SlowResource::Cpu, 133)));
        assert_eq!(find_cpu_factor(15, previous), None);
    }

    #[test]
    fn the_median_of_two_nodes_is_the_faster_one() {
        let speeds = [build_speed(50, [1, 2, 30]), build_speed(5, [4, 20, 3])];
        assert_eq!(compute_median_speed(speeds), build_speed(5, [1, 2, 3]));
    }
}

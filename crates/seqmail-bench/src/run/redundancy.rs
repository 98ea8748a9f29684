//! The time that the cluster takes to regain full redundancy.

/// Times are microseconds on the client's clock.
#[derive(Debug, Default)]
pub struct RedundancyTimer {
    /// The current outage: when it began, and when its latest fault was injected.
    outage: Option<Outage>,
    longest_outage: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Outage {
    start_time: u64,
    last_fault_time: u64,
}

impl RedundancyTimer {
    /// Call it after the injection, with the times just before and just after it.
    pub fn record_fault(&mut self, start_time: u64, last_fault_time: u64) {
        let start_time = self.outage.map_or(start_time, |outage| outage.start_time);
        self.outage = Some(Outage { start_time, last_fault_time });
    }

    /// Records one poll of the nodes. A fault from outside is dated by the poll that shows it.
    pub fn record_poll(&mut self, request_time: u64, response_time: u64, is_redundant: bool) {
        match self.outage {
            None if !is_redundant => self.record_fault(request_time, request_time),
            // An earlier poll may have been answered before the fault.
            Some(outage) if is_redundant && request_time >= outage.last_fault_time => {
                let length = response_time.saturating_sub(outage.start_time);
                self.longest_outage = self.longest_outage.max(Some(length));
                self.outage = None;
            }
            _ => {}
        }
    }

    pub fn is_redundant(&self) -> bool {
        self.outage.is_none()
    }

    /// Returns `None` if redundancy was never lost, or has not been regained.
    pub fn get_longest_outage(&self) -> Option<u64> {
        self.longest_outage.filter(|_| self.is_redundant())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outage_ends_with_a_poll_that_starts_after_the_fault() {
        let mut timer = RedundancyTimer::default();
        timer.record_poll(0, 1, true);
        assert_eq!(timer.get_longest_outage(), None);
        timer.record_fault(10, 12);
        timer.record_poll(9, 13, true);
        timer.record_poll(20, 21, false);
        assert_eq!(timer.get_longest_outage(), None);
        timer.record_poll(30, 31, true);
        assert_eq!(timer.get_longest_outage(), Some(21));

        timer.record_poll(100, 150, false);
        assert!(!timer.is_redundant());
        timer.record_poll(160, 161, true);
        assert_eq!(timer.get_longest_outage(), Some(61));
    }
}

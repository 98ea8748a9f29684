//! Checks a `churn` run, in memory that does not depend on the number of pairs.

use super::{Totals, Violation, Violations};
use crate::mesh::churn::{ChurnActor, VoteSum};
use crate::mesh::workload::Workload;

#[derive(Default)]
pub struct SumAudit {
    sent: VoteSum,
    handled: VoteSum,
    totals: Totals,
    violations: Violations,
}

impl SumAudit {
    pub fn add_actor(&mut self, workload: &Workload, actor: u32, state: &ChurnActor) {
        self.sent.add_sum(state.sent);
        self.handled.add_sum(state.handled);
        self.totals.refused += state.refused_count;
        self.totals.add_meter(state.meter);
        let (actual, expected) =
            (state.sent.count + state.refused_count, workload.count_offered_votes(actor));
        if state.error_count > 0 {
            self.violations.push(Violation::CorruptMessages { actor, count: state.error_count });
        } else if actual != expected {
            self.violations.push(Violation::OfferedCount { actor, actual, expected });
        }
    }

    pub fn finish(mut self) -> (Totals, Violations) {
        let (sent, handled) = (self.sent.count, self.handled.count);
        if self.sent != self.handled {
            self.violations.push(Violation::VoteSums { sent, handled });
        }
        (
            Totals { sent, handled, healthy_refused: self.totals.refused, ..self.totals },
            self.violations,
        )
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;
    use crate::mesh::vote::VoteHeader;

    /// Actor 0 sends actor 1 a vote in each of two ticks. `deliveries` are (recipient, tick).
    fn count_violations(deliveries: &[(u32, usize)]) -> u64 {
        let workload = Workload { actor_count: 2, fan_out: 1, tick_count: 2, ..Default::default() };
        let mut actors = [ChurnActor::default(), ChurnActor::default()];
        actors[1].refused_count = 2;
        let votes = [0, 1].map(|tick| {
            let (header, mut vote) = (VoteHeader { sender: 0, tick, witness_tag: 0 }, [0; 32]);
            actors[0].sent.add_vote(1, header.write_vote(&mut vote, &mut Rng::with_seed(1), false));
            vote
        });
        for &(recipient, tick) in deliveries {
            actors[recipient as usize].receive_vote(recipient, 0, &votes[tick]);
        }
        let mut audit = SumAudit::default();
        (0..).zip(&actors).for_each(|(key, actor)| audit.add_actor(&workload, key, actor));
        audit.finish().1.count
    }

    #[test]
    fn drop_duplicate_swap_and_wrong_recipient_are_caught() {
        assert_eq!(count_violations(&[(1, 0), (1, 1)]), 0);
        for deliveries in [&[(1, 0)][..], &[(1, 0), (1, 0)], &[(1, 1), (1, 0)], &[(1, 0), (0, 1)]] {
            assert_eq!(count_violations(deliveries), 1, "{deliveries:?}");
        }
    }
}

//! Lends a node's shards at random, and keeps each loan across the node's inputs and flushes.

use std::collections::BTreeMap;

use seqmail_core::node::{Node, ShardLoan};
use seqmail_core::time::Instant;
use seqmail_core::turn::TurnBatch;

use crate::random::{Draw, micros, millis};
use crate::world::Environment;

pub(crate) type LoanNumber = u64;

#[derive(Default)]
pub(crate) struct Loans {
    /// Each with its end.
    loans: BTreeMap<LoanNumber, (ShardLoan, Instant)>,
    last_number: LoanNumber,
}

impl Loans {
    /// Returns the loan that has started `batch`, if any has.
    pub fn start_turns(
        &mut self,
        node: &mut Node,
        batch: &mut TurnBatch,
        environment: &mut Environment,
    ) -> Option<LoanNumber> {
        let Environment { config, rng, scheduler, .. } = environment;
        let probability = config.process.loan_probability;
        if probability > 0.0 && node.has_ready_turn() && rng.draw_bool(probability) {
            // The real driver lends every ready shard at once, and the last ones wait in its queue.
            let max_count = if probability < 1.0 { 1 } else { usize::MAX };
            for loan in std::iter::from_fn(|| node.lend_shard()).take(max_count) {
                self.last_number += 1;
                let end = scheduler.get_time() + rng.draw_duration(micros(20), millis(20));
                self.loans.insert(self.last_number, (loan, end));
            }
        }
        self.loans.iter_mut().find_map(|(number, (loan, _))| {
            loan.advance_time(node.get_time());
            loan.start_turns(batch).then_some(*number)
        })
    }

    /// Returns false if the node must finish the turn.
    pub fn finish_turns(&mut self, number: Option<LoanNumber>, batch: &mut TurnBatch) -> bool {
        let loan = number.and_then(|number| self.loans.get_mut(&number));
        loan.is_some_and(|(loan, _)| loan.finish_turns(batch))
    }

    /// Returns their number.
    pub fn end_due_loans(&mut self, time: Instant, node: &mut Node) -> usize {
        let due: Vec<_> =
            self.loans.iter().filter(|(_, (_, end))| *end <= time).map(|item| *item.0).collect();
        let loans = due.iter().filter_map(|number| self.loans.remove(number));
        loans.for_each(|(loan, _)| node.end_loan(loan));
        due.len()
    }

    pub fn iter_ends(&self) -> impl Iterator<Item = Instant> {
        self.loans.values().map(|(_, end)| *end)
    }
}

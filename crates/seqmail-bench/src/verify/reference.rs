//! Compares the cells of a `lock-step` run with the same computation in a single thread.

use std::collections::VecDeque;

use seqmail::REDUCTION_BLOCK_LENGTH;

use super::{Totals, Violation, Violations};
use crate::mesh::lock_step::{Cell, Computation, StepSettings, compute_voters};
use crate::mesh::workload::Workload;

pub struct ReferenceRun {
    workload: Workload,
    voters: Vec<Vec<u32>>,
    computations: Vec<Computation>,
    /// Each cell's vote, for each of the next `vote_delay` steps.
    votes: VecDeque<Vec<Option<f64>>>,
    /// The reduction's result for each of the next `reduction_delay` steps.
    sums: VecDeque<Option<f64>>,
    step_count: u32,
}

impl ReferenceRun {
    pub fn new(workload: Workload, settings: StepSettings) -> Self {
        let computations: Vec<_> =
            workload.get_keys().map(|key| Computation::new(&workload, key)).collect();
        let votes = vec![list_votes(&computations); settings.vote_delay as usize].into();
        let sums = vec![None; settings.reduction_delay.unwrap_or(0) as usize].into();
        Self {
            workload,
            voters: compute_voters(&workload),
            computations,
            votes,
            sums,
            step_count: 0,
        }
    }

    /// Does nothing if the reference has run that many steps.
    pub fn advance_to(&mut self, step_count: u32) {
        while self.step_count < step_count {
            let votes = self.votes.pop_front().expect("vote_delay is at least 1");
            let get_vote = |voter: &u32| votes[(voter - self.workload.first_key) as usize];
            let sum = self.sums.pop_front();
            for (computation, voters) in self.computations.iter_mut().zip(&self.voters) {
                sum.into_iter().for_each(|sum| computation.output.fold_vote(sum));
                computation.run_step(voters.iter().map(get_vote));
            }
            let votes = list_votes(&self.computations);
            let blocks = votes.chunks(REDUCTION_BLOCK_LENGTH as usize);
            let block_sums = blocks.map(|block| sum_values(block.iter().copied()));
            self.sums.extend(sum.map(|_| sum_values(block_sums)));
            self.votes.push_back(votes);
            self.step_count += 1;
        }
    }

    pub fn check_cell(
        &self,
        actor: u32,
        cell: &Cell,
        totals: &mut Totals,
        violations: &mut Violations,
    ) {
        totals.sent += u64::from(cell.vote_count) * cell.recipients.len() as u64;
        totals.handled += cell.handled_count;
        totals.measured_steps += u64::from(cell.measured_step_count);
        totals.add_meter(cell.meter);
        totals.max_vote_gap = totals.max_latency;
        let reference = &self.computations[(actor - self.workload.first_key) as usize];
        let (actual, expected) = (cell.computation.output.step_count, self.step_count);
        if cell.error_count > 0 {
            violations.push(Violation::CorruptMessages { actor, count: cell.error_count });
        } else if actual != expected || cell.vote_count != expected {
            violations.push(Violation::StepCount { actor, actual, expected });
        } else if !cell.computation.is_bit_identical(reference) {
            violations.push(Violation::ReferenceMismatch { actor, step_count: actual });
        }
    }
}

fn sum_values(values: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    values.flatten().reduce(|sum, value| sum + value)
}

fn list_votes(computations: &[Computation]) -> Vec<Option<f64>> {
    computations.iter().map(|computation| computation.output.get_vote()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_swap_drop_or_lost_model_change_is_caught() {
        let workload =
            Workload { actor_count: 20, fan_out: 5, state_bytes: 4096, ..Default::default() };
        let mut reference = ReferenceRun::new(workload, StepSettings::default());
        let (initial, voters) = (reference.computations.clone(), reference.voters[0].clone());
        reference.advance_to(1);
        let count_violations = |change_votes: fn(&mut Vec<_>),
                                change_state: fn(&mut Computation)| {
            let mut votes =
                voters.iter().map(|voter| initial[*voter as usize].output.get_vote()).collect();
            change_votes(&mut votes);
            let mut cell =
                Cell { vote_count: 1, computation: initial[0].clone(), ..Cell::default() };
            cell.computation.run_step(votes.into_iter());
            change_state(&mut cell.computation);
            let mut violations = Violations::default();
            reference.check_cell(0, &cell, &mut Totals::default(), &mut violations);
            violations.count
        };
        assert_eq!(count_violations(|_| {}, |_| {}), 0);
        assert_eq!(count_violations(|votes| votes.swap(0, 1), |_| {}), 1);
        assert_eq!(count_violations(|votes| votes[0] = None, |_| {}), 1);
        assert_eq!(count_violations(|_| {}, |state| state.model[100] ^= 1), 1);
        assert_eq!(
            count_violations(|_| {}, |state| state.output.value = state.output.value.next_up()),
            1
        );
    }
}

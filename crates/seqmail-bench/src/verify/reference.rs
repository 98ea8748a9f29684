//! Compares the cells of a `lock-step` run with the same computation in one process, without messages.

use std::collections::VecDeque;

use rayon::prelude::*;
use seqmail::REDUCTION_BLOCK_LENGTH;

use super::{Totals, Violation, Violations};
use crate::mesh::lock_step::{Cell, Computation, StepSettings, compute_voters};
use crate::mesh::workload::Workload;

/// A cell's fold is one chain of dependent operations, so a core advances this many cells together.
const INTERLEAVED_CELL_COUNT: usize = 8;
/// Fewer cells are not worth the wake-up of another thread.
const MIN_CELLS_PER_TASK: usize = 512;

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

    /// Does nothing if the reference has run that many steps. The cells of a step run on all cores.
    pub fn advance_to(&mut self, step_count: u32) {
        while self.step_count < step_count {
            let votes = self.votes.pop_front().expect("vote_delay is at least 1");
            let (first_key, sum) = (self.workload.first_key, self.sums.pop_front());
            let get_vote = |voter: u32| votes[(voter - first_key) as usize];
            let mut next_votes = vec![None; votes.len()];
            (self.computations.par_chunks_mut(INTERLEAVED_CELL_COUNT))
                .zip(self.voters.par_chunks(INTERLEAVED_CELL_COUNT))
                .zip(next_votes.par_chunks_mut(INTERLEAVED_CELL_COUNT))
                .with_min_len(MIN_CELLS_PER_TASK / INTERLEAVED_CELL_COUNT)
                .for_each(|((cells, voters), next_votes)| {
                    run_steps(cells, voters, sum, get_vote);
                    next_votes
                        .iter_mut()
                        .zip(cells)
                        .for_each(|(vote, it)| *vote = it.output.get_vote());
                });
            let votes = next_votes;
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

/// Runs one step of each of `cells`. Each folds `sum`, if the model has a reduction, and then its votes in order.
fn run_steps(
    cells: &mut [Computation],
    voters: &[Vec<u32>],
    sum: Option<Option<f64>>,
    get_vote: impl Fn(u32) -> Option<f64>,
) {
    if let Some(sum) = sum {
        cells.iter_mut().for_each(|cell| cell.output.fold_vote(sum));
    }
    let shared_count = voters.iter().map(Vec::len).min().unwrap_or(0);
    for index in 0..shared_count {
        for (cell, voters) in cells.iter_mut().zip(voters) {
            cell.output.fold_vote(get_vote(voters[index]));
        }
    }
    for (cell, voters) in cells.iter_mut().zip(voters) {
        cell.run_step(voters[shared_count..].iter().copied().map(&get_vote));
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
    fn parallel_steps_equal_those_of_one_cell_after_another() {
        let actor_count = 4 * MIN_CELLS_PER_TASK as u32 + 3;
        let workload = Workload { actor_count, fan_out: 25, state_bytes: 64, ..Default::default() };
        let mut reference = ReferenceRun::new(workload, StepSettings::default());
        let mut expected = reference.computations.clone();
        for _ in 0..5 {
            let votes = list_votes(&expected);
            for (cell, voters) in expected.iter_mut().zip(&reference.voters) {
                cell.run_step(voters.iter().map(|voter| votes[*voter as usize]));
            }
        }
        reference.advance_to(5);
        assert!(
            expected
                .iter()
                .zip(&reference.computations)
                .all(|(it, other)| it.is_bit_identical(other))
        );
    }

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

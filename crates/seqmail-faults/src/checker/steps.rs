//! Step actors: each read equals a serial computation, whatever the placement, timing and faults.

use std::collections::BTreeMap;

use seqmail::Actor;

use super::report::{Report, Violation};
use crate::cell::{CELL_COUNT, Cell, list_neighbors};
use crate::history::{History, Record};

pub fn check_steps(history: &History, report: &mut Report) {
    let mut reads_by_step: BTreeMap<u64, Vec<(usize, u64)>> = BTreeMap::new();
    // One client makes these reads, one after another.
    let mut known_step = [0; CELL_COUNT as usize];
    for entry in history.values().flatten() {
        let Record::CellsRead { cells } = &entry.record else { continue };
        report.add_count("reads of step actors", cells.len());
        for (key, (&(step, fingerprint), known)) in cells.iter().zip(&mut known_step).enumerate() {
            reads_by_step.entry(step).or_default().push((key, fingerprint));
            if step < *known {
                let detail = format_args!("cell {key} is at step {step} after step {known}");
                report.add_violation(Violation::StaleRead, detail);
            }
            *known = step.max(*known);
        }
    }
    report.add_count("steps", known_step.iter().sum::<u64>() as usize);
    let mut cells: Vec<_> = (0..CELL_COUNT).map(Cell::create).collect();
    for (step, reads) in reads_by_step {
        while cells[0].step_count < step {
            compute_step(&mut cells);
        }
        for (key, fingerprint) in reads {
            if cells[key].compute_fingerprint() != fingerprint {
                report.add_violation(Violation::WrongStep, format_args!("cell {key}, step {step}"));
            }
        }
    }
}

pub fn compute_step(cells: &mut [Cell]) {
    let votes: Vec<_> = cells.iter().map(|cell| cell.value).collect();
    for (key, cell) in (0..).zip(cells) {
        let voters = list_neighbors(key).into_iter();
        cell.apply_votes(voters.map(|voter| (voter, votes[voter as usize])));
    }
}

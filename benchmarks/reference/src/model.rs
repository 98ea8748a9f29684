//! The actors of `seqmail bench`, called directly.

use anyhow::Result;
use bytemuck::cast_slice;
use fastrand::Rng;
use seqmail_bench::mesh::lock_step::{Cell, Computation, Output, StepSettings, read_vote};
use seqmail_bench::mesh::voter::{VoteSink, Voter};
use seqmail_bench::mesh::workload::Workload;
use seqmail_bench::verify::{LedgerAudit, ReferenceRun, Totals, Violations};

use crate::frame::Column;

pub trait MeshActor: Sized {
    fn create(workload: Workload, key: u32, recipients: &[u32], rng: &mut Rng) -> Self;

    /// Appends the payloads of a tick or a step, which it builds in `buffer`.
    fn send_votes(&mut self, key: u32, payloads: &mut Column, rng: &mut Rng, buffer: &mut Vec<u8>);

    /// Each of `votes` is a sender and a payload.
    fn handle_votes<'a>(&mut self, votes: impl Iterator<Item = (u32, &'a [u8])>);

    /// Appends the part of the state that turns change.
    fn save_changes(&self, states: &mut Column);

    fn save_state(&self) -> Result<Vec<u8>>;

    /// Verifies the final `states` of all actors, in key order.
    fn audit_states<'a>(
        workload: Workload,
        states: impl Iterator<Item = &'a Vec<u8>>,
    ) -> Result<(Totals, Violations)>;
}

impl VoteSink for Column {
    #[inline(always)]
    fn send_vote(&mut self, _: &[u32], vote: &[u8]) -> Vec<u32> {
        self.append_item([vote]);
        Vec::new()
    }
}

impl MeshActor for Voter {
    fn create(workload: Workload, key: u32, _: &[u32], rng: &mut Rng) -> Self {
        let mut voter = Self::new(key);
        voter.start(workload, rng);
        voter
    }

    #[inline]
    fn send_votes(&mut self, _: u32, payloads: &mut Column, rng: &mut Rng, buffer: &mut Vec<u8>) {
        self.run_tick(payloads, rng, buffer);
    }

    #[inline]
    fn handle_votes<'a>(&mut self, votes: impl Iterator<Item = (u32, &'a [u8])>) {
        for (sender, vote) in votes {
            if self.receive_vote(sender.into(), vote).is_none() {
                self.record_corrupt_message();
            }
        }
    }

    #[inline]
    fn save_changes(&self, states: &mut Column) {
        let header = &self.header;
        states.append_item([
            cast_slice(&[header.corrupt_count, header.tick_count]),
            &header.model_checksum.to_ne_bytes(),
            cast_slice(&self.model),
            cast_slice(&self.sent.values),
            cast_slice(&self.received.values),
        ]);
    }

    fn save_state(&self) -> Result<Vec<u8>> {
        let mut state = Vec::new();
        self.save(&mut state);
        Ok(state)
    }

    fn audit_states<'a>(
        workload: Workload,
        states: impl Iterator<Item = &'a Vec<u8>>,
    ) -> Result<(Totals, Violations)> {
        let mut audit = LedgerAudit::new(workload);
        for state in states {
            audit.add_actor(Some(Self::load(state)?));
        }
        Ok(audit.finish())
    }
}

/// The start of an empty vote, which keeps its slot in the route. No cell's value is NaN.
const EMPTY_VOTE_PREFIX: [u8; 8] = f64::NAN.to_le_bytes();

impl MeshActor for Cell {
    fn create(workload: Workload, key: u32, recipients: &[u32], _: &mut Rng) -> Self {
        let computation = Computation::new(&workload, key);
        Self { workload, recipients: recipients.to_vec(), computation, ..Self::default() }
    }

    #[inline]
    fn send_votes(&mut self, key: u32, payloads: &mut Column, _: &mut Rng, buffer: &mut Vec<u8>) {
        self.vote_count += 1;
        if self.computation.output.get_vote().is_some() {
            self.computation.output.write_vote(&self.workload, key, buffer);
        } else {
            buffer.resize(self.workload.payload_bytes as usize, 0);
            buffer[..EMPTY_VOTE_PREFIX.len()].copy_from_slice(&EMPTY_VOTE_PREFIX);
        }
        payloads.append_item([buffer]);
    }

    #[inline]
    fn handle_votes<'a>(&mut self, votes: impl Iterator<Item = (u32, &'a [u8])>) {
        let step = self.computation.output.step_count;
        self.computation.run_step(votes.map(|(sender, vote)| {
            self.handled_count += 1;
            if vote.starts_with(&EMPTY_VOTE_PREFIX) {
                return None;
            }
            let value = read_vote(vote, sender.into(), step);
            self.error_count += u32::from(value.is_none());
            value
        }));
    }

    #[inline]
    fn save_changes(&self, states: &mut Column) {
        let Computation { output: Output { value, step_count, digest }, model } = &self.computation;
        states.append_item([
            cast_slice(&[value.to_bits(), *digest, self.handled_count]),
            cast_slice(&[*step_count, self.error_count]),
            cast_slice(model),
        ]);
    }

    fn save_state(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(self)?)
    }

    fn audit_states<'a>(
        workload: Workload,
        states: impl Iterator<Item = &'a Vec<u8>>,
    ) -> Result<(Totals, Violations)> {
        let mut reference = ReferenceRun::new(workload, StepSettings::default());
        let (mut totals, mut violations) = Default::default();
        for (key, state) in workload.get_keys().zip(states) {
            let cell: Self = postcard::from_bytes(state)?;
            reference.advance_to(cell.computation.output.step_count);
            reference.check_cell(key, &cell, &mut totals, &mut violations);
        }
        Ok((totals, violations))
    }
}

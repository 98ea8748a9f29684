//! Finds each voter's oldest vote without reading a whole mailbox of early votes.
//!
//! The votes of a voter that runs ahead are at the front, and those of one that keeps pace are at
//! the back, so the search widens from both ends. Votes that it finds only in the middle are brought
//! to the front by sorting the mailbox, once the searches have cost as much. An unparked vote gets no
//! further than behind the parked ones, until it is parked too.

use rustc_hash::FxHashMap;

use crate::image::ActorImage;
use crate::shard::mailbox::{Envelope, Mailbox};

const MIN_WINDOW_LENGTH: usize = 64;
/// The first window holds this many steps' votes.
const WINDOW_STEP_COUNT: usize = 4;
/// A sort costs about as much as reading the mailbox this many times.
const SORT_COST_FACTOR: usize = 16;
const NOT_FOUND: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct VoteSearch {
    /// The envelopes that widened searches have read since the last sort.
    read_count: usize,
}

impl VoteSearch {
    /// Sets the entry of each of `voters` in `first_indexes`. Each must have a vote.
    pub fn find_oldest_votes(
        &mut self,
        mailbox: &mut Mailbox,
        (actor, voters): (&ActorImage, &[u32]),
        first_indexes: &mut Vec<u32>,
    ) {
        let length = mailbox.get_length();
        if self.read_count > SORT_COST_FACTOR * length
            && let Some((parked, unparked)) = mailbox.split_for_sorting()
        {
            self.read_count = 0;
            [parked, unparked].into_iter().for_each(sort_by_rank);
        }
        first_indexes.clear();
        first_indexes.resize(actor.inbound.get_length(), NOT_FOUND);
        let first_window_length = MIN_WINDOW_LENGTH + WINDOW_STEP_COUNT * voters.len();
        let mut window_length = first_window_length;
        loop {
            let front = mailbox.iter_envelopes(..window_length.min(length));
            for (index, envelope) in front.enumerate().rev() {
                first_indexes[envelope.pair_index as usize] = index as u32;
            }
            if window_length >= length
                || search_back(window_length, mailbox, (actor, voters), first_indexes)
            {
                break;
            }
            window_length *= 2;
        }
        let could_sort_help = |pair_index: &u32| {
            let index = first_indexes[*pair_index as usize] as usize;
            let depth = index.checked_sub(mailbox.get_parked_count()).unwrap_or(index);
            depth.min(length - index) > first_window_length
        };
        if window_length > first_window_length && voters.iter().any(could_sort_help) {
            self.read_count += 4 * (window_length - first_window_length);
        }
    }
}

/// Finds the voters that have all their votes in the last `window_length` envelopes. Returns whether
/// every voter is then found.
fn search_back(
    window_length: usize,
    mailbox: &Mailbox,
    (actor, voters): (&ActorImage, &[u32]),
    first_indexes: &mut [u32],
) -> bool {
    let missing = voters.iter().filter(|index| first_indexes[**index as usize] == NOT_FOUND);
    let mut pending_counts: FxHashMap<_, _> =
        missing.map(|index| (*index, actor.inbound.get_pending_count(*index as usize))).collect();
    for (index, envelope) in mailbox.iter_envelopes(..).enumerate().rev().take(window_length) {
        if pending_counts.is_empty() {
            break;
        } else if let Some(count) = pending_counts.get_mut(&envelope.pair_index) {
            *count -= 1;
            if *count == 0 {
                first_indexes[envelope.pair_index as usize] = index as u32;
                pending_counts.remove(&envelope.pair_index);
            }
        }
    }
    pending_counts.is_empty()
}

/// Puts every pair's first envelope before any second one, and so on. Each pair keeps its order.
fn sort_by_rank(envelopes: &mut [Envelope]) {
    let mut counts = FxHashMap::<u32, u32>::default();
    let add_rank = |envelope: &Envelope| {
        let count = counts.entry(envelope.pair_index).or_default();
        *count += 1;
        (*count, *envelope)
    };
    let mut ranked: Vec<_> = envelopes.iter().map(add_rank).collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    envelopes.iter_mut().zip(ranked).for_each(|(target, (_, envelope))| *target = envelope);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::{ActorId, SequenceNumber, Slot};
    use crate::image::{Arrival, ShardLog};

    fn receive_vote(
        log: &mut ShardLog,
        slot: Slot,
        mailbox: &mut Mailbox,
        pair_index: u32,
        step: u32,
    ) {
        let (mut actor, sequence) =
            (log.image.get_actor_mut(slot), SequenceNumber::FIRST.add_count(step));
        let arrival = actor.get_inbound_mut().classify_arrival(pair_index as usize, sequence);
        assert_eq!(arrival, Arrival::Next);
        mailbox.push_envelope(Envelope { section: 0, offset: step, pair_index });
    }

    /// Voters 0 and 1 have sent all their votes, one after the other, and voter 2 keeps pace.
    #[test]
    fn steps_take_early_votes_in_order_and_mostly_from_the_ends_of_the_mailbox() {
        const STEP_COUNT: u32 = 5000;
        let (mut log, mut mailbox) = (ShardLog::default(), Mailbox::default());
        let slot = log.create_actor(ActorId::default());
        log.record_voters(slot, &[0, 1, 2].map(|key| ActorId { group: 1, key }));
        for pair_index in 0..2 {
            (0..STEP_COUNT)
                .for_each(|step| receive_vote(&mut log, slot, &mut mailbox, pair_index, step));
        }
        (0..2 * STEP_COUNT).for_each(|index| _ = mailbox.park_next(0, index % STEP_COUNT, 0));
        let (mut search, mut indexes, mut total_depth) = (VoteSearch::default(), Vec::new(), 0);
        for step in 0..STEP_COUNT {
            receive_vote(&mut log, slot, &mut mailbox, 2, step);
            search.find_oldest_votes(
                &mut mailbox,
                (log.image.get_actor(slot), &[0, 1, 2]),
                &mut indexes,
            );
            let length = mailbox.get_length() as u32;
            total_depth += indexes.iter().map(|index| (length - index).min(*index)).sum::<u32>();
            indexes.sort_unstable();
            mailbox.mark_handled(&indexes);
            let handled = mailbox.iter_envelopes(..3).map(|vote| (vote.pair_index, vote.offset));
            let mut handled: Vec<_> = handled.collect();
            handled.sort_unstable();
            assert_eq!(handled, [(0, step), (1, step), (2, step)]);
            log.record_receipts(slot, 0..3, []);
            mailbox.remove_handled();
            assert_eq!(mailbox.get_parked_count() as u32, 2 * (STEP_COUNT - step - 1));
        }
        assert!(total_depth < 30 * STEP_COUNT, "the votes were {total_depth} envelopes deep");
    }

    /// All votes of voter 0 are parked, and none of voter 1. A sort would move the vote of pair 2.
    #[test]
    fn votes_right_behind_the_parked_ones_cause_no_sort() {
        const STEP_COUNT: u32 = 2000;
        let (mut log, mut mailbox) = (ShardLog::default(), Mailbox::default());
        let slot = log.create_actor(ActorId::default());
        log.record_voters(slot, &[0, 1, 2].map(|key| ActorId { group: 1, key }));
        for (pair_index, count) in [(0, STEP_COUNT), (1, STEP_COUNT), (2, 1)] {
            (0..count)
                .for_each(|step| receive_vote(&mut log, slot, &mut mailbox, pair_index, step));
        }
        (0..STEP_COUNT).for_each(|step| _ = mailbox.park_next(0, step, 0));
        let (mut search, mut indexes) = (VoteSearch::default(), Vec::new());
        for step in 0..STEP_COUNT / 2 {
            search.find_oldest_votes(
                &mut mailbox,
                (log.image.get_actor(slot), &[0, 1]),
                &mut indexes,
            );
            assert_eq!(indexes[..2], [0, STEP_COUNT - step]);
            assert_eq!(mailbox[mailbox.get_length() - 1].pair_index, 2);
            mailbox.mark_handled(&indexes[..2]);
            log.record_receipts(slot, 0..2, []);
            mailbox.remove_handled();
        }
    }
}

//! Step actors: one turn for each step, with every voter's vote for it, sorted by sender.
//!
//! Early votes wait in their steps' planes, or else in the mailbox. A step's input therefore does not depend on placement, timing
//! or faults.

mod planes;
mod vote_search;

use std::time::Duration;

use smallvec::SmallVec;

pub(super) use self::planes::VotePlanes;
use self::vote_search::VoteSearch;
use super::inputs::ActorInputs;
use super::stale_votes::VoteScan;
use super::step_lag::{BacklogTrend, RateLag};
use crate::config::PAIR_ALLOWANCE;
use crate::id::{ActorId, GroupId, SequenceNumber};
use crate::image::{ActorImage, ActorMut};
use crate::prefetch::prefetch;
use crate::reduction::get_reducer_layer;
use crate::time::{Instant, WallTime};
use crate::turn::{Group, Vote, VoteStep};

/// A voter is ahead by up to the vote delay for each edge of the shortest path back to it.
const PLANES_PER_DELAY: usize = 4;
/// A queued voter that has caught up gets a position within this many steps.
const QUEUED_VOTER_RETRY_STEPS: u64 = 8;
/// The share of `StepState::interval` that is forgotten in each step.
const INTERVAL_DECAY_DIVISOR: u32 = 32;
/// One step raises it to at most this or twice its value, so that a stall does not hide the next.
const MAX_INITIAL_INTERVAL: Duration = Duration::from_secs(5);

/// Which of a step actor's messages can run. The first cache line tells whether any can.
#[repr(C, align(64))]
pub(super) struct StepState {
    /// Messages in the mailbox that are not votes.
    pub ordinary_count: usize,
    /// The end of the period in which the actor has run a step, if its steps have a rate.
    pub deferred_until: Option<WallTime>,
    /// How many of them may still run before the step or scan that is due, and whether it is a step.
    earlier_messages: Option<(usize, bool)>,
    /// This many voters, from the first, are known to have a vote in the mailbox.
    present_count: usize,
    /// Of the votes that have arrived. At least 1.
    max_vote_delay: u16,
    /// Like `CohortId::layer`.
    pub layer: u8,
    pub scan: VoteScan,
    /// The next step has all its votes, and no room for its sends.
    pub is_waiting_for_room: bool,
    search: VoteSearch,
    voter_groups: SmallVec<[GroupId; 4]>,
    typed_voter_groups: SmallVec<[GroupId; 4]>,
    /// When the actor last ran a step, or set its voters while it lacked no vote.
    pub waiting_since: Instant,
    /// The longest recent time between steps.
    pub interval: Duration,
    pub rate_lag: RateLag,
    pub backlog_trend: BacklogTrend,
    /// The voters' pairs in the order of a step's input, whose last `typed_count` have typed votes.
    /// They are current during a step, and while the planes are open.
    pub vote_order: SmallVec<[u32; 28]>,
    pub typed_count: usize,
    /// While the planes are open, the voters that have no position.
    queued_voters: SmallVec<[u32; 4]>,
}

impl StepState {
    pub fn new(group: &Group, key: u64) -> Self {
        Self {
            layer: if group.is_reduction { get_reducer_layer(key) } else { 0 },
            voter_groups: group.voter_groups[..].into(),
            typed_voter_groups: group.typed_voter_groups[..].into(),
            ordinary_count: 0,
            earlier_messages: None,
            present_count: 0,
            max_vote_delay: 1,
            scan: VoteScan::default(),
            search: VoteSearch::default(),
            is_waiting_for_room: false,
            deferred_until: None,
            waiting_since: Instant::default(),
            interval: Duration::ZERO,
            rate_lag: RateLag::default(),
            backlog_trend: BacklogTrend::default(),
            vote_order: SmallVec::new(),
            typed_count: 0,
            queued_voters: SmallVec::new(),
        }
    }

    /// Call for each vote that arrives, which is the last of its pair's `pending_count`. An invalid
    /// one has no `step`.
    #[inline(always)]
    pub fn check_vote(
        &mut self,
        voter: ActorId,
        step: Option<VoteStep>,
        sequence: SequenceNumber,
        pending_count: u32,
        actor: &ActorImage,
    ) {
        let Some(next_step) = actor.get_next_step() else { return };
        let Some(step) = step else { return self.scan.is_due = true };
        let vote = Vote { step, value: None };
        let find_base_count = || actor.get_vote_history().base_counts.get(&voter).copied();
        self.scan.check_arrival(vote, sequence, pending_count, next_step, find_base_count);
        self.max_vote_delay = self.max_vote_delay.max(vote.get_delay());
    }

    /// Call after each recorded turn. `is_restricted` tells whether the actor pauses or holds a sender.
    #[inline]
    pub fn update_planes(
        &mut self,
        is_step: bool,
        inputs: &mut ActorInputs,
        mut actor: ActorMut<'_>,
        is_restricted: impl Fn(ActorId) -> bool,
    ) {
        let (planes, next_step) = (inputs.get_planes(), actor.get_next_step());
        let is_retry_due =
            || next_step.is_some_and(|step| step.0.is_multiple_of(QUEUED_VOTER_RETRY_STEPS));
        if is_step
            && !self.scan.is_due
            && (!planes.is_open() || (planes.has_queued_voters() && is_retry_due()))
        {
            inputs.open_planes(&mut actor, self.get_max_plane_count(), is_restricted);
            let planes = inputs.get_planes();
            if planes.is_open() {
                self.update_vote_order(&actor);
                let queued = actor.voters.iter().filter(|index| !planes.has_position(**index));
                self.queued_voters = queued.copied().collect();
            }
        }
        if let Some(next_step) = next_step {
            inputs.set_expected_votes(next_step, self.max_vote_delay);
        }
    }

    /// Returns the votes that each voter may have pending without being paused or held. It exceeds
    /// the delay, so that a cycle of actors with a declared delay never waits for a probe.
    pub fn get_pair_allowance(&self) -> u32 {
        PAIR_ALLOWANCE + u32::from(self.max_vote_delay) - 1
    }

    /// Whether the actor's `message_count` messages are only the votes of its next few steps. Before it has
    /// voters, any sender may be one, and one other message may be its start.
    pub fn has_only_regular_votes(&self, message_count: usize, actor: &ActorImage) -> bool {
        let (voter_count, max_ordinary_count) = match actor.voters.len() {
            0 => (actor.inbound.get_length(), 1),
            count => (count, 0),
        };
        self.ordinary_count <= max_ordinary_count
            && message_count <= self.get_max_plane_count() * voter_count
    }

    /// Returns the most votes that are unacknowledged while the actor's steps run: those of its last step,
    /// until that commits, and of voters that are a vote delay ahead.
    pub fn count_running_votes(&self, actor: &ActorImage) -> usize {
        let voter_count = Some(actor.voters.len()).filter(|count| *count > 0);
        (1 + 2 * usize::from(self.max_vote_delay))
            * voter_count.unwrap_or(actor.inbound.get_length())
    }

    fn get_max_plane_count(&self) -> usize {
        PLANES_PER_DELAY * usize::from(self.max_vote_delay)
    }

    #[inline(always)]
    pub fn prefetch_readiness(&self) {
        prefetch(&self.ordinary_count);
    }

    /// Loads what `is_voter_group` and `check_vote` read.
    #[inline(always)]
    pub fn prefetch_vote_check(&self) {
        self.prefetch_readiness();
        prefetch(&self.voter_groups);
    }

    /// Makes `has_all_votes` look at every voter again.
    pub fn forget_present_votes(&mut self) {
        self.present_count = 0;
    }

    pub fn has_ordinary_message(&self) -> bool {
        self.ordinary_count > 0
    }

    /// Returns how many ordinary messages run before the next step or scan: those that were waiting
    /// when it became due, since they may change the voters. Later ones must not starve it.
    pub fn count_earlier_messages(&mut self, inputs: &ActorInputs, actor: &ActorImage) -> usize {
        if self.ordinary_count == 0 && self.earlier_messages.is_none() {
            return 0;
        }
        let is_step_due = self.has_all_votes(inputs, actor);
        if !is_step_due {
            self.earlier_messages.take_if(|(_, is_step)| *is_step || !self.scan.is_due);
        } else if !self.scan.is_due {
            self.earlier_messages.take_if(|(_, is_step)| !*is_step);
        }
        if is_step_due || self.scan.is_due {
            self.earlier_messages.get_or_insert((self.ordinary_count, is_step_due));
        }
        self.earlier_messages.map_or(usize::MAX, |(count, _)| count).min(self.ordinary_count)
    }

    /// Whether the next step is due and has all its votes.
    #[inline(always)]
    pub fn has_all_votes(&mut self, inputs: &ActorInputs, actor: &ActorImage) -> bool {
        let planes = inputs.get_planes();
        let has_vote = |index: &u32| actor.inbound.get_pending_count(*index as usize) > 0;
        let has_votes = match planes.is_open() {
            true => {
                planes.is_front_complete()
                    && (!planes.has_queued_voters() || self.queued_voters.iter().all(has_vote))
            }
            false => self.has_votes_in_mailbox(actor),
        };
        has_votes && self.deferred_until.is_none()
    }

    /// It looks at each voter once in a step, however many votes arrive meanwhile.
    fn has_votes_in_mailbox(&mut self, actor: &ActorImage) -> bool {
        let has_vote =
            |pair_index: &&u32| actor.inbound.get_pending_count(**pair_index as usize) > 0;
        self.present_count +=
            actor.voters[self.present_count..].iter().take_while(has_vote).count();
        self.present_count == actor.voters.len()
            && self.present_count > 0
            && actor.get_step_progress().is_some()
    }

    pub fn select_ordinary_messages(
        &self,
        max_count: usize,
        inputs: &mut ActorInputs,
        actor: &ActorImage,
    ) {
        let (mailbox, selection) = inputs.get_turn_mailbox();
        let ordinary = (0..)
            .zip(mailbox.iter_envelopes(..))
            .filter(|(_, envelope)| !self.is_vote(envelope.pair_index, actor));
        selection.extend(ordinary.map(|(index, _)| index).take(max_count.min(self.ordinary_count)));
    }

    /// Selects the oldest vote of each voter that has no position, and sets its entry in `first_indexes`.
    /// `has_all_votes` must hold.
    pub fn select_queued_votes(
        &mut self,
        inputs: &mut ActorInputs,
        actor: &ActorImage,
        first_indexes: &mut Vec<u32>,
    ) {
        let voters = if inputs.get_planes().is_open() {
            &self.queued_voters[..]
        } else {
            self.update_vote_order(actor);
            &self.vote_order[..]
        };
        self.search.find_oldest_votes(inputs.open_mailbox(), (actor, voters), first_indexes);
        inputs
            .selection
            .extend(voters.iter().map(|pair_index| first_indexes[*pair_index as usize]));
    }

    /// Whether the mailbox has a vote of an actor that is not a voter.
    #[inline]
    pub fn has_other_votes(&self, inputs: &ActorInputs, actor: &ActorImage) -> bool {
        let vote_count = inputs.get_counts().mailbox_count - self.ordinary_count;
        let voters =
            if inputs.get_planes().is_open() { &self.queued_voters } else { &actor.voters[..] };
        let counts =
            voters.iter().map(|index| actor.inbound.get_pending_count(*index as usize) as usize);
        vote_count > 0 && counts.sum::<usize>() < vote_count
    }

    /// Whether `vote_order` is what a step without planes would use.
    pub fn has_current_vote_order(&mut self, actor: &ActorImage) -> bool {
        let previous = (self.vote_order.clone(), self.typed_count);
        self.update_vote_order(actor);
        previous.0 == self.vote_order && previous.1 == self.typed_count
    }

    fn update_vote_order(&mut self, actor: &ActorImage) {
        (self.vote_order, self.typed_count) = (SmallVec::from_slice(&actor.voters), 0);
        let get_group = |pair_index: &u32| actor.inbound.get_peer(*pair_index as usize).group;
        for group in &self.typed_voter_groups {
            let start = actor.voters.partition_point(|index| get_group(index) < *group);
            let count = actor.voters[start..].partition_point(|index| get_group(index) == *group);
            self.vote_order[start - self.typed_count..].rotate_left(count);
            self.typed_count += count;
        }
    }

    /// `host_started_at` is when the shard started on this node.
    #[inline]
    pub fn restart_wait(&mut self, now: Instant, host_started_at: Instant, is_step: bool) {
        if is_step {
            let decayed = self.interval - self.interval / INTERVAL_DECAY_DIVISOR;
            let max_interval = MAX_INITIAL_INTERVAL.max(self.interval * 2);
            self.interval =
                (now - self.waiting_since.max(host_started_at)).clamp(decayed, max_interval);
        }
        self.waiting_since = now;
    }

    /// Marks the first `handled_count` selected messages as handled. They must be recorded next.
    #[inline]
    pub fn finish_turn(&mut self, is_step: bool, handled_count: usize, inputs: &mut ActorInputs) {
        if is_step {
            self.earlier_messages = None;
        } else {
            self.ordinary_count -= handled_count;
            if let Some((count, _)) = &mut self.earlier_messages {
                *count = count.saturating_sub(handled_count);
            }
        }
        // The turn may also have changed the voters.
        self.forget_present_votes();
        let (mailbox, selection) = inputs.get_turn_mailbox();
        selection.truncate(handled_count);
        let handled_count = selection.len();
        // Usually the turn has taken the front of the mailbox, in another order.
        if selection.iter().fold(0, |end, index| end.max(index + 1)) == handled_count as u32 {
            return mailbox.mark_front_handled(handled_count as u32);
        }
        selection.sort_unstable();
        mailbox.mark_handled(selection);
    }

    pub fn is_vote(&self, pair_index: u32, actor: &ActorImage) -> bool {
        self.is_voter_group(actor.inbound.get_peer(pair_index as usize).group)
    }

    #[inline(always)]
    #[expect(
        clippy::manual_contains,
        reason = "`contains` is a call that is tuned for long slices"
    )]
    pub fn is_voter_group(&self, group: GroupId) -> bool {
        self.voter_groups.iter().any(|voter_group| *voter_group == group)
    }
}

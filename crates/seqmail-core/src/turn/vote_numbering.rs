//! Decides which step each of a turn's votes is for.
//!
//! A step actor's votes follow its own step number, so they stay right when its recipients change,
//! and a recipient notices one that is skipped or repeated.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::vote::{MAX_STEP, MAX_VOTE_DELAY, Vote, VoteStep};
use super::{InitialVotes, SendError, StepOrigin, TurnContext, VoteHistory};
use crate::config::MAX_TURN_SEND_BYTES;
use crate::format::message::{DELIVERY_OVERHEAD_BYTES, Message};
use crate::id::{ActorId, GroupId};
use crate::types::get_combiner_key;

/// The durable step numbers of a step actor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepProgress {
    pub next_step: u64,
    /// 0, or the step that the actor has last skipped to.
    pub first_step: u64,
    /// The current voters apply from this step on.
    pub voters_step: u64,
    pub vote_leads: SmallVec<[VoteLead; 2]>,
    /// In microseconds. 0 if the steps have no rate limit.
    pub step_period: u64,
}

/// A vote for `group` that is sent in step `n` is for step `n + step_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteLead {
    pub group: GroupId,
    pub step_count: u64,
    /// Whether it is from `set_vote_delay`, and not the number of votes before the first step.
    pub is_declared: bool,
}

#[derive(Default)]
pub(crate) struct VoteNumbering {
    pub voter_kind: VoterKind,
    /// Only for `VoterKind::Numbered`. It includes the running turn.
    pub progress: StepProgress,
    running_step: Option<u64>,
    /// Unlike `running_step`, it outlasts `skip_to_step`.
    handled_step: Option<u64>,
    /// Only for a step actor. It includes the running turn.
    pub initial_votes: InitialVotes,
    /// Likewise.
    pub step_origin: StepOrigin,
    /// `None` unless the turn has voted. Otherwise the step after the highest one that it has named.
    pub vote_end: Option<u64>,
    /// The step of each vote that has a number, and its range in the turn's recipients.
    exact_votes: Vec<(u64, Range<usize>)>,
    /// A vote has been refused for lack of room.
    pub has_backlogged_vote: bool,
    error: Option<String>,
    keys: Vec<u64>,
    header: Vec<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum VoterKind {
    /// An actor without steps.
    #[default]
    Ordinary,
    Numbered,
    /// A step actor that format version 1 has stored, and whose step is unknown. It runs no step and
    /// sends no vote until it calls `skip_to_step`.
    UnknownStep,
}

impl StepProgress {
    /// Like `clone_from`, in a few instructions if the leads are unchanged.
    #[inline(always)]
    pub(crate) fn copy_from(&mut self, source: &Self) {
        let Self { next_step, first_step, voters_step, ref vote_leads, step_period } = *source;
        (self.next_step, self.first_step) = (next_step, first_step);
        (self.voters_step, self.step_period) = (voters_step, step_period);
        if self.vote_leads != *vote_leads {
            self.vote_leads.clone_from(vote_leads);
        }
    }

    /// Sets the lead of `group`, unless it has a declared one.
    pub(crate) fn infer_lead(&mut self, group: GroupId, step_count: u64) {
        match self.vote_leads.iter_mut().find(|lead| lead.group == group) {
            Some(lead) if lead.is_declared => {}
            Some(lead) => lead.step_count = step_count,
            None => self.vote_leads.push(VoteLead { group, step_count, is_declared: false }),
        }
    }

    /// Returns the delay that the actor has declared for `group`.
    pub(crate) fn find_vote_delay(&self, group: GroupId) -> Option<u64> {
        let lead = self.vote_leads.iter().find(|lead| lead.group == group && lead.is_declared);
        lead.map(|lead| lead.step_count)
    }

    pub(super) fn find_lead(&self, group: GroupId) -> Option<u64> {
        self.vote_leads.iter().find(|lead| lead.group == group).map(|lead| lead.step_count)
    }
}

impl VoteNumbering {
    #[inline]
    pub fn reset(&mut self) {
        (self.voter_kind, self.step_origin) = (VoterKind::Ordinary, StepOrigin::Started);
        self.exact_votes.clear();
        (self.has_backlogged_vote, self.error) = (false, None);
        self.vote_end = None;
    }

    /// Prepares a turn of a step actor, whose `progress` is `None` if its step is unknown.
    #[inline]
    pub fn start_turn(
        &mut self,
        progress: Option<&StepProgress>,
        history: &VoteHistory,
        is_step: bool,
    ) {
        if !(self.initial_votes.is_empty() && history.initial_votes.is_empty()) {
            self.initial_votes.clone_from(&history.initial_votes);
        }
        self.step_origin = history.summary.step_origin;
        match progress {
            Some(progress) => self.load_progress(progress, is_step),
            None => {
                (self.voter_kind, self.step_origin) = (VoterKind::UnknownStep, StepOrigin::Unknown);
            }
        }
    }

    #[inline]
    fn load_progress(&mut self, progress: &StepProgress, is_step: bool) {
        self.voter_kind = VoterKind::Numbered;
        self.progress.copy_from(progress);
        self.running_step = is_step.then_some(progress.next_step);
        self.handled_step = self.running_step;
        self.progress.next_step = progress.next_step.saturating_add(is_step.into());
        if self.running_step == Some(progress.first_step) {
            for (group, lead) in mem::take(&mut self.initial_votes).into_leads() {
                self.progress.infer_lead(group, lead);
            }
        }
    }

    /// Fails if the handler has misused a step number.
    #[inline]
    pub fn check_turn(&mut self, recipients: &[ActorId]) -> Result<(), String> {
        match self.error.take() {
            Some(error) => Err(error),
            None if self.exact_votes.len() > 1 => self.check_repeated_votes(recipients),
            None => Ok(()),
        }
    }

    fn check_repeated_votes(&mut self, recipients: &[ActorId]) -> Result<(), String> {
        // Most turns have one vote for each group, and then need no sort of their recipients.
        let get_key = |(step, range): &(u64, Range<usize>)| (*step, recipients[range.start].group);
        self.exact_votes.sort_unstable_by_key(get_key);
        if self.exact_votes.is_sorted_by(|left, right| get_key(left) < get_key(right)) {
            return Ok(());
        }
        let votes = self.exact_votes.iter().flat_map(|(step, range)| {
            recipients[range.clone()].iter().map(move |recipient| (*recipient, *step))
        });
        let mut votes: Vec<_> = votes.collect();
        votes.sort();
        match votes.windows(2).find(|pair| pair[0] == pair[1]) {
            Some([(recipient, step), _]) => Err(format!(
                "the turn sent actor {recipient} two votes for step {step}. Send each recipient \
                 one vote for each step, or pass the step of each vote"
            )),
            _ => Ok(()),
        }
    }

    /// Returns the steps that a vote before the first step is for, if `group` has a declared delay.
    #[inline]
    fn find_initial_steps(&self, group: GroupId) -> Option<Range<u64>> {
        let delay = self.is_before_first_step().then(|| self.progress.find_vote_delay(group))??;
        Some(self.progress.first_step..self.progress.first_step.saturating_add(delay))
    }

    #[inline]
    fn is_before_first_step(&self) -> bool {
        self.voter_kind == VoterKind::Numbered
            && self.progress.next_step == self.progress.first_step
    }

    /// Whether votes at `first_step` may give `group` a lead. They are an actor's first votes only if
    /// it has started there.
    #[inline]
    fn may_infer_lead(&self, group: GroupId) -> bool {
        self.step_origin == StepOrigin::Started || self.progress.find_lead(group).is_some()
    }

    /// The vote must not be one before the first step.
    fn choose_step(&mut self, sender_group: GroupId, group: GroupId) -> VoteStep {
        if self.voter_kind != VoterKind::Numbered {
            return VoteStep::Counted;
        }
        self.running_step.into_iter().for_each(|step| self.detect_layer(group, step));
        match (self.running_step, self.progress.find_lead(group)) {
            (Some(0), Some(0)) if planted_bug!(LayerStep0Counted) => VoteStep::Counted,
            (Some(step), Some(lead)) => VoteStep::new(step.saturating_add(lead), lead),
            (Some(step), None) if group == sender_group => VoteStep::Exact(step.saturating_add(1)),
            // Another type may step at another rate, and the number of steps before a timer or a
            // message depends on timing.
            _ => VoteStep::Counted,
        }
    }

    /// Gives `group` a lead of 0 if its first vote is sent in the first step, for that `step`.
    #[inline]
    fn detect_layer(&mut self, group: GroupId, step: u64) {
        if step == self.progress.first_step
            && self.voter_kind == VoterKind::Numbered
            && self.running_step == Some(step)
            && self.step_origin == StepOrigin::Started
            && self.progress.find_lead(group).is_none()
        {
            self.progress.infer_lead(group, 0);
        }
    }
}

impl TurnContext {
    /// Sends one vote to each distinct actor among `keys` of `group`, and calls `on_refusal` for each
    /// that is refused. A `step` of `None` is inferred, and a `value` of `None` is an empty vote.
    #[inline]
    pub fn send_vote(
        &mut self,
        group: GroupId,
        keys: impl IntoIterator<Item = u64>,
        step: Option<u64>,
        value: Option<&[u8]>,
        mut on_refusal: impl FnMut(ActorId, SendError),
    ) {
        if self.numbering.voter_kind == VoterKind::UnknownStep {
            return self.numbering.error = Some(
                "the actor cannot vote, because an earlier release has not stored its step. Call \
                 skip_to_step with its next step before the vote"
                    .into(),
            );
        }
        if self.numbering.step_origin == StepOrigin::Declared
            && step.is_none()
            && self.numbering.progress.find_vote_delay(group).is_none()
        {
            return self.numbering.error = Some(format!(
                "the step of a vote for group {group} is unknown, because an earlier release has \
                 not stored the actor's lead. Pass the step of each vote, or call set_vote_delay \
                 after skip_to_step and before the next step"
            ));
        }
        let mut distinct_keys = mem::take(&mut self.numbering.keys);
        distinct_keys.clear();
        distinct_keys.extend(keys);
        if !are_surely_distinct(&distinct_keys) {
            distinct_keys.sort_unstable();
            distinct_keys.dedup();
        }
        if self.numbering.is_before_first_step() && self.numbering.may_infer_lead(group) {
            self.send_initial_vote(group, &distinct_keys, step, value, &mut on_refusal);
        } else {
            let sender_group = self.get_actor().group;
            step.into_iter().for_each(|step| self.numbering.detect_layer(group, step));
            let step = step
                .map_or_else(|| self.numbering.choose_step(sender_group, group), VoteStep::Exact);
            self.multicast_vote(group, &distinct_keys, Vote { step, value }, on_refusal);
        }
        self.numbering.keys = distinct_keys;
    }

    /// Without a `step` or a declared delay, each recipient's vote follows those that it already has.
    #[cold]
    fn send_initial_vote(
        &mut self,
        group: GroupId,
        keys: &[u64],
        step: Option<u64>,
        value: Option<&[u8]>,
        on_refusal: &mut dyn FnMut(ActorId, SendError),
    ) {
        if let Some(steps) = self.numbering.find_initial_steps(group).filter(|_| step.is_none()) {
            let vote = Vote { step: VoteStep::new(steps.start, steps.end - steps.start), value };
            let indexes = self.multicast_vote(group, keys, vote, on_refusal);
            if !indexes.is_empty() {
                self.repeat_vote(indexes, steps, value);
            }
            return;
        }
        let VoteNumbering { progress, initial_votes, .. } = &mut self.numbering;
        let (first_step, is_inferred) = (progress.first_step, step.is_none());
        let get_step = |votes: &InitialVotes, key| {
            step.unwrap_or_else(|| first_step.saturating_add(votes.get_count(group, key)))
        };
        if keys.is_empty() {
            let end_step = get_step(initial_votes, None).saturating_add(1);
            return initial_votes.add_votes((group, None), 1, end_step, is_inferred);
        }
        let mut keys_by_step = BTreeMap::<_, Vec<_>>::new();
        for &key in keys {
            keys_by_step.entry(get_step(initial_votes, Some(key))).or_default().push(key);
        }
        for (step, keys) in keys_by_step {
            let vote = Vote { step: VoteStep::Exact(step), value };
            for index in self.multicast_vote(group, &keys, vote, &mut *on_refusal) {
                let recipient = (group, Some(self.recipients[index].key));
                let count =
                    u64::from(is_inferred || first_step == 0 || !planted_bug!(JoinerVoteShift));
                self.numbering.initial_votes.add_votes(recipient, count, step + 1, is_inferred);
            }
        }
    }

    /// Returns the indexes of the accepted deliveries in the turn's recipients.
    #[inline]
    fn multicast_vote(
        &mut self,
        group: GroupId,
        keys: &[u64],
        vote: Vote<'_>,
        mut on_refusal: impl FnMut(ActorId, SendError),
    ) -> Range<usize> {
        let step = vote.step.get_number();
        if let Some(step) = step.filter(|step| *step > MAX_STEP) {
            let error = format!("a vote is for step {step}; the limit is {MAX_STEP}");
            self.numbering.error = Some(error);
            return 0..0;
        }
        let mut header = mem::take(&mut self.numbering.header);
        header.clear();
        vote.write_header(&mut header);
        let first_index = self.recipients.len();
        let recipients = keys.iter().map(|&key| ActorId { group, key });
        let (value, mut is_backlogged) = (vote.value.unwrap_or_default(), false);
        self.multicast_with_prefix(recipients, &header, value, |id, error| {
            is_backlogged |= error.is_backlog();
            on_refusal(id, error);
        });
        let (numbering, indexes) = (&mut self.numbering, first_index..self.recipients.len());
        numbering.has_backlogged_vote |= is_backlogged;
        numbering.header = header;
        if !indexes.is_empty() {
            numbering.vote_end = numbering.vote_end.max(Some(step.map_or(0, |step| step + 1)));
            numbering.exact_votes.extend(step.map(|step| (step, indexes.clone())));
        }
        indexes
    }

    /// Sends `value` for each of `steps` but the first, to the turn's recipients at `indexes`. They
    /// have passed admission once, so that each gets all of the copies or none.
    #[cold]
    fn repeat_vote(&mut self, indexes: Range<usize>, steps: Range<u64>, value: Option<&[u8]>) {
        let delay = steps.end - steps.start;
        for step in steps.skip(1) {
            let (mut payload, first_index) = (Vec::new(), self.recipients.len());
            Vote { step: VoteStep::new(step, delay), value }.write_header(&mut payload);
            payload.extend_from_slice(value.unwrap_or_default());
            if self.messages.len() + first_index * DELIVERY_OVERHEAD_BYTES > MAX_TURN_SEND_BYTES {
                return self.numbering.error = Some(format!(
                    "the copies of the first vote for each step of the vote delay exceed a turn's \
                     limit of {MAX_TURN_SEND_BYTES} bytes"
                ));
            }
            Message { actor: self.get_actor(), payload: &payload }.write(&mut self.messages);
            self.recipients.extend_from_within(indexes.clone());
            self.send_ends.push((self.messages.len() as u32, self.recipients.len() as u32));
            self.numbering.exact_votes.push((step, first_index..self.recipients.len()));
        }
    }

    /// Sends the reduction `group` the actor's value for the running step. The values of an actor
    /// without steps are for steps 0, 1, 2 and so on.
    #[inline]
    pub fn contribute(&mut self, group: GroupId, value: Option<&[u8]>) -> Result<(), SendError> {
        let (step, mut result) = (self.get_step(), Ok(()));
        if step.is_some() && self.numbering.running_step.is_none() {
            self.numbering.error = Some("a step actor can contribute only in a step".into());
        }
        let keys = [get_combiner_key(self.get_actor().key)];
        let vote = self.encode_contribution(group, value);
        self.send_vote(group, keys, step, vote.as_deref(), |_, error| result = Err(error));
        result
    }

    /// Makes the vote for `group` in step `n` count for step `n + delay`, and the vote before the
    /// first step count for each of the first `delay` steps.
    pub fn set_vote_delay(&mut self, group: GroupId, delay: u64) {
        let numbering = &mut self.numbering;
        let has_lead = numbering.progress.find_lead(group).is_some()
            || numbering.initial_votes.has_inferred_step(group);
        let error = if numbering.voter_kind != VoterKind::Numbered {
            "set_vote_delay needs a step actor whose step is known".into()
        } else if !(1..=MAX_VOTE_DELAY).contains(&delay) {
            format!("set_vote_delay got {delay}, outside 1..={MAX_VOTE_DELAY}")
        } else if numbering.progress.find_vote_delay(group) == Some(delay) {
            return;
        } else if has_lead || !numbering.is_before_first_step() {
            format!(
                "the vote delay for group {group} cannot change to {delay}: set it once, before \
                 the actor's first step and its first vote for that group"
            )
        } else {
            let lead = VoteLead { group, step_count: delay, is_declared: true };
            return numbering.progress.vote_leads.push(lead);
        };
        numbering.error = Some(error);
    }

    /// Fails the turn if the actor has run a step, or has a vote delay or a first vote for its own type.
    pub(super) fn check_unstarted(&mut self) {
        let (group, numbering) = (self.get_actor().group, &mut self.numbering);
        if numbering.progress.find_lead(group).is_some()
            || numbering.initial_votes.has_inferred_step(group)
            || !numbering.is_before_first_step()
        {
            numbering.error = Some(
                "the actor's steps have already been started, and not by an equal message".into(),
            );
        }
    }

    /// Limits the actor to one step in each `period` of the wall clock. Zero removes the limit.
    pub fn set_step_period(&mut self, period: Duration) {
        if self.numbering.voter_kind != VoterKind::Numbered {
            self.numbering.error =
                Some("a step rate needs a step actor whose step is known".into());
        }
        self.numbering.progress.step_period = period.as_micros().try_into().unwrap_or(u64::MAX);
    }

    /// Returns the number of the running step, or else of the next one, if the actor has any.
    pub fn get_step(&self) -> Option<u64> {
        let VoteNumbering { voter_kind, progress, running_step, .. } = &self.numbering;
        (*voter_kind == VoterKind::Numbered).then(|| running_step.unwrap_or(progress.next_step))
    }

    /// Returns the number of the step that this turn runs, also after it has skipped to another.
    pub fn get_handled_step(&self) -> Option<u64> {
        self.numbering.handled_step.filter(|_| self.numbering.voter_kind == VoterKind::Numbered)
    }

    /// Makes `step` the actor's next step. Later votes are numbered as before a first step.
    pub fn skip_to_step(&mut self, step: u64) {
        let numbering = &mut self.numbering;
        if numbering.voter_kind == VoterKind::UnknownStep {
            let progress = StepProgress { next_step: step.min(MAX_STEP), ..Default::default() };
            numbering.load_progress(&progress, false);
            (numbering.step_origin, numbering.initial_votes) =
                (StepOrigin::Declared, InitialVotes::new());
        }
        let VoteNumbering { voter_kind, progress, running_step, error, .. } = numbering;
        let next_step = progress.next_step;
        if *voter_kind != VoterKind::Numbered {
            *error = Some("skip_to_step needs a step actor".into());
        } else if !(next_step..=MAX_STEP).contains(&step) {
            *error = Some(format!("skip_to_step got {step}, outside {next_step}..={MAX_STEP}"));
        } else {
            (progress.next_step, progress.first_step, progress.voters_step) = (step, step, step);
            *running_step = None;
            numbering.initial_votes.skip_to_step(step);
            if step > next_step {
                numbering.step_origin = StepOrigin::Started;
            }
        }
    }
}

/// Returns true for most short lists without a repeated key, in a fraction of the time of a sort.
#[inline]
fn are_surely_distinct(keys: &[u64]) -> bool {
    if keys.is_sorted_by(|left, right| left < right) {
        return true;
    }
    let mut seen = [0_u64; 64];
    keys.iter().all(|key| {
        let hash = key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 52;
        let (word, bit) = (&mut seen[hash as usize / 64], 1 << (hash % 64));
        mem::replace(word, *word | bit) & bit == 0
    })
}

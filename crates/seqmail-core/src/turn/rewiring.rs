//! Changes of edges and of a reduction's members, each from a named step, and the removal of an actor.
//!
//! A request travels inside a contribution, and its notices inside results. A step waits for its
//! result, so no actor can be past a change when it learns of it.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Application, MAX_STEP, RequestRules, TurnContext};
use crate::encoding::{append_extended_value, decode_extended_value};
use crate::format::DecodeError;
use crate::id::{ActorId, GroupId};

/// Starts an encoded `Envelope`. A plain value that starts with it is put in an envelope too.
const ENVELOPE_PREFIX: &[u8; 16] = b"\xffseqmail:change\x01";

/// These types are in stored votes, so only append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WiringChange {
    /// The actor joins or leaves as a contributor, a recipient or both, as its type allows.
    Member(ActorId),
    /// Between two recipients of the reduction.
    Edge { voter_key: u64, recipient_key: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChangeRequest {
    pub change: WiringChange,
    pub is_added: bool,
    pub step: u64,
    pub requester: ActorId,
    /// Of the requester's votes for its own type.
    pub vote_lead: u64,
}

/// What a reducer or an actor must do about the actor `key`, in the step that gets it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub key: u64,
    pub kind: NoticeKind,
    pub is_added: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum NoticeKind {
    Contributor,
    ResultRecipient,
    /// With the key of the edge's other end.
    Voter(u64),
    /// Only format version 4 and earlier ones have sent it, for the requester's vote lead.
    VoteRecipient(u64),
    /// The root does not know the voter's lead, so it sends one for each lead of a contributor.
    /// `is_late` means that a voter with `vote_lead` has already voted for the change's step.
    LeadRecipient {
        key: u64,
        vote_lead: u64,
        is_late: bool,
    },
    /// For a voter whose lead no contribution may have reported. The root repeats it in each step,
    /// with a `vote_lead` that counts down to 0. `is_first` means that it is late for a longer lead.
    CountdownRecipient {
        key: u64,
        vote_lead: u64,
        is_first: bool,
    },
    /// Never sent. The root keeps it until the actor's first contribution reports its lead.
    UnknownLead,
}

/// Distinct leads of votes for the voter's own type.
pub(crate) type VoteLeads = SmallVec<[u64; 3]>;

/// A vote from or for a reducer. One with only a value is encoded as that value.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Envelope<'a> {
    pub requests: Vec<ChangeRequest>,
    /// Of all recipients of the multicast. Each selects its own.
    pub notices: Vec<Notice>,
    /// From a reducer whose block has no contributor.
    pub is_block_empty: bool,
    pub value: Option<&'a [u8]>,
    #[serde(skip)]
    pub extension: EnvelopeExtension,
}

/// What format version 5 has added to an `Envelope`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EnvelopeExtension {
    /// From the root on, all that it knows. Before it, those that contributors have not found there.
    pub vote_leads: VoteLeads,
    /// In each result.
    pub rules: Option<RequestRules>,
}

/// The running turn's part in rewiring.
#[derive(Default)]
pub(crate) struct TurnRewiring {
    /// By reduction. The contribution takes them.
    requests: Vec<(GroupId, ChangeRequest)>,
    /// The reductions whose notices `update_edges` has applied.
    updated_groups: Vec<GroupId>,
    /// Whether each is added. They apply after any `set_voters`.
    voter_changes: Vec<(ActorId, bool)>,
    /// Why the turn must fail.
    error: Option<String>,
    pub is_removing: bool,
    /// An earlier turn has removed the actor, so this one calls no handler.
    pub is_removed: bool,
}

impl<'a> Envelope<'a> {
    #[inline]
    pub fn decode(vote: Option<&'a [u8]>) -> Result<Self, DecodeError> {
        match vote.and_then(|bytes| bytes.strip_prefix(ENVELOPE_PREFIX)) {
            Some(bytes) => decode_extended_value(bytes)
                .map(|(envelope, extension)| Self { extension, ..envelope }),
            None => Ok(Self { value: vote, ..Self::default() }),
        }
    }

    #[inline]
    pub fn encode(&self) -> Option<Cow<'a, [u8]>> {
        let is_plain = self.requests.is_empty()
            && self.notices.is_empty()
            && !self.is_block_empty
            && self.extension == EnvelopeExtension::default();
        if is_plain && !self.value.is_some_and(|value| value.starts_with(ENVELOPE_PREFIX)) {
            return self.value.map(Cow::Borrowed);
        }
        let mut bytes = ENVELOPE_PREFIX.to_vec();
        append_extended_value(&mut bytes, self, &self.extension);
        Some(bytes.into())
    }
}

impl TurnRewiring {
    #[inline]
    pub fn reset(&mut self) {
        self.requests.clear();
        self.updated_groups.clear();
        self.voter_changes.clear();
        (self.error, self.is_removing, self.is_removed) = (None, false, false);
    }
}

impl TurnContext {
    /// Asks the reduction `group` to add or remove a member or an edge, from `step` on. The turn's
    /// contribution to it must follow.
    pub fn request_change(
        &mut self,
        group: GroupId,
        change: WiringChange,
        is_added: bool,
        step: u64,
    ) {
        let (requester, vote_lead) = (self.get_actor(), self.find_own_lead().unwrap_or(1));
        self.rewiring
            .requests
            .push((group, ChangeRequest { change, is_added, step, requester, vote_lead }));
    }

    /// Returns the contribution of `value` to `group`, with the requests so far.
    #[inline]
    pub(super) fn encode_contribution<'a>(
        &mut self,
        group: GroupId,
        value: Option<&'a [u8]>,
    ) -> Option<Cow<'a, [u8]>> {
        let requests = self.rewiring.requests.extract_if(.., |(other, _)| *other == group);
        let requests = requests.map(|it| it.1).collect();
        let mut envelope = Envelope { requests, value, ..Envelope::default() };
        if let Some(EnvelopeExtension { vote_leads, rules: Some(rules) }) =
            self.read_result(group).map(|result| result.extension)
            && let Some(step) = self.get_step()
        {
            let max_lead = vote_leads.iter().copied().max().unwrap_or(0);
            let check_request = |mut request: ChangeRequest| {
                if matches!(request.change, WiringChange::Edge { voter_key, .. } if voter_key != request.requester.key)
                {
                    request.vote_lead = request.vote_lead.max(max_lead);
                }
                rules.check_request(request, step)
            };
            if let Err(error) = envelope.requests.iter().copied().try_for_each(check_request) {
                self.rewiring.error = Some(error);
            }
            // A first vote in the first step gives the lead 0, and a later one 1.
            let own_leads = match self.find_own_lead() {
                Some(lead) => lead..=lead,
                None => u64::from(step > self.numbering.progress.first_step)..=1,
            };
            let is_new = |lead: &u64| rules.key_limit > 0 && !vote_leads.contains(lead);
            envelope.extension.vote_leads = own_leads.filter(is_new).collect();
        }
        envelope.encode()
    }

    /// Returns the running step's result of the reduction `group`, or `None` if that is no voter.
    #[inline]
    pub fn get_result(&self, group: GroupId) -> Option<Option<&[u8]>> {
        Some(self.read_result(group)?.value)
    }

    /// Applies the step's notices from the reduction `group` to the actor's voters. Returns the keys
    /// of the recipients to add or remove before the step's vote, or `None` as `get_result` does.
    #[inline]
    pub fn update_edges(&mut self, group: GroupId) -> Option<Vec<(u64, bool)>> {
        let Envelope { notices, extension, .. } = self.read_result(group)?;
        let (actor, own_lead) = (self.get_actor(), self.find_own_lead().unwrap_or(1));
        let mut recipient_changes = Vec::new();
        for Notice { kind, is_added, .. } in notices.into_iter().filter(|it| it.key == actor.key) {
            let (key, vote_lead, is_late) = match kind {
                NoticeKind::Voter(key) => {
                    self.rewiring.voter_changes.push((ActorId { key, ..actor }, is_added));
                    continue;
                }
                NoticeKind::VoteRecipient(key) => (key, own_lead, false),
                NoticeKind::LeadRecipient { key, vote_lead, is_late } if vote_lead == own_lead => {
                    (key, vote_lead, is_late)
                }
                NoticeKind::LeadRecipient { key, vote_lead, is_late } => {
                    let is_known = extension.vote_leads.contains(&own_lead);
                    if is_known && is_late {
                        continue;
                    }
                    (key, vote_lead, !is_known)
                }
                NoticeKind::CountdownRecipient { key, vote_lead, is_first } => {
                    (key, vote_lead, is_first && vote_lead < own_lead)
                }
                NoticeKind::Contributor | NoticeKind::ResultRecipient | NoticeKind::UnknownLead => {
                    continue;
                }
            };
            let first_step = self.numbering.progress.first_step;
            let step_count = self.get_step().and_then(|step| step.checked_sub(first_step));
            if is_added && step_count.is_some_and(|count| count + vote_lead < own_lead) {
                self.rewiring.error = Some(format!(
                    "the edge to key {key} starts too early: this actor has joined at step \
                     {first_step}, and can have edges from then plus its vote delay ({own_lead})"
                ));
            } else if is_late {
                self.rewiring.error = Some(format!(
                    "the change of the edge to key {key} does not allow for this actor's vote delay \
                     ({own_lead}). Give its requester that delay, with set_vote_delay. After a \
                     join, an actor can have edges from that step plus its vote delay"
                ));
            } else if vote_lead == own_lead {
                recipient_changes.push((key, is_added));
            }
        }
        self.rewiring.updated_groups.push(group);
        Some(recipient_changes)
    }

    /// Deletes the step actor's state at the end of the turn. Its later input has no effect.
    pub fn remove_actor(&mut self) {
        self.rewiring.is_removing = true;
        self.end_batch();
    }

    /// Call after the handler.
    #[inline]
    pub(super) fn finish_rewiring(&mut self, application: &Application) -> Result<(), String> {
        if let Some(error) = self.rewiring.error.take() {
            return Err(error);
        } else if let Some((group, _)) = self.rewiring.requests.first() {
            return Err(format!(
                "the turn has requested a change through the reduction with group {group}, and has \
                 not contributed to it afterwards"
            ));
        } else if self.rewiring.is_removing {
            self.get_step().ok_or("only a step actor can be removed")?;
            self.rewiring.voter_changes.clear();
            self.set_voters([]);
            self.skip_to_step(MAX_STEP);
            return Ok(());
        }
        let is_own = |notice: &Notice| notice.key == self.get_actor().key;
        let is_unread = |(voter, vote): &(ActorId, Option<&[u8]>)| {
            vote.is_some_and(|bytes| bytes.starts_with(ENVELOPE_PREFIX))
                && application.is_reduction(voter.group)
                && !self.rewiring.updated_groups.contains(&voter.group)
                && self.read_result(voter.group).is_some_and(|it| it.notices.iter().any(is_own))
        };
        self.iter_all_typed_votes().find(is_unread).map_or(Ok(()), |(voter, _)| {
            Err(format!(
                "an edge of the actor changes in this step, which has not called update_edges with \
                 the reduction of group {}. Call it in every step, before the vote",
                voter.group
            ))
        })
    }

    /// Returns the actor's sorted voters after the turn, if it may have changed them.
    #[inline]
    pub(crate) fn resolve_voters(
        &self,
        old_voters: impl Iterator<Item = ActorId>,
    ) -> Option<Cow<'_, [ActorId]>> {
        if self.rewiring.voter_changes.is_empty() {
            return self.voters.as_deref().map(Cow::Borrowed);
        }
        let mut voters = self.voters.clone().unwrap_or_else(|| old_voters.collect());
        for (voter, is_added) in &self.rewiring.voter_changes {
            match (voters.binary_search(voter), is_added) {
                (Err(index), true) => voters.insert(index, *voter),
                (Ok(index), false) => drop(voters.remove(index)),
                _ => {}
            }
        }
        Some(voters.into())
    }

    /// Returns the lead of the actor's votes for its own type.
    #[inline]
    fn find_own_lead(&self) -> Option<u64> {
        self.get_step().and(self.numbering.progress.find_lead(self.get_actor().group))
    }

    #[inline]
    fn read_result(&self, group: GroupId) -> Option<Envelope<'_>> {
        let (_, vote) = self.iter_typed_votes(group).next()?;
        Some(Envelope::decode(vote).expect("a reducer has encoded the result"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_that_starts_like_an_envelope_stays_a_value() {
        let lookalike = [ENVELOPE_PREFIX, &[1, 2, 3][..]].concat();
        for value in [None, Some(&[][..]), Some(&[7][..]), Some(&lookalike[..])] {
            let encoded = Envelope { value, ..Envelope::default() }.encode();
            assert_eq!(encoded.as_deref() == value, value != Some(&lookalike));
            assert_eq!(Envelope::decode(encoded.as_deref()).unwrap().value, value);
        }
    }

    #[test]
    fn envelope_of_format_version_4_decodes() {
        let bytes = [&ENVELOPE_PREFIX[..], &[0, 1, 7, 3, 9, 1, 0, 1, 1, 42]].concat();
        let Envelope { notices, value, extension, .. } = Envelope::decode(Some(&bytes)).unwrap();
        assert!(matches!(
            notices[..],
            [Notice { key: 7, kind: NoticeKind::VoteRecipient(9), is_added: true }]
        ));
        assert_eq!(value, Some(&[42][..]));
        assert!(extension == EnvelopeExtension::default());
    }
}

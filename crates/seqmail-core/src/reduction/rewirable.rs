//! The reducers of a reduction whose members can change, and which carries changes of edges.
//!
//! Each block below the key limit has a combiner and a distributor. The root keeps each request
//! until the step in which its notices are due. It also votes for the combiners, up to the
//! reduction's delay ahead, so that none passes a step for which a contributor may still join.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::{Deserialize, Serialize};

use super::reducer::{CombineFunction, combine_values, defer_until_placed, send_vote};
use super::root::Root;
use super::{BLOCK_LENGTH, ROOT_KEY, ReductionGroups, get_combiner_key, get_distributor_key};
use crate::config::MAX_MESSAGE_BYTES;
use crate::encoding::{DecodeError, append_extended_value, decode_extended_value};
use crate::id::{ActorId, GroupId};
use crate::turn::{
    ChangeRequest, Envelope, EnvelopeExtension, MAX_VOTE_HEADER_BYTES, Notice, NoticeKind,
    RequestRules, TurnContext, VoteLeads,
};

/// The root's first turn sends at most this many votes, far fewer than a turn may.
const MAX_INITIAL_VOTE_COUNT: u64 = 1 << 18;
/// Bounds what a list adds to a vote apart from its items: its length, and the envelope.
const LIST_OVERHEAD_BYTES: usize = 64;

/// It is stored, so only append.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RewirableReducer {
    pub(super) settings: Settings,
    role: Role,
    #[serde(skip)]
    extension: StateExtension,
}

/// What format version 5 has added to a `RewirableReducer`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct StateExtension {
    /// A combiner's requests that have not fitted in its last vote.
    deferred_requests: Vec<ChangeRequest>,
    /// At the root, those of all requesters and of the contributors that get results.
    vote_leads: VoteLeads,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Settings {
    pub groups: ReductionGroups,
    pub delay: u64,
    pub key_limit: u64,
    /// Of the first members, so that a repeated start can be compared.
    pub member_digest: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Role {
    Combiner { keys: BTreeSet<u64> },
    Root(Root),
    Distributor { keys: BTreeSet<u64> },
}

impl RewirableReducer {
    /// Every key must be below the limit.
    pub(super) fn build_all(
        settings: Settings,
        contributor_keys: &BTreeSet<u64>,
        recipient_keys: &BTreeSet<u64>,
    ) -> impl Iterator<Item = (u64, Self)> {
        let blocks = settings.iter_blocks().flat_map(|start| {
            let select =
                |keys: &BTreeSet<u64>| keys.range(start..start + BLOCK_LENGTH).copied().collect();
            [
                (get_combiner_key(start), Role::Combiner { keys: select(contributor_keys) }),
                (get_distributor_key(start), Role::Distributor { keys: select(recipient_keys) }),
            ]
        });
        let has_unknown_leads = settings.groups.contributors == settings.groups.recipients
            && !recipient_keys.is_subset(contributor_keys);
        let roles = blocks.chain([(ROOT_KEY, Role::Root(Root::new(has_unknown_leads)))]);
        roles.map(move |(key, role)| (key, Self { settings, role, extension: Default::default() }))
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_extended_value(bytes).map(|(reducer, extension)| Self { extension, ..reducer })
    }

    pub(super) fn write_to(&self, buffer: &mut Vec<u8>) {
        append_extended_value(buffer, self, &self.extension);
    }

    pub(super) fn start_steps(&self, context: &mut TurnContext) -> Result<(), String> {
        let Settings { groups, delay, .. } = self.settings;
        let mut vote = Envelope::default();
        let (group, keys, delay) = match &self.role {
            Role::Combiner { keys } => {
                self.settings.set_combiner_voters(context, keys);
                return Ok(());
            }
            Role::Root(_) => {
                let keys: Vec<_> = self.settings.iter_blocks().map(get_combiner_key).collect();
                context.set_voters(keys.iter().map(|&key| ActorId { group: groups.reducers, key }));
                let lookahead = delay.clamp(1, MAX_INITIAL_VOTE_COUNT / keys.len() as u64);
                (groups.reducers, keys, lookahead)
            }
            Role::Distributor { .. } if defer_until_placed(context, groups.recipients, 0) => {
                return Ok(());
            }
            Role::Distributor { keys } => {
                context.set_voters([ActorId { group: groups.reducers, key: ROOT_KEY }]);
                vote.extension.rules = Some(self.settings.get_rules());
                (groups.recipients, keys.iter().copied().collect(), delay)
            }
        };
        if delay == 0 {
            return Ok(());
        }
        // These empty votes are sent once, so they need not wait for room.
        context.reserve_room();
        context.set_vote_delay(group, delay);
        send_vote(context, group, keys, None, &vote)
    }

    /// Returns whether the state has changed.
    pub(super) fn handle_step(
        &mut self,
        context: &mut TurnContext,
        votes: Vec<Envelope<'_>>,
        combine: &CombineFunction,
    ) -> Result<bool, String> {
        let (settings, step) = (self.settings, context.get_step().ok_or("a step has no number")?);
        let value = combine_values(&votes, combine)?;
        let are_blocks_empty = votes.iter().all(|vote| vote.is_block_empty);
        let mut requests = mem::take(&mut self.extension.deferred_requests);
        let had_deferred_requests = !requests.is_empty();
        let (mut notices, mut vote_leads) = (Vec::new(), VoteLeads::new());
        for mut vote in votes {
            requests.append(&mut vote.requests);
            notices.append(&mut vote.notices);
            vote_leads.append(&mut vote.extension.vote_leads);
        }
        let own_key = context.get_actor().key;
        notices.retain(|it| {
            [get_combiner_key(it.key), get_distributor_key(it.key)].contains(&own_key)
        });
        vote_leads.sort_unstable();
        vote_leads.dedup();
        let mut vote = Envelope { value: value.as_deref(), ..Envelope::default() };
        match &mut self.role {
            Role::Combiner { keys } => {
                vote.extension.vote_leads = vote_leads;
                let deferred = settings.defer_requests(step, &vote, &mut requests)?;
                let has_changed =
                    had_deferred_requests || !deferred.is_empty() || !notices.is_empty();
                (vote.requests, vote.is_block_empty) =
                    (requests, keys.is_empty() && deferred.is_empty());
                self.extension.deferred_requests = deferred;
                send_vote(context, settings.groups.reducers, [ROOT_KEY], Some(step), &vote)?;
                notices.iter().for_each(|notice| apply_notice(keys, notice));
                if !notices.is_empty() {
                    settings.set_combiner_voters(context, keys);
                }
                Ok(has_changed)
            }
            // A combiner's last vote may have deferred requests.
            Role::Root(root)
                if are_blocks_empty && requests.is_empty() && step >= root.last_join_step =>
            {
                // No request can come any more, and the combiners would step without end.
                context.set_voters([]);
                Ok(false)
            }
            Role::Root(root) => {
                let lookahead =
                    context.numbering.progress.find_vote_delay(settings.groups.reducers);
                let lookahead = lookahead.ok_or("the root of a reduction has no vote delay")?;
                let known_leads = &mut self.extension.vote_leads;
                let lead_count = known_leads.len();
                for lead in vote_leads.into_iter().chain(requests.iter().map(|it| it.vote_lead)) {
                    if !known_leads.contains(&lead) {
                        root.add_vote_lead(step, known_leads, lead);
                        known_leads.push(lead);
                    }
                }
                for request in &requests {
                    settings.get_rules().check_request(*request, step)?;
                }
                root.add_requests(settings, (step, lookahead), known_leads, &requests);
                let notices = root.take_notices(step);
                let has_changed =
                    !requests.is_empty() || notices.is_some() || known_leads.len() > lead_count;
                vote.extension.vote_leads.clone_from(known_leads);
                let notices = notices.unwrap_or_default();
                settings.send_root_votes(context, step, vote, notices).map(|()| has_changed)
            }
            Role::Distributor { keys } => {
                let (members, mut edges): (Vec<_>, _) =
                    notices.into_iter().partition(|it| it.kind == NoticeKind::ResultRecipient);
                mark_first_notices(&mut edges, keys);
                members.iter().for_each(|notice| apply_notice(keys, notice));
                vote.extension =
                    EnvelopeExtension { vote_leads, rules: Some(settings.get_rules()) };
                settings
                    .send_results(context, step, keys, vote, edges)
                    .map(|()| !members.is_empty())
            }
        }
    }
}

impl Settings {
    fn get_rules(self) -> RequestRules {
        let Self {
            groups: ReductionGroups { contributors, recipients, .. }, delay, key_limit, ..
        } = self;
        RequestRules { contributors, recipients, delay, key_limit }
    }

    /// Removes and returns the least urgent of `requests`, if not all fit in `vote`.
    fn defer_requests(
        self,
        step: u64,
        vote: &Envelope<'_>,
        requests: &mut Vec<ChangeRequest>,
    ) -> Result<Vec<ChangeRequest>, String> {
        if requests.is_empty() {
            return Ok(Vec::new());
        }
        let room_bytes = measure_room(vote);
        if measure_encoding(requests) <= room_bytes {
            return Ok(Vec::new());
        }
        let rules = self.get_rules();
        requests.sort_by_key(|it| it.step.saturating_sub(it.vote_lead.max(1)));
        let mut total_bytes = 0;
        let count = requests.iter().position(|request| {
            total_bytes += measure_encoding(request);
            total_bytes > room_bytes
        });
        let deferred = requests.split_off(count.unwrap_or(requests.len()));
        match deferred.first().filter(|it| it.step < rules.get_first_step(step + 1, it.vote_lead)) {
            Some(ChangeRequest { requester, step, .. }) => Err(format!(
                "actor {requester} has requested a change from step {step}, and its block of \
                 {BLOCK_LENGTH} keys has more requests than can be sent by then, at {room_bytes} \
                 bytes in each step. Request them earlier"
            )),
            None => Ok(deferred),
        }
    }

    /// Iterates over the first key of each block.
    fn iter_blocks(self) -> impl Iterator<Item = u64> {
        (0..self.key_limit).step_by(BLOCK_LENGTH as usize)
    }

    fn set_combiner_voters(self, context: &mut TurnContext, keys: &BTreeSet<u64>) {
        let contributors = keys.iter().map(|&key| ActorId { group: self.groups.contributors, key });
        context.set_voters(
            contributors.chain([ActorId { group: self.groups.reducers, key: ROOT_KEY }]),
        );
    }

    fn send_root_votes(
        self,
        context: &mut TurnContext,
        step: u64,
        result: Envelope<'_>,
        notices: Vec<Notice>,
    ) -> Result<(), String> {
        let (combiner_notices, others): (Vec<_>, _) =
            notices.into_iter().partition(|notice| notice.kind == NoticeKind::Contributor);
        let mut send = |get_key: fn(u64) -> u64, step, vote, notices| {
            let (keys, notices) =
                (self.iter_blocks().map(get_key), group_notices(notices, get_key));
            send_with_notices(context, (self.groups.reducers, keys), step, vote, notices)
        };
        send(get_combiner_key, None, Envelope::default(), combiner_notices)?;
        send(get_distributor_key, Some(step), result, others)
    }

    fn send_results(
        self,
        context: &mut TurnContext,
        step: u64,
        keys: &BTreeSet<u64>,
        result: Envelope<'_>,
        mut notices: Vec<Notice>,
    ) -> Result<(), String> {
        // An actor that has left has no edges to remove. A voter must be a member for the shortest
        // lead. If its own is longer, it finds out whether it has joined in time.
        let min_lead = result.extension.vote_leads.iter().copied().filter(|lead| *lead > 0).min();
        let needs_member = |notice: &Notice| match notice.kind {
            NoticeKind::LeadRecipient { vote_lead, is_late, .. } => {
                !is_late && vote_lead == min_lead.unwrap_or(0)
            }
            NoticeKind::CountdownRecipient { vote_lead, .. } => vote_lead == 0,
            _ => true,
        };
        notices.retain(|it| (it.is_added && needs_member(it)) || keys.contains(&it.key));
        if let Some(Notice { key, .. }) = notices.iter().find(|notice| !keys.contains(&notice.key))
        {
            return Err(format!(
                "the actor with key {key} is no member of the reduction in step {}, in which it must \
                 prepare a new edge. An actor that joins at step n can have edges from n plus the vote \
                 delay",
                step + self.delay
            ));
        }
        let (recipients, notices) =
            ((self.groups.recipients, keys.iter().copied()), group_notices(notices, |key| key));
        send_with_notices(
            context,
            recipients,
            Some(step).filter(|_| self.delay == 0),
            result,
            notices,
        )
    }
}

fn apply_notice(keys: &mut BTreeSet<u64>, notice: &Notice) {
    if notice.is_added {
        keys.insert(notice.key)
    } else {
        keys.remove(&notice.key)
    };
}

/// An actor that is not yet among `member_keys` has missed the earlier notices of a countdown.
fn mark_first_notices(notices: &mut [Notice], member_keys: &BTreeSet<u64>) {
    for notice in notices.iter_mut().filter(|it| it.is_added && !member_keys.contains(&it.key)) {
        if let NoticeKind::CountdownRecipient { is_first, .. } = &mut notice.kind {
            *is_first = true;
        }
    }
}

fn group_notices(notices: Vec<Notice>, get_key: fn(u64) -> u64) -> BTreeMap<u64, Vec<Notice>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    notices
        .into_iter()
        .for_each(|notice| groups.entry(get_key(notice.key)).or_default().push(notice));
    groups
}

/// Adds their notices to the recipients' `vote`. Those without any share one multicast. The others
/// share one for as many bytes of notices as the value has, so that neither the copies of the value
/// nor the notices that a recipient skips cost more than the rest.
fn send_with_notices(
    context: &mut TurnContext,
    (group, keys): (GroupId, impl Iterator<Item = u64>),
    step: Option<u64>,
    mut vote: Envelope<'_>,
    notices: BTreeMap<u64, Vec<Notice>>,
) -> Result<(), String> {
    send_vote(context, group, keys.filter(|key| !notices.contains_key(key)), step, &vote)?;
    if notices.is_empty() {
        return Ok(());
    }
    let max_bytes = vote.value.map_or(0, <[u8]>::len).min(measure_room(&vote));
    let (mut keys, mut total_bytes) = (Vec::new(), 0);
    for (key, mut notices) in notices {
        let length = measure_encoding(&notices);
        if total_bytes + length > max_bytes && !keys.is_empty() {
            send_vote(context, group, keys.drain(..), step, &vote)?;
            vote.notices.clear();
            total_bytes = 0;
        }
        keys.push(key);
        vote.notices.append(&mut notices);
        total_bytes += length;
    }
    send_vote(context, group, keys, step, &vote)
}

/// Returns how many bytes of requests or notices fit in `vote`.
fn measure_room(vote: &Envelope<'_>) -> usize {
    let used_bytes = vote.value.map_or(0, <[u8]>::len) + measure_encoding(&vote.extension);
    MAX_MESSAGE_BYTES.saturating_sub(used_bytes + MAX_VOTE_HEADER_BYTES + LIST_OVERHEAD_BYTES)
}

fn measure_encoding(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("the value can be encoded")
}

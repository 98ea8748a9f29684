//! The reducers of a reduction whose members can change, and which carries changes of edges.
//!
//! Each block below the key limit has a combiner and a distributor. The root keeps each request
//! until the step in which its notices are due. It also votes for the combiners, `get_lookahead`
//! steps ahead, so that none passes a step for which a contributor may still join.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::reducer::{CombineFunction, combine_values, defer_until_placed, send_vote};
use super::{BLOCK_LENGTH, ROOT_KEY, ReductionGroups, get_combiner_key, get_distributor_key};
use crate::id::{ActorId, GroupId};
use crate::turn::{ChangeRequest, Envelope, Notice, NoticeKind, TurnContext, WiringChange};

/// It is stored, so only append.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RewirableReducer {
    pub(super) settings: Settings,
    role: Role,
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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Root {
    /// By the root's step, in the order of their requests.
    due_notices: BTreeMap<u64, Vec<Notice>>,
    /// The latest step from which a contributor joins.
    last_join_step: u64,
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
        let roles = blocks.chain([(ROOT_KEY, Role::Root(Root::default()))]);
        roles.map(move |(key, role)| (key, Self { settings, role }))
    }

    pub(super) fn start_steps(&self, context: &mut TurnContext) -> Result<(), String> {
        let Settings { groups, delay, .. } = self.settings;
        let (group, keys, delay) = match &self.role {
            Role::Combiner { keys } => {
                self.settings.set_combiner_voters(context, keys);
                return Ok(());
            }
            Role::Root(_) => {
                let keys: Vec<_> = self.settings.iter_blocks().map(get_combiner_key).collect();
                context.set_voters(keys.iter().map(|&key| ActorId { group: groups.reducers, key }));
                (groups.reducers, keys, self.settings.get_lookahead())
            }
            Role::Distributor { .. } if defer_until_placed(context, groups.recipients, 0) => {
                return Ok(());
            }
            Role::Distributor { keys } => {
                context.set_voters([ActorId { group: groups.reducers, key: ROOT_KEY }]);
                (groups.recipients, keys.iter().copied().collect(), delay)
            }
        };
        if delay == 0 {
            return Ok(());
        }
        // These empty votes are sent once, so they need not wait for room.
        context.reserve_room();
        context.set_vote_delay(group, delay);
        send_vote(context, group, keys, None, &Envelope::default())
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
        let (mut requests, mut notices) = (Vec::new(), Vec::new());
        for mut vote in votes {
            requests.append(&mut vote.requests);
            notices.append(&mut vote.notices);
        }
        let (value, groups) = (value.as_deref(), settings.groups);
        match &mut self.role {
            Role::Combiner { keys } => {
                let vote =
                    Envelope { requests, is_block_empty: keys.is_empty(), value, notices: vec![] };
                send_vote(context, groups.reducers, [ROOT_KEY], Some(step), &vote)?;
                notices.iter().for_each(|notice| apply_notice(keys, notice));
                if !notices.is_empty() {
                    settings.set_combiner_voters(context, keys);
                }
                Ok(!notices.is_empty())
            }
            Role::Root(root) if are_blocks_empty && step >= root.last_join_step => {
                // No request can come any more, and the combiners would step without end.
                context.set_voters([]);
                Ok(false)
            }
            Role::Root(root) => {
                requests
                    .iter()
                    .try_for_each(|request| root.add_request(settings, step, request))?;
                let notices = root.due_notices.remove(&step).unwrap_or_default();
                let has_changed = !requests.is_empty() || !notices.is_empty();
                settings.send_root_votes(context, step, value, notices).map(|()| has_changed)
            }
            Role::Distributor { keys } => {
                let (members, edges): (Vec<_>, _) =
                    notices.into_iter().partition(|it| it.kind == NoticeKind::ResultRecipient);
                members.iter().for_each(|notice| apply_notice(keys, notice));
                settings
                    .send_results(context, step, keys, value, edges)
                    .map(|()| !members.is_empty())
            }
        }
    }
}

impl Root {
    fn add_request(
        &mut self,
        settings: Settings,
        own_step: u64,
        &ChangeRequest { change, is_added, step, requester, vote_lead }: &ChangeRequest,
    ) -> Result<(), String> {
        let (Settings { groups, delay, key_limit, .. }, lookahead) =
            (settings, settings.get_lookahead());
        let describe = |cause| {
            format!("actor {requester} has requested {change:?} in step {own_step}, {cause}")
        };
        let first_step = own_step + lookahead + vote_lead.max(1);
        if step < first_step {
            return Err(describe(format!(
                "from step {step}. The earliest is {first_step}: a change takes the reduction's delay, \
                 or 1 if that is 0, plus the vote delay"
            )));
        }
        let mut notices = Vec::new();
        match change {
            WiringChange::Member(ActorId { group, key }) => {
                if group == groups.contributors {
                    notices.push((step - 1 - lookahead, key, NoticeKind::Contributor));
                    self.last_join_step = self.last_join_step.max(step * u64::from(is_added));
                }
                if group == groups.recipients {
                    notices.push((step - delay, key, NoticeKind::ResultRecipient));
                }
            }
            WiringChange::Edge { voter_key, recipient_key }
                if requester.group == groups.recipients =>
            {
                notices.push((
                    step - vote_lead - delay,
                    voter_key,
                    NoticeKind::VoteRecipient(recipient_key),
                ));
                notices.push((step - 1 - delay, recipient_key, NoticeKind::Voter(voter_key)));
            }
            WiringChange::Edge { .. } => {}
        }
        if notices.is_empty() {
            return Err(describe("for which the reduction has the wrong types".into()));
        }
        for (due_step, key, kind) in notices {
            if key >= key_limit {
                return Err(describe(format!(
                    "and key {key} is not below key_limit ({key_limit})"
                )));
            }
            self.due_notices.entry(due_step).or_default().push(Notice { key, kind, is_added });
        }
        Ok(())
    }
}

impl Settings {
    fn get_lookahead(self) -> u64 {
        self.delay.max(1)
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
        value: Option<&[u8]>,
        notices: Vec<Notice>,
    ) -> Result<(), String> {
        let (combiner_notices, others): (Vec<_>, _) =
            notices.into_iter().partition(|notice| notice.kind == NoticeKind::Contributor);
        let mut send = |get_key: fn(u64) -> u64, step, value, notices| {
            let (keys, notices) =
                (self.iter_blocks().map(get_key), group_notices(notices, get_key));
            send_with_notices(context, (self.groups.reducers, keys), step, value, notices)
        };
        send(get_combiner_key, None, None, combiner_notices)?;
        send(get_distributor_key, Some(step), value, others)
    }

    fn send_results(
        self,
        context: &mut TurnContext,
        step: u64,
        keys: &BTreeSet<u64>,
        value: Option<&[u8]>,
        mut notices: Vec<Notice>,
    ) -> Result<(), String> {
        // An actor that has left has no edges to remove.
        notices.retain(|notice| notice.is_added || keys.contains(&notice.key));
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
            value,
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

fn group_notices(notices: Vec<Notice>, get_key: fn(u64) -> u64) -> BTreeMap<u64, Vec<Notice>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    notices
        .into_iter()
        .for_each(|notice| groups.entry(get_key(notice.key)).or_default().push(notice));
    groups
}

/// The recipients without notices share one multicast.
fn send_with_notices(
    context: &mut TurnContext,
    (group, keys): (GroupId, impl Iterator<Item = u64>),
    step: Option<u64>,
    value: Option<&[u8]>,
    notices: BTreeMap<u64, Vec<Notice>>,
) -> Result<(), String> {
    let keys = keys.filter(|key| !notices.contains_key(key));
    send_vote(context, group, keys, step, &Envelope { value, ..Envelope::default() })?;
    notices.into_iter().try_for_each(|(key, notices)| {
        send_vote(context, group, [key], step, &Envelope { notices, value, ..Envelope::default() })
    })
}

//! The root of a rewirable reduction keeps each request until the steps in which its notices are due.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::ROOT_KEY;
use super::rewirable::Settings;
use crate::id::ActorId;
use crate::turn::{ChangeRequest, MAX_VOTE_DELAY, Notice, NoticeKind, WiringChange};

/// Stands for every key, since a list of the recipients that never contribute could be long.
const ALL_UNKNOWN_LEADS: Notice =
    Notice { key: ROOT_KEY, kind: NoticeKind::UnknownLead, is_added: true };

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Root {
    /// By the root's step, in the order of their requests.
    due_notices: BTreeMap<u64, Vec<Notice>>,
    /// The latest step from which a contributor joins.
    pub last_join_step: u64,
}

impl Root {
    /// `has_unknown_leads` means that the voter of an edge may never contribute.
    pub fn new(has_unknown_leads: bool) -> Self {
        let due_notices = has_unknown_leads.then(|| (u64::MAX, vec![ALL_UNKNOWN_LEADS]));
        Self { due_notices: due_notices.into_iter().collect(), last_join_step: 0 }
    }

    /// The requests must be valid. The root votes `lookahead` steps ahead for the combiners.
    pub fn add_requests(
        &mut self,
        settings: Settings,
        (own_step, lookahead): (u64, u64),
        vote_leads: &[u64],
        requests: &[ChangeRequest],
    ) {
        if requests.is_empty() {
            return;
        }
        let mut joiner_keys = BTreeSet::new();
        for &ChangeRequest { change, is_added, step, .. } in requests {
            if let WiringChange::Member(ActorId { key, .. }) = change
                && is_added
            {
                let notice = Notice { key, kind: NoticeKind::UnknownLead, is_added };
                self.due_notices.entry(step).or_default().push(notice);
                joiner_keys.insert(key);
            }
        }
        self.convert_to_countdowns(own_step, vote_leads, &joiner_keys);
        let notices = self.due_notices.values().flatten();
        let unknown_keys: BTreeSet<_> =
            notices.filter(|it| it.kind == NoticeKind::UnknownLead).map(|it| it.key).collect();
        for request in requests {
            let has_unknown_lead = matches!(request.change, WiringChange::Edge { voter_key, .. }
                if [voter_key, ALL_UNKNOWN_LEADS.key].iter().any(|key| unknown_keys.contains(key)));
            let vote_leads = (!has_unknown_lead).then_some(vote_leads);
            self.add_request(settings, (own_step, lookahead), vote_leads, *request);
        }
    }

    /// Removes the notices of `own_step`, and schedules the next one of each countdown. Returns
    /// `None` if the state has not changed.
    pub fn take_notices(&mut self, own_step: u64) -> Option<Vec<Notice>> {
        let mut notices = self.due_notices.remove(&own_step)?;
        notices.retain(|notice| notice.kind != NoticeKind::UnknownLead);
        let build_next_notice = |notice: &Notice| {
            let NoticeKind::CountdownRecipient { key, vote_lead, .. } = notice.kind else {
                return None;
            };
            let vote_lead = vote_lead.checked_sub(1)?;
            let kind = NoticeKind::CountdownRecipient { key, vote_lead, is_first: false };
            Some(Notice { kind, ..*notice })
        };
        let next_notices: Vec<_> = notices.iter().filter_map(build_next_notice).collect();
        if !next_notices.is_empty() {
            // They precede the notices of later requests.
            self.due_notices.entry(own_step + 1).or_default().splice(..0, next_notices);
        }
        Some(notices)
    }

    /// Replaces the notices of the edges that have been requested before their voters' `join`.
    fn convert_to_countdowns(&mut self, own_step: u64, vote_leads: &[u64], keys: &BTreeSet<u64>) {
        let (min_lead, mut countdowns) = (vote_leads.iter().copied().min(), Vec::new());
        for (due_step, notices) in &mut self.due_notices {
            notices.retain(|notice| match notice.kind {
                NoticeKind::LeadRecipient { key, vote_lead, is_late: false }
                    if keys.contains(&notice.key) =>
                {
                    if Some(vote_lead) == min_lead {
                        // A returning member may already have had its notice, so it is not the first.
                        let (due_step, kind) =
                            schedule_countdown(own_step, due_step + vote_lead, key, false);
                        countdowns.push((due_step, Notice { kind, ..*notice }));
                    }
                    false
                }
                _ => true,
            });
        }
        for (due_step, notice) in countdowns {
            self.due_notices.entry(due_step).or_default().push(notice);
        }
    }

    /// `vote_leads` is `None` if it may lack the lead of an edge's voter.
    fn add_request(
        &mut self,
        Settings { groups, delay, .. }: Settings,
        (own_step, lookahead): (u64, u64),
        vote_leads: Option<&[u64]>,
        ChangeRequest { change, is_added, step, .. }: ChangeRequest,
    ) {
        let mut add_notice = |due_step, key, kind| {
            self.due_notices.entry(due_step).or_default().push(Notice { key, kind, is_added });
        };
        match change {
            WiringChange::Member(ActorId { group, key }) => {
                if group == groups.contributors {
                    add_notice(step - 1 - lookahead, key, NoticeKind::Contributor);
                    self.last_join_step = self.last_join_step.max(step * u64::from(is_added));
                }
                if group == groups.recipients {
                    add_notice(step - delay, key, NoticeKind::ResultRecipient);
                }
            }
            WiringChange::Edge { voter_key, recipient_key } => {
                if vote_leads.is_none() {
                    let (due_step, kind) =
                        schedule_countdown(own_step, step - delay, recipient_key, true);
                    add_notice(due_step, voter_key, kind);
                }
                for &lead in vote_leads.unwrap_or_default() {
                    let (due_step, kind) =
                        schedule_voter(own_step, step - delay, lead, recipient_key);
                    add_notice(due_step, voter_key, kind);
                }
                add_notice(step - 1 - delay, recipient_key, NoticeKind::Voter(voter_key));
            }
        }
    }

    /// Gives each pending change of an edge a notice for voters with `new_lead`.
    pub fn add_vote_lead(&mut self, own_step: u64, known_leads: &[u64], new_lead: u64) {
        // A change's notice for that lead is its last.
        let min_lead = known_leads.iter().copied().min();
        let mut new_notices = Vec::new();
        for (due_step, notices) in &self.due_notices {
            for notice in notices {
                if let NoticeKind::LeadRecipient { key, vote_lead, .. } = notice.kind
                    && Some(vote_lead) == min_lead
                {
                    let (due_step, kind) =
                        schedule_voter(own_step, due_step + vote_lead, new_lead, key);
                    new_notices.push((due_step, Notice { kind, ..*notice }));
                }
            }
        }
        for (due_step, notice) in new_notices {
            self.due_notices.entry(due_step).or_default().push(notice);
        }
    }
}

/// Returns the root's step for the notice of a voter with `vote_lead`, and its kind. The root's
/// `result_step` gives the result that the change's own step gets.
fn schedule_voter(own_step: u64, result_step: u64, vote_lead: u64, key: u64) -> (u64, NoticeKind) {
    let due_step = result_step.checked_sub(vote_lead).filter(|step| *step >= own_step);
    let kind = NoticeKind::LeadRecipient { key, vote_lead, is_late: due_step.is_none() };
    (due_step.unwrap_or(own_step), kind)
}

/// Like `schedule_voter`, for the longest lead that is not late.
fn schedule_countdown(
    own_step: u64,
    result_step: u64,
    key: u64,
    is_first: bool,
) -> (u64, NoticeKind) {
    let vote_lead = (result_step - own_step).min(MAX_VOTE_DELAY);
    (result_step - vote_lead, NoticeKind::CountdownRecipient { key, vote_lead, is_first })
}

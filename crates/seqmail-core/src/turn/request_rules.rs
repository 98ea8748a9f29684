//! Which changes a reduction can carry. The requester's turn checks that if it has a result, and
//! then rolls back. The root checks every request again, when it has been committed.

use serde::{Deserialize, Serialize};

use super::{ChangeRequest, WiringChange};
use crate::id::{ActorId, GroupId};

/// It is in stored votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestRules {
    pub contributors: GroupId,
    pub recipients: GroupId,
    pub delay: u64,
    /// 0 for a reduction with fixed members, which then leaves the other fields at 0 too.
    pub key_limit: u64,
}

impl RequestRules {
    /// Returns the first step from which a request of `own_step` can apply.
    pub fn get_first_step(self, own_step: u64, vote_lead: u64) -> u64 {
        own_step + self.delay.max(1) + vote_lead.max(1)
    }

    pub fn check_request(self, request: ChangeRequest, own_step: u64) -> Result<(), String> {
        let ChangeRequest { change, step, requester, vote_lead, .. } = request;
        let (has_valid_type, key) = match change {
            WiringChange::Member(ActorId { group, key }) => {
                (group == self.contributors || group == self.recipients, key)
            }
            WiringChange::Edge { voter_key, recipient_key } => {
                (requester.group == self.recipients, voter_key.max(recipient_key))
            }
        };
        let first_step = self.get_first_step(own_step, vote_lead);
        let cause = if self.key_limit == 0 {
            "which needs a key_limit in start_reduction".into()
        } else if step < first_step {
            format!(
                "from step {step}. The earliest is {first_step}: a change takes the reduction's delay, \
                 or 1 if that is 0, plus the vote delay"
            )
        } else if !has_valid_type {
            "for which the reduction has the wrong types".into()
        } else if key >= self.key_limit {
            format!("and key {key} is not below key_limit ({})", self.key_limit)
        } else {
            return Ok(());
        };
        Err(format!("actor {requester} has requested {change:?} in step {own_step}, {cause}"))
    }
}

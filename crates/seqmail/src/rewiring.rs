//! Changes edges and the members of a reduction from a named step, and removes an actor.

use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::turn::WiringChange;

use crate::context::expect_encoded;
use crate::reduction::describe_missing_result;
use crate::{Address, CodecError, Context, Reduction};

/// A request goes through a reduction `R` that was started
/// [with a key limit](crate::ReductionPlan::with_key_limit), and the turn's contribution to `R` must
/// follow it. Its `step` is at least the running one, plus the delays of `R` and of the votes.
impl Context<'_> {
    /// Makes `voter` vote for `recipient` from `step` on. Both must be members of `R`.
    pub fn connect<R: Reduction>(
        &mut self,
        voter: Address<R::Recipient>,
        recipient: Address<R::Recipient>,
        step: u64,
    ) {
        self.request_change(R::GROUP, build_edge(voter, recipient), true, step);
    }

    /// Makes the step before `step` the last for which `voter` votes for `recipient`.
    pub fn disconnect<R: Reduction>(
        &mut self,
        voter: Address<R::Recipient>,
        recipient: Address<R::Recipient>,
        step: u64,
    ) {
        self.request_change(R::GROUP, build_edge(voter, recipient), false, step);
    }

    /// Makes `actor` a contributor of `R`, a recipient or both from `step` on, as its type allows.
    pub fn join<R: Reduction>(&mut self, actor: impl Into<ActorId>, step: u64) {
        self.request_change(R::GROUP, WiringChange::Member(actor.into()), true, step);
    }

    /// Makes the step before `step` the last in which `actor` is a member of `R`.
    pub fn leave<R: Reduction>(&mut self, actor: impl Into<ActorId>, step: u64) {
        self.request_change(R::GROUP, WiringChange::Member(actor.into()), false, step);
    }

    /// Applies the changes of edges that are due in the running step, to the actor's voters and to
    /// `recipients`. Each member calls it in every step, before its vote.
    #[inline]
    pub fn update_edges<R: Reduction>(&mut self, recipients: &mut Vec<Address<R::Recipient>>) {
        let changes = expect_encoded(self.take_recipient_changes(R::GROUP));
        let changes = changes.into_iter().map(|(key, is_added)| (Address::new(key), is_added));
        apply_recipient_changes(recipients, changes);
    }

    /// Deletes the step actor's state at the end of the turn. It then reads as `None`, and its later
    /// votes, messages and timers have no effect.
    pub fn remove_actor(&mut self) {
        self.turn.remove_actor();
    }

    /// For an interpreter: any request, through the reduction `group`.
    #[doc(hidden)]
    pub fn request_change(
        &mut self,
        group: GroupId,
        change: WiringChange,
        is_added: bool,
        step: u64,
    ) {
        self.turn.request_change(group, change, is_added, step);
    }

    /// For an interpreter: like [`Context::update_edges`], but it returns whether each key is added.
    #[doc(hidden)]
    #[inline]
    pub fn take_recipient_changes(
        &mut self,
        group: GroupId,
    ) -> Result<Vec<(u64, bool)>, CodecError> {
        self.turn.update_edges(group).ok_or_else(|| describe_missing_result(group))
    }
}

/// Applies the result of [`Context::take_recipient_changes`]. New recipients come last.
#[doc(hidden)]
pub fn apply_recipient_changes<T: PartialEq>(
    recipients: &mut Vec<T>,
    changes: impl IntoIterator<Item = (T, bool)>,
) {
    for (recipient, is_added) in changes {
        if !is_added {
            recipients.retain(|other| *other != recipient);
        } else if !recipients.contains(&recipient) {
            recipients.push(recipient);
        }
    }
}

fn build_edge(voter: impl Into<ActorId>, recipient: impl Into<ActorId>) -> WiringChange {
    WiringChange::Edge { voter_key: voter.into().key, recipient_key: recipient.into().key }
}

//! Votes whose format belongs to the type of their sender.

use seqmail_core::id::GroupId;

use crate::context::expect_encoded;
use crate::{Actor, Address, Context, Payload, Refusals, StepActor};

/// An actor type whose votes for `A` have a format of their own, such as a sensor's frames. Register
/// it with [`App::register_voter`](crate::App::register_voter).
pub trait Voter<A: StepActor>: Actor {
    type Vote: Payload + ?Sized;
}

impl Context<'_> {
    /// Like [`Context::send_vote`], for a running actor of the type `V`.
    #[inline]
    pub fn send_vote_as<V: Voter<A>, A: StepActor>(
        &mut self,
        recipients: impl IntoIterator<Item = Address<A>>,
        vote: &V::Vote,
    ) -> Result<(), Refusals> {
        assert_eq!(V::GROUP, self.turn.get_actor().group, "V is not the running actor's type");
        self.check_typed_voter(V::GROUP, A::GROUP);
        let keys = recipients.into_iter().map(Address::get_key);
        expect_encoded(vote.encode_with(|payload| self.send_vote_to(A::GROUP, keys, Some(payload))))
    }

    /// Iterates over the votes of the type `V` for the running step of an `A`, sorted by voter.
    /// `None` is an empty vote. A vote that does not decode fails the turn.
    #[inline]
    pub fn get_votes<V: Voter<A>, A: StepActor>(
        &self,
    ) -> impl Iterator<Item = (Address<V>, Option<<V::Vote as Payload>::Decoded<'_>>)> {
        assert_eq!(A::GROUP, self.turn.get_actor().group, "A is not the running actor's type");
        self.get_encoded_votes(V::GROUP).map(|(key, bytes)| {
            match bytes.map(V::Vote::decode).transpose() {
                Ok(vote) => (Address::new(key), vote),
                Err(error) => panic!("invalid vote from {}/{key}: {error}", V::GROUP),
            }
        })
    }

    /// Like [`Context::get_votes`], with the keys and encoded votes of the voters in `group`.
    #[inline]
    pub fn get_encoded_votes(&self, group: GroupId) -> impl Iterator<Item = (u64, Option<&[u8]>)> {
        self.check_typed_voter(group, self.turn.get_actor().group);
        self.turn.iter_typed_votes(group)
    }

    /// The recipients would decode a [`StepActor::Vote`] of a typed voter as another type.
    #[inline]
    pub(crate) fn check_untyped_voter(&self, recipient_group: GroupId) {
        assert!(
            !self.turn.has_typed_votes(self.turn.get_actor().group, recipient_group),
            "the actor's votes for group {recipient_group} have their own format: call send_vote_as"
        );
    }

    #[inline]
    fn check_typed_voter(&self, voter_group: GroupId, recipient_group: GroupId) {
        assert!(
            self.turn.has_typed_votes(voter_group, recipient_group),
            "group {voter_group} is not registered as a voter or reduction for group \
             {recipient_group}"
        );
    }
}

//! A step's *typed* votes: those of the voter groups that have a format of their own.
//!
//! The handler gets them from its context, so that the votes in its argument all have one format.

use super::{TurnContext, Vote};
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::id::{ActorId, GroupId};

#[derive(Default)]
pub(crate) struct TypedVotes {
    /// The encoded messages, sorted by sender.
    messages: Vec<u8>,
    /// They are also this many last inputs of the turn.
    pub count: usize,
}

impl TypedVotes {
    #[inline]
    pub fn clear(&mut self) {
        self.messages.clear();
        self.count = 0;
    }

    #[inline]
    pub fn push(&mut self, message: Message<'_>) {
        message.write(&mut self.messages);
        self.count += 1;
    }

    #[inline]
    fn iter_messages(&self) -> impl Iterator<Item = Message<'_>> {
        let mut reader = Reader::new(&self.messages);
        (0..self.count).map(move |_| Message::read(&mut reader).expect("`push` has written it"))
    }
}

impl TurnContext {
    /// Iterates over the key and the value of each of the running step's typed votes from `group`.
    #[inline]
    pub fn iter_typed_votes(&self, group: GroupId) -> impl Iterator<Item = (u64, Option<&[u8]>)> {
        let messages = self.typed_votes.iter_messages().filter(move |it| it.actor.group == group);
        messages.map(|message| (message.actor.key, read_value(message)))
    }

    #[inline]
    pub(super) fn iter_all_typed_votes(&self) -> impl Iterator<Item = (ActorId, Option<&[u8]>)> {
        self.typed_votes.iter_messages().map(|message| (message.actor, read_value(message)))
    }
}

#[inline]
fn read_value(message: Message<'_>) -> Option<&[u8]> {
    Vote::decode(message.payload).expect("a step's votes have valid headers").value
}

//! A step's *typed* votes: those of the voter groups that have a format of their own.
//!
//! The handler gets them from its context, so that the votes in its argument all have one format.

use super::{TurnContext, Vote};
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::id::GroupId;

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
}

impl TurnContext {
    /// Iterates over the key and the value of each of the running step's typed votes from `group`.
    #[inline]
    pub fn iter_typed_votes(&self, group: GroupId) -> impl Iterator<Item = (u64, Option<&[u8]>)> {
        let mut reader = Reader::new(&self.typed_votes.messages);
        let messages = (0..self.typed_votes.count)
            .map(move |_| Message::read(&mut reader).expect("`push` has written the message"));
        messages.filter(move |message| message.actor.group == group).map(|message| {
            let vote = Vote::decode(message.payload).expect("a step's votes have valid headers");
            (message.actor.key, vote.value)
        })
    }
}

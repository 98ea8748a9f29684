//! The replies to clients. They are exactly once and in order too, unless their mailbox was full.

use std::collections::BTreeMap;

use seqmail_core::format::message::DELIVERY_OVERHEAD_BYTES;
use seqmail_core::id::ActorId;

use super::History;
use crate::checker::{Violation, ensure};
use crate::payload::MessageId;

#[derive(Default)]
pub(super) struct ReplyMailbox {
    /// The cost of all replies so far, committed or not.
    sent_bytes: usize,
    may_discard: bool,
    /// By number.
    received: BTreeMap<u64, MessageId>,
}

impl History {
    /// Call for a reply that was not refused. `mailbox` may discard replies once it has had `full_bytes`.
    pub fn record_reply_send(
        &mut self,
        mailbox: ActorId,
        id: MessageId,
        header_bytes: usize,
        full_bytes: usize,
    ) {
        let mailbox = self.reply_mailboxes.entry(mailbox).or_default();
        self.sent_bytes += header_bytes;
        mailbox.sent_bytes +=
            header_bytes + self.messages[id.0 as usize].length + DELIVERY_OVERHEAD_BYTES;
        mailbox.may_discard = mailbox.sent_bytes >= full_bytes;
    }

    /// Records that the client of `mailbox` received its reply `number`, counted from 1.
    pub fn record_reply(
        &mut self,
        mailbox: ActorId,
        number: u64,
        sender: ActorId,
        body: &[u8],
    ) -> Result<(), Violation> {
        let id = self.identify_message(sender, mailbox, body)?;
        let ReplyMailbox { received, may_discard, .. } =
            self.reply_mailboxes.entry(mailbox).or_default();
        let last_number = received.last_key_value().map_or(0, |(number, _)| *number);
        if let Some(first) = received.insert(number, id) {
            ensure!(
                first == id,
                ClientStream,
                "{mailbox}: reply {number} was {first:?}, now {id:?}"
            );
            return Ok(());
        }
        let is_next = number == last_number + 1 || (*may_discard && number > last_number);
        ensure!(is_next, ClientStream, "{mailbox}: reply {number} follows {last_number}");
        self.confirm_message(id)?;
        self.confirm_receipt(id, mailbox)
    }

    pub(super) fn may_discard(&self, recipient: ActorId) -> bool {
        self.reply_mailboxes.get(&recipient).is_some_and(|mailbox| mailbox.may_discard)
    }
}

//! Replies, which go to a client's reply mailbox and not to its stream of outputs.

use seqmail_core::format::reply::{REPLY_MARKER, build_request_id, find_reply_mailbox};
use seqmail_core::id::{ActorId, CLIENT_GROUP};

use super::{Handler, Reaction, Workload};
use crate::random::Draw;

impl Handler<'_> {
    pub(super) fn reply_randomly(&mut self, sender: ActorId) {
        let Workload { config, rng, shard_map, .. } = &mut *self.workload;
        let probability = config.reply_probability;
        if sender.group != CLIENT_GROUP || probability == 0.0 || !rng.draw_bool(probability) {
            return;
        }
        let mailbox = find_reply_mailbox(sender, shard_map);
        let header = [REPLY_MARKER, build_request_id(mailbox, 0)].concat();
        let (id, refused) =
            self.send_with_header(vec![mailbox], Reaction::Forward(vec![]), &header);
        if refused.is_empty() {
            let Workload { history, full_mailbox_bytes, .. } = &mut *self.workload;
            history.record_reply_send(mailbox, id, header.len(), *full_mailbox_bytes);
        }
    }
}

//! The header of a reply, and the mailbox in which a client gets the replies to its requests.
//!
//! That mailbox is a second actor without a handler in the shard of the client's name. Replies thus
//! have their own pairs, window and backlog, and never wait behind an unacknowledged output.

use std::ops::RangeInclusive;

use crate::id::{ActorId, CLIENT_GROUP};
use crate::placement::ShardMap;

/// Random, and part of the stored format. The request's id follows it.
pub const REPLY_MARKER: [u8; 16] = 0x9f3c_71d8_e45a_4b06_a2c9_5e17_d06b_83f4_u128.to_be_bytes();

/// Returns the request's id and the body if `payload` is a reply.
pub fn split_reply(payload: &[u8]) -> Option<([u8; 16], &[u8])> {
    let (id, body) = payload.strip_prefix(&REPLY_MARKER)?.split_first_chunk()?;
    Some((*id, body))
}

/// Whether only the client object that has made the request can use `payload`. A numbered reply,
/// whose id is below 2^64, is for any client of the name.
pub(crate) fn is_transient_reply(payload: &[u8]) -> bool {
    split_reply(payload).is_some_and(|(id, _)| get_mailbox_key(id) != 0)
}

/// Returns the reply mailbox of `client`. Its key differs only in the lower 32 bits.
pub fn find_reply_mailbox(client: ActorId, shard_map: &ShardMap) -> ActorId {
    let shard = shard_map.get_shard(client);
    (1..=u32::MAX)
        .map(|mask| ActorId { group: CLIENT_GROUP, key: client.key ^ u64::from(mask) })
        .find(|mailbox| shard_map.get_shard(*mailbox) == shard)
        .expect("2^32 hashed keys cover every shard")
}

/// Returns the keys of the names whose reply mailbox can be `mailbox`.
pub(crate) fn get_name_keys(mailbox: ActorId) -> RangeInclusive<u64> {
    let mask = u64::from(u32::MAX);
    mailbox.key & !mask..=mailbox.key | mask
}

/// Returns the id of a request whose reply goes to `mailbox`.
pub fn build_request_id(mailbox: ActorId, number: u64) -> [u8; 16] {
    (u128::from(mailbox.key) << 64 | u128::from(number)).to_le_bytes()
}

/// A numbered reply goes to `client` itself, and so does one with the random id of format version 4.
pub fn get_reply_recipient(client: ActorId, request_id: [u8; 16]) -> ActorId {
    let key = get_mailbox_key(request_id);
    if key != 0 && (key ^ client.key) >> 32 == 0 { ActorId { key, ..client } } else { client }
}

fn get_mailbox_key(request_id: [u8; 16]) -> u64 {
    (u128::from_le_bytes(request_id) >> 64) as u64
}

//! The records of a checkpoint. Their `postcard` encoding is part of the file format.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::config::{MAX_MESSAGE_BYTES, MAX_STATE_BYTES};
use crate::format::client::NameOwner;
use crate::format::codec::Reader;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::format::{DecodeError, decode_value};
use crate::id::{ActorId, CLIENT_GROUP, SequenceNumber, ShardId};
use crate::placement::ShardMap;
use crate::turn::{EdgeHistory, StepOrigin, StepProgress, Timer, VoteHistory};

/// Pair tables and delivery tags store 46 bits.
const MAX_SEQUENCE: u64 = (1 << 46) - 1;

/// One actor's messages are in the order in which they were stored. As after a failover, some may
/// be duplicates of handled messages, which the pair counters reveal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredRecord", into = "StoredRecord")]
pub enum Record {
    Actor(ActorRecord),
    /// A message in its sender's outbox.
    Sent {
        sender: ActorId,
        payload: Bytes,
        deliveries: Vec<Delivery>,
    },
    /// A message in its recipients' inbox journal.
    Parked {
        sender: ActorId,
        payload: Bytes,
        deliveries: Vec<Delivery>,
    },
}

/// An actor or a named client.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ActorRecord {
    pub id: ActorId,
    /// Message counts over all pairs, reclaimed ones included.
    pub accepted_total: u64,
    pub handled_total: u64,
    /// The highest sequence number of any reclaimed outbound pair.
    pub sequence_floor: u64,
    /// Each sender, with the sequence number of its last handled message.
    pub inbound: Vec<(ActorId, u64)>,
    /// Each recipient, with the sequence number of its last accepted message.
    pub outbound: Vec<(ActorId, u64)>,
    /// Sorted. Each is in `inbound`.
    pub voters: Vec<ActorId>,
    pub timers: Vec<Timer>,
    /// `None` until the actor's first recorded turn.
    pub state: Option<Bytes>,
    /// Present on a step actor with a recorded turn, unless version 1 has stored it.
    #[serde(skip)]
    pub step_progress: Option<StepProgress>,
    #[serde(skip)]
    pub vote_history: Option<Box<VoteHistory>>,
    #[serde(skip)]
    pub edge_history: Option<Box<EdgeHistory>>,
}

/// The encoding of a `Record`. Version 1 has only the first three variants, and version 2 four.
#[derive(Serialize, Deserialize)]
enum StoredRecord {
    Actor(ActorRecord),
    Sent(ActorId, Bytes, Vec<Delivery>),
    Parked(ActorId, Bytes, Delivery),
    StepActor(ActorRecord, StepProgress),
    ActorWithHistory(ActorRecord, Option<StepProgress>, Box<VoteHistory>),
    ActorWithEdges(ActorRecord, Option<StepProgress>, Option<Box<VoteHistory>>, Box<EdgeHistory>),
    ParkedMulticast(ActorId, Bytes, Vec<Delivery>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub recipient: ActorId,
    pub sequence: u64,
    pub kind: DeliveryKind,
}

/// Iterates over concatenated records, and checks each. It ends after an error.
pub fn decode_records(bytes: &[u8]) -> impl Iterator<Item = Result<Record, DecodeError>> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || {
        if reader.is_empty() {
            return None;
        }
        let record = Record::read(&mut reader);
        if record.is_err() {
            reader = Reader::new(&[]);
        }
        Some(record)
    })
}

impl ActorRecord {
    pub(crate) fn has_unknown_step(&self) -> bool {
        let history = self.vote_history.as_ref();
        history.is_some_and(|it| it.summary.step_origin == StepOrigin::Unknown)
    }
}

impl Record {
    /// Iterates over the actors in whose shard the record is stored.
    pub fn iter_owners(&self) -> impl Iterator<Item = ActorId> {
        let (owner, parked) = match self {
            Self::Actor(actor) => (Some(actor.id), &[][..]),
            Self::Sent { sender, .. } => (Some(*sender), &[][..]),
            Self::Parked { deliveries, .. } => (None, &deliveries[..]),
        };
        owner.into_iter().chain(parked.iter().map(|delivery| delivery.recipient))
    }

    pub fn get_deliveries(&self) -> &[Delivery] {
        match self {
            Self::Actor(_) => &[],
            Self::Sent { deliveries, .. } | Self::Parked { deliveries, .. } => deliveries,
        }
    }

    /// Iterates over the (sender, recipient) and the sequence number of each of the record's messages.
    pub(crate) fn iter_messages(&self) -> impl Iterator<Item = ((ActorId, ActorId), u64)> {
        let sender = match self {
            Self::Actor(actor) => actor.id,
            Self::Sent { sender, .. } | Self::Parked { sender, .. } => *sender,
        };
        let messages = self.get_deliveries().iter().filter(|it| it.kind != DeliveryKind::Close);
        messages.map(move |delivery| ((sender, delivery.recipient), delivery.sequence))
    }

    /// An item is an actor or a delivery. A shard's image shows how many it has imported.
    pub(crate) fn get_item_count(&self) -> u64 {
        self.get_deliveries().len().max(1) as u64
    }

    /// Returns the part of the record that `shard` stores, if any.
    pub(crate) fn select_shard(mut self, shard_map: &ShardMap, shard: ShardId) -> Option<Self> {
        if let Self::Parked { deliveries, .. } = &mut self {
            deliveries.retain(|delivery| shard_map.get_shard(delivery.recipient) == shard);
        }
        let owner = self.iter_owners().next()?;
        (shard_map.get_shard(owner) == shard).then_some(self)
    }

    /// Returns the record without its first `item_count` items, or `None` if it has no others.
    pub(crate) fn skip_items(mut self, item_count: u64) -> Option<Self> {
        if item_count >= self.get_item_count() {
            return None;
        }
        if let Self::Sent { deliveries, .. } | Self::Parked { deliveries, .. } = &mut self {
            deliveries.drain(..item_count as usize);
        }
        Some(self)
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.read_value().and_then(Self::validate)
    }

    fn validate(self) -> Result<Self, DecodeError> {
        let deliveries = self.get_deliveries();
        let is_close = |delivery: &Delivery| delivery.kind == DeliveryKind::Close;
        match &self {
            Self::Actor(actor) => actor.validate()?,
            Self::Sent { payload, .. } | Self::Parked { payload, .. } => {
                if payload.len() > MAX_MESSAGE_BYTES {
                    return Err(DecodeError("a payload exceeds the message size limit"));
                } else if deliveries.is_empty() {
                    return Err(DecodeError("a message has no recipient"));
                } else if deliveries.iter().any(is_close) && !deliveries.iter().all(is_close) {
                    return Err(DecodeError("a message is also the close of a pair"));
                } else if deliveries.iter().any(|delivery| delivery.sequence > MAX_SEQUENCE) {
                    return Err(DecodeError("a sequence number exceeds 46 bits"));
                }
            }
        }
        Ok(self)
    }
}

impl ActorRecord {
    /// Returns the name of a client that has connected at least once.
    pub fn find_client_name(&self) -> Option<&str> {
        self.find_session().map(|(name, _)| name)
    }

    /// Also returns the random id of the last client of that name.
    pub fn find_session(&self) -> Option<(&str, u64)> {
        let state = self.state.as_ref().filter(|_| self.id.group == CLIENT_GROUP)?;
        decode_value::<NameOwner>(state).ok().map(|owner| (owner.name, owner.instance))
    }

    fn validate(&self) -> Result<(), DecodeError> {
        let list_peers = |pairs: &[(ActorId, u64)]| {
            let mut peers: Vec<_> = pairs.iter().map(|(peer, _)| *peer).collect();
            peers.sort_unstable();
            peers
        };
        let is_ascending = |actors: &[ActorId]| actors.is_sorted_by(|left, right| left < right);
        let senders = list_peers(&self.inbound);
        let counts = self.inbound.iter().chain(&self.outbound).map(|(_, count)| *count);
        if !is_ascending(&senders) || !is_ascending(&list_peers(&self.outbound)) {
            Err(DecodeError("an actor has a pair twice"))
        } else if counts.chain([self.sequence_floor]).any(|count| count > MAX_SEQUENCE) {
            Err(DecodeError("a pair counter exceeds 46 bits"))
        } else if self.accepted_total.max(self.handled_total) > i64::MAX as u64 {
            Err(DecodeError("a message total exceeds 63 bits"))
        } else if !is_ascending(&self.voters)
            || self.voters.iter().any(|voter| senders.binary_search(voter).is_err())
        {
            Err(DecodeError("an actor's voters are not sorted, distinct senders"))
        } else if self.state.as_ref().is_some_and(|state| state.len() > MAX_STATE_BYTES) {
            Err(DecodeError("a state exceeds the state size limit"))
        } else {
            Ok(())
        }
    }
}

impl From<StoredRecord> for Record {
    fn from(record: StoredRecord) -> Self {
        match record {
            StoredRecord::Actor(actor) => Self::Actor(actor),
            StoredRecord::Sent(sender, payload, deliveries) => {
                Self::Sent { sender, payload, deliveries }
            }
            StoredRecord::Parked(sender, payload, delivery) => {
                Self::Parked { sender, payload, deliveries: vec![delivery] }
            }
            StoredRecord::ParkedMulticast(sender, payload, deliveries) => {
                Self::Parked { sender, payload, deliveries }
            }
            StoredRecord::StepActor(actor, progress) => {
                Self::Actor(ActorRecord { step_progress: Some(progress), ..actor })
            }
            StoredRecord::ActorWithHistory(actor, step_progress, history) => {
                Self::Actor(ActorRecord { step_progress, vote_history: Some(history), ..actor })
            }
            StoredRecord::ActorWithEdges(actor, step_progress, vote_history, edges) => {
                let edge_history = Some(edges);
                Self::Actor(ActorRecord { step_progress, vote_history, edge_history, ..actor })
            }
        }
    }
}

impl From<Record> for StoredRecord {
    fn from(record: Record) -> Self {
        match record {
            Record::Actor(mut actor) => {
                match (
                    actor.step_progress.take(),
                    actor.vote_history.take(),
                    actor.edge_history.take(),
                ) {
                    (progress, history, Some(edges)) => {
                        Self::ActorWithEdges(actor, progress, history, edges)
                    }
                    (progress, Some(history), None) => {
                        Self::ActorWithHistory(actor, progress, history)
                    }
                    (Some(progress), None, None) => Self::StepActor(actor, progress),
                    (None, None, None) => Self::Actor(actor),
                }
            }
            Record::Sent { sender, payload, deliveries } => Self::Sent(sender, payload, deliveries),
            Record::Parked { sender, payload, deliveries } => match deliveries[..] {
                [delivery] => Self::Parked(sender, payload, delivery),
                _ => Self::ParkedMulticast(sender, payload, deliveries),
            },
        }
    }
}

impl From<DeliveryTag> for Delivery {
    fn from(tag: DeliveryTag) -> Self {
        Self {
            recipient: tag.get_recipient(),
            sequence: tag.get_sequence().0,
            kind: tag.get_kind(),
        }
    }
}

impl From<Delivery> for DeliveryTag {
    fn from(delivery: Delivery) -> Self {
        Self::new(delivery.recipient, SequenceNumber(delivery.sequence), delivery.kind)
    }
}

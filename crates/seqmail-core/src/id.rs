//! Identifiers and log positions.

use std::fmt;
use std::ops::{Index, IndexMut, Range};

use serde::{Deserialize, Serialize};

/// An actor type. Group 0 is reserved for clients.
pub type GroupId = u16;

/// The group whose members are named clients.
pub const CLIENT_GROUP: GroupId = 0;

/// A log sequence number: the index of an entry. Dense, from zero.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Lsn(pub u64);

/// The maximum length of a client's name.
pub const MAX_NAME_BYTES: usize = 255;

/// The untyped address of an actor or a named client. Stable for the life of the cluster.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ActorId {
    pub group: GroupId,
    pub key: u64,
}

impl ActorId {
    /// Returns the address of the client `name`.
    ///
    /// # Panics
    ///
    /// If `name` does not have 1 to 255 bytes, since no client could receive at that address.
    #[track_caller]
    pub fn for_client(name: &str) -> Self {
        let length = name.len();
        assert!(
            (1..=MAX_NAME_BYTES).contains(&length),
            "a client name must have 1 to {MAX_NAME_BYTES} bytes, not {length}"
        );
        Self::for_client_unchecked(name)
    }

    /// For a name from the network. The hash (FNV-1a) is part of the stored format.
    pub(crate) fn for_client_unchecked(name: &str) -> Self {
        let key = name.bytes().fold(0xcbf2_9ce4_8422_2325_u64, |hash, byte| {
            (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3)
        });
        Self { group: CLIENT_GROUP, key }
    }
}

impl fmt::Display for ActorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.group, self.key)
    }
}

/// A node, identified by its disk: random, nonzero, and chosen when a data directory is formatted.
/// A node that loses its disk returns under another id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// One `create` or `restore`. Table versions, epochs, positions and message numbers start again in
/// each, so they compare only within one. Every cluster of format version 1 or 2 has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CreationId(pub u64);

impl fmt::Display for CreationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// One run of a node's process. Random, so a table that contains it is newer than that start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// The unit of placement, replication and takeover.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ShardId(pub u16);

impl ShardId {
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An actor's index in its shard. The same on every replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Slot(pub u32);

impl Slot {
    #[inline(always)]
    pub fn from_index(index: usize) -> Self {
        Self(index as u32)
    }

    #[inline(always)]
    pub fn to_index(self) -> usize {
        self.0 as usize
    }

    pub fn iter_range(indexes: Range<usize>) -> impl Iterator<Item = Self> {
        indexes.map(Self::from_index)
    }

    /// Pairs each of `items`, which are in slot order, with its slot.
    pub fn enumerate<T>(items: impl IntoIterator<Item = T>) -> impl Iterator<Item = (Self, T)> {
        (0..).map(Self).zip(items)
    }
}

impl<T> Index<Slot> for [T] {
    type Output = T;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &T {
        &self[slot.to_index()]
    }
}

impl<T> IndexMut<Slot> for [T] {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        &mut self[slot.to_index()]
    }
}

impl<T> Index<Slot> for Vec<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &T {
        &self[slot.to_index()]
    }
}

impl<T> IndexMut<Slot> for Vec<T> {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        &mut self[slot.to_index()]
    }
}

/// Numbers the successive (primary, backup) pairs of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// A point in a shard's history. Ordered by epoch first; the default is the empty shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub index: u64,
}

impl Position {
    #[inline(always)]
    pub(crate) fn get_record_index(self) -> RecordIndex {
        RecordIndex(self.index)
    }
}

/// Numbers a shard's records, from 1 and across epochs. The default precedes the first record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordIndex(pub u64);

impl RecordIndex {
    pub const MAX: Self = Self(u64::MAX);

    #[inline(always)]
    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Numbers the messages of one pair. The default precedes the first message of a new pair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SequenceNumber(pub u64);

impl SequenceNumber {
    pub const FIRST: Self = Self(1);

    /// Returns the number of the message that is `count` after this one.
    #[inline(always)]
    pub fn add_count(self, count: impl Into<u64>) -> Self {
        Self(self.0 + count.into())
    }

    /// Returns the default for the default, which a malformed delivery may have.
    pub fn get_previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// Returns how many messages follow `earlier` up to this one, or `None` if `earlier` is later.
    #[inline(always)]
    pub fn count_since(self, earlier: Self) -> Option<u64> {
        self.0.checked_sub(earlier.0)
    }
}

impl fmt::Display for SequenceNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Numbers a step actor's steps, from 0. The public API and the stored formats use `u64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct StepNumber(pub u64);

impl StepNumber {
    pub const FIRST: Self = Self(0);

    /// Returns the step that is `count` after this one. It saturates.
    #[inline(always)]
    pub fn add_count(self, count: u32) -> Self {
        Self(self.0.saturating_add(count.into()))
    }
}

impl fmt::Display for StepNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One connection of a node or client. Allocated by the state machine and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

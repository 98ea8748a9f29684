//! The shard of each key of a graph-placed group.

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::encoding::DecodeError;
use crate::encoding::codec::{Reader, Writer};
use crate::id::ShardId;

/// Indexed by key. Every node stores and forwards it, so it is encoded once, as runs of keys with
/// one shard.
#[derive(Clone, Debug)]
pub struct GraphMap {
    shards: Arc<[ShardId]>,
    encoded: Bytes,
    max_shard: Option<ShardId>,
}

impl GraphMap {
    /// A longer map is not decoded, since a few bytes can describe any length.
    pub const MAX_LENGTH: usize = 1 << 23;

    pub(super) fn get_max_shard(&self) -> Option<ShardId> {
        self.max_shard
    }

    fn decode(encoded: Bytes) -> Result<Self, DecodeError> {
        let (mut reader, mut shards) = (Reader::new(&encoded), Vec::new());
        while !reader.is_empty() {
            let head: u32 = reader.read_integer()?;
            let shard =
                u16::try_from(head >> 1).map_err(|_| DecodeError("shard of a graph map"))?;
            let length: usize = if head & 1 == 1 { reader.read_integer()? } else { 1 };
            if length > Self::MAX_LENGTH - shards.len() {
                return Err(DecodeError("length of a graph map"));
            }
            shards.resize(shards.len() + length, ShardId(shard));
        }
        Ok(Self { max_shard: shards.iter().copied().max(), shards: shards.into(), encoded })
    }
}

impl From<Vec<ShardId>> for GraphMap {
    fn from(shards: Vec<ShardId>) -> Self {
        let mut encoded = Vec::new();
        for run in shards.chunk_by(PartialEq::eq) {
            let has_length = run.len() > 1;
            encoded.write_varint(u64::from(run[0].0) << 1 | u64::from(has_length));
            if has_length {
                encoded.write_varint(run.len() as u64);
            }
        }
        let max_shard = shards.iter().copied().max();
        Self { shards: shards.into(), encoded: encoded.into(), max_shard }
    }
}

impl Deref for GraphMap {
    type Target = [ShardId];

    #[inline]
    fn deref(&self) -> &[ShardId] {
        &self.shards
    }
}

impl PartialEq for GraphMap {
    fn eq(&self, other: &Self) -> bool {
        self.encoded == other.encoded || self.shards == other.shards
    }
}

impl Serialize for GraphMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for GraphMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Bytes::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode_value, encode_value};

    #[test]
    fn runs_survive_encoding() {
        let runs = [(0, 1), (u16::MAX, 1000), (7, 2), (0, 1), (300, 1)];
        let shards = runs.map(|(shard, length)| vec![ShardId(shard); length]).concat();
        let encoded = encode_value(&GraphMap::from(shards.clone()));
        assert_eq!(encoded.len(), 12);
        let decoded: GraphMap = decode_value(&encoded).unwrap();
        assert_eq!((&*decoded, decoded.get_max_shard()), (&*shards, Some(ShardId(u16::MAX))));
    }

    #[test]
    fn overlong_run_is_rejected() {
        let mut encoded = vec![0, 1];
        encoded.write_varint(GraphMap::MAX_LENGTH as u64);
        assert!(GraphMap::decode(encoded.into()).is_err());
    }
}

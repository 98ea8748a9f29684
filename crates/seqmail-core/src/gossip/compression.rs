//! Compresses large deltas, in which a few node ids recur. Each hop of the tree sends up to 16 copies,
//! while the shards that the change has paused wait for it.

use bytes::Bytes;
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;

use crate::format::{DecodeError, decode_value, encode_value};
use crate::io::MAX_FRAME_BYTES;
use crate::placement::TableDelta;

/// A delta with fewer entries fits in a few packets.
const MIN_ENTRY_COUNT: usize = 32;
const FASTEST_LEVEL: u8 = 1;

/// Returns `None` for a small delta.
pub(super) fn compress_delta(delta: &TableDelta) -> Option<Bytes> {
    (delta.assignments.len() + delta.witnesses.len() >= MIN_ENTRY_COUNT)
        .then(|| compress_to_vec(&encode_value(delta), FASTEST_LEVEL).into())
}

pub(super) fn decompress_delta(bytes: &[u8]) -> Result<TableDelta, DecodeError> {
    let bytes = decompress_to_vec_with_limit(bytes, MAX_FRAME_BYTES);
    decode_value(&bytes.map_err(|_| DecodeError("a table delta does not decompress"))?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::handshake::NodeHello;
    use crate::id::{Incarnation, NodeId};
    use crate::placement::build_genesis_table;

    #[test]
    fn delta_of_a_batch_shrinks_by_half_and_damage_is_an_error() {
        let mut random = fastrand::Rng::with_seed(1);
        let hellos = (0..200).map(|index| NodeHello {
            node_id: NodeId(random.u64(1..)),
            incarnation: Incarnation(0),
            address: format!("host{index}:1"),
            machine: format!("machine{index}"),
            rack: None,
            table_version: 0,
        });
        let table = build_genesis_table(&Vec::from_iter(hellos)).unwrap();
        let entries = table.iter_assignments().filter(|_| random.u8(..4) == 0);
        let assignments = entries.map(|(shard, entry)| (shard, entry.clone())).collect();
        let delta = TableDelta { assignments, ..TableDelta::default() };
        let (bytes, plain_length) = (compress_delta(&delta).unwrap(), encode_value(&delta).len());
        println!("{} {plain_length}", bytes.len());
        assert!(2 * bytes.len() < plain_length, "{} of {plain_length} bytes", bytes.len());
        assert_eq!(decompress_delta(&bytes).unwrap(), delta);
        assert!(decompress_delta(&bytes[..bytes.len() / 2]).is_err());
    }
}

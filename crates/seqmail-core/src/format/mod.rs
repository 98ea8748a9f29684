//! Wire and journal encodings.
//!
//! Control messages are `postcard`. Per-message data uses the varint helpers of [`codec`], because
//! it is decoded in place, without allocation.

pub(crate) mod chunk;
pub mod client;
pub mod code;
pub mod codec;
pub mod crash;
pub(crate) mod data;
pub(crate) mod floors;
#[cfg(test)]
mod golden_tests;
pub mod handshake;
pub mod message;
pub mod patch;
pub mod peer;
pub(crate) mod tag;
pub mod waits;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The version of the data directory. `docs/journal-format.md` has the rule for changing it.
pub const FORMAT_VERSION: u32 = 4;
/// The versions of the data directory that this program opens.
pub const READABLE_FORMAT_VERSIONS: RangeInclusive<u32> = 1..=FORMAT_VERSION;
/// The version of the protocols in `docs/wire-format.md`. Changing it leaves stored data readable.
pub const WIRE_VERSION: u32 = 4;

/// Bytes from a peer or a disk do not follow the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct DecodeError(pub &'static str);

/// Appends the `postcard` encoding of `value` to `buffer`.
pub fn append_value(buffer: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, buffer).expect("protocol types serialize into memory without error");
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = Vec::new();
    append_value(&mut buffer, value);
    buffer
}

/// Decodes a value that fills `bytes`.
pub fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let mut reader = codec::Reader::new(bytes);
    let value = reader.read_value()?;
    if reader.is_empty() { Ok(value) } else { Err(DecodeError("bytes after the value")) }
}

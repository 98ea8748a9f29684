//! Wire and journal encodings.
//!
//! Control messages are `postcard`. Per-message data uses the varint helpers of [`codec`], because
//! it is decoded in place, without allocation.

pub(crate) mod chunk;
pub mod client;
pub mod code;
pub mod crash;
pub(crate) mod data;
pub(crate) mod floors;
#[cfg(test)]
mod golden_tests;
pub mod handshake;
pub mod message;
pub mod patch;
pub mod peer;
pub mod reply;
pub mod speed;
pub(crate) mod tag;
pub mod waits;

use std::ops::RangeInclusive;

pub use crate::encoding::{
    DecodeError, FORMAT_VERSION, ValueSink, ValueWriter, append_value, codec, decode_value,
    encode_value,
};

/// The versions of the data directory that this program opens.
pub const READABLE_FORMAT_VERSIONS: RangeInclusive<u32> = 1..=FORMAT_VERSION;
/// The version of the protocols in `docs/internals/wire-format.md`. Changing it leaves stored data readable.
pub const WIRE_VERSION: u32 = 5;

//! The value encodings that every stored and wire format is built from.

pub(crate) mod arc;
pub mod codec;
mod value_writer;

use serde::{Deserialize, Serialize};

use self::value_writer::try_append_value;
pub use self::value_writer::{ValueSink, ValueWriter};

/// The version of the data directory. `docs/internals/journal-format.md` has the rule for changing it.
pub const FORMAT_VERSION: u32 = 5;

/// Bytes from a peer or a disk do not follow the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct DecodeError(pub &'static str);

/// Appends the `postcard` encoding of `value` to `buffer`.
#[inline]
pub fn append_value(buffer: &mut Vec<u8>, value: &impl Serialize) {
    try_append_value(buffer, value).expect("protocol types serialize into memory without error");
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

/// Appends `value`, and then `extension` unless that is the default. A stored struct can so gain fields.
pub(crate) fn append_extended_value<E: Default + PartialEq + Serialize>(
    buffer: &mut Vec<u8>,
    value: &impl Serialize,
    extension: &E,
) {
    append_value(buffer, value);
    if *extension != E::default() {
        append_value(buffer, extension);
    }
}

#[inline]
pub(crate) fn decode_extended_value<'a, T: Deserialize<'a>, E: Default + Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, E), DecodeError> {
    let mut reader = codec::Reader::new(bytes);
    let value = reader.read_value()?;
    Ok((
        value,
        if reader.is_empty() { E::default() } else { decode_value(reader.get_remainder())? },
    ))
}

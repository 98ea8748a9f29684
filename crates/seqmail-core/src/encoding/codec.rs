//! LEB128 varints, fixed-width integers and byte strings, read in place.

use serde::Deserialize;

use super::DecodeError;
use crate::id::ActorId;

const CONTINUATION_FLAGS: u64 = 0x8080_8080_8080_8080;
const TRUNCATED: DecodeError = DecodeError("truncated input");

/// Appends fields to a buffer.
pub trait Writer {
    fn write_varint(&mut self, value: u64);
    fn write_length(&mut self, length: usize);
    /// Writes a length, then the bytes.
    fn write_bytes(&mut self, bytes: &[u8]);
    fn write_actor(&mut self, actor: ActorId);
}

impl Writer for Vec<u8> {
    #[inline(always)]
    fn write_varint(&mut self, value: u64) {
        let get_byte = |index: u32| (value >> (7 * index)) as u8;
        if value < 1 << 7 {
            self.push(get_byte(0));
        } else if value < 1 << 14 {
            self.extend_from_slice(&[get_byte(0) | 0x80, get_byte(1)]);
        } else if value < 1 << 21 {
            self.extend_from_slice(&[get_byte(0) | 0x80, get_byte(1) | 0x80, get_byte(2)]);
        } else {
            write_long_varint(self, value);
        }
    }

    #[inline(always)]
    fn write_length(&mut self, length: usize) {
        self.write_varint(length as u64);
    }

    #[inline(always)]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.write_length(bytes.len());
        self.extend_from_slice(bytes);
    }

    #[inline(always)]
    fn write_actor(&mut self, actor: ActorId) {
        self.write_varint(actor.group.into());
        self.write_varint(actor.key);
    }
}

/// Writes up to four varints with one capacity check.
#[inline(always)]
pub(crate) fn write_varints<const COUNT: usize>(buffer: &mut Vec<u8>, values: [u64; COUNT]) {
    const { assert!(COUNT <= 4) };
    if values.iter().fold(0, |bits, value| bits | value) >= 1 << 28 {
        return values.into_iter().for_each(|value| write_long_varint(buffer, value));
    }
    let start = buffer.len();
    buffer.extend_from_slice(&[0; 16]);
    let window: &mut [u8; 16] = buffer.last_chunk_mut().expect("the window was just added");
    let mut length = 0;
    for value in values {
        let value = value as u32;
        let spread = |count: u32| (0..count).map(|i| (value << i) & (0x7f << (8 * i))).sum::<u32>();
        let (word, word_length) = match value {
            ..0x80 => (value, 1),
            0x80..0x4000 => (spread(2) | 0x80, 2),
            0x4000..0x20_0000 => (spread(3) | 0x8080, 3),
            _ => (spread(4) | 0x80_8080, 4),
        };
        window[length..length + 4].copy_from_slice(&word.to_le_bytes());
        length += word_length;
    }
    buffer.truncate(start + length);
}

fn write_long_varint(buffer: &mut Vec<u8>, value: u64) {
    // Gives each group of 7 bits a byte, for the low 56 bits.
    let word = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    let word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
    let length = (value | 1).ilog2() / 7 + 1;
    let flags = CONTINUATION_FLAGS & !u64::MAX.unbounded_shl(8 * (length - 1));
    let (start, high_bits) = (buffer.len(), (value >> 56) as u16);
    let mut bytes = [0; 10];
    bytes[..8].copy_from_slice(&(word | flags).to_le_bytes());
    // The value's top bit is also the ninth byte's flag.
    bytes[8..].copy_from_slice(&(high_bits | (high_bits & 0x80) << 1).to_le_bytes());
    buffer.extend_from_slice(&bytes);
    buffer.truncate(start + length as usize);
}

/// Returns the value and its length.
fn read_long_varint(bytes: &[u8]) -> Result<(u64, usize), DecodeError> {
    let length = 1 + bytes
        .iter()
        .take(10)
        .position(|byte| *byte < 0x80)
        .ok_or(DecodeError("unterminated varint"))?;
    Ok((
        bytes[..length].iter().rev().fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)),
        length,
    ))
}

/// A cursor over untrusted bytes.
#[derive(Clone)]
pub struct Reader<'a> {
    remainder: &'a [u8],
    total_length: usize,
}

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remainder: bytes, total_length: bytes.len() }
    }

    /// The reader is empty if `offset` is beyond the end.
    #[inline(always)]
    pub fn with_offset(bytes: &'a [u8], offset: usize) -> Self {
        Self { remainder: bytes.get(offset..).unwrap_or_default(), total_length: bytes.len() }
    }

    #[inline(always)]
    pub fn get_offset(&self) -> usize {
        self.total_length - self.remainder.len()
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.remainder.is_empty()
    }

    #[inline(always)]
    pub fn get_remainder(&self) -> &'a [u8] {
        self.remainder
    }

    #[inline(always)]
    pub fn peek_byte(&self) -> Result<u8, DecodeError> {
        self.remainder.first().copied().ok_or(TRUNCATED)
    }

    #[inline(always)]
    pub fn read_byte(&mut self) -> Result<u8, DecodeError> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline(always)]
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        let (value, length) = match *self.get_remainder() {
            [first @ ..0x80, ..] => (first.into(), 1),
            [first, second @ ..0x80, ..] => (u64::from(first & 0x7f) | u64::from(second) << 7, 2),
            [first, second, third @ ..0x80, ..] => (
                u64::from(first & 0x7f) | u64::from(second & 0x7f) << 7 | u64::from(third) << 14,
                3,
            ),
            _ => read_long_varint(self.get_remainder())?,
        };
        self.remainder = &self.remainder[length..];
        Ok(value)
    }

    /// Reads four little-endian bytes.
    #[inline(always)]
    pub fn read_u32(&mut self) -> Result<u32, DecodeError> {
        self.read_array().map(u32::from_le_bytes)
    }

    /// Reads eight little-endian bytes.
    #[inline(always)]
    pub fn read_u64(&mut self) -> Result<u64, DecodeError> {
        self.read_array().map(u64::from_le_bytes)
    }

    /// Reads a varint that must fit `T`.
    #[inline(always)]
    pub fn read_integer<T: TryFrom<u64>>(&mut self) -> Result<T, DecodeError> {
        T::try_from(self.read_varint()?).map_err(|_| DecodeError("integer out of range"))
    }

    #[inline(always)]
    pub fn read_bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.read_integer()?;
        self.read_exact(length)
    }

    #[inline(always)]
    pub fn read_exact(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.remainder.split_off(..length).ok_or(TRUNCATED)
    }

    #[inline(always)]
    pub fn read_actor(&mut self) -> Result<ActorId, DecodeError> {
        Ok(ActorId { group: self.read_integer()?, key: self.read_varint()? })
    }

    /// Reads one `postcard` value.
    pub fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let (value, remainder) = postcard::take_from_bytes(self.get_remainder())
            .map_err(|_| DecodeError("invalid control value"))?;
        self.remainder = remainder;
        Ok(value)
    }

    #[inline(always)]
    pub(crate) fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], DecodeError> {
        self.read_exact(LENGTH)?.try_into().map_err(|_| TRUNCATED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grouped_varints_equal_single_ones_at_every_length() {
        let values: Vec<u64> = (0..64).flat_map(|shift| [(1 << shift) - 1, 1 << shift]).collect();
        for (&first, &second) in values.iter().flat_map(|a| values.iter().map(move |b| (a, b))) {
            let group = [first, second, second, first];
            let (mut actual, mut expected) = (vec![7], vec![7]);
            write_varints(&mut actual, group);
            group.into_iter().for_each(|value| expected.write_varint(value));
            assert_eq!(actual, expected, "{group:?}");
        }
    }
}

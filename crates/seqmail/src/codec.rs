//! How messages and actor states become bytes.

use std::any::type_name;
use std::borrow::Borrow;
use std::cell::Cell;

use seqmail_core::format::ValueSink;
use seqmail_core::turn::Schema;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::canonical_encoding::CanonicalEncoding;
use crate::schema::{check_sharing, check_value, trace_schema};

/// A message type: any `serde` type, encoded with `postcard`, or `[u8]`, passed without a copy.
///
/// `Vec<u8>` is a `serde` type, so its encoding starts with a length and differs from `[u8]`.
pub trait Payload {
    /// `Self` for a `serde` type, and `&[u8]` for `[u8]`.
    type Decoded<'a>: Borrow<Self>;

    /// Calls `consume` with the encoding of `self`.
    fn encode_with<R>(&self, consume: impl FnOnce(&[u8]) -> R) -> Result<R, CodecError>;

    /// Decodes a message that fills `bytes`.
    fn decode(bytes: &[u8]) -> Result<Self::Decoded<'_>, CodecError>;

    /// Returns an encoding that does not depend on the order of a `HashMap` or `HashSet`.
    #[doc(hidden)]
    fn encode_canonically(&self) -> Result<Vec<u8>, CodecError> {
        self.encode_with(<[u8]>::to_vec)
    }

    /// An implementation by hand is trusted to read the stored messages.
    #[doc(hidden)]
    fn trace_payload_schema() -> Result<Schema, CodecError> {
        Ok(Schema::default())
    }
}

/// An actor's durable state. Every `serde` type has it, encoded with `postcard`.
///
/// Implement it by hand, on a type without `serde` implementations, to control the layout. A
/// commit records the bytes that changed, so a layout with fixed offsets is the cheapest. Keep
/// large arrays in a [`TrackedBuffer`](crate::TrackedBuffer), which is not copied or compared.
pub trait State: Sized {
    /// Appends the whole state to `buffer`.
    fn save(&self, buffer: &mut Vec<u8>) -> Result<(), CodecError>;

    fn load(bytes: &[u8]) -> Result<Self, CodecError>;

    /// Returns the state as JSON, for the `inspect` and `export` subcommands. Write a float that
    /// is not finite as `{"$float": "NaN"}`, with `NaN`, `Infinity` or `-Infinity`.
    fn render(&self) -> Result<serde_json::Value, CodecError> {
        Err(CodecError(format!("{} does not implement State::render", type_name::<Self>())))
    }

    /// Like `render`, in a form that only the runtime reads, which is smaller for large buffers.
    #[doc(hidden)]
    fn render_packed(&self) -> Result<serde_json::Value, CodecError> {
        self.render()
    }

    /// Fails if a load would separate values that the state shares.
    #[doc(hidden)]
    fn check_sharing(&self) -> Result<(), CodecError> {
        Ok(())
    }

    /// An implementation by hand is trusted to read the stored states. No derived type can follow it.
    #[doc(hidden)]
    fn trace_state_schema() -> Result<Schema, CodecError> {
        Ok(Schema::default())
    }
}

/// A message or a state could not be encoded or decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct CodecError(String);

impl CodecError {
    pub fn new(description: impl Into<String>) -> Self {
        Self(description.into())
    }
}

impl Payload for [u8] {
    type Decoded<'a> = &'a [u8];

    #[inline(always)]
    fn encode_with<R>(&self, consume: impl FnOnce(&[u8]) -> R) -> Result<R, CodecError> {
        Ok(consume(self))
    }

    #[inline(always)]
    fn decode(bytes: &[u8]) -> Result<&[u8], CodecError> {
        Ok(bytes)
    }

    fn trace_payload_schema() -> Result<Schema, CodecError> {
        Ok(Schema::from_scalar("the payload".to_owned(), "[u8]".to_owned()))
    }
}

impl<T: Serialize + DeserializeOwned> Payload for T {
    type Decoded<'a> = T;

    #[inline]
    fn encode_with<R>(&self, consume: impl FnOnce(&[u8]) -> R) -> Result<R, CodecError> {
        let mut scratch = SCRATCH.take();
        scratch.clear();
        let result = append_value(self, &mut scratch).map(|()| consume(&scratch));
        if scratch.capacity() <= MAX_SCRATCH_BYTES {
            SCRATCH.set(scratch);
        }
        result
    }

    #[inline]
    fn decode(bytes: &[u8]) -> Result<T, CodecError> {
        decode_value(bytes)
    }

    fn encode_canonically(&self) -> Result<Vec<u8>, CodecError> {
        let mut encoding = CanonicalEncoding::default();
        append_value(self, &mut encoding).map(|()| encoding.0)
    }

    fn trace_payload_schema() -> Result<Schema, CodecError> {
        trace_schema::<T>()
    }
}

impl<T: Serialize + DeserializeOwned> State for T {
    #[inline]
    fn save(&self, buffer: &mut Vec<u8>) -> Result<(), CodecError> {
        append_value(self, buffer)
    }

    #[inline]
    fn load(bytes: &[u8]) -> Result<Self, CodecError> {
        decode_value(bytes)
    }

    fn render(&self) -> Result<serde_json::Value, CodecError> {
        crate::render::render_value(self)
    }

    fn render_packed(&self) -> Result<serde_json::Value, CodecError> {
        crate::packed_array::allow_packing(|| self.render())
    }

    #[inline]
    fn check_sharing(&self) -> Result<(), CodecError> {
        check_sharing(self)
    }

    fn trace_state_schema() -> Result<Schema, CodecError> {
        trace_schema::<T>()
    }
}

/// A larger scratch buffer is freed after use, so that one large message does not pin memory.
pub(crate) const MAX_SCRATCH_BYTES: usize = 1 << 20;

thread_local! {
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

#[inline]
fn append_value<T: Serialize>(value: &T, sink: &mut impl ValueSink) -> Result<(), CodecError> {
    check_value(value)?;
    sink.visit_member(value).map_err(|error| describe_error("encode", type_name::<T>(), &error))
}

#[inline]
fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, CodecError> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(describe_trailing_bytes(type_name::<T>(), bytes.len(), rest.len())),
        Err(error) => Err(describe_error("decode", type_name::<T>(), &error)),
    }
}

#[cold]
fn describe_error(verb: &str, type_name: &str, error: &postcard::Error) -> CodecError {
    let cause = match error {
        postcard::Error::WontImplement | postcard::Error::SerializeSeqLengthUnknown => {
            "postcard is not self-describing, so it does not support serde's `untagged`, `tag` \
             and `flatten`, or dynamic values such as JSON"
                .to_owned()
        }
        _ => error.to_string(),
    };
    CodecError(format!("cannot {verb} {type_name}: {cause}"))
}

#[cold]
fn describe_trailing_bytes(type_name: &str, length: usize, rest_length: usize) -> CodecError {
    CodecError(format!("cannot decode {type_name}: {rest_length} of {length} bytes are left over"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn typed_payload_round_trips() {
        let message = (7_u32, "vote".to_owned());
        let bytes = message.encode_with(<[u8]>::to_vec).unwrap();
        assert_eq!(<(u32, String)>::decode(&bytes), Ok(message));
    }

    #[test]
    fn nested_encoding_keeps_the_outer_bytes() {
        let bytes = 1_u8.encode_with(|outer| 2_u8.encode_with(|inner| [outer, inner].concat()));
        assert_eq!(bytes, Ok(Ok(vec![1, 2])));
    }

    #[test]
    fn trailing_bytes_are_an_error() {
        let error = u8::decode(&[1, 2, 3]).unwrap_err();
        assert_eq!(error.to_string(), "cannot decode u8: 2 of 3 bytes are left over");
    }
}

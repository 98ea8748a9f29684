//! Writes the `postcard` encoding straight into a vector.
//!
//! `postcard`'s own serializer builds each integer in a temporary, and copies it with a call of
//! `memcpy`. That was most of the time of saving a typical state.

use std::fmt::Display;

use postcard::{Error, Result};
use serde::ser::{self, Serialize, Serializer};

use super::codec::Writer;

/// Appends the `postcard` encoding of `value`. After an error, `buffer` may have a part of it.
#[inline]
pub fn try_append_value(buffer: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) -> Result<()> {
    value.serialize(ValueWriter(buffer))
}

struct ValueWriter<'a>(&'a mut Vec<u8>);

impl ValueWriter<'_> {
    #[inline(always)]
    fn write_varint(self, value: u64) -> Result<Self> {
        self.0.write_varint(value);
        Ok(self)
    }

    #[inline(always)]
    fn write_length(self, length: Option<usize>) -> Result<Self> {
        self.write_varint(length.ok_or(Error::SerializeSeqLengthUnknown)? as u64)
    }

    /// Leaves a rare type to `postcard`.
    fn write_rare_value(self, value: impl Serialize) -> Result<()> {
        postcard::to_io(&value, self.0).map(drop)
    }
}

struct DisplayedValue<'a, T: ?Sized>(&'a T);

impl<T: Display + ?Sized> Serialize for DisplayedValue<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        serializer.collect_str(self.0)
    }
}

/// Defines methods of `Serializer` that return `body`.
macro_rules! define_methods {
    ($($name:ident($this:ident $(, $argument:tt: $type:ty)*) -> $output:ty = $body:expr;)*) => {$(
        #[inline(always)]
        fn $name($this $(, $argument: $type)*) -> Result<$output> {
            $body
        }
    )*};
}

impl Serializer for ValueWriter<'_> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    define_methods! {
        serialize_bool(self, value: bool) -> () = self.serialize_u8(value.into());
        serialize_i8(self, value: i8) -> () = self.serialize_u8(value as u8);
        serialize_i16(self, value: i16) -> () = self.serialize_i64(value.into());
        serialize_i32(self, value: i32) -> () = self.serialize_i64(value.into());
        serialize_i64(self, value: i64) -> () = self.serialize_u64((value << 1 ^ value >> 63) as u64);
        serialize_i128(self, value: i128) -> () = self.write_rare_value(value);
        serialize_u8(self, value: u8) -> () = { self.0.push(value); Ok(()) };
        serialize_u16(self, value: u16) -> () = self.serialize_u64(value.into());
        serialize_u32(self, value: u32) -> () = self.serialize_u64(value.into());
        serialize_u64(self, value: u64) -> () = self.write_varint(value).map(drop);
        serialize_u128(self, value: u128) -> () = self.write_rare_value(value);
        serialize_f32(self, value: f32) -> () = { self.0.extend_from_slice(&value.to_le_bytes()); Ok(()) };
        serialize_f64(self, value: f64) -> () = { self.0.extend_from_slice(&value.to_le_bytes()); Ok(()) };
        serialize_char(self, value: char) -> () = self.write_rare_value(value);
        serialize_str(self, value: &str) -> () = self.serialize_bytes(value.as_bytes());
        serialize_bytes(self, value: &[u8]) -> () = { self.0.write_bytes(value); Ok(()) };
        serialize_none(self) -> () = self.serialize_u8(0);
        serialize_unit(self) -> () = Ok(());
        serialize_unit_struct(self, _: &'static str) -> () = Ok(());
        serialize_unit_variant(self, _: &'static str, index: u32, _: &'static str) -> () =
            self.serialize_u32(index);
        serialize_seq(self, length: Option<usize>) -> Self = self.write_length(length);
        serialize_map(self, length: Option<usize>) -> Self = self.write_length(length);
        serialize_tuple(self, _: usize) -> Self = Ok(self);
        serialize_tuple_struct(self, _: &'static str, _: usize) -> Self = Ok(self);
        serialize_struct(self, _: &'static str, _: usize) -> Self = Ok(self);
        serialize_tuple_variant(self, _: &'static str, index: u32, _: &'static str, _: usize) -> Self =
            self.write_varint(index.into());
        serialize_struct_variant(self, _: &'static str, index: u32, _: &'static str, _: usize) -> Self =
            self.write_varint(index.into());
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        value.serialize(self.write_varint(1)?)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        index: u32,
        _: &str,
        value: &T,
    ) -> Result<()> {
        value.serialize(self.write_varint(index.into())?)
    }

    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Result<()> {
        self.write_rare_value(DisplayedValue(value))
    }

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements the traits of compound values, whose members follow each other without names.
macro_rules! implement_compounds {
    ($($trait:ident: $($method:ident($($name_type:ty)?)),+;)*) => {$(
        impl ser::$trait for ValueWriter<'_> {
            type Ok = ();
            type Error = Error;

            $(
                #[inline(always)]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name_type,)? value: &T) -> Result<()> {
                    value.serialize(ValueWriter(self.0))
                }
            )+

            #[inline(always)]
            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    )*};
}

implement_compounds! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(&'static str);
    SerializeStructVariant: serialize_field(&'static str);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::Ipv4Addr;

    use bytes::Bytes;
    use serde::Serialize;

    use super::*;

    #[derive(Serialize)]
    struct Unit;

    #[derive(Serialize)]
    struct Newtype(u16);

    #[derive(Serialize)]
    struct Pair(i8, char);

    #[derive(Serialize)]
    struct Fields {
        name: &'static str,
        variants: Vec<Variant>,
    }

    #[derive(Serialize)]
    enum Variant {
        Unit,
        Newtype(Option<bool>),
        Tuple(f32, f64),
        Struct { bytes: Bytes, empty: () },
    }

    #[track_caller]
    fn assert_same_encoding(value: impl Serialize) {
        let mut buffer = vec![7];
        let result = try_append_value(&mut buffer, &value).map(|()| buffer);
        assert_eq!(result, postcard::to_extend(&value, vec![7]));
    }

    #[test]
    fn integers_of_every_length_have_the_encoding_of_postcard() {
        let bases = (0..128).map(|shift| 1_u128 << shift);
        for it in bases.flat_map(|base| [base - 1, base, base | base >> 1 | 5, !base, !(base - 1)])
        {
            assert_same_encoding((it as u8, it as u16, it as u32, it as u64, it as usize, it));
            assert_same_encoding((it as i8, it as i16, it as i32, it as i64, it as i128));
        }
    }

    #[test]
    fn every_other_type_has_the_encoding_of_postcard() {
        let variants = vec![
            Variant::Unit,
            Variant::Newtype(None),
            Variant::Newtype(Some(true)),
            Variant::Tuple(-0.5, f64::NAN),
            Variant::Struct { bytes: vec![1; 200].into(), empty: () },
        ];
        assert_same_encoding(Fields { name: "größe", variants });
        assert_same_encoding((Unit, Newtype(300), Pair(-3, 'ß'), [1_u32, 1 << 20]));
        assert_same_encoding(BTreeMap::from([(1_u64, "a"), (1 << 40, "")]));
        assert_same_encoding((format_args!("{}-{}", 1, "x"), Ipv4Addr::LOCALHOST));
    }

    #[test]
    fn sequence_of_unknown_length_has_the_error_of_postcard() {
        struct Filtered;
        impl Serialize for Filtered {
            fn serialize<S: Serializer>(&self, output: S) -> std::result::Result<S::Ok, S::Error> {
                output.collect_seq((0..4).filter(|it| it % 2 == 0))
            }
        }
        assert_same_encoding(Filtered);
        assert!(try_append_value(&mut Vec::new(), &Filtered).is_err());
    }
}

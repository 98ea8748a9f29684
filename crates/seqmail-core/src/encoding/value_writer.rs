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
pub(super) fn try_append_value(
    buffer: &mut Vec<u8>,
    value: &(impl Serialize + ?Sized),
) -> Result<()> {
    value.serialize(ValueWriter(buffer))
}

/// Gets the encoding of a value, or inspects its parts.
pub trait ValueSink: Sized {
    /// Returns `None` to discard the encoding.
    fn get_buffer(&mut self) -> Option<&mut Vec<u8>>;

    #[inline(always)]
    fn visit_variant(&mut self, _enum_name: Name, _index: u32, _name: Name) -> Result<()> {
        Ok(())
    }

    /// Gets each field, element, entry and wrapped value.
    #[inline(always)]
    fn visit_member<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        value.serialize(ValueWriter(self))
    }

    /// Gets the content of a collection of the type `C`, after its length.
    #[inline(always)]
    fn visit_entries<C>(&mut self, mut entries: impl Iterator<Item: Serialize>) -> Result<()> {
        entries.try_for_each(|entry| self.visit_member(&entry))
    }
}

impl ValueSink for Vec<u8> {
    #[inline(always)]
    fn get_buffer(&mut self) -> Option<&mut Vec<u8>> {
        Some(self)
    }
}

pub struct ValueWriter<'a, S>(pub &'a mut S);

type Name = &'static str;

impl<S: ValueSink> ValueWriter<'_, S> {
    #[inline(always)]
    fn write_with(self, write: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        self.0.get_buffer().map(write);
        Ok(())
    }

    #[inline(always)]
    fn write_varint(self, value: u64) -> Result<Self> {
        ValueWriter(self.0).write_with(|buffer| buffer.write_varint(value)).map(|()| self)
    }

    #[inline(always)]
    fn write_length(self, length: Option<usize>) -> Result<Self> {
        self.write_varint(length.ok_or(Error::SerializeSeqLengthUnknown)? as u64)
    }

    #[inline(always)]
    fn write_variant(self, enum_name: Name, index: u32, name: Name) -> Result<Self> {
        self.0.visit_variant(enum_name, index, name)?;
        self.write_varint(index.into())
    }

    /// Leaves a rare type to `postcard`.
    fn write_rare_value(self, value: impl Serialize) -> Result<()> {
        self.0.get_buffer().map_or(Ok(()), |buffer| postcard::to_io(&value, buffer).map(drop))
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

impl<S: ValueSink> Serializer for ValueWriter<'_, S> {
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
        serialize_u8(self, value: u8) -> () = self.write_with(|it| it.push(value));
        serialize_u16(self, value: u16) -> () = self.serialize_u64(value.into());
        serialize_u32(self, value: u32) -> () = self.serialize_u64(value.into());
        serialize_u64(self, value: u64) -> () = self.write_varint(value).map(drop);
        serialize_u128(self, value: u128) -> () = self.write_rare_value(value);
        serialize_f32(self, value: f32) -> () = self.write_with(|it| it.extend_from_slice(&value.to_le_bytes()));
        serialize_f64(self, value: f64) -> () = self.write_with(|it| it.extend_from_slice(&value.to_le_bytes()));
        serialize_char(self, value: char) -> () = self.write_rare_value(value);
        serialize_str(self, value: &str) -> () = self.serialize_bytes(value.as_bytes());
        serialize_bytes(self, value: &[u8]) -> () = self.write_with(|it| it.write_bytes(value));
        serialize_none(self) -> () = self.serialize_u8(0);
        serialize_unit(self) -> () = Ok(());
        serialize_unit_struct(self, _: Name) -> () = Ok(());
        serialize_unit_variant(self, enum_name: Name, index: u32, name: Name) -> () =
            self.write_variant(enum_name, index, name).map(drop);
        serialize_seq(self, length: Option<usize>) -> Self = self.write_length(length);
        serialize_map(self, length: Option<usize>) -> Self = self.write_length(length);
        serialize_tuple(self, _: usize) -> Self = Ok(self);
        serialize_tuple_struct(self, _: Name, _: usize) -> Self = Ok(self);
        serialize_struct(self, _: Name, _: usize) -> Self = Ok(self);
        serialize_tuple_variant(self, enum_name: Name, index: u32, name: Name, _: usize) -> Self =
            self.write_variant(enum_name, index, name);
        serialize_struct_variant(self, enum_name: Name, index: u32, name: Name, _: usize) -> Self =
            self.write_variant(enum_name, index, name);
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        self.write_varint(1)?.0.visit_member(value)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<()> {
        self.0.visit_member(value)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        enum_name: Name,
        index: u32,
        name: Name,
        value: &T,
    ) -> Result<()> {
        self.write_variant(enum_name, index, name)?.0.visit_member(value)
    }

    #[inline]
    fn collect_seq<C: IntoIterator<Item: Serialize>>(self, collection: C) -> Result<()> {
        let entries = collection.into_iter();
        let (minimum, maximum) = entries.size_hint();
        self.write_length(maximum.filter(|it| *it == minimum))?.0.visit_entries::<C>(entries)
    }

    /// A map has the encoding of a sequence of pairs.
    #[inline]
    fn collect_map<K: Serialize, V: Serialize, C: IntoIterator<Item = (K, V)>>(
        self,
        collection: C,
    ) -> Result<()> {
        self.collect_seq(collection)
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
        impl<S: ValueSink> ser::$trait for ValueWriter<'_, S> {
            type Ok = ();
            type Error = Error;

            $(
                #[inline(always)]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name_type,)? value: &T) -> Result<()> {
                    self.0.visit_member(value)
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
    SerializeStruct: serialize_field(Name);
    SerializeStructVariant: serialize_field(Name);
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

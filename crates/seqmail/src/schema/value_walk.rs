//! A serializer that shows a visitor each member and each variant of a value, and writes nothing.

use serde::de::value::Error;
use serde::{Serialize, Serializer, ser};

use super::TRACING;
use crate::CodecError;

pub(super) trait ValueVisitor: Sized {
    fn visit_variant(&self, _enum_name: Name, _index: u32, _name: Name) -> Result<(), Error> {
        Ok(())
    }

    /// Gets each field, element, key and wrapped value.
    fn visit_member<T: Serialize + ?Sized>(&self, value: &T) -> Result<(), Error> {
        value.serialize(Walk(self))
    }
}

pub(super) struct Walk<'a, V>(pub &'a V);

/// It omits the elements of a `TrackedBuffer` and an `EventSourced`.
pub(super) fn walk_value<T: Serialize>(
    value: &T,
    visitor: &impl ValueVisitor,
) -> Result<(), CodecError> {
    TRACING
        .set(&(), || visitor.visit_member(value))
        .map_err(|error| CodecError::new(error.to_string()))
}

type Name = &'static str;

macro_rules! accept_scalars {
    ($($method:ident($($argument:ty)?)),*) => {$(
        fn $method(self, $(_: $argument)?) -> Result<(), Error> {
            Ok(())
        }
    )*};
}

macro_rules! enter_containers {
    ($($method:ident($($argument:ty),*)),*) => {$(
        fn $method(self, $(_: $argument),*) -> Result<Self, Error> {
            Ok(self)
        }
    )*};
}

impl<V: ValueVisitor> Serializer for Walk<'_, V> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    accept_scalars! {
        serialize_bool(bool), serialize_char(char), serialize_f32(f32), serialize_f64(f64),
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64),
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64),
        serialize_u128(u128), serialize_i128(i128), serialize_str(&str), serialize_bytes(&[u8]),
        serialize_none(), serialize_unit(), serialize_unit_struct(Name)
    }

    enter_containers! {
        serialize_seq(Option<usize>), serialize_map(Option<usize>), serialize_tuple(usize),
        serialize_tuple_struct(Name, usize), serialize_struct(Name, usize)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        self.0.visit_member(value)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        self.0.visit_member(value)
    }

    fn serialize_unit_variant(self, enum_name: Name, index: u32, name: Name) -> Result<(), Error> {
        self.0.visit_variant(enum_name, index, name)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        enum_name: Name,
        index: u32,
        name: Name,
        value: &T,
    ) -> Result<(), Error> {
        self.0.visit_variant(enum_name, index, name)?;
        self.0.visit_member(value)
    }

    fn serialize_tuple_variant(
        self,
        enum_name: Name,
        index: u32,
        name: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.0.visit_variant(enum_name, index, name).map(|()| self)
    }

    fn serialize_struct_variant(
        self,
        enum_name: Name,
        index: u32,
        name: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.0.visit_variant(enum_name, index, name).map(|()| self)
    }
}

macro_rules! visit_members {
    ($($container:ident { $($method:ident($($key:ty)?)),* })*) => {$(
        impl<V: ValueVisitor> ser::$container for Walk<'_, V> {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $key,)? value: &T) -> Result<(), Error> {
                self.0.visit_member(value)
            })*

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

visit_members! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(Name) }
    SerializeStructVariant { serialize_field(Name) }
}

//! Finds a shifted variant in each real value of a type whose enums no sample could verify.

use std::any::type_name;
use std::sync::OnceLock;

use rustc_hash::FxHashMap;
use seqmail_core::turn::Schema;
use serde::de::value::Error;
use serde::ser::{self, Error as _};
use serde::{Serialize, Serializer};

use super::TRACING;
use super::variant_check::describe_shift;
use crate::CodecError;

/// An append-only list, so that encoding takes no lock. It is empty in most programs.
static UNVERIFIED_TYPES: OnceLock<Box<UnverifiedType>> = OnceLock::new();

struct UnverifiedType {
    type_name: &'static str,
    /// By enum name, each variant name with the index that decodes as it.
    variants: FxHashMap<&'static str, Vec<(String, u32)>>,
    next: OnceLock<Box<Self>>,
}

/// `enums` has the `serde` name and the node of each enum.
pub(super) fn add_unverified_type(
    type_name: &'static str,
    schema: &Schema,
    enums: &[(&'static str, u32)],
) {
    let build_entry = || {
        let mut variants = FxHashMap::<_, Vec<_>>::default();
        for &(enum_name, node_index) in enums {
            for (member, index) in schema.nodes[node_index as usize].members.iter().zip(0..) {
                let names = member.names.iter().map(|name| (name.clone(), index));
                variants.entry(enum_name).or_default().extend(names);
            }
        }
        Box::new(UnverifiedType { type_name, variants, next: OnceLock::new() })
    };
    let mut entry = UNVERIFIED_TYPES.get_or_init(build_entry);
    while entry.type_name != type_name {
        entry = entry.next.get_or_init(build_entry);
    }
}

/// Fails if `value` has a variant that would be decoded as another.
#[inline(always)]
pub(crate) fn check_value<T: Serialize>(value: &T) -> Result<(), CodecError> {
    UNVERIFIED_TYPES.get().map_or(Ok(()), |first_entry| first_entry.check_value(value))
}

impl UnverifiedType {
    #[cold]
    fn check_value<T: Serialize>(&self, value: &T) -> Result<(), CodecError> {
        let mut entries = std::iter::successors(Some(self), |it| it.next.get().map(Box::as_ref));
        let Some(entry) = entries.find(|it| it.type_name == type_name::<T>()) else {
            return Ok(());
        };
        let result = TRACING.set(&(), || value.serialize(entry));
        result.map_err(|error| CodecError::new(error.to_string()))
    }

    fn check_variant(&self, enum_name: &str, index: u32, name: &str) -> Result<&Self, Error> {
        let variants = self.variants.get(enum_name).into_iter().flatten();
        let mut indexes = variants.filter(|it| it.0 == name).map(|it| it.1).peekable();
        if indexes.peek().is_some() && !indexes.any(|decoded_index| decoded_index == index) {
            return Err(Error::custom(describe_shift(self.type_name, name)));
        }
        Ok(self)
    }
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

impl Serializer for &UnverifiedType {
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
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_unit_variant(self, enum_name: Name, index: u32, name: Name) -> Result<(), Error> {
        self.check_variant(enum_name, index, name).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        enum_name: Name,
        index: u32,
        name: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.check_variant(enum_name, index, name)?)
    }

    fn serialize_tuple_variant(
        self,
        enum_name: Name,
        index: u32,
        name: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.check_variant(enum_name, index, name)
    }

    fn serialize_struct_variant(
        self,
        enum_name: Name,
        index: u32,
        name: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.check_variant(enum_name, index, name)
    }
}

macro_rules! visit_members {
    ($($container:ident { $($method:ident($($key:ty)?)),* })*) => {$(
        impl ser::$container for &UnverifiedType {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $key,)? value: &T) -> Result<(), Error> {
                value.serialize(*self)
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

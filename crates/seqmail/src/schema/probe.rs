//! A deserializer that follows a path into a type, and reports what the type asks for there.
//!
//! It always ends with an error, so the type never has to accept a made-up value. Only the elements
//! of a tuple before the path's own, and the key of a map, need one.

use std::any::type_name;
use std::hash::BuildHasher;
use std::mem::discriminant;

use rustc_hash::FxBuildHasher;
use seqmail_core::turn::SchemaKind;
use serde::de::value::{BorrowedStrDeserializer, Error, U32Deserializer};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

/// The `serde` name of a struct whose field is stored as memory.
const BUFFER_NAME: &str = "$buffer";
/// A longer one is an array, such as a matrix of a fixed size.
const MAX_TUPLE_LENGTH: usize = 32;
const MAX_FILLER_BYTES: usize = 1 << 20;
/// Bounds the depth of a made-up value of a recursive type.
const MAX_FILLER_STACK_BYTES: usize = 256 << 10;

/// How a probe gets to a member.
#[derive(Clone, Copy)]
pub(super) enum Access {
    Name,
    /// After made-up values of the earlier members, which are decoded from repeats of these bytes.
    Position(&'static [u8; 16]),
}

impl Access {
    pub const ALL: [Self; 3] = [Self::Name, Self::Position(&[0; 16]), Self::Position(&[1; 16])];
}

/// The encoding of a made-up value.
struct Filler {
    pattern: &'static [u8; 16],
    byte_count: usize,
    initial_stack_address: usize,
}

impl<'de> postcard::de_flavors::Flavor<'de> for Filler {
    type Remainder = ();
    type Source = ();

    fn pop(&mut self) -> postcard::Result<u8> {
        self.try_take_n(1).map(|bytes| bytes[0])
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        self.byte_count += count;
        let is_bounded = self.byte_count <= MAX_FILLER_BYTES
            && get_stack_address().abs_diff(self.initial_stack_address) <= MAX_FILLER_STACK_BYTES;
        let bytes = self.pattern.get(..count).filter(|_| is_bounded);
        bytes.ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

fn get_stack_address() -> usize {
    let local = 0_u8;
    std::ptr::from_ref(std::hint::black_box(&local)).addr()
}

/// What a type asks its deserializer for.
pub(super) struct Request {
    pub kind: SchemaKind,
    pub member_count: usize,
    /// Of a struct or an enum, with their aliases.
    pub names: &'static [&'static str],
    /// Identifies a container. The content of a variant has none.
    pub visitor_name: Option<&'static str>,
    pub enum_name: Option<&'static str>,
}

#[derive(Default)]
pub(super) struct Findings {
    pub request: Option<Request>,
    /// Of the last member of the path. It is equal for the aliases of one member.
    pub member_id: Option<u64>,
}

pub(super) struct Probe<'a> {
    path: &'a [(usize, Access)],
    findings: &'a mut Findings,
    is_variant: bool,
}

/// A container's view of the probe.
struct Member<'a> {
    /// The number of values before the one that gets `probe`.
    index: usize,
    name: &'static str,
    access: Access,
    probe: Probe<'a>,
}

impl<'a> Probe<'a> {
    pub fn new(path: &'a [(usize, Access)], findings: &'a mut Findings) -> Self {
        Self { path, findings, is_variant: false }
    }

    /// Returns the member to continue with, or ends the probe if this is the end of its path.
    fn enter<V>(
        self,
        kind: SchemaKind,
        member_count: usize,
        names: &'static [&'static str],
    ) -> Result<Member<'a>, Error> {
        let Some((&(index, access), path)) = self.path.split_first() else {
            let visitor_name = (!self.is_variant).then(type_name::<V>);
            self.findings.request =
                Some(Request { kind, member_count, names, visitor_name, enum_name: None });
            return Err(build_end());
        };
        let name = names.get(index).copied().unwrap_or_default();
        Ok(Member { index, name, access, probe: Probe::new(path, self.findings) })
    }

    fn reborrow(&mut self) -> Probe<'_> {
        Probe::new(self.path, self.findings)
    }
}

impl Member<'_> {
    fn read_name<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let value = seed.deserialize(BorrowedStrDeserializer::<Error>::new(self.name))?;
        // `derive(Deserialize)` turns a name into a variant of this private enum.
        if self.probe.path.is_empty() && type_name::<S::Value>().ends_with("::__Field") {
            self.probe.findings.member_id = Some(FxBuildHasher.hash_one(discriminant(&value)));
        }
        Ok(value)
    }

    fn read_value<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        match (self.index, self.access) {
            (0, _) => seed.deserialize(self.probe.reborrow()),
            (_, Access::Name) => Err(build_end()),
            (_, Access::Position(pattern)) => {
                self.index -= 1;
                let filler =
                    Filler { pattern, byte_count: 0, initial_stack_address: get_stack_address() };
                let mut deserializer = postcard::Deserializer::from_flavor(filler);
                seed.deserialize(&mut deserializer).map_err(|_| build_end())
            }
        }
    }
}

fn build_end() -> Error {
    Error::custom("the probe has ended")
}

macro_rules! report_scalars {
    ($($method:ident => $name:literal,)*) => {$(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
            self.enter::<V>(SchemaKind::Scalar($name.to_owned()), 0, &[])?;
            Err(build_end())
        }
    )*};
}

macro_rules! report_nothing {
    ($($method:ident),*) => {$(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
            Err(build_end())
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    report_scalars! {
        deserialize_bool => "bool", deserialize_char => "char",
        deserialize_u8 => "u8", deserialize_u16 => "u16", deserialize_u32 => "u32",
        deserialize_u64 => "u64", deserialize_u128 => "u128",
        deserialize_i8 => "i8", deserialize_i16 => "i16", deserialize_i32 => "i32",
        deserialize_i64 => "i64", deserialize_i128 => "i128",
        deserialize_f32 => "f32", deserialize_f64 => "f64",
        deserialize_str => "String", deserialize_string => "String",
    }

    report_nothing!(deserialize_any, deserialize_identifier, deserialize_ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    /// The encoding is that of a sequence of `u8`.
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.enter::<V>(SchemaKind::Sequence, 1, &[])?.probe.deserialize_u8(visitor)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.enter::<V>(SchemaKind::Option, 1, &[])?.probe)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(0, visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(0, visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.enter::<V>(SchemaKind::Sequence, 1, &[])?)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(match length {
            ..=MAX_TUPLE_LENGTH => self.enter::<V>(SchemaKind::Fields, length, &[])?,
            _ => self.enter::<V>(SchemaKind::Array(length as u64), 1, &[])?,
        })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.enter::<V>(SchemaKind::Map, 2, &[])?)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let kind = if name == BUFFER_NAME { SchemaKind::Buffer } else { SchemaKind::Fields };
        let member = self.enter::<V>(kind, fields.len(), fields)?;
        match member.access {
            Access::Name => visitor.visit_map(Member { index: 0, ..member }),
            Access::Position(_) => visitor.visit_seq(member),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.path.is_empty() {
            let probe = Probe { findings: &mut *self.findings, ..self };
            drop(probe.enter::<V>(SchemaKind::Enum, variants.len(), variants));
            self.findings.request.iter_mut().for_each(|request| request.enum_name = Some(name));
            return Err(build_end());
        }
        visitor.visit_enum(self.enter::<V>(SchemaKind::Enum, variants.len(), variants)?)
    }
}

impl<'de> SeqAccess<'de> for Member<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.read_value(seed).map(Some)
    }
}

impl<'de> MapAccess<'de> for Member<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        if self.name.is_empty() { self.read_value(seed) } else { self.read_name(seed) }.map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        // A visitor that ignores the value would ask for keys forever.
        self.read_value(seed).and(Err(build_end()))
    }
}

impl<'de, 'a> EnumAccess<'de> for Member<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        mut self,
        seed: S,
    ) -> Result<(S::Value, Probe<'a>), Error> {
        let variant = match self.access {
            Access::Name => self.read_name(seed)?,
            Access::Position(_) => {
                seed.deserialize(U32Deserializer::<Error>::new(self.index as u32))?
            }
        };
        Ok((variant, self.probe))
    }
}

impl<'de> VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.enter::<()>(SchemaKind::Fields, 0, &[]).map(drop)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        Probe { is_variant: true, ..self }.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        Probe { is_variant: true, ..self }.deserialize_struct("", fields, visitor)
    }
}

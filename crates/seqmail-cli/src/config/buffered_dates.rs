//! Finds the dates that a type reads as a `Datetime` from a flattened field or an enum.
//!
//! serde buffers such a value before its type is known. A `toml::Table` presents a date there as a
//! string, which `Datetime` rejects, and a flattened `Option` or an untagged enum discards that error.
//! A trial deserialization of the same values observes it, by means of its own error type.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fmt::{self, Display};

use serde::de::value::{MapAccessDeserializer, MapDeserializer, SeqDeserializer};
use serde::de::{
    self, DeserializeOwned, Expected, IntoDeserializer, MapAccess, Unexpected, Visitor,
};
use toml::{Table, Value};

/// `Datetime` deserializes from a map with this one key, and describes itself with this text.
const DATETIME_KEY: &str = "$__toml_private_datetime";
const DATETIME_DESCRIPTION: &str = "a TOML datetime";
/// A trial may end at its first error. After so many, all remaining dates count as `Datetime`s.
const MAX_TRIAL_COUNT: usize = 100;

thread_local! {
    /// The addresses of the strings that `Datetime` has rejected. Equal dates may differ in type.
    static REJECTED_ADDRESSES: RefCell<HashSet<usize>> = RefCell::default();
}

/// Replaces each date that `T` needs as a buffered `Datetime` with the map that it accepts.
pub fn convert_buffered_dates<T: DeserializeOwned>(table: Table) -> Value {
    let mut root = Value::Table(table);
    for trial_count in 0..=MAX_TRIAL_COUNT {
        let mut trial_root = root.clone();
        let addresses: Vec<_> =
            list_dates(&mut trial_root).into_iter().map(stringify_date).collect();
        if addresses.is_empty() {
            break;
        }
        let _ = T::deserialize(TrialValue::new(&trial_root));
        let rejected_addresses = REJECTED_ADDRESSES.take();
        if !addresses.iter().any(|address| rejected_addresses.contains(address)) {
            break;
        }
        for (date, address) in list_dates(&mut root).into_iter().zip(addresses) {
            if rejected_addresses.contains(&address) || trial_count == MAX_TRIAL_COUNT {
                stringify_date(date);
                *date = Table::from_iter([(DATETIME_KEY.to_owned(), date.clone())]).into();
            }
        }
    }
    root
}

fn list_dates(value: &mut Value) -> Vec<&mut Value> {
    match value {
        Value::Datetime(_) => vec![value],
        Value::Array(items) => items.iter_mut().flat_map(list_dates).collect(),
        Value::Table(table) => table.iter_mut().flat_map(|(_, item)| list_dates(item)).collect(),
        _ => Vec::new(),
    }
}

/// Returns the address of the string that replaces `date`.
fn stringify_date(date: &mut Value) -> usize {
    let text = date.as_datetime().expect("the value is a date").to_string();
    let address = text.as_ptr().addr();
    *date = Value::String(text);
    address
}

/// Presents a value as `toml::Value` does, but lends its strings, so that they keep their addresses.
#[derive(Clone, Copy)]
enum TrialValue<'de> {
    /// A key or a string
    Text(&'de str),
    Other(&'de Value),
}

impl<'de> TrialValue<'de> {
    fn new(value: &'de Value) -> Self {
        value.as_str().map_or(Self::Other(value), Self::Text)
    }
}

impl<'de> de::Deserializer<'de> for TrialValue<'de> {
    type Error = TrialError;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, TrialError> {
        match self {
            Self::Text(text) => visitor.visit_borrowed_str(text),
            Self::Other(Value::Array(items)) => {
                visitor.visit_seq(SeqDeserializer::new(items.iter().map(Self::new)))
            }
            Self::Other(Value::Table(table)) => visitor.visit_map(create_map_access(table)),
            Self::Other(scalar) => scalar.clone().deserialize_any(visitor).map_err(|_| TrialError),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, TrialError> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, TrialError> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, TrialError> {
        match self {
            // An unbuffered `Datetime` needs no conversion.
            Self::Text(_) if fields == [DATETIME_KEY] => {
                visitor.visit_map(MapDeserializer::new([(DATETIME_KEY, self)].into_iter()))
            }
            _ => self.deserialize_any(visitor),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, TrialError> {
        match self {
            Self::Text(variant) => visitor.visit_enum(variant.into_deserializer()),
            Self::Other(Value::Table(table)) => {
                visitor.visit_enum(MapAccessDeserializer::new(create_map_access(table)))
            }
            _ => self.deserialize_any(visitor),
        }
    }

    serde::forward_to_deserialize_any! {
        bool u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 char str string unit seq bytes byte_buf
        map unit_struct tuple_struct tuple ignored_any identifier
    }
}

impl<'de> IntoDeserializer<'de, TrialError> for TrialValue<'de> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

fn create_map_access(table: &Table) -> impl MapAccess<'_, Error = TrialError> {
    MapDeserializer::new(
        table.iter().map(|(key, value)| (TrialValue::Text(key), TrialValue::new(value))),
    )
}

#[derive(Debug)]
struct TrialError;

impl de::Error for TrialError {
    fn custom<T: Display>(_: T) -> Self {
        Self
    }

    fn invalid_type(unexpected: Unexpected<'_>, expected: &dyn Expected) -> Self {
        if let Unexpected::Str(text) = unexpected
            && expected.to_string() == DATETIME_DESCRIPTION
        {
            REJECTED_ADDRESSES.with_borrow_mut(|addresses| addresses.insert(text.as_ptr().addr()));
        }
        Self
    }
}

impl Display for TrialError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the trial deserialization failed")
    }
}

impl std::error::Error for TrialError {}

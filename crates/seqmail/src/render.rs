//! Any `serde` value as JSON, including those that `serde_json` rejects or turns into `null`.

use std::collections::BTreeSet;

use ciborium::Value as Cbor;
use serde::Serialize;
use serde_json::{Number, Value};

use crate::CodecError;

/// The only key of an object that stands for a float that is not finite.
const FLOAT_KEY: &str = "$float";

/// The keys of an object that stands for an array or a scalar with a declared element type.
const DTYPE_KEY: &str = "$dtype";
const SHAPE_KEY: &str = "$shape";
const DATA_KEY: &str = "$data";

/// The keys of an object that stands for a value of another type that is shown as text.
const TEXT_KEY: &str = "$text";
const TYPE_KEY: &str = "$type";

/// The key for the class of a Python object. It is shown only where classes differ.
pub(crate) const CLASS_KEY: &str = "$class";

/// The parts of a typed array. `data` is nested lists.
pub(crate) struct TypedArray<'a> {
    pub dtype: &'a str,
    pub shape: &'a [Value],
    pub data: &'a Value,
}

pub(crate) fn parse_typed_array(value: &Value) -> Option<TypedArray<'_>> {
    let fields = value.as_object().filter(|fields| fields.len() == 3)?;
    let (dtype, shape) = (fields.get(DTYPE_KEY)?.as_str()?, fields.get(SHAPE_KEY)?.as_array()?);
    Some(TypedArray { dtype, shape, data: fields.get(DATA_KEY)? })
}

/// A map key that is not a string becomes its JSON text, and an integer beyond 64 bits a string.
pub(crate) fn render_value(value: &impl Serialize) -> Result<Value, CodecError> {
    (Cbor::serialized(value).map(convert_value))
        .map_err(|error| CodecError::new(format!("cannot render the state: {error}")))
}

pub(crate) fn parse_non_finite(value: &Value) -> Option<f64> {
    let fields = value.as_object().filter(|fields| fields.len() == 1)?;
    fields.get(FLOAT_KEY)?.as_str()?.parse().ok()
}

/// Returns the text and the type name of a value that plain JSON shows as a string. The type name
/// of an actual string is empty.
pub(crate) fn parse_text(value: &Value) -> Option<(&str, &str)> {
    match value {
        Value::String(text) => Some((text, "")),
        Value::Object(fields) if fields.len() == 2 => {
            Some((fields.get(TEXT_KEY)?.as_str()?, fields.get(TYPE_KEY)?.as_str()?))
        }
        _ => parse_non_finite(value).and_then(|_| Some((value[FLOAT_KEY].as_str()?, "float"))),
    }
}

/// Returns `name`, with underscores appended until it is not one of `names`, and adds it to them.
pub(crate) fn claim_name(mut name: String, names: &mut BTreeSet<String>) -> String {
    while !names.insert(name.clone()) {
        name.push('_');
    }
    name
}

/// Replaces each typed array by its data, and each value that is shown as text by that text.
pub(crate) fn convert_to_plain_json(value: Value) -> Value {
    remove_types(value, false)
}

pub(crate) fn remove_types(mut value: Value, keeps_tags: bool) -> Value {
    let convert_item = |item| remove_types(item, keeps_tags);
    if let Some((text, _)) = parse_text(&value).filter(|_| !keeps_tags) {
        return text.into();
    }
    match value {
        _ if parse_typed_array(&value).is_some() => convert_item(value[DATA_KEY].take()),
        Value::Array(elements) => elements.into_iter().map(convert_item).collect(),
        Value::Object(fields) => {
            let fields = fields.into_iter().filter(|(name, _)| keeps_tags || name != CLASS_KEY);
            fields.map(|(name, field)| (name, convert_item(field))).collect()
        }
        _ => value,
    }
}

fn convert_large_integer(digits: String) -> Value {
    serde_json::json!({TEXT_KEY: digits, TYPE_KEY: "int"})
}

/// A key whose name is taken gets an underscore. String keys have precedence.
fn convert_map(entries: Vec<(Cbor, Cbor)>) -> Value {
    let reserved_keys = [FLOAT_KEY, DTYPE_KEY, TEXT_KEY, CLASS_KEY];
    let string_keys = entries.iter().filter_map(|(key, _)| key.as_text());
    let mut names = string_keys.chain(reserved_keys).map(str::to_owned).collect();
    let mut fields = serde_json::Map::new();
    for (key, value) in entries {
        let name = match key {
            Cbor::Text(text) if !reserved_keys.contains(&&*text) && !fields.contains_key(&text) => {
                text
            }
            _ => match convert_to_plain_json(convert_value(key)) {
                Value::String(text) => claim_name(text, &mut names),
                other => claim_name(other.to_string(), &mut names),
            },
        };
        fields.insert(name, convert_value(value));
    }
    fields.into()
}

fn convert_value(value: Cbor) -> Value {
    match value {
        Cbor::Bool(flag) => flag.into(),
        Cbor::Text(text) => text.into(),
        Cbor::Bytes(bytes) => bytes.into(),
        Cbor::Integer(integer) => {
            let integer = i128::from(integer);
            Number::from_i128(integer)
                .map_or_else(|| convert_large_integer(integer.to_string()), Value::Number)
        }
        Cbor::Float(float) if float.is_finite() => float.into(),
        Cbor::Float(float) => {
            serde_json::json!({FLOAT_KEY: float.to_string().replace("inf", "Infinity")})
        }
        Cbor::Array(elements) => elements.into_iter().map(convert_value).collect(),
        Cbor::Map(entries) => convert_map(entries),
        // Integers beyond 64 bits are tagged byte strings.
        Cbor::Tag(_, ref content) => {
            (value.deserialized::<i128>().map(|integer| integer.to_string()))
                .or_else(|_| value.deserialized::<u128>().map(|integer| integer.to_string()))
                .map_or_else(|_| convert_value((**content).clone()), convert_large_integer)
        }
        _ => Value::Null,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue")]
    fn nested_options_are_rendered_differently() {
        let [outer, inner] = [None, Some(None::<u8>)].map(|value| render_value(&value));
        assert_ne!(outer, inner, "known issue: both are null");
    }

    #[test]
    fn map_keys_with_equal_text_keep_their_entries() {
        let keys = [None, Some("null"), Some("null_"), Some("$float")];
        let map: std::collections::BTreeMap<_, _> = keys.into_iter().zip(0..).collect();
        let expected = serde_json::json!({"null__": 0, "null": 1, "null_": 2, "$float_": 3});
        assert_eq!(render_value(&map), Ok(expected));
    }

    #[test]
    fn numbers_outside_json_become_strings() {
        let expected =
            serde_json::json!([u64::MAX, u128::MAX.to_string(), i128::MIN.to_string(), "NaN"]);
        let rendered = render_value(&(u64::MAX, u128::MAX, i128::MIN, f32::NAN));
        assert_eq!(rendered.map(convert_to_plain_json), Ok(expected));
    }
}

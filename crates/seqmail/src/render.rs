//! Any `serde` value as JSON, including those that `serde_json` rejects or turns into `null`.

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

/// The parts of such an object. `data` is nested lists.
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

/// Replaces each float that is not finite by its name, and each typed array by its data.
pub(crate) fn convert_to_plain_json(mut value: Value) -> Value {
    match value {
        _ if parse_non_finite(&value).is_some() => value[FLOAT_KEY].take(),
        _ if parse_typed_array(&value).is_some() => convert_to_plain_json(value[DATA_KEY].take()),
        Value::Array(elements) => elements.into_iter().map(convert_to_plain_json).collect(),
        Value::Object(fields) => {
            fields.into_iter().map(|(name, field)| (name, convert_to_plain_json(field))).collect()
        }
        _ => value,
    }
}

fn convert_value(value: Cbor) -> Value {
    match value {
        Cbor::Bool(flag) => flag.into(),
        Cbor::Text(text) => text.into(),
        Cbor::Bytes(bytes) => bytes.into(),
        Cbor::Integer(integer) => {
            let integer = i128::from(integer);
            Number::from_i128(integer).map_or_else(|| integer.to_string().into(), Value::Number)
        }
        Cbor::Float(float) if float.is_finite() => float.into(),
        Cbor::Float(float) => {
            serde_json::json!({FLOAT_KEY: float.to_string().replace("inf", "Infinity")})
        }
        Cbor::Array(elements) => elements.into_iter().map(convert_value).collect(),
        Cbor::Map(entries) => {
            let convert_key = |key| match convert_to_plain_json(convert_value(key)) {
                Value::String(text) => text,
                other => other.to_string(),
            };
            (entries.into_iter().map(|(key, value)| (convert_key(key), convert_value(value))))
                .collect()
        }
        // Integers beyond 64 bits are tagged byte strings.
        Cbor::Tag(..) => (value.deserialized::<i128>().map(|integer| integer.to_string()))
            .or_else(|_| value.deserialized::<u128>().map(|integer| integer.to_string()))
            .map_or(Value::Null, Value::String),
        _ => Value::Null,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_outside_json_become_strings() {
        let expected =
            serde_json::json!([u64::MAX, u128::MAX.to_string(), i128::MIN.to_string(), "NaN"]);
        let rendered = render_value(&(u64::MAX, u128::MAX, i128::MIN, f32::NAN));
        assert_eq!(rendered.map(convert_to_plain_json), Ok(expected));
    }
}

//! Any `serde` value as JSON, including those that `serde_json` rejects or turns into `null`.

use ciborium::Value as Cbor;
use serde::Serialize;
use serde_json::{Number, Value};

use crate::CodecError;

/// A map key that is not a string becomes its JSON text, and a number that JSON lacks a string.
pub(crate) fn render_value(value: &impl Serialize) -> Result<Value, CodecError> {
    (Cbor::serialized(value).map(convert_value))
        .map_err(|error| CodecError::new(format!("cannot render the state: {error}")))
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
        Cbor::Float(float) => float.to_string().replace("inf", "Infinity").into(),
        Cbor::Array(elements) => elements.into_iter().map(convert_value).collect(),
        Cbor::Map(entries) => {
            let convert_key = |key| match convert_value(key) {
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
        assert_eq!(render_value(&(u64::MAX, u128::MAX, i128::MIN, f32::NAN)), Ok(expected));
    }
}

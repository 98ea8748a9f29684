//! Any `serde` value as JSON, including those that `serde_json` rejects or turns into `null`.

use std::collections::BTreeSet;

use serde::Serialize;
use serde_content::{Data, Number, Serializer, Value as Content};
use serde_json::Value;

use crate::CodecError;
use crate::packed_array::{PACKED_STRUCT_NAME, PackedArray, build_packed_array};

/// The only key of an object that stands for a float that is not finite.
const FLOAT_KEY: &str = "$float";

/// The only key of an object that stands for a `Some` whose content alone would read as another value.
const SOME_KEY: &str = "$some";

/// The keys of an object that stands for an array or a scalar with a declared element type.
pub(crate) const DTYPE_KEY: &str = "$dtype";
pub(crate) const SHAPE_KEY: &str = "$shape";
const DATA_KEY: &str = "$data";

/// The keys of an object that stands for a value of another type that is shown as text.
const TEXT_KEY: &str = "$text";
const TYPE_KEY: &str = "$type";

/// The key for the class of a Python object. It is shown only where classes differ.
pub(crate) const CLASS_KEY: &str = "$class";

/// The key for the type of a Python mapping's keys, unless they are text. With several types, it has
/// a JSON object with that of each key. It is shown only where keys would be ambiguous.
pub(crate) const KEY_TYPES_KEY: &str = "$key_types";

/// The parts of a typed array. `data` is nested lists, or a `PackedArray`.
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
    (Serializer::new().serialize(value).map(convert_value))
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
    let json = UntypedJson { value: &value, keeps_tags: false, keeps_key_types: false };
    serde_json::to_value(json).expect("JSON converts to JSON")
}

/// Serializes `value` with nested lists for its arrays. Without `keeps_tags`, it also omits the
/// types of objects and of values that are shown as text.
pub(crate) struct UntypedJson<'a> {
    pub value: &'a Value,
    pub keeps_tags: bool,
    pub keeps_key_types: bool,
}

impl Serialize for UntypedJson<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { value, keeps_tags, keeps_key_types } = *self;
        let convert_item = |value| Self { value, ..*self };
        let find_text = |value: &Value| Some(parse_text(value).filter(|_| !keeps_tags)?.0.into());
        if let Some((text, _)) = parse_text(value).filter(|_| !keeps_tags) {
            return text.serialize(serializer);
        } else if let Some(array) = parse_typed_array(value) {
            return convert_item(array.data).serialize(serializer);
        } else if let Some(array) = PackedArray::parse(value) {
            return array.serialize_lists(|item| find_text(&item).unwrap_or(item), serializer);
        }
        match value {
            Value::Array(elements) => serializer.collect_seq(elements.iter().map(convert_item)),
            Value::Object(fields) => {
                let fields = fields.iter().filter(|(name, _)| match name.as_str() {
                    CLASS_KEY => keeps_tags,
                    KEY_TYPES_KEY => keeps_key_types,
                    _ => true,
                });
                serializer.collect_map(fields.map(|(name, field)| (name, convert_item(field))))
            }
            _ => value.serialize(serializer),
        }
    }
}

pub(crate) fn render_float(float: f64) -> Value {
    match float.is_finite() {
        true => float.into(),
        false => serde_json::json!({FLOAT_KEY: float.to_string().replace("inf", "Infinity")}),
    }
}

fn convert_large_integer(digits: String) -> Value {
    serde_json::json!({TEXT_KEY: digits, TYPE_KEY: "int"})
}

/// A key whose name is taken gets an underscore. String keys have precedence.
fn convert_map(entries: Vec<(Content<'_>, Content<'_>)>) -> Value {
    let reserved_keys = [FLOAT_KEY, SOME_KEY, DTYPE_KEY, TEXT_KEY, CLASS_KEY, KEY_TYPES_KEY];
    let entries: Vec<_> =
        entries.into_iter().map(|(key, value)| (convert_value(key), value)).collect();
    let string_keys = entries.iter().filter_map(|(key, _)| key.as_str());
    let mut names = string_keys.chain(reserved_keys).map(str::to_owned).collect();
    let mut fields = serde_json::Map::new();
    for (key, value) in entries {
        let name = match key {
            Value::String(text)
                if !reserved_keys.contains(&&*text) && !fields.contains_key(&text) =>
            {
                text
            }
            _ => match convert_to_plain_json(key) {
                Value::String(text) => claim_name(text, &mut names),
                other => claim_name(other.to_string(), &mut names),
            },
        };
        fields.insert(name, convert_value(value));
    }
    fields.into()
}

fn convert_value(value: Content<'_>) -> Value {
    match value {
        Content::Unit | Content::Option(None) => Value::Null,
        Content::Option(Some(content)) => match convert_value(*content) {
            inner if inner.is_null() || inner.get(SOME_KEY).is_some() => {
                Value::from_iter([(SOME_KEY, inner)])
            }
            inner => inner,
        },
        Content::Bool(flag) => flag.into(),
        Content::Number(number) => convert_number(number),
        Content::Char(character) => character.to_string().into(),
        Content::String(text) => text.into(),
        Content::Bytes(bytes) => bytes.into_owned().into(),
        Content::Seq(elements) | Content::Tuple(elements) => {
            elements.into_iter().map(convert_value).collect()
        }
        Content::Map(entries) => convert_map(entries),
        Content::Struct(content) if content.name == PACKED_STRUCT_NAME => {
            build_packed_array(convert_data(content.data))
        }
        Content::Struct(content) => convert_data(content.data),
        Content::Enum(content) => match content.data {
            Data::Unit => content.variant.into(),
            data => Value::from_iter([(content.variant, convert_data(data))]),
        },
    }
}

fn convert_data(data: Data<'_>) -> Value {
    match data {
        Data::Unit => Value::Null,
        Data::NewType { value } => convert_value(value),
        Data::Tuple { values } => convert_value(Content::Tuple(values)),
        Data::Struct { fields } => convert_map(
            fields.into_iter().map(|(name, field)| (Content::String(name), field)).collect(),
        ),
    }
}

fn convert_number(number: Number) -> Value {
    match number {
        Number::F32(float) => render_float(float.into()),
        Number::F64(float) => render_float(float),
        // Only an integer beyond 64 bits has JSON text and no `Value`.
        _ => serde_json::to_value(number).unwrap_or_else(|_| {
            convert_large_integer(serde_json::to_string(&number).expect("an integer has digits"))
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_options_are_rendered_differently() {
        let values = [None, Some(None), Some(Some(None)), Some(Some(Some(1)))];
        let expected = serde_json::json!([null, {"$some": null}, {"$some": {"$some": null}}, 1]);
        assert_eq!(render_value(&values), Ok(expected));
        assert_eq!(render_value(&Some(())), Ok(serde_json::json!({"$some": null})));
    }

    #[test]
    fn ordinary_values_have_the_form_of_serde_json() {
        #[derive(Serialize)]
        enum Shape {
            Empty,
            Circle(f32),
            Line(u8, i128),
            Label { letter: Option<char> },
        }
        let label = Shape::Label { letter: Some('a') };
        let value = ([Shape::Empty, Shape::Circle(0.5), Shape::Line(1, -2), label], 0..3, ());
        assert_eq!(render_value(&value).unwrap(), serde_json::to_value(&value).unwrap());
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

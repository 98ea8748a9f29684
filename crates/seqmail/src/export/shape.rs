//! Infers a table's columns from its rendered rows. No value is ever rounded or reinterpreted: a
//! field that has no exact column type becomes JSON text.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::render::{TypedArray, parse_non_finite, parse_typed_array};

/// An object with more distinct keys or columns than this is a map, and is not split into columns.
const MAX_FIELD_COUNT: usize = 256;
/// Deeper lists are trees, and Parquet readers limit the depth of a schema.
const MAX_LIST_DEPTH: i16 = 8;
/// Every integer up to this magnitude is also a float.
const MAX_EXACT_INTEGER: u64 = 1 << f64::MANTISSA_DIGITS;

/// What all values of one field have in common. Any of them can be null.
#[derive(Debug, Default)]
pub(super) enum Shape {
    #[default]
    Null,
    Bool,
    Number(NumberRange),
    Text,
    List(Box<Shape>, Common<u64>),
    Object(BTreeMap<String, Shape>),
    Mixed,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NumberRange {
    has_float: bool,
    min_integer: i64,
    max_integer: u64,
    declared_type: Common<ScalarType>,
}

/// The length of an axis, or the declared type of the elements, in all rows so far.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Common<T> {
    #[default]
    Unset,
    Value(T),
    Varying,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ScalarType {
    Bool,
    Signed,
    Unsigned,
    Float,
    /// Stored as 32 bits.
    Float16,
    Float32,
    SmallInteger {
        bit_count: i8,
        is_signed: bool,
    },
    Text,
    Json,
}

/// The type of a column: a scalar inside `list_depth` lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ColumnType {
    pub scalar: ScalarType,
    pub list_depth: i16,
}

const JSON_COLUMN: ColumnType = ColumnType { scalar: ScalarType::Json, list_depth: 0 };

impl Shape {
    pub fn add_value(&mut self, value: &Value) {
        match parse_typed_array(value) {
            Some(TypedArray { dtype, shape, data }) => {
                self.add_declaration(ScalarType::parse_dtype(dtype), shape);
                self.add_plain_value(data, true);
            }
            None => self.add_plain_value(value, false),
        }
    }

    /// Returns the length of each axis of the column at `path`, or `None` where they differ.
    pub fn get_lengths(&self, path: &[String]) -> Vec<Option<u64>> {
        match (self, path) {
            (Self::Object(shapes), [name, rest @ ..]) => shapes[name].get_lengths(rest),
            (Self::List(element, length), _) => {
                [vec![length.get_value()], element.get_lengths(path)].concat()
            }
            _ => Vec::new(),
        }
    }

    /// It gives an empty array its type and its inner axes too.
    fn add_declaration(&mut self, scalar: Option<ScalarType>, lengths: &[Value]) {
        if let Self::Null = self {
            *self = match (scalar, lengths) {
                (_, [_, ..]) => Self::List(Box::default(), Common::Unset),
                (Some(ScalarType::Bool), []) => Self::Bool,
                (_, []) => Self::Number(NumberRange::default()),
            };
        }
        match (&mut *self, lengths) {
            (Self::List(element, length), [first, rest @ ..]) => {
                length.add_value(first.as_u64());
                element.add_declaration(scalar, rest);
            }
            (Self::Number(range), []) => range.declared_type.add_value(scalar),
            (Self::Bool, []) if scalar == Some(ScalarType::Bool) => {}
            _ => *self = Self::Mixed,
        }
    }

    fn add_plain_value(&mut self, value: &Value, is_declared: bool) {
        let is_non_finite = parse_non_finite(value).is_some();
        if let Self::Null = self {
            *self = match value {
                Value::Null => Self::Null,
                Value::Bool(_) => Self::Bool,
                Value::String(_) => Self::Text,
                Value::Array(_) => Self::List(Box::default(), Common::Unset),
                Value::Object(_) if !is_non_finite => Self::Object(BTreeMap::new()),
                Value::Number(_) | Value::Object(_) => Self::Number(NumberRange::default()),
            };
        }
        match (&mut *self, value) {
            (_, Value::Null) | (Self::Bool, Value::Bool(_)) | (Self::Text, Value::String(_)) => {}
            (Self::Number(range), _) if is_non_finite || value.is_number() => {
                if !is_declared {
                    range.declared_type.add_value(None);
                }
                range.has_float |= is_non_finite || value.is_f64();
                range.min_integer = range.min_integer.min(value.as_i64().unwrap_or(0));
                range.max_integer = range.max_integer.max(value.as_u64().unwrap_or(0));
            }
            (Self::List(shape, _), Value::Array(elements)) if is_declared => {
                elements.iter().for_each(|element| shape.add_plain_value(element, true))
            }
            (Self::List(shape, length), Value::Array(elements)) => {
                length.add_value(Some(elements.len() as u64));
                elements.iter().for_each(|element| shape.add_value(element))
            }
            (Self::Object(shapes), Value::Object(fields)) if !is_non_finite => {
                for (name, field) in fields {
                    shapes.entry(name.clone()).or_default().add_value(field);
                }
                if shapes.len() > MAX_FIELD_COUNT {
                    *self = Self::Mixed;
                }
            }
            _ => *self = Self::Mixed,
        }
    }

    /// Returns each column's path of field names, and its type.
    pub fn list_columns(&self) -> Vec<(Vec<String>, ColumnType)> {
        let Self::Object(shapes) = self else {
            return vec![(Vec::new(), self.find_exact_type().unwrap_or(JSON_COLUMN))];
        };
        let columns = shapes.iter().flat_map(|(name, shape)| {
            let columns = Some(shape.list_columns()).filter(|list| list.len() <= MAX_FIELD_COUNT);
            let columns = columns.unwrap_or_else(|| vec![(Vec::new(), JSON_COLUMN)]).into_iter();
            columns.map(|(path, column_type)| ([vec![name.clone()], path].concat(), column_type))
        });
        columns.collect()
    }

    fn find_exact_type(&self) -> Option<ColumnType> {
        let scalar = match self {
            Self::Null | Self::Text => ScalarType::Text,
            Self::Bool => ScalarType::Bool,
            Self::Number(range) => range.find_exact_type()?,
            Self::List(shape, _) => {
                let inner =
                    shape.find_exact_type().filter(|inner| inner.list_depth < MAX_LIST_DEPTH)?;
                return Some(ColumnType { list_depth: inner.list_depth + 1, ..inner });
            }
            Self::Object(_) | Self::Mixed => return None,
        };
        Some(ColumnType { scalar, list_depth: 0 })
    }
}

impl<T: Copy + PartialEq> Common<T> {
    fn add_value(&mut self, value: Option<T>) {
        let other = value.map_or(Self::Varying, Self::Value);
        *self = if *self == Self::Unset || *self == other { other } else { Self::Varying };
    }

    fn get_value(self) -> Option<T> {
        if let Self::Value(value) = self { Some(value) } else { None }
    }
}

impl ScalarType {
    /// NumPy's name of each.
    const DTYPES: [(&str, Self); 12] = [
        ("bool", Self::Bool),
        ("float16", Self::Float16),
        ("float32", Self::Float32),
        ("float64", Self::Float),
        ("int8", Self::SmallInteger { bit_count: 8, is_signed: true }),
        ("int16", Self::SmallInteger { bit_count: 16, is_signed: true }),
        ("int32", Self::SmallInteger { bit_count: 32, is_signed: true }),
        ("int64", Self::Signed),
        ("uint8", Self::SmallInteger { bit_count: 8, is_signed: false }),
        ("uint16", Self::SmallInteger { bit_count: 16, is_signed: false }),
        ("uint32", Self::SmallInteger { bit_count: 32, is_signed: false }),
        ("uint64", Self::Unsigned),
    ];

    pub fn get_dtype(self) -> Option<&'static str> {
        Self::DTYPES.iter().find(|(_, scalar)| *scalar == self).map(|(name, _)| *name)
    }

    fn parse_dtype(dtype: &str) -> Option<Self> {
        Self::DTYPES.iter().find(|(name, _)| *name == dtype).map(|(_, scalar)| *scalar)
    }
}

impl NumberRange {
    fn find_exact_type(self) -> Option<ScalarType> {
        if let Some(scalar) = self.declared_type.get_value() {
            Some(scalar)
        } else if self.has_float {
            let magnitude = self.max_integer.max(self.min_integer.unsigned_abs());
            (magnitude <= MAX_EXACT_INTEGER).then_some(ScalarType::Float)
        } else if i64::try_from(self.max_integer).is_ok() {
            Some(ScalarType::Signed)
        } else {
            (self.min_integer == 0).then_some(ScalarType::Unsigned)
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::ScalarType::*;
    use super::*;
    use crate::render::render_value;

    fn infer_columns(rows: &[Value]) -> Vec<(String, ScalarType, i16)> {
        let mut shape = Shape::default();
        rows.iter().for_each(|row| shape.add_value(row));
        let columns = shape.list_columns().into_iter();
        columns.map(|(path, kind)| (path.join("."), kind.scalar, kind.list_depth)).collect()
    }

    #[test]
    fn each_field_gets_a_type_that_holds_all_its_values_exactly() {
        let nan = render_value(&f64::NAN).unwrap();
        let cases = [
            (json!([1, -1, null]), Signed, 0),
            (json!([1, u64::MAX]), Unsigned, 0),
            (json!([-1, u64::MAX]), Json, 0),
            (json!([1, 0.5]), Float, 0),
            (json!([(1_u64 << 53) + 1, 0.5]), Json, 0),
            (json!([nan, nan]), Float, 0),
            (json!(["NaN", "NaN"]), Text, 0),
            (json!(["NaN", 0.5]), Json, 0),
            (json!([[], [[1, nan], null]]), Float, 2),
            (json!([[[[[[[[[[1]]]]]]]]]]), Json, 0),
            (json!([[{"a": 1}]]), Json, 0),
        ];
        for (rows, scalar, list_depth) in cases {
            let expected = [(String::new(), scalar, list_depth)];
            assert_eq!(infer_columns(rows.as_array().unwrap()), expected, "{rows}");
        }
    }

    #[test]
    fn objects_are_split_into_columns_and_maps_are_not() {
        let rows: Vec<_> =
            (0..300).map(|key| json!({"map": {key.to_string(): 1}, "pose": {"x": 0.5}})).collect();
        assert_eq!(infer_columns(&rows), [("map".into(), Json, 0), ("pose.x".into(), Float, 0)]);
    }
}

//! Infers a table's columns from its rendered rows. No value is ever rounded or reinterpreted: a
//! field that has no exact column type becomes JSON text.

mod row;

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde_json::Value;

pub(super) use self::row::RowShape;
use super::key_types::KeyTypes;
use super::source::{ColumnSource, Property, iter_fields};
use crate::packed_array::PackedArray;
use crate::render::{CLASS_KEY, TypedArray, parse_non_finite, parse_text, parse_typed_array};

/// An object with more distinct keys or columns than this is a map, and is not split into columns.
const MAX_FIELD_COUNT: usize = 256;
/// Deeper lists are trees, and Parquet readers limit the depth of a schema.
const MAX_LIST_DEPTH: i16 = 8;
/// Every integer up to this magnitude is also a float.
const MAX_EXACT_INTEGER: u64 = 1 << f64::MANTISSA_DIGITS;

/// What all values of one field have in common. Any of them can be null.
#[derive(Debug, Default)]
pub(super) struct Shape {
    kind: Kind,
    /// Includes the nulls.
    value_count: u64,
    has_null: bool,
    /// Whether a value was an empty array with several axes, or an object with only nulls.
    has_empty_value: bool,
    /// The hashed type name of the values that JSON shows as strings. For `Kind::Mixed`, it covers
    /// the nested values too.
    text_type: Common<u64>,
    /// The same for the class names of objects.
    class: Common<u64>,
    key_types: KeyTypes,
    /// For `Kind::Object`, its fields at any depth.
    field_count: usize,
}

#[derive(Debug, Default)]
enum Kind {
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
    has_nan: bool,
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
    /// JSON in which objects, and values that are shown as text, keep their types.
    TaggedJson,
    /// Like `TaggedJson`, with the types of keys too.
    KeyedJson,
}

/// The type of a column: a scalar inside `list_depth` lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ColumnType {
    pub scalar: ScalarType,
    pub list_depth: i16,
}

const JSON_COLUMN: ColumnType = ColumnType { scalar: ScalarType::Json, list_depth: 0 };

impl Shape {
    fn add_value(&mut self, value: &Value) {
        self.value_count += 1;
        match parse_typed_array(value) {
            Some(TypedArray { dtype, shape, data }) => {
                self.has_empty_value |= shape.len() > 1 && shape.contains(&0.into());
                self.add_declaration(ScalarType::parse_dtype(dtype), shape);
                self.add_plain_value(data, true);
            }
            None => self.add_plain_value(value, false),
        }
    }

    /// Returns the length of each axis of the column at `path`, or `None` where they differ.
    pub fn get_lengths(&self, path: &[String]) -> Vec<Option<u64>> {
        match (&self.kind, path) {
            (Kind::Object(shapes), [name, rest @ ..]) => shapes[name].get_lengths(rest),
            (Kind::List(element, length), _) => {
                [vec![length.get_value()], element.get_lengths(path)].concat()
            }
            _ => Vec::new(),
        }
    }

    /// It gives an empty array its type and its inner axes too.
    fn add_declaration(&mut self, scalar: Option<ScalarType>, lengths: &[Value]) {
        if let Kind::Null = self.kind {
            self.kind = match (scalar, lengths) {
                (_, [_, ..]) => Kind::List(Box::default(), Common::Unset),
                (Some(ScalarType::Bool), []) => Kind::Bool,
                (_, []) => Kind::Number(NumberRange::default()),
            };
        }
        match (&mut self.kind, lengths) {
            (Kind::List(element, length), [first, rest @ ..]) => {
                length.add_value(first.as_u64());
                element.add_declaration(scalar, rest);
            }
            (Kind::Number(range), []) => range.declared_type.add_value(scalar),
            (Kind::Bool, []) if scalar == Some(ScalarType::Bool) => {}
            _ => self.mark_mixed(),
        }
    }

    /// Like `add_plain_value` for the nested lists, of which `lengths` are the remaining axes.
    fn add_packed_array(&mut self, array: &PackedArray<'_>, lengths: &[usize], is_declared: bool) {
        let Some((&first, rest)) = lengths.split_first() else {
            return array.iter_elements().for_each(|item| self.add_plain_value(&item, is_declared));
        };
        if let Kind::Null = self.kind {
            self.kind = Kind::List(Box::default(), Common::Unset);
        }
        if let Kind::List(element, length) = &mut self.kind {
            length.add_value(Some(first as u64));
            element.add_packed_array(array, rest, is_declared);
        } else {
            self.mark_mixed();
            array.iter_elements().for_each(|item| self.add_types(&item));
        }
    }

    fn add_plain_value(&mut self, value: &Value, is_declared: bool) {
        if let Some(array) = PackedArray::parse(value) {
            return self.add_packed_array(&array, &array.lengths, is_declared);
        }
        let non_finite = parse_non_finite(value);
        let is_text = parse_text(value).is_some();
        if let Kind::Null = self.kind {
            self.kind = match value {
                Value::Null => Kind::Null,
                Value::Bool(_) => Kind::Bool,
                Value::Array(_) => Kind::List(Box::default(), Common::Unset),
                Value::Object(_) if !is_text => Kind::Object(BTreeMap::new()),
                _ if is_text && non_finite.is_none() => Kind::Text,
                _ => Kind::Number(NumberRange::default()),
            };
        }
        match (&mut self.kind, value) {
            (_, Value::Null) => self.has_null = true,
            (Kind::Bool, Value::Bool(_)) => {}
            (Kind::Text, _) if is_text && non_finite.is_none() => {}
            (Kind::Number(range), _) if non_finite.is_some() || value.is_number() => {
                if !is_declared {
                    range.declared_type.add_value(None);
                }
                range.has_float |= non_finite.is_some() || value.is_f64();
                range.has_nan |= non_finite.is_some_and(f64::is_nan);
                range.min_integer = range.min_integer.min(value.as_i64().unwrap_or(0));
                range.max_integer = range.max_integer.max(value.as_u64().unwrap_or(0));
            }
            (Kind::List(shape, _), Value::Array(elements)) if is_declared => {
                elements.iter().for_each(|element| shape.add_plain_value(element, true))
            }
            (Kind::List(shape, length), Value::Array(elements)) => {
                length.add_value(Some(elements.len() as u64));
                elements.iter().for_each(|element| shape.add_value(element));
                self.has_empty_value |= shape.has_empty_value;
            }
            (Kind::Object(shapes), Value::Object(fields)) if !is_text => {
                self.has_empty_value |= has_only_nulls(value);
                self.class.add_class(value);
                self.key_types.add_object(fields);
                for (name, field) in iter_fields(fields) {
                    let shape = shapes.entry(name.clone()).or_insert_with(|| {
                        self.field_count += 1;
                        Self::default()
                    });
                    self.field_count -= shape.count_fields();
                    shape.add_value(field);
                    self.field_count += shape.count_fields();
                }
                if shapes.len() > MAX_FIELD_COUNT {
                    self.mark_mixed();
                }
            }
            _ => self.mark_mixed(),
        }
        if is_text || matches!(self.kind, Kind::Mixed) {
            self.add_types(value);
        }
    }

    fn add_types(&mut self, value: &Value) {
        if let Some(array) = PackedArray::parse(value) {
            return array.iter_elements().for_each(|item| self.add_types(&item));
        }
        match (parse_text(value), value) {
            (Some((_, name)), _) => self.text_type.add_value(Some(FxBuildHasher.hash_one(name))),
            (_, Value::Array(items)) => items.iter().for_each(|item| self.add_types(item)),
            (_, Value::Object(fields)) => match parse_typed_array(value) {
                Some(array) => self.add_types(array.data),
                None => {
                    self.class.add_class(value);
                    self.key_types.add_object(fields);
                    iter_fields(fields).for_each(|(_, field)| self.add_types(field))
                }
            },
            _ => {}
        }
    }

    fn mark_mixed(&mut self) {
        let children = match std::mem::replace(&mut self.kind, Kind::Mixed) {
            Kind::List(element, _) => vec![*element],
            Kind::Object(shapes) => shapes.into_values().collect(),
            _ => return,
        };
        for mut child in children {
            child.mark_mixed();
            self.text_type.merge(child.text_type);
            self.class.merge(child.class);
            self.key_types.merge(&child.key_types);
        }
    }

    fn count_fields(&self) -> usize {
        match &self.kind {
            Kind::Object(_) => self.field_count,
            Kind::List(element, _) => element.count_fields(),
            _ => 0,
        }
    }

    /// Returns what each column holds, and its type.
    pub fn list_columns(&self) -> Vec<(ColumnSource, ColumnType)> {
        let Kind::Object(shapes) = &self.kind else {
            let exact_type = self.find_exact_type();
            let column_type = exact_type.unwrap_or_else(|| self.choose_json_type());
            let mut columns = vec![(Property::Value.into(), column_type)];
            let has_varying_width = self.get_lengths(&[]).iter().skip(1).any(Option::is_none);
            if exact_type.is_some() && self.has_empty_value && has_varying_width {
                columns.push((Property::EmptyShapes.into(), JSON_COLUMN));
            }
            return columns;
        };
        let columns = shapes.iter().flat_map(|(name, shape)| {
            let mut columns = shape.list_columns();
            if !(1..=MAX_FIELD_COUNT).contains(&columns.len()) {
                columns = vec![(Property::Value.into(), shape.choose_json_type())];
            }
            columns.iter_mut().for_each(|(source, _)| source.path.insert(0, name.clone()));
            columns
        });
        // A null cell can stand for a null field, an absent field or a null object.
        let has_ambiguous_null = (self.has_null && self.has_empty_value)
            || shapes.values().any(|field| {
                let has_empty_object =
                    matches!(field.kind, Kind::Object(_)) && field.has_empty_value;
                (field.has_null || has_empty_object) && field.value_count < self.value_count
            });
        let text_column = ColumnType { scalar: ScalarType::Text, list_depth: 0 };
        let tags = [
            (self.class == Common::Varying).then_some(Property::Class),
            self.key_types.is_ambiguous().then_some(Property::KeyTypes),
        ];
        let columns = columns.chain(tags.into_iter().flatten().map(|it| (it.into(), text_column)));
        columns.chain(has_ambiguous_null.then(|| (Property::Keys.into(), JSON_COLUMN))).collect()
    }

    fn choose_json_type(&self) -> ColumnType {
        let scalar = if self.has_ambiguous_keys() {
            ScalarType::KeyedJson
        } else if self.has_varying_types() {
            ScalarType::TaggedJson
        } else {
            ScalarType::Json
        };
        ColumnType { scalar, list_depth: 0 }
    }

    fn has_ambiguous_keys(&self) -> bool {
        self.key_types.is_ambiguous()
            || match &self.kind {
                Kind::List(element, _) => element.has_ambiguous_keys(),
                Kind::Object(shapes) => shapes.values().any(Self::has_ambiguous_keys),
                _ => false,
            }
    }

    fn has_varying_types(&self) -> bool {
        self.class == Common::Varying
            || match &self.kind {
                Kind::List(element, _) => element.has_varying_types(),
                Kind::Object(shapes) => shapes.values().any(Self::has_varying_types),
                _ => self.text_type == Common::Varying,
            }
    }

    fn find_exact_type(&self) -> Option<ColumnType> {
        let scalar = match &self.kind {
            Kind::Text if self.has_varying_types() => return None,
            Kind::Null | Kind::Text => ScalarType::Text,
            Kind::Bool => ScalarType::Bool,
            Kind::Number(range) => range.find_exact_type()?,
            Kind::List(shape, _) => {
                // pandas reads the numbers of a list column with a null as floats, and that as NaN.
                if let Kind::Number(range) = shape.kind
                    && shape.has_null
                    && (range.has_nan || !range.fits_float())
                {
                    return None;
                }
                let inner =
                    shape.find_exact_type().filter(|inner| inner.list_depth < MAX_LIST_DEPTH)?;
                return Some(ColumnType { list_depth: inner.list_depth + 1, ..inner });
            }
            Kind::Object(_) | Kind::Mixed => return None,
        };
        Some(ColumnType { scalar, list_depth: 0 })
    }
}

fn has_only_nulls(value: &Value) -> bool {
    value.is_null()
        || value
            .as_object()
            .is_some_and(|fields| iter_fields(fields).all(|(_, field)| has_only_nulls(field)))
}

impl<T: Copy + PartialEq> Common<T> {
    fn add_value(&mut self, value: Option<T>) {
        let other = value.map_or(Self::Varying, Self::Value);
        *self = if *self == Self::Unset || *self == other { other } else { Self::Varying };
    }

    fn merge(&mut self, other: Self) {
        if other != Self::Unset {
            self.add_value(other.get_value());
        }
    }

    fn get_value(self) -> Option<T> {
        if let Self::Value(value) = self { Some(value) } else { None }
    }
}

impl Common<u64> {
    fn add_class(&mut self, object: &Value) {
        if let Some(name) = object[CLASS_KEY].as_str() {
            self.add_value(Some(FxBuildHasher.hash_one(name)));
        }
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
    fn fits_float(self) -> bool {
        self.max_integer.max(self.min_integer.unsigned_abs()) <= MAX_EXACT_INTEGER
    }

    fn find_exact_type(self) -> Option<ScalarType> {
        if let Some(scalar) = self.declared_type.get_value() {
            Some(scalar)
        } else if self.has_float {
            self.fits_float().then_some(ScalarType::Float)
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

    pub fn infer_columns(rows: &[Value]) -> Vec<(String, ScalarType, i16)> {
        let mut shape = RowShape::default();
        rows.iter().for_each(|row| shape.add_row(row));
        let columns = shape.finish().list_columns().into_iter();
        columns
            .map(|(source, kind)| (source.path.join("."), kind.scalar, kind.list_depth))
            .collect()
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

//! One Parquet column: its schema, and the buffered values of a row group.

use std::iter;
use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition, Type as PhysicalType};
use parquet::data_type::{
    BoolType, ByteArray, ByteArrayType, DataType, DoubleType, FloatType, Int32Type, Int64Type,
};
use parquet::errors::Result;
use parquet::file::writer::SerializedColumnWriter;
use parquet::schema::types::Type;
use serde_json::{Value, json};

use super::shape::{ColumnType, ScalarType};
use crate::packed_array::PackedArray;
use crate::recorder::Number;
use crate::render::{UntypedJson, parse_non_finite, parse_text, parse_typed_array};

pub(super) struct Column {
    name: String,
    column_type: ColumnType,
    has_null: bool,
    definition_levels: Vec<i16>,
    repetition_levels: Vec<i16>,
    // Only the one for the scalar type is used.
    booleans: Vec<bool>,
    integers: Vec<i64>,
    small_integers: Vec<i32>,
    floats: Vec<f64>,
    small_floats: Vec<f32>,
    texts: Vec<ByteArray>,
}

impl Column {
    pub fn new(name: String, column_type: ColumnType) -> Self {
        Self {
            name,
            column_type,
            has_null: false,
            definition_levels: Vec::new(),
            repetition_levels: Vec::new(),
            booleans: Vec::new(),
            integers: Vec::new(),
            small_integers: Vec::new(),
            floats: Vec::new(),
            small_floats: Vec::new(),
            texts: Vec::new(),
        }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn build_schema(&self) -> Result<Arc<Type>> {
        self.build_field(&self.name, self.column_type.list_depth)
    }

    /// Returns the entry for pandas' own metadata, if one is needed. Without it, pandas reads an
    /// integer column with a missing value as floats, and rounds it.
    pub fn describe_for_pandas(&self) -> Option<Value> {
        let is_nullable = self.has_null && self.column_type.list_depth == 0;
        let pandas_type = self.column_type.scalar.get_dtype().filter(|_| is_nullable)?;
        let numpy_type = match pandas_type.split_once("int") {
            Some((prefix, bit_count)) => format!("{}Int{bit_count}", prefix.to_uppercase()),
            None => (pandas_type == "bool").then(|| "boolean".to_owned())?,
        };
        let name = &self.name;
        Some(json!({
            "name": name, "field_name": name, "metadata": null,
            "pandas_type": pandas_type, "numpy_type": numpy_type,
        }))
    }

    /// Returns the column's name, and the dtype and the shape of its cells if they are numeric.
    pub fn describe_array(&self, lengths: Vec<Option<u64>>) -> Option<(String, Value)> {
        let dtype = self.column_type.scalar.get_dtype()?;
        Some((self.name.clone(), json!({"dtype": dtype, "shape": lengths})))
    }

    /// `value` must be one from which the column's type was inferred.
    pub fn push_value(&mut self, value: &Value) {
        self.has_null |= value.is_null();
        self.push_nested(value, 0, 0);
    }

    /// Adds one cell: `None`, one number, or for a column of lists any amount. They must fit its type.
    pub fn push_numbers(&mut self, numbers: Option<impl ExactSizeIterator<Item = Number>>) {
        let (is_list, count) =
            (self.column_type.list_depth > 0, numbers.as_ref().map(|it| it.len()));
        let level = match count {
            None => 0,
            Some(count) => {
                if is_list && count > 0 {
                    3
                } else {
                    1
                }
            }
        };
        let level_count = count.unwrap_or(0).max(1);
        self.has_null |= count.is_none();
        self.definition_levels.extend(iter::repeat_n(level, level_count));
        self.repetition_levels.extend(iter::once(0).chain(iter::repeat_n(1, level_count - 1)));
        let Some(numbers) = numbers else { return };
        // Parquet stores an unsigned integer as the signed one with its bits.
        let get_bits = |number| match number {
            Number::Integer(integer) => integer as i64,
            Number::Float(float) => float as i128 as i64,
        };
        match self.column_type.scalar {
            ScalarType::Bool => self.booleans.extend(numbers.map(|it| get_bits(it) != 0)),
            ScalarType::Signed | ScalarType::Unsigned => {
                self.integers.extend(numbers.map(get_bits))
            }
            ScalarType::SmallInteger { .. } => {
                self.small_integers.extend(numbers.map(|it| get_bits(it) as i32));
            }
            ScalarType::Float32 => self.small_floats.extend(numbers.map(|it| it.to_float() as f32)),
            ScalarType::Text => self.texts.extend(numbers.map(|number| match number {
                Number::Integer(integer) => integer.to_string().into_bytes().into(),
                Number::Float(float) => format!("{float:?}").into_bytes().into(),
            })),
            _ => self.floats.extend(numbers.map(Number::to_float)),
        }
    }

    /// Writes and clears the buffered values.
    pub fn write_values(&mut self, writer: &mut SerializedColumnWriter<'_>) -> Result<()> {
        let levels = (&self.definition_levels[..], &self.repetition_levels[..]);
        match self.column_type.scalar {
            ScalarType::Bool => write_batch::<BoolType>(writer, &mut self.booleans, levels),
            ScalarType::Signed | ScalarType::Unsigned => {
                write_batch::<Int64Type>(writer, &mut self.integers, levels)
            }
            ScalarType::SmallInteger { .. } => {
                write_batch::<Int32Type>(writer, &mut self.small_integers, levels)
            }
            ScalarType::Float16 | ScalarType::Float32 => {
                write_batch::<FloatType>(writer, &mut self.small_floats, levels)
            }
            ScalarType::Float => write_batch::<DoubleType>(writer, &mut self.floats, levels),
            ScalarType::Text
            | ScalarType::Json
            | ScalarType::TaggedJson
            | ScalarType::KeyedJson => {
                write_batch::<ByteArrayType>(writer, &mut self.texts, levels)
            }
        }?;
        self.definition_levels.clear();
        self.repetition_levels.clear();
        Ok(())
    }

    /// Each enclosing list adds two definition levels: it exists, and it has an element.
    fn push_nested(&mut self, value: &Value, depth: i16, repetition_level: i16) {
        let value = parse_typed_array(value).map_or(value, |array| array.data);
        let is_scalar = depth == self.column_type.list_depth;
        if !is_scalar && let Some(array) = PackedArray::parse(value) {
            return self.push_packed(
                &array.lengths,
                &mut array.iter_elements(),
                depth,
                repetition_level,
            );
        }
        match value {
            Value::Array(elements) if !is_scalar && !elements.is_empty() => {
                for (index, element) in elements.iter().enumerate() {
                    let level = if index == 0 { repetition_level } else { depth + 1 };
                    self.push_nested(element, depth + 1, level);
                }
                return;
            }
            _ if is_scalar && !value.is_null() => self.push_scalar(value),
            _ => {}
        }
        self.definition_levels.push(2 * depth + i16::from(!value.is_null()));
        self.repetition_levels.push(repetition_level);
    }

    /// Like `push_nested` for a list with the axes `lengths`, whose elements it takes.
    fn push_packed(
        &mut self,
        lengths: &[usize],
        elements: &mut impl Iterator<Item = Value>,
        depth: i16,
        repetition_level: i16,
    ) {
        let Some((&length, rest)) = lengths.split_first() else {
            return self.push_nested(&elements.next().unwrap_or_default(), depth, repetition_level);
        };
        for index in 0..length {
            let level = if index == 0 { repetition_level } else { depth + 1 };
            self.push_packed(rest, elements, depth + 1, level);
        }
    }

    fn push_scalar(&mut self, value: &Value) {
        let parse_float = || value.as_f64().or(parse_non_finite(value));
        match self.column_type.scalar {
            ScalarType::Bool => self.booleans.extend(value.as_bool()),
            ScalarType::Signed => self.integers.extend(value.as_i64()),
            ScalarType::Unsigned => self.integers.extend(value.as_u64().map(u64::cast_signed)),
            ScalarType::SmallInteger { .. } => {
                self.small_integers.extend(value.as_i64().map(|integer| integer as i32))
            }
            ScalarType::Float => self.floats.extend(parse_float()),
            ScalarType::Float16 | ScalarType::Float32 => {
                self.small_floats.extend(parse_float().map(|float| float as f32))
            }
            ScalarType::Text => self.texts.extend(parse_text(value).map(|(text, _)| text.into())),
            scalar @ (ScalarType::Json | ScalarType::TaggedJson | ScalarType::KeyedJson) => {
                let (keeps_tags, keeps_key_types) =
                    (scalar != ScalarType::Json, scalar == ScalarType::KeyedJson);
                let json = UntypedJson { value, keeps_tags, keeps_key_types };
                self.texts.push(serde_json::to_vec(&json).expect("JSON converts to JSON").into())
            }
        }
    }

    fn build_field(&self, name: &str, list_depth: i16) -> Result<Arc<Type>> {
        let field = if list_depth > 0 {
            let list = Type::group_type_builder("list")
                .with_repetition(Repetition::REPEATED)
                .with_fields(vec![self.build_field("element", list_depth - 1)?]);
            Type::group_type_builder(name)
                .with_repetition(Repetition::OPTIONAL)
                .with_logical_type(Some(LogicalType::List))
                .with_fields(vec![Arc::new(list.build()?)])
                .build()
        } else {
            let (physical_type, logical_type) = match self.column_type.scalar {
                ScalarType::Bool => (PhysicalType::BOOLEAN, None),
                ScalarType::Signed => (PhysicalType::INT64, None),
                ScalarType::Unsigned => {
                    (PhysicalType::INT64, Some(LogicalType::integer(64, false)))
                }
                ScalarType::SmallInteger { bit_count, is_signed } => {
                    (PhysicalType::INT32, Some(LogicalType::integer(bit_count, is_signed)))
                }
                ScalarType::Float16 | ScalarType::Float32 => (PhysicalType::FLOAT, None),
                ScalarType::Float => (PhysicalType::DOUBLE, None),
                ScalarType::Text
                | ScalarType::Json
                | ScalarType::TaggedJson
                | ScalarType::KeyedJson => (PhysicalType::BYTE_ARRAY, Some(LogicalType::String)),
            };
            Type::primitive_type_builder(name, physical_type)
                .with_repetition(Repetition::OPTIONAL)
                .with_logical_type(logical_type)
                .build()
        };
        field.map(Arc::new)
    }
}

fn write_batch<T: DataType>(
    writer: &mut SerializedColumnWriter<'_>,
    values: &mut Vec<T::T>,
    (definition_levels, repetition_levels): (&[i16], &[i16]),
) -> Result<()> {
    writer.typed::<T>().write_batch(values, Some(definition_levels), Some(repetition_levels))?;
    values.clear();
    Ok(())
}

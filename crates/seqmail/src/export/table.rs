//! Writes rendered rows as a Parquet file. It reads them twice, since the columns are known only
//! after the last one.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parquet::basic::{Encoding, Type as PhysicalType};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{SchemaDescriptor, Type};
use serde_json::{Value, json};

use super::column::Column;
use super::shape::{ColumnType, RowShape, ScalarType, Shape};
use super::source::{ColumnSource, Property};
use super::spool::SpooledRows;
use crate::CodecError;
use crate::render::claim_name;

/// pyarrow adds these columns when it reads a file, and fails if the file has one.
pub(super) const RESERVED_NAMES: [&str; 4] =
    ["__batch_index", "__filename", "__fragment_index", "__last_in_fragment"];

/// Bounds the writer's memory, by the spooled size of a row group.
pub(super) const ROW_GROUP_BYTES: usize = 16 << 20;

/// `rmp_serde` reads a spooled row only up to a depth of 1,024.
const MAX_DEPTH: usize = 1020;

/// Fails if the spool cannot return `value`.
pub(super) fn check_depth(value: Value) -> Result<Value, CodecError> {
    fn exceeds_depth(value: &Value, max_depth: usize) -> bool {
        let is_too_deep = |child| max_depth == 0 || exceeds_depth(child, max_depth - 1);
        match value {
            Value::Array(elements) => elements.iter().any(is_too_deep),
            Value::Object(fields) => fields.values().any(is_too_deep),
            _ => false,
        }
    }
    if exceeds_depth(&value, MAX_DEPTH) {
        return Err(CodecError::new(format!("a value is more than {MAX_DEPTH} levels deep")));
    }
    Ok(value)
}

pub(super) type FixedColumns = &'static [(&'static str, ScalarType)];

/// Each row has the `fixed_columns`, then the fields of one rendered value.
pub(super) struct Table {
    fixed_columns: FixedColumns,
    shape: Shape,
    has_large_row: bool,
}

pub(super) fn encode_row(fixed_values: &[Value], value: &Value) -> io::Result<Vec<u8>> {
    rmp_serde::to_vec(&(fixed_values, value)).map_err(io::Error::other)
}

/// It frees `bytes` before the row is used.
fn decode_row(bytes: Vec<u8>) -> io::Result<(Vec<Value>, Value)> {
    rmp_serde::from_slice(&bytes).map_err(io::Error::other)
}

impl Table {
    /// Finds the columns. Which objects are maps can depend on the order of the rows, so it takes
    /// them sorted, and not in the order of the cut.
    pub fn scan_rows(fixed_columns: FixedColumns, rows: &SpooledRows) -> io::Result<Self> {
        let (mut shape, mut has_large_row) = (RowShape::default(), false);
        rows.visit_rows(|_, bytes| {
            has_large_row |= bytes.len() > ROW_GROUP_BYTES;
            decode_row(bytes).map(|(_, value)| shape.add_row(&value))
        })?;
        Ok(Self { fixed_columns, shape: shape.finish(), has_large_row })
    }

    /// Writes and fsyncs `rows`. pandas shows `attributes` as `DataFrame.attrs`.
    pub fn write_file(
        &self,
        path: &Path,
        rows: &SpooledRows,
        attributes: &Value,
    ) -> io::Result<()> {
        let (sources, mut columns) = self.build_columns();
        let fields = columns.iter().map(Column::build_schema).collect::<Result<_, _>>()?;
        let schema = Arc::new(Type::group_type_builder("schema").with_fields(fields).build()?);
        let properties = build_properties(&schema, self.has_large_row);
        let file = File::create_new(path)?;
        let mut writer = SerializedFileWriter::new(&file, schema, Arc::new(properties))?;
        let mut buffered_bytes = 0;
        rows.visit_rows(|_, bytes| {
            buffered_bytes += bytes.len() + columns.len();
            let (fixed_values, value) = decode_row(bytes)?;
            let fields = sources.iter().map(|source| source.extract_cell(&value));
            let cells = fixed_values.iter().map(Cow::Borrowed).chain(fields);
            for (column, cell) in columns.iter_mut().zip(cells) {
                column.push_value(&cell);
            }
            drop(value);
            if buffered_bytes >= ROW_GROUP_BYTES {
                buffered_bytes = 0;
                write_row_group(&mut writer, &mut columns)?;
            }
            Ok(())
        })?;
        if buffered_bytes > 0 {
            write_row_group(&mut writer, &mut columns)?;
        }
        let descriptions: Vec<_> = columns.iter().filter_map(Column::describe_for_pandas).collect();
        let metadata = json!({"index_columns": [], "columns": descriptions});
        let arrays = self.describe_arrays(&sources, &columns[self.fixed_columns.len()..]);
        for (key, value) in
            [("pandas", &metadata), ("PANDAS_ATTRS", attributes), ("seqmail.arrays", &arrays)]
        {
            writer.append_key_value_metadata(KeyValue::new(key.to_owned(), value.to_string()));
        }
        writer.close()?;
        file.sync_all()
    }

    /// Returns the metadata from which `seqmail.read_table` restores arrays.
    fn describe_arrays(&self, sources: &[ColumnSource], columns: &[Column]) -> Value {
        let mut arrays = serde_json::Map::new();
        for (index, (source, column)) in sources.iter().zip(columns).enumerate() {
            arrays.extend(column.describe_array(self.shape.get_lengths(&source.path)));
            // Such a column follows that of its arrays.
            if source.property == Property::EmptyShapes
                && let Some(layout) = arrays.get_mut(columns[index - 1].get_name())
            {
                layout["empty_shapes"] = column.get_name().into();
            }
        }
        arrays.into()
    }

    /// Returns the source of each column after the fixed ones, and all columns, with distinct names.
    fn build_columns(&self) -> (Vec<ColumnSource>, Vec<Column>) {
        let fields = self.shape.list_columns();
        let fixed = self
            .fixed_columns
            .iter()
            .map(|&(name, scalar)| (name.to_owned(), ColumnType { scalar, list_depth: 0 }));
        let named = fields.iter().map(|(source, column_type)| (source.format_name(), *column_type));
        let mut names = BTreeSet::from(RESERVED_NAMES.map(str::to_owned));
        let columns = fixed
            .chain(named)
            .map(|(name, column_type)| Column::new(claim_name(name, &mut names), column_type));
        let columns = columns.collect();
        (fields.into_iter().map(|(source, _)| source).collect(), columns)
    }
}

/// The writer holds a row's encoding twice, and the plain one has four or eight bytes for any integer.
fn build_properties(schema: &Arc<Type>, has_large_row: bool) -> WriterProperties {
    let mut builder = WriterProperties::builder().set_dictionary_enabled(false);
    for column in SchemaDescriptor::new(schema.clone()).columns() {
        let is_integer =
            matches!(column.physical_type(), PhysicalType::INT32 | PhysicalType::INT64);
        if has_large_row && is_integer && column.max_rep_level() > 0 {
            builder =
                builder.set_column_encoding(column.path().clone(), Encoding::DELTA_BINARY_PACKED);
        }
    }
    builder.build()
}

pub(super) fn write_row_group(
    writer: &mut SerializedFileWriter<&File>,
    columns: &mut [Column],
) -> io::Result<()> {
    let mut row_group = writer.next_row_group()?;
    for column in columns {
        let mut column_writer = row_group.next_column()?.expect("the schema has each column");
        column.write_values(&mut column_writer)?;
        column_writer.close()?;
    }
    Ok(row_group.close().map(drop)?)
}

//! Collects rows on disk, since the columns and the order are known only after the last one, and
//! writes them as a Parquet file.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parquet::basic::{Encoding, Type as PhysicalType};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{SchemaDescriptor, Type};
use serde_json::{Value, json};

use super::column::Column;
use super::shape::{ColumnType, ScalarType, Shape};
use super::source::{ColumnSource, Property};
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

/// The rows of all tables, in an unnamed file.
pub(super) struct Spool {
    file: BufWriter<File>,
    length: u64,
}

/// Where a row is in the spool.
#[derive(Clone, Copy)]
pub(super) struct RowLocation {
    offset: u64,
    length: usize,
}

/// Each row has the `fixed_columns`, then the fields of one rendered value.
pub(super) struct Table {
    fixed_columns: &'static [(&'static str, ScalarType)],
    shape: Shape,
}

impl Spool {
    pub fn create(directory: &Path) -> io::Result<Self> {
        let file = BufWriter::new(tempfile::tempfile_in(directory)?);
        Ok(Self { file, length: 0 })
    }

    fn append_row(&mut self, row: (&[Value], &Value)) -> io::Result<RowLocation> {
        self.append_bytes(&rmp_serde::to_vec(&row).map_err(io::Error::other)?)
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<RowLocation> {
        self.file.write_all(bytes)?;
        let location = RowLocation { offset: self.length, length: bytes.len() };
        self.length += bytes.len() as u64;
        Ok(location)
    }

    fn read_row(&mut self, location: RowLocation) -> io::Result<(Vec<Value>, Value)> {
        let mut bytes = Vec::new();
        self.read_bytes(location, &mut bytes)?;
        rmp_serde::from_slice(&bytes).map_err(io::Error::other)
    }

    /// Replaces the content of `bytes`.
    pub fn read_bytes(&mut self, location: RowLocation, bytes: &mut Vec<u8>) -> io::Result<()> {
        self.file.flush()?;
        bytes.resize(location.length, 0);
        self.file.get_ref().read_exact_at(bytes, location.offset)
    }
}

impl Table {
    pub fn new(fixed_columns: &'static [(&'static str, ScalarType)]) -> Self {
        Self { fixed_columns, shape: Shape::default() }
    }

    pub fn add_row(
        &mut self,
        fixed_values: &[Value],
        value: &Value,
        spool: &mut Spool,
    ) -> io::Result<RowLocation> {
        self.shape.add_value(value);
        spool.append_row((fixed_values, value))
    }

    /// Writes and fsyncs `rows`. pandas shows `attributes` as `DataFrame.attrs`.
    pub fn write_file(
        &self,
        path: &Path,
        rows: &[RowLocation],
        attributes: &Value,
        spool: &mut Spool,
    ) -> io::Result<()> {
        let (sources, mut columns) = self.build_columns();
        let fields = columns.iter().map(Column::build_schema).collect::<Result<_, _>>()?;
        let schema = Arc::new(Type::group_type_builder("schema").with_fields(fields).build()?);
        let has_large_row = rows.iter().any(|row| row.length > ROW_GROUP_BYTES);
        let properties = build_properties(&schema, has_large_row);
        let file = File::create_new(path)?;
        let mut writer = SerializedFileWriter::new(&file, schema, Arc::new(properties))?;
        let mut buffered_bytes = 0;
        for (index, location) in rows.iter().enumerate() {
            let (fixed_values, value) = spool.read_row(*location)?;
            let fields = sources.iter().map(|source| source.extract_cell(&value));
            let cells = fixed_values.iter().map(Cow::Borrowed).chain(fields);
            for (column, cell) in columns.iter_mut().zip(cells) {
                column.push_value(&cell);
            }
            drop(value);
            buffered_bytes += location.length + columns.len();
            if buffered_bytes >= ROW_GROUP_BYTES || index + 1 == rows.len() {
                buffered_bytes = 0;
                write_row_group(&mut writer, &mut columns)?;
            }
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

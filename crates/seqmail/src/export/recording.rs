//! Writes a recorder's rows as a Parquet file, by step and key. An array is one flat list.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;
use serde_json::{Map, Value, json};

use super::column::Column;
use super::shape::{ColumnType, ScalarType};
use super::table::{RESERVED_NAMES, ROW_GROUP_BYTES, RowLocation, Spool, write_row_group};
use crate::recorder::{ElementType, Number, RecordedArray, RecordedRow};
use crate::render::claim_name;

#[derive(Default)]
pub(super) struct Recording {
    attributes: Vec<Attribute>,
    /// With each one's step and key.
    rows: Vec<(u64, u64, RowLocation)>,
}

/// What holds all of an attribute's values so far.
struct Attribute {
    name: String,
    element_type: ElementType,
    /// `None` if it varies. Another column then has each row's.
    shape: Option<Vec<usize>>,
}

impl Recording {
    pub fn spool_row(key: u64, payload: &[u8], spool: &mut Spool) -> io::Result<RowLocation> {
        spool.append_bytes(&[&key.to_le_bytes(), payload].concat())
    }

    /// Finds the columns and the order of `rows`, which are results of `spool_row`.
    pub fn scan_rows(rows: &[RowLocation], spool: &mut Spool) -> io::Result<Self> {
        let (mut recording, mut buffer) = (Self::default(), Vec::new());
        for &location in rows {
            let (key, RecordedRow { step, arrays }) = read_row(location, spool, &mut buffer)?;
            recording.add_attributes(arrays);
            recording.rows.push((step, key, location));
        }
        recording.rows.sort_unstable_by_key(|&(step, key, _)| (step, key));
        recording.attributes.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(recording)
    }

    fn add_attributes(&mut self, arrays: Vec<RecordedArray>) {
        for RecordedArray { name, element_type, shape, .. } in arrays {
            match self.attributes.iter_mut().find(|attribute| attribute.name == name) {
                Some(attribute) => {
                    attribute.element_type = find_common_type(attribute.element_type, element_type);
                    attribute.shape.take_if(|other| *other != shape);
                }
                None => {
                    let name = name.to_owned();
                    self.attributes.push(Attribute { name, element_type, shape: Some(shape) });
                }
            }
        }
    }

    /// Writes and fsyncs the file. pandas shows `run_attributes` as `DataFrame.attrs`.
    pub fn write_file(
        &self,
        path: &Path,
        run_attributes: &Value,
        spool: &mut Spool,
    ) -> io::Result<()> {
        let (mut columns, layouts) = self.build_columns();
        let fields = columns.iter().map(Column::build_schema).collect::<Result<_, _>>()?;
        let schema = Arc::new(Type::group_type_builder("schema").with_fields(fields).build()?);
        // Readers select row groups by step, and statistics of the values would only cost time.
        let properties = (WriterProperties::builder().set_dictionary_enabled(false))
            .set_statistics_enabled(EnabledStatistics::None)
            .set_column_statistics_enabled("step".into(), EnabledStatistics::Chunk);
        let file = File::create_new(path)?;
        let mut writer = SerializedFileWriter::new(&file, schema, Arc::new(properties.build()))?;
        let (mut buffered_bytes, mut payload) = (0, Vec::new());
        for (index, &(step, key, location)) in self.rows.iter().enumerate() {
            let (_, row) = read_row(location, spool, &mut payload)?;
            self.push_row(&mut columns, [step, key], &row);
            buffered_bytes += payload.len() + size_of::<u64>();
            if buffered_bytes >= ROW_GROUP_BYTES || index + 1 == self.rows.len() {
                buffered_bytes = 0;
                write_row_group(&mut writer, &mut columns)?;
            }
        }
        let descriptions: Vec<_> = columns.iter().filter_map(Column::describe_for_pandas).collect();
        let metadata = json!({"index_columns": [], "columns": descriptions});
        for (key, value) in [
            ("pandas", &metadata),
            ("PANDAS_ATTRS", run_attributes),
            ("seqmail.recording", &layouts),
        ] {
            writer.append_key_value_metadata(KeyValue::new(key.to_owned(), value.to_string()));
        }
        writer.close()?;
        file.sync_all()
    }

    /// Also returns the metadata from which `seqmail.read_recording` restores arrays.
    fn build_columns(&self) -> (Vec<Column>, Value) {
        let mut names = BTreeSet::from(RESERVED_NAMES.map(str::to_owned));
        let (mut columns, mut layouts) = (Vec::new(), Map::new());
        let mut add_column = |name: String, scalar, is_list: bool| {
            let name = claim_name(name, &mut names);
            columns
                .push(Column::new(name.clone(), ColumnType { scalar, list_depth: is_list.into() }));
            name
        };
        add_column("step".to_owned(), ScalarType::Signed, false);
        add_column("actor_key".to_owned(), ScalarType::Unsigned, false);
        for Attribute { name, element_type, shape } in &self.attributes {
            let is_list = shape.as_ref().is_none_or(|shape| !shape.is_empty());
            let column = add_column(name.clone(), convert_type(*element_type), is_list);
            let shape_column = (shape.is_none())
                .then(|| add_column(format!("{name}.$shape"), ScalarType::Signed, true));
            let layout = json!({"column": column, "shape": shape, "shape_column": shape_column});
            layouts.insert(name.clone(), layout);
        }
        (columns, layouts.into())
    }

    fn push_row(&self, columns: &mut [Column], step_and_key: [u64; 2], row: &RecordedRow) {
        let mut columns = columns.iter_mut();
        for (number, column) in step_and_key.into_iter().zip(&mut columns) {
            column.push_numbers(Some([Number::Integer(number.into())].into_iter()));
        }
        for Attribute { name, shape, .. } in &self.attributes {
            let array = row.arrays.iter().rfind(|array| array.name == name);
            let mut take_column = || columns.next().expect("each attribute has its columns");
            take_column().push_numbers(array.map(RecordedArray::iter_numbers));
            if shape.is_none() {
                let convert = |length: &usize| Number::Integer(*length as i128);
                take_column().push_numbers(array.map(|array| array.shape.iter().map(convert)));
            }
        }
    }
}

fn read_row<'a>(
    location: RowLocation,
    spool: &mut Spool,
    buffer: &'a mut Vec<u8>,
) -> io::Result<(u64, RecordedRow<'a>)> {
    spool.read_bytes(location, buffer)?;
    let (key, payload) = buffer.split_first_chunk().expect("a spooled row starts with its key");
    Ok((u64::from_le_bytes(*key), RecordedRow::decode(payload).map_err(io::Error::other)?))
}

/// Like NumPy's promotion, with only the widest types as results. It does not depend on the order.
fn find_common_type(left: ElementType, right: ElementType) -> ElementType {
    let exceeds_i64 = |it| matches!(it, ElementType::U64 | ElementType::F32 | ElementType::F64);
    if left == right {
        left
    } else if exceeds_i64(left) || exceeds_i64(right) {
        ElementType::F64
    } else {
        ElementType::I64
    }
}

fn convert_type(element_type: ElementType) -> ScalarType {
    use ElementType::*;
    let bit_count = 8 * element_type.get_byte_count() as i8;
    match element_type {
        Bool => ScalarType::Bool,
        I8 | I16 | I32 => ScalarType::SmallInteger { bit_count, is_signed: true },
        U8 | U16 | U32 => ScalarType::SmallInteger { bit_count, is_signed: false },
        I64 => ScalarType::Signed,
        U64 => ScalarType::Unsigned,
        F32 => ScalarType::Float32,
        F64 => ScalarType::Float,
    }
}

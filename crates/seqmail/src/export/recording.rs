//! Writes a recorder's rows as a Parquet file, by step and key. An array is one flat list.

use std::collections::{BTreeMap, BTreeSet};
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
use super::recorded_type::RecordedTypes;
use super::shape::{ColumnType, ScalarType};
use super::spool::{SortKey, SpooledRows};
use super::table::{RESERVED_NAMES, ROW_GROUP_BYTES, write_row_group};
use crate::recorder::{Number, RecordedArray, RecordedRow};
use crate::render::claim_name;

#[derive(Clone, Default)]
pub(super) struct Recording {
    attributes: BTreeMap<String, Attribute>,
}

/// What holds all of an attribute's values so far.
#[derive(Clone)]
struct Attribute {
    types: RecordedTypes,
    /// `None` if it varies. Another column then has each row's.
    shape: Option<Vec<usize>>,
}

impl Recording {
    /// Returns the key under which `write_file` expects `payload`.
    pub fn add_row(&mut self, actor_key: u64, payload: &[u8]) -> io::Result<SortKey> {
        let RecordedRow { step, arrays } = decode_row(payload)?;
        for array in arrays {
            match self.attributes.get_mut(array.name) {
                Some(attribute) => {
                    attribute.types.add_type(&array);
                    attribute.shape.take_if(|shape| *shape != array.shape);
                }
                None => {
                    let mut types = RecordedTypes::default();
                    types.add_type(&array);
                    let attribute = Attribute { types, shape: Some(array.shape) };
                    self.attributes.insert(array.name.to_owned(), attribute);
                }
            }
        }
        Ok([step, actor_key, 0])
    }

    /// Writes and fsyncs the file. pandas shows `run_attributes` as `DataFrame.attrs`.
    pub fn write_file(
        &self,
        path: &Path,
        rows: &SpooledRows,
        run_attributes: &Value,
    ) -> io::Result<()> {
        let (mut columns, layouts) = self.scan_mixed_values(rows)?.build_columns();
        let fields = columns.iter().map(Column::build_schema).collect::<Result<_, _>>()?;
        let schema = Arc::new(Type::group_type_builder("schema").with_fields(fields).build()?);
        // Readers select row groups by step, and statistics of the values would only cost time.
        let properties = (WriterProperties::builder().set_dictionary_enabled(false))
            .set_statistics_enabled(EnabledStatistics::None)
            .set_column_statistics_enabled("step".into(), EnabledStatistics::Chunk);
        let file = File::create_new(path)?;
        let mut writer = SerializedFileWriter::new(&file, schema, Arc::new(properties.build()))?;
        let mut buffered_bytes = 0;
        rows.visit_rows(|[step, key, _], payload| {
            self.push_row(&mut columns, [step, key], &decode_row(&payload)?);
            buffered_bytes += payload.len() + size_of::<u64>() + columns.len();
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

    /// Only the type of an attribute with several depends on its values.
    fn scan_mixed_values(&self, rows: &SpooledRows) -> io::Result<Self> {
        let mut recording = self.clone();
        if self.attributes.values().any(|attribute| attribute.types.is_mixed()) {
            rows.visit_rows(|_, payload| {
                for array in decode_row(&payload)?.arrays {
                    let attribute = recording.attributes.get_mut(array.name);
                    attribute.expect("`add_row` has added it").types.add_values(&array);
                }
                Ok(())
            })?;
        }
        Ok(recording)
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
        for (name, Attribute { types, shape }) in &self.attributes {
            let is_list = shape.as_ref().is_none_or(|shape| !shape.is_empty());
            let column = add_column(name.clone(), types.choose_column_type(), is_list);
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
        for (name, Attribute { shape, .. }) in &self.attributes {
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

fn decode_row(payload: &[u8]) -> io::Result<RecordedRow<'_>> {
    RecordedRow::decode(payload).map_err(io::Error::other)
}

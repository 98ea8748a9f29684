//! Refuses a table whose rows are all valid edges, but whose shape has another ordinary reading.

use super::columns::COLUMNS_REMEDY;
use super::fields::{Splitter, parse_key, parse_number};
use super::layout::Layout;
use super::numbers::may_be_number;
use super::{RowOptions, TopologyError};

#[derive(Default)]
pub struct Shape {
    has_numeric_text_ids: bool,
    pub row_count: u64,
    first_line_number: u64,
    /// The first three fields, where they are integers.
    first_row: [Option<u64>; 3],
    /// The largest id after the first row.
    max_id: u64,
    /// Whether a third candidate column has a value that may be an id, and one that proves it has none.
    has_third_id: bool,
    has_third_weight: bool,
}

impl Shape {
    pub fn new(options: &RowOptions) -> Self {
        Self { has_numeric_text_ids: options.has_text_ids == Some(true), ..Self::default() }
    }

    #[inline]
    pub fn add_row(
        &mut self,
        edge: [u64; 2],
        row: &Splitter,
        layout: &Layout,
        line_number: u64,
    ) -> Result<(), String> {
        if self.row_count == 0 {
            self.first_line_number = line_number;
            self.first_row = [0, 1, 2].map(|index| parse_key(row.get_field(index)).ok());
        } else {
            self.max_id = self.max_id.max(edge[0]).max(edge[1]);
        }
        self.row_count += 1;
        let [first, second, ref others @ ..] = layout.id_candidates[..] else { return Ok(()) };
        if layout.empty_columns.iter().any(|index| !row.get_field(*index).is_empty()) {
            return Err("the first row leaves one of these fields empty; set `columns`".to_owned());
        }
        if let Some(index) =
            others.first().filter(|_| !self.has_third_weight && !layout.has_attributes)
        {
            let (ids, field) =
                ([first, second].map(|index| row.get_field(index)), row.get_field(*index));
            let is_digits = |field: &[u8]| field.iter().all(u8::is_ascii_digit);
            let is_number = may_be_number(&String::from_utf8_lossy(field));
            // One program writes both ids in one notation.
            let may_be_id = match layout.has_text_ids {
                true => !field.is_empty() && (!is_number || self.has_numeric_text_ids),
                false => parse_key(field).is_ok() && ids.map(is_digits).contains(&is_digits(field)),
            };
            self.has_third_id |= may_be_id;
            self.has_third_weight |= is_number && !may_be_id;
        }
        Ok(())
    }

    pub fn check(&self, layout: &Layout, options: &RowOptions) -> Result<(), TopologyError> {
        let Layout { names, id_candidates, has_text_ids, .. } = layout;
        let has_names =
            names.iter().skip(1).any(|name| !name.is_empty() && parse_number(name).is_none());
        let is_numeric = !has_text_ids
            && (id_candidates.len() == 2 || self.has_third_id || self.has_third_weight);
        let other_count = self.row_count.saturating_sub(1);
        let is_size_line = match self.first_row {
            [Some(row_count), Some(column_count), Some(count)] if row_count == column_count => {
                count == other_count && self.max_id <= row_count
            }
            [Some(key_count), Some(count), _] => count == other_count && self.max_id <= key_count,
            _ => false,
        };
        let reason = if options.is_adjacency_list {
            return Ok(());
        } else if self.row_count == 0 {
            return Err(TopologyError::NoEdges);
        } else if is_size_line
            && other_count > 1
            && names.is_empty()
            && options.has_header.is_none()
            && !has_text_ids
        {
            "the row may be an edge, or the numbers of keys and edges; set `has_header` to false for \
             an edge, or else `skipped_line_count`"
                .to_owned()
        } else if is_numeric
            && !has_names
            && options.weight.is_none()
            && self.row_count == id_candidates.len() as u64
        {
            format!("a square table of numbers may be a matrix; {COLUMNS_REMEDY}")
        } else if self.has_third_id && !self.has_third_weight {
            format!("three columns may hold ids, so the first may be a row index; {COLUMNS_REMEDY}")
        } else {
            return Ok(());
        };
        Err(TopologyError::Line { line_number: self.first_line_number, reason })
    }
}

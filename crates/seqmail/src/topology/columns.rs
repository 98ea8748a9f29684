//! The key columns that a caller selects, and the alignment of a header's names with the rows.

use std::collections::HashSet;

use super::direction::{find_directed_columns, find_named_columns, normalize_name};
use super::fields::WHITESPACE;
use super::lines::Line;
use super::{EdgeColumn, TopologyError};

/// Columns that never hold keys. `unnamed0` is pandas' index after one more round trip.
const OTHER_NAMES: [&str; 10] =
    ["", "unnamed0", "index", "idx", "id", "row", "edge", "edgeid", "weight", "delay"];

/// The source and the target, if the caller set `columns`.
#[derive(Clone, Copy)]
pub struct Selection<'a>(pub Option<&'a [EdgeColumn; 2]>);

impl Selection<'_> {
    /// `None` unless both columns are selected by index.
    pub fn get_indexes(self) -> Option<[usize; 2]> {
        self.resolve_names(&[]).ok().flatten()
    }

    pub fn has_names(self) -> bool {
        self.0.into_iter().flatten().any(|column| matches!(column, EdgeColumn::Name(_)))
    }

    /// Returns the indexes of the selected columns under the header `names`.
    pub fn resolve_names(self, names: &[String]) -> Result<Option<[usize; 2]>, String> {
        let Some([source, target]) = self.0 else { return Ok(None) };
        let resolve = |column: &EdgeColumn| match column {
            EdgeColumn::Index(index) => Ok(*index),
            EdgeColumn::Name(name) => (names.iter().position(|other| other == name))
                .ok_or_else(|| format!("there is no column {name:?}, only {names:?}")),
        };
        Ok(Some([resolve(source)?, resolve(target)?]))
    }

    /// Returns the key columns if `fields` has the selected names, or else a source and a target.
    pub fn find_named_columns(self, fields: &[String]) -> Option<[usize; 2]> {
        if self.has_names() { self.resolve_names(fields).ok()? } else { find_named_columns(fields) }
    }

    /// Like `find_named_columns`, by the rule of `direction::find_directed_columns`.
    pub fn find_directed_columns(self, fields: &[String]) -> Option<[usize; 2]> {
        if self.has_names() {
            self.find_named_columns(fields)
        } else {
            find_directed_columns(fields)
        }
    }
}

/// The rows of the sample.
pub struct Table<'a> {
    pub first_line: &'a Line,
    pub rows: &'a [Vec<String>],
    pub delimiter: u8,
    pub is_id: fn(&str) -> bool,
}

impl Table<'_> {
    /// Takes the majority, so that a damaged field does not change the type of a column.
    pub fn has_ids(&self, column: usize) -> bool {
        let fields = self.rows.iter().filter_map(|row| row.get(column));
        let fields = fields.filter(|field| !field.is_empty());
        2 * fields.clone().filter(|field| (self.is_id)(field)).count() > fields.count()
    }

    /// Inserts an empty name for a row index that `header` leaves out, as R and pandas do. A short
    /// header may also lack its last names, so this fails if both alignments fit the rows.
    pub fn align_names(
        &self,
        header: &Line,
        names: &mut Vec<String>,
        selection: Selection,
    ) -> Result<(), TopologyError> {
        let is_row_number = [0_usize, 1].into_iter().any(|start| {
            self.rows
                .iter()
                .zip(start..)
                .all(|(row, number)| row.first() == Some(&number.to_string()))
        });
        let mut field_count = self.rows.iter().map(Vec::len).max().unwrap_or(0);
        // An empty last column must not hide a row index.
        if is_row_number
            && self.rows.len() > 1
            && field_count == names.len()
            && self.delimiter != WHITESPACE
            && self.first_line.text.ends_with(&[self.delimiter])
        {
            field_count += 1;
        }
        let offset = field_count.saturating_sub(names.len());
        let has_empty_last_name =
            self.delimiter != WHITESPACE && header.text.ends_with(&[self.delimiter]);
        if offset == 0 || has_empty_last_name || header.get_comment().is_some() {
            return Ok(());
        }
        let mut candidates = (0..names.len()).filter(|column| !is_other_name(&names[*column]));
        let columns = (selection.find_named_columns(names))
            .or_else(|| Some([candidates.next()?, candidates.next()?]))
            .unwrap_or([0, 1]);
        let has_ids = |offset| columns.iter().all(|column| self.has_ids(column + offset));
        // R quotes the values of an index, and pandas indents the header.
        let is_marked = self.first_line.text.starts_with(b"\"") || header.text.starts_with(b" ");
        // An index leaves few short rows, and a note after some edges leaves many.
        let long_row_count = self.rows.iter().filter(|row| row.len() > names.len()).count();
        let has_long_rows = 2 * long_row_count >= self.rows.len();
        let is_index_shaped = offset == 1 && has_long_rows && is_unique(self.rows, 0);
        let has_index = match selection.get_indexes() {
            _ if is_index_shaped && is_marked => true,
            Some(indexes) if indexes.contains(&0) => false,
            _ if !has_ids(offset) || !(has_long_rows || is_unique(self.rows, 0)) => false,
            _ if !has_ids(0) => true,
            // Under two names, the rows may be a ring with unnamed integer weights.
            _ if is_index_shaped && is_row_number && names.len() > 2 => true,
            Some(indexes) => !indexes.iter().all(|index| columns.contains(index)),
            None => {
                let cause = if is_unique(self.rows, 0) {
                    "no value repeats in the first column, and the header"
                } else {
                    "the header"
                };
                return Err(header.build_error(format!(
                    "{cause} has {} names for {field_count} fields, so the rows may start with an \
                     index; name every column, or set `columns` to indexes",
                    names.len()
                )));
            }
        };
        if has_index {
            names.splice(..0, vec![String::new(); offset]);
        }
        Ok(())
    }
}

pub fn is_other_name(name: &str) -> bool {
    OTHER_NAMES.contains(&&*normalize_name(name))
}

pub fn is_unique(rows: &[Vec<String>], column: usize) -> bool {
    rows.iter().map(|row| row.get(column)).collect::<HashSet<_>>().len() == rows.len()
}

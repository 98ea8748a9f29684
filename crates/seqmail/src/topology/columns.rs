//! Chooses the source, the target and the weight among a table's columns.

use super::direction::{find_direction, find_named_columns, has_direction_word, normalize_name};
use super::fields::{is_attributes, parse_number};
use super::{EdgeColumn, RowOptions};

/// Columns that never hold ids. `unnamed0` is pandas' index after one more round trip.
const OTHER_NAMES: [&str; 10] =
    ["", "unnamed0", "index", "idx", "id", "row", "edge", "edgeid", "weight", "delay"];

pub const COLUMNS_REMEDY: &str = "set `is_adjacency_list` if each row has a source and all its \
    targets, or `columns` if each row is one edge; an adjacency matrix is not an edge list";

impl EdgeColumn {
    /// Letter case and a leading `#` matter only if several of `names` differ in nothing else.
    pub fn find_index(&self, names: &[String]) -> Result<usize, String> {
        let name = match self {
            Self::Index(index) => return Ok(*index),
            Self::Name(name) => name,
        };
        let normalize = |name: &str| name.trim_start_matches('#').trim().to_lowercase();
        let mut indexes: Vec<_> =
            (0..names.len()).filter(|index| normalize(&names[*index]) == normalize(name)).collect();
        if indexes.len() > 1 && names.contains(name) {
            indexes.retain(|index| names[*index] == *name);
        }
        match indexes[..] {
            [index] => Ok(index),
            [] => Err(format!("there is no column {name:?}, only {names:?}")),
            _ => Err(format!("several of the columns {names:?} match {name:?}; use an index")),
        }
    }

    /// Returns the index of `column`, which by default is the one named `weight`, if there is one.
    pub fn find_weight_index(
        column: Option<&Self>,
        names: &[String],
    ) -> Result<Option<usize>, String> {
        let find = |expected| {
            (names.iter().position(|name| name.trim().to_lowercase() == expected))
                .or_else(|| names.iter().position(|name| normalize_name(name) == expected))
        };
        let index = column.map(|column| column.find_index(names)).transpose()?;
        Ok(index.or(find("weight")).or(find("weights")))
    }
}

impl RowOptions {
    /// Returns `columns`, if both are indexes.
    pub(super) fn get_column_indexes(&self) -> Option<[usize; 2]> {
        self.resolve_columns(&[]).ok()?
    }

    pub(super) fn resolve_columns(&self, names: &[String]) -> Result<Option<[usize; 2]>, String> {
        let Some([source, target]) = &self.columns else { return Ok(None) };
        Ok(Some([source.find_index(names)?, target.find_index(names)?]))
    }

    pub(super) fn has_column_names(&self) -> bool {
        self.columns.is_some() && self.get_column_indexes().is_none()
    }

    /// Whether `fields` has the names in `columns`, or else names a source and a target.
    pub(super) fn has_id_names(&self, fields: &[String]) -> bool {
        match self.has_column_names() {
            true => self.resolve_columns(fields).is_ok(),
            false => {
                find_named_columns(fields).is_some()
                    && !fields.iter().any(|field| is_attributes(field.as_bytes()))
            }
        }
    }

    /// An index in `columns` or `weight` counts a row index, which a data frame's `iloc` does not.
    pub(super) fn check_column_indexes(&self, names: &[String]) -> Result<(), String> {
        let columns = self.columns.iter().flatten().chain(&self.weight);
        let mut indexes = columns.filter_map(|column| column.find_index(&[]).ok());
        let remedy = match self.has_index {
            Some(true) if indexes.any(|index| index == 0) => "count the other columns from 1",
            None if names.first().is_some_and(String::is_empty)
                && indexes.max().is_some_and(|index| index + 1 < names.len()) =>
            {
                "check that they count it, and set `has_index`"
            }
            _ => return Ok(()),
        };
        Err(format!("for indexes in `columns` and `weight`, the row index is column 0; {remedy}"))
    }

    /// Lists the columns that may hold ids. `names` is empty without a header.
    pub(super) fn list_id_candidates(&self, names: &[String], first_row: &[String]) -> Vec<usize> {
        let weight_index = self.weight.as_ref().and_then(|column| column.find_index(names).ok());
        let is_candidate = |index: &usize| {
            Some(*index) != weight_index
                && (*index > 0 || self.has_index != Some(true))
                && names
                    .get(*index)
                    .map_or_else(|| !first_row[*index].is_empty(), |name| !is_other_name(name))
        };
        (0..names.len().max(first_row.len())).filter(is_candidate).collect()
    }
}

/// Returns the source and the target among the `candidates` of a table that does not name both.
pub fn choose_columns(names: &[String], candidates: &[usize]) -> Result<[usize; 2], String> {
    let ([first, second] | [first, second, _]) = *candidates else {
        let count = candidates.len();
        return Err(format!(
            "expected 2 or 3 columns, or a header that names the source and the target, not {count} columns; {COLUMNS_REMEDY}"
        ));
    };
    let pair = [first, second];
    let get_name = |index: usize| names.get(index).map_or("", String::as_str);
    let is_directed = |index: &usize| has_direction_word(get_name(*index));
    find_direction(pair.map(get_name))
        .filter(|_| pair.iter().all(is_directed) || !candidates[2..].iter().any(is_directed))
        .map(|order| order.map(|index| pair[index]))
        .ok_or_else(|| {
            format!(
                "cannot tell the source and the target among the columns {names:?}; set `columns`"
            )
        })
}

pub fn is_other_name(name: &str) -> bool {
    OTHER_NAMES.contains(&&*normalize_name(name))
}

/// Whether `fields` may be what pandas calls unnamed columns: the numbers from 0 in order, or in any
/// order beside a name.
pub fn may_be_pandas_header(fields: &[String]) -> bool {
    let mut numbers: Vec<_> =
        fields.iter().filter(|field| parse_number(&field.replace(',', ".")).is_some()).collect();
    if numbers.len() < fields.len() {
        numbers.sort_by_key(|number| (number.len(), *number));
    }
    numbers.len() > 1
        && numbers.iter().zip(0..).all(|(number, index)| **number == index.to_string())
}

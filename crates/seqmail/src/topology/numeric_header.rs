//! Decides whether a first row of two integers is an edge, or a header that looks like one.
//!
//! pandas names unnamed columns `0,1`, and some formats start with the numbers of keys and edges.
//! No property of the graph proves that such a row is an edge, so it is refused.
//! `journal/edge-lists.md` has the other rules that were considered.

use super::columns::is_other_name;
use super::fields::{is_attributes, parse_number};
use super::weights::is_missing_value;

/// Whether each field is its own index or, after the first two, the name of an added column.
pub(super) fn may_be_pandas_header(fields: &[String]) -> bool {
    (fields.iter().enumerate())
        .all(|(index, field)| *field == index.to_string() || (index >= 2 && is_name(field)))
}

/// pandas names unnamed columns by number, after a name for its index: `,0,1` or `id,0,1`. A first row
/// with text may also be a labeled edge, so it needs a numeric index or a name above numbers.
pub(super) fn has_numbered_header(rows: &[Vec<String>]) -> bool {
    may_be_indexed_header(rows)
        && (!rows[0].iter().any(|field| is_name(field))
            || has_numeric_first_column(&rows[1..])
            || (0..rows[0].len()).any(|column| is_name_of_numbers(rows, column)))
}

pub(super) fn has_numeric_first_column(rows: &[Vec<String>]) -> bool {
    rows.iter().all(|row| row.first().is_some_and(|field| parse_number(field).is_some()))
}

fn may_be_indexed_header(rows: &[Vec<String>]) -> bool {
    let [first, second, ..] = rows else { return false };
    matches!(&first[..], [_, names @ ..] if may_be_pandas_header(names))
        && is_other_name(&first[0])
        && second.first().is_some_and(|field| !field.is_empty())
        && !has_repeated_label(rows)
}

/// Whether the first row has the numbers from 0 in any order, and a name or an index above numbers.
fn may_be_reordered_header(rows: &[Vec<String>]) -> bool {
    let [first, _, ..] = rows else { return false };
    let number_count = first.iter().filter(|field| parse_number(field).is_some()).count();
    (0..number_count).all(|number| first.contains(&number.to_string()))
        && ((first[0].is_empty() && has_numeric_first_column(&rows[1..]))
            || (0..first.len()).any(|column| is_name_of_numbers(rows, column)))
}

/// Whether a text field of the first row recurs in its column, other than in a copy of that row.
fn has_repeated_label(rows: &[Vec<String>]) -> bool {
    rows[0].iter().enumerate().any(|(column, field)| {
        is_name(field) && rows.iter().any(|row| row.get(column) == Some(field) && *row != rows[0])
    })
}

/// Whether `column` has text in the first row, and numbers but no text in the rows that differ from it.
pub(super) fn is_name_of_numbers(rows: &[Vec<String>], column: usize) -> bool {
    let mut fields = rows.iter().filter(|row| **row != rows[0]).filter_map(|row| row.get(column));
    is_name(&rows[0][column])
        && fields.clone().any(|field| parse_number(&field.replace(',', ".")).is_some())
        && !fields.any(|field| is_name(field))
}

fn is_name(field: &str) -> bool {
    field.replace(',', ".").parse::<f64>().is_err()
        && !is_missing_value(field)
        && field != "?"
        && !is_attributes(field.as_bytes())
}

/// The first edge, and a summary of the others.
#[derive(Default)]
pub(super) struct FirstEdge {
    edge: Option<[u64; 2]>,
    other_count: u64,
    min_other_key: Option<u64>,
    max_other_key: u64,
    /// The index of its first repetition among the others.
    repetition_index: Option<u64>,
}

impl FirstEdge {
    #[inline]
    pub fn add_edge(&mut self, edge: [u64; 2]) {
        let Some(first) = self.edge else { return self.edge = Some(edge) };
        if edge == first {
            self.repetition_index.get_or_insert(self.other_count);
        }
        self.other_count += 1;
        self.min_other_key = Some(self.min_other_key.unwrap_or(u64::MAX).min(edge[0]).min(edge[1]));
        self.max_other_key = self.max_other_key.max(edge[0]).max(edge[1]);
    }

    /// Returns the header that the edge may be. `text` is its line, and `rows` are the sample,
    /// which starts with it.
    pub fn find_header(&self, text: &[u8], rows: &[Vec<String>]) -> Option<&'static str> {
        let [key_count, edge_count] = self.edge?;
        let fields = &rows.first()?[..];
        let mut text_columns = (0..fields.len()).filter(|column| is_name(&fields[*column]));
        // `0 1` is the first line of most files from NetworkX and `numpy.savetxt`.
        let is_usual_edge = text == b"0 1" || text_columns.clone().next().is_some();
        let is_from_pandas = may_be_pandas_header(fields)
            && !has_repeated_label(rows)
            && (!is_usual_edge
                || !self.is_numbered_from_zero()
                || text_columns.any(|column| is_name_of_numbers(rows, column)));
        let has_counts =
            edge_count == self.other_count && edge_count > 1 && self.max_other_key <= key_count;
        let has_matrix_size = key_count == edge_count
            && self.max_other_key <= key_count
            && self.other_count > 1
            && matches!(fields, [_, _, entry_count] if *entry_count == self.other_count.to_string());
        match self.repetition_index {
            _ if has_matrix_size => Some("the size line of a Matrix Market file"),
            // Both readings give the same graph. A later repeat may be a concatenated file's header.
            Some(0) if fields.len() == 2 => None,
            _ if is_from_pandas || may_be_indexed_header(rows) || may_be_reordered_header(rows) => {
                Some("the header that pandas writes for unnamed columns")
            }
            None if has_counts => Some("the numbers of keys and edges"),
            _ => None,
        }
    }

    /// Whether the other edges fit a graph that has the edge from 0 to 1.
    fn is_numbered_from_zero(&self) -> bool {
        match self.min_other_key {
            None | Some(0 | 1) => true,
            // The edge is isolated, which is doubtful unless the keys from 2 can all be connected,
            // or all be in disjoint pairs.
            Some(min_key) => {
                min_key == 2
                    && (self.max_other_key <= self.other_count + 2
                        || self.max_other_key == 2 * self.other_count + 1)
            }
        }
    }
}

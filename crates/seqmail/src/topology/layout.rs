//! What the header and the first edge say about the rows of an edge list.

use super::columns::{choose_columns, is_other_name};
use super::direction::{find_named_columns, normalize_name};
use super::fields::{Splitter, WHITESPACE, is_attributes};
use super::header::{Head, Row};
use super::lines::Line;
use super::numbers::may_be_number;
use super::{EdgeColumn, RowOptions, TopologyError};

pub const LAYOUT_ADVICE: &str =
    "; if the file was misread, set `skipped_line_count` or `delimiter`";

#[derive(Default)]
pub struct Layout {
    pub delimiter: u8,
    /// The index of the first line that is an edge, or a comment that may be one.
    pub start_index: usize,
    /// The index of the header, unless it is a comment.
    pub header_index: Option<usize>,
    /// One for each field, or empty without a header.
    pub names: Vec<String>,
    pub field_count: usize,
    /// The source and the target.
    pub columns: [usize; 2],
    /// The columns that may hold ids. Empty if `columns` or their names have selected two.
    pub id_candidates: Vec<usize>,
    pub weight_index: Option<usize>,
    /// The columns before the target that the first row of a table without names leaves empty.
    pub empty_columns: Vec<usize>,
    pub has_text_ids: bool,
    /// Whether each row ends with a dictionary from `networkx.write_edgelist`.
    pub has_attributes: bool,
}

impl Layout {
    pub fn new(head: &Head) -> Result<Self, TopologyError> {
        if head.options.is_adjacency_list {
            return Self::for_adjacency_list(head);
        }
        let (header, edge) = head.find_first_rows()?;
        let mut layout =
            Self { delimiter: edge.delimiter, field_count: edge.fields.len(), ..Self::default() };
        let mut line_index = edge.index;
        if let Some(header) = header {
            (layout.header_index, layout.start_index) = (Some(header.index), header.index + 1);
            (line_index, layout.names) = (header.index, align_names(head, header, &edge)?);
        } else if let Some(header) = head.find_commented_header(&edge)? {
            if head.has_direction(&header.fields) {
                layout.start_index = header.index + 1;
            }
            (line_index, layout.names) = (header.index, header.fields);
        }
        layout.has_attributes = layout.header_index.is_none()
            && matches!(&edge.fields[..], [_, _, last] if is_attributes(last.as_bytes()));
        (layout.assign_columns(&edge.fields, head.options))
            .map_err(|reason| head.lines[line_index].build_error(reason + LAYOUT_ADVICE))?;
        layout.has_text_ids =
            has_text_ids(layout.columns.map(|index| &edge.fields[index]), head.options);
        Ok(layout)
    }

    fn for_adjacency_list(head: &Head) -> Result<Self, TopologyError> {
        let mut rows = head.iter_rows();
        let header_index = rows
            .by_ref()
            .take(usize::from(head.options.has_header == Some(true)))
            .last()
            .map(|row| row.index);
        // A source without targets has no delimiter.
        let row =
            rows.min_by_key(|row| row.delimiter == WHITESPACE).ok_or(TopologyError::NoEdges)?;
        Ok(Self {
            delimiter: row.delimiter,
            start_index: header_index.map_or(0, |index| index + 1),
            header_index,
            has_text_ids: has_text_ids(&row.fields, head.options),
            ..Self::default()
        })
    }

    fn assign_columns(&mut self, first_row: &[String], options: &RowOptions) -> Result<(), String> {
        let (names, count) = (&self.names, self.field_count);
        options.check_column_indexes(names)?;
        let columns = match (options.resolve_columns(names)?, find_named_columns(names)) {
            (Some(columns), _) => columns,
            (None, Some(columns)) => self.check_names_between(columns).map(|()| columns)?,
            (None, None) => {
                self.id_candidates = options.list_id_candidates(names, first_row);
                let columns = choose_columns(names, &self.id_candidates)?;
                let is_empty = |index: &usize| names.is_empty() && first_row[*index].is_empty();
                self.empty_columns = (0..columns[1]).filter(is_empty).collect();
                columns
            }
        };
        self.columns = columns;
        if options.reads_weights && !self.has_attributes {
            self.weight_index = EdgeColumn::find_weight_index(options.weight.as_ref(), names)?;
        }
        match self.weight_index {
            _ if columns[0] == columns[1] || columns.iter().any(|index| *index >= count) => {
                Err(format!("`columns` must be two of the {count} columns, not {columns:?}"))
            }
            Some(index) if index >= count || columns.contains(&index) => Err(format!(
                "`weight` must be one of the {count} columns other than the source and the target \
                 {columns:?}, not {index}"
            )),
            _ => Ok(()),
        }
    }

    /// In `pre -> post` or the comment `pre onto post`, the middle word names no column.
    fn check_names_between(&self, [source, target]: [usize; 2]) -> Result<(), String> {
        let may_be_prose = |name: &&String| match normalize_name(name).is_empty() {
            true => !name.is_empty(),
            false => self.header_index.is_none() && !is_other_name(name),
        };
        let names = &self.names[source.min(target) + 1..source.max(target)];
        names.iter().find(may_be_prose).map_or(Ok(()), |name| {
            Err(format!("{name:?} may name a column or be part of a title; set `columns`"))
        })
    }
}

pub fn describe_field_count(count: usize, expected_count: usize) -> String {
    format!(
        "expected {expected_count} fields like the first row, not {count}; set `is_adjacency_list` \
         if each row has a source and all its targets, `delimiter` if it was misread, or \
         `skipped_line_count` for a title"
    )
}

/// Returns one name for each field. R and pandas can leave out the name of a row index.
fn align_names(head: &Head, header: Row, edge: &Row) -> Result<Vec<String>, TopologyError> {
    let (header_line, line, mut names) =
        (&head.lines[header.index], &head.lines[edge.index], header.fields);
    let is_short = names.len() + 1 == edge.fields.len();
    // pandas indents the header between spaces, and R quotes the names and the index.
    let is_indented = edge.delimiter == WHITESPACE
        && header_line.text.starts_with(b" ")
        && !line.text.starts_with(b" ");
    let is_quoted = is_short && header_line.text.starts_with(b"\"") && line.text.starts_with(b"\"");
    // One extra space may be an empty field, which hides the index.
    let count_fields = |line: &Line| Splitter::new(b' ').split_to_strings(&line.text).len();
    let may_be_short = edge.delimiter == WHITESPACE
        && names.len() == edge.fields.len().max(3)
        && !line.text.starts_with(b" ")
        && [header_line, line].map(count_fields) == [names.len(), names.len() + 1];
    match head.options.has_index.or((is_indented || is_quoted).then_some(true)) {
        Some(true) if is_short || may_be_short || is_indented => names.insert(0, String::new()),
        Some(false) if is_short => names.push(String::new()),
        None if is_short || may_be_short => {
            return Err(header_line.build_error(format!(
                "the header has {} names for {} fields, so the rows may start with an index or end \
                 with an unnamed column; set `has_index`, or `skipped_line_count` for a title",
                names.len(),
                names.len() + 1
            )));
        }
        _ => {}
    }
    match names.len() == edge.fields.len() {
        true => Ok(names),
        false => Err(line.build_error(describe_field_count(edge.fields.len(), names.len()))),
    }
}

fn has_text_ids<'a>(first_ids: impl IntoIterator<Item = &'a String>, options: &RowOptions) -> bool {
    options.has_text_ids.unwrap_or(!first_ids.into_iter().any(|id| may_be_number(id)))
}

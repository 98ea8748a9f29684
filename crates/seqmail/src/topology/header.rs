//! Finds the header of an edge list. `journal/design/edge-lists.md` has the reasons for the rules.

use super::columns::may_be_pandas_header;
use super::direction::{
    find_directed_columns, find_direction, find_named_columns, list_directions,
};
use super::fields::{DELIMITERS, Splitter, WHITESPACE, has_delimiter, is_attributes, parse_number};
use super::lines::{Line, quote_text};
use super::numbers::{is_missing_value, may_be_number};
use super::{EdgeColumn, RowOptions, TopologyError};

/// The first lines of a file that are not blank.
pub struct Head<'a> {
    pub lines: &'a [Line],
    pub options: &'a RowOptions,
}

pub struct Row {
    /// In `Head::lines`.
    pub index: usize,
    pub delimiter: u8,
    pub fields: Vec<String>,
}

impl Head<'_> {
    /// Returns the header, unless it is a comment, and the first edge.
    pub fn find_first_rows(&self) -> Result<(Option<Row>, Row), TopologyError> {
        let has_header = self.options.has_header;
        let named_header =
            self.iter_rows().find(|row| has_header != Some(false) && self.is_named_header(row));
        let row = named_header.or(self.iter_rows().next()).ok_or(TopologyError::NoEdges)?;
        let (line, next) = (&self.lines[row.index], self.split_next_row(&row));
        let is_used =
            |delimiter: &u8| *delimiter != WHITESPACE && has_delimiter(&line.text, *delimiter);
        // A quote that remains in a field may enclose a field between spaces.
        let has_quote = row.delimiter != WHITESPACE
            && has_delimiter(&line.text, WHITESPACE)
            && row.fields.iter().any(|field| field.contains('"'));
        if self.options.delimiter.is_none()
            && (has_quote || DELIMITERS.into_iter().filter(is_used).count() > 1)
            && !(starts_with_numbers(&row.fields) || self.options.has_id_names(&row.fields))
        {
            let reason =
                format!("{} has several delimiters; set `delimiter`", quote_text(&line.text));
            return Err(line.build_error(reason));
        }
        let next_fields = next.as_ref().map_or(&[][..], |next| &next.fields);
        match has_header.or_else(|| self.is_header(&row, next_fields)) {
            Some(true) => Ok((Some(row), next.ok_or(TopologyError::NoEdges)?)),
            Some(false) => Ok((None, row)),
            None => Err(line.build_error(format!(
                "{} may be an edge or {}; set `has_header`, `skipped_line_count` for a title, or \
                 `is_adjacency_list` if each row has a source and all its targets",
                quote_text(&line.text),
                match may_be_pandas_header(&row.fields) {
                    true => "the header that pandas writes for unnamed columns",
                    false => "a header",
                }
            ))),
        }
    }

    /// Takes a comment above `edge` with a name for each field, as `numpy.savetxt` writes it: the last
    /// one that names the source and the target, or else the weight, or else the line above `edge`.
    pub fn find_commented_header(&self, edge: &Row) -> Result<Option<Row>, TopologyError> {
        let mut rows: Vec<_> =
            (0..edge.index).filter_map(|index| self.split_comment(index, edge)).collect();
        rows.sort_by_cached_key(|row| self.rank_header(&row.fields));
        let is_header =
            |row: &Row| row.index + 1 == edge.index || self.rank_header(&row.fields) > 0;
        let Some(header) = rows.pop().filter(is_header) else { return Ok(None) };
        match rows.iter().find(|other| self.is_conflicting_header(other, &header)) {
            None => Ok(Some(header)),
            Some(other) => Err(self.lines[other.index.min(header.index)].build_error(format!(
                "both it and {} may be the header; delete one, or set `columns` and `weight` to indexes",
                quote_text(&self.lines[other.index.max(header.index)].text)
            ))),
        }
    }

    /// A higher rank is stronger evidence of a header, and 0 is none.
    fn rank_header(&self, names: &[String]) -> u8 {
        let options = self.options;
        let has_weight = |column| {
            let find = |names| EdgeColumn::find_weight_index(column, names).ok().flatten();
            find(names).is_some() && find(&[]).is_none()
        };
        4 * u8::from(options.has_column_names() && options.has_id_names(names))
            + 2 * u8::from(self.has_direction(names))
            + u8::from(has_weight(options.weight.as_ref()) || has_weight(None))
    }

    /// Whether the comment `other` selects other columns than `header` does.
    fn is_conflicting_header(&self, other: &Row, header: &Row) -> bool {
        let options = self.options;
        let [(columns, weight), (header_columns, header_weight)] = [other, header].map(|row| {
            let (names, is_later) = (&row.fields, row.index > header.index);
            let columns = match (options.resolve_columns(names), &names[..]) {
                (Ok(None), [first, second, ..]) if is_later => {
                    find_directed_columns(names).or_else(|| find_direction([first, second]))
                }
                (Ok(None), _) => find_directed_columns(names),
                (columns, _) => columns.ok().flatten(),
            };
            (columns, EdgeColumn::find_weight_index(options.weight.as_ref(), names).ok().flatten())
        });
        let has_ids = columns.is_some() && self.has_direction(&other.fields);
        let may_give_weight = has_ids
            || (weight.is_some() && (other.index > header.index || header_weight.is_none()));
        columns.is_some_and(|columns| columns != header_columns.unwrap_or([0, 1]))
            || (options.reads_weights && may_give_weight && weight != header_weight)
    }

    /// Returns `None` unless the line is a comment with a name for each field of `edge`.
    fn split_comment(&self, index: usize, edge: &Row) -> Option<Row> {
        let (delimiter, fields) = self.split_comment_text(self.lines[index].get_comment()?);
        (fields.len() == edge.fields.len()
            && self.may_be_header(&self.lines[index], &fields, delimiter == edge.delimiter))
        .then_some(Row { index, delimiter, fields })
    }

    /// Returns the delimiter and the fields of the text after a comment's marker.
    pub fn split_comment_text(&self, text: &[u8]) -> (u8, Vec<String>) {
        // It may have a prefix such as `columns:`.
        let text = memchr::memmem::find(text, b": ")
            .map_or(text, |offset| &text[offset + 1..])
            .trim_ascii();
        let delimiter = self.find_delimiter(text);
        (delimiter, Splitter::new(delimiter).split_to_strings(text))
    }

    /// Whether the `fields` of the comment `line` look like names of columns.
    pub fn may_be_header(&self, line: &Line, fields: &[String], has_row_delimiter: bool) -> bool {
        let is_word = |name: &String| name.starts_with(char::is_alphabetic) && !name.contains(' ');
        let has_names = line.text.starts_with(b"#")
            && fields.iter().all(is_word)
            && (has_row_delimiter || fields.iter().take(2).all(|name| name.len() == 1));
        let has_weight = || {
            EdgeColumn::find_weight_index(None, fields).is_ok_and(|index| index.is_some())
                && list_directions(&fields.join(" ")).len() == 2
        };
        has_names || self.has_direction(fields) || has_weight()
    }

    pub fn has_direction(&self, names: &[String]) -> bool {
        self.options.has_id_names(names) || find_directed_columns(names).is_some()
    }

    /// Iterates over the lines that are not comments, each with its own delimiter.
    pub fn iter_rows(&self) -> impl Iterator<Item = Row> {
        let indexes =
            (0..self.lines.len()).filter(|index| self.options.is_row(&self.lines[*index]));
        indexes.map(|index| self.split_row(index, self.find_delimiter(&self.lines[index].text)))
    }

    /// A title such as "Edges from V1 to V2" names a source and a target too, but does not fit the rows.
    fn is_named_header(&self, row: &Row) -> bool {
        let is_fitting =
            |next: Row| matches!(next.fields.len().checked_sub(row.fields.len()), Some(0 | 1));
        self.options.has_id_names(&row.fields)
            && !row.fields.iter().all(|field| may_be_number(field))
            && (row.delimiter != WHITESPACE || self.split_next_row(row).is_some_and(is_fitting))
    }

    /// `None` if the first row has both readings.
    fn is_header(&self, row: &Row, next: &[String]) -> Option<bool> {
        let fields = &row.fields;
        let has_number =
            |row: &[String], index: usize| row.get(index).is_some_and(|field| may_be_number(field));
        let is_name_of_number = |index: &usize| {
            fields.get(*index).is_some_and(|field| !is_missing_value(field))
                && !has_number(fields, *index)
                && has_number(next, *index)
        };
        let is_value = |field: &String| {
            is_attributes(field.as_bytes())
                || (field.contains('.') && parse_number(field).is_some())
        };
        let mut columns = (self.options.get_column_indexes().map(Vec::from))
            .unwrap_or_else(|| self.options.list_id_candidates(&[], fields));
        columns.truncate(2);
        let is_numbered = may_be_pandas_header(fields);
        let has_other_header = (!is_numbered || fields.iter().all(|field| may_be_number(field)))
            && (row.index.checked_sub(1).and_then(|index| self.split_comment(index, row)))
                .is_some_and(|header| self.has_direction(&header.fields));
        let is_header = match is_numbered {
            // Only a header has no value in the column of the row index.
            true => fields[0].is_empty() && has_number(next, 0),
            false => {
                self.options.has_text_ids != Some(true)
                    && !(may_be_pandas_header(next) && next[0].is_empty())
                    && columns.iter().all(is_name_of_number)
            }
        };
        let has_numeric_ids = columns.iter().all(|index| has_number(fields, *index));
        if is_header {
            Some(true)
        } else if self.options.has_id_names(fields) && !has_other_header {
            // `source sink 3` is also an edge of a flow network with text ids.
            let may_be_edge = !self.options.has_column_names()
                && fields.iter().any(|field| may_be_number(field))
                && find_named_columns(fields)
                    .is_some_and(|columns| !columns.iter().all(is_name_of_number));
            (!may_be_edge).then_some(true)
        } else {
            (has_other_header || fields.iter().any(is_value) || (has_numeric_ids && !is_numbered))
                .then_some(false)
        }
    }

    /// Takes the first delimiter that separates two numbers, or else any two fields.
    fn find_delimiter(&self, text: &[u8]) -> u8 {
        let mut delimiters =
            DELIMITERS.into_iter().filter(|delimiter| has_delimiter(text, *delimiter));
        let separates_numbers = |delimiter: &u8| {
            let fields = Splitter::new(*delimiter).split_to_strings(text);
            starts_with_numbers(
                &fields[fields.iter().take_while(|field| field.is_empty()).count()..],
            )
        };
        (self.options.delimiter.or_else(|| delimiters.clone().find(separates_numbers)))
            .or_else(|| delimiters.next())
            .unwrap_or(WHITESPACE)
    }

    /// Leaves out a comment after a number, or between spaces.
    fn split_row(&self, index: usize, delimiter: u8) -> Row {
        let (line, mut splitter) = (&self.lines[index], Splitter::new(delimiter));
        let offset = line.find_trailing_comment().unwrap_or(line.text.len());
        let cut_fields = splitter.split_to_strings(&line.text[..offset]);
        let has_comment = self.options.has_comments.unwrap_or(
            line.text[offset..].starts_with(b"# ")
                && (delimiter == WHITESPACE
                    || matches!(&cut_fields[..], [_, .., last] if may_be_number(last))),
        );
        let fields = if has_comment { cut_fields } else { splitter.split_to_strings(&line.text) };
        Row { index, delimiter, fields }
    }

    fn split_next_row(&self, row: &Row) -> Option<Row> {
        let index = (row.index + 1..self.lines.len())
            .find(|index| self.options.is_row(&self.lines[*index]))?;
        Some(self.split_row(index, row.delimiter))
    }
}

impl RowOptions {
    pub(super) fn is_row(&self, line: &Line) -> bool {
        self.has_comments == Some(false) || line.get_comment().is_none()
    }
}

pub fn starts_with_numbers(fields: &[String]) -> bool {
    matches!(fields, [first, second, ..] if parse_number(first).and(parse_number(second)).is_some())
}

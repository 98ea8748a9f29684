//! Reads the rows of an edge list, in one pass.

use std::io::Read;

use super::ambiguous_comments::AmbiguousComments;
use super::columns::Selection;
use super::direction::find_named_columns;
use super::fields::{WHITESPACE, parse_key, parse_number};
use super::key_widths::KeyWidths;
use super::layout::{Layout, detect_layout};
use super::lines::{Line, LineReader, quote_text};
use super::numeric_header::{FirstEdge, has_numeric_first_column};
use super::text_ids::{IdInterner, detect_text_layout, find_first_line, find_named_header};
use super::weights::WeightParser;
use super::{EdgeSink, RowOptions, TopologyError};

/// The lines from which the layout is detected.
const SAMPLE_LINE_COUNT: usize = 1000;
const MAX_COMMENT_COUNT: usize = 100;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub(super) fn read_edges(
    reader: impl Read,
    options: &RowOptions,
    sink: &mut impl EdgeSink,
) -> Result<(), TopologyError> {
    let (mut reader, mut line) = (LineReader::new(reader), Line::default());
    let mut sample: Vec<Line> = Vec::new();
    while sample.len() < SAMPLE_LINE_COUNT && reader.read_row(&mut line)? {
        if line.number > options.skipped_line_count && !line.is_blank() {
            // A long run of comments must leave room for rows.
            let is_surplus = sample.len() > MAX_COMMENT_COUNT && line.get_comment().is_some();
            sample.pop_if(|last| is_surplus && last.get_comment().is_some());
            sample.push(line.clone());
        }
    }
    if sample.iter().all(|line| line.get_comment().is_some()) {
        return Err(TopologyError::Format("the file has no edges".to_owned()));
    }
    let mut layout = choose_layout(&sample, options, sink)?;
    check_columns(&layout).map_err(TopologyError::Format)?;
    let rows = &sample[layout.first_index..];
    let is_settled = options.has_numeric_header.is_some()
        || options.skipped_line_count > 0
        || layout.has_text_ids
        || layout.header.is_some();
    let mut edge_lines = rows.iter().filter(|row| row.get_comment().is_none());
    let sample_rows: Vec<_> =
        edge_lines.clone().map(|row| layout.splitter.split_to_strings(&row.text)).collect();
    let mut parser = RowParser {
        weights: WeightParser::new(layout.splitter.delimiter),
        layout,
        sink,
        first_edge: FirstEdge::default(),
        text_ids: IdInterner::default(),
        repeated_header: None,
        sample_rows: &sample_rows,
        ambiguous_comments: AmbiguousComments::default(),
        key_widths: KeyWidths::default(),
    };
    rows.iter().try_for_each(|line| parser.add_row(line))?;
    while reader.read_row(&mut line)? {
        parser.add_row(&line)?;
    }
    let first_edge = parser.finish()?;
    let Some(row) = edge_lines.next().filter(|_| !is_settled) else { return Ok(()) };
    first_edge.find_header(&row.text, &sample_rows).map_or(Ok(()), |header| {
        Err(row.build_error(format!(
            "{} may be an edge, or {header}; start the file with the header `source,target`, in \
             place of that line if it is not an edge, or set `has_numeric_header`",
            quote_text(&row.text)
        )))
    })
}

/// Chooses between integer and text ids.
fn choose_layout(
    sample: &[Line],
    options: &RowOptions,
    sink: &mut impl EdgeSink,
) -> Result<Layout, TopologyError> {
    if !options.allows_text_ids {
        return detect_layout(sample, options, sink);
    }
    let selection = Selection(options.columns.as_ref());
    let start = find_named_header(sample, selection, options.has_text_header);
    if options.requires_text_ids {
        let has_header = options.has_text_header;
        let start = start.or_else(|| find_first_line(sample, selection, Some(has_header?)));
        let reason = "expected two columns of text ids; set `columns` and `has_text_header`";
        return detect_text_layout(sample, start, selection, true, sink)?
            .ok_or_else(|| TopologyError::Format(reason.to_owned()));
    }
    let has_named_header = start.is_some();
    if let Some(layout) = detect_text_layout(sample, start, selection, false, sink)? {
        return Ok(layout);
    }
    let integer_layout = detect_layout(sample, options, sink);
    let has_header = options.has_text_header.or(options.has_numeric_header.filter(|value| *value));
    let has_no_integers = matches!(integer_layout, Err(TopologyError::NoIntegerEdge { .. }));
    if !has_named_header && (has_header.is_some() || has_no_integers) {
        let start = find_first_line(sample, selection, has_header);
        if let Some(layout) = detect_text_layout(sample, start, selection, false, sink)? {
            return Ok(layout);
        }
    }
    if options.has_text_header.is_some() && integer_layout.is_ok() {
        let reason = "`has_text_header` does not apply to integer ids";
        return Err(TopologyError::Format(reason.to_owned()));
    }
    integer_layout
}

fn check_columns(layout: &Layout) -> Result<(), String> {
    let Layout { columns, field_count, .. } = layout;
    match layout.weight_index {
        _ if columns[0] == columns[1] => Err(format!("columns {columns:?} must differ")),
        Some(index) if index >= *field_count || columns.contains(&index) => Err(format!(
            "`weight` must be one of the {field_count} columns other than the source and the target \
             {columns:?}, not {index}"
        )),
        _ => Ok(()),
    }
}

struct RowParser<'a, S> {
    layout: Layout,
    sink: &'a mut S,
    weights: WeightParser,
    first_edge: FirstEdge,
    text_ids: IdInterner,
    repeated_header: Option<Line>,
    sample_rows: &'a [Vec<String>],
    ambiguous_comments: AmbiguousComments,
    key_widths: KeyWidths,
}

impl<S: EdgeSink> RowParser<'_, S> {
    fn add_row(&mut self, row: &Line) -> Result<(), TopologyError> {
        // The mark of a concatenated file must not become part of an id.
        let unmarked_row = (row.text.strip_prefix(BYTE_ORDER_MARK))
            .filter(|_| self.layout.has_text_ids)
            .map(|text| Line { number: row.number, text: text.to_vec() });
        let row = unmarked_row.as_ref().unwrap_or(row);
        if row.is_blank() {
            return Ok(());
        } else if let Some(comment) = row.get_comment() {
            return self.check_comment(row, comment);
        } else if self.layout.has_text_ids && self.is_header(row) {
            self.repeated_header.get_or_insert_with(|| row.clone());
            return Ok(());
        } else if self.is_header(row)
            && self.layout.names.iter().any(|name| parse_number(name).is_none())
        {
            // `,0,1` would parse as an edge. Under a header of only numbers, its copy is one.
            return Ok(());
        } else if !self.layout.splitter.split(&row.text) {
            return Err(row.build_quote_error());
        }
        match self.parse_edge(row) {
            Ok(edge) => {
                self.first_edge.add_edge(edge);
                let Layout { splitter, weight_index, has_attributes, .. } = &self.layout;
                if *has_attributes {
                    self.sink.add_attributes(splitter.get_field(2));
                }
                let field = weight_index.map(|index| splitter.get_field(index));
                let weight =
                    field.map(|field| self.weights.parse_weight(field, row)).transpose()?;
                self.sink.add_row(edge, weight).map_err(|error| row.build_error(error.to_string()))
            }
            Err(_) if self.is_header(row) => Ok(()),
            Err(reason) => Err(row.build_error(format!("{reason}, in {}", quote_text(&row.text)))),
        }
    }

    fn finish(self) -> Result<FirstEdge, TopologyError> {
        self.weights.finish()?;
        self.ambiguous_comments.check_ids(&self.text_ids)?;
        let Layout { columns, names, has_text_ids, .. } = &self.layout;
        let is_id =
            |column: &usize| names.get(*column).is_some_and(|name| self.text_ids.contains(name));
        if let Some(row) = self.repeated_header.as_ref().filter(|_| columns.iter().any(is_id)) {
            return Err(row.build_error(format!(
                "{} may be an edge or a repeated header; use column names that are not ids",
                quote_text(&row.text)
            )));
        }
        if *has_text_ids {
            self.sink.set_text_ids(self.text_ids.into_ids());
        }
        Ok(self.first_edge)
    }

    /// Concatenated files repeat their header, with its byte order mark.
    fn is_header(&self, row: &Line) -> bool {
        let text = row.text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&row.text);
        self.layout.header.as_ref().is_some_and(|header| header.text == text)
    }

    /// Fails if the comment marker may be the start of a label or a text id, as in `#00ff00,2,5`.
    fn check_comment(&mut self, row: &Line, comment: &[u8]) -> Result<(), TopologyError> {
        let first_byte = comment.iter().find(|byte| !b"#%".contains(byte));
        let has_space = first_byte.is_none_or(u8::is_ascii_whitespace);
        if (has_space && !self.has_all_delimiters(row)) || self.is_header(row) {
            return Ok(());
        }
        let Layout { splitter, columns, field_count, has_text_ids, .. } = &mut self.layout;
        splitter.split(&row.text);
        let is_id = |field: &[u8]| match has_text_ids {
            true => !field.is_empty() && splitter.get_field_count() <= *field_count,
            false => parse_key(field).is_ok(),
        };
        if !columns.iter().all(|column| is_id(splitter.get_field(*column))) {
            return Ok(());
        }
        if has_space {
            let marked_field = String::from_utf8_lossy(splitter.get_field(0)).into_owned();
            splitter.split(comment.trim_ascii_start());
            let bare_field = String::from_utf8_lossy(splitter.get_field(0)).into_owned();
            // Before a tab, the marker is the whole field.
            let is_prefix = marked_field.contains(' ');
            let is_known_label =
                || self.sample_rows.iter().any(|row| row.first() == Some(&bare_field));
            if is_prefix && columns.contains(&0) {
                self.ambiguous_comments.add_row(row, bare_field, marked_field, &self.text_ids);
                return Ok(());
            } else if is_prefix
                && (parse_number(&bare_field).is_some()
                    || has_numeric_first_column(self.sample_rows)
                    || is_known_label())
            {
                return Ok(());
            }
        }
        Err(row.build_error(format!(
            "{} may be an edge or a comment; quote its first field, or remove the comment",
            quote_text(&row.text)
        )))
    }

    /// Whether `row`, with its comment, can fill every column. Between spaces, any prose can.
    fn has_all_delimiters(&self, row: &Line) -> bool {
        let delimiter = self.layout.splitter.delimiter;
        delimiter != WHITESPACE
            && memchr::memchr_iter(delimiter, &row.text).count() + 1 >= self.layout.field_count
    }

    /// Records whether a comment may be the end of an id of `row`, as in `lobby,Room # 1`.
    fn record_text_ids(&mut self, row: &Line) {
        let Layout { splitter, columns, .. } = &self.layout;
        let comment_offset = splitter.comment_offset.filter(|_| splitter.delimiter != WHITESPACE);
        let [first, last] = [columns[0].min(columns[1]), columns[0].max(columns[1])];
        match comment_offset.map(|offset| row.text.split_at(offset)) {
            Some((text, comment))
                if last + 1 == splitter.get_field_count()
                    && text.trim_ascii_end().ends_with(splitter.get_field(last)) =>
            {
                let bare_id = String::from_utf8_lossy(splitter.get_field(last)).into_owned();
                let marked_id = format!("{bare_id} {}", String::from_utf8_lossy(comment).trim());
                self.ambiguous_comments.add_row(row, bare_id, marked_id, &self.text_ids);
            }
            _ => self.ambiguous_comments.confirm_id(splitter.get_field(last)),
        }
        self.ambiguous_comments.confirm_id(splitter.get_field(first));
    }

    /// Any text is an id, so these rows would add a node instead of failing to parse.
    fn check_text_row(&self, row: &Line) -> Result<(), String> {
        let Layout { splitter, columns, names, field_count, .. } = &self.layout;
        let count = splitter.get_field_count();
        let has_only_names = |is_equal: fn(&[u8], &[u8]) -> bool| {
            let is_name = |field| names.iter().any(|name| is_equal(name.as_bytes(), field));
            count == names.len() && (0..count).map(|index| splitter.get_field(index)).all(is_name)
        };
        // Under the header `a,b`, the row `A,B` is an edge.
        let may_be_header = has_only_names(<[u8]>::eq_ignore_ascii_case)
            && (has_only_names(<[u8]>::eq) || find_named_columns(names).is_some());
        let is_separator = |field: &[u8]| field.iter().all(|byte| b"-:".contains(byte));
        let may_be_separator = (0..count).all(|index| is_separator(splitter.get_field(index)))
            && columns.iter().all(|column| splitter.get_field(*column).len() >= 3);
        let may_cut_id = splitter.delimiter != WHITESPACE
            && columns.iter().any(|column| column + 1 == count)
            && splitter.comment_offset.is_some_and(|offset| !row.text[offset..].starts_with(b"# "));
        if count > *field_count && !splitter.get_field(*field_count).starts_with(b"#") {
            Err(format!("expected {field_count} fields like the first edge, not {count}"))
        } else if may_cut_id {
            Err("`#` may be part of an id or start a comment; quote the id, or put a space after `#`".to_owned())
        } else if may_be_separator {
            Err("the row may be an edge or a table's separator; remove it".to_owned())
        } else if may_be_header {
            Err("the row may be an edge or a header with another order, case or quoting".to_owned())
        } else {
            Ok(())
        }
    }

    fn parse_edge(&mut self, row: &Line) -> Result<[u64; 2], String> {
        if self.layout.has_text_ids {
            self.check_text_row(row)?;
            self.record_text_ids(row);
        }
        let Layout { splitter, columns, weight_index, has_text_ids, .. } = &self.layout;
        let ends_with_key = || {
            !has_text_ids && columns.iter().any(|column| column + 1 == splitter.get_field_count())
        };
        if weight_index.is_some_and(|index| index >= splitter.get_field_count())
            && !ends_with_key()
            && splitter
                .comment_offset
                .is_some_and(|offset| row.text[offset..].contains(&splitter.delimiter))
            && self.has_all_delimiters(row)
        {
            return Err("`#` may be part of a label or start a comment; quote the label".to_owned());
        }
        let Layout { splitter, columns, field_count, is_last_field_required, has_text_ids, .. } =
            &self.layout;
        let count = splitter.get_field_count();
        if count == 1
            && !has_text_ids
            && splitter.delimiter != WHITESPACE
            && parse_key(splitter.get_field(0)).is_err()
        {
            return Err(format!(
                "expected the delimiter {:?} of the first edge",
                char::from(splitter.delimiter)
            ));
        }
        let mut parse = |name, column| {
            let field = splitter.get_field(column);
            let id = if *has_text_ids { self.text_ids.intern_id(field) } else { parse_key(field) };
            id.map_err(|reason| format!("the {name} {reason}"))
        };
        let edge = [parse("source", columns[0])?, parse("target", columns[1])?];
        let has_more_keys =
            count > *field_count && parse_key(splitter.get_field(*field_count)).is_ok();
        // Between spaces, an empty field or a label with `#` moves or hides the fields after it.
        let may_be_shifted = || {
            let mut fields = row.text.trim_ascii_end().split(u8::is_ascii_whitespace);
            splitter.delimiter == WHITESPACE
                && !self.layout.names.is_empty()
                && (splitter.comment_offset.is_some() || fields.any(<[u8]>::is_empty))
        };
        if has_more_keys || (count < *field_count && (*is_last_field_required || may_be_shifted()))
        {
            return Err(format!("expected {field_count} fields like the first edge, not {count}"));
        }
        for (index, name) in ["source", "target"].iter().enumerate().filter(|_| !has_text_ids) {
            let result = self.key_widths.check_key(edge[index], splitter.get_field(columns[index]));
            result.map_err(|reason| format!("the {name} {reason}"))?;
        }
        Ok(edge)
    }
}

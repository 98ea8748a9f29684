//! Reads the rows of an edge list, in one pass.

use std::io::Read;

use super::comments::check_comment;
use super::direction::find_named_columns;
use super::fields::{Splitter, WHITESPACE, is_attributes, parse_key, parse_number};
use super::header::{Head, starts_with_numbers};
use super::ids::{IdInterner, KeyWidths};
use super::layout::{LAYOUT_ADVICE, Layout, describe_field_count};
use super::lines::{Line, LineReader, quote_text};
use super::numbers::NumberFormat;
use super::shape::Shape;
use super::{EdgeSink, RowOptions, TopologyError};

/// The header must be among this many lines that are not comments.
const HEAD_ROW_COUNT: usize = 100;
/// Far above any edge.
const MAX_EDGE_BYTES: usize = 64 << 10;
/// Enough for a row that lists every key.
const MAX_ADJACENCY_BYTES: usize = 64 << 20;

pub(super) fn read_edges(
    reader: impl Read,
    options: &RowOptions,
    sink: &mut impl EdgeSink,
) -> Result<(), TopologyError> {
    options.validate()?;
    let max_bytes = if options.is_adjacency_list { MAX_ADJACENCY_BYTES } else { MAX_EDGE_BYTES };
    let mut reader = LineReader::new(reader, max_bytes, options.skipped_line_count);
    let (mut line, mut lines, mut row_count) = (Line::default(), Vec::new(), 0);
    while row_count < HEAD_ROW_COUNT && reader.read_row(&mut line)? {
        row_count += usize::from(options.is_row(&line));
        lines.push(line.clone());
    }
    let head = Head { lines: &lines, options };
    let layout = Layout::new(&head)?;
    let mut parser = RowParser {
        options,
        layout: &layout,
        header: layout.header_index.map(|index| &lines[index]),
        sink,
        splitter: Splitter::new(layout.delimiter),
        numbers: NumberFormat::new(options.decimal_mark),
        text_ids: IdInterner::default(),
        key_widths: KeyWidths::default(),
        shape: Shape::new(options),
        head: &head,
    };
    for row in head.iter_rows().take_while(|row| Some(row.index) < layout.header_index) {
        let title = &lines[row.index];
        if row.fields.windows(2).any(starts_with_numbers)
            || parser.header.is_some_and(|header| header.text == title.text)
            || parser.try_row(&title.text).is_some()
        {
            return Err(title.build_error(format!(
                "{} is above the header, and may be a title or an edge; set `skipped_line_count` \
                 for a title, `delimiter` if it was misread, or `has_header`",
                quote_text(&title.text)
            )));
        }
    }
    // Only a header that names the source and the target overrides the comments above it.
    if options.columns.is_none() && !head.has_direction(&layout.names) {
        for line in lines[..layout.start_index].iter().filter(|line| !options.is_row(line)) {
            check_comment(&head, &layout, line, 0).map_err(|reason| line.build_error(reason))?;
        }
    }
    lines[layout.start_index..].iter().try_for_each(|line| parser.add_line(line))?;
    while reader.read_row(&mut line)? {
        parser.add_line(&line)?;
    }
    parser.shape.check(&layout, options)?;
    parser.numbers.finish()?;
    if layout.has_text_ids {
        parser.sink.set_text_ids(parser.text_ids.into_ids());
    }
    Ok(())
}

struct RowParser<'a, S> {
    options: &'a RowOptions,
    layout: &'a Layout,
    header: Option<&'a Line>,
    sink: &'a mut S,
    splitter: Splitter,
    numbers: NumberFormat,
    text_ids: IdInterner,
    key_widths: KeyWidths,
    shape: Shape,
    head: &'a Head<'a>,
}

impl<S: EdgeSink> RowParser<'_, S> {
    fn add_line(&mut self, line: &Line) -> Result<(), TopologyError> {
        let result = self.find_row(line).and_then(|text| match text {
            [] => Ok(()),
            _ if self.options.is_adjacency_list => self.add_adjacency_row(text, line.number),
            _ => self.add_edge_row(text, line.number),
        });
        result.map_err(|reason| {
            let advice = if self.shape.row_count == 0 { LAYOUT_ADVICE } else { "" };
            line.build_error(format!("{reason}, in {}{advice}", quote_text(&line.text)))
        })
    }

    /// Returns `line` without its comment, or nothing if it repeats the header.
    fn find_row<'a>(&mut self, line: &'a Line) -> Result<&'a [u8], String> {
        let text = &line.text[..];
        if self.header.is_some_and(|header| header.text == text) {
            let may_be_edge = self.layout.has_text_ids
                || self.layout.names.iter().all(|name| parse_number(name).is_some());
            let reason = "the row may be an edge or a repeated header; set `has_repeated_header`";
            if self.options.has_repeated_header.or((!may_be_edge).then_some(true)).ok_or(reason)? {
                return Ok(&[]);
            }
        }
        let offset = line.get_comment().map(|_| 0).or_else(|| line.find_trailing_comment());
        let Some(cut_text) = offset.map(|offset| &text[..offset]) else { return Ok(text) };
        let has_comment = match self.options.has_comments {
            Some(has_comments) => has_comments,
            None => match [self.try_row(text), self.try_row(cut_text)] {
                [None, cut_row] => cut_text.is_empty() || cut_row.is_some(),
                [row, cut_row] if row == cut_row => !cut_text.ends_with(&[self.layout.delimiter]),
                [_, None] if !cut_text.is_empty() => false,
                _ => {
                    return Err(
                        "the comment marker may be part of a field; set `has_comments`".into()
                    );
                }
            },
        };
        if has_comment {
            check_comment(self.head, self.layout, line, cut_text.len())?;
        }
        Ok(if has_comment { cut_text } else { text })
    }

    /// Returns the ids and the weight of `text`, if it is a valid row.
    fn try_row(&mut self, text: &[u8]) -> Option<Vec<Vec<u8>>> {
        self.split_row(text).ok()?;
        let Self { splitter, layout, numbers, .. } = self;
        let mut fields: Vec<_> = match self.options.is_adjacency_list {
            true => splitter.iter_fields().filter(|field| !field.is_empty()).collect(),
            false => layout.columns.iter().map(|index| splitter.get_field(*index)).collect(),
        };
        // Between spaces, any prose has fields, so a marker by itself always starts a comment.
        let is_marker = |field: &[u8]| field.iter().all(|byte| b"#%/".contains(byte));
        let is_id = |field: &&[u8]| match layout.has_text_ids {
            true => !field.is_empty(),
            false => numbers.clone().parse_key(field, 0).is_ok(),
        };
        if !fields.iter().all(is_id)
            || (layout.delimiter == WHITESPACE && splitter.iter_fields().any(is_marker))
        {
            return None;
        }
        if let Some(field) = layout.weight_index.map(|index| splitter.get_field(index)) {
            numbers.clone().parse_weight(field, 0).ok()?;
            fields.push(field);
        }
        Some(fields.into_iter().map(<[u8]>::to_vec).collect())
    }

    fn split_row(&mut self, text: &[u8]) -> Result<(), String> {
        let Layout { field_count, has_attributes, .. } = *self.layout;
        if !self.splitter.split(text) {
            Err("a quote is not closed".to_owned())
        } else if !self.options.is_adjacency_list && self.splitter.get_field_count() != field_count
        {
            Err(describe_field_count(self.splitter.get_field_count(), field_count))
        } else if has_attributes && !is_attributes(self.splitter.get_field(2)) {
            Err("expected a dictionary of attributes, as in the first row".to_owned())
        } else {
            Ok(())
        }
    }

    fn add_edge_row(&mut self, text: &[u8], line_number: u64) -> Result<(), String> {
        self.split_row(text)?;
        let Layout { columns, weight_index, has_attributes, has_text_ids, .. } = *self.layout;
        if has_text_ids {
            self.check_text_row()?;
        }
        let source = self.parse_id("source", columns[0], line_number)?;
        let edge = [source, self.parse_id("target", columns[1], line_number)?];
        let field = weight_index.map(|index| self.splitter.get_field(index));
        let weight =
            field.map(|field| self.numbers.parse_weight(field, line_number)).transpose()?;
        self.shape.add_row(edge, &self.splitter, self.layout, line_number)?;
        if has_attributes {
            self.sink.add_attributes(self.splitter.get_field(2));
        }
        self.sink.add_row(edge, weight).map_err(|error| error.to_string())
    }

    fn add_adjacency_row(&mut self, text: &[u8], line_number: u64) -> Result<(), String> {
        self.split_row(text)?;
        let source = self.parse_id("source", 0, line_number)?;
        self.sink.add_node(source);
        for index in 1..self.splitter.get_field_count() {
            if !self.splitter.get_field(index).is_empty() {
                let target = self.parse_id("target", index, line_number)?;
                self.sink.add_row([source, target], None).map_err(|error| error.to_string())?;
            }
        }
        Ok(())
    }

    /// Any text is an id, so these rows would add a node instead of failing to parse.
    fn check_text_row(&self) -> Result<(), String> {
        let Layout { columns, names, .. } = self.layout;
        let ids = columns.map(|index| self.splitter.get_field(index));
        let is_name =
            |id: &&[u8]| names.iter().any(|name| name.as_bytes().eq_ignore_ascii_case(id));
        if ids.iter().all(|id| id.len() > 2 && id.iter().all(|byte| b"-:".contains(byte))) {
            Err("the row may be an edge or a table's separator; remove it".to_owned())
        } else if ids.iter().all(is_name)
            && self.options.has_repeated_header != Some(false)
            && find_named_columns(names).is_some()
        {
            Err("the row may be an edge, or a header with another order, case or quoting; remove \
                 it, or set `has_repeated_header` to false"
                .to_owned())
        } else {
            Ok(())
        }
    }

    #[inline]
    fn parse_id(&mut self, name: &str, index: usize, line_number: u64) -> Result<u64, String> {
        let field = self.splitter.get_field(index);
        let allows_text_ids = self.options.has_text_ids.is_none();
        let result = if field.is_empty() {
            return Err(format!("the {name} is missing"));
        } else if self.layout.has_text_ids {
            self.text_ids.intern_id(field, !allows_text_ids)
        } else {
            let key = self.numbers.parse_key(field, line_number);
            key.and_then(|key| self.key_widths.check_key(key, field).map(|()| key))
        };
        result.map_err(|reason| {
            let remedy =
                if allows_text_ids { "; if all ids are text, set `has_text_ids`" } else { "" };
            let is_grouped =
                parse_key(field).is_err() && field.iter().any(|byte| b".,".contains(byte));
            let advice = if is_grouped { "; for grouped digits, set `decimal_mark`" } else { "" };
            format!("the {name} {} {reason}{remedy}{advice}", quote_text(field))
        })
    }
}

//! Reads the rows of an edge list, in one pass.

use std::io::Read;

use super::fields::{WHITESPACE, parse_key, parse_number};
use super::layout::{Layout, detect_layout};
use super::lines::{Line, LineReader, quote_text};
use super::numeric_header::FirstEdge;
use super::{EdgeListOptions, EdgeSink, TopologyError};

/// The lines from which the layout is detected.
const SAMPLE_LINE_COUNT: usize = 1000;
const MAX_COMMENT_COUNT: usize = 100;

pub(super) fn read_edges(
    reader: impl Read,
    options: &EdgeListOptions,
    sink: &mut impl EdgeSink,
) -> Result<(), TopologyError> {
    if let Some(columns) = options.columns.filter(|[source, target]| source == target) {
        return Err(TopologyError::Format(format!("columns {columns:?} must differ")));
    }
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
    let mut layout = detect_layout(&sample, options)?;
    let rows = &sample[layout.first_index..];
    let is_settled = options.has_numeric_header.is_some()
        || options.skipped_line_count > 0
        || layout.header.is_some();
    let first_row = rows.iter().find(|row| row.get_comment().is_none());
    let first_row = first_row.map(|row| (row, layout.splitter.split_to_strings(&row.text)));
    let is_text = |field: &String| !field.is_empty() && parse_number(field).is_none();
    let has_text_ids = first_row.as_ref().is_some_and(|(_, fields)| {
        layout.columns.iter().all(|column| fields.get(*column).is_some_and(is_text))
    });
    let weight_index = sink.choose_weight_index(&layout.names)?;
    let mut parser = RowParser { layout, sink, weight_index, first_edge: FirstEdge::default() };
    rows.iter().try_for_each(|line| parser.add_row(line)).map_err(|error| match error {
        TopologyError::Line { line_number, reason } if has_text_ids => {
            TopologyError::NoIntegerEdge { line_number, reason }
        }
        error => error,
    })?;
    while reader.read_row(&mut line)? {
        parser.add_row(&line)?;
    }
    let Some((row, fields)) = first_row.filter(|_| !is_settled) else { return Ok(()) };
    parser.first_edge.find_header(&row.text, &fields).map_or(Ok(()), |header| {
        Err(row.build_error(format!(
            "{} may be an edge, or {header}; start the file with the header `source,target`, in \
             place of that line if it is not an edge, or set `has_numeric_header`",
            quote_text(&row.text)
        )))
    })
}

struct RowParser<'a, S> {
    layout: Layout,
    sink: &'a mut S,
    weight_index: Option<usize>,
    first_edge: FirstEdge,
}

impl<S: EdgeSink> RowParser<'_, S> {
    fn add_row(&mut self, row: &Line) -> Result<(), TopologyError> {
        if row.is_blank() || row.get_comment().is_some() {
            return Ok(());
        } else if !self.layout.splitter.split(&row.text) {
            return Err(row.build_quote_error());
        }
        match self.parse_edge() {
            Ok(edge) => {
                self.first_edge.add_edge(edge);
                let weight = self.weight_index.map(|index| self.parse_weight(index));
                self.sink.add_row(edge, weight).map_err(|error| row.build_error(error.to_string()))
            }
            // Concatenated files repeat their header.
            Err(_) if self.layout.header.as_ref().is_some_and(|header| header.text == row.text) => {
                Ok(())
            }
            Err(reason) => Err(row.build_error(format!("{reason}, in {}", quote_text(&row.text)))),
        }
    }

    fn parse_weight(&self, index: usize) -> f64 {
        let text = String::from_utf8_lossy(self.layout.splitter.get_field(index));
        text.parse().or_else(|_| text.replace(',', ".").parse()).unwrap_or(f64::NAN)
    }

    fn parse_edge(&self) -> Result<[u64; 2], String> {
        let Layout { splitter, columns, field_count, is_last_field_required, .. } = &self.layout;
        let count = splitter.get_field_count();
        if count == 1
            && splitter.delimiter != WHITESPACE
            && parse_key(splitter.get_field(0)).is_err()
        {
            return Err(format!(
                "expected the delimiter {:?} of the first edge",
                char::from(splitter.delimiter)
            ));
        }
        let parse = |name, column| {
            parse_key(splitter.get_field(column)).map_err(|reason| format!("the {name} {reason}"))
        };
        let edge = [parse("source", columns[0])?, parse("target", columns[1])?];
        let has_more_keys =
            count > *field_count && parse_key(splitter.get_field(*field_count)).is_ok();
        if has_more_keys || (count < *field_count && *is_last_field_required) {
            return Err(format!("expected {field_count} fields like the first edge, not {count}"));
        }
        Ok(edge)
    }
}

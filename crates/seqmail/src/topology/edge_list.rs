//! Reads the rows of an edge list, in one pass.

use std::io::Read;

use super::fields::{WHITESPACE, parse_key};
use super::layout::{Layout, detect_layout};
use super::lines::{Line, LineReader, quote_text};
use super::numeric_header::build_checked_topology;
use super::{Builder, EdgeListOptions, Topology, TopologyError};

/// The lines from which the layout is detected.
const SAMPLE_LINE_COUNT: usize = 1000;
const MAX_COMMENT_COUNT: usize = 100;

pub(super) fn read_edges(
    reader: impl Read,
    options: &EdgeListOptions,
) -> Result<Topology, TopologyError> {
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
    let first_row = rows.iter().find(|row| row.get_comment().is_none()).filter(|_| !is_settled);
    let first_row = first_row.map(|row| (row, layout.splitter.split_to_strings(&row.text)));
    let mut parser = RowParser { layout, builder: Builder::default() };
    rows.iter().try_for_each(|line| parser.add_row(line))?;
    while reader.read_row(&mut line)? {
        parser.add_row(&line)?;
    }
    let Some((row, fields)) = first_row else { return Ok(parser.builder.build()) };
    build_checked_topology(parser.builder, &fields).map_err(|header| {
        row.build_error(format!(
            "{} may be an edge, or {header}; start the file with the header `source,target`, in \
             place of that line if it is not an edge, or set `has_numeric_header`",
            quote_text(&row.text)
        ))
    })
}

struct RowParser {
    layout: Layout,
    builder: Builder,
}

impl RowParser {
    fn add_row(&mut self, row: &Line) -> Result<(), TopologyError> {
        if row.is_blank() || row.get_comment().is_some() {
            return Ok(());
        } else if !self.layout.splitter.split(&row.text) {
            return Err(row.build_quote_error());
        }
        match self.parse_edge() {
            Ok([source, target]) => (self.builder.add_edge(source, target))
                .map_err(|error| row.build_error(error.to_string())),
            // Concatenated files repeat their header.
            Err(_) if self.layout.header.as_ref().is_some_and(|header| header.text == row.text) => {
                Ok(())
            }
            Err(reason) => Err(row.build_error(format!("{reason}, in {}", quote_text(&row.text)))),
        }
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

//! Edge lists whose ids are text. Any line of text could be an edge, so the layout needs a header
//! that names the columns, or an option.

use std::collections::HashMap;

use super::columns::{Selection, Table, is_other_name};
use super::direction::find_direction;
use super::fields::{Splitter, WHITESPACE, is_attributes, parse_number};
use super::layout::{DELIMITERS, Layout, check_ignored_lines, find_header, split_header};
use super::lines::{Line, quote_text};
use super::{EdgeSink, TopologyError};

/// Where the rows start.
pub struct TextStart {
    delimiter: u8,
    header_index: Option<usize>,
    /// Whether the first row, which is taken for an edge, may be a header.
    is_ambiguous: bool,
}

/// Finds a header that names the key columns, below any titles and comments.
pub fn find_named_header(
    sample: &[Line],
    selection: Selection,
    has_header: Option<bool>,
) -> Option<TextStart> {
    let mut splitters = DELIMITERS.map(Splitter::new);
    let content = || sample.iter().enumerate().filter(|(_, line)| line.get_comment().is_none());
    let build_start =
        |delimiter, index| TextStart { delimiter, header_index: Some(index), is_ambiguous: false };
    let pairs = content().zip(content().skip(1)).filter(|_| has_header != Some(false));
    for ((index, line), (_, next)) in pairs {
        for splitter in &mut splitters {
            let names = splitter.split_to_strings(&line.text);
            let Some(columns) = selection.find_named_columns(&names) else { continue };
            let is_spaced = splitter.delimiter == WHITESPACE;
            // A title such as "Edges from V1 to V2" may precede the header.
            let is_header = |mut other: Splitter| {
                selection.find_named_columns(&other.split_to_strings(&next.text)).is_some()
            };
            if is_spaced
                && (line.text.contains(&b',') || find_splitter(next).is_some_and(is_header))
            {
                continue;
            }
            let mut is_row = |line: &Line| {
                splitter.split(&line.text);
                let surplus = splitter.get_field_count().checked_sub(names.len());
                columns.iter().all(|column| !splitter.get_field(*column).is_empty())
                    && (!is_spaced || matches!(surplus, Some(0 | 1)) || line.text.ends_with(b" "))
            };
            let mut titles = content().take_while(|(other, _)| *other < index);
            if (!is_spaced || is_row(next)) && !titles.any(|(_, title)| is_row(title)) {
                return Some(build_start(splitter.delimiter, index));
            }
        }
    }
    let (first_index, first_line) = content().next()?;
    let mut splitter = find_splitter(first_line)?;
    let first_row = splitter.split_to_strings(&first_line.text);
    let index =
        find_header(&sample[..first_index], &mut splitter, &first_row, selection).ok()??;
    let names = split_header(&sample[index], &mut splitter, first_row.len(), selection);
    (selection.find_named_columns(&names).is_some() && has_header != Some(true))
        .then(|| build_start(splitter.delimiter, index))
}

/// Starts at the first line that is not a comment.
pub fn find_first_line(
    sample: &[Line],
    selection: Selection,
    has_header: Option<bool>,
) -> Option<TextStart> {
    let index = sample.iter().position(|line| line.get_comment().is_none())?;
    let mut splitter = find_splitter(&sample[index])?;
    let fields = splitter.split_to_strings(&sample[index].text);
    if has_header.is_none() && selection.find_named_columns(&fields).is_some() {
        return None;
    }
    // An integer may be a name: pandas calls an unnamed column `0`.
    let is_value = |field: &String| {
        is_attributes(field.as_bytes()) || (field.contains('.') && parse_number(field).is_some())
    };
    let header_index = match has_header {
        Some(true) => Some(index),
        _ => find_header(&sample[..index], &mut splitter, &fields, selection).ok()?,
    };
    let is_ambiguous = has_header.is_none() && !fields.iter().skip(2).any(is_value);
    Some(TextStart { delimiter: splitter.delimiter, header_index, is_ambiguous })
}

/// `None` unless most ids in each key column are text: `NA` among integers is a damaged key. With
/// `allows_numbers`, a number is text too.
pub fn detect_text_layout(
    sample: &[Line],
    start: Option<TextStart>,
    selection: Selection,
    allows_numbers: bool,
    sink: &mut impl EdgeSink,
) -> Result<Option<Layout>, TopologyError> {
    let Some(TextStart { delimiter, header_index, is_ambiguous }) = start else { return Ok(None) };
    let mut splitter = Splitter::new(delimiter);
    let first_index = header_index.map_or(0, |index| index + 1);
    let lines = sample[first_index..].iter().filter(|line| line.get_comment().is_none());
    let Some(first_line) = lines.clone().next() else { return Ok(None) };
    let header = header_index.map(|index| sample[index].clone());
    splitter.allows_attributes = header.as_ref().is_none_or(|line| line.get_comment().is_some());
    let rows: Vec<_> = lines.map(|line| splitter.split_to_strings(&line.text)).collect();
    let is_id = if allows_numbers { is_valid_id } else { is_text };
    let table = Table { first_line, rows: &rows, delimiter, is_id };
    let mut names = Vec::new();
    if let Some(header) = &header {
        names = split_header(header, &mut splitter, rows[0].len(), selection);
        // Labels after integer ids are not the ids of rows with an index.
        let numbers = Table { is_id: |field| parse_number(field).is_some(), ..table };
        let columns = selection.get_indexes().or(selection.find_named_columns(&names));
        if !allows_numbers
            && columns.is_some_and(|columns| columns.iter().all(|column| numbers.has_ids(*column)))
        {
            return Ok(None);
        }
        table.align_names(header, &mut names, selection)?;
    }
    let build_error = |reason| header.as_ref().unwrap_or(first_line).build_error(reason);
    let named_columns = (selection.resolve_names(&names).map_err(build_error)?)
        .or(selection.find_named_columns(&names));
    let mut candidates = (0..rows[0].len())
        .filter(|column| names.get(*column).is_none_or(|name| !is_other_name(name)));
    let pair = named_columns.or_else(|| Some([candidates.next()?, candidates.next()?]));
    let Some(mut columns) = pair.filter(|pair| pair.iter().all(|column| table.has_ids(*column)))
    else {
        return Ok(None);
    };
    if is_ambiguous {
        return Err(first_line.build_error(format!(
            "{} may be an edge or a header. For text ids, the first line must name the columns \
             `source` and `target`, or those that `columns` names, unless `has_text_header` is set",
            quote_text(&first_line.text)
        )));
    }
    if named_columns.is_none() {
        let comments = sample.iter().take_while(|line| line.get_comment().is_some());
        check_ignored_lines(comments.filter(|_| header.is_none()))?;
        let pair = columns.map(|column| names.get(column).map_or("", String::as_str));
        let order = find_direction(pair).filter(|_| !candidates.any(|other| table.has_ids(other)));
        let reason = "cannot tell the source and the target among the columns; set `columns`";
        columns = order.ok_or_else(|| build_error(reason.to_owned()))?.map(|index| columns[index]);
    }
    // An id such as `cell #1` before a delimiter shows that the last field may have one too.
    splitter.allows_comments = !rows
        .iter()
        .any(|row| row.get(columns[0].min(columns[1])).is_some_and(|field| field.contains(" #")));
    let mut layout = Layout::new(splitter, first_index, header, names, &rows[0], sink)?;
    (layout.columns, layout.has_text_ids) = (columns, true);
    layout.is_last_field_required = delimiter == WHITESPACE && layout.names.is_empty();
    Ok(Some(layout))
}

fn find_splitter(line: &Line) -> Option<Splitter> {
    // In `"0,1" "1,1"`, the commas are inside the ids.
    let quoted_parts: Vec<_> = line.text.splitn(4, |byte| *byte == b'"').collect();
    if matches!(quoted_parts[..], [b"", _, b" ", _]) {
        return Some(Splitter::new(WHITESPACE));
    }
    DELIMITERS.into_iter().map(Splitter::new).find_map(|mut splitter| {
        let fields = splitter.split_to_strings(&line.text);
        fields.get(1).is_some_and(|field| !is_attributes(field.as_bytes())).then_some(splitter)
    })
}

/// A number with a decimal comma or digit grouping, such as `7,20576E+17`, is a damaged key.
fn is_text(field: &str) -> bool {
    is_valid_id(field) && parse_number(&field.replace(',', "")).is_none()
}

fn is_valid_id(field: &str) -> bool {
    !field.is_empty() && !is_attributes(field.as_bytes())
}

/// Numbers text ids in the order of their first occurrence.
#[derive(Default)]
pub struct IdInterner(HashMap<String, u64>);

impl IdInterner {
    /// The error follows the field's name.
    pub fn intern_id(&mut self, field: &[u8]) -> Result<u64, String> {
        let id = str::from_utf8(field)
            .map_err(|_| format!("{} is not UTF-8; save the file as UTF-8", quote_text(field)))?;
        if id.is_empty() {
            return Err("is missing".to_owned());
        } else if let Some(index) = self.0.get(id) {
            return Ok(*index);
        }
        let index = self.0.len() as u64;
        self.0.insert(id.to_owned(), index);
        Ok(index)
    }

    pub fn contains(&self, id: &str) -> bool {
        self.0.contains_key(id)
    }

    pub fn into_ids(self) -> Vec<String> {
        let mut ids = vec![String::new(); self.0.len()];
        self.0.into_iter().for_each(|(id, index)| ids[index as usize] = id);
        ids
    }
}

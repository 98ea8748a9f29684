//! Finds the delimiter, the header and the key columns of an edge list from its first lines.
//!
//! A wrong guess would give a wrong graph without any sign, so each doubt is an error.

use std::collections::HashSet;

use super::direction::{find_directed_columns, find_direction, find_named_columns, normalize_name};
use super::fields::{Splitter, WHITESPACE, parse_key, parse_number};
use super::lines::{Line, quote_text};
use super::{EdgeListOptions, TopologyError};

pub struct Layout {
    pub splitter: Splitter,
    /// The source and the target.
    pub columns: [usize; 2],
    /// The index in the sample of the first line after the titles and the header.
    pub first_index: usize,
    pub header: Option<Line>,
    /// Empty without a header.
    pub names: Vec<String>,
    pub field_count: usize,
    /// Whether a shorter row would lack a number that may be a key.
    pub is_last_field_required: bool,
}

/// `sample` has no blank lines, and at least one that is not a comment.
pub fn detect_layout(sample: &[Line], options: &EdgeListOptions) -> Result<Layout, TopologyError> {
    let columns = options.columns;
    let (mut splitter, mut first_index) = find_first_row(sample, columns)?;
    let data_lines = sample[first_index..].iter().filter(|line| line.get_comment().is_none());
    let mut rows: Vec<_> = data_lines.map(|line| splitter.split_to_strings(&line.text)).collect();
    let header_index = if options.has_numeric_header == Some(true) || has_numbered_header(&rows) {
        if rows.len() == 1 {
            return Err(TopologyError::Format("the file has no edges".to_owned()));
        }
        rows.remove(0);
        Some(first_index)
    } else {
        find_header(&sample[..first_index], &mut splitter, &rows[0], columns)?
    };
    let mut names = Vec::new();
    if let Some(index) = header_index {
        let line = &sample[index];
        names = split_header(line, &mut splitter, rows[0].len());
        // Where an index has no name, R quotes its values and pandas indents the header.
        let is_marked = sample[first_index].text.starts_with(b"\"") || line.text.starts_with(b" ");
        if names.len() + 1 == rows[0].len() && is_marked && is_unique(&rows, 0) {
            names.insert(0, String::new());
        }
        first_index = index + 1;
    }
    let columns = match columns {
        Some(columns) => columns,
        None => choose_columns(&names, &rows).map_err(|doubt| {
            sample[header_index.unwrap_or(first_index)].build_error(format!(
                "{doubt}; name two columns `source` and `target` in a header, or set `columns`"
            ))
        })?,
    };
    Ok(Layout {
        splitter,
        columns,
        first_index,
        header: header_index.map(|index| sample[index].clone()),
        field_count: names.len().max(rows[0].len()),
        is_last_field_required: names.is_empty()
            && rows[0].last().is_some_and(|field| is_key(field)),
        names,
    })
}

/// In order of precedence: a file with semicolons or tabs may have decimal commas.
const DELIMITERS: [u8; 5] = [b'\t', b';', b',', b'|', WHITESPACE];
/// Columns that never hold keys. `unnamed0` is pandas' index after one more round trip.
const OTHER_NAMES: [&str; 10] =
    ["", "unnamed0", "index", "idx", "id", "row", "edge", "edgeid", "weight", "delay"];

/// Returns the splitter under which the first edge has its numbers, and that line's index.
fn find_first_row(
    sample: &[Line],
    columns: Option<[usize; 2]>,
) -> Result<(Splitter, usize), TopologyError> {
    let mut candidates = DELIMITERS.map(|delimiter| (Splitter::new(delimiter), columns));
    for (index, line) in sample.iter().enumerate() {
        for (splitter, known_columns) in &mut candidates {
            let fields = splitter.split_to_strings(line.get_comment().unwrap_or(&line.text));
            let start = fields.iter().take_while(|field| field.is_empty()).count();
            let has_number =
                |column: &usize| fields.get(*column).is_some_and(|field| is_number(field));
            let mut pairs =
                known_columns.iter().copied().chain([columns.unwrap_or([start, start + 1])]);
            if line.get_comment().is_none() && pairs.any(|pair| pair.iter().all(has_number)) {
                return Ok((Splitter::new(splitter.delimiter), index));
            }
            *known_columns = columns.or(find_named_columns(&fields)).or(*known_columns);
        }
    }
    // The first line may be a header.
    let content = sample.iter().filter(|line| line.get_comment().is_none());
    let line = content.take(2).last().expect("the sample has a line that is not a comment");
    let reason = format!(
        "expected a source and a target, as integers from 0 that a comma, a semicolon, a tab or \
         spaces separate, not {}",
        quote_text(&line.text)
    );
    Err(TopologyError::NoIntegerEdge { line_number: line.number, reason })
}

/// pandas names unnamed columns by number, after an empty name for its index: `,0,1`.
fn has_numbered_header(rows: &[Vec<String>]) -> bool {
    let [first, second, ..] = rows else { return false };
    let numbers = (0..).map(|number: usize| number.to_string());
    first.iter().cloned().eq([String::new()].into_iter().chain(numbers).take(first.len()))
        && second.first().is_some_and(|field| !field.is_empty())
}

/// Returns the header's index in `preamble`. Fails if a line there may be a damaged edge.
fn find_header(
    preamble: &[Line],
    splitter: &mut Splitter,
    first_row: &[String],
    columns: Option<[usize; 2]>,
) -> Result<Option<usize>, TopologyError> {
    let (mut header_index, mut commented_index) = (None, None);
    for (index, line) in preamble.iter().enumerate().rev() {
        let fields = split_header(line, splitter, first_row.len());
        let is_last = index + 1 == preamble.len();
        // Prose such as "edges from layer 1 to layer 2" is not a header.
        let is_prose = splitter.delimiter == WHITESPACE && fields.len() > first_row.len();
        let named_columns = find_directed_columns(&fields);
        let is_reversed = named_columns.is_some_and(|[source, target]| target < source);
        if is_prose && is_reversed && (is_last || line.get_comment().is_none()) {
            let reason =
                "it names the target before the source, in more words than there are columns";
            return Err(
                line.build_error(format!("{reason}; use a header of one word for each column"))
            );
        } else if !is_prose && named_columns.is_some() {
            // An earlier comment does not replace a header with other names.
            return Ok(header_index.filter(|_| line.get_comment().is_some()).or(Some(index)));
        } else if line.get_comment().is_none() && !is_prose && count_filled(&fields) > 1 {
            header_index = header_index.or(Some(index));
        } else if is_last && line.text.starts_with(b"#") && fields.len() == first_row.len() {
            // `numpy.savetxt` writes its header as a comment.
            let is_name = |field: &String| {
                field.starts_with(char::is_alphabetic) && !field.contains([' ', ':'])
            };
            commented_index = fields.iter().all(is_name).then_some(index);
        }
    }
    let start = first_row.iter().take_while(|field| field.is_empty()).count();
    let columns = columns.unwrap_or([start, start + 1]);
    for (index, line) in
        preamble.iter().enumerate().filter(|(_, line)| line.get_comment().is_none())
    {
        let fields = splitter.split_to_strings(&line.text);
        let is_row_shaped = count_filled(&fields) == count_filled(first_row);
        let is_prose = splitter.delimiter == WHITESPACE && fields.len() > first_row.len();
        let has_number = |&column: &usize| fields.get(column).is_some_and(|field| is_number(field));
        let first_byte = line.text.iter().find(|byte| !b" \t\"".contains(byte));
        if first_byte.is_some_and(u8::is_ascii_digit)
            || (!is_prose && columns.iter().any(has_number))
            || (is_row_shaped && header_index != Some(index))
        {
            return Err(line.build_error(format!(
                "{} is not an edge of two integers; if it is a title, start it with #",
                quote_text(&line.text)
            )));
        }
    }
    Ok(header_index.or(commented_index))
}

/// A header that names the direction may have another delimiter than its rows.
fn split_header(line: &Line, splitter: &mut Splitter, field_count: usize) -> Vec<String> {
    let text = line.get_comment().unwrap_or(&line.text);
    let fields = splitter.split_to_strings(text);
    let mut others = DELIMITERS.iter().map(|other| Splitter::new(*other).split_to_strings(text));
    let is_header =
        |names: &Vec<String>| names.len() == field_count && find_directed_columns(names).is_some();
    if fields.len() == field_count { fields } else { others.find(is_header).unwrap_or(fields) }
}

fn choose_columns(names: &[String], rows: &[Vec<String>]) -> Result<[usize; 2], String> {
    let is_filled = |column: &usize| {
        rows.iter().any(|row| row.get(*column).is_some_and(|field| !field.is_empty()))
    };
    let is_other = |column: &usize| {
        names.get(*column).is_some_and(|name| OTHER_NAMES.contains(&&*normalize_name(name)))
    };
    let candidates: Vec<_> =
        (0..rows[0].len()).filter(|column| is_filled(column) && !is_other(column)).collect();
    let get_key = |row: &Vec<String>, column: usize| parse_key(row.get(column)?.as_bytes()).ok();
    // A damaged field must not make a column of keys pass for one of weights.
    let has_keys = |&column: &usize| {
        let mut fields = rows.iter().filter_map(|row| row.get(column));
        fields.clone().any(|field| is_key(field))
            && fields.all(|field| is_key(field) || !is_number(&field.replace(',', ".")))
    };
    let has_third_key = candidates.get(2).is_some_and(has_keys);
    let may_have_index = has_third_key && is_unique(rows, candidates[0]);

    if let Some(columns) = find_named_columns(names) {
        // A header that is one name short may lack the first or the last.
        if !(may_have_index && names.len() < rows[0].len()) {
            return Ok(columns);
        }
    }
    let &[source, target, ..] = &candidates[..] else {
        return Err("the header has no two columns that can hold keys".to_owned());
    };
    let number_count = rows[0].iter().filter(|field| is_number(field)).count();
    let is_matrix = rows.len() == number_count
        && rows.iter().all(|row| get_key(row, source) < Some(2) && get_key(row, target) < Some(2));
    let is_wide = number_count > 4 || (has_third_key && (is_matrix || rows.len() == 2));
    if names.is_empty() && is_wide {
        Err(format!(
            "it has {number_count} numbers, so the file may be a matrix, an adjacency list or a \
             transposed edge list"
        ))
    } else if may_have_index {
        Err("no value repeats in the first column, so it may be a row index or the source"
            .to_owned())
    } else if names.is_empty() {
        Ok([source, target])
    } else {
        let pair = [source, target];
        find_direction(pair.map(|column| names.get(column).map_or("", String::as_str)))
            .filter(|_| !candidates[2..].iter().any(has_keys))
            .map(|indexes| indexes.map(|index| pair[index]))
            .ok_or_else(|| {
                format!("cannot tell the source and the target among the columns {names:?}")
            })
    }
}

fn is_unique(rows: &[Vec<String>], column: usize) -> bool {
    rows.iter().map(|row| row.get(column)).collect::<HashSet<_>>().len() == rows.len()
}

fn count_filled(fields: &[String]) -> usize {
    fields.iter().filter(|field| !field.is_empty()).count()
}

fn is_number(field: &str) -> bool {
    parse_number(field).is_some()
}

fn is_key(field: &str) -> bool {
    parse_key(field.as_bytes()).is_ok()
}

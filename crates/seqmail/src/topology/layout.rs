//! Finds the delimiter, the header and the key columns of an edge list from its first lines.
//!
//! A wrong guess would give a wrong graph without any sign, so each doubt is an error.

use std::collections::HashSet;

use super::columns::{Selection, Table, is_other_name, is_unique};
use super::direction::{find_direction, find_named_columns, has_reversed_direction};
use super::fields::{Splitter, WHITESPACE, is_attributes, parse_key, parse_number};
use super::lines::{Line, quote_text};
use super::numeric_header::{
    has_numbered_header, has_numeric_first_column, is_name_of_numbers, may_be_pandas_header,
};
use super::{EdgeSink, RowOptions, TopologyError};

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
    pub has_text_ids: bool,
    /// Whether the last field is a NetworkX attribute dictionary.
    pub has_attributes: bool,
    pub weight_index: Option<usize>,
}

impl Layout {
    /// Returns a layout with integer ids in the first two columns.
    pub fn new(
        splitter: Splitter,
        first_index: usize,
        header: Option<Line>,
        names: Vec<String>,
        first_row: &[String],
        sink: &mut impl EdgeSink,
    ) -> Result<Self, TopologyError> {
        let has_attributes = splitter.allows_attributes
            && matches!(first_row, [_, _, last] if is_attributes(last.as_bytes()));
        let is_last_field_required =
            names.is_empty() && first_row.last().is_some_and(|field| is_key(field));
        Ok(Self {
            splitter,
            columns: [0, 1],
            first_index,
            header,
            field_count: names.len().max(first_row.len()),
            is_last_field_required,
            has_text_ids: false,
            has_attributes,
            weight_index: if has_attributes { None } else { sink.choose_weight_index(&names)? },
            names,
        })
    }
}

/// `sample` has no blank lines, and at least one that is not a comment.
pub fn detect_layout(
    sample: &[Line],
    options: &RowOptions,
    sink: &mut impl EdgeSink,
) -> Result<Layout, TopologyError> {
    let selection = Selection(options.columns.as_ref());
    let (mut splitter, first_index) =
        find_first_row(sample, selection, options.has_numeric_header)?;
    let data_lines = sample[first_index..].iter().filter(|line| line.get_comment().is_none());
    let mut rows: Vec<_> =
        data_lines.clone().map(|line| splitter.split_to_strings(&line.text)).collect();
    // A row of data may resemble a numbered header, so an earlier header comes first.
    let field_count = rows[0].len();
    let earlier_header = sample[..first_index].iter().rfind(|line| {
        let names = split_header(line, &mut splitter, field_count, selection);
        let is_prose = splitter.delimiter == WHITESPACE && names.len() > field_count;
        let is_filled = line.get_comment().is_none() && count_filled(&names) >= field_count;
        !is_prose
            && names.len() >= field_count
            && (selection.find_directed_columns(&names).is_some()
                || (is_filled && !selection.has_names()))
    });
    let has_selected_names =
        selection.has_names() && selection.find_named_columns(&rows[0]).is_some();
    // A comment or a title can also describe the columns of a numbered header.
    let has_index_below = |line: &Line| {
        has_numeric_first_column(&rows[1..]) && (line.get_comment().is_some() || rows[1][0] == "0")
    };
    let has_numbered_names = options.has_numeric_header.is_none()
        && (has_weight_header(&rows)
            || (has_numbered_header(&rows) && earlier_header.is_none_or(has_index_below)));
    let has_numeric_header = options.has_numeric_header == Some(true)
        || has_numbered_names
        || (has_selected_names && earlier_header.is_none());
    let header_index = if has_numeric_header {
        if rows.len() == 1 {
            return Err(TopologyError::Format("the file has no edges".to_owned()));
        }
        rows.remove(0);
        Some(first_index)
    } else {
        let (preamble, mut first_row) = (&sample[..first_index], rows[0].clone());
        // An empty field in the first row must not make its header pass for prose.
        if let Some(count) = count_spaced_fields(&sample[first_index], splitter.delimiter)
            && count > first_row.len()
            && preamble.iter().any(|line| {
                let names = split_header(line, &mut splitter, count, selection);
                (first_row.len() + 1..=count).contains(&names.len())
                    && selection.find_named_columns(&names).is_some()
            })
        {
            first_row.resize(count, String::new());
        }
        find_header(preamble, &mut splitter, &first_row, selection)?
    };
    let header = header_index.map(|index| &sample[index]);
    let mut names = Vec::new();
    if let Some(header) = header {
        if header.get_comment().is_none() {
            splitter.allows_attributes = splitter.delimiter == WHITESPACE;
            let data_lines = data_lines.filter(|line| line.number > header.number);
            rows = data_lines.map(|line| splitter.split_to_strings(&line.text)).collect();
        }
        names = split_header(header, &mut splitter, rows[0].len(), selection);
        let (first_line, delimiter) = (&sample[first_index], splitter.delimiter);
        let table = Table { first_line, rows: &rows, delimiter, is_id: is_key };
        table.align_names(header, &mut names, selection)?;
    } else if options.columns.is_none() {
        check_ignored_lines(&sample[..first_index])?;
    }
    // A comment directly above the first edge may be an edge too.
    let last_title = sample[..first_index].iter().rposition(|line| line.get_comment().is_none());
    let start = header_index.or(last_title).map_or(0, |index| index + 1);
    let mut layout = Layout::new(splitter, start, header.cloned(), names, &rows[0], sink)?;
    let build_error = |reason| header.unwrap_or(&sample[first_index]).build_error(reason);
    layout.columns = match selection.resolve_names(&layout.names).map_err(build_error)? {
        Some(columns) => columns,
        None => choose_columns(&layout.names, &rows, layout.weight_index).map_err(|doubt| {
            build_error(format!(
                "{doubt}; name two columns `source` and `target` in a header, or set `columns`"
            ))
        })?,
    };
    Ok(layout)
}

/// Returns the number of fields, if single spaces separate those of `line` and some are empty.
fn count_spaced_fields(line: &Line, delimiter: u8) -> Option<usize> {
    let fields = line.text.split(|byte| *byte == b' ');
    let is_aligned = line.text.starts_with(b"  ") || line.text.windows(3).any(|run| run == b"   ");
    (delimiter == WHITESPACE && !is_aligned && fields.clone().any(<[u8]>::is_empty))
        .then(|| fields.count())
}

/// Without a header the source is first, which a title or a comment must not contradict.
pub fn check_ignored_lines<'a>(
    lines: impl IntoIterator<Item = &'a Line>,
) -> Result<(), TopologyError> {
    let is_reversed = |line: &&Line| has_reversed_direction(&String::from_utf8_lossy(&line.text));
    let reason = "it names the target before the source, but is not a header; use a header of one \
                  name for each column, or set `columns`";
    lines
        .into_iter()
        .find(is_reversed)
        .map_or(Ok(()), |line| Err(line.build_error(reason.to_owned())))
}

/// In order of precedence: a file with semicolons or tabs may have decimal commas.
pub const DELIMITERS: [u8; 5] = [b'\t', b';', b',', b'|', WHITESPACE];

/// Returns the splitter under which the first edge has its numbers, and that line's index.
fn find_first_row(
    sample: &[Line],
    selection: Selection,
    has_numeric_header: Option<bool>,
) -> Result<(Splitter, usize), TopologyError> {
    let columns = selection.get_indexes();
    let mut candidates = DELIMITERS.map(|delimiter| (Splitter::new(delimiter), columns));
    for (index, line) in sample.iter().enumerate() {
        for (splitter, known_columns) in &mut candidates {
            let fields = splitter.split_to_strings(line.get_comment().unwrap_or(&line.text));
            let start = fields.iter().take_while(|field| field.is_empty()).count();
            let has_number =
                |column: &usize| fields.get(*column).is_some_and(|field| is_number(field));
            // The header may have no name for a row index.
            let shifted = known_columns
                .filter(|_| columns.is_none())
                .map(|pair| pair.map(|column| column.saturating_add(1)));
            // A header such as `id,0,1` is a row of numbers too.
            let numbered_columns = match &fields[..] {
                _ if selection.has_names() => selection.find_named_columns(&fields),
                [name, names @ ..]
                    if (is_other_name(name) || has_numeric_header == Some(true))
                        && may_be_pandas_header(names) =>
                {
                    Some([1, 2])
                }
                _ => None,
            };
            let mut pairs = known_columns
                .iter()
                .copied()
                .chain(shifted)
                .chain(numbered_columns)
                .chain([columns.unwrap_or([start, start + 1])]);
            if line.get_comment().is_none() && pairs.any(|pair| pair.iter().all(has_number)) {
                return Ok((Splitter::new(splitter.delimiter), index));
            }
            *known_columns = columns.or(selection.find_named_columns(&fields)).or(*known_columns);
            if known_columns.is_none() && selection.has_names() {
                *known_columns =
                    selection.find_named_columns(&splitter.split_to_strings(&line.text));
            }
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

/// Whether the first row is `0,1,weight`, of a data frame whose key columns have no names.
fn has_weight_header(rows: &[Vec<String>]) -> bool {
    may_be_pandas_header(&rows[0])
        && rows[0].iter().enumerate().any(|(column, name)| {
            name.eq_ignore_ascii_case("weight") && is_name_of_numbers(rows, column)
        })
}

/// Returns the header's index in `preamble`. Fails if a line there may be a damaged edge.
pub fn find_header(
    preamble: &[Line],
    splitter: &mut Splitter,
    first_row: &[String],
    selection: Selection,
) -> Result<Option<usize>, TopologyError> {
    let (mut header_index, mut commented_index) = (None, None);
    for (index, line) in preamble.iter().enumerate().rev() {
        let fields = split_header(line, splitter, first_row.len(), selection);
        let is_last = index + 1 == preamble.len();
        // Prose such as "edges from layer 1 to layer 2" is not a header.
        let is_prose = splitter.delimiter == WHITESPACE && fields.len() > first_row.len();
        let named_columns = selection.find_directed_columns(&fields);
        let is_reversed = named_columns.is_some_and(|[source, target]| target < source);
        if is_prose
            && is_reversed
            && selection.0.is_none()
            && (is_last || line.get_comment().is_none())
        {
            let reason =
                "it names the target before the source, in more words than there are columns";
            return Err(
                line.build_error(format!("{reason}; use a header of one word for each column"))
            );
        } else if !is_prose && named_columns.is_some() {
            // An earlier comment does not replace a header with other names.
            if header_index.is_some() && line.get_comment().is_some() {
                break;
            }
            return Ok(Some(index));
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
    let columns = selection.get_indexes().unwrap_or([start, start + 1]);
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

/// A header that names the direction may have another delimiter than its rows, and in a comment a
/// prefix such as `columns:`.
pub fn split_header(
    line: &Line,
    splitter: &mut Splitter,
    field_count: usize,
    selection: Selection,
) -> Vec<String> {
    // `i j` is not prose either.
    let has_key_names = |names: &[String]| {
        let is_letter =
            |name: &String| matches!(name.as_bytes(), [byte] if byte.is_ascii_alphabetic());
        names.len() == field_count
            && (selection.find_directed_columns(names).is_some()
                || names.iter().take(2).all(is_letter))
    };
    let find_names = |text| {
        let mut splits =
            DELIMITERS.iter().map(|other| Splitter::new(*other).split_to_strings(text));
        splits.find(|names| has_key_names(names))
    };
    let unprefixed = line
        .get_comment()
        .and_then(|text| find_names(&text[memchr::memmem::find(text, b": ")? + 1..]));
    let text = line.get_comment().unwrap_or(&line.text);
    let fields = unprefixed.unwrap_or_else(|| splitter.split_to_strings(text));
    // A row omits its last empty fields, and a split at spaces would omit an empty name.
    if has_key_names(&fields) || (splitter.delimiter != WHITESPACE && fields.len() > field_count) {
        return fields;
    }
    // pandas keeps the comment marker in the first name, as in `#node1`.
    let find_marked_names = || {
        find_names(&line.text)
            .filter(|names| selection.has_names() && selection.find_named_columns(names).is_some())
    };
    find_names(text).or_else(find_marked_names).unwrap_or(fields)
}

fn choose_columns(
    names: &[String],
    rows: &[Vec<String>],
    weight_index: Option<usize>,
) -> Result<[usize; 2], String> {
    let is_filled = |column: &usize| {
        rows.iter().any(|row| row.get(*column).is_some_and(|field| !field.is_empty()))
    };
    let is_other = |column: &usize| {
        weight_index == Some(*column) || names.get(*column).is_some_and(|name| is_other_name(name))
    };
    let candidates: Vec<_> =
        (0..rows[0].len()).filter(|column| is_filled(column) && !is_other(column)).collect();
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
    let index_count = names.iter().take_while(|name| name.is_empty()).count();
    let number_count = rows[0].iter().skip(index_count).filter(|field| is_number(field)).count();
    let is_unnamed = names[index_count..].iter().all(|name| is_number(name));
    let is_wide = number_count > 4 || (has_third_key && rows.len() == 2);
    let is_indexed_matrix = is_unique(rows, source) && may_be_matrix(rows, &candidates[1..]);
    if (is_unnamed && is_wide) || is_indexed_matrix || may_be_matrix(rows, &candidates) {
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

/// Whether `columns` form a square of numbers with what a matrix has and a list of so few edges does
/// not: a zero after the key columns, or a repeated edge.
fn may_be_matrix(rows: &[Vec<String>], columns: &[usize]) -> bool {
    let parse_row = |row: &Vec<String>| -> Option<Vec<f64>> {
        columns.iter().map(|column| row.get(*column)?.replace(',', ".").parse().ok()).collect()
    };
    if columns.len() < 3 || rows.len() != columns.len() {
        return false;
    }
    rows.iter().map(parse_row).collect::<Option<Vec<_>>>().is_some_and(|matrix| {
        let edges: HashSet<_> =
            matrix.iter().map(|row| [row[0], row[1]].map(f64::to_bits)).collect();
        edges.len() < rows.len() || matrix.iter().any(|row| row[2..].contains(&0.0))
    })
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

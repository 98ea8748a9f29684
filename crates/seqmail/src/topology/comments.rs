//! Refuses a comment that may give the columns another meaning than the one they are read with.

use super::EdgeColumn;
use super::direction::{
    find_directed_columns, find_direction, may_describe_columns, normalize_name,
};
use super::header::Head;
use super::layout::Layout;
use super::lines::Line;

const MOVED_COLUMN_ERROR: &str = "the comment may be a header that moves a column; load each part by \
                                  itself, or set `columns` and `weight` to indexes";

/// Checks the comment that starts at `offset` in `line`.
pub fn check_comment(
    head: &Head,
    layout: &Layout,
    line: &Line,
    offset: usize,
) -> Result<(), String> {
    let (options, text) = (head.options, &line.text[offset..]);
    if options.is_adjacency_list {
        return Ok(());
    }
    let marker_length = text.iter().take_while(|byte| b"#%/ \t".contains(byte)).count();
    let (delimiter, mut names) =
        head.split_comment_text(line.get_comment().unwrap_or(&text[marker_length..]));
    let is_header = offset == 0
        && names.len() == layout.field_count
        && head.may_be_header(line, &names, delimiter == layout.delimiter);
    if is_header && (names == layout.names || check_header(head, layout, &names)?) {
        return Ok(());
    }
    // As in `source -> target`.
    names.retain(|name| name.contains(char::is_alphanumeric));
    if has_swapped_ids(layout, &names)
        && options.resolve_columns(&names) != Ok(Some(layout.columns))
    {
        return Err(MOVED_COLUMN_ERROR.into());
    }
    let has_same_ids = names.len() == 2 && find_directed_columns(&names) == Some(layout.columns);
    if options.columns.is_none()
        && !has_same_ids
        && may_describe_columns(&String::from_utf8_lossy(text), head.has_direction(&layout.names))
    {
        return Err(
            "the comment may describe the columns, but is not the header; set `columns`".into()
        );
    }
    Ok(())
}

/// Fails if `names`, such as the header of a concatenated file, select other columns than `layout`
/// has. Returns whether they name the source and the target.
fn check_header(head: &Head, layout: &Layout, names: &[String]) -> Result<bool, String> {
    let options = head.options;
    let columns = match (options.resolve_columns(names), names) {
        (Ok(None), [first, second, ..]) => {
            find_directed_columns(names).or_else(|| find_direction([first, second]))
        }
        (columns, _) => columns.ok().flatten(),
    };
    let has_ids = columns.is_some() && head.has_direction(names);
    // Names without a direction, such as `u v`, identify the columns that they had in the header.
    let indexes = layout.columns.map(|column| {
        let name = layout.names.get(column)?;
        let index = names.iter().position(|other| other == name);
        index.or_else(|| names.iter().position(|other| other.eq_ignore_ascii_case(name)))
    });
    let repeated_columns = indexes[0].zip(indexes[1]).filter(|(source, target)| source != target);
    let repeated_columns = repeated_columns.map(<[usize; 2]>::from);
    let columns = columns.or(repeated_columns);
    let weight = EdgeColumn::find_weight_index(options.weight.as_ref(), names).ok().flatten();
    let has_other_weight = options.reads_weights
        && !layout.has_attributes
        && (has_ids || repeated_columns.is_some() || weight.is_some())
        && weight != layout.weight_index;
    if has_other_weight || columns.is_some_and(|columns| columns != layout.columns) {
        return Err(MOVED_COLUMN_ERROR.into());
    }
    Ok(has_ids)
}

/// Whether a comment that is no whole header has the names of the ids in the other order, as `v u` does.
fn has_swapped_ids(layout: &Layout, names: &[String]) -> bool {
    // As in `(V, U)`.
    let names = Vec::from_iter(names.iter().map(|name| normalize_name(name)));
    let [source, target] = layout.columns;
    match [source.min(target), source.max(target)].map(|column| layout.names.get(column)) {
        [Some(first), Some(second)] => names.windows(2).any(|pair| {
            first != second && *pair == [second, first].map(|name| normalize_name(name))
        }),
        // Two numbers are an edge that is commented out.
        _ => matches!(&names[..], [first, second] if first.starts_with(char::is_alphabetic)
            && find_direction([second, first]) == Some(layout.columns)),
    }
}

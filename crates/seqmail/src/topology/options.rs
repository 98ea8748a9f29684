//! The options that choose among the readings of an ambiguous edge list.

use super::TopologyError;

/// Settles what an edge list leaves ambiguous. While an option is `None`, a file that has two
/// readings is an error that names it.
#[derive(Clone, Debug, Default)]
pub struct EdgeListOptions {
    /// The indexes, from 0, of the source column and the target column. A row index is column 0.
    pub columns: Option<[usize; 2]>,
    /// How many lines to ignore at the start.
    pub skipped_line_count: u64,
    /// Whether the first row that is not a comment is a header, such as pandas' `0,1`.
    pub has_header: Option<bool>,
    /// Whether a later copy of the header is a header too, and not an edge.
    pub has_repeated_header: Option<bool>,
    /// Whether each row starts with an index, for which the header may lack a name.
    pub has_index: Option<bool>,
    /// Whether `#`, `%` and `//` start comments, and not fields.
    pub has_comments: Option<bool>,
    /// The ASCII character between fields. With `b' '`, two spaces enclose an empty field.
    pub delimiter: Option<u8>,
    /// `'.'` or `','`. The other one is the thousands separator.
    pub decimal_mark: Option<char>,
    /// Whether each row has a source and all its targets.
    pub is_adjacency_list: bool,
}

/// A column of a table.
#[derive(Clone, Debug)]
pub enum EdgeColumn {
    /// From 0.
    Index(usize),
    Name(String),
}

/// Like [`EdgeListOptions`], with names, weights and text ids, for
/// [`Topology::read_rows`](super::Topology::read_rows).
#[derive(Clone, Debug, Default)]
pub struct RowOptions {
    pub columns: Option<[EdgeColumn; 2]>,
    pub skipped_line_count: u64,
    pub has_header: Option<bool>,
    pub has_repeated_header: Option<bool>,
    pub has_index: Option<bool>,
    pub has_comments: Option<bool>,
    pub delimiter: Option<u8>,
    pub decimal_mark: Option<char>,
    pub is_adjacency_list: bool,
    pub reads_weights: bool,
    /// By default, the column named `weight`.
    pub weight: Option<EdgeColumn>,
    /// Whether the ids are text even if they are numbers or `NA`. With `None`, they are all numbers
    /// or all other text.
    pub has_text_ids: Option<bool>,
}

impl From<&EdgeListOptions> for RowOptions {
    fn from(options: &EdgeListOptions) -> Self {
        Self {
            columns: options.columns.map(|columns| columns.map(EdgeColumn::Index)),
            skipped_line_count: options.skipped_line_count,
            has_header: options.has_header,
            has_repeated_header: options.has_repeated_header,
            has_index: options.has_index,
            has_comments: options.has_comments,
            delimiter: options.delimiter,
            decimal_mark: options.decimal_mark,
            is_adjacency_list: options.is_adjacency_list,
            reads_weights: false,
            weight: None,
            has_text_ids: Some(false),
        }
    }
}

impl RowOptions {
    pub(super) fn validate(&self) -> Result<(), TopologyError> {
        let selects_column =
            self.columns.is_some() || self.weight.is_some() || self.has_index == Some(true);
        let is_delimiter =
            |byte: &u8| b" \t".contains(byte) || (byte.is_ascii_punctuation() && *byte != b'"');
        Err(TopologyError::Format(
            if let Some(mark) = self.decimal_mark.filter(|mark| !".,".contains(*mark)) {
                format!("`decimal_mark` must be '.' or ',', not {mark:?}")
            } else if let Some(byte) = self.delimiter.filter(|byte| !is_delimiter(byte)) {
                format!(
                    "`delimiter` must be a space, a tab or ASCII punctuation, not {:?}",
                    char::from(byte)
                )
            } else if self.is_adjacency_list && selects_column {
                "`columns`, `weight` and `has_index` do not apply to an adjacency list".to_owned()
            } else {
                return Ok(());
            },
        ))
    }
}

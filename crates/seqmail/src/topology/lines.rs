//! The lines of a text file in UTF-8 or UTF-16, with any line ending.

use std::io::{BufRead, BufReader, Read};

use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

use super::TopologyError;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// A cell with a failed formula is a bad id, and skipping it as a comment would lose an edge.
pub const CELL_ERRORS: [&str; 7] =
    ["#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!"];

#[derive(Clone, Default)]
pub struct Line {
    /// From 1.
    pub number: u64,
    /// Without the line ending. Not always UTF-8: a title may be in a legacy encoding.
    pub text: Vec<u8>,
}

pub struct LineReader<R> {
    reader: BufReader<DecodeReaderBytes<R, Vec<u8>>>,
    max_line_bytes: usize,
    skipped_line_count: u64,
    line_count: u64,
    is_after_carriage_return: bool,
}

impl<R: Read> LineReader<R> {
    pub fn new(reader: R, max_line_bytes: usize, skipped_line_count: u64) -> Self {
        let decoder =
            DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(reader);
        let reader = BufReader::with_capacity(256 << 10, decoder);
        Self {
            reader,
            max_line_bytes,
            skipped_line_count,
            line_count: 0,
            is_after_carriage_return: false,
        }
    }

    /// Reads the next line that is not blank, with those on which its quoted field continues.
    /// Returns false at the end.
    pub fn read_row(&mut self, row: &mut Line) -> Result<bool, TopologyError> {
        loop {
            if !self.read_line(row)? {
                return Ok(false);
            } else if row.text.starts_with(BYTE_ORDER_MARK) {
                // Each of several concatenated files has one.
                row.text.drain(..BYTE_ORDER_MARK.len());
            }
            if row.number > self.skipped_line_count && !row.is_blank() {
                break;
            }
        }
        let mut next = Line::default();
        while row.has_open_quote() {
            // A stray quote must not hide the edges that follow it.
            if !self.read_line(&mut next)?
                || next.may_be_edge_after(row)
                || row.text.len() > self.max_line_bytes
            {
                return Err(row.build_quote_error());
            }
            row.text.push(b' ');
            row.text.extend(&next.text);
        }
        Ok(true)
    }

    fn read_line(&mut self, line: &mut Line) -> Result<bool, TopologyError> {
        self.line_count += 1;
        line.number = self.line_count;
        line.text.clear();
        if self.is_after_carriage_return && self.reader.fill_buf()?.first() == Some(&b'\n') {
            self.reader.consume(1);
        }
        loop {
            let buffer = self.reader.fill_buf()?;
            if buffer.is_empty() {
                return Ok(!line.text.is_empty());
            }
            let end = memchr::memchr2(b'\n', b'\r', buffer);
            let length = end.unwrap_or(buffer.len());
            line.text.extend_from_slice(&buffer[..length]);
            self.is_after_carriage_return = buffer.get(length) == Some(&b'\r');
            self.reader.consume(length + usize::from(end.is_some()));
            if line.number == 1 {
                check_signature(&line.text)?;
            }
            if line.text.len() > self.max_line_bytes {
                let reason = format!(
                    "it exceeds {} bytes; only with `is_adjacency_list` may a line have several edges",
                    self.max_line_bytes
                );
                return Err(line.build_error(reason));
            } else if end.is_some() {
                return Ok(true);
            }
        }
    }
}

impl Line {
    /// Spreadsheets save an empty row as its delimiters.
    fn is_blank(&self) -> bool {
        self.text.iter().all(|byte| b" \t,;|\"".contains(byte))
    }

    /// Returns the text after the marker, if the line is a comment.
    pub fn get_comment(&self) -> Option<&[u8]> {
        match self.text.trim_ascii_start() {
            text @ [b'#', ..]
                if CELL_ERRORS.iter().any(|name| text.starts_with(name.as_bytes())) =>
            {
                None
            }
            [b'#' | b'%', comment @ ..] | [b'/', b'/', comment @ ..] => Some(comment),
            _ => None,
        }
    }

    /// Returns the offset of the first `#` that follows a space or a tab, outside quotes.
    pub fn find_trailing_comment(&self) -> Option<usize> {
        let mut is_quoted = false;
        memchr::memchr2_iter(b'#', b'"', &self.text).find(|&offset| {
            is_quoted ^= self.text[offset] == b'"';
            !is_quoted && matches!(self.text[..=offset], [.., b' ' | b'\t', b'#'])
        })
    }

    pub fn build_error(&self, reason: String) -> TopologyError {
        TopologyError::Line { line_number: self.number, reason }
    }

    fn build_quote_error(&self) -> TopologyError {
        self.build_error(format!("a quote is not closed, in {}", quote_text(&self.text)))
    }

    /// Whether the line starts with a number, and has a delimiter before any quote if `row` has one.
    fn may_be_edge_after(&self, row: &Self) -> bool {
        let has_delimiter = |text: &[u8]| text.iter().any(|byte| b"\t,;|".contains(byte));
        let start = &self.text[..memchr::memchr(b'"', &self.text).unwrap_or(self.text.len())];
        start.trim_ascii_start().first().is_some_and(u8::is_ascii_digit)
            && (has_delimiter(start) || !has_delimiter(&row.text))
    }

    /// A quote inside a field, as in `3.5" disk`, opens nothing.
    fn has_open_quote(&self) -> bool {
        let mut quotes = memchr::memchr_iter(b'"', &self.text);
        let Some(first) = quotes.next() else { return false };
        let is_field_start = self.text[..first].last().is_none_or(|byte| b" \t,;|".contains(byte));
        is_field_start && quotes.count().is_multiple_of(2) && self.get_comment().is_none()
    }
}

/// Quotes the start of `text` for an error message.
pub fn quote_text(text: &[u8]) -> String {
    const MAX_BYTES: usize = 60;
    let ellipsis = if text.len() > MAX_BYTES { "..." } else { "" };
    format!("{:?}{ellipsis}", String::from_utf8_lossy(&text[..text.len().min(MAX_BYTES)]))
}

fn check_signature(first_line: &[u8]) -> Result<(), TopologyError> {
    let mut words = first_line.split(|byte| b"% \t".contains(byte)).filter(|word| !word.is_empty());
    let has_banner = words.next().is_some_and(|word| word.eq_ignore_ascii_case(b"MatrixMarket"));
    let format = match first_line {
        [b'P', b'K', 3, 4, ..] => "a ZIP archive, such as .xlsx or .npz",
        [0x1f, 0x8b, ..] => "compressed with gzip",
        [0x93, b'N', b'U', b'M', b'P', b'Y', ..] => "a NumPy array",
        _ if has_banner => "in Matrix Market format",
        text if text.contains(&0) => "binary, or UTF-16 without a byte order mark",
        _ => return Ok(()),
    };
    Err(TopologyError::Format(format!(
        "the file is {format}; save it as CSV, one edge on each line"
    )))
}

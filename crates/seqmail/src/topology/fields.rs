//! Splits a line into fields, and reads a field as a key.

use std::ops::Range;

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use super::lines::quote_text;

/// As a delimiter, it stands for any run of spaces and tabs.
pub const WHITESPACE: u8 = b' ';

/// From here on, one float stands for several integers.
const MAX_EXACT_FLOAT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Holds the trimmed, unquoted fields of the last line that it split.
pub struct Splitter {
    pub delimiter: u8,
    /// Whether a NetworkX attribute dictionary at the end of a line is one field.
    pub allows_attributes: bool,
    pub allows_comments: bool,
    /// The offset of the comment in the last line.
    pub comment_offset: Option<usize>,
    reader: Reader,
    input: Vec<u8>,
    output: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl Splitter {
    pub fn new(delimiter: u8) -> Self {
        let reader = ReaderBuilder::new().delimiter(delimiter).build();
        let (input, output, ranges) = Default::default();
        Self {
            delimiter,
            allows_attributes: true,
            allows_comments: true,
            comment_offset: None,
            reader,
            input,
            output,
            ranges,
        }
    }

    /// Returns false if `text` ends inside quotes. Empty fields at the end are left out, unless spaces
    /// separate them.
    pub fn split(&mut self, text: &[u8]) -> bool {
        let offset = find_attributes(text).filter(|_| self.allows_attributes);
        let (text, attributes) = text.split_at(offset.unwrap_or(text.len()));
        self.comment_offset = find_comment(text, self.delimiter).filter(|_| self.allows_comments);
        self.input.clear();
        self.input.extend_from_slice(&text[..self.comment_offset.unwrap_or(text.len())]);
        self.input.push(b'\n');
        if self.delimiter == WHITESPACE {
            self.input.iter_mut().filter(|byte| **byte == b'\t').for_each(|byte| *byte = b' ');
        }
        if self.output.len() <= self.input.len() {
            self.output.resize(self.input.len() + 1, 0);
        }
        self.ranges.clear();
        let (mut input, mut start) = (&self.input[..], 0);
        let is_complete = loop {
            let (result, read_count, length) =
                self.reader.read_field(input, &mut self.output[start..]);
            let ReadFieldResult::Field { record_end } = result else { break false };
            // Between spaces, only quotes make an empty field.
            if length > 0 || self.delimiter != WHITESPACE || input.starts_with(b"\"") {
                self.ranges.push(start..start + length);
            }
            (input, start) = (&input[read_count..], start + length);
            if record_end {
                break true;
            }
        };
        while self.delimiter != WHITESPACE
            && self.ranges.len().checked_sub(1).is_some_and(|last| self.get_field(last).is_empty())
        {
            self.ranges.pop();
        }
        if !attributes.is_empty() && self.comment_offset.is_none() {
            self.output.truncate(start);
            self.output.extend_from_slice(attributes);
            self.ranges.push(start..self.output.len());
        }
        if !is_complete {
            self.reader.reset();
        }
        is_complete
    }

    pub fn get_field_count(&self) -> usize {
        self.ranges.len()
    }

    /// A missing field is empty.
    pub fn get_field(&self, index: usize) -> &[u8] {
        let field = self.ranges.get(index).map_or(&[][..], |range| &self.output[range.clone()]);
        // The reader leaves the quotes that follow a space, as in `"0", "1"`.
        match field.trim_ascii() {
            [b'"', content @ .., b'"'] => content,
            field => field,
        }
    }

    pub fn split_to_strings(&mut self, text: &[u8]) -> Vec<String> {
        self.split(text);
        let convert = |index| String::from_utf8_lossy(self.get_field(index)).into_owned();
        (0..self.get_field_count()).map(convert).collect()
    }
}

/// Takes an integer, also in the notation of a float. The error follows the field's name.
pub fn parse_key(field: &[u8]) -> Result<u64, String> {
    if (1..20).contains(&field.len()) && field.iter().all(u8::is_ascii_digit) {
        return Ok(field.iter().fold(0, |key, digit| key * 10 + u64::from(digit - b'0')));
    }
    let text = str::from_utf8(field).unwrap_or_default();
    if let Ok(key) = text.parse() {
        return Ok(key);
    }
    let reason = match parse_number(text) {
        _ if field.is_empty() => return Err("is missing".to_owned()),
        None => "is not a number; keys are integers from 0",
        Some(value) if value < 0.0 => "is negative",
        Some(value) if value != (value as u64) as f64 => "is not a 64-bit integer",
        Some(value) if is_rounded(text) || value >= MAX_EXACT_FLOAT => {
            "has lost its last digits; save the keys as integers"
        }
        Some(value) => return Ok(value as u64),
    };
    Err(format!("{} {reason}", quote_text(field)))
}

pub fn parse_number(text: &str) -> Option<f64> {
    text.parse().ok().filter(|value: &f64| value.is_finite())
}

/// True for `1.23457e+06`. R writes exact multiples of a power of ten as `1e+05`.
fn is_rounded(text: &str) -> bool {
    let Some((mantissa, exponent)) = text.split_once(['e', 'E']) else { return false };
    let Some((_, fraction)) = mantissa.split_once('.') else { return false };
    exponent.parse().is_ok_and(|exponent: usize| fraction.len() < exponent)
}

/// Whether `field` is a dictionary as `networkx.write_edgelist` writes it.
pub fn is_attributes(field: &[u8]) -> bool {
    matches!(field, b"{}" | [b'{', b'\'', .., b'}'])
}

fn find_attributes(text: &[u8]) -> Option<usize> {
    let text = Some(text.trim_ascii_end()).filter(|text| text.ends_with(b"}"))?;
    let offset = memchr::memchr(b'{', text)?;
    (b" \t,;|".contains(text[..offset].last()?) && is_attributes(&text[offset..])).then_some(offset)
}

/// Returns the offset of a comment after the fields. Spreadsheets and pandas do not quote a `#`, so
/// one in a name or a label, as in `contact #3,0.5`, must not hide the fields after it.
fn find_comment(text: &[u8], delimiter: u8) -> Option<usize> {
    memchr::memchr(b'#', text)?;
    let last_delimiter = memchr::memrchr(delimiter, text);
    let mut is_quoted = false;
    memchr::memchr2_iter(b'#', b'"', text).find(|&offset| {
        is_quoted ^= text[offset] == b'"';
        let (before, after) = (&text[..offset], &text[offset + 1..]);
        if is_quoted || text[offset] == b'"' || !matches!(before.last(), Some(b' ' | b'\t')) {
            return false;
        }
        let mut fields = before.rsplit(|byte| *byte == delimiter).map(<[u8]>::trim_ascii);
        let is_number = |field| str::from_utf8(field).ok().and_then(parse_number).is_some();
        match fields.next().unwrap_or_default() {
            _ if delimiter == WHITESPACE => true,
            [] if last_delimiter > Some(offset) => false,
            [] => after.starts_with(b" ") && fields.next().is_some_and(is_number),
            field => is_number(field) || (last_delimiter < Some(offset) && !after.is_empty()),
        }
    })
}

//! Splits a line into fields, and reads a field as a key.

use std::ops::Range;

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

/// As a delimiter, it stands for any run of spaces and tabs.
pub const WHITESPACE: u8 = 0;
/// In order of precedence: a file with semicolons or tabs may have decimal commas.
pub const DELIMITERS: [u8; 5] = [b'\t', b';', b',', b'|', WHITESPACE];

/// From here on, one float stands for several integers.
const MAX_EXACT_FLOAT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Holds the trimmed, unquoted fields of the last line that it split.
pub struct Splitter {
    delimiter: u8,
    reader: Reader,
    input: Vec<u8>,
    output: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl Splitter {
    pub fn new(delimiter: u8) -> Self {
        let byte = if delimiter == WHITESPACE { b' ' } else { delimiter };
        let reader = ReaderBuilder::new().delimiter(byte).build();
        let (input, output, ranges) = Default::default();
        Self { delimiter, reader, input, output, ranges }
    }

    /// Returns false if `text` ends inside quotes. A NetworkX attribute dictionary is one field.
    pub fn split(&mut self, text: &[u8]) -> bool {
        let (text, attributes) = split_attributes(text);
        self.input.clear();
        self.input.extend_from_slice(text);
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
        if !attributes.is_empty() {
            self.ranges.pop_if(|range| self.output[range.clone()].trim_ascii().is_empty());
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

    pub fn iter_fields(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.get_field_count()).map(|index| self.get_field(index))
    }

    pub fn split_to_strings(&mut self, text: &[u8]) -> Vec<String> {
        self.split(text);
        self.iter_fields().map(|field| String::from_utf8_lossy(field).into_owned()).collect()
    }
}

/// Whether `text` has `delimiter` outside quotes and attributes.
pub fn has_delimiter(text: &[u8], delimiter: u8) -> bool {
    let bytes = if delimiter == WHITESPACE { *b" \t" } else { [delimiter; 2] };
    let mut parts =
        split_attributes(text).0.trim_ascii_end().split(|byte| *byte == b'"').step_by(2);
    parts.any(|part| part.iter().any(|byte| bytes.contains(byte)))
}

/// Takes an integer, also in the notation of a float. The error follows the field's value.
pub fn parse_key(field: &[u8]) -> Result<u64, &'static str> {
    if (1..20).contains(&field.len()) && field.iter().all(u8::is_ascii_digit) {
        return Ok(field.iter().fold(0, |key, digit| key * 10 + u64::from(digit - b'0')));
    }
    let text = str::from_utf8(field).unwrap_or_default();
    if let Ok(key) = text.parse() {
        return Ok(key);
    }
    Err(match parse_number(text) {
        None => "is not a number, as a key must be",
        Some(value) if value < 0.0 => "is negative",
        Some(value) if value != (value as u64) as f64 => "is not a 64-bit integer",
        Some(value) if is_rounded(text) || value >= MAX_EXACT_FLOAT => {
            "has lost its last digits; save the keys as integers"
        }
        Some(value) => return Ok(value as u64),
    })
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

/// Returns the text before a dictionary that ends `text`, and that dictionary.
fn split_attributes(text: &[u8]) -> (&[u8], &[u8]) {
    let trimmed = text.trim_ascii_end();
    let offset = trimmed.ends_with(b"}").then(|| memchr::memchr(b'{', text)).flatten();
    match offset.map(|offset| trimmed.split_at(offset)) {
        Some((fields @ [.., b' ' | b'\t' | b',' | b';' | b'|'], rest)) if is_attributes(rest) => {
            (fields, rest)
        }
        _ => (text, &[]),
    }
}

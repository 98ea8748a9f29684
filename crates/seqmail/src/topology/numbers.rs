//! Parses the keys and weights of an edge list, with one decimal mark for the whole file.

use std::borrow::Cow;

use super::TopologyError;
use super::fields::{parse_key, parse_number};
use super::lines::quote_text;

/// How pandas, R, databases and spreadsheets write a missing value.
const MISSING_VALUES: [&str; 9] = ["", "na", "nan", "n/a", "#n/a", "<na>", "null", "none", "\\n"];

#[derive(Clone)]
pub struct NumberFormat {
    /// If set, the other mark is the thousands separator.
    declared_mark: Option<char>,
    observed_mark: Option<char>,
    /// The first number with a mark, and its line, while every mark may be a thousands separator.
    ambiguous_number: Option<(String, u64)>,
}

impl NumberFormat {
    pub fn new(declared_mark: Option<char>) -> Self {
        Self { declared_mark, observed_mark: None, ambiguous_number: None }
    }

    /// The error follows the field's value.
    #[inline]
    pub fn parse_key(&mut self, field: &[u8], line_number: u64) -> Result<u64, String> {
        if field.iter().all(u8::is_ascii_digit)
            || (self.declared_mark.is_none() && field.contains(&b','))
        {
            return Ok(parse_key(field)?);
        }
        Ok(parse_key(self.normalize(&String::from_utf8_lossy(field), line_number)?.as_bytes())?)
    }

    /// A missing weight is NaN.
    pub fn parse_weight(&mut self, field: &[u8], line_number: u64) -> Result<f64, String> {
        let text = String::from_utf8_lossy(field);
        let result = self.normalize(&text, line_number).and_then(|number| {
            number.parse().or_else(|_| match &*text.to_lowercase() {
                "true" => Ok(1.0),
                "false" => Ok(0.0),
                text if is_missing_value(text) => Ok(f64::NAN),
                text if may_be_number(text) => Err("has grouped digits; set `decimal_mark`".into()),
                _ => Err("is not a number".to_owned()),
            })
        });
        result.map_err(|reason| format!("the weight {} {reason}", quote_text(field)))
    }

    pub fn finish(self) -> Result<(), TopologyError> {
        self.ambiguous_number.map_or(Ok(()), |(text, line_number)| {
            let reason = format!(
                "{text:?} may have a decimal mark or a thousands separator; set `decimal_mark`"
            );
            Err(TopologyError::Line { line_number, reason })
        })
    }

    /// Returns `text` with a decimal point, and without thousands separators.
    fn normalize<'a>(&mut self, text: &'a str, line_number: u64) -> Result<Cow<'a, str>, String> {
        if let Some(mark) = self.declared_mark {
            let separator = if mark == '.' { ',' } else { '.' };
            let (integer, fraction) = text.split_once(mark).unwrap_or((text, ""));
            if fraction.contains(separator)
                || (integer.contains(separator) && !is_grouped(integer, separator))
            {
                return Err(format!("does not fit the `decimal_mark` {mark:?}"));
            }
            return Ok(text.replace(separator, "").replace(mark, ".").into());
        }
        let Some(mark) = ['.', ','].into_iter().find(|mark| text.contains(*mark)) else {
            return Ok(text.into());
        };
        match self.observed_mark.replace(mark) {
            Some(earlier) if earlier != mark => {
                return Err(format!(
                    "has {mark:?}, and an earlier number {earlier:?}; set `decimal_mark`"
                ));
            }
            None if is_grouped(text, mark) => {
                self.ambiguous_number = Some((text.into(), line_number))
            }
            _ => _ = self.ambiguous_number.take_if(|_| !is_grouped(text, mark)),
        }
        Ok(if mark == ',' { text.replace(',', ".").into() } else { text.into() })
    }
}

pub fn is_missing_value(field: &str) -> bool {
    MISSING_VALUES.iter().any(|value| field.eq_ignore_ascii_case(value))
}

/// Whether `field` is a number in any locale.
pub fn may_be_number(field: &str) -> bool {
    parse_number(field).or_else(|| parse_number(&field.replace([',', '.'], ""))).is_some()
}

fn is_grouped(text: &str, separator: char) -> bool {
    let mut groups = text.trim_start_matches(['+', '-']).split(separator);
    groups.clone().all(|group| group.bytes().all(|byte| byte.is_ascii_digit()))
        && groups
            .next()
            .is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'))
        && groups.all(|group| group.len() == 3)
}

//! Parses the weights of an edge list, with one decimal mark for the whole file.

use super::TopologyError;
use super::lines::{Line, quote_text};

/// How pandas, R, databases and spreadsheets write a missing value.
const MISSING_VALUES: [&str; 8] = ["", "na", "n/a", "#n/a", "<na>", "null", "none", "\\n"];
const REMEDY: &str = "save the weights without digit grouping, or pass a data frame from \
                      `pandas.read_csv` with `decimal` and `thousands`";

pub struct WeightParser {
    delimiter: u8,
    decimal_mark: Option<char>,
    /// Set while the mark may be a thousands separator in every weight that has it.
    ambiguity: Option<TopologyError>,
}

impl WeightParser {
    pub fn new(delimiter: u8) -> Self {
        Self { delimiter, decimal_mark: None, ambiguity: None }
    }

    /// A missing weight is NaN.
    pub fn parse_weight(&mut self, field: &[u8], row: &Line) -> Result<f64, TopologyError> {
        let build_error =
            |reason: &str| row.build_error(format!("the weight {} {reason}", quote_text(field)));
        let text = String::from_utf8_lossy(field);
        let Ok(weight) = text.parse().or_else(|_| text.replace(',', ".").parse()) else {
            return match &*text.to_lowercase() {
                "true" => Ok(1.0),
                "false" => Ok(0.0),
                text if MISSING_VALUES.contains(&text) || text.starts_with("# ") => Ok(f64::NAN),
                _ => Err(build_error("is not a number without units or digit grouping")),
            };
        };
        let Some(mark) = ['.', ','].into_iter().find(|mark| text.contains(*mark)) else {
            return Ok(weight);
        };
        // Locales with a decimal comma separate fields with semicolons.
        let grouping_mark = if self.delimiter == b';' { '.' } else { ',' };
        match self.decimal_mark.replace(mark) {
            Some(earlier) if earlier != mark => {
                let reason = format!("has {mark:?}, and an earlier one has {earlier:?}; {REMEDY}");
                return Err(build_error(&reason));
            }
            _ if mark != grouping_mark || !may_be_grouped(&text, mark) => self.ambiguity = None,
            None => {
                let reason = format!("may have a decimal mark or a thousands separator; {REMEDY}");
                self.ambiguity = Some(build_error(&reason));
            }
            Some(_) => {}
        }
        Ok(weight)
    }

    pub fn finish(self) -> Result<(), TopologyError> {
        self.ambiguity.map_or(Ok(()), Err)
    }
}

pub fn is_missing_value(field: &str) -> bool {
    MISSING_VALUES.iter().chain(&["nan"]).any(|value| field.eq_ignore_ascii_case(value))
}

fn may_be_grouped(text: &str, mark: char) -> bool {
    text.trim_start_matches(['+', '-']).split_once(mark).is_some_and(|(first, second)| {
        (1..=3).contains(&first.len())
            && !first.starts_with('0')
            && second.len() == 3
            && second.bytes().all(|byte| byte.is_ascii_digit())
    })
}

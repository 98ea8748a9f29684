//! Values with units. Each is a TOML number or a string.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::Deserialize;
use toml::Value;

/// Bytes, as `4096` or `"1MiB"`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "Value")]
pub(crate) struct Size(pub usize);

/// A positive duration, as seconds or as `"800ms"`. `"never"` is `Duration::MAX`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "Value")]
pub(crate) struct Interval(pub Duration);

/// `"FIRST-LAST"`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Value")]
pub(super) struct PortRange(pub RangeInclusive<u16>);

pub(crate) fn parse_size(text: &str) -> Result<usize, String> {
    let bytes = parse_size::parse_size(text.trim()).ok().and_then(|bytes| bytes.try_into().ok());
    bytes.ok_or_else(|| format!("expected a size such as 4096 or 1MiB, not {text:?}"))
}

impl TryFrom<Value> for Size {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        parse_size(&format_value(&value)).map(Self)
    }
}

impl TryFrom<Value> for Interval {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let text = format_value(&value);
        let duration = match text.parse() {
            Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
            Err(_) if text.eq_ignore_ascii_case("never") => Some(Duration::MAX),
            Err(_) => humantime::parse_duration(&text).ok(),
        };
        duration.filter(|duration| !duration.is_zero()).map(Self).ok_or_else(|| {
            format!("expected a positive duration such as 1.5, \"800ms\" or \"never\", not {value}")
        })
    }
}

impl TryFrom<Value> for PortRange {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let parse = |(first, last): (&str, &str)| {
            Some(first.trim().parse::<u16>().ok()?..=last.trim().parse().ok()?)
        };
        let range = format_value(&value).split_once('-').and_then(parse);
        (range.filter(|range| !range.is_empty() && *range.start() > 0).map(Self))
            .ok_or_else(|| format!("expected a range of ports such as \"7640-7699\", not {value}"))
    }
}

fn format_value(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), |text| text.trim().to_owned())
}

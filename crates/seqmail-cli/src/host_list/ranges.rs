//! Slurm's notation for numbered hosts, as in `rack[1-2]-node[01-03,07]`.

use anyhow::{Context, Result, ensure};

use super::MAX_HOST_COUNT;

/// Takes the number of names from `budget`, if `pattern` has a range.
pub(super) fn expand_ranges(pattern: &str, budget: &mut usize) -> Result<Vec<String>> {
    let (mut names, mut remainder) = (vec![String::new()], pattern);
    while let Some((prefix, rest)) = remainder.split_once('[') {
        let (ranges, suffix) = rest.split_once(']').context("expected a closing bracket")?;
        let numbers = list_numbers(ranges, *budget / names.len())?;
        names = (names.iter())
            .flat_map(|name| numbers.iter().map(move |number| format!("{name}{prefix}{number}")))
            .collect();
        // Each bracket counts, so that the work is bounded too.
        *budget -= names.len();
        remainder = suffix;
    }
    Ok(names.into_iter().map(|name| name + remainder).collect())
}

/// A range pads its numbers to the width of its first one.
fn list_numbers(ranges: &str, max_count: usize) -> Result<Vec<String>> {
    let mut numbers = Vec::new();
    for range in ranges.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let parse = |text: &str| text.parse::<usize>().ok().filter(|_| !text.starts_with('+'));
        let (start, end) = (parse(first).zip(parse(last)).filter(|(start, end)| start <= end))
            .with_context(|| format!("expected a number or an ascending range, not {range:?}"))?;
        ensure!(
            end - start < max_count - numbers.len(),
            "the ranges have more than {MAX_HOST_COUNT} hosts"
        );
        numbers
            .extend((start..=end).map(|number| format!("{number:0width$}", width = first.len())));
    }
    Ok(numbers)
}

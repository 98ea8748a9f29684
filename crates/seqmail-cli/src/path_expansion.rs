//! `~` and `$VARIABLE` in paths that no shell has seen.

use std::env;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// Replaces a leading `~`, `$NAME` and `${NAME}` from this process's environment. `$$` is a dollar
/// sign. A variable that is undefined or empty is an error, because the path would be another one.
pub fn expand_path(path: impl AsRef<Path>) -> Result<PathBuf> {
    let path = path.as_ref();
    let Some(text) = path.to_str() else { return Ok(path.to_owned()) };
    expand_text(text, |name| env::var(name).ok()).with_context(|| format!("cannot expand {text:?}"))
}

fn expand_text(text: &str, get_variable: impl Fn(&str) -> Option<String>) -> Result<PathBuf> {
    let get_value = |name: &str| {
        let value = get_variable(name).filter(|value| !value.is_empty());
        value.map(Some).ok_or("it is undefined or empty")
    };
    let get_home = || get_value("HOME").ok().flatten();
    let expanded = shellexpand::full_with_context(text, get_home, get_value)
        .map_err(|error| anyhow::anyhow!("variable {}: {}", error.var_name, error.cause))?;
    ensure!(
        !expanded.starts_with('~'),
        "expected `~/` with $HOME set; write `./~` for a file name"
    );
    Ok(expanded.into_owned().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expand(text: &str) -> Result<PathBuf> {
        let variables = [("HOME", "/home/a"), ("JOB", "7"), ("EMPTY", "")];
        expand_text(text, |name| {
            variables.iter().find(|entry| entry.0 == name).map(|entry| entry.1.into())
        })
    }

    #[test]
    fn home_and_variables_are_replaced() {
        for (text, expected) in [
            ("~", "/home/a"),
            ("~/job-$JOB/${JOB}x", "/home/a/job-7/7x"),
            ("a~/$$JOB", "a~/$JOB"),
            ("${EMPTY:-/var/tmp}/a", "/var/tmp/a"),
        ] {
            assert_eq!(expand(text).unwrap(), Path::new(expected));
        }
    }

    #[test]
    fn what_cannot_be_expanded_is_an_error() {
        for (text, expected) in [("$MISSING/a", "MISSING"), ("$EMPTY/a", "EMPTY"), ("~b/a", "~/")] {
            assert!(expand(text).unwrap_err().to_string().contains(expected), "{text}");
        }
    }
}

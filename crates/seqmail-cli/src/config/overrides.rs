//! Applies `--set KEY=VALUE` to a configuration, and reverts a fork's changes.

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};

use super::Config;

const SECTIONS: [&str; 4] = ["application", "launch", "limits", "timeouts"];

impl Config {
    /// A key is in `[application]` unless it starts with a section's name and a dot. A value that
    /// is no TOML is a string.
    pub fn apply_overrides(self, overrides: &[String]) -> Result<Self> {
        if overrides.is_empty() {
            return Ok(self);
        }
        let mut document: Table = self.text.parse()?;
        for text in overrides {
            set_value(&mut document, text).with_context(|| format!("invalid --set {text}"))?;
        }
        Self::parse(&document.to_string()).context("invalid --set")
    }

    /// Gives each of the `keys` of `[application]` that has its value of `new` the one of `old`.
    pub(crate) fn revert_changes(&self, keys: &[String], old: &Self, new: &Self) -> Result<Self> {
        let ([old, new], mut table) =
            ([old, new].map(Self::get_parameter_table), self.get_parameter_table().clone());
        for key in keys {
            // Compared as text, because NaN differs from itself.
            let [value, new_value] = [&table, new].map(|it| it.get(key).map(Value::to_string));
            if value == new_value {
                table.remove(key);
                table.extend(old.get(key).map(|value| (key.clone(), value.clone())));
            }
        }
        let mut document: Table = self.text.parse()?;
        document.insert(SECTIONS[0].to_owned(), table.into());
        Self::parse(&document.to_string())
    }
}

fn set_value(document: &mut Table, text: &str) -> Result<()> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    let (mut path, value): (Vec<_>, _) = (key.split('.').map(str::trim).collect(), value.trim());
    ensure!(!path.contains(&"") && !value.is_empty(), "expected KEY=VALUE");
    let name = path.pop().expect("a split has a part");
    if path.first().is_none_or(|first| !SECTIONS.contains(first)) {
        path.insert(0, SECTIONS[0]);
    }
    let mut table = document;
    for part in path {
        let entry = table.entry(part).or_insert_with(|| Table::new().into());
        table = entry.as_table_mut().with_context(|| format!("{part} is not a table"))?;
    }
    table.insert(name.to_owned(), value.parse().unwrap_or_else(|_| Value::from(value)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply_overrides(overrides: &[&str]) -> Result<Config> {
        let overrides: Vec<_> = overrides.iter().map(ToString::to_string).collect();
        Config::parse("[application]\nrate = 1.0\ncount = 3")?.apply_overrides(&overrides)
    }

    #[test]
    fn overrides_replace_and_add_keys() {
        let overrides =
            ["rate = 1e-3", "noise.kind=a=b", "application.sizes=[1, 2]", "launch.export=false"];
        let config = apply_overrides(&overrides).unwrap();
        let expected = "rate = 0.001\ncount = 3\nsizes = [1, 2]\nnoise.kind = 'a=b'";
        assert_eq!(config.get_parameter_table(), &expected.parse().unwrap());
        assert!(!config.get_launch_settings().should_export);
    }

    #[test]
    fn only_the_keys_that_still_have_a_changed_value_are_reverted() {
        let (old, changes) = (apply_overrides(&[]).unwrap(), ["rate=nan", "count=4", "extra=1"]);
        let current = apply_overrides(&[&changes[..], &["count=5"]].concat()).unwrap();
        let keys = ["rate", "count", "extra"].map(String::from);
        let config =
            current.revert_changes(&keys, &old, &apply_overrides(&changes).unwrap()).unwrap();
        assert_eq!(config.get_parameter_table(), &"rate = 1.0\ncount = 5".parse().unwrap());
    }

    #[test]
    fn invalid_override_names_its_cause() {
        for (text, expected) in [
            ("rate", "KEY=VALUE"),
            ("rate=", "KEY=VALUE"),
            ("a..b=1", "KEY=VALUE"),
            ("rate.x=1", "rate is not a table"),
            ("launch.speed=1", "unknown field `speed`"),
        ] {
            let message = format!("{:#}", apply_overrides(&[text]).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}

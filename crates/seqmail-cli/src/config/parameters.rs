//! Parses the `[application]` section into the program's type, without ignoring any of it.

use std::any::type_name;

use anyhow::{Result, anyhow, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value as Output;
use toml::{Table, Value as Input};

pub(super) fn parse_parameters<T: Serialize + DeserializeOwned>(table: &Table) -> Result<T> {
    // In a flattened field or an enum, only the text deserializer presents a date as a date.
    let (text, mut unknown_keys) = (table.to_string(), Vec::new());
    let result = toml::Deserializer::parse(&text).and_then(|deserializer| {
        serde_ignored::deserialize(deserializer, |path| unknown_keys.push(path.to_string()))
    });
    // A misspelled key also causes a missing one, which is the less helpful error.
    ensure!(unknown_keys.is_empty(), "unknown key `{}` in [application]", unknown_keys[0]);
    let parameters: T = result.map_err(|mut error| {
        // Its line numbers are not those of the file. Without the input, it names the key.
        error.set_input(None);
        anyhow!("invalid [application]: {}", error.to_string().trim().replace('\n', " "))
    })?;
    // serde drops the unknown keys of a flattened field or an enum without a call that
    // `serde_ignored` could see. Unlike TOML, JSON can hold `None` and every `u64`.
    let output = serde_json::to_value(&parameters)
        .map_err(|error| anyhow!("cannot check the keys of [application]: {error}; {REMEDY}"))?;
    check_value(&Input::Table(table.clone()), Some(&output), &[])?;
    Ok(parameters)
}

/// Fails if `T` ignores one of `keys`. A key with a default may be in no configuration.
pub(super) fn check_fork_keys<T: DeserializeOwned>(keys: &[String]) -> Result<()> {
    for key in keys {
        let (table, mut is_ignored) = (Table::from_iter([(key.clone(), false.into())]), false);
        // The value's type and the other keys do not matter.
        let _: Result<T, _> = serde_ignored::deserialize(table, |_| is_ignored = true);
        ensure!(!is_ignored, "on_fork names the key `{key}`, which {} lacks", type_name::<T>());
    }
    Ok(())
}

const REMEDY: &str = "`get_parameter_table` returns the section unchecked";

/// Fails unless `output` has every key and element of `input`, which is at `path`.
fn check_value(input: &Input, output: Option<&Output>, path: &[&str]) -> Result<()> {
    let check_item =
        |key: &str, input, output| check_value(input, output, &[path, &[key]].concat());
    match (input, output) {
        (_, None) => bail!(
            "unknown key `{}` in [application]: the parsed parameters lack it. If it is an alias, \
             or the type does not serialize it, {REMEDY}",
            path.join(".")
        ),
        (Input::Table(table), Some(Output::Object(object))) => {
            table.iter().try_for_each(|(key, value)| check_item(key, value, object.get(key)))
        }
        (Input::Array(values), Some(Output::Array(outputs))) => (values.iter().enumerate())
            .try_for_each(|(index, value)| {
                check_item(&index.to_string(), value, outputs.get(index))
            }),
        // serde fills a struct from an array and drops the rest. JSON does not keep the fields' order.
        (Input::Array(values), Some(Output::Object(object)))
            if values.len() > object.len()
                || values.iter().any(|value| value.is_array() || value.is_table()) =>
        {
            bail!(
                "the array `{}` in [application] is too long or nested for its struct; write a \
                 table with the keys {:?}",
                path.join("."),
                Vec::from_iter(object.keys())
            )
        }
        // JSON has null for infinity.
        (Input::Float(number), Some(Output::Null)) if number.is_finite() => {
            bail!("the number `{}` in [application] does not fit its type", path.join("."))
        }
        (Input::Datetime(_), Some(Output::String(_))) => {
            bail!(
                "the date `{}` in [application] is read as text; put it in quotes",
                path.join(".")
            )
        }
        _ => Ok(()),
    }
}

//! Finds unknown keys that `serde_ignored` cannot see, because serde buffers the whole table for a
//! flattened field, or for an internally tagged or untagged enum.
//!
//! One value at a time is replaced by a probe that no type accepts. A key is unknown if nothing
//! rejects its probe. A rejection counts even if the type recovers from it, as an untagged enum does.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fmt::{self, Display};

use serde::Deserialize;
use serde::de::{self, DeserializeOwned, Expected, Unexpected};
use serde_value::{Value, ValueDeserializer};

/// Each probe parses the whole table, so this bounds the probe count times the file's length.
const MAX_PARSED_BYTES: usize = 16 << 20;

thread_local! {
    static IS_PROBE_REJECTED: Cell<bool> = const { Cell::new(false) };
}

/// Returns the path of a key of `table` that `T` does not read. Outer keys are tested first.
pub fn find_unread_key<T: DeserializeOwned>(
    table: &toml::Table,
    file_bytes: usize,
) -> Option<String> {
    let root = Value::deserialize(table.clone()).ok()?;
    let mut probe_budget = MAX_PARSED_BYTES / file_bytes.max(1);
    let mut pending = VecDeque::from([(&root, Vec::new(), String::new())]);
    while let Some((parent, indexes, prefix)) = pending.pop_front() {
        let children: Vec<_> = match parent {
            Value::Map(entries) => entries.iter().map(|(key, value)| (Some(key), value)).collect(),
            Value::Seq(elements) => elements.iter().map(|value| (None, value)).collect(),
            _ => continue,
        };
        for (index, (key, value)) in children.into_iter().enumerate() {
            let indexes = [&indexes[..], &[index]].concat();
            let path = if let Some(Value::String(key)) = key {
                probe_budget = probe_budget.checked_sub(1)?;
                if is_probe_ignored::<T>(root.clone(), &indexes) {
                    return Some(format!("{prefix}{key}"));
                }
                format!("{prefix}{key}.")
            } else {
                format!("{prefix}{index}.")
            };
            pending.push_back((value, indexes, path));
        }
    }
    None
}

/// `indexes` is the path from `root` to the value that the probe replaces.
fn is_probe_ignored<T: DeserializeOwned>(mut root: Value, indexes: &[usize]) -> bool {
    let target = indexes.iter().try_fold(&mut root, |value, index| match value {
        Value::Map(entries) => entries.values_mut().nth(*index),
        Value::Seq(elements) => elements.get_mut(*index),
        _ => None,
    });
    *target.expect("the path exists") = Value::Newtype(Box::new(Value::Bytes(vec![0xff])));
    IS_PROBE_REJECTED.set(false);
    T::deserialize(ValueDeserializer::<ProbeError>::new(root)).is_ok() && !IS_PROBE_REJECTED.get()
}

#[derive(Debug)]
struct ProbeError;

impl de::Error for ProbeError {
    fn custom<T: Display>(_: T) -> Self {
        Self
    }

    fn invalid_type(unexpected: Unexpected<'_>, _: &dyn Expected) -> Self {
        if matches!(unexpected, Unexpected::NewtypeStruct | Unexpected::Bytes(_)) {
            IS_PROBE_REJECTED.set(true);
        }
        Self
    }

    fn invalid_value(unexpected: Unexpected<'_>, expected: &dyn Expected) -> Self {
        Self::invalid_type(unexpected, expected)
    }
}

impl Display for ProbeError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the table with a probe is invalid")
    }
}

impl std::error::Error for ProbeError {}

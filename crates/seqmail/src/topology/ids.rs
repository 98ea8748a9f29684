//! Numbers text ids, and finds integer ids that differ only in leading zeros.

use std::collections::HashMap;

use rustc_hash::FxHashMap;

use super::Topology;
use super::lines::CELL_ERRORS;
use super::numbers::{is_missing_value, may_be_number};

/// The digit count with which each key was written, or 0.
#[derive(Default)]
pub struct KeyWidths {
    small_keys: Vec<u8>,
    large_keys: FxHashMap<u64, u8>,
}

impl KeyWidths {
    /// `key` is the value of `field`. The error follows that value.
    pub fn check_key(&mut self, key: u64, field: &[u8]) -> Result<(), String> {
        if !field.iter().all(u8::is_ascii_digit) {
            return Ok(());
        }
        let entry = if key <= Topology::MAX_KEY {
            self.small_keys.resize(self.small_keys.len().max(key as usize + 1), 0);
            &mut self.small_keys[key as usize]
        } else {
            self.large_keys.entry(key).or_default()
        };
        let width = u8::try_from(field.len()).unwrap_or(u8::MAX);
        let earlier_width = usize::from(std::mem::replace(entry, width));
        if earlier_width == 0 || earlier_width == usize::from(width) {
            return Ok(());
        }
        Err(format!(
            "differs from the earlier id \"{key:0earlier_width$}\" only in leading zeros (use one \
             spelling if they are one node)"
        ))
    }
}

/// Numbers text ids in the order of their first occurrence.
#[derive(Default)]
pub struct IdInterner(HashMap<String, u64>);

impl IdInterner {
    /// Unless `is_declared_text`, an id must have no other reading. The error follows the field's value.
    pub fn intern_id(&mut self, field: &[u8], is_declared_text: bool) -> Result<u64, String> {
        let id = str::from_utf8(field).map_err(|_| "is not UTF-8; save the file as UTF-8")?;
        if let Some(index) = self.0.get(id) {
            return Ok(*index);
        } else if !is_declared_text && may_be_number(id) {
            return Err("is a number, and the first row's ids are not".to_owned());
        } else if !is_declared_text && (is_missing_value(id) || CELL_ERRORS.contains(&id)) {
            return Err("may be an id or a missing value".to_owned());
        }
        let index = self.0.len() as u64;
        self.0.insert(id.to_owned(), index);
        Ok(index)
    }

    pub fn into_ids(self) -> Vec<String> {
        let mut ids = vec![String::new(); self.0.len()];
        self.0.into_iter().for_each(|(id, index)| ids[index as usize] = id);
        ids
    }
}

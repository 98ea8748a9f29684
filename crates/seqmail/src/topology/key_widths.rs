//! Finds distinct ids that would become one key because they differ only in leading zeros.

use rustc_hash::FxHashMap;

use super::Topology;
use super::lines::quote_text;

/// The digit count with which each key was written, or 0.
#[derive(Default)]
pub struct KeyWidths {
    small_keys: Vec<u8>,
    large_keys: FxHashMap<u64, u8>,
}

impl KeyWidths {
    /// `key` is the value of `field`. The error follows the field's name.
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
            "{} differs from the earlier id \"{key:0earlier_width$}\" only in leading zeros \
             (use one spelling if they are one node)",
            quote_text(field)
        ))
    }
}

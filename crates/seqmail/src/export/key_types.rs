//! Finds the fields in which Python keys of different types, such as `1` and `"1"`, can have one name.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde_json::{Map, Value};

use super::source::iter_fields;
use crate::render::KEY_TYPES_KEY;

/// By each hashed type name, a bit for the first byte of each key's name. That needs little memory
/// for any number of keys, and tells most names of different types apart.
#[derive(Debug, Default)]
pub(super) struct KeyTypes(Vec<(u64, u128)>);

impl KeyTypes {
    pub fn add_object(&mut self, object: &Map<String, Value>) {
        let tag = object.get(KEY_TYPES_KEY).and_then(Value::as_str).unwrap_or_default();
        let types_by_name: Option<BTreeMap<String, String>> =
            tag.starts_with('{').then(|| serde_json::from_str(tag).ok()).flatten();
        for (name, _) in iter_fields(object) {
            let type_name =
                types_by_name.as_ref().map_or(tag, |it| it.get(name).map_or("", |it| it));
            let initial = name.bytes().next().unwrap_or(0) % 128;
            self.add_initials(FxBuildHasher.hash_one(type_name), 1 << initial);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&(key_type, initials)| self.add_initials(key_type, initials));
    }

    pub fn is_ambiguous(&self) -> bool {
        let add_disjoint =
            |all: u128, (_, initials): &(_, u128)| (all & initials == 0).then_some(all | initials);
        self.0.iter().try_fold(0, add_disjoint).is_none()
    }

    fn add_initials(&mut self, key_type: u64, initials: u128) {
        match self.0.iter_mut().find(|(other, _)| *other == key_type) {
            Some((_, all)) => *all |= initials,
            None => self.0.push((key_type, initials)),
        }
    }
}

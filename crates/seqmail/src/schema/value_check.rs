//! Finds a shifted variant in each real value of a type whose enums no sample could verify.

use std::any::type_name;
use std::sync::OnceLock;

use rustc_hash::FxHashMap;
use seqmail_core::format::ValueSink;
use seqmail_core::turn::Schema;
use serde::Serialize;

use super::value_walk::{Failure, walk_value};
use super::variant_check::describe_shift;
use crate::CodecError;

/// An append-only list, so that encoding takes no lock. It is empty in most programs.
static UNVERIFIED_TYPES: OnceLock<Box<UnverifiedType>> = OnceLock::new();

struct UnverifiedType {
    type_name: &'static str,
    /// By enum name, each variant name with the index that decodes as it.
    variants: FxHashMap<&'static str, Vec<(String, u32)>>,
    next: OnceLock<Box<Self>>,
}

/// `enums` has the `serde` name and the node of each enum.
pub(super) fn add_unverified_type(
    type_name: &'static str,
    schema: &Schema,
    enums: &[(&'static str, u32)],
) {
    let build_entry = || {
        let mut variants = FxHashMap::<_, Vec<_>>::default();
        for &(enum_name, node_index) in enums {
            for (member, index) in schema.nodes[node_index as usize].members.iter().zip(0..) {
                let names = member.names.iter().map(|name| (name.clone(), index));
                variants.entry(enum_name).or_default().extend(names);
            }
        }
        Box::new(UnverifiedType { type_name, variants, next: OnceLock::new() })
    };
    let mut entry = UNVERIFIED_TYPES.get_or_init(build_entry);
    while entry.type_name != type_name {
        entry = entry.next.get_or_init(build_entry);
    }
}

/// Fails if `value` has a variant that would be decoded as another.
#[inline(always)]
pub(crate) fn check_value<T: Serialize>(value: &T) -> Result<(), CodecError> {
    UNVERIFIED_TYPES.get().map_or(Ok(()), |first_entry| first_entry.check_value(value))
}

impl UnverifiedType {
    #[cold]
    fn check_value<T: Serialize>(&self, value: &T) -> Result<(), CodecError> {
        let mut entries = std::iter::successors(Some(self), |it| it.next.get().map(Box::as_ref));
        let Some(entry) = entries.find(|it| it.type_name == type_name::<T>()) else {
            return Ok(());
        };
        walk_value(value, VariantCheck { entry, failure: Failure::default() })
    }
}

struct VariantCheck<'a> {
    entry: &'a UnverifiedType,
    failure: Failure,
}

impl From<VariantCheck<'_>> for Failure {
    fn from(check: VariantCheck<'_>) -> Self {
        check.failure
    }
}

impl ValueSink for VariantCheck<'_> {
    fn get_buffer(&mut self) -> Option<&mut Vec<u8>> {
        None
    }

    fn visit_variant(&mut self, enum_name: &str, index: u32, name: &str) -> postcard::Result<()> {
        let variants = self.entry.variants.get(enum_name).into_iter().flatten();
        let mut indexes = variants.filter(|it| it.0 == name).map(|it| it.1).peekable();
        if indexes.peek().is_some() && !indexes.any(|decoded_index| decoded_index == index) {
            return self.failure.end_walk(describe_shift(self.entry.type_name, name));
        }
        Ok(())
    }
}

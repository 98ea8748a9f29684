//! Encodes equal values as equal bytes, although the order of a hash table differs between instances.

use std::any::type_name;
use std::mem::take;

use seqmail_core::format::ValueSink;
use serde::Serialize;

/// The encoding, with the entries of each `HashMap` and `HashSet` sorted by their bytes.
#[derive(Default)]
pub(crate) struct CanonicalEncoding(pub Vec<u8>);

impl ValueSink for CanonicalEncoding {
    fn get_buffer(&mut self) -> Option<&mut Vec<u8>> {
        Some(&mut self.0)
    }

    fn visit_entries<C>(
        &mut self,
        mut entries: impl Iterator<Item: Serialize>,
    ) -> postcard::Result<()> {
        if !is_hash_table(type_name::<C>()) {
            return entries.try_for_each(|entry| self.visit_member(&entry));
        }
        let mut output = Self::default();
        let encode_entry = |entry| output.visit_member(&entry).map(|()| take(&mut output.0));
        let mut encodings = entries.map(encode_entry).collect::<postcard::Result<Vec<_>>>()?;
        encodings.sort_unstable();
        self.0.extend(encodings.concat());
        Ok(())
    }
}

/// `serde` passes the collection itself, so no wrapper hides its name.
fn is_hash_table(name: &str) -> bool {
    let path = name.trim_start_matches('&').split('<').next().unwrap_or_default();
    (path.starts_with("std::") || path.starts_with("hashbrown::"))
        && (path.ends_with("::HashMap") || path.ends_with("::HashSet"))
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use serde::Deserialize;

    use super::*;
    use crate::Payload;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Tags(HashSet<String>);

    #[test]
    fn only_the_order_of_hash_tables_is_ignored() {
        let build_value = |list: Vec<u16>| {
            let build_tags = |key| Tags((0..key).map(|tag: u32| tag.to_string()).collect());
            (Box::new(HashMap::<_, _>::from_iter((0..40).map(|it| (it, build_tags(it))))), list)
        };
        let [first, equal, reversed] = [vec![1, 2], vec![1, 2], vec![2, 1]]
            .map(|list| build_value(list).encode_canonically().unwrap());
        assert_eq!(first, equal);
        assert_ne!(first, reversed);
        assert_eq!(postcard::from_bytes(&first), Ok(build_value(vec![1, 2])));
    }
}

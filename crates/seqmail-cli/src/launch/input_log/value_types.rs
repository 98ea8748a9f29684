//! The Rust types of the values that a later driver decodes again, whose bytes do not name them.
//!
//! A value without a recorded type, as of an earlier release or of Python, is trusted.

use std::any::type_name;
use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Result, bail};
use seqmail::{Payload, Schema};

use super::compute_digest;
use super::file::{CallId, Entry};

#[derive(Debug)]
pub struct ValueType {
    schema: Schema,
    digest: u64,
}

/// Identifies the result of a record, or the reply to a request. Stored, so it must never change.
#[derive(Clone, Copy, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct ValueId(u64);

#[derive(Default)]
pub struct ValueTypes {
    /// The earlier drivers', by digest.
    schemas: HashMap<u64, Schema>,
    /// The digest of each value's schema, if accepted input follows it.
    digests: HashMap<ValueId, u64>,
    /// The schemas in this driver's file.
    written_digests: HashSet<u64>,
    /// The recorded digest and the current one.
    checked_pairs: HashSet<(u64, u64)>,
}

thread_local!(static TYPES: RefCell<HashMap<&'static str, Arc<ValueType>>> = RefCell::default());

impl ValueType {
    pub fn of<T: Payload>() -> Result<Arc<Self>> {
        if let Some(known) = TYPES.with_borrow(|types| types.get(type_name::<T>()).cloned()) {
            return Ok(known);
        }
        let schema = T::trace_payload_schema()?;
        let digest = compute_digest(&postcard::to_stdvec(&schema)?);
        let value_type = Arc::new(Self { schema, digest });
        TYPES.with_borrow_mut(|types| types.insert(type_name::<T>(), value_type.clone()));
        Ok(value_type)
    }
}

impl ValueId {
    pub fn of_record(id: &CallId) -> Self {
        Self(compute_digest(&postcard::to_stdvec(id).expect("it has an encoding")))
    }

    pub fn of_reply(number: u64) -> Self {
        Self(compute_digest(&[b"reply", &number.to_le_bytes()[..]].concat()))
    }
}

impl ValueTypes {
    pub fn add_schema(&mut self, digest: u64, schema: Schema) {
        self.schemas.insert(digest, schema);
    }

    pub fn add_value(&mut self, id: ValueId, digest: u64) {
        self.digests.insert(id, digest);
    }

    /// Returns the entries that record the type of a new value.
    pub fn build_entries(&mut self, id: ValueId, value_type: &ValueType) -> Vec<Entry<'static>> {
        let digest = value_type.digest;
        let is_new = self.written_digests.insert(digest);
        let schema = is_new.then(|| Entry::Schema { digest, schema: value_type.schema.clone() });
        schema.into_iter().chain([Entry::ValueType { id, digest }]).collect()
    }

    /// Fails unless `value_type` reads the stored value `id` of the call `name`.
    pub fn check_value(&mut self, name: &str, id: ValueId, value_type: &ValueType) -> Result<()> {
        let Some(digest) = self.digests.remove(&id) else { return Ok(()) };
        let schema = (self.schemas.get(&digest))
            .filter(|_| self.checked_pairs.insert((digest, value_type.digest)));
        let Some(difference) = schema.and_then(|it| it.find_difference(&value_type.schema)) else {
            return Ok(());
        };
        bail!(
            "{name} would misread the value that an earlier driver has stored: {difference}. Keep the \
             earlier type for that call and convert its value, or pass another --run-dir"
        )
    }
}

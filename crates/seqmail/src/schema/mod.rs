//! Derives the [`Schema`] of a `serde` type. `journal/design/type-formats.md` has the design.

mod pointers;
mod probe;
mod sharing_check;
#[cfg(test)]
mod tests;
mod value_check;
mod value_walk;
mod variant_check;

use std::any::type_name;
use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rustc_hash::{FxHashMap, FxHashSet};
use scoped_tls_hkt::scoped_thread_local;
use seqmail_core::turn::{Schema, SchemaKind, SchemaMember, SchemaNode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::probe::{Access, Findings, Probe, Request};
pub(crate) use self::sharing_check::check_sharing;
pub(crate) use self::value_check::check_value;
pub(crate) use self::variant_check::iter_samples;
use crate::group::remove_module_paths;
use crate::{CodecError, Payload};

scoped_thread_local!(static TRACING: ());

thread_local! {
    static CHECKED_TYPE_NAMES: RefCell<FxHashSet<&'static str>> = RefCell::default();
}

/// Stands for a `TrackedBuffer` while a type is traced.
#[derive(Deserialize)]
#[serde(rename = "$buffer")]
pub(crate) struct TracedBuffer<T> {
    pub tracked_elements: Vec<T>,
}

/// Stands for an `EventSourced` while a type is traced.
#[derive(Deserialize)]
#[serde(rename = "$buffer")]
pub(crate) struct TracedEventSourced<T> {
    pub event_sourced_elements: Vec<T>,
}

struct Tracer {
    run_probe: fn(Probe<'_>),
    nodes: Vec<SchemaNode>,
    /// By a container's visitor, member count and names. It ends the recursion of a type.
    node_indexes: FxHashMap<(&'static str, usize, &'static [&'static str]), u32>,
    path: Vec<(usize, Access)>,
    /// The `serde` name and the node of each enum.
    enums: Vec<(&'static str, u32)>,
}

pub(crate) fn is_tracing() -> bool {
    TRACING.is_set()
}

/// Fails if `T` would decode one of its own variants as another.
pub(crate) fn trace_schema<T: Serialize + DeserializeOwned>() -> Result<Schema, CodecError> {
    let Tracer { nodes, enums, .. } =
        TRACING.set(&(), || trace_nodes(|probe| drop(T::deserialize(probe))));
    let schema = Schema { type_name: remove_module_paths(type_name::<T>()), nodes };
    let encode_again = |bytes: &[u8]| {
        let value = postcard::from_bytes::<T>(bytes).ok()?;
        postcard::to_stdvec(&value).ok()
    };
    if !variant_check::check_variants(&schema, encode_again)? {
        value_check::add_unverified_type(type_name::<T>(), &schema, &enums);
    }
    Ok(schema)
}

/// Like the check of a registration, for the type of a reply, an output or a recorded value. It panics.
#[inline]
#[track_caller]
pub fn check_unregistered_type<T: Payload + ?Sized>() {
    if !CHECKED_TYPE_NAMES.with_borrow(|names| names.contains(type_name::<T>())) {
        expect_schema(T::trace_payload_schema());
        CHECKED_TYPE_NAMES.with_borrow_mut(|names| names.insert(type_name::<T>()));
    }
}

#[track_caller]
pub(crate) fn expect_schema(result: Result<Schema, CodecError>) -> Schema {
    match result {
        Ok(schema) => schema,
        Err(error) => panic!("{error}"),
    }
}

fn trace_nodes(run_probe: fn(Probe<'_>)) -> Tracer {
    let (nodes, node_indexes, path, enums) = Default::default();
    let mut tracer = Tracer { run_probe, nodes, node_indexes, path, enums };
    if let Some(request) = tracer.probe_path().request {
        tracer.add_node(request);
    }
    tracer
}

impl Tracer {
    fn probe_path(&self) -> Findings {
        let mut findings = Findings::default();
        // A type may panic at a made-up value.
        let probe = || (self.run_probe)(Probe::new(&self.path, &mut findings));
        let _ = catch_unwind(AssertUnwindSafe(probe));
        findings
    }

    fn add_node(&mut self, request: Request) -> u32 {
        let Request { kind, member_count, names, visitor_name, enum_name } = request;
        let node_index = self.nodes.len() as u32;
        if let Some(visitor_name) = visitor_name.filter(|_| member_count > 0) {
            let entry = self.node_indexes.entry((visitor_name, member_count, names));
            let first_index = *entry.or_insert(node_index);
            if first_index != node_index {
                return first_index;
            }
        } else if let Some(index) = self.nodes.iter().position(|node| {
            member_count == 0 && matches!(node.kind, SchemaKind::Scalar(_)) && node.kind == kind
        }) {
            return index as u32;
        }
        self.enums.extend(enum_name.map(|name| (name, node_index)));
        self.nodes.push(SchemaNode { kind, members: Vec::new() });
        let (mut members, mut last_id) = (Vec::<SchemaMember>::new(), None);
        for index in 0..member_count {
            let names = names.get(index).map(|name| name.to_string()).into_iter();
            let Findings { request, member_id } = self.enter_member(index);
            match members.last_mut().filter(|_| member_id.is_some() && member_id == last_id) {
                Some(member) => member.names.extend(names),
                None => {
                    let node_index = request.map(|request| self.add_node(request));
                    members.push(SchemaMember { names: names.collect(), node_index });
                }
            }
            last_id = member_id;
            self.path.pop();
        }
        self.nodes[node_index as usize].members = members;
        node_index
    }

    /// Extends the path by the member `index`, with the first access that reaches it.
    fn enter_member(&mut self, index: usize) -> Findings {
        for access in Access::ALL {
            self.path.push((index, access));
            let findings = self.probe_path();
            if findings.request.is_some() || findings.member_id.is_some() {
                return findings;
            }
            self.path.pop();
        }
        self.path.push((index, Access::Name));
        Findings::default()
    }
}

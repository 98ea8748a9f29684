//! The set of actor types that a program runs.

use std::any::type_name;
use std::collections::BTreeMap;
use std::sync::Arc;

use seqmail_core::id::{CLIENT_GROUP, GroupId};
use seqmail_core::turn::{Application, Behavior, Group, Placement};

use crate::Actor;
use crate::actor::load_behavior;

/// An application: a name, a version and its actor types.
#[derive(Clone)]
pub struct App {
    identity: String,
    groups: BTreeMap<GroupId, Registration>,
    pub(crate) query_handler: Option<QueryHandler>,
}

impl App {
    /// Nodes and named clients connect only if their `name` and `version` are equal.
    pub fn new(name: &str, version: impl std::fmt::Display) -> Self {
        Self { identity: format!("{name} {version}"), groups: BTreeMap::new(), query_handler: None }
    }

    /// Adds an actor type. A type whose `GROUP` is 0 does not compile.
    ///
    /// # Panics
    ///
    /// If a type with the same `GROUP` is registered.
    #[must_use]
    #[track_caller]
    pub fn register<A: Actor>(mut self) -> Self {
        const { assert!(A::GROUP != CLIENT_GROUP, "Actor::GROUP must not be 0, the client group") };
        let type_name = type_name::<A>();
        let entry = Registration { type_name, placement: A::PLACEMENT, load: load_behavior::<A> };
        if let Some(other) = self.groups.insert(A::GROUP, entry) {
            panic!("{} and {type_name} both have Actor::GROUP {}", other.type_name, A::GROUP);
        }
        self
    }

    /// Sets the function that answers `Client::query_nodes`, for node-local diagnostics. It runs
    /// outside any turn, one call at a time, and nothing about it is durable.
    #[must_use]
    pub fn on_query(mut self, handler: impl Fn(&[u8]) -> Vec<u8> + Send + Sync + 'static) -> Self {
        self.query_handler = Some(Arc::new(handler));
        self
    }

    /// Returns the name and version, as the handshake compares them.
    pub fn get_identity(&self) -> &str {
        &self.identity
    }

    /// Returns the type-erased form that the core runs, for a driver such as a simulator.
    pub fn build_application(&self) -> Application {
        let groups = self.groups.iter().map(|(group, entry)| {
            (
                *group,
                Group {
                    placement: entry.placement,
                    voter_groups: vec![],
                    load: Box::new(entry.load),
                },
            )
        });
        Application { version: self.identity.clone(), groups: groups.collect() }
    }
}

pub(crate) type QueryHandler = Arc<dyn Fn(&[u8]) -> Vec<u8> + Send + Sync>;

type LoadFunction = fn(u64, Option<&[u8]>) -> Result<Box<dyn Behavior>, String>;

#[derive(Clone, Copy)]
struct Registration {
    type_name: &'static str,
    placement: Placement,
    load: LoadFunction,
}

//! The set of actor types that a program runs.

use std::any::type_name;
use std::collections::BTreeMap;
use std::sync::Arc;

use seqmail_core::id::{CLIENT_GROUP, GroupId};
use seqmail_core::turn::{Application, Group};

use crate::actor::{Role, load_behavior};
use crate::step::{StepFunction, run_step};
use crate::{Actor, StepActor};

/// An application: a name, a version and its actor types.
#[derive(Clone)]
pub struct App {
    pub(crate) name: String,
    identity: String,
    groups: BTreeMap<GroupId, Registration>,
    pub(crate) query_handler: Option<QueryHandler>,
}

impl App {
    /// Nodes and named clients connect only if their `name` and `version` are equal. A data
    /// directory belongs to one `name`, and any `version` can start on it.
    pub fn new(name: &str, version: impl std::fmt::Display) -> Self {
        Self {
            name: name.to_owned(),
            identity: format!("{name} {version}"),
            groups: BTreeMap::new(),
            query_handler: None,
        }
    }

    /// Adds an actor type. A type whose `GROUP` is 0 does not compile.
    ///
    /// # Panics
    ///
    /// If a type with the same `GROUP` is registered.
    #[must_use]
    #[track_caller]
    pub fn register<A: Actor>(self) -> Self {
        self.add_group::<A>(None, &[])
    }

    /// Adds a step actor type. A type whose `VOTER_GROUPS` is empty or contains 0 does not compile.
    ///
    /// # Panics
    ///
    /// If a type with the same `GROUP` is registered.
    #[must_use]
    #[track_caller]
    pub fn register_step_actor<A: StepActor>(self) -> Self {
        const {
            let mut groups = A::VOTER_GROUPS;
            assert!(!groups.is_empty(), "StepActor::VOTER_GROUPS must not be empty");
            while let [group, rest @ ..] = groups {
                assert!(*group != CLIENT_GROUP, "StepActor::VOTER_GROUPS must not contain 0");
                groups = rest;
            }
        };
        self.add_group::<A>(Some(run_step::<A>), A::VOTER_GROUPS)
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
        let groups = self.groups.iter().map(|(id, entry)| {
            let voted = self.groups.iter().filter(|(_, other)| other.voter_groups.contains(id));
            (*id, (entry.build_group)(voted.map(|(voted_id, _)| *voted_id).collect()))
        });
        Application { version: self.identity.clone(), groups: groups.collect() }
    }

    #[track_caller]
    fn add_group<A: Actor>(
        mut self,
        run_step: Option<StepFunction<A>>,
        voter_groups: &'static [GroupId],
    ) -> Self {
        const { assert!(A::GROUP != CLIENT_GROUP, "Actor::GROUP must not be 0, the client group") };
        let build_group = Arc::new(move |voted_groups| {
            let role = Arc::new(Role { run_step, voted_groups });
            Group {
                placement: A::PLACEMENT,
                voter_groups: voter_groups.to_vec(),
                load: Box::new(move |key, state| load_behavior::<A>(role.clone(), key, state)),
            }
        });
        let type_name = type_name::<A>();
        let entry = Registration { type_name, voter_groups, build_group };
        if let Some(other) = self.groups.insert(A::GROUP, entry) {
            panic!("{} and {type_name} both have Actor::GROUP {}", other.type_name, A::GROUP);
        }
        self
    }
}

pub(crate) type QueryHandler = Arc<dyn Fn(&[u8]) -> Vec<u8> + Send + Sync>;

#[derive(Clone)]
struct Registration {
    type_name: &'static str,
    voter_groups: &'static [GroupId],
    /// Takes the groups that the type votes for, which are known once every type is registered.
    build_group: Arc<dyn Fn(Box<[GroupId]>) -> Group + Send + Sync>,
}

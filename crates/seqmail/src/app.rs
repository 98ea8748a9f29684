//! The set of actor types that a program runs.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seqmail_core::id::{CLIENT_GROUP, GroupId};
use seqmail_core::reduction::{
    CombineFunction, ReducerState, ReductionGroups, build_reducer_group,
};
use seqmail_core::turn::{Application, BatchHandler, FormatKey, Group, Schema, TypeFormats};

use crate::actor::{Role, load_behavior};
use crate::dynamic::{DynamicRole, build_batch_handler, load_dynamic_behavior};
use crate::export::OutputTypes;
use crate::group::remove_module_paths;
use crate::overflow_checks::has_overflow_checks;
use crate::recorder::RecorderEntry;
use crate::reduction::{build_combine_function, check_overflow_setting, get_groups};
use crate::render::convert_to_plain_json;
use crate::render::render_value;
use crate::schema::expect_schema;
use crate::state::{ReplayChecks, load_state};
use crate::step::StepFunctions;
use crate::{
    Actor, ActorId, ActorLoader, Code, CodecError, GroupInfo, Payload, Placement, Reduction,
    StepActor, TurnCheck, Voter,
};

/// An application: a name, a version and its actor types.
#[derive(Clone)]
pub struct App {
    pub(crate) name: String,
    identity: String,
    code: Code,
    groups: BTreeMap<GroupId, Registration>,
    /// For each group of step actors, the voter groups whose votes have a format of their own.
    typed_voter_groups: BTreeMap<GroupId, BTreeSet<GroupId>>,
    reduction_groups: BTreeSet<GroupId>,
    pub(crate) formats: TypeFormats,
    pub(crate) query_handler: QueryHandlers,
    pub(crate) output_types: OutputTypes,
    pub(crate) recorders: Vec<RecorderEntry>,
    pub(crate) has_global_lock: bool,
    pub(crate) library_versions: BTreeMap<String, String>,
    pub(crate) turn_check: Option<Arc<dyn TurnCheck>>,
}

/// Why an actor type cannot be added to an application.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegistrationError {
    #[error("{0} and {1} both have group {2}")]
    DuplicateGroup(String, String, GroupId),
    #[error("{0} uses group 0, which is reserved for clients")]
    ClientGroup(String),
    #[error(
        "group {0} must be registered as a step actor before its voters, reductions and recorders"
    )]
    NotAStepActor(GroupId),
    #[error("invalid recorder {0:?}: {1}")]
    Recorder(String, &'static str),
}

impl App {
    /// Nodes and named clients connect only if their `name` and `version` are equal, and nodes
    /// only if their [`Code`] is too. A data directory belongs to one `name`.
    pub fn new(name: &str, version: impl std::fmt::Display) -> Self {
        Self {
            name: name.to_owned(),
            identity: format!("{name} {version}"),
            code: Code::default(),
            groups: BTreeMap::new(),
            typed_voter_groups: BTreeMap::new(),
            reduction_groups: BTreeSet::new(),
            formats: TypeFormats::default(),
            query_handler: QueryHandlers::default(),
            output_types: OutputTypes::default(),
            recorders: Vec::new(),
            has_global_lock: false,
            library_versions: BTreeMap::new(),
            turn_check: None,
        }
    }

    /// Adds an actor type. A type whose `GROUP` is 0 does not compile.
    ///
    /// # Panics
    ///
    /// If a type with the same `GROUP` is registered, or if its state or message has an enum in which a
    /// variant with `#[serde(skip)]` precedes another. If a field validates its input, the first
    /// encoding of a later variant may fail instead.
    #[must_use]
    #[track_caller]
    pub fn register<A: Actor>(self) -> Self {
        self.add_static_group::<A>(None, &[])
    }

    /// Adds a step actor type. A type whose `VOTER_GROUPS` is empty or contains 0 does not compile.
    ///
    /// # Panics
    ///
    /// Like [`App::register`], also for its vote.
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
        let build_key = |&voter_group| FormatKey::Vote { voter_group, group: A::GROUP };
        self.add_static_group::<A>(Some(StepFunctions::new), A::VOTER_GROUPS)
            .add_payload_format::<A::Vote>(A::VOTER_GROUPS.iter().map(build_key))
    }

    /// Adds an actor type that is defined at run time, as a language binding does.
    pub fn register_dynamic(
        self,
        info: GroupInfo,
        loader: Arc<dyn ActorLoader>,
    ) -> Result<Self, RegistrationError> {
        let (placement, voter_groups) = (info.placement, info.voter_groups.clone());
        let renderer = loader.clone();
        self.add_group(Registration {
            info,
            render_state: Arc::new(move |key, bytes| renderer.render_state(key, bytes)),
            build_group: Arc::new(move |voted_groups, replay_checks, _| {
                let (loader, role) =
                    (loader.clone(), Arc::new(DynamicRole { voted_groups, replay_checks }));
                let (batch_handler, reader) = (build_batch_handler(loader.clone()), loader.clone());
                let load = move |key, state: Option<&[u8]>| {
                    load_dynamic_behavior(&*loader, role.clone(), key, state)
                };
                Group {
                    placement,
                    voter_groups: voter_groups.clone(),
                    typed_voter_groups: Vec::new(),
                    is_reduction: false,
                    read_step_count: Some(Box::new(move |state| reader.read_step_count(state))),
                    load: Box::new(load),
                    batch_handler,
                }
            }),
        })
    }

    /// Lets the registered type `V` vote for `A` in a format of its own.
    ///
    /// # Panics
    ///
    /// If `A` is not registered as a step actor.
    #[must_use]
    #[track_caller]
    pub fn register_voter<V: Voter<A>, A: StepActor>(self) -> Self {
        let key = FormatKey::Vote { voter_group: V::GROUP, group: A::GROUP };
        expect_registered(self.register_dynamic_voter(V::GROUP, A::GROUP))
            .add_payload_format::<<V as Voter<A>>::Vote>([key])
    }

    /// Like [`App::register_voter`], for types that are defined at run time.
    pub fn register_dynamic_voter(
        mut self,
        voter_group: GroupId,
        recipient_group: GroupId,
    ) -> Result<Self, RegistrationError> {
        let voter_groups = (self.groups.get_mut(&recipient_group))
            .map(|entry| &mut entry.info.voter_groups)
            .filter(|voter_groups| !voter_groups.is_empty())
            .ok_or(RegistrationError::NotAStepActor(recipient_group))?;
        if voter_group == CLIENT_GROUP {
            return Err(RegistrationError::ClientGroup("voter_group".into()));
        } else if !voter_groups.contains(&voter_group) {
            voter_groups.push(voter_group);
        }
        self.typed_voter_groups.entry(recipient_group).or_default().insert(voter_group);
        Ok(self)
    }

    /// Adds a reduction or a broadcast.
    ///
    /// # Panics
    ///
    /// If its `GROUP` is taken, its `Recipient` is not registered as a step actor, or the build
    /// lacks the [overflow checks](Reduction::REQUIRES_OVERFLOW_CHECKS) that it requires.
    #[must_use]
    #[track_caller]
    pub fn register_reduction<R: Reduction>(self) -> Self {
        let schema = expect_schema(R::Value::trace_payload_schema());
        if let Err(error) = check_overflow_setting::<R>(&schema, has_overflow_checks::<R>) {
            panic!("{error}");
        }
        let name = remove_module_paths(type_name::<R>());
        expect_registered(self.register_dynamic_reduction(
            name,
            get_groups::<R>(),
            build_combine_function::<R>(),
        ))
        .set_reduction_format(get_groups::<R>(), schema)
    }

    /// Like [`App::register_reduction`], for a reduction that is defined at run time.
    pub fn register_dynamic_reduction(
        self,
        name: String,
        groups: ReductionGroups,
        combine: Arc<CombineFunction>,
    ) -> Result<Self, RegistrationError> {
        let (id, voter_groups) = (groups.reducers, vec![groups.contributors, groups.reducers]);
        let mut app = self.add_group(Registration {
            info: GroupInfo { id, name, placement: Placement::Hash, voter_groups },
            render_state: Arc::new(|_, bytes| {
                render_value(&ReducerState::decode(bytes).map_err(CodecError::new)?)
            }),
            build_group: Arc::new(move |_, _, _| build_reducer_group(groups, combine.clone())),
        })?;
        app.reduction_groups.insert(id);
        app.register_dynamic_voter(groups.reducers, groups.recipients)
    }

    /// Records the format of `keys` for types that are defined at run time.
    #[doc(hidden)]
    #[must_use]
    pub fn set_format(mut self, keys: impl IntoIterator<Item = FormatKey>, schema: Schema) -> Self {
        keys.into_iter().for_each(|key| self.formats.set_schema(key, schema.clone()));
        self
    }

    /// Like [`App::set_format`], for the values and results of a reduction.
    #[doc(hidden)]
    #[must_use]
    pub fn set_reduction_format(self, groups: ReductionGroups, schema: Schema) -> Self {
        let ReductionGroups { reducers, contributors, recipients } = groups;
        let pairs = [(contributors, reducers), (reducers, reducers), (reducers, recipients)];
        self.set_format(
            pairs.map(|(voter_group, group)| FormatKey::Vote { voter_group, group }),
            schema,
        )
    }

    #[track_caller]
    pub(crate) fn add_payload_format<T: Payload + ?Sized>(
        self,
        keys: impl IntoIterator<Item = FormatKey>,
    ) -> Self {
        self.set_format(keys, expect_schema(T::trace_payload_schema()))
    }

    /// Declares that handlers share one lock while they compute, such as Python's. A node then runs
    /// turns on as few threads as it can, and never on the thread that does its I/O. Report each wait for
    /// the lock with [`crate::begin_lock_wait`] and [`crate::record_lock_wait`], or the waiting actor
    /// counts as slow.
    #[must_use]
    pub fn declare_global_lock(mut self) -> Self {
        self.has_global_lock = true;
        self
    }

    /// Sets the function that answers `Client::query_nodes`, for node-local diagnostics. It runs
    /// outside any turn, one call at a time, and nothing about it is durable.
    #[must_use]
    pub fn on_query(mut self, handler: impl Fn(&[u8]) -> Vec<u8> + Send + Sync + 'static) -> Self {
        self.query_handler.application = Some(Arc::new(handler));
        self
    }

    /// Names the versions of libraries that an event function may call, and that are not part of the
    /// [`Code`]. A node records no events while a replica has another version of one.
    #[must_use]
    pub fn set_library_versions(mut self, versions: BTreeMap<String, String>) -> Self {
        self.library_versions = versions;
        self
    }

    /// Sets a check of the node's process, which every running node must pass after the cut of a
    /// checkpoint. Otherwise the checkpoint fails with the check's message. It runs outside any turn.
    #[must_use]
    pub fn set_process_check(
        mut self,
        check: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        self.query_handler.process_check = Some(Arc::new(check));
        self
    }

    /// Sets a check that turns wait for before they commit, several at a time.
    #[must_use]
    pub fn set_turn_check(mut self, check: impl TurnCheck + 'static) -> Self {
        self.turn_check = Some(Arc::new(check));
        self
    }

    /// Sets what nodes compare as the application's code, instead of the running executable.
    #[must_use]
    pub fn set_code(mut self, code: Code) -> Self {
        self.code = code;
        self
    }

    pub fn get_code(&self) -> &Code {
        &self.code
    }

    /// Returns the name and version, as the handshake compares them.
    pub fn get_identity(&self) -> &str {
        &self.identity
    }

    /// Returns the registered actor types, by ascending group.
    pub fn get_groups(&self) -> impl Iterator<Item = &GroupInfo> {
        self.groups.values().map(|entry| &entry.info)
    }

    pub fn get_group(&self, id: GroupId) -> Option<&GroupInfo> {
        self.groups.get(&id).map(|entry| &entry.info)
    }

    /// Converts the `saved_state` of `actor`, as `Client::read_saved_states` returns it, to JSON.
    pub fn render_state(
        &self,
        actor: ActorId,
        saved_state: &[u8],
    ) -> Result<serde_json::Value, CodecError> {
        self.render_exact_state(actor, saved_state).map(convert_to_plain_json)
    }

    /// Keeps a float that is not finite distinct from the text that names it.
    pub(crate) fn render_exact_state(
        &self,
        actor: ActorId,
        saved_state: &[u8],
    ) -> Result<serde_json::Value, CodecError> {
        let entry = self.groups.get(&actor.group).ok_or_else(|| {
            CodecError::new(format!("application {} has no group {}", self.name, actor.group))
        })?;
        (entry.render_state)(actor.key, saved_state)
    }

    pub(crate) fn has_reductions(&self) -> bool {
        !self.reduction_groups.is_empty()
    }

    pub(crate) fn is_reduction(&self, group: GroupId) -> bool {
        self.reduction_groups.contains(&group)
    }

    /// Returns the type-erased form that the core runs, for a driver such as a simulator.
    pub fn build_application(&self) -> Application {
        self.build_checked_application(None)
    }

    /// With `checks`, its actors can record the events of their event-sourced values.
    pub(crate) fn build_checked_application(&self, checks: Option<&ReplayChecks>) -> Application {
        let groups = self.groups.iter().map(|(id, entry)| {
            let voted = self.get_groups().filter(|other| other.voter_groups.contains(id));
            let checks = checks.map(|checks| checks.select_group(*id));
            let recorders = self.recorders.iter().filter(|it| it.group == *id).cloned().collect();
            let mut group =
                (entry.build_group)(voted.map(|other| other.id).collect(), checks, recorders);
            // Typed voters are registered after their recipients.
            group.voter_groups.clone_from(&entry.info.voter_groups);
            group.typed_voter_groups.extend(self.typed_voter_groups.get(id).into_iter().flatten());
            (*id, group)
        });
        Application { version: self.identity.clone(), groups: groups.collect() }
    }

    #[track_caller]
    fn add_static_group<A: Actor>(
        self,
        build_step_functions: Option<fn() -> StepFunctions<A>>,
        voter_groups: &'static [GroupId],
    ) -> Self {
        const { assert!(A::GROUP != CLIENT_GROUP, "Actor::GROUP must not be 0, the client group") };
        let entry = Registration {
            info: GroupInfo { voter_groups: voter_groups.to_vec(), ..GroupInfo::of::<A>() },
            render_state: Arc::new(|_, bytes| load_state::<A>(bytes)?.0.render_packed()),
            build_group: Arc::new(move |voted_groups, replay_checks, recorders| {
                let step_functions = build_step_functions.map(|build| build());
                let role =
                    Arc::new(Role { step_functions, voted_groups, replay_checks, recorders });
                let batch_handler = A::MAX_BATCH_TURNS.map(|max_length| {
                    let role = role.clone();
                    BatchHandler {
                        max_length,
                        handle: Box::new(move |calls| role.run_batch(calls)),
                    }
                });
                Group {
                    placement: A::PLACEMENT,
                    voter_groups: voter_groups.to_vec(),
                    typed_voter_groups: Vec::new(),
                    is_reduction: false,
                    read_step_count: None,
                    load: Box::new(move |key, state| load_behavior::<A>(role.clone(), key, state)),
                    batch_handler,
                }
            }),
        };
        expect_registered(self.add_group(entry))
            .set_format([FormatKey::State(A::GROUP)], expect_schema(A::trace_state_schema()))
            .add_payload_format::<A::Message>([FormatKey::Message(A::GROUP)])
    }

    fn add_group(mut self, entry: Registration) -> Result<Self, RegistrationError> {
        let (id, name) = (entry.info.id, entry.info.name.clone());
        if id == CLIENT_GROUP || entry.info.voter_groups.contains(&CLIENT_GROUP) {
            return Err(RegistrationError::ClientGroup(name));
        }
        match self.groups.insert(id, entry) {
            Some(other) => Err(RegistrationError::DuplicateGroup(other.info.name, name, id)),
            None => Ok(self),
        }
    }
}

#[track_caller]
pub(crate) fn expect_registered(result: Result<App, RegistrationError>) -> App {
    match result {
        Ok(app) => app,
        Err(error) => panic!("{error}"),
    }
}

#[derive(Clone, Default)]
pub(crate) struct QueryHandlers {
    pub application: Option<Arc<QueryFunction>>,
    pub process_check: Option<Arc<CheckFunction>>,
}

type QueryFunction = dyn Fn(&[u8]) -> Vec<u8> + Send + Sync;

type CheckFunction = dyn Fn() -> Result<(), String> + Send + Sync;

type RenderFunction = dyn Fn(u64, &[u8]) -> Result<serde_json::Value, CodecError> + Send + Sync;

/// Takes the groups that the type votes for, which are known once every type is registered.
type GroupFunction =
    dyn Fn(Box<[GroupId]>, Option<ReplayChecks>, Box<[RecorderEntry]>) -> Group + Send + Sync;

#[derive(Clone)]
struct Registration {
    info: GroupInfo,
    render_state: Arc<RenderFunction>,
    build_group: Arc<GroupFunction>,
}

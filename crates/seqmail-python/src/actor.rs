//! Runs the handlers of a Python object as the turns of an actor.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use pyo3::call::PyCallArgs;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyString;
use seqmail::{ActorId, ActorLoader, CodecError, DynamicActor, DynamicTurn, SaveFormat, Votes};

use crate::address::Address;
use crate::application::{ActorType, Registry};
use crate::batch::BatchBuilder;
use crate::context::{Context, Timer};
use crate::errors::is_caused_by_refusal;
use crate::forked_child::call_in_parent;
use crate::format::Format;
use crate::globals::{begin_load, begin_turns, check_globals};
use crate::interpreter::{attach_worker, check_call_result, import_cached};
use crate::message::{Header, ReplyTo};
use crate::recorder::record_step;
use crate::settings::run_with_settings;
use crate::simulation::retain_exception;
use crate::stack::{MAX_BATCH_TURNS, run_steps};
use crate::start::StartHeader;
use crate::state::{ActorState, ReplacedArrays};
use crate::streams::lend_streams;

#[derive(Clone)]
pub struct Loader {
    pub registry: Arc<Registry>,
    type_index: usize,
}

impl Loader {
    pub fn new(registry: Arc<Registry>, type_index: usize) -> Self {
        Self { registry, type_index }
    }

    #[inline]
    pub fn get_type(&self) -> &ActorType {
        &self.registry.types[self.type_index]
    }

    /// Returns the text that `status` shows for a suspended actor.
    #[cold]
    pub fn describe_failure(
        &self,
        py: Python<'_>,
        key: u64,
        step: u64,
        failure: Failure,
    ) -> String {
        let Failure { activity, sender, input, error } = failure;
        let names = self.registry.types.iter().map(|other| (other.info.id, &other.info.name));
        let arguments = (
            names.collect::<Vec<_>>(),
            Address(ActorId { group: self.get_type().info.id, key }),
            activity,
            (!self.get_type().info.voter_groups.is_empty()).then_some(step),
            sender.map(Address),
            input,
            error.clone_ref(py).into_value(py),
        );
        let description = import_cached!(py, "seqmail._failures", "describe_failure")
            .and_then(|describe| describe.call1(arguments)?.extract())
            .unwrap_or_else(|other| format!("{error}; describing that failed too: {other}"));
        retain_exception(py, &description, &error);
        description
    }
}

impl ActorLoader for Loader {
    fn load_actor(&self, key: u64, saved: Option<&[u8]>) -> Result<Box<dyn DynamicActor>, String> {
        attach_worker(|py| {
            let actor_type = self.get_type();
            let actor = ActorId { group: actor_type.info.id, key };
            let (activity, result) = if let Some(bytes) = saved {
                begin_load(actor);
                ("loading the state", ActorState::load(py, actor_type, bytes))
            } else if let Err(error) = begin_turns(&[actor]) {
                (CHECKING_GLOBALS, Err(error))
            } else {
                ("__init__", ActorState::create(py, actor_type, self.registry.seed, actor))
            };
            match result {
                Ok(state) => Ok(Box::new(PythonActor { loader: self.clone(), key, state }) as _),
                Err(error) => Err(self.describe_failure(py, key, 0, Failure::new(activity, error))),
            }
        })
    }

    fn read_step_count(&self, saved_state: &[u8]) -> Option<u64> {
        ActorState::read_step_count(saved_state)
    }

    fn get_max_batch_turns(&self) -> Option<usize> {
        self.get_type().stack.is_some().then_some(MAX_BATCH_TURNS)
    }

    fn handle_message_turns<'a>(
        &self,
        turns: &mut [DynamicTurn<'a, seqmail::Batch<'a, [u8]>>],
    ) -> Result<(), String> {
        run_separately(turns, |turn| turn.actor.handle_batch(&mut turn.context, &mut turn.input))
    }

    fn handle_timer_turns<'a>(
        &self,
        turns: &mut [DynamicTurn<'a, seqmail::Timer>],
    ) -> Result<(), String> {
        run_separately(turns, |turn| turn.actor.handle_timer(&mut turn.context, turn.input))
    }

    fn handle_step_turns<'a>(
        &self,
        turns: &mut [DynamicTurn<'a, Votes<'a, [u8]>>],
    ) -> Result<(), String> {
        attach_worker(|py| run_steps(py, self, turns))
    }

    fn render_state(&self, _: u64, saved_state: &[u8]) -> Result<serde_json::Value, CodecError> {
        render_as_json(|py| {
            let state = ActorState::load(py, self.get_type(), saved_state)?;
            import_cached!(py, "seqmail._render", "render_actor")?.call1((state.object,))?.extract()
        })
    }
}

/// An exception fails only its own turn.
fn run_separately<'a, I>(
    turns: &mut [DynamicTurn<'a, I>],
    run: impl Fn(&mut DynamicTurn<'a, I>) -> Result<(), String>,
) -> Result<(), String> {
    for turn in turns {
        run(turn).unwrap_or_else(|error| turn.fail(error));
    }
    Ok(())
}

pub fn render_output(payload: &[u8]) -> Result<serde_json::Value, CodecError> {
    render_as_json(|py| {
        let output = Format::Pickle.decode(py, payload)?;
        import_cached!(py, "seqmail._render", "render_output")?.call1((output,))?.extract()
    })
}

fn render_as_json(
    render: impl FnOnce(Python<'_>) -> PyResult<String>,
) -> Result<serde_json::Value, CodecError> {
    let text = Python::attach(|py| run_with_settings(py, false, || render(py)))
        .map_err(|error| CodecError::new(error.to_string()))?;
    serde_json::from_str(&text).map_err(|error| CodecError::new(error.to_string()))
}

pub struct PythonActor {
    loader: Loader,
    pub key: u64,
    pub state: ActorState,
}

impl DynamicActor for PythonActor {
    fn handle_batch(
        &mut self,
        context: &mut seqmail::Context,
        messages: &mut seqmail::Batch<'_, [u8]>,
    ) -> Result<(), String> {
        self.run_turn(context, |turn| {
            let mut batch = BatchBuilder::default();
            while let Some((sender, payload)) = messages.next() {
                let (header, body) =
                    Header::split_message(payload).map_err(Failure::of_decoding(sender))?;
                if !matches!(header, Header::Message) {
                    turn.handle_collected_messages(&mut batch)?;
                }
                match header {
                    // `handle_batch` has removed the actor.
                    _ if messages.has_ended() => {}
                    Header::Message if turn.actor_type.has_batch_handler => {
                        batch.push(sender, Some(body));
                    }
                    Header::Message => turn.handle_message(sender, body)?,
                    Header::Request(reply_to) => turn.handle_request(ReplyTo(reply_to), body)?,
                    Header::Start(header) => turn.handle_start(sender, &header, body)?,
                }
            }
            turn.handle_collected_messages(&mut batch)
        })
    }

    fn handle_timer(
        &mut self,
        context: &mut seqmail::Context,
        timer: seqmail::Timer,
    ) -> Result<(), String> {
        self.run_turn(context, |turn| {
            let py = turn.object.py();
            let timer = Bound::new(py, Timer::from(timer))?;
            turn.call_handler(intern!(py, "handle_timer"), (turn.context, &timer), None, &timer)
        })
    }

    fn handle_step(
        &mut self,
        context: &mut seqmail::Context,
        votes: &mut Votes<'_, [u8]>,
    ) -> Result<(), String> {
        let mut batch = BatchBuilder::with_capacity(votes.size_hint().1.unwrap_or_default());
        votes.for_each(|(voter, vote)| batch.push(voter, vote));
        self.run_turn(context, |turn| {
            let name = intern!(turn.object.py(), "handle_step");
            turn.call_batch_handler(name, &turn.actor_type.vote_format, &mut batch)
        })?;
        if !self.loader.get_type().recorders.is_empty() {
            attach_worker(|py| {
                record_step(py, self.loader.get_type(), &mut self.state, context).map_err(|error| {
                    let step = context.get_step().unwrap_or_default();
                    self.loader.describe_failure(py, self.key, step, Failure::new(RECORDING, error))
                })
            })?;
        }
        self.state.count_step();
        Ok(())
    }

    fn save_state(&mut self, output: &mut Vec<u8>) -> Result<SaveFormat, String> {
        if self.state.is_captured() {
            return self.state.write_captured(output);
        }
        attach_worker(|py| {
            self.state.capture(py, self.loader.get_type()).map_err(|error| {
                let failure = Failure::new("saving the state", error);
                self.loader.describe_failure(py, self.key, self.state.get_step_count(), failure)
            })
        })?;
        self.state.write_captured(output)
    }
}

impl PythonActor {
    #[inline]
    fn run_turn(
        &mut self,
        context: &mut seqmail::Context,
        handle: impl FnOnce(&Turn<'_, '_>) -> Result<(), Failure>,
    ) -> Result<(), String> {
        self.state.prefetch();
        attach_worker(|py| {
            self.state.unbind_stacked();
            let (actor_type, step) = (self.loader.get_type(), self.state.get_step_count());
            let actor = ActorId { group: actor_type.info.id, key: self.key };
            let (object, generator) = (self.state.object.bind(py), &mut self.state.generator);
            let registry = &self.loader.registry;
            let result = lend_streams(py, registry.seed, actor, &mut self.state.streams, || {
                begin_turns(&[actor])?;
                Context::lend(py, (registry, actor, step), context, generator, |context| {
                    let replaced_arrays = RefCell::new(&mut self.state.replaced_arrays);
                    handle(&Turn { actor_type, object, context, replaced_arrays })
                })
            });
            // Also after an exception, because the rollback does not undo a change of a global.
            check_globals(py, &[actor])
                .map_err(|error| Failure::new(CHECKING_GLOBALS, error))
                .and(result.unwrap_or_else(|error| Err(error.into())))
                .map_err(|failure| {
                    if !is_caused_by_refusal(py, &failure.error).unwrap_or(false) {
                        context.clear_refusals();
                    }
                    self.loader.describe_failure(py, self.key, step, failure)
                })
        })
    }
}

struct Turn<'a, 'py> {
    actor_type: &'a ActorType,
    object: &'a Bound<'py, PyAny>,
    context: &'a Bound<'py, Context>,
    replaced_arrays: RefCell<&'a mut ReplacedArrays>,
}

impl<'py> Turn<'_, 'py> {
    fn handle_message(&self, sender: ActorId, body: &[u8]) -> Result<(), Failure> {
        let (py, format) = (self.object.py(), &self.actor_type.message_format);
        let message = format.decode(py, body).map_err(Failure::of_decoding(sender))?;
        let arguments = (self.context, Address(sender), &message);
        self.call_handler(intern!(py, "handle"), arguments, Some(sender), &message)
    }

    fn handle_request(&self, reply_to: ReplyTo, body: &[u8]) -> Result<(), Failure> {
        let (py, sender) = (self.object.py(), reply_to.0.get_client());
        let message = Format::Pickle.decode(py, body).map_err(Failure::of_decoding(sender))?;
        let arguments = (self.context, reply_to, &message);
        self.call_handler(intern!(py, "handle_request"), arguments, Some(sender), &message)
    }

    fn handle_start(
        &self,
        sender: ActorId,
        header: &StartHeader,
        body: &[u8],
    ) -> Result<(), Failure> {
        let (py, name) = (self.object.py(), intern!(self.object.py(), "handle_start"));
        let start = header.build_argument(py, body).map_err(Failure::of_decoding(sender))?;
        let vote = self.call_method(name, (self.context, &start), Some(sender), &start)?;
        (header.encode_first_vote(self.actor_type, &vote))
            .and_then(|vote| self.context.get().start_steps(py, &header.start, vote))
            .map_err(|error| Failure::new("handle_start", error))
    }

    fn handle_collected_messages(&self, batch: &mut BatchBuilder<'_>) -> Result<(), Failure> {
        if batch.is_empty() {
            return Ok(());
        }
        let name = intern!(self.object.py(), "handle_batch");
        self.call_batch_handler(name, &self.actor_type.message_format, batch)
    }

    #[inline]
    fn call_batch_handler(
        &self,
        name: &Bound<'py, PyString>,
        format: &Format,
        batch: &mut BatchBuilder<'_>,
    ) -> Result<(), Failure> {
        let batch = (batch.take_batch(self.object.py(), format))
            .map_err(|(sender, error)| Failure { sender, ..Failure::new(DECODING, error) })?;
        self.call_handler(name, (self.context, &batch), None, &batch)
    }

    #[inline]
    fn call_handler(
        &self,
        name: &Bound<'py, PyString>,
        arguments: impl PyCallArgs<'py>,
        sender: Option<ActorId>,
        input: &Bound<'py, PyAny>,
    ) -> Result<(), Failure> {
        self.call_method(name, arguments, sender, input).map(drop)
    }

    #[inline]
    fn call_method(
        &self,
        name: &Bound<'py, PyString>,
        arguments: impl PyCallArgs<'py>,
        sender: Option<ActorId>,
        input: &Bound<'py, PyAny>,
    ) -> Result<Bound<'py, PyAny>, Failure> {
        static SHOULD_RECORD: LazyLock<bool> =
            LazyLock::new(|| std::env::var_os("SEQMAIL_CALL_RECORDING").is_some());
        if let Some(stack) = &self.actor_type.stack {
            (self.replaced_arrays.borrow_mut().prepare_handler_call(self.object, stack))
                .map_err(|error| Failure::new("stacking its state", error))?;
        }
        let result = call_in_parent(name.py(), || match *SHOULD_RECORD {
            true => import_cached!(name.py(), "seqmail._call_records", "CallRecorder")
                .and_then(|recorder| recorder.call1((self.object, name))?.call1(arguments)),
            false => self.object.call_method1(name, arguments),
        });
        result.and_then(|result| check_call_result(name, result)).map_err(|error| {
            let input = Some((input.clone().unbind(),));
            Failure { sender, input, ..Failure::new(&name.to_string(), error) }
        })
    }
}

pub const CHECKING_GLOBALS: &str = "the check of the globals";
pub const RECORDING: &str = "recording its attributes";
pub const DECODING: &str = "decoding its input";

pub struct Failure {
    pub activity: String,
    pub sender: Option<ActorId>,
    /// In a tuple, because the input itself can be `None`.
    pub input: Option<(Py<PyAny>,)>,
    pub error: PyErr,
}

impl Failure {
    pub fn new(activity: &str, error: PyErr) -> Self {
        Self { activity: activity.to_owned(), sender: None, input: None, error }
    }

    fn of_decoding(sender: ActorId) -> impl FnOnce(PyErr) -> Self {
        move |error| Self { sender: Some(sender), ..Self::new(DECODING, error) }
    }
}

impl From<PyErr> for Failure {
    fn from(error: PyErr) -> Self {
        Self::new("starting a turn", error)
    }
}

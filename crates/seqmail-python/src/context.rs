//! A handler's effects: sends and timers.

use std::ptr::NonNull;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use pyo3::exceptions::{PyRuntimeError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyDict;
use seqmail::{ActorId, Refusals, SendError, TimerId};
use seqmail_core::id::GroupId;
use seqmail_core::reduction::{get_combiner_key, get_distributor_key};
use seqmail_core::turn::WiringChange;

use crate::address::{Address, extract_group, extract_keys};
use crate::application::Registry;
use crate::batch::{Batch, BatchBuilder};
use crate::errors::convert_refusals;
use crate::format::{Encoded, Format};
use crate::interpreter::{convert_seconds, extract_plain_number, import_cached};
use crate::message::ReplyTo;
use crate::reduction::update_recipients;

/// Collects a turn's sends and timer changes. They commit together with the actor's state and the
/// receipts of its messages, or not at all. Sends never block: a refusal raises `RefusedError`.
#[pyclass(module = "seqmail", frozen)]
pub struct Context {
    registry: Arc<Registry>,
    actor: ActorId,
    /// For an actor whose steps the node does not number.
    completed_step_count: u64,
    /// `None` after the turn. No Python code runs while it is locked.
    turn: Mutex<Option<Turn>>,
}

/// A timer that is due.
#[pyclass(module = "seqmail", frozen, get_all)]
pub struct Timer {
    id: TimerId,
    /// The Unix time that it was set for. Add a period to it for a schedule that does not drift.
    due: f64,
}

#[pymethods]
impl Context {
    /// The address of the running actor.
    #[getter]
    fn address(&self) -> Address {
        Address(self.actor)
    }

    /// The key of the running actor.
    #[getter]
    fn key(&self) -> u64 {
        self.actor.key
    }

    /// The number of the running step, or else of the next one.
    #[getter]
    fn step(&self) -> PyResult<u64> {
        Ok(self.use_context(|context| context.get_step())?.unwrap_or(self.completed_step_count))
    }

    /// The actor's own `numpy.random.Generator`. It is saved with the state, so its stream depends
    /// only on the application's seed and the address.
    #[getter]
    fn random(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        if let Some(generator) = &get_turn(&mut self.lock_turn())?.generator {
            return Ok(generator.clone_ref(py));
        }
        let create_generator = import_cached!(py, "seqmail._random", "create_generator")?;
        let generator =
            create_generator.call1((self.registry.seed, self.actor.group, self.actor.key))?;
        let mut turn = self.lock_turn();
        Ok(get_turn(&mut turn)?.generator.get_or_insert(generator.unbind()).clone_ref(py))
    }

    /// Sends to one actor or named client.
    fn send(&self, recipient: Address, message: &Bound<'_, PyAny>) -> PyResult<()> {
        let payload = self.registry.encode_message(recipient.0.group, message)?;
        let result = self.use_context(|context| context.send_to(recipient.0, &payload[..]))?;
        check_send(message.py(), recipient.0, result)
    }

    /// Sends one message to the actors `keys` of `actor_type`. It is encoded and journaled once.
    fn multicast(
        &self,
        actor_type: &Bound<'_, PyAny>,
        keys: &Bound<'_, PyAny>,
        message: &Bound<'_, PyAny>,
    ) -> PyResult<()> {
        let (group, keys) = (extract_group(actor_type)?, extract_keys(keys)?);
        let payload = self.registry.encode_message(group, message)?;
        let result = self.use_context(|context| context.multicast_to(group, keys, &payload))?;
        check_multicast(message.py(), result)
    }

    /// Sends one vote to each distinct step actor among `keys` of `actor_type`. It is for their step
    /// `step`, by default the one after that of the running actor's previous vote.
    #[pyo3(signature = (actor_type, keys, vote, *, step = None))]
    fn send_vote(
        &self,
        actor_type: &Bound<'_, PyAny>,
        keys: &Bound<'_, PyAny>,
        vote: &Bound<'_, PyAny>,
        step: Option<u64>,
    ) -> PyResult<()> {
        if vote.is_none() {
            return Err(PyTypeError::new_err("vote is None; call send_empty_vote to abstain"));
        }
        let (group, keys) = (extract_group(actor_type)?, extract_keys(keys)?);
        let encoded = self.registry.get_vote_format(self.actor.group, group)?.encode(vote)?;
        let result = self.use_context(|context| {
            encoded.read(|vote| {
                context.send_vote_for_step_to(step, group, keys.iter().copied(), Some(vote))
            })
        })?;
        check_multicast(vote.py(), result)
    }

    /// Like `send_vote`, for a step in which the running actor has nothing to say.
    #[pyo3(signature = (actor_type, keys, *, step = None))]
    fn send_empty_vote(
        &self,
        actor_type: &Bound<'_, PyAny>,
        keys: &Bound<'_, PyAny>,
        step: Option<u64>,
    ) -> PyResult<()> {
        let (group, keys) = (extract_group(actor_type)?, extract_keys(keys)?);
        let result =
            self.use_context(|context| context.send_vote_for_step_to(step, group, keys, None))?;
        check_multicast(actor_type.py(), result)
    }

    /// Replaces the actors whose votes make the next steps. `voters` maps actor types to keys.
    /// Each step also waits for the results of `reductions`.
    #[pyo3(signature = (voters, *, reductions = None))]
    fn set_voters(
        &self,
        voters: &Bound<'_, PyDict>,
        reductions: Option<Vec<Bound<'_, PyAny>>>,
    ) -> PyResult<()> {
        let mut actors = Vec::new();
        for reduction in reductions.iter().flatten() {
            let group = self.registry.get_reduction(reduction)?.groups.reducers;
            actors.push(ActorId { group, key: get_distributor_key(self.actor.key) });
        }
        for (actor_type, keys) in voters {
            let group: GroupId = extract_group(&actor_type)?;
            actors.extend(extract_keys(&keys)?.into_iter().map(|key| ActorId { group, key }));
        }
        self.use_context(|context| context.set_voters(actors))
    }

    /// Returns the running step's votes from `actor_type`, which is in the class's `vote_formats`.
    fn get_votes<'py>(&self, actor_type: &Bound<'py, PyAny>) -> PyResult<Bound<'py, Batch>> {
        let group = extract_group(actor_type)?;
        let format = self.registry.get_type(self.actor.group)?.get_typed_vote_format(group)?;
        let votes: Vec<_> = self.use_context(|context| {
            let votes = context.get_encoded_votes(group);
            votes.map(|(key, vote)| (ActorId { group, key }, vote.map(<[u8]>::to_vec))).collect()
        })?;
        let mut batch = BatchBuilder::with_capacity(votes.len());
        votes.iter().for_each(|(voter, vote)| batch.push(*voter, vote.as_deref()));
        batch.take_batch(actor_type.py(), format).map_err(|(_, error)| error)
    }

    /// Sends `reduction` the actor's value for this step, or `None` to abstain. Each contributor
    /// calls it once in every step. An actor without steps contributes to steps 0, 1, 2 and so on.
    fn contribute(&self, reduction: &Bound<'_, PyAny>, value: &Bound<'_, PyAny>) -> PyResult<()> {
        let reduction = self.registry.get_reduction(reduction)?;
        let group = reduction.groups.reducers;
        let encoded = (!value.is_none()).then(|| reduction.format.encode(value)).transpose()?;
        let result = self.use_context(|context| match &encoded {
            Some(encoded) => encoded.read(|bytes| context.contribute_to(group, Some(bytes))),
            None => context.contribute_to(group, None),
        })?;
        check_send(value.py(), ActorId { group, key: get_combiner_key(self.actor.key) }, result)
    }

    /// Returns the result of `reduction` for the running step. It is `None` in the first `delay`
    /// steps, and if every contributor has abstained.
    fn get_result<'py>(
        &self,
        reduction: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let (py, reduction) = (reduction.py(), self.registry.get_reduction(reduction)?);
        let result = self.use_context(|context| {
            context.get_encoded_result(reduction.groups.reducers).map(|it| it.map(<[u8]>::to_vec))
        })?;
        let bytes = result.map_err(|error| PyValueError::new_err(error.to_string()))?;
        bytes.map(|bytes| reduction.format.decode(py, &bytes)).transpose()
    }

    /// Makes the actor with the key `voter` vote for `recipient` from `step` on. Both have the running
    /// actor's class, and are members of `reduction`. The turn's `contribute` to it must follow.
    #[pyo3(signature = (reduction, voter, recipient, *, step))]
    fn connect(
        &self,
        reduction: &Bound<'_, PyAny>,
        voter: u64,
        recipient: u64,
        step: u64,
    ) -> PyResult<()> {
        let change = WiringChange::Edge { voter_key: voter, recipient_key: recipient };
        self.request_change(reduction, change, true, step)
    }

    /// Like `connect`, and removes the edge from `step` on.
    #[pyo3(signature = (reduction, voter, recipient, *, step))]
    fn disconnect(
        &self,
        reduction: &Bound<'_, PyAny>,
        voter: u64,
        recipient: u64,
        step: u64,
    ) -> PyResult<()> {
        let change = WiringChange::Edge { voter_key: voter, recipient_key: recipient };
        self.request_change(reduction, change, false, step)
    }

    /// Makes `address` a member of `reduction` from `step` on. The turn's `contribute` must follow.
    #[pyo3(signature = (reduction, address, *, step))]
    fn join(&self, reduction: &Bound<'_, PyAny>, address: Address, step: u64) -> PyResult<()> {
        self.request_change(reduction, WiringChange::Member(address.0), true, step)
    }

    /// Like `join`, and removes the member from `step` on.
    #[pyo3(signature = (reduction, address, *, step))]
    fn leave(&self, reduction: &Bound<'_, PyAny>, address: Address, step: u64) -> PyResult<()> {
        self.request_change(reduction, WiringChange::Member(address.0), false, step)
    }

    /// Applies the changes of edges that are due in this step to the actor's voters, and returns the
    /// keys `recipients` with them. Each member of `reduction` calls it in every step, before its vote.
    fn update_edges<'py>(
        &self,
        reduction: &Bound<'py, PyAny>,
        recipients: Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let group = self.registry.get_reduction(reduction)?.groups.reducers;
        let changes = self.use_context(|context| context.take_recipient_changes(group))?;
        update_recipients(
            recipients,
            changes.map_err(|error| PyValueError::new_err(error.to_string()))?,
        )
    }

    /// Deletes the step actor's state at the end of the turn. It then reads as `None`, and its later
    /// votes, messages and timers have no effect.
    fn remove_actor(&self) -> PyResult<()> {
        self.use_context(|context| context.remove_actor())
    }

    /// Makes `step` the actor's next step, so that it can join a model that is already running.
    fn skip_to_step(&self, step: u64) -> PyResult<()> {
        self.use_context(|context| context.skip_to_step(step))
    }

    /// Delays the actor's votes for `actor_type` by `delay` steps. Its vote before the first step,
    /// which must follow this call, is for each of the first `delay` steps.
    fn set_vote_delay(&self, actor_type: &Bound<'_, PyAny>, delay: u64) -> PyResult<()> {
        let group = extract_group(actor_type)?;
        self.use_context(|context| context.set_vote_delay_to(group, delay))
    }

    /// Limits the actor to `rate` steps a second. `None`, the default, removes the limit.
    fn set_step_rate(&self, rate: Option<&Bound<'_, PyAny>>) -> PyResult<()> {
        let period = convert_step_rate("rate", rate)?;
        self.use_context(|context| context.set_step_period(period))
    }

    /// Appends `output` to the durable inbox of the client `client_name`, exactly once.
    fn emit(&self, client_name: &str, output: &Bound<'_, PyAny>) -> PyResult<()> {
        self.send(Address::for_client(client_name)?, output)
    }

    /// Answers a request. The client takes the first reply, and discards it if nothing waits.
    fn reply(&self, reply_to: &ReplyTo, value: &Bound<'_, PyAny>) -> PyResult<()> {
        let encoded = Format::Pickle.encode(value)?;
        let result =
            self.use_context(|context| encoded.read(|body| context.reply(reply_to.0, body)))?;
        check_send(value.py(), reply_to.0.get_client(), result)
    }

    /// Sets or replaces a durable timer, which fires once after at least `delay` seconds. A `paced`
    /// one also waits until the actor's recipients have room, so that its sends are not refused.
    #[pyo3(signature = (timer_id, delay, *, paced = false))]
    fn set_timer(&self, timer_id: TimerId, delay: &Bound<'_, PyAny>, paced: bool) -> PyResult<()> {
        let delay = convert_seconds("delay", extract_plain_number("delay", delay)?)?;
        self.use_context(|context| match paced {
            true => context.set_paced_timer(timer_id, delay),
            false => context.set_timer(timer_id, delay),
        })
    }

    /// Like `set_timer`, with the Unix time at which the timer is due.
    #[pyo3(signature = (timer_id, due, *, paced = false))]
    fn set_timer_at(&self, timer_id: TimerId, due: &Bound<'_, PyAny>, paced: bool) -> PyResult<()> {
        let due =
            SystemTime::UNIX_EPOCH + convert_seconds("due", extract_plain_number("due", due)?)?;
        self.use_context(|context| match paced {
            true => context.set_paced_timer_at(timer_id, due),
            false => context.set_timer_at(timer_id, due),
        })
    }

    /// Sets a timer that fires as soon as a send to `recipient` would find room.
    fn wake_when_room(&self, timer_id: TimerId, recipient: Address) -> PyResult<()> {
        self.use_context(|context| context.wake_when_room(timer_id, recipient.0))
    }

    /// Does nothing if the timer is not set.
    fn cancel_timer(&self, timer_id: TimerId) -> PyResult<()> {
        self.use_context(|context| context.cancel_timer(timer_id))
    }
}

impl Context {
    pub fn start_steps(
        &self,
        py: Python<'_>,
        start: &seqmail::Start,
        vote: Option<Encoded<'_>>,
    ) -> PyResult<()> {
        let result = self.use_context(|context| match &vote {
            Some(vote) => vote.read(|bytes| context.start_steps_with_bytes(start, Some(bytes))),
            None => context.start_steps_with_bytes(start, None),
        })?;
        check_multicast(py, result)
    }

    /// Gives Python access to `context` and `generator` while `run` runs.
    #[inline]
    pub fn lend<'py, R>(
        py: Python<'py>,
        (registry, actor, step): (&Arc<Registry>, ActorId, u64),
        context: &mut seqmail::Context<'_>,
        generator: &mut Option<Py<PyAny>>,
        run: impl FnOnce(&Bound<'py, Self>) -> R,
    ) -> PyResult<R> {
        let object = Self::create(py, registry, actor, step)?;
        #[allow(unsafe_code)]
        // SAFETY: `Loan` closes it before the exclusive borrow of `context` ends.
        unsafe {
            object.get().open(NonNull::from(context).cast(), generator.take());
        }
        let loan = Loan { object, generator };
        Ok(run(&loan.object))
    }

    /// Returns a context that is closed.
    #[inline]
    pub fn create<'py>(
        py: Python<'py>,
        registry: &Arc<Registry>,
        actor: ActorId,
        completed_step_count: u64,
    ) -> PyResult<Bound<'py, Self>> {
        let (registry, turn) = (registry.clone(), Mutex::new(None));
        Bound::new(py, Self { registry, actor, completed_step_count, turn })
    }

    /// # Safety
    ///
    /// Until `close`, `context` must stay valid, and nothing else may use it while Python can run.
    #[inline]
    #[allow(unsafe_code)]
    pub unsafe fn open(
        &self,
        context: NonNull<seqmail::Context<'static>>,
        generator: Option<Py<PyAny>>,
    ) {
        *self.lock_turn() = Some(Turn { context, generator });
    }

    /// Returns the actor's generator.
    #[inline]
    pub fn close(&self) -> Option<Py<PyAny>> {
        self.lock_turn().take().and_then(|turn| turn.generator)
    }

    fn request_change(
        &self,
        reduction: &Bound<'_, PyAny>,
        change: WiringChange,
        is_added: bool,
        step: u64,
    ) -> PyResult<()> {
        let group = self.registry.get_reduction(reduction)?.groups.reducers;
        self.use_context(|context| context.request_change(group, change, is_added, step))
    }

    #[inline]
    fn use_context<R>(&self, run: impl FnOnce(&mut seqmail::Context<'_>) -> R) -> PyResult<R> {
        let mut turn = self.lock_turn();
        #[allow(unsafe_code)]
        // SAFETY: the promise of the caller of `open`. `close` removes the pointer under this lock.
        Ok(run(unsafe { get_turn(&mut turn)?.context.as_mut() }))
    }

    #[inline]
    fn lock_turn(&self) -> MutexGuard<'_, Option<Turn>> {
        self.turn.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[pymethods]
impl Timer {
    fn __repr__(&self) -> String {
        format!("Timer(id={}, due={})", self.id, self.due)
    }
}

impl From<seqmail::Timer> for Timer {
    fn from(timer: seqmail::Timer) -> Self {
        let due = timer.due.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self { id: timer.id, due: due.as_secs_f64() }
    }
}

struct Turn {
    context: NonNull<seqmail::Context<'static>>,
    generator: Option<Py<PyAny>>,
}

#[allow(unsafe_code)]
// SAFETY: the pointer stands for a `&mut seqmail::Context`, which is `Send`.
unsafe impl Send for Turn {}

/// Ends the turn for Python, also after a panic. A handler may have kept the object.
struct Loan<'a, 'py> {
    object: Bound<'py, Context>,
    generator: &'a mut Option<Py<PyAny>>,
}

impl Drop for Loan<'_, '_> {
    #[inline]
    fn drop(&mut self) {
        *self.generator = self.object.get().close();
    }
}

#[inline]
fn get_turn(turn: &mut Option<Turn>) -> PyResult<&mut Turn> {
    turn.as_mut().ok_or_else(|| PyRuntimeError::new_err("this Context's turn has ended"))
}

/// Returns the period of the argument `name`.
pub fn convert_step_rate(name: &str, rate: Option<&Bound<'_, PyAny>>) -> PyResult<Duration> {
    let rate = rate.map_or(Ok(f64::INFINITY), |rate| extract_plain_number(name, rate))?;
    Duration::try_from_secs_f64(rate.recip()).ok().filter(|_| rate > 0.0).ok_or_else(|| {
        PyValueError::new_err(format!("{name} must be a positive number or None, not {rate}"))
    })
}

fn check_send(py: Python<'_>, recipient: ActorId, result: Result<(), SendError>) -> PyResult<()> {
    result.map_err(|error| convert_refusals(py, &[(recipient, error)]))
}

#[inline]
fn check_multicast(py: Python<'_>, result: Result<(), Refusals>) -> PyResult<()> {
    result.map_err(|refusals| convert_refusals(py, &refusals.0))
}

//! The effects of a stack's steps. Each argument has one row for each actor.

use std::ptr::NonNull;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use numpy::{PyArray1, PyArrayMethods};
use pyo3::exceptions::{PyIndexError, PyRuntimeError, PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString};
use seqmail::{ActorId, SendError};
use seqmail_core::id::GroupId;
use seqmail_core::reduction::{get_combiner_key, get_distributor_key};

use super::key_rows::KeyRows;
use super::votes::VoteRows;
use super::{Member, StackDeclaration};
use crate::address::extract_group;
use crate::application::{ActorType, Registry};
use crate::context::Context;
use crate::errors::convert_refusals;
use crate::interpreter::import_cached;
use crate::reduction::update_recipients;
use crate::state::ActorState;

/// The `Context` of `handle_steps`. `context[i]` is the ordinary one of the actor in row `i`.
#[pyclass(module = "seqmail", frozen, sequence)]
pub struct StackContext {
    registry: Arc<Registry>,
    group: GroupId,
    /// The number of the running step, which is the same for all actors.
    #[pyo3(get)]
    step: u64,
    keys: Vec<u64>,
    /// `None` after the call. No Python code runs while it is locked.
    turns: Mutex<Option<Vec<Turn>>>,
}

#[pymethods]
impl StackContext {
    /// The key of each actor.
    #[getter]
    fn keys<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<u64>> {
        PyArray1::from_slice(py, &self.keys)
    }

    fn __len__(&self) -> usize {
        self.keys.len()
    }

    fn __getitem__(&self, py: Python<'_>, index: isize) -> PyResult<Py<Context>> {
        let length = self.keys.len();
        let row = if index < 0 { length.wrapping_add_signed(index) } else { index as usize };
        let &key = self.keys.get(row).ok_or_else(|| {
            PyIndexError::new_err(format!("index {index} is out of range for {length} actors"))
        })?;
        let unused =
            Context::create(py, &self.registry, ActorId { group: self.group, key }, self.step)?;
        self.use_turns(|turns| {
            let turn = &mut turns[row];
            if turn.own_context.is_none() {
                let generator = turn.get_state().generator.take();
                #[allow(unsafe_code)]
                // SAFETY: `Loan` closes it before the borrow ends. Both contexts use the pointer only
                // while attached and without running Python code, so their uses do not overlap.
                unsafe {
                    unused.get().open(turn.context, generator);
                }
            }
            turn.own_context.get_or_insert_with(|| unused.clone().unbind()).clone_ref(py)
        })
    }

    /// Sends `votes[i]` from the actor in row `i` to the actors `keys[i]` of `actor_type`, or an empty
    /// vote where `is_empty[i]`. `keys` may also name an attribute that has each actor's keys.
    #[pyo3(signature = (actor_type, keys, votes, *, is_empty = None, step = None))]
    fn send_vote(
        &self,
        actor_type: &Bound<'_, PyAny>,
        keys: &Bound<'_, PyAny>,
        votes: &Bound<'_, PyAny>,
        is_empty: Option<&Bound<'_, PyAny>>,
        step: Option<u64>,
    ) -> PyResult<()> {
        let (group, keys) = (extract_group(actor_type)?, self.extract_key_rows(keys)?);
        let is_empty = self.extract_mask(is_empty)?;
        let format = self.registry.get_vote_format(self.group, group)?;
        let votes = format.encode_stack(votes, &is_empty)?;
        self.send_each(actor_type.py(), |row, context, refusals| {
            let result = votes.read_row(row, |vote| {
                context.send_vote_for_step_to(step, group, keys.iter_row(row), vote)
            });
            refusals.extend(result.err().into_iter().flat_map(|refused| refused.0));
        })
    }

    /// Sends `reduction` the value `values[i]` of the actor in row `i`, which abstains where
    /// `is_empty[i]`.
    #[pyo3(signature = (reduction, values, *, is_empty = None))]
    fn contribute(
        &self,
        reduction: &Bound<'_, PyAny>,
        values: &Bound<'_, PyAny>,
        is_empty: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let (py, reduction) = (reduction.py(), self.registry.get_reduction(reduction)?);
        let (group, is_empty) = (reduction.groups.reducers, self.extract_mask(is_empty)?);
        let values = reduction.format.encode_stack(values, &is_empty)?;
        self.send_each(py, |row, context, refusals| {
            if let Err(error) = values.read_row(row, |value| context.contribute_to(group, value)) {
                refusals.push((ActorId { group, key: get_combiner_key(self.keys[row]) }, error));
            }
        })
    }

    /// Like `Context.update_edges`, for each actor's attribute `name`, which must not be stacked.
    fn update_edges(
        &self,
        reduction: &Bound<'_, PyAny>,
        name: &Bound<'_, PyString>,
    ) -> PyResult<()> {
        let (py, group) = (name.py(), self.registry.get_reduction(reduction)?.groups.reducers);
        if self.is_stacked(name)? {
            return Err(PyValueError::new_err(format!(
                "{name} is stacked, so its length cannot change"
            )));
        }
        self.check_plain_attribute(name)?;
        let updates = self.use_turns(|turns| {
            let mut updates = Vec::new();
            for turn in turns {
                let changes = turn.get_context().take_recipient_changes(group)?;
                if !changes.is_empty() {
                    turn.get_state().require_capture();
                    updates.push((turn.get_state().object.bind(py).clone(), changes));
                }
            }
            Ok::<_, seqmail::CodecError>(updates)
        })?;
        let updates = updates.map_err(|error| PyValueError::new_err(error.to_string()))?;
        updates.into_iter().try_for_each(|(actor, changes)| {
            actor.setattr(name, update_recipients(actor.getattr(name)?, changes)?)
        })
    }

    /// Replaces each actor's voters. `voters` maps actor types to keys like those of `send_vote`.
    #[pyo3(signature = (voters, *, reductions = None))]
    fn set_voters(
        &self,
        voters: &Bound<'_, PyDict>,
        reductions: Option<Vec<Bound<'_, PyAny>>>,
    ) -> PyResult<()> {
        let get_group = |reduction| Ok(self.registry.get_reduction(reduction)?.groups.reducers);
        let reducer_groups: Vec<_> =
            reductions.iter().flatten().map(get_group).collect::<PyResult<_>>()?;
        let voters = voters.iter().map(|(actor_type, keys)| {
            Ok((extract_group(&actor_type)?, self.extract_key_rows(&keys)?))
        });
        let voters: Vec<_> = voters.collect::<PyResult<_>>()?;
        self.use_turns(|turns| {
            for (row, turn) in turns.iter_mut().enumerate() {
                let key = get_distributor_key(self.keys[row]);
                let reducers = reducer_groups.iter().map(|&group| ActorId { group, key });
                let actors = voters.iter().flat_map(|&(group, ref keys)| {
                    keys.iter_row(row).map(move |key| ActorId { group, key })
                });
                turn.get_context().set_voters(reducers.chain(actors));
            }
        })
    }

    /// Returns the votes from `actor_type`, which has an `Array` in the class's `vote_formats`.
    fn get_votes<'py>(&self, actor_type: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let group = extract_group(actor_type)?;
        let (own_type, stack) = self.get_declarations()?;
        let format = own_type.get_typed_vote_format(group)?;
        // Creating these objects starts no garbage collection, so no handler's code can run.
        self.use_turns(|turns| {
            let rows = turns.iter_mut().map(|turn| {
                let votes = turn.get_context().get_encoded_votes(group);
                votes.map(|(key, value)| (ActorId { group, key }, value))
            });
            VoteRows::collect(rows).build_stack(
                actor_type.py(),
                stack,
                format,
                (0..self.keys.len()).collect(),
            )
        })?
    }

    /// Like `Context.get_result`. All actors are at one step, so they have one result.
    fn get_result<'py>(
        &self,
        reduction: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let (py, reduction) = (reduction.py(), self.registry.get_reduction(reduction)?);
        let group = reduction.groups.reducers;
        let result = self.use_turns(|turns| {
            let mut results = turns.iter_mut().map(|turn| {
                turn.get_context().get_encoded_result(group).map_err(|error| error.to_string())
            });
            let first = results.next().expect("a stack has a member")?;
            results.try_for_each(|result| match result? == first {
                true => Ok(()),
                false => Err(format!("the actors have different results of group {group}")),
            })?;
            Ok::<_, String>(first.map(<[u8]>::to_vec))
        })?;
        let bytes = result.map_err(PyValueError::new_err)?;
        bytes.map(|bytes| reduction.format.decode(py, &bytes)).transpose()
    }

    /// Returns the keys in each actor's attribute `name`.
    fn _list_keys(&self, name: &Bound<'_, PyString>) -> PyResult<Vec<Vec<u64>>> {
        let keys = self.extract_key_rows(name)?;
        Ok((0..self.keys.len()).map(|row| keys.iter_row(row).collect()).collect())
    }

    /// Returns the group and the key of each actor's voters that the argument `votes` lacks. A
    /// reduction has the key 0.
    fn _list_other_voters(&self) -> PyResult<Vec<Vec<(GroupId, u64)>>> {
        let typed_formats = &self.get_declarations()?.0.typed_vote_formats;
        let list_voters = |turn: &mut Turn| {
            let context = &*turn.get_context();
            let actors = typed_formats.iter().flat_map(|(&group, _)| {
                context.get_encoded_votes(group).map(move |(key, _)| (group, key))
            });
            let groups = self.registry.reductions.iter().map(|it| it.groups.reducers);
            let groups = groups.filter(|group| context.get_encoded_result(*group).is_ok());
            actors.chain(groups.map(|group| (group, 0))).collect()
        };
        self.use_turns(|turns| turns.iter_mut().map(list_voters).collect())
    }
}

impl StackContext {
    /// Gives Python access to `members` while `run` runs.
    pub(super) fn lend<'py, R>(
        py: Python<'py>,
        (registry, group, step): (&Arc<Registry>, GroupId, u64),
        members: &mut [Member<'_, '_>],
        run: impl FnOnce(&Bound<'py, Self>) -> R,
    ) -> PyResult<R> {
        let keys = members.iter().map(|member| member.key).collect();
        let turns = members.iter_mut().map(|member| Turn {
            context: NonNull::from(&mut *member.context).cast(),
            state: NonNull::from(&mut *member.state),
            own_context: None,
        });
        let turns = Mutex::new(Some(turns.collect()));
        let object = Self { registry: registry.clone(), group, step, keys, turns };
        let loan = Loan(Bound::new(py, object)?);
        Ok(run(&loan.0))
    }

    fn get_declarations(&self) -> PyResult<(&ActorType, &StackDeclaration)> {
        let actor_type = self.registry.get_type(self.group)?;
        Ok((actor_type, actor_type.stack.as_ref().expect("the class has handle_steps")))
    }

    /// An actor's own code must not run during the call, when its stacked attributes are out of date.
    fn check_plain_attribute(&self, name: &Bound<'_, PyString>) -> PyResult<()> {
        let check = import_cached!(name.py(), "seqmail._stacks", "check_plain_attribute")?;
        check.call1((&self.get_declarations()?.0.class, name)).map(drop)
    }

    fn extract_key_rows(&self, keys: &Bound<'_, PyAny>) -> PyResult<KeyRows> {
        let Ok(name) = keys.cast::<PyString>() else {
            return KeyRows::extract(keys, self.keys.len());
        };
        if self.is_stacked(name)? {
            return Err(PyValueError::new_err(format!(
                "{name} is a stacked attribute, so pass state.{name} as keys"
            )));
        }
        self.check_plain_attribute(name)?;
        let actors: Vec<_> = self.use_turns(|turns| {
            turns.iter_mut().map(|turn| turn.get_state().object.bind(keys.py()).clone()).collect()
        })?;
        KeyRows::collect(actors.iter().map(|actor| actor.getattr(name)))
    }

    fn is_stacked(&self, name: &Bound<'_, PyString>) -> PyResult<bool> {
        let mut names = self.get_declarations()?.1.names.iter();
        Ok(names.any(|other| name.as_any().eq(other).unwrap_or(false)))
    }

    fn extract_mask(&self, is_empty: Option<&Bound<'_, PyAny>>) -> PyResult<Vec<bool>> {
        let length = self.keys.len();
        let Some(is_empty) = is_empty else { return Ok(vec![false; length]) };
        let mask = match is_empty.cast_exact::<PyArray1<bool>>() {
            // NumPy takes any byte but 0 for true, and Rust only 1.
            Ok(array) => {
                let bytes = array.call_method1(intern!(array.py(), "view"), ("u1",))?;
                let bytes = bytes.cast_into::<PyArray1<u8>>()?.readonly();
                Some(bytes.as_array().iter().map(|byte| *byte != 0).collect())
            }
            Err(_) => is_empty.extract::<Vec<bool>>().ok(),
        };
        mask.filter(|mask| mask.len() == length).ok_or_else(|| {
            PyTypeError::new_err(format!(
                "is_empty must have one bool for each of the {length} actors, not {is_empty:?}"
            ))
        })
    }

    /// Raises one exception for the refusals that `send` collects in all rows.
    fn send_each(
        &self,
        py: Python<'_>,
        mut send: impl FnMut(usize, &mut seqmail::Context<'_>, &mut Vec<(ActorId, SendError)>),
    ) -> PyResult<()> {
        let mut refusals = Vec::new();
        self.use_turns(|turns| {
            for (row, turn) in turns.iter_mut().enumerate() {
                send(row, turn.get_context(), &mut refusals);
            }
        })?;
        if refusals.is_empty() { Ok(()) } else { Err(convert_refusals(py, &refusals)) }
    }

    fn use_turns<R>(&self, run: impl FnOnce(&mut [Turn]) -> R) -> PyResult<R> {
        match &mut *self.lock_turns() {
            Some(turns) => Ok(run(turns)),
            None => Err(PyRuntimeError::new_err("this StackContext's call has ended")),
        }
    }

    fn lock_turns(&self) -> MutexGuard<'_, Option<Vec<Turn>>> {
        self.turns.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// It exists only while `StackContext::lend` holds the exclusive borrows behind its pointers.
struct Turn {
    context: NonNull<seqmail::Context<'static>>,
    state: NonNull<ActorState>,
    /// The result of `StackContext.__getitem__`, which holds the actor's generator.
    own_context: Option<Py<Context>>,
}

#[allow(unsafe_code)]
// SAFETY: the pointers stand for exclusive references to values that are `Send`.
unsafe impl Send for Turn {}

#[allow(unsafe_code)]
impl Turn {
    #[inline]
    fn get_context(&mut self) -> &mut seqmail::Context<'static> {
        // SAFETY: the borrow outlives `self`.
        unsafe { self.context.as_mut() }
    }

    #[inline]
    fn get_state(&mut self) -> &mut ActorState {
        // SAFETY: the borrow outlives `self`.
        unsafe { self.state.as_mut() }
    }
}

/// Ends the call for Python, also after a panic. A handler may have kept any of the contexts.
struct Loan<'py>(Bound<'py, StackContext>);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let turns = self.0.get().lock_turns().take();
        for mut turn in turns.into_iter().flatten() {
            if let Some(generator) = turn.own_context.take().and_then(|it| it.get().close()) {
                turn.get_state().return_generator(generator);
            }
        }
    }
}

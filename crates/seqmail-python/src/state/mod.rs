//! Saves a Python object: `pickle` for its structure, and the memory of its arrays apart from that.
//!
//! Each save compares the arrays, or the written pages of a large one, with a copy, and records
//! the ranges that differ. `seqmail/_state.py` is the other half.

mod bases;
mod collector;
mod event_sourced;
mod generators;
mod page_table;
mod pickler;
mod rewrite_detector;
mod segments;
mod set_layout;
mod snapshot;
mod stacked;
mod type_filter;
mod verification;
mod write_tracker;

use std::sync::Mutex;
use std::sync::mpsc::{Receiver, sync_channel};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyType};
use seqmail::{ActorId, ReplayChecks, ReplaySample, SaveFormat, StateSaver, TrackedBuffer};
use seqmail_core::format::codec::Reader;
use seqmail_core::format::patch::apply_patches;

pub use self::bases::get_array_extent;
pub use self::event_sourced::{EventSourced, EventSourcedStack};
pub use self::set_layout::{apply_set_layout, clear_tuple_hashes, encode_set_layout};
pub use self::type_filter::add_global_containers;

use self::collector::Contents;
use self::generators::GeneratorLayout;
use self::pickler::Pickler;
use self::snapshot::{RestoredActor, Segment, Snapshot};
pub use self::stacked::ReplacedArrays;
use self::stacked::StackedValues;
use self::verification::verify_snapshot;
use crate::application::{ActorType, Application};
use crate::errors::StateError;
use crate::interpreter::import_cached;
use crate::settings::run_with_settings;
use crate::streams::lend_streams;

/// After a record of this size, a capture adds little to a stacked step's save, and can drop its copies.
const MIN_CAPTURED_STACK_BYTES: usize = 256 << 10;

/// A live actor, and what its last save recorded.
pub struct ActorState {
    pub object: Py<PyAny>,
    /// `None` until a handler uses `Context.random`.
    pub generator: Option<Py<PyAny>>,
    /// `None` until the actor draws from a global generator, such as that of `numpy.random`.
    pub streams: Option<Py<PyAny>>,
    generator_layout: Option<GeneratorLayout>,
    snapshot: Snapshot,
    saver: StateSaver,
    stacked: Option<Box<StackedValues>>,
    pub replaced_arrays: ReplacedArrays,
    is_new: bool,
}

impl ActorState {
    /// Loads the result of a read of `keys`. `convert` has a node replay events that fail here.
    pub fn load_objects<B: AsRef<[u8]>>(
        py: Python<'_>,
        actor_type: &ActorType,
        keys: &[u64],
        states: &[Option<B>],
        convert: impl Fn(ActorId, &[u8]) -> PyResult<Option<B>>,
    ) -> PyResult<Vec<Option<Py<PyAny>>>> {
        let load_object = |(&key, bytes): (&u64, &Option<B>)| {
            let Some(bytes) = bytes.as_ref().map(B::as_ref) else { return Ok(None) };
            let state = Self::load(py, actor_type, bytes).or_else(|error| {
                let converted = convert(ActorId { group: actor_type.info.id, key }, bytes)?;
                Self::load(py, actor_type, converted.ok_or(error)?.as_ref())
            });
            Ok(Some(state?.object))
        };
        keys.iter().zip(states).map(load_object).collect()
    }

    pub fn create(
        py: Python<'_>,
        actor_type: &ActorType,
        seed: u64,
        actor: ActorId,
    ) -> PyResult<Self> {
        let mut streams = None;
        let object = lend_streams(py, seed, actor, &mut streams, || {
            actor_type.class.call1(py, (actor.key,))
        })?;
        Ok(Self { streams, ..Self::new(object) })
    }

    pub fn load(py: Python<'_>, actor_type: &ActorType, saved_state: &[u8]) -> PyResult<Self> {
        let (mut snapshot, saver) = Snapshot::load_saved(saved_state)?;
        let (object, generator, streams) =
            run_with_settings(py, false, || snapshot.restore(actor_type.class.bind(py), None))?;
        Ok(Self { generator, streams, snapshot, saver, is_new: false, ..Self::new(object) })
    }

    /// Needs no interpreter. Returns `None` for an invalid state, which `load` reports.
    pub fn read_step_count(saved_state: &[u8]) -> Option<u64> {
        let (snapshot, _) = Snapshot::load_saved(saved_state).ok()?;
        Some(u64::from_le_bytes(snapshot.step_count))
    }

    #[inline]
    pub fn get_step_count(&self) -> u64 {
        u64::from_le_bytes(self.snapshot.step_count)
    }

    #[inline]
    pub fn count_step(&mut self) {
        self.snapshot.step_count = (self.get_step_count() + 1).to_le_bytes();
    }

    /// Each actor of a large model has left the cache by its next turn. This overlaps the misses.
    #[inline]
    pub fn prefetch(&self) {
        seqmail_core::turn::prefetch_range(self.object.as_ptr().cast(), 1);
        self.generator_layout.iter().for_each(GeneratorLayout::prefetch);
        self.snapshot.prefetch();
    }

    /// Brings the snapshot up to date. After an error, `self` must not be used again.
    pub fn capture(&mut self, py: Python<'_>, actor_type: &ActorType) -> PyResult<()> {
        if let Some(stack) = &actor_type.stack {
            self.bind_stacked(py, stack)?;
        }
        let (state, Contents { mut types, sets }) = self.update_snapshot(py)?;
        self.locate_stacked(py, actor_type)?;
        if !sets.is_empty() {
            let check = import_cached!(py, "seqmail._set_order", "check_set_orders")?;
            types.extend(check.call1((&self.object, sets))?.extract::<Vec<usize>>()?);
        }
        let is_first_save = std::mem::take(&mut self.is_new);
        verify_snapshot(
            [self.object.bind(py), &state],
            actor_type,
            &mut self.snapshot,
            &types,
            is_first_save,
        )
    }

    /// Call once after each capture. It does not need the interpreter.
    pub fn write_captured(&mut self, output: &mut Vec<u8>) -> Result<SaveFormat, String> {
        let format = self.saver.save_state(&self.snapshot, false, output)?;
        // Without a capture, a stack's rows are written to the copies.
        if self.is_captured() && output.len() >= MIN_CAPTURED_STACK_BYTES {
            self.require_capture();
        }
        if !self.is_captured() {
            self.snapshot.segments.iter_mut().for_each(Segment::drop_useless_copy);
        }
        Ok(format)
    }

    /// Applies the captured changes to `saved_state`, and returns their length.
    fn update_saved_state(&mut self, saved_state: &mut Vec<u8>) -> PyResult<usize> {
        let mut output = Vec::new();
        if self.write_captured(&mut output).map_err(StateError::new_err)? == SaveFormat::Whole {
            output = diff_states(saved_state, &output);
        }
        apply_patches(saved_state, &mut Reader::new(&output))
            .map_err(|error| StateError::new_err(error.to_string()))?;
        Ok(output.len())
    }

    /// Also returns the result of the object's `__getstate__`.
    #[inline]
    fn update_snapshot<'py>(&mut self, py: Python<'py>) -> PyResult<(Bound<'py, PyAny>, Contents)> {
        let object = self.object.bind(py);
        let state = object.call_method0(intern!(py, "__getstate__"))?;
        let [generator, streams] = [&self.generator, &self.streams]
            .map(|value| value.as_ref().map(|value| value.bind(py)));
        let content = self.snapshot.take_generators();
        let contents = Pickler::with_thread_local(py, |pickler| {
            pickler.capture(object, [generator, streams], &state, &mut self.snapshot)
        })?;
        self.save_generators(py, content)?;
        Ok((state, contents))
    }

    /// `content` is the result of `Snapshot::take_generators`.
    #[inline]
    fn save_generators(&mut self, py: Python<'_>, mut content: TrackedBuffer) -> PyResult<()> {
        let [generator, streams] = [&self.generator, &self.streams]
            .map(|value| value.as_ref().map(|value| value.bind(py)));
        if generator.is_some() || streams.is_some() {
            let layout = &mut self.generator_layout;
            GeneratorLayout::save_generators(py, layout, [generator, streams], &mut content)?;
            self.snapshot.set_generators(content);
        }
        Ok(())
    }

    fn new(object: Py<PyAny>) -> Self {
        let (snapshot, saver) = Default::default();
        Self {
            object,
            generator: None,
            streams: None,
            generator_layout: None,
            snapshot,
            saver,
            stacked: None,
            replaced_arrays: ReplacedArrays::default(),
            is_new: true,
        }
    }
}

/// Saves and loads one actor as a node does, without a cluster.
#[pyclass(module = "seqmail._native")]
pub struct StateRecorder {
    application: Py<Application>,
    group: u16,
    state: ActorState,
    saved_state: Vec<u8>,
    replay_checks: ReplayChecks,
    /// This process stands in for the other replicas.
    samples: Mutex<Receiver<ReplaySample>>,
}

#[pymethods]
impl StateRecorder {
    #[new]
    fn new(application: Py<Application>, actor: &Bound<'_, PyAny>) -> PyResult<Self> {
        let group = crate::address::extract_group(&actor.get_type())?;
        let state = ActorState::new(actor.clone().unbind());
        let (sample_feed, samples) = sync_channel(1);
        let (replay_checks, samples) = (ReplayChecks::new(sample_feed), Mutex::new(samples));
        Ok(Self { application, group, state, saved_state: Vec::new(), replay_checks, samples })
    }

    /// Saves the actor, and returns how many bytes the commit would record.
    fn save(&mut self, py: Python<'_>) -> PyResult<usize> {
        self.state.unbind_stacked();
        let actor_type = self.application.get().registry.get_type(self.group)?;
        self.state.capture(py, actor_type)?;
        let save = || self.state.update_saved_state(&mut self.saved_state);
        let byte_count = ReplayChecks::run_save(Some(&self.replay_checks), save)?;
        for sample in self.samples.get_mut().iter().flat_map(|samples| samples.try_iter()) {
            match ActorState::load(py, actor_type, &sample.state) {
                Ok(_) => sample.confirm(),
                Err(_) => _ = sample.reject(),
            }
        }
        Ok(byte_count)
    }

    /// Replaces the actor with one that is loaded from the last save, and returns it.
    fn reload(&mut self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let actor_type = self.application.get().registry.get_type(self.group)?;
        self.state = ActorState::load(py, actor_type, &self.saved_state)?;
        Ok(self.state.object.clone_ref(py))
    }
}

/// Returns a whole saved state, for `decode_state`.
#[pyfunction]
pub fn encode_state(
    py: Python<'_>,
    actor: Py<PyAny>,
    generator: Option<Py<PyAny>>,
    streams: Option<Py<PyAny>>,
) -> PyResult<Bound<'_, PyBytes>> {
    let mut state = ActorState { generator, streams, ..ActorState::new(actor) };
    state.update_snapshot(py)?;
    let mut saved_state = Vec::new();
    state.update_saved_state(&mut saved_state)?;
    Ok(PyBytes::new(py, &saved_state))
}

#[pyfunction]
pub fn decode_state(
    actor_class: &Bound<'_, PyType>,
    saved_state: &[u8],
) -> PyResult<RestoredActor> {
    Snapshot::load_saved(saved_state)?.0.restore(actor_class, None)
}

fn diff_states(old: &[u8], new: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    let mut patches = seqmail_core::format::patch::PatchWriter::new(&mut output, new.len());
    patches.write_differences(0, old, new);
    patches.finish();
    output
}

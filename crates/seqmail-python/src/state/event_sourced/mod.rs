//! `seqmail.EventSourced`: a NumPy array with a `seqmail::EventLog`.
//!
//! A read-only flag does not stop PyTorch or a C extension, so the array is compared with its
//! checksum before each event and at each save. `seqmail/_event_functions.py` is the other half.

mod event;
mod memory;
mod stack;

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use numpy::PyUntypedArrayMethods;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;
use seqmail::{EventLog, SavedValue};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::event::{
    ArgumentChanges, Event, call_function, call_in_place, contains_view, run_event, select_row,
};
use self::memory::{ArrayType, Memory};
pub use self::stack::EventSourcedStack;
use crate::array::{Array, read_contiguous};
use crate::errors::StateError;
use crate::interpreter::import_cached;
use crate::settings::run_with_script_settings;
use crate::streams::{get_draw_count, run_with_scratch_streams};

/// A copy of the numeric array `value`, which only `function(value, *event)` changes, in place. A
/// commit records each event instead of the changed bytes, and a load applies it again. So
/// `function` must depend only on its arguments, and be defined at the top level of a module.
#[pyclass(module = "seqmail", frozen)]
pub struct EventSourced {
    /// The module and the qualified name.
    function_name: String,
    /// It is looked up at the first event, so a plain value loads without it.
    function: PyOnceLock<Py<PyAny>>,
    array_type: ArrayType,
    /// No Python code may run while it is locked.
    content: Mutex<Content>,
}

struct Content {
    /// The base of every view. It is replaced only while there is none.
    memory: Py<Memory>,
    log: EventLog,
    /// Identifies the members of the value's last stack.
    stack_id: u64,
}

/// The caller's own arguments of an event.
#[derive(Clone, Copy)]
struct EventCall<'a, 'py> {
    arguments: &'a Bound<'py, PyTuple>,
    /// The value's row of each array, if the call is a stack's.
    row_index: Option<usize>,
    has_mutable_object: bool,
    /// An argument may be, or contain, a view of the value.
    may_alias_value: bool,
}

/// One of the values of a `Snapshot`.
pub enum ValueSlot {
    Live(Py<EventSourced>),
    /// The function's name, the value's type, and the value before its replay.
    Saved(Box<(String, ArrayType, SavedValue)>),
}

#[pymethods]
impl EventSourced {
    #[new]
    fn new(value: &Bound<'_, PyAny>, function: &Bound<'_, PyAny>) -> PyResult<Self> {
        let py = value.py();
        let get_name = import_cached!(py, "seqmail._event_functions", "get_function_name")?;
        let convert = import_cached!(py, "seqmail._event_functions", "convert_initial_value")?;
        let array: Array<'_> = convert.call1((value,))?.cast_into()?;
        let array_type = ArrayType::of_array(&array).ok_or_else(|| {
            PyTypeError::new_err(format!(
                "value must have a numeric dtype in the host's byte order, not {}",
                array.dtype()
            ))
        })?;
        let function_name = get_name.call1((function,))?.extract()?;
        let memory = read_contiguous(&array, |bytes| Memory::concatenate([bytes]));
        Self::from_memory(py, function_name, array_type, memory)
    }

    /// A read-only view, which follows later events. An actor must not keep it in its state.
    #[getter]
    fn value<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        Memory::create_view(&self.get_memory(py), &self.array_type, false)
    }

    #[getter]
    fn function<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let find_function = || {
            let find = import_cached!(py, "seqmail._event_functions", "find_function")?;
            find.call1((&self.function_name,)).map(Bound::unbind)
        };
        Ok(self.function.get_or_try_init(py, find_function)?.bind(py).clone())
    }

    /// Calls the function with the writeable value and `event`, and records a copy of `event`. The
    /// function may change its other arguments too.
    #[pyo3(signature = (*event))]
    fn apply(&self, event: &Bound<'_, PyTuple>) -> PyResult<()> {
        let (py, copy, mut bytes) = (event.py(), Event::copy_arguments(event, None)?, Vec::new());
        copy.encode_row(0, &mut bytes);
        let has_mutable_object = copy.has_mutable_object(event);
        let may_alias_value =
            self.has_view(py) && (has_mutable_object || contains_view(event, &self.get_extent()));
        let call =
            EventCall { arguments: event, row_index: None, has_mutable_object, may_alias_value };
        run_with_script_settings(py, |is_reproducible| {
            self.apply_event(&self.get_memory(py), &bytes, call, is_reproducible)
        })
    }

    /// The pickle names the function, as a saved state does. Numba would pickle its own by value.
    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<impl IntoPyObject<'py> + use<'py>> {
        let restore = import_cached!(py, "seqmail._event_functions", "restore_value")?.clone();
        Ok((restore, (self.value(py)?.call_method0("copy")?, self.function_name.clone())))
    }

    fn __repr__(&self, py: Python<'_>) -> PyResult<String> {
        Ok(format!("EventSourced({}, {})", self.value(py)?.repr()?, self.function_name))
    }
}

impl EventSourced {
    pub fn get_byte_count(&self) -> usize {
        self.get_extent().len()
    }

    pub fn get_extent(&self) -> Range<usize> {
        self.lock_content().memory.get().get_extent()
    }

    pub fn is_stackable_with(&self, other: &Self) -> bool {
        self.function_name == other.function_name && self.array_type == other.array_type
    }

    /// Fails after a change outside an event.
    pub fn check_value(&self) -> PyResult<()> {
        let content = self.lock_content();
        self.check_bytes(&content.log, content.memory.get().get_bytes())
    }

    /// `bytes` is the value, or its copy in a stack.
    fn check_bytes(&self, log: &EventLog, bytes: &[u8]) -> PyResult<()> {
        let name = &self.function_name;
        if log.is_in_event() {
            return Err(StateError::new_err(format!(
                "an event of {name} is already changing this value"
            )));
        }
        log.check_value(name, bytes).map_err(|error| StateError::new_err(error.to_string()))
    }

    /// Applies the encoded `event` to `memory`, which is the value or its copy in a stack, and
    /// records it. Call it inside `run_with_script_settings`, which provides `is_reproducible`.
    fn apply_event<'py>(
        &self,
        memory: &Bound<'py, Memory>,
        event: &[u8],
        call: EventCall<'_, 'py>,
        is_reproducible: bool,
    ) -> PyResult<()> {
        let function = self.function(memory.py())?;
        self.check_bytes(&self.lock_content().log, memory.get().get_bytes())?;
        let (start_time, draw_count) = (Instant::now(), get_draw_count());
        let start = self.lock_content().log.begin_event(memory.get().get_bytes(), start_time);
        let result = self.run_call(&function, memory, event, call);
        let (log, bytes) = (&mut self.lock_content().log, memory.get().get_bytes());
        log.update_checksum(bytes);
        // A replay cannot repeat a draw or an exception, which a handler may catch. The next save
        // then has the value as the function has left it.
        if is_reproducible && matches!(result, Ok(true)) && get_draw_count() == draw_count {
            log.end_event(start, event, bytes.len(), start_time.elapsed());
        }
        result.map(drop)
    }

    /// Runs `event`, and gives the caller's arguments the changes of their copies. Returns whether
    /// the value is the result of `event`.
    fn run_call<'py>(
        &self,
        function: &Bound<'py, PyAny>,
        memory: &Bound<'py, Memory>,
        event: &[u8],
        call: EventCall<'_, 'py>,
    ) -> PyResult<bool> {
        let may_repeat = call.has_mutable_object || call.may_alias_value;
        let previous = may_repeat.then(|| memory.get().get_bytes().to_vec());
        let (mut changes, draw_count) = (ArgumentChanges::default(), get_draw_count());
        let mut run = || run_event(function, memory, &self.array_type, event, Some(&mut changes));
        let result = if may_repeat { run_with_scratch_streams(memory.py(), run) } else { run() };
        // Only the function can change an arbitrary object, so it runs again on the originals. It also
        // does if an argument may share memory with the value or a changed array, which no copy does,
        // and if it has drawn from the scratch streams.
        let should_repeat = changes.has_changed_object
            || !changes.arrays.is_empty()
            || call.may_alias_value
            || get_draw_count() != draw_count;
        if let Some(previous) = previous.filter(|_| should_repeat) {
            let expected = memory.get().get_bytes().to_vec();
            memory.get().assign_bytes(&previous);
            let repeat_call = if call.may_alias_value { call_in_place } else { call_function };
            let (array_type, arguments) = match call.row_index {
                Some(index) => {
                    (&self.array_type.stack_rows(1), &select_row(call.arguments, index)?)
                }
                None => (&self.array_type, call.arguments),
            };
            repeat_call(function, memory, array_type, arguments.iter())?;
            return Ok(result.is_ok() && memory.get().get_bytes() == expected);
        }
        for (index, array) in changes.arrays {
            let assign =
                import_cached!(memory.py(), "seqmail._event_functions", "assign_argument")?;
            assign.call1((&self.function_name, call.arguments, index, call.row_index, array))?;
        }
        result.map(|()| true)
    }

    fn from_memory(
        py: Python<'_>,
        function_name: String,
        array_type: ArrayType,
        memory: Memory,
    ) -> PyResult<Self> {
        let mut log = EventLog::default();
        log.update_checksum(memory.get_bytes());
        let content = Mutex::new(Content { memory: Py::new(py, memory)?, log, stack_id: 0 });
        Ok(Self { function_name, function: PyOnceLock::new(), array_type, content })
    }

    fn copy_value(&self, py: Python<'_>) -> PyResult<Self> {
        let memory = Memory::concatenate([self.get_memory(py).get().get_bytes()]);
        Self::from_memory(py, self.function_name.clone(), self.array_type.clone(), memory)
    }

    fn load(
        py: Python<'_>,
        (name, array_type, saved): &(String, ArrayType, SavedValue),
    ) -> PyResult<Self> {
        let memory = Memory::concatenate(saved.get_snapshot());
        let value = Self::from_memory(py, name.clone(), array_type.clone(), memory)?;
        let mut memory = value.get_memory(py);
        let replay_event = |memory: &mut Bound<'_, Memory>, event: &[u8]| {
            let run = |_| run_event(&value.function(py)?, memory, array_type, event, None);
            run_with_script_settings(py, run).map_err(|error| error.to_string())
        };
        let log = saved.replay_events(name, &mut memory, |it| it.get().get_bytes(), replay_event);
        value.lock_content().log = log.map_err(|error| StateError::new_err(error.to_string()))?;
        Ok(value)
    }

    fn get_memory<'py>(&self, py: Python<'py>) -> Bound<'py, Memory> {
        self.lock_content().memory.bind(py).clone()
    }

    fn has_view(&self, py: Python<'_>) -> bool {
        Memory::is_shared(py, &self.lock_content().memory)
    }

    fn lock_content(&self) -> MutexGuard<'_, Content> {
        self.content.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ValueSlot {
    /// Replays a saved value's events, and makes the result the live value. Returns a copy of a
    /// value that was live already, since that belongs to another object.
    pub fn restore_value(&mut self, py: Python<'_>) -> PyResult<Py<EventSourced>> {
        match self {
            Self::Saved(saved) => {
                let value = Py::new(py, EventSourced::load(py, saved)?)?;
                *self = Self::Live(value.clone_ref(py));
                Ok(value)
            }
            Self::Live(value) => Py::new(py, value.get().copy_value(py)?),
        }
    }
}

/// It does not need the interpreter.
impl Serialize for ValueSlot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        struct Changes<'a>(&'a EventSourced);
        impl Serialize for Changes<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let Content { memory, log, .. } = &mut *self.0.lock_content();
                log.serialize_value(&self.0.function_name, memory.get().get_bytes(), serializer)
            }
        }
        let Self::Live(value) = self else {
            return Err(S::Error::custom("an event-sourced value is saved before its replay"));
        };
        let value = value.get();
        (&value.function_name, &value.array_type, Changes(value)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ValueSlot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Box::deserialize(deserializer).map(Self::Saved)
    }
}

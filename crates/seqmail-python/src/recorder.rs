//! Reads the attributes that a recorder names, after a step.

use numpy::{PyArrayDescrMethods, PyUntypedArrayMethods};
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyFloat, PyInt, PyString};
use seqmail::{ElementType, Recorder, RowWriter};

use crate::address::extract_keys;
use crate::application::ActorType;
use crate::array::{self, Array};
use crate::globals::{begin_turns, check_globals};
use crate::interpreter::import_cached;
use crate::state::ActorState;
use crate::streams::lend_streams;

/// The native form of an `App.add_recorder` call.
#[pyclass(module = "seqmail._native", frozen)]
pub struct AttributeRecorder {
    pub recorder: Recorder,
    /// Each name with its parts between dots.
    attributes: Vec<(String, Vec<Py<PyString>>)>,
}

#[pymethods]
impl AttributeRecorder {
    #[new]
    fn new(
        py: Python<'_>,
        name: &str,
        attributes: Vec<String>,
        interval: u64,
        keys: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Self> {
        let mut recorder = Recorder::new(name).set_interval(interval);
        if let Some(keys) = keys {
            recorder = recorder.set_keys(extract_keys(keys)?);
        }
        recorder.check_settings().map_err(|error| PyValueError::new_err(error.to_string()))?;
        let split_name = |name: String| {
            let parts = name.split('.').map(|part| PyString::intern(py, part).unbind()).collect();
            (name, parts)
        };
        Ok(Self { recorder, attributes: attributes.into_iter().map(split_name).collect() })
    }
}

impl AttributeRecorder {
    /// A stacked attribute is a plain one, so reading it runs none of the actor's code.
    fn reads_only_stacked(&self, actor_type: &ActorType) -> bool {
        actor_type.stack.as_ref().is_some_and(|stack| {
            // Both names are interned.
            let is_stacked = |name: &Py<PyString>| stack.names.iter().any(|it| it.is(name));
            self.attributes
                .iter()
                .all(|(_, parts)| matches!(&parts[..], [name] if is_stacked(name)))
        })
    }

    fn write_row(&self, actor: &Bound<'_, PyAny>, row: &mut RowWriter) -> PyResult<()> {
        for (name, parts) in &self.attributes {
            let value = parts.iter().try_fold(actor.clone(), |value, part| value.getattr(part))?;
            if !add_plain_value(row, name, &value) {
                let convert =
                    import_cached!(actor.py(), "seqmail._recorders", "convert_attribute")?;
                let is_added = add_plain_value(row, name, &convert.call1((name, value))?);
                assert!(is_added, "`convert_attribute` returns a plain array");
            }
        }
        Ok(())
    }
}

/// Call it after each step of the actor. A property is the actor's code, so its changes are saved and
/// checked like a handler's.
#[inline]
pub fn record_step(
    py: Python<'_>,
    actor_type: &ActorType,
    state: &mut ActorState,
    context: &mut seqmail::Context<'_>,
) -> PyResult<()> {
    actor_type.recorders.iter().map(Py::get).try_for_each(|recorder| {
        let (id, mut streams) = (context.get_actor(), None);
        let result = recorder.recorder.record_step(context, |row| {
            if recorder.reads_only_stacked(actor_type) {
                return recorder.write_row(state.object.bind(py), row);
            }
            state.unbind_stacked();
            begin_turns(&[id])?;
            let actor = state.object.bind(py);
            // The actor's own streams would make its results depend on what is recorded.
            let result = lend_streams(py, 0, id, &mut streams, || recorder.write_row(actor, row));
            check_globals(py, &[id]).and(result)?;
            streams.map_or(Ok(()), |streams| {
                import_cached!(py, "seqmail._recorders", "check_streams")?
                    .call1((streams,))
                    .map(drop)
            })
        });
        result.map_err(PyRuntimeError::new_err)?
    })
}

/// Returns false if `value` needs a conversion. `None` is a missing value.
#[inline]
fn add_plain_value(row: &mut RowWriter, name: &str, value: &Bound<'_, PyAny>) -> bool {
    if let Some(array) = array::cast_plain_array(value) {
        let Some(element_type) = find_element_type(array) else { return false };
        array::read_contiguous(array, |bytes| {
            row.add_bytes(name, element_type, array.shape(), bytes)
        });
    } else if let Ok(float) = value.cast_exact::<PyFloat>() {
        row.add_scalar(name, float.value());
    } else if let Ok(flag) = value.cast_exact::<PyBool>() {
        row.add_scalar(name, flag.is_true());
    } else if let Some(integer) =
        value.cast_exact::<PyInt>().ok().and_then(|it| it.extract::<i64>().ok())
    {
        row.add_scalar(name, integer);
    } else {
        return value.is_none();
    }
    true
}

/// Returns `None` unless the array's memory is its elements in C order.
#[inline]
fn find_element_type(array: &Array<'_>) -> Option<ElementType> {
    let dtype = array.dtype();
    if !array.is_c_contiguous() || dtype.is_native_byteorder() == Some(false) {
        return None;
    }
    Some(match (dtype.kind(), dtype.itemsize()) {
        (b'b', 1) => ElementType::Bool,
        (b'i', 1) => ElementType::I8,
        (b'i', 2) => ElementType::I16,
        (b'i', 4) => ElementType::I32,
        (b'i', 8) => ElementType::I64,
        (b'u', 1) => ElementType::U8,
        (b'u', 2) => ElementType::U16,
        (b'u', 4) => ElementType::U32,
        (b'u', 8) => ElementType::U64,
        (b'f', 4) => ElementType::F32,
        (b'f', 8) => ElementType::F64,
        _ => return None,
    })
}

//! Addresses, and the arguments that name actor types and keys.

use numpy::{PyArray1, PyArrayDescrMethods, PyArrayMethods};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyInt, PyType};
use seqmail::ActorId;
use seqmail_core::id::{CLIENT_GROUP, GroupId};
use smallvec::SmallVec;

/// The address of one actor or named client. It is stable for the life of the cluster, and the
/// actor is created by its first message.
#[pyclass(module = "seqmail", frozen, eq, ord, hash, from_py_object)]
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address(pub ActorId);

#[pymethods]
impl Address {
    #[new]
    fn new(actor_type: &Bound<'_, PyAny>, key: &Bound<'_, PyAny>) -> PyResult<Self> {
        Ok(Self(ActorId { group: extract_group(actor_type)?, key: extract_key(key)? }))
    }

    /// Returns the address of the client `name`.
    #[staticmethod]
    pub fn for_client(name: &str) -> PyResult<Self> {
        seqmail::Client::check_name(name)
            .map_err(|error| PyValueError::new_err(error.to_string()))?;
        Ok(Self(ActorId::for_client(name)))
    }

    #[getter]
    fn group(&self) -> GroupId {
        self.0.group
    }

    #[getter]
    fn key(&self) -> u64 {
        self.0.key
    }

    #[getter]
    fn is_client(&self) -> bool {
        self.0.group == CLIENT_GROUP
    }

    /// Whether the address names an actor of `actor_type`.
    fn has_type(&self, actor_type: &Bound<'_, PyAny>) -> PyResult<bool> {
        Ok(self.0.group == extract_group(actor_type)?)
    }

    fn __getnewargs__(&self) -> (GroupId, u64) {
        (self.0.group, self.0.key)
    }

    fn __repr__(&self) -> String {
        format!("Address({}, {})", self.0.group, self.0.key)
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }
}

pub type Keys = SmallVec<[u64; 32]>;

/// Accepts a registered class or a group number.
pub fn extract_group(actor_type: &Bound<'_, PyAny>) -> PyResult<GroupId> {
    if actor_type.is_instance_of::<PyInt>() {
        let describe = |_| format!("a group must be from 0 to 65535, not {actor_type}");
        return actor_type.extract().map_err(describe).map_err(PyValueError::new_err);
    }
    // A subclass inherits the attribute, so it also names the class that was registered.
    let marker = actor_type.getattr(intern!(actor_type.py(), "_seqmail_group"));
    match marker.and_then(|marker| marker.extract::<(Bound<'_, PyType>, GroupId)>()) {
        Ok((class, group)) if class.is(actor_type) => Ok(group),
        _ => Err(PyTypeError::new_err(format!(
            "expected a class that is registered with App.actor, not {actor_type:?}"
        ))),
    }
}

/// Accepts any iterable of integers. A contiguous array of 64-bit ones is read directly.
pub fn extract_keys(keys: &Bound<'_, PyAny>) -> PyResult<Keys> {
    if let Some(keys) = copy_array::<u64>(keys).or_else(|| copy_array::<i64>(keys)) {
        return Ok(keys);
    }
    keys.try_iter()?.map(|key| extract_key(&key?)).collect()
}

fn extract_key(key: &Bound<'_, PyAny>) -> PyResult<u64> {
    // A boolean is an element of a mask. NumPy 1 converts its own booleans to integers too.
    let is_boolean = !key.is_exact_instance_of::<PyInt>()
        && (key.is_instance_of::<PyBool>()
            || key.get_type().is(numpy::dtype::<bool>(key.py()).typeobj()));
    (!is_boolean).then(|| key.extract().ok()).flatten().ok_or_else(|| {
        PyValueError::new_err(format!("a key must be an integer from 0 to 2**64 - 1, not {key:?}"))
    })
}

fn copy_array<T: numpy::Element + Copy + TryInto<u64>>(keys: &Bound<'_, PyAny>) -> Option<Keys> {
    let array = keys.cast_exact::<PyArray1<T>>().ok()?;
    #[allow(unsafe_code)]
    // SAFETY: no Python code runs, and no other reference is made, while the slice is read.
    let elements = unsafe { array.as_slice() }.ok()?;
    elements.iter().map(|key| (*key).try_into().ok()).collect()
}

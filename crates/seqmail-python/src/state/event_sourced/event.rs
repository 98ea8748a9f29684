//! One call of an event function. An event and its replay make the same call.

use std::ops::Range;

use numpy::PyUntypedArrayMethods;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyFloat, PyInt, PySlice, PyString, PyTuple};
use seqmail_core::format::append_value;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::memory::{ArrayType, Memory};
use crate::array::{cast_plain_array, encode_scalar, get_address, read_contiguous};
use crate::errors::StateError;
use crate::format::Format;
use crate::interpreter::import_cached;
use crate::settings::run_with_default_float_mode;

/// Its `postcard` encoding is part of the saved state.
#[derive(Serialize, Deserialize)]
pub struct Event<B> {
    /// Whether the function takes the value with a leading axis.
    is_stacked: bool,
    arguments: SmallVec<[Argument<B>; 4]>,
}

#[derive(Serialize, Deserialize)]
enum Argument<B> {
    Array(ArrayType, B),
    /// The result of `encode_scalar`.
    Scalar(B),
    Pickle(B),
}

/// What a function has done to its copies of the arguments.
#[derive(Default)]
pub struct ArgumentChanges<'py> {
    /// Each changed array, with its argument's index.
    pub arrays: Vec<(usize, Bound<'py, PyAny>)>,
    pub has_changed_object: bool,
}

/// Serializes in one copy.
type EventBytes<'a> = &'a serde_bytes::Bytes;

impl Event<Vec<u8>> {
    /// With `row_count`, each array has one row for each value of a stack.
    pub fn copy_arguments(
        arguments: &Bound<'_, PyTuple>,
        row_count: Option<usize>,
    ) -> PyResult<Self> {
        let copy_argument = |(index, argument)| {
            let copy = Argument::copy_object(&argument)?;
            row_count.map_or(Ok(()), |row_count| copy.check_rows(&argument, index, row_count))?;
            Ok(copy)
        };
        let arguments = arguments.iter().enumerate().map(copy_argument).collect::<PyResult<_>>()?;
        Ok(Self { is_stacked: row_count.is_some(), arguments })
    }

    /// Whether one of `arguments`, of which this is the copy, is mutable and no plain array.
    pub fn has_mutable_object(&self, arguments: &Bound<'_, PyTuple>) -> bool {
        (self.arguments.iter().zip(arguments))
            .any(|(copy, object)| matches!(copy, Argument::Pickle(_)) && !is_immutable(&object))
    }

    /// Replaces `output` with the event of one value: for a stack, that of the row `index`.
    pub fn encode_row(&self, index: usize, output: &mut Vec<u8>) {
        let arguments = self.arguments.iter().map(|argument| match argument {
            Argument::Array(array_type, bytes) => {
                let (mut array_type, mut bytes) = (array_type.clone(), &bytes[..]);
                if let Some(row_count) = array_type.shape.first_mut().filter(|_| self.is_stacked) {
                    let row_bytes = bytes.len() / std::mem::replace(row_count, 1);
                    bytes = &bytes[index * row_bytes..][..row_bytes];
                }
                Argument::Array(array_type, bytes.into())
            }
            Argument::Scalar(bytes) => Argument::Scalar(bytes[..].into()),
            Argument::Pickle(bytes) => Argument::Pickle(bytes[..].into()),
        });
        let event =
            Event::<EventBytes> { is_stacked: self.is_stacked, arguments: arguments.collect() };
        output.clear();
        append_value(output, &event);
    }
}

/// Applies the encoded `event` to the one value in `memory`. A replay needs no `changes`.
pub fn run_event<'py>(
    function: &Bound<'py, PyAny>,
    memory: &Bound<'py, Memory>,
    array_type: &ArrayType,
    event: &[u8],
    changes: Option<&mut ArgumentChanges<'py>>,
) -> PyResult<()> {
    let event: Event<&[u8]> = postcard::from_bytes(event)
        .map_err(|error| StateError::new_err(format!("invalid event: {error}")))?;
    let array_type = if event.is_stacked { &array_type.stack_rows(1) } else { array_type };
    let copies = event.arguments.iter().map(|argument| argument.create_copy(function.py()));
    let copies: SmallVec<[_; 4]> = run_with_default_float_mode(|| copies.collect::<PyResult<_>>())?;
    let result = call_function(function, memory, array_type, copies.iter().map(|it| it.0.clone()));
    let Some(changes) = changes else { return result };
    for (index, (argument, (object, memory))) in event.arguments.iter().zip(copies).enumerate() {
        match (argument, memory) {
            (Argument::Array(array_type, bytes), Some(it)) if it.get().get_bytes() != *bytes => {
                changes.arrays.push((index, Memory::create_view(&it, array_type, false)?));
            }
            (Argument::Pickle(bytes), _) if !is_immutable(&object) => {
                changes.has_changed_object |= !is_unchanged(&object, bytes).unwrap_or(false);
            }
            _ => {}
        }
    }
    result
}

/// Calls `function` with a writeable view of `memory`, and then `arguments`.
///
/// Libraries select their loops, and so their rounding, by an array's shape and address. The
/// function therefore never gets a larger stack than a load has, nor another alignment.
pub fn call_function<'py>(
    function: &Bound<'py, PyAny>,
    memory: &Bound<'py, Memory>,
    array_type: &ArrayType,
    arguments: impl Iterator<Item = Bound<'py, PyAny>>,
) -> PyResult<()> {
    let py = function.py();
    if !memory.get().is_aligned() {
        let copy = Bound::new(py, Memory::concatenate([memory.get().get_bytes()]))?;
        let result = call_function(function, &copy, array_type, arguments);
        memory.get().assign_bytes(copy.get().get_bytes());
        return result;
    }
    call_in_place(function, memory, array_type, arguments)
}

/// Like [`call_function`], at any alignment, so that views of `memory` follow the call.
pub fn call_in_place<'py>(
    function: &Bound<'py, PyAny>,
    memory: &Bound<'py, Memory>,
    array_type: &ArrayType,
    arguments: impl Iterator<Item = Bound<'py, PyAny>>,
) -> PyResult<()> {
    let py = function.py();
    let value = Memory::create_view(memory, array_type, true)?;
    let arguments: SmallVec<[_; 5]> = [value.clone()].into_iter().chain(arguments).collect();
    let arguments = PyTuple::new(py, arguments)?;
    let result = run_with_default_float_mode(|| function.call1(arguments));
    memory.get().canonicalize_nans(array_type);
    let result = result?;
    if result.is_none() || result.is(&value) {
        return Ok(());
    }
    Err(PyTypeError::new_err(format!(
        "the event function {} must change its first argument in place and return None, but \
         returned a {}",
        function.getattr("__qualname__")?,
        result.get_type().name()?
    )))
}

/// Whether one of `arguments` is an array that starts at an address in `extent`.
pub fn contains_view(arguments: &Bound<'_, PyTuple>, extent: &Range<usize>) -> bool {
    arguments.iter().any(|argument| {
        cast_plain_array(&argument).is_some_and(|array| extent.contains(&get_address(array)))
    })
}

/// Returns the `arguments` of a stack's `apply` for the stack of only the row `index`. Its arrays are views.
pub fn select_row<'py>(
    arguments: &Bound<'py, PyTuple>,
    index: usize,
) -> PyResult<Bound<'py, PyTuple>> {
    let (py, index) = (arguments.py(), index as isize);
    let select = |argument: Bound<'py, PyAny>| match cast_plain_array(&argument) {
        Some(array) if array.ndim() > 0 => argument.get_item(PySlice::new(py, index, index + 1, 1)),
        _ => Ok(argument),
    };
    PyTuple::new(py, arguments.iter().map(select).collect::<PyResult<Vec<_>>>()?)
}

fn is_immutable(object: &Bound<'_, PyAny>) -> bool {
    object.is_none()
        || object.is_exact_instance_of::<PyFloat>()
        || object.is_exact_instance_of::<PyInt>()
        || object.is_exact_instance_of::<PyBool>()
        || object.is_exact_instance_of::<PyString>()
}

/// `object` was loaded from `pickle`. A load alone can change its pickle, as by a set's order.
fn is_unchanged(object: &Bound<'_, PyAny>, pickle: &[u8]) -> PyResult<bool> {
    if Format::Pickle.encode(object)?.read(|bytes| bytes == pickle) {
        return Ok(true);
    }
    let compare = import_cached!(object.py(), "seqmail._event_functions", "has_equal_content")?;
    compare.call1((object, Format::Pickle.decode(object.py(), pickle)?))?.extract()
}

impl Argument<Vec<u8>> {
    fn copy_object(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        if let Some(array) = cast_plain_array(object)
            && let Some(array_type) = ArrayType::of_array(array)
        {
            let array = match array.is_c_contiguous() {
                true => array.clone(),
                false => array.call_method0(intern!(object.py(), "copy"))?.cast_into()?,
            };
            return Ok(Self::Array(array_type, read_contiguous(&array, <[u8]>::to_vec)));
        }
        Ok(match encode_scalar(object) {
            Some(bytes) => Self::Scalar(bytes.as_bytes().to_vec()),
            None => Self::Pickle(Format::Pickle.encode(object)?.read(<[u8]>::to_vec)),
        })
    }

    fn check_rows(
        &self,
        object: &Bound<'_, PyAny>,
        index: usize,
        row_count: usize,
    ) -> PyResult<()> {
        match self {
            Self::Array(ArrayType { shape, .. }, _)
                if shape.first().is_some_and(|it| *it != row_count) =>
            {
                Err(PyValueError::new_err(format!(
                    "argument {index} of a stack's apply has the shape {shape:?}, but needs one row \
                     for each of its {row_count} actors"
                )))
            }
            Self::Pickle(_) if !is_immutable(object) => Err(PyTypeError::new_err(format!(
                "argument {index} of a stack's apply must be a numeric NumPy array with one row for \
                 each actor, a number, a string or None, not a {}",
                object.get_type().name()?
            ))),
            _ => Ok(()),
        }
    }
}

impl Argument<&[u8]> {
    /// Also returns the memory of an array.
    fn create_copy<'py>(
        &self,
        py: Python<'py>,
    ) -> PyResult<(Bound<'py, PyAny>, Option<Bound<'py, Memory>>)> {
        let create_array = |array_type: &ArrayType, bytes: &[u8]| {
            let memory = Bound::new(py, Memory::concatenate([bytes]))?;
            Ok((Memory::create_view(&memory, array_type, true)?, Some(memory)))
        };
        match self {
            Self::Array(array_type, bytes) => create_array(array_type, bytes),
            Self::Scalar(bytes) => {
                let (&type_code, bytes) = bytes.split_first().unwrap_or((&0, &[]));
                let array_type = ArrayType { type_code, shape: SmallVec::new() };
                Ok((create_array(&array_type, bytes)?.0.get_item(())?, None))
            }
            Self::Pickle(bytes) => Ok((Format::Pickle.decode(py, bytes)?, None)),
        }
    }
}

//! How a message or a vote becomes bytes: pickled, unchanged, or as an array's elements.

use numpy::{PyArrayDescr, PyArrayDescrMethods, PyUntypedArrayMethods};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use smallvec::SmallVec;

use crate::address::Address;
use crate::array::{Array, cast_plain_array, concatenate_bytes, read_contiguous};
use crate::interpreter::import_cached;

const PICKLE_PROTOCOL: u8 = 5;
/// A larger message takes much longer to pickle than the check of its classes takes to start.
const MAX_PLAIN_OBJECT_COUNT: usize = 128;

pub enum Format {
    Pickle,
    Bytes,
    Array(ArrayFormat),
}

pub struct ArrayFormat {
    /// The `seqmail.Array`, which converts values of other types.
    declaration: Py<PyAny>,
    dtype: Py<PyArrayDescr>,
    /// Whether a value has any number of rows, and not exactly one without that axis.
    is_variable: bool,
    row_shape: Vec<usize>,
    /// Never 0.
    row_bytes: usize,
}

pub enum Encoded<'py> {
    Bytes(Bound<'py, PyBytes>),
    /// C-contiguous.
    Array(Array<'py>),
}

impl Format {
    /// `declaration` is `None`, the type `bytes` or a `seqmail.Array`.
    pub fn new(declaration: &Bound<'_, PyAny>) -> PyResult<Self> {
        if declaration.is_none() {
            return Ok(Self::Pickle);
        }
        if declaration.is(declaration.py().get_type::<PyBytes>()) {
            return Ok(Self::Bytes);
        }
        let dtype = declaration.getattr("dtype")?.cast_into::<PyArrayDescr>()?;
        let shape: Vec<Option<usize>> = declaration.getattr("shape")?.extract()?;
        let row_shape: Vec<_> = shape.iter().flatten().copied().collect();
        Ok(Self::Array(ArrayFormat {
            declaration: declaration.clone().unbind(),
            is_variable: row_shape.len() < shape.len(),
            row_bytes: row_shape.iter().product::<usize>() * dtype.itemsize(),
            dtype: dtype.unbind(),
            row_shape,
        }))
    }

    #[inline]
    pub fn encode<'py>(&self, value: &Bound<'py, PyAny>) -> PyResult<Encoded<'py>> {
        match self {
            Self::Pickle if !is_small_plain_value(value, &mut { MAX_PLAIN_OBJECT_COUNT }) => {
                let dump = import_cached!(value.py(), "seqmail._message_pickling", "dump_message")?;
                Ok(Encoded::Bytes(dump.call1((value,))?.cast_into()?))
            }
            Self::Pickle => {
                let dumps = import_cached!(value.py(), "pickle", "dumps")?;
                Ok(Encoded::Bytes(dumps.call1((value, PICKLE_PROTOCOL))?.cast_into()?))
            }
            Self::Bytes => value.cast().cloned().map(Encoded::Bytes).map_err(|_| {
                PyTypeError::new_err(format!("expected bytes, not {}", value.get_type()))
            }),
            Self::Array(format) => format.convert_value(value).map(Encoded::Array),
        }
    }

    pub fn decode<'py>(&self, py: Python<'py>, bytes: &[u8]) -> PyResult<Bound<'py, PyAny>> {
        match self {
            Self::Pickle => {
                import_cached!(py, "pickle", "loads")?.call1((PyBytes::new(py, bytes),))
            }
            Self::Bytes => Ok(PyBytes::new(py, bytes).into_any()),
            Self::Array(format) => {
                let rows = format.concatenate_rows(py, &[bytes])?.into_any();
                if format.is_variable { Ok(rows) } else { rows.get_item(0) }
            }
        }
    }

    /// Whether an encoding can have bytes that belong to no value: those of a record or a `longdouble`.
    pub fn may_have_padding(&self, py: Python<'_>) -> bool {
        matches!(self, Self::Array(format) if b"VgG".contains(&format.dtype.bind(py).char()))
    }

    /// Returns one array for an array format, and otherwise a list.
    #[inline]
    pub fn decode_all<'py>(&self, py: Python<'py>, parts: &[&[u8]]) -> PyResult<Bound<'py, PyAny>> {
        if let Self::Array(format) = self {
            return Ok(format.concatenate_rows(py, parts)?.into_any());
        }
        let values = parts.iter().map(|bytes| self.decode(py, bytes));
        Ok(PyList::new(py, values.collect::<PyResult<Vec<_>>>()?)?.into_any())
    }

    /// Returns where each of `parts` ends in the result of `decode_all`, unless each is one row.
    #[inline]
    pub fn find_row_ends(&self, parts: &[&[u8]]) -> Option<Vec<usize>> {
        let Self::Array(ArrayFormat { is_variable: true, row_bytes, .. }) = self else {
            return None;
        };
        let add_rows = |end: &mut usize, part: &&[u8]| {
            *end += part.len() / row_bytes;
            Some(*end)
        };
        Some(parts.iter().scan(0, add_rows).collect())
    }
}

/// Whether `value` has at most `remaining_count` objects, none of whose classes needs a check.
fn is_small_plain_value(value: &Bound<'_, PyAny>, remaining_count: &mut usize) -> bool {
    if *remaining_count == 0 {
        return false;
    }
    *remaining_count -= 1;
    let mut is_plain = |item: Bound<'_, PyAny>| is_small_plain_value(&item, remaining_count);
    if let Ok(tuple) = value.cast_exact::<PyTuple>() {
        tuple.iter().all(is_plain)
    } else if let Ok(list) = value.cast_exact::<PyList>() {
        list.iter().all(is_plain)
    } else if let Ok(dictionary) = value.cast_exact::<PyDict>() {
        dictionary.iter().all(|(key, item)| is_plain(key) && is_plain(item))
    } else {
        value.is_none()
            || value.is_exact_instance_of::<PyInt>()
            || value.is_exact_instance_of::<PyFloat>()
            || value.is_exact_instance_of::<PyString>()
            || value.is_exact_instance_of::<PyBool>()
            || value.is_exact_instance_of::<PyBytes>()
            || value.is_exact_instance_of::<Address>()
            || cast_plain_array(value).is_some_and(|array| !array.dtype().has_object())
    }
}

impl Encoded<'_> {
    /// `read` must not run Python code.
    #[inline]
    pub fn read<R>(&self, read: impl FnOnce(&[u8]) -> R) -> R {
        match self {
            Self::Bytes(bytes) => read(bytes.as_bytes()),
            Self::Array(array) => read_contiguous(array, read),
        }
    }
}

impl ArrayFormat {
    #[inline]
    fn convert_value<'py>(&self, value: &Bound<'py, PyAny>) -> PyResult<Array<'py>> {
        let py = value.py();
        let is_encoded = |array: &&Array<'py>| {
            array.shape().get(usize::from(self.is_variable)..) == Some(&self.row_shape)
                && array.is_c_contiguous()
                && array.dtype().is_equiv_to(self.dtype.bind(py))
        };
        match cast_plain_array(value).filter(is_encoded) {
            Some(array) => Ok(array.clone()),
            None => {
                let declaration = self.declaration.bind(py);
                Ok(declaration.call_method1(intern!(py, "convert_value"), (value,))?.cast_into()?)
            }
        }
    }

    #[inline]
    fn concatenate_rows<'py>(&self, py: Python<'py>, parts: &[&[u8]]) -> PyResult<Array<'py>> {
        let mut byte_count = 0;
        for length in parts.iter().map(|part| part.len()) {
            if length != self.row_bytes && !(self.is_variable && length % self.row_bytes == 0) {
                let declaration = &self.declaration;
                let message = format!("{length} bytes are not a value of {declaration}");
                return Err(PyValueError::new_err(message));
            }
            byte_count += length;
        }
        let mut shape = SmallVec::<[usize; 4]>::from_slice(&[byte_count / self.row_bytes]);
        shape.extend_from_slice(&self.row_shape);
        concatenate_bytes(self.dtype.bind(py), &shape, parts.iter().copied())
    }
}

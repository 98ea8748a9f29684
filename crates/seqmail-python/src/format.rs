//! How a message or a vote becomes bytes: pickled, unchanged, or as an array's elements.

use numpy::{PyArrayDescr, PyArrayDescrMethods, PyUntypedArrayMethods};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use seqmail::Schema;
use smallvec::SmallVec;

use crate::address::Address;
use crate::array::{Array, cast_plain_array, concatenate_bytes, read_contiguous};
use crate::interpreter::import_cached;
use crate::number::{Number, NumberType};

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
    /// With the dtype and the shape. Clusters and checkpoints store it.
    name: String,
    dtype: Py<PyArrayDescr>,
    /// Whether a value has any number of rows, and not exactly one without that axis.
    is_variable: bool,
    row_shape: Vec<usize>,
    /// Never 0.
    row_bytes: usize,
    /// Present if a value is one number.
    number_type: Option<NumberType>,
}

pub enum Encoded<'py> {
    Bytes(Bound<'py, PyBytes>),
    /// C-contiguous.
    Array(Array<'py>),
    Number(Number),
}

/// One value for each actor of a stack. `None` and `true` stand for an empty one.
pub enum EncodedStack<'a, 'py> {
    Rows { array: Array<'py>, is_empty: &'a [bool] },
    Values(Vec<Option<Encoded<'py>>>),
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
            name: declaration.call_method0("_get_stored_name")?.extract()?,
            is_variable: row_shape.len() < shape.len(),
            row_bytes: row_shape.iter().product::<usize>() * dtype.itemsize(),
            number_type: NumberType::of_dtype(&dtype).filter(|_| shape.is_empty()),
            dtype: dtype.unbind(),
            row_shape,
        }))
    }

    /// `label` names the declaration in an error.
    pub fn build_schema(&self, label: String) -> Schema {
        let name = match self {
            Self::Pickle => "pickle",
            Self::Bytes => "bytes",
            Self::Array(format) => &format.name,
        };
        Schema::from_scalar(label, name.to_owned())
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
            Self::Array(format) => match format.number_type.and_then(|it| it.encode(value)) {
                Some(number) => Ok(Encoded::Number(number)),
                None => format.convert_value(value).map(Encoded::Array),
            },
        }
    }

    /// Encodes one value for each element of `is_empty`.
    pub fn encode_stack<'a, 'py>(
        &self,
        values: &Bound<'py, PyAny>,
        is_empty: &'a [bool],
    ) -> PyResult<EncodedStack<'a, 'py>> {
        let (py, count) = (values.py(), is_empty.len());
        if let Self::Array(format @ ArrayFormat { is_variable: false, .. }) = self {
            let is_encoded = |array: &&Array<'py>| {
                array.shape().first() == Some(&count) && format.has_rows(array, 1)
            };
            let array = match cast_plain_array(values).filter(is_encoded) {
                Some(array) => array.clone(),
                None => import_cached!(py, "seqmail._stacks", "convert_value_stack")?
                    .call1((&format.declaration, values, count))?
                    .cast_into()?,
            };
            return Ok(EncodedStack::Rows { array, is_empty });
        }
        let values: Vec<Bound<'py, PyAny>> = import_cached!(py, "seqmail._stacks", "list_values")?
            .call1((values, count))?
            .extract()?;
        let encode = |(value, is_empty): (&Bound<'py, PyAny>, &bool)| match is_empty {
            true => Ok(None),
            false if value.is_none() => {
                Err(PyTypeError::new_err("a value is None; mark its row in is_empty to abstain"))
            }
            false => self.encode(value).map(Some),
        };
        values.iter().zip(is_empty).map(encode).collect::<PyResult<_>>().map(EncodedStack::Values)
    }

    /// Returns `None` unless all values have one length.
    #[inline]
    pub fn get_value_bytes(&self) -> Option<usize> {
        match self {
            Self::Array(format) if !format.is_variable => Some(format.row_bytes),
            _ => None,
        }
    }

    /// Like `decode_all` for each of `rows`, in one array. They have equal numbers of bytes once
    /// values of zeros have extended them to `width` values.
    pub fn decode_stack<'a, 'py>(
        &self,
        py: Python<'py>,
        rows: impl ExactSizeIterator<Item = &'a [&'a [u8]]> + Clone,
        width: usize,
    ) -> PyResult<Array<'py>> {
        let Self::Array(format) = self else {
            return Err(PyTypeError::new_err(
                "only votes with an Array format can be stacked; use context[i].get_votes",
            ));
        };
        let value_count = format.count_rows(rows.clone().flatten().copied())?;
        let get_padding_count = |row: &[&[u8]]| width - row.len();
        let length =
            (value_count + rows.clone().map(get_padding_count).sum::<usize>()) / rows.len();
        let mut shape = SmallVec::<[usize; 4]>::from_slice(&[rows.len(), length]);
        shape.extend_from_slice(&format.row_shape);
        let zeros =
            vec![0; rows.clone().map(get_padding_count).max().unwrap_or(0) * format.row_bytes];
        let parts = rows.flat_map(|row| {
            row.iter().copied().chain([&zeros[..get_padding_count(row) * format.row_bytes]])
        });
        concatenate_bytes(format.dtype.bind(py), &shape, parts)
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
            Self::Number(number) => read(number),
        }
    }
}

impl EncodedStack<'_, '_> {
    /// `read` must not run Python code.
    #[inline]
    pub fn read_row<R>(&self, index: usize, read: impl FnOnce(Option<&[u8]>) -> R) -> R {
        match self {
            Self::Rows { is_empty, .. } if is_empty[index] => read(None),
            Self::Rows { array, is_empty } => read_contiguous(array, |bytes| {
                let length = bytes.len() / is_empty.len();
                read(Some(&bytes[index * length..][..length]))
            }),
            Self::Values(values) => match &values[index] {
                Some(value) => value.read(|bytes| read(Some(bytes))),
                None => read(None),
            },
        }
    }
}

impl ArrayFormat {
    /// Whether `array` has the encoding of rows, after its first `axis_count` axes.
    #[inline]
    fn has_rows(&self, array: &Array<'_>, axis_count: usize) -> bool {
        array.shape().get(axis_count..) == Some(&self.row_shape)
            && array.is_c_contiguous()
            && array.dtype().is_equiv_to(self.dtype.bind(array.py()))
    }

    #[inline]
    fn convert_value<'py>(&self, value: &Bound<'py, PyAny>) -> PyResult<Array<'py>> {
        let py = value.py();
        match cast_plain_array(value).filter(|array| self.has_rows(array, self.is_variable.into()))
        {
            Some(array) => Ok(array.clone()),
            None => {
                let declaration = self.declaration.bind(py);
                Ok(declaration.call_method1(intern!(py, "convert_value"), (value,))?.cast_into()?)
            }
        }
    }

    #[inline]
    fn concatenate_rows<'py>(&self, py: Python<'py>, parts: &[&[u8]]) -> PyResult<Array<'py>> {
        let mut shape =
            SmallVec::<[usize; 4]>::from_slice(&[self.count_rows(parts.iter().copied())?]);
        shape.extend_from_slice(&self.row_shape);
        concatenate_bytes(self.dtype.bind(py), &shape, parts.iter().copied())
    }

    /// Fails unless each of `parts` is one value.
    #[inline]
    fn count_rows<'a>(&self, parts: impl Iterator<Item = &'a [u8]>) -> PyResult<usize> {
        let mut byte_count = 0;
        for length in parts.map(<[u8]>::len) {
            if length != self.row_bytes && !(self.is_variable && length % self.row_bytes == 0) {
                let declaration = &self.declaration;
                let message = format!("{length} bytes are not a value of {declaration}");
                return Err(PyValueError::new_err(message));
            }
            byte_count += length;
        }
        Ok(byte_count / self.row_bytes)
    }
}

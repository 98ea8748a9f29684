//! An argument that names keys for each actor of a stack.

use numpy::{PyArray2, PyArrayMethods, PyUntypedArrayMethods};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;

use crate::address::extract_keys;

pub struct KeyRows {
    keys: Vec<u64>,
    /// Row `i` is `keys[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<usize>,
}

impl KeyRows {
    /// Accepts a matrix, or any other iterable with an iterable of keys for each row.
    pub fn extract(rows: &Bound<'_, PyAny>, row_count: usize) -> PyResult<Self> {
        let result = match Self::copy_matrix::<u64>(rows).or_else(|| Self::copy_matrix::<i64>(rows))
        {
            Some(result) => result,
            None => Self::collect(rows.try_iter()?)?,
        };
        match result.offsets.len() - 1 {
            count if count == row_count => Ok(result),
            count => Err(PyValueError::new_err(format!(
                "keys must have one row for each of the {row_count} actors, not {count} rows"
            ))),
        }
    }

    pub fn collect<'py>(rows: impl Iterator<Item = PyResult<Bound<'py, PyAny>>>) -> PyResult<Self> {
        let mut result = Self { keys: Vec::new(), offsets: vec![0] };
        for row in rows {
            let row = row?;
            if row.get_type().getattr_opt(pyo3::intern!(row.py(), "__iter__"))?.is_none() {
                return Err(PyTypeError::new_err(format!(
                    "keys must have a row of keys for each actor, but one row is {row:?}"
                )));
            }
            result.keys.extend_from_slice(&extract_keys(&row)?);
            result.offsets.push(result.keys.len());
        }
        Ok(result)
    }

    #[inline]
    pub fn iter_row(&self, index: usize) -> impl Iterator<Item = u64> {
        self.keys[self.offsets[index]..self.offsets[index + 1]].iter().copied()
    }

    fn copy_matrix<T: numpy::Element + Copy + TryInto<u64>>(
        rows: &Bound<'_, PyAny>,
    ) -> Option<Self> {
        let matrix = rows.cast_exact::<PyArray2<T>>().ok().filter(|it| it.is_c_contiguous())?;
        #[allow(unsafe_code)]
        // SAFETY: no Python code runs, and no other reference is made, while the slice is read.
        let elements = unsafe { matrix.as_slice() }.ok()?;
        if elements.iter().any(|key| (*key).try_into().is_err()) {
            return None;
        }
        let keys = elements.iter().map(|key| (*key).try_into().unwrap_or_default()).collect();
        let (row_count, row_length) = (matrix.shape()[0], matrix.shape()[1]);
        Some(Self { keys, offsets: (0..=row_count).map(|index| index * row_length).collect() })
    }
}

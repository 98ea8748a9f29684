//! Converts a step limit: a number, or a dictionary with one for each class.

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict};

use crate::address::extract_group;

pub struct StepLimit(pub seqmail::StepLimit);

impl<'py> FromPyObject<'_, 'py> for StepLimit {
    type Error = PyErr;

    fn extract(value: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let Ok(counts) = value.cast::<PyDict>() else {
            return Ok(Self(extract_step_count(&value)?.into()));
        };
        let extract_entry =
            |(class, count)| Ok((extract_group(&class)?, extract_step_count(&count)?));
        let counts = counts.iter().map(extract_entry).collect::<PyResult<_>>()?;
        Ok(Self(seqmail::StepLimit::ByType(counts)))
    }
}

fn extract_step_count(value: &Bound<'_, PyAny>) -> PyResult<u64> {
    let message =
        || format!("a number of steps must be an integer from 0 to 2**64 - 1, not {value:?}");
    match value.extract::<i128>() {
        Ok(count) if !value.is_instance_of::<PyBool>() => {
            count.try_into().map_err(|_| PyValueError::new_err(message()))
        }
        _ => Err(PyTypeError::new_err(message())),
    }
}

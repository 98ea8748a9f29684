//! A reduction with `numpy.add`, computed without the interpreter.

use numpy::{PyArrayDescr, PyArrayDescrMethods};
use pyo3::prelude::*;

use crate::array::get_type_code;
use crate::interpreter::import_cached;

type SumFunction = fn(&[&[u8]]) -> Option<Vec<u8>>;

#[derive(Clone, Copy)]
pub struct NativeSum {
    add_values: SumFunction,
    value_bytes: usize,
}

impl NativeSum {
    /// Returns `None` unless the `seqmail.Reduction` adds arrays of a common numeric dtype.
    pub fn new(declaration: &Bound<'_, PyAny>) -> PyResult<Option<Self>> {
        let (py, format) = (declaration.py(), declaration.getattr("value")?);
        if !declaration.getattr("combine")?.is(import_cached!(py, "numpy", "add")?)
            || !format.is_instance(import_cached!(py, "seqmail._formats", "Array")?)?
        {
            return Ok(None);
        }
        let dtype = format.getattr("dtype")?.cast_into::<PyArrayDescr>()?;
        let shape: Vec<usize> = format.getattr("shape")?.extract()?;
        macro_rules! select {
            ($type:ty, $add:expr) => {
                |values| add_values(values, <$type>::from_ne_bytes, <$type>::to_ne_bytes, $add)
            };
        }
        let add_values: SumFunction =
            match get_type_code(&dtype).map(|_| (dtype.kind(), dtype.itemsize())) {
                Some((b'i', 8)) => select!(i64, i64::checked_add),
                Some((b'i', 4)) => select!(i32, i32::checked_add),
                Some((b'f', 8)) => select!(f64, |a, b| Some(a + b).filter(|sum| sum.is_finite())),
                Some((b'f', 4)) => select!(f32, |a, b| Some(a + b).filter(|sum| sum.is_finite())),
                _ => return Ok(None),
            };
        Ok(Some(Self {
            add_values,
            value_bytes: shape.iter().product::<usize>() * dtype.itemsize(),
        }))
    }

    /// Adds from left to right, as `_reduction.py` does. Returns `None` for the cases that it must
    /// decide: an overflow, an infinity, a NaN, or a value of the wrong length.
    pub fn try_add(&self, values: &[&[u8]]) -> Option<Vec<u8>> {
        values.iter().all(|value| value.len() == self.value_bytes).then_some(())?;
        (self.add_values)(values)
    }
}

fn add_values<T: Copy, const N: usize>(
    values: &[&[u8]],
    decode: impl Fn([u8; N]) -> T,
    encode: impl Fn(T) -> [u8; N],
    add: impl Fn(T, T) -> Option<T>,
) -> Option<Vec<u8>> {
    let (first, others) = values.split_first()?;
    let mut result = first.to_vec();
    for value in others {
        for (sum, element) in result.as_chunks_mut().0.iter_mut().zip(value.as_chunks().0) {
            *sum = encode(add(decode(*sum), decode(*element))?);
        }
    }
    Some(result)
}

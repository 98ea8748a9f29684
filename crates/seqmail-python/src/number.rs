//! Encodes a number in a format of shape `()`, for the cases that need no check in Python.

use numpy::{PyArrayDescr, PyArrayDescrMethods};
use pyo3::prelude::*;
use pyo3::types::{PyFloat, PyInt};
use smallvec::SmallVec;

use crate::array::{encode_scalar, get_type_code};

pub type Number = SmallVec<[u8; 8]>;

#[derive(Clone, Copy)]
pub struct NumberType {
    type_code: u8,
    kind: u8,
    byte_count: usize,
}

impl NumberType {
    /// Returns `None` unless it is a built-in integer or float of up to 8 bytes.
    pub fn of_dtype(dtype: &Bound<'_, PyArrayDescr>) -> Option<Self> {
        let (type_code, kind, byte_count) = (get_type_code(dtype)?, dtype.kind(), dtype.itemsize());
        (b"iuf".contains(&kind) && byte_count <= 8).then_some(Self { type_code, kind, byte_count })
    }

    /// Returns `None` for a value that `Array.convert_value` must convert or refuse.
    #[inline]
    pub fn encode(self, value: &Bound<'_, PyAny>) -> Option<Number> {
        fn encode_integer<T: TryFrom<i64>, const N: usize>(
            value: i64,
            to_bytes: fn(T) -> [u8; N],
        ) -> Option<Number> {
            value.try_into().ok().map(|value| Number::from_slice(&to_bytes(value)))
        }
        if value.is_exact_instance_of::<PyInt>() {
            let value = value.extract().ok()?;
            return match (self.kind, self.byte_count) {
                (b'i', 8) => encode_integer(value, i64::to_ne_bytes),
                (b'i', 4) => encode_integer(value, i32::to_ne_bytes),
                (b'u', 8) => encode_integer(value, u64::to_ne_bytes),
                (b'u', 4) => encode_integer(value, u32::to_ne_bytes),
                _ => None,
            };
        }
        if let Ok(value) = value.cast_exact::<PyFloat>() {
            let (value, single) = (value.value(), value.value() as f32);
            return match self.type_code {
                b'd' => Some(Number::from_slice(&value.to_ne_bytes())),
                b'f' if single.is_normal() || value == 0.0 => {
                    Some(Number::from_slice(&single.to_ne_bytes()))
                }
                _ => None,
            };
        }
        let scalar = encode_scalar(value)?;
        scalar.as_bytes().strip_prefix(&[self.type_code]).map(Number::from_slice)
    }
}

//! A row's encoding: its step, and then the name, element type, shape and bytes of each attribute.
//!
//! A row describes itself, so it stays right when a resumed run declares other attributes.

use bytemuck::{NoUninit, pod_read_unaligned};
use serde::{Deserialize, Serialize};

use crate::CodecError;

/// Stored, so only append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ElementType {
    Bool,
    I8,
    I16,
    I32,
    I64,
    U8,
    U16,
    U32,
    U64,
    F32,
    F64,
}

/// A number that a row can hold.
pub trait Element: NoUninit {
    const TYPE: ElementType;
}

/// One element of any type, without rounding.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Number {
    Integer(i128),
    Float(f64),
}

/// Takes the attributes of one actor after one step. One that is left out is missing in that row.
pub struct RowWriter(Vec<u8>);

#[derive(Debug)]
pub struct RecordedRow<'a> {
    pub step: u64,
    pub arrays: Vec<RecordedArray<'a>>,
}

/// One attribute. A scalar has an empty shape.
#[derive(Debug, Deserialize)]
pub struct RecordedArray<'a> {
    pub name: &'a str,
    pub element_type: ElementType,
    pub shape: Vec<usize>,
    /// In C order and little-endian.
    pub bytes: &'a [u8],
}

macro_rules! implement_elements {
    ($($type:ty => $variant:ident),*) => {
        $(impl Element for $type {
            const TYPE: ElementType = ElementType::$variant;
        })*

        impl ElementType {
            pub fn get_byte_count(self) -> usize {
                match self {
                    $(Self::$variant => size_of::<$type>()),*
                }
            }
        }
    };
}

implement_elements!(
    bool => Bool, i8 => I8, i16 => I16, i32 => I32, i64 => I64, u8 => U8, u16 => U16, u32 => U32,
    u64 => U64, f32 => F32, f64 => F64
);

const _: () = assert!(cfg!(target_endian = "little"), "rows copy their elements from memory");

impl RowWriter {
    pub(super) fn new(mut buffer: Vec<u8>, step: u64) -> Self {
        buffer.clear();
        let mut writer = Self(buffer);
        writer.append_value(&step);
        writer
    }

    pub fn add_scalar<T: Element>(&mut self, name: &str, value: T) {
        self.add_bytes(name, T::TYPE, &[], bytemuck::bytes_of(&value));
    }

    pub fn add_vector<T: Element>(&mut self, name: &str, values: &[T]) {
        self.add_array(name, &[values.len()], values);
    }

    /// # Panics
    ///
    /// If `values`, in C order, do not fill `shape`.
    pub fn add_array<T: Element>(&mut self, name: &str, shape: &[usize], values: &[T]) {
        self.add_bytes(name, T::TYPE, shape, bytemuck::cast_slice(values));
    }

    /// Like [`RowWriter::add_array`], for the memory of the elements.
    #[inline]
    pub fn add_bytes(
        &mut self,
        name: &str,
        element_type: ElementType,
        shape: &[usize],
        bytes: &[u8],
    ) {
        assert!(
            compute_byte_count(element_type, shape) == Some(bytes.len()),
            "attribute {name} has {} bytes, which do not fill the shape {shape:?}",
            bytes.len()
        );
        self.append_value(&(name, element_type, shape, bytes.len()));
        self.0.extend_from_slice(bytes);
    }

    pub(super) fn into_bytes(self) -> Vec<u8> {
        self.0
    }

    #[inline]
    fn append_value(&mut self, value: &impl Serialize) {
        let buffer = std::mem::take(&mut self.0);
        self.0 = postcard::to_extend(value, buffer).expect("numbers and text can be encoded");
    }
}

impl<'a> RecordedRow<'a> {
    pub fn decode(payload: &'a [u8]) -> Result<Self, CodecError> {
        let build_error = |reason: &dyn std::fmt::Display| {
            CodecError::new(format!("invalid row of a recorder: {reason}"))
        };
        let (step, mut rest) = postcard::take_from_bytes(payload).map_err(|it| build_error(&it))?;
        let mut arrays = Vec::new();
        while !rest.is_empty() {
            let array: RecordedArray;
            (array, rest) = postcard::take_from_bytes(rest).map_err(|it| build_error(&it))?;
            if compute_byte_count(array.element_type, &array.shape) != Some(array.bytes.len()) {
                return Err(build_error(&"an attribute does not fill its shape"));
            }
            arrays.push(array);
        }
        Ok(Self { step, arrays })
    }
}

impl RecordedArray<'_> {
    pub fn iter_numbers(&self) -> impl ExactSizeIterator<Item = Number> {
        let element_type = self.element_type;
        self.bytes.chunks_exact(element_type.get_byte_count()).map(
            move |bytes| match element_type {
                ElementType::Bool => Number::Integer((bytes[0] != 0).into()),
                ElementType::I8 => Number::Integer(pod_read_unaligned::<i8>(bytes).into()),
                ElementType::I16 => Number::Integer(pod_read_unaligned::<i16>(bytes).into()),
                ElementType::I32 => Number::Integer(pod_read_unaligned::<i32>(bytes).into()),
                ElementType::I64 => Number::Integer(pod_read_unaligned::<i64>(bytes).into()),
                ElementType::U8 => Number::Integer(bytes[0].into()),
                ElementType::U16 => Number::Integer(pod_read_unaligned::<u16>(bytes).into()),
                ElementType::U32 => Number::Integer(pod_read_unaligned::<u32>(bytes).into()),
                ElementType::U64 => Number::Integer(pod_read_unaligned::<u64>(bytes).into()),
                ElementType::F32 => Number::Float(pod_read_unaligned::<f32>(bytes).into()),
                ElementType::F64 => Number::Float(pod_read_unaligned(bytes)),
            },
        )
    }
}

impl Number {
    pub fn to_float(self) -> f64 {
        match self {
            // The conversion of 128 bits is a call, which the compiler makes for every element.
            Self::Integer(integer) if integer < 0 => integer as i64 as f64,
            Self::Integer(integer) => integer as u64 as f64,
            Self::Float(float) => float,
        }
    }
}

fn compute_byte_count(element_type: ElementType, shape: &[usize]) -> Option<usize> {
    shape.iter().copied().try_fold(element_type.get_byte_count(), usize::checked_mul)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_has_its_stored_encoding_and_no_truncation_decodes_as_it() {
        let mut writer = RowWriter::new(Vec::new(), 300);
        writer.add_scalar("a", true);
        writer.add_array("bc", &[2, 1], &[-2_i16, 5]);
        let bytes = writer.into_bytes();
        assert_eq!(
            bytes,
            b"\xac\x02\x01a\x00\x00\x01\x01\x02bc\x02\x02\x02\x01\x04\xfe\xff\x05\x00"
        );
        let row = RecordedRow::decode(&bytes).unwrap();
        assert_eq!(
            (row.step, row.arrays[1].name, &row.arrays[1].shape[..]),
            (300, "bc", &[2, 1][..])
        );
        assert!(row.arrays[1].iter_numbers().eq([-2, 5].map(Number::Integer)));
        for length in 0..bytes.len() {
            assert!(RecordedRow::decode(&bytes[..length]).map_or(0, |row| row.arrays.len()) < 2);
        }
    }
}

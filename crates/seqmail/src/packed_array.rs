//! A large numeric array inside a rendered value, as its bytes.
//!
//! It stands for nested lists, in which each element would take 32 bytes.

use std::any::TypeId;
use std::cell::RefCell;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytemuck::Pod;
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::render::{DTYPE_KEY, SHAPE_KEY, render_float};

/// The elements in C order and the host's byte order, as Base64.
const BYTES_KEY: &str = "$bytes";
/// The name of the newtype struct in which a `TrackedBuffer` passes through `serde`.
pub(crate) const PACKED_STRUCT_NAME: &str = "$seqmail::PackedArray";
const MIN_PACKED_LENGTH: usize = 1024;
/// It decodes to whole elements of any size.
const DECODED_TEXT_BYTES: usize = 32 << 10;

scoped_tls_hkt::scoped_thread_local!(static IS_PACKING: ());

/// It has at least one axis, and no empty one.
pub(crate) struct PackedArray<'a> {
    pub lengths: Vec<usize>,
    element_type: ElementType,
    text: &'a str,
}

#[derive(Clone, Copy)]
struct ElementType {
    /// NumPy's.
    name: &'static str,
    get_type_id: fn() -> TypeId,
    byte_count: usize,
    render: fn(&[u8]) -> Value,
}

macro_rules! describe_type {
    ($name:literal, $type:ty, $render:expr) => {
        ElementType {
            name: $name,
            get_type_id: TypeId::of::<$type>,
            byte_count: size_of::<$type>(),
            render: |bytes| $render(bytemuck::pod_read_unaligned::<$type>(bytes)),
        }
    };
}

const ELEMENT_TYPES: [ElementType; 11] = [
    describe_type!("int8", i8, Value::from),
    describe_type!("int16", i16, Value::from),
    describe_type!("int32", i32, Value::from),
    describe_type!("int64", i64, Value::from),
    describe_type!("uint8", u8, Value::from),
    describe_type!("uint16", u16, Value::from),
    describe_type!("uint32", u32, Value::from),
    describe_type!("uint64", u64, Value::from),
    describe_type!("float32", f32, |float: f32| render_float(float.into())),
    describe_type!("float64", f64, render_float),
    describe_type!("bool", u8, |byte: u8| Value::from(byte != 0)),
];

/// Lets [`serialize_elements`] pack them during `render`.
pub(crate) fn allow_packing<T>(render: impl FnOnce() -> T) -> T {
    IS_PACKING.set(&(), render)
}

/// Serializes `elements` like a slice, or packed while a state is rendered.
pub(crate) fn serialize_elements<T: Pod + Serialize, S: Serializer>(
    elements: &[T],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match pack_elements(elements) {
        Some(packed) => serializer.serialize_newtype_struct(PACKED_STRUCT_NAME, &packed),
        None => elements.serialize(serializer),
    }
}

/// Returns the content of a [`PACKED_STRUCT_NAME`], if `elements` are many numbers.
fn pack_elements<T: Pod>(elements: &[T]) -> Option<(&'static str, usize, String)> {
    if !IS_PACKING.is_set() || elements.len() < MIN_PACKED_LENGTH {
        return None;
    }
    let element_type = ELEMENT_TYPES.iter().find(|it| (it.get_type_id)() == TypeId::of::<T>())?;
    let bytes: &[u8] = bytemuck::cast_slice(elements);
    Some((element_type.name, elements.len(), BASE64.encode(bytes)))
}

/// Takes the rendered result of [`pack_elements`].
pub(crate) fn build_packed_array(mut fields: Value) -> Value {
    let mut array = json!({DTYPE_KEY: fields[0], SHAPE_KEY: [fields[1]]});
    array[BYTES_KEY] = fields[2].take();
    array
}

impl<'a> PackedArray<'a> {
    pub fn parse(value: &'a Value) -> Option<Self> {
        let fields = value.as_object().filter(|fields| fields.len() == 3)?;
        let (text, name) = (fields.get(BYTES_KEY)?.as_str()?, fields.get(DTYPE_KEY)?.as_str()?);
        let element_type = *ELEMENT_TYPES.iter().find(|it| it.name == name)?;
        let parse_length = |length: &Value| usize::try_from(length.as_u64()?).ok();
        let lengths: Vec<_> =
            fields.get(SHAPE_KEY)?.as_array()?.iter().map(parse_length).collect::<Option<_>>()?;
        let byte_count =
            lengths.iter().copied().try_fold(element_type.byte_count, usize::checked_mul)?;
        let measure_chunk = |chunk: &[u8]| {
            BASE64
                .decode(chunk)
                .ok()
                .map(|bytes| bytes.len())
                .filter(|length| length % element_type.byte_count == 0)
        };
        let decoded_bytes: usize =
            text.as_bytes().chunks(DECODED_TEXT_BYTES).map(measure_chunk).sum::<Option<_>>()?;
        (!lengths.is_empty() && byte_count > 0 && decoded_bytes == byte_count).then_some(Self {
            lengths,
            element_type,
            text,
        })
    }

    pub fn iter_elements(&self) -> impl Iterator<Item = Value> {
        let ElementType { byte_count, render, .. } = self.element_type;
        self.text.as_bytes().chunks(DECODED_TEXT_BYTES).flat_map(move |chunk| {
            let bytes = BASE64.decode(chunk).expect("parse has decoded it");
            (0..bytes.len())
                .step_by(byte_count)
                .map(move |start| render(&bytes[start..][..byte_count]))
        })
    }

    /// Writes the nested lists. `convert` returns what to write for an element.
    pub fn serialize_lists<S: Serializer>(
        &self,
        convert: impl FnMut(Value) -> Value,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let elements = RefCell::new(self.iter_elements().map(convert));
        NestedList { lengths: &self.lengths, elements: &elements }.serialize(serializer)
    }
}

struct NestedList<'a, I> {
    lengths: &'a [usize],
    elements: &'a RefCell<I>,
}

impl<I: Iterator<Item = Value>> Serialize for NestedList<'_, I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some((&length, lengths)) = self.lengths.split_first() else {
            return self.elements.borrow_mut().next().serialize(serializer);
        };
        serializer.collect_seq((0..length).map(|_| Self { lengths, elements: self.elements }))
    }
}

//! Chooses the column type of a recorded attribute: one that holds each of its values exactly.
//!
//! One attribute often has several element types without the user's intent. Python starts it as `0`,
//! `nan` or `[]`, and an `int` is unsigned only if it exceeds 63 bits.

use super::shape::ScalarType;
use crate::recorder::ElementType::{self, *};
use crate::recorder::{Number, RecordedArray};

const ALL_TYPES: [ElementType; 11] = [Bool, I8, I16, I32, I64, U8, U16, U32, U64, F32, F64];

/// The result does not depend on the order of the rows.
#[derive(Clone, Default)]
pub(super) struct RecordedTypes {
    /// Of the values with an element.
    types: TypeSet,
    /// Of those among them with an axis.
    array_types: TypeSet,
    empty_types: TypeSet,
    /// The types that would change a value of `add_values`.
    inexact_types: TypeSet,
}

#[derive(Clone, Copy, Default)]
struct TypeSet(u16);

impl RecordedTypes {
    pub fn add_type(&mut self, array: &RecordedArray) {
        if array.bytes.is_empty() {
            return self.empty_types.insert(array.element_type);
        }
        self.types.insert(array.element_type);
        if !array.shape.is_empty() {
            self.array_types.insert(array.element_type);
        }
    }

    pub fn is_mixed(&self) -> bool {
        self.types.0.count_ones() > 1
    }

    /// Call it for every row, after `add_type` for every row.
    pub fn add_values(&mut self, array: &RecordedArray) {
        for candidate in self.iter_candidates().filter(|it| *it != array.element_type) {
            if self.is_mixed()
                && !self.inexact_types.contains(candidate)
                && !array.iter_numbers().all(|number| is_exact(number, candidate))
            {
                self.inexact_types.insert(candidate);
            }
        }
    }

    /// Text is the last resort, as for integers above 2^53 beside NaN.
    pub fn choose_column_type(&self) -> ScalarType {
        let exact_type = self.iter_candidates().find(|it| !self.inexact_types.contains(*it));
        exact_type.map_or(ScalarType::Text, convert_type)
    }

    /// In the order of preference: the attribute's own type, and then the widest ones.
    fn iter_candidates(&self) -> impl Iterator<Item = ElementType> + use<> {
        let types = if self.types.0 == 0 { self.empty_types } else { self.types };
        // Python's own numbers have these types, so any other was chosen by the user.
        let chosen_types = types.remove_all([Bool, I64, F64]);
        let own_type =
            [types, chosen_types, self.array_types].into_iter().find_map(TypeSet::get_only);
        let has_float = types.contains(F32) || types.contains(F64);
        own_type.into_iter().chain(has_float.then_some(F64)).chain([I64, U64])
    }
}

impl TypeSet {
    fn insert(&mut self, element_type: ElementType) {
        self.0 |= 1 << element_type as u16;
    }

    fn remove_all(self, element_types: [ElementType; 3]) -> Self {
        Self(element_types.into_iter().fold(self.0, |bits, it| bits & !(1 << it as u16)))
    }

    fn contains(self, element_type: ElementType) -> bool {
        self.0 & 1 << element_type as u16 != 0
    }

    fn get_only(self) -> Option<ElementType> {
        ALL_TYPES.into_iter().find(|it| self.0 == 1 << *it as u16)
    }
}

fn is_exact(number: Number, element_type: ElementType) -> bool {
    let bit_count = 8 * element_type.get_byte_count();
    match (number, element_type) {
        (Number::Float(_), F64) => true,
        (Number::Float(float), F32) => float.is_nan() || f64::from(float as f32) == float,
        // The bits tell -0.0 from 0.
        (Number::Float(float), _) => {
            (float as i128 as f64).to_bits() == float.to_bits()
                && is_exact(Number::Integer(float as i128), element_type)
        }
        (Number::Integer(integer), F64) => integer as f64 as i128 == integer,
        (Number::Integer(integer), F32) => integer as f32 as i128 == integer,
        (Number::Integer(integer), Bool) => (0..2).contains(&integer),
        (Number::Integer(integer), U8 | U16 | U32 | U64) => (0..1 << bit_count).contains(&integer),
        (Number::Integer(integer), I8 | I16 | I32 | I64) => {
            (-1 << (bit_count - 1)..1 << (bit_count - 1)).contains(&integer)
        }
    }
}

fn convert_type(element_type: ElementType) -> ScalarType {
    let bit_count = 8 * element_type.get_byte_count() as i8;
    match element_type {
        Bool => ScalarType::Bool,
        I8 | I16 | I32 => ScalarType::SmallInteger { bit_count, is_signed: true },
        U8 | U16 | U32 => ScalarType::SmallInteger { bit_count, is_signed: false },
        I64 => ScalarType::Signed,
        U64 => ScalarType::Unsigned,
        F32 => ScalarType::Float32,
        F64 => ScalarType::Float,
    }
}

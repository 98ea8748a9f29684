//! Finds an integer sum or product that has wrapped around in a reduction.
//!
//! `combine` is compiled with the application's profile, in which `+` may wrap silently. So each
//! integer of a result is compared with the exact sum and product of that integer in the values. If
//! it has only their low bits, a call with the type's maximum shows whether `combine` wraps there.

use std::collections::BTreeMap;
use std::ops::Range;

use postcard::take_from_bytes;
use seqmail_core::turn::{Schema, SchemaKind};

/// A [`Schema`] without its strings, for a type that has integers.
pub(crate) struct OverflowCheck {
    nodes: Vec<(Kind, Vec<Option<u32>>)>,
}

#[derive(Clone, Copy)]
enum Kind {
    Integer(IntegerType),
    /// 128 bits, which are not checked.
    WideInteger,
    Fixed {
        byte_count: usize,
    },
    Text,
    Fields,
    Array {
        length: usize,
    },
    Option,
    Sequence,
    Map,
    Enum,
    Unknown,
}

#[derive(Clone, Copy)]
struct IntegerType {
    bit_count: u32,
    is_signed: bool,
}

/// What the values have at one path, and below it.
#[derive(Default)]
struct Totals<'a> {
    integer: Option<IntegerTotals<'a>>,
    /// By field, element or variant.
    members: Vec<Totals<'a>>,
    /// By the encoding of a map's key.
    entries: BTreeMap<&'a [u8], Totals<'a>>,
}

struct IntegerTotals<'a> {
    sum: i128,
    wrapped_product: i128,
    /// Its magnitude is capped above the range of any checked type.
    capped_product: i128,
    /// The first value with this integer, and its bytes there.
    sample: (&'a [u8], Range<usize>),
}

struct ValueReader<'a, 'c, F> {
    check: &'c OverflowCheck,
    value: &'a [u8],
    offset: usize,
    visit_integer: F,
}

const PRODUCT_CAP: i128 = 1 << 100;
/// With the maximum, its wrapped sum and product differ from each other and from any bitwise result.
const PROBE_OPERAND: i128 = 3;

impl OverflowCheck {
    /// Returns `None` if `schema` has no integer.
    pub fn new(schema: &Schema) -> Option<Self> {
        let nodes = Vec::from_iter(schema.nodes.iter().map(|node| {
            (Kind::from_schema(&node.kind), node.members.iter().map(|it| it.node_index).collect())
        }));
        nodes.iter().any(|(kind, _)| matches!(kind, Kind::Integer(_))).then_some(Self { nodes })
    }

    /// Describes the overflow in `result`, if it has one. `combine` returns `None` if it fails.
    pub fn find_overflow(
        &self,
        values: &[&[u8]],
        result: &[u8],
        combine: impl Fn(&[&[u8]]) -> Option<Vec<u8>>,
    ) -> Option<String> {
        let mut totals = Totals::default();
        for value in values {
            self.read_value(value, &mut totals, |totals, _, number, range| {
                let initial = || IntegerTotals::new((value, range));
                totals.get_or_insert_with(initial).add_number(number);
            })?;
        }
        let mut description = None;
        self.read_value(result, &mut totals, |totals, integer_type, number, _| {
            let Some(totals) = totals.as_ref().filter(|_| description.is_none()) else { return };
            let (maximum, sample) = (integer_type.get_maximum(), &totals.sample);
            let operations = [
                ("sum", totals.sum, totals.sum, maximum + PROBE_OPERAND),
                ("product", totals.capped_product, totals.wrapped_product, maximum * PROBE_OPERAND),
            ];
            for (name, exact, low_bits, probe_result) in operations {
                if number != exact
                    && number == integer_type.wrap_number(low_bits)
                    && self.probe_integer(sample, integer_type, &combine)
                        == Some(integer_type.wrap_number(probe_result))
                {
                    description =
                        Some(format!("a {name} of {integer_type} has wrapped around to {number}"));
                }
            }
        })?;
        description
    }

    /// Returns that integer of the result, if it is the maximum in one value and `PROBE_OPERAND` in another.
    fn probe_integer(
        &self,
        (sample, range): &(&[u8], Range<usize>),
        integer_type: IntegerType,
        combine: impl Fn(&[&[u8]]) -> Option<Vec<u8>>,
    ) -> Option<i128> {
        let [left, right] = [integer_type.get_maximum(), PROBE_OPERAND].map(|number| {
            [&sample[..range.start], &integer_type.encode_number(number), &sample[range.end..]]
                .concat()
        });
        let (result, mut totals, mut found) = (combine(&[&left, &right])?, Totals::default(), None);
        self.read_value(&left, &mut totals, |totals, _, _, own_range| {
            *totals =
                (own_range.start == range.start).then(|| IntegerTotals::new((&left, own_range)));
        })?;
        self.read_value(&result, &mut totals, |totals, _, number, _| {
            found = found.or(totals.is_some().then_some(number));
        })?;
        found
    }

    /// Returns `None` if a part of the value has an unknown structure.
    fn read_value<'a>(
        &self,
        value: &'a [u8],
        totals: &mut Totals<'a>,
        visit_integer: impl FnMut(&mut Option<IntegerTotals<'a>>, IntegerType, i128, Range<usize>),
    ) -> Option<()> {
        ValueReader { check: self, value, offset: 0, visit_integer }
            .read_node(Some(0), Some(totals))
    }
}

impl<'a, F: FnMut(&mut Option<IntegerTotals<'a>>, IntegerType, i128, Range<usize>)>
    ValueReader<'a, '_, F>
{
    /// Without `totals`, it skips the node.
    fn read_node(&mut self, index: Option<u32>, mut totals: Option<&mut Totals<'a>>) -> Option<()> {
        let ((kind, members), start) = (self.check.nodes.get(index? as usize)?, self.offset);
        let indexes = match *kind {
            Kind::Integer(integer_type) => {
                let number = match (integer_type.bit_count, integer_type.is_signed) {
                    (8, false) => self.read_scalar::<u8>()?.into(),
                    (8, true) => self.read_scalar::<i8>()?.into(),
                    (_, false) => self.read_scalar::<u64>()?.into(),
                    (_, true) => self.read_scalar::<i64>()?.into(),
                };
                if let Some(totals) = totals {
                    (self.visit_integer)(
                        &mut totals.integer,
                        integer_type,
                        number,
                        start..self.offset,
                    );
                }
                return Some(());
            }
            Kind::WideInteger => return self.read_scalar::<u128>().map(drop),
            Kind::Fixed { byte_count } => {
                self.offset += byte_count;
                return Some(());
            }
            Kind::Text => return self.read_scalar::<&[u8]>().map(drop),
            Kind::Map => {
                for _ in 0..self.read_scalar::<usize>()? {
                    let start = self.offset;
                    self.read_node(*members.first()?, None)?;
                    let key = self.value.get(start..self.offset)?;
                    let entry = totals.as_mut().map(|it| it.entries.entry(key).or_default());
                    self.read_node(*members.get(1)?, entry)?;
                }
                return Some(());
            }
            Kind::Unknown => return None,
            Kind::Fields => 0..members.len(),
            Kind::Array { length } => 0..length,
            Kind::Option | Kind::Sequence => 0..self.read_scalar()?,
            Kind::Enum => self.read_scalar::<usize>().map(|variant| variant..variant + 1)?,
        };
        let is_list = matches!(kind, Kind::Array { .. } | Kind::Sequence);
        let get_member = |index| members.get(if is_list { 0 } else { index }).copied();
        if is_list
            && let Some((Kind::Fixed { byte_count }, _)) =
                self.check.nodes.get(get_member(0)?? as usize)
        {
            self.offset += byte_count * indexes.len();
            return Some(());
        }
        // A `Deserialize` by hand may not follow its schema, and this length would then be arbitrary.
        if indexes.end > self.value.len() + members.len() {
            return None;
        } else if let Some(totals) = totals.as_mut().filter(|it| it.members.len() < indexes.end) {
            totals.members.resize_with(indexes.end, Totals::default);
        }
        for index in indexes {
            self.read_node(get_member(index)?, totals.as_mut().map(|it| &mut it.members[index]))?;
        }
        Some(())
    }

    fn read_scalar<T: serde::Deserialize<'a>>(&mut self) -> Option<T> {
        let (scalar, rest) = take_from_bytes(self.value.get(self.offset..)?).ok()?;
        self.offset = self.value.len() - rest.len();
        Some(scalar)
    }
}

impl<'a> IntegerTotals<'a> {
    fn new(sample: (&'a [u8], Range<usize>)) -> Self {
        Self { sum: 0, wrapped_product: 1, capped_product: 1, sample }
    }

    fn add_number(&mut self, number: i128) {
        self.sum += number;
        self.wrapped_product = self.wrapped_product.wrapping_mul(number);
        self.capped_product =
            self.capped_product.saturating_mul(number).clamp(-PRODUCT_CAP, PRODUCT_CAP);
    }
}

impl Kind {
    fn from_schema(kind: &SchemaKind) -> Self {
        match kind {
            SchemaKind::Scalar(name) => match name.as_str() {
                "bool" => Self::Fixed { byte_count: 1 },
                "f32" => Self::Fixed { byte_count: 4 },
                "f64" => Self::Fixed { byte_count: 8 },
                "char" | "String" => Self::Text,
                "u128" | "i128" => Self::WideInteger,
                _ => name[1..].parse().map_or(Self::Unknown, |bit_count| {
                    Self::Integer(IntegerType { bit_count, is_signed: name.starts_with('i') })
                }),
            },
            SchemaKind::Option => Self::Option,
            SchemaKind::Sequence => Self::Sequence,
            SchemaKind::Map => Self::Map,
            SchemaKind::Fields => Self::Fields,
            SchemaKind::Enum => Self::Enum,
            SchemaKind::Array(length) => Self::Array { length: *length as usize },
            SchemaKind::Buffer => Self::Unknown,
        }
    }
}

impl IntegerType {
    fn get_maximum(self) -> i128 {
        (1 << (self.bit_count - u32::from(self.is_signed))) - 1
    }

    fn wrap_number(self, number: i128) -> i128 {
        let low_bits = number & ((1 << self.bit_count) - 1);
        if low_bits > self.get_maximum() { low_bits - (1 << self.bit_count) } else { low_bits }
    }

    /// `number` is positive and within the type.
    fn encode_number(self, number: i128) -> Vec<u8> {
        let bytes = match (self.bit_count, self.is_signed) {
            (8, _) => postcard::to_stdvec(&(number as u8)),
            (_, false) => postcard::to_stdvec(&(number as u64)),
            (_, true) => postcard::to_stdvec(&(number as i64)),
        };
        bytes.expect("an integer has an encoding")
    }
}

impl std::fmt::Display for IntegerType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}{}", if self.is_signed { 'i' } else { 'u' }, self.bit_count)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde::Serialize;
    use serde::de::DeserializeOwned;

    use super::*;
    use crate::Payload;

    fn find_overflow<T: Serialize + DeserializeOwned>(
        values: &[T],
        combine: fn(T, T) -> T,
    ) -> Option<String> {
        let combine_all = |values: &[&[u8]]| {
            let values = values.iter().map(|bytes| postcard::from_bytes(bytes).unwrap());
            postcard::to_stdvec(&values.reduce(combine)?).ok()
        };
        let values = Vec::from_iter(values.iter().map(|it| postcard::to_stdvec(it).unwrap()));
        let values = Vec::from_iter(values.iter().map(Vec::as_slice));
        let check = OverflowCheck::new(&T::trace_payload_schema().unwrap())?;
        check.find_overflow(&values, &combine_all(&values)?, combine_all)
    }

    #[test]
    fn overflow_is_found_in_any_member() {
        type Value = (Vec<f32>, String, Option<Result<u128, BTreeMap<char, Vec<i16>>>>);
        let build_value = |keys: &str| -> Value {
            let counts = keys.chars().map(|key| (key, vec![1, -20_000]));
            (vec![0.5; keys.len()], keys.to_owned(), Some(Err(counts.collect())))
        };
        let merge = |mut left: Value, right: Value| {
            let Some(Err(counts)) = &mut left.2 else { unreachable!() };
            for (key, others) in right.2.unwrap().unwrap_err() {
                let counts = counts.entry(key).or_insert(vec![0, 0]).iter_mut();
                counts.zip(others).for_each(|(count, other)| *count = count.wrapping_add(other));
            }
            (left.0, left.1 + &right.1, left.2)
        };
        assert_eq!(find_overflow(&["ab", "c"].map(build_value), merge), None);
        let description = find_overflow(&["bd", "abc"].map(build_value), merge);
        assert_eq!(description.unwrap(), "a sum of i16 has wrapped around to 25536");
        assert!(find_overflow(&[1 << 40; 4], u64::wrapping_mul).unwrap().contains("product"));
        assert!(find_overflow(&[128, 128], u8::wrapping_add).is_some());
        assert_eq!(find_overflow(&[128, 128], |left: u8, right| left ^ right), None);
    }

    #[test]
    #[should_panic(expected = "the overflow is missed")]
    fn overflow_is_found_in_a_merge_of_sparse_lists() {
        let merge = |left: Vec<(u8, u16)>, right| {
            let mut counts = BTreeMap::from_iter(left);
            for (bin, count) in right {
                let total = counts.entry(bin).or_default();
                *total = total.wrapping_add(count);
            }
            Vec::from_iter(counts)
        };
        let values = [vec![(0, 1), (5, 40_000)], vec![(5, 40_000)]];
        assert!(find_overflow(&values, merge).is_some(), "the overflow is missed");
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 2000,
            rng_seed: prop::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn only_a_wrapped_result_is_reported(values in prop::collection::vec(any::<i8>(), 2..6)) {
            let numbers = || values.iter().map(|it| i64::from(*it));
            for (combine, exact) in [
                (i8::wrapping_add as fn(i8, i8) -> i8, numbers().sum::<i64>()),
                (i8::wrapping_mul, numbers().product()),
            ] {
                prop_assert_eq!(find_overflow(&values, combine).is_some(), i8::try_from(exact).is_err());
            }
            let add_modulo = |left, right| ((i16::from(left) + i16::from(right)) % 101) as i8;
            let others: [fn(i8, i8) -> i8; 6] =
                [i8::max, i8::saturating_add, i8::saturating_mul, |a, b| a ^ b, |a, b| a | b, add_modulo];
            for combine in others {
                prop_assert_eq!(find_overflow(&values, combine), None);
            }
        }
    }
}

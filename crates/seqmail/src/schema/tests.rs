use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU32;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::trace_schema;
use crate::{EventFunction, EventSourced, Payload, State, TrackedBuffer};

macro_rules! define_types {
    ($($item:item)*) => {$(
        #[allow(dead_code)]
        #[derive(Serialize, Deserialize)]
        $item
    )*};
}

define_types! {
    struct Pair<A, B> { first: A, second: B }
    struct Swapped { second: u64, first: u64 }
    struct Renamed { #[serde(alias = "first")] left: u64, second: u64 }
    struct Extended { first: u64, second: u64, third: u64 }
    struct Cached { first: u64, #[serde(skip)] cache: u64, second: u64 }
    enum Original<T> { Deposit(u32), Withdraw { amount: T } }
    enum Appended { Deposit(u32), Withdraw { amount: u32 }, Charge(u32) }
    enum Inserted { Charge(u32), Deposit(u32), Withdraw { amount: u32 } }
    enum Aliased { #[serde(alias = "Deposit")] Add(u32), Withdraw { amount: u32 } }
    enum Tree<T> { Branch(Box<Tree<T>>, Vec<Tree<T>>), Leaf(T) }
    enum Variants<T> { First { value: u8 }, Second { value: T } }
    enum SkippedFirst { #[serde(skip)] Updating, Training, Frozen }
    enum SkippedLast { Training, Frozen, #[serde(skip)] Updating }
    enum Versions { First(u32), Second(u32) }
    #[serde(try_from = "String")] struct Rejected(String);
    #[serde(try_from = "f64")] struct Rate(f64);
    #[serde(from = "Versions")] enum Converted { First(u32), Second(u32) }
}

impl TryFrom<String> for Rejected {
    type Error = &'static str;

    fn try_from(_: String) -> Result<Self, Self::Error> {
        Err("no text is valid")
    }
}

impl TryFrom<f64> for Rate {
    type Error = &'static str;

    fn try_from(value: f64) -> Result<Self, Self::Error> {
        (0.0 < value && value < 1.0).then_some(Self(value)).ok_or("the rate is not between 0 and 1")
    }
}

impl From<Versions> for Converted {
    fn from((Versions::First(value) | Versions::Second(value)): Versions) -> Self {
        Self::First(value)
    }
}

struct Unchanged<T>(T);

impl<T: bytemuck::Pod> EventFunction for Unchanged<T> {
    type Element = T;
    type Event = ();

    fn apply_event(_: &mut [T], (): &()) {}
}

fn compare<Old, New>() -> Option<String>
where
    Old: Serialize + DeserializeOwned,
    New: Serialize + DeserializeOwned,
{
    trace_schema::<Old>().unwrap().find_difference(&trace_schema::<New>().unwrap())
}

#[track_caller]
fn check_difference(difference: Option<String>, expected: &str) {
    assert!(difference.as_ref().is_some_and(|text| text.ends_with(expected)), "{difference:?}");
}

#[test]
fn changes_that_keep_each_stored_value_are_accepted() {
    type Base = Pair<u64, u64>;
    assert_eq!(compare::<Base, Renamed>(), None);
    assert_eq!(compare::<Base, Cached>(), None);
    assert_eq!(compare::<Base, (u64, u64)>(), None);
    assert_eq!(compare::<Pair<u16, i32>, Pair<u128, i64>>(), None);
    assert_eq!(compare::<Original<u32>, Appended>(), None);
    assert_eq!(compare::<Original<u32>, Aliased>(), None);
    assert_eq!(compare::<Tree<u32>, Tree<u64>>(), None);
    assert_eq!(compare::<HashMap<String, u8>, BTreeMap<String, u8>>(), None);
    assert_eq!(compare::<bytes::Bytes, Vec<u8>>(), None);
    assert_eq!(compare::<u64, (u64,)>(), None);
}

#[test]
fn changes_that_misread_a_stored_value_are_named() {
    type Base = Pair<u64, u64>;
    check_difference(compare::<Base, Pair<u64, i64>>(), ".second was u64, and is i64");
    check_difference(compare::<Base, Swapped>(), "has the field second where it had first");
    check_difference(compare::<Base, Extended>(), "had 2 fields, and has 3");
    check_difference(compare::<Original<u32>, Inserted>(), "variant Charge where it had Deposit");
    check_difference(compare::<Appended, Original<u32>>(), "had 3 variants, and has 2");
    check_difference(compare::<Original<f32>, Appended>(), "::Withdraw.amount was f32, and is u32");
    check_difference(compare::<Tree<u32>, Tree<i32>>(), "::Leaf was u32, and is i32");
    check_difference(compare::<Variants<u8>, Variants<i8>>(), "Second.value was u8, and is i8");
    check_difference(compare::<u8, u16>(), "was u8, and is u16");
    check_difference(compare::<u64, u32>(), "was u64, and is u32");
    check_difference(compare::<Option<u8>, Vec<u8>>(), "was an Option, and is a sequence");
    check_difference(compare::<HashMap<u8, u8>, HashMap<u8, i8>>(), "[] was u8, and is i8");
    check_difference(compare::<[f32; 2], [f32; 3]>(), "had 2 fields, and has 3");
}

#[test]
fn each_instance_of_a_generic_type_is_traced() {
    let difference = compare::<(Range<u8>, Range<u32>), (Range<u8>, Range<i32>)>();
    check_difference(difference, ".1.start was u32, and is i32");
}

#[test]
fn members_after_a_validated_one_are_traced() {
    let difference = compare::<Pair<Rejected, u64>, Pair<Rejected, i64>>();
    check_difference(difference, ".second was u64, and is i64");
    check_difference(compare::<(NonZeroU32, u8), (NonZeroU32, i8)>(), ".1 was u8, and is i8");
}

#[test]
fn elements_of_buffers_cannot_change() {
    let expected = "was u32, and is u64";
    check_difference(compare::<TrackedBuffer<u32>, TrackedBuffer<u64>>(), expected);
    type Sourced<T> = EventSourced<Unchanged<T>>;
    check_difference(compare::<Sourced<u32>, Sourced<u64>>(), expected);
    assert!(compare::<Vec<u32>, TrackedBuffer<u32>>().is_some());
    assert!(compare::<TrackedBuffer<u32>, Sourced<u32>>().is_some());
}

#[test]
fn skipped_variant_before_another_is_found_at_any_depth() {
    let errors = [
        trace_schema::<SkippedFirst>(),
        trace_schema::<Pair<NonZeroU32, Vec<Option<SkippedFirst>>>>(),
        trace_schema::<Pair<TrackedBuffer<f32>, Original<HashMap<String, SkippedFirst>>>>(),
        trace_schema::<Tree<SkippedFirst>>(),
    ];
    for error in errors.map(|result| result.unwrap_err().to_string()) {
        assert!(error.contains("#[serde(skip)] precedes the variant"), "{error}");
    }
    assert!(trace_schema::<(SkippedLast, Converted)>().is_ok());
}

#[test]
fn skipped_variant_beside_a_validated_field_is_found_in_each_value() {
    trace_schema::<Pair<Rate, Vec<SkippedFirst>>>().unwrap();
    let mut value = Pair { first: Rate(0.1), second: Vec::new() };
    value.save(&mut Vec::new()).unwrap();
    value.second.push(SkippedFirst::Training);
    for result in [value.save(&mut Vec::new()), value.encode_with(|_| ())] {
        let error = result.unwrap_err().to_string();
        assert!(error.contains("#[serde(skip)] precedes the variant Training"), "{error}");
    }

    trace_schema::<(Rate, SkippedLast, Aliased, Converted)>().unwrap();
    let valid =
        (Rate(0.1), SkippedLast::Frozen, Aliased::Withdraw { amount: 1 }, Converted::Second(1));
    let mut bytes = Vec::new();
    valid.save(&mut bytes).unwrap();
    assert_eq!(bytes, postcard::to_stdvec(&valid).unwrap());
}

#[test]
fn elements_after_a_large_one_are_traced() {
    type Matrix = [[u32; 32]; 32];
    check_difference(compare::<(Matrix, u8), (Matrix, i8)>(), ".1 was u8, and is i8");
    // The made-up value of zeros is infinitely deep.
    check_difference(compare::<(Tree<u8>, u8), (Tree<u8>, i8)>(), ".1 was u8, and is i8");
}

#[test]
fn derived_type_cannot_follow_one_by_hand() {
    struct Migrated;

    impl State for Migrated {
        fn save(&self, _: &mut Vec<u8>) -> Result<(), crate::CodecError> {
            Ok(())
        }

        fn load(_: &[u8]) -> Result<Self, crate::CodecError> {
            Ok(Self)
        }
    }

    let (derived, by_hand) =
        (u64::trace_state_schema().unwrap(), Migrated::trace_state_schema().unwrap());
    assert_eq!(derived.find_difference(&by_hand), None);
    check_difference(by_hand.find_difference(&derived), "was encoded by hand, and is derived");
}

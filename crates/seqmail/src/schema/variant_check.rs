//! Finds an enum that decodes its own variants as others.
//!
//! `derive(Serialize)` counts a variant with `#[serde(skip)]`, and `derive(Deserialize)` does not. A
//! value with the last variant of such an enum is therefore encoded with an index that does not decode.

use std::collections::{BTreeSet, VecDeque};
use std::panic::catch_unwind;

use seqmail_core::turn::{Schema, SchemaKind, SchemaNode};

use crate::CodecError;

/// Beyond this depth outside its path, a sample has empty containers, so that recursion ends.
const MAX_FILLED_DEPTH: usize = 4;
const FILLERS: [u8; 2] = [0, 1];
const MAX_DEPTH: usize = 64;
const MAX_SAMPLE_BYTES: usize = 1 << 20;

/// The encoding of a made-up value.
struct Sample<'a> {
    schema: &'a Schema,
    /// Each integer and length. A type that rejects 0 usually accepts 1, as an `ndarray` does.
    filler: u8,
    bytes: Vec<u8>,
    /// The offset and the name of each variant.
    variants: Vec<(usize, &'a str)>,
}

/// `encode_again` decodes a value and returns its encoding. Returns whether a sample has verified
/// each enum, which fails if another field rejects the samples.
pub(super) fn check_variants(
    schema: &Schema,
    encode_again: fn(&[u8]) -> Option<Vec<u8>>,
) -> Result<bool, CodecError> {
    let encode_again = |bytes: &[u8]| catch_unwind(|| encode_again(bytes)).ok().flatten();
    // Returns `None` if the sample is inconclusive, or else the name of the shifted variant, if any.
    let check_sample = |path: &[usize], filler| {
        let sample = Sample::build(schema, path, filler)?;
        let bytes = encode_again(&sample.bytes)?;
        if bytes == sample.bytes {
            return Some(Ok(()));
        }
        let offset = sample.bytes.iter().zip(&bytes).position(|(left, right)| left != right)?;
        let (_, name) = sample.variants.iter().find(|variant| variant.0 == offset)?;
        // A conversion such as `serde(from)` may change the variant on purpose.
        encode_again(&bytes).is_none().then_some(Err(*name))
    };
    let mut is_verified = true;
    for path in list_last_variant_paths(schema) {
        let result = FILLERS.into_iter().find_map(|filler| check_sample(&path, filler));
        let result = result.transpose();
        is_verified &= result.map_err(|name| describe_shift(&schema.type_name, name))?.is_some();
    }
    Ok(is_verified)
}

/// Iterates over the encodings of made-up values, which the type may reject.
pub(crate) fn iter_samples(schema: &Schema) -> impl Iterator<Item = Vec<u8>> {
    FILLERS.into_iter().filter_map(|filler| Some(Sample::build(schema, &[], filler)?.bytes))
}

pub(super) fn describe_shift(type_name: &str, variant_name: &str) -> CodecError {
    CodecError::new(format!(
        "{type_name} would be decoded as another value, because a variant with #[serde(skip)] \
         precedes the variant {variant_name}; move each skipped variant to the end of its enum"
    ))
}

/// A path is a list of member indexes.
fn list_last_variant_paths(schema: &Schema) -> Vec<Vec<usize>> {
    let (mut paths, mut visited) = (Vec::new(), BTreeSet::new());
    let mut pending = VecDeque::from([(Some(0), Vec::new())]);
    while let Some((node_index, path)) = pending.pop_front() {
        let node = schema.get_node(node_index).filter(|_| visited.insert(node_index));
        let Some(SchemaNode { kind, members }) = node else { continue };
        for (index, member) in members.iter().enumerate() {
            let path = [&path[..], &[index]].concat();
            if *kind == SchemaKind::Enum && index + 1 == members.len() {
                paths.push(path.clone());
            }
            pending.push_back((member.node_index, path));
        }
    }
    paths
}

impl<'a> Sample<'a> {
    fn build(schema: &'a Schema, path: &[usize], filler: u8) -> Option<Self> {
        let mut sample = Self { schema, filler, bytes: Vec::new(), variants: Vec::new() };
        sample.append_value(Some(0), path, 0).map(|()| sample)
    }

    fn append_value(&mut self, index: Option<u32>, path: &[usize], depth: usize) -> Option<()> {
        let is_bounded = depth < MAX_DEPTH && self.bytes.len() < MAX_SAMPLE_BYTES;
        let SchemaNode { kind, members } = self.schema.get_node(index).filter(|_| is_bounded)?;
        let mut indexes = 0..members.len();
        match kind {
            SchemaKind::Scalar(name) => match name.as_str() {
                "f32" => self.bytes.extend(f32::from(self.filler).to_le_bytes()),
                "f64" => self.bytes.extend(f64::from(self.filler).to_le_bytes()),
                "char" | "String" => self.bytes.extend([1, b'a']),
                _ => self.bytes.push(self.filler),
            },
            SchemaKind::Option | SchemaKind::Sequence | SchemaKind::Map => {
                let is_filled = self.filler > 0 && *kind != SchemaKind::Option;
                let has_element = !path.is_empty() || is_filled && depth < MAX_FILLED_DEPTH;
                self.bytes.push(has_element.into());
                indexes.end *= usize::from(has_element);
            }
            SchemaKind::Enum => {
                let variant = path.first().copied().unwrap_or(0);
                self.variants.push((self.bytes.len(), members.get(variant)?.names.first()?));
                self.bytes.extend(postcard::to_stdvec(&variant).ok()?);
                indexes = variant..variant + 1;
            }
            SchemaKind::Array(length) => {
                let (index, path) = (members.first()?.node_index, path.get(1..).unwrap_or(&[]));
                return (0..*length).try_for_each(|_| self.append_value(index, path, depth + 1));
            }
            SchemaKind::Fields | SchemaKind::Buffer => {}
        }
        indexes.try_for_each(|index| match path {
            [first, rest @ ..] if *first == index => {
                self.append_value(members[index].node_index, rest, depth)
            }
            _ => self.append_value(members[index].node_index, &[], depth + 1),
        })
    }
}

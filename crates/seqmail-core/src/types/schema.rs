//! The structure of an encoded type, and whether one type reads the bytes of another.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;

use serde::{Deserialize, Serialize};

/// A graph whose root is node 0. Without nodes, the application interprets the bytes itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Only for error messages.
    pub type_name: String,
    pub nodes: Vec<SchemaNode>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaNode {
    pub kind: SchemaKind,
    pub members: Vec<SchemaMember>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaKind {
    /// Such as `u32`, or a language binding's name of a format.
    Scalar(String),
    Option,
    Sequence,
    Map,
    /// A struct, a tuple or the unit type.
    Fields,
    Enum,
    /// Its member is stored as memory, so not even an integer can be widened.
    Buffer,
    /// A tuple of this length that is too long to list. One member stands for all.
    Array(u64),
}

/// A field, a variant, or the elements of a container.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaMember {
    /// The name and its aliases. A position has none.
    pub names: Vec<String>,
    /// `None` if the member's structure is unknown.
    pub node_index: Option<u32>,
}

/// Within a list, `postcard` encodes a number in the same bytes.
const WIDENINGS: [[&str; 4]; 2] = [["u16", "u32", "u64", "u128"], ["i16", "i32", "i64", "i128"]];

impl Schema {
    /// For a format that reads only values of an equal `name`.
    pub fn from_scalar(type_name: String, name: String) -> Self {
        let node = SchemaNode { kind: SchemaKind::Scalar(name), members: Vec::new() };
        Self { type_name, nodes: vec![node] }
    }

    pub fn get_node(&self, index: Option<u32>) -> Option<&SchemaNode> {
        self.nodes.get(index? as usize)
    }

    /// Describes a difference by which `next` would misread or reject a value of `self`.
    pub fn find_difference(&self, next: &Self) -> Option<String> {
        // A migration by hand leaves idle actors in every earlier encoding, and adds its own.
        if self.nodes.is_empty() && !next.nodes.is_empty() {
            return Some(format!("{} was encoded by hand, and is derived", next.type_name));
        }
        let mut visited = BTreeSet::new();
        let mut pending = VecDeque::from([((Some(0), Some(0), false), next.type_name.clone())]);
        while let Some((pair @ (old_index, new_index, is_memory), path)) = pending.pop_front() {
            let nodes = self.get_node(old_index).zip(next.get_node(new_index));
            let Some((old, new)) = nodes.filter(|_| visited.insert(pair)) else { continue };
            if old.kind != new.kind {
                match (old.get_only_field(), new.get_only_field()) {
                    (Some(field), _) => pending.push_back(((field, new_index, is_memory), path)),
                    (_, Some(field)) => pending.push_back(((old_index, field, is_memory), path)),
                    _ if !is_memory && old.kind.is_widened_by(&new.kind) => {}
                    _ => return Some(format!("{path} was {}, and is {}", old.kind, new.kind)),
                }
                continue;
            }
            if let Some(difference) = old.compare_members(new) {
                return Some(format!("{path} {difference}"));
            }
            let is_memory = is_memory || old.kind == SchemaKind::Buffer;
            for (index, members) in old.members.iter().zip(&new.members).enumerate() {
                let path = match (&new.kind, members.1.names.first()) {
                    (SchemaKind::Fields, Some(name)) => format!("{path}.{name}"),
                    (SchemaKind::Fields, None) => format!("{path}.{index}"),
                    (SchemaKind::Enum, Some(name)) => format!("{path}::{name}"),
                    (SchemaKind::Sequence | SchemaKind::Map | SchemaKind::Array(_), _) => {
                        format!("{path}[]")
                    }
                    _ => path.clone(),
                };
                pending.push_back(((members.0.node_index, members.1.node_index, is_memory), path));
            }
        }
        None
    }
}

impl SchemaNode {
    /// A struct of one field has that field's encoding.
    fn get_only_field(&self) -> Option<Option<u32>> {
        match (&self.kind, &self.members[..]) {
            (SchemaKind::Fields, [field]) => Some(field.node_index),
            _ => None,
        }
    }

    fn compare_members(&self, next: &Self) -> Option<String> {
        let is_enum = self.kind == SchemaKind::Enum;
        let noun = if is_enum { "variant" } else { "field" };
        for (old, new) in self.members.iter().zip(&next.members) {
            if let Some((old_name, new_name)) = old.names.first().zip(new.names.first())
                && !old.names.iter().any(|name| new.names.contains(name))
            {
                return Some(format!("has the {noun} {new_name} where it had {old_name}"));
            }
        }
        let (old_count, new_count) = (self.members.len(), next.members.len());
        let is_readable = old_count == new_count || is_enum && old_count < new_count;
        (!is_readable).then(|| format!("had {old_count} {noun}s, and has {new_count}"))
    }
}

impl SchemaKind {
    fn is_widened_by(&self, next: &Self) -> bool {
        let (Self::Scalar(old), Self::Scalar(new)) = (self, next) else { return false };
        (WIDENINGS.iter()).any(|names| names.iter().skip_while(|it| *it != old).any(|it| it == new))
    }
}

impl fmt::Display for SchemaKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Scalar(name) => name,
            Self::Array(length) => return write!(formatter, "an array of {length} elements"),
            Self::Option => "an Option",
            Self::Sequence => "a sequence",
            Self::Map => "a map",
            Self::Fields => "a struct or tuple",
            Self::Enum => "an enum",
            Self::Buffer => "a TrackedBuffer or EventSourced",
        })
    }
}

//! Which part of a rendered row a column holds.

use std::borrow::Cow;

use serde_json::{Map, Value};

use crate::render::{CLASS_KEY, KEY_TYPES_KEY, parse_typed_array};

#[derive(Debug)]
pub(super) struct ColumnSource {
    /// The names that lead to the field.
    pub path: Vec<String>,
    pub property: Property,
}

/// A field has a column besides its `Value` only if different values would otherwise be equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Property {
    Value,
    /// The keys of an object.
    Keys,
    Class,
    KeyTypes,
    /// The shape of each empty array, by its JSON pointer. An empty Parquet list has no inner axes.
    EmptyShapes,
}

impl From<Property> for ColumnSource {
    fn from(property: Property) -> Self {
        Self { path: Vec::new(), property }
    }
}

impl ColumnSource {
    pub fn format_name(&self) -> String {
        let name = if self.path.is_empty() { "value".to_owned() } else { self.path.join(".") };
        match self.property {
            Property::Value => name,
            Property::Class => name + ".$class",
            Property::KeyTypes => name + ".$key_types",
            Property::Keys => name + ".$keys",
            Property::EmptyShapes => name + ".$empty_shapes",
        }
    }

    pub fn extract_cell<'a>(&self, row: &'a Value) -> Cow<'a, Value> {
        let field = self.path.iter().fold(row, |value, name| &value[name]);
        match self.property {
            Property::Value => Cow::Borrowed(field),
            Property::Class => Cow::Borrowed(&field[CLASS_KEY]),
            Property::KeyTypes => Cow::Borrowed(&field[KEY_TYPES_KEY]),
            Property::Keys => Cow::Owned(field.as_object().map_or(Value::Null, |fields| {
                iter_fields(fields).map(|(name, _)| name.clone()).collect()
            })),
            Property::EmptyShapes => {
                let mut shapes = Map::new();
                collect_empty_shapes(field, "#", &mut shapes);
                Cow::Owned(if shapes.is_empty() { Value::Null } else { shapes.into() })
            }
        }
    }
}

pub(super) fn iter_fields(object: &Map<String, Value>) -> impl Iterator<Item = (&String, &Value)> {
    object.iter().filter(|(name, _)| *name != CLASS_KEY && *name != KEY_TYPES_KEY)
}

fn collect_empty_shapes(value: &Value, pointer: &str, shapes: &mut Map<String, Value>) {
    if let Some(array) = parse_typed_array(value).filter(|array| array.shape.contains(&0.into())) {
        shapes.insert(pointer.to_owned(), array.shape.into());
    }
    for (index, element) in value.as_array().into_iter().flatten().enumerate() {
        if element.is_array() || element.is_object() {
            collect_empty_shapes(element, &format!("{pointer}/{index}"), shapes);
        }
    }
}

//! Bounds the fields and the columns of a table, even if each row has keys of its own.

use serde_json::Value;

use super::{Kind, MAX_FIELD_COUNT, Shape};

/// The writer keeps metadata for each column of each row group. Beyond this, wide fields are maps.
const MAX_COLUMN_COUNT: usize = 4096;
/// With more nested fields than this, maps are decided before the last row. Each costs up to 1 KiB.
const MAX_TRACKED_FIELD_COUNT: usize = 1 << 16;

#[derive(Default)]
pub struct RowShape {
    shape: Shape,
    /// The nested fields that the last `collapse_maps` has left.
    kept_field_count: usize,
}

impl RowShape {
    pub fn add_row(&mut self, row: &Value) {
        self.shape.add_value(row);
        if self.shape.count_fields() > MAX_TRACKED_FIELD_COUNT + self.kept_field_count {
            self.shape.collapse_maps();
            self.shape.limit_columns();
            self.kept_field_count = self.shape.count_fields();
        }
    }

    pub(in crate::export) fn finish(mut self) -> Shape {
        self.shape.limit_columns();
        self.shape
    }
}

impl Shape {
    /// Frees the nested fields that would be part of a JSON column if no further row came.
    fn collapse_maps(&mut self) {
        match &mut self.kind {
            Kind::Object(shapes) => {
                for shape in shapes.values_mut() {
                    shape.collapse_maps();
                    if shape.list_columns().len() > MAX_FIELD_COUNT {
                        shape.mark_mixed();
                    }
                }
                self.field_count = shapes.values().map(|shape| shape.count_fields() + 1).sum();
            }
            Kind::List(element, _) if element.count_fields() > 0 => self.mark_mixed(),
            _ => {}
        }
    }

    /// Makes the widest fields of a row maps, until the table has at most `MAX_COLUMN_COUNT` columns.
    fn limit_columns(&mut self) {
        let Kind::Object(shapes) = &mut self.kind else { return };
        let mut fields = Vec::from_iter(shapes.values_mut().map(|shape| {
            let column_count = shape.list_columns().len();
            (if column_count > MAX_FIELD_COUNT { 1 } else { column_count.max(1) }, shape)
        }));
        fields.sort_by_key(|(column_count, _)| *column_count);
        let mut total: usize = fields.iter().map(|(column_count, _)| column_count).sum();
        while total > MAX_COLUMN_COUNT
            && let Some((column_count, shape)) = fields.pop()
        {
            total -= column_count - 1;
            self.field_count -= shape.count_fields();
            shape.mark_mixed();
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::ScalarType::Float;
    use super::super::tests::infer_columns;
    use super::*;

    #[test]
    fn keys_that_differ_between_rows_take_bounded_memory() {
        let (mut shape, mut random) = (RowShape::default(), fastrand::Rng::with_seed(1));
        for _ in 0..20_000 {
            let nest = |value, _| json!({random.lowercase().to_string(): value});
            let trie = (0..12).fold(json!(1), nest);
            shape.add_row(&json!({"list": [trie], "model": {"rate": 0.5, "trie": trie}}));
            assert!(shape.shape.count_fields() < 2 * MAX_TRACKED_FIELD_COUNT);
        }
        let columns = shape.finish().list_columns();
        assert!(columns.iter().any(|(source, _)| source.path == ["model", "rate"]));
    }

    #[test]
    fn widest_fields_of_a_table_with_too_many_columns_are_maps() {
        let row = |index: usize| json!({(index / 200).to_string(): {(index % 200).to_string(): 1}});
        let narrow_row = json!({"pose": {"x": 0.5}});
        let columns = infer_columns(&Vec::from_iter((0..40_000).map(row).chain([narrow_row])));
        assert!(columns.len() <= MAX_COLUMN_COUNT);
        assert!(columns.contains(&("pose.x".into(), Float, 0)));
    }
}

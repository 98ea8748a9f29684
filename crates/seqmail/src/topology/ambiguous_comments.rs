//! Comments that are also valid text ids, since pandas and spreadsheets do not quote a marker.
//!
//! `# B,D` may be a disabled edge, and `% body fat,BMI` an edge. The marker starts a comment only if
//! the id occurs elsewhere in the file without it, and never with it.

use std::collections::{HashMap, HashSet};

use super::TopologyError;
use super::lines::{Line, quote_text};
use super::text_ids::IdInterner;

#[derive(Default)]
pub struct AmbiguousComments {
    /// The first row of each pair of an id without its comment marker and the id with it.
    rows: HashMap<[String; 2], Line>,
    /// The ids that have occurred only before a comment.
    unconfirmed_ids: HashSet<String>,
}

impl AmbiguousComments {
    /// Call before the ids of `row` are added to `ids`.
    pub fn add_row(&mut self, row: &Line, bare_id: String, marked_id: String, ids: &IdInterner) {
        if !ids.contains(&bare_id) {
            self.unconfirmed_ids.insert(bare_id.clone());
        }
        self.rows.entry([bare_id, marked_id]).or_insert_with(|| row.clone());
    }

    /// Records that `id` has occurred without a comment after it.
    pub fn confirm_id(&mut self, id: &[u8]) {
        if !self.unconfirmed_ids.is_empty() {
            self.unconfirmed_ids.remove(&*String::from_utf8_lossy(id));
        }
    }

    pub fn check_ids(&self, ids: &IdInterner) -> Result<(), TopologyError> {
        let rows = self.rows.iter().filter(|([bare_id, marked_id], _)| {
            self.unconfirmed_ids.contains(bare_id) || ids.contains(marked_id)
        });
        rows.min_by_key(|(_, row)| row.number).map_or(Ok(()), |([_, marked_id], row)| {
            Err(row.build_error(format!(
                "{} may be an id or have a comment; quote the id, as pandas does with \
                 `quoting=csv.QUOTE_NONNUMERIC`, or remove the comment",
                quote_text(marked_id.as_bytes())
            )))
        })
    }
}

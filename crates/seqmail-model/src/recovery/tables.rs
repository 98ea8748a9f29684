//! Shares tables between states, and merges the states that differ only in version numbers.

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use seqmail_core::format::encode_value;
use seqmail_core::format::peer::ControlReport;
use seqmail_core::id::NodeId;
use seqmail_core::placement::Table;
use seqmail_core::rules::compute_next_table;

use super::state::State;

/// A table that is cheap to clone and to hash.
#[derive(Clone, Debug, PartialEq)]
pub struct SharedTable {
    digest: u64,
    table: Arc<Table>,
}

/// A table's digest, and the encoded arguments of a function of that table.
type CacheKey = (u64, Vec<u8>);

thread_local! {
    /// Far more states exist than tables.
    static DERIVED_TABLES: RefCell<HashMap<CacheKey, Option<SharedTable>>> = RefCell::default();
}

impl SharedTable {
    pub fn new(table: Table) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(&encode_value(&table));
        Self { digest: hasher.finish(), table: Arc::new(table) }
    }

    /// Returns `None` if the production planner changes nothing.
    pub fn plan_next(&self, reports: &[ControlReport], evicted: Option<NodeId>) -> Option<Self> {
        self.derive_table(encode_value(&("plan", reports, evicted)), || {
            compute_next_table(self, &Vec::from_iter(reports), evicted)
        })
    }

    /// Like `plan_next`, for an earlier release, in which a shard keeps one witness while that is fit.
    pub fn plan_with_one_witness(
        &self,
        reports: &[ControlReport],
        evicted: Option<NodeId>,
    ) -> Option<Self> {
        self.derive_table(encode_value(&("one witness", reports, evicted)), || {
            let mut next = compute_next_table(self, &Vec::from_iter(reports), evicted)?;
            for (entry, previous) in next.assignments.iter_mut().zip(&self.assignments) {
                let is_fit = |id: NodeId| {
                    next.members.get(&id) == self.members.get(&id) && !entry.complete.contains(&id)
                };
                if previous.witnesses.change_version.is_none()
                    && previous.witnesses.current[0].is_some_and(|id| is_fit(id) && self.is_up(id))
                {
                    entry.witnesses = previous.witnesses.clone();
                }
                entry.witnesses.current[1] = None;
            }
            (Table { version: self.version, ..next.clone() } != **self).then_some(next)
        })
    }

    fn renumber_versions(&mut self, versions: &[u64]) {
        let renumbered = self.derive_table(encode_value(&("renumber", versions)), || {
            let mut table = Table::clone(self);
            let Table { version, members, assignments, recovery, .. } = &mut table;
            let fields = [version, &mut recovery.query_version, &mut recovery.fork_version];
            (fields.into_iter())
                .chain(members.values_mut().map(|member| &mut member.join_version))
                .chain(assignments.iter_mut().flat_map(|entry| &mut entry.witnesses.change_version))
                .for_each(|version| *version = renumber_version(*version, versions));
            Some(table)
        });
        *self = renumbered.expect("the closure returns a table");
    }

    fn derive_table(&self, key: Vec<u8>, compute: impl FnOnce() -> Option<Table>) -> Option<Self> {
        DERIVED_TABLES.with_borrow_mut(|tables| {
            tables.entry((self.digest, key)).or_insert_with(|| compute().map(Self::new)).clone()
        })
    }
}

impl Deref for SharedTable {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.table
    }
}

impl Hash for SharedTable {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl State {
    /// The rules compare a version only with a table's own version, or with the same field of another
    /// table. Each is therefore replaced by a number for the first table in use that is not older.
    pub fn renumber_versions(&mut self) {
        let stale_tables = self.nodes.iter_mut().filter_map(|node| node.stale_table.as_mut());
        let tables: Vec<_> = stale_tables.chain([&mut self.table]).collect();
        let mut versions: Vec<_> = tables.iter().map(|table| table.version).collect();
        versions.sort_unstable();
        versions.dedup();
        if let Some(frame) = &mut self.frame {
            let is_listed = tables.iter().any(|table| {
                let member = table.members.get(&NodeId(frame.sender.into()));
                member.is_some_and(|member| member.join_version == frame.join_version)
            });
            frame.join_version =
                renumber_version(frame.join_version, &versions) - u64::from(!is_listed);
        }
        tables.into_iter().for_each(|table| table.renumber_versions(&versions));
    }
}

/// Returns an even number, which leaves the odd ones for admissions that no table in use lists.
fn renumber_version(version: u64, versions: &[u64]) -> u64 {
    2 + 2 * versions.partition_point(|other| *other < version) as u64
}

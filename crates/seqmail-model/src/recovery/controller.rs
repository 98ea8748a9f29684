//! Reports to the controller, which the production planner turns into the next table.

use seqmail_core::format::peer::{ControlReport, FloorReport, JoinRequest, ShardReport};
use seqmail_core::id::{Incarnation, NodeId, ShardId};
use seqmail_core::placement::Table;
use seqmail_core::rules::find_lost_records;

use super::state::{CompactPosition, RECIPIENT, SENDER, State, build_hello};
use super::tables::SharedTable;
use super::{CommitRule, Defect, RecoveryModel};

impl RecoveryModel {
    pub(super) fn report_shard(
        &self,
        state: State,
        node: usize,
        shard: usize,
        report: ShardReport,
    ) -> Option<State> {
        let shards =
            vec![(ShardId(shard as u16), state.get_assignment(node, shard)?.epoch, report)];
        let report = ControlReport { shards, ..build_empty_report(&state, node) };
        let table = self.plan_table(&state.table, &[report], None)?;
        Some(self.install_table(state, table))
    }

    pub(super) fn evict_node(&self, state: &State, node: usize) -> Option<State> {
        let node_id = state.nodes[node].get_id();
        let is_silent =
            state.nodes[node].stale_table.is_some() || !state.nodes[node].is_admitted(&state.table);
        if !is_silent || !state.table.is_up(node_id) {
            return None;
        }
        let table = self.plan_table(&state.table, &[], Some(node_id))?;
        Some(self.install_table(state.clone(), table))
    }

    /// One table change admits each of `nodes` that has nothing beyond a fork.
    pub(super) fn admit_nodes(&self, state: &State, nodes: &[usize]) -> Option<State> {
        let reports = nodes.iter().filter_map(|node| self.build_join_report(state, *node));
        let reports: Vec<_> = Some(reports.collect()).filter(|list: &Vec<_>| !list.is_empty())?;
        let table = self.plan_table(&state.table, &reports, None)?;
        let mut state = state.clone();
        // A node that never learned of its admission could be evicted and admitted without end.
        for node in &mut state.nodes {
            if node.is_admitted(&table) && !node.is_admitted(&state.table) {
                node.stale_table = None;
            }
        }
        Some(self.install_table(state, table))
    }

    pub(super) fn report_floors(&self, previous: &State, index: usize) -> Option<State> {
        let (node, table) = (&previous.nodes[index], previous.get_table(index));
        if !table.has_unconfirmed_replica()
            || table.recovery.query_version != previous.table.recovery.query_version
            || !node.is_admitted(table)
            || node.floor_report.is_some()
        {
            return None;
        }
        let floors = [SENDER, RECIPIENT].map(|shard| {
            let floor = node.memory.get_floor(shard);
            let claim = table.assignments.get(shard).and_then(|entry| entry.unconfirmed_position);
            let is_higher = claim.is_some_and(|position| position < floor.into());
            if is_higher { floor } else { CompactPosition::default() }
        });
        let mut state = previous.clone();
        state.nodes[index].floor_report = Some(floors);
        Some(state)
    }

    /// The controller acts on the floor reports that it has.
    pub(super) fn confirm_replicas(&self, state: &State) -> Option<State> {
        if state.nodes.iter().all(|node| node.floor_report.is_none()) {
            return None;
        }
        let reports = state.nodes.iter().enumerate().filter_map(|(index, node)| {
            let silence = self.has_defect(Defect::SilenceCountsAsReport).then(Default::default);
            let floors = (0..).map(ShardId).zip(node.floor_report.or(silence)?.map(Into::into));
            let query_version = state.table.recovery.query_version;
            Some(ControlReport {
                incarnation: state.table.members.get(&node.get_id())?.incarnation,
                floors: Some(FloorReport { query_version, higher_floors: floors.collect() }),
                ..build_empty_report(state, index)
            })
        });
        let reports: Vec<_> = reports.collect();
        let table = if self.has_defect(Defect::ShardsConfirmedSeparately) {
            let mut table = Table::clone(&state.table);
            let others = table.assignments.split_off(1);
            let mut table =
                Table::clone(&*self.plan_table(&SharedTable::new(table), &reports, None)?);
            table.assignments.extend(others);
            SharedTable::new(table)
        } else if self.has_defect(Defect::ConfirmationWithoutWitness) {
            SharedTable::new(replace_absent_witnesses(&state.table, false))
                .plan_next(&reports, None)?
        } else if self.has_defect(Defect::ConfirmationWithOneWitness) {
            SharedTable::new(replace_absent_witnesses(&state.table, true))
                .plan_next(&reports, None)?
        } else if self.has_defect(Defect::ForkRaisesFloor) {
            let mut table = Table::clone(&*self.plan_table(&state.table, &reports, None)?);
            for entry in &mut table.assignments {
                entry.floor =
                    entry.forks.iter().map(|fork| fork.position).fold(entry.floor, Ord::max);
            }
            SharedTable::new(table)
        } else {
            self.plan_table(&state.table, &reports, None)?
        };
        Some(self.install_table(state.clone(), table))
    }

    fn plan_table(
        &self,
        table: &SharedTable,
        reports: &[ControlReport],
        evicted: Option<NodeId>,
    ) -> Option<SharedTable> {
        match self.commit_rule {
            CommitRule::Witnessed => table.plan_next(reports, evicted),
            _ => table.plan_with_one_witness(reports, evicted),
        }
    }

    fn build_join_report(&self, state: &State, index: usize) -> Option<ControlReport> {
        let (node, table) = (&state.nodes[index], state.get_table(index));
        if node.is_admitted(table) || self.is_gone(state, index) {
            return None;
        }
        let copies = (0..).map(ShardId).zip(node.memory.copies.map(|copy| copy.position.into()));
        let mut lost_records =
            find_lost_records(node.get_id(), table, node.memory.iter_floors(), copies);
        lost_records.retain(|_| !self.has_defect(Defect::AdmissionWithoutCheck));
        let hello = build_hello(index, node.id, node.incarnation);
        let table = if self.has_defect(Defect::AdmissionOnOldTable) { &state.table } else { table };
        // A superset of the real admissions, which also need the last one in the node's own table.
        let member = state.table.members.get(&node.get_id());
        let join = JoinRequest {
            hello,
            fork_version: table.recovery.fork_version,
            lost_records,
            expected_join_version: member.map_or(0, |member| member.join_version),
        };
        Some(ControlReport { join: Some(join), ..build_empty_report(state, index) })
    }

    fn install_table(&self, mut state: State, table: SharedTable) -> State {
        let is_query_open = table.has_unconfirmed_replica()
            && (table.recovery.query_version == state.table.recovery.query_version
                || self.has_defect(Defect::ReportsOutlastTheirQuery));
        state.table = table;
        for index in 0..state.nodes.len() {
            state.nodes[index].floor_report.take_if(|_| !is_query_open);
            if state.nodes[index].stale_table.is_none() {
                self.apply_table(&mut state, index);
            }
        }
        state
    }
}

fn build_empty_report(state: &State, node: usize) -> ControlReport {
    ControlReport {
        node_id: state.nodes[node].get_id(),
        incarnation: Incarnation(state.nodes[node].incarnation.into()),
        join: None,
        suspects: Vec::new(),
        stalled_peers: Vec::new(),
        shards: Vec::new(),
        floors: None,
    }
}

/// Returns `table` with another node that is up in the place of the witnesses, or with `is_one_needed`
/// without those that are down.
fn replace_absent_witnesses(table: &Table, is_one_needed: bool) -> Table {
    let mut next = table.clone();
    for assignment in &mut next.assignments {
        let is_fit = |id: &NodeId| table.is_up(*id) && !assignment.complete.contains(id);
        let others = table.members.keys().copied().filter(|_| !is_one_needed);
        let found = assignment.witnesses.iter_current().chain(others).find(is_fit);
        if found.is_some() {
            assignment.witnesses.current = [found, None];
            assignment.witnesses.released.retain(|_| is_one_needed);
        }
    }
    next
}

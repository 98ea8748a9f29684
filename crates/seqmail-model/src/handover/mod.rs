//! Planned moves of one shard, while nodes crash, lag behind the table or return with an old disk.
//!
//! One node becomes slow and later recovers, and the production planner moves the shard off it and
//! back. The shard appends one record, at any time. The table is a linearizable register. A replica that has restarted never continues alone
//! here: `recovery` covers its confirmation, and the witnesses that only this needs.

mod state;
#[cfg(test)]
mod tests;

use std::mem;

use seqmail_core::format::peer::{ControlReport, JoinRequest, ShardReport};
use seqmail_core::id::{Epoch, Incarnation, Position, ShardId};
use seqmail_core::metrics::SlowResource;
use seqmail_core::placement::{
    Assignment, CopyCount, Mobility, Relief, Table, build_genesis_table_with_copies,
};
use seqmail_core::rules::{compute_next_move, compute_next_table, list_takeover_peers};
use stateright::{Model, Property};

use self::state::{Node, Phase, Primary, Record, State, build_hello, get_index, get_node_id};

pub const COMMITS_SURVIVE: &str = "a serving primary has the committed record";
pub const MOVES_END: &str = "the shard commits on its planned nodes once nothing else can happen";
pub const COMMITS_AFTER_RETURN: &str =
    "the shard commits its record after it has moved away and back";

#[derive(Clone, Debug, Default)]
pub struct HandoverModel {
    /// There are two more nodes. The shard starts on all but node 3, in the order of their roles.
    pub copy_count: CopyCount,
    pub slow_index: usize,
    /// Whether the backup is slow together with that node.
    pub is_backup_slow: bool,
    /// The node that runs the shard while its home is slow. By default it is the backup.
    pub substitute_index: Option<usize>,
    /// Whether the shard starts as portable. An incoming primary may then refuse the shard.
    pub is_portable: bool,
    /// Whether the slow node answers nothing, is never evicted and never recovers.
    pub is_slow_node_silent: bool,
    /// Whether nothing moves by choice, and only delayed nodes are evicted. That leaves room for more faults.
    pub is_static: bool,
    /// That leaves room for two delayed nodes during moves.
    pub is_eviction_disabled: bool,
    /// Whether the slow node recovers.
    pub has_return: bool,
    /// The nodes that may stop learning tables once, and may be evicted meanwhile.
    pub delayed_indexes: Vec<usize>,
    /// The nodes that may crash once.
    pub crashing_indexes: Vec<usize>,
    /// The nodes that may crash together, and return with their initial disks.
    pub faulty_indexes: Vec<usize>,
    /// The nodes that may be destroyed with their disks.
    pub destroyed_indexes: Vec<usize>,
    pub defect: Option<Defect>,
}

/// A departure from the production rules, which the check must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A new primary waits for every replica, even for one that has left.
    DepartedReplicaAwaited,
    /// A new primary never hears from a replica that has left, even after a restart.
    DepartedReplicaIgnored,
    /// The new pair commits before the table records it.
    CommitBeforeRecord,
    /// A new primary still acknowledges its predecessor's records.
    NoEpochCheck,
    /// A node deletes its copy as soon as it has no role.
    CopyDeletedBeforeRecord,
    /// A record commits without the second backup.
    CommitOnTwoCopies,
    /// A restarted primary continues once it has heard any other complete replica.
    TakeoverFromTwoCopies,
    /// An incoming primary continues from its own copy.
    IncomingCopyTrusted,
    /// An incoming primary fetches from a replica that is still in the previous epoch.
    SourceNotFenced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Move,
    TakeOver(usize),
    Refuse(usize),
    Replicate(usize),
    ReplicateToSecondBackup(usize),
    Commit(usize),
    /// The change that records a new pair also starts the next step.
    CommitAndMove(usize),
    FillStandby(usize),
    LearnTable(usize),
    Admit(usize),
    AdmitAll,
    ChangeSpeed,
    Append(usize),
    Delay(usize),
    Evict(usize),
    Destroy(usize),
    Crash {
        node: usize,
        is_disk_old: bool,
    },
}

impl Model for HandoverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let hellos: Vec<_> =
            (0..self.get_node_count()).map(|index| build_hello(index, 0)).collect();
        let mut table =
            build_genesis_table_with_copies(&hellos, self.copy_count).expect("machines differ");
        table.assignments.truncate(1);
        if self.is_portable {
            table.assignments[0].mobility = Mobility::Portable;
        }
        let roles = table.assignments[0].list_roles().into_iter().flatten();
        assert!(roles.map(get_index).eq([0, 1, 2, 4].into_iter().take(hellos.len() - 1)));
        let mut state = State::new(table, hellos.len());
        self.apply_table(&mut state);
        while let Some(next) = self.repair_state(&state) {
            state = next;
        }
        state.nodes.iter_mut().for_each(|node| node.initial_disk = node.disk.clone());
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.list_repair_actions().chain([Action::ChangeSpeed]));
        for (node, entry) in state.nodes.iter().enumerate() {
            actions.extend([
                Action::Append(node),
                Action::Evict(node),
                Action::CommitAndMove(node),
                Action::Refuse(node),
            ]);
            if !entry.was_delayed && self.delayed_indexes.contains(&node) {
                actions.push(Action::Delay(node));
            }
            if entry.incarnation == 0 && self.crashing_indexes.contains(&node) {
                actions.push(Action::Crash { node, is_disk_old: false });
            }
            if entry.incarnation == 0 && self.faulty_indexes.first() == Some(&node) {
                actions.push(Action::Crash { node, is_disk_old: true });
            }
            if !entry.is_gone && self.destroyed_indexes.contains(&node) {
                actions.push(Action::Destroy(node));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Move | Action::CommitAndMove(_) | Action::ChangeSpeed if self.is_static => {
                return None;
            }
            Action::Evict(_) if self.is_eviction_disabled => return None,
            Action::Evict(node) if self.is_static && state.nodes[node].stale_table.is_none() => {
                return None;
            }
            Action::Move => state.set_table(compute_next_move(&previous.table, &[])?),
            Action::TakeOver(node) => self.take_over(&mut state, node)?,
            // The shard then returns to the slow node, which alone may load its states.
            Action::Refuse(_) if self.is_slow_node_silent => return None,
            Action::Refuse(node) => {
                state.nodes[node].primary?;
                previous.get_assignment(node).filter(|entry| entry.has_incoming_primary())?;
                report_shard(&mut state, node, ShardReport::Portable(false), false);
            }
            Action::Replicate(node) => self.replicate(&mut state, node, 0)?,
            Action::ReplicateToSecondBackup(node) => self.replicate(&mut state, node, 1)?,
            Action::Commit(node) => self.commit(&mut state, node, false)?,
            Action::CommitAndMove(node) => self.commit(&mut state, node, true)?,
            Action::FillStandby(node) => self.fill_standby(&mut state, node)?,
            Action::LearnTable(node) if self.is_silent(previous, node) => return None,
            Action::LearnTable(node) => _ = state.nodes[node].stale_table.take()?,
            Action::Admit(node) => admit_nodes(&mut state, node..node + 1)?,
            Action::AdmitAll => admit_nodes(&mut state, 0..self.get_node_count())?,
            Action::ChangeSpeed => self.change_speed(&mut state)?,
            Action::Append(node) => {
                state.nodes[node].primary?;
                let entry = previous.get_assignment(node).filter(|it| self.may_commit(it))?;
                (!mem::replace(&mut state.is_appended, true)).then_some(())?;
                state.nodes[node].log.push(Record { epoch: entry.epoch.0 as u8, is_empty: false });
            }
            Action::Delay(node) => state.delay_node(node),
            Action::Evict(node) => {
                let is_suspect =
                    state.nodes[node].stale_table.is_some() || !state.is_admitted(node);
                (is_suspect && !self.is_silent(previous, node)).then_some(())?;
                state.set_table(compute_next_table(&previous.table, &[], Some(get_node_id(node)))?);
            }
            Action::Destroy(node) => {
                state.nodes[node] = Node {
                    incarnation: u8::MAX,
                    was_delayed: true,
                    is_gone: true,
                    ..Node::default()
                }
            }
            Action::Crash { node, is_disk_old: false } => state.nodes[node].restart(false),
            Action::Crash { is_disk_old: true, .. } => {
                self.faulty_indexes.iter().for_each(|node| state.nodes[*node].restart(true))
            }
        }
        self.apply_table(&mut state);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMMITS_SURVIVE, |_, state: &State| {
                let has_record = |node: &Node| node.log.iter().any(|record| !record.is_empty);
                !state.is_committed || state.find_serving_primary().is_none_or(has_record)
            }),
            // No sequence of actions repeats a state, so every fair run ends in one that this checks.
            Property::always(MOVES_END, |model: &Self, state: &State| {
                let entry = &state.table.assignments[0];
                let is_planned = match state.phase {
                    // One of the slow nodes must stay as the standby.
                    Phase::Slow if model.is_backup_slow => {
                        entry.complete.into_iter().all(|id| get_index(id) > 1)
                    }
                    Phase::Slow => {
                        entry.iter_replicas().all(|id| get_index(id) != model.slow_index)
                    }
                    Phase::Initial | Phase::Recovered => entry.primary == Some(entry.home),
                };
                // The remaining nodes may all be needed.
                let has_loss = state.nodes.iter().any(|node| node.is_gone);
                let is_placed =
                    has_loss || model.is_static || (is_planned && entry.is_standby_ready);
                (is_placed && state.find_serving_primary().is_some())
                    || (0..state.nodes.len()).any(|node| {
                        state.nodes[node].is_gone && state.table.is_up(get_node_id(node))
                    })
                    || model.repair_state(state).is_some()
            }),
            // This shows that the bounds leave room for what is being checked.
            Property::sometimes(COMMITS_AFTER_RETURN, |_, state: &State| {
                let entry = &state.table.assignments[0];
                let is_new = |it: &Record| u64::from(it.epoch) == entry.epoch.0 && !it.is_empty;
                state.phase == Phase::Recovered
                    && state.is_committed
                    && entry.epoch.0 >= 3
                    && entry.primary == Some(entry.home)
                    && entry.complete.into_iter().all(|id| get_index(id) < entry.complete.len())
                    && state.find_serving_primary().is_some_and(|node| node.log.iter().any(is_new))
            }),
        ]
    }
}

impl HandoverModel {
    fn get_node_count(&self) -> usize {
        usize::from(self.copy_count) + 2
    }

    /// Lists the actions that a cluster without further faults takes sooner or later.
    fn list_repair_actions(&self) -> impl Iterator<Item = Action> {
        let actions = [
            Action::TakeOver,
            Action::Replicate,
            Action::ReplicateToSecondBackup,
            Action::Commit,
            Action::FillStandby,
            Action::LearnTable,
            Action::Admit,
        ];
        let node_actions = actions
            .into_iter()
            .flat_map(|build_action| (0..self.get_node_count()).map(build_action));
        node_actions.chain([Action::AdmitAll, Action::Move])
    }

    /// Returns the state after the first repair action that is enabled.
    fn repair_state(&self, state: &State) -> Option<State> {
        self.list_repair_actions().find_map(|action| self.next_state(state, action))
    }

    fn may_commit(&self, assignment: &Assignment) -> bool {
        assignment.is_active() || self.defect == Some(Defect::CommitBeforeRecord)
    }

    fn is_silent(&self, state: &State, node: usize) -> bool {
        self.is_slow_node_silent && node == self.slow_index && state.phase == Phase::Slow
    }

    fn change_speed(&self, state: &mut State) -> Option<()> {
        let relief = Relief { resource: SlowResource::Cpu, slowdown_percent: 300 };
        let (phase, relief) = match state.phase {
            Phase::Initial => (Phase::Slow, Some(relief)),
            Phase::Slow if self.has_return => (Phase::Recovered, None),
            Phase::Slow | Phase::Recovered => return None,
        };
        if self.is_slow_node_silent {
            state.delay_node(self.slow_index);
        }
        let mut table = Table::clone(&state.table);
        let slow_node = get_node_id(self.slow_index);
        table.members.get_mut(&slow_node)?.relief = relief;
        if self.is_backup_slow {
            table.members.get_mut(&get_node_id(1))?.relief = relief;
        }
        for entry in table.assignments.iter_mut().filter(|entry| entry.home == slow_node) {
            entry.substitute = relief.and(self.substitute_index.map(get_node_id).or(entry.backup));
        }
        state.set_table(table);
        state.phase = phase;
        Some(())
    }

    /// Continues from the highest position among the complete replicas that it hears from.
    fn take_over(&self, state: &mut State, node: usize) -> Option<()> {
        let (table, entry) = (state.get_table(node), state.get_assignment(node)?);
        let own = &state.nodes[node];
        (entry.primary == Some(get_node_id(node)) && own.primary.is_none()).then_some(())?;
        entry.get_current_replicas()?;
        let has_every_commit = |node: &Node| {
            node.first_epoch.is_some_and(|first| entry.complete_epoch.0 >= first.into())
        };
        let is_incoming = entry.has_incoming_primary();
        let is_recorded = has_every_commit(own) && !is_incoming;
        let mut peers = match self.defect {
            Some(Defect::DepartedReplicaAwaited) => list_takeover_peers(entry, table, false),
            _ => list_takeover_peers(entry, table, is_recorded),
        };
        let has_quorum = entry.complete.is_takeover_quorum(|node_id| {
            let is_heard = get_index(node_id) == node || peers.contains(&node_id);
            is_heard.then(|| has_every_commit(&state.nodes[get_index(node_id)]))
        });
        let has_peer = peers.iter().any(|id| entry.complete.contains(id));
        (has_quorum || (has_peer && self.defect == Some(Defect::TakeoverFromTwoCopies)))
            .then_some(())?;
        if self.defect == Some(Defect::DepartedReplicaIgnored) {
            peers.retain(|id| entry.list_roles().contains(&Some(*id)));
        }
        let is_fenced = peers.iter().all(|id| state.is_in_epoch(get_index(*id), entry.epoch));
        (is_fenced || (is_incoming && self.defect == Some(Defect::SourceNotFenced)))
            .then_some(())?;
        let is_trusted = is_incoming && self.defect == Some(Defect::IncomingCopyTrusted);
        peers.retain(|id| entry.complete.contains(id) && !is_trusted);
        let sources = peers.iter().map(|id| &state.nodes[get_index(*id)]);
        let sources = sources.chain((!is_incoming || is_trusted).then_some(own));
        let source = sources.max_by_key(|source| source.get_position())?;
        (source.get_position() >= entry.floor || is_trusted).then_some(())?;
        let (log, primary_epoch) = (source.log.clone(), entry.primary_epoch.0 as u8);
        state.nodes[node].log = log;
        state.nodes[node].primary = Some(Primary { primary_epoch, ..Primary::default() });
        Some(())
    }

    /// A backup syncs the primary's copy, which the primary itself may not have synced.
    fn replicate(&self, state: &mut State, node: usize, backup_index: usize) -> Option<()> {
        state.nodes[node].primary?;
        let entry = state.get_assignment(node)?;
        let (backup, log) =
            (get_index(entry.iter_backups().nth(backup_index)?), state.nodes[node].log.clone());
        let is_in_epoch = state.is_in_epoch(backup, entry.epoch);
        (is_in_epoch || self.defect == Some(Defect::NoEpochCheck)).then_some(())?;
        state.nodes[node].primary.as_mut()?.acknowledged_lengths[backup_index] = log.len();
        if is_in_epoch {
            (state.nodes[backup].log, state.nodes[backup].disk) = (log.clone(), log);
        }
        Some(())
    }

    /// Syncs the primary's disk, and reports a new pair or commits what the backups have.
    fn commit(&self, state: &mut State, node: usize, may_move: bool) -> Option<()> {
        let (primary, entry) = state.nodes[node].primary.zip(state.get_assignment(node))?;
        let replicated = entry.get_current_replicas()?.get_replicated_position(|node_id| {
            let is_skipped = self.defect == Some(Defect::CommitOnTwoCopies)
                && entry.second_backup == Some(node_id);
            let length = match entry.iter_backups().position(|backup| backup == node_id) {
                Some(index) if !is_skipped => primary.acknowledged_lengths[index],
                _ => state.nodes[node].log.len(),
            };
            Position { epoch: entry.epoch, index: length as u64 }
        });
        let replicated_length = Some(replicated.index as usize).filter(|length| *length > 0)?;
        let (is_active, may_commit) = (entry.is_active(), self.may_commit(entry));
        let own = &mut state.nodes[node];
        own.disk.clone_from(&own.log);
        let has_record = own.log[..replicated_length].iter().any(|it| !it.is_empty);
        if may_commit && has_record && !state.is_committed {
            state.is_committed = true;
        } else if !is_active {
            let index = state.nodes[node].log.partition_point(|it| it.epoch < primary.epoch) + 1;
            let position = Position { epoch: Epoch(primary.epoch.into()), index: index as u64 };
            report_shard(state, node, ShardReport::Complete { position }, may_move);
        }
        Some(())
    }

    /// The standby's copy is left out, since no takeover continues from it.
    fn fill_standby(&self, state: &mut State, node: usize) -> Option<()> {
        state.nodes[node].primary?;
        let entry = state.get_assignment(node).filter(|entry| entry.is_active())?;
        let standby = entry.standby.filter(|id| state.is_in_epoch(get_index(*id), entry.epoch))?;
        report_shard(state, node, ShardReport::StandbyReady { standby }, false);
        Some(())
    }

    /// Gives each node the role that its own table names.
    fn apply_table(&self, state: &mut State) {
        for index in 0..self.get_node_count() {
            let (entry, node_id) = (state.get_assignment(index).cloned(), get_node_id(index));
            let node = &mut state.nodes[index];
            let own = entry.as_ref().filter(|entry| entry.primary == Some(node_id));
            let primary_epoch = own.map(|entry| entry.primary_epoch.0);
            node.primary.take_if(|primary| Some(primary.primary_epoch.into()) != primary_epoch);
            let Some(entry) = entry else { continue };
            let has_role = entry.list_roles().contains(&Some(node_id));
            let is_needed = entry.complete.contains(&node_id)
                && self.defect != Some(Defect::CopyDeletedBeforeRecord);
            if has_role || is_needed {
                node.first_epoch.get_or_insert(entry.epoch.0 as u8);
            } else {
                (node.log, node.disk, node.first_epoch) = Default::default();
            }
            let epoch = entry.epoch.0 as u8;
            if let Some(primary) = node.primary.as_mut().filter(|primary| primary.epoch != epoch) {
                (primary.epoch, primary.acknowledged_lengths) = (epoch, [0; 2]);
                node.log.push(Record { epoch, is_empty: true });
            }
        }
    }
}

/// One table change admits each of `nodes` that is not admitted and knows that.
fn admit_nodes(state: &mut State, nodes: impl Iterator<Item = usize>) -> Option<()> {
    let joining = nodes.filter(|node| {
        state.nodes[*node].stale_table.is_none()
            && !state.nodes[*node].is_gone
            && !state.is_admitted(*node)
    });
    let build_request = |node| JoinRequest {
        hello: build_hello(node, state.nodes[node].incarnation),
        fork_version: state.table.recovery.fork_version,
        lost_records: Vec::new(),
        expected_join_version: state.table.members[&get_node_id(node)].join_version,
    };
    let reports = joining
        .map(|node| ControlReport { join: Some(build_request(node)), ..build_report(state, node) });
    let reports = Some(Vec::from_iter(reports)).filter(|reports| !reports.is_empty())?;
    state.set_table(compute_next_table(&state.table, &Vec::from_iter(&reports), None)?);
    Some(())
}

/// The controller ignores a report that is outdated.
fn report_shard(state: &mut State, node: usize, report: ShardReport, may_move: bool) {
    let shards = vec![(ShardId(0), state.get_table(node).assignments[0].epoch, report)];
    let report = ControlReport { shards, ..build_report(state, node) };
    let next = match may_move {
        true => compute_next_move(&state.table, &[&report]),
        false => compute_next_table(&state.table, &[&report], None),
    };
    if let Some(table) = next {
        state.set_table(table);
    }
}

fn build_report(state: &State, node: usize) -> ControlReport {
    ControlReport {
        node_id: get_node_id(node),
        incarnation: Incarnation(state.nodes[node].incarnation.into()),
        join: None,
        suspects: Vec::new(),
        stalled_peers: Vec::new(),
        shards: Vec::new(),
        floors: None,
    }
}

//! Commits, floors, witnesses, confirmation, forks and admission, with one disk fault.
//!
//! The sender's shard appends one record, whose message becomes one record of the recipient's shard.
//! The table is a linearizable register, and the production planner computes every version of it.
//! A node has each version at once, unless it is delayed: it then acts on its old table, may be
//! evicted, and later skips to the current one. A crashed node restarts at once, and may take any
//! time to ask for admission. Standbys hold no copy, since no takeover continues from one.

mod controller;
mod replication;
mod state;
pub(crate) mod tables;
#[cfg(test)]
mod tests;

use seqmail_core::id::{Epoch, NodeId};
use seqmail_core::placement::{Assignment, Witnesses, build_genesis_table};
use seqmail_core::rules::compute_next_table;
use stateright::{Model, Property};

use self::state::{CompactPosition, Data, DiskFault, Node, Primary, ShardCopy, State, build_hello};
pub use self::state::{RECIPIENT, SENDER};
use self::tables::SharedTable;

pub const CLIENT_RESULTS_SURVIVE: &str = "a shard commits only with what a client has seen";
pub const CLIENT_RESULTS_ARE_STORED: &str = "a disk has what a client has seen";
pub const DEPENDENCIES_SURVIVE: &str = "the recipient commits only what the sender's history has";
pub const SHARDS_CONTINUE: &str = "every shard commits once nothing else can happen";
pub const NO_DIVERGED_NODE_IS_NEEDED: &str = "no shard needs a node that has a lost commit";
pub const DIVERGENCE_NEEDS_OLD_DISK: &str = "only an old disk makes a node diverge";
pub const FORK_COMMITS: &str = "a shard commits its record after a fork";

#[derive(Clone, Debug, Default)]
pub struct RecoveryModel {
    /// Each node has a machine of its own.
    pub node_count: u8,
    pub commit_rule: CommitRule,
    /// The nodes that may crash once, besides a power loss and the disk fault.
    pub crashing_indexes: Vec<usize>,
    /// The nodes that may stop learning tables once.
    pub delayed_indexes: Vec<usize>,
    /// The indexes of the recipient's primary, backup and standby. The sender's are 0, 1 and 2.
    pub recipient: Option<[usize; 3]>,
    /// Whether a client reads each shard's record.
    pub has_clients: [bool; 2],
    /// The node whose disk may be rolled back to any earlier state, or wiped.
    pub faulty_index: Option<usize>,
    /// Whether all nodes may crash at once, one time.
    pub has_power_loss: bool,
    /// The node that does not return from the power loss.
    pub gone_index: Option<usize>,
    /// The node that the sender's floors also reach without a message.
    pub heartbeat_index: Option<usize>,
    /// The actions with which every run starts. They need not be among those allowed above.
    pub prefix: Vec<Action>,
    pub defects: Vec<Defect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CommitRule {
    /// Messages and responses wait for any one witness, and carry no floor.
    #[default]
    Witnessed,
    /// Messages wait for no witness, and carry their floor, as on two machines.
    FloorsInFrames,
    /// `FloorsInFrames` until the power loss, which is an upgrade from an earlier release.
    Upgrade,
}

/// A departure from the production rules, which the check must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A restarted replica whose peer is down needs no confirmation.
    ContinuesAloneAfterTimeout,
    /// A message leaves without its floor, which only a later heartbeat carries.
    LazyFloors,
    ResponseBeforeWitness,
    /// A node that knows of a commit beyond a fork is admitted, and its copy is overwritten.
    AdmissionWithoutCheck,
    /// A node is admitted after a check against a table that lacks the last fork.
    AdmissionOnOldTable,
    /// The confirmed position counts as committed.
    ForkRaisesFloor,
    /// A new primary ignores the other replica's position.
    NoPositionComparison,
    /// The backup gets a record without the floors on which it depends.
    NoFloorsWithUpdate,
    /// A new feed, or a fetch, starts without the floors.
    NoFloorsWithInheritedCopy,
    /// Frames of an evicted node are handled.
    NoFencing,
    /// The controller confirms without the floors of every node that is up.
    SilenceCountsAsReport,
    /// A floor report still counts after the members or the waiting replicas have changed.
    ReportsOutlastTheirQuery,
    ConfirmationWithoutWitness,
    /// The controller confirms once it has heard one of the witnesses.
    ConfirmationWithOneWitness,
    /// The primary asks the witness as it appends, in parallel with both disks.
    WitnessAskedInParallel,
    /// The backup asks the witness once it has synced the record, whatever the primary's disk has.
    BackupAsksWitness,
    /// The sender's replica is confirmed whatever the state of the recipient's shard.
    ShardsConfirmedSeparately,
    /// The table names a new witness without taking over the floor of the previous one.
    WitnessChangeWithoutFloor,
    /// The primary responds through a witness that it has been asked to release.
    ReleasedWitnessUsed,
    /// A floor replaces those of earlier epochs.
    EarlierEpochsForgotten,
    /// A floor is dropped if one of a later epoch has arrived before it.
    LateFloorOfEarlierEpochIgnored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    TakeOver {
        node: usize,
        shard: usize,
    },
    Replicate {
        node: usize,
        shard: usize,
    },
    Commit {
        node: usize,
        shard: usize,
    },
    ReleaseWitness {
        node: usize,
        shard: usize,
    },
    LearnTable {
        node: usize,
    },
    Admit {
        node: usize,
    },
    AdmitAll,
    ReportFloors {
        node: usize,
    },
    Confirm,
    Evict {
        node: usize,
    },
    Append {
        node: usize,
        shard: usize,
    },
    /// `witness` indexes the shard's current witnesses.
    Respond {
        node: usize,
        shard: usize,
        witness: usize,
    },
    AskWitnessEarly {
        node: usize,
    },
    SendHeartbeat {
        node: usize,
    },
    Delay {
        node: usize,
    },
    Crash {
        node: usize,
        is_synced: bool,
    },
    /// Only `synced_node` has synced its last write.
    LosePower {
        synced_node: Option<usize>,
    },
    CopyDisk,
    RestoreDisk,
    WipeDisk,
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let ids = 1..=self.node_count;
        let mut nodes: Vec<_> = ids.map(|id| Node { id, ..Node::default() }).collect();
        let hellos = nodes.iter().enumerate().map(|(index, node)| build_hello(index, node.id, 0));
        let mut table = build_genesis_table(&Vec::from_iter(hellos)).expect("machines differ");
        let template = table.assignments[0].clone();
        let position = CompactPosition { epoch: 1, index: 1 };
        let copy = ShardCopy { position, has_record: false };
        table.assignments.clear();
        for (shard, indexes) in [[0, 1, 2]].into_iter().chain(self.recipient).enumerate() {
            let [primary, backup, standby] = indexes.map(|index| NodeId(index as u64 + 1));
            table.assignments.push(Assignment {
                primary: Some(primary),
                backup: Some(backup),
                standby: Some(standby).filter(|node_id| table.is_up(*node_id)),
                complete: [primary, backup].into(),
                complete_epoch: Epoch(1),
                floor: position.into(),
                confirmed_position: None,
                home: primary,
                ..template.clone()
            });
            nodes[indexes[0]].replicas[shard].primary = Some(Primary {
                primary_epoch: 1,
                epoch_start: position,
                acknowledged: Some(copy),
                ..Primary::default()
            });
            for &index in &indexes[..2] {
                nodes[index].memory.copies[shard] = copy;
                nodes[index].sync_disk();
            }
        }
        let planned = compute_next_table(&table, &[], None).unwrap_or_else(|| table.clone());
        for (entry, planned) in table.assignments.iter_mut().zip(planned.assignments) {
            entry.witnesses = Witnesses::new(match self.commit_rule {
                CommitRule::Witnessed => planned.witnesses.current,
                _ => [entry.standby, None],
            });
        }
        let state = State {
            table: SharedTable::new(table),
            nodes,
            is_appended: [false; 2],
            is_seen_by_client: [false; 2],
            frame: None,
            disk_fault: DiskFault::None,
            has_lost_power: false,
        };
        let state =
            self.prefix.iter().try_fold(state, |state, action| self.next_state(&state, *action));
        vec![state.expect("each action of the prefix is enabled")]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.list_recovery_actions(state));
        let can_lose_power = self.has_power_loss && !state.has_lost_power;
        actions.extend(can_lose_power.then_some(Action::LosePower { synced_node: None }));
        for (node, entry) in state.nodes.iter().enumerate() {
            for shard in 0..state.table.assignments.len() {
                actions.push(Action::Append { node, shard });
                actions.extend([0, 1].map(|witness| Action::Respond { node, shard, witness }));
            }
            actions.extend([Action::Evict { node }, Action::SendHeartbeat { node }]);
            actions.push(Action::AskWitnessEarly { node });
            let is_unsynced = entry.memory != entry.disk;
            if can_lose_power && is_unsynced {
                actions.push(Action::LosePower { synced_node: Some(node) });
            }
            // Another crash before its admission would change nothing.
            if !entry.is_admitted(state.get_table(node)) {
                continue;
            }
            if !entry.has_crashed && self.crashing_indexes.contains(&node) {
                actions.push(Action::Crash { node, is_synced: false });
                actions.extend(is_unsynced.then_some(Action::Crash { node, is_synced: true }));
            }
            if !entry.was_delayed && self.delayed_indexes.contains(&node) {
                actions.push(Action::Delay { node });
            }
        }
        match state.disk_fault {
            _ if self.faulty_index.is_none() => {}
            DiskFault::None => actions.extend([Action::WipeDisk, Action::CopyDisk]),
            DiskFault::Copied(_) => actions.push(Action::RestoreDisk),
            DiskFault::Restored | DiskFault::Wiped => {}
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = match action {
            Action::TakeOver { node, shard } => self.take_over(state, node, shard),
            Action::Replicate { node, shard } => self.replicate(state, node, shard),
            Action::Commit { node, shard } => self.commit(state, node, shard),
            Action::ReleaseWitness { node, shard } => self.release_witness(state, node, shard),
            Action::Admit { node } => self.admit_nodes(state, &[node]),
            Action::AdmitAll => self.admit_nodes(state, &Vec::from_iter(0..state.nodes.len())),
            Action::ReportFloors { node } => self.report_floors(state, node),
            Action::Confirm => self.confirm_replicas(state),
            Action::Evict { node } => self.evict_node(state, node),
            Action::Append { node, shard } => self.append_record(state, node, shard),
            Action::Respond { node, shard, witness } => self.respond(state, node, shard, witness),
            Action::AskWitnessEarly { node } => self.ask_witness_early(state, node),
            Action::SendHeartbeat { node } => {
                self.send_heartbeat(state, node, self.heartbeat_index?)
            }
            Action::LearnTable { node } => {
                state.nodes[node].stale_table.as_ref()?;
                let mut state = state.clone();
                state.nodes[node].stale_table = None;
                self.apply_table(&mut state, node);
                Some(state)
            }
            fault => self.inject_fault(state.clone(), fault),
        }?;
        state.renumber_versions();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CLIENT_RESULTS_SURVIVE, |_, state: &State| {
                (0..state.table.assignments.len()).all(|shard| {
                    !state.is_seen_by_client[shard] || find_record(state, shard) != Some(false)
                })
            }),
            Property::always(CLIENT_RESULTS_ARE_STORED, |_, state: &State| {
                [SENDER, RECIPIENT].into_iter().all(|shard| {
                    !state.is_seen_by_client[shard]
                        || state.nodes.iter().any(|node| node.disk.copies[shard].has_record)
                })
            }),
            Property::always(DEPENDENCIES_SURVIVE, |model: &Self, state: &State| {
                model.recipient.is_none()
                    || find_record(state, SENDER) != Some(false)
                    || find_record(state, RECIPIENT) != Some(true)
            }),
            // No sequence of actions repeats a state, so every fair run ends in one that this checks.
            Property::always(SHARDS_CONTINUE, |model: &Self, state: &State| {
                (0..state.table.assignments.len()).all(|shard| find_record(state, shard).is_some())
                    || (model.list_recovery_actions(state))
                        .any(|action| model.next_state(state, action).is_some())
            }),
            Property::always(DIVERGENCE_NEEDS_OLD_DISK, |_, state: &State| {
                state.table.recovery.diverged_nodes.is_empty()
                    || state.disk_fault == DiskFault::Restored
            }),
            Property::always(NO_DIVERGED_NODE_IS_NEEDED, |_, state: &State| {
                let is_needed = |node_id: &NodeId| {
                    state.table.assignments.iter().any(|entry| {
                        let is_stopped =
                            entry.primary.and(entry.backup).is_none() || entry.is_halted;
                        is_stopped && entry.complete.contains(node_id)
                    })
                };
                let mut divergences = state.table.recovery.diverged_nodes.iter();
                !divergences.any(|(id, records)| {
                    records.has_lost_commit() && (state.table.is_up(*id) || is_needed(id))
                })
            }),
            // This shows that the bounds leave room for what is being checked.
            Property::sometimes(FORK_COMMITS, |_, state: &State| {
                state.table.assignments.iter().enumerate().any(|(shard, assignment)| {
                    !assignment.forks.is_empty() && find_record(state, shard) == Some(true)
                })
            }),
        ]
    }
}

impl RecoveryModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defects.contains(&defect)
    }

    fn has_floors_in_frames(&self, state: &State) -> bool {
        match self.commit_rule {
            CommitRule::Witnessed => false,
            CommitRule::FloorsInFrames => true,
            CommitRule::Upgrade => !state.has_lost_power,
        }
    }

    fn is_gone(&self, state: &State, node: usize) -> bool {
        state.has_lost_power && self.gone_index == Some(node)
    }

    /// Lists the actions that a cluster without further faults takes sooner or later.
    fn list_recovery_actions(&self, state: &State) -> impl Iterator<Item = Action> {
        let shard_count = state.table.assignments.len();
        let node_actions = (0..state.nodes.len()).flat_map(move |node| {
            let shard_actions = (0..shard_count).flat_map(move |shard| {
                [
                    Action::TakeOver { node, shard },
                    Action::Replicate { node, shard },
                    Action::Commit { node, shard },
                    Action::ReleaseWitness { node, shard },
                ]
            });
            [Action::LearnTable { node }, Action::ReportFloors { node }, Action::Admit { node }]
                .into_iter()
                .chain(shard_actions)
        });
        let gone_index = self.gone_index.filter(|_| state.has_lost_power);
        (node_actions.chain([Action::Confirm, Action::AdmitAll]))
            .chain(gone_index.map(|node| Action::Evict { node }))
    }

    fn inject_fault(&self, mut state: State, fault: Action) -> Option<State> {
        match fault {
            Action::Delay { node } => {
                state.nodes[node].was_delayed = true;
                state.nodes[node].stale_table = Some(state.table.clone());
            }
            Action::Crash { node, is_synced } => {
                let node = &mut state.nodes[node];
                node.has_crashed = true;
                if is_synced {
                    node.sync_disk();
                }
                node.restart();
            }
            Action::LosePower { synced_node } => {
                synced_node.into_iter().for_each(|node| state.nodes[node].sync_disk());
                state.nodes.iter_mut().for_each(Node::restart);
                state.has_lost_power = true;
            }
            Action::CopyDisk => {
                state.disk_fault = DiskFault::Copied(state.nodes[self.faulty_index?].disk.clone());
            }
            Action::RestoreDisk => {
                let DiskFault::Copied(disk) = state.disk_fault else { return None };
                let node = &mut state.nodes[self.faulty_index?];
                (node.disk, state.disk_fault) = (disk, DiskFault::Restored);
                node.restart();
            }
            Action::WipeDisk => {
                let id = self.node_count + 1;
                let node = &mut state.nodes[self.faulty_index?];
                (node.id, node.disk, node.floor_report) = (id, Data::default(), None);
                node.restart();
                state.disk_fault = DiskFault::Wiped;
            }
            _ => unreachable!("{fault:?} is not a fault"),
        }
        Some(state)
    }
}

/// Returns whether the shard's history has its record, or `None` unless a primary can commit.
fn find_record(state: &State, shard: usize) -> Option<bool> {
    let assignment = state.table.assignments.get(shard).filter(|entry| entry.is_active())?;
    let primary = state.nodes[state.find_node(assignment.primary?)?].replicas[shard].primary?;
    Some(primary.acknowledged?.has_record)
}

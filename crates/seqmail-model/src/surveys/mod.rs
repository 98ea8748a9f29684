//! Elections after changes of machines, voters, rack labels and addresses, when a whole rack or any two
//! machines return on disks from any earlier moment.
//!
//! As in `generations`, a commit is one action of the machines that answer a leader. The quorum and
//! the survey's rules are the production ones.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use seqmail_core::consensus::membership::Membership;
use seqmail_core::consensus::quorum::{Quorum, Support, SurveyCoverage};
use seqmail_core::id::NodeId;
use seqmail_core::placement::{Member, Table, build_genesis_table};
use seqmail_core::rules::{compute_survey_coverage, list_surveyed_addresses};
use stateright::{Model, Property};

use crate::generations::state::{build_hello, build_member, get_machine_index};

pub const NO_COMMIT_IS_LOST: &str = "every commit continues the newest table";
pub const ALL_MACHINES_SUFFICE: &str = "the machines commit if all of them answer";
pub const OLD_DISKS_ARE_REPAIRED: &str = "a commit follows the return of the old disks";

const RACK_LABELS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

/// Bit `i` stands for machine `i`, whose node id is `i + 1`.
type MachineSet = u8;

#[derive(Clone, Debug)]
pub struct SurveyModel {
    /// Each machine's first rack, as an index into `RACK_LABELS`. The cluster file lists every machine that is not retired.
    pub racks: Vec<Option<u8>>,
    /// The first machines are the first voters.
    pub founding_voter_count: usize,
    pub has_three_copies: bool,
    /// Whether any two machines may get old disks, and not the first rack.
    pub has_faulty_pairs: bool,
    /// Commits before the disks are restored.
    pub max_commit_count: usize,
    /// Changes of a label, all before the first commit.
    pub max_relabel_count: u8,
    pub has_address_changes: bool,
    /// This many last machines are no founders, and as many before them retire before the disks are restored.
    pub replaced_machine_count: usize,
    pub defect: Option<Defect>,
}

/// A departure from the production rules, which the check must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    NoSurvey,
    /// The quorum groups voters only by the labels in its table.
    ProcessLabelsIgnored,
    /// The survey skips all machines that the table has in the majority rack.
    OwnRackSkipped,
    /// An answer counts only for the address that it comes from.
    NodeIdsIgnored,
    /// Each silent member that the cluster file lacks accounts for any silent address without a member.
    AliasesCounted,
    /// Two machines that are adjacent by name may stay silent.
    AdjacentMachinesExcused,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Commit {
        answering: MachineSet,
        voters: MachineSet,
    },
    Relabel {
        machine: usize,
        rack: u8,
    },
    ChangeAddress(usize),
    /// Each machine restarts with the table of that index.
    RestoreDisks(Vec<(usize, usize)>),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    /// Every committed table, oldest first.
    tables: Vec<CommittedTable>,
    machines: Vec<Machine>,
    relabel_count: u8,
    has_old_disks: bool,
    /// Set by the first commit after the old disks have returned, which ends a path.
    is_last_commit_current: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct CommittedTable {
    voters: MachineSet,
    /// The machines that stored it.
    holders: MachineSet,
    members: MachineSet,
    options: Vec<NodeOptions>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct NodeOptions {
    rack: Option<u8>,
    has_new_address: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Machine {
    options: NodeOptions,
    table_index: usize,
    is_recovering: bool,
}

impl Model for SurveyModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let options = self.racks.iter().map(|&rack| NodeOptions { rack, has_new_address: false });
        let build_machine = |options| Machine { options, table_index: 0, is_recovering: false };
        let voters = (1 << self.founding_voter_count) - 1;
        let members = self.get_all_machines() >> self.replaced_machine_count;
        let table = CommittedTable {
            voters,
            holders: members,
            members,
            options: options.clone().collect(),
        };
        vec![State {
            tables: vec![table],
            machines: options.map(build_machine).collect(),
            relabel_count: 0,
            has_old_disks: false,
            is_last_commit_current: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let sets = 1..=self.get_all_machines();
        if state.is_last_commit_current.is_some() {
            return;
        } else if state.has_old_disks {
            // A set with the newest table can lose nothing, so one stands for all of them.
            let is_old = |index: usize| state.machines[index].table_index + 1 < state.tables.len();
            let listed = self.get_listed_machines(state);
            let sets = sets.filter(|set| {
                *set == listed || (set & !listed == 0 && iter_indexes(*set).all(is_old))
            });
            return actions.extend(sets.map(|answering| Action::Commit { answering, voters: 0 }));
        }
        if state.tables.len() <= self.max_commit_count {
            let min_count = if self.has_three_copies { 5 } else { 2 };
            for voters in sets.filter(|set| (min_count..=5).contains(&set.count_ones())) {
                let answering = [voters, self.get_all_machines()];
                actions.extend(answering.map(|answering| Action::Commit { answering, voters }));
            }
        }
        let is_readdressed = state.machines.iter().any(|it| it.options.has_new_address);
        for machine in 0..self.racks.len() {
            if state.relabel_count < self.max_relabel_count && state.tables.len() == 1 {
                actions.extend([0, machine as u8].map(|rack| Action::Relabel { machine, rack }));
            }
            if self.has_address_changes && !is_readdressed {
                actions.push(Action::ChangeAddress(machine));
            }
        }
        for faulty in self.list_survivable_sets(state) {
            let mut choices = vec![Vec::new()];
            for machine in iter_indexes(faulty) {
                let is_held = |index: &usize| state.tables[*index].holders & 1 << machine != 0;
                let disks = (0..state.tables.len()).filter(is_held).map(|index| (machine, index));
                let add_disk = |disk| choices.iter().map(move |it| [it, &[disk][..]].concat());
                choices = disks.flat_map(add_disk).collect();
            }
            actions.extend(choices.into_iter().map(Action::RestoreDisks));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Commit { answering, voters } => {
                let table_index = self.find_leader_table(previous, answering)?;
                let is_current = table_index + 1 == state.tables.len();
                if state.has_old_disks || !is_current {
                    state.is_last_commit_current = Some(is_current);
                    return Some(state);
                }
                let mut options = state.tables[table_index].options.clone();
                for index in iter_indexes(answering) {
                    let machine = &mut state.machines[index];
                    (machine.table_index, machine.is_recovering) = (table_index + 1, false);
                    options[index] = machine.options;
                }
                let members = state.tables[table_index].members | answering;
                state.tables.push(CommittedTable { voters, holders: answering, members, options });
            }
            Action::Relabel { machine, rack } => {
                let machine = &mut state.machines[machine];
                (machine.options.rack.replace(rack) != Some(rack)).then_some(())?;
                machine.is_recovering = true;
                state.relabel_count += 1;
            }
            Action::ChangeAddress(machine) => {
                state.machines[machine].options.has_new_address = true;
                state.machines.iter_mut().for_each(|machine| machine.is_recovering = true);
            }
            Action::RestoreDisks(disks) => {
                for (machine, table_index) in disks {
                    let machine = &mut state.machines[machine];
                    (machine.table_index, machine.is_recovering) = (table_index, true);
                }
                state.has_old_disks = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_COMMIT_IS_LOST, |_, state: &State| {
                state.is_last_commit_current != Some(false)
            }),
            Property::always(ALL_MACHINES_SUFFICE, |model: &Self, state| {
                model.find_leader_table(state, model.get_listed_machines(state)).is_some()
            }),
            Property::sometimes(OLD_DISKS_ARE_REPAIRED, |_, state: &State| {
                state.is_last_commit_current == Some(true)
            }),
        ]
    }
}

impl SurveyModel {
    fn get_all_machines(&self) -> MachineSet {
        (1 << self.racks.len()) - 1
    }

    fn get_retiring_machines(&self) -> MachineSet {
        let founders = self.get_all_machines() >> self.replaced_machine_count;
        founders & !(founders >> self.replaced_machine_count)
    }

    fn get_listed_machines(&self, state: &State) -> MachineSet {
        self.get_all_machines()
            & !if state.has_old_disks { self.get_retiring_machines() } else { 0 }
    }

    /// Returns the sets of machines whose old disks the guarantee covers now.
    fn list_survivable_sets(&self, state: &State) -> Vec<MachineSet> {
        let CommittedTable { voters, options, .. } = state.get_newest_table();
        let is_minority = |set: &MachineSet| (set & voters).count_ones() * 2 < voters.count_ones();
        if voters & self.get_retiring_machines() != 0 {
            return Vec::new();
        } else if self.has_faulty_pairs {
            let pairs = (0..=self.get_all_machines()).filter(|set| set.count_ones() == 2);
            return pairs.filter(is_minority).collect();
        }
        let is_recorded =
            state.machines.iter().zip(options).all(|(it, last)| it.options.rack == last.rack);
        let rack = (0..options.len()).filter(|index| options[*index].rack == Some(0));
        let rack = rack.fold(0, |set, index| set | 1 << index);
        Vec::from_iter((is_recorded && is_minority(&rack)).then_some(rack))
    }

    /// Returns the index of the table with which one of `answering` becomes the leader.
    fn find_leader_table(&self, state: &State, answering: MachineSet) -> Option<usize> {
        let table_index = iter_indexes(answering).map(|it| state.machines[it].table_index).max()?;
        let committed = &state.tables[table_index];
        let mut candidates = iter_indexes(answering & committed.voters);
        candidates.find(|index| state.machines[*index].table_index == table_index)?;
        let find_process = |node_id| {
            let index = get_machine_index(node_id);
            (answering & 1 << index != 0).then(|| &state.machines[index])
        };
        let get_stored_rack = |node_id| committed.options[get_machine_index(node_id)].rack;
        let get_current_rack = |node_id| {
            let process = find_process(node_id);
            let process = process.filter(|_| self.defect != Some(Defect::ProcessLabelsIgnored));
            process.and_then(|machine| machine.options.rack).or(get_stored_rack(node_id))
        };
        let get_support = |voter| {
            find_process(voter)
                .map_or(Support::Absent, |it| Support::from_recovery_flag(it.is_recovering))
        };
        let membership = Membership::new(iter_indexes(committed.voters).map(to_node_id), []);
        let quorum = Quorum::new(&membership, None, [])
            .with_racks(get_stored_rack)
            .with_racks(get_current_rack)
            .with_two_disk_faults(self.has_three_copies);
        quorum.is_reached(get_support).then_some(())?;
        let quorum = quorum.with_survey(SurveyCoverage::None);
        if quorum.is_reached(get_support) {
            return Some(table_index);
        }
        let voters = quorum.iter_majority_racks().flatten();
        let racks = voters.flat_map(|&voter| [get_stored_rack(voter), get_current_rack(voter)]);
        let labels = racks.map(to_label).collect();
        let coverage = match self.defect {
            Some(Defect::NoSurvey) => SurveyCoverage::Complete,
            _ => self.run_survey(state, committed, answering, &labels),
        };
        quorum.with_survey(coverage).is_reached(get_support).then_some(table_index)
    }

    fn run_survey(
        &self,
        state: &State,
        committed: &CommittedTable,
        answering: MachineSet,
        majority_labels: &BTreeSet<Option<&str>>,
    ) -> SurveyCoverage {
        let table = committed.build_table();
        let format_address = |index: usize| state.machines[index].options.format_address(index);
        let addresses =
            Vec::from_iter(iter_indexes(self.get_listed_machines(state)).map(format_address));
        let answered_nodes = match self.defect {
            Some(Defect::NodeIdsIgnored) => BTreeSet::new(),
            _ => iter_indexes(answering).map(to_node_id).collect(),
        };
        let voters = table.controllers.iter().copied().collect();
        let mut silent = list_surveyed_addresses(&table, &voters, &answered_nodes, &addresses);
        silent.retain(|address| iter_indexes(answering).all(|it| format_address(it) != **address));
        if self.defect == Some(Defect::AliasesCounted) {
            let is_known =
                |address: &&String| table.members.values().any(|it| it.address == **address);
            let (listed, unlisted): (Vec<&String>, Vec<_>) =
                silent.iter().partition(|it| addresses.contains(it));
            if listed.len() <= unlisted.len() && !listed.iter().any(is_known) {
                return SurveyCoverage::AllButOneMachine;
            }
        }
        if self.defect == Some(Defect::OwnRackSkipped) {
            let members = table.members.values();
            for member in members.filter(|it| majority_labels.contains(&it.rack.as_deref())) {
                silent.remove(&member.address);
            }
        }
        let absent = self.get_all_machines() & !answering;
        if self.defect == Some(Defect::AdjacentMachinesExcused)
            && absent >> absent.trailing_zeros().min(7) == 3
        {
            return SurveyCoverage::AllButOneMachine;
        }
        compute_survey_coverage(
            &table,
            majority_labels,
            &Vec::from_iter(silent.into_iter().cloned()),
            &addresses,
        )
    }
}

impl State {
    fn get_newest_table(&self) -> &CommittedTable {
        self.tables.last().expect("the first table is never removed")
    }
}

impl CommittedTable {
    fn build_table(&self) -> Table {
        let hellos = [0, 1].map(to_node_id).map(build_hello);
        let mut table = build_genesis_table(&hellos).expect("there are two founders");
        table.controllers = iter_indexes(self.voters).map(to_node_id).collect();
        for (index, options) in iter_indexes(self.members).map(|it| (it, self.options[it])) {
            let (address, rack) =
                (options.format_address(index), to_label(options.rack).map(str::to_owned));
            let node_id = to_node_id(index);
            table.members.insert(node_id, Member { address, rack, ..build_member(node_id) });
        }
        table
    }
}

impl NodeOptions {
    fn format_address(self, machine_index: usize) -> String {
        format!("{machine_index}:{}", u8::from(self.has_new_address))
    }
}

fn iter_indexes(set: MachineSet) -> impl Iterator<Item = usize> {
    (0..MachineSet::BITS as usize).filter(move |index| set & 1 << index != 0)
}

fn to_node_id(machine_index: usize) -> NodeId {
    NodeId(machine_index as u64 + 1)
}

fn to_label(rack: Option<u8>) -> Option<&'static str> {
    rack.map(|rack| RACK_LABELS[usize::from(rack)])
}

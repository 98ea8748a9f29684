//! Lost voters, declarations and generations, with a controller disk from any earlier moment.
//!
//! The `election` model covers one Raft log. Here a commit is one action of a leader and the machines
//! that answer it, which leaves room for a history of repaired faults. The quorum, the survey's
//! addresses, a generation's first table and the choice between two tables are the production ones.

pub(crate) mod state;
#[cfg(test)]
mod tests;

use seqmail_core::consensus::membership::Membership;
use seqmail_core::consensus::quorum::{Quorum, Support};
use seqmail_core::id::{Epoch, NodeId, Position};
use seqmail_core::placement::{Comparison, DiskPositions, Fork, Table, build_genesis_table};
use seqmail_core::rules::{list_surveyed_addresses, start_generation};
use stateright::{Model, Property};

use self::state::{Disk, History, Machine, State, build_hello, build_member, get_machine_index};

pub const NO_COMMIT_IS_LOST: &str = "every commit continues all earlier ones";
pub const NO_HISTORY_REGRESSES: &str = "no machine takes a table that lacks one of its commits";
pub const ONE_TABLE_PER_VERSION: &str = "no two machines have different tables of one version";
pub const OLD_DISK_IS_REPAIRED: &str = "a generation commits on the old disk's machine";

/// What format version 4 kept of each shard's forks.
const MAX_FORK_COUNT: usize = 64;

#[derive(Clone, Debug)]
pub struct GenerationModel {
    /// The cluster file lists all of them.
    pub machine_count: usize,
    pub founder_count: usize,
    pub max_change_count: u8,
    /// Disks that are wiped or destroyed, each after the repair of the previous fault.
    pub max_loss_count: u8,
    /// How often an operator may declare every silent machine lost to a leader that is alone.
    pub max_wrong_declaration_count: u8,
    pub has_old_disk: bool,
    /// Whether a history may have more than `MAX_FORK_COUNT` forks.
    pub has_many_forks: bool,
    pub defect: Option<Defect>,
}

/// A departure from the production rules, which the check must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A loss counts although other addresses are silent.
    NoSurvey,
    /// A generation is its predecessor plus one.
    ConsecutiveGenerations,
    HigherVersionWins,
    /// Of two generations that each have commits that the other lacks, the later one continues.
    LaterGenerationWinsConflict,
    /// A survey skips each address at which the member has once seen a new disk.
    ReplacementExcusesAddress,
    /// A table is compared only by its last `MAX_FORK_COUNT` forks.
    DroppedForksAreIgnored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The machines in the bit set `answering` become the voters, and commit if there are two.
    Change {
        leader: usize,
        answering: u8,
        are_others_declared: bool,
    },
    Gossip {
        sender: usize,
        recipient: usize,
    },
    /// `member` meets the new disk of `replaced`, and cannot admit it.
    ObserveDisk {
        member: usize,
        replaced: usize,
    },
    /// The voters of this machine's history add as many forks as a table keeps.
    AddForks(usize),
    CopyDisk(usize),
    RestoreDisk,
    WipeDisk(usize),
    /// The machine never returns, and is declared lost.
    Destroy(usize),
}

impl Model for GenerationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let node_ids = (1..=self.machine_count as u64).map(NodeId);
        let hellos: Vec<_> = node_ids.clone().take(self.founder_count).map(build_hello).collect();
        let mut table = build_genesis_table(&hellos).expect("there are two founders");
        table.assignments.truncate(1);
        record_pair(&mut table);
        let history = History::new(table, 0);
        let machines = node_ids.map(|node_id| {
            let history = history.table.is_up(node_id).then(|| history.clone());
            Some(Machine { is_recovering: history.is_none(), disk: Disk { node_id, history } })
        });
        vec![State { machines: machines.collect(), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let existing = state.iter_machines().fold(0, |set, (index, _)| set | 1 << index);
        let is_repaired = state.is_repaired();
        for (index, _) in state.iter_machines() {
            let is_valid = |set: &u8| set & 1 << index != 0 && set & !existing == 0;
            for answering in (0..=existing).filter(is_valid) {
                let change = |are_others_declared| Action::Change {
                    leader: index,
                    answering,
                    are_others_declared,
                };
                actions.push(change(false));
                if state.wrong_declaration_count < self.max_wrong_declaration_count
                    && answering.count_ones() == 1
                {
                    actions.push(change(true));
                }
            }
            let recipients = state.iter_machines().map(|(recipient, _)| recipient);
            actions.extend(recipients.map(|recipient| Action::Gossip { sender: index, recipient }));
            if self.defect == Some(Defect::ReplacementExcusesAddress) {
                let machines = state.iter_machines().map(|(replaced, _)| replaced);
                actions.extend(
                    machines.map(|replaced| Action::ObserveDisk { member: index, replaced }),
                );
            }
            if self.has_many_forks && !state.has_many_forks {
                actions.push(Action::AddForks(index));
            }
            if self.has_old_disk && state.disk_copy.is_none() && state.restored_index.is_none() {
                actions.push(Action::CopyDisk(index));
            }
            if is_repaired && state.loss_count < self.max_loss_count {
                actions.extend([Action::WipeDisk(index), Action::Destroy(index)]);
            }
        }
        actions.extend(is_repaired.then_some(Action::RestoreDisk));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Change { leader, answering, are_others_declared } => {
                self.commit_change(&mut state, leader, answering, are_others_declared)?
            }
            Action::Gossip { sender, recipient } => {
                let history = previous.get_history(sender)?;
                self.accepts_table(previous.get_history(recipient), history).then_some(())?;
                state.install_history(recipient, history);
            }
            Action::ObserveDisk { member, replaced } => {
                let node_id = previous.machines[replaced].as_ref()?.disk.node_id;
                previous.get_history(member)?.table.is_lost(node_id).then_some(())?;
                state.excused_addresses.insert((member, replaced));
            }
            Action::AddForks(index) => add_forks(&mut state, index)?,
            Action::CopyDisk(index) => state.disk_copy = Some(state.machines[index].clone()?.disk),
            Action::RestoreDisk => {
                let disk = state.disk_copy.take()?;
                let index = get_machine_index(disk.node_id);
                *state.machines[index].as_mut()? = Machine { disk, is_recovering: true };
                state.restored_index = Some(index);
            }
            Action::WipeDisk(index) => {
                state.loss_count += 1;
                let disk = Disk::create_empty(index, state.loss_count);
                state.machines[index] = Some(Machine { disk, is_recovering: true });
            }
            Action::Destroy(index) => {
                state.loss_count += 1;
                state.machines[index] = None;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_COMMIT_IS_LOST, |_, state: &State| !state.has_lost_commit),
            Property::always(NO_HISTORY_REGRESSES, |_, state: &State| !state.has_regressed),
            Property::always(ONE_TABLE_PER_VERSION, |_, state: &State| {
                let tables = || state.iter_histories().map(|history| &history.table);
                tables().all(|left| {
                    tables().all(|right| left.version != right.version || left == right)
                })
            }),
            Property::sometimes(OLD_DISK_IS_REPAIRED, |_, state: &State| {
                let history = state.restored_index.and_then(|index| state.get_history(index));
                state.is_repaired() && history.is_some_and(|it| it.table.get_generation() > 0)
            }),
        ]
    }
}

impl GenerationModel {
    fn accepts_table(&self, own: Option<&History>, other: &History) -> bool {
        own.is_none_or(|own| {
            other.table.version > own.table.version
                && self.compare_histories(own, other) == Comparison::Adopt
        })
    }

    /// Every commit of this model is in the table, so a disk adds no position.
    fn compare_histories(&self, own: &History, other: &History) -> Comparison {
        let disk = DiskPositions { node_id: NodeId(0), floors: Vec::new(), copies: Vec::new() };
        let mut table = Table::clone(&other.table);
        let forks = &mut table.assignments[0].forks;
        if self.defect == Some(Defect::DroppedForksAreIgnored) {
            forks.drain(..forks.len().saturating_sub(MAX_FORK_COUNT));
        }
        match (own.table.compare_with(&table, &disk), self.defect) {
            (_, Some(Defect::HigherVersionWins))
            | (Comparison::Conflict(_), Some(Defect::LaterGenerationWinsConflict)) => {
                Comparison::Adopt
            }
            (comparison, _) => comparison,
        }
    }

    /// Returns `None` if the leader may not commit.
    fn commit_change(
        &self,
        state: &mut State,
        leader: usize,
        answering: u8,
        are_others_declared: bool,
    ) -> Option<()> {
        (state.change_count < self.max_change_count).then_some(())?;
        let own = state.get_history(leader)?;
        let machines: Vec<_> =
            state.iter_machines().filter(|(index, _)| answering & 1 << index != 0).collect();
        let histories = || machines.iter().filter_map(|(_, machine)| machine.disk.history.as_ref());
        let is_stopped_by = |other: &History| {
            other.table.version > own.table.version
                && self.compare_histories(own, other) != Comparison::Supersede
        };
        if histories().any(is_stopped_by) {
            return None;
        }
        let lost_voters =
            self.find_overruled_voters(state, leader, &machines, are_others_declared)?;
        let highest = histories().map(|history| history.table.get_generation()).max()?;
        let mut table = Table::clone(&own.table);
        if !lost_voters.is_empty() || highest > table.get_generation() {
            // Sums of distinct powers of two stand in for random steps.
            let is_consecutive = self.defect == Some(Defect::ConsecutiveGenerations);
            let step = if is_consecutive { 1 } else { 1 << state.change_count };
            table = start_generation(&table, highest + step, lost_voters);
        }
        let mut commits = own.commits;
        // A machine joins a history before it commits there.
        let base = History::new(table.clone(), commits);
        histories().all(|it| *it == base || self.accepts_table(Some(it), &base)).then_some(())?;
        if machines.len() >= 2 {
            set_voters(&mut table, machines.iter().map(|(_, it)| it.disk.node_id).collect());
            record_pair(&mut table);
            commits |= 1 << state.change_count;
        }
        let history = History::new(table, commits);
        state.has_lost_commit |= commits != own.commits && own.commits != state.commits;
        state.commits |= commits;
        state.change_count += 1;
        state.wrong_declaration_count += u8::from(are_others_declared);
        for index in (0..self.machine_count).filter(|index| answering & 1 << index != 0) {
            state.install_history(index, &history);
            state.machines[index].as_mut()?.is_recovering = false;
        }
        Some(())
    }

    /// Returns the lost voters on which a quorum of `answering` relies, or `None` if it is no quorum.
    fn find_overruled_voters(
        &self,
        state: &State,
        leader: usize,
        answering: &[(usize, &Machine)],
        are_others_declared: bool,
    ) -> Option<Vec<NodeId>> {
        let (own, table) = (state.machines[leader].as_ref()?, &state.get_history(leader)?.table);
        table.controllers.contains(&own.disk.node_id).then_some(())?;
        let find_answer = |index| answering.iter().find(|entry| entry.0 == index).map(|it| it.1);
        let get_support = |voter| match find_answer(get_machine_index(voter)) {
            Some(machine) if machine.disk.node_id == voter => {
                Support::from_recovery_flag(machine.is_recovering)
            }
            _ => Support::Absent,
        };
        let membership = Membership::new(table.controllers.iter().copied(), []);
        let quorum = Quorum::new(&membership, None, []);
        if quorum.is_reached(get_support) {
            return Some(Vec::new());
        }
        let is_declared = |index: usize| are_others_declared || state.machines[index].is_none();
        let is_lost = |voter: &NodeId| match find_answer(get_machine_index(*voter)) {
            Some(machine) => machine.disk.node_id != *voter,
            None => table.is_lost(*voter) || is_declared(get_machine_index(*voter)),
        };
        let lost_voters: Vec<_> = table.controllers.iter().copied().filter(is_lost).collect();
        let addresses: Vec<_> = (0..self.machine_count).map(|index| index.to_string()).collect();
        let surveyed =
            list_surveyed_addresses(table, &quorum.list_voters(), &[].into(), &addresses);
        let is_survey_complete = (0..self.machine_count).all(|index| {
            !surveyed.contains(&addresses[index])
                || find_answer(index).is_some()
                || is_declared(index)
                || state.excused_addresses.contains(&(leader, index))
        });
        let may_rely = is_survey_complete || self.defect == Some(Defect::NoSurvey);
        (may_rely && Quorum::new(&membership, None, lost_voters.clone()).is_reached(get_support))
            .then_some(lost_voters)
    }
}

/// Returns `None` unless every voter of the machine's history has its table.
fn add_forks(state: &mut State, index: usize) -> Option<()> {
    let own = state.get_history(index)?.clone();
    let voters: Vec<_> = own.table.controllers.iter().copied().map(get_machine_index).collect();
    voters.iter().all(|voter| state.get_history(*voter) == Some(&own)).then_some(())?;
    let mut table = Table::clone(&own.table);
    for _ in 0..MAX_FORK_COUNT {
        let assignment = &mut table.assignments[0];
        let epoch = Epoch(assignment.epoch.0 + 1);
        assignment.forks.push(Fork {
            position: assignment.floor,
            epoch,
            declared_peers: Vec::new(),
        });
        record_pair(&mut table);
    }
    let history = History::new(table, own.commits);
    voters.into_iter().for_each(|voter| state.install_history(voter, &history));
    state.has_many_forks = true;
    Some(())
}

fn set_voters(table: &mut Table, voters: Vec<NodeId>) {
    table.members.values_mut().for_each(|member| member.is_up = false);
    for &voter in &voters {
        table.members.retain(|other, _| get_machine_index(*other) != get_machine_index(voter));
        table.members.insert(voter, build_member(voter));
    }
    table.controllers = voters;
}

/// Records that the shard has committed in a new epoch.
fn record_pair(table: &mut Table) {
    let assignment = &mut table.assignments[0];
    let epoch = Epoch(assignment.epoch.0 + 1);
    (assignment.epoch, assignment.complete_epoch) = (epoch, epoch);
    assignment.floor = Position { epoch, index: 1 };
    table.version += 1;
}

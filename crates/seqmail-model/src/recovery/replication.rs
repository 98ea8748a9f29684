//! What a node does for a shard. Each function returns `None` if its action is not enabled.

use seqmail_core::format::peer::ShardReport;
use seqmail_core::id::NodeId;

use super::state::{CompactPosition, Data, Frame, Primary, RECIPIENT, SENDER, State};
use super::{Defect, RecoveryModel};

impl RecoveryModel {
    /// Compares positions with the other complete replica, and then starts or reports.
    pub(super) fn take_over(&self, previous: &State, node: usize, shard: usize) -> Option<State> {
        let assignment = previous.get_assignment(node, shard)?;
        let (node_id, replica) =
            (previous.nodes[node].get_id(), previous.nodes[node].replicas[shard]);
        if assignment.primary != Some(node_id)
            || assignment.backup.is_none()
            || replica.primary.is_some()
        {
            return None;
        }
        let peer_id = assignment.complete.into_iter().find(|other| *other != node_id)?;
        let is_alone = !previous.get_table(node).is_up(peer_id);
        let peer =
            if is_alone { None } else { Some(self.find_follower(previous, node, peer_id, shard)?) };
        let mut state = previous.clone();
        if let Some(peer) = peer {
            let source = &previous.nodes[peer].memory;
            let memory = &mut state.nodes[node].memory;
            if !self.has_defect(Defect::NoFloorsWithInheritedCopy) {
                self.forward_floors(source, memory);
            }
            if source.copies[shard].position > memory.copies[shard].position
                && !self.has_defect(Defect::NoPositionComparison)
            {
                memory.copies[shard] = source.copies[shard];
            }
        }
        let memory = &state.nodes[node].memory;
        let position = memory.copies[shard].position.into();
        let floor = assignment.floor.max(memory.get_floor(shard).into());
        let report = if position < floor {
            ShardReport::Stale { floor }
        } else if is_alone
            && replica.may_be_old
            && !assignment.is_confirmed(position)
            && !self.has_defect(Defect::ContinuesAloneAfterTimeout)
        {
            state.nodes[node].sync_disk();
            ShardReport::Unconfirmed { position }
        } else {
            let primary_epoch = assignment.primary_epoch.0 as u8;
            state.nodes[node].replicas[shard].primary =
                Some(Primary { primary_epoch, ..Primary::default() });
            self.apply_table(&mut state, node);
            return Some(state);
        };
        self.report_shard(state, node, shard, report)
    }

    pub(super) fn append_record(
        &self,
        previous: &State,
        node: usize,
        shard: usize,
    ) -> Option<State> {
        let assignment = previous.get_assignment(node, shard)?;
        previous.nodes[node].replicas[shard].primary?;
        if previous.is_appended[shard] || !assignment.is_active() {
            return None;
        }
        let frame = if shard == RECIPIENT { Some(previous.frame?) } else { None };
        if frame.is_some_and(|frame| {
            self.is_fenced(previous, node, NodeId(frame.sender.into()), frame.join_version)
        }) {
            return None;
        }
        let mut state = previous.clone();
        let memory = &mut state.nodes[node].memory;
        if let Some(frame) = frame {
            if frame.floor != CompactPosition::default() && !self.has_defect(Defect::LazyFloors) {
                self.raise_floor(memory, SENDER, frame.floor);
            }
            state.frame = None;
        }
        let copy = &mut memory.copies[shard];
        (copy.position, copy.has_record) = (copy.position.get_next(assignment.epoch), true);
        state.is_appended[shard] = true;
        Some(state)
    }

    /// The backup syncs the primary's copy, which the primary itself may not have synced.
    pub(super) fn replicate(&self, previous: &State, node: usize, shard: usize) -> Option<State> {
        let primary = previous.nodes[node].replicas[shard].primary?;
        let source = &previous.nodes[node].memory;
        if primary.acknowledged == Some(source.copies[shard]) {
            return None;
        }
        let backup_id = previous.get_assignment(node, shard)?.backup?;
        let backup = self.find_follower(previous, node, backup_id, shard)?;
        let mut state = previous.clone();
        let has_floors = match primary.acknowledged {
            None => !self.has_defect(Defect::NoFloorsWithInheritedCopy),
            Some(_) => {
                shard == RECIPIENT
                    && self.has_floors_in_frames(previous)
                    && !self.has_defect(Defect::NoFloorsWithUpdate)
            }
        };
        let memory = &mut state.nodes[backup].memory;
        if has_floors {
            self.forward_floors(source, memory);
        }
        memory.copies[shard] = source.copies[shard];
        state.nodes[backup].sync_disk();
        state.nodes[node].replicas[shard].primary.as_mut()?.acknowledged =
            Some(source.copies[shard]);
        Some(state)
    }

    /// Syncs the primary's disk, and reports a new pair or notes that both disks have the record.
    pub(super) fn commit(&self, previous: &State, node: usize, shard: usize) -> Option<State> {
        let primary = previous.nodes[node].replicas[shard].primary?;
        let is_active = previous.get_assignment(node, shard)?.is_active();
        let copy = primary.acknowledged?;
        if is_active && (!copy.has_record || primary.committed.has_record) {
            return None;
        }
        let mut state = previous.clone();
        state.nodes[node].sync_disk();
        if !is_active {
            let position = primary.epoch_start.into();
            return self.report_shard(state, node, shard, ShardReport::Complete { position });
        }
        state.nodes[node].replicas[shard].primary.as_mut()?.committed = copy;
        if self.has_floors_in_frames(previous) {
            self.publish_message(&mut state, node, shard, copy.position, true);
        }
        Some(state)
    }

    /// The record's outputs leave, once the table's floor or a witness covers it.
    pub(super) fn respond(
        &self,
        previous: &State,
        node: usize,
        shard: usize,
        witness_index: usize,
    ) -> Option<State> {
        let primary = previous.nodes[node].replicas[shard].primary?;
        let (assignment, position) =
            (previous.get_assignment(node, shard)?, primary.committed.position);
        let has_output = match self.has_floors_in_frames(previous) {
            true => self.has_clients[shard] && !previous.is_seen_by_client[shard],
            false => primary.witnessed == CompactPosition::default(),
        };
        if !primary.committed.has_record || !has_output {
            return None;
        }
        let mut state = previous.clone();
        let witnesses = &assignment.witnesses;
        if assignment.floor < position.into()
            && !witnesses.is_exempt()
            && !self.has_defect(Defect::ResponseBeforeWitness)
        {
            let released = witnesses.released.get(witness_index).copied();
            let witness_id = (released.filter(|_| self.has_defect(Defect::ReleasedWitnessUsed)))
                .or(witnesses.current[witness_index])?;
            self.store_at_witness(&mut state, node, witness_id, shard, position)?;
        }
        state.nodes[node].replicas[shard].primary.as_mut()?.witnessed = position;
        state.is_seen_by_client[shard] |= self.has_clients[shard];
        if !self.has_floors_in_frames(previous) {
            self.publish_message(&mut state, node, shard, position, witnesses.is_exempt());
        }
        Some(state)
    }

    /// The first witness gets the position of the sender's record before both disks have it.
    pub(super) fn ask_witness_early(&self, previous: &State, node: usize) -> Option<State> {
        let primary = previous.nodes[node].replicas[SENDER].primary?;
        let copy = if self.has_defect(Defect::WitnessAskedInParallel) {
            previous.nodes[node].memory.copies[SENDER]
        } else {
            primary.acknowledged.filter(|_| self.has_defect(Defect::BackupAsksWitness))?
        };
        let assignment = previous.get_assignment(node, SENDER).filter(|it| it.is_active())?;
        let mut state = previous.clone();
        let witness_id = assignment.witnesses.current[0].filter(|_| copy.has_record)?;
        self.store_at_witness(&mut state, node, witness_id, SENDER, copy.position)?;
        Some(state)
    }

    fn store_at_witness(
        &self,
        state: &mut State,
        node: usize,
        witness_id: NodeId,
        shard: usize,
        position: CompactPosition,
    ) -> Option<()> {
        let witness = state.find_node(witness_id)?;
        if self.is_peer_fenced(state, witness, node) || self.is_gone(state, witness) {
            return None;
        }
        self.raise_floor(&mut state.nodes[witness].memory, shard, position);
        state.nodes[witness].sync_disk();
        Some(())
    }

    /// The primary notes its commit, and the sender's message leaves.
    fn publish_message(
        &self,
        state: &mut State,
        node: usize,
        shard: usize,
        position: CompactPosition,
        has_floor: bool,
    ) {
        self.raise_floor(&mut state.nodes[node].memory, shard, position);
        if shard == SENDER && self.recipient.is_some() && !state.is_appended[RECIPIENT] {
            let (sender, join_version) = (state.nodes[node].id, state.get_join_version(node));
            let floor = if has_floor { position } else { CompactPosition::default() };
            state.frame.get_or_insert(Frame { sender, join_version, floor });
        }
    }

    pub(super) fn release_witness(
        &self,
        state: &State,
        node: usize,
        shard: usize,
    ) -> Option<State> {
        let mut floor = state.nodes[node].replicas[shard].primary?.witnessed;
        let assignment = state.get_assignment(node, shard).filter(|entry| entry.is_active())?;
        let change_version = assignment.witnesses.change_version?;
        if self.has_defect(Defect::WitnessChangeWithoutFloor) {
            floor = CompactPosition::default();
        }
        let report = ShardReport::WitnessReleased { change_version, floor: floor.into() };
        self.report_shard(state.clone(), node, shard, report)
    }

    /// A frame without messages tells `peer` of the last commit of the sender's shard.
    pub(super) fn send_heartbeat(
        &self,
        previous: &State,
        node: usize,
        peer: usize,
    ) -> Option<State> {
        let primary = previous.nodes[node].replicas[SENDER].primary?;
        let is_active = previous.get_assignment(node, SENDER)?.is_active();
        let floor = primary.committed.position.max(primary.epoch_start);
        if !is_active
            || !self.has_floors_in_frames(previous)
            || floor <= previous.nodes[peer].memory.get_floor(SENDER)
            || floor.epoch == 1 && !primary.committed.has_record
            || self.is_peer_fenced(previous, peer, node)
        {
            return None;
        }
        let mut state = previous.clone();
        self.raise_floor(&mut state.nodes[peer].memory, SENDER, floor);
        Some(state)
    }

    /// Gives the node the roles of its table.
    pub(super) fn apply_table(&self, state: &mut State, index: usize) {
        let table = state.get_table(index).clone();
        let node = &mut state.nodes[index];
        let (node_id, is_admitted) = (node.get_id(), node.is_admitted(&table));
        for (shard, assignment) in table.assignments.iter().enumerate() {
            let (replica, epoch) = (&mut node.replicas[shard], assignment.epoch.0 as u8);
            replica.primary = replica.primary.filter(|primary| {
                is_admitted
                    && assignment.primary == Some(node_id)
                    && assignment.primary_epoch.0 == u64::from(primary.primary_epoch)
            });
            if !is_admitted {
                continue;
            }
            let first_epoch = *replica.first_epoch.get_or_insert(epoch);
            replica.may_be_old &= assignment.complete_epoch.0 < first_epoch.into()
                || !assignment.complete.contains(&node_id);
            if !assignment.iter_replicas().any(|other| other == node_id) {
                replica.may_be_old = false;
                (node.memory.copies[shard], node.disk.copies[shard]) = Default::default();
            }
            replica.first_epoch = replica.first_epoch.filter(|_| replica.may_be_old);
            if let Some(primary) = &mut replica.primary
                && primary.epoch_start.epoch != epoch
            {
                let position = &mut node.memory.copies[shard].position;
                *position = position.get_next(assignment.epoch);
                (primary.epoch_start, primary.acknowledged) = (*position, None);
            }
        }
        // The table's floor, or a fork, has taken over from these.
        for data in [&mut node.memory, &mut node.disk].into_iter().filter(|_| is_admitted) {
            data.floors.retain(|&(shard, floor)| {
                let assignment = &table.assignments[usize::from(shard)];
                assignment.complete_epoch.0 <= floor.epoch.into()
                    && assignment.find_excluding_fork(floor.into()).is_none()
            });
        }
    }

    /// Returns the node with `peer_id`, if it would answer a probe of `node`.
    fn find_follower(
        &self,
        state: &State,
        node: usize,
        peer_id: NodeId,
        shard: usize,
    ) -> Option<usize> {
        let peer = state.find_node(peer_id)?;
        let epoch = state.get_assignment(node, shard)?.epoch;
        (state.get_assignment(peer, shard)?.epoch == epoch
            && !self.is_peer_fenced(state, peer, node))
        .then_some(peer)
    }

    fn is_peer_fenced(&self, state: &State, node: usize, peer: usize) -> bool {
        self.is_fenced(state, node, state.nodes[peer].get_id(), state.get_join_version(peer))
    }

    fn is_fenced(&self, state: &State, node: usize, sender: NodeId, join_version: u64) -> bool {
        let table = state.get_table(node);
        let member = table.members.get(&sender);
        !self.has_defect(Defect::NoFencing)
            && join_version <= table.version
            && !member.is_some_and(|member| member.is_up && member.join_version == join_version)
    }

    fn forward_floors(&self, source: &Data, destination: &mut Data) {
        for shard in [SENDER, RECIPIENT] {
            if source.get_floor(shard) > destination.get_floor(shard) {
                self.raise_floor(destination, shard, source.get_floor(shard));
            }
        }
    }

    fn raise_floor(&self, data: &mut Data, shard: usize, floor: CompactPosition) {
        let is_ignored = self.has_defect(Defect::LateFloorOfEarlierEpochIgnored)
            && floor < data.get_floor(shard);
        if is_ignored {
            return;
        }
        let replaces_epochs = self.has_defect(Defect::EarlierEpochsForgotten);
        data.floors.push((shard as u8, floor));
        data.floors.sort_unstable_by(|left, right| right.cmp(left));
        data.floors
            .dedup_by_key(|(shard, floor)| (*shard, (!replaces_epochs).then_some(floor.epoch)));
    }
}

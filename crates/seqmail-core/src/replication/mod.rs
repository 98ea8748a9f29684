//! One node's replica of one shard: fencing, commit on two machines, and takeover.
//!
//! The node's table is its promise: a message is ignored unless it names the shard's current epoch
//! and comes from a node that has a role in it. A restarted node takes part only once the table
//! contains its new incarnation, so even an old disk cannot bring back an old epoch.

mod disk_marks;
mod evidence;
mod feed;
mod floors;
mod primary;
mod takeover;
mod update_queue;
mod witness;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

pub(crate) use self::evidence::Evidence;

use self::floors::Scope;
use self::primary::Primary;
use self::takeover::Takeover;
use self::update_queue::UpdateQueue;
use crate::config::NodeConfig;
use crate::format::DecodeError;
use crate::format::peer::{
    FragmentHeader, FragmentId, PeerMessage, ReplicationMessage, ShardReport,
};
use crate::id::{Epoch, NodeId, Position, ShardId};
use crate::image::{FragmentAssembler, ShardImage, ShardLog, StagedCopy, Update};
use crate::journal::Lsn;
use crate::link::Links;
use crate::node::Meter;
use crate::placement::{Assignment, Table};
use crate::rate_limit::RateLimit;
use crate::storage::{Priority, Storage};
use crate::time::Instant;

/// The parts of the node that its replicas share.
pub(crate) struct Environment {
    pub now: Instant,
    pub config: NodeConfig,
    pub links: Links,
    pub storage: Storage,
    pub evidence: Evidence,
    pub repair_limit: RateLimit,
    pub meter: Meter,
}

pub(crate) struct Replica {
    pub copy: LocalCopy,
    role: Role,
}

/// The replica's data, and how much of it is on disk.
pub(crate) struct LocalCopy {
    pub shard: ShardId,
    pub log: ShardLog,
    /// `None` while the node is not an admitted member.
    assignment: Option<Assignment>,
    durable: Position,
    unsynced: VecDeque<(Lsn, Position)>,
    /// A delta, or a full copy, of which more fragments will come.
    assembler: FragmentAssembler,
    staged_copy: Option<StagedCopy>,
    /// The one that continues it. All three outlast a link reset.
    next_fragment: Option<FragmentId>,
    /// The copy was read from a disk that may be old, and has not been recorded as complete since.
    may_be_old: bool,
    /// The shard's epoch in the first table that admitted this run of the node.
    first_epoch: Option<Epoch>,
    /// Numbers probes and transfers. A replica that is created again sends them in a later epoch.
    next_nonce: u64,
}

enum Role {
    /// `fetched` is an update on its way to a primary that is taking over.
    Follower {
        fetched: UpdateQueue,
    },
    Candidate(Takeover),
    Primary(Box<Primary>),
}

impl Replica {
    pub fn new(shard: ShardId, image: ShardImage) -> Self {
        let may_be_old = image.position != Position::default();
        let copy = LocalCopy {
            shard,
            durable: image.position,
            log: ShardLog::new(image),
            assignment: None,
            unsynced: VecDeque::new(),
            assembler: FragmentAssembler::default(),
            staged_copy: None,
            next_fragment: None,
            may_be_old,
            first_epoch: None,
            next_nonce: 0,
        };
        Self { copy, role: Role::Follower { fetched: UpdateQueue::default() } }
    }

    /// Returns the epoch in which this node started as the primary, if it is the running primary.
    pub fn get_primary_epoch(&self) -> Option<Epoch> {
        let assignment = self.copy.assignment.as_ref()?;
        matches!(self.role, Role::Primary(_)).then_some(assignment.primary_epoch)
    }

    /// Whether commits keep up, so that more turns may start.
    pub fn is_committing(&self, environment: &Environment) -> bool {
        matches!(&self.role, Role::Primary(primary) if primary.is_committing(&self.copy, environment))
    }

    pub fn get_uncommitted_bytes(&self) -> usize {
        match &self.role {
            Role::Primary(primary) => primary.uncommitted_bytes + self.copy.log.get_open_bytes(),
            _ => 0,
        }
    }

    /// Returns when the oldest uncommitted record was sealed.
    pub fn get_uncommitted_since(&self) -> Option<Instant> {
        match &self.role {
            Role::Primary(primary) => primary.get_uncommitted_since(),
            _ => None,
        }
    }

    pub fn get_standby_lag(&self, now: Instant) -> Duration {
        match &self.role {
            Role::Primary(primary) => primary.get_standby_lag(now),
            _ => Duration::ZERO,
        }
    }

    /// Returns the index of the last record that clients may see, and asks the witness for record
    /// `awaited_index` once that has committed.
    pub fn poll_witnessed_index(&mut self, awaited_index: Option<u64>, links: &mut Links) -> u64 {
        match &mut self.role {
            Role::Primary(primary) => {
                primary.poll_witnessed_index(&self.copy, awaited_index, links)
            }
            _ => 0,
        }
    }

    pub fn handle_floor_stored(&mut self, peer: NodeId, position: Position) {
        if let Role::Primary(primary) = &mut self.role {
            primary.handle_floor_stored(peer, position, &self.copy);
        }
    }

    /// Takes the role that `table` gives this node. `None` means that the node is not admitted.
    pub fn handle_table(&mut self, table: Option<&Table>, environment: &mut Environment) {
        let next = table.and_then(|table| table.get_assignment(self.copy.shard));
        let get_epoch = |assignment: Option<&Assignment>| assignment.map(|entry| entry.epoch);
        let is_new_epoch = get_epoch(next) != get_epoch(self.copy.assignment.as_ref());
        let running_epoch = self.get_primary_epoch();
        if is_new_epoch {
            self.seal_record(environment);
            self.copy.discard_fragments(environment);
        }
        self.copy.assignment = next.cloned();
        if let Some(next) = next {
            // Admitting a restarted primary or backup starts an epoch, so the record is about this run.
            let first_epoch = *self.copy.first_epoch.get_or_insert(next.epoch);
            self.copy.may_be_old &= next.complete_epoch < first_epoch
                || !next.complete.contains(&environment.config.node_id);
        }
        let own = next.filter(|next| next.primary == Some(environment.config.node_id));
        match (own.zip(table), &mut self.role) {
            (Some((own, _)), Role::Primary(primary))
                if running_epoch == Some(own.primary_epoch) =>
            {
                primary.handle_assignment(&mut self.copy, environment);
            }
            (Some((own, table)), role) => {
                let peers = takeover::list_peers(own, table);
                if is_new_epoch
                    || !matches!(role, Role::Candidate(takeover) if takeover.has_peers(&peers))
                {
                    *role = Role::Candidate(Takeover::new(&peers));
                }
            }
            (None, role) if is_new_epoch => {
                *role = Role::Follower { fetched: UpdateQueue::default() }
            }
            (None, _) => {}
        }
    }

    /// Answers the primary's probe. The caller has checked that the table is durable.
    pub fn answer_probe(&mut self, peer: NodeId, nonce: u64, environment: &mut Environment) {
        if matches!(self.role, Role::Follower { .. }) && self.copy.is_primary(peer) {
            let LocalCopy { durable, next_fragment, .. } = self.copy;
            let applied = self.copy.log.image.position;
            self.copy.send(
                peer,
                ReplicationMessage::ProbeReply { nonce, applied, durable, next_fragment },
                environment,
            );
        }
    }

    pub fn handle_message(
        &mut self,
        peer: NodeId,
        epoch: Epoch,
        message: ReplicationMessage,
        body: Bytes,
        environment: &mut Environment,
    ) -> Result<(), DecodeError> {
        let copy = &mut self.copy;
        if copy.assignment.as_ref().is_none_or(|assignment| assignment.epoch != epoch) {
            return Ok(());
        }
        match (&mut self.role, message) {
            (Role::Primary(primary), message) => {
                primary.handle_message(peer, &message, copy, environment)
            }
            (Role::Candidate(takeover), message) => {
                takeover.handle_message(peer, message, body, copy, environment)?
            }
            (Role::Follower { .. }, _) if !copy.is_primary(peer) => {}
            // On arrival, not with the reply, which can be later than the `Fetch` that follows.
            (Role::Follower { fetched }, ReplicationMessage::Probe { .. }) => fetched.interrupt(),
            (Role::Follower { fetched }, ReplicationMessage::Fetch { base, next_fragment }) => {
                if fetched.resume(next_fragment).is_none() {
                    fetched.push(copy.log.build_transfer(base));
                }
            }
            (Role::Follower { fetched }, ReplicationMessage::Update(header, id)) => {
                fetched.confirm(header.end);
                if copy.log.image.is_base(header.base) {
                    copy.apply_fragment(&header, id, body, environment)?;
                } else {
                    copy.send(peer, ReplicationMessage::Mismatch, environment);
                }
            }
            (Role::Follower { .. }, _) => {}
        }
        Ok(())
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        match &mut self.role {
            Role::Primary(primary) => primary.handle_link_reset(peer),
            Role::Candidate(takeover) => takeover.handle_link_reset(peer),
            Role::Follower { fetched } if self.copy.is_primary(peer) => fetched.interrupt(),
            Role::Follower { .. } => {}
        }
    }

    pub fn handle_synced(&mut self, environment: &mut Environment) {
        let copy = &mut self.copy;
        let previous = copy.durable;
        while let Some(&(lsn, position)) = copy.unsynced.front()
            && environment.storage.is_durable(lsn)
        {
            copy.durable = position;
            copy.unsynced.pop_front();
        }
        if copy.durable != previous
            && matches!(self.role, Role::Follower { .. })
            && let Some(primary) =
                copy.assignment.as_ref().and_then(|assignment| assignment.primary)
        {
            copy.send(primary, ReplicationMessage::Durable { position: copy.durable }, environment);
        }
    }

    /// Appends the open record, if there is one, to the journal and to the backup's feed.
    pub fn seal_record(&mut self, environment: &mut Environment) {
        if let Role::Primary(primary) = &mut self.role {
            primary.seal_open_record(&mut self.copy, environment);
        }
    }

    pub fn prepare_checkpoint(&mut self, environment: &mut Environment) {
        self.seal_record(environment);
        let transfer = self.copy.log.start_transfer(Position::default());
        environment.storage.prepare_checkpoint(self.copy.shard, transfer);
    }

    /// Writes a checkpoint now, with the outbox chunks that have not been released.
    pub fn force_checkpoint(&mut self, environment: &mut Environment) {
        self.seal_record(environment);
        if !environment.storage.has_checkpoint_in_progress(self.copy.shard) {
            self.prepare_checkpoint(environment);
        }
        environment.storage.write_checkpoint(self.copy.shard, &self.copy.log.image);
    }

    /// Writes the prepared checkpoint if appended records have released all its outbox chunks.
    pub fn write_checkpoint_if_ready(&self, storage: &mut Storage) {
        let LocalCopy { shard, log, .. } = &self.copy;
        if !log.has_open_record() && storage.poll_checkpoint_ready(*shard, &log.image) {
            storage.write_checkpoint(*shard, &log.image);
        }
    }

    pub fn report_live_bytes(&self, environment: &mut Environment) {
        let byte_count = self.copy.log.image.estimate_copy_bytes();
        environment.storage.limit_live_bytes(self.copy.shard, byte_count);
    }

    /// Advances the takeover or the commit index, and sends what the links have room for.
    pub fn flush(&mut self, environment: &mut Environment) {
        let copy = &mut self.copy;
        if let Role::Candidate(takeover) = &mut self.role
            && takeover.advance(copy, environment)
        {
            copy.discard_fragments(environment);
            self.role = Role::Primary(Box::new(Primary::start(copy, environment)));
        }
        match &mut self.role {
            Role::Primary(primary) => primary.flush(copy, environment),
            Role::Follower { fetched } if !fetched.is_empty() => {
                let primary = copy.get_assignment().primary.expect("only a primary fetches");
                feed::send_urgent_updates(fetched, primary, copy, environment);
            }
            _ => {}
        }
    }

    /// Returns what the controller has yet to record about this shard.
    pub fn get_report(&self) -> Option<(ShardId, Epoch, ShardReport)> {
        let assignment = self.copy.assignment.as_ref()?;
        let report = match &self.role {
            Role::Primary(primary) => primary.get_report(&self.copy),
            Role::Candidate(takeover) => takeover.get_report(&self.copy),
            Role::Follower { .. } => None,
        };
        Some((self.copy.shard, assignment.epoch, report?))
    }
}

impl LocalCopy {
    /// Whether `node_id` gets only routine deltas, for which no commit or takeover waits.
    pub fn is_ready_standby(&self, node_id: NodeId) -> bool {
        self.assignment.as_ref().is_some_and(|assignment| {
            assignment.standby == Some(node_id)
                && assignment.is_standby_ready
                && assignment.is_active()
        })
    }

    fn get_assignment(&self) -> &Assignment {
        self.assignment.as_ref().expect("only an admitted node acts for a shard")
    }

    fn is_primary(&self, peer: NodeId) -> bool {
        self.assignment.as_ref().is_some_and(|assignment| assignment.primary == Some(peer))
    }

    fn send(&self, peer: NodeId, message: ReplicationMessage, environment: &mut Environment) {
        self.send_with_body(peer, message, vec![], environment);
    }

    fn send_with_body(
        &self,
        peer: NodeId,
        message: ReplicationMessage,
        body: Vec<Bytes>,
        environment: &mut Environment,
    ) {
        match message {
            // Every feed and every fetch starts with these.
            ReplicationMessage::Probe { .. } | ReplicationMessage::ProbeReply { .. } => {
                environment.evidence.floors.request_scope(peer, Scope::All)
            }
            ReplicationMessage::Update(..) => {
                environment.evidence.floors.request_scope(peer, Scope::FirstHand)
            }
            _ => {}
        }
        let body = body.into_iter().map(Into::into).collect();
        let (shard, epoch) = (self.shard, self.get_assignment().epoch);
        let message = PeerMessage::Replication { shard, epoch, message };
        if self.is_ready_standby(peer) || self.is_ready_standby(environment.config.node_id) {
            environment.links.send_in_background(peer, message, body);
        } else {
            environment.links.send(peer, message, body);
        }
    }

    fn append_to_journal(&mut self, update: Update, environment: &mut Environment) {
        environment.evidence.store_floors(&mut environment.storage);
        let end = update.end;
        let is_standby = self.is_ready_standby(environment.config.node_id);
        let priority = if is_standby { Priority::Background } else { Priority::Commit };
        self.unsynced
            .push_back((environment.storage.append_update(self.shard, update, priority), end));
    }

    /// Applies and journals the update once its last fragment is here.
    fn apply_fragment(
        &mut self,
        header: &FragmentHeader,
        id: FragmentId,
        body: Bytes,
        environment: &mut Environment,
    ) -> Result<(), DecodeError> {
        if header.end.epoch > self.get_assignment().epoch || header.end.index >= u64::MAX / 2 {
            return Err(DecodeError("an update ends beyond the current epoch"));
        }
        if header.is_first {
            self.discard_fragments(environment);
        } else if self.next_fragment.take_if(|next| *next == id).is_none() {
            return Ok(());
        }
        if header.base.is_none() {
            self.stage_fragment(header, body, environment)?;
        } else if let Some(operations) = self.assembler.push(header, body) {
            self.log.image.apply_update(header.base, header.end, &operations)?;
            self.append_to_journal(Update::new(header.base, header.end, [operations]), environment);
        }
        self.next_fragment = (!header.is_last).then(|| id.get_next());
        Ok(())
    }

    /// A full copy goes to the journal as it arrives, so that commits do not queue behind it.
    fn stage_fragment(
        &mut self,
        header: &FragmentHeader,
        body: Bytes,
        environment: &mut Environment,
    ) -> Result<(), DecodeError> {
        let staged = if header.is_first {
            Some(StagedCopy::new(header.end))
        } else {
            self.staged_copy.take()
        };
        let Some(mut staged) = staged.filter(|staged| staged.end == header.end) else {
            return Ok(());
        };
        staged.push(&body)?;
        if header.is_last {
            self.log.image = staged.finish()?;
        } else {
            self.staged_copy = Some(staged);
        }
        environment.evidence.store_floors(&mut environment.storage);
        let lsn = environment.storage.append_received_copy(self.shard, *header, body);
        self.unsynced.extend(header.is_last.then_some((lsn, header.end)));
        Ok(())
    }

    fn discard_fragments(&mut self, environment: &mut Environment) {
        (self.assembler, self.staged_copy, self.next_fragment) = Default::default();
        environment.storage.discard_received_copy(self.shard);
    }
}

#[cfg(test)]
mod tests;

//! The commit rule: a record is committed once it is durable on the primary and on the backup or
//! the third voter, in an epoch whose pair the controller has recorded as complete.

use std::collections::VecDeque;

use super::feed::{Feed, send_urgent_updates};
use super::{Environment, LocalCopy};
use crate::format::peer::{ReplicationMessage, ShardReport};
use crate::id::{Epoch, NodeId, Position};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Primary {
    /// The first record of the current epoch.
    epoch_start: Position,
    backup: Option<Feed>,
    standby: Option<Feed>,
    uncommitted: VecDeque<UncommittedRecord>,
    pub uncommitted_bytes: usize,
}

struct UncommittedRecord {
    index: u64,
    byte_count: usize,
    sealed_at: Instant,
}

impl Primary {
    pub fn start(copy: &mut LocalCopy, environment: &mut Environment) -> Self {
        copy.log.reset_primary_state();
        let mut primary = Self::default();
        primary.handle_assignment(copy, environment);
        primary
    }

    /// Follows a change of backup or standby. No appended record is withdrawn.
    pub fn handle_assignment(&mut self, copy: &mut LocalCopy, environment: &mut Environment) {
        let assignment = copy.get_assignment().clone();
        let is_new_epoch = assignment.epoch != self.epoch_start.epoch;
        if is_new_epoch || self.standby.as_ref().map(|feed| feed.peer) != assignment.standby {
            self.standby = assignment.standby.map(Feed::new);
        }
        if is_new_epoch {
            self.backup = assignment.backup.map(Feed::new);
            // The inherited tail commits together with this empty record.
            self.append_record(assignment.epoch, copy, environment);
            self.epoch_start = copy.log.image.position;
        }
    }

    pub fn is_committing(&self, copy: &LocalCopy, environment: &Environment) -> bool {
        let config = &environment.config;
        copy.get_assignment().is_active()
            && self.uncommitted_bytes < config.limits.uncommitted_bytes
            && (self.get_uncommitted_since())
                .is_none_or(|since| environment.now - since < config.timeouts.failure)
    }

    pub fn get_uncommitted_since(&self) -> Option<Instant> {
        self.uncommitted.front().map(|record| record.sealed_at)
    }

    pub fn seal_open_record(&mut self, copy: &mut LocalCopy, environment: &mut Environment) {
        if copy.log.has_open_record() {
            self.append_record(self.epoch_start.epoch, copy, environment);
        }
    }

    pub fn handle_message(&mut self, peer: NodeId, message: &ReplicationMessage) {
        let feeds = self.backup.iter_mut().chain(&mut self.standby);
        feeds.filter(|feed| feed.peer == peer).for_each(|feed| feed.handle_message(message));
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        let feeds = self.backup.iter_mut().chain(&mut self.standby);
        feeds.filter(|feed| feed.peer == peer).for_each(Feed::reset);
    }

    pub fn flush(&mut self, copy: &mut LocalCopy, environment: &mut Environment) {
        if let Some(position) = self.get_replicated_position(copy)
            && copy.get_assignment().is_active()
        {
            copy.log.commit_index = copy.log.commit_index.max(position.index);
            while let Some(record) = self.uncommitted.front()
                && record.index <= position.index
            {
                self.uncommitted_bytes -= record.byte_count;
                self.uncommitted.pop_front();
            }
        }
        self.queue_deltas(copy, environment);
        if let Some(backup) = &mut self.backup {
            backup.probe_if_unknown(copy, environment);
            send_urgent_updates(&mut backup.queue, backup.peer, copy, environment);
        }
        if let Some(standby) = &mut self.standby {
            standby.probe_if_unknown(copy, environment);
            if is_voting(standby, copy) {
                send_urgent_updates(&mut standby.queue, standby.peer, copy, environment);
            } else {
                standby.send_background_updates(copy, environment);
            }
        }
    }

    pub fn get_report(&self, copy: &LocalCopy) -> Option<ShardReport> {
        let assignment = copy.get_assignment();
        if !assignment.is_active() {
            let position = self.epoch_start;
            return self.get_replicated_position(copy).map(|_| ShardReport::Complete { position });
        }
        let standby = self.standby.as_ref().filter(|_| !assignment.is_standby_ready)?;
        (standby.durable >= self.epoch_start)
            .then_some(ShardReport::StandbyReady { standby: standby.peer })
    }

    /// Returns the last position of this epoch that is durable here and on a voting follower.
    fn get_replicated_position(&self, copy: &LocalCopy) -> Option<Position> {
        let voters =
            self.backup.iter().chain(self.standby.iter().filter(|feed| is_voting(feed, copy)));
        let position = copy.durable.min(voters.map(|feed| feed.durable).max()?);
        (position >= self.epoch_start).then_some(position)
    }

    fn append_record(&mut self, epoch: Epoch, copy: &mut LocalCopy, environment: &mut Environment) {
        let update = copy.log.seal_record(epoch);
        let byte_count = update.get_length();
        self.uncommitted_bytes += byte_count;
        let record =
            UncommittedRecord { index: update.end.index, byte_count, sealed_at: environment.now };
        self.uncommitted.push_back(record);
        for feed in self.backup.iter_mut().chain(&mut self.standby) {
            feed.offer_record(&update, environment.config.limits.uncommitted_bytes);
        }
        copy.append_to_journal(update, environment);
    }

    /// Brings each new or lagging follower to the end of the log, from where it gets every record.
    fn queue_deltas(&mut self, copy: &mut LocalCopy, environment: &mut Environment) {
        let is_active = copy.get_assignment().is_active();
        let followers = [self.backup.as_ref(), self.standby.as_ref().filter(|_| is_active)];
        let bases = followers.map(|feed| feed?.get_catch_up_base(copy));
        if bases == [None, None] {
            return;
        }
        self.seal_open_record(copy, environment);
        for (feed, base) in [&mut self.backup, &mut self.standby].into_iter().zip(bases) {
            if let Some((feed, base)) = feed.as_mut().zip(base) {
                feed.push_update(copy.log.build_transfer(base));
            }
        }
    }
}

/// Whether the standby counts toward commits. Otherwise it gets only committed updates.
fn is_voting(standby: &Feed, copy: &LocalCopy) -> bool {
    let assignment = copy.get_assignment();
    assignment.is_active() && assignment.third_voter == Some(standby.peer)
}

//! Ends a member's recovery without a barrier, which cannot commit if it needs a stalled disk.
//!
//! Every candidate and leader that this member may have answered before its restart is a voter. If
//! all of them answer a poll and none leads, their terms and durable logs bound what it may have
//! forgotten. It takes the highest term, and counts as confirmed unless it supports a log that ends
//! before the best of theirs. Those answers must also exclude its earlier process (`fences`).

use crc_fast::crc32_iscsi;
use raft::INVALID_ID;

use super::format::{LogPosition, Report};
use super::{Consensus, StateMachine};
use crate::format::encode_value;

impl<S: StateMachine> Consensus<S> {
    /// Identifies the voters, unless this member leads, is writing entries or knows of a change.
    pub(super) fn compute_stable_voters_checksum(&self) -> Option<u32> {
        let log = self.get_log();
        let is_stable = !self.is_leader()
            && (self.is_disk_stalled() || !self.has_pending_entries())
            && log.membership.learners.is_empty()
            && log.membership.joint_voters.is_none()
            && log.find_pending_change().is_none();
        is_stable.then(|| crc32_iscsi(&encode_value(&log.membership.voters)))
    }

    pub(super) fn confirm_recovery_by_poll(&mut self) {
        let checksum = self.compute_stable_voters_checksum();
        if !self.is_recovering || !self.is_voter() || checksum.is_none() {
            return;
        }
        let others = self.get_voters().iter().filter(|&&voter| voter != self.node_id);
        let reports: Option<Vec<Report>> = others.map(|&voter| self.get_report(voter)).collect();
        let Some(reports) = reports.filter(|reports| {
            reports.iter().any(|report| report.is_disk_stalled)
                && reports.iter().all(|report| report.stable_voters_checksum == checksum)
        }) else {
            return;
        };
        if self.needs_survey() || !self.acquire_fence(&reports) {
            return;
        }
        for report in reports {
            self.required_position = self.required_position.max(report.last);
            if report.term > self.node.raft.term {
                self.node.raft.become_follower(report.term, INVALID_ID);
            }
        }
        self.is_recovering = false;
        self.process_ready();
    }

    /// Precedes a vote for a log that ends at `last`, this member's own included.
    pub(super) fn prepare_vote(&mut self, last: LogPosition) {
        if last.max(self.get_last_position()) < self.required_position {
            self.is_recovering = true;
            self.required_position = LogPosition::default();
        }
    }
}

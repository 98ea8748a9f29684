//! The voter groups that a node knows: those of its code, its data directory and its table.
//!
//! A queued message outlives the disk of its sender's node, so the record of its kind must too. A node
//! therefore runs no turn until the table has the voter groups of its code.

use super::Node;
use crate::checkpoint::StoredKinds;
use crate::format::client::Administration;
use crate::turn::{VoterGroupMismatch, VoterGroups};

#[derive(Default)]
pub(super) struct VoterGroupRegistration {
    /// The version of the first table that this process has had.
    first_table_version: Option<u64>,
    /// What to send to the controller, while the table lacks one of these types.
    request: Option<VoterGroups>,
    /// The table lacks a type of the code, or has other voter groups for one.
    pub is_blocking_turns: bool,
}

impl Node {
    pub(super) fn compare_voter_groups(&mut self) {
        let (Some(table), own) = (&self.tables.table, self.collect_voter_groups()) else { return };
        let registration = &mut self.voter_group_registration;
        let first_version = *registration.first_table_version.get_or_insert(table.version);
        // Only a shard's replicas can refuse a program that contradicts an earlier release's data.
        let is_provisional =
            table.voter_groups.is_empty() && !table.has_every_shard_restarted(first_version);
        let is_missing = !is_provisional && !table.voter_groups.has_all_types(&own);
        let mismatch = table.voter_groups.check_agreement(&own).err();
        if let Some(VoterGroupMismatch { group, expected, found }) = &mismatch {
            tracing::error!(
                "this node runs no turn, because the cluster has group {group} with the voter \
                 groups {expected:?}, and this program has {found:?}. Restart it with the \
                 cluster's program"
            );
        }
        registration.is_blocking_turns = is_missing || mismatch.is_some();
        registration.request = (is_missing && mismatch.is_none()).then_some(own);
    }

    /// Call at each tick, since a request may be lost.
    pub(super) fn request_voter_group_record(&mut self) {
        let request = self.voter_group_registration.request.as_ref().filter(|_| self.is_joined);
        if let Some(voter_groups) = request.cloned() {
            self.forward_administration(&Administration::RecordVoterGroups(voter_groups));
        }
    }

    /// Returns the voter groups of the code that has stored this node's shards under an earlier format
    /// version. They are those of the running code, unless an actor's record shows otherwise.
    pub fn derive_stored_voter_groups(&self) -> VoterGroups {
        let mut kinds = StoredKinds::default();
        for actor in self.shards.iter().flat_map(|shard| shard.replica.copy.log.image.iter_actors())
        {
            kinds.add_sender(actor.id, actor.get_vote_history());
        }
        kinds.derive_voter_groups(&self.application)
    }

    /// Includes the types that the running code no longer registers.
    pub(super) fn collect_voter_groups(&self) -> VoterGroups {
        let mut voter_groups = self.application.list_voter_groups();
        let recorded = self.links.get_own_code().map(|code| &code.voter_groups);
        for other in recorded.into_iter().chain(self.get_table().map(|it| &it.voter_groups)) {
            voter_groups.add_missing_types(other);
        }
        voter_groups
    }
}
